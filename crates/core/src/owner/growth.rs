//! Works out how much the new flows of many routes have together added to a queue.
//!
//! A route on hold tells its own growth in its offers. The sum of those is too high, since the owner never hears from
//! routes whose flows have ended. The rise of the queue's load is too high as well, since routing may have brought some
//! of it. So the owner takes the rise, leaves out what new senders have not told of as growth, and believes no more
//! than the sum.

use std::collections::{BTreeMap, VecDeque};

use crate::wire::Growth;
use crate::{LinkId, NodeId, Rate, Sender, Span, Time};

/// An ingress and a destination.
pub(super) type Route = (NodeId, NodeId);

/// Growth is known for changes up to this many seconds ago, which covers a hold.
const SECONDS: usize = 62;
/// An offer gives the time of its route's change in whole seconds, and takes a while to come. So the change was up
/// to this much earlier than it seems, or this much later.
const EARLIER: Span = Span::secs(2);
const LATER: Span = Span::millis(500);
/// A link's load is noted at most this often, and only if it has changed by this share.
const NOTED_EVERY: Span = Span::millis(250);
const NOTABLE: f64 = 0.01;
/// A route that has been released still counts for this long, so that the first to leave do not keep the rest there.
const LEAVERS_COUNT_FOR: Span = Span::secs(5);

/// What each link has been offered within the last hold.
#[derive(Clone, Default)]
pub(super) struct PastLoads {
    since: Option<Time>,
    /// Each load lasts from its time until the next. Before the first there was none.
    links: BTreeMap<LinkId, VecDeque<(Time, Rate)>>,
}

impl PastLoads {
    pub fn note(&mut self, now: Time, link: LinkId, load: Rate) {
        self.since.get_or_insert(now);
        let last = self.links.get(&link).and_then(VecDeque::back);
        let is_news =
            |&(at, last): &(Time, Rate)| now - at >= NOTED_EVERY && (load - last).abs() > NOTABLE * last;
        if last.map_or(load > 0.0, is_news) {
            let loads = self.links.entry(link).or_default();
            loads.push_back((now, load));
            while loads.get(1).is_some_and(|next| now - next.0 > Span::secs(SECONDS as u64) + EARLIER) {
                loads.pop_front();
            }
        }
    }

    /// The most that the link may have been offered at a change which seems to be this long `ago`.
    fn most(&self, now: Time, link: LinkId, ago: Span) -> Rate {
        if self.since.is_none_or(|since| now - since < ago) {
            return Rate::INFINITY;
        }
        let Some(loads) = self.links.get(&link) else { return 0.0 };
        let [first, last] =
            [ago + EARLIER, ago - LATER].map(|ago| loads.partition_point(|it| now - it.0 >= ago));
        loads.range(first.saturating_sub(1)..last).map(|it| it.1).fold(0.0, Rate::max)
    }
}

/// The routes on hold that have made offers to a queue since it became full.
#[derive(Clone, Debug, Default)]
pub(super) struct Crowd {
    /// The growth that each has told of, and when it was released.
    told: BTreeMap<Route, (Rate, Option<Time>)>,
    /// What all had added at the last count, by the number of seconds before it.
    added: Vec<Rate>,
    counted: Time,
}

impl Crowd {
    pub fn hear(&mut self, route: Route, growth: Option<Growth>) {
        match growth {
            Some(growth) if !self.has_released(route) => _ = self.told.insert(route, (growth.rate, None)),
            Some(_) => {}
            None => _ = self.told.remove(&route),
        }
    }

    fn has_released(&self, route: Route) -> bool {
        self.told.get(&route).is_some_and(|it| it.1.is_some())
    }

    pub fn release(&mut self, now: Time, route: Route) {
        self.told.entry(route).and_modify(|it| _ = it.1.get_or_insert(now));
    }

    /// Adds up the growth of a queue that has these `links` and `senders`.
    pub fn count(
        &mut self,
        now: Time,
        past: &PastLoads,
        links: &[LinkId],
        senders: impl Iterator<Item = Sender>,
    ) {
        (self.added, self.counted) = (Vec::new(), now);
        if self.told.is_empty() {
            return;
        }
        let mut routes = BTreeMap::<Route, (Time, Rate)>::new();
        for Sender { ingress, dest, began, rate, .. } in senders {
            let (first, sum) = routes.entry((ingress, dest)).or_insert((began, 0.0));
            (*first, *sum) = (began.min(*first), *sum + rate);
        }
        self.told.retain(|route, (_, released)| {
            released.map_or(routes.contains_key(route), |at| now - at < LEAVERS_COUNT_FOR)
        });
        self.told.keys().for_each(|&route| _ = routes.entry(route).or_insert((now, 0.0)));
        // Beyond their growth, this is what the routes send that came to the queue so many seconds before `EARLIER`.
        let (mut sum, mut rest) = (0.0, [0.0; SECONDS]);
        for (route, (began, rate)) in routes {
            let growth = match self.told.get(&route) {
                Some(&(growth, None)) => growth.min(rate),
                told => told.map_or(0.0, |it| it.0),
            };
            sum += growth;
            if now - began > EARLIER {
                rest[((now - began - EARLIER).as_secs() as usize).min(SECONDS - 1)] += rate - growth;
            }
        }
        let added = |seconds: usize| {
            let then: Rate = links.iter().map(|&link| past.most(now, link, Span::secs(seconds as u64))).sum();
            sum - (then - rest[seconds..].iter().sum::<Rate>()).max(0.0)
        };
        self.added = (0..SECONDS).map(added).collect();
    }

    /// What all have added since the change of a route that tells of this growth.
    pub fn added_since(&self, now: Time, growth: Growth) -> Rate {
        let before_count = Span::secs(growth.seconds.into()) - (now - self.counted);
        self.added.get(before_count.as_secs().round() as usize).copied().unwrap_or(0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Priority;

    /// The growth in the last 20 s of a link that had 100 senders of rate 1 then. So many have `stayed`, have
    /// `begun` since and say so, or have been `routed` here.
    fn added(stayed: u16, begun: u16, routed: u16) -> Rate {
        let at = |seconds| Time(0) + Span::secs(seconds);
        let (link, mut past, mut crowd) = (LinkId(0), PastLoads::default(), Crowd::default());
        past.note(at(1), link, 100.0);
        past.note(at(50), link, (stayed + begun + routed).into());
        let (ingress, growth) = (NodeId(1), Growth { rate: 1.0, seconds: 20 });
        (stayed..stayed + begun).for_each(|dest| crowd.hear((ingress, NodeId(dest)), Some(growth)));
        let sender = |dest| {
            let began = at(if dest < stayed { 1 } else { 50 });
            Sender {
                ingress,
                dest: NodeId(dest),
                priority: Priority::Normal,
                repair: false,
                rate: 1.0,
                began,
            }
        };
        crowd.count(at(60), &past, &[link], (0..stayed + begun + routed).map(sender));
        crowd.added_since(at(60), growth)
    }

    #[test]
    fn new_flows_add_up_unless_they_only_replace_others() {
        assert_eq!([added(100, 30, 0), added(70, 30, 0), added(0, 130, 0)], [30.0, 0.0, 30.0]);
    }

    #[test]
    fn load_that_routing_has_brought_is_no_growth_and_hides_no_churn() {
        assert_eq!([added(100, 2, 50), added(70, 30, 50)], [2.0, 0.0]);
    }
}
