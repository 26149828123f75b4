//! Two routers on a noisy host, packet by packet: what do they take the tunnel's capacity to be?

use std::collections::VecDeque;

use neap_core::{Arrival, Count, LinkId, Meter, NodeId, Queued, Record, Router, Time};
use neap_scenario::{MILLISECOND, Nanos, Params, Pipe, SECOND};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const STEP: Nanos = 100_000;
const PACKET: usize = 1250;
const DELAY: Nanos = 10 * MILLISECOND;
const TUNNEL_MBIT: f64 = 20.0;
const POLICER_BURST: f64 = 50e3;
const LINK: LinkId = LinkId(0);

#[derive(Default)]
struct Counts {
    sent: Count,
    received: Count,
    queued: Queued,
}

impl Meter for Counts {
    fn sent(&self, _: LinkId) -> Count {
        self.sent
    }

    fn queued(&self, _: LinkId) -> Queued {
        self.queued
    }

    fn received(&self, _: LinkId) -> Count {
        self.received
    }
}

fn count(count: &mut Count) {
    *count = Count { packets: count.packets + 1, bytes: count.bytes + PACKET as u64 };
}

/// A router, and the direction of the tunnel that leaves it. An empty datagram is data.
struct End {
    router: Router,
    counts: Counts,
    pipe: Pipe,
    flying: VecDeque<(Nanos, Vec<u8>)>,
}

/// What the first end's host wants to send. TCP keeps to a window, and to its application's rate.
#[derive(Clone, Copy, Debug)]
struct Load {
    mbit: f64,
    window: Option<usize>,
}

struct Pair {
    now: Nanos,
    ends: [End; 2],
    rng: ChaCha8Rng,
    load: Load,
    /// Stalls of the host that carries the tunnel: how many a second, the longest, and when this one ends.
    stalls: (f64, Nanos),
    stalled_until: Nanos,
    /// The chance that the far end drops a packet.
    loss: f64,
    /// Nothing that the first end sends arrives.
    cut: bool,
    /// A policer in front of the tunnel: its rate in Mbit/s, and the bytes that it would let through at once.
    policer: (f64, f64),
    /// Packets that the application and the pace would allow, and when each one under way is acknowledged.
    wanted: f64,
    credit: f64,
    unacknowledged: VecDeque<Nanos>,
}

fn packets_in_a_step(mbit: f64) -> f64 {
    mbit * 1e-3 * STEP as f64 / (8 * PACKET) as f64
}

fn police(tokens: &mut f64, bytes: usize) -> Option<()> {
    (*tokens >= bytes as f64).then(|| *tokens -= bytes as f64)
}

impl Pair {
    fn new(seed: u64, load: Load) -> Self {
        let end = |id: u16| {
            let record = Record { name: id.to_string(), ..Record::default() };
            let mut router = Router::new(NodeId(id), record, seed << 8 | u64::from(id), Time(1_000_000));
            router.add_link(Time(1_000_000), None);
            let (rate_bps, buffer) = (TUNNEL_MBIT * 1e6, 150 * MILLISECOND);
            let pipe = Pipe::new(Params { buffer, ..Params::new(DELAY, rate_bps) });
            End { router, counts: Counts::default(), pipe, flying: VecDeque::new() }
        };
        let mut pair = Self {
            now: SECOND,
            ends: [end(1), end(2)],
            rng: ChaCha8Rng::seed_from_u64(seed),
            load: Load { mbit: 0.0, ..load },
            stalls: (0.0, 0),
            stalled_until: 0,
            loss: 0.0,
            cut: false,
            policer: (f64::INFINITY, 0.0),
            wanted: 0.0,
            credit: 0.0,
            unacknowledged: VecDeque::new(),
        };
        pair.run(2 * SECOND);
        pair.load = load;
        pair
    }

    fn send_data(&mut self) {
        let (end, now) = (&mut self.ends[0], self.now);
        let pace = end.router.table().pace(LINK).map_or(f64::INFINITY, |rate| rate * 8e-6);
        if self.load.window.is_none() && self.wanted >= 4.0 {
            self.wanted -= 1.0;
            count(&mut end.counts.queued.dropped);
        }
        self.wanted = self.wanted.min(4.0) + packets_in_a_step(self.load.mbit);
        self.credit = self.credit.min(4.0) + packets_in_a_step(pace);
        while self.unacknowledged.pop_front_if(|at| *at <= now).is_some() {}
        while self.wanted.min(self.credit) >= 1.0
            && self.load.window.is_none_or(|window| self.unacknowledged.len() < window)
        {
            (self.wanted, self.credit) = (self.wanted - 1.0, self.credit - 1.0);
            count(&mut end.counts.sent);
            if self.load.window.is_some() {
                end.counts.queued.bulk_bytes += PACKET as u64;
            }
            let arrives =
                police(&mut self.policer.1, PACKET).and_then(|()| end.pipe.offer(now, PACKET, &mut self.rng));
            end.flying.extend(arrives.map(|at| (at, Vec::new())));
            self.unacknowledged.push_back(arrives.unwrap_or(now).max(self.stalled_until) + DELAY);
        }
    }

    fn step(&mut self) {
        self.now += STEP;
        let (now, time) = (self.now, Time(self.now / 1000));
        if self.rng.random_bool(self.stalls.0 * STEP as f64 / SECOND as f64) {
            self.stalled_until = self.stalled_until.max(now + self.rng.random_range(0..=self.stalls.1));
        }
        self.policer.1 =
            POLICER_BURST.min(self.policer.1 + packets_in_a_step(self.policer.0) * PACKET as f64);
        self.send_data();
        for side in 0..2 {
            while let Some((_, datagram)) =
                self.ends[1 - side].flying.pop_front_if(|packet| packet.0.max(self.stalled_until) <= now)
            {
                let End { router, counts, .. } = &mut self.ends[side];
                if self.cut && side == 1 {
                    continue;
                } else if !datagram.is_empty() {
                    router.receive(time, LINK, Arrival { at: time, data: counts.received }, &datagram);
                } else if !self.rng.random_bool(self.loss) {
                    count(&mut counts.received);
                }
            }
            let End { router, counts, pipe, flying } = &mut self.ends[side];
            router.advance(time, counts);
            let mut datagram = Vec::new();
            while router.poll_transmit(time, counts, &mut datagram).is_some() {
                let bytes = datagram.len() + 48;
                let passes = if side == 0 { police(&mut self.policer.1, bytes) } else { Some(()) };
                let arrives = passes.and_then(|()| pipe.offer(now, bytes, &mut self.rng));
                flying.extend(arrives.map(|at| (at, datagram.clone())));
            }
            while router.poll_event().is_some() {}
        }
    }

    /// Gives the least capacity that was believed meanwhile, in Mbit/s, and the mean queue in the tunnel, in ms.
    fn run(&mut self, span: Nanos) -> (f64, f64) {
        let (mut least, mut queue) = (f64::INFINITY, 0);
        for _ in 0..span / MILLISECOND {
            (0..MILLISECOND / STEP).for_each(|_| self.step());
            let view = self.ends[0].router.link_view(Time(self.now / 1000), LINK);
            least = least.min(view.capacity.map_or(f64::INFINITY, |rate| rate * 8e-6));
            queue += self.ends[0].pipe.queue_delay(self.now);
        }
        (least, queue as f64 / span as f64)
    }

    fn set_delay(&mut self, delay: Nanos) {
        let pipe = &mut self.ends[0].pipe;
        pipe.set_params(self.now, Params { delay, ..*pipe.params() });
    }
}

/// Steady UDP, TCP that its application limits, and TCP that its window limits. None fills the tunnel.
const LIGHT: [Load; 5] = [
    Load { mbit: 1.0, window: None },
    Load { mbit: 14.0, window: None },
    Load { mbit: 2.0, window: Some(1000) },
    Load { mbit: 13.0, window: Some(1000) },
    Load { mbit: 18.0, window: Some(16) },
];
/// TCP that keeps 40 ms in the tunnel's queue, and never loses a packet.
const FILLING: Load = Load { mbit: 100.0, window: Some(120) };

#[test]
fn stalls_of_the_host_teach_no_false_capacity() {
    for (seed, load) in (0..).zip(LIGHT.repeat(2)) {
        for stalls in [(60.0, 6 * MILLISECOND), (8.0, 40 * MILLISECOND)] {
            let mut pair = Pair { stalls, ..Pair::new(seed, load) };
            let (least, _) = pair.run(60 * SECOND);
            assert!(least > 0.85 * TUNNEL_MBIT, "{least} with {load:?}, stalls {stalls:?}, seed {seed}");
        }
    }
}

#[test]
fn a_delay_that_climbs_and_falls_teaches_no_false_capacity() {
    for load in LIGHT {
        let mut pair = Pair::new(1, load);
        for ms in (1..=12).chain([0; 20]).cycle().take(100) {
            pair.set_delay(DELAY + 3 * ms * MILLISECOND);
            let (least, _) = pair.run(200 * MILLISECOND);
            assert!(least > 0.85 * TUNNEL_MBIT, "{least} with {load:?}");
        }
    }
}

#[test]
fn tcp_that_fills_the_tunnel_is_paced_in_spite_of_stalls() {
    for seed in 0..5 {
        let mut pair = Pair { stalls: (60.0, 6 * MILLISECOND), ..Pair::new(seed, FILLING) };
        pair.run(15 * SECOND);
        let before = pair.ends[1].counts.received.bytes;
        let (least, queue_ms) = pair.run(100 * SECOND);
        let mbit = (pair.ends[1].counts.received.bytes - before) as f64 * 8e-6 / 100.0;
        assert!((least / TUNNEL_MBIT - 1.0).abs() < 0.12, "{least}, seed {seed}");
        assert!(queue_ms < 5.0 && mbit > 0.93 * TUNNEL_MBIT, "{queue_ms} ms, {mbit} Mbit/s, seed {seed}");
    }
}

#[test]
fn a_capacity_that_a_spell_of_loss_taught_is_soon_put_right() {
    for load in [Load { mbit: 6.0, window: None }, FILLING] {
        let mut pair = Pair::new(1, Load { mbit: load.mbit / 2.0, ..load });
        pair.run(10 * SECOND);
        (pair.load, pair.loss) = (load, 0.5);
        assert!(pair.run(SECOND).0 < 0.6 * TUNNEL_MBIT, "the loss passes for an overload");
        pair.loss = 0.0;
        pair.run(3 * SECOND);
        let (least, queue_ms) = pair.run(20 * SECOND);
        assert!(least > 0.85 * TUNNEL_MBIT && queue_ms < 5.0, "{least}, {queue_ms} ms with {load:?}");
    }
}

#[test]
fn short_outages_and_a_bad_line_teach_no_false_capacity() {
    for seed in 0..20 {
        let mut pair = Pair::new(seed, Load { mbit: 1.0, window: None });
        pair.cut = true;
        pair.run((100 + 20 * seed) * MILLISECOND);
        pair.cut = false;
        assert_eq!(pair.run(3 * SECOND).0, f64::INFINITY, "after an outage, seed {seed}");

        let mut pair = Pair { loss: 0.1, ..Pair::new(seed, Load { mbit: 3.0, window: None }) };
        assert_eq!(pair.run(5 * SECOND).0, f64::INFINITY, "on a bad line, seed {seed}");
    }
}

#[test]
fn a_policer_that_lets_trains_through_is_paced_all_the_same() {
    let mut pair = Pair { policer: (8.0, 0.0), ..Pair::new(1, Load { mbit: 12.0, window: None }) };
    pair.run(30 * SECOND);
    let counts = |pair: &Pair| (pair.ends[0].counts.sent.packets, pair.ends[1].counts.received.packets);
    let before = counts(&pair);
    pair.run(200 * SECOND);
    let (sent, received) = (counts(&pair).0 - before.0, counts(&pair).1 - before.1);
    assert!(received > 150_000 && sent - received < sent / 100, "{received} of {sent}");
}
