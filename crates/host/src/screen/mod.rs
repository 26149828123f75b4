//! The screen: a third defence, for the time in which another program has flushed both the firewall and the routes or rules.
//!
//! It is a `tc` filter on each uplink, which none of those flushes touch. It does not repeat [the seal](crate::seal).
//! nftables stamps what meets the seal with a mark, and the filter passes all marked packets. So the filter decides
//! only while the nftables table is gone, by the coarser rule in [`program`].

mod program;
mod tc;

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;

use self::program::{Lists, Program};
use crate::interfaces::Interfaces;
use crate::memory::{OwnWays, Screened};
use crate::netlink::Netlink;
use crate::nftables::{Chain, Field, Hook, Rule, Set, Table, Version};
use crate::prefix::{outwards, without};
use crate::rules::Marks;

/// A filter tries its prefixes in turn, so it has at most this many destinations of each kind, and half as many sources.
const MAX_PREFIXES: usize = 128;

/// Behind the operator's chains. It is before the seal, so that a packet which has missed a new table's seal gets no stamp.
const PRIORITY: i32 = i32::MAX - 2;

/// The filters, by the interface's index and the IP version.
type Filters = BTreeMap<(u32, Version), Program>;

/// What the screen is made from.
pub struct Needs<'a> {
    /// The destinations that are sealed for all traffic, and those for which all traffic must take an exit.
    pub sealed: Vec<IpNet>,
    pub exit: Vec<IpNet>,
    /// The node's addresses, and the networks behind it.
    pub own: Vec<IpNet>,
    pub ways: &'a OwnWays,
    /// The host's routes that lead past the exit, each with its interface.
    pub past_exit: Vec<(IpNet, &'a str)>,
    pub interfaces: &'a Interfaces,
    /// At a boot, the uplinks that the last run had screened.
    pub expected: &'a BTreeMap<String, Screened>,
}

#[derive(Default)]
pub struct Screen {
    /// The part of the nftables table that stamps packets.
    pub table: Table,
    wanted: Filters,
    uplinks: BTreeMap<String, Screened>,
    /// The interfaces whose qdisc this run or an earlier one has made. Another program would fail to make its own at a boot.
    pub own_qdiscs: BTreeSet<String>,
    /// `None` if the kernel may have any.
    present: Option<Filters>,
    has_failed: bool,
}

/// At most so many prefixes of each IP version, which hold as much of these as they can and nothing else.
fn widest(prefixes: impl IntoIterator<Item = IpNet>, count: usize) -> Vec<IpNet> {
    let mut all = IpNet::aggregate(&Vec::from_iter(prefixes));
    all.sort_by_key(IpNet::prefix_len);
    Version::BOTH.into_iter().flat_map(|version| of_version(&all, version).into_iter().take(count)).collect()
}

/// The addresses of these prefixes that lie in none of the networks.
fn apart_from(prefixes: impl Iterator<Item = IpNet>, networks: &BTreeSet<IpNet>) -> Vec<IpNet> {
    without(&prefixes.filter(|&it| !outwards(it).any(|it| networks.contains(&it))).collect(), networks)
}

fn of_version(prefixes: &[IpNet], version: Version) -> Vec<IpNet> {
    prefixes.iter().copied().filter(|it| Version::of(it.addr()) == version).collect()
}

impl Screen {
    pub fn plan(&mut self, needs: Needs) {
        let Needs { ways, interfaces, .. } = needs;
        // The chain is there even without an uplink, since one that was made later would outlast the seal in a flush.
        (self.wanted, self.table) = (Filters::new(), stamping(&[], &BTreeSet::new()));
        self.uplinks.clear();
        if ways.uplinks.is_empty() {
            return;
        }
        let (sealed, exit) = (widest(needs.sealed, MAX_PREFIXES), widest(needs.exit, MAX_PREFIXES));
        let named = Vec::from_iter(interfaces.indices())
            .into_iter()
            .filter_map(|index| Some((index, interfaces.name(index)?)));
        let stacked = Vec::from_iter(named.clone().filter(|it| interfaces.is_stacked(it.0)));
        let uplinks = named.filter(|it| ways.uplinks.contains(it.1) && !ways.exempt.contains(it.1));
        let mut stamped = BTreeSet::new();
        for (index, name) in uplinks.filter(|it| !interfaces.passes_mark_on(it.0)) {
            // These are the interfaces whose packets may meet this uplink's filter.
            let ports = BTreeMap::from_iter(stacked.iter().chain([&(index, name)]).map(|it| (it.1, it.0)));
            let expected = needs.expected.get(name).cloned().unwrap_or_default();
            let lans = BTreeSet::from_iter(
                ports
                    .values()
                    .flat_map(|&it| interfaces.addresses(it))
                    .map(|it| it.trunc())
                    .chain(expected.lans),
            );
            stamped.extend(ports.keys().map(|&it| it.to_owned()));
            // At a boot, the program that sets the interface up may want the qdisc's place for itself, unless the last run had it.
            if lans.is_empty() && !interfaces.is_running(index) {
                continue;
            }
            let own_ways =
                ways.routes.iter().filter(|it| ports.contains_key(&*it.interface)).map(|it| it.network);
            let open = BTreeSet::from_iter(own_ways.chain(lans.clone()));
            let closed = widest(apart_from(sealed.iter().copied(), &open), MAX_PREFIXES);
            // The frames of a container on a macvlan meet this filter too, and no firewall of the host's.
            let networks = interfaces.indices().flat_map(|it| interfaces.addresses(it)).map(|it| it.trunc());
            let behind = [apart_from(networks, &lans), apart_from(needs.own.iter().copied(), &open)].concat();
            let sources = interfaces.local_addresses().map(IpNet::from).chain(behind);
            let sources = widest(sources.chain(expected.sources), MAX_PREFIXES / 2);
            let by_router = ways.routes.iter().filter(|it| it.interface == name && it.gateway.is_some());
            let common = |a: IpNet, &b: &IpNet| a.contains(&b).then_some(b).or(b.contains(&a).then_some(a));
            let routed =
                by_router.flat_map(|way| needs.own.iter().filter_map(move |it| common(way.network, it)));
            let routed = widest(apart_from(routed, &lans), MAX_PREFIXES / 4);
            let past_exit = needs.past_exit.iter().filter(|it| ports.contains_key(it.1)).map(|it| it.0);
            let past_exit =
                IpNet::aggregate(&past_exit.chain(lans.clone()).chain(expected.past_exit).collect());
            // The interfaces on top of an uplink come only after a boot's guard, which could not stamp their packets.
            if stacked.is_empty() && past_exit.len() <= MAX_PREFIXES {
                self.uplinks.insert(
                    name.into(),
                    Screened { lans: lans.clone(), sources: sources.clone(), past_exit: past_exit.clone() },
                );
            }
            let (sources, behind): (Vec<_>, Vec<_>) =
                sources.iter().partition(|&it| lans.iter().any(|lan| lan.contains(it)));
            let routed = [behind, routed].concat();
            for version in Version::BOTH {
                let [sources, routed_sources, closed, past_exit, exit] =
                    [&sources, &routed, &closed, &past_exit, &exit].map(|it| of_version(it, version));
                self.wanted.extend(
                    Lists { sources, routed_sources, mac: interfaces.mac(index), closed, past_exit, exit }
                        .program(version)
                        .map(|it| ((index, version), it)),
                );
            }
        }
        if !self.wanted.is_empty() {
            self.table = stamping(&[sealed, exit].concat(), &stamped);
        }
    }

    /// The uplinks that the next boot can screen before they are up.
    pub fn for_next_boot(&self) -> BTreeMap<String, Screened> {
        let is_in_force = !self.has_failed && self.present.as_ref() == Some(&self.wanted);
        self.uplinks.clone().into_iter().filter(|it| is_in_force && self.own_qdiscs.contains(&it.0)).collect()
    }

    /// Says that another program may have changed the filters, of which the daemon hears nothing.
    pub fn invalidate(&mut self) {
        self.present.take_if(|it| !it.is_empty());
    }

    /// Call it once [`Self::table`] is written. The filters are removed unless all that the host routes `is_stamped`.
    pub fn mend(&mut self, netlink: &mut Netlink, interfaces: &Interfaces, is_stamped: bool) {
        let wanted = if is_stamped { &self.wanted } else { &Filters::new() };
        if self.present.as_ref() == Some(wanted) {
            return;
        }
        let outcome =
            tc::write(netlink, wanted, |it| self.own_qdiscs.extend(interfaces.name(it).map(Into::into)));
        if let (false, Err(error)) = (std::mem::replace(&mut self.has_failed, outcome.is_err()), outcome) {
            tracing::warn!(
                "overlay traffic may leak if both the firewall and the routes are flushed: cannot put a tc filter on an uplink: {error}"
            );
        }
        self.present = Some(wanted.clone());
    }
}

fn stamping(destinations: &[IpNet], uplinks: &BTreeSet<String>) -> Table {
    let (mut sets, mut rules) =
        (vec![Set::interfaces("screened", uplinks.iter().map(String::as_str))], Vec::new());
    for version in Version::BOTH {
        let name = version.pick("screened4", "screened6");
        sets.push(Set::prefixes(name, version, destinations.iter().copied()));
        let unmarked =
            Rule::new().is(Field::Mark, 0_u32).within(&[Field::OifName], "screened").version(version);
        rules.push(unmarked.within(&[Field::Daddr(version)], name).set_bits(
            Field::Mark,
            Marks::MASK,
            Marks::PASSED.value,
        ));
    }
    Table { chains: vec![Chain::base("stamp", Hook::Postrouting, PRIORITY, rules).first()], sets }
}
