//! The sizes that bound a control packet.

/// The largest control packet, without IP and UDP headers.
pub const MAX_CONTROL_PACKET: usize = 1200;
/// The most bytes of messages in a segment. The rest of a packet is enough for every other frame.
pub const MAX_SEGMENT: usize = 1100;
/// The IPv6 and UDP headers in front of a control packet.
pub const OUTER_HEADERS: usize = 48;
