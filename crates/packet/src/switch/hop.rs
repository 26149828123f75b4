//! Chooses the link that a packet leaves by, and the slots that it leaves with.

use neap_core::{EpochTag, LinkId, NodeId, Table, Verdict};
use neap_header::Rule;
use neap_header::step::Routes;
use neap_sealing::SealingKey;

use crate::fate::Fate;
use crate::header::{Header, ShortTag, Slots, Trail};
use crate::outgoing::Outgoing;
use crate::tenant::Tenancy;

/// A packet that follows the vector gets room for this many relays while its path's length is unknown, and as much again
/// from a relay that finds none.
const ROOM: usize = 4;

/// A packet's way to the next node.
#[derive(Clone, Copy)]
pub(super) struct Hop<'a> {
    pub link: LinkId,
    pub tag: ShortTag,
    pub slots: Slots<'a>,
    /// The link is the packet's waypoint.
    pub on_detour: bool,
}

impl<'a> Hop<'a> {
    /// The hop by a link that has been chosen. The first of the `slots` is this node's. If its waypoint has not been
    /// followed, the packet loses the others too.
    #[inline(always)]
    pub fn by(
        table: &Table,
        dest: NodeId,
        slots: Slots<'a>,
        (link, tag, on_detour): (LinkId, EpochTag, bool),
    ) -> Self {
        let slots = match slots.split_first() {
            Some((waypoint, rest)) if on_detour || waypoint.is_none() => rest,
            Some((_, rest)) => Slots::Empty(rest.len()),
            None if table.port(link).is_some_and(|port| port.neighbour == dest) => Slots::NONE,
            None => Slots::Empty(ROOM),
        };
        Self { link, tag: tag.into(), slots, on_detour }
    }

    /// For a packet that starts here, and is to take these links if there are any. A bound one takes no others.
    #[inline(always)]
    pub fn first(table: &Table, dest: NodeId, links: &'a [LinkId], binding: Rule) -> Result<Self, Fate> {
        let links = if links.len() <= 1 + Slots::MOST { links } else { &[] };
        match table.forward(dest, links.first().copied(), std::iter::empty()) {
            Verdict::Send { link, on_detour, .. }
                if binding != Rule::AnyPath
                    && (!on_detour || binding == Rule::BoundUnmetered && table.is_metered(link.0)) =>
            {
                Err(Fate::Disallowed)
            }
            Verdict::Send { link, tag, on_detour } => {
                Ok(Self::by(table, dest, Slots::Chosen(links), (link, tag, on_detour)))
            }
            // A host has no better route to a part of its own node's prefix, and would only send the packet back.
            _ => Err(Fate::NoRoute),
        }
    }

    /// The packet with which this node starts on the hop. It is sealed if there is a key.
    #[inline(always)]
    pub fn start(
        self,
        table: &Table,
        header: Header<'a>,
        tenancy: Tenancy,
        (payload, key): (&'a [u8], Option<&'a SealingKey>),
    ) -> Outgoing<'a> {
        let header = Header { tag: self.tag, is_sealed: key.is_some(), ..header };
        Outgoing {
            header,
            ingress: table.me(),
            tenancy,
            trail: Trail::default(),
            slots: self.slots,
            payload,
            key,
        }
    }
}
