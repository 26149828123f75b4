//! Errands: one node's daemon puts a request to another's, and gets a reply. The core only carries the bytes.
//!
//! A request is one message. Its receiver acknowledges it at once, however long the work will take, and the reply follows
//! in parts. A request without an acknowledgement is repeated for as long as its node has a route and its asker has
//! patience. The node may be busy, or the hosts on the way may be late by all the grace that they have asked for.

use std::collections::{BTreeMap, VecDeque};
use std::task::Poll;

use super::allowance::{MOST_ALLOWANCE, PART_COST};
use crate::wire::{Census, CensusBody, MAX_HOPS};
use crate::{NodeId, Span, Time};

/// The longest request, which is also the size of a reply's parts.
pub const MAX_REQUEST: usize = 1000;
pub const MAX_REPLY: usize = 32 * MAX_REQUEST;
/// A request that is unacknowledged for this long beyond the round trip is sent again. Each further try
/// waits twice as long.
const ACKNOWLEDGED_WITHIN: Span = Span::millis(700);
/// The most requests that may wait for the daemon to take them.
const MOST_REQUESTS: usize = 32;

/// Names an errand, to the node that asks or to the one that is asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ErrandId {
    /// The node at the other end of the errand.
    pub node: NodeId,
    pub(crate) ticket: u16,
}

#[derive(Clone)]
struct Awaited {
    /// The request, until it is acknowledged.
    unacknowledged: Option<Vec<u8>>,
    started: Time,
    /// When it was last sent, or a reply last came that its acknowledgement may be queuing behind.
    quiet_since: Time,
    wait: Span,
    /// When the asker stops waiting for the reply.
    ends: Time,
    next_part: u16,
    reply: Vec<u8>,
    whole: bool,
}

#[derive(Clone, Default)]
pub(crate) struct Errands {
    awaited: BTreeMap<ErrandId, Awaited>,
    pub requests: VecDeque<(ErrandId, Vec<u8>)>,
    /// The latest requests that have no reply yet. If one of them comes again, the work is not done twice.
    unanswered: VecDeque<ErrandId>,
    /// When the allowance will have made up for all the replies so far. Errands have an allowance of their
    /// own, as large as that for answers to a census.
    paid: Time,
    /// What is to be sent, and to whom.
    outbox: Vec<(ErrandId, CensusBody)>,
}

impl Errands {
    pub fn start(&mut self, now: Time, id: ErrandId, request: Vec<u8>, patience: Span) {
        self.outbox.push((id, CensusBody::Request(request.clone())));
        let awaited = Awaited {
            unacknowledged: Some(request),
            started: now,
            quiet_since: now,
            wait: ACKNOWLEDGED_WITHIN,
            ends: now + patience,
            next_part: 1,
            reply: Vec::new(),
            whole: false,
        };
        self.awaited.insert(id, awaited);
    }

    /// Gives the reply once it is whole, or `None` once the errand has failed. `round_trip` is `None` if
    /// there is no route to the node.
    pub fn poll(&mut self, now: Time, id: ErrandId, round_trip: Option<Span>) -> Poll<Option<Vec<u8>>> {
        let Some(awaited) = self.awaited.get_mut(&id) else { return Poll::Ready(None) };
        if let Some(round_trip) = round_trip.filter(|_| !awaited.whole && now < awaited.ends) {
            if let Some(request) = &awaited.unacknowledged
                && now >= awaited.quiet_since + round_trip + awaited.wait
            {
                (awaited.quiet_since, awaited.wait) = (now, awaited.wait * 2);
                self.outbox.push((id, CensusBody::Request(request.clone())));
            }
            return Poll::Pending;
        }
        Poll::Ready(self.awaited.remove(&id).filter(|it| it.whole).map(|it| it.reply))
    }

    /// Queues a request for the daemon and acknowledges it. Returns false if it is dropped because too much
    /// is being asked.
    pub fn hear_request(&mut self, now: Time, id: ErrandId, request: Vec<u8>) -> bool {
        let taken = self.paid <= now + MOST_ALLOWANCE && self.requests.len() < MOST_REQUESTS;
        if taken {
            if !self.unanswered.contains(&id) {
                self.unanswered.truncate(MOST_REQUESTS - 1);
                self.unanswered.push_front(id);
                self.requests.push_back((id, request));
            }
            self.send_part(now, id, 0, false, &[]);
        }
        taken
    }

    /// A reply counts only whole, and with its parts in order. Otherwise the errand fails with the last part.
    pub fn hear_part(&mut self, now: Time, id: ErrandId, part: u16, last: bool, bytes: &[u8]) {
        let Some(awaited) = self.awaited.get_mut(&id).filter(|it| !it.whole) else { return };
        awaited.unacknowledged = None;
        if part == awaited.next_part && awaited.reply.len() + bytes.len() <= MAX_REPLY {
            awaited.reply.extend_from_slice(bytes);
            (awaited.next_part, awaited.whole) = (part.saturating_add(1), last);
        } else if last {
            awaited.ends = Time(0);
        }
        // Replies share queues. Repeating a request whose reply waits behind this one would only make those longer.
        let started = awaited.started;
        self.awaited.values_mut().filter(|it| it.started >= started).for_each(|it| it.quiet_since = now);
    }

    pub fn reply(&mut self, now: Time, id: ErrandId, reply: &[u8]) {
        self.unanswered.retain(|&it| it != id);
        let count = reply.len().div_ceil(MAX_REQUEST).max(1);
        let mut parts = reply.chunks(MAX_REQUEST);
        for part in 1..=count {
            self.send_part(now, id, part as u16, part == count, parts.next().unwrap_or_default());
        }
    }

    /// Gives most of the cost of an acknowledgement and a reply back, if the two come to a fraction of one part.
    pub fn refund_if_short(&mut self, reply: &[u8]) {
        if reply.len() <= MAX_REQUEST / 5 {
            self.paid = Time(self.paid.0.saturating_sub(2 * PART_COST.0 * 9 / 10));
        }
    }

    fn send_part(&mut self, now: Time, id: ErrandId, part: u16, last: bool, bytes: &[u8]) {
        self.paid = self.paid.max(now) + PART_COST;
        self.outbox.push((id, CensusBody::Reply { part, last, bytes: bytes.into() }));
    }

    pub fn take_messages(&mut self, from: NodeId) -> impl Iterator<Item = Census> + use<> {
        let message = move |(ErrandId { node, ticket }, body)| Census {
            from,
            to: node,
            hops_left: MAX_HOPS as u8,
            ticket,
            body,
        };
        std::mem::take(&mut self.outbox).into_iter().map(message)
    }
}
