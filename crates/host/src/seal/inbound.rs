//! The seal for what comes out of the overlay, whatever the host's firewall has made of its destination.
//!
//! Such a packet may take any of the host's routes but a default route. It takes that only if it was sent to something
//! that this node announces through that route, or if it answers a caller from there whom the host has translated into the overlay.

use std::collections::BTreeSet;
use std::time::Duration;

use ipnet::IpNet;
use neap_packet::{PRIVATE, is_default};

use super::host_routes::MAX_ALL;
use super::new_lans;
use super::policy::{HostRoute, Overlay};
use super::table::{LOCAL, exemptions, known_ways, name};
use crate::memory::{OwnRoute, OwnWays};
use crate::nftables::{
    Chain, Field, Hook, ORIGINAL, REPLY, Rule, STATUS_DNAT, STATUS_EXPECTED, STATUS_SNAT, Set, Table, Version,
};
use crate::prefix::{EVERYTHING, without};

pub const STOP: &str = "inbound_stop";
const WAYS: &str = "inbound_ways";
const CALLERS: &str = "inbound_callers";
const ONCE_ROUTED: &str = "once_routed";
const HEARD: &str = "heard";
/// For how long after its last packet an untracked caller is answered, and how many may be at once.
const CALLERS_KEPT: (Duration, u32) = (Duration::from_secs(3600), 1 << 18);
const SCOPE: &str = "inbound_";
/// Before masquerading, so that only the packets that the host has made or wrapped have its own source.
const PRIORITY: i32 = libc::NF_IP_PRI_RAW - 10;
/// The conntrack labels of a connection that has entered the overlay from one of the host's own networks, and from behind
/// a default route.
const FROM_LAN: u8 = 80;
const FROM_AFAR: u8 = 81;

pub struct Inbound<'a> {
    pub device: &'a str,
    pub overlay: &'a Overlay,
    pub ways: &'a OwnWays,
    /// The default routes that this node announces.
    pub exits: BTreeSet<IpNet>,
    /// The host's own addresses.
    pub addresses: BTreeSet<IpNet>,
    pub routes: &'a [HostRoute<'a>],
    /// Those are all of the host's routes. Otherwise any next hop passes that is no default gateway.
    pub has_all_routes: bool,
    /// See [`add_routed`].
    pub once_routed: &'a [IpNet],
    /// That also has what earlier runs have seen.
    pub knows_history: bool,
    /// The interfaces that have had a default route in this run.
    pub once_uplinks: &'a BTreeSet<String>,
    /// Whether the rules may look at connections. Any use of that turns tracking on for the whole host.
    pub translates: bool,
    /// The destinations for which all of this host's traffic takes an exit.
    pub by_exit: &'a [IpNet],
    pub has_ipsec: bool,
}

/// Adds to the networks that the host has had a route to. Any other address has always been behind
/// a default route. Where not all routes are known, or they grow too many, no address is known to have been.
pub fn add_routed(once_routed: &mut Vec<IpNet>, routes: Option<impl Iterator<Item = IpNet>>) {
    let all = routes.map(|it| IpNet::aggregate(&it.chain(once_routed.iter().copied()).collect()));
    *once_routed = all.filter(|it| it.len() <= MAX_ALL).unwrap_or_else(|| EVERYTHING.into());
}

/// Whether an earlier run has kept such a list.
pub fn had_routed_networks() -> bool {
    crate::nftables::inherited_sets().contains(&set_name(ONCE_ROUTED, Version::V4))
}

/// The ranges that are reserved for documentation are private too, but stand for the Internet.
fn is_for_lans(range: &IpNet) -> bool {
    match range {
        IpNet::V4(it) => !it.addr().is_documentation(),
        IpNet::V6(it) => it.addr().is_unique_local(),
    }
}

fn set_name(set: &str, version: Version) -> String {
    name(&format!("{SCOPE}{set}"), version)
}

impl Inbound<'_> {
    pub fn table(&self) -> Table {
        let (ways, mut labels) = (self.all_ways(), Vec::new());
        let (mut entry, mut rules, mut sets, mut callers) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for version in Version::BOTH {
            known_ways(SCOPE, &ways, version, false, &mut rules, &mut sets);
            self.announced(version, &mut entry, &mut sets);
        }
        entry.push(Rule::new().goto(WAYS));
        rules.push(Rule::new().is(Field::FibSaddrType, LOCAL).accept());
        rules.extend(self.has_ipsec.then(|| Rule::new().is(Field::ForIpsec, 1_u8).accept()));
        for version in Version::BOTH {
            sets.push(Set::prefixes(
                &set_name(ONCE_ROUTED, version),
                version,
                self.once_routed.iter().copied(),
            ));
            sets.push(Set::prefixes(
                &set_name("private", version),
                version,
                PRIVATE.into_iter().filter(is_for_lans),
            ));
            rules.extend(self.rewritten_for_afar(version).into_iter().map(Rule::accept));
        }
        if self.translates {
            let answer = || Rule::new().is(Field::CtDirection, REPLY).unlabelled(FROM_LAN);
            let expected = || Rule::new().bits_not(Field::CtStatus, STATUS_EXPECTED, 0);
            // A published port's connection that is older than these rules has no label.
            rules.extend(
                [answer().labelled(FROM_AFAR), answer().bits_not(Field::CtStatus, STATUS_DNAT, 0)]
                    .map(Rule::accept),
            );
            for version in Version::BOTH {
                let routed = set_name(ONCE_ROUTED, version);
                // Nor has an older masqueraded connection, or one that a helper has expected, as for FTP.
                let older = self.knows_history.then(|| answer().bits_not(Field::CtStatus, STATUS_SNAT, 0));
                let helped = expected().unlabelled(FROM_LAN).bits_not(Field::CtStatus, STATUS_DNAT, 0);
                for rule in older.into_iter().chain([helped]) {
                    let outwards = rule.differs(Field::OifName, self.device).version(version);
                    rules.push(outwards.outside(&[Field::Daddr(version)], &routed).accept());
                }
            }
            let call = Rule::new().is(Field::OifName, self.device).differs(Field::Iif, 0_u32);
            for kind in [Rule::new().is(Field::CtDirection, ORIGINAL), expected()] {
                callers.push(call.clone().differs(Field::IifName, self.device).and(kind).goto(CALLERS));
            }
            labels.extend(
                self.sent_from_lan(&ways, &mut sets).into_iter().map(|it| it.label(FROM_LAN).accept()),
            );
            labels.push(Rule::new().label(FROM_AFAR));
        }
        // An exit's route is a default route too.
        let has_exit = |version| self.by_exit.iter().any(|it| Version::of(it.addr()) == version);
        for version in Version::BOTH.into_iter().filter(|&it| self.translates && has_exit(it)) {
            let overlay = set_name("overlay", version);
            sets.push(Set::prefixes(&overlay, version, self.overlay.prefixes()));
            let back = Rule::new().is(Field::OifName, self.device).version(version);
            rules.push(back.outside(&[Field::Daddr(version)], &overlay).goto(STOP));
        }
        exemptions(SCOPE, &ways, &mut rules, &mut sets);
        for version in Version::BOTH.into_iter().filter(|_| !self.has_all_routes) {
            let rule =
                Rule::new().outside(&[Field::OifName], &format!("{SCOPE}direct_uplinks")).version(version);
            rules.push(
                rule.outside(&[Field::NextHop(version), Field::OifName], &set_name("gateways", version))
                    .accept(),
            );
        }
        new_lans::pass_neighbours(SCOPE, &ways, &mut rules, &mut sets);
        rules.push(Rule::new().goto(STOP));
        let arrival = Rule::new().is(Field::IifName, self.device).goto("inbound");
        let chains = vec![
            Chain::base("seal_inbound", Hook::Postrouting, PRIORITY, callers.into_iter().chain([arrival])),
            self.hearing(&mut sets),
            Chain::new("inbound", entry),
            Chain::new(CALLERS, labels),
            Chain::new(WAYS, rules),
            Chain::new(STOP, [Rule::new().count().drop()]),
        ];
        Table { chains, sets }
    }

    /// The conditions of what may be an answer that the host has translated without tracking. Its destination has never had
    /// a route here, and so is no lost network, unless it is private or the past is unknown. Then it must have called.
    fn rewritten_for_afar(&self, version: Version) -> Vec<Rule> {
        let to = Field::Daddr(version);
        let afar = || Rule::new().version(version).outside(&[to], &set_name(ONCE_ROUTED, version));
        let public = self.knows_history.then(|| afar().outside(&[to], &set_name("private", version)));
        let untranslated = match self.translates {
            true => vec![
                Rule::new().without_connection(),
                Rule::new().bits(Field::CtStatus, STATUS_SNAT | STATUS_DNAT, 0),
            ],
            false => vec![Rule::new()],
        };
        let callers =
            public.into_iter().chain([afar().within(&[to, Field::OifName], &set_name(HEARD, version))]);
        callers.flat_map(|rule| untranslated.iter().map(move |it| rule.clone().and(it.clone()))).collect()
    }

    /// Notes such callers as they go from an uplink into the overlay.
    fn hearing(&self, sets: &mut Vec<Set>) -> Chain {
        let uplinks = format!("{SCOPE}uplinks");
        sets.push(Set::interfaces(&uplinks, self.ways.uplinks.iter().map(String::as_str)));
        let notes = Version::BOTH.map(|version| {
            let (from, heard) = (Field::Saddr(version), set_name(HEARD, version));
            sets.push(Set::recent(&heard, version, CALLERS_KEPT.0, CALLERS_KEPT.1));
            let mut call = Rule::new().is(Field::OifName, self.device).within(&[Field::IifName], &uplinks);
            call = call.version(version).outside(&[from], &set_name(ONCE_ROUTED, version));
            if self.knows_history {
                call = call.within(&[from], &set_name("private", version));
            }
            call.remember(&[from, Field::IifName], &heard)
        });
        Chain::base("inbound_hearing", Hook::Forward, i32::MAX - 1, notes)
    }

    /// The host's routes to any network, and its default gateways.
    fn all_ways(&self) -> OwnWays {
        let own = |it: &HostRoute| OwnRoute {
            network: it.prefix,
            interface: it.interface.into(),
            gateway: it.next_hop(),
        };
        let routes = self.routes.iter().filter(|it| !is_default(it.prefix)).map(own).collect();
        OwnWays { routes, ..self.ways.clone() }
    }

    /// Passes what is for the node's networks, as the rest of the seal judges that, and what was sent to it as an exit.
    fn announced(&self, version: Version, rules: &mut Vec<Rule>, sets: &mut Vec<Set>) {
        let Overlay { announced, via_default, .. } = self.overlay;
        let [networks, open] = ["networks", "open"].map(|it| set_name(it, version));
        let to = |set| Rule::new().version(version).within(&[Field::Daddr(version)], set).accept();
        sets.push(Set::prefixes(&networks, version, announced.iter().chain(via_default).copied()));
        rules.push(to(&networks));
        let closed = &(announced | &self.addresses) - via_default;
        let set = Set::prefixes(&open, version, without(&(&self.exits | via_default), &closed));
        if set.is_empty() {
            return;
        }
        sets.push(set);
        if self.translates {
            let rule = || Rule::new().version(version);
            rules.extend([ORIGINAL, REPLY].map(|direction| {
                rule()
                    .is(Field::CtDirection, direction)
                    .within(&[Field::CtDaddr(version, direction)], &open)
                    .accept()
            }));
            rules.push(rule().bits_not(Field::CtStatus, STATUS_SNAT | STATUS_DNAT, 0).goto(WAYS));
        }
        rules.push(to(&open));
    }

    /// The conditions of a packet whose sender is not behind a default route.
    ///
    /// A port without such a route leads to a LAN. But a sender that has never had a route is from afar all the same, if the port
    /// has lost its default route, or if it calls a published port from a public address.
    fn sent_from_lan(&self, ways: &OwnWays, sets: &mut Vec<Set>) -> Vec<Rule> {
        let [uplinks, once_uplinks] = ["uplinks", "once_uplinks"].map(|it| format!("{SCOPE}{it}"));
        sets.push(Set::interfaces(&once_uplinks, self.once_uplinks.iter().map(String::as_str)));
        let by_lan = || Rule::new().outside(&[Field::IifName], &once_uplinks);
        let mut conditions = vec![by_lan().bits(Field::CtStatus, STATUS_DNAT, 0)];
        conditions.extend((!self.knows_history).then(by_lan));
        for version in Version::BOTH {
            let [near, private, routed] = ["near", "private", ONCE_ROUTED].map(|it| set_name(it, version));
            let routes = ways.routes.iter().filter(|it| ways.uplinks.contains(&it.interface));
            sets.push(Set::prefixes(&near, version, routes.map(|it| it.network)));
            let by_port = Rule::new().outside(&[Field::IifName], &uplinks);
            for (rule, sources) in [(Rule::new(), near), (by_port, routed), (by_lan(), private)] {
                conditions.push(rule.version(version).within(&[Field::Saddr(version)], &sources));
            }
        }
        conditions
    }
}
