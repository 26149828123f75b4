//! What an owner keeps for each queue that is busy or has granted room: its smoothed load, the grants and
//! releases that have yet to show in that load, and the clearing harm of its last auction.
//!
//! *Firm* load is traffic that will not slow down. *Bulk* is heavy TCP or QUIC, which takes whatever it is given.

use super::growth::PastLoads;
use super::ledger::{Key, Ledger};
use super::room::{BRIM, FILL, FULL, OVERFLOWING};
use crate::wire::{Elasticity, Hop, Offer};
use crate::{Law, NodeId, Priority, Rate, Span, Time, Unyielding, Usage};

/// The time over which the firm load is averaged, so that a chance burst does not make a queue full.
const SMOOTHING: Span = Span::millis(600);
/// A change of load by more than this share of the capacity, plus three times the noise, is real and is
/// followed at once.
const JUMP: f64 = 0.08;
/// A sudden fall of the load that no release explains frees no room until it has lasted this long. A host
/// upstream may only have stalled.
const STALL: Span = Span::millis(500);
/// The most noise that is allowed for, as a share of the capacity. Grants stop earlier by the noise, and
/// shedding starts later by it. With this bound, grants still go past the 80% that the promise of Locality
/// counts as room.
const MOST_NOISE: f64 = 0.04;
/// A queue that overflows again and again keeps headroom for the new flows that cause it: this share of its
/// capacity for each recent overflow but the first.
const HEADROOM: f64 = 0.06;
/// An overflow counts as a new one if the queue has not overflowed for this long.
const DISTINCT: Span = Span::secs(4);
/// Only an overflow that has lasted this long breaks holds. A shorter one may be a burst, or be cleared by the routes that
/// are free, or by where the next flows are placed.
const LASTING: Span = Span::millis(700);
/// The time constant with which the count of overflows decays.
const FADING: Span = Span::secs(120);
/// The most that noise and headroom may take together, as a share of the capacity. [`FILL`] less this is just
/// over the 80% that the promise of Locality counts as room.
const MOST_MARGIN: f64 = 0.068;
/// The bulk load counts as it was at its last peak for this long. BBR's flows all but pause together every 10 s,
/// and that must not look like room.
const LULL: Span = Span::millis(1500);

#[derive(Clone, Debug, Default)]
pub(super) struct Account {
    usage: Usage,
    /// The smoothed firm load.
    firm: Rate,
    /// How far the measured firm load strays from `firm` on average, because packets come at random.
    noise: Rate,
    observed: Time,
    /// When the offered load was last not clearly under `firm`.
    upheld: Time,
    /// The number of recent overflows, which decays over [`FADING`].
    overflows: f64,
    /// When the queue was last seen to overflow, and when not to.
    overflowed: Time,
    fitted: Time,
    /// The bulk load at its last peak. See [`LULL`].
    bulk: Rate,
    bulk_flows: f64,
    bulk_peaked: Time,
    /// The firm load that has been granted room and is yet to come.
    grants: Ledger,
    /// The number of bulk flows that are yet to come.
    bulk_grants: Ledger,
    /// The firm load that has been released and is yet to leave.
    releases: Ledger,
    /// The number of bulk flows that are yet to leave.
    bulk_releases: Ledger,
    /// The mean harm of the lots that the queue's last auction released.
    pub clearing_harm: f64,
    /// The bulk that counts as firm load.
    pub unyielding: Unyielding,
    /// The rate of repair packets, which `usage` leaves out, and what has been granted to more of them.
    pub repair: Rate,
    repair_grants: Ledger,
    pub next_eviction: Time,
    pub past: PastLoads,
}

impl Account {
    pub fn new(now: Time, usage: Usage) -> Self {
        let mut account =
            Self { firm: usage.offered - usage.bulk, observed: now, fitted: now, ..Self::default() };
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
        self.overflows *= 1.0 - ((now - self.observed).as_secs() / FADING.as_secs()).min(1.0);
        if usage.measured && self.firm > OVERFLOWING * usage.capacity {
            self.overflows += f64::from(now - self.overflowed > DISTINCT);
            self.overflowed = now;
        } else {
            self.fitted = now;
        }
        if Self::is_needed_for(&usage) {
            self.past.kept_until = now + Law::NEAP.hold;
        }
        if usage.bulk >= FILL * self.bulk || now - self.bulk_peaked > LULL {
            (self.bulk, self.bulk_flows, self.bulk_peaked) = (usage.bulk, usage.bulk_flows.round(), now);
        }
        (self.usage, self.observed) = (usage, now);
        self.releases.raise(self.firm);
        // Once the releases are dropped from the ledger, the load that left must not linger in the smoothed mean.
        if self.releases.is_carried_out(now) {
            (self.firm, self.releases) = (self.firm.min(usage.offered - usage.bulk), Ledger::default());
        }
        // A grant whose traffic shows in the load need no longer be reserved. If it were kept, it would hide
        // that the traffic has left again.
        if self.grants.is_taken_up(self.firm) {
            self.grants = Ledger::default();
        }
        for ledger in [&mut self.grants, &mut self.bulk_grants, &mut self.releases, &mut self.bulk_releases] {
            ledger.expire(now);
        }
        self.repair_grants.expire(now);
    }

    pub fn has_new_policer(&self) -> bool {
        self.usage.policed
    }

    /// Whether the route that made the offer may take flows of this priority off an overflow, in spite of its hold.
    pub fn excuses(&self, now: Time, offer: &Offer, priority: Priority) -> bool {
        now - self.fitted >= LASTING && self.past.excuses(now, offer, priority, self.usage.line_rate)
    }

    /// Whether a queue is busy enough to need an account even if it has made no grants.
    pub fn is_needed_for(usage: &Usage) -> bool {
        usage.measured && usage.offered > usage.capacity / 2.0
    }

    pub fn is_needed(&self) -> bool {
        Self::is_needed_for(&Usage { offered: self.usage.offered.max(self.firm) + self.repair, ..self.usage })
            || self.bulk > 0.0
            || !self.grants.is_empty()
            || !self.bulk_grants.is_empty()
            || !self.repair_grants.is_empty()
    }

    fn headroom(&self) -> Rate {
        let capacity = self.usage.capacity;
        (HEADROOM * (self.overflows - 1.0) * capacity).min(MOST_MARGIN * capacity - self.noise).max(0.0)
    }

    /// How much more firm load must be released to bring the queue down to [`FILL`]. It is zero unless the
    /// queue is full.
    pub fn excess(&self) -> Rate {
        let staying = self.releases.lowest(self.firm) + self.headroom();
        let full = self.usage.measured && staying - self.noise > FULL * self.usage.capacity;
        if full { staying - FILL * self.usage.capacity } else { 0.0 }
    }

    /// By how much the firm load, its grants and the repair packets together exceed this share of the capacity.
    pub fn excess_with_repair(&self, share: f64) -> Rate {
        // The smoothed load could count new repair packets twice, since their own rate lags.
        let load = self.grants.highest(self.usage.offered - self.usage.bulk) + self.repair;
        if self.usage.measured { load - share * self.usage.capacity } else { 0.0 }
    }

    /// The rate of repair packets once all that has been granted has come, given that it is `present` now.
    pub fn repair_with_grants(&self, present: Rate) -> Rate {
        self.repair_grants.highest(present)
    }

    /// Fills in `hop` with the queue's figures as a newcomer would find them, with all grants counted as load.
    pub fn describe(&self, hop: Hop) -> Hop {
        let firm = self.grants.highest(self.firm) + self.noise + self.headroom();
        let Usage { capacity, left, measured, .. } = self.usage;
        Hop {
            // If less than the capacity may be granted, the report gives the lower figure, to keep newcomers
            // out. But it stays high enough that the flows already there do not take it for an overflow.
            capacity: self.usage.room().max(firm / BRIM).min(capacity),
            measured: measured || left.is_some(),
            firm,
            bulk: self.bulk,
            bulk_flows: self.bulk_grants.highest(self.bulk_flows) as u16,
            full: self.excess() > 0.0,
            clearing_harm: self.clearing_harm,
            ..hop
        }
    }

    /// Fills in `hop` with the queue's figures as they will be once all released flows have left.
    pub fn describe_staying(&self, hop: Hop) -> Hop {
        let (firm, bulk_flows) =
            (self.releases.lowest(self.firm), self.bulk_releases.lowest(self.bulk_flows) as u16);
        Hop {
            firm,
            bulk_flows,
            capacity: self.usage.capacity,
            measured: self.usage.measured,
            ..self.describe(hop)
        }
    }

    /// Whether the ledgers have space for another grant or release.
    pub fn can_agree(&self) -> bool {
        ![&self.grants, &self.bulk_grants, &self.repair_grants, &self.releases, &self.bulk_releases]
            .iter()
            .any(|it| it.is_full())
    }

    pub fn has_granted_to_others(&self, ingress: NodeId) -> bool {
        self.grants.ingresses().any(|it| it != ingress)
    }

    pub fn grant(&mut self, now: Time, key: Key, elasticity: Elasticity, rate: Rate) {
        match elasticity {
            Elasticity::Bulk => self.bulk_grants.enter(now, key, self.bulk_flows, 1.0),
            Elasticity::Repair => self.repair_grants.enter(now, key, self.repair, rate),
            _ => {
                self.grants.enter(now, key, self.firm, rate);
                self.past.granted += rate;
            }
        }
    }

    pub fn amend_grant(&mut self, key: Key, rate: Rate) {
        self.past.granted -= self.grants.amend(key, rate);
        self.bulk_grants.amend(key, rate);
        self.repair_grants.amend(key, rate);
    }

    pub fn release(&mut self, now: Time, key: Key, (rate, bulk_flows): (Rate, u16)) {
        match bulk_flows {
            0 => self.releases.enter(now, key, self.firm, -rate),
            flows => self.bulk_releases.enter(now, key, self.bulk_flows, -f64::from(flows)),
        }
    }

    /// Notes that the ingress has moved `rate` of what was released to it, and will move no more.
    pub fn complete_release(&mut self, now: Time, key: Key, rate: Rate) {
        self.releases.complete(now, key);
        self.releases.amend(key, rate);
        // The bulk ledger counts flows. A rate says nothing of their number, unless it is zero.
        if rate == 0.0 {
            self.bulk_releases.amend(key, 0.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LinkId, NodeId};

    /// The account of a queue of capacity 100 after these spells, each a load and a number of seconds.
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
    fn load_that_comes_while_a_release_is_awaited_is_excess_at_once() {
        let usage = |offered| Usage { capacity: 100.0, measured: true, offered, ..Usage::default() };
        let mut account = Account::new(Time(0), usage(120.0));
        account.release(Time(0), (NodeId(1), 0), (33.0, 0));
        assert_eq!(account.excess(), 0.0);
        account.observe(Time(100_000), usage(170.0));
        assert_eq!(account.excess().round(), 50.0);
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
