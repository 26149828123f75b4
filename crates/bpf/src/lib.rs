//! The program that relays packets in the kernel, and the memory that it shares with the daemon.
//!
//! `neap-relay` compiles this crate a second time, with `--cfg bpf`, to get the program for `tc`, and a third time
//! with `--cfg xdp` too. The daemon links only the layouts
//! and the [`hop`] format. So there are no dependencies but the header's, and nothing that the program calls may panic.

#![no_std]

pub mod built_in;
mod handover;
pub mod hop;
#[cfg(any(bpf, clippy))]
mod program;
pub mod records;
pub mod repeats;
mod siphash;
mod state;

pub use state::{Address, Apart, Counter, End, HELD, LINKS, Link, NO_LINK, Runs, State};

/// The UDP port of both ends of an `interface` tunnel.
pub const PORT: u16 = 6327;
/// The firewall mark on all that Neap sends through its tunnels. It keeps to the low byte, as firewalls claim the bits above.
pub const MARK: u32 = 78;
/// The IPv6 and UDP headers around every datagram.
pub const OUTER_HEADERS: usize = 48;
/// What the meters add to that for each datagram of a built-in tunnel. It is the most that any of its formats takes.
pub const BUILT_IN_OVERHEAD: usize = 51;

/// The hop limit of a datagram that the neighbour is to relay, from a hash of its way.
///
/// A receiving host merges datagrams into runs, and the program cannot take a run apart. But the host merges none whose
/// hop limits differ. Datagrams that end at the neighbour have the usual 64, and these have any higher one.
pub const fn hop_limit(hash: u64) -> u8 {
    65 + (hash % 191) as u8
}
