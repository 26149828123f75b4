//! Sends and receives the flows' UDP probes.
//!
//! A steady flow is a train of evenly spaced probes of one size. Extra probes, as small as possible, fill
//! the gaps while [`super::watch`] asks for them. They show paths and outages, and count for no loss or delay.
//! The next regular probe is smaller by what they took, so that the flow's load stays as it was.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::IoSliceMut;
use std::net::SocketAddrV6;
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use neap_scenario::{Flow, FlowIx, FlowKind, MILLISECOND, Nanos, NodeIx, SECOND, Scenario};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::figures::Lateness;
use super::packet::{Marker, SMALLEST_PROBE, TRIAL_FLOW, build_probe};
use super::records::{Outbox, Seen};
use super::sys::priority;
use super::{Lab, hosts};

const TICK: Nanos = 250_000;
/// The kernel stamps each probe as it arrives, so they can be read at leisure.
const DRAINING: Nanos = 2 * MILLISECOND;
/// The most regular probes in one turn.
const BURST: usize = 64;
/// Each flow is asked this often whether it needs an extra probe.
const VISIT: Nanos = 10 * MILLISECOND;
/// A large prime, so that its multiples fall anywhere in a gap.
const STAGGER: Nanos = 2_654_435_761;
/// However far a flow is scaled down, it sends often enough to be judged.
const LONGEST_GAP: Nanos = 2 * SECOND;
/// The gap between the probes that accompany a TCP flow, whose own packets carry no marker.
const BULK_GAP: Nanos = 100 * MILLISECOND;

/// What an extra probe takes on a tunnel, with a guess at a daemon's own headers.
pub const EXTRA_BYTES: u16 = SMALLEST_PROBE as u16 + 56;

/// Keeps `share` of the flows, evenly spread over the scenario's list.
pub fn thin(scenario: &mut Scenario, share: f64) {
    let kept_before = |index: usize| (index as f64 * share).ceil();
    let mut index = 0;
    scenario.flows.retain(|_| {
        index += 1;
        kept_before(index) > kept_before(index - 1)
    });
}

/// The rate of the slowest tunnel at time 0.
pub fn slowest_bps(scenario: &Scenario) -> f64 {
    let rates = scenario.tunnels.iter().flat_map(|tunnel| tunnel.params).map(|params| params.rate_bps);
    rates.reduce(f64::min).unwrap_or(1e9)
}

/// The size at which the slowest tunnel carries 5,000 packets a second, within limits. Larger packets would
/// make its queue coarse; smaller ones cost CPU, and make a daemon's own header a large part of the load.
pub fn default_packet_bytes(scenario: &Scenario) -> u16 {
    (slowest_bps(scenario) / 8.0 / 5000.0).clamp(200.0, 1000.0) as u16
}

/// The time between a flow's regular probes.
pub fn gap(flow: &Flow, packet_bytes: u16) -> Nanos {
    match flow.kind {
        FlowKind::Steady => ((f64::from(packet_bytes) * 8e9 / flow.rate_bps) as Nanos).clamp(1, LONGEST_GAP),
        FlowKind::Bulk => BULK_GAP,
    }
}

/// The regular probes that the flows send in a second, at the busiest time.
pub fn peak_pps(scenario: &Scenario, packet_bytes: u16) -> f64 {
    peak_pps_from(scenario, packet_bytes, |_| true)
}

/// The same for the flows of some sources.
pub fn peak_pps_from(scenario: &Scenario, packet_bytes: u16, counts: impl Fn(NodeIx) -> bool) -> f64 {
    let mut steps = Vec::new();
    for flow in scenario.flows.iter().filter(|flow| flow.start < scenario.duration && counts(flow.from)) {
        let pps = 1e9 / gap(flow, packet_bytes) as f64;
        steps.extend([(flow.start, pps), (flow.stop, -pps)]);
    }
    steps.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
    steps.iter().fold((0.0, 0.0), |(now, peak), step| (now + step.1, f64::max(peak, now + step.1))).1
}

/// Sends a probe with the ports of `flow`.
pub fn send(lab: &Lab, flow: FlowIx, marker: Marker, scratch: &mut Vec<u8>) {
    let Flow { from, to, .. } = lab.scenario.flows[flow];
    let port = 10_000 + (flow % 55_000) as u16;
    build_probe(scratch, hosts::ipv6(from), hosts::ipv6(to), port, marker);
    // Without a route this fails, and the probe is lost like any other that never arrives.
    let _ = lab.hosts[from].sender.send_to(scratch, &SocketAddrV6::new(hosts::ipv6(to), 0, 0, 0).into());
}

/// Reads the probes that have reached a set of nodes.
pub struct Receivers<'a> {
    lab: &'a Lab,
    readable: Epoll,
    ready: Vec<EpollEvent>,
    payload: Vec<u8>,
    control: Vec<u8>,
}

impl<'a> Receivers<'a> {
    pub fn new(lab: &'a Lab, nodes: impl Iterator<Item = NodeIx>) -> Result<Self> {
        let readable = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        let mut ready = vec![EpollEvent::empty()];
        for node in nodes {
            let interest = EpollEvent::new(EpollFlags::EPOLLIN | EpollFlags::EPOLLET, node as u64);
            readable.add(&lab.hosts[node].receiver, interest)?;
            ready.push(EpollEvent::empty());
        }
        Ok(Self { lab, readable, ready, payload: vec![0; 2048], control: nix::cmsg_space!(libc::timespec) })
    }

    /// Gives `each` the marker of every waiting probe, and the time at which the kernel received it.
    pub fn drain(&mut self, mut each: impl FnMut(Marker, Nanos)) {
        let count = self.readable.wait(&mut self.ready, EpollTimeout::ZERO).unwrap_or(0);
        let wall_lead = self.lab.clock.wall_lead();
        for event in &self.ready[..count] {
            let socket = self.lab.hosts[event.data() as NodeIx].receiver.as_raw_fd();
            loop {
                let mut parts = [IoSliceMut::new(&mut self.payload)];
                let flags = MsgFlags::empty();
                let Ok(message) = recvmsg::<()>(socket, &mut parts, Some(&mut self.control), flags) else {
                    break;
                };
                let length = message.bytes;
                if let Ok(Some(ControlMessageOwned::ScmTimestampns(stamp))) =
                    message.cmsgs().map(|mut c| c.next())
                    && let Some(marker) = Marker::read(&self.payload[..length])
                {
                    let unix = stamp.tv_sec() as Nanos * SECOND + stamp.tv_nsec() as Nanos;
                    each(marker, unix.saturating_sub(wall_lead).max(marker.sent));
                }
            }
        }
    }
}

struct Train {
    flow: FlowIx,
    gap: Nanos,
    last_sent: Nanos,
    /// The bytes of the extra probes since the last regular one.
    owed: u16,
}

/// The senders and receivers on a share of this part's nodes.
pub struct Clients<'a> {
    lab: &'a Lab,
    receivers: Receivers<'a>,
    trains: Vec<Train>,
    /// When each train's next regular probe is due, from time 0.
    due: BinaryHeap<Reverse<(Nanos, usize)>>,
    visits: u64,
    scratch: Vec<u8>,
    outbox: Outbox,
    drained: Nanos,
    pub lateness: Lateness,
}

impl<'a> Clients<'a> {
    pub fn new(lab: &'a Lab, share: usize, serves: impl Fn(NodeIx) -> bool) -> Result<Self> {
        let scenario = &lab.scenario;
        let mut rng = ChaCha8Rng::seed_from_u64(!scenario.seed ^ (lab.conference.me << 16 | share) as u64);
        let (mut trains, mut due) = (Vec::new(), BinaryHeap::new());
        let served = |node: NodeIx| lab.division.is_here(node) && serves(node);
        for (index, flow) in scenario.flows.iter().enumerate().filter(|(_, flow)| served(flow.from)) {
            let gap = gap(flow, lab.packet_bytes);
            due.push(Reverse((flow.start + rng.random_range(0..gap), trains.len())));
            trains.push(Train { flow: index, gap, last_sent: 0, owed: 0 });
        }
        Ok(Self {
            lab,
            receivers: Receivers::new(lab, (0..scenario.nodes.len()).filter(|&node| served(node)))?,
            trains,
            due,
            visits: 0,
            drained: 0,
            scratch: Vec::new(),
            outbox: Outbox::default(),
            lateness: Lateness::default(),
        })
    }

    /// Runs on a thread of its own from time 0 to the end, and returns how late the regular probes left.
    pub fn run(mut self, zero: Nanos) -> Lateness {
        // On two cores, the shaper and a sender that nothing preempts could leave the daemons none.
        if self.lab.cores <= 2 || !priority::real_time() {
            priority::favoured();
        }
        let clock = &self.lab.clock;
        clock.sleep_until(zero);
        while !self.lab.finished.load(Relaxed) {
            let tick = clock.now();
            self.turn(zero);
            clock.sleep_until(tick + TICK);
        }
        self.lateness
    }

    /// Sends what is due, and records what has come.
    pub fn turn(&mut self, zero: Nanos) {
        let clock = &self.lab.clock;
        let now = clock.now();
        if self.lab.is_measured(now) {
            self.send_regular(now - zero, zero);
            self.send_extra(now - zero, zero);
        }
        if now >= self.drained + DRAINING {
            self.drained = now;
            self.receivers.drain(|marker, arrived| {
                if marker.flow != TRIAL_FLOW {
                    self.outbox.push(clock.now(), Seen::Delivered { marker, arrived });
                }
            });
            self.outbox.flush(now, &self.lab.inbox);
        }
    }

    fn send_regular(&mut self, time: Nanos, zero: Nanos) {
        // A sender that cannot keep up still returns, to receive and to report.
        for _ in 0..BURST {
            let Some(&Reverse((due, index))) = self.due.peek().filter(|next| next.0.0 <= time) else { break };
            self.due.pop();
            let Train { flow, gap, .. } = self.trains[index];
            let flow = &self.lab.scenario.flows[flow];
            if flow.runs_at(due) {
                self.due.push(Reverse((due + gap, index)));
                let left = self.lab.packet_bytes.saturating_sub(std::mem::take(&mut self.trains[index].owed));
                match flow.kind {
                    FlowKind::Steady => self.send(index, left.max(SMALLEST_PROBE as u16), true),
                    FlowKind::Bulk => self.send(index, SMALLEST_PROBE as u16, true),
                }
                self.lateness.record(self.trains[index].last_sent.saturating_sub(zero + due));
            }
        }
    }

    /// Visits the trains in turn, so that extra probes are spread evenly in time.
    fn send_extra(&mut self, time: Nanos, zero: Nanos) {
        let count = self.trains.len() as u64;
        let goal = (u128::from(time) * u128::from(count) / u128::from(VISIT)) as u64;
        for visit in self.visits.max(goal.saturating_sub(count))..goal {
            let index = (visit % count) as usize;
            let Train { flow, last_sent, .. } = self.trains[index];
            // Each flow's turns begin at their own moments, or all that one fault hits would send together.
            let turn = |at: Nanos, gap: Nanos| (at + flow as Nanos * STAGGER % gap) / gap;
            if let Some(gap) = self.lab.watch.wanted_gap(flow, time)
                && turn(last_sent, gap) < turn(zero + time, gap)
                && self.lab.scenario.flows[flow].runs_at(time)
            {
                self.send(index, SMALLEST_PROBE as u16, false);
                self.trains[index].owed = self.trains[index].owed.saturating_add(EXTRA_BYTES);
            }
        }
        self.visits = self.visits.max(goal);
    }

    fn send(&mut self, index: usize, bytes: u16, regular: bool) {
        let train = &mut self.trains[index];
        train.last_sent = self.lab.clock.now().max(train.last_sent + 1);
        let path = self.lab.scenario.flows[train.flow].from as u32;
        let marker = Marker { flow: train.flow as u32, sent: train.last_sent, path, bytes, regular };
        send(self.lab, train.flow, marker, &mut self.scratch);
        self.outbox.push(marker.sent, Seen::Sent { marker });
    }
}
