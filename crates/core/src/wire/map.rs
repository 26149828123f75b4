//! The messages that spread each node's list of tunnels.

use super::codec::{Decoded, Reader, Writer};
use super::fields::{list, put_list, put_sized_link, sized_link};
use crate::{LinkId, Metric, NodeId};

/// One of a node's links that is up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
}

impl MapPart {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.node(self.node);
        out.push(u8::from(self.first) | u8::from(self.last) << 1);
        put_list(out, &self.adjacencies, |it, out| {
            put_sized_link(out, it.link, it.fits);
            out.node(it.to);
            out.varint(it.cost.0);
        });
    }

    pub(super) fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        let (node, flags) = (body.node()?, body.u8()?);
        let adjacencies = list(body, |it| {
            let (link, fits) = sized_link(it)?;
            Ok(Adjacency { link, fits, to: it.node()?, cost: Metric(it.varint()?) })
        })?;
        Ok(Self { node, first: flags & 1 != 0, last: flags & 2 != 0, adjacencies })
    }
}
