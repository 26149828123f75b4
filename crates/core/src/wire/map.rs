//! The messages that spread each node's list of tunnels.

use super::codec::{Decoded, Reader, Writer};
use super::fields::{link, list, put_list, put_sized_link, sized_link};
use crate::{LinkId, Metric, NodeId};

/// One of a node's links that is up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Adjacency {
    pub link: LinkId,
    pub to: NodeId,
    /// The link's cost for packets that it carries. It has no penalty for dropping larger ones.
    pub cost: Metric,
    /// The largest packet that the link carries, if it drops larger ones.
    pub fits: Option<u16>,
}

/// A run of a node's adjacencies. A list's parts are sent in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MapPart {
    pub node: NodeId,
    pub first: bool,
    pub last: bool,
    pub adjacencies: Vec<Adjacency>,
    /// It counts only in the last part.
    pub annex: Annex,
}

/// What a gateway finds of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GroupState {
    Whole = 0,
    /// One route will not do for the group, so all its gateways are to open it.
    Divided = 1,
    /// The gateway has just been cut off from another, and from a member. If that other is alive, the group is divided.
    CutOff = 2,
}

impl GroupState {
    fn from_bits(bits: u8) -> Self {
        match bits & 3 {
            0 => Self::Whole,
            2 => Self::CutOff,
            _ => Self::Divided,
        }
    }
}

/// What a list says about groups of leaves, and for protected flows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Annex {
    /// The node has a neighbour that knows no groups, and so needs a route to every leaf. Only version 0.4.1 can say so.
    pub needs_all_routes: bool,
    /// The groups that the node is a gateway of, each with what it finds of the group.
    pub groups: Vec<(NodeId, GroupState)>,
    /// For a leaf in a group, the tunnels that lead to it, as in [`Attachment::tunnel`](super::Attachment::tunnel).
    pub inward: Vec<Adjacency>,
    /// The network has protected flows, so all nodes are to list their `traits`.
    pub wants_traits: bool,
    /// Neap has itself just opened one of the listed tunnels, so none that is new in this list lifts a hold.
    pub is_own_doing: bool,
    /// Those of the listed links that have any, in order.
    pub traits: Vec<(LinkId, Traits)>,
}

/// What only the paths of protected flows depend on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traits {
    /// The part of the link's cost that stands for its loss.
    pub loss_price: Metric,
    /// The lowest of the links that share an uplink with this one, which may be itself.
    pub uplink: Option<LinkId>,
    /// The far end drops copies. Only version 0.4.1 can have such a neighbour.
    pub drops_repair: bool,
}

impl Traits {
    fn encode(&(link, it): &(LinkId, Self), out: &mut Vec<u8>) {
        out.varint(link.0);
        out.push(u8::from(it.drops_repair) | u8::from(it.uplink.is_some()) << 1);
        out.varint(it.loss_price.0);
        it.uplink.into_iter().for_each(|uplink| out.varint(uplink.0));
    }

    fn decode(body: &mut Reader<'_>) -> Decoded<(LinkId, Self)> {
        let (own, flags, loss_price) = (link(body)?, body.u8()?, Metric(body.varint()?));
        let uplink = (flags & 2 != 0).then(|| link(body)).transpose()?;
        Ok((own, Self { loss_price, uplink, drops_repair: flags & 1 != 0 }))
    }
}

impl Adjacency {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        put_sized_link(out, self.link, self.fits);
        out.node(self.to);
        out.varint(self.cost.0);
    }

    pub(super) fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        let (link, fits) = sized_link(body)?;
        Ok(Self { link, fits, to: body.node()?, cost: Metric(body.varint()?) })
    }
}

impl MapPart {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let has_annex = self.annex != Annex::default();
        out.node(self.node);
        out.push(u8::from(self.first) | u8::from(self.last) << 1 | u8::from(has_annex) << 2);
        put_list(out, &self.adjacencies, Adjacency::encode);
        if has_annex {
            let has_traits = !self.annex.traits.is_empty();
            out.push(
                u8::from(self.annex.needs_all_routes)
                    | u8::from(self.annex.wants_traits) << 1
                    | u8::from(has_traits) << 2
                    | u8::from(self.annex.is_own_doing) << 3,
            );
            put_list(out, &self.annex.groups, |&(group, state), out| {
                out.node(group);
                out.push(state as u8);
            });
            put_list(out, &self.annex.inward, Adjacency::encode);
            if has_traits {
                put_list(out, &self.annex.traits, Traits::encode);
            }
        }
    }

    pub(super) fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        let (node, flags, adjacencies) = (body.node()?, body.u8()?, list(body, Adjacency::decode)?);
        let mut annex = Annex::default();
        if flags & 4 != 0 {
            let flags = body.u8()?;
            (annex.needs_all_routes, annex.wants_traits) = (flags & 1 != 0, flags & 2 != 0);
            annex.is_own_doing = flags & 8 != 0;
            annex.groups = list(body, |it| Ok((it.node()?, GroupState::from_bits(it.u8()?))))?;
            annex.inward = list(body, Adjacency::decode)?;
            if flags & 4 != 0 {
                annex.traits = list(body, Traits::decode)?;
            }
        }
        Ok(Self { node, first: flags & 1 != 0, last: flags & 2 != 0, adjacencies, annex })
    }
}
