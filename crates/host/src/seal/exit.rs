//! The seal for an exit's traffic. A packet for the Internet leaves outside the overlay only with a reason: a mark, a route
//! or a rule of the host's own, a caller to answer, or the [proof](crate::rules) that our rules have let it pass.

use std::collections::BTreeSet;
use std::net::IpAddr;

use ipnet::IpNet;
use neap_config::MAIN_TABLE;
use neap_packet::is_default;

use super::table::{LOCAL, exemptions, name, new_lans};
use crate::memory::OwnWays;
use crate::nftables::{self, Chain, Field, Hook, Rule, STATUS_CONFIRMED, Set, Table, Version};
use crate::rules::{Marks, REALM, REFUSED_REALM, Selector, VXLAN_PORTS};

pub const STOP: &str = "exit_stop";
const HAS_ROUTE: &str = "exit_has_route4";
const PAST: &str = "past_exit";
/// These sets exist only while they have elements, which is how the next run learns of them.
const DOUBTED: &str = "exit_doubted";
/// Before anything changes the source or the mark by which the packet was routed.
const PRIORITY: i32 = libc::NF_IP_PRI_RAW - 10;

#[derive(Clone, Default, PartialEq)]
pub struct ExitTraffic {
    /// The table of the daemon's routes.
    pub table: u32,
    /// The exit's default routes without their holes.
    pub destinations: Vec<IpNet>,
    /// The destinations for which all traffic looks in `table`.
    pub in_use: BTreeSet<IpNet>,
    pub selectors: Vec<Selector>,
    /// The host's addresses whose traffic belongs to the overlay.
    pub inside: Vec<IpAddr>,
    /// The condition of an answer to a caller from outside, if connections are tracked.
    pub answer: Option<Rule>,
    /// The kernel has all that [`confirmation`] needs.
    pub can_confirm: bool,
    /// The destinations for which no proof counts, as a socket may have connected to them while the rules were gone.
    pub doubted: Vec<IpNet>,
}

impl ExitTraffic {
    /// `routes` are the host's own, each as its table, prefix and interface.
    pub fn table(&self, device: &str, routes: &[(u32, IpNet, &str)], ways: &OwnWays) -> Table {
        if self.destinations.is_empty() {
            return Table::default();
        }
        let mut entry = vec![
            Rule::new().is(Field::OifName, device).accept(),
            Rule::new().bits(Field::Mark, Marks::DIRECT.mask, Marks::DIRECT.value).accept(),
        ];
        let (mut past, mut sets) = (Vec::new(), Vec::new());
        for version in Version::BOTH {
            let [all, routed, inside, doubted] =
                ["exit", "exit_routed", "exit_inside", DOUBTED].map(|it| name(it, version));
            let longer = routes.iter().filter(|it| !is_default(it.1)).map(|it| (it.1, it.2));
            sets.extend([
                Set::networks(&routed, version, longer),
                Set::prefixes(&inside, version, self.inside.iter().map(|&it| it.into())),
                Set::prefixes(&all, version, self.destinations.iter().copied()),
            ]);
            sets.extend(
                self.has_doubts(version)
                    .then(|| Set::prefixes(&doubted, version, self.doubted.iter().copied())),
            );
            let (rule, to) = (|| Rule::new().version(version), Field::Daddr(version));
            entry.extend(self.sealed(version).map(|it| it.within(&[to], &all).goto(PAST)));
            past.push(rule().within(&[to, Field::OifName], &routed).accept());
            // Such a connection came from outside or had its first packet let out. So SSH needs neither rules nor tracking.
            let own = rule().is(Field::Iif, 0_u32).bits_not(Field::Mark, Marks::MASK, Marks::INSIDE.value);
            past.push(
                own.outside(&[Field::Saddr(version)], &inside)
                    .is(Field::FibSaddrType, LOCAL)
                    .opens_tcp()
                    .negated()
                    .accept(),
            );
            past.extend(self.exempted(version, routes, &inside).into_iter().map(Rule::accept));
        }
        past.extend(self.provable(Version::V4).map(|it| it.in_realm(REALM).accept()));
        past.extend(self.answer.clone().map(Rule::accept));
        past.push(Rule::new().is(Field::FibDaddrType, LOCAL).accept());
        exemptions("exit_", ways, &mut past, &mut sets);
        new_lans(("exit_", STOP), ways, &mut past, &mut sets);
        past.extend(self.provable(Version::V6).map(|it| it.goto(&probe_chain(0))));
        past.push(Rule::new().goto(STOP));
        let mut chains = vec![
            Chain::base("seal_exit", Hook::Postrouting, PRIORITY, entry),
            Chain::new(PAST, past),
            Chain::new(STOP, [Rule::new().count().drop()]),
        ];
        chains.extend(probe());
        // Routing again forgets the interface that a socket only prefers, so the packet must have no other way.
        let defaults = routes.iter().filter(|it| is_default(it.1) && it.1.addr().is_ipv4());
        if let [uplink] = Vec::from_iter(BTreeSet::from_iter(defaults.map(|it| it.2)))[..]
            && self.can_confirm
        {
            sets.push(Set::prefixes(
                HAS_ROUTE,
                Version::V4,
                routes.iter().map(|it| it.1).filter(|&it| !is_default(it)),
            ));
            chains.extend(confirmation(uplink));
        }
        Table { chains, sets }
    }

    fn has_doubts(&self, version: Version) -> bool {
        self.doubted.iter().any(|it| Version::of(it.addr()) == version)
    }

    /// The conditions of the packets for which the gate's proof counts. A table of the operator's has no gate.
    fn provable(&self, version: Version) -> impl Iterator<Item = Rule> {
        let rule = || Rule::new().version(version);
        let undoubted = match self.has_doubts(version) {
            true => rule().outside(&[Field::Daddr(version)], &name(DOUBTED, version)),
            false => rule(),
        };
        [undoubted, rule().differs(Field::Iif, 0_u32)].into_iter().filter(|_| self.table == MAIN_TABLE)
    }

    /// The conditions of the packets that the host's rules lead to the exit.
    fn sealed(&self, version: Version) -> impl Iterator<Item = Rule> {
        let all = self.in_use.iter().filter(move |it| Version::of(it.addr()) == version);
        let all = all.map(move |&to| match to.prefix_len() {
            0 => Rule::new().version(version),
            _ => Rule::new().version(version).in_prefix(Field::Daddr(version), to),
        });
        let some = self
            .selectors
            .iter()
            .filter(move |it| it.version == version && it.table == self.table && it.table != MAIN_TABLE);
        all.chain(some.map(|it| it.condition.clone()))
    }

    /// The conditions of the packets that a rule of the operator's has led to a default route.
    fn exempted(&self, version: Version, routes: &[(u32, IpNet, &str)], inside: &str) -> Vec<Rule> {
        let defaults = Vec::from_iter(
            routes.iter().filter(|it| is_default(it.1) && Version::of(it.1.addr()) == version),
        );
        let uplinks = |table| BTreeSet::from_iter(defaults.iter().filter(|it| it.0 == table).map(|it| it.2));
        let mut conditions = Vec::new();
        for selector in self.selectors.iter().filter(|it| it.version == version) {
            for uplink in uplinks(selector.table) {
                let rule = selector.condition.clone().is(Field::OifName, uplink);
                // A socket that connects while the exit's rules or routes are gone may get any outside address.
                if selector.follows_source {
                    conditions.push(rule.clone().differs(Field::Iif, 0_u32));
                    conditions.push(rule.within(&[Field::Saddr(version)], inside));
                } else {
                    conditions.push(rule);
                }
            }
        }
        conditions
    }
}

/// The default routes of the IP versions for which the last run's seal doubts any destination. That run may have ended
/// before it could save which, and `neap guard` saves nothing.
pub fn inherited_doubts() -> BTreeSet<IpNet> {
    let sets = nftables::inherited_sets();
    let all = [IpNet::V4(Default::default()), IpNet::V6(Default::default())];
    all.into_iter().filter(|it| sets.contains(&name(DOUBTED, Version::of(it.addr())))).collect()
}

/// The chains that drop the first packet of an IPv4 call which has the realm, unless the gate is still there. The kernel's
/// cache of routes keeps the realm for a moment after the gate's deletion.
///
/// A change of its mark has the packet routed again, and behind the gate that finds another realm. A second change undoes it.
fn confirmation(uplink: &str) -> [Chain; 2] {
    let (v4, udp) = (Version::V4, libc::IPPROTO_UDP as u8);
    let mark = |rule: Rule, marks: Marks| rule.set_bits(Field::Mark, marks.mask, marks.value).accept();
    let to = Field::Daddr(v4);
    let call = Rule::new().version(v4).in_realm(REALM).bits(Field::Mark, Marks::MASK, 0);
    let call = call.bits(Field::CtStatus, STATUS_CONFIRMED, 0).within(&[to], &name("exit", v4));
    let call = call.is(Field::OifName, uplink).outside(&[to], HAS_ROUTE);
    // DHCP and the kernel's tunnels may name an interface, and would lose it.
    let datagram = Rule::new().is(Field::L4Proto, udp).differs(Field::Sport, 68_u16.to_be_bytes());
    let datagram = VXLAN_PORTS.iter().fold(datagram, |it, port| it.differs(Field::Dport, port.to_be_bytes()));
    let others = [libc::IPPROTO_TCP, libc::IPPROTO_ICMP].map(|it| Rule::new().is(Field::L4Proto, it as u8));
    let questions =
        others.into_iter().chain([datagram]).map(|it| mark(call.clone().and(it), Marks::GATE_PROBE));
    let asked = || Rule::new().version(v4).bits(Field::Mark, Marks::MASK, Marks::GATE_PROBE.value);
    let verdicts = [mark(asked().in_realm(REFUSED_REALM), Marks::NONE), asked().goto(STOP)];
    // These come after all other chains that set marks.
    let priority = libc::NF_IP_PRI_NAT_DST + 20;
    [
        Chain::base("exit_question", Hook::Route, priority, questions),
        Chain::base("exit_verdict", Hook::Route, priority + 1, verdicts),
    ]
}

/// The chains that drop an IPv6 packet unless the gate is there, and leads a socket without a source to the exit or its sink.
///
/// The questions use the low byte of the mark. nftables has no variables, so a chain for each bit puts that bit back.
fn probe() -> impl Iterator<Item = Chain> {
    let bits = Marks::MASK.count_ones();
    let keep = |bit| {
        let (mask, next) = (1_u32 << bit, probe_chain(bit + 1));
        let if_clear = Rule::new().bits(Field::Mark, mask, 0).goto(&next);
        Chain::new(
            &probe_chain(bit),
            [if_clear, Rule::new().jump(&next), Rule::new().set_bits(Field::Mark, mask, mask)],
        )
    };
    let mark = |marks: Marks| Rule::new().set_bits(Field::Mark, marks.mask, marks.value);
    let expect =
        |marks, answer: u8| mark(marks).differs(Field::MarkedFibDaddrType, u32::from(answer)).goto(STOP);
    let questions = [
        expect(Marks::GATE_PROBE, libc::RTN_PROHIBIT),
        expect(Marks::ROUTE_PROBE, libc::RTN_UNICAST),
        mark(Marks::NONE),
    ];
    (0..bits).map(keep).chain([Chain::new(&probe_chain(bits), questions)])
}

fn probe_chain(bit: u32) -> String {
    format!("exit_probe{bit}")
}
