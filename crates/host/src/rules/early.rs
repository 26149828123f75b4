//! The rules that stand just before an operator's rule for `table`.
//!
//! What another daemon's routes send through this host on a peer's interface must go on by those routes, since the
//! overlay would drop it for a source that this node does not speak for. The tunnels' own datagrams jump over the
//! operator's rule while it leads to an exit, as they must reach callers that no hole is for. Answers to callers outside
//! the overlay jump to a copy of the host's rules that lacks the exit. And a network that this node has lost tries the
//! main table first, so that no guard hides it if it returns while no daemon runs.
//!
//! None of them may look in `table` itself, as the operator's `ip rule delete lookup` takes the first rule that does.
//! They jump to a rule behind the operator's instead.

use ipnet::IpNet;
use neap_config::{Config, MAIN_TABLE};
use neap_packet::longest_default;
use netlink_packet_route::AddressFamily;

use super::message::{ANY_PORT, COPIES, Found, LATE, Marks, PRIORITY, Rule};

/// The place before the operator's first plain rule for `table`.
pub struct Early<'a> {
    config: &'a Config,
    priority: u32,
    /// The rules from that one on.
    behind: &'a [Found],
}

/// A rule for all but the tunnels' datagrams counts as plain.
pub fn is_plain(it: &Found) -> bool {
    let spares_tunnels = it.rule.is_inverted && it.rule.marks.value == Marks::TUNNELS.value;
    let rest = Rule { is_inverted: false, marks: Marks::default(), ..it.rule.clone() };
    !it.ours && !if spares_tunnels { &rest } else { &it.rule }.is_selective()
}

impl<'a> Early<'a> {
    pub fn find(config: &'a Config, found: &'a [Found]) -> Option<Self> {
        let is_it = |it: &Found| is_plain(it) && it.rule.table == config.table && it.priority <= PRIORITY;
        let first = found.iter().position(is_it).filter(|_| config.table != MAIN_TABLE)?;
        Some(Self { config, priority: found[first].priority.checked_sub(1)?, behind: &found[first..] })
    }

    pub fn operators_priority(&self) -> u32 {
        self.priority + 1
    }

    pub fn place(&self, rule: Rule) -> Rule {
        Rule { priority: rule.priority.or(Some(self.priority)), ..rule }
    }

    /// The rules that take what meets these conditions past `table`, to whatever rule comes next.
    pub fn jumps(&self, conditions: impl Iterator<Item = Rule>) -> impl Iterator<Item = Rule> {
        let others = self.behind.iter().filter(|it| !it.ours && it.rule.table != self.config.table);
        let next = others.map(|it| it.priority).find(|&it| it > self.priority + 1);
        conditions.filter_map(move |rule| Some(Rule { jump: Some(next?), ..rule }))
    }

    /// The rules that treat what meets these conditions as the host's own rules would, if `table` had no default route.
    /// A jump can only go forwards, so they end in a copy of those rules.
    pub fn without_exit(
        &self,
        family: AddressFamily,
        cover: &[IpNet],
        conditions: impl Iterator<Item = Rule>,
    ) -> Vec<Rule> {
        let shifted = |priority: u32| COPIES.saturating_add(priority);
        let copy = |it: &Found| {
            let default =
                (it.rule.table == self.config.table).then(|| longest_default(family == AddressFamily::Inet));
            let longer_than = it.rule.longer_than.max(default);
            // No tunnel's datagram comes here, so the copy need not spare them.
            let rule = if is_plain(it) {
                Rule { is_inverted: false, marks: Marks::default(), ..it.rule.clone() }
            } else {
                it.rule.clone()
            };
            Rule { jump: it.rule.jump.map(shifted), longer_than, ..rule }.at(shifted(it.priority))
        };
        let jumps = conditions.map(|rule| Rule { jump: Some(shifted(self.priority + 1)), ..rule });
        // A tunnel's datagram that no rule has a route for must not run on into the copies.
        let end = Rule::refuse().only(Marks::TUNNELS).at(COPIES - 1);
        // On some kernels an IPv6 reverse-path filter ignores `longer_than`, and would find the exit. It asks without ports,
        // so such a lookup tries `table` only for the `cover` of the overlay's prefixes.
        let narrowed = |rule: Rule| {
            if family == AddressFamily::Inet
                || rule.table != self.config.table
                || rule.is_selective()
                || rule.to.is_some()
            {
                return vec![rule];
            }
            let covered = cover.iter().map(|&to| Rule { to: Some(to), ..rule.clone() });
            covered.chain([Rule { destination_ports: ANY_PORT, ..rule.clone() }]).collect()
        };
        jumps
            .chain([end])
            .chain(self.behind.iter().filter(|it| !it.ours).map(copy).flat_map(narrowed))
            .collect()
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
        passages.chain(lookups.into_iter().map(|rule| rule.at(LATE))).collect()
    }
}
