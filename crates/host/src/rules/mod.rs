//! Our policy rules. Nearly all stand last before the main table's own, and so only decide what would otherwise take the
//! default route.
//!
//! Some lead what comes out of the overlay to the [fence](super::fence), and some lead to an [exit](to_exit). The others stand in for an operator's rule that looks
//! in `table`, in case it is deleted. That rule itself is never put back, as deleting it is how a host goes back to
//! another daemon's routes.
//!
//! The rest stand [just before that rule](early), or [before an operator's rule for an IPv6 source](sources).
//! On an exit's client a [gate] leads to a copy of them all.
//!
//! [`plan`] decides which rules there should be. This file reads the kernel's, and replaces them.

mod barriers;
mod early;
mod gate;
mod intent;
mod message;
mod named;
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

pub use self::barriers::Barrier;
use self::early::Early;
pub use self::gate::REALM;
pub use self::intent::Intent;
use self::message::{Found, GATED, PRIORITY, Rule, dump, write};
pub use self::message::{Marks, REFUSED_REALM};
pub use self::named::VXLAN_PORTS;
pub use self::selectors::Selector;
pub use self::sources::cover;
use super::backoff::Backoff;
use super::mirror::LOCAL_TABLE;
use super::netlink::Netlink;
use super::nftables::Version;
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
    /// There is a rule that is neither ours nor the kernel's.
    has_others: bool,
    /// A rule that is not ours looks at the source.
    by_source: bool,
    /// One looks at the user, the interface or the ports, which a kernel may forget when nftables has a packet routed again.
    by_socket: bool,
    /// What the rules that are not ours ask of a mark.
    marks: BTreeSet<Marks>,
    selectors: Vec<Selector>,
}

/// All our rules of one IP version, and those that are to take their place.
pub struct Replacement {
    family: AddressFamily,
    ours: Vec<Rule>,
    wanted: Vec<Rule>,
}

impl Replacement {
    /// A gate that is right is left alone. A new one would hide that another program has deleted it meanwhile.
    fn new(family: AddressFamily, mut ours: Vec<Rule>, mut wanted: Vec<Rule>, found: &[Found]) -> Self {
        let gates =
            |rules: &[Rule]| Vec::from_iter(rules.iter().filter(|it| is_gate(it)).map(|it| it.priority));
        let place = gates(&wanted);
        let at_gate = found.iter().filter(|it| place == [it.rule.priority]);
        let mut behind = at_gate.skip_while(|it| !it.ours);
        if gates(&ours) == place
            && behind.next().is_some_and(|it| is_gate(&it.rule))
            && behind.all(|it| it.ours)
        {
            [&mut ours, &mut wanted].into_iter().for_each(|rules| rules.retain(|it| !is_gate(it)));
        }
        Self { family, ours, wanted }
    }

    pub fn moves_gate_of(&self, route: IpNet) -> bool {
        let has_gate = |rules: &[Rule]| rules.iter().any(is_gate);
        self.family == crate::netlink::family(route) && has_gate(&self.ours) && has_gate(&self.wanted)
    }
}

fn is_gate(rule: &Rule) -> bool {
    rule.jump == Some(GATED)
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
    /// nftables marks the calls that the rules take for answers.
    pub has_marks: bool,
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
        let everything = [IpNet::V4(Default::default()), IpNet::V6(Default::default())];
        if config.table == MAIN_TABLE {
            return everything.into();
        }
        let families = self.families.iter().zip(everything);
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

    /// Whether an IPv4 packet that is routed again surely takes the same route.
    pub fn can_route_again(&self) -> bool {
        let [ipv4, _] = &self.families;
        // The seal's mark must not lead it into a rule of the operator's before the gate.
        let meets = |it: &Marks, mark: u32| (mark ^ it.value) & it.mask & Marks::MASK == 0;
        !ipv4.by_socket && ipv4.marks.iter().all(|it| meets(it, Marks::GATE_PROBE.value) == meets(it, 0))
    }

    /// Whether an IPv6 call that is routed again surely takes the exit, unless it has a route of its own.
    pub fn can_route_ipv6_again(&self) -> bool {
        let [_, ipv6] = &self.families;
        !ipv6.has_others && self.intent.outer.iter().all(|it| it.remote.is_ipv4())
    }

    /// What the next boot is to have as [`Self::awaited`].
    pub fn to_await(&self) -> [Option<u32>; 2] {
        [0, 1].map(|version| {
            self.priorities[version].filter(|&it| it < LOWEST_AUTOMATIC || !self.has_rival[version])
        })
    }

    pub fn selectors(&self) -> impl Iterator<Item = &Selector> {
        self.families.iter().flat_map(|it| &it.selectors)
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
        let mut found = [dump(netlink, FAMILIES[0])?, dump(netlink, FAMILIES[1])?];
        for ((family, state), found) in FAMILIES.into_iter().zip(&mut self.families).zip(&found) {
            state.follow(family, config.table, found);
        }
        self.intent.named.spares_any_port = self.has_marks && self.can_route_ipv6_again();
        // The last run's stay until the seal has been worked out.
        if !std::mem::replace(&mut self.has_read, true) {
            self.intent.barriers = found.iter().flat_map(|it| Barrier::read(it)).collect();
            self.intent.notes_refusals =
                found[0].iter().any(|it| it.is(&Rule::noting_refusals(MAIN_TABLE).local()));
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
                changes.push(Replacement::new(family, ours, wanted, found));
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

    /// Returns false if another program has deleted the gate since [`Self::plan`].
    pub fn apply(&mut self, netlink: &mut Netlink, changes: Vec<Replacement>) -> io::Result<bool> {
        let mut had_gate = true;
        for Replacement { family, mut ours, mut wanted } in changes {
            // A gate must never lead to half a copy.
            for rules in [&mut ours, &mut wanted] {
                rules.sort_by_key(|it| it.priority < Some(GATED));
            }
            // The new ones go behind the old, which then go from the last to the first. So at each moment a packet is
            // treated as by all the old or all the new. A deletion takes the first rule that has all that it names, so
            // no rule may stand behind one that only adds a condition to it.
            let failure =
                netlink.change_all(wanted.iter().map(|rule| Message::NewRule(write(family, rule))))?;
            for run in ours.chunk_by(|a, b| is_gate(a) == is_gate(b)).rev() {
                let missing =
                    netlink.change_all(run.iter().rev().map(|rule| Message::DelRule(write(family, rule))))?;
                had_gate &= missing.is_none() || !is_gate(&run[0]);
            }
            let failure = failure.filter(|error| {
                family == AddressFamily::Inet || error.raw_os_error() != Some(libc::EAFNOSUPPORT)
            });
            if let Some(error) = failure.filter(|_| !std::mem::replace(&mut self.failing, true)) {
                tracing::error!("overlay traffic may take the default route: cannot add a rule: {error}");
            }
        }
        Ok(had_gate)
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
        self.selectors = selectors::read(version, table, found);
        self.has_others =
            found.iter().any(|it| !it.ours && ![0, PRIORITY + 1, PRIORITY + 2].contains(&it.priority));
        self.by_source = theirs().any(|it| it.from.is_some());
        self.by_socket = theirs().any(|it| {
            !it.more.is_empty() || it.source_ports.or(it.destination_ports).is_some() || it.protocol.is_some()
        });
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

/// Whether the kernel's rules lead a socket that has no source to the exit's own table.
/// `are_inherited` says that an earlier run wrote them.
pub fn lead_to_exit(netlink: &mut Netlink, version: Version, are_inherited: bool) -> io::Result<bool> {
    Ok(gate::holds(&dump(netlink, version.pick(FAMILIES[0], FAMILIES[1]))?, are_inherited))
}

/// What the host's rules may do with what comes out of the overlay.
#[derive(Default)]
pub struct Lookups {
    pub tables: BTreeSet<u32>,
    /// The sources and the marks that they ask for.
    pub sources: BTreeSet<IpNet>,
    pub marks: BTreeSet<Marks>,
}

/// `is_own` tells the host's addresses. A rule for one of those is for none of the overlay's packets.
pub fn lookups(
    netlink: &mut Netlink,
    config: &Config,
    is_own: impl Fn(IpNet) -> bool,
) -> io::Result<Lookups> {
    let mut all = Lookups { tables: [MAIN_TABLE].into(), ..Lookups::default() };
    for family in FAMILIES {
        for Found { rule, .. } in dump(netlink, family)?.into_iter().filter(|it| !it.ours) {
            if rule.is_inverted
                || rule.from_device.is_none_or(|it| it == config.device) && !rule.from.is_some_and(&is_own)
            {
                let is_lookup = rule.longer_than.is_none() && ![0, LOCAL_TABLE].contains(&rule.table);
                let is_for_all = rule.is_inverted || rule.to.is_none_or(is_default);
                all.tables.extend(Some(rule.table).filter(|_| is_lookup && is_for_all));
                all.sources.extend(rule.from);
                all.marks.extend(Some(rule.marks).filter(|it| it.value != 0));
            }
        }
    }
    Ok(all)
}
