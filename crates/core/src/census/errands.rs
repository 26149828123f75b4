//! Errands: one node's daemon puts a request to another's, and gets a reply. The core only carries the bytes.
//!
//! A request is one message. Its receiver acknowledges it at once, so the asker soon gives up on a node that
//! takes no errands, however long the work would have taken. The reply follows in parts.

use std::collections::{BTreeMap, VecDeque};
use std::task::Poll;

use super::allowance::{MOST_ALLOWANCE, PART_COST};
use crate::wire::{Census, CensusBody, MAX_HOPS};
use crate::{NodeId, Span, Time};

/// The longest request, which is also the size of a reply's parts.
pub const MAX_REQUEST: usize = 1000;
pub const MAX_REPLY: usize = 32 * MAX_REQUEST;
/// A request that is unacknowledged for this long beyond the round trip is sent once more, and then given up.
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
    /// The request, for as long as it may be sent again.
    retry: Option<Vec<u8>>,
    /// When the request counts as lost, unless it has been acknowledged.
    lost_at: Time,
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
    /// When the allowance will have made up for all the replies so far. Errands have an allowance of their
    /// own, as large as that for answers to a census.
    paid: Time,
    /// What is to be sent, and to whom.
    outbox: Vec<(ErrandId, CensusBody)>,
}

impl Errands {
    pub fn start(&mut self, now: Time, id: ErrandId, request: Vec<u8>, round_trip: Span, patience: Span) {
        self.outbox.push((id, CensusBody::Request(request.clone())));
        let (lost_at, ends) = (now + round_trip + ACKNOWLEDGED_WITHIN, now + patience);
        let awaited =
            Awaited { retry: Some(request), lost_at, ends, next_part: 1, reply: Vec::new(), whole: false };
        self.awaited.insert(id, awaited);
    }

    /// Gives the reply once it is whole, or `None` once the errand has failed. `round_trip` is `None` if
    /// there is no route to the node.
    pub fn poll(&mut self, now: Time, id: ErrandId, round_trip: Option<Span>) -> Poll<Option<Vec<u8>>> {
        let Some(awaited) = self.awaited.get_mut(&id) else { return Poll::Ready(None) };
        if let Some(round_trip) = round_trip.filter(|_| !awaited.whole && now < awaited.ends) {
            if now < awaited.lost_at {
                return Poll::Pending;
            }
            if let Some(request) = awaited.retry.take() {
                awaited.lost_at = now + round_trip + ACKNOWLEDGED_WITHIN;
                self.outbox.push((id, CensusBody::Request(request)));
                return Poll::Pending;
            }
        }
        Poll::Ready(self.awaited.remove(&id).filter(|it| it.whole).map(|it| it.reply))
    }

    /// Queues a request for the daemon and acknowledges it. Returns false if it is dropped because too much
    /// is being asked.
    pub fn hear_request(&mut self, now: Time, id: ErrandId, request: Vec<u8>) -> bool {
        let taken = self.paid <= now + MOST_ALLOWANCE && self.requests.len() < MOST_REQUESTS;
        if taken {
            self.requests.push_back((id, request));
            self.send_part(now, id, 0, false, &[]);
        }
        taken
    }

    /// A reply counts only whole, and with its parts in order. Otherwise the errand fails with the last part.
    pub fn hear_part(&mut self, id: ErrandId, part: u16, last: bool, bytes: &[u8]) {
        let Some(awaited) = self.awaited.get_mut(&id).filter(|it| !it.whole) else { return };
        awaited.lost_at = Time::NEVER;
        if part == awaited.next_part && awaited.reply.len() + bytes.len() <= MAX_REPLY {
            awaited.reply.extend_from_slice(bytes);
            (awaited.next_part, awaited.whole) = (part.saturating_add(1), last);
        } else if last {
            awaited.ends = Time(0);
        }
    }

    pub fn reply(&mut self, now: Time, id: ErrandId, reply: &[u8]) {
        let count = reply.len().div_ceil(MAX_REQUEST).max(1);
        let mut parts = reply.chunks(MAX_REQUEST);
        for part in 1..=count {
            self.send_part(now, id, part as u16, part == count, parts.next().unwrap_or_default());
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
