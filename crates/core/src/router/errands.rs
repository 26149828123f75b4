//! Carries *errands*: requests from this node's daemon to another node's, and their replies.

use std::task::Poll;

use rand::RngExt;

use super::Router;
use crate::census::{ErrandId, MAX_REPLY, MAX_REQUEST};
use crate::map::RECENT_MAP;
use crate::wire::{MAX_HOPS, Message, Probe, Purpose};
use crate::{LinkId, Metric, NoTraffic, NodeId, Rate, Span, Time};

impl Router {
    /// Sends a request to `node`. Call [`Self::poll_errand`] after every `advance`, until it is ready.
    ///
    /// # Panics
    /// If the request is longer than [`MAX_REQUEST`].
    pub fn start_errand(&mut self, now: Time, node: NodeId, request: Vec<u8>, patience: Span) -> ErrandId {
        assert!(request.len() <= MAX_REQUEST);
        let (id, round_trip) = (ErrandId { node, ticket: self.rng.random() }, self.round_trip(node));
        self.census.errands.start(now, id, request, round_trip.unwrap_or_default(), patience);
        self.send_errands();
        id
    }

    /// Polls for an errand's reply. The outcome is `None` if the node is unreachable, is being asked too
    /// much, or has taken too long.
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

    /// Asks whether another node's link has room for `rate` more, with the same probe that an ingress would
    /// send. That makes even a node that takes no errands measure the link. The links on the way to it may be
    /// measured too. A later census shows the outcome.
    pub fn query_link(&mut self, now: Time, owner: NodeId, link: LinkId, rate: Rate) {
        let Some(dest) = self.adjacencies(owner).iter().find(|it| it.link == link).map(|it| it.to) else {
            return;
        };
        let ticket = self.rng.random();
        let (traffic, node) = self.traffic(now, &NoTraffic);
        let graph = traffic.ingress.cx.map.graph(&node, RECENT_MAP);
        // The path to the owner must avoid the link's far end, because a probe turns back at its destination.
        let path = graph.shortest(owner, Metric::INFINITE, |step| (step.to != dest).then_some(step.cost));
        let Some(path) = path.filter(|path| path.len() < MAX_HOPS) else { return };
        let ahead = path.iter().map(|step| step.tunnel.link).chain([link]).rev().collect();
        let (purpose, back, hops) = (Purpose::Query(rate), Vec::new(), Vec::new());
        let probe = Probe { ingress: node.me(), dest, ticket, purpose, homeward: false, ahead, back, hops };
        node.scratch.inbox.push_back((None, Message::Probe(probe.into())));
        self.stir();
    }

    fn round_trip(&self, node: NodeId) -> Option<Span> {
        let metric = self.metric(node);
        metric.is_finite().then(|| Span(metric.plain().0.into()) * 2)
    }

    fn send_errands(&mut self) {
        if self.census.send_errands(&mut self.routes) {
            self.stir();
        }
    }
}
