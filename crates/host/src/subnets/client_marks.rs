//! Learns which of the host's rules for a mark an exit's clients meet, from their packets and from [probes](super::probes).

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use neap_config::MAIN_TABLE;
use neap_core::Time;

use super::probes::{self, Call, Fate, Fates, Probes};
use super::usage::Usage;
use super::ways_out::{self, Asker};
use crate::Memory;
use crate::nftables::{Chain, Field, Hook, Rule, Set, Table, Version, Writer};
use crate::rules::Marks;

/// Each takes a chain that counts its packets. With more, nothing is counted.
const MAX_MARKS: usize = 16;
/// The first probes are sent before the kernel has the chain that notes them. So many looks wait for their fates.
const PATIENCE: u8 = 2;

#[derive(Default)]
pub struct ClientMarks {
    pub table: Table,
    pub probes: Probes,
    /// What the rules ask for, and last the value that stands for all other packets.
    marks: Vec<Marks>,
    /// The last reading of each chain's counter, which a flush resets.
    readings: BTreeMap<String, u64>,
    /// What those counters held at the start is known from the last run.
    has_recalled: bool,
    usage: BTreeMap<Version, Usage>,
    /// See [`Memory::clients_tables`].
    last_tables: BTreeSet<(u32, bool)>,
    /// How many looks in a row have learned the fate of no probe.
    blind_looks: BTreeMap<Version, u8>,
    /// The last look has found a way out that may not be the clients'. No notice tells if the firewall moves them there.
    has_idle_way: bool,
}

fn chain(version: Version, marks: Marks) -> String {
    format!("clients{}_{:x}_{:x}", version.pick(4, 6), marks.value, marks.mask)
}

impl ClientMarks {
    pub fn recall(memory: &Memory) -> Self {
        let mut it = Self { last_tables: memory.clients_tables.clone(), ..Self::default() };
        for (version, is_ipv4) in [(Version::V4, true), (Version::V6, false)] {
            let served = memory.served_marks.iter().filter(|it| it.1 == is_ipv4).map(|it| it.0);
            let carried = memory.carried_by_marks.iter().filter(|it| it.1 == is_ipv4).map(|it| (it.0, it.2));
            it.usage.insert(version, Usage::recall(served.collect(), carried.collect()));
        }
        it.has_recalled = !memory.carried_by_marks.is_empty();
        it
    }

    pub fn remember(&self, memory: &mut Memory) {
        let served =
            self.usage.iter().flat_map(|(&version, it)| it.served.iter().map(move |&mark| (mark, version)));
        memory.served_marks = served.map(|(mark, version)| (mark, version == Version::V4)).collect();
        let carried = self.usage.iter().flat_map(|(&version, it)| {
            it.history().map(move |(mark, packets)| (mark, version == Version::V4, packets))
        });
        memory.carried_by_marks = carried.collect();
        memory.clients_tables = self.last_tables.clone();
    }

    /// Packets for the node's own `networks` are not the exit's.
    pub fn follow(&mut self, device: &str, is_exit: bool, marks: &BTreeSet<Marks>, networks: &[IpNet]) {
        // One packet can meet two rules that look at different bits.
        let pairs = marks.iter().flat_map(|a| marks.range(..a).map(move |b| (a, b)));
        let both = pairs.filter(|(a, b)| a.mask & b.mask == 0);
        let both = both.map(|(a, b)| Marks { value: a.value | b.value, mask: a.mask | b.mask });
        let both = BTreeSet::from_iter(both.take(MAX_MARKS.saturating_sub(marks.len() + 1)));
        self.marks = both.difference(marks).chain(marks).copied().chain([Marks::default()]).collect();
        (self.table, self.has_idle_way) = (Table::default(), false);
        if !is_exit {
            return self.blind_looks.clear();
        }
        let mut rules = vec![Rule::new().differs(Field::IifName, device).accept()];
        for (set, trap) in Version::BOTH.map(probes::trap) {
            self.table.sets.push(set);
            rules.extend(trap);
        }
        let is_counting = self.is_counting();
        rules.extend(
            is_counting.then(|| Rule::new().is(Field::FibDaddrType, u32::from(libc::RTN_LOCAL)).accept()),
        );
        for version in Version::BOTH.into_iter().filter(|_| is_counting) {
            let (own, rule) = (version.pick("not_exit4", "not_exit6"), || Rule::new().version(version));
            self.table.sets.push(Set::prefixes(own, version, networks.iter().copied()));
            rules.push(rule().within(&[Field::Daddr(version)], own).accept());
            for &marks in &self.marks {
                let has_mark = if marks.mask == 0 {
                    rule()
                } else {
                    rule().bits(Field::Mark, marks.mask, marks.value & marks.mask)
                };
                let name = chain(version, marks);
                let (samples, sampling) = probes::sampling(&name, version);
                rules.push(has_mark.goto(&name));
                self.table.sets.push(samples);
                self.table.chains.push(Chain::new(&name, [Rule::new().count(), sampling]));
            }
        }
        self.table.chains.push(Chain::base("clients", Hook::Prerouting, i32::MAX - 1, rules));
    }

    fn is_counting(&self) -> bool {
        (2..=MAX_MARKS).contains(&self.marks.len())
    }

    /// Whether the next look should come soon.
    pub fn is_waiting(&self) -> bool {
        self.has_idle_way || self.blind_looks.values().any(|it| (1..=PATIENCE).contains(it))
    }

    /// Forgets which marks the clients use, if that would keep the exit away at the next look.
    pub fn forget(&mut self) {
        self.usage.values_mut().for_each(|it| it.may_forget = true);
        self.last_tables.clear();
    }

    /// The tables by which the clients' packets leave, unless that is unknown. The `working` ones have a default route.
    /// The kernel still uses the `dead` ones, whose default routes have no carrier.
    pub fn tables(
        &mut self,
        now: Time,
        exit: IpNet,
        (working, dead): (&BTreeSet<u32>, &BTreeSet<u32>),
        asker: &mut Asker,
        nftables: &mut Writer,
    ) -> Option<BTreeSet<u32>> {
        let (version, mut ways) = (Version::of(exit.addr()), BTreeMap::new());
        for fate in self.marks.iter().map(|it| Fate::Marked(it.value)) {
            ways.insert(fate, asker.tables(exit, fate)?);
        }
        let (is_ipv4, has_marks) = (version == Version::V4, self.marks.len() > 1);
        self.last_tables.retain(|it| !has_marks && (it.1 != is_ipv4 || asker.lookups.tables.contains(&it.0)));
        if !has_marks && ways.values().all(|it| !it.is_empty()) {
            self.blind_looks.remove(&version);
            self.last_tables.retain(|it| it.1 != is_ipv4);
            let taken = ways.values().flatten().filter(|it| working.contains(it) || dead.contains(it));
            // Clients take the main table until their own rules come, so its later loss says nothing of them.
            self.last_tables.extend(taken.filter(|&&it| it != MAIN_TABLE).map(|&it| (it, is_ipv4)));
            return ways.into_values().next();
        }
        ways.insert(Fate::Redirected, asker.tables(exit, Fate::Redirected)?);
        let packets = self.new_packets(version, nftables);
        let (usage, to) = (self.usage.entry(version).or_default(), ways_out::destinations(exit).next()?);
        let mut open: BTreeSet<_> = ways.iter().filter(|it| !it.1.is_subset(dead)).map(|it| *it.0).collect();
        let samples = |mark| {
            let marks = self.marks.iter().find(|it| it.value == mark);
            marks.map(|&it| probes::samples(nftables, &chain(version, it))).unwrap_or_default()
        };
        let mut calls = usage.witnesses(&open, &packets, samples);
        let usual = probes::usual(&asker.some_clients(exit), to);
        calls.extend(&usual);
        let mut seen = self.probes.send(nftables, version, &calls);
        for fate in seen.values_mut() {
            if let Fate::Marked(mark) = fate {
                *mark = self.marks.iter().find(|it| (*mark ^ it.value) & it.mask == 0)?.value;
            }
        }
        usage.hear_witnesses(&open, &seen);
        // A probe that has not been seen keeps its last fate.
        let fate = |call: &Call| {
            let probe = (call.from, call.port);
            Some((probe, *seen.get(call).or(usage.fates().get(&probe))?))
        };
        let fates = Fates::from_iter(usual.iter().filter_map(fate));
        let blind_looks = self.blind_looks.entry(version).or_default();
        *blind_looks = if fates.is_empty() { blind_looks.saturating_add(1) } else { 0 };
        // The host's own way may be a proxy's that no probe meets, but makes up for no default route that the clients had.
        let mut last = self.last_tables.iter().filter(|it| it.1 == is_ipv4).peekable();
        let is_bereft = last.peek().is_some() && last.all(|it| !working.contains(&it.0));
        if is_bereft && !fates.is_empty() && fates.values().all(|&it| it != Fate::Redirected) {
            open.remove(&Fate::Redirected);
        }
        let in_use = usage.review(now, open, &packets, fates);
        self.has_idle_way |=
            (in_use.is_empty() || usage.trial.is_fresh(now)) && ways.values().any(|it| !it.is_subset(dead));
        ways.retain(|fate, _| in_use.contains(fate));
        (!(1..=PATIENCE).contains(blind_looks)).then(|| ways.into_values().flatten().collect())
    }

    /// The clients' packets since the last look, by their marks.
    fn new_packets(&mut self, version: Version, nftables: &mut Writer) -> BTreeMap<u32, u64> {
        let (mut packets, is_counting) = (BTreeMap::new(), self.is_counting());
        for &marks in self.marks.iter().filter(|_| is_counting) {
            let name = chain(version, marks);
            let Some(count) = nftables.packets(&[&name]) else { break };
            let before =
                self.readings.insert(name, count).unwrap_or(if self.has_recalled { count } else { 0 });
            *packets.entry(marks.value).or_default() += count.saturating_sub(before);
        }
        packets
    }
}
