//! Finds the nodes that are not ready for a policy of another format than the fleet has, or for one that begins to seal.

use std::collections::{BTreeMap, BTreeSet};

use neap_api::control::Daemon;
use neap_api::control::errand::Errand;
use neap_api::control::policy::PolicyStatus;
use neap_api::text::Plain;
use neap_config::policy::{Format, Policy};
use neap_core::NodeId;

use super::survey::Survey;
use crate::check::{Check, list};

pub fn check(daemon: &dyn Daemon, survey: &Survey, new: &Policy, check: &mut Check) {
    let changes_format = survey.held.as_ref().map_or(Format::First, |it| it.format) != new.format;
    let begins_to_seal = new.sealed && !survey.held.as_ref().is_some_and(|it| it.sealed);
    let change = match (begins_to_seal, changes_format) {
        (true, _) => "sealing".into(),
        (false, true) => format!("format {}", i64::from(new.format)),
        (false, false) => return,
    };
    let live = BTreeSet::from_iter(survey.live().map(|it| it.id));
    let staying = survey.held.iter().flat_map(|it| &it.nodes).filter(|(id, _)| new.nodes.contains_key(id));
    let unheard = staying.filter(|(id, _)| !live.contains(&id.0)).map(|(_, it)| Plain(&it.name).to_string());
    let unheard = Vec::from_iter(unheard);
    if !unheard.is_empty() {
        check
            .doubts
            .push(format!("these are not heard, and may not be ready for {change}: {}", list(&unheard)));
    }
    let (asked, topic) = (&live - &survey.revoked(new), format!("whether they are ready for {change}"));
    let answers: BTreeMap<_, Option<PolicyStatus>> =
        check.ask(daemon, &survey.map, asked, &Errand::Policy, &topic);
    let mut unready = BTreeMap::<_, Vec<_>>::new();
    for (&id, status) in &answers {
        let problem = lack(new, NodeId(id), status.as_ref());
        problem.into_iter().for_each(|it| unready.entry(it).or_default().push(survey.map.name(id)));
    }
    check.hazards.extend(unready.iter().map(|(problem, names)| format!("{problem}: {}", list(names))));
}

/// What keeps a node from being ready, in words about all such nodes. One that follows no policy has no `status`.
fn lack(new: &Policy, node: NodeId, status: Option<&PolicyStatus>) -> Option<&'static str> {
    let Some(status) = status else {
        return new.sealed.then_some(
            "these have no `policy_keys`, and so could not seal; reload them with their new files first",
        );
    };
    Some(match new.format {
        Format::First if status.seals => {
            "these seal, which takes a directory; first apply `sealed = false` in format 2, and reload them with their new files"
        }
        Format::First if status.directed_peers > 0 => {
            "these would lose tunnels that only the directory tells of; reload them with their new files first"
        }
        Format::Directory if status.newest_format < Some(Format::Directory.into()) => {
            "these run a release that cannot read format 2; upgrade them first, or keep format = 1 under [policy]"
        }
        Format::Directory if new.sealed && !new.nodes.contains_key(&node) && new.pool_of(node).is_none() => {
            "these are not in the directory, and so could not seal; add them to the inventory"
        }
        _ => return None,
    })
}
