//! Which class and flow a packet is found to have.

use std::net::IpAddr;
use std::sync::Arc;

use neap_core::{FlowId, NodeId, Priority, Time};
use neap_packet::{Class, Dissection, IpPacket, Match, Recorder, Tenancy, Traffic, first_hidden};
use proptest::collection::vec;
use proptest::option::weighted;
use proptest::prelude::*;
use proptest::sample::select;

const TCP: u8 = 6;
const UDP: u8 = 17;
const GRE: u8 = 47;
const ESP: u8 = 50;
const SCTP: u8 = 132;
const EF: u8 = 46;
const V4: [&str; 2] = ["10.0.0.1", "10.0.0.2"];
const V6: [&str; 2] = ["fd00::1", "fd00::2"];

pub fn ip(addresses: [&str; 2], dscp: u8, protocol: u8, payload: &[u8]) -> Vec<u8> {
    let length = |header: usize| ((header + payload.len()) as u16).to_be_bytes();
    match addresses.map(|it| it.parse().unwrap()) {
        [IpAddr::V4(from), IpAddr::V4(to)] => {
            let middle = [0, 7, 0, 0, 64, protocol, 0, 0];
            [&[0x45, dscp << 2][..], &length(20), &middle, &from.octets(), &to.octets(), payload].concat()
        }
        [IpAddr::V6(from), IpAddr::V6(to)] => {
            let start = [0x60 | dscp >> 2, dscp << 6, 0, 0];
            [&start[..], &length(0), &[protocol, 64], &from.octets(), &to.octets(), payload].concat()
        }
        _ => unreachable!(),
    }
}

/// Eight bytes that begin with these ports, and then the payload.
pub fn ported([from, to]: [u16; 2], payload: &[u8]) -> Vec<u8> {
    [&from.to_be_bytes()[..], &to.to_be_bytes(), &[0; 4], payload].concat()
}

pub fn frame(tags: &[u8], packet: &[u8]) -> Vec<u8> {
    [&[2; 12][..], tags, if packet[0] >> 4 == 4 { &[8, 0] } else { &[0x86, 0xdd] }, packet].concat()
}

pub fn vxlan(port: u16, vni: u8, frame: &[u8]) -> Vec<u8> {
    ported([50_000, port], &[&[8, 0, 0, 0, 0, 0, vni, 0], frame].concat())
}

/// A UDP datagram in two fragments, the first of which has 96 bytes of it.
pub fn fragments(addresses: [&str; 2], id: u8, datagram: &[u8]) -> [Vec<u8>; 2] {
    [(0, &datagram[..96]), (96, &datagram[96..])].map(|(offset, part): (u8, _)| {
        let more = u8::from(offset == 0);
        if addresses == V6 {
            return ip(V6, 0, 44, &[&[UDP, 0, 0, offset | more, 0, 0, 0, id], part].concat());
        }
        let mut packet = ip(addresses, 0, UDP, part);
        packet[5..8].copy_from_slice(&[id, more << 5, offset / 8]);
        packet
    })
}

fn class(name: &str, entry: Match) -> Class {
    Class { name: name.into(), matches: vec![entry], priority: Priority::High, protect: false, metered: None }
}

fn port(port: u16) -> Match {
    Match { ports: Some(vec![port..=port]), ..Match::default() }
}

struct Ingress(Arc<Traffic>, Recorder);

impl Ingress {
    fn new(classes: &[Class]) -> Self {
        let traffic = Arc::new(Traffic::default());
        traffic.classes.configure(classes);
        Self(traffic.clone(), Recorder::new(traffic))
    }

    fn send(&mut self, mut packet: Vec<u8>) -> (String, FlowId) {
        let packet = IpPacket::parse(&mut packet).unwrap();
        let packet = Dissection::of(&packet);
        let class = self.1.classify(&packet, Tenancy::NONE);
        let placed = self.1.place(Time(0), NodeId(2), &packet, (class, <_>::default()), None);
        self.1.count_flow(Time(0), placed, &packet, 100);
        self.1.flush();
        (self.0.classes.name(placed.class), placed.flow)
    }

    fn class(&mut self, packet: Vec<u8>) -> String {
        self.send(packet).0
    }
}

#[test]
fn the_usual_dscps_need_no_configuration_and_a_class_overrides_them() {
    for classes in [vec![], vec![class("games", port(7))]] {
        let mut ingress = Ingress::new(&classes);
        for addresses in [V4, V6] {
            let found = [0, EF, 34, 8, 1, 10, 48]
                .map(|it| ingress.class(ip(addresses, it, UDP, &ported([1, 2], &[]))));
            assert_eq!(
                found,
                ["default", "voice", "video", "background", "background", "default", "network-control"]
            );
        }
        let game = ingress.class(ip(V4, 8, UDP, &ported([7, 2], &[])));
        assert_eq!(game, classes.first().map_or("background", |it| &it.name));
    }
}

#[test]
fn extension_headers_and_fragments_hide_no_port() {
    let mut ingress = Ingress::new(&[class("games", port(7))]);
    let options = [[60, 0, 0, 0, 0, 0, 0, 0], [UDP, 0, 0, 0, 0, 0, 0, 0]].concat();
    assert_eq!(ingress.class(ip(V6, 0, 0, &[options, ported([1, 7], &[])].concat())), "games");
    for addresses in [V4, V6] {
        let [[a, b], [c, d]] =
            [7, 8].map(|port| fragments(addresses, port, &ported([1, port.into()], &[0; 200])));
        assert_eq!([a, c, b, d].map(|it| ingress.class(it)), ["games", "default", "games", "default"]);
    }
}

#[test]
fn flows_inside_vxlan_and_geneve_are_flows_of_their_own() {
    type Wrap = fn(&[u8]) -> Vec<u8>;
    let wrappers: [Wrap; _] = [
        |it| vxlan(4789, 5, &frame(&[], it)),
        |it| vxlan(8472, 5, &frame(&[0x81, 0, 0, 9], it)),
        |it| ported([9, 6081], &[&[1, 0, 0x65, 0x58, 0, 0, 5, 0, 1, 2, 3, 0][..], &frame(&[], it)].concat()),
        |it| ported([9, 6081], &[&[0, 0, 0x86, 0xdd, 0, 0, 5, 0], it].concat()),
    ];
    for wrap in wrappers {
        let mut ingress = Ingress::new(&[]);
        let datagram = |dscp, protocol, port| wrap(&ip(V6, dscp, protocol, &ported([port, 80], &[0; 200])));
        let found = [(8, TCP, 1), (0, TCP, 2), (EF, UDP, 2)].map(|(dscp, protocol, port)| {
            let whole = ingress.send(ip(V4, 0, UDP, &datagram(dscp, protocol, port)));
            assert!(
                fragments(V4, 1, &datagram(dscp, protocol, port))
                    .into_iter()
                    .all(|it| ingress.send(it) == whole)
            );
            let flows = ingress.0.remembered_flows(Time(0), |_, _| true);
            let (flow, headers, _) = flows.into_iter().find(|it| it.0.id == whole.1).unwrap();
            assert_eq!((headers.tuple.ports, headers.wrapper.unwrap().vni), ([port, 80], 5));
            (flow.priority, flow.elastic)
        });
        assert_eq!(found, [(Priority::Low, true), (Priority::Normal, true), (Priority::High, false)]);
    }
}

#[test]
fn a_class_matches_the_inner_packet_or_its_wrapper() {
    let udp = Match { protocols: Some(vec![UDP..=UDP]), ..Match::default() };
    let from = |prefix: &str| Match { from: Some(vec![prefix.parse().unwrap()]), ..Match::default() };
    for (entry, holds) in [
        (Match { vnis: Some(vec![5..=5]), ..port(80) }, true),
        (Match { vnis: Some(vec![6..=9]), ..port(80) }, false),
        (from("fd00::1/128"), true),
        (from("10.0.0.1/32"), true),
        (Match { ports: port(4789).ports, ..udp.clone() }, true),
        (udp, false),
        (port(50_000), false),
    ] {
        let packet = ip(V4, 0, UDP, &vxlan(4789, 5, &frame(&[], &ip(V6, 0, TCP, &ported([1, 80], &[])))));
        assert_eq!(Ingress::new(&[class("it", entry.clone())]).class(packet) == "it", holds, "{entry:?}");
    }
}

#[test]
fn new_classes_apply_to_running_flows_and_the_counts_go_on() {
    let (mut ingress, games) = (Ingress::new(&[]), class("games", port(7)));
    let low = Class { priority: Priority::Low, ..class("other", port(1)) };
    for (classes, priority) in [
        (vec![games.clone()], Priority::High),
        (vec![], Priority::Normal),
        (vec![low.clone(), games.clone()], Priority::Low),
        (vec![games, low], Priority::High),
    ] {
        ingress.0.classes.configure(&classes);
        ingress.send(ip(V4, 0, UDP, &ported([1, 7], &[])));
        assert_eq!(ingress.0.flows(Time(0))[0].priority, priority);
    }
    let totals = ingress.0.classes.totals();
    let counts: Vec<_> = totals[..3].iter().map(|it| (it.name.as_str(), it.sent.bytes)).collect();
    assert_eq!(counts, [("games", 200), ("other", 100), ("default", 100)]);
}

#[test]
fn each_of_thousands_of_classes_is_found() {
    let classes: Vec<_> = (1..=2500).map(|it| class(&it.to_string(), port(it))).collect();
    let mut ingress = Ingress::new(&classes);
    assert!((1..=2500).all(|it| ingress.class(ip(V4, 0, TCP, &ported([2500, it], &[]))) == it.to_string()));
}

fn entries() -> impl Strategy<Value = Match> {
    let prefixes = || {
        let prefix = select(vec!["10.0.0.0/32", "10.0.0.1/32", "10.0.0.0/31", "0.0.0.0/0", "::/0"]);
        weighted(0.4, vec(prefix.prop_map(|it| it.parse().unwrap()), 1..3))
    };
    (
        weighted(0.5, vec(select(vec![TCP..=TCP, UDP..=UDP, GRE..=GRE]), 1..3)),
        weighted(0.5, vec(select(vec![1..=1, 2..=2, 1..=2, 2..=u16::MAX]), 1..3)),
        weighted(0.2, Just(vec![EF..=EF])),
        prefixes(),
        prefixes(),
    )
        .prop_map(|(protocols, ports, dscps, from, to)| Match {
            tenants: None,
            protocols,
            ports,
            dscps,
            from,
            to,
            vnis: None,
        })
}

proptest! {
    /// The packets have every combination of values that the entries can tell apart.
    #[test]
    fn the_first_class_that_matches_wins_and_one_that_never_does_is_hidden(matches in vec(vec(entries(), 1..3), 1..6)) {
        let named = |(at, matches): (usize, _)| Class { name: at.to_string(), matches, priority: Priority::Low, protect: false, metered: None };
        let classes: Vec<_> = matches.into_iter().enumerate().map(named).collect();
        let (mut ingress, mut has_won) = (Ingress::new(&classes), vec![false; classes.len()]);
        let hosts = ["10.0.0.0", "10.0.0.1", "10.0.0.2"];
        for addresses in hosts.into_iter().flat_map(|from| hosts.map(|to| [from, to])).chain([V6]) {
            let [from, to] = addresses.map(|it| it.parse::<IpAddr>().unwrap());
            for (protocol, dscp) in [TCP, UDP, SCTP, GRE, ESP].into_iter().flat_map(|it| [(it, 0), (it, EF)]) {
                for ports in [[1, 1], [2, 2], [3, 3], [1, 3], [3, 2]] {
                    let holds = |it: &Match| {
                        it.protocols.as_ref().is_none_or(|it| it.contains(&(protocol..=protocol)))
                            && it.ports.as_ref().is_none_or(|it| {
                                ![GRE, ESP].contains(&protocol) && it.iter().any(|it| ports.iter().any(|port| it.contains(port)))
                            })
                            && (it.dscps.is_none() || dscp == EF)
                            && it.from.as_ref().is_none_or(|it| it.iter().any(|it| it.contains(&from)))
                            && it.to.as_ref().is_none_or(|it| it.iter().any(|it| it.contains(&to)))
                    };
                    let first = classes.iter().position(|class| class.matches.iter().any(holds));
                    let found = ingress.class(ip(addresses, dscp, protocol, &ported(ports, &[])));
                    prop_assert_eq!(found.parse().ok(), first);
                    first.into_iter().for_each(|at| has_won[at] = true);
                    // A class can also win by the port of a wrapper alone.
                    let inner = frame(&[], &ip(addresses, dscp, ESP, &[0; 8]));
                    let wrapped = ingress.class(ip(addresses, dscp, UDP, &vxlan(4789, 5, &inner)));
                    wrapped.parse().into_iter().for_each(|at: usize| has_won[at] = true);
                }
            }
        }
        prop_assert_eq!(first_hidden(&classes).map(|it| it.0), has_won.iter().position(|won| !won));
    }

    #[test]
    fn nothing_inside_a_wrapper_is_a_problem(inner in crate::common::wild_ip(), kept in 0..150_usize) {
        let mut datagram = vxlan(4789, 5, &frame(&[], &inner));
        datagram.truncate(kept);
        let mut ingress = Ingress::new(&[class("all", Match::default())]);
        prop_assert_eq!(ingress.class(ip(V4, 0, UDP, &datagram)), "all");
    }
}

#[test]
fn a_class_for_a_wrappers_port_is_not_hidden_by_one_for_all_udp() {
    let udp = |port: Option<u16>| Match {
        protocols: Some(vec![UDP..=UDP]),
        ports: port.map(|it| vec![it..=it]),
        ..Match::default()
    };
    let is_hidden =
        |earlier, port| first_hidden(&[class("a", earlier), class("b", udp(Some(port)))]).is_some();
    assert!(!is_hidden(udp(None), 4789));
    assert!(
        is_hidden(udp(None), 4790) && is_hidden(udp(Some(4789)), 4789) && is_hidden(Match::default(), 4789)
    );
}
