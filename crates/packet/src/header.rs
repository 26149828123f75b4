//! The header in front of every data packet on a tunnel. `docs/data-format.md` gives the layout.

use neap_core::{Bucket, EpochTag, NodeId};

use crate::Malformed;

/// The first byte: the top bit marks data, and the others hold the version.
const VERSION_0: u8 = 0x80;
const FIXED: usize = 9;

/// The fixed part of the header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub tag: EpochTag,
    pub dest: NodeId,
    pub bucket: Bucket,
}

impl Header {
    /// The size of a header with this many nodes on its trail.
    pub const fn size(trail: usize) -> usize {
        FIXED + 2 * trail
    }

    /// Appends the header to `out`, with `sender` added to the trail.
    ///
    /// # Panics
    /// If the trail [is full](Trail::is_full).
    pub fn encode(self, trail: Trail<'_>, sender: NodeId, out: &mut Vec<u8>) {
        let nodes = u8::try_from(trail.len() + 1).expect("the trail has room");
        let ([t0, t1, t2, t3], [d0, d1]) = (self.tag.0.to_be_bytes(), self.dest.0.to_be_bytes());
        out.extend_from_slice(&[VERSION_0, self.bucket.index() as u8, t0, t1, t2, t3, d0, d1, nodes]);
        out.extend_from_slice(trail.0.as_flattened());
        out.extend_from_slice(&sender.0.to_be_bytes());
    }
}

/// The nodes that a packet has visited, the ingress first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Trail<'a>(&'a [[u8; 2]]);

impl Trail<'_> {
    /// The trail up to its last node, and that node.
    pub(crate) fn split_last(self) -> Option<(Self, NodeId)> {
        self.0.split_last().map(|(&last, rest)| (Self(rest), NodeId(u16::from_be_bytes(last))))
    }

    pub fn len(self) -> usize {
        self.0.len()
    }

    pub fn is_empty(self) -> bool {
        self.0.is_empty()
    }

    /// No TTL lets a packet go further than this.
    pub fn is_full(self) -> bool {
        self.len() >= usize::from(u8::MAX)
    }

    pub fn nodes(self) -> impl Iterator<Item = NodeId> {
        self.0.iter().map(|&id| NodeId(u16::from_be_bytes(id)))
    }
}

/// A data packet as it came off a tunnel.
#[derive(Debug, PartialEq, Eq)]
pub struct DataPacket<'a> {
    pub header: Header,
    /// Never empty, so a neighbour's packet cannot pass for one that starts here.
    pub trail: Trail<'a>,
    pub inner: &'a mut [u8],
}

impl<'a> DataPacket<'a> {
    pub fn parse(datagram: &'a mut [u8]) -> Result<Self, Malformed> {
        let (fixed, rest) = datagram.split_first_chunk_mut::<FIXED>().ok_or(Malformed::Truncated)?;
        let [version, bucket, t0, t1, t2, t3, d0, d1, nodes] = *fixed;
        if version != VERSION_0 {
            return Err(Malformed::Version);
        }
        if nodes == 0 {
            return Err(Malformed::NoTrail);
        }
        let (trail, inner) = rest.split_at_mut_checked(2 * usize::from(nodes)).ok_or(Malformed::Truncated)?;
        let header = Header {
            tag: EpochTag(u32::from_be_bytes([t0, t1, t2, t3])),
            dest: NodeId(u16::from_be_bytes([d0, d1])),
            // This ignores the byte's two spare bits.
            bucket: Bucket::from_hash(bucket.into()),
        };
        Ok(Self { header, trail: Trail(trail.as_chunks().0), inner })
    }
}
