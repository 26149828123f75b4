//! The rounds in which a full queue asks its heaviest senders for offers, and answers them.
//!
//! The senders that answer first are the nearest, not those that a move would harm least. So a round waits
//! for all of them before its auction. While traffic is being lost it also runs early auctions, each of which
//! releases a share of the excess in proportion to the senders that have answered.

use std::collections::{BTreeMap, BTreeSet};

use super::account::Account;
use super::auction::{self, Precedence};
use super::priorities;
use super::queues::Queue;
use super::room::FILL;
use super::view::View;
use crate::link::BULK_SHARE;
use crate::wire::{Body, Hop, Notice, Offer, Release};
use crate::{ByPriority, HIGH_SHARE, NodeId, Priority, Rate, Sender, Span, Time};

/// The heaviest senders are asked until together they carry this many times the excess, so that the auction
/// has a choice of cheap moves.
const CHOICE: f64 = 12.0;
/// One round asks at most this many routes one by one. Each costs hundreds of bytes in notices and probes, which share
/// a few links' streams. The lighter routes are asked as one *crowd* for each ingress.
const ASKED_SINGLY: usize = 64;
/// One round asks at most so many crowds, with so many routes in all. A stream carries their claims in about a second.
const MOST_CROWDS: usize = 192;
const MOST_IN_CROWDS: usize = 8192;
/// Bounds the memory that offers take which nobody asked for.
const MOST_OFFERS: usize = 8192;
/// How long a round waits for offers. A sender may need several round trips to survey its paths and find detours.
const ROUND: Span = Span::millis(1500);
/// How long a round waits for offers while the queue is losing traffic.
const ROUND_IN_OVERFLOW: Span = Span::millis(400);
/// The time between early auctions while the queue is losing traffic.
const EARLY_EVERY: Span = Span::millis(100);
/// A sender that had nothing to offer is asked last for this long, so that the next round reaches lighter senders.
const PASS_OVER: Span = Span::millis(1200);
/// The least time between two rounds. While rounds release nothing the wait doubles, or grows by a quarter if
/// the queue is overflowing.
const FIRST_BACKOFF: Span = Span::millis(100);
/// On an overflowing queue the wait is only this long for each sender that was asked, which bounds the notices.
const FOR_EACH_ASKED: Span = Span::millis(10);
/// The longest wait between rounds on a full queue. It is also the shortest wait on one that is only crowded with bulk.
const LONGEST_BACKOFF: Span = Span::secs(2);
/// The longest wait between rounds on a queue that is only crowded with bulk, which is no overload and can
/// last for ever.
const LONGEST_BULK_BACKOFF: Span = Span::secs(12);
/// For this long after a queue has become full, a priority is not shed in place of a lower one that is far away or
/// cannot move yet. Any loss meanwhile falls on the lower one. Half of a settling window is then left for the move.
const PATIENCE: Span = Span::secs(5);

/// Bulk is spread only once it has crowded a queue for this long. New flows take that long to be counted as bulk in full,
/// and a route that moved for a part of them would be on hold when the rest showed.
const COUNTED_WITHIN: Span = Span::secs(1);

/// An ingress and a destination, or the ingress twice for its crowd.
type Route = (NodeId, NodeId);

#[derive(Clone, Debug)]
struct Round {
    next_auction: Time,
    closes: Time,
    /// The senders that have yet to answer, each with the rates that it sends.
    awaited: BTreeMap<Route, ByPriority<Rate>>,
    /// The load of each priority when the round began.
    loads: ByPriority<Rate>,
    /// The total rate of the senders that have answered since the last auction.
    answered: Rate,
    offers: BTreeMap<Route, Offer>,
    /// Some auction of this round has released load.
    relieved: bool,
}

impl Round {
    /// A priority leaves the excess to the lower ones as far as they might clear it. That means all their load while the
    /// queue `is_patient`, and later only that of senders which may still answer in this round. Nor does it leave for
    /// bulk that is in the way of low priority alone.
    fn precedence(
        &self,
        (queue, account): (Queue, &Account),
        hop: &Hop,
        is_patient: bool,
        last: bool,
    ) -> Precedence {
        let [low, normal] = [Priority::Low, Priority::Normal].map(|priority| {
            let lots = self.offers.values().filter(|it| !it.bulk).flat_map(|it| &it.lots);
            let offered: Rate = lots.filter(|lot| lot.priority == priority).map(|lot| lot.rate).sum();
            let awaited = self.awaited.values().filter(|_| !last).map(|rates| rates[priority]);
            if is_patient { (self.loads[priority] - offered).max(0.0) } else { awaited.sum() }
        });
        let below_normal = low + account.unyielding.to_low;
        Precedence {
            spared: ByPriority { low: 0.0, normal: below_normal, high: below_normal + normal },
            high_stays: self.loads.high <= HIGH_SHARE * hop.capacity,
            high_is_sheltered: priorities::shelters_high(queue, hop, &self.loads),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Shedding {
    round: Option<Round>,
    passed_over: BTreeMap<Route, Time>,
    /// When the last round ended.
    closed: Time,
    /// It ended before all its senders had answered, so it was no short round.
    left_out_some: bool,
    backoff: Span,
    /// The number of senders that the last round asked.
    asked: u64,
    full_since: Option<Time>,
    /// When the queue became crowded, if it has had no room since.
    crowded_since: Option<Time>,
}

impl Shedding {
    /// When [`Self::hold_auction`] is due.
    pub fn deadline(&self) -> Time {
        let due = |round: &Round| if round.awaited.is_empty() { Time(0) } else { round.next_auction };
        self.round.as_ref().map_or(Time::NEVER, due)
    }

    pub fn observe(&mut self, now: Time, hop: &Hop) {
        self.full_since = hop.full.then(|| self.full_since.unwrap_or(now));
        let has_no_room = hop.firm + hop.bulk > FILL * hop.capacity;
        self.crowded_since = self.crowded_since.filter(|_| has_no_room).or(hop.is_crowded().then_some(now));
    }

    fn may_spread(&self, now: Time) -> bool {
        self.crowded_since.is_some_and(|since| now - since >= COUNTED_WITHIN)
    }

    /// Whether a round should begin on the queue that `hop` describes. `prompted` says that an offer has come unasked.
    pub fn is_due(&self, now: Time, hop: &Hop, prompted: bool) -> bool {
        let backoff =
            if hop.full { self.backoff.min(LONGEST_BACKOFF) } else { self.backoff.max(LONGEST_BACKOFF) };
        // Room may appear at any moment, and traffic that is being lost must not wait for it.
        let retry = FIRST_BACKOFF.max(FOR_EACH_ASKED * self.asked);
        let backoff = if hop.is_overflowing() { backoff.min(retry) } else { backoff };
        // A far sender answers each round just as late, so its offer must not be refused for being too soon after it.
        let takes_offer = prompted && (self.left_out_some || now - self.closed >= FIRST_BACKOFF);
        self.round.is_none()
            && (hop.full || hop.is_crowded() && self.may_spread(now))
            && (now - self.closed >= backoff || takes_offer)
    }

    /// Begins a round by asking the heaviest senders for offers, the lowest priority first. `hop` describes the
    /// queue, and each sender comes with a report on the link that it uses.
    pub fn solicit(&mut self, node: &mut View<'_>, hop: &Hop, excess: Rate, mut senders: Vec<(Sender, Hop)>) {
        let now = node.now;
        self.passed_over.retain(|_, until| now < *until);
        let is_last = |sender: &Sender| self.passed_over.contains_key(&(sender.ingress, sender.dest));
        senders.sort_by(|(a, _), (b, _)| {
            (is_last(a), a.priority).cmp(&(is_last(b), b.priority)).then(b.rate.total_cmp(&a.rate))
        });
        let mut wanted = CHOICE * excess;
        // A sender's rate does not tell whether it is bulk, so all that are heavy enough to be are asked.
        let may_be_bulk = |rate| hop.bulk > 0.0 && rate >= BULK_SHARE * (hop.firm + hop.bulk);
        let loads = priorities::loads(senders.iter().map(|it| &it.0));
        let mut awaited = BTreeMap::<_, ByPriority<Rate>>::new();
        let (mut crowds, mut in_crowds) = (BTreeMap::<NodeId, (Hop, BTreeSet<NodeId>)>::new(), 0);
        for (Sender { ingress, dest, priority, rate, .. }, hop) in senders {
            if let Some(rates) = awaited.get_mut(&(ingress, dest)) {
                rates[priority] = rate;
            } else if awaited.len() < ASKED_SINGLY && (wanted > 0.0 || may_be_bulk(rate)) {
                wanted -= rate;
                awaited.entry((ingress, dest)).or_default()[priority] = rate;
                node.notify(ingress, Body::Solicit { dest, hop });
            } else if wanted > 0.0
                && in_crowds < MOST_IN_CROWDS
                && (crowds.len() < MOST_CROWDS || crowds.contains_key(&ingress))
                && let (first, dests) = crowds.entry(ingress).or_insert((hop, BTreeSet::new()))
                && first.link == hop.link
                && dests.len() < Notice::LARGEST_CROWD
            {
                (wanted, in_crowds) = (wanted - rate, in_crowds + usize::from(dests.insert(dest)));
                awaited.entry((ingress, ingress)).or_default()[priority] += rate;
            }
        }
        for (ingress, (hop, dests)) in crowds {
            node.notify(ingress, Body::SolicitCrowd { dests: Vec::from_iter(dests), hop });
        }
        self.asked = awaited.len() as u64;
        let (next_auction, closes) = (now + EARLY_EVERY, now + ROUND);
        self.round = Some(Round {
            next_auction,
            closes,
            awaited,
            loads,
            answered: 0.0,
            offers: BTreeMap::new(),
            relieved: false,
        });
    }

    pub fn awaits(&self, ingress: NodeId, dest: NodeId) -> bool {
        self.round.as_ref().is_some_and(|round| round.awaited.contains_key(&(ingress, dest)))
    }

    /// Takes an offer, whether or not it was asked for. The offer is given back if no round is running, or
    /// the round has too many.
    pub fn hear(&mut self, ingress: NodeId, offer: Offer) -> Result<(), Offer> {
        let Some(round) = self.round.as_mut().filter(|round| round.offers.len() < MOST_OFFERS) else {
            return Err(offer);
        };
        round.answered +=
            round.awaited.remove(&(ingress, offer.dest)).map_or(offer.sending, |it| it.values().sum());
        round.offers.insert((ingress, offer.dest), offer);
        Ok(())
    }

    /// Refuses all open offers, because the queue has emptied or gone. Their senders would otherwise wait for
    /// an answer, and heed no other tunnel meanwhile.
    pub fn cancel(self, node: &mut View<'_>) {
        for ((ingress, _), offer) in self.round.into_iter().flat_map(|round| round.offers) {
            refuse(node, ingress, &offer);
        }
    }

    /// Releases load from the offers so far, if the round is over or the queue overflows. `hop` describes the
    /// queue as it will be once the flows already released have left.
    pub fn hold_auction(&mut self, node: &mut View<'_>, (queue, account): (Queue, &mut Account), hop: &Hop) {
        let may_spread = self.may_spread(node.now);
        let (now, Some(round)) = (node.now, &mut self.round) else { return };
        // Traffic is lost until the released flows have really left.
        let losing = hop.is_overflowing() || account.describe(*hop).is_overflowing();
        let cut_short = losing && round.closes - now <= ROUND - ROUND_IN_OVERFLOW;
        // A sender heeds no other tunnel while its offer is open, so a round ends once it has released enough.
        let last =
            round.awaited.is_empty() || now >= round.closes || cut_short || round.relieved && !hop.full;
        round.next_auction = round.closes.min(now + EARLY_EVERY);
        if !last && !losing {
            return;
        }
        let answered = std::mem::take(&mut round.answered);
        let share = if last {
            1.0
        } else {
            answered / (answered + round.awaited.values().flat_map(ByPriority::values).sum::<Rate>()).max(1.0)
        };
        let is_patient = self.full_since.is_some_and(|since| now - since < PATIENCE);
        let precedence = round.precedence((queue, account), hop, is_patient, last);
        let (vector, offers): (Vec<_>, Vec<_>) = std::mem::take(&mut round.offers).into_iter().unzip();
        let has_grown = |offer: &Offer, priority| account.excuses(now, offer, priority);
        let mut outcome = auction::shed(hop, (account.excess(), share), has_grown, &offers, precedence);
        if last && may_spread {
            // What a tunnel is worth to bulk includes the part that its unyielding bulk has.
            auction::spread(
                &Hop { firm: hop.firm - account.unyielding.total(), ..*hop },
                &offers,
                &mut outcome,
            );
        }
        if outcome.clearing_harm > 0.0 {
            account.clearing_harm = outcome.clearing_harm;
        }
        let clearing_harm = if outcome.cleared { outcome.clearing_harm } else { 0.0 };
        for ((route @ (ingress, dest), offer), released @ (rate, _)) in
            vector.into_iter().zip(offers).zip(outcome.released)
        {
            if rate > 0.0 && account.can_agree() {
                account.release(now, (ingress, dest.0), released);
                round.relieved = true;
                // It is busy with its claims, so the next round spends its place on another.
                if self.asked > ASKED_SINGLY as u64 {
                    self.passed_over.insert(route, now + PASS_OVER);
                }
                // The clearing harm is that of another priority's flows, and so no limit to these.
                let is_outranked = offer.lots.iter().any(|lot| lot.priority < outcome.last);
                let clearing_harm = if is_outranked { 0.0 } else { clearing_harm };
                let release = Release { link: offer.link, dest: offer.dest, rate, clearing_harm };
                node.notify(ingress, Body::Release(release));
            } else if !last {
                round.offers.insert(route, offer);
            } else {
                if offer.lots.is_empty() || offer.growth.is_some() {
                    self.passed_over.insert(route, now + PASS_OVER);
                }
                refuse(node, ingress, &offer);
            }
        }
        if let Some(Round { awaited, relieved, .. }) = self.round.take_if(|_| last) {
            self.left_out_some = !awaited.is_empty();
            let silent = awaited.into_keys().filter(|_| !relieved || self.asked > ASKED_SINGLY as u64 / 2);
            self.passed_over.extend(silent.map(|route| (route, now + ROUND + PASS_OVER)));
            let longer = if hop.is_overflowing() { self.backoff * 5 / 4 } else { self.backoff * 2 };
            self.backoff =
                if relieved { FIRST_BACKOFF } else { longer.clamp(FIRST_BACKOFF, LONGEST_BULK_BACKOFF) };
            self.closed = now;
        }
    }
}

/// Tells the ingress that none of the flows in its offer are to leave.
pub(super) fn refuse(node: &mut View<'_>, ingress: NodeId, offer: &Offer) {
    if !offer.lots.is_empty() {
        node.notify(
            ingress,
            Body::Release(Release { link: offer.link, dest: offer.dest, rate: 0.0, clearing_harm: 0.0 }),
        );
    }
}
