//! One found tunnel, from its test to its end. Both ends run the same rules, and either may begin to close it.

use neap_core::{LinkId, Meter, Metric, OwnDoing, Router, Span, Time};

use crate::frame::Wish;
use crate::paths::BothWays;

/// A new tunnel is up for this long before routes may take it. Its cost has settled by then, and heavy loss has shown.
const TESTED_FOR: Span = Span::secs(5);
/// After this long, every node has heard that it may be taken.
const KNOWN_AFTER: Span = Span::secs(15);
/// A tunnel is closed once it has saved nothing for this long.
const USELESS_FOR: Span = Span::secs(600);
/// The time between two questions about a tunnel that is down or closing. One that has sent no data for so long is empty.
const STEP: Span = Span::secs(10);
/// An end that the other has asked to close gives that up after this long without a further question.
const FOLLOWS_FOR: Span = Span(STEP.0 * 7 / 2);
/// Each step raises the penalty by half, and by this. A cost that more than doubled would pass for a failure.
const LEAST_RISE: Metric = Metric(1500);
/// The most penalty for a tunnel that saves nothing. It outweighs the margin that a route needs to move, and no more, so
/// the tunnel stays while its traffic has no room elsewhere.
const NUDGE: Metric = Metric(4000);
/// The same for a tunnel that the policy no longer allows, however much it saves.
const MOST_PENALTY: Metric = Metric(1_000_000);

#[derive(Clone, Default)]
pub struct Tunnel {
    /// It is missing until the caller has added the link.
    pub link: Option<LinkId>,
    /// It has just been agreed on, and is not yet known to all.
    pub is_new: bool,
    pub is_unwanted: bool,
    useless_since: Option<Time>,
    /// What this end asks to be added to the cost. Also what the other end has asked, and until when that holds.
    penalty: Metric,
    asked_penalty: (Metric, Time),
    next_step: Time,
    /// How many data packets it has sent, and since when no more.
    sent: (u64, Time),
    /// It is closing, and at this end no route or data uses it.
    pub is_empty: bool,
}

/// What a tunnel needs to have done.
pub enum Need {
    Ask(Wish),
    /// It is down, so the other end cannot have traffic on it.
    CloseAlone,
}

impl Tunnel {
    pub fn new(now: Time, is_new: bool) -> Self {
        Self { is_new, next_step: now + STEP / 2, ..Self::default() }
    }

    pub fn is_closing(&self, now: Time) -> bool {
        self.present_penalty(now) > Metric::ZERO
    }

    fn present_penalty(&self, now: Time) -> Metric {
        let (asked, until) = self.asked_penalty;
        if now < until { asked.max(self.penalty) } else { self.penalty }
    }

    /// Takes the tunnel's `own` costs unless it is down, and those of the `shortest` paths between its ends if there are any.
    pub fn compare(&mut self, now: Time, own: Option<BothWays>, shortest: Option<BothWays>) {
        let penalty = Span(self.present_penalty(now).0.into());
        // A tunnel that is on no shortest path can go together with any number of others like it, and no path gets longer.
        let is_useless = shortest
            .is_some_and(|best| own.is_none_or(|own| (0..2).all(|way| best[way] + penalty < own[way])));
        self.useless_since = is_useless.then(|| self.useless_since.unwrap_or(now));
    }

    /// Takes the other end's wish to close.
    pub fn hear_close(&mut self, now: Time, penalty: Metric) {
        self.asked_penalty = (penalty.min(MOST_PENALTY), now + FOLLOWS_FOR);
    }

    /// Tells the router of the tunnel's stage.
    pub fn apply(&mut self, now: Time, router: &mut Router) {
        let Some(link) = self.link else { return };
        let up_for = router.link_view(now, link).up_for.unwrap_or_default();
        self.is_new &= up_for < KNOWN_AFTER;
        let doing = match self.is_new {
            true if up_for < TESTED_FOR => Some(OwnDoing::Testing),
            _ if self.is_closing(now) => Some(OwnDoing::Closing(self.present_penalty(now))),
            true => Some(OwnDoing::Opening),
            false => None,
        };
        router.set_own_doing(now, link, doing);
    }

    /// `is_reached` says whether there is a route to the other end.
    pub fn tend(&mut self, now: Time, router: &Router, meter: &impl Meter, is_reached: bool) -> Option<Need> {
        let link = self.link?;
        let (view, packets) = (router.link_view(now, link), meter.sent(link).packets);
        if packets != self.sent.0 {
            self.sent = (packets, now);
        }
        self.is_empty = self.is_closing(now) && now - self.sent.1 >= STEP && !router.is_next_hop(link);
        // An operator's drain says nothing of what the tunnel is worth, and must not end by its being opened anew.
        self.useless_since.take_if(|_| view.drained);
        let must_go = self.is_unwanted || self.useless_since.is_some_and(|since| now - since >= USELESS_FOR);
        let is_up = view.up_for.is_some();
        if !must_go {
            self.penalty = Metric::ZERO;
            if is_up || !is_reached {
                self.next_step = now + STEP / 2;
            }
        }
        if now < self.next_step {
            return None;
        }
        self.next_step = now + STEP;
        match (must_go, is_up) {
            (true, false) => Some(Need::CloseAlone),
            (true, true) => {
                let most = if self.is_unwanted { MOST_PENALTY } else { NUDGE };
                self.penalty = (self.penalty + Metric(self.penalty.0 / 2) + LEAST_RISE).min(most);
                Some(Need::Ask(Wish::Close { penalty: self.penalty, is_empty: self.is_empty }))
            }
            // The other end is alive, and may have lost its disk. If it takes the tunnel up again, that is no repair.
            (false, _) => {
                self.is_new = true;
                Some(Need::Ask(Wish::Open))
            }
        }
    }
}
