//! The messages that spread each node's list of tunnels.

use super::codec::{Decoded, Reader, Writer};
use super::fields::{list, put_list, put_sized_link, sized_link};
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

/// What a list says about groups of leaves. Version 0.3.0 sends none, and drops it as a relay.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Annex {
    /// The node has a neighbour that knows no groups, and so needs a route to every leaf.
    pub needs_all_routes: bool,
    /// The groups that the node is a gateway of, each with whether it finds that one route will not do for the group.
    pub groups: Vec<(NodeId, bool)>,
    /// For a leaf in a group, the tunnels that lead to it, as in [`Attachment::tunnel`](super::Attachment::tunnel).
    pub inward: Vec<Adjacency>,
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
            out.push(self.annex.needs_all_routes.into());
            put_list(out, &self.annex.groups, |&(group, is_divided), out| {
                out.node(group);
                out.push(is_divided.into());
            });
            put_list(out, &self.annex.inward, Adjacency::encode);
        }
    }

    pub(super) fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        let (node, flags, adjacencies) = (body.node()?, body.u8()?, list(body, Adjacency::decode)?);
        let mut annex = Annex::default();
        if flags & 4 != 0 {
            annex.needs_all_routes = body.u8()? & 1 != 0;
            annex.groups = list(body, |it| Ok((it.node()?, it.u8()? & 1 != 0)))?;
            annex.inward = list(body, Adjacency::decode)?;
        }
        Ok(Self { node, first: flags & 1 != 0, last: flags & 2 != 0, adjacencies, annex })
    }
}
