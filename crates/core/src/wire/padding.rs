//! Padding: a packet that tests whether a tunnel drops data although it passes control packets. To anything
//! on the way it is data: a data header, one IPv4 packet, and nothing after it. The far end knows it by its
//! destination, which is no node.

use super::codec::Writer;
use crate::{EpochTag, NodeId};

const DATA: u8 = 0x80;
/// The dummy address of RFC 7600, which serves as both source and destination.
const ADDRESS: [u8; 4] = [192, 0, 0, 8];
/// The discard port.
const PORT: [u8; 2] = [0, 9];
const DATA_HEADER: usize = 11;
const IPV4_HEADER: usize = 20;
/// The shortest padding has all the headers, UDP's included, and 8 bytes that make each packet unlike all others.
const SHORTEST: usize = DATA_HEADER + IPV4_HEADER + 8 + 8;
/// The longest padding. It is longer than any data packet can be, even with the longest trail.
const LONGEST: usize = 10_000;

#[derive(Clone, Copy, Debug)]
pub struct Padding {
    pub tag: EpochTag,
    pub sender: NodeId,
    pub number: u32,
    /// The length of the whole datagram.
    pub length: usize,
}

impl Padding {
    /// This much of a datagram is enough for [`Self::tag_of`].
    pub const PREFIX: usize = 8;

    /// The epoch tag, if the datagram is padding.
    pub fn tag_of(datagram: &[u8]) -> Option<EpochTag> {
        let &[DATA, _, t0, t1, t2, t3, 0, 0] = datagram.first_chunk()? else { return None };
        Some(EpochTag(u32::from_be_bytes([t0, t1, t2, t3])))
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        let length = self.length.clamp(SHORTEST, LONGEST);
        let inner = (length - DATA_HEADER) as u16;
        out.clear();
        out.extend([DATA, 0]);
        out.u32(self.tag.0);
        out.extend([0, 0, 1]);
        out.node(self.sender);

        let [l0, l1] = inner.to_be_bytes();
        let mut header = [[0x45, 0, l0, l1], [0, 0, 0x40, 0], [64, 17, 0, 0], ADDRESS, ADDRESS];
        let checksum = internet_checksum::checksum(header.as_flattened());
        header[2][2..].copy_from_slice(&checksum);
        out.extend(header.as_flattened());
        out.extend([PORT, PORT, (inner - IPV4_HEADER as u16).to_be_bytes(), [0, 0]].as_flattened());
        out.u32(self.tag.0);
        out.u32(self.number);
        out.resize(length, 0);
    }
}
