//! Lets the model check drive a router's links without its timers.

use super::Router;
use crate::wire::Message;
use crate::{LinkId, Time};

impl Router {
    /// Stops the router's ticks, so that no lapse of time can look like a stall.
    pub fn stop_ticks(&mut self) {
        self.next_tick = Time::NEVER;
    }

    /// Queues any message for the link's stream.
    pub fn post(&mut self, now: Time, link: LinkId, message: Message) {
        self.vector.post(now, link, message);
        self.stir();
    }
}
