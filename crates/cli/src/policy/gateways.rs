//! Finds the networks that a policy takes from one of their gateways, while they still send through that one.
//!
//! The others go on serving such a network. But its machines keep their router, and no node takes its packets from there.

use std::collections::BTreeSet;

use ipnet::IpNet;
use neap_api::control::errand::{Errand, Replies};
use neap_api::control::{self, Daemon};
use neap_config::policy::Policy;

use super::hazards::Survey;
use crate::map::questions::name;

pub fn hazards(daemon: &dyn Daemon, survey: &Survey, policy: &Policy) -> Vec<String> {
    let in_use = |(node, prefixes): &(u16, BTreeSet<IpNet>)| {
        let sent = control::ask_node::<Vec<Replies>>(daemon, Some(*node), Errand::Replies).ok();
        let sources = sent.map(|all| BTreeSet::from_iter(all.iter().map(|it| it.prefix)));
        let (verb, name) = (if sources.is_some() { "sends" } else { "may send" }, name(&survey.map, *node));
        let used = prefixes.iter().filter(|it| sources.as_ref().is_none_or(|all| all.contains(it)));
        Vec::from_iter(used.map(|it| format!("{it} {verb} through {name}, and that would be refused")))
    };
    control::for_each(daemon, &Vec::from_iter(survey.left_to_others(policy)), in_use).concat()
}
