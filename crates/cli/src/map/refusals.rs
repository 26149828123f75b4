//! Finds what a gateway accepts, and the one that gets its traffic after a drain would refuse or not deliver.
//!
//! It compares the two nodes' rules, and not their traffic, so a sender that is quiet counts as much as a busy one.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use neap_api::control::Daemon;
use neap_api::control::errand::{Distrust, Errand};
use neap_api::map::FleetMap;

use super::questions::MOST_LISTED;
use crate::check::Check;

/// The prefixes whose traffic goes from one node to another, by those two: the gateway, and its heir.
pub(super) type Successions = BTreeMap<[u16; 2], BTreeSet<IpNet>>;

/// What the first node refuses of other nodes' prefixes, and the second does not.
fn only_refused_by([first, second]: [&Distrust; 2], ends: [u16; 2]) -> impl Iterator<Item = (u16, IpNet)> {
    first.refused.iter().copied().filter(move |&(node, prefix)| {
        let mut around = std::iter::successors(Some(prefix), IpNet::supernet);
        !ends.contains(&node) && !around.any(|it| second.refused.contains(&(node, it)))
    })
}

pub(super) fn check(daemon: &dyn Daemon, map: &FleetMap, successions: &Successions) -> Check {
    let (mut check, nodes) = (Check::default(), successions.keys().flatten().copied());
    let distrust = check.ask::<Distrust>(daemon, map, nodes, &Errand::Distrust, "which senders they accept");
    let tenants = BTreeMap::from_iter(map.nodes.iter().filter_map(|it| Some((it.id, it.tenants.as_ref()?))));
    let wayless =
        BTreeSet::from_iter(map.nodes.iter().flat_map(|node| node.wayless.iter().map(|&it| (node.id, it))));
    for (&ends, shared) in successions {
        let [gateway, heir] = ends.map(|it| map.name(it));
        // A standby that translates the network has no route to it either, so this is only a doubt.
        for prefix in shared.iter().filter(|&&it| ends.map(|id| wayless.contains(&(id, it))) == [false, true])
        {
            check.doubts.push(format!("{heir} may not deliver to {prefix}, as it has no route there"));
        }
        let [Some(ours), Some(its)] = ends.map(|it| distrust.get(&it)) else { continue };
        let is_unchecked = |prefix: &IpNet| its.unchecked.iter().any(|it| it.contains(prefix));
        for (node, prefix) in only_refused_by([its, ours], ends).filter(|it| !is_unchecked(&it.1)) {
            check.hazards.push(format!("{heir} would refuse what {} sends from {prefix}", map.name(node)));
        }
        for prefix in ours.unchecked.iter().filter(|it| !is_unchecked(it)) {
            check
                .doubts
                .push(format!("{heir} may refuse what comes from {prefix}, which its `accept_sources` lack"));
        }
        let is_part = |prefix: &IpNet| shared.iter().any(|it| it.contains(prefix) && it != prefix);
        for (node, prefix) in only_refused_by([ours, its], ends).filter(|it| is_part(&it.1)) {
            let node = map.name(node);
            check
                .doubts
                .push(format!("{heir} may refuse what goes to {prefix}, as it takes that for {node}'s"));
        }
        if tenants.get(&ends[1]).is_some_and(|its| tenants.get(&ends[0]) != Some(its)) {
            check
                .doubts
                .push(format!("{heir} may refuse some traffic, as it has other tenants than {gateway}"));
        }
    }
    [&mut check.hazards, &mut check.doubts].into_iter().for_each(|it| it.truncate(MOST_LISTED));
    check
}
