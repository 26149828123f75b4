//! Carries *errands*: requests from this node's daemon to another node's, and their replies.

use std::task::Poll;

use rand::RngExt;

use super::Router;
use crate::census::{ErrandId, MAX_REPLY, MAX_REQUEST};
use crate::{NodeId, Span, Time};

impl Router {
    /// Sends a request to `node`. Call [`Self::poll_errand`] after every `advance`, until it is ready.
    ///
    /// # Panics
    /// If the request is longer than [`MAX_REQUEST`].
    pub fn start_errand(&mut self, now: Time, node: NodeId, request: Vec<u8>, patience: Span) -> ErrandId {
        assert!(request.len() <= MAX_REQUEST);
        let id = ErrandId { node, ticket: self.rng.random() };
        self.census.errands.start(now, id, request, patience);
        self.send_errands();
        id
    }

    /// Polls for an errand's reply. The outcome is `None` if the node is unreachable, or if its whole reply
    /// has not come in time.
    pub fn poll_errand(&mut self, now: Time, id: ErrandId) -> Poll<Option<Vec<u8>>> {
        let outcome = self.census.errands.poll(now, id, self.round_trip(id.node));
        self.send_errands();
        outcome
    }

    /// Takes a request that another node has sent, for the caller to answer with [`Self::reply`].
    pub fn poll_request(&mut self) -> Option<(ErrandId, Vec<u8>)> {
        self.census.errands.requests.pop_front()
    }

    /// Answers a request that [`Self::poll_request`] gave.
    ///
    /// # Panics
    /// If the reply is longer than [`MAX_REPLY`].
    pub fn reply(&mut self, now: Time, id: ErrandId, reply: &[u8]) {
        assert!(reply.len() <= MAX_REPLY);
        self.census.errands.reply(now, id, reply);
        self.send_errands();
    }

    /// The same for an errand that has taken next to no work. If its reply is short too, it uses a tenth of the usual allowance.
    pub fn reply_cheaply(&mut self, now: Time, id: ErrandId, reply: &[u8]) {
        self.reply(now, id, reply);
        self.census.errands.refund_if_short(reply);
    }

    fn round_trip(&self, node: NodeId) -> Option<Span> {
        let metric = self.metric(node);
        metric.is_finite().then(|| Span(metric.plain().0.into()) * 2)
    }

    fn send_errands(&mut self) {
        if self.census.send_errands(&mut self.vector) {
            self.stir();
        }
    }
}
