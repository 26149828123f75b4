//! Who may come onto one direction of a link, who must leave, and the price that tells them so.
//!
//! The link's owner sees every claim, so it can hand out exactly the room that it has and let go of exactly
//! its excess, however many nodes react to the same news. The price only makes detours visible and starts the
//! claims. It may overshoot, since the traffic that leaves is chosen by auction, least harm first.

use std::collections::VecDeque;

use super::gauge::Size;
use crate::wire::{Claim, Deal, Errand, Reserve};
use crate::{Metric, NodeId, Rate, Span, Time};

/// Grants fill a link to this share of its capacity, and releases empty it to the same.
pub(crate) const TARGET: f64 = 0.90;
const OVERLOADED: f64 = 0.95;
const SLACK: f64 = 0.80;
/// Long enough for a claim to finish and for the traffic to show in the load.
pub(crate) const HOLD_FOR: Span = Span::millis(2200);
/// Offers come from all over the world. This gathers most of those that one rise of the price set off.
pub(crate) const AUCTION: Span = Span::millis(400);
/// The most grants, releases or offers kept at once.
const MOST_HELD: usize = 4096;

const FIRST_PRICE: Metric = Metric(2_000);
const RISE_EVERY: Span = Span::millis(800);
const MOST_PRICE: Metric = Metric(512_000);
/// Desperate claims must keep coming for this long before a link that is merely full makes room for them.
const PRESSURE_AFTER: Span = Span::secs(2);
const PRESSURE_LINGER: Span = Span::secs(3);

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

    fn enter(&mut self, now: Time, claim: &Claim, reserve: &Reserve, load: Rate) {
        let Claim { ticket, dest, buckets, .. } = *claim;
        let (claimant, rate) = (reserve.claimant, reserve.rate);
        self.0.push_back(Held { claimant, ticket, dest, buckets, rate, load, until: now + HOLD_FOR });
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
    price: Metric,
    priced_at: Time,
    grants: Ledger,
    releases: Ledger,
    offers: Vec<Claim>,
    auction_ends: Time,
    /// From when to when desperate claims have been refused.
    pressure: Option<(Time, Time)>,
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
        self.pressure
            .is_some_and(|(since, last)| last - since >= PRESSURE_AFTER && now - last < PRESSURE_LINGER)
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

    /// Moves the price, and hands any offers whose auction has ended to `answer`.
    pub fn tick(&mut self, now: Time, size: &Size, queue: Span, answer: &mut Vec<Claim>) {
        self.grants.expire(now);
        self.releases.expire(now);
        if now >= self.auction_ends && !self.offers.is_empty() {
            self.close_auction(now, size, answer);
        }
        let capacity = size.capacity.unwrap_or(f64::INFINITY);
        let since = now - self.priced_at;
        let price = if self.excess(now, size) > 0.0 {
            if self.price != Metric::ZERO && (since < RISE_EVERY || self.is_active()) {
                return;
            }
            let factor = if self.load > 1.2 * capacity { 4 } else { 2 };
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
    pub fn grant(&mut self, now: Time, size: &mut Size, claim: &Claim, reserve: &mut Reserve) {
        let Deal::Grant { assumed, step, desperate } = reserve.deal else { return };
        if size.assumed.is_none() && assumed * OVERLOADED > size.proven.max(self.load) {
            size.assumed = Some(assumed);
        }
        let promised = self.promised();
        let room = match size.limit() {
            // An assumption is no reason to go on losing traffic elsewhere.
            Some(_) if size.capacity.is_none() && desperate && self.is_pressed(now) => {
                self.load + size.proven / 4.0 - promised
            }
            Some(limit) => TARGET * limit - promised,
            None => self.load + step.max(size.proven / 2.0) - promised,
        };
        if room < reserve.rate {
            self.wanted = true;
            reserve.rate = room;
            if desperate {
                let since =
                    self.pressure.filter(|&(_, last)| now - last < PRESSURE_LINGER).map_or(now, |p| p.0);
                self.pressure = Some((since, now));
            }
        }
        if reserve.rate < reserve.least || self.grants.0.len() >= MOST_HELD {
            reserve.rate = 0.0;
        } else {
            self.grants.enter(now, claim, reserve, self.load);
        }
    }

    pub fn amend(&mut self, claim: &Claim, reserve: &Reserve) {
        self.grants.amend(reserve.claimant, claim.ticket, reserve.rate);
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

    fn close_auction(&mut self, now: Time, size: &Size, answer: &mut Vec<Claim>) {
        let mut offers = std::mem::take(&mut self.offers);
        offers.sort_by_key(|claim| match claim.errand {
            Errand::Reserve(Reserve { deal: Deal::Release { harm }, .. }) => harm,
            _ => u64::MAX,
        });
        let mut excess = self.excess(now, size);
        for mut claim in offers {
            let Errand::Reserve(mut reserve) = claim.errand.clone() else { continue };
            // Several nodes along one path may offer the same traffic.
            let same = |held: &Held| held.dest == claim.dest && held.buckets & claim.buckets != 0;
            let gone = self.releases.0.iter().filter(|held| same(held)).map(|held| held.rate).sum::<Rate>();
            let refused = excess <= 0.0 || self.releases.0.len() >= MOST_HELD;
            if refused || (gone > 0.0 && (gone / reserve.rate - 1.0).abs() < 0.05 && claim.back.len() != 1) {
                reserve.rate = 0.0;
            } else {
                reserve.rate = reserve.rate.min(excess.max(reserve.least));
                excess -= reserve.rate;
                self.releases.enter(now, &claim, &reserve, self.load);
            }
            claim.errand = Errand::Reserve(reserve);
            answer.push(claim);
        }
    }
}
