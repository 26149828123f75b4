//! The layout of the header in front of every data packet. `docs/wire/data-format.md` has it as a table.
//!
//! The header is enough for a relay, which never reads the payload. It starts with a [`Fixed`] part. Then come *slots*
//! of two bytes, one for each relay. A slot tells its relay which link to take, and the relay overwrites it with the
//! node that the packet came from. So the used slots are the trail, and relaying changes no length.
//!
//! The kernel's relay compiles this crate too, so it has no dependencies, allocates nothing and never panics.

#![no_std]

pub mod ecn;
mod fixed;
pub mod step;

pub use fixed::{
    Fields, Fixed, FlowLabel, FlowProtocol, LARGE_TTL, Rule, is_data, is_sealed, options_offset,
};

/// The size of a slot, and of a tenant's number.
pub const WORD: usize = 2;
/// A slot that names no link. Its relay takes its own next hop.
pub const EMPTY_SLOT: u16 = 0xffff;
/// The most slots that can lie ahead of a packet. With more, a sealed packet could begin as a piece does.
pub const MOST_AHEAD: usize = 50;
/// A sealed payload starts with so many bytes that are not encrypted. They name its session, and count that one's packets.
pub const SEAL_MARK: usize = 6;
/// The path label of a packet that only tests a path.
pub const TEST_LABEL: u8 = 31;
/// The kind of option that comes first in the copy of a protected packet. It is the upper half of that option's first byte.
pub const COPY_OPTION: u8 = 9;
