//! The planned rules, run through a model of the kernel's lookup.

use std::net::IpAddr;

use netlink_packet_route::IpProtocol;

use super::message::{COPIES, read};
use super::*;
use crate::exit::Exit;
use crate::tables;

const OPERATORS: u32 = 78;
const VPN: u32 = 77;
const OUTSIDE: [&str; 2] = ["30.0.1.9", "2b00:1::9"];
const ANNOUNCED: [&str; 2] = ["10.53.0.53", "fd53::53"];
const INTERNET: [&str; 2] = ["20.0.0.1", "2a00::1"];
const OVERLAY: [&str; 2] = ["10.9.0.3", "fd00:9::3"];
const BEHIND_VPN: [&str; 2] = ["20.7.0.1", "2a07::1"];

fn address(text: &str) -> IpAddr {
    text.parse().unwrap()
}

fn prefix(text: &str) -> IpNet {
    text.parse().unwrap()
}

fn theirs(priority: u32, rule: Rule) -> Found {
    Found { rule: rule.at(priority), priority, ours: false }
}

#[derive(Clone, Copy)]
struct Packet {
    to: IpAddr,
    from: Option<IpAddr>,
    mark: u32,
    protocol: IpProtocol,
    source_port: u16,
}

/// A client of an exit, for one IP version. SSH listens on its outside address.
struct Host {
    version: usize,
    table: u32,
    intent: Intent,
    rules: Vec<Found>,
}

impl Host {
    fn new(version: usize, table: u32, mut rules: Vec<Found>) -> Self {
        let addresses = vec![address(OUTSIDE[version]), address(ANNOUNCED[version])];
        let intent = Intent {
            services: vec![(addresses[0], 22).into()],
            server_ports: vec![(1, 1023)],
            exit: Exit {
                defaults: vec![prefix("0.0.0.0/0"), prefix("::/0")],
                announced: addresses[1..].into(),
                addresses,
                ..Exit::default()
            },
            sink_sources: vec![address("127.0.0.78"), address("fe80::78")],
            cover: vec![prefix("fd00:9::/64")],
            ..Intent::default()
        };
        rules.push(theirs(PRIORITY + 1, Rule::lookup(MAIN_TABLE)));
        let mut host = Self { version, table, intent, rules };
        host.mend();
        host
    }

    /// Replaces our rules as the daemon does, by way of netlink's messages.
    fn mend(&mut self) {
        let text = format!("name = 'a'\nid = 1\naddresses = ['10.9.0.1']\ntable = {}", self.table);
        let config = Config::parse("neap.toml".as_ref(), &text).unwrap();
        let (family, mut state) = (FAMILIES[self.version], Family::default());
        state.follow(family, self.table, &self.rules);
        let wanted = self.intent.rules(family, &config, &state.stand_ins, &self.rules);
        self.rules.retain(|it| !it.ours);
        self.rules.extend(wanted.iter().map(|it| read(&write(family, it))));
        self.rules.sort_by_key(|it| it.priority);
        assert!(are_in_place(&wanted, &self.rules), "the rules would be rewritten for ever");
        assert_eq!(self.intent.rules(family, &config, &state.stand_ins, &self.rules), wanted);
    }

    /// The length and the name of a table's best route.
    fn route(&self, table: u32, to: IpAddr) -> Option<(u8, &'static str)> {
        let is = |addresses: [&str; 2]| to == address(addresses[self.version]);
        match table {
            _ if table == self.table && is(OVERLAY) => Some(([32, 128][self.version], "overlay")),
            VPN => is(BEHIND_VPN).then_some((16, "vpn")),
            MAIN_TABLE => Some((0, "uplink")),
            _ if table == tables::table_for(IpNet::default(), self.table) => Some((0, "exit")),
            _ => Some((0, "provider")),
        }
    }

    fn way(&self, packet: Packet) -> &'static str {
        let mut next = 0;
        for Found { rule, priority, .. } in &self.rules {
            let has = |ports: Option<(u16, u16)>, port| ports.is_none_or(|it| (it.0..=it.1).contains(&port));
            let matches = rule.to.is_none_or(|it| it.contains(&packet.to))
                && rule.from.is_none_or(|it| packet.from.is_some_and(|from| it.contains(&from)))
                && rule.from_device.as_ref().is_none_or(|it| it == "lo")
                && rule.protocol.is_none_or(|it| it == packet.protocol)
                && has(rule.source_ports, packet.source_port)
                && has(rule.destination_ports, 443)
                && packet.mark & rule.marks.mask == rule.marks.value;
            if *priority < next || matches == rule.is_inverted {
                continue;
            } else if rule.action.is_some() {
                return "refused";
            } else if let Some(target) = rule.jump {
                assert!(target > *priority && self.rules.iter().any(|it| it.priority == target), "{rule:?}");
                next = target;
            } else if let Some((length, name)) = self.route(rule.table, packet.to)
                && rule.longer_than.is_none_or(|it| length > it)
            {
                return name;
            }
        }
        "refused"
    }

    fn to(&self, addresses: [&str; 2]) -> Packet {
        let to = address(addresses[self.version]);
        Packet { to, from: None, mark: 0, protocol: IpProtocol::Tcp, source_port: 5000 }
    }

    fn between(&self, from: [&str; 2], to: [&str; 2]) -> Packet {
        Packet { from: Some(address(from[self.version])), ..self.to(to) }
    }
}

/// With the main table, with a table of the operator's in several kinds of rules, and after that rule has gone.
fn hosts() -> Vec<Host> {
    let vpn = || theirs(101, Rule::lookup(VPN).local());
    let whole_mark = Marks { mask: u32::MAX, ..Marks::TUNNELS };
    let mut hosts = Vec::new();
    for version in [0, 1] {
        hosts.push(Host::new(version, MAIN_TABLE, vec![vpn()]));
        for rule in [Rule::lookup(OPERATORS), Rule::lookup(OPERATORS).unless(whole_mark)] {
            hosts.push(Host::new(version, OPERATORS, vec![theirs(100, rule), vpn()]));
        }
        let mut host = Host::new(version, OPERATORS, vec![theirs(100, Rule::lookup(OPERATORS)), vpn()]);
        host.rules.retain(|it| it.priority != 100);
        host.mend();
        hosts.push(host);
    }
    hosts
}

#[test]
fn only_the_low_byte_of_a_mark_steers() {
    for host in hosts() {
        for bits in [0_u32, 0x100, 0xffff_ff00] {
            let way = |mark: u32, to| host.way(Packet { mark: mark | bits, ..host.to(to) });
            let to_internet = [0, 5, 77, 78, 79].map(|mark| way(mark, INTERNET));
            assert_eq!(to_internet, ["exit", "exit", "exit", "uplink", "uplink"], "{:#?}", host.rules);
            assert_eq!([way(79, OVERLAY), way(79, BEHIND_VPN)], ["overlay", "vpn"], "{:#?}", host.rules);
        }
    }
}

#[test]
fn without_marks_a_listening_port_answers_and_no_call_of_an_announced_address_leaks() {
    for host in hosts() {
        let answer = |to| Packet { source_port: 22, ..host.between(OUTSIDE, to) };
        assert_eq!([INTERNET, OVERLAY].map(|to| host.way(answer(to))), ["uplink", "overlay"]);
        assert_eq!(host.way(Packet { mark: Marks::INSIDE.value, ..answer(INTERNET) }), "exit");
        for protocol in [IpProtocol::Tcp, IpProtocol::Udp, IpProtocol::Icmp] {
            for source_port in [0, 21, 22, 23, 5000, 40000, u16::MAX] {
                let call = Packet { protocol, source_port, ..host.between(ANNOUNCED, INTERNET) };
                assert_eq!(host.way(call), "exit");
            }
        }
    }
}

#[test]
fn an_outside_address_is_routed_past_the_exit_and_over_ipv6_only_beside_the_sink() {
    for version in [0, 1] {
        let mut host = Host::new(version, MAIN_TABLE, Vec::new());
        assert_eq!(host.way(host.between(OUTSIDE, INTERNET)), "uplink");
        assert_eq!(host.way(host.between(["127.0.0.78", "fe80::78"], INTERNET)), "refused");
        host.intent.sink_sources.clear();
        host.mend();
        assert_eq!(host.way(host.between(OUTSIDE, INTERNET)), ["uplink", "exit"][version]);
    }
}

#[test]
fn an_ipv6_source_rule_keeps_all_but_what_the_host_sends_to_the_overlay() {
    let by_source =
        |priority| theirs(priority, Rule { from: Some(prefix("2b00:1::/64")), ..Rule::lookup(101) });
    for table in [MAIN_TABLE, OPERATORS] {
        let rules = vec![by_source(50), by_source(51), theirs(60, Rule::lookup(VPN)), by_source(70)];
        let own = (table != MAIN_TABLE).then(|| theirs(100, Rule::lookup(table)));
        let host = Host::new(1, table, rules.into_iter().chain(own).collect());
        let way = |to, mark| host.way(Packet { mark, ..host.between(OUTSIDE, to) });
        assert_eq!([way(OVERLAY, 0), way(OVERLAY, 5)], ["overlay"; 2]);
        assert_eq!([way(INTERNET, 0), way(OVERLAY, 78)], ["provider"; 2]);
    }
}

/// The kernel deletes the first rule that has all that the request names.
#[test]
fn no_rule_is_deleted_in_place_of_another() {
    for host in hosts() {
        let ours: Vec<_> = host.rules.iter().filter(|it| it.ours && it.priority < COPIES).collect();
        for (position, later) in ours.iter().enumerate() {
            let named = write(FAMILIES[host.version], &Rule { jump: None, ..later.rule.clone() }).attributes;
            let is_hit = |it: &&&Found| {
                let present = write(FAMILIES[host.version], &it.rule).attributes;
                it.rule.jump.is_some() == later.rule.jump.is_some()
                    && it.rule.action == later.rule.action
                    && named.iter().all(|it| present.contains(it))
            };
            assert_eq!(ours[..position].iter().find(is_hit), None, "{later:?}");
        }
    }
}

#[test]
fn a_cover_is_short_and_holds_every_prefix() {
    let few = [
        "::/0",
        "10.0.0.0/8",
        "fd00:9::1/128",
        "fd00:9::2/128",
        "fd00:9:0:1::/64",
        "fd77::/16",
        "fd77:1::/48",
    ];
    assert_eq!(
        cover(few.map(prefix).into_iter()),
        ["fd00:9::/64", "fd00:9:0:1::/64", "fd77::/16"].map(prefix)
    );
    let many: Vec<_> = (0..5000).map(|it| prefix(&format!("fd00:{:x}:{it:x}::/56", it % 7))).collect();
    let cover = cover(many.iter().copied());
    assert!(cover.len() <= 64 && many.iter().all(|it| cover.iter().any(|around| around.contains(it))));
    assert!(cover.iter().all(|it| it.prefix_len() >= 32), "{cover:?}");
}
