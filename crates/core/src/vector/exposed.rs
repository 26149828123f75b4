//! The routing layer by itself, for the model check. Destinations are independent of each other, so the check
//! follows only one, and its group if it is a leaf.

use std::hash::{Hash, Hasher};

use super::{Urgency, Vector};
use crate::wire::{Message, Scope, Update};
use crate::{EpochTag, Label, Law, LinkId, Metric, NodeId, Port, Span, Table, Time};

/// The number of steps of the sweep that it takes to forget a lost route's label.
const LONG_SWEEP: usize = 200;
/// The group that a destination which is a leaf belongs to.
const GROUP: NodeId = NodeId(50);
/// Another member of that group.
const SIBLING: NodeId = NodeId(51);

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
    /// A gateway opens the group (true) or closes it (false), whatever the others do.
    Open(bool),
    /// Enough time passes for the timers of the groups to end. `acknowledged` is as for [`Self::Wait`].
    Tend {
        acknowledged: bool,
    },
}

/// One node's routes. Its restart gate is open and it has no hold. Both only add behaviours, so what the
/// check proves also holds for a real node.
#[derive(Clone)]
pub struct RoutingLayer {
    vector: Vector,
    dest: NodeId,
    now: Time,
}

impl RoutingLayer {
    pub fn new(me: NodeId, dest: NodeId, links: usize, ignore_feasibility: bool) -> Self {
        let (mut vector, now) = (Vector::new(me, Law { hold: Span::ZERO, ..Law::NEAP }), Time(1));
        (0..links).for_each(|_| vector.widen());
        vector.set_transit(now, true);
        vector.ignore_feasibility = ignore_feasibility;
        if me != dest {
            vector.add_dest(dest);
        }
        Self { vector, dest, now }
    }

    /// Makes this node, which is the destination, a leaf in a group.
    pub fn join_group(&mut self) {
        (self.vector.never_transit, self.vector.table.transit) = (true, false);
        self.vector.groups.next_join = Time::NEVER;
    }

    /// Gives this node another member of the group that never fails, so that it is always one of the group's gateways.
    pub fn add_sibling(&mut self) {
        let link = LinkId(self.vector.peers.len() as u16);
        self.vector.widen();
        self.apply(&Input::Up { link, neighbour: SIBLING, cost: Metric(100) });
        let (metric, label, settle) = (Metric::ZERO, Label::new(0, 0), Span::ZERO);
        let update = Update { dest: SIBLING, metric, label, settle, after_failure: false, edition: None };
        self.vector.hear_scoped(self.now, link, self.now, Some(Scope::Member(GROUP)), update);
        self.apply(&Input::Send(link));
    }

    /// Has a route follow the group's without waiting for its retraction's acknowledgement.
    pub fn follow_hastily(&mut self) {
        self.vector.follow_hastily = true;
    }

    pub fn follows_group(&self) -> bool {
        self.vector.followed_group(self.dest).is_some()
    }

    /// Applies the input, and returns the messages about the destination that the node sends as a result.
    pub fn apply(&mut self, input: &Input) -> Vec<Message> {
        let (vector, dest, now) = (&mut self.vector, self.dest, self.now);
        let mut messages = Vec::new();
        match *input {
            Input::Up { link, neighbour, cost } => {
                let port = Port {
                    neighbour,
                    inbound: EpochTag(1),
                    outbound: EpochTag(1),
                    capabilities: crate::Capabilities::OURS,
                    is_metered: false,
                };
                vector.link_up(now, link, port, cost, cost);
                vector.dests[0].scope = vector.never_transit.then_some(Scope::Member(GROUP));
                // There are no settling windows here, so no link that comes up ends a doubt.
                vector.peers[link.index()].mended_until = Time(0);
            }
            Input::Down(link) => vector.link_down(link, now),
            Input::Hear(link, ref bytes) => {
                Message::decode_all(bytes, &mut messages).expect("a node wrote them");
                for message in messages.drain(..) {
                    match message {
                        Message::Update(update) => vector.hear(now, link, now, update),
                        Message::Request(request) => vector.hear_request(now, link, request),
                        Message::Scoped(scope, update) => {
                            vector.hear_scoped(now, link, now, Some(scope), update)
                        }
                        Message::GroupRequest(request) => vector.hear_group_request(now, link, request),
                        Message::WantMembers(want) => vector.hear_want_members(now, link, want),
                        Message::Members(members) => vector.hear_members(now, link, members),
                        _ => unreachable!("no other message is sent"),
                    }
                }
            }
            Input::Send(link) => {
                vector.peers[link.index()].outbox.promote_asides();
                Message::decode_all(&vector.take_messages(now, link, true, |_| {}), &mut messages)
                    .expect("we wrote them");
                // The destination ignores updates about itself.
                let heeded = vector.table.port(link).is_some_and(|port| port.neighbour != dest);
                messages.retain_mut(|message| match message {
                    Message::Update(update) | Message::Scoped(_, update) => {
                        update.settle = Span::ZERO;
                        [dest, GROUP].contains(&update.dest) && heeded
                    }
                    Message::Request(_) | Message::GroupRequest(_) => true,
                    other => matches!(other, Message::WantMembers(_) | Message::Members(_)),
                });
            }
            Input::Cost(link, cost) => {
                vector.set_cost(link, cost, cost);
                vector.peers[link.index()].mended_until = Time(0);
            }
            Input::Switch(link) => drop(vector.switch(now, dest, link)),
            Input::Ask(link) => vector.ask_to_use(now, dest, link, Urgency::Answer),
            Input::Suspect(link, on) => {
                vector.set_suspect(link, on);
                if on {
                    vector.endanger(dest, link, true);
                }
            }
            Input::Doubt => vector.doubt(now, dest),
            Input::Expire => {
                for i in 0..vector.peers.len() {
                    vector.set_suspect(LinkId(i as u16), false);
                }
                self.now += Span::secs(10);
                vector.age_requests(self.now);
            }
            Input::Wait { acknowledged } => {
                for _ in 0..LONG_SWEEP {
                    self.now += Span::millis(200);
                    vector.sweep(self.now, if acknowledged { self.now } else { Time(0) });
                }
            }
            Input::Open(open) => {
                vector.review_group(now, GROUP, None, |_| None, open);
                for until in vector.groups.served.values_mut().filter_map(|it| it.open_until.as_mut()) {
                    *until = if open { Time::NEVER } else { now };
                }
                vector.age_gateways(now);
            }
            Input::Tend { acknowledged } => {
                for _ in 0..2 {
                    self.now += Span::secs(20);
                    vector.tend_groups(self.now, if acknowledged { self.now } else { Time(0) });
                    vector.age_requests(self.now);
                    vector.choose(self.now);
                }
            }
        }
        vector.choose(self.now);
        // The sibling is no node of the check, so what is for it is thrown away.
        let last = LinkId(vector.peers.len() as u16 - 1);
        if vector.table.port(last).is_some_and(|port| port.neighbour == SIBLING) {
            vector.peers[last.index()].outbox.promote_asides();
            vector.take_messages(self.now, last, true, |_| {});
        }
        vector.events.clear();
        vector.restless.clear();
        messages
    }

    pub fn table(&self) -> &Table {
        &self.vector.table
    }

    /// The table as it would be if the node's restart gate were still closed.
    pub fn closed_table(&self) -> Table {
        let mut table = self.vector.table.clone();
        table.transit = false;
        table
    }

    pub fn has_messages(&self, link: LinkId) -> bool {
        let outbox = &self.vector.peers[link.index()].outbox;
        !outbox.requests.is_empty()
            || !outbox.subscriptions.is_empty()
            || self.slots().any(|slot| outbox.is_marked(slot))
    }

    fn slots(&self) -> impl Iterator<Item = usize> {
        self.vector.slot(self.dest).into_iter().chain(self.vector.group_slot(GROUP))
    }

    /// Whether the neighbour on the link announces the destination.
    pub fn is_announced_on(&self, link: LinkId) -> bool {
        self.vector.candidates(self.dest).any(|candidate| candidate.link == link)
    }
}

/// The hash covers all the state that decides next hops and messages. Times are left out, because the clock
/// moves only in steps that outlast every timer, and the model check chooses the order of sending.
impl Hash for RoutingLayer {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let vector = &self.vector;
        (vector.me(), &vector.starved).hash(state);
        for slot in self.slots() {
            let dest = &vector.dests[slot];
            (dest.next_hop, vector.row(slot), dest.scope, dest.member).hash(state);
            (dest.metric, dest.announced, dest.label, vector.retracted_by.contains_key(&slot)).hash(state);
            vector.peers.iter().for_each(|peer| peer.outbox.is_marked(slot).hash(state));
            (vector.doubts.get(&slot).map(|it| it.seqno), vector.groups.surplus.contains_key(&slot))
                .hash(state);
            vector.pending.get(&slot).map(|it| (it.bound, it.urgency, it.relays, &it.links)).hash(state);
        }
        for peer in &vector.peers {
            (peer.in_epoch, peer.suspect, peer.cost, &peer.outbox.requests, &peer.scopes).hash(state);
            let subscriptions = &peer.outbox.subscriptions;
            (&subscriptions.unsent, &subscriptions.tickets, &subscriptions.owed).hash(state);
        }
        vector.groups.all.get(&GROUP).map(|it| (&it.members, it.known, it.ticket, it.originated)).hash(state);
        vector
            .groups
            .served
            .get(&GROUP)
            .map(|it| (&it.leaves, it.open_until.is_some(), it.lingers_until.is_some()))
            .hash(state);
        vector
            .evading
            .iter()
            .map(|(key, it)| (key, it.until == Time::NEVER, it.is_grave))
            .collect::<Vec<_>>()
            .hash(state);
        vector.asked.iter().map(|(key, (bound, _))| (key, bound)).collect::<Vec<_>>().hash(state);
    }
}
