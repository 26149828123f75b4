//! The routing layer by itself, for the model check. Destinations are independent of each other, so the check
//! follows only one.

use std::hash::{Hash, Hasher};

use super::{Routes, Urgency};
use crate::wire::Message;
use crate::{EpochTag, Law, LinkId, Metric, NodeId, Port, Span, Table, Time};

/// The number of steps of the sweep that it takes to forget a lost route's label.
const LONG_SWEEP: usize = 200;

/// Something that the rest of a router does to its routing layer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    Up {
        link: LinkId,
        neighbour: NodeId,
        cost: Metric,
    },
    Down(LinkId),
    /// These bytes arrive on the link's stream.
    Hear(LinkId, Vec<u8>),
    /// The link's outbox is emptied.
    Send(LinkId),
    Cost(LinkId, Metric),
    /// The route moves to this link, if it may.
    Switch(LinkId),
    /// The link's neighbour is asked to become feasible.
    Ask(LinkId),
    /// The link falls silent while it carries traffic (true), or is heard again (false).
    Suspect(LinkId, bool),
    /// The map shows no way to the destination, rightly or wrongly. Only [`Self::Wait`] ends the doubt.
    Doubt,
    /// Requests and suspicions expire, and a node without a feasible neighbour asks again.
    Expire,
    /// Enough time passes for labels to be forgotten. `acknowledged` says whether the neighbours have
    /// acknowledged all the updates written so far.
    Wait {
        acknowledged: bool,
    },
}

/// One node's routes. Its restart gate is open and it has no hold. Both only add behaviours, so what the
/// check proves also holds for a real node.
#[derive(Clone)]
pub struct RoutingLayer {
    routes: Routes,
    dest: NodeId,
    now: Time,
}

impl RoutingLayer {
    pub fn new(me: NodeId, dest: NodeId, links: usize, ignore_feasibility: bool) -> Self {
        let (mut routes, now) = (Routes::new(me, Law { hold: Span::ZERO, ..Law::NEAP }), Time(1));
        (0..links).for_each(|_| routes.widen());
        routes.set_transit(now, true);
        routes.ignore_feasibility = ignore_feasibility;
        if me != dest {
            routes.add_dest(dest);
        }
        Self { routes, dest, now }
    }

    /// Applies the input, and returns the messages about the destination that the node sends as a result.
    pub fn apply(&mut self, input: &Input) -> Vec<Message> {
        let (routes, dest, now) = (&mut self.routes, self.dest, self.now);
        let mut messages = Vec::new();
        match *input {
            Input::Up { link, neighbour, cost } => {
                let port = Port {
                    neighbour,
                    inbound: EpochTag(1),
                    outbound: EpochTag(1),
                    capabilities: crate::Capabilities::OURS,
                };
                routes.link_up(now, link, port, cost, cost);
                // There are no settling windows here, so no link that comes up ends a doubt.
                routes.peers[link.index()].mended_until = Time(0);
            }
            Input::Down(link) => routes.link_down(link, now),
            Input::Hear(link, ref bytes) => {
                Message::decode_all(bytes, &mut messages).expect("a node wrote them");
                for message in messages.drain(..) {
                    match message {
                        Message::Update(update) => routes.hear(now, link, now, update),
                        Message::Request(request) => routes.hear_request(now, link, request),
                        _ => unreachable!("only updates and requests are sent"),
                    }
                }
            }
            Input::Send(link) => {
                routes.peers[link.index()].outbox.promote_asides();
                Message::decode_all(&routes.take_messages(now, link), &mut messages).expect("we wrote them");
                // The destination ignores updates about itself.
                let heeded = routes.table.port(link).is_some_and(|port| port.neighbour != dest);
                messages.retain_mut(|message| match message {
                    Message::Update(update) => {
                        update.settle = Span::ZERO;
                        update.dest == dest && heeded
                    }
                    other => matches!(other, Message::Request(_)),
                });
            }
            Input::Cost(link, cost) => {
                routes.set_cost(link, cost, cost);
                routes.peers[link.index()].mended_until = Time(0);
            }
            Input::Switch(link) => drop(routes.switch(now, dest, link)),
            Input::Ask(link) => routes.ask_to_use(now, dest, link, Urgency::Answer),
            Input::Suspect(link, on) => {
                routes.set_suspect(link, on);
                if on {
                    routes.endanger(dest, link);
                }
            }
            Input::Doubt => routes.doubt(now, dest),
            Input::Expire => {
                for i in 0..routes.peers.len() {
                    routes.set_suspect(LinkId(i as u16), false);
                }
                self.now += Span::secs(10);
                routes.age_requests(self.now);
            }
            Input::Wait { acknowledged } => {
                for _ in 0..LONG_SWEEP {
                    self.now += Span::millis(200);
                    routes.sweep(self.now, if acknowledged { self.now } else { Time(0) });
                }
            }
        }
        routes.choose(self.now);
        routes.events.clear();
        routes.restless.clear();
        messages
    }

    pub fn table(&self) -> &Table {
        &self.routes.table
    }

    /// The table as it would be if the node's restart gate were still closed.
    pub fn closed_table(&self) -> Table {
        let mut table = self.routes.table.clone();
        table.transit = false;
        table
    }

    pub fn has_messages(&self, link: LinkId) -> bool {
        let outbox = &self.routes.peers[link.index()].outbox;
        !outbox.requests.is_empty() || self.routes.slot(self.dest).is_some_and(|slot| outbox.is_marked(slot))
    }

    /// Whether the neighbour on the link announces the destination.
    pub fn is_announced_on(&self, link: LinkId) -> bool {
        self.routes.candidates(self.dest).any(|candidate| candidate.link == link)
    }
}

/// The hash covers all the state that decides next hops and messages. Times are left out, because the clock
/// moves only in steps that outlast every timer, and the model check chooses the order of sending.
impl Hash for RoutingLayer {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let routes = &self.routes;
        let slot = routes.slot(self.dest).expect("it was added at the start");
        let dest = &routes.dests[slot];
        (routes.me(), routes.table.next_hop(self.dest), routes.row(slot), &routes.starved).hash(state);
        (dest.metric, dest.announced, dest.label, dest.retracted_by == Time::NEVER).hash(state);
        for peer in &routes.peers {
            (peer.in_epoch, peer.suspect, peer.cost, peer.outbox.is_marked(slot), &peer.outbox.requests)
                .hash(state);
        }
        routes
            .evading
            .iter()
            .map(|(key, until)| (key, *until == Time::NEVER))
            .collect::<Vec<_>>()
            .hash(state);
        routes.doubts.get(&slot).map(|it| it.seqno).hash(state);
        routes.pending.get(&slot).map(|it| (it.bound, it.urgency, it.relays, &it.links)).hash(state);
        routes.asked.iter().map(|(key, (bound, _))| (key, bound)).collect::<Vec<_>>().hash(state);
    }
}
