//! Our policy rules. Nearly all stand last before the main table's own, and so only decide what would otherwise take the
//! default route.
//!
//! Some lead what comes out of the overlay to the [`fence`], and some lead to an [`exit`]. The others stand in for an operator's rule that looks
//! in `table`, in case it is deleted. That rule itself is never put back, as deleting it is how a host goes back to
//! another daemon's routes.
//!
//! The rest stand [just before that rule](early).

mod early;
mod message;
mod to_exit;

use std::collections::BTreeSet;
use std::io;
use std::net::IpAddr;

use ipnet::IpNet;
use neap_config::{Config, MAIN_TABLE};
use neap_core::{Span, Time};
use neap_packet::is_default;
use netlink_packet_route::{AddressFamily, IpProtocol, RouteNetlinkMessage as Message};

use self::early::Early;
use self::message::{Found, Marks, PRIORITY, Rule, dump, write};
use super::exit::Exit;
use super::mirror::LOCAL_TABLE;
use super::netlink::{self, Netlink};
use super::route_message::FAMILIES;
use super::{backing, bypass, fence};

pub const GROUPS: i32 = libc::RTMGRP_IPV4_RULE | 1 << (libc::RTNLGRP_IPV6_RULE - 1);
/// A script that deletes rules until none is left must come to an end.
const MEND_EVERY: Span = Span::millis(200);
const MAX_STAND_INS: usize = 256;

#[derive(Default)]
struct Family {
    /// The destinations of the operator's rules for `table`, present and past. `None` is all.
    stand_ins: BTreeSet<Option<IpNet>>,
    /// Whether an operator's rule looks in `table`, once one has.
    consulted: Option<bool>,
    /// How many rules of ours there should be.
    installed: usize,
    /// A rule, ours or not, looks at the source.
    by_source: bool,
    /// A rule that is not ours looks at the mark.
    by_mark: bool,
    /// Some calls take the [`bypass`].
    has_bypass: bool,
}

/// All our rules of one IP version, and those that are to take their place.
pub struct Replacement {
    family: AddressFamily,
    ours: Vec<Rule>,
    wanted: Vec<Rule>,
}

#[derive(Default)]
pub struct Rules {
    families: [Family; 2],
    /// The interfaces whose packets first look in a table of [`super::surroundings`], each with that table.
    pub to_routers: Vec<(String, u32)>,
    /// The tables that packets from a peer's interface try before `table`.
    pub passage_tables: BTreeSet<u32>,
    /// The routes there that lie around prefixes of the overlay and lead to no peer, the longest first.
    pub wide: Vec<IpNet>,
    /// The networks that this node has lost its way to.
    lost: Vec<IpNet>,
    /// The host's IPv6 addresses outside the overlay, while some calls take the [`bypass`].
    outside: Vec<IpAddr>,
    /// The fence's tables.
    fenced: BTreeSet<u32>,
    stale: bool,
    next_mend: Time,
    failing: bool,
}

impl Rules {
    pub fn invalidate(&mut self) {
        self.stale = true;
    }

    pub fn due(&self) -> Time {
        if self.stale { self.next_mend } else { Time::NEVER }
    }

    /// Says whether that is a change.
    pub fn set_lost(&mut self, config: &Config, suspended: &[IpNet]) -> bool {
        let is_network = |it: &&IpNet| !is_default(**it) && it.prefix_len() < it.max_prefix_len();
        let networks = suspended.iter().filter(is_network).filter(|_| config.table != MAIN_TABLE);
        let lost: Vec<_> = networks.take(MAX_STAND_INS).copied().collect();
        std::mem::replace(&mut self.lost, lost) != self.lost
    }

    pub fn set_bypassed(&mut self, addresses: &BTreeSet<IpAddr>) {
        for (family, state) in FAMILIES.into_iter().zip(&mut self.families) {
            state.has_bypass = addresses.iter().any(|&it| netlink::family(it.into()) == family);
        }
        self.invalidate();
    }

    /// Takes the host's addresses that it does not announce, and so cannot send from in the overlay.
    pub fn set_outside(&mut self, addresses: impl Iterator<Item = IpAddr>) {
        let outside: Vec<_> = addresses.filter(IpAddr::is_ipv6).take(MAX_STAND_INS).collect();
        self.stale |= std::mem::replace(&mut self.outside, outside) != self.outside;
    }

    /// The destinations for which the host looks in the configured table, or has done so.
    pub fn in_use(&self, config: &Config) -> BTreeSet<IpNet> {
        let everything = [IpNet::V4(Default::default()), IpNet::V6(Default::default())];
        if config.table == MAIN_TABLE {
            return everything.into();
        }
        let families = self.families.iter().zip(everything);
        families.flat_map(|(family, all)| family.stand_ins.iter().map(move |to| to.unwrap_or(all))).collect()
    }

    pub fn fenced(&self) -> &BTreeSet<u32> {
        &self.fenced
    }

    /// Such a rule needs [`super::labels`].
    pub fn has_ipv6_source_rule(&self) -> bool {
        let [_, ipv6] = &self.families;
        ipv6.by_source
    }

    pub fn has_foreign_ipv4_mark_rule(&self) -> bool {
        let [ipv4, _] = &self.families;
        ipv4.by_mark
    }

    /// Whether a rule looks in the configured table, and none of a family has been lost.
    pub fn consult_table(&self) -> bool {
        self.families.iter().filter_map(|family| family.consulted).min() == Some(true)
    }

    /// Reads the rules, and finds out what must change. Those for these tables of the fence are among them.
    pub fn plan(
        &mut self,
        now: Time,
        netlink: &mut Netlink,
        config: &Config,
        fenced: BTreeSet<u32>,
        exit: &Exit,
    ) -> io::Result<Vec<Replacement>> {
        (self.stale, self.fenced) = (false, fenced);
        let mut changes = Vec::new();
        self.passage_tables.clear();
        for (family, state) in FAMILIES.into_iter().zip(&mut self.families) {
            let found = dump(netlink, family)?;
            if config.table != MAIN_TABLE {
                state.follow(family, config.table, &found);
            }
            let answering = Early::find_for_answers(config, &found).filter(|_| exit.serves(family));
            let mut wanted = answering.map_or_else(Vec::new, |early| early.answers(family));
            let of_family = |it: &IpNet| netlink::family(*it) == family;
            let mut bypass =
                if state.has_bypass { to_bypass(config, family, &self.outside) } else { Vec::new() };
            if let Some(early) = Early::find(config, &found) {
                wanted.extend(bypass.drain(..).map(|rule| early.place(rule)));
                let jumps = if exit.serves(family) { early.jumps(exit, family) } else { Vec::new() };
                let lost = self.lost.iter().copied().filter(of_family).map(|to| Rule::within(MAIN_TABLE, to));
                let passages = early.passages(family, self.wide.iter().copied().filter(of_family));
                wanted.extend(jumps.into_iter().chain(lost).chain(passages).map(|rule| early.place(rule)));
                self.passage_tables.extend(early.tables());
            }
            wanted.sort_by_key(|rule| rule.priority);
            wanted.extend(bypass);
            let from = |(name, table)| Rule { from_device: Some(name), ..Rule::lookup(table) };
            wanted.extend(self.to_routers.iter().cloned().map(from));
            wanted.extend(self.fenced.get(&fence::DIVERSIONS).copied().map(Rule::lookup));
            wanted.extend(state.wanted(family, config, &self.fenced, exit));
            let theirs = || found.iter().filter(|it| !it.ours);
            state.by_source = theirs().map(|it| &it.rule).chain(&wanted).any(|rule| rule.from.is_some());
            state.by_mark = theirs().any(|it| it.by_mark);
            let ours: Vec<_> = found.iter().filter(|it| it.ours).map(|it| &it.rule).collect();
            if ours.len() < std::mem::replace(&mut state.installed, wanted.len()) {
                self.next_mend = now + MEND_EVERY;
            }
            let early = found.iter().filter(|it| it.ours && it.priority != PRIORITY);
            let last = found.iter().filter(|it| it.priority == PRIORITY).skip_while(|it| !it.ours);
            if !early.chain(last).map(|it| it.ours.then_some(&it.rule)).eq(wanted.iter().map(Some)) {
                changes.push(Replacement { family, ours: ours.into_iter().cloned().collect(), wanted });
            }
        }
        Ok(changes)
    }

    pub fn apply(&mut self, netlink: &mut Netlink, changes: Vec<Replacement>) -> io::Result<()> {
        for Replacement { family, ours, wanted } in changes {
            // The new ones go behind the old, which then go from the last to the first. So at each moment a packet is
            // treated as by all the old or all the new. A deletion takes the first rule that has all that it names, so
            // no rule may stand behind one that only adds a condition to it.
            let failure =
                netlink.change_all(wanted.iter().map(|rule| Message::NewRule(write(family, rule))))?;
            netlink.change_all(ours.iter().rev().map(|rule| Message::DelRule(write(family, rule))))?;
            let failure = failure.filter(|error| {
                family == AddressFamily::Inet || error.raw_os_error() != Some(libc::EAFNOSUPPORT)
            });
            if let Some(error) = failure.filter(|_| !std::mem::replace(&mut self.failing, true)) {
                tracing::error!("overlay traffic may take the default route: cannot add a rule: {error}");
            }
        }
        Ok(())
    }
}

impl Family {
    fn follow(&mut self, family: AddressFamily, table: u32, found: &[Found]) {
        let looking = || found.iter().filter(|it| it.rule.table == table);
        let plain = looking()
            .filter(
                |it| if it.ours { it.priority == PRIORITY } else { it.priority <= PRIORITY && !it.selective },
            )
            .map(|it| it.rule.to);
        self.stand_ins.extend(plain.take(MAX_STAND_INS - self.stand_ins.len()));
        let consulted = looking().any(|it| !it.ours);
        if !consulted && self.consulted == Some(true) {
            let version = if family == AddressFamily::Inet { 4 } else { 6 };
            let outcome = match self.stand_ins.is_empty() {
                true => "overlay traffic now follows the host's other routes",
                false => "overlay traffic now follows the host's other routes, but for its default route",
            };
            tracing::warn!(
                "the rule that looked in table {table} is gone, and {outcome}; `ip -{version} rule add lookup {table}` puts it back"
            );
        }
        if consulted || self.consulted.is_some() || !self.stand_ins.is_empty() {
            self.consulted = Some(consulted);
        }
    }

    fn wanted(
        &self,
        family: AddressFamily,
        config: &Config,
        fenced: &BTreeSet<u32>,
        exit: &Exit,
    ) -> Vec<Rule> {
        let specific = |table| Rule::specific(table, family);
        let has_exit = exit.serves(family) && config.table == MAIN_TABLE;
        let mut rules = if has_exit { to_exit::to_sieves(exit, family) } else { Vec::new() };
        let backing = fenced.get(&backing::TABLE).copied().map(Rule::lookup);
        let is_for_all = has_exit || !self.stand_ins.is_empty() || backing.is_some();
        rules.extend(is_for_all.then(|| specific(MAIN_TABLE)));
        rules.extend(backing);
        if fenced.contains(&backing::PEERS) {
            rules.extend(to_peers(config, family));
        }
        if fenced.contains(&fence::TABLE) {
            let listed = config.announce_table.filter(|&table| table != MAIN_TABLE);
            let tables = (!is_for_all).then_some(MAIN_TABLE).into_iter().chain(listed).map(specific);
            let inbound = tables.chain([Rule::lookup(fence::TABLE)]);
            rules.extend(inbound.map(|rule| Rule { from_device: Some(config.device.clone()), ..rule }));
        }
        if exit.serves(family) && self.stand_ins.contains(&None) {
            rules.extend(to_exit::answers(config, family));
            rules.extend(to_exit::calls(config, exit, family).map(|rule| Rule { table: MAIN_TABLE, ..rule }));
        }
        rules.extend(self.stand_ins.iter().map(|&to| match to {
            None if exit.serves(family) => Rule { marks: Marks::Others, ..Rule::lookup(config.table) },
            _ if exit.serves(family) => Rule { to, ..Rule::lookup(config.table) },
            _ => Rule { to, ..specific(config.table) },
        }));
        if has_exit {
            rules.extend(to_exit::to_exit(exit, family));
        }
        rules
    }
}

/// A reverse-path filter's lookup for the peer's answer has no mark. For IPv4 it has the ports. The kernel reads those only if a
/// rule that is not for `lo` asks for a protocol, and it takes no range that has 65535. For IPv6 it is known only by its source.
fn to_bypass(config: &Config, family: AddressFamily, outside: &[IpAddr]) -> Vec<Rule> {
    let (port, udp) =
        (config.encryption.port, Rule { protocol: Some(IpProtocol::Udp), ..Rule::lookup(bypass::TABLE) });
    let answer = Rule { from_device: Some("lo".into()), ..udp.clone() };
    let mut rules = vec![Rule { marks: Marks::Tunnels, ..udp }];
    if family == AddressFamily::Inet6 {
        rules.extend(outside.iter().map(|&from| Rule { from: Some(from), ..answer.clone() }));
    } else if port < u16::MAX {
        rules.push(Rule { source_ports: Some((port, port)), ..answer });
    }
    rules
}

/// These are for the host's own traffic, but for its tunnels' and for a reverse-path filter's lookups for those. Such a
/// lookup has no mark. It has no protocol or no ports either, or for IPv4 the tunnels' port.
fn to_peers(config: &Config, family: AddressFamily) -> Vec<Rule> {
    let own = Rule { from_device: Some("lo".into()), marks: Marks::None, ..Rule::lookup(backing::PEERS) };
    if family == AddressFamily::Inet6 {
        return vec![Rule { destination_ports: to_exit::ANY_PORT, ..own }];
    }
    let of = |protocol| Rule { protocol: Some(protocol), ..own.clone() };
    let port = config.encryption.port;
    let others = [(1, port.saturating_sub(1)), (port.saturating_add(1), u16::MAX - 1)];
    let others = others.into_iter().filter(|(first, last)| first <= last);
    let udp = others.map(|ports| Rule { source_ports: Some(ports), ..of(IpProtocol::Udp) });
    [IpProtocol::Tcp, IpProtocol::Icmp].map(of).into_iter().chain(udp).collect()
}

/// The tables in which the host may look for what comes out of the overlay.
pub fn tables(netlink: &mut Netlink, config: &Config) -> io::Result<BTreeSet<u32>> {
    let mut tables = BTreeSet::from([MAIN_TABLE]);
    for family in FAMILIES {
        let applies = |it: &Found| {
            let Rule { table, ref from_device, to, longer_than, .. } = it.rule;
            let is_lookup =
                !it.ours && longer_than.is_none() && to.is_none() && table != 0 && table != LOCAL_TABLE;
            // A rule for one source is how a host sends from one of its own addresses.
            is_lookup && !it.single_source && from_device.as_ref().is_none_or(|it| *it == config.device)
        };
        tables.extend(dump(netlink, family)?.into_iter().filter(applies).map(|it| it.rule.table));
    }
    Ok(tables)
}
