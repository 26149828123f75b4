//! Carries packets between the ends of each tunnel, through the scenario's model of its queue.
//!
//! Each thread owns the directions that lead to a share of the nodes, so threads share nothing and a daemon's
//! packets reach it together. A thread works in ticks: it reads what has come, writes what is due, and sleeps.
//! No packet ever wakes it, which is what would cost most, and no packet is ever early.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::fs::File;
use std::io::{Read, Write};
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use neap_scenario::{Action, DirIx, Dropped, MILLISECOND, Nanos, Network, NodeIx, Pipe, SECOND};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::figures::{Lateness, ShaperFigures};
use super::packet::{Kind, Marker, TRIAL_FLOW, classify, classify_opened};
use super::paths::Known;
use super::records::{Outbox, Seen};
use super::sys::priority;
use super::wiretap::Entered;
use super::{Lab, crowding};

/// A packet waits half of this on average to be read, and as long again to be written.
const TICK: Nanos = 100_000;

/// One direction of a tunnel.
struct Lane<'a> {
    dir: DirIx,
    to: NodeIx,
    entrance: &'a File,
    exit: &'a File,
    pipe: Pipe,
    /// Either end is restarted at some time, so the judge needs to see control packets.
    watched: bool,
    in_flight: VecDeque<InFlight>,
    load: Load,
}

struct InFlight {
    due: Nanos,
    /// The longest that it can have lain unread.
    unread: Nanos,
    bytes: Box<[u8]>,
}

/// What a lane has been offered since the last sample.
#[derive(Default)]
struct Load {
    packets: u64,
    bytes: u64,
    waited: Nanos,
}

pub struct Shaper<'a> {
    lab: &'a Lab,
    lanes: Vec<Lane<'a>>,
    readable: Epoll,
    /// The lanes with packets in flight, by when the first is due.
    due: BinaryHeap<Reverse<(Nanos, usize)>>,
    network: Network<'a>,
    events_applied: usize,
    rng: ChaCha8Rng,
    known_paths: Known,
    outbox: Outbox,
    control_bytes: u64,
    control_counted: Nanos,
    load_sampled: Nanos,
    figures: ShaperFigures,
    scratch: Vec<u8>,
}

impl<'a> Shaper<'a> {
    /// The shaper numbered `share` of `shares`.
    pub fn new(lab: &'a Lab, share: usize, shares: usize) -> Result<Self> {
        let scenario = &lab.scenario;
        let network = Network::new(scenario);
        let mut restarted = vec![false; scenario.nodes.len()];
        for event in &scenario.events {
            if let Action::Start { node, .. } = event.action {
                restarted[node] = true;
            }
        }
        let readable = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        let mut lanes = Vec::new();
        for dir in (0..scenario.dirs()).filter(|&dir| scenario.ends(dir).1 % shares == share) {
            let (from, to) = scenario.ends(dir);
            let entrance = lab.hosts.tunnel_end(scenario, from, to);
            let interest = EpollFlags::EPOLLIN | EpollFlags::EPOLLET;
            readable.add(entrance, EpollEvent::new(interest, lanes.len() as u64))?;
            lanes.push(Lane {
                dir,
                to,
                entrance,
                exit: lab.hosts.tunnel_end(scenario, to, from),
                pipe: Pipe::new(*network.params(dir)),
                watched: restarted[from] || restarted[to],
                in_flight: VecDeque::new(),
                load: Load::default(),
            });
        }
        Ok(Self {
            lab,
            lanes,
            readable,
            due: BinaryHeap::new(),
            network,
            events_applied: 0,
            rng: ChaCha8Rng::seed_from_u64(scenario.seed.wrapping_add(share as u64)),
            known_paths: Known::default(),
            outbox: Outbox::default(),
            control_bytes: 0,
            control_counted: 0,
            load_sampled: 0,
            scratch: vec![0; 1 << 16],
            figures: ShaperFigures { real_time: false, packets: 0, lateness: Lateness::new() },
        })
    }

    pub fn run(mut self) -> Result<ShaperFigures> {
        self.figures.real_time = priority::real_time();
        nix::sys::prctl::set_timerslack(1)?;
        let clock = &self.lab.clock;
        let mut ready = vec![EpollEvent::empty(); self.lanes.len().max(1)];
        let mut buffer = vec![0; 1 << 16];
        let mut last_poll = clock.now();
        while !self.lab.finished.load(Relaxed) {
            let tick = clock.now();
            let zero = clock.zero();
            if let Some(zero) = zero {
                self.apply_events(tick, zero);
            }
            let count = match self.readable.wait(&mut ready, EpollTimeout::ZERO) {
                Err(nix::Error::EINTR) => continue,
                count => count?,
            };
            for event in &ready[..count] {
                let lane = event.data() as usize;
                while let Ok(length) = self.lanes[lane].entrance.read(&mut buffer) {
                    self.accept(lane, &mut buffer[..length], last_poll);
                }
            }
            last_poll = tick;
            self.deliver(zero);
            if let Some(zero) = zero {
                self.sample(tick, zero);
                self.outbox.flush(tick, &self.lab.inbox);
            }
            clock.sleep_until(tick + TICK);
        }
        Ok(self.figures)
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
                if let Ok(lane) = self.lanes.binary_search_by_key(&dir, |lane| lane.dir) {
                    self.lanes[lane].pipe.set_params(now, *self.network.params(dir));
                    self.lanes[lane].pipe.set_cut(now, self.network.is_cut(dir));
                }
            }
        }
    }

    fn accept(&mut self, index: usize, packet: &mut [u8], last_poll: Nanos) {
        let now = self.lab.clock.now();
        let lane = &mut self.lanes[index];
        let dir = lane.dir as u32;
        let waited = lane.pipe.queue_delay(now);
        let outcome = lane.pipe.try_offer(now, packet.len(), &mut self.rng);
        let size = packet.len() as u64;
        let (kind, contents, passes) =
            match self.lab.wiretap.as_ref().map(|tap| tap.enter(lane.dir, packet, &mut self.scratch)) {
                Some(Entered::Opened(datagram)) => (classify_opened(datagram), datagram, true),
                Some(Entered::Overhead) => (Kind::Upkeep, &mut [][..], true),
                Some(Entered::Refused) => (Kind::Other, &mut [][..], false),
                Some(Entered::NotWireGuard) | None => (classify(packet), &mut *packet, true),
            };

        if self.lab.clock.zero().is_some() {
            lane.load.packets += 1;
            lane.load.bytes += size;
            lane.load.waited += waited;
            if let Kind::Control | Kind::Upkeep = kind {
                self.control_bytes += size;
                if let (true, Kind::Control, Ok(arrives)) = (lane.watched, kind, outcome) {
                    self.outbox.push(now, Seen::Control { dir, arrives });
                }
            }
        }
        match (kind, outcome) {
            (Kind::Probe(Marker { flow: TRIAL_FLOW, .. }), Err(Dropped::RandomLoss)) => {
                self.lab.trials_lost_by_chance.fetch_add(1, Relaxed);
            }
            (Kind::Probe(Marker { flow: TRIAL_FLOW, .. }), _) => {}
            (Kind::Probe(mut marker), Ok(arrives)) => {
                marker.path = self.lab.paths.extend(&mut self.known_paths, marker.path, lane.to);
                marker.write(contents);
                self.outbox.push(now, Seen::Hop { marker, dir, arrives });
            }
            (Kind::Probe(marker), Err(why)) => {
                let congested = why != Dropped::Cut && lane.pipe.params().loss < 1.0;
                self.outbox.push(now, Seen::Dropped { marker, dir, congested });
            }
            _ => {}
        }

        if let (Ok(due), true) = (outcome, passes) {
            if lane.in_flight.is_empty() {
                self.due.push(Reverse((due, index)));
            }
            lane.in_flight.push_back(InFlight { due, unread: now - last_poll, bytes: (*packet).into() });
        }
    }

    fn deliver(&mut self, zero: Option<Nanos>) {
        let until = self.lab.clock.now();
        let measured = zero.is_some_and(|zero| until < zero + self.lab.scenario.duration);
        while let Some(&Reverse((due, index))) = self.due.peek()
            && due <= until
        {
            self.due.pop();
            let lane = &mut self.lanes[index];
            while let Some(mut packet) = lane.in_flight.pop_front_if(|packet| packet.due <= until) {
                if measured {
                    self.figures.packets += 1;
                    self.figures.lateness.record(self.lab.clock.now() - packet.due + packet.unread);
                }
                if self
                    .lab
                    .wiretap
                    .as_ref()
                    .is_none_or(|tap| tap.leave(lane.dir, &mut packet.bytes, &mut self.scratch))
                {
                    // This fails only if the interface is down, and then the packet is lost as on a real one.
                    let _ = lane.exit.write(&packet.bytes);
                }
            }
            if let Some(next) = lane.in_flight.front() {
                self.due.push(Reverse((next.due, index)));
            }
        }
    }

    fn sample(&mut self, now: Nanos, zero: Nanos) {
        if now >= self.control_counted + 10 * MILLISECOND {
            self.control_counted = now;
            self.outbox.push(now, Seen::ControlBytes(std::mem::take(&mut self.control_bytes)));
        }
        let span = now.saturating_sub(self.load_sampled.max(zero));
        if span >= SECOND / 2 {
            self.load_sampled = now;
            for lane in self.lanes.iter_mut().filter(|lane| lane.load.packets > 0) {
                let Load { packets, bytes, waited } = std::mem::take(&mut lane.load);
                let busy_ns = lane.pipe.params().sending_ns(bytes as usize);
                let full = !lane.pipe.is_cut() && busy_ns > crowding::FULL * span as f64;
                let load =
                    Seen::Load { dir: lane.dir as u32, span, bytes, queue_delay: waited / packets, full };
                self.outbox.push(now, load);
            }
        }
    }
}
