//! Works out at the ingress what every queue on a packet's way will know of its flow.

use neap_header::{FlowLabel, FlowProtocol};

use crate::dissect::Dissection;
use crate::fragments::Fragments;

/// A flow is QUIC once the first bytes of so many full packets have turned between rising and falling so often.
/// Scrambled ones turn two times in three, and a counter only where it wraps.
const QUIC_RUN: u8 = 24;
const QUIC_TURNS: u8 = 10;

/// What the first bytes of one flow's full UDP packets have shown. After QUIC's handshake, all that shows is a first
/// byte whose top bit is clear and whose low bits are scrambled (RFC 9001, 5.4): neither a constant nor a counter.
#[derive(Clone, Copy, Default)]
struct FirstBytes {
    /// More bits of the flow's hash, which tell it from the others that would have this place.
    flow: u16,
    last: u8,
    was_falling: bool,
    /// How many there are in the present run, and how many of those were turns.
    count: u8,
    turns: u8,
    are_scrambled: bool,
}

impl FirstBytes {
    fn note(&mut self, flow: u16, first: u8) {
        if self.flow != flow || first >= 0x80 {
            *self = Self { flow, ..Self::default() };
        }
        if self.are_scrambled {
            return;
        }
        let is_falling = first < std::mem::replace(&mut self.last, first);
        self.turns += u8::from(is_falling != std::mem::replace(&mut self.was_falling, is_falling));
        self.count += 1;
        if self.count == QUIC_RUN {
            (self.are_scrambled, self.count, self.turns) = (self.turns >= QUIC_TURNS, 0, 0);
        }
    }
}

/// Each thread has its own.
#[derive(Default)]
pub(crate) struct FlowLabeller {
    /// By the label's hash. It stays empty until the first full UDP packet.
    first_bytes: Vec<FirstBytes>,
}

impl FlowLabeller {
    /// A later fragment has no ports, so it gets the label that its datagram's first one has left in `fragments`.
    #[inline(always)]
    pub fn label(&mut self, fragments: &Fragments, packet: &Dissection<'_>) -> FlowLabel {
        let (hash, more) = place_of(packet);
        if let Some(first) = packet.first_byte_if_full() {
            self.first_bytes.resize(FlowLabel::HASHES.into(), FirstBytes::default());
            self.first_bytes[usize::from(hash)].note(more, first);
        }
        let protocol = match () {
            () if packet.is_tcp() => FlowProtocol::Tcp,
            () if self.is_elastic(packet) => FlowProtocol::Quic,
            () => FlowProtocol::Other,
        };
        let [shared, _, high, low] =
            fragments.share(packet.fragments(), (protocol as u32) << 24 | u32::from(hash)).to_be_bytes();
        FlowLabel { protocol: FlowProtocol::from_bits(shared), hash: u16::from_be_bytes([high, low]) }
    }

    /// Whether the packet's flow is expected to slow down when it is held back, by this packet or by those that have been
    /// labelled. The queues and the choice of paths both go by this, so that they take the same flows for bulk.
    #[inline]
    pub fn is_elastic(&self, packet: &Dissection<'_>) -> bool {
        let (hash, more) = place_of(packet);
        let seen = self.first_bytes.get(usize::from(hash));
        packet.is_elastic() || seen.is_some_and(|seen| seen.flow == more && seen.are_scrambled)
    }
}

/// The label's hash of the packet's flow, and the further bits of [`FirstBytes::flow`].
#[inline]
fn place_of(packet: &Dissection<'_>) -> (u16, u16) {
    (packet.label_hash(), (packet.hash() >> 48) as u16)
}
