//! Learns which of the host's rules for a mark an exit's clients meet. Only their packets show what the firewall does.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;

use crate::nftables::{Chain, Field, Hook, Rule, Set, Table, Version};
use crate::rules::Marks;

/// Each takes a chain that counts its packets. With more, nothing is learned.
const MAX_MARKS: usize = 16;

#[derive(Default)]
pub struct ClientMarks {
    pub table: Table,
    /// What the rules ask for, and last the value that stands for all other packets.
    marks: Vec<Marks>,
    /// For each chain, its last count and by how much that has grown.
    counts: BTreeMap<String, (u64, u64)>,
}

fn chain(version: Version, marks: Marks) -> String {
    format!("clients{}_{:x}_{:x}", version.pick(4, 6), marks.value, marks.mask)
}

impl ClientMarks {
    /// Packets for the node's own `networks` are not the exit's.
    pub fn follow(&mut self, device: &str, marks: &BTreeSet<Marks>, networks: &[IpNet]) {
        let marks = Vec::from_iter(marks.iter().copied().chain([Marks::default()]));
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

    pub fn forget(&mut self) {
        self.counts.values_mut().for_each(|it| it.1 = 0);
    }

    /// `packets` gives what a chain has counted.
    pub fn read(&mut self, mut packets: impl FnMut(&str) -> Option<u64>) {
        let marks = self.marks.iter().filter(|_| !self.table.chains.is_empty());
        for name in marks.flat_map(|&marks| Version::BOTH.map(|it| chain(it, marks))) {
            let Some(count) = packets(&name) else { return };
            let (last, growth) = self.counts.entry(name).or_default();
            *growth += count.saturating_sub(std::mem::replace(last, count));
        }
    }

    /// The mark that most of the clients' packets have had, or before the first packet all that they may have.
    pub fn of(&self, version: Version) -> Vec<u32> {
        let packets = |it: &&Marks| self.counts.get(&chain(version, **it)).map_or(0, |it| it.1);
        let most = self.marks.iter().map(|it| packets(&it)).max();
        self.marks.iter().filter(|it| Some(packets(it)) == most).map(|it| it.value).collect()
    }
}
