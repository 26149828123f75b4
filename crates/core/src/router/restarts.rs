//! What a router is told of a neighbour's orderly restart, and what it hands on over its own.

use super::Router;
use crate::{LinkId, Time};

impl Router {
    /// The neighbour has said that it is about to stop. If it then ends the epoch and is back by `until`, the link has
    /// not failed, so it is neither put on probation nor nearer to being shunned.
    pub fn expect_restart(&mut self, link: LinkId, until: Time) {
        self.link_mut(link).into_iter().for_each(|link| link.expect_restart(until));
    }
}
