//! Packets that are sealed from end to end, on a chain 1 - 2 - 3 - 4 whose relays do what they like with them.

use std::sync::Arc;

use neap_core::{LinkId, NodeId, Time};
use neap_packet::{DataPacket, Fate, Switch, Traffic, View, sealed};
use proptest::prelude::*;

use crate::common::{udp4, udp6, wild_ip};
use crate::mesh::{Mesh, Seen, Sent, ring, take};
use crate::tenants::tenant;

/// Each node's link to the node before it.
const BACK: LinkId = LinkId(0);

fn chain() -> Mesh {
    Mesh::new(4, &[(1, 2), (2, 3), (3, 4)])
}

fn originate(view: View<'_>, traffic: Arc<Traffic>, packet: &[u8]) -> Vec<u8> {
    let mut seen = Seen::default();
    assert_eq!(
        Switch::new(traffic).ingress(Time(0), view, &mut packet.to_vec(), &mut seen),
        Fate::Originated
    );
    seen.0.remove(0).1
}

fn arrive(view: View<'_>, link: LinkId, datagram: &[u8]) -> (Fate, Vec<Sent>) {
    let mut seen = Seen::default();
    (take(&mut Switch::new(Arc::default()), view, link, &mut datagram.to_vec(), &mut seen), seen.0)
}

/// The datagram that node 1 has made, as it reaches `node`.
fn relayed_to(mesh: &Mesh, node: usize, datagram: Vec<u8>) -> Vec<u8> {
    (2..node).fold(datagram, |datagram, relay| arrive(mesh.view(relay), BACK, &datagram).1.remove(0).1)
}

#[test]
fn relays_see_nothing_of_a_packet_and_the_egress_delivers_it_once() {
    let (mesh, plain) = (chain().sealed(), chain());
    for make in [udp4, udp6] {
        let packet = make(1, 4, 64, 9);
        let last = relayed_to(&mesh, 4, originate(mesh.view(1), Arc::default(), &packet));
        let unsealed = relayed_to(&plain, 4, originate(plain.view(1), Arc::default(), &packet));
        assert_eq!((last[0], last.len()), (unsealed[0] | 0x40, unsealed.len() + sealed::OVERHEAD));
        assert!(
            packet
                .windows(6)
                .all(|part| !last[last.len() - packet.len() - 16..].windows(6).any(|it| it == part))
        );
        assert_eq!(arrive(mesh.view(4), BACK, &last), (Fate::Delivered, vec![(None, make(1, 4, 62, 9))]));
        assert_eq!(arrive(mesh.view(4), BACK, &last), (Fate::Replayed, vec![]));
        assert_eq!(arrive(mesh.view(4), BACK, &unsealed), (Fate::Unsealed, vec![]));
        assert_eq!(arrive(plain.view(4), BACK, &last), (Fate::Unopened, vec![]));
    }
}

#[test]
fn a_relay_can_change_only_the_mark_of_congestion_the_later_trail_and_the_slots() {
    let (mesh, traffic) = (chain().sealed(), Arc::<Traffic>::default());
    traffic.tenants.configure(&[tenant("acme", &["10.0.0.0/24"], &[])]);
    let next = || relayed_to(&mesh, 4, originate(mesh.view(1), traffic.clone(), &udp4(1, 4, 64, 9)));
    assert!(DataPacket::parse(&mut next()).unwrap().header.tenant.is_some());
    for (offset, bit) in (0..next().len()).flat_map(|offset| (0..8).map(move |bit| (offset, bit))) {
        let mut datagram = next();
        datagram[offset] ^= 1 << bit;
        let (fate, sent) = arrive(mesh.view(4), BACK, &datagram);
        let may_change = (offset, bit) == (4, 0) || (offset, bit) == (4, 1) || (13..19).contains(&offset);
        let delivered = Vec::from_iter(sent.into_iter().filter(|it| it.0.is_none()));
        let expected = Vec::from_iter(may_change.then(|| (None, udp4(1, 4, 62, 9))));
        assert_eq!(delivered, expected, "bit {bit} of byte {offset}: {fate:?}");
    }
}

#[test]
fn a_relay_with_keys_of_its_own_cannot_pose_as_another_node() {
    let mesh = chain().sealed();
    let forged = originate(mesh.view(3), Arc::default(), &udp4(1, 4, 64, 9));
    assert_eq!(arrive(mesh.view(4), BACK, &forged).0, Fate::ForeignSource);
    let mut forged = originate(mesh.view(3), Arc::default(), &udp4(1, 4, 64, 9));
    forged[8] = 2;
    forged.splice(11..11, [0, 1]);
    assert_eq!(arrive(mesh.view(4), BACK, &forged).0, Fate::Unopened);
}

#[test]
fn only_the_node_that_a_packet_was_for_may_pass_on_a_strangers_error_about_it() {
    let error = |quoted_dest| {
        let ip = [0x45, 0, 0, 56, 0, 0, 0, 0, 64, 1, 0, 0, 192, 0, 2, 1, 10, 0, 0, 4];
        [&ip[..], &[3, 3, 0, 0, 0, 0, 0, 0], &udp4(4, quoted_dest, 64, 9)].concat()
    };
    let fates = |mesh: Mesh| {
        [3, 1]
            .map(|dest| arrive(mesh.view(4), BACK, &originate(mesh.view(3), Arc::default(), &error(dest))).0)
    };
    assert_eq!(fates(chain()), [Fate::Delivered; 2]);
    assert_eq!(fates(chain().sealed()), [Fate::Delivered, Fate::ForeignSource]);
}

/// What node 1's host gets when this datagram expires at `relay`.
fn answer_from(mesh: &Mesh, relay: View<'_>, datagram: &[u8]) -> Vec<Sent> {
    let (fate, mut sent) = arrive(relay, BACK, datagram);
    assert_eq!(fate, Fate::Expired);
    for node in (1..relay.table.me().0.into()).rev() {
        sent = arrive(mesh.view(node), LinkId((node > 1).into()), &sent[0].1).1;
    }
    sent
}

#[test]
fn the_ingress_answers_for_each_relay_exactly_as_that_would_have() {
    let (mesh, plain) = (chain().sealed(), chain());
    for (make, ttl) in [udp4, udp6].into_iter().flat_map(|make| [(make, 1), (make, 2)]) {
        let relay = usize::from(ttl) + 1;
        let [sealed, unsealed] = [&mesh, &plain].map(|mesh| {
            let datagram = originate(mesh.view(1), Arc::default(), &make(1, 4, ttl, 9));
            answer_from(mesh, mesh.view(relay), &relayed_to(mesh, relay, datagram))
        });
        assert_eq!((sealed.len(), &sealed), (1, &unsealed));
    }
}

#[test]
fn no_relay_makes_the_ingress_answer_an_ordinary_packet_or_an_altered_one_or_in_anothers_name() {
    let mesh = chain().sealed();
    let sent = |ttl| originate(mesh.view(1), Arc::default(), &udp6(1, 4, ttl, 9));
    let mut lowered = sent(64);
    lowered[5] = 1;
    assert_eq!(answer_from(&mesh, mesh.view(2), &lowered), []);
    let mut far_travelled = sent(64);
    far_travelled[8] = 255;
    far_travelled.splice(11..11, [0, 1].repeat(254));
    assert_eq!(answer_from(&mesh, mesh.view(2), &far_travelled), []);
    let unsealed = originate(chain().view(1), Arc::default(), &udp6(1, 4, 1, 9));
    assert_eq!(arrive(mesh.view(2), BACK, &unsealed), (Fate::Expired, vec![]));
    let posing = View { addresses: mesh.view(3).addresses, ..mesh.view(2) };
    assert_eq!(answer_from(&mesh, posing, &sent(1)), []);
}

proptest! {
    #[test]
    fn nothing_that_a_node_seals_harms_the_others(dest in 2_u16..6, inner in wild_ip(), kind in 0_u8..9, rest in any::<Vec<u8>>()) {
        static RING: std::sync::LazyLock<Mesh> = std::sync::LazyLock::new(|| ring().sealed());
        RING.follow_own(NodeId(dest), &inner, &Arc::default());
        RING.follow_own(NodeId(dest), &crate::mesh::carrier(&[&[kind, 20], &rest[..]].concat()), &Arc::default());
    }
}
