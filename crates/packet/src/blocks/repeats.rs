//! Tells whether a packet is like a recent one. A tunnel that is an interface may repeat packets, and each repeat would
//! make up for a loss. A sender may repeat its own too, so both ends ask.

use neap_core::FlowId;

use crate::ip::mix;
use crate::{IpPacket, Stamp};

const PLACES: usize = 1024;

/// The fingerprints of one thread's last packets.
pub(super) struct Repeats(Box<[u64; PLACES]>);

impl Default for Repeats {
    fn default() -> Self {
        Self(Box::new([0; PLACES]))
    }
}

impl Repeats {
    /// It looks at the IP header's id, the transport's header with its checksum, and the packet's last bytes.
    #[inline]
    pub fn is_repeat(&mut self, flow: FlowId, stamp: Stamp, packet: &IpPacket<'_>) -> bool {
        let (bytes, transport) = (packet.bytes(), packet.transport().bytes);
        let id = bytes.first_chunk().map_or(0, |it| u64::from_le_bytes(*it) >> 16);
        let words = transport.as_chunks().0.iter().take(3).chain(bytes.last_chunk());
        let start = mix(mix(0, u64::from(flow.0) << 32 | u64::from(stamp.sent)), id);
        let fingerprint = words.map(|it| u64::from_le_bytes(*it)).fold(start, mix);
        std::mem::replace(&mut self.0[(fingerprint >> 32) as usize % PLACES], fingerprint) == fingerprint
    }
}
