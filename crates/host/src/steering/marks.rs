//! The nftables chains that give packets the [`Marks`] by which the rules steer them.
//!
//! A connection is labelled by the way that its caller came, and its answers are marked to go back that way. An
//! answer without a mark takes the exit, or is refused.

use std::collections::BTreeSet;
use std::net::IpAddr;

use ipnet::IpNet;

use super::{sink, untracked};
use crate::nftables::{Chain, Field, Hook, ORIGINAL, REPLY, Rule, STATUS_DNAT, Set, Table, Version};
use crate::rules::Marks;

/// The conntrack labels of a connection that belongs to the overlay, and of one whose caller came from outside it.
const INSIDE: u8 = 78;
pub const OUTSIDE: u8 = 79;
/// The label of a call that the operator's mark has let out.
const LET_OUT: u8 = 82;
/// A connection that began while no rule used labels has no room for one. If its answers may go astray, it gets this bit
/// of its conntrack mark in place of [`OUTSIDE`]. No other does, since firewalls often copy or compare that mark whole.
const UNLABELLED: u32 = 1 << 30;
pub const UDP: u8 = libc::IPPROTO_UDP as u8;
const LOCAL: u32 = libc::RTN_LOCAL as u32;
/// Before the reverse-path filters in iptables' `raw` table.
pub const FIRST: i32 = libc::NF_IP_PRI_RAW - 10;
/// Behind the operator's firewall, so that a caller whom that drops leaves no trace, and before IPv6 confirms a connection.
pub const LAST: i32 = i32::MAX - 2;
const BEFORE_DNAT: i32 = libc::NF_IP_PRI_NAT_DST - 10;
/// This is after the chains in which an operator sets marks, too.
const AFTER_DNAT: i32 = libc::NF_IP_PRI_NAT_DST + 10;

/// What the chains depend on.
#[derive(Default)]
pub struct Marking<'a> {
    pub device: &'a str,
    /// The device's addresses, which no caller from outside is answered from.
    pub addresses: &'a [IpNet],
    /// The addresses whose listening ports have rules that pass the exit by.
    pub serving: Vec<IpAddr>,
    pub has_sink: bool,
    /// Whether connections are tracked. Any use of that turns it on for the whole host.
    pub is_tracking: bool,
    /// The port of the built-in tunnels, if a reverse-path filter needs a mark to let their datagrams in.
    pub tunnel_port: Option<u16>,
    /// What other programs' rules ask of a mark.
    pub foreign: BTreeSet<Marks>,
    /// The interfaces whose strict [filter](super::filters) is applied here in place of the kernel's, with their MAC addresses.
    pub loosened: Vec<(&'a str, Option<[u8; 6]>)>,
    /// The ranges of the ports that the kernel gives to no socket unasked.
    pub server_ports: &'a [(u16, u16)],
    /// The networks on the host's interfaces, and those that the exit leaves to the host.
    pub near: Vec<IpNet>,
}

/// The condition of a connection whose caller came out of the overlay, or of a TCP call that the host has sent into it.
pub fn of_overlay() -> Rule {
    Rule::new().labelled(INSIDE)
}

fn mark(rule: Rule, marks: Marks) -> Rule {
    rule.set_bits(Field::Mark, marks.mask, marks.value).accept()
}

fn unmark(rule: Rule) -> Rule {
    rule.set_bits(Field::Mark, Marks::MASK, 0)
}

/// A firewall that saves and restores marks copies ours to the connection's other packets, which must not be steered by them.
fn forget_copied_marks(condition: Rule) -> [Rule; 2] {
    let copied = |it: Marks| unmark(Rule::new().bits(Field::Mark, it.mask, it.value).and(condition.clone()));
    [Marks::OUTSIDE, Marks::INSIDE].map(copied)
}

pub fn inside_set(version: Version) -> &'static str {
    version.pick("addresses4", "addresses6")
}

pub fn near_set(version: Version) -> &'static str {
    version.pick("near4", "near6")
}

fn serving_set(version: Version) -> &'static str {
    version.pick("serving4", "serving6")
}

/// The rules that send the packets of a connection from outside to the chain.
fn if_outside(condition: &Rule, chain: &str) -> [Rule; 2] {
    [condition.clone().labelled(OUTSIDE), condition.clone().bits_not(Field::CtMark, UNLABELLED, 0)]
        .map(|it| it.goto(chain))
}

impl Marking<'_> {
    pub fn table(&self) -> Table {
        let mut table = Table::default();
        table.chains.extend(self.tunnel_port.map(|port| self.tunnels(port)));
        if self.is_tracking {
            let hosts = || self.addresses.iter().map(|it| IpNet::from(it.addr()));
            table.sets.extend(Version::BOTH.map(|it| Set::prefixes(inside_set(it), it, hosts())));
            let serving = || self.serving.iter().copied().map(IpNet::from);
            table.sets.extend(Version::BOTH.map(|it| Set::prefixes(serving_set(it), it, serving())));
            let near = || self.near.iter().copied();
            table.sets.extend(Version::BOTH.map(|it| Set::prefixes(near_set(it), it, near())));
            table.chains.extend(self.labels().into_iter().chain(self.arriving()));
            table = table.merged(untracked::table(self.device));
        }
        if self.is_tracking || self.has_sink {
            table.chains.extend(self.sent());
            let refusal = Rule::new().is(Field::OifName, sink::NAME).reject();
            table.chains.push(Chain::base("no_exit", Hook::Forward, AFTER_DNAT, [refusal]));
        }
        if !self.loosened.is_empty() {
            table.sets.push(Set::interfaces("strict", self.loosened.iter().map(|it| it.0)));
            table.chains.extend(strict_filter(self.loosened.iter().filter_map(|it| it.1).collect()));
        }
        table
    }

    /// With the tunnels' mark, a reverse-path filter asks the question that the daemon's socket will ask.
    fn tunnels(&self, port: u16) -> Chain {
        let datagram = Rule::new().is(Field::L4Proto, UDP).is(Field::Dport, port.to_be_bytes());
        let rule = datagram.differs(Field::IifName, self.device).bits(Field::Mark, Marks::MASK, 0);
        Chain::base(
            "tunnels",
            Hook::Prerouting,
            FIRST,
            [mark(rule.is(Field::FibDaddrType, LOCAL), Marks::TUNNELS)],
        )
    }

    /// Any packet of the caller's labels the connection, so one that began while the table was missing is mended too.
    /// Where a connection has both labels [`INSIDE`] wins, so no forged packet can draw its answers out of the overlay.
    fn labels(&self) -> [Chain; 2] {
        let mut rules = vec![
            Rule::new().is(Field::CtDirection, REPLY).accept(),
            Rule::new().is(Field::IifName, self.device).label(INSIDE).accept(),
            Rule::new().labelled(OUTSIDE).accept(),
            Rule::new().is(Field::IifName, "lo").accept(),
        ];
        let is_inside = |it| Rule::new().version(it).within(&[Field::Daddr(it)], inside_set(it)).accept();
        rules.extend(Version::BOTH.map(is_inside));
        rules.push(Rule::new().is(Field::FibDaddrType, LOCAL).goto("outsider"));
        let outsider = [
            Rule::new().label(OUTSIDE),
            Rule::new().labelled(OUTSIDE).accept(),
            Rule::new().bits_not(Field::CtStatus, STATUS_DNAT, 0).set_bits(
                Field::CtMark,
                UNLABELLED,
                UNLABELLED,
            ),
            Rule::new().is(Field::ReversePath, 0_u32).set_bits(Field::CtMark, UNLABELLED, UNLABELLED),
        ];
        [Chain::new("outsider", outsider), Chain::base("callers", Hook::Prerouting, BEFORE_DNAT, rules)]
    }

    /// Marks the answers of a port that DNAT publishes. A caller's own packet is marked only if a reverse-path filter
    /// would drop it otherwise, and never if the mark would lead it past the exit.
    ///
    /// A connection with neither label has never had a mark of ours, so one that it has is the operator's and stays.
    fn arriving(&self) -> [Chain; 4] {
        let steered = [INSIDE, OUTSIDE].map(|it| Rule::new().labelled(it));
        let steered = steered.into_iter().chain([Rule::new().bits_not(Field::CtMark, UNLABELLED, 0)]);
        let mut rules = Vec::from_iter(steered.flat_map(forget_copied_marks));
        rules.extend(self.marked_by_others().map(Rule::accept));
        rules.push(Rule::new().labelled(INSIDE).accept());
        // A strict filter would drop the answers to a call that was let out, as their way back is the exit.
        let let_out = Rule::new().bits(Field::Mark, Marks::MASK, Marks::OUTSIDE.value);
        let let_out = let_out.is(Field::CtDirection, ORIGINAL).unlabelled(OUTSIDE).label(LET_OUT);
        let own_call = Rule::new().is(Field::Iif, 0_u32).is(Field::L4Proto, libc::IPPROTO_TCP as u8);
        let carried = own_call.is(Field::OifName, self.device).is(Field::CtDirection, ORIGINAL).label(INSIDE);
        let answer = Rule::new().is(Field::CtDirection, REPLY).labelled(LET_OUT);
        rules.push(mark(answer.is(Field::ReversePath, 0_u32), Marks::OUTSIDE));
        rules.extend(if_outside(&Rule::new(), "published"));
        let elsewhere = |rule: Rule| {
            let routed = rule.differs(Field::FibDaddrOif, 0_u32);
            routed.differs(Field::FibDaddrOifName, self.device).differs(Field::FibDaddrOifName, sink::NAME)
        };
        // An answer that came by the exit for a caller on a LAN needs no mark, and a filter that counts marks would drop it.
        // On some kernels `fib` ignores `suppress_prefixlength` for IPv6, so the mark stays wherever it does no harm.
        let from_overlay = Rule::new().is(Field::CtDirection, REPLY).is(Field::IifName, self.device);
        let to_lan = [
            Rule::new().set_bits(Field::Mark, Marks::MASK, Marks::OUTSIDE.value),
            unmark(Rule::new().is(Field::MarkedReversePath, 0_u32)),
        ];
        let published = [
            elsewhere(from_overlay.differs(Field::ReversePath, 0_u32)).goto("to_lan"),
            mark(Rule::new().is(Field::CtDirection, REPLY), Marks::OUTSIDE),
            Rule::new().differs(Field::ReversePath, 0_u32).accept(),
            mark(Rule::new().is(Field::FibDaddrType, LOCAL), Marks::OUTSIDE),
            mark(elsewhere(Rule::new()), Marks::OUTSIDE),
            // Another node's address is in the overlay with the mark too.
            Rule::new().set_bits(Field::Mark, Marks::MASK, Marks::OUTSIDE.value),
            unmark(Rule::new().differs(Field::MarkedFibDaddrOifName, self.device)),
        ];
        [
            Chain::base("calls", Hook::Postrouting, FIRST, [let_out, carried]),
            Chain::new("to_lan", to_lan),
            Chain::new("published", published),
            Chain::base("arriving", Hook::Prerouting, AFTER_DNAT, rules),
        ]
    }

    /// Marks the host's own answers if their route does not lead back the way that the caller came, and refuses the rest
    /// of what is bound for the sink.
    fn sent(&self) -> Vec<Chain> {
        let to_sink = Rule::new().is(Field::OifName, sink::NAME);
        // An ICMP error would fail `connect` only a second later. A reset is only for a new connection: the others may go on.
        let mut rules = vec![to_sink.clone().opens_tcp().reset(), to_sink.clone().reject()];
        let mut chains = Vec::new();
        if self.is_tracking {
            let mut answers = Vec::from(forget_copied_marks(Rule::new()));
            answers.extend(self.marked_by_others().map(Rule::back));
            let astray = Rule::new().differs(Field::OifName, self.device).differs(Field::OifName, sink::NAME);
            answers.push(mark(astray.clone().labelled(INSIDE), Marks::INSIDE));
            answers.push(Rule::new().labelled(INSIDE).back());
            answers.extend(if_outside(&Rule::new().is(Field::OifName, self.device), "direct"));
            answers.extend(if_outside(&to_sink, "direct"));
            // After a failed lookup, IPv4 takes the caller to be on the link that the server's socket names.
            let is_lost = Rule::new()
                .version(Version::V4)
                .outside(&[Field::NextHop(Version::V4)], near_set(Version::V4));
            answers.extend(if_outside(&is_lost, "direct"));
            chains.push(Chain::new("direct", [mark(Rule::new(), Marks::OUTSIDE)]));
            chains.push(Chain::new("answers", answers));
            // A call from a listening port has met that port's rule. Its packets are led back to the exit as such answers are.
            let call =
                |it| astray.clone().opens_tcp().version(it).within(&[Field::Saddr(it)], serving_set(it));
            let calls = self
                .on_server_ports()
                .flat_map(|ports| Version::BOTH.map(|it| call(it).and(ports.clone()).label(INSIDE)));
            let replies = Rule::new().is(Field::CtDirection, REPLY);
            let called = Rule::new().differs(Field::CtDirection, REPLY).labelled(INSIDE);
            rules.splice(..0, calls.chain([replies, called].map(|it| it.jump("answers"))));
            let untracked = self.marked_by_others().map(Rule::back).chain([Rule::new().goto("direct")]);
            chains.push(Chain::new("untracked_answers", untracked));
            rules
                .splice(..0, untracked::answers().map(|it| it.and(astray.clone()).jump("untracked_answers")));
        }
        chains.push(Chain::base("sent", Hook::Route, AFTER_DNAT, rules));
        chains
    }

    fn on_server_ports(&self) -> impl Iterator<Item = Rule> {
        self.server_ports
            .iter()
            .map(|it| Rule::new().between(Field::Sport, it.0.to_be_bytes(), it.1.to_be_bytes()))
    }

    /// The conditions of a packet that keeps its mark: one with our bits in use, or one that would lose its own rule by them.
    fn marked_by_others(&self) -> impl Iterator<Item = Rule> {
        let at_stake =
            self.foreign.iter().filter(|it| it.mask & Marks::MASK != 0 && it.value & Marks::MASK == 0);
        let theirs =
            at_stake.filter(|it| it.value != 0).map(|it| Rule::new().bits(Field::Mark, it.mask, it.value));
        [Rule::new().bits_not(Field::Mark, Marks::MASK, 0)].into_iter().chain(theirs)
    }
}

/// The kernel's strict filter, but for counting our marks and no others. Like that one, it passes what IPsec has opened.
///
/// `fib` asks without ports or an outgoing interface, and so misses rules that the kernel's filter would meet. So it
/// passes the answers in known connections too, and any source that the interface would lead to if there were no exit.
fn strict_filter(macs: BTreeSet<[u8; 6]>) -> [Chain; 4] {
    let Marks { mask, value } = Marks::DIRECT;
    let (passes, refusal) =
        (|rule: Rule| rule.differs(Field::MarkedReversePath, 0_u32), Rule::new().count().drop());
    let checks = [
        Rule::new().is(Field::CtDirection, REPLY).accept(),
        Rule::new().differs(Field::ReversePath, 0_u32).accept(),
        passes(Rule::new().bits(Field::Mark, mask, value)).accept(),
        Rule::new().bits(Field::Mark, Marks::MASK, 0).goto("without_exit"),
        refusal.clone(),
    ];
    let without_exit = [
        Rule::new().set_bits(Field::Mark, Marks::MASK, Marks::OUTSIDE.value),
        unmark(passes(Rule::new())).accept(),
        refusal,
    ];
    // br_netfilter shows this hook the frames that the host only bridges, and the kernel's filter does not judge those.
    let for_this_host =
        macs.into_iter().map(|mac| Rule::new().is(Field::EtherDaddr, mac).goto("check_source"));
    let checked = Rule::new().version(Version::V4).within(&[Field::IifName], "strict").is(Field::Ipsec, 0_u8);
    let rules =
        [checked.clone().is(Field::IifKind, "bridge").goto("from_bridge"), checked.goto("check_source")];
    [
        Chain::new("without_exit", without_exit),
        Chain::new("check_source", checks),
        Chain::new("from_bridge", for_this_host),
        Chain::base("reverse_path", Hook::Prerouting, AFTER_DNAT + 1, rules),
    ]
}
