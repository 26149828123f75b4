//! The rounds in which a full queue asks its heaviest senders for offers, and answers them.
//!
//! Those who answer first are the nearest, not the least harmed. So a round waits for all. While traffic is being lost
//! it also holds early auctions, which release only as much of the excess as the answers so far stand for.

use std::collections::BTreeMap;

use super::account::Account;
use super::auction;
use crate::node::Node;
use crate::wire::{Body, Hop, Offer, Release};
use crate::{NodeId, Rate, Sender, Span, Time};

/// Senders are asked until they carry this many times the excess, so that there is a choice.
const CHOICE: f64 = 12.0;
const MOST_ASKED: usize = 4096;
/// How long a round waits for answers. In an overflow it waits for less, and holds early auctions meanwhile.
const ROUND: Span = Span::millis(1500);
const ROUND_IN_OVERFLOW: Span = Span::millis(400);
const EARLY_EVERY: Span = Span::millis(100);
/// A sender that had nothing to offer is asked last for this long, so that the next round reaches lighter ones.
const PASS_OVER: Span = Span::millis(1200);
/// The rest after a round. It grows while rounds release nothing, slowly in an overflow, up to the limit for firm load or that for bulk.
const FIRST_REST: Span = Span::millis(100);
const LONGEST_REST: Span = Span::secs(2);
const LONGEST_BULK_REST: Span = Span::secs(12);

/// An ingress and a destination.
type Route = (NodeId, NodeId);

#[derive(Clone, Debug)]
struct Round {
    next_auction: Time,
    closes: Time,
    /// What each sender carries that has yet to answer, and what those do that have since the last auction.
    awaited: BTreeMap<Route, Rate>,
    answered: Rate,
    offers: BTreeMap<Route, Offer>,
    relieved: bool,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Shedding {
    round: Option<Round>,
    passed_over: BTreeMap<Route, Time>,
    closed: Time,
    rest: Span,
}

impl Shedding {
    /// When [`Self::hold_auction`] is due.
    pub fn deadline(&self) -> Time {
        let due = |round: &Round| if round.awaited.is_empty() { Time(0) } else { round.next_auction };
        self.round.as_ref().map_or(Time::NEVER, due)
    }

    /// Whether a round should begin on a queue in this state.
    pub fn is_due(&self, now: Time, hop: &Hop, prompted: bool) -> bool {
        let rest = if hop.full { self.rest.min(LONGEST_REST) } else { self.rest.max(LONGEST_REST) };
        self.round.is_none()
            && (hop.full || hop.is_crowded())
            && (now - self.closed >= rest || prompted && now - self.closed >= FIRST_REST)
    }

    /// Begins a round. Each sender comes with the link that it uses, as that is now.
    pub fn solicit(&mut self, node: &mut Node<'_>, hop: &Hop, excess: Rate, mut senders: Vec<(Sender, Hop)>) {
        let now = node.now;
        self.passed_over.retain(|_, until| now < *until);
        let is_last = |sender: &Sender| self.passed_over.contains_key(&(sender.ingress, sender.dest));
        senders.sort_by(|a, b| is_last(&a.0).cmp(&is_last(&b.0)).then(b.0.rate.total_cmp(&a.0.rate)));
        let (mut wanted, mut awaited) = (CHOICE * excess + hop.bulk, BTreeMap::new());
        for (Sender { ingress, dest, rate }, hop) in senders.into_iter().take(MOST_ASKED) {
            if wanted > 0.0 && awaited.insert((ingress, dest), rate).is_none() {
                wanted -= rate;
                node.notify(ingress, Body::Solicit { dest, hop });
            }
        }
        let (next_auction, closes) = (now + EARLY_EVERY, now + ROUND);
        self.round = Some(Round {
            next_auction,
            closes,
            awaited,
            answered: 0.0,
            offers: BTreeMap::new(),
            relieved: false,
        });
    }

    pub fn awaits(&self, ingress: NodeId, dest: NodeId) -> bool {
        self.round.as_ref().is_some_and(|round| round.awaited.contains_key(&(ingress, dest)))
    }

    /// Takes an offer, asked for or not. It is given back if there is no round, or no room in it.
    pub fn hear(&mut self, ingress: NodeId, offer: Offer) -> Result<(), Offer> {
        let Some(round) = self.round.as_mut().filter(|round| round.offers.len() < 2 * MOST_ASKED) else {
            return Err(offer);
        };
        round.answered += round.awaited.remove(&(ingress, offer.dest)).unwrap_or(offer.sending);
        round.offers.insert((ingress, offer.dest), offer);
        Ok(())
    }

    /// The queue has emptied or gone. Those who made offers would wait for an answer, and heed no other tunnel meanwhile.
    pub fn cancel(self, node: &mut Node<'_>) {
        for ((ingress, _), offer) in self.round.into_iter().flat_map(|round| round.offers) {
            refuse(node, ingress, &offer);
        }
    }

    /// `hop` describes the queue as it will be for the flows that stay.
    pub fn hold_auction(&mut self, node: &mut Node<'_>, account: &mut Account, hop: &Hop) {
        let (now, Some(round)) = (node.now, &mut self.round) else { return };
        let cut_short = hop.is_overflowing() && round.closes - now <= ROUND - ROUND_IN_OVERFLOW;
        let last = round.awaited.is_empty() || now >= round.closes || cut_short;
        round.next_auction = round.closes.min(now + EARLY_EVERY);
        if !last && !hop.is_overflowing() {
            return;
        }
        let answered = std::mem::take(&mut round.answered);
        let share =
            if last { 1.0 } else { answered / (answered + round.awaited.values().sum::<Rate>()).max(1.0) };
        let (routes, offers): (Vec<_>, Vec<_>) = std::mem::take(&mut round.offers).into_iter().unzip();
        let mut outcome = auction::shed(hop, (account.excess(), share), account.line_rate(), &offers);
        if last {
            auction::spread(hop, &offers, &mut outcome);
        }
        if outcome.price > 0.0 {
            account.price = outcome.price;
        }
        let price = if outcome.cleared { outcome.price } else { 0.0 };
        for ((route, offer), released) in routes.into_iter().zip(offers).zip(outcome.released) {
            if released.0 > 0.0 && account.can_agree() {
                account.release(now, (route.0, route.1.0), released);
                round.relieved = true;
                let release = Release { link: offer.link, dest: offer.dest, rate: released.0, price };
                node.notify(route.0, Body::Release(release));
            } else if !last {
                round.offers.insert(route, offer);
            } else {
                if offer.lots.is_empty() || offer.growth.is_some() {
                    self.passed_over.insert(route, now + PASS_OVER);
                }
                refuse(node, route.0, &offer);
            }
        }
        if let Some(Round { awaited, relieved, .. }) = self.round.take_if(|_| last) {
            let silent = awaited.into_keys().filter(|_| !relieved);
            self.passed_over.extend(silent.map(|route| (route, now + ROUND + PASS_OVER)));
            let longer = if hop.is_overflowing() { self.rest * 5 / 4 } else { self.rest * 2 };
            self.rest = if relieved { FIRST_REST } else { longer.clamp(FIRST_REST, LONGEST_BULK_REST) };
            self.closed = now;
        }
    }
}

/// Answers an offer of which nothing is to leave.
pub(super) fn refuse(node: &mut Node<'_>, ingress: NodeId, offer: &Offer) {
    if !offer.lots.is_empty() {
        node.notify(
            ingress,
            Body::Release(Release { link: offer.link, dest: offer.dest, rate: 0.0, price: 0.0 }),
        );
    }
}
