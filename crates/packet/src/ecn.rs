//! What crosses between a packet's TOS and that of the datagram around it: ECN as in RFC 6040, and DSCP
//! outward only, as in the pipe model of RFC 2983. Each hop is a tunnel of its own.

use crate::ip::CE;
pub use crate::ip::{DSCP, ECN};
use crate::{DataPacket, IpPacket};

const NOT_ECT: u8 = 0;
const ECT_1: u8 = 1;
const ECT_0: u8 = 2;

/// The TOS of the packet in a data datagram.
pub fn tos(datagram: &mut [u8]) -> u8 {
    DataPacket::parse(datagram).and_then(|packet| IpPacket::parse(packet.inner)).map_or(0, |ip| ip.tos())
}

/// Whether the path has marked a datagram as congested.
pub fn is_congested(outer: u8) -> bool {
    outer & ECN == CE
}

/// Passes the outer header's mark on to the packet. False if only dropping it can (RFC 6040, figure 4).
pub fn decapsulate(outer: u8, inner: &mut [u8]) -> bool {
    let outer = outer & ECN;
    if let NOT_ECT | ECT_0 = outer {
        return true;
    }
    let Ok(mut inner) = IpPacket::parse(inner) else { return true };
    match (inner.tos() & ECN, outer) {
        (NOT_ECT, CE) => return false,
        (NOT_ECT | CE, _) | (ECT_1, ECT_1) => {}
        _ => inner.set_ecn(outer),
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    fn packet(v4: bool, tos: u8) -> Vec<u8> {
        if !v4 {
            return [&[0x60 | tos >> 4, tos << 4 | 0x0a][..], &[0; 38]].concat();
        }
        let mut header = [&[0x45, tos, 0, 20][..], &[0; 16]].concat();
        let sum = internet_checksum::checksum(&header);
        header[10..12].copy_from_slice(&sum);
        header
    }

    #[test]
    fn marks_are_passed_on_as_in_the_rfcs_table() {
        let order = [NOT_ECT, ECT_0, ECT_1, CE];
        let table = [
            [Some(NOT_ECT), Some(NOT_ECT), Some(NOT_ECT), None],
            [ECT_0, ECT_0, ECT_1, CE].map(Some),
            [ECT_1, ECT_1, ECT_1, CE].map(Some),
            [Some(CE); 4],
        ];
        for v4 in [true, false] {
            for (inner, row) in order.into_iter().zip(table) {
                for (outer, expected) in order.into_iter().zip(row) {
                    let mut bytes = packet(v4, 0xb8 | inner);
                    let kept = decapsulate(0x20 | outer, &mut bytes).then_some(bytes);
                    assert_eq!(kept, expected.map(|ecn| packet(v4, 0xb8 | ecn)), "{inner} in {outer}");
                }
            }
        }
    }
}
