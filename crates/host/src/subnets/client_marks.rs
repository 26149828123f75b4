//! Learns which of the host's rules for a mark an exit's clients meet. Only their packets show what the firewall does.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use neap_core::{Span, Time};

use crate::nftables::{Chain, Field, Hook, Rule, Set, Table, Version};
use crate::rules::Marks;

/// Each takes a chain that counts its packets. With more, nothing is learned.
const MAX_MARKS: usize = 16;
/// So many packets with one mark show that the firewall now gives it to the clients.
const ENOUGH: u64 = 20;
/// So many refused packets withdraw an exit that has never passed one. It is then tried again after the longest rest.
const ENOUGH_UNPROVED: u64 = 64;
/// Fewer than [`ENOUGH`] decide only for this long after their mark has lost its way.
const FEW_DECIDE_FOR: Span = Span::secs(30);
/// A change of the firewall brings a withdrawn exit back on trial, which costs its clients seconds if nothing is mended. So
/// each trial is followed by four times the last rest, from the first of these up to the second.
const TRIAL_REST: (Span, Span) = (Span::secs(20), Span::secs(600));

#[derive(Default)]
pub struct ClientMarks {
    pub table: Table,
    /// What the rules ask for, and last the value that stands for all other packets.
    marks: Vec<Marks>,
    /// By the chain that counts them.
    counts: BTreeMap<String, Count>,
    /// See [`crate::Memory::served_marks`].
    pub served: BTreeSet<(u32, bool)>,
    /// The marks that have had a way in this run, each with the time since when it has none.
    lost: BTreeMap<(u32, bool), Option<Time>>,
    /// The firewall has changed since the counts began.
    is_outdated: bool,
    last_trial: Time,
    rest: Span,
    /// The IP versions for which [`ENOUGH_UNPROVED`] has decided.
    unproved: BTreeSet<Version>,
}

fn chain(version: Version, marks: Marks) -> String {
    format!("clients{}_{:x}_{:x}", version.pick(4, 6), marks.value, marks.mask)
}

impl ClientMarks {
    pub fn recall(memory: &crate::Memory) -> Self {
        Self { served: memory.served_marks.clone(), ..Self::default() }
    }

    /// Packets for the node's own `networks` are not the exit's.
    pub fn follow(&mut self, device: &str, marks: &BTreeSet<Marks>, networks: &[IpNet]) {
        // One packet can meet two rules that look at different bits.
        let pairs = marks.iter().flat_map(|a| marks.range(..a).map(move |b| (a, b)));
        let both = pairs.filter(|(a, b)| a.mask & b.mask == 0);
        let both = both.map(|(a, b)| Marks { value: a.value | b.value, mask: a.mask | b.mask });
        let both = BTreeSet::from_iter(both.take(MAX_MARKS.saturating_sub(marks.len() + 1)));
        let marks = Vec::from_iter(both.difference(marks).chain(marks).copied().chain([Marks::default()]));
        if std::mem::replace(&mut self.marks, marks) != self.marks {
            self.forget();
        }
        self.table = Table::default();
        if !(2..=MAX_MARKS).contains(&self.marks.len()) {
            return;
        }
        let mut rules = vec![
            Rule::new().differs(Field::IifName, device).accept(),
            Rule::new().is(Field::FibDaddrType, u32::from(libc::RTN_LOCAL)).accept(),
        ];
        for version in Version::BOTH {
            let (own, rule) = (version.pick("not_exit4", "not_exit6"), || Rule::new().version(version));
            self.table.sets.push(Set::prefixes(own, version, networks.iter().copied()));
            rules.push(rule().within(&[Field::Daddr(version)], own).accept());
            for &marks in &self.marks {
                let has_mark = if marks.mask == 0 {
                    rule()
                } else {
                    rule().bits(Field::Mark, marks.mask, marks.value & marks.mask)
                };
                rules.push(has_mark.goto(&chain(version, marks)));
                self.table.chains.push(Chain::new(&chain(version, marks), [Rule::new().count()]));
            }
        }
        self.table.chains.push(Chain::base("clients", Hook::Prerouting, i32::MAX - 1, rules));
    }

    /// An exit that has withdrawn gets no packet that could show a change of the firewall's marks, so it forgets its counts.
    pub fn follow_firewall(&mut self, now: Time, has_changed: bool) {
        self.is_outdated |= has_changed || !self.unproved.is_empty() && now >= self.last_trial + TRIAL_REST.1;
        let is_failing = Version::BOTH.into_iter().any(|version| {
            let lately = |&it: &Marks| self.counts.get(&chain(version, it)).map_or(0, |it| it.lately);
            let most = self.marks.iter().map(lately).max();
            let mut usual = self
                .marks
                .iter()
                .filter(|it| Some(lately(it)) == most)
                .map(|it| (it.value, version == Version::V4));
            self.unproved.contains(&version)
                || usual.any(|key| self.served.contains(&key) && self.lost.get(&key) != Some(&None))
        });
        if !is_failing {
            self.rest = Span::default();
        }
        if self.is_outdated && now >= self.last_trial + self.rest {
            self.forget();
            self.last_trial = now;
            if is_failing {
                self.rest = (self.rest * 4).clamp(TRIAL_REST.0, TRIAL_REST.1);
            }
        }
    }

    pub fn forget(&mut self) {
        self.is_outdated = false;
        self.counts.values_mut().for_each(|it| it.lately = 0);
    }

    /// `packets` gives what a chain has counted.
    pub fn read(&mut self, mut packets: impl FnMut(&str) -> Option<u64>) {
        let marks = self.marks.iter().filter(|_| !self.table.chains.is_empty());
        for name in marks.flat_map(|&marks| Version::BOTH.map(|it| chain(it, marks))) {
            let Some(count) = packets(&name) else { return };
            let it = self.counts.entry(name).or_default();
            let growth = count.saturating_sub(it.read);
            *it = Count { read: count, ever: it.ever + growth, lately: it.lately + growth, fresh: growth };
        }
    }

    /// The tables by which most of the clients' packets leave, or before the first packet all by which they may.
    /// `ask` gives those for one mark.
    ///
    /// An exit that has withdrawn gets no packets that could correct it, so a few refused ones must not decide for good.
    pub fn tables(
        &mut self,
        now: Time,
        version: Version,
        mut ask: impl FnMut(u32) -> Option<BTreeSet<u32>>,
    ) -> Option<BTreeSet<u32>> {
        let count = |marks| self.counts.get(&chain(version, marks)).copied().unwrap_or_default();
        let counts = Vec::from_iter(self.marks.iter().map(|&it| (it, count(it))));
        let most_lately = counts.iter().map(|it| it.1.lately).max()?;
        let (is_ipv4, mut usual) = (version == Version::V4, Vec::new());
        let most_fresh = counts.iter().map(|it| it.1.fresh).max()?;
        for (marks, count) in counts {
            let (tables, key) = (ask(marks.value)?, (marks.value, is_ipv4));
            // The firewall may have moved the clients without a word, so the other marks' past fades.
            if !tables.is_empty() && count.fresh == most_fresh && most_fresh >= ENOUGH {
                for &other in self.marks.iter().filter(|&&it| it != marks) {
                    self.counts.entry(chain(version, other)).and_modify(|it| it.lately /= 2);
                }
            }
            if !tables.is_empty() {
                self.lost.insert(key, None);
            }
            // These packets have come since the last look, so it is enough that they had a way then.
            if count.lately == most_lately && most_lately > 0 && self.lost.get(&key) == Some(&None) {
                self.served.retain(|it| it.1 != is_ipv4 || most_lately < ENOUGH);
                self.served.insert(key);
            }
            let lost = self.lost.get_mut(&key).filter(|_| tables.is_empty());
            let is_just_lost = lost.is_some_and(|it| now - *it.get_or_insert(now) < FEW_DECIDE_FOR);
            // Any other mark is refused on purpose, or has lost a way that few packets took.
            if !tables.is_empty() || marks.mask == 0 || self.served.contains(&key) {
                usual.push((tables, count, is_just_lost));
            }
        }
        if self.served.iter().any(|it| it.1 == is_ipv4) || usual.iter().any(|it| it.1.ever > 0) {
            self.unproved.remove(&version);
        } else if most_lately >= ENOUGH_UNPROVED {
            if self.unproved.insert(version) {
                self.last_trial = now;
            }
            return Some(BTreeSet::new());
        }
        let most_lately = usual.iter().map(|it| it.1.lately).max()?;
        let most_ever = usual.iter().map(|it| it.1.ever).max()?;
        let is_clear = most_lately >= ENOUGH || usual.iter().any(|it| it.1.lately == most_lately && it.2);
        usual.retain(|it| it.1.lately == most_lately || !is_clear && it.1.ever == most_ever);
        Some(usual.into_iter().flat_map(|it| it.0).collect())
    }
}

/// The clients' packets that have one mark.
#[derive(Clone, Copy, Default)]
struct Count {
    /// The counter's last reading, which a flush resets.
    read: u64,
    ever: u64,
    lately: u64,
    /// Since the last look.
    fresh: u64,
}
