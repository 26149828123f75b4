//! AF_XDP: rings of Ethernet frames that pass the kernel's network stack by, and the program that fills them.
//!
//! `journal/af-xdp.md` compares this module with the libraries that do the same.

mod bpf;
mod instructions;
mod ring;
mod socket;

pub use self::bpf::{Program, Rule};
pub use self::instructions::{Filter, Key, notes_in};
pub use self::socket::{
    FrameSize, Gauge, LONGEST_SENT, Queues, RECEIVE_FRAMES, RxRing, TxRing, open, queues,
};
