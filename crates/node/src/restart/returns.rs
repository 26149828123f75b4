//! The way to a node that is back from a restart.
//!
//! The first route to return is often not the one that traffic had: it may be a drained, thin or long tunnel that merely
//! answered first. So the route from before the stop is noted, and packets go on waiting for a moment if the new one is
//! clearly worse.
//!
//! That includes one by another neighbour, while nothing shows that the node is back. Such a route may be left over
//! from the last run. That neighbour would then hold the packets, and if its real route is by us, they could never take it.

use std::collections::BTreeMap;

use neap_core::{NodeId, Span, Time};
use neap_plane::RESTART_WAIT;

use super::route::Route;

/// The old route needs a handshake and a greeting to come back, and then its news must travel: so many times its delay.
const TRIPS: u64 = 5;
const SLACK: Span = Span::millis(100);
/// Packets that have waited this long for a better route still have time to take the worse one.
pub const LONGEST_WAIT: Span = Span::millis(500);
/// The old route can take up to 0.6 s to come back, even over short tunnels. A packet is stale after a second.
const LAST_RESORT_WAIT: Span = Span::millis(750);

struct Former {
    route: Route,
    /// When the node went, if it has.
    left: Option<Time>,
    /// When the wait for a better route ends, while there is a worse one.
    patience: Option<Time>,
    /// That one is surely from the last run.
    has_stale_route: bool,
    /// The node has been heard of again, by a way that packets took at once.
    is_back: bool,
}

/// The routes that led to the nodes that may stop.
#[derive(Default)]
pub struct Returns(BTreeMap<NodeId, Former>);

impl Returns {
    /// The node's record says that it may stop. The routes that pass by while it is away are not noted.
    pub fn may_stop(&mut self, node: NodeId, route: Route) {
        if self.0.get(&node).is_none_or(|former| former.left.is_none()) {
            self.stops(node, route);
        }
    }

    /// The node itself says that it is about to stop.
    pub fn stops(&mut self, node: NodeId, route: Route) {
        self.0.insert(
            node,
            Former { route, left: None, patience: None, has_stale_route: false, is_back: false },
        );
    }

    pub fn left(&mut self, now: Time, node: NodeId) {
        self.0.entry(node).and_modify(|former| _ = former.left.get_or_insert(now));
    }

    pub fn expects(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    /// The node no longer says that it may stop.
    pub fn stays(&mut self, node: NodeId) {
        self.0.retain(|&other, former| other != node || former.left.is_some());
    }

    /// The nodes whose packets should wait, although they have a route. `is_away` says that a node's last word was that it may stop.
    pub fn review(
        &mut self,
        now: Time,
        route: impl Fn(NodeId) -> Option<Route>,
        is_away: impl Fn(NodeId) -> bool,
    ) -> Vec<NodeId> {
        self.0.retain(|_, former| former.left.is_none_or(|left| now < left + RESTART_WAIT + LONGEST_WAIT));
        let gone = self.0.iter_mut().filter(|(_, former)| former.left.is_some());
        let waits = |(&node, former): (&NodeId, &mut Former)| {
            let old = former.route;
            let may_be_stale = |new: Route| !new.is_direct && is_away(node);
            // A relay on the old way may have begun to stop too. What is on its way there at its goodbye is lost.
            let has_stopping_relay =
                |new: Route| new.is_last_resort() && !old.is_last_resort() && !former.is_back;
            let is_stale = |new: Route| may_be_stale(new) && new.is_of_last_run && new.link != old.link;
            let present = route(node);
            let worse = present.filter(|&new| {
                (may_be_stale(new) || new.may_do_harm()) && new.is_clearly_worse_than(old)
                    || is_stale(new)
                    || has_stopping_relay(new)
            });
            former.is_back |= present.is_some() && worse.is_none() && !is_away(node);
            let usual = (Span(TRIPS * u64::from(former.route.delay().0)) + SLACK).min(LONGEST_WAIT);
            // After much news a link gathers its messages, and the old route takes longer. A last resort is worth that wait.
            let wait = |new: Route| match () {
                () if is_stale(new) || new.is_last_resort() => LAST_RESORT_WAIT,
                () if may_be_stale(new) => LONGEST_WAIT,
                () => usual,
            };
            let was_stale = std::mem::replace(&mut former.has_stale_route, worse.is_some_and(is_stale));
            let patience = former.patience.filter(|_| was_stale == former.has_stale_route);
            former.patience = worse.map(|new| patience.unwrap_or(now + wait(new)));
            former.patience.is_some_and(|until| now < until).then_some(node)
        };
        gone.filter_map(waits).collect()
    }

    /// When the next wait ends.
    pub fn deadline(&self, now: Time) -> Time {
        let ends = self.0.values().filter_map(|former| former.patience);
        ends.filter(|&until| until > now).min().unwrap_or(Time::NEVER)
    }
}

#[cfg(test)]
mod tests {
    use neap_core::{LinkId, Metric};

    use super::*;

    #[test]
    fn packets_take_no_other_neighbours_longer_route_to_a_node_that_has_left_until_it_is_heard_of_again() {
        let (node, by) = (NodeId(7), |link: u16| Route {
            link: LinkId(link),
            metric: Metric([20_000, 40_000, 20_500][usize::from(link)]),
            is_direct: false,
            is_of_last_run: false,
        });
        let mut returns = Returns::default();
        returns.may_stop(node, by(0));
        returns.left(Time(0), node);
        let mut waits = |ms, link, is_away| {
            returns.review(Time(0) + Span::millis(ms), |_| Some(by(link)), |_| is_away) == [node]
        };
        assert_eq!([waits(10, 1, true), waits(400, 1, true), waits(410, 1, false)], [true, true, false]);
        assert!(!waits(420, 0, true), "the old way has no such trap");
        assert!(!waits(430, 2, true), "an equal way is not worth another round trip");
        assert_eq!([waits(1000, 1, true), waits(1500, 1, true)], [true, false], "it may be the only way now");
    }

    #[test]
    fn packets_take_no_stale_route_however_short_it_is_or_long_it_lasts() {
        let (node, old) = (
            NodeId(7),
            Route { link: LinkId(0), metric: Metric(20_000), is_direct: false, is_of_last_run: false },
        );
        let waits = |(metric, ms)| {
            let (mut returns, stale) = (
                Returns::default(),
                Route { link: LinkId(1), metric: Metric(metric), is_of_last_run: true, ..old },
            );
            returns.may_stop(node, old);
            returns.left(Time(0), node);
            [0, ms].map(|ms| returns.review(Time(0) + Span::millis(ms), |_| Some(stale), |_| true))
                == [[node]; 2]
        };
        assert!([(40_000, 400), (24_000, 10), (20_000, 10), (40_000, 600)].into_iter().all(waits));
    }

    #[test]
    fn packets_do_not_follow_the_old_way_through_a_relay_that_has_begun_to_stop_meanwhile() {
        let (node, old) = (
            NodeId(7),
            Route { link: LinkId(0), metric: Metric(38_000), is_direct: false, is_of_last_run: false },
        );
        let by_relay = Route { metric: Metric(30_038_000), ..old };
        let mut returns = Returns::default();
        returns.may_stop(node, old);
        returns.left(Time(0), node);
        let mut waits =
            |ms, route| returns.review(Time(0) + Span::millis(ms), |_| Some(route), |_| false) == [node];
        assert!(waits(100, by_relay));
        assert!(!waits(200, Route { link: LinkId(1), metric: Metric(64_000), ..old }));
        assert!(!waits(2000, by_relay), "once the node is back, a relay's stop is no part of its restart");
    }

    #[test]
    fn packets_take_no_last_resort_while_the_old_way_may_still_be_on_its_way() {
        let (node, old) = (
            NodeId(7),
            Route { link: LinkId(0), metric: Metric(15_000), is_direct: false, is_of_last_run: false },
        );
        let drained =
            Route { link: LinkId(1), metric: Metric(30_000_050), is_direct: true, is_of_last_run: false };
        let mut returns = Returns::default();
        returns.stops(node, old);
        returns.left(Time(0), node);
        let waits = |ms| returns.review(Time(0) + Span::millis(ms), |_| Some(drained), |_| false) == [node];
        assert_eq!([0, 600, 900].map(waits), [true, true, false]);
    }
}
