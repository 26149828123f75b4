//! Finds the nodes that have no route because their policy has other revocations than the fleet's.
//! Only their neighbours know of that.

use std::collections::BTreeSet;
use std::time::Instant;

use neap_api::control::errand::Errand;
use neap_api::control::policy::PolicyStatus;
use neap_api::control::{self, Daemon};
use neap_api::map::{FleetMap, NodeState};

pub struct CutOff {
    /// Those that hold another file of the same version.
    pub conflicting: BTreeSet<u16>,
    /// Those that are running, whichever version they hold.
    pub barred: BTreeSet<u16>,
}

/// Asks the nodes that hold the policy with this digest, and have a tunnel to a node with no route. None is asked after `end`.
pub fn cut_off_by_conflict(daemon: &dyn Daemon, map: &FleetMap, digest: &str, end: Instant) -> CutOff {
    let live: BTreeSet<_> =
        map.nodes.iter().filter(|it| it.state != NodeState::Unreachable).map(|it| it.id).collect();
    let down = map.tunnels.iter().filter(|it| it.down && it.to_id.is_none_or(|id| !live.contains(&id)));
    let at_the_edge: BTreeSet<_> = down.map(|it| it.from_id).collect();
    let holders =
        map.nodes.iter().filter(|it| it.policy.as_ref().and_then(|it| it.digest.as_deref()) == Some(digest));
    let neighbours: Vec<_> = holders.map(|it| it.id).filter(|id| at_the_edge.contains(id)).collect();
    let ask = |&id: &u16| {
        (daemon.now() < end)
            .then(|| control::ask_node::<PolicyStatus>(daemon, Some(id), Errand::Policy).ok())?
    };
    let answers: Vec<_> = control::for_each(daemon, &neighbours, ask).into_iter().flatten().collect();
    let gather = |ids: fn(&PolicyStatus) -> &Vec<u16>| {
        answers.iter().flat_map(ids).copied().filter(|id| !live.contains(id)).collect()
    };
    CutOff { conflicting: gather(|it| &it.conflicting_ids), barred: gather(|it| &it.barred_ids) }
}
