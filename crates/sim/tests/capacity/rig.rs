//! Two routers with tunnels between them, and traffic from the first to the second.

use std::collections::VecDeque;

use neap_core::{Arrival, Count, LinkId, Meter, NodeId, Queued, Record, Router, Time, Usage, Waited};
use neap_scenario::{Grain, MILLISECOND, Nanos, Params, Pipe, SECOND, Underlay};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const STEP: Nanos = 100_000;
pub const PACKET: usize = 1250;
pub const DELAY: Nanos = 10 * MILLISECOND;
pub const TUNNEL_MBIT: f64 = 20.0;
const POLICER_BURST: f64 = 50e3;
const SOCKET_PACKETS: f64 = 200.0;
/// In Mbit/s for a byte a second.
pub const MBIT: f64 = 8e-6;

/// One router's counts: link by link, and of its host.
#[derive(Clone)]
pub struct Counts(Vec<(Count, Count, Queued)>, Waited);

impl Meter for Counts {
    fn sent(&self, link: LinkId) -> Count {
        self.0[link.index()].0
    }

    fn received(&self, link: LinkId) -> Count {
        self.0[link.index()].1
    }

    fn queued(&self, link: LinkId) -> Queued {
        self.0[link.index()].2
    }

    fn waited(&self) -> Waited {
        self.1
    }
}

fn count(count: &mut Count, bytes: usize) {
    *count = Count { packets: count.packets + 1, bytes: count.bytes + bytes as u64 };
}

/// What the first host wants to send. TCP keeps to a window, and to its application's rate.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    pub mbit: f64,
    pub window: Option<usize>,
}

pub fn tunnel(mbit: f64) -> Params {
    Params::new(DELAY, mbit * 1e6)
}

pub fn steady(mbit: f64) -> Load {
    Load { mbit, window: None }
}

/// A far host that can read only so many packets of data a second. One that `owns_up` says so in its hellos.
#[derive(Clone, Copy, Debug)]
pub struct SlowHost {
    pub packets: f64,
    pub owns_up: bool,
}

/// A token bucket with a queue of 100 ms and `more_queue`, in front of the tunnel.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shaper {
    pub mbit: f64,
    pub bucket_bytes: usize,
    pub more_queue: Nanos,
    /// When all that it has taken will have been paid for.
    pub paid: Nanos,
}

impl Shaper {
    /// When a packet leaves, unless it is dropped.
    fn take(&mut self, now: Nanos, bytes: usize) -> Option<Nanos> {
        let [cost, bucket] = [bytes, self.bucket_bytes].map(|it| (it as f64 * 8e3 / self.mbit) as Nanos);
        let paid = self.paid.max(now) + cost;
        let leaves = now.max(paid.saturating_sub(bucket));
        (leaves - now <= 100 * MILLISECOND + self.more_queue).then(|| self.paid = paid).map(|()| leaves)
    }
}

pub struct Tunnel {
    /// Each direction, and what is under way in it. An empty datagram is data.
    pipes: [Pipe; 2],
    flying: [VecDeque<(Nanos, Vec<u8>)>; 2],
    pub load: Load,
    pub packet: usize,
    /// If set, the load follows the capacity as under admission, up to this many Mbit/s.
    pub demand: Option<f64>,
    /// A policer in front of the tunnel: its rate in Mbit/s, and the bytes that it would let through at once.
    pub policer: Option<(f64, f64)>,
    pub shaper: Option<Shaper>,
    /// A shaper at the far end, which so lies behind any uplink.
    pub far_shaper: Option<Shaper>,
    /// Packets that the application and the pace would allow, and when each one under way is acknowledged.
    wanted: f64,
    credit: f64,
    unacknowledged: VecDeque<Nanos>,
    /// Data that the tunnel or the pace dropped, and the bytes of all else that was sent.
    pub lost: u64,
    pub control_bytes: usize,
}

pub struct Pair {
    pub now: Nanos,
    pub routers: [Router; 2],
    pub tunnels: Vec<Tunnel>,
    pub counts: [Counts; 2],
    pub rng: ChaCha8Rng,
    /// Stalls of the host that carries the tunnels: how many a second, the longest, and when this one ends.
    pub stalls: (f64, Nanos),
    pub stalled_until: Nanos,
    /// The chance that the far end drops a packet.
    pub loss: f64,
    /// The far host, and the packets that it could read at once.
    pub host: Option<(SlowHost, f64)>,
    /// The far host says that it sheds, whether or not it does.
    pub claims_to_shed: bool,
    /// Nothing that the first end sends arrives.
    pub cut: bool,
    /// Data always takes the last place in a full queue. Otherwise control packets go first in one step of three.
    pub data_first: bool,
    /// The least capacity of the first tunnel that admission was ever told had been measured, in Mbit/s.
    pub least_told: f64,
}

fn bytes_in_a_step(mbit: f64) -> f64 {
    mbit * 1e-3 * STEP as f64 / 8.0
}

impl Tunnel {
    fn offer(&mut self, side: usize, now: Nanos, datagram: Vec<u8>, rng: &mut ChaCha8Rng) -> Option<Nanos> {
        let bytes = if datagram.is_empty() { self.packet } else { datagram.len() + 48 };
        if let (Some((_, tokens)), 0) = (&mut self.policer, side) {
            *tokens = Some(*tokens - bytes as f64).filter(|&left| left >= 0.0)?;
        }
        let shaped = |shaper: &mut Option<Shaper>, at| {
            shaper.as_mut().filter(|_| side == 0).map_or(Some(at), |it| it.take(at, bytes))
        };
        let arrives = self.pipes[side].offer(shaped(&mut self.shaper, now)?, bytes, rng)?;
        let arrives = shaped(&mut self.far_shaper, arrives)?;
        self.flying[side].push_back((arrives, datagram));
        Some(arrives)
    }
}

impl Pair {
    /// One tunnel of [`TUNNEL_MBIT`].
    pub fn new(seed: u64, load: Load) -> Self {
        let params = Params { buffer: 150 * MILLISECOND, ..Params::new(DELAY, TUNNEL_MBIT * 1e6) };
        let mut pair = Self::with_tunnels(seed, &[params]);
        pair.tunnels[0].load = load;
        pair
    }

    pub fn with_tunnels(seed: u64, tunnels: &[Params]) -> Self {
        let router = |id: u16| {
            let record = Record { name: id.to_string(), ..Record::default() };
            let mut router = Router::new(NodeId(id), record, seed << 8 | u64::from(id), Time(1_000_000));
            tunnels.iter().for_each(|_| _ = router.add_link(Time(1_000_000), None));
            router
        };
        let underlay = Underlay::new(2, Grain::Packets);
        let tunnel = |&params: &Params| Tunnel {
            pipes: [params, Params { cross_bps: 0.0, uplink: None, ..params }]
                .map(|params| underlay.pipe(params)),
            flying: Default::default(),
            load: Load::default(),
            packet: PACKET,
            demand: None,
            policer: None,
            shaper: None,
            far_shaper: None,
            wanted: 0.0,
            credit: 0.0,
            unacknowledged: VecDeque::new(),
            lost: 0,
            control_bytes: 0,
        };
        let mut pair = Self {
            now: SECOND,
            routers: [router(1), router(2)],
            tunnels: tunnels.iter().map(tunnel).collect(),
            counts: [(); 2].map(|()| Counts(vec![Default::default(); tunnels.len()], Waited::default())),
            rng: ChaCha8Rng::seed_from_u64(seed),
            stalls: (0.0, 0),
            stalled_until: 0,
            loss: 0.0,
            host: None,
            claims_to_shed: false,
            cut: false,
            data_first: false,
            least_told: f64::INFINITY,
        };
        pair.run(2 * SECOND);
        pair
    }

    pub fn time(&self) -> Time {
        Time(self.now / 1000)
    }

    pub fn sent(&self, link: usize) -> Count {
        self.counts[0].0[link].0
    }

    pub fn received(&self, link: usize) -> Count {
        self.counts[1].0[link].1
    }

    pub fn usage(&self, link: usize) -> Usage {
        self.routers[0].usage(self.time(), LinkId(link as u16)).unwrap_or_default()
    }

    /// The capacity that admission is told.
    pub fn mbit(&self, link: usize) -> f64 {
        self.usage(link).capacity * MBIT
    }

    pub fn set(&mut self, link: usize, edit: impl FnOnce(&mut Params)) {
        let pipe = &mut self.tunnels[link].pipes[0];
        let mut params = *pipe.params();
        edit(&mut params);
        pipe.set_params(self.now, params);
    }

    fn send_data(&mut self, link: usize) {
        let (tunnel, now, (sent, _, queued)) =
            (&mut self.tunnels[link], self.now, &mut self.counts[0].0[link]);
        let pace =
            self.routers[0].table().pace(LinkId(link as u16)).map_or(f64::INFINITY, |rate| rate * MBIT);
        let packet = tunnel.packet;
        let packets_in_a_step = |mbit| bytes_in_a_step(mbit) / packet as f64;
        if let Some((mbit, tokens)) = &mut tunnel.policer {
            *tokens = POLICER_BURST.min(*tokens + bytes_in_a_step(*mbit));
        }
        let most = 4.0 + packets_in_a_step(tunnel.load.mbit).floor();
        while tunnel.load.window.is_none() && tunnel.wanted >= most {
            (tunnel.wanted, tunnel.lost) = (tunnel.wanted - 1.0, tunnel.lost + 1);
            count(&mut queued.dropped, packet);
        }
        tunnel.wanted = tunnel.wanted.min(most) + packets_in_a_step(tunnel.load.mbit);
        tunnel.credit = tunnel.credit.min(4.0) + packets_in_a_step(pace);
        while tunnel.unacknowledged.pop_front_if(|at| *at <= now).is_some() {}
        while tunnel.wanted.min(tunnel.credit) >= 1.0
            && tunnel.load.window.is_none_or(|window| tunnel.unacknowledged.len() < window)
        {
            (tunnel.wanted, tunnel.credit) = (tunnel.wanted - 1.0, tunnel.credit - 1.0);
            count(sent, packet);
            if tunnel.load.window.is_some() {
                queued.bulk_bytes += packet as u64;
            }
            let arrives = tunnel.offer(0, now, Vec::new(), &mut self.rng);
            tunnel.lost += u64::from(arrives.is_none());
            tunnel.unacknowledged.push_back(arrives.unwrap_or(now).max(self.stalled_until) + DELAY);
        }
    }

    fn step(&mut self) {
        self.now += STEP;
        let (now, time) = (self.now, self.time());
        if self.rng.random_bool(self.stalls.0 * STEP as f64 / SECOND as f64) {
            self.stalled_until = self.stalled_until.max(now + self.rng.random_range(0..=self.stalls.1));
        }
        if let Some((host, room)) = &mut self.host {
            *room = SOCKET_PACKETS.min(*room + host.packets * STEP as f64 / SECOND as f64);
        }
        self.counts[1].1.overruns += u64::from(self.claims_to_shed);
        let data_first = self.data_first || !(now / STEP).is_multiple_of(3);
        (0..self.tunnels.len()).filter(|_| data_first).for_each(|link| self.send_data(link));
        for (side, (router, counts)) in self.routers.iter_mut().zip(&mut self.counts).enumerate() {
            for (link, (tunnel, (_, received, _))) in (0..).zip(self.tunnels.iter_mut().zip(&mut counts.0)) {
                while let Some((_, datagram)) =
                    tunnel.flying[1 - side].pop_front_if(|packet| packet.0.max(self.stalled_until) <= now)
                {
                    if self.cut && side == 1 {
                        continue;
                    } else if !datagram.is_empty() {
                        router.receive(time, LinkId(link), Arrival { at: time, data: *received }, &datagram);
                    } else if let Some((host, ..1.0)) = self.host {
                        counts.1.overruns += u64::from(host.owns_up);
                    } else if !self.rng.random_bool(self.loss) {
                        count(received, tunnel.packet);
                        self.host.iter_mut().for_each(|(_, room)| *room -= 1.0);
                    }
                }
            }
            router.advance(time, counts);
            let mut datagram = Vec::new();
            while let Some(link) = router.poll_transmit(time, counts, &mut datagram) {
                let tunnel = &mut self.tunnels[link.index()];
                tunnel.control_bytes += if side == 0 { datagram.len() + 48 } else { 0 };
                tunnel.offer(side, now, datagram.clone(), &mut self.rng);
            }
            while router.poll_event().is_some() {}
        }
        (0..self.tunnels.len()).filter(|_| !data_first).for_each(|link| self.send_data(link));
    }

    /// Sheds to 87% above 92%, and asks for the rest. It has no hold.
    fn admit(&mut self, link: usize) {
        let (Some(demand), time) = (self.tunnels[link].demand, self.time()) else { return };
        if self.tunnels[link].load.mbit < demand {
            self.routers[0].measure(time, LinkId(link as u16), demand / 0.87 / MBIT);
        }
        let (usage, load) = (self.usage(link), &mut self.tunnels[link].load.mbit);
        let room = (0.87 * usage.room() * MBIT).min(demand);
        if usage.measured && *load > 0.92 * usage.capacity * MBIT || !usage.measuring && room > *load {
            *load = room;
        }
    }

    /// Gives the least limit of the first tunnel meanwhile, in Mbit/s, and the mean queue in it, in ms.
    pub fn run(&mut self, span: Nanos) -> (f64, f64) {
        let (mut least, mut queue) = (f64::INFINITY, 0);
        for _ in 0..span / MILLISECOND {
            (0..MILLISECOND / STEP).for_each(|_| self.step());
            if self.now.is_multiple_of(100 * MILLISECOND) {
                (0..self.tunnels.len()).for_each(|link| self.admit(link));
            }
            let (view, usage) = (self.routers[0].link_view(self.time(), LinkId(0)), self.usage(0));
            least = least.min(view.capacity.map_or(f64::INFINITY, |rate| rate * MBIT));
            self.least_told =
                self.least_told.min(least).min(if usage.measured { usage.capacity * MBIT } else { least });
            queue += self.tunnels[0].pipes[0].queue_delay(self.now);
        }
        (least, queue as f64 / span as f64)
    }

    /// How many seconds it takes until `done`, to a hundredth, or else `most`.
    pub fn seconds_until(&mut self, most: u64, done: impl Fn(&Self) -> bool) -> f64 {
        let began = self.now;
        while !done(self) && self.now - began < most * SECOND {
            self.run(10 * MILLISECOND);
        }
        (self.now - began) as f64 / SECOND as f64
    }
}
