//! What the router knows of its links' capacities.

use super::Router;
use crate::link::uplink_usage;
use crate::{LinkId, Rate, Time, UplinkId, Usage};

impl Router {
    /// Nothing unless the link is up.
    pub fn usage(&self, now: Time, link: LinkId) -> Option<Usage> {
        self.links.get(link.index())?.as_ref()?.usage(now)
    }

    pub fn uplink_usage(&self, now: Time, uplink: UplinkId) -> Option<Usage> {
        uplink_usage(&self.links, now, uplink)
    }

    /// Asks whether the link could carry `rate` in all. [`Self::usage`] tells the answer.
    pub fn measure(&mut self, now: Time, link: LinkId, rate: Rate) {
        if let Some(link) = self.link_mut(link) {
            link.measure(now, rate);
            self.stir();
        }
    }
}
