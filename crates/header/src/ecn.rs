//! How a mark of congestion on a datagram reaches the packet inside (RFC 6040). Each hop is a tunnel of its own.

/// The bits of a TOS byte that hold the ECN field.
pub const MASK: u8 = 3;
pub const NOT_ECT: u8 = 0;
pub const ECT_1: u8 = 1;
pub const ECT_0: u8 = 2;
pub const CE: u8 = 3;

/// The TOS that a packet has after arriving in a datagram with the `outer` one. There is none if the datagram is marked as
/// congested and only dropping the packet can tell its sender (RFC 6040, figure 4).
#[inline]
pub const fn merge(inner: u8, outer: u8) -> Option<u8> {
    match (inner & MASK, outer & MASK) {
        (NOT_ECT, CE) => None,
        (NOT_ECT | CE, _) | (_, NOT_ECT | ECT_0) => Some(inner),
        (_, outer) => Some(inner & !MASK | outer),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marks_merge_as_in_the_rfcs_table_and_the_dscp_stays() {
        let order = [NOT_ECT, ECT_0, ECT_1, CE];
        let table = [
            [Some(NOT_ECT), Some(NOT_ECT), Some(NOT_ECT), None],
            [Some(ECT_0), Some(ECT_0), Some(ECT_1), Some(CE)],
            [Some(ECT_1), Some(ECT_1), Some(ECT_1), Some(CE)],
            [Some(CE); 4],
        ];
        for (inner, row) in order.into_iter().zip(table) {
            for (outer, expected) in order.into_iter().zip(row) {
                let merged = merge(0xb8 | inner, 0x20 | outer);
                assert_eq!(merged, expected.map(|ecn| 0xb8 | ecn), "{inner} in {outer}");
            }
        }
    }
}
