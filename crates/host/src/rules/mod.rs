//! Our policy rules. Nearly all stand last before the main table's own, and so only decide what would otherwise take the
//! default route.
//!
//! Some lead what comes out of the overlay to the [fence](super::fence), and some lead to an [exit](to_exit). The others stand in for an operator's rule that looks
//! in `table`, in case it is deleted. That rule itself is never put back, as deleting it is how a host goes back to
//! another daemon's routes.
//!
//! The rest stand [just before that rule](early), or [before an operator's rule for an IPv6 source](sources).
//!
//! [`plan`] decides which rules there should be. This file reads the kernel's, and replaces them.

mod early;
mod intent;
mod message;
mod plan;
mod selectors;
mod sources;
#[cfg(test)]
mod tests;
mod to_exit;

use std::collections::BTreeSet;
use std::io;

use ipnet::IpNet;
use neap_config::{Config, MAIN_TABLE};
use neap_core::Time;
use neap_packet::is_default;
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};

use self::early::Early;
pub use self::intent::Intent;
pub use self::message::{DHCP_PORTS, Marks, foreign_table, has_our_protocol, list};
use self::message::{Found, LATE, PRIORITY, Rule, dump, write};
pub use self::sources::cover;
use super::backoff::Backoff;
use super::mirror::LOCAL_TABLE;
use super::netlink::Netlink;
use super::nftables::{self, Version};
use super::prefix::EVERYTHING;
use super::route_message::FAMILIES;

pub const GROUPS: i32 = libc::RTMGRP_IPV4_RULE | 1 << (libc::RTNLGRP_IPV6_RULE - 1);
/// A rule from here on was probably added without a priority. The kernel would put it before any of ours again.
const LOWEST_AUTOMATIC: u32 = 32_700;
const MAX_STAND_INS: usize = 256;

#[derive(Default)]
struct Family {
    /// The destinations of the operator's rules for `table`, present and past. `None` is all.
    stand_ins: BTreeSet<Option<IpNet>>,
    /// Whether an operator's rule looks in `table`, once one has.
    consulted: Option<bool>,
    /// How many rules of ours there should be.
    installed: usize,
    /// A rule that is not ours looks at the source.
    by_source: bool,
    /// What the rules that are not ours ask of a mark.
    marks: BTreeSet<Marks>,
    /// See [`selectors`].
    selected: Vec<nftables::Rule>,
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
    pub intent: Intent,
    /// The tables that packets from a peer's interface try before `table`.
    pub passage_tables: BTreeSet<u32>,
    /// The priority of the operator's first rule for `table` in each IP version, and at a boot the one that it will have.
    priorities: [Option<u32>; 2],
    pub awaited: [Option<u32>; 2],
    /// The destinations that the awaited rules are for.
    pub awaited_for: BTreeSet<IpNet>,
    /// Another rule without a fixed priority may lead to a default route, and would take what a hole in `table` lets by.
    has_rival: [bool; 2],
    has_read: bool,
    stale: bool,
    next_mend: Time,
    backoff: Backoff,
    failing: bool,
}

impl Rules {
    pub fn invalidate(&mut self) {
        self.stale = true;
    }

    pub fn due(&self) -> Time {
        if self.stale { self.next_mend } else { Time::NEVER }
    }

    pub fn end_rest(&mut self) {
        self.next_mend = Time(0);
    }

    /// Says whether that is a change.
    pub fn set_lost(&mut self, config: &Config, suspended: &[IpNet]) -> bool {
        let is_network = |it: &&IpNet| !is_default(**it) && it.prefix_len() < it.max_prefix_len();
        let networks = suspended.iter().filter(is_network).filter(|_| config.table != MAIN_TABLE);
        let lost: Vec<_> = networks.take(MAX_STAND_INS).copied().collect();
        std::mem::replace(&mut self.intent.lost, lost) != self.intent.lost
    }

    /// The destinations for which the host looks in the configured table, or has done so.
    pub fn in_use(&self, config: &Config) -> BTreeSet<IpNet> {
        if config.table == MAIN_TABLE {
            return EVERYTHING.into();
        }
        let families = self.families.iter().zip(EVERYTHING);
        families.flat_map(|(family, all)| family.stand_ins.iter().map(move |to| to.unwrap_or(all))).collect()
    }

    pub fn needs_cover(&self) -> bool {
        let [_, ipv6] = &self.families;
        ipv6.by_source || ipv6.consulted == Some(true) && self.intent.exit.serves(AddressFamily::Inet6)
    }

    /// What other programs' rules ask of a mark, for IPv4 and for IPv6.
    pub fn foreign_marks(&self) -> [BTreeSet<Marks>; 2] {
        self.families.each_ref().map(|it| it.marks.clone())
    }

    /// What the next boot is to have as [`Self::awaited`].
    pub fn to_await(&self) -> [Option<u32>; 2] {
        [0, 1].map(|version| {
            self.priorities[version].filter(|&it| it < LOWEST_AUTOMATIC || !self.has_rival[version])
        })
    }

    /// The conditions of the packets that the operator's rules select for `table`.
    pub fn selected(&self) -> impl Iterator<Item = (Version, nftables::Rule)> {
        let families = Version::BOTH.into_iter().zip(&self.families);
        families.flat_map(|(version, it)| it.selected.iter().map(move |rule| (version, rule.clone())))
    }

    /// Whether a rule looks in the configured table, and none of a family has been lost.
    pub fn consult_table(&self) -> bool {
        self.families.iter().filter_map(|family| family.consulted).min() == Some(true)
    }

    /// Reads the rules, and finds out what must change. `guards` are the overlay's prefixes.
    pub fn plan(
        &mut self,
        now: Time,
        netlink: &mut Netlink,
        config: &Config,
        guards: impl Iterator<Item = IpNet>,
    ) -> io::Result<Vec<Replacement>> {
        self.stale = false;
        let mut found = dump(netlink)?;
        for ((family, state), found) in FAMILIES.into_iter().zip(&mut self.families).zip(&found) {
            state.follow(family, config.table, found);
        }
        // The last run's stay until the seal has been worked out.
        if !std::mem::replace(&mut self.has_read, true) {
            let barriers =
                found.iter().flatten().filter(|it| it.is(&Rule { to: it.rule.to, ..Rule::refuse() }));
            self.intent.barriers = barriers.filter_map(|it| it.rule.to).collect();
        }
        self.priorities = found.each_ref().map(|it| Some(Early::find(config, it)?.operators_priority()));
        self.has_rival = found.each_ref().map(|all| {
            let mut theirs =
                all.iter().filter(|it| !it.ours && (LOWEST_AUTOMATIC..=PRIORITY).contains(&it.priority));
            theirs.any(|it| {
                it.rule.table != config.table && it.rule.action.is_none() && it.rule.longer_than.is_none()
            })
        });
        let is_ahead = |route: &IpNet| {
            let version = usize::from(route.addr().is_ipv6());
            config.table != MAIN_TABLE
                && self.priorities[version].is_none()
                && self.awaited[version] >= Some(LOWEST_AUTOMATIC)
                && self.awaited_for.iter().any(|it| it.contains(route))
        };
        self.intent.ahead = self.intent.exit.routes().filter(is_ahead).collect();
        self.add_awaited(config, &mut found);
        self.intent.cover = if self.needs_cover() { cover(guards) } else { Vec::new() };
        let early = found.iter().filter_map(|found| Early::find(config, found));
        self.passage_tables = early.flat_map(|it| it.tables()).collect();
        let mut changes = Vec::new();
        for ((family, state), found) in FAMILIES.into_iter().zip(&mut self.families).zip(&found) {
            let wanted = self.intent.rules(family, config, &state.stand_ins, found);
            let ours: Vec<_> = found.iter().filter(|it| it.ours).map(|it| it.rule.clone()).collect();
            if ours.len() < std::mem::replace(&mut state.installed, wanted.len()) {
                self.next_mend = self.backoff.repair_at(now);
            }
            if !are_in_place(&wanted, found) {
                changes.push(Replacement { family, ours, wanted });
            }
        }
        Ok(changes)
    }

    /// A network manager adds the operator's rule after `neap guard`, and the answers to SSH must already pass it by then.
    fn add_awaited(&self, config: &Config, found: &mut [Vec<Found>; 2]) {
        for (version, found) in found.iter_mut().enumerate() {
            if let Some(priority) = self.awaited[version].filter(|&it| it < LOWEST_AUTOMATIC)
                && self.priorities[version].is_none()
                && self.intent.exit.serves(FAMILIES[version])
            {
                let rule = Found { rule: Rule::lookup(config.table).at(priority), priority, ours: false };
                found.insert(found.partition_point(|it| it.priority <= priority), rule);
            }
        }
    }

    pub fn apply(&mut self, netlink: &mut Netlink, changes: Vec<Replacement>) -> io::Result<()> {
        for Replacement { family, mut ours, mut wanted } in changes {
            // The rules that a jump leads to are made first and deleted last.
            for rules in [&mut ours, &mut wanted] {
                rules.sort_by_key(|it| it.priority < Some(LATE));
            }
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

/// Whether our rules are these, and no other program's stands behind those at [`PRIORITY`].
fn are_in_place(wanted: &[Rule], found: &[Found]) -> bool {
    let elsewhere = found.iter().filter(|it| it.ours && it.priority != PRIORITY);
    let last = found.iter().filter(|it| it.priority == PRIORITY).skip_while(|it| !it.ours);
    let found: Vec<_> = elsewhere.chain(last).collect();
    found.len() == wanted.len() && found.iter().zip(wanted).all(|(found, wanted)| found.is(wanted))
}

impl Family {
    fn follow(&mut self, family: AddressFamily, table: u32, found: &[Found]) {
        let theirs = || found.iter().filter(|it| !it.ours).map(|it| &it.rule);
        let version = if family == AddressFamily::Inet { Version::V4 } else { Version::V6 };
        self.selected = selectors::read(version, table, found);
        self.by_source = theirs().any(|it| it.from.is_some());
        self.marks = theirs().map(|it| it.marks).filter(|it| it.mask != 0).collect();
        if table == MAIN_TABLE {
            return;
        }
        let looking = || found.iter().filter(|it| it.rule.table == table);
        let plain = looking()
            .filter(|it| {
                if it.ours {
                    it.priority == PRIORITY
                } else {
                    it.priority <= PRIORITY && !it.rule.is_selective()
                }
            })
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
}

/// The priority and the table of each rule of the host's that is tried before an exit, and is not for our marks.
pub fn rivals(netlink: &mut Netlink, family: AddressFamily, config: &Config) -> io::Result<Vec<(u32, u32)>> {
    let [ipv4, ipv6] = dump(netlink)?;
    let found = if family == AddressFamily::Inet { ipv4 } else { ipv6 };
    let exit = match config.table {
        MAIN_TABLE => Some(PRIORITY),
        _ => Early::find(config, &found).map(|it| it.operators_priority()),
    };
    let is_rival = |Found { rule, priority, ours }: &Found| {
        let is_marked = rule.marks.value & Marks::DIRECT.mask == Marks::DIRECT.value;
        !ours && Some(*priority) <= exit && rule.longer_than.is_none() && !is_marked
    };
    let lookups = found.into_iter().filter(is_rival).map(|it| (it.priority, it.rule.table));
    Ok(lookups
        .filter(|it| ![0, LOCAL_TABLE].contains(&it.1) && (it.1 == MAIN_TABLE || it.1 != config.table))
        .collect())
}

/// Whether the rules are those of an exit's client of release 0.4.1, which alone has such priorities.
pub fn has_gate(netlink: &mut Netlink) -> bool {
    dump(netlink).iter().flatten().flatten().any(|it| it.ours && it.priority == 2_140_000_000)
}

/// The tables in which the host's rules may look for a way to the Internet for what comes out of the overlay. `is_own` tells
/// the host's addresses, as a rule for one of those is for none of the overlay's packets.
pub fn lookups(
    netlink: &mut Netlink,
    config: &Config,
    is_own: impl Fn(IpNet) -> bool,
) -> io::Result<BTreeSet<u32>> {
    let mut tables = BTreeSet::from([MAIN_TABLE]);
    for Found { rule, .. } in dump(netlink)?.into_iter().flatten().filter(|it| !it.ours) {
        let is_for_overlay =
            rule.from_device.is_none_or(|it| it == config.device) && !rule.from.is_some_and(&is_own);
        let is_lookup = rule.longer_than.is_none() && ![0, LOCAL_TABLE].contains(&rule.table);
        if is_lookup && (rule.is_inverted || is_for_overlay && rule.to.is_none_or(is_default)) {
            tables.insert(rule.table);
        }
    }
    Ok(tables)
}
