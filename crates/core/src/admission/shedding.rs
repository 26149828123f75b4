//! The rounds in which a full queue asks its heaviest senders for offers, and answers them.

use std::collections::BTreeMap;

use super::account::Account;
use super::auction;
use crate::node::Node;
use crate::wire::{Body, Hop, Offer, Release};
use crate::{NodeId, Rate, Sender, Span, Time};

/// Senders are asked until they carry this many times the excess, so that there is a choice.
const CHOICE: f64 = 12.0;
const MOST_ASKED: usize = 4096;
/// How long offers are gathered, unless all have come: while traffic is being lost, and while it is not.
const HASTY_ROUND: Span = Span::millis(800);
const CAREFUL_ROUND: Span = Span::millis(1200);
/// A sender that had nothing to offer is passed over for this long, so that the next round reaches lighter ones.
const PASS_OVER: Span = Span::secs(2);
/// The rest after a round. It doubles while rounds release nothing, up to the limit for firm load or that for bulk.
const FIRST_REST: Span = Span::millis(100);
const LONGEST_REST: Span = Span::secs(2);
const LONGEST_BULK_REST: Span = Span::secs(12);

/// An ingress and a destination.
type Route = (NodeId, NodeId);

#[derive(Clone, Debug, Default)]
pub(super) struct Shedding {
    /// When the present round closes, if there is one.
    closes: Option<Time>,
    /// What each sender carries that has yet to answer, and what all that were asked do.
    awaited: BTreeMap<Route, Rate>,
    asked: Rate,
    offers: BTreeMap<Route, Offer>,
    passed_over: BTreeMap<Route, Time>,
    closed: Time,
    rest: Span,
}

impl Shedding {
    pub fn deadline(&self) -> Time {
        self.closes.map_or(Time::NEVER, |closes| if self.awaited.is_empty() { Time(0) } else { closes })
    }

    /// Whether a round should begin on a queue in this state.
    pub fn is_due(&self, now: Time, hop: &Hop) -> bool {
        let rest = if hop.full { self.rest.min(LONGEST_REST) } else { self.rest.max(LONGEST_REST) };
        self.closes.is_none() && (hop.full || hop.is_crowded()) && now - self.closed >= rest
    }

    fn open(&mut self, now: Time, hop: &Hop) {
        self.closes.get_or_insert(now + if hop.is_overflowing() { HASTY_ROUND } else { CAREFUL_ROUND });
    }

    /// Begins a round. Each sender comes with the link that it uses, as that is now.
    pub fn solicit(&mut self, node: &mut Node<'_>, hop: &Hop, excess: Rate, mut senders: Vec<(Sender, Hop)>) {
        self.open(node.now, hop);
        self.passed_over.retain(|_, until| node.now < *until);
        senders.retain(|(sender, _)| !self.passed_over.contains_key(&(sender.ingress, sender.dest)));
        senders.sort_by(|a, b| b.0.rate.total_cmp(&a.0.rate));
        let mut wanted = CHOICE * excess + hop.bulk;
        for (Sender { ingress, dest, rate }, hop) in senders.into_iter().take(MOST_ASKED) {
            if wanted > 0.0 && self.awaited.insert((ingress, dest), rate).is_none() {
                (wanted, self.asked) = (wanted - rate, self.asked + rate);
                self.passed_over.insert((ingress, dest), node.now + PASS_OVER);
                node.notify(ingress, Body::Solicit { dest, hop });
            }
        }
    }

    /// Takes an offer, asked for or not. False if there is no room for it.
    pub fn hear(&mut self, now: Time, hop: &Hop, ingress: NodeId, offer: Offer) -> bool {
        self.open(now, hop);
        self.awaited.remove(&(ingress, offer.dest));
        let fits = self.offers.len() < MOST_ASKED;
        if fits {
            self.offers.insert((ingress, offer.dest), offer);
        }
        fits
    }

    /// Ends the round. `hop` describes the queue as it will be for the flows that stay.
    pub fn close(&mut self, node: &mut Node<'_>, account: &mut Account, hop: &Hop) {
        let (routes, offers): (Vec<_>, Vec<_>) = std::mem::take(&mut self.offers).into_iter().unzip();
        // Those who answer first are the nearest, not the least harmed. So they give only their share of the excess.
        let unanswered = std::mem::take(&mut self.awaited).into_values().sum::<Rate>();
        let share = 1.0 - unanswered / std::mem::take(&mut self.asked).max(1.0);
        let mut outcome = auction::shed(hop, account.excess(), share, &offers);
        auction::spread(hop, &offers, &mut outcome);
        if outcome.price > 0.0 {
            account.price = outcome.price;
        }
        let price = if outcome.cleared { outcome.price } else { 0.0 };
        let mut relieved = false;
        for ((route, offer), released) in routes.into_iter().zip(offers).zip(outcome.released) {
            if offer.lots.is_empty() {
                continue;
            }
            let rate = if account.can_agree() { released.0 } else { 0.0 };
            if rate > 0.0 {
                account.release(node.now, (route.0, route.1.0), released);
                relieved = true;
            }
            if rate > 0.0 || offer.growth.is_none() {
                self.passed_over.remove(&route);
            }
            node.notify(route.0, Body::Release(Release { link: offer.link, dest: offer.dest, rate, price }));
        }
        self.rest = if relieved { FIRST_REST } else { (self.rest * 2).clamp(FIRST_REST, LONGEST_BULK_REST) };
        (self.closes, self.closed) = (None, node.now);
    }
}

/// Answers an offer for a tunnel that wants nothing to leave.
pub(super) fn refuse(node: &mut Node<'_>, ingress: NodeId, offer: &Offer) {
    if !offer.lots.is_empty() {
        node.notify(
            ingress,
            Body::Release(Release { link: offer.link, dest: offer.dest, rate: 0.0, price: 0.0 }),
        );
    }
}
