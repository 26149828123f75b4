//! What node 2 of the chain lets in from the overlay, and lets out into it.

use std::net::IpAddr;
use std::sync::Arc;

use neap_core::{Metric, NodeId, Time};
use neap_packet::{Directory, Fate, Switch, View};

use crate::mesh::Seen;
use crate::{TO_1, datagram, sender, view};

const ICMP: u8 = 1;
const IGMP: u8 = 2;
const UDP: u8 = 17;
const FRAGMENT: u8 = 44;
const ICMP_V6: u8 = 58;
const OPTIONS: u8 = 60;

pub fn packet(from: &str, to: &str, protocol: u8, payload: &[u8]) -> Vec<u8> {
    let length = payload.len() as u8;
    match [from, to].map(|address| address.parse().unwrap()) {
        [IpAddr::V4(from), IpAddr::V4(to)] => {
            let fixed = [0x45, 0, 0, 20 + length, 0, 0, 0, 0, 255, protocol, 0, 0];
            [&fixed[..], &from.octets(), &to.octets(), payload].concat()
        }
        [IpAddr::V6(from), IpAddr::V6(to)] => {
            [&[0x60, 0, 0, 0, 0, length, protocol, 255][..], &from.octets(), &to.octets(), payload].concat()
        }
        _ => panic!("{from} and {to} differ in their IP version"),
    }
}

/// The chain's addresses, and both default routes at node `exit`.
fn with_exit(exit: u16) -> Directory {
    let mut directory = Directory::new(NodeId(2));
    for node in 1..=3 {
        let mut prefixes = vec![format!("10.0.0.{node}/32"), format!("fd00::{node}/128")];
        prefixes.extend(["0.0.0.0/0", "::/0"].map(String::from).into_iter().filter(|_| node == exit));
        directory.set_prefixes(NodeId(node), Some(prefixes.iter().map(|it| it.parse().unwrap()).collect()));
    }
    directory.refresh(Time(0), |_| Metric(1), |_, _| {});
    directory
}

/// The fates of packets with these trails, all in one batch, at an exit node.
fn fates<const N: usize>(packets: [(&[u8], Vec<u8>); N]) -> [Fate; N] {
    let (directory, mut switch) = (with_exit(2), Switch::new(Arc::default()));
    let view = View { prefixes: directory.table(), ..view() };
    packets.map(|(trail, inner)| {
        let mut datagram = datagram(view.table.port(TO_1).unwrap().inbound.0, 2, trail, &inner);
        let ((_, packet), mut seen) = (Switch::admit(view, TO_1, &mut datagram).unwrap(), Seen::default());
        let fate = switch.transit(Time(0), view, sender(trail), packet, &mut seen);
        assert_eq!(seen.0.len(), usize::from(fate == Fate::Delivered));
        fate
    })
}

fn fate(inner: Vec<u8>) -> Fate {
    fates([(&[1], inner)])[0]
}

#[test]
fn a_source_counts_only_from_the_node_that_starts_the_trail() {
    let from = |source| packet(source, "10.0.0.2", UDP, &[0; 8]);
    let found = fates([
        (&[3, 1], from("10.0.0.3")),
        (&[1], from("10.0.0.3")),
        (&[3, 1], from("10.0.0.1")),
        (&[2, 1], from("10.0.0.2")),
        (&[2, 1], from("198.51.100.1")),
    ]);
    assert_eq!(found[0], Fate::Delivered);
    assert_eq!(found[1..], [Fate::ForeignSource; 4]);
}

#[test]
fn of_a_foreign_source_only_icmp_errors_are_let_in() {
    for (from, to, icmp, errors, others) in [
        ("192.0.0.8", "10.0.0.2", ICMP, &[3, 11, 12][..], [0, 4, 8]),
        ("2001:db8::1", "fd00::2", ICMP_V6, &[1, 2, 3, 4], [100, 128, 129]),
    ] {
        let send = |protocol, kind| fate(packet(from, to, protocol, &[kind, 0, 0, 0, 0, 0, 0, 0]));
        errors.iter().for_each(|&kind| assert_eq!(send(icmp, kind), Fate::Delivered, "{kind}"));
        others.iter().for_each(|&kind| assert_eq!(send(icmp, kind), Fate::ForeignSource, "{kind}"));
        assert_eq!(send(ICMP + ICMP_V6 - icmp, 3), Fate::ForeignSource, "the other version's ICMP");
        let after_an_error = [icmp, UDP].map(|protocol| (&[1][..], packet(from, to, protocol, &[3; 8])));
        assert_eq!(fates(after_an_error), [Fate::Delivered, Fate::ForeignSource]);
    }
}

#[test]
fn nothing_meant_for_one_link_enters_or_leaves_even_under_a_default_route() {
    let (exit, mut switch) = (with_exit(3), Switch::new(Arc::default()));
    let mut check = |mut inner: Vec<u8>| {
        assert_eq!(fate(inner.clone()), Fate::LinkLocal, "{inner:?}");
        let (view, mut seen) = (View { prefixes: exit.table(), ..view() }, Seen::default());
        assert_eq!(switch.ingress(Time(0), view, &mut inner, &mut seen), Fate::Ignored, "{inner:?}");
        assert_eq!(seen.0, []);
    };
    let v4 = ["169.254.7.7", "224.0.0.251", "255.255.255.255", "127.0.0.1", "0.0.0.0"];
    let v6 = ["fe80::1", "ff02::1", "::1", "::", "::ffff:10.0.0.1"];
    for (scoped, routable, icmp) in [(v4, "10.0.0.1", ICMP), (v6, "fd00::1", ICMP_V6)] {
        for address in scoped {
            check(packet(routable, address, UDP, &[0; 8]));
            check(packet(address, routable, icmp, &[3; 8]));
        }
    }
    for (protocol, kind) in [(ICMP, 5), (ICMP, 9), (ICMP, 10), (IGMP, 0x11)] {
        check(packet("10.0.0.1", "10.0.0.2", protocol, &[kind; 8]));
    }
    for kind in 130..=137 {
        check(packet("fd00::1", "fd00::2", ICMP_V6, &[kind; 8]));
        for extension in [OPTIONS, FRAGMENT] {
            check(packet(
                "fd00::1",
                "fd00::2",
                extension,
                &[[ICMP_V6, 0, 0, 0, 0, 0, 0, 0], [kind; 8]].concat(),
            ));
        }
    }
    assert_eq!(fate(packet("fd00::1", "2001:db8::1", ICMP_V6, &[128; 8])), Fate::Delivered);
}
