//! The first bytes of the datagrams that belong to a tunnel itself, and never reach the routing protocol.
//!
//! As with all others, those under 0x80 count as control, which an overloaded node keeps room for.

pub const SIZE_PROBE: u8 = 0x70;
pub const SIZE_ANSWER: u8 = 0x71;
pub const LANE_OFFER: u8 = 0x72;
pub const LANE_ANSWER: u8 = 0x73;
pub const CONTROL_PIECE: u8 = 0x74;
pub const DATA_PIECE: u8 = 0xf4;
pub const BUNDLE: u8 = 0xf5;
