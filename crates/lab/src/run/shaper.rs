//! Carries packets between the ends of each tunnel, through the scenario's model of its queue.
//!
//! Each thread owns a share of the directions, so threads share nothing. A thread works in turns: it reads what has
//! come and writes what is due. Then it sleeps until the next tick, or gives way to its daemons if it is
//! [seated](super::seating). No packet ever wakes it, which is what would cost most, and no packet is ever early.
//!
//! A tunnel's ends take over checksums from the kernel, as a network card does, and nobody computes them. So each packet
//! travels in a *frame*, behind the header that tells the far kernel of this.
//!
//! A direction that joins two parts has its queue in the sender's, and its exit in the receiver's.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::fs::File;
use std::io::{Read, Write};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Receiver;

use anyhow::Result;
use neap_core::Time;
use neap_judge::Fate;
use neap_judge::terms::{STALL, drops_most};
use neap_packet::offload::FRAME_HEADER;
use neap_packet::pieces::{self, Reassembly};
use neap_scenario::{Action, DirIx, Dropped, MILLISECOND, Nanos, Network, NodeIx, Payload, Pipe, SECOND};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::copies::CopyReader;
use super::crowding;
use super::findings::Finding;
use super::in_flight::{Frame, InFlight, LONGEST_FRAME};
use super::lab::Lab;
use super::packet::{
    HEADERS, Kind, Marker, TRIAL_FLOW, Timing, Trail, UDP, classify, classify_opened, starts_ipv6, unpadded,
};
use super::parts::transport::Outgoing;
use super::paths::Known;
use super::records::{Outbox, Seen};
use super::sealed::follower::Followed;
use super::stays::Sending;
use super::sys::priority;
use super::tallies::ShaperTally;
use super::wiretap::{Entered, is_visit};

/// A packet waits half of this on average to be read, and as long again to be written, unless the shaper is seated.
pub const TICK: Nanos = 100_000;

/// One direction of a tunnel.
struct Direction<'a> {
    dir: DirIx,
    from: NodeIx,
    to: NodeIx,
    /// Each is there if its node is in this part.
    entrance: Option<&'a File>,
    exit: Option<&'a File>,
    pipe: Pipe,
    in_flight: VecDeque<InFlight>,
    load: Load,
    /// Of a possible tunnel: from when its use is to be reported again.
    next_use: Option<Nanos>,
    sending: Sending,
    copies: CopyReader,
    /// Only a sealed fleet's pieces are joined.
    pieces: Reassembly,
}

/// What a direction has been offered since the last sample.
#[derive(Default)]
struct Load {
    packets: u64,
    bytes: u64,
    waited: Nanos,
}

pub struct Shaper<'a> {
    lab: &'a Lab,
    directions: Vec<Direction<'a>>,
    readable: Epoll,
    /// The directions with packets in flight, by when the first is due.
    due: BinaryHeap<Reverse<(Nanos, usize)>>,
    outgoing: Outgoing<'a>,
    arrivals: Receiver<(DirIx, InFlight)>,
    network: Network<'a>,
    events_applied: usize,
    rng: ChaCha8Rng,
    known_paths: Known,
    outbox: Outbox,
    control_bytes: u64,
    protected_bytes: [u64; 2],
    control_counted: Nanos,
    load_sampled: Nanos,
    uplink_bytes: Vec<u64>,
    tally: ShaperTally,
    scratch: Vec<u8>,
}

impl<'a> Shaper<'a> {
    /// The shaper numbered `share`.
    pub fn new(lab: &'a Lab, share: usize, arrivals: Receiver<(DirIx, InFlight)>) -> Result<Self> {
        let scenario = &lab.scenario;
        let network = Network::new(scenario);
        let readable = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        let mut directions = Vec::new();
        for dir in (0..scenario.dirs()).filter(|&dir| lab.seating.shaper_of(dir) == share) {
            let (from, to) = scenario.ends(dir);
            let (entrance, exit) =
                (lab.hosts.tunnel_end(scenario, dir), lab.hosts.tunnel_end(scenario, dir ^ 1));
            if let Some(entrance) = entrance {
                let interest = EpollFlags::EPOLLIN | EpollFlags::EPOLLET;
                readable.add(entrance, EpollEvent::new(interest, directions.len() as u64))?;
            } else if exit.is_none() {
                continue;
            }
            directions.push(Direction {
                dir,
                from,
                to,
                entrance,
                exit,
                pipe: lab.uplinks.underlay.pipe(*network.params(dir)),
                in_flight: VecDeque::new(),
                load: Load::default(),
                next_use: scenario.is_possible(dir).then_some(0),
                sending: Sending::default(),
                copies: CopyReader::default(),
                pieces: Reassembly::default(),
            });
        }
        Ok(Self {
            lab,
            directions,
            readable,
            due: BinaryHeap::new(),
            outgoing: Outgoing::new(lab, share),
            arrivals,
            network,
            events_applied: 0,
            rng: ChaCha8Rng::seed_from_u64(
                scenario.seed.wrapping_add((lab.coordinator.me << 16 | share) as u64),
            ),
            known_paths: Known::default(),
            outbox: Outbox::default(),
            control_bytes: 0,
            protected_bytes: [0; 2],
            control_counted: 0,
            load_sampled: 0,
            uplink_bytes: Vec::new(),
            scratch: vec![0; 1 << 16],
            tally: ShaperTally::default(),
        })
    }

    /// `pause` is called after each turn, with the time at which that began.
    pub fn run(mut self, mut pause: impl FnMut(Nanos)) -> Result<ShaperTally> {
        self.tally.real_time = priority::real_time();
        nix::sys::prctl::set_timerslack(1)?;
        let clock = &self.lab.clock;
        let mut ready = vec![EpollEvent::empty(); self.directions.len().max(1)];
        let mut buffer = vec![0; LONGEST_FRAME];
        let mut last_poll = clock.now();
        while !self.lab.finished.load(Relaxed) {
            let tick = clock.now();
            let zero = clock.zero().filter(|&zero| zero <= tick);
            if let Some(zero) = zero {
                self.apply_events(tick, zero);
                let span = tick.saturating_sub(last_poll);
                if span > STALL {
                    self.outbox.push(tick, Finding::Stalled { host: None, span });
                }
            }
            let count = match self.readable.wait(&mut ready, EpollTimeout::ZERO) {
                Err(nix::Error::EINTR) => continue,
                count => count?,
            };
            for event in &ready[..count] {
                let direction = event.data() as usize;
                let Some(mut entrance) = self.directions[direction].entrance else { continue };
                while let Ok(length) = entrance.read(&mut buffer) {
                    self.accept(direction, &mut buffer[..length], last_poll);
                }
            }
            last_poll = tick;
            self.outgoing.flush(clock.now());
            while let Ok((dir, packet)) = self.arrivals.try_recv() {
                if let Some(direction) = self.direction(dir) {
                    self.hold(direction, packet);
                }
            }
            self.deliver(&mut buffer);
            if let Some(zero) = zero {
                self.sample(tick, zero);
                self.outbox.flush(tick, &self.lab.inbox);
            }
            pause(tick);
        }
        Ok(ShaperTally { sent_to_parts: self.outgoing.sent, ..self.tally })
    }

    fn direction(&self, dir: DirIx) -> Option<usize> {
        self.directions.binary_search_by_key(&dir, |direction| direction.dir).ok()
    }

    fn apply_events(&mut self, now: Nanos, zero: Nanos) {
        let waiting = &self.lab.scenario.events[self.events_applied..];
        let due = waiting.iter().take_while(|event| zero + event.at <= now);
        for event in due {
            self.events_applied += 1;
            self.network.apply(&event.action);
            let tunnel = match event.action {
                Action::Cut { dir, .. } => dir / 2,
                Action::Mend { tunnel } | Action::Set { tunnel, .. } => tunnel,
                _ => continue,
            };
            for dir in [2 * tunnel, 2 * tunnel + 1] {
                if let Some(direction) = self.direction(dir) {
                    self.directions[direction].pipe.set_params(now, *self.network.params(dir));
                    self.directions[direction].pipe.set_cut(now, self.network.is_cut(dir));
                }
            }
        }
    }

    fn accept(&mut self, index: usize, frame: &mut [u8], last_poll: Nanos) {
        let packet = &mut frame[FRAME_HEADER..];
        let (lab, direction) = (self.lab, &mut self.directions[index]);
        let now = lab.clock.now();
        let tap = lab.wiretap.as_ref();
        // What the sender had put in the packet lies from `start` to `end`.
        let (kind, Range { start, end }, passes) = match tap
            .map(|tap| tap.enter(direction.dir, packet, &mut self.scratch))
        {
            Some(Entered::Opened(datagram)) => (classify_opened(&packet[datagram.clone()]), datagram, true),
            Some(Entered::Overhead) => (Kind::Upkeep, 0..0, true),
            Some(Entered::Refused) => (Kind::Other, 0..0, false),
            Some(Entered::NotWireGuard) | None => (classify(packet), HEADERS..packet.len(), true),
        };
        let copy = packet.get_mut(start..end).is_some_and(|datagram| direction.copies.is_copy(datagram));
        let sealed = lab.follower.as_ref().filter(|_| kind == Kind::Other).and_then(|follower| {
            // The piece that completes a packet stands for it.
            let datagram = match packet.get_mut(start..end)? {
                piece if pieces::is_piece(piece) => direction.pieces.add(Time(now / 1000), piece).ok()??,
                whole => whole,
            };
            follower.identify(now, direction.from, lab.clock.zero().is_none_or(|zero| now < zero), datagram)
        });
        let kind = sealed.filter(|it| !it.is_segment).map_or(kind, |it| Kind::Probe(it.marker));
        let payload = if let Kind::Control | Kind::Upkeep = kind { Payload::Control } else { Payload::Data };
        let waited = direction.pipe.queue_delay(now);
        let outcome = direction.pipe.try_offer(now, packet.len(), payload, &mut self.rng);
        if outcome.is_ok() {
            direction.sending.add(now + waited, direction.pipe.params().sending_ns(packet.len()) as Nanos);
        }
        if let (Some(tap), Ok(_)) = (tap, outcome) {
            tap.crosses(direction.dir, packet);
        }

        if let Some(zero) = lab.clock.zero().filter(|&zero| zero <= now) {
            if direction.next_use.is_some_and(|due| now >= due)
                && starts_ipv6(packet, UDP)
                && !is_visit(packet)
            {
                direction.next_use = Some(now + SECOND);
                self.outbox.push(now, Finding::InUse { dir: direction.dir as u32 });
            }
            direction.load.packets += 1;
            direction.load.bytes += packet.len() as u64;
            direction.load.waited += waited;
            if let Some(uplink) = direction.pipe.params().uplink.filter(|_| !direction.pipe.is_cut()) {
                lab.uplinks.count(uplink, packet.len());
            }
            if payload == Payload::Control {
                self.control_bytes += packet.len() as u64;
                let watched = lab.restarts.concern(direction.from) || lab.restarts.concern(direction.to);
                if let (true, Kind::Control, Ok(arrives)) = (watched, kind, outcome) {
                    self.outbox
                        .push(now, Finding::Control { dir: direction.dir as u32, arrives: arrives - zero });
                }
            }
        }
        let trail = match kind {
            Kind::Probe(Marker { flow: TRIAL_FLOW, .. }) => {
                // A queue that only the daemons fill shows that they have not yet settled.
                let by_chance =
                    outcome.is_err_and(|why| why != Dropped::QueueFull || direction.pipe.queue_load() > 0.0);
                lab.trials_lost_by_chance.fetch_add(by_chance.into(), Relaxed);
                None
            }
            Kind::Probe(marker) => {
                let failed = direction.pipe.is_cut() || drops_most(direction.pipe.params(), packet.len());
                let fate = |why| match why {
                    _ if failed => Fate::Lost,
                    Dropped::QueueFull => Fate::Congested,
                    _ => Fate::Random,
                };
                let end = unpadded(&packet[..end]).len();
                self.count_protected(index, marker.flow as usize, copy, end);
                let (marker, outcome) = (Marker { copy, ..marker }, outcome.map_err(fate));
                self.follow_probe(now, index, marker, outcome).and_then(|(marker, arrives)| match sealed {
                    Some(sealed) => self.remember(now, index, sealed, marker),
                    None => self.write_probe(now, index, (marker, arrives), &mut packet[..end]),
                })
            }
            Kind::Other if outcome.is_ok() => match sealed {
                Some(sealed @ Followed { marker, .. }) => {
                    let path =
                        self.follow_segment(now, index, (marker.flow as usize, marker.path), (copy, end));
                    self.remember(now, index, sealed, Marker { path, ..marker })
                }
                None => self.write_segment(now, index, copy, &mut packet[..end]),
            },
            _ => None,
        };

        let (Ok(due), true) = (outcome, passes) else { return };
        let (direction, unread) = (&self.directions[index], now.saturating_sub(last_poll));
        let flight = InFlight { due, unread, frame: Frame::pack(frame) };
        if direction.exit.is_some() {
            return self.hold(index, flight);
        }
        let path =
            trail.and_then(|trail| Some((trail, lab.paths.nodes(trail.read(&frame[FRAME_HEADER..])?))));
        self.outgoing.load(now, direction.dir, flight, path);
    }

    /// `outcome` is when it arrives, or else how the tunnel dropped it. Gives the marker that it arrives with, and that time.
    fn follow_probe(
        &mut self,
        now: Nanos,
        index: usize,
        mut marker: Marker,
        outcome: Result<Nanos, Fate>,
    ) -> Option<(Marker, Nanos)> {
        self.note_relaying(now, index, marker.flow as usize);
        let direction = &self.directions[index];
        let paths = &self.lab.paths;
        // The judge must know which failed tunnel swallowed it, but it has revisited no node by that.
        let swallowed =
            outcome == Err(Fate::Lost) && paths.backwards(marker.path).all(|node| node != direction.to);
        if outcome.is_ok() || swallowed {
            marker.path =
                paths.extend(&mut self.known_paths, marker.path, self.lab.scenario.hop(direction.dir));
        }
        let arrives = outcome.map_err(|fate| self.outbox.push(now, Seen::Dropped { marker, fate })).ok()?;
        self.outbox.push(now, Seen::Hop { marker, dir: direction.dir as u32, arrives });
        Some((marker, arrives))
    }

    fn write_probe(
        &self,
        now: Nanos,
        index: usize,
        (marker, arrives): (Marker, Nanos),
        packet: &mut [u8],
    ) -> Option<Trail> {
        marker.write(packet);
        if let Some(so_far) = Timing::read(marker, packet) {
            let idle = self.directions[index].sending.idle(marker.sent + so_far.arrives..now);
            Timing { arrives: arrives.saturating_sub(marker.sent), in_hosts: so_far.in_hosts + idle }
                .write(marker, packet);
        }
        Some(Trail::of_probe(packet.len()))
    }

    /// Nothing can be written into a sealed packet, so it has no trail.
    fn remember(&self, now: Nanos, index: usize, packet: Followed, marker: Marker) -> Option<Trail> {
        self.lab.follower.as_ref()?.send_on(now, self.directions[index].to, packet, marker);
        None
    }

    /// TCP segments are too many to record, so only one that comes back to a node is. Gives its path, which was `before`.
    fn follow_segment(
        &mut self,
        now: Nanos,
        index: usize,
        (flow, before): (usize, u32),
        (copy, bytes): (bool, usize),
    ) -> u32 {
        let lab = self.lab;
        self.note_relaying(now, index, flow);
        self.count_protected(index, flow, copy, bytes);
        let path =
            lab.paths.extend(&mut self.known_paths, before, lab.scenario.hop(self.directions[index].dir));
        if lab.paths.has_just_circled(path) {
            self.outbox.push(now, Finding::Circled { flow: flow as u32, nodes: lab.paths.nodes(path) });
        }
        path
    }

    fn write_segment(&mut self, now: Nanos, index: usize, copy: bool, packet: &mut [u8]) -> Option<Trail> {
        let flow = self.lab.bulk.flow_of(&self.lab.scenario, packet)?;
        let trail = Trail::of_segment(packet.len());
        let before = trail.read(packet).unwrap_or(self.directions[index].from as u32);
        trail.write(packet, self.follow_segment(now, index, (flow, before), (copy, packet.len())));
        Some(trail)
    }

    fn count_protected(&mut self, index: usize, flow: usize, copy: bool, bytes: usize) {
        if self
            .lab
            .scenario
            .flows
            .get(flow)
            .is_some_and(|it| it.protect && it.from == self.directions[index].from)
        {
            self.protected_bytes[usize::from(copy)] += bytes as u64;
        }
    }

    fn note_relaying(&mut self, now: Nanos, index: usize, flow: usize) {
        let Direction { dir, from, .. } = self.directions[index];
        if self.lab.restarts.concern(from)
            && self.lab.scenario.flows.get(flow).is_some_and(|f| f.from != from)
        {
            self.outbox.push(now, Finding::Relayed { dir: dir as u32 });
        }
    }

    fn hold(&mut self, index: usize, packet: InFlight) {
        let in_flight = &mut self.directions[index].in_flight;
        if in_flight.is_empty() {
            self.due.push(Reverse((packet.due, index)));
        }
        in_flight.push_back(packet);
    }

    fn deliver(&mut self, buffer: &mut [u8]) {
        let until = self.lab.clock.now();
        while let Some(&Reverse((due, index))) = self.due.peek()
            && due <= until
        {
            self.due.pop();
            let direction = &mut self.directions[index];
            let Some(mut exit) = direction.exit else { continue };
            while let Some(packet) = direction.in_flight.pop_front_if(|packet| packet.due <= until) {
                if self.lab.is_measured(packet.due) {
                    self.tally
                        .lateness
                        .record(self.lab.clock.now().saturating_sub(packet.due) + packet.unread);
                }
                let Some(frame) = packet.frame.unpack(buffer) else { continue };
                let tap = self.lab.wiretap.as_ref();
                if tap
                    .is_none_or(|tap| tap.leave(direction.dir, &mut frame[FRAME_HEADER..], &mut self.scratch))
                {
                    // This fails only if the interface is down, and then the packet is lost as on a real one.
                    let _ = exit.write(frame);
                }
            }
            if let Some(next) = direction.in_flight.front() {
                self.due.push(Reverse((next.due, index)));
            }
        }
    }

    fn sample(&mut self, now: Nanos, zero: Nanos) {
        if now >= self.control_counted + 10 * MILLISECOND {
            self.control_counted = now;
            self.outbox.push(now, Finding::ControlBytes(std::mem::take(&mut self.control_bytes)));
            if self.protected_bytes != [0; 2] {
                self.outbox.push(now, Finding::ProtectedBytes(std::mem::take(&mut self.protected_bytes)));
            }
        }
        let span = now.saturating_sub(self.load_sampled.max(zero));
        if span >= SECOND / 2 {
            self.load_sampled = now;
            let shared = self.lab.uplinks.offered_since(&mut self.uplink_bytes);
            for direction in self.directions.iter_mut().filter(|direction| direction.load.packets > 0) {
                let Load { packets, bytes, waited } = std::mem::take(&mut direction.load);
                let params = direction.pipe.params();
                let queued = params.uplink.map_or(bytes, |uplink| shared[uplink]);
                let busy_ns = params.sending_ns(queued as usize) + direction.pipe.queue_load() * span as f64;
                let dir = direction.dir as u32;
                if !direction.pipe.is_cut() && busy_ns > crowding::FULL * span as f64 {
                    self.outbox.push(now, Seen::Full { dir });
                }
                self.outbox.push(now, Finding::Load { dir, span, bytes, queue_delay: waited / packets });
            }
        }
    }
}
