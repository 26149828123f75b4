//! Finds the nodes whose every way back to this one loses most of its data. The vector knows only the way there.

use std::collections::{BTreeMap, BTreeSet};

use crate::link::FAILED;
use crate::wire::Adjacency;
use crate::{Metric, NodeId};

/// A listed cost above this shows that the tunnel loses well over half. Drains and the surcharge of a node that is
/// never transit stay below it.
pub const DARK: Metric = Metric(3 * FAILED.0);

fn is_dark(tunnel: &Adjacency) -> bool {
    tunnel.cost > DARK
}

/// A node from which the lists show no way at all is not among them, as its list may only be late. Gateways do not
/// list their tunnels to a member of their group, so `gateways` has those that lead to this node, each naming its owner.
pub(super) fn mute_nodes<'a>(
    me: NodeId,
    gateways: &[Adjacency],
    lists: impl Iterator<Item = (NodeId, &'a [Adjacency])> + Clone,
) -> BTreeSet<NodeId> {
    if !lists.clone().flat_map(|(_, list)| list).any(is_dark) && !gateways.iter().any(is_dark) {
        return BTreeSet::new();
    }
    let mut inward = BTreeMap::from([(me, Vec::from_iter(gateways.iter().map(|it| (it.to, is_dark(it)))))]);
    let mut leaves = BTreeSet::new();
    for (node, list) in lists {
        // That is how a node that is never transit lists its tunnels.
        leaves.extend(list.iter().all(|tunnel| tunnel.cost >= FAILED).then_some(node));
        list.iter().for_each(|tunnel| inward.entry(tunnel.to).or_default().push((node, is_dark(tunnel))));
    }
    let senders = |takes_dark: bool| {
        let (mut found, mut ahead) = (BTreeSet::from([me]), vec![me]);
        while let Some(node) = ahead.pop() {
            let usable = inward.get(&node).into_iter().flatten().filter(|it| takes_dark || !it.1);
            ahead.extend(
                usable
                    .map(|it| it.0)
                    .filter(|&from| found.insert(from) && (takes_dark || !leaves.contains(&from))),
            );
        }
        found
    };
    &senders(true) - &senders(false)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LinkId;

    #[test]
    fn a_node_that_is_never_transit_is_no_way_back() {
        for (spokes_cost, mute) in [(Metric(10), vec![]), (FAILED + Metric(10), vec![NodeId(2)])] {
            let tunnel = |to, cost| Adjacency { link: LinkId(to), to: NodeId(to), cost, fits: None };
            let lists = [
                (2, vec![tunnel(1, DARK + FAILED), tunnel(4, Metric(10))]),
                (3, vec![tunnel(1, Metric(10)), tunnel(4, Metric(10))]),
                (4, vec![tunnel(2, spokes_cost), tunnel(3, spokes_cost)]),
            ];
            let found =
                mute_nodes(NodeId(1), &[], lists.iter().map(|(node, list)| (NodeId(*node), &list[..])));
            assert_eq!(Vec::from_iter(found), mute);
        }
    }
}
