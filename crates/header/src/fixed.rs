//! The first bytes of the header, which have the same places in every packet and say where all the rest lies.

use crate::{MOST_AHEAD, WORD};

/// The first byte is this, plus the number of words between the trail and the options.
const DATA: u8 = 0x80;
/// It has this flag too if the payload is sealed from end to end. Version 0.4.1 drops such a datagram as malformed.
const SEALED: u8 = 0x40;
const WORDS_AHEAD: u8 = 0x3f;
const MOST_WORDS: u8 = MOST_AHEAD as u8 + 1;

/// The second byte has these flags above the path label. Version 0.4.1 never sets both bits of `LAYOUT`.
const HAS_OPTIONS: u8 = 0x80;
const LAYOUT: u8 = 0x60;
const LABEL: u8 = 0x1f;

/// The sixth byte has the priority in its top two bits, then this flag, then the TTL.
const HAS_TENANT: u8 = 0x20;
/// A TTL of this much or more is written as this.
pub const LARGE_TTL: u8 = 0x1f;

/// Whether a datagram with this first byte is one data packet, in any version's layout. Pieces and bundles have higher ones.
#[inline]
pub const fn is_data(first: u8) -> bool {
    first >= DATA && first <= DATA | SEALED | MOST_WORDS
}

/// Whether a datagram with this first byte is one data packet, and only its two ends can read its payload.
#[inline]
pub const fn is_sealed(first: u8) -> bool {
    is_data(first) && first & SEALED != 0
}

/// Where the options start in a datagram with this first byte and this count of nodes visited. The layout of version
/// 0.4.1 has them in the same place, which is also where test rigs look.
#[inline]
pub const fn options_offset(first: u8, visited: u8) -> usize {
    Fixed::SIZE - WORD + WORD * (visited as usize + (first & WORDS_AHEAD) as usize)
}

/// Which paths a packet may take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Rule {
    #[default]
    AnyPath,
    /// It visits only the nodes that its ingress has [named](Fixed::next_node_offset), and is dropped where another packet
    /// would fall back from its waypoints.
    Bound,
    /// It is bound, and also may not cross a metered tunnel.
    BoundUnmetered,
}

/// What a queue needs to know about how a flow answers to delay and loss.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FlowProtocol {
    /// It is not expected to slow down.
    #[default]
    Other,
    Tcp,
    Quic,
}

impl FlowProtocol {
    /// Takes the lowest two bits. The value 3 is reserved.
    #[inline]
    pub const fn from_bits(bits: u8) -> Self {
        match bits & 3 {
            1 => Self::Tcp,
            2 => Self::Quic,
            _ => Self::Other,
        }
    }
}

/// A packet's flow, as far as queues tell flows apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FlowLabel {
    pub protocol: FlowProtocol,
    /// Only its remainder by [`FlowLabel::HASHES`] is carried.
    pub hash: u16,
}

impl FlowLabel {
    pub const HASHES: u16 = 1 << 12;
}

/// What the ingress writes into the fixed part. Numbers that are too large for their field lose their upper bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fields {
    pub label: u8,
    /// The lower half of the receiver's epoch tag.
    pub tag: u16,
    /// The packet's DSCP and ECN.
    pub tos: u8,
    /// 0 is normal, 1 is high and 2 is low.
    pub priority: u8,
    /// The packet's TTL at the ingress.
    pub ttl: u8,
    pub dest: u16,
    pub rule: Rule,
    pub flow: FlowLabel,
    /// The number of nodes visited, the sender included.
    pub visited: u8,
    /// At most [`MOST_AHEAD`].
    pub slots_ahead: u8,
    pub has_tenant: bool,
    pub has_options: bool,
    pub is_sealed: bool,
}

/// The fixed part of a header. All offsets count from the start of the datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fixed([u8; Self::SIZE]);

impl Fixed {
    /// The trail starts at this offset.
    pub const SIZE: usize = 11;

    #[inline]
    pub const fn new(fields: Fields) -> Self {
        let ([t0, t1], [d0, d1]) = (fields.tag.to_be_bytes(), fields.dest.to_be_bytes());
        let words = fields.slots_ahead.wrapping_add(fields.has_tenant as u8) & WORDS_AHEAD;
        let second = if fields.has_options { HAS_OPTIONS } else { 0 } | LAYOUT | fields.label & LABEL;
        let ttl = if fields.ttl < LARGE_TTL { fields.ttl } else { LARGE_TTL };
        let sixth = fields.priority << 6 | if fields.has_tenant { HAS_TENANT } else { 0 } | ttl;
        let flow = (fields.flow.protocol as u16) << 12 | (fields.flow.hash % FlowLabel::HASHES);
        let [f0, f1] = ((fields.rule as u16) << 14 | flow).to_be_bytes();
        let first = DATA | if fields.is_sealed { SEALED } else { 0 } | words;
        Self([first, second, t0, t1, fields.tos, sixth, d0, d1, fields.visited, f0, f1])
    }

    /// Refuses what is no data packet of this layout, and counts that contradict each other.
    #[inline]
    pub const fn read(bytes: [u8; Self::SIZE]) -> Option<Self> {
        let fixed = Self(bytes);
        let is_ours = bytes[0] >= DATA && bytes[1] & LAYOUT == LAYOUT;
        let words = bytes[0] & WORDS_AHEAD;
        let adds_up = fixed.visited() > 0 && words >= fixed.has_tenant() as u8 && words <= MOST_WORDS;
        if is_ours && adds_up { Some(fixed) } else { None }
    }

    #[inline]
    pub const fn bytes(self) -> [u8; Self::SIZE] {
        self.0
    }

    #[inline]
    pub const fn is_sealed(self) -> bool {
        self.0[0] & SEALED != 0
    }

    #[inline]
    pub const fn label(self) -> u8 {
        self.0[1] & LABEL
    }

    #[inline]
    pub const fn tag(self) -> u16 {
        u16::from_be_bytes([self.0[2], self.0[3]])
    }

    #[inline]
    pub const fn tos(self) -> u8 {
        self.0[4]
    }

    #[inline]
    pub const fn priority(self) -> u8 {
        self.0[5] >> 6
    }

    /// The packet's TTL at the ingress, up to [`LARGE_TTL`]. No relay changes it.
    #[inline]
    pub const fn ttl(self) -> u8 {
        self.0[5] & LARGE_TTL
    }

    #[inline]
    pub const fn dest(self) -> u16 {
        u16::from_be_bytes([self.0[6], self.0[7]])
    }

    /// The number of nodes visited, the sender included. The trail lists all but the sender, whom the receiver knows.
    #[inline]
    pub const fn visited(self) -> u8 {
        self.0[8]
    }

    /// A rule that this version does not know is taken for the strictest.
    #[inline]
    pub const fn rule(self) -> Rule {
        match self.0[9] >> 6 {
            0 => Rule::AnyPath,
            1 => Rule::Bound,
            _ => Rule::BoundUnmetered,
        }
    }

    #[inline]
    pub const fn flow(self) -> FlowLabel {
        let protocol = FlowProtocol::from_bits(self.0[9] >> 4);
        FlowLabel { protocol, hash: u16::from_be_bytes([self.0[9], self.0[10]]) % FlowLabel::HASHES }
    }

    /// Whether the last word before the options is a tenant's number.
    #[inline]
    pub const fn has_tenant(self) -> bool {
        self.0[5] & HAS_TENANT != 0
    }

    #[inline]
    pub const fn has_options(self) -> bool {
        self.0[1] & HAS_OPTIONS != 0
    }

    /// The number of slots that no relay has used yet.
    #[inline]
    pub const fn slots_ahead(self) -> u8 {
        (self.0[0] & WORDS_AHEAD).wrapping_sub(self.has_tenant() as u8)
    }

    /// The offset at which the trail ends. The receiver's slot lies there, if any is ahead.
    #[inline]
    pub const fn slot_offset(self) -> usize {
        Self::SIZE - WORD + WORD * self.visited() as usize
    }

    /// The offset of the options' length byte, or of the payload if there are no options.
    #[inline]
    pub const fn options_offset(self) -> usize {
        options_offset(self.0[0], self.visited())
    }

    /// The offset at which a bound packet names the node that the receiver must send it to. With none, that is its destination.
    ///
    /// A waypoint is only a link's number, which a relay may have given to another tunnel since. So the waypoints are followed
    /// by further slots with the ids of all relays but the first, and the relays read those from the end backwards.
    #[inline]
    pub const fn next_node_offset(self) -> Option<usize> {
        match self.slots_ahead().checked_sub(self.visited()) {
            Some(before @ 1..) => Some(self.slot_offset() + WORD * before as usize),
            _ => None,
        }
    }

    /// Whether the TTL runs out at the receiver, if that is a relay. With [`LARGE_TTL`] it only may.
    #[inline]
    pub const fn is_expired(self) -> bool {
        self.visited() >= self.ttl()
    }

    #[inline]
    #[must_use]
    pub const fn with_tos(mut self, tos: u8) -> Self {
        self.0[4] = tos;
        self
    }

    /// The fixed part that the packet has once its egress has opened the seal.
    #[inline]
    #[must_use]
    pub const fn opened(mut self) -> Self {
        self.0[0] &= !SEALED;
        self
    }

    /// What the seal binds of the fixed part: all that no relay may change.
    #[inline]
    pub const fn bound(self) -> [u8; 7] {
        let [_, second, _, _, tos, sixth, d0, d1, _, f0, f1] = self.0;
        [second, tos & !crate::ecn::MASK, sixth, d0, d1, f0, f1]
    }

    /// The fixed part with which a relay sends the packet on, to a neighbour that expects this tag. The relay also writes
    /// the sender's id at the old [`Self::slot_offset`]. There is none if the packet has expired or has no slot ahead.
    #[inline]
    pub const fn relayed(self, tag: u16) -> Option<Self> {
        if self.is_expired() || self.slots_ahead() == 0 {
            return None;
        }
        let mut bytes = self.0;
        [bytes[2], bytes[3]] = tag.to_be_bytes();
        (bytes[0], bytes[8]) = (bytes[0].wrapping_sub(1), bytes[8].wrapping_add(1));
        Some(Self(bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIELDS: Fields = Fields {
        label: 3,
        tag: 0xbeef,
        tos: 0xb9,
        priority: 1,
        ttl: 3,
        dest: 258,
        rule: Rule::Bound,
        flow: FlowLabel { protocol: FlowProtocol::Quic, hash: 0xabc },
        visited: 1,
        slots_ahead: 4,
        has_tenant: true,
        has_options: true,
        is_sealed: false,
    };
    const BYTES: [u8; Fixed::SIZE] = [0x85, 0xe3, 0xbe, 0xef, 0xb9, 0x63, 1, 2, 1, 0x6a, 0xbc];

    #[test]
    fn the_layout_is_pinned_in_both_directions() {
        assert_eq!(Fixed::new(FIELDS).bytes(), BYTES);
        let fixed = Fixed::read(BYTES).unwrap();
        let read = Fields {
            label: fixed.label(),
            tag: fixed.tag(),
            tos: fixed.tos(),
            priority: fixed.priority(),
            ttl: fixed.ttl(),
            dest: fixed.dest(),
            rule: fixed.rule(),
            flow: fixed.flow(),
            visited: fixed.visited(),
            slots_ahead: fixed.slots_ahead(),
            has_tenant: fixed.has_tenant(),
            has_options: fixed.has_options(),
            is_sealed: fixed.is_sealed(),
        };
        assert_eq!(read, FIELDS);
        assert_eq!((fixed.slot_offset(), fixed.options_offset()), (11, 21));
    }

    #[test]
    fn a_sealed_packet_differs_by_one_flag_which_relays_keep_and_is_never_like_a_piece() {
        let sealed = Fixed::new(Fields { is_sealed: true, ..FIELDS });
        assert_eq!((sealed.bytes()[0], sealed.opened().bytes()), (0xc5, BYTES));
        let relayed = sealed.relayed(7).unwrap().with_tos(0xbb);
        assert_eq!((relayed.is_sealed(), relayed.bound()), (true, sealed.bound()));
        let longest = Fixed::new(Fields { is_sealed: true, slots_ahead: MOST_AHEAD as u8, ..FIELDS });
        assert_eq!((longest.bytes()[0], Fixed::read(longest.bytes())), (0xf3, Some(longest)));
    }

    #[test]
    fn each_relay_but_the_last_reads_another_name_behind_the_waypoints() {
        // Three relays have their waypoints at 11, 13 and 15, and two names follow.
        let first = Fixed::new(Fields { ttl: 64, slots_ahead: 5, ..FIELDS });
        let offsets = core::iter::successors(Some(first), |it| it.relayed(7)).map(Fixed::next_node_offset);
        assert!(offsets.take(3).eq([Some(19), Some(17), None]));
    }

    #[test]
    fn other_layouts_and_contradicting_counts_are_refused() {
        for (offset, byte) in [(0, 0x45), (0, 0xb4), (0, 0xf4), (0, 0x80), (1, 0xa3), (1, 0xc3), (8, 0)] {
            let mut bytes = BYTES;
            bytes[offset] = byte;
            assert_eq!(Fixed::read(bytes), None, "{byte:#x} at {offset}");
        }
    }

    #[test]
    fn relaying_keeps_the_length_and_ends_with_the_ttl_or_the_slots() {
        let relays = |fields| {
            let first = Fixed::new(fields);
            core::iter::successors(first.relayed(7), |fixed| fixed.relayed(7))
                .inspect(|fixed| {
                    assert_eq!((fixed.tag(), fixed.options_offset()), (7, first.options_offset()))
                })
                .count()
        };
        assert_eq!([0, 1, 2, 3, 64].map(|ttl| relays(Fields { ttl, ..FIELDS })), [0, 0, 1, 2, 4]);
        assert_eq!([30, 31, 255].map(|ttl| relays(Fields { ttl, slots_ahead: 50, ..FIELDS })), [29, 30, 30]);
    }
}
