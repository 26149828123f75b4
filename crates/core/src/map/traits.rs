//! The [`Traits`] in this node's list: what the paths of protected flows depend on, beyond the costs.
//!
//! A network without protected flows should not pay for them. So nodes list traits only while some list asks for
//! them. A node asks if it has a protected class or has been asked to carry copies, unless another node already does.

use super::Map;
use super::annex::OwnTraits;
use crate::wire::{Adjacency, Annex, MAX_HOPS, Traits};
use crate::{LinkId, NodeId};

impl Map {
    pub fn need_traits(&mut self) {
        self.traits.is_needed = true;
    }

    /// Takes the traits of this node's links. Call it with every round of hellos.
    pub fn note_traits(&mut self, links: impl Iterator<Item = (LinkId, Traits)>) {
        self.traits.links.clear();
        if self.traits.askers > 0 {
            self.traits.links.extend(links.filter(|(_, traits)| *traits != Traits::default()));
        }
    }

    /// Completes the annex of this node's own list, which has the `listed` links.
    pub(super) fn with_traits(&self, me: NodeId, listed: &[Adjacency], annex: Annex) -> Annex {
        let OwnTraits { is_needed, askers, links } = &self.traits;
        let is_listed = |it: &(LinkId, Traits)| listed.binary_search_by_key(&it.0, |it| it.link).is_ok();
        // An annex must fit one message.
        let space = MAX_HOPS - annex.inward.len();
        Annex {
            wants_traits: *is_needed && (*askers == 0 || self.annex(me).wants_traits),
            traits: links.iter().copied().filter(is_listed).take(space).collect(),
            ..annex
        }
    }
}
