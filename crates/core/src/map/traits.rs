//! The [`Traits`] in this node's list: what the paths of protected flows depend on, beyond the costs.
//!
//! A network without protected flows should not pay for them. So nodes list traits only while some list asks for
//! them. A node asks if it has a protected class or has been asked to carry copies, unless another node already does.

use super::Map;
use super::annex::OwnTraits;
use crate::node::Node;
use crate::wire::{Adjacency, Annex, MAX_HOPS, Traits};
use crate::{Capabilities, LinkId, NodeId};

impl Map {
    pub fn need_traits(&mut self) {
        self.traits.is_needed = true;
    }

    /// Reads the traits of this node's links. Call it with every round of hellos.
    pub fn note_traits(&mut self, node: &Node<'_>) {
        let traits = |link: LinkId| {
            let traits = Traits {
                loss_price: node.links[link.index()].as_ref()?.loss_price(),
                uplink: node.usage(link)?.uplink.map(|id| id.0),
                drops_repair: !node.vector.table.port(link)?.capabilities.has(Capabilities::EXTENDED_HEADER),
            };
            (traits != Traits::default()).then_some((link, traits))
        };
        self.traits.links.clear();
        if self.traits.askers > 0 {
            self.traits.links.extend(node.link_ids().filter_map(traits));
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
