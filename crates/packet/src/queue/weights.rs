//! Shares a tunnel between tenants by their weights, with start-time fair queueing (Goyal, Vin and Cheng).
//!
//! Each tenant has a *tag*, which grows by the bytes that it sends over its weight, and the lowest tag goes next. A
//! tenant whose light flows wait may go a few packets early, which its bulk pays back. Otherwise its calls would wait
//! out the turns that its own backups had earned for all the others.

use std::collections::BTreeSet;

use foldhash::HashMap;

use super::subqueue::FEW_PACKETS;
use super::tenant::TenantQueue;
use crate::tenant::Tenancy;

/// What a byte adds to the tag of a tenant of weight 1. It is more than any weight, so that no packet is free.
const BYTE: i64 = 1 << 16;

struct Member {
    queue: TenantQueue,
    tenancy: Tenancy,
    tag: i64,
    /// Its place in [`Weights::waiting`].
    listed: Option<i64>,
    /// Bytes since the last census.
    sent: f64,
}

impl Member {
    fn new(tenancy: Tenancy, overhead: usize) -> Self {
        Self { queue: TenantQueue::new(overhead), tenancy, tag: 0, listed: None, sent: 0.0 }
    }

    fn weight(&self) -> f64 {
        self.tenancy.weight.into()
    }

    fn cost(&self, bytes: usize) -> i64 {
        bytes as i64 * BYTE / i64::from(self.tenancy.weight)
    }
}

pub(super) struct Weights {
    overhead: usize,
    /// The first is for the packets of no tenant. While it is the only one, no turns are kept.
    members: Vec<Member>,
    /// The others' positions, by their keys.
    positions: HashMap<u64, usize>,
    /// The members that wait for a turn, and the sum of their weights.
    waiting: BTreeSet<(i64, usize)>,
    waiting_weight: f64,
    /// The member whose turn it is, and the bytes that are left of that.
    turn: Option<(usize, f64)>,
    /// The highest place that has had a turn. A tenant that was idle starts from here, so it saves nothing up.
    clock: i64,
}

impl Weights {
    pub fn new(overhead: usize) -> Self {
        Self {
            overhead,
            members: vec![Member::new(Tenancy::NONE, overhead)],
            positions: HashMap::default(),
            waiting: BTreeSet::new(),
            waiting_weight: 0.0,
            turn: None,
            clock: 0,
        }
    }

    pub fn queues_mut(&mut self) -> impl Iterator<Item = &mut TenantQueue> {
        self.members.iter_mut().map(|it| &mut it.queue)
    }

    pub fn is_empty(&self) -> bool {
        let is_empty = |position: usize| self.members[position].queue.is_empty();
        is_empty(0)
            && self.turn.is_none_or(|it| is_empty(it.0))
            && self.waiting.iter().all(|it| is_empty(it.1))
    }

    /// The sum of the weights of the tenants that have bulk flows.
    pub fn bulk_weight(&self) -> f64 {
        self.members.iter().filter(|it| it.queue.bulk_flows > 0).map(Member::weight).sum()
    }

    /// How many tenants wait for a turn.
    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn queue_at(&mut self, position: usize) -> &mut TenantQueue {
        &mut self.members[position].queue
    }

    /// The position of the tenant's queue, which holds until the next census.
    #[inline]
    pub fn position_of(&mut self, tenancy: Tenancy) -> usize {
        if tenancy.is_none() { 0 } else { self.find_or_add(tenancy) }
    }

    fn find_or_add(&mut self, tenancy: Tenancy) -> usize {
        let position = *self.positions.entry(tenancy.key).or_insert(self.members.len());
        if position == self.members.len() {
            self.members.push(Member::new(tenancy, self.overhead));
            self.enlist(0);
        }
        // A reload may have changed its weight.
        let member = &mut self.members[position];
        self.waiting_weight += member.listed.map_or(0.0, |_| f64::from(tenancy.weight) - member.weight());
        member.tenancy = tenancy;
        position
    }

    /// Call this when the queue at `position` has taken a packet.
    #[inline]
    pub fn enlist(&mut self, position: usize) {
        if self.members.len() > 1 && self.turn.is_none_or(|it| it.0 != position) {
            let member = &mut self.members[position];
            member.tag = member.tag.max(self.clock);
            self.list(position);
        }
    }

    fn list(&mut self, position: usize) {
        let member = &mut self.members[position];
        let lead = if member.queue.has_light_flows_waiting() { FEW_PACKETS as usize } else { 0 };
        let place = member.tag - member.cost(lead);
        match member.listed {
            Some(listed) if listed <= place => return,
            Some(listed) => _ = self.waiting.remove(&(listed, position)),
            None => self.waiting_weight += member.weight(),
        }
        member.listed = Some(place);
        self.waiting.insert((place, position));
    }

    /// Has the tenant whose turn it is `send` a packet, and gives its size. A round of turns has about `round` bytes,
    /// so on a fast tunnel a turn is a run of packets.
    #[inline]
    pub fn serve(
        &mut self,
        round: f64,
        mut send: impl FnMut(&mut TenantQueue) -> Option<usize>,
    ) -> Option<usize> {
        loop {
            let is_shared = self.members.len() > 1;
            let (position, left) = if is_shared { self.take_turn(round)? } else { (0, 0.0) };
            match send(&mut self.members[position].queue) {
                size if !is_shared => return size,
                None => {}
                Some(size) => {
                    self.charge(position, size, left - size as f64);
                    return Some(size);
                }
            }
        }
    }

    fn take_turn(&mut self, round: f64) -> Option<(usize, f64)> {
        self.turn.take().or_else(|| {
            let (place, position) = self.waiting.pop_first()?;
            let member = &mut self.members[position];
            let bytes = round * member.weight() / self.waiting_weight;
            self.waiting_weight -= member.weight();
            (member.listed, self.clock) = (None, self.clock.max(place));
            Some((position, bytes))
        })
    }

    fn charge(&mut self, position: usize, size: usize, left: f64) {
        let member = &mut self.members[position];
        member.tag += member.cost(size);
        member.sent += size as f64;
        // An empty queue keeps its turn for one more call, in which it learns that none of its packets is waiting.
        if left > 0.0 || member.queue.is_empty() {
            self.turn = Some((position, left))
        } else {
            self.list(position)
        }
    }

    /// Forgets idle tenants, and gives each of the others its part of the pace, which has allowed `allowed` bytes.
    pub fn take_census(&mut self, allowed: f64) {
        self.members.retain(|it| it.tenancy.is_none() || !it.queue.is_idle());
        self.share_out(allowed);
        self.positions = self.members.iter().map(|it| it.tenancy.key).zip(0..).skip(1).collect();
        self.waiting.clear();
        (self.waiting_weight, self.turn) = (0.0, None);
        // Tags start again from zero, so that they never overflow.
        let clock = std::mem::take(&mut self.clock);
        for position in 0..self.members.len() {
            let member = &mut self.members[position];
            (member.tag, member.listed, member.sent) = ((member.tag - clock).max(0), None, 0.0);
            if !member.queue.is_empty() {
                self.enlist(position);
            }
        }
    }

    /// A tenant could have had what nobody used, or else shared by weight with those that got the most for theirs.
    fn share_out(&mut self, allowed: f64) {
        let sent: f64 = self.members.iter().map(|it| it.sent).sum();
        let whole = allowed.max(sent).clamp(1.0, f64::MAX);
        let most = self.members.iter().map(|it| it.sent / it.weight()).fold(0.0, f64::max);
        let is_heavy = |it: &Member| it.sent / it.weight() > most / 2.0;
        let heavy = self.members.iter().filter(|it| is_heavy(it));
        let (pool, weights) =
            heavy.fold((whole - sent, 0.0), |sum, it| (sum.0 + it.sent, sum.1 + it.weight()));
        for member in &mut self.members {
            let (bytes, weight) = if is_heavy(member) { (0.0, 0.0) } else { (member.sent, member.weight()) };
            let shared = (pool + bytes) * (member.weight() / (weights + weight));
            member.queue.part = shared.max(whole - sent + member.sent) / whole;
        }
    }
}
