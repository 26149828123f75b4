//! What crosses between a packet's TOS and that of the datagram around it: ECN as in RFC 6040, and DSCP
//! outward only, as in the pipe model of RFC 2983. Each hop is a tunnel of its own.
//!
//! On the way a mark of congestion is kept in the header. The egress passes it on to the IP packet.

use neap_header::Fixed;
use neap_header::ecn::{CE, merge};

pub use crate::ip::{DSCP, ECN};

#[inline]
fn fixed(datagram: &[u8]) -> Option<Fixed> {
    Fixed::read(*datagram.first_chunk()?)
}

/// The TOS of the packet in a data datagram.
pub fn tos(datagram: &[u8]) -> u8 {
    fixed(datagram).map_or(0, Fixed::tos)
}

/// Whether the path has marked a datagram as congested.
pub fn is_congested(outer: u8) -> bool {
    outer & ECN == CE
}

/// Passes the outer header's mark on to a data datagram's header. False if only dropping the packet can.
#[inline]
pub fn decapsulate(outer: u8, datagram: &mut [u8]) -> bool {
    let Some(fixed) = Some(outer).filter(|it| it & ECN != 0).and_then(|_| fixed(datagram)) else {
        return true;
    };
    let merged = merge(fixed.tos(), outer).map(|tos| fixed.with_tos(tos).bytes());
    merged.map(|bytes| datagram[..Fixed::SIZE].copy_from_slice(&bytes)).is_some()
}

/// Marks a data datagram as congested if its packet's sender understands that, and says so.
pub(crate) fn mark_congested(datagram: &mut [u8]) -> bool {
    fixed(datagram).is_some() && decapsulate(CE, datagram)
}
