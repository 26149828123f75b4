//! What a sender must know of a packet to put it into a [hop message](neap_bpf::hop).

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
pub use neap_bpf::hop::SAVED;
use neap_core::{NodeId, Port};
use neap_header::{Fixed, SEAL_MARK};

#[derive(Clone, Copy)]
pub enum Payload {
    /// A built-in tunnel must encrypt all of it.
    Plain,
    /// It is sealed from end to end. The tunnel `is_last` if it leads to the packet's destination.
    Sealed { is_last: bool },
}

impl Payload {
    /// That of a packet for this node, which is to leave by that port.
    pub fn new(is_sealed: bool, dest: NodeId, port: Option<Port>) -> Self {
        match is_sealed {
            true => Self::Sealed { is_last: port.is_some_and(|port| port.neighbour == dest) },
            false => Self::Plain,
        }
    }

    pub fn of(datagram: &[u8], port: Option<Port>) -> Self {
        fixed(datagram).map_or(Self::Plain, |fixed| Self::new(fixed.is_sealed(), NodeId(fixed.dest()), port))
    }
}

fn fixed(datagram: &[u8]) -> Option<Fixed> {
    Fixed::read(*datagram.first_chunk()?)
}

/// How many of a sealed packet's first bytes are not encrypted from end to end: its header, and the mark of its seal.
///
/// # Panics
/// If it is not sealed, since the rest would then go out in the clear.
pub fn hidden_length(datagram: &[u8]) -> usize {
    let fixed =
        fixed(datagram).filter(|fixed| fixed.is_sealed()).expect("only a sealed packet takes a hop message");
    let options = datagram.get(fixed.options_offset()).filter(|_| fixed.has_options());
    fixed.options_offset() + options.map_or(0, |&length| 1 + usize::from(length)) + SEAL_MARK
}

/// A hash of all that a relay reads of a packet, with the length and the kind of its options, but without its flow. The kernel
/// relays a run only if its datagrams agree in that. What is no whole packet has a way of its own.
pub fn way(datagram: &[u8]) -> u64 {
    let read = fixed(datagram).and_then(|fixed| {
        let after =
            datagram.get(Fixed::SIZE..fixed.options_offset() + 2 * usize::from(fixed.has_options()))?;
        Some((&datagram[..Fixed::SIZE - 2], fixed.rule() as u8, after))
    });
    FixedState::default().hash_one(read)
}
