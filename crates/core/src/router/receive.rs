//! Acts on a control packet.

use super::Router;
use crate::link::Greeted;

use crate::wire::{Greeting, Hello, Message, Packet, Padding, Scope};
use crate::{Arrival, Capabilities, DownReason, Event, LinkId, Port, Span, Time};

/// The most answers that a link may owe to pings. A neighbour sends two pings in a tick, so answering more
/// would only amplify a flood.
const MOST_BEATS_OWED: u8 = 2;

impl Router {
    /// Takes one control packet, or one packet of padding. A bad packet is counted and dropped.
    pub fn receive(&mut self, now: Time, id: LinkId, arrival: Arrival, datagram: &[u8]) {
        self.notice_stall(now);
        self.vector.counters.control_packets_received += 1;
        let padding = Padding::tag_of(datagram).map(|tag| Packet { tag: Some(tag), ..Packet::default() });
        let is_padding = padding.is_some();
        let Ok(packet) = padding.map_or_else(|| Packet::decode(datagram), Ok) else {
            self.vector.counters.malformed += 1;
            return;
        };
        let arrival = Arrival { at: arrival.at.min(now), ..arrival };
        if let Some((greeting, hello)) = packet.greeting.zip(packet.hello) {
            self.greeted(now, id, &greeting, &hello, arrival.at);
            // The gate must not wait for a neighbour that will never be let in.
            if self.is_outdated(id) {
                return;
            }
        }
        let is_gate_waiting = self.is_gate_waiting();
        if is_gate_waiting {
            self.gate.hear(now, id, self.vector.table.port(id).is_some());
        }
        self.disturb(id);
        let Some(link) = self.links.get_mut(id.index()).and_then(Option::as_mut) else { return };
        let Some(epoch) = link.epoch.as_mut().filter(|epoch| packet.tag == Some(epoch.port.inbound)) else {
            self.vector.counters.stale += u64::from(packet.greeting.is_none());
            return;
        };
        epoch.confirmed = true;
        epoch.liveness.hear(arrival.at);
        let (was_drained, was_metered) = (epoch.neighbour_drained, epoch.neighbour_metered);
        if let Some(hello) = &packet.hello {
            link.hear_hello(hello, arrival);
            if is_gate_waiting {
                self.gate.hear_hello(id);
            }
        }
        let Some(epoch) = &mut link.epoch else { return };
        epoch.control_received += u64::from(!packet.stands_in);
        if packet.suspects {
            epoch.liveness.hear_suspicion(arrival.at);
        }
        epoch.padding_received = epoch.padding_received.wrapping_add(is_padding.into());
        if epoch.neighbour_drained != was_drained {
            self.vector.open_window(now, id);
        }
        if packet.ping {
            epoch.liveness.beats_owed = (epoch.liveness.beats_owed + 1).min(MOST_BEATS_OWED);
        }
        if let Some(car) = packet.train {
            epoch.arriving_train.car(car, arrival.at, arrival.data.bytes);
        }
        let mut sane = packet.ack.is_none_or(|ack| epoch.sender.acknowledge(now, ack));
        if let Some(segment) = packet.segment {
            // The segment's age is bounded from above. Its way here took no longer than the latest round
            // trip, less the way back at its fastest.
            let travelled = segment.age + (epoch.delay.rtt() - epoch.delay.base() / 2);
            sane &= epoch.receiver.accept(
                now,
                self.grace.at(now),
                Time(arrival.at.0.saturating_sub(travelled.0)),
                segment,
            );
            self.read_stream(now, id);
        }
        self.vector.counters.nonsense += u64::from(!sane);
        if packet.hello.is_some_and(|hello| hello.metered != was_metered) {
            self.review_metered(now, id);
        }
        if packet.hello.is_some_and(|hello| hello.deaf) {
            self.refresh_cost(now, id);
        }
        if packet.ping && packet.hello.is_some() {
            self.answer_hello(now, id);
        }
        if packet.ping || packet.ack.is_some() || packet.segment.is_some() {
            self.stir_messages();
        }
    }

    fn greeted(&mut self, now: Time, id: LinkId, greeting: &Greeting, hello: &Hello, arrived: Time) {
        if greeting.node == self.vector.me() {
            return self.vector.raise_duplicate_alarm(now);
        }
        if self
            .confined
            .get(&id)
            .is_some_and(|&it| it != greeting.node || !greeting.capabilities.has(Capabilities::LEAF))
        {
            return;
        }
        if self.link_mut(id).is_some_and(|link| link.is_ended_by(greeting)) {
            self.end_epoch(now, id, DownReason::Ended);
            // Routes through the old epoch must be gone before a new one can begin.
            self.vector.choose(now);
        }
        // Version 0.4.1 would attract sealed packets, and drop them all.
        let roles = self.vector.record(self.vector.me()).and_then(|it| it.roles.as_ref());
        let seals = roles.is_some_and(|it| it.sealing_run.is_some());
        let required = if seals { Capabilities::FOR_SEALING } else { Capabilities::REQUIRED };
        let Some(link) = self.link_mut(id).filter(|link| link.carrier) else { return };
        if let (Greeted::EpochBegan, Some(epoch)) =
            (link.greeted(now, (greeting, required), hello, arrived), &mut link.epoch)
        {
            // The first routes over the link must not be cheaper than its drain or its meter makes them.
            (epoch.neighbour_drained, epoch.neighbour_metered) = (hello.drained, hello.metered);
            let (port, distance) = (epoch.port, epoch.cost.distance());
            self.vector.choose(now);
            let cost = self.cost(now, id);
            self.vector.link_up(now, id, port, distance, cost);
            self.vector.set_heard(id, false);
            self.vector.events.push_back(Event::LinkUp { link: id, neighbour: port.neighbour });
        }
        self.stir();
    }

    fn read_stream(&mut self, now: Time, id: LinkId) {
        let mut messages = Vec::new();
        while let Some((written, bytes)) =
            self.link_mut(id).and_then(|link| link.epoch.as_mut()?.receiver.pop())
        {
            self.gate.hear_segment(id);
            if Message::decode_all(&bytes, &mut messages).is_err() {
                // What was skipped may have been a retraction, so nothing learned in this epoch can be trusted.
                self.vector.counters.malformed += 1;
                return self.end_epoch(now, id, DownReason::Closed);
            }
            for message in messages.drain(..) {
                self.act(now, id, written, message);
            }
        }
    }

    /// Looks at our own links to the nodes of which neighbours have just told bad news, and to their sites. All neighbours may tell the same, so
    /// this is done once for a turn.
    pub(super) fn follow_up_news(&mut self, now: Time) {
        if self.rerouted.is_empty() && self.reported_lost.is_empty() && self.suspected.is_empty() {
            return;
        }
        let (rerouted, lost) = (std::mem::take(&mut self.rerouted), std::mem::take(&mut self.reported_lost));
        let suspected = std::mem::take(&mut self.suspected);
        for id in self.link_ids() {
            let Some(Port { neighbour, .. }) = self.vector.table.port(id) else { continue };
            // The neighbour that told us may turn to us next, and the fault may be at this node's provider.
            if rerouted.contains(&neighbour)
                && let Some(link) = self.link_mut(id)
            {
                link.test_beside_failure(now, None);
            }
            // It may have died, so it is pinged. Otherwise routes would try the gateways of a dead site one after another.
            let is_beside = || {
                !self.vector.is_late
                    && lost
                        .iter()
                        .chain(&suspected)
                        .any(|&it| it != neighbour && self.vector.leads_beside(id, it))
            };
            if (lost.contains(&neighbour) || is_beside())
                && let Some(epoch) = self.links[id.index()].as_mut().and_then(|link| link.epoch.as_mut())
                && epoch.liveness.hear_of_loss()
            {
                epoch.rest.check(now);
                self.next_tick = self.next_tick.min(now);
            }
        }
    }

    fn act(&mut self, now: Time, id: LinkId, written: Time, message: Message) {
        let Self { vector, links, traffic, shared, confined, .. } = self;
        let is_of_another = |dest| confined.get(&id).is_some_and(|&it| it != dest);
        match message {
            Message::Update(update) | Message::Scoped(_, update) if is_of_another(update.dest) => {}
            Message::Update(update) | Message::Scoped(Scope::Member(_), update) => {
                if update.after_failure && update.settle > Span::ZERO && update.metric.is_finite() {
                    self.rerouted.insert(update.dest);
                }
                match message {
                    Message::Scoped(scope, _) => {
                        self.vector.hear_scoped(now, id, written, Some(scope), update)
                    }
                    _ => self.vector.hear(now, id, written, update),
                }
            }
            Message::Scoped(scope, update) => vector.hear_scoped(now, id, written, Some(scope), update),
            Message::Request(request) => {
                vector.hear_request(now, id, request);
                if request.repair && request.relays == 0 {
                    self.reported_lost.insert(request.dest);
                }
            }
            Message::GroupRequest(request) => vector.hear_group_request(now, id, request),
            Message::Attachment(attachment) => vector.hear_attachment(now, id, attachment),
            Message::WantMembers(want) => vector.hear_want_members(now, id, want),
            Message::Members(members) => vector.hear_members(now, id, members),
            Message::WantRecord(node) => vector.hear_want(now, id, node),
            Message::Record(part) => {
                traffic.ingress.note_record(now, vector, part.node);
                vector.hear_record(now, id, part);
            }
            Message::Shifted(news) => vector.hear_policer(now, id, written, &news),
            Message::Clash { dest, hops } => vector.hear_clash(now, dest, hops),
            Message::Subscribe { node, digest } => {
                traffic.ingress.cx.map.hear_subscription(now, vector, id, node, digest)
            }
            Message::Map(part) => traffic.ingress.cx.map.hear_part(vector, id, part),
            Message::Probe(_) | Message::Notice(_) => shared.mailbox.0.push_back((Some(id), message)),
            Message::Census(message) => self.census.hear(now, vector, *message),
            Message::EndOfTable | Message::TrainReport(_) => {
                let Some(link) = &mut links[id.index()] else { return };
                let Some(epoch) = &mut link.epoch else { return };
                match message {
                    Message::TrainReport(reach) => link.capacity.hear_report(now, reach),
                    _ => {
                        epoch.synced = true;
                        vector.set_heard(id, true);
                    }
                }
            }
        }
    }
}
