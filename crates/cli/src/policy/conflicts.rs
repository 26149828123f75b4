//! Finds the nodes that have no route because their policy has other revocations than the fleet's.
//! Only their neighbours know of that.

use std::collections::BTreeSet;

use neap_api::control::Daemon;
use neap_api::control::errand::Errand;
use neap_api::control::policy::PolicyStatus;
use neap_api::map::{FleetMap, NodeState};

use crate::check::Check;

pub struct CutOff {
    /// Those that hold another file of the same version.
    pub conflicting: BTreeSet<u16>,
    /// Those that are running, whichever version they hold.
    pub barred: BTreeSet<u16>,
}

/// Asks the nodes that hold the policy with this digest, and have a tunnel to a node with no route.
pub fn cut_off_by_conflict(daemon: &dyn Daemon, map: &FleetMap, digest: &str, check: &mut Check) -> CutOff {
    let live: BTreeSet<_> =
        map.nodes.iter().filter(|it| it.state != NodeState::Unreachable).map(|it| it.id).collect();
    let down = map.tunnels.iter().filter(|it| it.down && it.to_id.is_none_or(|id| !live.contains(&id)));
    let at_the_edge: BTreeSet<_> = down.map(|it| it.from_id).collect();
    let holders =
        map.nodes.iter().filter(|it| it.policy.as_ref().and_then(|it| it.digest.as_deref()) == Some(digest));
    let neighbours = holders.map(|it| it.id).filter(|id| at_the_edge.contains(id));
    let topic = "whether a neighbour holds another policy";
    let answers = check.ask::<PolicyStatus>(daemon, map, neighbours, &Errand::Policy, topic);
    let gather = |ids: fn(&PolicyStatus) -> &Vec<u16>| {
        answers.values().flat_map(ids).copied().filter(|id| !live.contains(id)).collect()
    };
    CutOff { conflicting: gather(|it| &it.conflicting_ids), barred: gather(|it| &it.barred_ids) }
}
