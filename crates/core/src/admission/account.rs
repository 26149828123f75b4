//! What the owner keeps for one queue that is busy or has granted room: its load, agreements and price.

use super::ledger::{Key, Ledger};
use super::room::{FILL, FULL};
use crate::wire::{Class, Hop};
use crate::{Rate, Span, Time, Usage};

/// The firm load is smoothed over this long, unless it jumps by this share of the capacity.
const SMOOTHING: Span = Span::millis(600);
const JUMP: f64 = 0.08;
/// Noise widens the gap between granting and shedding at both ends, by no more than leaves Locality its room.
const MOST_NOISE: f64 = 0.04;
/// Bulk counts as it was at its last peak for this long. BBR's flows all but pause together every 10 s.
const LULL: Span = Span::millis(1500);

#[derive(Clone, Debug, Default)]
pub(super) struct Account {
    usage: Usage,
    firm: Rate,
    /// How far the firm load strays from that, as packets that come at random make it.
    noise: Rate,
    observed: Time,
    /// The bulk load and its number of flows, and when they were last seen.
    bulk: (Rate, f64, Time),
    /// Firm load and bulk flows that are to come, and that are to leave.
    grants: Ledger,
    bulk_grants: Ledger,
    releases: Ledger,
    bulk_releases: Ledger,
    pub price: f64,
}

impl Account {
    pub fn new(now: Time, usage: Usage) -> Self {
        let mut account = Self { firm: usage.offered - usage.bulk, observed: now, ..Self::default() };
        account.observe(now, usage);
        account
    }

    pub fn observe(&mut self, now: Time, usage: Usage) {
        let change = (usage.offered - usage.bulk).max(0.0) - self.firm;
        let weight = (now - self.observed).as_secs() / SMOOTHING.as_secs();
        if change.abs() > JUMP * usage.capacity + 3.0 * self.noise {
            self.firm += change;
        } else {
            self.firm += change * weight.min(1.0);
            self.noise +=
                (change.abs().min(MOST_NOISE * usage.capacity) - self.noise) * (weight / 8.0).min(1.0);
        }
        if usage.bulk >= FILL * self.bulk.0 || now - self.bulk.2 > LULL {
            self.bulk = (usage.bulk, usage.bulk_flows.round(), now);
        }
        (self.usage, self.observed) = (usage, now);
        for ledger in [&mut self.grants, &mut self.bulk_grants, &mut self.releases, &mut self.bulk_releases] {
            ledger.expire(now);
        }
    }

    /// Whether a queue that is used like this needs an account even without agreements.
    pub fn is_needed_for(usage: &Usage) -> bool {
        usage.measured && usage.offered > usage.capacity / 2.0
    }

    pub fn is_needed(&self) -> bool {
        Self::is_needed_for(&self.usage)
            || self.bulk.0 > 0.0
            || !self.grants.is_empty()
            || !self.bulk_grants.is_empty()
    }

    /// The firm load that has yet to be released.
    pub fn excess(&self) -> Rate {
        let staying = self.releases.lowest(self.firm);
        let full = self.usage.measured && staying - self.noise > FULL * self.usage.capacity;
        if full { staying - FILL * self.usage.capacity } else { 0.0 }
    }

    /// The queue as a newcomer would find it. The link's own fields are those of `hop`.
    pub fn describe(&self, hop: Hop) -> Hop {
        Hop {
            capacity: self.usage.capacity,
            measured: self.usage.measured,
            firm: self.grants.highest(self.firm) + self.noise,
            bulk: self.bulk.0,
            bulk_flows: self.bulk_grants.highest(self.bulk.1) as u16,
            full: self.excess() > 0.0,
            price: self.price,
            ..hop
        }
    }

    /// The same, as it will be for the flows that stay.
    pub fn describe_staying(&self, hop: Hop) -> Hop {
        let (firm, bulk_flows) =
            (self.releases.lowest(self.firm), self.bulk_releases.lowest(self.bulk.1) as u16);
        Hop { firm, bulk_flows, ..self.describe(hop) }
    }

    pub fn can_agree(&self) -> bool {
        ![&self.grants, &self.bulk_grants, &self.releases, &self.bulk_releases].iter().any(|it| it.is_full())
    }

    pub fn grant(&mut self, now: Time, key: Key, class: Class, rate: Rate) {
        match class {
            Class::Bulk => self.bulk_grants.enter(now, key, self.bulk.1, 1.0),
            _ => self.grants.enter(now, key, self.firm, rate),
        }
    }

    pub fn amend_grant(&mut self, key: Key, rate: Rate) {
        self.grants.amend(key, rate);
        self.bulk_grants.amend(key, rate);
    }

    pub fn release(&mut self, now: Time, key: Key, (rate, bulk_flows): (Rate, u16)) {
        match bulk_flows {
            0 => self.releases.enter(now, key, self.firm, -rate),
            flows => self.bulk_releases.enter(now, key, self.bulk.1, -f64::from(flows)),
        }
    }

    pub fn amend_release(&mut self, key: Key, rate: Rate) {
        self.releases.amend(key, rate);
        self.bulk_releases.amend(key, rate);
    }
}
