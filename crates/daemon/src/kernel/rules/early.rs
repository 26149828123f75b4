//! The rules that stand just before an operator's rule for `table`.
//!
//! What another daemon's routes send through this host on a peer's interface must go on by those routes, since the
//! overlay would drop it for a source that this node does not speak for. The tunnels' own datagrams jump over the
//! operator's rule while it leads to an exit, as they must reach callers that no hole is for. And a network that this node
//! has lost tries the main table first, so that no guard hides it if it returns while no daemon runs.
//!
//! None of them may look in `table` itself, as the operator's `ip rule delete lookup` takes the first rule that does.
//! They jump to a rule behind the operator's instead, most of them to [`LATE`].

use ipnet::IpNet;
use neap_config::{Config, MAIN_TABLE};
use netlink_packet_route::AddressFamily;

use super::message::{Found, LATE, Marks, PRIORITY, Rule};
use super::to_exit::calls;
use crate::kernel::exit::Exit;

/// The place before the operator's first plain rule for `table`.
pub struct Early<'a> {
    config: &'a Config,
    priority: u32,
    /// The rules from that one on.
    behind: &'a [Found],
}

fn is_plain(it: &Found) -> bool {
    !it.ours && !it.selective
}

fn late(rule: Rule) -> Rule {
    Rule { priority: Some(LATE), ..rule }
}

impl<'a> Early<'a> {
    pub fn find(config: &'a Config, found: &'a [Found]) -> Option<Self> {
        Self::before(config, found, is_plain)
    }

    /// A rule for all but the tunnels' datagrams takes a published port's answers as a plain one does.
    pub fn find_for_answers(config: &'a Config, found: &'a [Found]) -> Option<Self> {
        Self::before(config, found, |it| is_plain(it) || !it.ours && it.rule.marks == Marks::Others)
    }

    fn before(config: &'a Config, found: &'a [Found], counts: fn(&Found) -> bool) -> Option<Self> {
        let is_it = |it: &Found| counts(it) && it.rule.table == config.table && it.priority <= PRIORITY;
        let first = found.iter().position(is_it).filter(|_| config.table != MAIN_TABLE)?;
        Some(Self { config, priority: found[first].priority.checked_sub(1)?, behind: &found[first..] })
    }

    pub fn place(&self, rule: Rule) -> Rule {
        Rule { priority: rule.priority.or(Some(self.priority)), ..rule }
    }

    /// The host's rules behind this place that are not for `table`.
    fn others(&self) -> impl Iterator<Item = &Found> {
        self.behind.iter().filter(|it| !it.ours && it.rule.table != self.config.table)
    }

    /// The priority of the first of them that a jump can reach.
    fn next(&self) -> Option<u32> {
        self.others().map(|it| it.priority).find(|&it| it > self.priority + 1)
    }

    /// The rules that take the tunnels' datagrams past `table`, to whatever rule comes next.
    pub fn jumps(&self, exit: &Exit, family: AddressFamily) -> Vec<Rule> {
        let Some(next) = self.next() else { return Vec::new() };
        let tunnels = [Rule { marks: Marks::Tunnels, ..Rule::default() }];
        let all = tunnels.into_iter().chain(calls(self.config, exit, family));
        all.map(|rule| Rule { jump: Some(next), ..rule }).collect()
    }

    /// The rules that have a published port's answers look in `table` without its exit, and then follow the host's other
    /// rules. That takes a free priority before those, or else a copy of them. With neither, the answers take the exit.
    pub fn answers(&self, family: AddressFamily) -> Vec<Rule> {
        let Some(next) = self.next() else { return Vec::new() };
        let is_free = |&priority: &u32| {
            priority < PRIORITY
                && self.others().all(|it| it.priority > priority)
                && self.behind.iter().all(|it| it.ours || it.priority != priority)
        };
        let is_bare = |it: &Found| {
            let Rule { table, to, longer_than, .. } = it.rule;
            is_plain(it) && table != 0 && to.is_none() && longer_than.is_none()
        };
        let (landing, tables) = match Some(next - 1).filter(is_free) {
            Some(free) => (free, Vec::new()),
            None if self.others().take_while(|it| it.priority <= PRIORITY).all(is_bare) => {
                (LATE, self.tables())
            }
            None => return Vec::new(),
        };
        let lookups = [Rule::specific(self.config.table, family)]
            .into_iter()
            .chain(tables.into_iter().map(Rule::lookup));
        let lookups = lookups.map(|rule| Rule { priority: Some(landing), ..rule });
        let jump = self.place(Rule { jump: Some(landing), ..Rule::default() });
        lookups.chain([jump]).map(|rule| Rule { marks: Marks::Answers, ..rule }).collect()
    }

    /// The host's other tables, in the order in which it looks there.
    pub fn tables(&self) -> Vec<u32> {
        let mut tables = Vec::new();
        for Found { rule, .. } in self.behind.iter().filter(|it| is_plain(it) && it.priority <= PRIORITY + 1)
        {
            if ![0, self.config.table].contains(&rule.table)
                && !tables.contains(&rule.table)
                && rule.to.is_none()
            {
                tables.push(rule.table);
            }
        }
        tables
    }

    /// The rules that let what arrives on a peer's interface try those tables before `table`. The `wide` routes there, the
    /// longest first, lie around prefixes of the overlay and lead to no peer. They give way to longer routes in any table.
    pub fn passages(&self, family: AddressFamily, wide: impl Iterator<Item = IpNet>) -> Vec<Rule> {
        let (tables, mut rules, mut lookups) = (self.tables(), Vec::new(), Vec::new());
        let operators = self.behind.iter().filter(|it| is_plain(it) && it.rule.table == self.config.table);
        for wide in wide {
            let longer = |table, to| Rule {
                to: Some(to),
                longer_than: Some(wide.prefix_len()),
                ..Rule::lookup(table)
            };
            rules.push(Rule { to: Some(wide), jump: Some(LATE), ..Rule::default() });
            lookups.extend(tables.iter().map(|&table| longer(table, wide)));
            let common = operators.clone().filter_map(|it| match it.rule.to {
                Some(to) if !to.contains(&wide) => wide.contains(&to).then_some(to),
                _ => Some(wide),
            });
            lookups.extend(common.map(|to| longer(self.config.table, to)));
            lookups.extend(tables.iter().map(|&table| Rule::within(table, wide)));
        }
        rules.extend(tables.iter().map(|&table| Rule::specific(table, family)));
        let tunnels = self.config.peers.iter().filter_map(|peer| peer.interface());
        let from = |name: &str, rule: &Rule| Rule { from_device: Some(name.to_owned()), ..rule.clone() };
        let passages = tunnels.flat_map(|name| rules.iter().map(move |rule| from(name, rule)));
        passages.chain(lookups.into_iter().map(late)).collect()
    }
}
