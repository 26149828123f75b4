//! What other nodes' claims do to this node's routes: they pin buckets where they are, or steer idle ones.

use std::collections::{BTreeMap, VecDeque};

use super::Node;
use super::history::History;
use crate::link::HOLD_FOR;
use crate::routes::{Candidate, Haste};
use crate::wire::{Claim, Demand};
use crate::{Cause, LinkId, Metric, NextHops, NodeId, Rate, Span, Time};

/// Traffic up to this share of a claim's goes along with it if need be. It fits in the room that grants leave.
const SLIGHT: f64 = 0.08;
/// The most delay that this may add to it.
const HARMLESS: Metric = Metric(2_000);
/// How long a steer waits for its next hop to become feasible, and how often that is checked.
const WAIT: Span = Span::millis(800);
pub(super) const LOOK_AGAIN: Span = Span::millis(20);
const MOST_WAITING: usize = 256;

/// A steer on its way home. The nodes nearest to the destination change first, which makes each feasible for the one before.
#[derive(Clone)]
pub(super) struct Steer {
    claim: Claim,
    to: LinkId,
    due: Time,
    until: Time,
}

impl Steer {
    pub fn new(now: Time, claim: Claim, to: LinkId) -> Self {
        Self { claim, to, due: now, until: now + WAIT }
    }
}

#[derive(Clone, Default)]
pub(super) struct Steering {
    /// Buckets that another node has been granted a way along, and until when.
    pins: BTreeMap<NodeId, (u64, Time)>,
    waiting: VecDeque<Steer>,
}

impl Steering {
    pub fn pin(&mut self, now: Time, dest: NodeId, buckets: u64) {
        let pin = self.pins.entry(dest).or_default();
        *pin = (pin.0 | buckets, now + HOLD_FOR);
    }

    pub fn pinned_until(&self, dest: NodeId) -> Time {
        self.pins.get(&dest).map_or(Time(0), |pin| pin.1)
    }

    /// The buckets that may be steered: the route is not on hold, and they carry no traffic and await none.
    pub fn free_buckets(&self, node: &Node<'_>, history: &History, dest: NodeId) -> u64 {
        match self.unpinned_buckets(node, dest) {
            0 => 0,
            unpinned => unpinned & !history.lately(node, dest).active(),
        }
    }

    fn unpinned_buckets(&self, node: &Node<'_>, dest: NodeId) -> u64 {
        if node.routes.table.next_hops(dest).is_none() || node.routes.held_for(node.now, dest) > Span::ZERO {
            return 0;
        }
        !self.pins.get(&dest).map_or(0, |pin| pin.0)
    }

    /// The buckets that could be steered onto `detour` for traffic of this rate. Flows that are slight beside it give way
    /// too, if they lose next to nothing.
    fn yielding_buckets(
        &self,
        node: &Node<'_>,
        history: &History,
        dest: NodeId,
        detour: Option<Candidate>,
        rate: Rate,
    ) -> u64 {
        let traffic = history.lately(node, dest);
        let in_use = node.routes.table.next_hops(dest).into_iter().flat_map(NextHops::shares);
        let shortest = in_use.filter_map(|(link, _)| node.routes.candidate(dest, link)).min();
        let harmless = detour.zip(shortest).is_some_and(|(new, old)| new.metric < old.metric + HARMLESS);
        let slight = traffic.pick(
            traffic.active(),
            false,
            |_| if harmless { SLIGHT * rate } else { 0.0 },
            f64::INFINITY,
        );
        self.unpinned_buckets(node, dest) & (slight | !traffic.active())
    }

    /// Whether some buckets go on `link` and must stay there, so that the neighbour cannot meet its demand this way.
    pub fn is_bound_to(
        &self,
        node: &Node<'_>,
        history: &History,
        dest: NodeId,
        link: LinkId,
        demand: Demand,
    ) -> bool {
        let there = node.routes.table.next_hops(dest).map_or(0, |hops| hops.on(link));
        let detour = node.routes.candidates(dest).filter(|it| it.link != link).min();
        // Relief cannot wait for a round that clears the way.
        let movable = if demand.pressing {
            self.yielding_buckets(node, history, dest, detour, demand.rate())
        } else {
            self.unpinned_buckets(node, dest)
        };
        there & !movable != 0
    }

    /// Does what a steer asks of this node, and gives its claim. Keeps it instead if the next hop is yet to be feasible.
    pub fn steer(&mut self, node: &mut Node<'_>, history: &History, mut steer: Steer) -> Option<Claim> {
        let (now, Claim { dest, buckets, rate, .. }, to) = (node.now, &steer.claim, steer.to);
        let (dest, buckets, rate) = (*dest, *buckets, *rate);
        let (Some(hops), Some(&back)) = (node.routes.table.next_hops(dest), steer.claim.back.last()) else {
            return Some(Claim { rate: 0.0, ..steer.claim });
        };
        let needed = buckets & !hops.on(to) | hops.on(back);
        if needed != 0 {
            // All idle buckets go, so that this one change serves every claimant that has the same need. Slight
            // flows go only if they may be what keeps the node before this one from using it.
            let to_claimant = node.routes.table.link_to(steer.claim.claimant);
            let in_the_way = node.routes.buckets_not_under(dest, to_claimant.unwrap_or(back)) | hops.on(back);
            let going = self.free_buckets(node, history, dest)
                | self.yielding_buckets(node, history, dest, node.routes.candidate(dest, to), rate)
                    & in_the_way;
            let (hops, traffic) = (hops.with(going, to), history.lately(node, dest).active() & going != 0);
            if needed & !going != 0 || now >= steer.until {
                return Some(Claim { rate: 0.0, ..steer.claim });
            } else if !node.routes.switch(now, dest, hops, Cause::Steered, traffic) {
                node.routes.ask_to_use(now, dest, to, Haste::Answer);
                steer.due = now + LOOK_AGAIN;
                if self.waiting.len() < MOST_WAITING {
                    self.waiting.push_back(steer);
                }
                return None;
            }
        }
        self.pin(now, dest, buckets);
        Some(steer.claim)
    }

    pub fn deadline(&self) -> Time {
        self.waiting.front().map_or(Time::NEVER, |steer| steer.due)
    }

    /// A steer that has waited, and should be tried again.
    pub fn due(&mut self, now: Time) -> Option<Steer> {
        self.waiting.pop_front_if(|steer| steer.due <= now)
    }

    pub fn expire(&mut self, now: Time) {
        self.pins.retain(|_, pin| now < pin.1);
    }
}
