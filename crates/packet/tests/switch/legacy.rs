//! The translation from and to the layout of version 0.4.1, whose bytes are pinned here.

use std::sync::Arc;

use neap_core::{EpochTag, LinkId, NodeId, Priority, Time};
use neap_packet::{DataPacket, Switch, ecn, legacy};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::common::{udp4, udp6, wild_ip};
use crate::mesh::Seen;
use crate::tenants::{switch_with, tenant};
use crate::view;

const TAG: EpochTag = EpochTag(0xdead_beef);
/// High priority and a stamp. It entered at node 7, was relayed by node 900, and has the waypoint 256.
const OLD: [u8; 21] = [0x81, 0xa3, 0xde, 0xad, 0xbe, 0xef, 1, 2, 2, 0, 7, 3, 0x84, 1, 0, 5, 0x14, 1, 2, 3, 4];

#[test]
fn an_old_packet_gets_back_the_ttl_of_its_ingress_and_loses_it_again_on_the_way_back() {
    for make in [udp4, udp6] {
        let old = [&OLD[..], &make(1, 3, 8, 9)].concat();
        let (sender, mut new) = Switch::new(Arc::default()).translate_old(&mut old.clone()).unwrap();
        assert!(legacy::is_old(&old) && !legacy::is_old(&new));
        let packet = DataPacket::parse(&mut new).unwrap();
        assert_eq!(Vec::from_iter(packet.trail(sender).nodes()), [NodeId(7), NodeId(900)]);
        assert_eq!(Vec::from_iter(packet.slots.waypoints()), [LinkId(256)]);
        assert_eq!(
            (packet.header.priority, packet.header.ttl, &*packet.inner),
            (Priority::High, 9, &make(1, 3, 9, 9)[..])
        );
        assert_eq!(legacy::to_old(&mut new, sender, TAG), Some(old));
    }
}

#[test]
fn a_packet_has_the_same_flow_and_tenant_after_an_old_relay() {
    let (_, mut switch) = switch_with(&[tenant("a", &["10.0.0.0/24"], &[])]);
    let mut seen = Seen::default();
    switch.ingress(Time(0), view(), &mut udp4(2, 3, 64, 9), &mut seen);
    let new = &mut seen.0[0].1;
    assert!(DataPacket::parse(new).unwrap().header.tenant.is_some());
    let mut old = legacy::to_old(new, NodeId(2), TAG).unwrap();
    assert_eq!(switch.translate_old(&mut old), Some((NodeId(2), new.clone())));
}

#[test]
fn an_old_neighbour_gets_the_mark_in_the_packet_and_no_empty_slot_or_rule() {
    let mut inner = udp6(1, 3, 64, 9);
    inner[1] = 0x20;
    let mut new = [&[0x81, 0x61, 0xbe, 0xef, 2, 31, 0, 3, 1, 0, 0, 0xff, 0xff][..], &inner].concat();
    assert!(ecn::decapsulate(3, &mut new));
    inner[1] = 0x30;
    let old = [&[0x80, 1, 0xde, 0xad, 0xbe, 0xef, 0, 3, 1, 0, 7][..], &inner].concat();
    assert_eq!(legacy::to_old(&mut new, NodeId(7), TAG), Some(old));
    new[9] = 0x40;
    assert_eq!(legacy::to_old(&mut new, NodeId(7), TAG), None);
}

proptest! {
    #[test]
    fn whatever_is_translated_can_be_read(first in 0x7f_u8..0x84, head in vec(0_u8..4, 0..20), inner in wild_ip()) {
        let mut old = [&[first][..], &head, &inner].concat();
        if let Some((_, mut new)) = Switch::new(Arc::default()).translate_old(&mut old) {
            prop_assert!(DataPacket::parse(&mut new).is_ok());
        }
    }
}
