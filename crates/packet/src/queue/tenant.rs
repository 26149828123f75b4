//! One tenant's packets, or all those of no tenant.
//!
//! Each priority has a [`Tin`], and the [policy](super::policy) says which tin sends next. The policy is applied to the
//! tenant's own part of the pace, so nothing that one tenant sends or marks changes the order of another's packets.

use neap_core::{ByPriority, Count, NodeId, Priority, Rate, Time};

use super::offer::Offer;
use super::policy::{Demand, TURNS, Turn};
use super::shares::Shares;
use super::tin::Tin;

/// When TCP slows down and its queue runs dry, other busy tenants take its turns for good. So beside those, a tenant's
/// only bulk flow may queue for this many times as long as usual. The need falls with the root of the number of flows.
const MOST_PATIENCE: f64 = 3.0;

pub(super) struct TenantQueue {
    pub tins: ByPriority<Tin>,
    shares: Shares,
    /// The part of the pace that it could have had before the last census.
    pub part: f64,
    /// The bytes that each priority has offered since the last census.
    demands: ByPriority<Demand>,
    pub bulk_flows: u32,
}

impl TenantQueue {
    pub fn new(overhead: usize) -> Self {
        let tins = ByPriority::from_fn(|_| Tin::new(overhead));
        Self { tins, shares: Shares::default(), part: 1.0, demands: ByPriority::default(), bulk_flows: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.tins.values().all(Tin::is_empty)
    }

    /// Whether it is empty, and has been offered nothing since the last census.
    pub fn is_idle(&self) -> bool {
        self.is_empty() && self.demands.values().all(|it| it.firm + it.bulk == 0.0)
    }

    pub fn has_light_flows_waiting(&self) -> bool {
        self.tins.values().any(Tin::has_light_flows_waiting)
    }

    /// Counts a packet, given `all` the bytes that the tunnel was lately offered. Returns the sender that it is filed
    /// under, and whether it is bulk.
    #[inline]
    pub fn note(&mut self, now: Time, pace: Rate, offer: Offer, all: u64) -> (NodeId, bool) {
        let (tin, demand) = (&mut self.tins[offer.priority], &mut self.demands[offer.priority]);
        let size = tin.store.size_of(offer.length);
        let (ingress, is_bulk) = tin.note(offer, self.part * all as f64);
        *if is_bulk { &mut demand.bulk } else { &mut demand.firm } += size as f64;
        self.shares.offered(now, self.part * pace, offer.priority, size, is_bulk);
        (ingress, is_bulk)
    }

    /// Hands `send` the next datagram, and gives its size on the tunnel.
    #[inline]
    pub fn send_next(
        &mut self,
        now: Time,
        stale_before: Time,
        pace: Rate,
        send: &mut impl FnMut(&mut Vec<u8>),
    ) -> Option<usize> {
        let rate = self.part * pace;
        self.tins.values_mut().for_each(|tin| tin.store.stale_before = stale_before);
        let Some((turn, slot)) = self.next(now, rate) else {
            self.shares.forgive();
            return None;
        };
        let store = &mut self.tins[turn.0].store;
        let size = store.size(slot);
        self.shares.sent(rate, turn, size);
        send(store.datagram(slot));
        Some(size)
    }

    /// Adds what it has dropped since the last call to the tunnel's counts, which outlive it.
    #[inline]
    pub fn move_drops_to(&mut self, totals: &mut ByPriority<Count>) {
        for priority in [Priority::High, Priority::Normal, Priority::Low] {
            let dropped = &mut self.tins[priority].store.dropped;
            if dropped.packets > 0 {
                totals[priority].packets += std::mem::take(&mut dropped.packets);
                totals[priority].bytes += std::mem::take(&mut dropped.bytes);
            }
        }
    }

    /// The slot of the next packet to send, and the turn in which it goes.
    fn next(&mut self, now: Time, rate: Rate) -> Option<((Priority, Turn), usize)> {
        let alone = (Priority::Normal, Turn::All);
        if !self.tins.high.is_active() && !self.tins.low.is_active() {
            return Some((alone, self.take_turn(now, rate, alone, self.bulk_flows > 0)?));
        }
        let is_contested =
            self.bulk_flows > 0 || self.tins.values().filter(|tin| !tin.is_empty()).count() > 1;
        TURNS.into_iter().find_map(|turn| {
            let is_due = self.tins[turn.0].is_active() && self.shares.allows(rate, turn);
            Some((turn, is_due.then(|| self.take_turn(now, rate, turn, is_contested))??))
        })
    }

    /// `is_contested` says that there is bulk, or another priority, for firm traffic to pass.
    #[inline]
    fn take_turn(
        &mut self,
        now: Time,
        rate: Rate,
        (priority, turn): (Priority, Turn),
        is_contested: bool,
    ) -> Option<usize> {
        let (tin, fits) = (&mut self.tins[priority], self.shares.firm_fits(rate, priority));
        match if fits { tin.next_light(now, rate, is_contested) } else { None } {
            None if turn != Turn::Firm => tin.next_in_turn(now, rate, fits && is_contested),
            light => light,
        }
    }

    /// Call this after each census, and say whether several tenants use most of their parts.
    pub fn set_patience(&mut self, is_contested: bool) {
        let patience =
            if is_contested { MOST_PATIENCE / f64::from(self.bulk_flows.max(1)).sqrt() } else { 1.0 };
        self.tins.values_mut().for_each(|tin| tin.store.patience = patience.max(1.0));
    }

    /// Hands `bulk` the bytes of each bulk flow, and gives the rates offered in the `seconds` since the last census.
    pub fn take_census(&mut self, seconds: f64, all: u64, mut bulk: impl FnMut(f64)) -> ByPriority<Demand> {
        self.bulk_flows = 0;
        for tin in self.tins.values_mut() {
            tin.take_census(self.part * all as f64, |bytes| {
                self.bulk_flows += 1;
                bulk(bytes);
            });
        }
        let bytes = std::mem::take(&mut self.demands);
        ByPriority::from_fn(|it| Demand { firm: bytes[it].firm / seconds, bulk: bytes[it].bulk / seconds })
    }
}
