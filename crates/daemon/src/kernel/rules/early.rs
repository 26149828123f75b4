//! The rules that stand just before an operator's rule for `table`.
//!
//! What another daemon's routes send through this host on a peer's interface must go on by those routes, since the
//! overlay would drop it for a source that this node does not speak for. The tunnels' own datagrams jump over the
//! operator's rule while it leads to an exit, as they must reach callers that no hole is for. And a network that this node
//! has lost tries the main table first, so that no guard hides it if it returns while no daemon runs.
//!
//! None of them may look in `table` itself, as the operator's `ip rule delete lookup` takes the first rule that does.
//! They jump to [`LATE`] instead.

use ipnet::IpNet;
use netlink_packet_route::AddressFamily;

use super::message::{Found, LATE, Marks, PRIORITY, Rule};
use super::to_exit::{answers, calls};
use crate::config::{Config, MAIN_TABLE};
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
        let is_it = |it: &Found| is_plain(it) && it.rule.table == config.table && it.priority <= PRIORITY;
        let first = found.iter().position(is_it).filter(|_| config.table != MAIN_TABLE)?;
        Some(Self { config, priority: found[first].priority.checked_sub(1)?, behind: &found[first..] })
    }

    pub fn place(&self, rule: Rule) -> Rule {
        Rule { priority: rule.priority.or(Some(self.priority)), ..rule }
    }

    /// The rules that take the tunnels' datagrams past `table`, to whatever rule comes next, and a published port's
    /// answers past its exit.
    pub fn jumps(&self, exit: &Exit, family: AddressFamily) -> Vec<Rule> {
        let is_next =
            |it: &&Found| !it.ours && it.rule.table != self.config.table && it.priority > self.priority + 1;
        let Some(next) = self.behind.iter().find(is_next) else { return Vec::new() };
        let tunnels = [Rule { marks: Marks::Tunnels, ..Rule::default() }].into_iter().chain(calls(
            self.config,
            exit,
            family,
        ));
        let jumps = tunnels.map(|rule| Rule { jump: Some(next.priority), ..rule });
        let answering = Rule { marks: Marks::Answers, jump: Some(LATE), ..Rule::default() };
        jumps.chain([answering]).chain(answers(self.config, family).map(late)).collect()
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
