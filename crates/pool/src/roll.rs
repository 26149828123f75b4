//! Who holds each of the pools' ids, as far as this node knows.
//!
//! There is one row for each id, so the node never has two holders. A row gives way to a later generation. It gives way to an
//! earlier one only once it has been silent for the pool's `gone_after`, so that no wrong clock blocks an id for good.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use neap_api::control::pools::Attendance;
use neap_config::policy::{Policy, Pool};
use neap_core::{NodeId, Span};
use serde::{Deserialize, Serialize};

use crate::seat::{Pass, Seat};

/// A member that has said that it leaves keeps its tunnels for at most this long, to stop in order.
const LINGER: Span = Span::secs(12);
/// So many rows fit the reply to an errand.
const PAGE: usize = 500;

struct Row {
    generation: u64,
    /// There is none if only another node has told of the holder.
    seat: Option<Arc<Seat>>,
    /// The policy honours the seat.
    is_honoured: bool,
    has_left: bool,
    /// Since the holder was last heard, or said that it leaves. Time in which this node stood still does not count.
    silent: Span,
    gone_after: Span,
}

impl Row {
    fn new(pool: &Pool, generation: u64) -> Self {
        let gone_after = pool.gone_after();
        Self { generation, seat: None, is_honoured: true, has_left: false, silent: Span::ZERO, gone_after }
    }

    fn is_present(&self) -> bool {
        self.is_honoured && !self.has_left && self.silent < self.gone_after
    }

    fn outranks(&self, generation: u64) -> bool {
        self.generation >= generation
            && self.silent < self.gone_after
            && self.seat.as_ref().is_none_or(|it| it.is_authentic())
    }

    fn attendance(&self, id: NodeId) -> Attendance {
        Attendance(id.0, self.generation, self.silent.0 / 1000, self.has_left || !self.is_honoured)
    }
}

/// A row in a gateway's state, by which its members get their tunnels back at once after a restart.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedRow {
    row: Attendance,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    seat: Option<String>,
}

pub struct Roll {
    me: NodeId,
    pub(crate) policy: Arc<Policy>,
    rows: BTreeMap<NodeId, Row>,
    changed: BTreeSet<NodeId>,
}

/// What changes it.
impl Roll {
    pub fn new(me: NodeId, policy: Arc<Policy>, saved: &[SavedRow]) -> Self {
        let mut roll = Self { me, policy: policy.clone(), rows: BTreeMap::new(), changed: BTreeSet::new() };
        for SavedRow { row, seat } in saved {
            roll.hear_of(*row);
            if let Some((row, seat)) =
                roll.rows.get_mut(&NodeId(row.0)).zip(seat.as_deref().and_then(Seat::parse))
            {
                (row.seat, row.silent) = (Some(seat.checked_before().into()), Span::ZERO);
            }
        }
        roll.follow(policy);
        roll
    }

    /// Takes a new policy, which may have revoked members or removed their pool.
    pub fn follow(&mut self, policy: Arc<Policy>) {
        self.rows.retain(|&id, row| {
            let before = (row.is_honoured, row.gone_after);
            row.is_honoured = row.seat.as_ref().is_none_or(|it| it.pool(&policy).is_some());
            let stays = policy.pool_of(id).map(|pool| row.gone_after = pool.gone_after()).is_some();
            self.changed.extend((!stays || before != (row.is_honoured, row.gone_after)).then_some(id));
            stays
        });
        self.policy = policy;
    }

    /// The seat's holder has just been heard. Says whether it is the holder of its id here.
    pub fn hear(&mut self, seat: &Arc<Seat>) -> bool {
        let Some(pool) = seat.pool(&self.policy) else { return false };
        let row = self.rows.get(&seat.id);
        let is_same = row.is_some_and(|it| {
            it.generation == seat.generation && it.seat.as_ref().is_none_or(|it| it == seat)
        });
        if !is_same && row.is_some_and(|it| it.outranks(seat.generation)) {
            return false;
        }
        if row.is_none_or(|it| it.seat.as_ref() != Some(seat)) {
            // A forgery must displace nothing, and take no place at a gateway. Elsewhere it only gets no key.
            if (row.is_some() || pool.gateways.contains(&self.me)) && !seat.is_authentic() {
                return false;
            }
            let has_left = is_same && row.is_some_and(|it| it.has_left);
            self.rows.insert(
                seat.id,
                Row { seat: Some(seat.clone()), has_left, ..Row::new(pool, seat.generation) },
            );
            self.changed.insert(seat.id);
        }
        self.change(seat.id, |row| row.silent = if row.has_left { row.silent } else { Span::ZERO });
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

    /// Takes a row of another node's roll.
    pub fn hear_of(&mut self, Attendance(id, generation, silent_ms, has_left): Attendance) {
        let (id, silent) = (NodeId(id), Span(silent_ms.saturating_mul(1000)));
        let Some(pool) = self.policy.pool_of(id) else { return };
        let told = Row { has_left, silent, ..Row::new(pool, generation) };
        match self.rows.get(&id) {
            Some(row) if row.generation == generation => self.change(id, |row| {
                row.has_left |= has_left;
                row.silent = if row.has_left { row.silent } else { row.silent.min(silent) };
            }),
            Some(row) if row.outranks(generation) || silent >= told.gone_after => {}
            _ => _ = (self.rows.insert(id, told), self.changed.insert(id)),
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

    fn change(&mut self, id: NodeId, change: impl FnOnce(&mut Row)) {
        let Some(row) = self.rows.get_mut(&id) else { return };
        let was_present = row.is_present();
        change(row);
        self.changed.extend((row.is_present() != was_present).then_some(id));
    }

    /// The ids whose holders may have come, gone or changed since this was last asked.
    pub fn take_changed(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.changed)
    }
}

/// What it says.
impl Roll {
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

    fn own_rows(&self) -> impl Iterator<Item = (NodeId, &Row)> {
        self.own_pools().flat_map(Pool::ids).filter_map(|id| Some((id, self.rows.get(&id)?)))
    }

    /// The members that this gateway has tunnels for. Two gateways that were parted may each have admitted one of the same name,
    /// and then the earlier keeps it.
    pub fn guests(&self, is_routed: impl Fn(NodeId) -> bool) -> Vec<&Arc<Seat>> {
        let is_leaving =
            |id, row: &Row| row.is_honoured && row.has_left && row.silent < LINGER && is_routed(id);
        let mut rows =
            Vec::from_iter(self.own_rows().filter(|&(id, row)| row.is_present() || is_leaving(id, row)));
        rows.sort_by_key(|(_, row)| (row.has_left, row.generation));
        let mut names = BTreeSet::new();
        let seats = rows.into_iter().filter_map(|(_, row)| row.seat.as_ref());
        seats.filter(|it| names.insert(it.pass.name.to_lowercase())).collect()
    }

    /// The rows of a pool from this id on, and the id with which the next page begins.
    pub fn page(&self, pool: &str, from: NodeId) -> (Vec<Attendance>, Option<NodeId>) {
        let pool = self.policy.pools.iter().find(|it| it.name == pool);
        let is_wanted = |(id, row): &(&NodeId, &Row)| {
            row.silent < row.gone_after && pool.is_some_and(|it| it.block_of(**id).is_some())
        };
        let mut rows = self.rows.range(from..).filter(is_wanted);
        let page = rows.by_ref().take(PAGE).map(|(&id, row)| row.attendance(id)).collect();
        (page, rows.next().map(|it| *it.0))
    }

    pub fn save(&self) -> Vec<SavedRow> {
        let saved = |(id, row): (_, &Row)| SavedRow {
            row: row.attendance(id),
            seat: row.seat.as_ref().filter(|_| row.is_present()).map(|it| it.text()),
        };
        self.own_rows().map(saved).collect()
    }

    /// Whether the pass has a row, whatever has become of that seat.
    pub(crate) fn remembers(&self, pass: &Pass) -> bool {
        self.own_rows().any(|(_, row)| row.seat.as_ref().is_some_and(|it| it.pass == *pass))
    }

    /// Whether the seat's holder has said that it leaves, or has been replaced.
    pub(crate) fn has_ended(&self, seat: &Seat) -> bool {
        self.rows.get(&seat.id).is_some_and(|row| match row.generation == seat.generation {
            true => row.has_left,
            false => row.outranks(seat.generation),
        })
    }

    /// How long the id has been unused, and its last generation, unless it is held.
    pub(crate) fn vacancy(&self, id: NodeId) -> Option<(Span, u64)> {
        match self.rows.get(&id) {
            Some(row) => (!row.is_present()).then_some((row.silent, row.generation)),
            None => Some((Span(u64::MAX), 0)),
        }
    }
}
