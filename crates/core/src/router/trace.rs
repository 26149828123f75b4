//! Lets an operator look along a route, with the survey that moves of traffic use.

use super::Router;
use crate::moves::Node;
use crate::wire::Sight;
use crate::{LinkId, NoTraffic, NodeId, Time};

impl Router {
    /// The tunnels that each bucket would cross from `link` to `dest`.
    ///
    /// Gives nothing while the neighbour is being asked. An answer keeps only briefly, so call this again after
    /// every `advance`, and before `poll_transmit`.
    pub fn trace(&mut self, now: Time, dest: NodeId, link: LinkId) -> Option<Vec<Sight>> {
        self.stir();
        self.mover.trace(
            &mut Node { now, routes: &mut self.routes, links: &mut self.links, meter: &NoTraffic },
            dest,
            link,
        )
    }
}
