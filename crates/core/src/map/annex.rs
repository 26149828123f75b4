//! What a list's [`Annex`] says of its origin's groups and tunnels, and when a change to it is worth spreading.

use crate::vector::Vector;
use crate::wire::{Adjacency, Annex, GroupState, MAX_HOPS, Traits};
use crate::{LinkId, Metric, OwnDoing, Time};

#[derive(Clone, Default)]
pub(super) struct OwnTraits {
    /// This node knows of protected flows.
    pub(super) is_needed: bool,
    /// How many lists ask for traits, this node's own included.
    pub askers: usize,
    /// Those of this node's links, while any list asks.
    pub(super) links: Vec<(LinkId, Traits)>,
}

fn traits_of(annex: &Annex, link: LinkId) -> Traits {
    annex.traits.iter().find(|it| it.0 == link).map_or(Traits::default(), |it| it.1)
}

/// Whether the two annexes give the `listed` links the same traits, with prices that differ by no more than `slack`.
pub(super) fn are_alike(annexes: [&Annex; 2], listed: &[Adjacency], slack: fn(Metric) -> u32) -> bool {
    let is_alike = |it: &Adjacency| {
        let [old, new] = annexes.map(|annex| traits_of(annex, it.link));
        old == Traits { loss_price: old.loss_price, ..new }
            && old.loss_price.0.abs_diff(new.loss_price.0) <= slack(it.cost)
    };
    annexes[0].wants_traits == annexes[1].wants_traits
        && (annexes[0].traits == annexes[1].traits || listed.iter().all(is_alike))
}

/// The annex of this node's own list.
pub(super) fn own_annex(now: Time, vector: &Vector) -> Annex {
    let served = vector.served_groups(now).filter(|_| vector.table.transit);
    let divided = vector.divided_groups(now).into_iter().map(|group| (group, GroupState::Divided));
    let mut opening = vector.own_doings.iter().filter(|it| !matches!(it.1, OwnDoing::Closing(_)));
    Annex {
        groups: served.chain(divided).take(MAX_HOPS).collect(),
        inward: vector.inward_tunnels().take(if vector.is_in_group() { MAX_HOPS } else { 0 }).collect(),
        is_own_doing: opening.any(|(&link, _)| vector.cost(link).is_finite()),
        ..Annex::default()
    }
}
