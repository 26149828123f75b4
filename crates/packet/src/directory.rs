//! From addresses to nodes. The ingress looks a packet up once, and from there it is routed to a node.
//!
//! Of several nodes that announce a prefix the nearest serves it. Changing that choice may break connections, so
//! it follows the routes' own rule: at once when the node is lost or its path fails, freely for a few seconds after one appears,
//! and otherwise only for a clear gain, at most once a minute.
//!
//! A drained node serves a prefix only if no other that is reachable does.
//! An exit that stops or is lost keeps its clients for [`AWAIT`], as it may translate their connections and soon be back.
//! For the same reason it is left for a nearer one only after [`LASTING`].
//! While a node has a prefix as its own address, nodes that announce it as a network do not count.

mod anycast;
mod conflicts;
mod entry;
mod recall;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;
use neap_core::{DARK, MAX_FOREIGN_PREFIXES, MAX_PREFIXES, Metric, NodeId, Record, Span, Time};

pub(crate) use self::anycast::Anycast;
use self::anycast::Standing;
pub use self::conflicts::{Conflict, ConflictKind};
pub use self::entry::RESTARTING;
use self::entry::{Entry, Role, SETTLING};
pub use self::recall::{AWAIT, Recollection};
use self::recall::{NEIGHBOURS_ANSWER, Recall};
use crate::prefix_table::{PrefixTable, Service, Slot};
use crate::{Filter, Refusal, is_default};

/// A packet that was delivered here just before its prefix was withdrawn may come back from the host. Sent on, it
/// would start a new trail. So for this long nothing enters here for that prefix.
const VACANCY: Span = Span::secs(2);
/// The way round a relay that restarts is over within this time.
const LASTING: Span = Span::secs(12);

/// What became of a prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// Another node serves it.
    Remote,
    /// It belongs to the overlay, but no node that announces it is reachable or remembered.
    Unreachable,
    /// It belongs to the overlay, but its node has lost the way to it, or it is refused here for now.
    Suspended,
    /// It was withdrawn, or is now this node's own.
    Gone,
}

/// Keeps a [`PrefixTable`] up to date, with work in proportion to what changed.
#[derive(Debug)]
pub struct Directory {
    me: NodeId,
    nodes: BTreeMap<NodeId, Vec<IpNet>>,
    /// What nodes have left out since their records began to say that something is suspended, and after that
    /// what is refused here but stays the overlay's.
    suspended: BTreeMap<NodeId, Vec<IpNet>>,
    /// The same nodes, in order of how many prefixes they have suspended.
    by_suspensions: BTreeSet<(usize, NodeId)>,
    /// How many prefixes there are in `nodes` and `suspended` together.
    claims: usize,
    drained: BTreeSet<NodeId>,
    /// Those of them that are only stopping.
    stopping: BTreeSet<NodeId>,
    entries: BTreeMap<IpNet, Entry>,
    /// The prefixes with more than one announcer.
    shared: BTreeSet<IpNet>,
    /// This node's former prefixes, and when the [`VACANCY`] of each ends.
    vacant: BTreeMap<IpNet, Time>,
    /// The anycast addresses of the last run, until their nodes have had time to be heard of.
    restored: Vec<IpAddr>,
    recall: Recall,
    /// When another node first served a prefix.
    first_heard: Time,
    dirty: BTreeSet<IpNet>,
    table: PrefixTable,
    /// The table has a new filter, and [`Self::refresh`] has not yet said so.
    refiltered: bool,
}

impl Directory {
    pub fn new(me: NodeId) -> Self {
        Self {
            me,
            nodes: BTreeMap::new(),
            suspended: BTreeMap::new(),
            by_suspensions: BTreeSet::new(),
            claims: 0,
            drained: BTreeSet::new(),
            stopping: BTreeSet::new(),
            entries: BTreeMap::new(),
            shared: BTreeSet::new(),
            vacant: BTreeMap::new(),
            restored: Vec::new(),
            recall: Recall::default(),
            first_heard: Time::NEVER,
            dirty: BTreeSet::new(),
            table: PrefixTable::new(me),
            refiltered: false,
        }
    }

    pub fn table(&self) -> &PrefixTable {
        &self.table
    }

    pub fn prefixes(&self, node: NodeId) -> &[IpNet] {
        self.nodes.get(&node).map_or(&[], Vec::as_slice)
    }

    /// The prefixes that are kept for the overlay on the node's word, though it does not serve them.
    pub fn withheld(&self, node: NodeId) -> &[IpNet] {
        self.suspended.get(&node).map_or(&[], Vec::as_slice)
    }

    /// Those of them that the node has lost its way to.
    pub fn suspended(&self, node: NodeId) -> &[IpNet] {
        let withheld = self.withheld(node);
        &withheld[..withheld.partition_point(|it| self.entries[it].role(node) == Some(Role::Suspended))]
    }

    /// Whether the node announces the prefix, and no other has it as its own address.
    pub fn may_serve(&self, node: NodeId, prefix: IpNet) -> bool {
        self.entries.get(&prefix).is_some_and(|entry| entry.may_serve(node))
    }

    /// Whether any node that this run has heard of announces the prefix, or has suspended it.
    pub fn knows(&self, prefix: IpNet) -> bool {
        self.entries.get(&prefix).is_some_and(|entry| entry.claimants().any(|node| !self.is_unheard(node)))
    }

    /// Whether the prefix is the overlay's, if only on the last run's word.
    pub fn remembers(&self, prefix: IpNet) -> bool {
        self.entries.contains_key(&prefix)
    }

    pub fn has_record(&self, node: NodeId) -> bool {
        self.nodes.contains_key(&node)
    }

    /// Whether more than one node may serve the prefix.
    pub fn is_shared(&self, prefix: IpNet) -> bool {
        self.entries.get(&prefix).is_some_and(|entry| entry.eligible().nth(1).is_some())
    }

    /// This node's prefixes that would stay the overlay's without it.
    pub fn claimed_by_others(&self) -> impl Iterator<Item = IpNet> {
        self.prefixes(self.me).iter().copied().filter(|it| self.entries[it].claimants().nth(1).is_some())
    }

    /// Like [`Self::set_record`], for a record without roles, all of which is accepted.
    pub fn set_prefixes(&mut self, node: NodeId, prefixes: Option<Vec<IpNet>>) {
        let record = prefixes.map(|prefixes| Record { prefixes, ..Record::default() });
        self.set_record(node, record.as_ref(), |_| true);
    }

    /// Takes the filter's rules for sources. Those for prefixes come with each record.
    pub fn set_filter(&mut self, filter: &Filter) {
        self.table.set_filter(filter);
        self.refiltered = true;
    }

    /// Says which networks this node's addresses lie in. No exit is sent anything for those.
    pub fn set_own_addresses(&mut self, addresses: &[IpNet]) {
        self.table.set_own_networks(addresses);
        self.refiltered = true;
    }

    /// Takes up the anycast addresses of the last run, so that no connection goes to whichever node is heard of first.
    pub fn restore(&mut self, now: Time, saved: &BTreeMap<IpAddr, crate::SavedAnycast>) {
        for (&address, saved) in saved {
            self.table.set_anycast(address, Some(saved.restore(now)));
            self.restored.push(address);
        }
    }

    /// Replaces what this node announces.
    pub fn set_own_record(&mut self, now: Time, record: &Record) {
        let before = self.prefixes(self.me).to_vec();
        self.set_record(self.me, Some(record), |_| true);
        let gone = before.into_iter().filter(|prefix| self.nodes[&self.me].binary_search(prefix).is_err());
        self.vacant.extend(gone.map(|prefix| (prefix, now + VACANCY)));
    }

    /// Replaces what `node` announces. `None` says that the node is forgotten.
    pub fn set_record(
        &mut self,
        node: NodeId,
        record: Option<&Record>,
        mut accept: impl FnMut(IpNet) -> bool,
    ) {
        self.set_checked_record(node, record, |it| accept(it).then_some(()).ok_or(Refusal::NotAccepted));
    }

    /// The same, but a prefix that is refused for its origin, or for where the host or a peer now is, is
    /// [withheld](Self::withheld).
    pub fn set_checked_record(
        &mut self,
        node: NodeId,
        record: Option<&Record>,
        mut check: impl FnMut(IpNet) -> Result<(), Refusal>,
    ) {
        let mut before = self.take_suspended(node);
        before.extend(self.nodes.remove(&node).unwrap_or_default());
        self.release(node, &before, record.is_none());
        self.drained.remove(&node);
        self.stopping.remove(&node);
        self.recall.unheard.remove(&node);
        let Some(record) = record else { return };
        self.drained.extend(record.roles.filter(|roles| roles.drained).map(|_| node));
        self.stopping.extend(record.roles.filter(|roles| roles.stopping).map(|_| node));
        let role = |position: usize, prefix: IpNet| match record.roles {
            None => Role::Unknown,
            Some(roles) if position < roles.addresses.into() && prefix == prefix.addr().into() => {
                Role::Address
            }
            Some(_) => Role::Network,
        };
        before.sort_unstable();
        let (mut prefixes, mut withheld) = (Vec::new(), BTreeSet::new());
        for (position, prefix) in record.prefixes.iter().map(IpNet::trunc).enumerate() {
            match check(prefix) {
                Ok(()) => prefixes.push((prefix, role(position, prefix))),
                Err(why) => {
                    let is_kept = match why {
                        // One node's slip must not cost the others their default route.
                        Refusal::Origin => !is_default(prefix) || before.binary_search(&prefix).is_ok(),
                        Refusal::Endpoint => self.remembers(prefix),
                        why => why == Refusal::Attached,
                    };
                    withheld.extend(is_kept.then_some((Role::Forbidden, prefix)));
                }
            }
        }
        prefixes.sort_unstable();
        prefixes.dedup_by_key(|it| it.0);
        prefixes.iter().for_each(|&(prefix, role)| self.claim(node, prefix, role));
        let prefixes: Vec<_> = prefixes.into_iter().map(|it| it.0).collect();
        if node != self.me && record.roles.is_some_and(|roles| roles.suspended) {
            let lost = record.roles.and_then(|roles| roles.lost);
            before.retain(|&it| {
                prefixes.binary_search(&it).is_err() && lost.is_none_or(|lost| lost.may_have(it))
            });
            withheld.extend(before.into_iter().filter_map(|prefix| match check(prefix) {
                Ok(()) => Some((Role::Suspended, prefix)),
                Err(Refusal::Origin | Refusal::Attached | Refusal::Endpoint) => {
                    Some((Role::Forbidden, prefix))
                }
                Err(_) => None,
            }));
        }
        if !withheld.is_empty() {
            // Containers' addresses come and go by the thousand, and must not crowd a LAN out.
            let mut withheld = Vec::from_iter(withheld);
            withheld.sort_by_key(|(_, prefix)| prefix.prefix_len() == prefix.max_prefix_len());
            withheld.truncate(MAX_PREFIXES);
            withheld.sort_unstable();
            withheld.iter().for_each(|&(role, prefix)| self.claim(node, prefix, role));
            self.by_suspensions.insert((withheld.len(), node));
            self.suspended.insert(node, withheld.into_iter().map(|it| it.1).collect());
        }
        self.nodes.insert(node, prefixes);
        // The router caps what is announced, but does not see what is suspended. That gives way, the longest list first.
        while self.claims > MAX_FOREIGN_PREFIXES + self.prefixes(self.me).len()
            && let Some(&(_, node)) = self.by_suspensions.last()
        {
            let evicted = self.take_suspended(node);
            self.release(node, &evicted, false);
        }
    }

    fn take_suspended(&mut self, node: NodeId) -> Vec<IpNet> {
        let prefixes = self.suspended.remove(&node).unwrap_or_default();
        self.by_suspensions.remove(&(prefixes.len(), node));
        prefixes
    }

    fn claim(&mut self, node: NodeId, prefix: IpNet, role: Role) {
        self.entries.entry(prefix).or_default().set_claim(node, Some(role));
        self.dirty.insert(prefix);
        self.claims += 1;
    }

    fn release(&mut self, node: NodeId, prefixes: &[IpNet], orphaned: bool) {
        for &prefix in prefixes {
            let entry = self.entries.entry(prefix).or_default();
            entry.set_claim(node, None);
            entry.orphaned = orphaned;
            self.dirty.insert(prefix);
        }
        self.claims -= prefixes.len();
    }

    /// Notes that `node` became reachable or unreachable.
    pub fn touch(&mut self, node: NodeId) {
        self.dirty.extend(self.nodes.get(&node).into_iter().flatten());
    }

    /// Asks for a new look at every prefix that has a choice. Call it now and then, as metrics drift.
    pub fn touch_shared(&mut self) {
        self.dirty.extend(self.shared.iter().chain(self.vacant.keys()).chain(&self.recall.inherited));
    }

    pub fn is_dirty(&self) -> bool {
        !self.dirty.is_empty() || self.refiltered
    }

    /// Brings the table up to date, and returns whether it changed.
    pub fn refresh(
        &mut self,
        now: Time,
        metric: impl Fn(NodeId) -> Metric,
        mut report: impl FnMut(IpNet, Change),
    ) -> bool {
        let mut changed = std::mem::take(&mut self.refiltered);
        self.dirty.extend(self.vacant.keys());
        let unheard = std::mem::take(&mut self.recall.unheard);
        let metric = |node| if unheard.contains_key(&node) { Metric::INFINITE } else { metric(node) };
        self.recall.lost.retain(|&node, _| metric(node) >= RESTARTING);
        for prefix in std::mem::take(&mut self.dirty) {
            self.recall.expire(now, prefix);
            let entry = self.entries.entry(prefix).or_default();
            let is_awaited = |node| unheard.contains_key(&node) && entry.may_serve(node);
            let last_runs = self.recall.awaited.get(&prefix).copied().flatten();
            let last_runs = last_runs.filter(|&node| !self.recall.has_given_up(now, node));
            let lacks_undrained = || {
                let mut undrained = entry.eligible().filter(|node| !self.drained.contains(node));
                undrained.clone().all(is_awaited) && undrained.any(|node| unheard[&node])
            };
            let lacks_nearest = || {
                let anycast = self.table.anycast(prefix.addr()).filter(|_| prefix == prefix.addr().into());
                now - self.recall.began < NEIGHBOURS_ANSWER
                    && anycast.is_some_and(|it| is_awaited(it.chosen) && unheard[&it.chosen])
            };
            let is_waiting = (last_runs.is_some_and(is_awaited)
                || self.recall.awaited.contains_key(&prefix) && (lacks_undrained() || lacks_nearest()))
                && !entry.may_serve(self.me);
            if let Some(node) = last_runs.filter(|_| !is_waiting) {
                entry.resume(now, node);
            }
            let is_exit = is_default(prefix) && entry.announcers() > 1;
            let away =
                entry.awaited(now, metric).filter(|&node| is_exit && !self.recall.has_given_up(now, node));
            let restarting = away.or(entry.chosen.filter(|node| is_exit && self.stopping.contains(node)));
            let metric = |node| if Some(node) == away { RESTARTING } else { metric(node) };
            if let Some(node) = restarting {
                entry.resume(now, node);
            }
            entry.note_drain(now, |node| self.drained.contains(node) && !self.stopping.contains(node));
            let is_drained = |node| self.drained.contains(&node) && Some(node) != restarting;
            let patience = if is_exit { LASTING } else { Span::ZERO };
            let chosen =
                if is_waiting { None } else { entry.choose((now, patience), self.me, is_drained, metric) };
            if chosen.is_some() {
                self.recall.awaited.remove(&prefix);
            }
            let before = std::mem::replace(&mut entry.chosen, chosen);
            let moved = before != chosen;
            if chosen.is_some_and(|node| node != self.me) {
                self.first_heard = self.first_heard.min(now);
            }
            let is_vacant =
                chosen != Some(self.me) && self.vacant.get(&prefix).is_some_and(|&until| now < until);
            let state = match entry.state(self.me) {
                // The host should refuse such a packet itself, or its connection tracking would learn the wrong way.
                Change::Remote if is_vacant => Change::Suspended,
                state => state,
            };
            let is_news = entry.reported.replace(state) != Some(state);
            if moved || is_news {
                report(prefix, state);
            }
            let is_lost_address = chosen.is_none() && entry.is_owned();
            if is_lost_address {
                self.table.note_returning(prefix);
            }
            let is_awaited = state == Change::Unreachable && self.recall.awaited.contains_key(&prefix);
            let service = if is_vacant || is_awaited || is_lost_address {
                Service::Held
            } else {
                chosen.map_or(Service::Lost, Service::By)
            };
            let speakers = entry.speakers().filter(|&node| node != self.me).collect();
            let is_inherited = entry.orphaned && self.recall.inherited.contains(&prefix);
            let is_kept = is_vacant || is_inherited || entry.claimants().next().is_some();
            changed |= self.table.set(prefix, is_kept.then_some(Slot { service, speakers }));
            match entry.announcers() {
                0 | 1 => self.shared.remove(&prefix),
                _ => self.shared.insert(prefix),
            };
            if !is_vacant {
                self.vacant.remove(&prefix);
            }
            if !is_kept {
                self.entries.remove(&prefix);
            }
            if prefix.prefix_len() == prefix.max_prefix_len() {
                changed |= self.review_anycast(now, prefix.addr(), before.or(chosen), metric);
            }
        }
        for address in std::mem::take(&mut self.restored) {
            match self.table.anycast(address) {
                Some(anycast) if now < anycast.restarted_until => self.restored.push(address),
                _ => changed |= self.review_anycast(now, address, None, metric),
            }
        }
        self.recall.unheard = unheard;
        changed
    }

    /// Says whether the table changed. `former` is the address's node, in case it has only now become anycast.
    fn review_anycast(
        &mut self,
        now: Time,
        address: IpAddr,
        former: Option<NodeId>,
        metric: impl Fn(NodeId) -> Metric,
    ) -> bool {
        let known = self.table.anycast(address).cloned();
        let Some(entry) = self.entries.get(&address.into()) else {
            return self.table.set_anycast(address, known.filter(|it| now < it.restarted_until));
        };
        let is_starting = now - self.first_heard < SETTLING;
        let former = former.map(|node| entry.former.filter(|_| is_starting).unwrap_or(node));
        let new = || former.filter(|_| self.is_shared(address.into())).map(|node| Anycast::new(now, node));
        let Some(mut anycast) = known.or_else(new) else { return false };
        if let Some(node) = entry.chosen {
            anycast.choose(node, is_starting && entry.former.is_none());
        }
        // A hole is soon mended, and several drains add up to as much. Neither is worth a connection.
        let least = entry.eligible().map(&metric).min().unwrap_or(Metric::INFINITE);
        anycast.review(now, entry.eligible(), |node| match entry.may_serve(node) {
            true if metric(node) < RESTARTING && metric(node) - least <= DARK => Standing::Serving,
            false if self.nodes.contains_key(&node) => Standing::Withdrawn,
            _ if self.recall.has_given_up(now, node) => Standing::Withdrawn,
            _ => Standing::Absent,
        });
        self.table.set_anycast(address, Some(anycast))
    }
}
