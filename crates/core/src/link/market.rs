//! Who may come onto one direction of a link, who must leave, and the price that tells them so.
//!
//! The link's owner sees every claim, so it can hand out exactly the room that it has and let go of exactly
//! its excess, however many nodes react to the same news. The price only makes detours visible and starts the
//! claims. It may overshoot, since the traffic that leaves is chosen by auction, least harm first.

use std::collections::VecDeque;

use super::bids::Bids;
use super::capacity::Size;
use crate::wire::{Claim, Deal, Need};
use crate::{Metric, NodeId, Rate, Span, Time};

/// Grants fill a link to this share of its capacity, and releases empty it to the same.
pub(super) const TARGET: f64 = 0.88;
/// The same for the smallest flows, and the share of the capacity from which a bucket is no longer small.
const TOP: f64 = 0.94;
pub(crate) const SMALL: f64 = 0.01;
const OVERLOADED: f64 = 0.95;
const SLACK: f64 = 0.80;
/// Above this load the price rises twice as fast: speed matters more than who leaves first.
const HEAVY: f64 = 2.0;
/// The same while the price has got under a tenth of the excess to leave, so that hardly any detour is in view.
const CLEARLY_OVER: f64 = 1.2;
const LITTLE_RELIEF: f64 = 0.1;
/// Long enough for a claim to finish and for the traffic to show in the load.
pub(crate) const HOLD_FOR: Span = Span::millis(2200);
/// Offers come from all over the world. This gathers most of those that one rise of the price set off.
pub(crate) const AUCTION: Span = Span::millis(400);
/// How long an overload under [`CLEARLY_OVER`] waits for a detour that is less than twice as slow.
const FAR_AFTER: Span = Span::secs(3);
/// The most grants, releases or offers kept at once.
const MOST_HELD: usize = 4096;

const FIRST_PRICE: Metric = Metric(2_000);
const RISE_EVERY: Span = Span::millis(1000);
const MOST_PRICE: Metric = Metric(512_000);
/// Refused spills raise a full link's price, so that room behind it comes into view. Only if they still come
/// at this price is there no such room, and then the link makes some.
const PRESSED_PRICE: Metric = Metric(256_000);
const PRESSURE_LINGER: Span = Span::secs(3);

/// How full a grant may make a link. The last few percent are kept for small flows on their way to a shorter
/// path: many of them fit where one large flow would, and each is somebody's game or call.
pub(crate) fn ceiling(need: Need, size: Rate, bucket: Rate) -> Rate {
    let small = if !need.is_pressing() { (1.0 - bucket / (SMALL * size)).max(0.0) } else { 0.0 };
    (TARGET + (TOP - TARGET) * small) * size
}

#[derive(Clone, Copy, Debug)]
struct Held {
    claimant: NodeId,
    ticket: u32,
    dest: NodeId,
    buckets: u64,
    rate: Rate,
    /// The load when this was agreed.
    load: Rate,
    until: Time,
    /// How many hops away the claimant is.
    away: usize,
}

impl Held {
    /// Whether the claim is likely to be for the same traffic, from another node along its path.
    fn covers(&self, claim: &Claim) -> bool {
        self.dest == claim.dest && self.buckets & claim.buckets != 0 && self.away != claim.back.len()
    }
}

/// Changes of load that have been agreed, and may or may not have happened yet.
#[derive(Clone, Debug, Default)]
struct Ledger(VecDeque<Held>);

impl Ledger {
    /// The load from each agreement on, had that one and all later ones been carried out.
    fn outcomes(&self, sign: f64) -> impl Iterator<Item = Rate> {
        self.0.iter().rev().scan(0.0, move |sum, held| {
            *sum += held.rate;
            Some(held.load + sign * *sum)
        })
    }

    fn total(&self) -> Rate {
        self.0.iter().map(|held| held.rate).sum()
    }

    fn enter(&mut self, now: Time, claim: &Claim, load: Rate) {
        let Claim { claimant, ticket, dest, buckets, rate, .. } = *claim;
        self.0.push_back(Held {
            claimant,
            ticket,
            dest,
            buckets,
            rate,
            load,
            until: now + HOLD_FOR,
            away: claim.back.len(),
        });
    }

    fn expire(&mut self, now: Time) {
        while self.0.pop_front_if(|held| held.until <= now).is_some() {}
    }

    fn amend(&mut self, claimant: NodeId, ticket: u32, rate: Rate) {
        self.0.retain_mut(|held| {
            if (held.claimant, held.ticket) == (claimant, ticket) {
                held.rate = held.rate.min(rate);
            }
            held.rate > 0.0
        });
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Market {
    pub load: Rate,
    /// The part of `load` that would make way for a spill.
    pub yielding: Rate,
    /// How many bulk flows fill the link, and what each of them gets.
    pub sharers: usize,
    pub share: Rate,
    price: Metric,
    priced_at: Time,
    grants: Ledger,
    releases: Ledger,
    offers: Vec<Claim>,
    auction_ends: Time,
    /// When the present overload first had an offer of a detour over twice as slow.
    far_offered: Option<Time>,
    /// When a spill was last refused.
    refused_spill: Option<Time>,
    pub bids: Bids,
    /// A claim was refused, so it would help to know if the link has grown.
    pub wanted: bool,
}

impl Market {
    pub fn price(&self) -> Metric {
        self.price
    }

    pub fn is_active(&self) -> bool {
        !self.offers.is_empty()
    }

    /// The load once all grants are taken up.
    pub fn promised(&self) -> Rate {
        self.grants.outcomes(1.0).fold(self.load, f64::max)
    }

    pub fn is_overloaded(&self, size: &Size) -> bool {
        size.capacity.is_some_and(|capacity| self.load > OVERLOADED * capacity)
    }

    fn is_pressed(&self, now: Time) -> bool {
        self.price >= PRESSED_PRICE && self.refused_spill.is_some_and(|at| now - at < PRESSURE_LINGER)
    }

    /// The traffic that should still leave.
    pub fn excess(&self, now: Time, size: &Size) -> Rate {
        let Some(capacity) = size.capacity else { return 0.0 };
        let staying = self.releases.outcomes(-1.0).fold(self.load, f64::min);
        if staying > OVERLOADED * capacity {
            staying - TARGET * capacity
        } else if self.is_pressed(now) {
            (staying - (SLACK + 0.02) * capacity).max(0.0)
        } else {
            0.0
        }
    }

    /// How many flows would gain if some traffic left, though the link is not overloaded.
    pub fn cramped(&self) -> usize {
        self.sharers + self.bids.open()
    }

    pub fn is_releasing(&self) -> bool {
        !self.releases.0.is_empty()
    }

    /// The bulk traffic that may still leave: half of it, or a lone flow, which only a larger link has room for.
    fn spare(&self) -> Rate {
        (self.share * (self.sharers / 2).max(1) as f64 - self.releases.total()).max(0.0)
    }

    /// Moves the price, and hands any offers whose auction has ended to `answer`.
    pub fn tick(&mut self, now: Time, size: &Size, queue: Span, answer: &mut Vec<Claim>) {
        self.grants.expire(now);
        self.releases.expire(now);
        self.bids.expire(now);
        if now >= self.auction_ends && !self.offers.is_empty() {
            self.close_auction(now, size, answer);
        }
        let capacity = size.capacity.unwrap_or(f64::INFINITY);
        self.far_offered = self.far_offered.filter(|_| self.load > TARGET * capacity);
        let since = now - self.priced_at;
        let crowded = self.refused_spill.is_some_and(|at| at >= self.priced_at && now - at < RISE_EVERY);
        let price = if crowded || self.excess(now, size) > 0.0 {
            if self.price != Metric::ZERO && (since < RISE_EVERY || self.is_active()) {
                return;
            }
            let unheeded = self.releases.total() < LITTLE_RELIEF * self.excess(now, size);
            let urgent = self.load > if unheeded { CLEARLY_OVER } else { HEAVY } * capacity;
            let factor = if crowded || urgent { 4 } else { 2 };
            // A detour of any length that beats the queue must come into view.
            let ceiling = MOST_PRICE.max(Metric::from(queue * 2)).max(self.price);
            Metric(self.price.0.max(FIRST_PRICE.0 / 2).saturating_mul(factor)).min(ceiling)
        } else if self.price == Metric::ZERO || self.is_overloaded(size) {
            return;
        } else if since > if self.load < SLACK * capacity { Span::secs(5) } else { Span::secs(10) } {
            Some(Metric(self.price.0 / 4)).filter(|&price| price >= FIRST_PRICE).unwrap_or_default()
        } else {
            return;
        };
        (self.price, self.priced_at) = (price, now);
    }

    /// Lowers the claim's rate to the room that there is, and holds that much.
    pub fn grant(&mut self, now: Time, size: &mut Size, claim: &mut Claim) {
        let Deal::Grant { need, assumed, step, gain, .. } = claim.deal else { return };
        if size.assumed.is_none() && assumed * 1.02 > size.proven.max(self.load) {
            (size.assumed, size.sounded) = (Some(assumed), false);
        }
        // Whoever room was made for may use all of it.
        let won = self.bids.withdraw(claim);
        let bucket = if won { 0.0 } else { claim.bucket_rate() };
        let most = match (size.capacity, size.assumed) {
            (Some(capacity), _) => ceiling(need, capacity, bucket),
            (_, Some(measured)) if size.sounded && !self.is_pressed(now) => ceiling(need, measured, bucket),
            // A guess is no reason to go on losing traffic elsewhere.
            _ if need == Need::LastChance => f64::INFINITY,
            (_, Some(assumed)) if need == Need::Spill && self.is_pressed(now) => {
                TARGET * assumed.max(self.load * 1.5)
            }
            (_, Some(assumed)) => ceiling(need, assumed, bucket),
            (None, None) => self.load + step.max(size.proven / 2.0),
        };
        let room = most - self.promised()
            + match need {
                _ if need.is_pressing() => self.yielding,
                _ if won => 0.0,
                _ => -self.bids.awarded(),
            };
        if room < claim.rate {
            let known = size.limit().is_some();
            if known && need == Need::Shortcut && room < claim.least {
                self.bids.refused(now, claim, gain);
            }
            (self.wanted, claim.rate) = (true, room);
            // A bucket that would not fit however much left is no reason for anything to leave.
            if known && need.is_pressing() && claim.least < most && self.promised() > most / 2.0 {
                self.refused_spill = Some(now);
            }
        }
        if claim.rate < claim.least || claim.rate <= 0.0 || self.grants.0.len() >= MOST_HELD {
            claim.rate = 0.0;
        } else {
            self.grants.enter(now, claim, self.load);
        }
    }

    pub fn amend(&mut self, claim: &Claim) {
        self.grants.amend(claim.claimant, claim.ticket, claim.rate);
    }

    /// Keeps an offer to leave until the auction ends. The claimant gives up on one that does not fit.
    pub fn offer(&mut self, now: Time, claim: Claim) {
        if self.offers.is_empty() {
            self.auction_ends = now + AUCTION;
        }
        if self.offers.len() < MOST_HELD {
            self.offers.push(claim);
        }
    }

    /// Whether traffic must go over twice as slow. Holds would keep it there long after a nearer detour had opened, so
    /// a slight overload first waits for one.
    fn must_send_far(&mut self, now: Time, size: &Size) -> bool {
        self.sharers > 0
            || size.capacity.is_some_and(|capacity| self.load > CLEARLY_OVER * capacity)
            || self.is_overloaded(size) && now - *self.far_offered.get_or_insert(now) >= FAR_AFTER
    }

    fn close_auction(&mut self, now: Time, size: &Size, answer: &mut Vec<Claim>) {
        let mut offers = std::mem::take(&mut self.offers);
        offers.sort_by_key(|claim| match claim.deal {
            Deal::Release { harm } => (0, harm),
            Deal::MakeWay { detour } => (1, (f64::from(detour.0) * 1e9 / claim.rate) as u64),
            _ => (2, 0),
        });
        let (mut excess, least) = match self.excess(now, size) {
            0.0 => (self.spare(), self.share / 2.0),
            excess => (excess, 0.0),
        };
        for claim in &mut offers {
            let taken =
                self.releases.0.len() >= MOST_HELD || self.releases.0.iter().any(|held| held.covers(claim));
            let spared = matches!(claim.deal, Deal::Release { harm } if harm >= Deal::OVER_TWICE)
                && !self.must_send_far(now, size);
            match claim.deal {
                Deal::MakeWay { detour }
                    if !taken && self.sharers == 0 && detour < self.bids.worth(claim.rate) =>
                {
                    self.bids.award(now, claim.rate)
                }
                Deal::Release { .. } | Deal::MakeWay { .. }
                    if !taken && !spared && excess > 0.0 && claim.rate >= least =>
                {
                    claim.rate = claim.rate.min(excess.max(claim.least));
                    excess -= claim.rate;
                }
                _ => {
                    claim.rate = 0.0;
                    continue;
                }
            }
            self.releases.enter(now, claim, self.load);
        }
        answer.append(&mut offers);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first second in which a link of 100 with this load releases a flow onto a detour over twice as slow.
    fn sends_far_after(load: Rate) -> Option<u64> {
        let size = Size::default().with_head_start(Some(100.0));
        let mut market = Market { load, price: PRESSED_PRICE, ..Market::default() };
        (0..10).find(|&second| {
            let (now, mut answers) = (Time(0) + Span::secs(second), Vec::new());
            market.refused_spill = Some(now);
            let offer = Claim {
                claimant: NodeId(1),
                ticket: 0,
                dest: NodeId(2),
                buckets: 1,
                homeward: false,
                back: Vec::new(),
                ahead: Vec::new(),
                rate: 1.0,
                least: 1.0,
                deal: Deal::Release { harm: Deal::OVER_TWICE },
            };
            market.offer(now, offer);
            market.tick(now + AUCTION, &size, Span::ZERO, &mut answers);
            answers[0].rate > 0.0
        })
    }

    #[test]
    fn only_a_heavy_or_lasting_overload_sends_traffic_over_twice_as_far() {
        assert_eq!([90.0, 105.0, 150.0].map(sends_far_after), [None, Some(3), Some(0)]);
    }
}
