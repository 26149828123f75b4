//! The load of `scripts/bench-forwarding`: small UDP packets in many flows between network namespaces, each of which is
//! checked on arrival. It prints its figures as JSON, and fails if any packet was wrong.
//!
//! Without `--rate`, a fixed number of packets is under way, which finds the top rate without overflowing any queue.
//! Without `--burst`, each packet is a system call of its own, so no offload helps at the ends.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::num::NonZero;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use nix::sched::{CloneFlags, setns};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use nix::sys::socket::{setsockopt, sockopt};
use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The time for the last packets to arrive.
const DRAIN: Duration = Duration::from_millis(300);
/// Threads sleep by the clock, so that no packet pays for waking one.
const NAP: Duration = Duration::from_micros(50);
/// A loss shows only when a later packet of its flow arrives, so one is sent this often even if the window is full.
const TRICKLE: Duration = Duration::from_millis(1);
/// A payload starts with its flow and its sequence number.
const LABEL: usize = 8;

#[derive(Parser)]
struct Arguments {
    /// The hosts that send, as NAMESPACE=ADDRESS. The nth has 1/n of the first one's flows.
    #[arg(long, required = true, num_args = 1.., value_parser = Host::parse)]
    from: Vec<Host>,
    /// The same for those that receive.
    #[arg(long, required = true, num_args = 1.., value_parser = Host::parse)]
    to: Vec<Host>,
    /// Gives all hosts equal shares instead.
    #[arg(long)]
    even: bool,
    #[arg(long, default_value_t = 4000)]
    flows: u64,
    #[arg(long, default_value_t = 1)]
    threads: u64,
    /// Packets a second.
    #[arg(long)]
    rate: Option<f64>,
    /// Packets under way, if there is no rate.
    #[arg(long, default_value_t = 1000)]
    window: u64,
    /// Seconds of load before the measured ones.
    #[arg(long, default_value_t = 0.5)]
    warm_up: f64,
    #[arg(long, default_value_t = 2.0)]
    seconds: f64,
    /// The IP packets' sizes are spread evenly from this to `--largest`.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u16).range(56..=1280))]
    smallest: u16,
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u16).range(..=1280))]
    largest: u16,
    /// Has each flow's sizes climb from the smallest to the largest in steps of this many bytes, again and again.
    #[arg(long)]
    step: Option<NonZero<usize>>,
    /// Packets in each system call, all of the smallest size. The receiver then takes many at once too, as QUIC does.
    #[arg(long, default_value_t = 1)]
    burst: u64,
}

#[derive(Clone)]
struct Host {
    namespace: String,
    address: IpAddr,
}

impl Host {
    fn parse(text: &str) -> Result<Self> {
        let (namespace, address) = text.split_once('=').context("expected NAMESPACE=ADDRESS")?;
        Ok(Self { namespace: namespace.into(), address: address.parse()? })
    }

    /// Leaves the calling thread in the host's namespace.
    fn socket(&self) -> Result<UdpSocket> {
        setns(File::open(format!("/run/netns/{}", self.namespace))?, CloneFlags::CLONE_NEWNET)?;
        let socket = UdpSocket::bind((self.address, 0))?;
        socket.set_nonblocking(true)?;
        Ok(socket)
    }
}

/// Waits for the route, as the overlay may only just have started.
fn connect(socket: &UdpSocket, to: SocketAddr) -> Result<()> {
    let began = Instant::now();
    while let Err(error) = socket.connect(to) {
        ensure!(began.elapsed() < Duration::from_secs(30), "{} to {to}: {error}", socket.local_addr()?);
        thread::sleep(Duration::from_millis(10));
    }
    Ok(())
}

/// Makes each packet's size and bytes from its label, so that the receiving side can make them again.
struct Payloads {
    smallest: usize,
    sizes: usize,
    step: Option<usize>,
    noise: Vec<u8>,
}

impl Payloads {
    fn new(arguments: &Arguments, rng: &mut ChaCha8Rng) -> Self {
        let headers = if arguments.to[0].address.is_ipv4() { 28 } else { 48 };
        let spread =
            if arguments.burst > 1 { 0 } else { arguments.largest.saturating_sub(arguments.smallest) };
        Self {
            smallest: usize::from(arguments.smallest) - headers - LABEL,
            sizes: usize::from(spread) + 1,
            step: arguments.step.map(NonZero::get),
            noise: (0..8192).map(|_| rng.random()).collect(),
        }
    }

    fn after(&self, label: u64) -> &[u8] {
        let hash = ((label ^ label >> 23).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize;
        let climb = |step| label as u32 as usize % self.sizes.div_ceil(step) * step;
        &self.noise[hash >> 20..][..self.smallest + self.step.map_or(hash % self.sizes, climb)]
    }
}

struct Flow {
    socket: UdpSocket,
    source: SocketAddr,
    /// Its place in `--to`.
    receiver: usize,
    sent: u32,
    expected: u32,
}

#[derive(Default)]
struct Counts {
    sent: u64,
    /// Those that have arrived, or been overtaken.
    settled: u64,
    received: u64,
    /// Those that arrived in the measured seconds.
    measured: u64,
    reordered: u64,
    /// Altered, duplicated, or delivered to the wrong host.
    wrong: u64,
}

/// One thread's flows. It has both ends of each, so threads share nothing.
struct Player<'a> {
    arguments: &'a Arguments,
    rng: ChaCha8Rng,
    payloads: Payloads,
    flows: Vec<Flow>,
    receivers: BTreeMap<usize, UdpSocket>,
    epoll: Epoll,
    /// Room for one read.
    arrived: Vec<u8>,
    /// The labels of packets that were overtaken, and have not come since.
    missing: HashSet<u64>,
    counts: Counts,
}

impl<'a> Player<'a> {
    fn new(arguments: &'a Arguments, seed: u64) -> Result<Self> {
        let (mut rng, epoll) = (ChaCha8Rng::seed_from_u64(seed), Epoll::new(EpollCreateFlags::empty())?);
        let payloads = Payloads::new(arguments, &mut rng);
        let share = |rank| if arguments.even { 1.0 } else { 1.0 / rank as f64 };
        let from = WeightedIndex::new((1..=arguments.from.len()).map(share))?;
        let to = WeightedIndex::new((1..=arguments.to.len()).map(share))?;
        let (mut flows, mut receivers) = (Vec::new(), BTreeMap::new());
        while (flows.len() as u64) < arguments.flows.div_ceil(arguments.threads) {
            let (sender, receiver) = (&arguments.from[rng.sample(&from)], rng.sample(&to));
            if sender.address == arguments.to[receiver].address {
                continue;
            }
            if let Entry::Vacant(place) = receivers.entry(receiver) {
                let socket = &*place.insert(arguments.to[receiver].socket()?);
                setsockopt(socket, sockopt::RcvBufForce, &(32 << 20))?;
                setsockopt(socket, sockopt::UdpGroSegment, &(arguments.burst > 1))?;
                epoll.add(socket, EpollEvent::new(EpollFlags::EPOLLIN, receiver as u64))?;
            }
            let socket = sender.socket()?;
            if arguments.burst > 1 {
                setsockopt(&socket, sockopt::UdpGsoSegment, &((LABEL + payloads.smallest) as i32))?;
            }
            connect(&socket, receivers[&receiver].local_addr()?)?;
            flows.push(Flow { source: socket.local_addr()?, socket, receiver, sent: 0, expected: 0 });
        }
        let (missing, counts) = (HashSet::new(), Counts::default());
        Ok(Self {
            arguments,
            rng,
            payloads,
            flows,
            receivers,
            epoll,
            arrived: vec![0; 1 << 16],
            missing,
            counts,
        })
    }

    fn may_send(&self, elapsed_s: f64) -> bool {
        let Arguments { rate, window, threads, .. } = *self.arguments;
        match rate {
            Some(rate) => ((self.counts.sent * threads) as f64) < rate * elapsed_s,
            None => (self.counts.sent - self.counts.settled) * threads < window,
        }
    }

    fn send(&mut self, buffer: &mut Vec<u8>) {
        let number = self.rng.random_range(0..self.flows.len());
        let flow = &mut self.flows[number];
        buffer.clear();
        for _ in 0..self.arguments.burst {
            let label = (number as u64) << 32 | u64::from(flow.sent);
            buffer.extend(label.to_be_bytes());
            buffer.extend(self.payloads.after(label));
            flow.sent += 1;
        }
        // A packet that the host refuses counts as lost.
        let _ = flow.socket.send(buffer);
        self.counts.sent += self.arguments.burst;
    }

    /// Gives nothing if the packet is wrong.
    fn check(&mut self, receiver: usize, source: SocketAddr, payload: &[u8]) -> Option<()> {
        let (&label, rest) = payload.split_first_chunk()?;
        let label = u64::from_be_bytes(label);
        let (flow, sequence) = (self.flows.get_mut((label >> 32) as usize)?, label as u32);
        let is_intact = (flow.source, flow.receiver) == (source, receiver) && sequence < flow.sent;
        (is_intact && rest == self.payloads.after(label)).then_some(())?;
        if let Some(overtaken) = sequence.checked_sub(flow.expected).map(u64::from) {
            self.missing.extend(label - overtaken..label);
            self.counts.settled += overtaken + 1;
            flow.expected = sequence + 1;
        } else {
            self.missing.take(&label)?;
            self.counts.reordered += 1;
        }
        Some(())
    }

    fn receive(&mut self) -> Result<()> {
        let (mut events, mut buffer) = ([EpollEvent::empty(); 64], std::mem::take(&mut self.arrived));
        let stride = if self.arguments.burst > 1 { LABEL + self.payloads.smallest } else { buffer.len() };
        let ready = self.epoll.wait(&mut events, EpollTimeout::ZERO)?;
        for receiver in events[..ready].iter().map(|event| event.data() as usize) {
            while let Ok((size, source)) = self.receivers[&receiver].recv_from(&mut buffer) {
                for payload in buffer[..size].chunks(stride) {
                    match self.check(receiver, source, payload) {
                        Some(()) => self.counts.received += 1,
                        None => self.counts.wrong += 1,
                    }
                }
            }
        }
        self.arrived = buffer;
        Ok(())
    }

    fn play_until(&mut self, start: Instant, end_s: f64) -> Result<()> {
        let (mut buffer, mut last_sent) = (Vec::new(), start);
        while let elapsed_s = start.elapsed().as_secs_f64()
            && elapsed_s < end_s
        {
            let before = self.counts.sent;
            while self.counts.sent < before + 32
                && (self.may_send(elapsed_s) || last_sent.elapsed() > TRICKLE)
            {
                self.send(&mut buffer);
                last_sent = Instant::now();
            }
            if self.counts.sent == before {
                thread::sleep(NAP);
            }
            self.receive()?;
        }
        Ok(())
    }

    fn play(mut self, start: Instant) -> Result<Counts> {
        self.play_until(start, self.arguments.warm_up)?;
        let before = self.counts.received;
        self.play_until(start, self.arguments.warm_up + self.arguments.seconds)?;
        self.counts.measured = self.counts.received - before;
        let end = Instant::now();
        while self.counts.received < self.counts.sent && end.elapsed() < DRAIN {
            thread::sleep(NAP);
            self.receive()?;
        }
        Ok(self.counts)
    }
}

fn main() -> Result<()> {
    let arguments = &Arguments::parse();
    let players: Vec<_> =
        (0..arguments.threads).map(|seed| Player::new(arguments, seed)).collect::<Result<_>>()?;
    let start = Instant::now();
    let counts: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = players.into_iter().map(|it| scope.spawn(move || it.play(start))).collect();
        threads.into_iter().map(|it| it.join().expect("playing does not panic")).collect::<Result<_>>()
    })?;
    let sum = |count: fn(&Counts) -> u64| counts.iter().map(count).sum::<u64>();
    let figures = serde_json::json!({
        "thousands_per_s": sum(|it| it.measured) as f64 / arguments.seconds / 1000.0,
        "sent": sum(|it| it.sent),
        "received": sum(|it| it.received),
        "lost_percent": 100.0 * sum(|it| it.sent - it.received) as f64 / sum(|it| it.sent) as f64,
        "reordered": sum(|it| it.reordered),
    });
    println!("{figures}");
    let wrong = sum(|it| it.wrong);
    ensure!(wrong == 0, "{wrong} packets were altered, duplicated or delivered to the wrong host");
    Ok(())
}
