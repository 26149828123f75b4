//! Finds the networks that a policy takes from one of their gateways, while they may send through that one.
//!
//! The others go on serving such a network. But its machines keep their router, and no node takes its packets from there.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use neap_api::control::errand::{Errand, Replies};
use neap_api::control::{self, Daemon};
use neap_config::policy::Policy;
use neap_packet::is_default;

use super::hazards::Survey;
use crate::map::questions::name;

/// An exit or an anycast node only answers, so one that is quiet now will have nothing to send.
fn may_begin_to_send(prefix: IpNet) -> bool {
    !is_default(prefix) && prefix.prefix_len() < prefix.max_prefix_len()
}

pub fn hazards(daemon: &dyn Daemon, survey: &Survey, policy: &Policy) -> Vec<String> {
    let left = survey.left_to_others(policy);
    let nodes = BTreeSet::from_iter(left.iter().flat_map(|(_, node, keepers)| keepers.iter().chain([node])));
    let ask = |&&node: &&u16| {
        let sent: Vec<Replies> = control::ask_node(daemon, Some(node), Errand::Replies).ok()?;
        Some((node, BTreeSet::from_iter(sent.iter().map(|it| it.prefix))))
    };
    let sources =
        BTreeMap::from_iter(control::for_each(daemon, &Vec::from_iter(nodes), ask).into_iter().flatten());
    let hazard = |(prefix, node, keepers): &(IpNet, u16, Vec<u16>)| {
        let sends = |node| sources.get(node).map(|all| all.contains(prefix));
        let has_other_router = keepers.iter().any(|it| sends(it) == Some(true));
        let verb = match sends(node) {
            Some(true) => "sends",
            Some(false) if has_other_router || !may_begin_to_send(*prefix) => return None,
            _ => "may send",
        };
        Some(format!("{prefix} {verb} through {}, and that would be refused", name(&survey.map, *node)))
    };
    left.iter().filter_map(hazard).collect()
}
