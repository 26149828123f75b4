//! Two real routers on one link, over a network that may lose, repeat and reorder anything.
//!
//! Every packet ever sent stays deliverable, any number of times. After each input a router sends all that it can,
//! retransmissions included, since more packets only allow more behaviours. Stamps are rewritten on delivery so
//! that no greeting is refused merely for its age.
//!
//! A packet counts only in the epoch in which it was written, and each message arrives once and in order.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};

use neap_core::wire::{Echo, Hello, Message, Packet, Request, Update};
use neap_core::{
    Arrival, Count, EpochTag, Label, LinkId, Metric, NoTraffic, NodeId, Record, Router, Span, Time,
};
use rustc_hash::FxHashMap;

use crate::search::{Model, Numbering, Violation, explore};

const LINK: LinkId = LinkId(0);
/// The `n`th message of an epoch gives this destination the metric `n`.
const ORDINAL: NodeId = NodeId(100);
/// Each message also asks about this unknown destination, which is counted as nonsense.
const TALLY: NodeId = NodeId(101);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Input {
    Deliver(u32),
    Write,
    EndEpoch,
    Restart,
}

/// A packet without its times, and its sender's own and echoed nonce as it left.
#[derive(Hash)]
struct Sent {
    datagram: Vec<u8>,
    nonces: (u64, u64),
}

/// What a router shows of its state, which determines how it will act.
#[derive(Clone, Default, Hash)]
struct Shown {
    seed: u64,
    nonces: (u64, u64),
    written: u32,
    read: u32,
    last_ack: Option<(u64, u32)>,
    /// What it sent after the last input: its greeting, and every segment that is unacknowledged.
    packets: Vec<u32>,
}

#[derive(Clone)]
struct Side {
    router: Router,
    now: Time,
    shown: Shown,
}

impl Hash for Side {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.shown.hash(state);
    }
}

#[derive(Clone, Hash)]
struct State {
    sides: [u32; 2],
    /// The packets sent to each side.
    inbound: [BTreeSet<u32>; 2],
    writes: [u8; 2],
    faults: u8,
}

#[derive(Default)]
struct Pair {
    /// Whether packets get the tag that their receiver expects, as if tags were not checked.
    forge_tags: bool,
    sides: Numbering<Side>,
    packets: Numbering<Sent>,
    results: FxHashMap<(u32, Input), Result<u32, &'static str>>,
    most_read: u32,
}

impl Side {
    /// The seed's lowest bit says which side this is.
    fn new(seed: u64) -> Self {
        let (record, now) = (Record::default(), Time(1_000_000));
        let mut router = Router::new(NodeId(1 + seed as u16 % 2), record, seed, now);
        router.stop_ticks();
        router.add_link(now, None);
        Self { router, now, shown: Shown { seed, ..Shown::default() } }
    }

    fn tag(&self) -> Option<EpochTag> {
        self.router.table().port(LINK).map(|port| port.inbound)
    }

    fn write(&mut self) {
        self.shown.written += 1;
        let (metric, label) = (Metric(self.shown.written), Label::new(0, 1));
        let update =
            Update { dest: ORDINAL, metric, label, settle: Span::ZERO, after_failure: false, edition: None };
        self.router.post(self.now, LINK, Message::Update(update));
        self.router.post(
            self.now,
            LINK,
            Message::Request(Request { dest: TALLY, bound: label, repair: false, relays: 0 }),
        );
    }

    fn last_ordinal(&self) -> u32 {
        let (link, route) =
            (self.router.link_view(self.now, LINK), self.router.route_view(self.now, ORDINAL));
        route.map_or(0, |route| (route.candidates[0].metric - link.distance - link.price).0)
    }

    fn deliver(&mut self, sent: &Sent, forge_tag: bool) -> Result<(), &'static str> {
        let (mut packet, mut datagram) = (Packet::decode(&sent.datagram).unwrap(), Vec::new());
        if let Some(echo) = packet.hello.as_mut().and_then(|hello| hello.echo.as_mut()) {
            echo.stamp = self.now.0 as u32 - 1_000;
        }
        if forge_tag && packet.tag.is_some() {
            packet.tag = self.tag().or(packet.tag);
        }
        packet.encode(&mut datagram);
        let (before, old_tag) = (self.router.counters().clone(), self.tag());
        self.router.receive(self.now, LINK, Arrival { at: self.now, data: Count::default() }, &datagram);
        if self.tag() != old_tag {
            let nonces = (self.shown.nonces.0, packet.greeting.map_or(0, |greeting| greeting.nonce));
            self.shown = Shown { seed: self.shown.seed, nonces, ..Shown::default() };
        }
        let after = self.router.counters();
        // A greeting from outside the epoch is not counted as stale.
        let counted = match packet.greeting {
            None => after.stale == before.stale,
            Some(_) => packet.tag.is_some() && packet.tag == self.tag(),
        };
        if counted && sent.nonces != (self.shown.nonces.1, self.shown.nonces.0) {
            return Err("a packet counted outside its epoch");
        }
        self.shown.read += (after.nonsense - before.nonsense) as u32;
        if self.last_ordinal() == self.shown.read {
            Ok(())
        } else {
            Err("a message was skipped, repeated or reordered")
        }
    }

    fn speak(&mut self, packets: &mut Numbering<Sent>) {
        // Longer than any retransmission timer, with the most grace.
        self.now += Span::secs(4);
        self.router.set_carrier(self.now, LINK, true);
        self.shown.packets.clear();
        let mut datagram = Vec::new();
        while self.router.poll_transmit(self.now, &NoTraffic, &mut datagram).is_some() {
            let mut packet = Packet::decode(&datagram).unwrap();
            if let Some(greeting) = packet.greeting {
                self.shown.nonces = (greeting.nonce, greeting.echo);
            }
            // An acknowledgement is repeated whenever a segment is, so the last one always stands.
            self.shown.last_ack = packet.ack.map(|ack| (ack.next, ack.later)).or(self.shown.last_ack);
            packet.ack = self.shown.last_ack.map(|(next, later)| neap_core::wire::Ack { next, later });
            packet.hello = packet.hello.filter(|_| packet.greeting.is_some()).map(|hello| Hello {
                stamp: 0,
                grace: Span::ZERO,
                echo: hello.echo.map(|_| Echo { stamp: 0, arrived: 0, packets: 0, volume: 0, padding: None }),
                ..hello
            });
            packet.segment.iter_mut().for_each(|segment| segment.age = Span::ZERO);
            let mut timeless = Vec::new();
            packet.encode(&mut timeless);
            self.shown.packets.push(packets.number(Sent { datagram: timeless, nonces: self.shown.nonces }));
        }
    }
}

impl Pair {
    fn run(&mut self, side: u32, input: Input) -> Result<u32, &'static str> {
        let mut side = self.sides[side].clone();
        match input {
            Input::Deliver(packet) => side.deliver(&self.packets[packet], self.forge_tags)?,
            Input::Write => side.write(),
            Input::EndEpoch => {
                side.router.set_carrier(side.now, LINK, false);
                side.shown = Shown { seed: side.shown.seed, ..Shown::default() };
            }
            Input::Restart => side = Side::new(side.shown.seed + 2),
        }
        self.most_read = self.most_read.max(side.shown.read);
        side.speak(&mut self.packets);
        Ok(self.sides.number(side))
    }

    fn apply(&mut self, mut state: State, index: usize, input: Input) -> Result<State, &'static str> {
        let key = (state.sides[index], input);
        if !self.results.contains_key(&key) {
            let result = self.run(key.0, input);
            self.results.insert(key, result);
        }
        state.sides[index] = self.results[&key]?;
        state.inbound[1 - index].extend(&self.sides[state.sides[index]].shown.packets);
        Ok(state)
    }
}

impl Model for Pair {
    type State = State;
    type Action = (usize, Input);

    fn describe(&self, (index, input): Self::Action) -> String {
        match input {
            Input::Deliver(packet) => {
                format!("{index}: {:?}", Packet::decode(&self.packets[packet].datagram))
            }
            _ => format!("{index}: {input:?}"),
        }
    }

    fn expand(&mut self, state: &State, steps: &mut Vec<(Self::Action, State)>) -> Result<(), &'static str> {
        for index in 0..2 {
            let was_up = self.sides[state.sides[index]].tag();
            let deliveries = state.inbound[index].iter().map(|&packet| Input::Deliver(packet));
            for input in deliveries.chain([Input::Write, Input::EndEpoch, Input::Restart]) {
                if input == Input::Write && (was_up.is_none() || state.writes[index] == 0) {
                    continue;
                }
                if input == Input::EndEpoch && was_up.is_none() {
                    continue;
                }
                let mut next = self.apply(state.clone(), index, input)?;
                next.writes[index] -= u8::from(input == Input::Write);
                // An old greeting ends an epoch too. That is a fault, or the nonces would have no end.
                let side = &self.sides[next.sides[index]].shown;
                let fault = side.nonces.0 != self.sides[state.sides[index]].shown.nonces.0;
                if let Some(faults) = state.faults.checked_sub(fault.into()) {
                    steps.push(((index, input), State { faults, ..next }));
                }
            }
        }
        Ok(())
    }
}

/// `faults` bounds the restarts and ends of an epoch, counted at each end.
fn check(faults: u8, writes: [u8; 2], forge_tags: bool) -> Result<(), Violation> {
    let mut pair = Pair { forge_tags, ..Pair::default() };
    let sides = [0, 1].map(|seed| pair.sides.number(Side::new(seed)));
    let mut start = State { sides, inbound: Default::default(), writes, faults };
    for index in 0..2 {
        start = pair.apply(start, index, Input::Restart).unwrap();
    }
    let states = explore(&mut pair, start)?;
    assert_eq!(pair.most_read, writes[0].max(writes[1]).into(), "some run delivers every message");
    println!("{faults} faults, {writes:?} messages: {states} states");
    Ok(())
}

fn holds(all: &[(u8, [u8; 2])]) {
    for &(faults, writes) in all {
        check(faults, writes, false).unwrap_or_else(|violation| panic!("{violation}"));
    }
}

#[test]
fn streams_are_exact_and_stay_inside_their_epoch() {
    holds(&[(0, [3, 0]), (0, [2, 1]), (2, [1, 0])]);
}

#[test]
fn tags_are_needed() {
    assert_eq!(check(2, [1, 0], true).unwrap_err().what, "a packet counted outside its epoch");
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn deep_epochs() {
    holds(&[(0, [3, 1]), (2, [2, 0]), (3, [0, 0])]);
}
