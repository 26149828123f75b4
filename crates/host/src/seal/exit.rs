//! The seal for an exit's traffic. A call to the Internet leaves outside the overlay only if the operator has said so: by a
//! longer route or a hole in the exit's, or by a mark. DHCP and answers to callers from outside pass too.
//!
//! How routing came to send a packet elsewhere does not count. A rule, a bound socket and a flush all look the same here.

use std::collections::BTreeSet;
use std::net::IpAddr;

use ipnet::IpNet;

use super::new_lans;
use super::table::{LOCAL, exemptions, name};
use crate::memory::OwnWays;
use crate::nftables::{Chain, Field, Hook, REPLY, Rule, Set, Table, Version};
use crate::rules::{DHCP_PORTS, Marks};

pub const STOP: &str = "exit_stop";
const PAST: &str = "past_exit";
/// Before anything changes the source or the mark by which the packet was routed.
const PRIORITY: i32 = libc::NF_IP_PRI_RAW - 10;

#[derive(Clone, Default, PartialEq)]
pub struct ExitTraffic {
    /// The exit's default routes without their holes.
    pub destinations: Vec<IpNet>,
    /// The destinations for which all traffic looks in the table of the daemon's routes.
    pub in_use: BTreeSet<IpNet>,
    /// The conditions of the other packets that the operator's rules lead there.
    pub selected: Vec<(Version, Rule)>,
    /// The host's addresses whose traffic belongs to the overlay.
    pub inside: Vec<IpAddr>,
    /// The condition of a packet whose connection belongs to the overlay, if connections are tracked.
    pub of_overlay: Option<Rule>,
}

impl ExitTraffic {
    /// `routes` are the host's own but for its default routes, each with its interface.
    pub fn table(&self, device: &str, routes: &[(IpNet, &str)], ways: &OwnWays) -> Table {
        if self.destinations.is_empty() {
            return Table::default();
        }
        let mut entry = vec![
            Rule::new().is(Field::OifName, device).accept(),
            Rule::new().bits(Field::Mark, Marks::DIRECT.mask, Marks::DIRECT.value).accept(),
        ];
        let (mut past, mut answers, mut sets) = (Vec::new(), Vec::new(), Vec::new());
        for version in Version::BOTH {
            let [all, routed, inside] = ["exit", "exit_routed", "exit_inside"].map(|it| name(it, version));
            sets.extend([
                Set::networks(&routed, version, routes.iter().copied()),
                Set::prefixes(&inside, version, self.inside.iter().map(|&it| it.into())),
                Set::prefixes(&all, version, self.destinations.iter().copied()),
            ]);
            let (rule, to) = (Rule::new().version(version), Field::Daddr(version));
            entry.extend(self.sealed(version).map(|it| it.within(&[to], &all).goto(PAST)));
            past.push(rule.clone().within(&[to, Field::OifName], &routed).accept());
            let from_outside = rule.outside(&[Field::Saddr(version)], &inside);
            answers.extend(self.answers(version).map(|it| from_outside.clone().and(it).accept()));
        }
        let [from, to] = DHCP_PORTS.map(u16::to_be_bytes);
        let datagram = Rule::new().version(Version::V4).is(Field::L4Proto, libc::IPPROTO_UDP as u8);
        past.push(datagram.is(Field::Iif, 0_u32).is(Field::Sport, from).is(Field::Dport, to).accept());
        past.push(Rule::new().is(Field::FibDaddrType, LOCAL).accept());
        exemptions("exit_", ways, &mut past, &mut sets);
        past.extend(self.of_overlay.clone().map(|it| it.goto(STOP)));
        past.extend(answers);
        new_lans::check_own(("exit_", STOP), &mut past, &mut sets);
        new_lans::pass_neighbours("exit_", ways, &mut past, &mut sets);
        past.push(Rule::new().goto(STOP));
        let chains = vec![
            Chain::base("seal_exit", Hook::Postrouting, PRIORITY, entry),
            Chain::new(PAST, past),
            Chain::new(STOP, [Rule::new().count().drop()]),
        ];
        Table { chains, sets }
    }

    /// The host's own answers by TCP and to a ping are known without tracking. Any packet of TCP but the first belongs to a
    /// connection that came from outside, was let out or is older than the exit, unless tracking knows better.
    fn answers(&self, version: Version) -> impl Iterator<Item = Rule> {
        let own = Rule::new().is(Field::Iif, 0_u32).is(Field::FibSaddrType, LOCAL);
        let (icmp, echo_reply) = version.pick((libc::IPPROTO_ICMP, 0_u8), (libc::IPPROTO_ICMPV6, 129));
        let echo = own.clone().is(Field::L4Proto, icmp as u8).is(Field::IcmpType, echo_reply);
        let tracked = self.of_overlay.is_some().then(|| Rule::new().is(Field::CtDirection, REPLY));
        [own.opens_tcp().negated(), echo].into_iter().chain(tracked)
    }

    /// The conditions of the packets that belong to the exit.
    fn sealed(&self, version: Version) -> impl Iterator<Item = Rule> {
        let all = self.in_use.iter().filter(move |it| Version::of(it.addr()) == version);
        let all = all.map(move |&to| match to.prefix_len() {
            0 => Rule::new().version(version),
            _ => Rule::new().version(version).in_prefix(Field::Daddr(version), to),
        });
        all.chain(self.selected.iter().filter(move |it| it.0 == version).map(|it| it.1.clone()))
    }
}
