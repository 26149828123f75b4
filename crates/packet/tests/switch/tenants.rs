//! Which packets tenants let pass.

use std::net::IpAddr;
use std::sync::Arc;

use ipnet::IpNet;
use neap_core::{LinkId, Metric, NodeId, Time};
use neap_packet::{
    DataPacket, Denial, Directory, Fate, Filter, IpPacket, Outgoing, Output, Switch, Tenancy, Tenant,
    TenantRules, Traffic, View, is_default,
};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::classes::{fragments, ip, ported, vxlan};
use crate::mesh::Seen;
use crate::{arrive_at, common, view};

const ICMP: u8 = 1;
const UDP: u8 = 17;

pub fn tenant(name: &str, prefixes: &[&str], may_reach: &[&str]) -> Tenant {
    let [prefixes, may_reach] =
        [prefixes, may_reach].map(|all| all.iter().map(|it| it.parse().unwrap()).collect());
    Tenant { name: name.into(), prefixes, vnis: Vec::new(), weight: 1, may_reach, within: Vec::new() }
}

/// Tenant `n` has 10.n.0.0/16 and the VNI `n`, and both may reach the hosts at 10.9.0.0/24.
fn two() -> TenantRules {
    let numbered = |n: u32| Tenant {
        vnis: vec![n..=n],
        ..tenant(&n.to_string(), &[&format!("10.{n}.0.0/16")], &["10.9.0.0/24"])
    };
    TenantRules::new(&[0, 1].map(numbered))
}

fn check(rules: &TenantRules, mut packet: Vec<u8>) -> Result<Option<usize>, Denial> {
    rules.check(&IpPacket::parse(&mut packet).unwrap())
}

fn udp(addresses: [&str; 2]) -> Vec<u8> {
    ip(addresses, 0, UDP, &ported([1, 2], &[]))
}

/// Says that a packet between the `quoted` addresses was too big.
fn too_big(addresses: [&str; 2], quoted: [&str; 2]) -> Vec<u8> {
    let (protocol, kind) = if addresses[0].contains(':') { (58, [2, 0]) } else { (ICMP, [3, 4]) };
    ip(addresses, 0, protocol, &[&kind[..], &[0, 0, 0, 0, 5, 0], &udp(quoted)].concat())
}

pub fn switch_with(tenants: &[Tenant]) -> (Arc<Traffic>, Switch) {
    let traffic = Arc::new(Traffic::default());
    traffic.tenants.configure(tenants);
    (traffic.clone(), Switch::new(traffic))
}

#[test]
fn the_two_ends_each_refuse_by_themselves_and_follow_a_reload_while_a_relay_refuses_nothing() {
    let apart = [tenant("a", &["10.0.0.2/32"], &[]), tenant("b", &["10.0.0.3/32"], &[])];
    let (traffic, mut switch) = switch_with(&apart);
    let mut fates = || {
        let mut seen = Seen::default();
        let entering = switch.ingress(Time(0), view(), &mut common::udp4(2, 3, 64, 9), &mut seen);
        let [relayed, leaving] =
            [3, 2].map(|to| arrive_at(&mut switch, to, &[1], &common::udp4(1, to, 64, 9)));
        ([entering, relayed.0, leaving.0], seen.0.len() + relayed.1.len() + leaving.1.len())
    };
    assert_eq!(fates(), ([Fate::Forbidden, Fate::Relayed, Fate::Forbidden], 1));
    assert!(traffic.tenants.totals().iter().map(|it| it.refused.packets).eq([2, 0]));
    traffic.tenants.configure(&[tenant("b", &["10.0.0.0/24"], &[])]);
    assert_eq!(fates(), ([Fate::Originated, Fate::Relayed, Fate::Delivered], 3));
    assert!(traffic.tenants.totals().iter().map(|it| (it.sent.packets, it.refused.packets)).eq([(1, 0)]));
    traffic.tenants.configure(&apart);
    assert_eq!(fates(), ([Fate::Forbidden, Fate::Relayed, Fate::Forbidden], 1));
}

#[test]
fn an_error_passes_only_if_it_is_about_a_packet_that_may_pass_and_from_no_third_tenant() {
    let (rules, router, [a, a2, b, host]) =
        (two(), "192.0.2.1", ["10.0.0.1", "10.0.0.2", "10.1.0.1", "10.9.0.1"]);
    assert!(check(&rules, udp([router, a])).is_err());
    assert_eq!(check(&rules, too_big([router, a], [a, a2])), Ok(Some(0)));
    assert_eq!(check(&rules, too_big([a2, host], [host, a])), Ok(Some(0)));
    for (addresses, quoted) in [
        ([router, a], [a, router]),
        ([router, a], [host, router]),
        ([b, a], [a, a2]),
        ([b, a], [a, b]),
        ([b, a], [b, b]),
        ([b, host], [host, a]),
        ([b, router], [router, host]),
    ] {
        let mut error = too_big(addresses, quoted);
        assert!(check(&rules, error.clone()).is_err(), "{addresses:?} about {quoted:?}");
        error[6] = 0x20;
        assert!(check(&rules, error).is_err(), "a first fragment of {addresses:?} about {quoted:?}");
    }
}

#[test]
fn only_the_hosts_own_error_from_a_third_tenants_address_takes_the_quoted_destination_as_its_source() {
    let tenants =
        [tenant("a", &["10.0.0.0/24", "fd00::/64"], &[]), tenant("b", &["10.1.0.0/24", "fd01::/64"], &[])];
    let mut directory = Directory::new(NodeId(2));
    let in_tenants = ["10.1.0.1", "fd01::1", "10.0.0.2", "fd00::2"].map(|it| it.parse().unwrap()).into();
    directory.set_filter(&Filter { in_tenants, ..Filter::default() });
    directory
        .set_prefixes(NodeId(3), Some(["10.0.0.3/32", "fd00::3/128"].map(|it| it.parse().unwrap()).into()));
    directory.refresh(Time(0), |_| Metric(1), |_, _| {});
    let source_sent = |mut packet: Vec<u8>, hops| {
        let at = if packet[0] >> 4 == 4 { 8 } else { 7 };
        packet[at] = hops;
        let (view, mut seen) = (View { prefixes: directory.table(), ..view() }, Seen::default());
        switch_with(&tenants).1.ingress(Time(0), view, &mut packet, &mut seen);
        let (_, mut sent) = seen.0.pop()?;
        Some(IpPacket::parse(DataPacket::parse(&mut sent).unwrap().inner).unwrap().source().to_string())
    };
    for ([host, b, host_in_a, client, server], type_at, time_exceeded) in [
        (["10.1.0.1", "10.1.0.2", "10.0.0.2", "10.0.0.3", "10.0.0.9"], 20, 11),
        (["fd01::1", "fd01::2", "fd00::2", "fd00::3", "fd00::9"], 40, 3),
    ] {
        let from = |source| too_big([source, client], [client, server]);
        assert_eq!(source_sent(from(host), 255).unwrap(), server);
        assert_eq!(source_sent(from(host_in_a), 255).unwrap(), host_in_a);
        assert_eq!(source_sent(from(host), 254).is_none(), host.contains(':'));
        let mut expired = from(host);
        expired[type_at] = time_exceeded;
        for refused in [
            from(b),
            expired,
            udp([host, client]),
            too_big([host, client], [client, b]),
            too_big([host, client], [host_in_a, server]),
        ] {
            assert_eq!(source_sent(refused, 255), None);
        }
    }
}

#[test]
fn a_vni_gives_hosts_packets_a_tenant_and_is_closed_to_other_tenants() {
    let (rules, hosts, container) = (two(), ["10.9.0.1", "10.9.0.2"], ["10.0.0.1", "10.9.0.2"]);
    let wrapped = |addresses, vni| ip(addresses, 0, UDP, &vxlan(4789, vni, b"no IP inside"));
    assert_eq!([1, 7].map(|vni| check(&rules, wrapped(hosts, vni))), [Ok(Some(1)), Ok(None)]);
    let refused = Err(Denial::ForeignVni { tenant: 0 });
    assert_eq!(
        [0, 7, 1].map(|vni| check(&rules, wrapped(container, vni))),
        [Ok(Some(0)), Ok(Some(0)), refused]
    );
    let mut cut_before_the_vni = ip(container, 0, UDP, &ported([1, 4789], &[]));
    cut_before_the_vni[6] = 0x20;
    assert_eq!(check(&rules, cut_before_the_vni), refused);
}

#[test]
fn a_first_fragment_that_ends_among_ipv6s_extension_headers_could_hide_any_vni() {
    const OPTIONS: u8 = 60;
    let rules = TenantRules::new(&[Tenant { vnis: vec![5..=5], ..tenant("a", &["fd01::/48"], &[]) }]);
    let fragment = |offset: u8, next: u8, rest: &[u8]| {
        let headers = [OPTIONS, 0, 0, offset | 1, 0, 0, 0, 7, next, 0, 1, 4, 0, 0, 0, 0];
        check(&rules, ip(["fd01::1", "fd01::2"], 0, 44, &[&headers, rest].concat()))
    };
    for next in [UDP, OPTIONS, 43, 44] {
        assert_eq!(fragment(0, next, &[]), Err(Denial::ForeignVni { tenant: 0 }), "{next}");
        assert_eq!(fragment(8, next, &[]), Ok(Some(0)));
    }
    assert_eq!(fragment(0, UDP, &ported([1, 2], &[])), Ok(Some(0)));
}

#[test]
fn later_fragments_belong_to_the_tenant_of_the_firsts_vni() {
    struct Whose(Vec<Tenancy>);
    impl Output for Whose {
        fn send(&mut self, _: LinkId, packet: &Outgoing<'_>) -> usize {
            self.0.push(packet.tenancy);
            packet.size()
        }

        fn keep(&mut self, _: NodeId, _: &[u8], _: Fate) {}

        fn deliver(&mut self, _: &IpPacket<'_>) {}
    }
    let (traffic, mut switch) = switch_with(&[Tenant { vnis: vec![5..=5], ..tenant("a", &[], &[]) }]);
    let mut whose = Whose(Vec::new());
    for vni in [5, 6] {
        for mut part in fragments(["10.0.0.2", "10.0.0.3"], vni, &vxlan(4789, vni, &[0; 200])) {
            switch.ingress(Time(0), view(), &mut part, &mut whose);
        }
    }
    assert_eq!(whose.0, [Some(0), Some(0), None, None].map(|it| traffic.tenants.rules().tenancy(it)));
}

#[test]
fn an_ipv4_address_mapped_to_ipv6_is_no_way_round() {
    assert!(check(&two(), udp(["fd00::1", "::ffff:10.1.0.1"])).is_err());
}

#[test]
fn the_digest_is_fixed_and_follows_all_but_names_and_order() {
    let [a, b] = [tenant("a", &["10.1.0.0/16"], &["::/0"]), tenant("b", &["10.2.0.0/16"], &[])];
    let digest = |tenants: [&Tenant; 2]| TenantRules::new(&tenants.map(Tenant::clone)).digest().unwrap();
    assert_eq!(digest([&a, &b]), 13_935_577_433_259_129_406);
    assert_eq!(digest([&a, &b]), digest([&Tenant { name: "c".into(), ..b.clone() }, &a]));
    for other in [
        Tenant { weight: 2, ..b.clone() },
        Tenant { vnis: vec![0..=0], ..b.clone() },
        tenant("b", &["10.2.0.0/17"], &[]),
        tenant("b", &["10.2.0.0/16"], &["::/0"]),
    ] {
        assert_ne!(digest([&a, &b]), digest([&a, &other]));
    }
}

/// One of 32 addresses in either family.
fn address(is_v4: bool, host: u8) -> IpAddr {
    if is_v4 { [10, 0, 0, host].into() } else { [0xfd00, 0, 0, 0, 0, 0, 0, u16::from(host)].into() }
}

/// Three tenants that own some of the blocks of four addresses, and may reach any prefixes.
fn tenants() -> impl Strategy<Value = Vec<Tenant>> {
    let around = |address: IpAddr, bits: u8| {
        IpNet::new_assert(address, IpNet::from(address).prefix_len().saturating_sub(bits)).trunc()
    };
    let prefix = (any::<bool>(), 0..32_u8, prop_oneof![4 => 0..6_u8, 1 => Just(128)]);
    let prefix = prefix.prop_map(move |(is_v4, host, bits)| around(address(is_v4, host), bits));
    (vec(0..4_usize, 16), vec(vec(prefix, 0..6), 3)).prop_map(move |(owners, reaches)| {
        let tenant = |(position, may_reach): (usize, _)| {
            let blocks = (0..16_u8).filter(|&block| owners[usize::from(block)] == position);
            let prefixes = blocks.map(|block| around(address(block < 8, block % 8 * 4), 2)).collect();
            Tenant { prefixes, may_reach, ..tenant(&position.to_string(), &[], &[]) }
        };
        reaches.into_iter().enumerate().map(tenant).collect()
    })
}

proptest! {
    #[test]
    fn a_packet_passes_exactly_if_every_tenant_at_an_end_allows_the_other_end(tenants in tenants(), is_v4: bool, third in 0..32_u8) {
        let rules = TenantRules::new(&tenants);
        let owner = |address: IpAddr| tenants.iter().position(|it| it.has_part_of(address.into()));
        let allows = |own, other| owner(own).is_none_or(|tenant| {
            let opens = |it: &IpNet| it.contains(&other) && (owner(other).is_none() || !is_default(*it));
            owner(other) == Some(tenant) || tenants[tenant].may_reach.iter().any(opens)
        });
        for pair in 0..1024_u16 {
            let ends @ [a, b, c] = [(pair / 32) as u8, (pair % 32) as u8, third].map(|host| address(is_v4, host));
            let [from, to, router] = &ends.map(|it| it.to_string());
            let expected = (allows(a, b) && allows(b, a)).then(|| owner(a).or(owner(b)));
            prop_assert_eq!(check(&rules, udp([from, to])).ok(), expected);
            let is_on_the_way = [None, owner(a), owner(b)].contains(&owner(c));
            prop_assert_eq!(check(&rules, too_big([router, from], [from, to])).is_ok(), expected.is_some() && is_on_the_way);
        }
    }

    #[test]
    fn no_packet_of_any_kind_passes_between_two_tenants(mut packet in common::wild_ip(), protocol in prop::sample::select(vec![1, 17, 44, 58])) {
        let rules = TenantRules::new(&[tenant("a", &["10.0.0.0/8", "a00::/8"], &["0.0.0.0/0", "::/0"]), tenant("b", &["11.0.0.0/8", "b00::/8"], &["0.0.0.0/0", "::/0"])]);
        let places = if packet[0] >> 4 == 4 { [9, 12, 16] } else { [6, 8, 24] };
        places.into_iter().zip([protocol, 10, 11]).for_each(|(at, byte)| packet.get_mut(at).into_iter().for_each(|it| *it = byte));
        prop_assert!(!IpPacket::parse(&mut packet).is_ok_and(|it| rules.check(&it).is_ok()));
    }
}

#[test]
fn a_dns_answer_to_a_wrappers_port_has_no_vni_and_whatever_a_host_would_unwrap_has() {
    let rules = TenantRules::new(&[
        tenant("a", &["10.0.0.0/16"], &[]),
        Tenant { vnis: vec![256..=256], ..tenant("b", &[], &[]) },
    ]);
    let passes = |port, parts: &[&[u8]]| {
        check(&rules, ip(["10.0.0.1", "10.0.0.2"], 0, UDP, &ported([53, port], &parts.concat()))).is_ok()
    };
    for port in [4789, 6081, 8472] {
        for id in 0..=255 {
            assert!(passes(
                port,
                &[&[id, 7, 0x81, 0x80, 0, 1, 0, 1, 0, 0, 0, 0], b"\x07example\x03org\0\0\x01\0\x01"]
            ));
        }
    }
    let [arp, unknown] = [[8, 6], [0x88, 0xb5]];
    // Plain VXLAN, its extensions for groups, checksums and other protocols, reserved bits, and Geneve.
    for (port, header, last, inside) in [
        (4789, [0x08, 0, 0, 0], 0, unknown),
        (4789, [0x88, 0x48, 1, 2], 0, unknown),
        (8472, [0x08, 0x20, 0, 0], 9, unknown),
        (4789, [0x0c, 0, 0, 1], 0, unknown),
        (4789, [0xff; 4], 0xff, arp),
        (6081, [0x00, 0xff, 0x65, 0x58], 0xff, unknown),
        (6081, [0x01, 0, 0x86, 0xdd], 0, unknown),
    ] {
        assert!(!passes(port, &[&header, &[0, 1, 0, last], &[2; 12], &inside, &[0; 28]]), "{header:x?}");
    }
}

#[test]
fn a_sender_in_no_tenant_cannot_make_up_an_error_about_a_tenants_packet() {
    let mut switch = switch_with(&[tenant("a", &["10.0.0.0/24"], &[])]).1;
    let mut fate = |mut packet: Vec<u8>| switch.ingress(Time(0), view(), &mut packet, &mut Seen::default());
    assert_eq!(fate(udp(["192.0.2.1", "10.0.0.3"])), Fate::Forbidden);
    // No router here can have seen a packet for another node, or for this node's own address.
    for quoted in ["10.0.0.1", "10.0.0.2"] {
        assert_eq!(fate(too_big(["192.0.2.1", "10.0.0.3"], ["10.0.0.3", quoted])), Fate::Forbidden);
        assert_eq!(fate(too_big(["192.0.0.8", "10.0.0.3"], ["10.0.0.3", quoted])), Fate::Forbidden);
        assert_eq!(fate(too_big(["10.0.0.2", "10.0.0.3"], ["10.0.0.3", quoted])), Fate::Originated);
    }
}

#[test]
fn a_relay_in_no_tenant_still_shows_in_a_tenants_traceroute() {
    let mut switch = switch_with(&[tenant("a", &["10.0.0.1/32", "10.0.0.3/32"], &[])]).1;
    let (fate, sent) = arrive_at(&mut switch, 3, &[1], &common::udp4(1, 3, 1, 9));
    assert_eq!((fate, sent.len()), (Fate::Expired, 1));
}

/// Linux would unwrap these very bytes, as VXLAN with a group and a remote checksum.
#[test]
#[should_panic(expected = "known issue: a DNS answer passes for VXLAN")]
fn a_dns_answer_to_vxlans_port_passes_whatever_its_id() {
    let rules = TenantRules::new(&[
        tenant("a", &["10.0.0.0/24"], &[]),
        Tenant { vnis: vec![256..=256], ..tenant("b", &[], &[]) },
    ]);
    let passes = |id: [u8; 2]| {
        let answer =
            [&id[..], &[0x81, 0x83, 0, 1, 0, 0, 0, 0, 0, 0], b"\x07example\x03com\0\0\x01\0\x01"].concat();
        check(&rules, ip(["10.0.0.1", "10.0.0.2"], 0, UDP, &ported([53, 4789], &answer))).is_ok()
    };
    assert!(passes([0x88, 0x21]));
    assert!(passes([0x88, 0x20]), "known issue: a DNS answer passes for VXLAN");
}
