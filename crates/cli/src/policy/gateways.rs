//! Finds the networks that a policy takes from one of their gateways, while they may send through that one.
//!
//! The others go on serving such a network. But its machines keep their router, and no node takes its packets from there.

use neap_api::control::Daemon;
use neap_api::control::errand::{Errand, Replies};
use neap_config::policy::Policy;
use neap_packet::is_default;

use super::survey::Survey;
use crate::check::Check;

/// Neap cannot see which router a quiet machine has, so a gateway that sends nothing leaves a doubt.
pub fn check(daemon: &dyn Daemon, survey: &Survey, policy: &Policy, check: &mut Check) {
    let left = survey.left_to_others(policy);
    let nodes = left.iter().map(|it| it.1);
    let sent = check.ask::<Vec<Replies>>(daemon, &survey.map, nodes, &Errand::Replies, "what they send");
    for (prefix, node) in left {
        let words =
            |verb| format!("{prefix} {verb} through {}, and that would be refused", survey.map.name(node));
        // An exit only answers its clients, and a drained anycast node is given no new ones.
        let only_answers = is_default(prefix)
            || prefix.prefix_len() == prefix.max_prefix_len()
                && survey.live().any(|it| it.id == node && it.drained);
        if sent.get(&node).into_iter().flatten().any(|it| it.prefix == prefix) {
            check.hazards.push(words("sends"));
        } else if !only_answers {
            check.doubts.push(words("may send"));
        }
    }
}
