//! No fragment or ICMP error escapes a strict rule, although its own headers do not show whose data it has.

use neap_core::{Metered, Priority};
use neap_packet::{Class, Match, Region, Switch, Tenant, Terms};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::classes::{frame, ip, ported, vxlan};
use crate::tenants::{switch_with, tenant};

const UDP: u8 = 17;
const HOSTS: [[&str; 2]; 2] = [["10.0.0.2", "10.0.0.3"], ["fd00::2", "fd00::3"]];
const BACKUP: u16 = 873;
const CONFINED: u8 = 5;

fn never(entry: Match) -> Class {
    let metered = Some(Metered::Never);
    Class { name: "backup".into(), matches: vec![entry], priority: Priority::Normal, protect: false, metered }
}

/// One port may never cross a metered tunnel, and one of two tenants has a region.
fn switch() -> Switch {
    let by_vni = |name, vni: u8| Tenant { vnis: vec![vni.into()..=vni.into()], ..tenant(name, &[], &[]) };
    let (traffic, switch) =
        switch_with(&[Tenant { within: vec!["eu".into()], ..by_vni("a", CONFINED) }, by_vni("b", 6)]);
    traffic.classes.configure(&[never(Match { ports: Some(vec![BACKUP..=BACKUP]), ..Match::default() })]);
    switch
}

/// Whether the packet must keep off metered tunnels, and whether it must stay in a region.
fn rules(switch: &mut Switch, packet: &[u8]) -> (bool, bool) {
    let terms = switch.standing_of(&mut packet.to_vec()).unwrap().1;
    terms.map_or((false, false), |Terms { metered, region }| {
        (metered == Metered::Never, region != Region::ANYWHERE)
    })
}

/// A UDP datagram in fragments that have 96 bytes of it each.
fn cut(hosts: [&str; 2], id: u16, datagram: &[u8]) -> Vec<Vec<u8>> {
    let fragment = |(index, part): (usize, &[u8])| {
        let (offset, more) = (96 * index as u16, u16::from(96 * (index + 1) < datagram.len()));
        if hosts[0].contains(':') {
            let header = [&[UDP, 0][..], &(offset | more).to_be_bytes(), &[0, 0], &id.to_be_bytes()].concat();
            return ip(hosts, 0, 44, &[&header, part].concat());
        }
        let mut packet = ip(hosts, 0, UDP, part);
        packet[4..8].copy_from_slice(&[id, (more << 13) | (offset / 8)].map(u16::to_be_bytes).concat());
        packet
    };
    datagram.chunks(96).enumerate().map(fragment).collect()
}

/// A VXLAN datagram to which these rules apply.
fn wrapped((is_never, is_confined): (bool, bool), fill: u8) -> Vec<u8> {
    let inner = ip(HOSTS[0], 0, UDP, &ported([1, if is_never { BACKUP } else { 5000 }], &[fill; 300]));
    vxlan(4789, if is_confined { CONFINED } else { 6 }, &frame(&[], &inner))
}

#[test]
fn two_million_interleaved_fragments_each_have_exactly_their_datagrams_rules() {
    let (mut switch, mut random) = (switch(), Xoshiro256PlusPlus::seed_from_u64(1));
    let mut senders = vec![((false, false), Vec::new()); 200];
    let mut id = 0_u16;
    for number in 0..2_000_000 {
        let sender = random.random_range(0..senders.len());
        let (wanted, left) = &mut senders[sender];
        if left.is_empty() {
            (*wanted, id) = (random.random(), id.wrapping_add(1));
            *left = cut(HOSTS[sender % 2], id, &wrapped(*wanted, random.random()));
        }
        assert_eq!(rules(&mut switch, &left.remove(0)), *wanted, "fragment {number}");
    }
}

#[test]
fn a_fragment_that_overtakes_its_first_has_every_rule_even_if_its_id_was_used_before() {
    for (hosts, id, overtaker) in HOSTS.into_iter().flat_map(|it| [(it, 1, 1), (it, 1, 3), (it, 2, 1)]) {
        let mut switch = switch();
        for part in cut(hosts, 1, &wrapped((false, false), 0)) {
            // A packet that has to wait is asked about again.
            assert_eq!([(); 2].map(|()| rules(&mut switch, &part)), [(false, false); 2]);
        }
        let strict = cut(hosts, id, &wrapped((true, true), 1));
        assert_eq!(rules(&mut switch, &strict[overtaker]), (true, true));
    }
}

#[test]
fn two_datagrams_with_one_id_do_not_lend_each_other_their_rules() {
    let mut switch = switch();
    let [strict, free] = [true, false].map(|it| cut(HOSTS[0], 1, &wrapped((it, it), it.into())));
    for (strict, free) in strict.iter().zip(&free) {
        assert_eq!(rules(&mut switch, strict), (true, true));
        rules(&mut switch, free);
    }
}

#[test]
fn fragments_inside_two_networks_with_the_same_addresses_and_id_are_told_apart() {
    let mut switch = switch();
    let inside = |vni, port| {
        let parts = cut(HOSTS[0], 1, &ported([1, port], &[0; 300]));
        Vec::from_iter(parts.iter().map(|it| ip(HOSTS[1], 0, UDP, &vxlan(4789, vni, &frame(&[], it)))))
    };
    for (never, free) in inside(6, BACKUP).iter().zip(&inside(7, 5000)) {
        assert_eq!([never, free].map(|it| rules(&mut switch, it)), [(true, false), (false, false)]);
    }
}

#[test]
fn an_error_that_quotes_a_later_fragment_has_every_rule() {
    let later = &cut(HOSTS[1], 1, &wrapped((true, true), 0))[1];
    let too_big = ip([HOSTS[1][1], HOSTS[1][0]], 0, 58, &[&[2, 0, 0, 0, 0, 0, 5, 0], &later[..]].concat());
    assert_eq!(rules(&mut switch(), &too_big), (true, true));
}

#[test]
fn an_error_has_the_class_that_its_quote_had_in_the_senders_tenant() {
    let [from, to] = HOSTS[0];
    let [a, b] = [from, to].map(|it| format!("{it}/32"));
    let (traffic, mut switch) = switch_with(&[tenant("a", &[&a], &[&b]), tenant("b", &[&b], &[&a])]);
    traffic.classes.configure(&[never(Match { tenants: Some(vec!["a".into()]), ..Match::default() })]);
    for (ends @ [source, dest], is_never) in [([from, to], true), ([to, from], false)] {
        let packet = ip(ends, 0, UDP, &ported([1, 2], &[]));
        let error = ip([dest, source], 0, 1, &[&[3, 3, 0, 0, 0, 0, 0, 0], &packet[..]].concat());
        assert_eq!(rules(&mut switch, &packet).0, is_never);
        // Either error is tenant a's, or quotes a packet that was.
        assert!(rules(&mut switch, &error).0);
    }
}

#[test]
fn so_has_an_error_inside_vxlan() {
    let by_vni = Match {
        vnis: Some(vec![5..=5]),
        from: Some(vec!["fd00::2/128".parse().unwrap()]),
        ..Match::default()
    };
    let by_port = Match { ports: Some(vec![BACKUP..=BACKUP]), ..Match::default() };
    let by_wrapper = Match { ports: Some(vec![4789..=4789]), ..by_vni };
    for entry in [by_port, by_wrapper] {
        let (traffic, mut switch) = switch_with(&[]);
        traffic.classes.configure(&[never(entry)]);
        let [from, to] = HOSTS[0];
        let [strict, free] = [(5, BACKUP), (6, 5000)].map(|(vni, port)| {
            let packet = ip([from, to], 0, UDP, &ported([1, port], &[]));
            let error = ip([to, from], 0, 1, &[&[3, 3, 0, 0, 0, 0, 0, 0], &packet[..]].concat());
            ip([HOSTS[1][1], HOSTS[1][0]], 0, UDP, &vxlan(4789, vni, &frame(&[], &error)))
        });
        assert_eq!([strict, free].map(|it| rules(&mut switch, &it).0), [true, false]);
    }
}
