//! The load of `scripts/bench-forwarding` that saturates a hub's relay, which real ends are too slow for. It makes all the
//! neighbours' packets, and checks every byte of each as it comes back. It prints a line as it starts measuring, and
//! then its figures as JSON. It fails if any packet was wrong.
//!
//! Its input has a line for each [node](edge::read), and the hub's comes first. Without daemons the packets are plain UDP, for
//! the kernel to forward. With them they are hop messages, whose payloads only look sealed, as no relay could tell.

mod edge;

use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result, ensure};
use aya::Ebpf;
use aya::maps::{DevMap, MapData, RingBuf};
use aya::programs::{Xdp, XdpMode};
use clap::Parser;
use etherparse::{NetSlice, SlicedPacket, TransportSlice};
use neap_bpf::Apart;
use neap_bpf::hop::FRONT;
use neap_header::{EMPTY_SLOT, Fields, Fixed, FlowLabel, SEAL_MARK};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::edge::Edge;

/// So many packets are under way for each of the hub's queues. A veth's ring holds 256.
const WINDOW: usize = 224;
/// A window that has been full for this long is taken to be lost.
const LOST_AFTER: Duration = Duration::from_millis(20);
/// A header with two slots and a stamp, and the mark of a seal.
const HIDDEN: usize = Fixed::SIZE + 4 + 6 + SEAL_MARK;
/// A payload starts with its flow, its number in that, and its number among its feeder's.
const NUMBERS: usize = 12;

#[derive(Parser)]
struct Options {
    /// `wire.bpf.c`, compiled.
    #[arg(long)]
    object: PathBuf,
    /// The far end of the hub's card, and how many receive queues each of the two has.
    #[arg(long)]
    wire: String,
    #[arg(long)]
    wire_queues: usize,
    #[arg(long)]
    hub_queues: usize,
    #[arg(long, default_value_t = 4000)]
    flows: usize,
    /// The sizes of the IP packets inside.
    #[arg(long, default_value_t = 60)]
    smallest: usize,
    #[arg(long, default_value_t = 300)]
    largest: usize,
    #[arg(long, default_value_t = 3.0)]
    warm_up: f64,
    #[arg(long, default_value_t = 2.0)]
    seconds: f64,
}

struct Flow {
    ends: [usize; 2],
    feeder: usize,
    /// The number after the highest that has arrived.
    arrived: AtomicU32,
}

#[derive(Default)]
struct Counts {
    sent: AtomicU64,
    received: AtomicU64,
    reordered: AtomicU64,
    wrong: AtomicU64,
}

struct Load {
    options: Options,
    /// The hub is the first.
    nodes: Vec<Edge>,
    flows: Vec<Flow>,
    noise: Vec<u8>,
    /// By feeder, the number after the highest of its packets that has arrived.
    arrived: Vec<Apart<AtomicU32>>,
    /// By thread.
    counts: Vec<Apart<Counts>>,
    is_feeding: AtomicBool,
    is_over: AtomicBool,
}

/// One thread's share of the flows, and its way into one of the hub's queues.
struct Feeder {
    number: usize,
    tap: tun_rs::SyncDevice,
    /// Each with its next number.
    flows: Vec<(u32, u32)>,
    window: u32,
    sent: u32,
    given_up: u32,
    last_sent: Instant,
    random: ChaCha8Rng,
}

impl Load {
    /// Appends a packet as it goes to the hub, or as it must come from there.
    fn write(&self, numbers @ [flow, number, _]: [u32; 3], is_relayed: bool, out: &mut Vec<u8>) {
        let [from, to] = self.flows[flow as usize].ends.map(|node| &self.nodes[node]);
        let dice = (number.wrapping_add(flow << 16).wrapping_mul(0x9e37_79b9) >> 12) as usize;
        let mut size = self.options.smallest + dice % (self.options.largest - self.options.smallest + 1);
        if let Some(tunnel) = if is_relayed { &to.tunnel } else { &from.tunnel } {
            let (hops, flow) =
                (u8::from(is_relayed), FlowLabel { hash: flow as u16, ..FlowLabel::default() });
            let (tag, visited, slots_ahead) = (tunnel.tags[usize::from(hops)], 1 + hops, 2 - hops);
            let fields =
                Fields { tag, flow, ttl: 64, dest: to.id, visited, slots_ahead, ..Fields::default() };
            out.extend(Fixed::new(Fields { is_sealed: true, has_options: true, ..fields }).bytes());
            out.extend(
                [if is_relayed { from.id } else { EMPTY_SLOT }, EMPTY_SLOT]
                    .map(u16::to_be_bytes)
                    .as_flattened(),
            );
            out.extend([5, 0x14]);
            out.extend(&self.noise[dice % 256..][..4 + SEAL_MARK]);
            size += 16;
        } else {
            size -= if from.overlay.is_ipv4() { 28 } else { 48 };
        }
        out.extend(numbers.map(u32::to_le_bytes).as_flattened());
        out.extend(&self.noise[dice % 256..][..size - NUMBERS]);
    }

    /// Sends a packet, if the window has room.
    fn feed(
        &self,
        feeder: &mut Feeder,
        counts: &Counts,
        [payload, frame]: &mut [Vec<u8>; 2],
    ) -> io::Result<()> {
        if feeder.sent - self.arrived[feeder.number].0.load(Relaxed).max(feeder.given_up) >= feeder.window {
            if feeder.last_sent.elapsed() > LOST_AFTER {
                feeder.given_up = feeder.sent;
            }
            return Ok(());
        }
        let pick = feeder.random.random_range(0..feeder.flows.len());
        let (hub, (flow, number)) = (&self.nodes[0], &mut feeder.flows[pick]);
        let [from, to] = self.flows[*flow as usize].ends.map(|node| &self.nodes[node]);
        payload.clear();
        payload.resize(if from.tunnel.is_some() { FRONT } else { 0 }, 0);
        self.write([*flow, *number, feeder.sent], false, payload);
        let (ends, port, hop_limit) = match from.tunnel.as_ref().map(|tunnel| tunnel.seal(payload, HIDDEN)) {
            Some(Some(counter)) => ([from.underlay, hub.underlay], 6328, neap_bpf::hop_limit(counter)),
            Some(None) => return Ok(()),
            None => ([from.overlay, to.overlay], 9, 64),
        };
        edge::frame([from.mac, hub.mac], ends, port, hop_limit, payload, frame);
        (*number, feeder.sent, feeder.last_sent) = (*number + 1, feeder.sent + 1, Instant::now());
        counts.sent.fetch_add(1, Relaxed);
        feeder.tap.send(frame).map(drop)
    }

    /// Fails if the frame is wrong in any way.
    fn check(&self, frame: &[u8], counts: &Counts, [copy, expected]: &mut [Vec<u8>; 2]) -> Option<()> {
        let packet = SlicedPacket::from_ethernet(frame).ok()?;
        let TransportSlice::Udp(udp) = packet.transport? else { return None };
        let (address, checksum): (IpAddr, _) = match packet.net? {
            NetSlice::Ipv4(ip) => {
                let ip = Some(ip.header().to_header())
                    .filter(|ip| ip.calc_header_checksum() == ip.header_checksum)?;
                (ip.destination.into(), udp.to_header().calc_checksum_ipv4(&ip, udp.payload()))
            }
            ip => {
                let ip = ip.ipv6_ref()?.header().to_header();
                (ip.destination.into(), udp.to_header().calc_checksum_ipv6(&ip, udp.payload()))
            }
        };
        // The script ends each Ethernet address with its node's id, and lists the edges 1, 3, 4 and so on.
        let place = usize::from(u16::from_be_bytes([frame[4], frame[5]])).max(2) - 1;
        let to = self.nodes.get(place).filter(|to| to.mac == frame[..6] && checksum == Ok(udp.checksum()))?;
        udp.payload().clone_into(copy);
        let (packet, skipped) = match &to.tunnel {
            Some(tunnel) if to.underlay == address => (tunnel.open(copy)?, HIDDEN),
            None if to.overlay == address => (&copy[..], 0),
            _ => return None,
        };
        // The daemons' own packets, such as their tests of paths, have a label.
        if skipped > 0 && Fixed::read(*packet.first_chunk()?)?.label() != 0 {
            return Some(());
        }
        let numbers @ [flow, number, serial] =
            packet.get(skipped..)?.as_chunks().0.first_chunk()?.map(u32::from_le_bytes);
        let flow = self.flows.get(flow as usize).filter(|flow| flow.ends[1] == place)?;
        expected.clear();
        self.write(numbers, true, expected);
        (packet == expected).then_some(())?;
        let is_late = flow.arrived.fetch_max(number + 1, Relaxed) > number;
        if is_late { &counts.reordered } else { &counts.received }.fetch_add(1, Relaxed);
        self.arrived[flow.feeder].0.fetch_max(serial + 1, Relaxed);
        Some(())
    }

    fn work(
        &self,
        counts: &Counts,
        mut feeder: Option<Feeder>,
        rings: &mut [RingBuf<MapData>],
    ) -> io::Result<()> {
        let mut buffers = Default::default();
        while !self.is_over.load(Relaxed) {
            for ring in &mut *rings {
                while let Some(record) = ring.next() {
                    let (length, frame) = record.split_first_chunk().expect("the program writes a length");
                    if self.check(&frame[..usize::from_ne_bytes(*length)], counts, &mut buffers).is_none() {
                        counts.wrong.fetch_add(1, Relaxed);
                    }
                }
            }
            if let Some(feeder) = feeder.as_mut().filter(|_| self.is_feeding.load(Relaxed)) {
                self.feed(feeder, counts, &mut buffers)?;
            }
        }
        Ok(())
    }

    fn totals(&self) -> [u64; 4] {
        let sum =
            |count: fn(&Counts) -> &AtomicU64| self.counts.iter().map(|it| count(&it.0).load(Relaxed)).sum();
        [sum(|it| &it.sent), sum(|it| &it.received), sum(|it| &it.reordered), sum(|it| &it.wrong)]
    }

    /// Gives what the measured time has added to the totals. It begins and ends with nothing under way, but for the losses.
    fn measure(&self) -> [u64; 4] {
        let feed_for = |seconds| {
            self.is_feeding.store(true, Relaxed);
            thread::sleep(Duration::from_secs_f64(seconds));
            self.is_feeding.store(false, Relaxed);
            thread::sleep(LOST_AFTER);
            self.totals()
        };
        let before = feed_for(self.options.warm_up);
        println!("measuring");
        let after = feed_for(self.options.seconds);
        self.is_over.store(true, Relaxed);
        std::array::from_fn(|at| after[at] - before[at])
    }
}

fn attach(ebpf: &mut Ebpf, name: &str, device: &str) -> Result<()> {
    let program: &mut Xdp = ebpf.program_mut(name).context("the object lacks a program")?.try_into()?;
    if program.fd().is_err() {
        program.load()?;
    }
    Ok(program.attach(device, XdpMode::Driver).map(drop)?)
}

fn main() -> Result<()> {
    let (options, nodes) = (Options::parse(), edge::read(&io::read_to_string(io::stdin())?)?);
    let mut ebpf = Ebpf::load_file(&options.object)?;
    let wire = nix::net::if_::if_nametoindex(&*options.wire)?;
    DevMap::try_from(ebpf.map_mut("WIRE").context("the object lacks a map")?)?.set(0, wire, None, 0)?;
    attach(&mut ebpf, "sink", &options.wire)?;
    let ring = |queue| Ok(ebpf.take_map(&format!("RING{queue}")).context("too many queues")?.try_into()?);
    let mut rings: Vec<_> = (0..options.wire_queues).map(ring).collect::<Result<_>>()?;

    // The first cores check. The others feed, each the hub's queue of its own number, as that is where veth puts its frames.
    let allowed = sched_getaffinity(Pid::from_raw(0))?;
    let cores = Vec::from_iter((0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true)));
    let checkers = rings.len().min(cores.len() / 3);
    let feeders_of =
        |queue| Vec::from_iter((checkers..cores.len()).filter(|&it| cores[it] % options.hub_queues == queue));
    let feeders = Vec::from_iter((0..options.hub_queues).map(feeders_of));
    ensure!(feeders.iter().all(|it| !it.is_empty()), "there are too few cores");

    // The nth edge has 1/n of the first one's flows, and each edge's packets come in by one queue.
    let random = &mut ChaCha8Rng::seed_from_u64(neap_sys::now().0);
    let weights = WeightedIndex::new((1..nodes.len()).map(|rank| 1.0 / rank as f64))?;
    let pairs =
        std::iter::repeat_with(|| [(); 2].map(|()| 1 + random.sample(&weights))).filter(|[a, b]| a != b);
    let flow = |(ends, number): ([usize; 2], usize)| {
        let feeders = &feeders[ends[0] % feeders.len()];
        Flow { ends, feeder: feeders[number % feeders.len()], arrived: 0.into() }
    };
    let load = Load {
        flows: pairs.zip(0..options.flows).map(flow).collect(),
        noise: (0..256 + options.largest + 16).map(|_| random.random()).collect(),
        arrived: cores.iter().map(|_| Apart::default()).collect(),
        counts: cores.iter().map(|_| Apart::default()).collect(),
        is_feeding: false.into(),
        is_over: false.into(),
        nodes,
        options,
    };
    let mut feeder = |number: usize| {
        let tap = tun_rs::DeviceBuilder::new().layer(tun_rs::Layer::L2).build_sync()?;
        // Only so does the kernel make no socket buffer of a frame.
        tap.set_nonblocking(true)?;
        attach(&mut ebpf, "feed", &tap.name()?)?;
        let flows = load
            .flows
            .iter()
            .zip(0..)
            .filter(|(flow, _)| flow.feeder == number)
            .map(|(_, flow)| (flow, 0))
            .collect();
        let window = (WINDOW / feeders[cores[number] % feeders.len()].len()) as u32;
        anyhow::Ok(Feeder {
            number,
            tap,
            flows,
            window,
            sent: 0,
            given_up: 0,
            last_sent: Instant::now(),
            random: random.fork(),
        })
    };
    let feeders: Vec<_> =
        (0..cores.len()).map(|it| (it >= checkers).then(|| feeder(it)).transpose()).collect::<Result<_>>()?;
    let each = rings.len().div_ceil(checkers.max(1));
    let [sent, received, reordered, wrong] = thread::scope(|scope| {
        let mut rings = rings.chunks_mut(each);
        for ((&core, feeder), counts) in cores.iter().zip(feeders).zip(&load.counts) {
            let (load, rings, mut only) = (&load, rings.next().unwrap_or_default(), CpuSet::new());
            scope.spawn(move || {
                only.set(core).and_then(|()| sched_setaffinity(Pid::from_raw(0), &only)).unwrap();
                load.work(&counts.0, feeder, rings).unwrap();
            });
        }
        load.measure()
    });
    let (rate, lost) = (
        received as f64 / load.options.seconds / 1e3,
        100.0 - 100.0 * (received + reordered) as f64 / sent as f64,
    );
    println!(r#"{{"thousands_per_s": {rate}, "lost_percent": {lost}, "reordered": {reordered}}}"#);
    ensure!(wrong == 0, "{wrong} packets were wrong");
    Ok(())
}
