//! Who holds each of the pools' ids, as far as this node knows.
//!
//! There is one row for each id, so the node never has two holders. A row gives way to a later generation. It gives way to an
//! earlier one only once it has been silent for the pool's `gone_after`, or is [unsure](sharing), so that no wrong clock blocks an id for good.

mod row;
mod sharing;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use neap_config::policy::{Policy, Pool};
use neap_core::{NodeId, Span};

use self::row::Row;
pub use self::sharing::SavedRow;
use crate::seat::{Name, Pass, Seat};

/// A member that has said that it leaves keeps its tunnels for at most this long, to stop in order.
const LINGER: Span = Span::secs(12);
/// Nodes count silence in steps, so two that know the same can differ by this much.
const SLACK: Span = Span::secs(1);

pub struct Roll {
    pub(crate) me: NodeId,
    pub(crate) policy: Arc<Policy>,
    /// The names of the policy's nodes, if this node is a gateway.
    listed: BTreeSet<Name>,
    rows: BTreeMap<NodeId, Row>,
    changed: BTreeSet<NodeId>,
    revision: u64,
}

/// What changes it.
impl Roll {
    pub fn new(me: NodeId, policy: Arc<Policy>, saved: &[SavedRow]) -> Self {
        let (listed, rows, changed) = Default::default();
        let mut roll = Self { me, policy: policy.clone(), listed, rows, changed, revision: 1 };
        saved.iter().for_each(|row| roll.restore(row));
        roll.follow(policy);
        roll
    }

    /// Takes a new policy, which may have revoked members or removed their pool.
    pub fn follow(&mut self, policy: Arc<Policy>) {
        self.rows.retain(|&id, row| {
            let Some(pool) = policy.pool_of(id) else {
                self.changed.insert(id);
                return false;
            };
            let before = (row.is_honoured, row.gone_after);
            row.is_honoured = row.seat.as_ref().is_none_or(|it| it.pool(&policy).is_some());
            (row.gone_after, row.is_own) = (pool.gone_after(), pool.gateways.contains(&self.me));
            self.changed.extend((before != (row.is_honoured, row.gone_after)).then_some(id));
            true
        });
        self.policy = policy;
        self.revision += 1;
        self.rows.values_mut().for_each(|row| row.revised = self.revision);
        let is_gateway = self.own_pools().next().is_some();
        self.listed =
            self.policy.nodes.values().filter(|_| is_gateway).map(|it| Name::of(&it.name)).collect();
    }

    /// The seat's holder has just been heard to run. Says whether it is the holder of its id here.
    pub fn hear(&mut self, seat: &Arc<Seat>) -> bool {
        let is_holder = self.enter(seat);
        if is_holder {
            self.change(seat.id, |row| row.has_run = true);
        }
        is_holder
    }

    /// The same for a server that has only asked for its seat.
    pub(crate) fn enter(&mut self, seat: &Arc<Seat>) -> bool {
        let Some(pool) = seat.pool(&self.policy) else { return false };
        let (row, new) = (self.rows.get(&seat.id), Row::new(self.me, pool, seat.generation));
        let is_same = row.is_some_and(|it| it.is_for(seat));
        if !is_same && row.is_some_and(|it| it.outranks(seat.generation)) {
            return false;
        }
        if row.is_none_or(|it| it.seat.as_ref() != Some(seat)) {
            // A forgery must displace nothing, and take no place at a gateway. Elsewhere it only gets no key.
            if (row.is_some() || new.is_own) && !seat.is_authentic() {
                return false;
            }
            let has_left = is_same && row.is_some_and(|it| it.has_left);
            self.replace(seat.id, Row { seat: Some(seat.clone()), has_left, ..new });
        }
        self.change(seat.id, |row| {
            if !row.has_left {
                (row.silent, row.is_unsure) = (Span::ZERO, false);
            }
        });
        true
    }

    /// The holder of the id has given it back.
    pub fn hear_goodbye(&mut self, id: NodeId) {
        self.change(id, |row| {
            if !std::mem::replace(&mut row.has_left, true) {
                row.silent = Span::ZERO;
            }
        });
    }

    /// The server has given up this authentic seat, which the roll may never have heard of.
    pub(crate) fn take_back(&mut self, seat: &Arc<Seat>) {
        if self.rows.get(&seat.id).is_none_or(|it| !it.is_present() && it.highest < seat.generation) {
            self.enter(seat);
        }
        if self.rows.get(&seat.id).is_some_and(|it| it.is_for(seat)) {
            self.hear_goodbye(seat.id);
        }
    }

    /// Ends every other seat that has this one's name or key, so that none comes back with a node that was away.
    pub(crate) fn end_rivals_of(&mut self, seat: &Seat) {
        let is_rival = |it: &Arc<Seat>| {
            it.id != seat.id && (it.pass.name_digest == seat.pass.name_digest || it.pass.key == seat.pass.key)
        };
        let rivals = self.rows.iter().filter(|(_, row)| row.seat.as_ref().is_some_and(is_rival));
        for id in Vec::from_iter(rivals.map(|it| *it.0)) {
            self.change(id, |row| row.has_left = true);
        }
    }

    /// So much time has passed in which this node could have heard the members.
    pub fn age(&mut self, time: Span) {
        for (&id, row) in &mut self.rows {
            let before = row.silent;
            row.silent = Span(before.0.saturating_add(time.0));
            if [row.gone_after, LINGER].iter().any(|it| before < *it && *it <= row.silent) {
                self.changed.insert(id);
            }
        }
    }

    /// This node has stood still, and does not know what has happened meanwhile.
    pub fn doubt(&mut self) {
        self.rows.values_mut().for_each(|row| (row.is_unsure, row.has_run) = (true, false));
    }

    fn replace(&mut self, id: NodeId, row: Row) {
        let former = self.rows.get(&id).filter(|it| it.seat.as_ref().is_none_or(|it| it.is_authentic()));
        let highest = former.map_or(0, |it| it.highest).max(row.highest);
        self.revision += u64::from(row.is_own);
        self.rows.insert(id, Row { highest, revised: self.revision, ..row });
        self.changed.insert(id);
    }

    fn change(&mut self, id: NodeId, change: impl FnOnce(&mut Row)) {
        let Some(row) = self.rows.get_mut(&id) else { return };
        let standing = |row: &Row| (row.is_present(), row.has_run, row.seat.is_some());
        let facts = |row: &Row| (row.is_present(), row.has_left, row.highest, row.seat.is_some());
        let (stood, known, silent) = (standing(row), facts(row), row.silent);
        change(row);
        self.changed.extend((standing(row) != stood).then_some(id));
        // The disk must not have a longer silence than is true, or a crash would cost the member its place.
        if row.is_own && (facts(row) != known || row.silent + SLACK < silent) {
            self.revise(id);
        }
    }

    /// Has the row saved, and read by the other gateways.
    pub(crate) fn revise(&mut self, id: NodeId) {
        self.revision += 1;
        self.rows.entry(id).and_modify(|row| row.revised = self.revision);
    }

    /// The ids whose holders may have come, gone or changed since this was last asked.
    pub fn take_changed(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.changed)
    }
}

/// What it says.
impl Roll {
    /// It rises whenever the roll must be [saved](Self::save) again.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// The last holder of the id, even if that has left. The seat may yet turn out not to be [authentic](Seat::is_authentic).
    pub fn seat(&self, id: NodeId) -> Option<&Arc<Seat>> {
        self.rows.get(&id).filter(|it| it.is_honoured)?.seat.as_ref()
    }

    /// Whether the policy has no pool any more.
    pub fn is_idle(&self) -> bool {
        self.policy.pools.is_empty()
    }

    /// Whether anything is known of the id.
    pub fn has(&self, id: NodeId) -> bool {
        self.rows.contains_key(&id)
    }

    /// Whether the id has a holder that has not left, nor been revoked, nor been silent for too long.
    pub fn is_present(&self, id: NodeId) -> bool {
        self.rows.get(&id).is_some_and(Row::is_present)
    }

    /// The members that are present, as far as their seats are known.
    pub fn members(&self) -> impl Iterator<Item = &Arc<Seat>> {
        self.rows.values().filter(|it| it.is_present()).filter_map(|it| it.seat.as_ref())
    }

    pub fn count(&self, pool: &Pool) -> usize {
        pool.ids().filter(|&id| self.is_present(id)).count()
    }

    /// The pools of which this node is a gateway.
    pub fn own_pools(&self) -> impl Iterator<Item = &Pool> {
        self.policy.pools.iter().filter(|it| it.gateways.contains(&self.me))
    }

    /// The members that this gateway has tunnels for. No two nodes or members among them, or in any other pool, have one name.
    /// Gateways that were parted may each have admitted a server of that name, and then the earlier of those that run keeps it.
    pub fn guests(&self, is_routed: impl Fn(NodeId) -> bool) -> Vec<&Arc<Seat>> {
        let is_leaving =
            |id, row: &Row| row.is_honoured && row.has_left && row.silent < LINGER && is_routed(id);
        let rows = self.rows.iter().filter(|&(&id, row)| row.is_present() || is_leaving(id, row));
        let mut rows = Vec::from_iter(rows.filter_map(|(_, row)| Some((row, row.seat.as_ref()?))));
        rows.sort_by_key(|(row, _)| row.rank());
        let own = BTreeSet::from_iter(rows.iter().filter(|it| it.0.is_own).map(|it| it.1.pass.name_digest));
        let mut free = &own - &self.listed;
        rows.retain(|(row, seat)| {
            let name = &seat.pass.name_digest;
            free.contains(name) && seat.is_authentic() && free.remove(name) && row.is_own
        });
        rows.into_iter().map(|it| it.1).collect()
    }

    /// Whether a node or another server has the name. If the server's own `seat` is present, only a rival that outranks it counts.
    pub(crate) fn is_name_taken(&self, pass: &Pass, seat: Option<&Seat>) -> bool {
        let has_name = |it: &Arc<Seat>| {
            it.pass.name_digest == pass.name_digest && it.pass.key != pass.key && it.is_authentic()
        };
        let mut rivals =
            self.rows.values().filter(|it| it.is_present() && it.seat.as_ref().is_some_and(has_name));
        self.listed.contains(&pass.name_digest)
            || rivals.any(|rival| seat.is_none_or(|it| rival.has_run && rival.generation <= it.generation))
    }

    /// Whether the seat is that of its id's present holder.
    pub(crate) fn holds(&self, seat: &Seat) -> bool {
        self.rows.get(&seat.id).is_some_and(|it| it.is_present() && it.is_for(seat))
    }

    /// Whether this node has had no news of the id since it was started or paused.
    pub(crate) fn is_unsure(&self, id: NodeId) -> bool {
        self.rows.get(&id).is_some_and(|it| it.is_unsure)
    }

    /// Whether this node has heard the id's holder run, since it was started or paused.
    pub(crate) fn has_run(&self, id: NodeId) -> bool {
        self.rows.get(&id).is_some_and(|it| it.has_run)
    }

    /// Whether the pass has a row, whatever has become of that seat.
    pub(crate) fn remembers(&self, pass: &Pass) -> bool {
        self.rows.values().any(|row| row.seat.as_ref().is_some_and(|it| it.pass == *pass))
    }

    /// Whether the seat has been given back, or its id or name has been given out again.
    pub(crate) fn has_ended(&self, seat: &Seat) -> bool {
        let has_ended =
            |row: &Row| if row.is_for(seat) { row.has_left } else { row.highest >= seat.generation };
        self.rows.get(&seat.id).is_some_and(has_ended)
    }

    /// How long the id has been unused, and its highest generation, unless it is held.
    pub(crate) fn vacancy(&self, id: NodeId) -> Option<(Span, u64)> {
        match self.rows.get(&id) {
            Some(row) => (!row.is_present()).then_some((row.silent, row.highest)),
            None => Some((Span(u64::MAX), 0)),
        }
    }
}
