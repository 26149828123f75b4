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
//!
//! A prefix that no node serves stays the overlay's by the rule in [`guards`], or as the fleet's policy
//! [lists](Directory::set_listed) it. One inside a declared range needs neither, and is dropped when it is withdrawn.

mod conflicts;
mod entry;
mod exits;
mod guards;
mod recall;
mod remembered;
mod substitutes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use ipnet::IpNet;
use neap_core::{DARK, MAX_FOREIGN_PREFIXES, MAX_PREFIXES, Metric, NodeId, Record, Span, Time};

pub use self::conflicts::{Conflict, ConflictKind};
pub use self::entry::{Change, RESTARTING};
use self::entry::{Entry, Role, SETTLING};
pub use self::guards::Guards;
pub use self::remembered::{AWAIT, LINGER, Recollection};
use self::remembered::{NEIGHBOURS_ANSWER, Recall};
pub use self::substitutes::Choice;
use crate::anycast::{Anycast, Standing};
use crate::declared::Declared;
use crate::filter::{Filter, Refusal, is_default};
use crate::prefix_table::{Lapse, PrefixTable, Service, Slot};

/// A packet that was delivered here just before its prefix was withdrawn may come back from the host. Sent on, it
/// would start a new trail. So for this long nothing enters here for that prefix.
const VACANCY: Span = Span::secs(2);
/// The way round a relay that restarts is over within this time.
const LASTING: Span = Span::secs(12);
/// Past so many guards for prefixes that a node does not serve, those are merged. That leaves room for a node that loses
/// all that it has.
const MAX_WITHHELD: usize = 2 * MAX_PREFIXES;

/// Keeps a [`PrefixTable`] up to date, with work in proportion to what changed.
#[derive(Debug)]
pub struct Directory {
    me: NodeId,
    nodes: BTreeMap<NodeId, Vec<IpNet>>,
    /// What is guarded on each other node's account.
    guards: BTreeMap<NodeId, Guards>,
    /// The part of that which is not in `nodes`, in order of role.
    withheld: BTreeMap<NodeId, Vec<IpNet>>,
    /// The nodes whose withheld prefixes might be merged, in order of how many those are.
    mergeable: BTreeSet<(usize, NodeId)>,
    /// The nodes whose guards have been merged since [`Self::take_merged`].
    merged: BTreeSet<NodeId>,
    /// See [`Self::set_listed`].
    listed: BTreeSet<IpNet>,
    /// The lost prefixes inside the ranges, in the order in which their senders are to get errors.
    lingering: VecDeque<(Time, IpNet)>,
    declared: Arc<Declared>,
    /// The host's own rules for prefixes, which a merged guard must obey too.
    filter: Filter,
    /// How many prefixes there are in `nodes` and `withheld` together.
    claims: usize,
    drained: BTreeSet<NodeId>,
    /// Those of them that are only stopping.
    stopping: BTreeSet<NodeId>,
    /// See [`Self::set_failing_exits`].
    failing_exits: [BTreeSet<NodeId>; 2],
    /// When each of a node's drains began, of itself or of its tunnels, and how many the new records have.
    drains_since: BTreeMap<NodeId, Vec<Time>>,
    drain_counts: BTreeMap<NodeId, usize>,
    entries: HashMap<IpNet, Box<Entry>>,
    /// The prefixes with more than one announcer.
    shared: BTreeSet<IpNet>,
    /// The single addresses that each node announces and this one refuses. One of this node's own among them is anycast.
    unaccepted: BTreeMap<NodeId, Vec<IpNet>>,
    /// This node's former prefixes, and when the [`VACANCY`] of each ends.
    vacant: BTreeMap<IpNet, Time>,
    /// The anycast addresses of the last run, until their nodes have had time to be heard of.
    restored: Vec<IpAddr>,
    recall: Recall,
    /// When another node first served a prefix.
    first_heard: Time,
    dirty: HashSet<IpNet>,
    table: PrefixTable,
    /// The table has a new filter, newly held prefixes or other stranded traffic, and [`Self::refresh`] has not yet said so.
    refiltered: bool,
}

/// Sorts by address, and a prefix before those inside it.
fn in_order(prefixes: impl IntoIterator<Item = IpNet>) -> Vec<IpNet> {
    let mut prefixes = Vec::from_iter(prefixes);
    prefixes.sort_by_cached_key(|prefix| match prefix {
        IpNet::V4(it) => (false, it.addr().to_bits().into(), it.prefix_len()),
        IpNet::V6(it) => (true, it.addr().to_bits(), it.prefix_len()),
    });
    prefixes
}

impl Directory {
    pub fn new(me: NodeId) -> Self {
        Self {
            me,
            nodes: BTreeMap::new(),
            guards: BTreeMap::new(),
            withheld: BTreeMap::new(),
            mergeable: BTreeSet::new(),
            merged: BTreeSet::new(),
            listed: BTreeSet::new(),
            declared: Arc::default(),
            lingering: VecDeque::new(),
            filter: Filter::default(),
            claims: 0,
            drained: BTreeSet::new(),
            stopping: BTreeSet::new(),
            failing_exits: Default::default(),
            drains_since: BTreeMap::new(),
            drain_counts: BTreeMap::new(),
            entries: HashMap::default(),
            shared: BTreeSet::new(),
            unaccepted: BTreeMap::new(),
            vacant: BTreeMap::new(),
            restored: Vec::new(),
            recall: Recall::default(),
            first_heard: Time::NEVER,
            dirty: HashSet::default(),
            table: PrefixTable::new(me),
            refiltered: false,
        }
    }

    pub fn table(&self) -> &PrefixTable {
        &self.table
    }

    /// Each prefix is compared with the closest one around it. A default route lies around everything by design,
    /// and is no conflict.
    pub fn conflicts(&self) -> Vec<Conflict> {
        let prefixes = in_order(self.entries.keys().copied());
        conflicts::find(prefixes.into_iter().map(|prefix| (prefix, &*self.entries[&prefix])))
    }

    pub fn prefixes(&self, node: NodeId) -> &[IpNet] {
        self.nodes.get(&node).map_or(&[], Vec::as_slice)
    }

    /// All that is guarded on the node's account, whether or not it serves that.
    pub fn guards(&self, node: NodeId) -> Option<&Guards> {
        self.guards.get(&node)
    }

    /// The nodes that have a record or any guards.
    pub fn guarded_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.guards.keys().copied()
    }

    /// The nodes whose guards have been merged since the last call, which any node's record may cause.
    pub fn take_merged(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.merged)
    }

    /// The prefixes that are guarded on the node's account, though it does not serve them.
    pub fn withheld(&self, node: NodeId) -> &[IpNet] {
        self.withheld.get(&node).map_or(&[], Vec::as_slice)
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

    /// Whether a record that this run has heard lists the prefix.
    pub fn is_announced(&self, prefix: IpNet) -> bool {
        let is_word =
            |entry: &Entry, node| entry.role(node) != Some(Role::Suspended) && !self.is_unheard(node);
        self.entries.get(&prefix).is_some_and(|it| it.present_claimants().any(|node| is_word(it, node)))
    }

    /// Whether the prefix is the overlay's, and not only for having been announced once.
    pub fn is_current(&self, prefix: IpNet) -> bool {
        self.entries.get(&prefix).is_some_and(|entry| !entry.is_withdrawn())
    }

    /// Whether the prefix is the overlay's, if only on the last run's word.
    pub fn remembers(&self, prefix: IpNet) -> bool {
        self.entries.contains_key(&prefix)
    }

    /// Whether a node served the prefix at the last refresh.
    pub fn is_served(&self, prefix: IpNet) -> bool {
        self.entries.get(&prefix).is_some_and(|entry| entry.chosen.is_some())
    }

    pub fn has_record(&self, node: NodeId) -> bool {
        self.nodes.contains_key(&node)
    }

    /// The nodes on whose account the prefix is the overlay's.
    pub fn claimants(&self, prefix: IpNet) -> impl Iterator<Item = NodeId> {
        self.entries.get(&prefix).into_iter().flat_map(|entry| entry.claimants())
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

    pub fn filter(&self) -> &Filter {
        &self.filter
    }

    /// Takes the filter's rules for sources. Those for prefixes come with each record.
    pub fn set_filter(&mut self, filter: &Filter) {
        self.table.set_filter(filter);
        self.filter.clone_from(filter);
        self.refiltered = true;
    }

    /// Replaces the prefixes that are the overlay's by the fleet's policy, whether or not a node has ever announced them.
    /// The host keeps the guard of one that leaves the list.
    pub fn set_listed(&mut self, listed: BTreeSet<IpNet>) {
        for &prefix in listed.symmetric_difference(&self.listed) {
            let entry = self.entries.entry(prefix).or_default();
            entry.is_listed = listed.contains(&prefix);
            entry.orphaned |= !entry.is_listed;
            self.dirty.insert(prefix);
        }
        self.listed = listed;
    }

    /// Says which traffic needs a standby. Call [`Self::touch_shared`] with it.
    pub fn set_stranded(&mut self, stranded: crate::stranded::Stranded) {
        self.refiltered |= self.table.set_stranded(stranded);
    }

    pub fn listed(&self) -> &BTreeSet<IpNet> {
        &self.listed
    }

    /// Says which networks this node's addresses lie in, and which ranges are declared. No exit is sent anything for those.
    pub fn set_space(&mut self, addresses: &[IpNet], ranges: &BTreeSet<IpNet>) {
        self.table.set_space(addresses, ranges);
        self.refiltered = true;
    }

    pub fn set_declared(&mut self, declared: Arc<Declared>) {
        self.declared = declared;
    }

    /// Whether a range keeps the prefix off the host's own routes, so that it needs no guard once no node has it.
    pub fn is_kept_by_range(&self, prefix: IpNet) -> bool {
        self.table.is_in_range(prefix) && !self.declared.leaves(prefix)
    }

    /// Takes up the anycast addresses of the last run, so that no connection goes to whichever node is heard of first.
    pub fn restore(&mut self, now: Time, saved: &BTreeMap<IpAddr, crate::traffic::SavedAnycast>) {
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

    /// Replaces what `node` announces. `None` says that its record has expired, which lifts no guard.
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
        let before = self.release(node);
        self.drained.remove(&node);
        self.stopping.remove(&node);
        // A stop is no drain, and nor does it end one.
        let running = record.and_then(|it| it.roles).filter(|it| !it.stopping);
        self.drain_counts
            .extend(running.map(|it| (node, usize::from(it.drained) + usize::from(it.drained_tunnels))));
        self.recall.unheard.remove(&node);
        let mut guards = self.guards.remove(&node).unwrap_or_default();
        let had: BTreeSet<_> = guards.all().collect();
        let mut roles = Vec::new();
        if let Some(record) = record {
            self.drained.extend(record.roles.filter(|roles| roles.drained).map(|_| node));
            self.stopping.extend(record.roles.filter(|roles| roles.stopping).map(|_| node));
            // A guard that was kept when its prefix was withdrawn stays. The host's ways are not yet known just after a start.
            let kept = guards.withdrawn.clone();
            guards.hear(record);
            guards.withdrawn.retain(|it| kept.contains(it) || !self.is_kept_by_range(*it));
            roles.extend(guards.prefixes.iter().map(|&prefix| (prefix, Role::Suspended)));
            // Of a prefix that is listed twice, the first place counts.
            let listed = record.prefixes.iter().map(IpNet::trunc).enumerate().rev();
            roles.extend(listed.map(|(position, prefix)| (prefix, Role::of(record, position, prefix))));
        }
        // Of several roles for one prefix, the last is kept.
        let idle = guards.prefixes.iter().map(|&prefix| (prefix, Role::Absent));
        let withdrawn = guards.withdrawn.iter().map(|&prefix| (prefix, Role::Withdrawn));
        let mut roles: BTreeMap<_, _> = withdrawn.chain(idle).chain(roles).collect();
        let (count, mut unaccepted) = (roles.len(), Vec::new());
        roles.retain(|&prefix, role| {
            let Err(why) = check(prefix) else { return true };
            *role = Role::Forbidden.max(*role);
            unaccepted.extend((prefix == prefix.addr().into()).then_some(prefix));
            match why {
                Refusal::Unroutable | Refusal::NotAccepted | Refusal::Protected => false,
                Refusal::Attached => true,
                // One node's slip must not cost the others their default route, or the way to a peer. So these get no new
                // guard, but keep the one that they have.
                Refusal::Origin => !is_default(prefix) || had.contains(&prefix),
                Refusal::Endpoint => self.remembers(prefix) || had.contains(&prefix),
            }
        });
        self.dirty.extend(unaccepted.iter().filter(|it| self.entries.contains_key(it)));
        match unaccepted.is_empty() {
            true => self.unaccepted.remove(&node),
            false => self.unaccepted.insert(node, unaccepted),
        };
        let has_all = roles.len() == count;
        guards.retain(|prefix| has_all || roles.contains_key(&prefix));
        if node != self.me && (record.is_some() || !roles.is_empty()) {
            self.guards.insert(node, guards);
        }
        self.nodes.extend(record.map(|_| (node, Vec::new())));
        self.claim(node, roles, &before);

        if self.withheld(node).len() > MAX_WITHHELD {
            self.merge_guards(node);
        }
        // The router caps what is announced, but does not see what is withheld. The longest list of that gives way first.
        while self.claims > MAX_FOREIGN_PREFIXES + self.prefixes(self.me).len()
            && let Some(&(_, node)) = self.mergeable.last()
        {
            self.merge_guards(node);
        }
    }

    /// Lifts guards at the operator's request. Set the node's record again next: what that announces comes back.
    pub fn forget(&mut self, node: NodeId, mut is_meant: impl FnMut(IpNet) -> bool) {
        if let Some(guards) = self.guards.get_mut(&node) {
            guards.retain(|prefix| !is_meant(prefix));
        }
    }

    fn merge_guards(&mut self, node: NodeId) {
        let mut idle = self.withheld(node).to_vec();
        idle.sort_unstable();
        let Some(guards) = self.guards.get_mut(&node) else { return };
        guards.merge(&idle, |it| self.filter.may_guard(it));
        let role = |prefix| self.entries.get(&prefix).and_then(|it| it.role(node)).unwrap_or(Role::Withdrawn);
        let roles = guards.all().map(|prefix| (prefix, role(prefix))).collect();
        let has_record = self.has_record(node);
        let before = self.release(node);
        self.nodes.extend(has_record.then(|| (node, Vec::new())));
        self.claim(node, roles, &before);
        self.merged.insert(node);
        if self.withheld(node).len() >= idle.len() {
            self.mergeable.remove(&(self.withheld(node).len(), node));
        }
    }

    /// Takes the node's lists of prefixes away. The entries keep its claims until [`Self::claim`].
    fn release(&mut self, node: NodeId) -> Vec<IpNet> {
        let mut prefixes = self.withheld.remove(&node).unwrap_or_default();
        self.mergeable.remove(&(prefixes.len(), node));
        prefixes.extend(self.nodes.remove(&node).unwrap_or_default());
        self.claims -= prefixes.len();
        prefixes
    }

    /// Gives the node these claims in place of those that it had `before`.
    fn claim(&mut self, node: NodeId, roles: BTreeMap<IpNet, Role>, before: &[IpNet]) {
        for &prefix in before.iter().filter(|it| !roles.contains_key(it)) {
            let entry = self.entries.entry(prefix).or_default();
            entry.set_claim(node, None);
            entry.orphaned = false;
            self.dirty.insert(prefix);
        }
        let mut withheld = Vec::new();
        for (&prefix, &role) in &roles {
            self.entries.entry(prefix).or_default().set_claim(node, Some(role));
            self.dirty.insert(prefix);
            match role.is_withheld() {
                true => withheld.push((role, prefix)),
                false => self.nodes.entry(node).or_default().push(prefix),
            }
        }
        self.claims += roles.len();
        if !withheld.is_empty() {
            withheld.sort_unstable();
            self.mergeable.extend((node != self.me).then_some((withheld.len(), node)));
            self.withheld.insert(node, withheld.into_iter().map(|it| it.1).collect());
        }
    }

    /// Notes that `node` became reachable or unreachable.
    pub fn touch(&mut self, node: NodeId) {
        // A node that has not been heard serves nothing either way.
        if !self.is_unheard(node) {
            self.dirty.extend(self.nodes.get(&node).into_iter().flatten());
        }
    }

    /// Asks for a new look at every prefix that has a choice. Call it now and then, as metrics drift.
    pub fn touch_shared(&mut self) {
        self.dirty.extend(self.shared.iter().chain(self.vacant.keys()).chain(self.recall.choices.keys()));
        self.dirty.extend(
            self.restored.iter().map(|&it| IpNet::from(it)).filter(|it| self.recall.inherited.contains(it)),
        );
        self.recall.may_expire = !self.recall.inherited.is_empty();
    }

    /// Has the next refresh refuse the lost prefixes inside the ranges whose repair has taken too long.
    pub fn end_lingering(&mut self, now: Time) {
        let ended = self.lingering.partition_point(|it| now >= it.0);
        self.dirty
            .extend(self.lingering.drain(..ended).map(|it| it.1).filter(|it| self.entries.contains_key(it)));
    }

    /// Whether the next refresh may have to choose between nodes. If not, it asks of a metric only whether there is a route.
    pub fn has_choice_due(&self) -> bool {
        let has_choice = |prefix| self.entries.get(prefix).is_some_and(|entry| entry.announcers() > 1);
        !self.restored.is_empty() || self.dirty.iter().any(has_choice)
    }

    pub fn is_dirty(&self) -> bool {
        !self.dirty.is_empty() || self.refiltered || self.recall.may_expire
    }

    /// How many prefixes the next refresh will look at.
    pub fn backlog(&self) -> usize {
        self.dirty.len()
    }

    /// Restores the choices from before each drain that has ended. A node's latest drain is taken to end first.
    fn follow_drains(&mut self, now: Time) {
        for (node, count) in std::mem::take(&mut self.drain_counts) {
            let mut began = self.drains_since.remove(&node).unwrap_or_default();
            if let Some(&since) = began.get(count) {
                for &prefix in &self.shared {
                    self.entries.entry(prefix).and_modify(|entry| entry.restore(now, since, LASTING));
                }
                self.dirty.extend(self.shared.iter().copied());
            }
            began.resize(count, now);
            self.drains_since.extend((count > 0).then_some((node, began)));
        }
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
        self.follow_drains(now);
        let unheard = std::mem::take(&mut self.recall.unheard);
        let metric = |node| if unheard.contains_key(&node) { Metric::INFINITE } else { metric(node) };
        self.recall.lost.retain(|&node, _| metric(node) >= RESTARTING);
        self.dirty.extend(self.recall.expire(now));
        for prefix in in_order(std::mem::take(&mut self.dirty)) {
            let entry = self.entries.entry(prefix).or_default();
            let is_awaited = |node| unheard.contains_key(&node) && entry.may_serve(node);
            let last_runs = self.recall.choices.get(&prefix).copied();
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
                || self.recall.awaited.contains(&prefix) && (lacks_undrained() || lacks_nearest()))
                && !entry.may_serve(self.me);
            if let Some(node) = last_runs.filter(|_| !is_waiting) {
                entry.resume(now, node);
            }
            let is_exit = is_default(prefix) && entry.announcers() > 1;
            let away =
                entry.awaited(now, metric).filter(|&node| is_exit && !self.recall.has_given_up(now, node));
            let restarting = away.or(entry.chosen.filter(|node| is_exit && self.stopping.contains(node)));
            let failing = is_exit.then(|| self.failing_exits[usize::from(prefix.addr().is_ipv6())].clone());
            let fails = |node| failing.as_ref().is_some_and(|it| it.contains(&node));
            let metric = |node| match metric(node) {
                _ if Some(node) == away => RESTARTING,
                metric if metric < RESTARTING && fails(node) => metric + DARK,
                metric => metric,
            };
            if let Some(node) = restarting {
                entry.resume(now, node);
            }
            let is_drained = |node| self.drained.contains(&node) && Some(node) != restarting;
            let patience = if is_exit { LASTING } else { Span::ZERO };
            let chosen =
                if is_waiting { None } else { entry.choose((now, patience), self.me, is_drained, metric) };
            if chosen.is_some() {
                self.recall.awaited.remove(&prefix);
                self.recall.choices.remove(&prefix);
            }
            let before = std::mem::replace(&mut entry.chosen, chosen);
            let moved = before != chosen;
            if let Some(node) = before.filter(|_| moved && chosen.is_some()) {
                entry.note_departure(now, node);
            }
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
            if is_news && state == Change::Unreachable && self.table.is_in_range(prefix) {
                entry.lingers_until = now + LINGER;
                self.lingering.push_back((entry.lingers_until, prefix));
            }
            let is_lost_address = chosen.is_none() && entry.is_owned();
            if is_lost_address {
                self.table.note_returning(prefix);
            }
            let is_awaited = state == Change::Unreachable && self.recall.awaited.contains(&prefix);
            // Running connections to an anycast address need no choice. Any node lets their packets get as far as their own.
            let is_anycast = || prefix == prefix.addr().into() && self.table.anycast(prefix.addr()).is_some();
            let stand_in = (is_waiting && !is_vacant && is_anycast())
                .then(|| entry.eligible().find(|&node| metric(node) < RESTARTING))
                .flatten();
            let service = match stand_in {
                Some(node) => Service::By(node),
                None if is_vacant || is_awaited || is_lost_address => Service::Held,
                None => chosen.map_or(Service::Lost, Service::By),
            };
            let speakers = entry.speakers().filter(|&node| node != self.me).collect();
            let is_inherited = || entry.orphaned && self.recall.inherited.contains(&prefix);
            let is_kept =
                is_vacant || entry.is_listed || entry.claimants().next().is_some() || is_inherited();
            let is_leaving = |node| self.drained.contains(&node) && !self.stopping.contains(&node);
            let standby = entry.choose_standby(now, self.me, self.table.stranded(), is_leaving, metric);
            let lapse = match state {
                _ if entry.is_withdrawn() && !is_vacant => Lapse::Withdrawn,
                Change::Suspended if !is_vacant && self.table.is_in_range(prefix) => Lapse::Refused,
                Change::Unreachable if now >= entry.lingers_until && self.table.is_in_range(prefix) => {
                    Lapse::Refused
                }
                _ => Lapse::None,
            };
            changed |= self.table.set(prefix, is_kept.then_some(Slot { service, speakers, standby, lapse }));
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
                changed |= self.table.set_undecided(prefix.addr(), stand_in.is_some());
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
        let entry = self.entries.get(&address.into());
        let is_left = |it: &Entry| it.claimants().next().is_some() && it.present_claimants().next().is_none();
        let Some(entry) = entry.filter(|it| !is_left(it)) else {
            return self.table.set_anycast(address, known.filter(|it| now < it.restarted_until));
        };
        let is_starting = now - self.first_heard < SETTLING;
        let former = former.map(|node| entry.former.filter(|_| is_starting).unwrap_or(node));
        let had_one_node = !is_starting;
        let is_shared = |node| {
            let has_address = |all: &Vec<IpNet>| all.binary_search(&address.into()).is_ok();
            self.is_shared(address.into()) || node == self.me && self.unaccepted.values().any(has_address)
        };
        let new = || former.filter(|&node| is_shared(node)).map(|node| Anycast::new(now, node, had_one_node));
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
