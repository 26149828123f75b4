//! What the owner keeps for one queue that is busy or has granted room: its load, agreements and price.

use super::ledger::{Key, Ledger};
use super::room::{BRIM, FILL, FULL, OVERFLOWING};
use crate::wire::{Class, Hop};
use crate::{Rate, Span, Time, Usage};

/// The firm load is smoothed over this long, unless it jumps by this share of the capacity.
const SMOOTHING: Span = Span::millis(600);
const JUMP: f64 = 0.08;
/// A fall that nobody agreed to frees no room until it has lasted this long. A host upstream may only have stalled.
const STALL: Span = Span::millis(500);
/// Noise widens the gap between granting and shedding at both ends, by no more than leaves Locality its room.
const MOST_NOISE: f64 = 0.04;
/// A queue that new flows overflow again and again keeps headroom for them: this share of its capacity for each recent
/// overflow but the first. Overflows are distinct if so far apart, and fade over so long.
const HEADROOM: f64 = 0.06;
const DISTINCT: Span = Span::secs(4);
const FADING: Span = Span::secs(120);
/// Noise and headroom together leave Locality its room.
const MOST_MARGIN: f64 = 0.068;
/// Bulk counts as it was at its last peak for this long. BBR's flows all but pause together every 10 s.
const LULL: Span = Span::millis(1500);

#[derive(Clone, Debug, Default)]
pub(super) struct Account {
    usage: Usage,
    firm: Rate,
    /// How far the firm load strays from that, as packets that come at random make it.
    noise: Rate,
    observed: Time,
    /// When the load last bore `firm` out.
    upheld: Time,
    /// The number of recent overflows, and when the queue last overflowed.
    overflows: (f64, Time),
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
        let jump = JUMP * usage.capacity + 3.0 * self.noise;
        if usage.offered >= self.firm - jump {
            self.upheld = now;
        }
        let stalled = now > self.upheld && now - self.upheld < STALL && self.releases.is_empty();
        let least = if stalled { self.firm.min(FULL * usage.capacity) } else { 0.0 };
        let change = (usage.offered - usage.bulk).max(least) - self.firm;
        let weight = (now - self.observed).as_secs() / SMOOTHING.as_secs();
        if change.abs() > jump {
            self.firm += change;
        } else {
            self.firm += change * weight.min(1.0);
            self.noise +=
                (change.abs().min(MOST_NOISE * usage.capacity) - self.noise) * (weight / 8.0).min(1.0);
        }
        self.overflows.0 *= 1.0 - ((now - self.observed).as_secs() / FADING.as_secs()).min(1.0);
        if usage.measured && self.firm > OVERFLOWING * usage.capacity {
            self.overflows = (self.overflows.0 + f64::from(now - self.overflows.1 > DISTINCT), now);
        }
        if usage.bulk >= FILL * self.bulk.0 || now - self.bulk.2 > LULL {
            self.bulk = (usage.bulk, usage.bulk_flows.round(), now);
        }
        (self.usage, self.observed) = (usage, now);
        // What has left must not linger in the mean once the ledger no longer allows for it.
        if self.releases.is_carried_out(now) {
            (self.firm, self.releases) = (self.firm.min(usage.offered - usage.bulk), Ledger::default());
        }
        // A grant that shows in the load needs no more holding, and must not hide that its traffic has left again.
        if self.grants.is_taken_up(self.firm) {
            self.grants = Ledger::default();
        }
        for ledger in [&mut self.grants, &mut self.bulk_grants, &mut self.releases, &mut self.bulk_releases] {
            ledger.expire(now);
        }
    }

    pub fn line_rate(&self) -> Rate {
        self.usage.line_rate
    }

    /// Whether a queue that is used like this needs an account even without agreements.
    pub fn is_needed_for(usage: &Usage) -> bool {
        usage.measured && usage.offered > usage.capacity / 2.0
    }

    pub fn is_needed(&self) -> bool {
        Self::is_needed_for(&Usage { offered: self.usage.offered.max(self.firm), ..self.usage })
            || self.bulk.0 > 0.0
            || !self.grants.is_empty()
            || !self.bulk_grants.is_empty()
    }

    fn headroom(&self) -> Rate {
        let capacity = self.usage.capacity;
        (HEADROOM * (self.overflows.0 - 1.0) * capacity).min(MOST_MARGIN * capacity - self.noise).max(0.0)
    }

    /// The firm load that has yet to be released.
    pub fn excess(&self) -> Rate {
        let staying = self.releases.lowest(self.firm) + self.headroom();
        let full = self.usage.measured && staying - self.noise > FULL * self.usage.capacity;
        if full { staying - FILL * self.usage.capacity } else { 0.0 }
    }

    /// The queue as a newcomer would find it. The link's own fields are those of `hop`.
    pub fn describe(&self, hop: Hop) -> Hop {
        let firm = self.grants.highest(self.firm) + self.noise + self.headroom();
        let Usage { capacity, left, measured, .. } = self.usage;
        Hop {
            // A lack of room keeps newcomers out. It must not look like an overflow to those who are there.
            capacity: self.usage.room().max(firm / BRIM).min(capacity),
            measured: measured || left.is_some(),
            firm,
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
        Hop {
            firm,
            bulk_flows,
            capacity: self.usage.capacity,
            measured: self.usage.measured,
            ..self.describe(hop)
        }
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

    /// The ingress has moved `rate` of what was released.
    pub fn complete_release(&mut self, now: Time, key: Key, rate: Rate) {
        self.releases.complete(now, key);
        self.releases.amend(key, rate);
        // That one counts flows, which a rate says nothing of unless it is zero.
        if rate == 0.0 {
            self.bulk_releases.amend(key, 0.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LinkId, NodeId};

    /// The account of a queue of 100 that has been offered each load for so many seconds.
    fn after(spells: &[(Rate, u64)], between: impl Fn(&mut Account, Time)) -> Account {
        let usage = |offered| Usage { capacity: 100.0, measured: true, offered, ..Usage::default() };
        let (mut now, mut account) = (Time(0) + FADING, Account::new(Time(0) + FADING, usage(spells[0].0)));
        for &(load, seconds) in spells {
            for _ in 0..10 * seconds {
                now += Span::millis(100);
                account.observe(now, usage(load));
            }
            between(&mut account, now);
        }
        account
    }

    #[test]
    fn repeated_overflows_earn_a_headroom_that_fades() {
        let seems =
            |spells: &[_]| after(spells, |_, _| {}).describe(Hop::dead(NodeId(1), LinkId(0))).firm.round();
        let once = [(80.0, 5), (110.0, 1), (80.0, 5)];
        let often = once.repeat(3);
        assert_eq!([seems(&once), seems(&often)], [80.0, 87.0]);
        assert_eq!(seems(&[&often[..], &[(80.0, 150)]].concat()), 80.0);
    }

    #[test]
    fn load_that_came_during_a_release_shows_soon_after_it_is_carried_out() {
        let usage = |offered| Usage { capacity: 100.0, measured: true, offered, ..Usage::default() };
        let (mut account, key) = (Account::new(Time(0), usage(200.0)), (NodeId(1), 0));
        account.release(Time(0), key, (113.0, 0));
        account.complete_release(Time(200_000), key, 113.0);
        let excess = [300, 600].map(|ms| {
            account.observe(Time(ms * 1000), usage(117.0));
            account.excess().round()
        });
        assert_eq!(excess, [0.0, 30.0]);
    }

    #[test]
    fn a_sudden_fall_frees_room_only_once_it_has_lasted() {
        let usage = |offered| Usage { capacity: 100.0, measured: true, offered, ..Usage::default() };
        let mut account = Account::new(Time(0), usage(85.0));
        let seen = [(100, 30.0), (200, 85.0), (300, 30.0), (600, 30.0), (700, 30.0)].map(|(ms, offered)| {
            account.observe(Time(ms * 1000), usage(offered));
            (account.firm, account.is_needed())
        });
        assert_eq!(seen, [(85.0, true), (85.0, true), (85.0, true), (85.0, true), (30.0, false)]);
    }
}
