//! The messages about groups of leaves, other than their updates and requests.

use super::codec::{Decoded, Reader, Writer};
use super::map::Adjacency;
use crate::{Edition, NodeId};

/// What a gateway tells a leaf about the tunnel between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Attachment {
    /// The group that the leaf should join, if it is in none.
    pub group: NodeId,
    /// The leaf should leave its present group for that one, if all its gateways say so.
    pub insists: bool,
    /// The tunnel is fit to carry the leaf's traffic. A drain of the whole gateway does not count.
    pub sound: bool,
    /// The direction towards the leaf, under the gateway's number for the link. Its `to` is the gateway.
    pub tunnel: Adjacency,
}

/// Asks for a group's members now, unless they have this digest, and for every change from then on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct WantMembers {
    pub group: NodeId,
    /// Tells the answers apart from those to an earlier subscription.
    pub ticket: u8,
    /// Without one, the subscription is cancelled.
    pub digest: Option<u64>,
}

/// Some members of a group, or some changes to them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Members {
    pub group: NodeId,
    pub ticket: u8,
    /// This begins a whole list, which replaces the one held once its `last` part has come.
    pub first: bool,
    pub last: bool,
    /// Each leaf with the edition of its record, or with none if it has gone.
    pub leaves: Vec<(NodeId, Option<Edition>)>,
}

impl Attachment {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.node(self.group);
        out.push(u8::from(self.sound) | u8::from(self.insists) << 1);
        self.tunnel.encode(out);
    }

    pub(super) fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        let (group, flags) = (body.node()?, body.u8()?);
        Ok(Self { group, insists: flags & 2 != 0, sound: flags & 1 != 0, tunnel: Adjacency::decode(body)? })
    }
}

impl WantMembers {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.node(self.group);
        out.extend([self.ticket, self.digest.is_some().into()]);
        self.digest.into_iter().for_each(|digest| out.u64(digest));
    }

    pub(super) fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        let (group, ticket, wanted) = (body.node()?, body.u8()?, body.u8()? & 1 != 0);
        Ok(Self { group, ticket, digest: wanted.then(|| body.u64()).transpose()? })
    }
}

impl Members {
    /// The most leaves that one message is given, which fit a segment.
    pub const MOST: usize = 128;

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.node(self.group);
        out.extend([self.ticket, u8::from(self.first) | u8::from(self.last) << 1, self.leaves.len() as u8]);
        for &(leaf, edition) in &self.leaves {
            out.node(leaf);
            out.varint(edition.map_or(0, |it| u64::from(it.0) + 1));
        }
    }

    pub(super) fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        let (group, [ticket, flags, count]) = (body.node()?, body.array()?);
        let mut leaf = || {
            let (leaf, word) = (body.node()?, body.varint::<u64>()?);
            Ok((leaf, word.checked_sub(1).map(|it| Edition(it as u32))))
        };
        let leaves = (0..count).map(|_| leaf()).collect::<Decoded<_>>()?;
        Ok(Self { group, ticket, first: flags & 1 != 0, last: flags & 2 != 0, leaves })
    }
}
