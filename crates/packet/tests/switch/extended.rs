//! What relays and the egress do with a header's path label and options.

use std::sync::Arc;

use neap_packet::Fate;

use crate::common::udp4;
use crate::mesh::Mesh;

const CHAIN: [(usize, usize); 3] = [(1, 2), (2, 3), (3, 4)];
/// Path 5, and options.
const SECOND: u8 = 0xe5;
const UNKNOWN: [u8; 4] = [3, 0x72, 8, 9];
const CRITICAL: [u8; 4] = [3, 0xf2, 8, 9];

/// For each node that a packet from 1 to 4 reaches: the header's second byte, its options, and the packet's fate.
fn journey(mesh: &Mesh, options: impl AsRef<[u8]>) -> Vec<(u8, Vec<u8>, Fate)> {
    let inner = udp4(1, 4, 64, 9);
    let datagram =
        [&[0x82, SECOND, 0, 0, 0, 0x9f, 0, 4, 1, 0, 0, 255, 255, 255, 255][..], options.as_ref(), &inner]
            .concat();
    let hops = mesh.follow(datagram, &Arc::default()).into_iter();
    hops.map(|(_, it, fate)| (it[1], it[15..it.len() - inner.len()].to_vec(), fate)).collect()
}

#[test]
fn relays_pass_on_what_they_do_not_know_and_the_egress_refuses_only_what_is_critical() {
    let mesh = Mesh::new(4, &CHAIN);
    for (options, last) in [(UNKNOWN, Fate::Delivered), (CRITICAL, Fate::Malformed)] {
        let expected = [Fate::Relayed, Fate::Relayed, last].map(|fate| (SECOND, options.to_vec(), fate));
        assert_eq!(journey(&mesh, options), expected);
    }
}

#[test]
fn a_request_is_delivered_and_a_number_of_no_session_is_not() {
    let mesh = Mesh::new(4, &CHAIN);
    for (options, fate) in [
        (&[5, 0x24, 0, 0, 0, 1][..], Fate::Delivered),
        (&[2, 0x21, 0], Fate::Delivered),
        (&[9, 0x88, 0, 0, 0, 1, 0, 0, 0, 2], Fate::NoSession),
        (&[9, 0x98, 0, 0, 0, 1, 0, 0, 0, 2], Fate::CopyDropped),
        // A number that is cut short, or is not the first option, must not be overlooked.
        (&[5, 0x84, 0, 0, 0, 1], Fate::Malformed),
        (&[10, 0x70, 0x98, 0, 0, 0, 1, 0, 0, 0, 2], Fate::Malformed),
    ] {
        assert_eq!(journey(&mesh, options)[2].2, fate, "{options:?}");
    }
}
