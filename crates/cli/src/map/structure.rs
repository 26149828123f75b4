//! Finds the nodes that a drain would part, by the fleet's tunnels alone. Nodes that are quiet now may send at any time.
//!
//! Every way across a drained node enters from one of its neighbours and leaves to another. So if those all reach each
//! other without it, so does every other pair. For a tunnel, the same holds of its two ends.

use std::collections::BTreeSet;

use neap_api::map::{FleetMap, Neighbours, NodeState};

use super::fit::Drain;
use super::questions::MOST_LISTED;
use crate::check::Check;

pub(super) fn check(map: &FleetMap, me: u16, drain: &Drain) -> Check {
    let working = map.tunnels.iter().enumerate().filter(|it| !it.1.down);
    let is_drained = |at: &usize| matches!(drain, Drain::Tunnels(tunnels) if tunnels.contains(at));
    let own = working.clone().filter(|it| it.1.from_id == me);
    let ends: BTreeSet<u16> = match drain {
        Drain::Node(_) if map.nodes.iter().any(|it| it.id == me && it.never_transit) => BTreeSet::new(),
        Drain::Node(_) => own.filter_map(|it| it.1.to_id).collect(),
        Drain::Tunnels(_) => {
            own.filter(|it| is_drained(&it.0)).filter_map(|it| it.1.to_id).chain([me]).collect()
        }
    };
    // What another drain has taken out may be about to stop, so it counts as no way either.
    let open = Neighbours::new(working.filter(|it| !it.1.drained && !is_drained(&it.0)).map(|it| it.1));
    let relays = |states: &[NodeState]| {
        let relays = map.nodes.iter().filter(|it| !it.drained && !it.never_transit && !drain.is_node(it.id));
        BTreeSet::from_iter(relays.filter(|it| states.contains(&it.state)).map(|it| it.id))
    };
    let parted = |relays: BTreeSet<u16>| {
        let mut pairs = Vec::new();
        let mut is_whole = BTreeSet::<u16>::new();
        for &from in &ends {
            if pairs.len() < MOST_LISTED && !is_whole.contains(&from) {
                let reached = open.reach(from, &relays);
                let lacking = ends.difference(&reached).filter(|&&to| to > from);
                pairs.extend(lacking.map(|&to| [from, to].map(|it| map.name(it))));
                // The relays that a relay reaches have the same reach.
                is_whole.extend(
                    reached
                        .intersection(&relays)
                        .filter(|_| relays.contains(&from) && ends.is_subset(&reached)),
                );
            }
        }
        pairs.into_iter().take(MOST_LISTED)
    };
    let hazards = parted(relays(&[NodeState::Up, NodeState::NotAnswering]))
        .map(|[from, to]| format!("traffic from {from} to {to} has no other way that is undrained"));
    let hazards = Vec::from_iter(hazards);
    // A node that has not answered may be drained.
    let doubts = parted(relays(&[NodeState::Up]))
        .filter(|_| hazards.is_empty())
        .map(|[from, to]| format!("every other way from {from} to {to} crosses a node that does not answer"));
    Check { doubts: doubts.collect(), hazards }
}
