//! Sends and receives the flows' UDP probes.
//!
//! A steady flow is a train of probes of one size, at even or random times. Extra probes, as small as may be, fill
//! the gaps while [`super::outage_probes`] asks for them. They show paths and outages, and count for no loss or delay.
//! The next regular probe is smaller by what they took, so that the flow's load stays as it was.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::IoSliceMut;
use std::net::SocketAddrV6;
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use neap_scenario::{Arrivals, Flow, FlowIx, MILLISECOND, Nanos, NodeIx, SECOND, Scenario};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;

use super::hosts;
use super::lab::Lab;
use super::packet::{Marker, TRIAL_FLOW, Timing, build_probe};
use super::probing::Probes;
use super::records::{Outbox, Seen};
use super::sys::priority;
use super::tallies::Lateness;

/// The kernel stamps each probe as it arrives, so they can be read at leisure.
const DRAINING: Nanos = 2 * MILLISECOND;
/// The most regular probes in one turn.
const BURST: usize = 64;
/// Each flow is asked this often whether it needs an extra probe.
const VISIT: Nanos = 10 * MILLISECOND;
/// A large prime, so that its multiples fall anywhere in a gap.
const STAGGER: Nanos = 2_654_435_761;
/// It lies below every [`usual_port`].
const PORT_OF_NO_CLASS: u16 = 9_999;

/// Keeps `share` of the flows, evenly spread over the scenario's list.
pub fn thin(scenario: &mut Scenario, share: f64) {
    let kept_before = |index: usize| (index as f64 * share).ceil();
    let mut index = 0;
    scenario.flows.retain(|_| {
        index += 1;
        kept_before(index) > kept_before(index - 1)
    });
}

pub fn usual_port(flow: FlowIx) -> u16 {
    10_000 + (flow % 55_000) as u16
}

/// The source port of a flow's probes.
pub fn port(lab: &Lab, flow: FlowIx) -> u16 {
    lab.follower.as_ref().map_or(usual_port(flow), |it| it.ports[flow])
}

/// Sends a probe `to` a node, with the source and ports of `flow`. One that tries out a route before time 0 must not be
/// bound, as its rule may allow no path.
pub fn send(lab: &Lab, flow: FlowIx, to: NodeIx, marker: Marker, scratch: &mut Vec<u8>) {
    let Flow { from, rule, .. } = lab.scenario.flows[flow];
    let is_freed = marker.flow == TRIAL_FLOW && lab.scenario.rules[rule].is_bound();
    let (rule, port) = if is_freed { (0, PORT_OF_NO_CLASS) } else { (rule, port(lab, flow)) };
    let [source, dest] = [from, to].map(|node| hosts::ipv6_under(&lab.scenario, rule, node));
    build_probe(scratch, source, dest, port, marker);
    // Without a route this fails, and the probe is lost like any other that never arrives.
    let _ = lab.hosts[from].sender.send_to(scratch, &SocketAddrV6::new(dest, 0, 0, 0).into());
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
        Ok(Self {
            lab,
            readable,
            ready,
            payload: vec![0; lab.probing.largest()],
            control: nix::cmsg_space!(libc::timespec),
        })
    }

    /// Gives `each` the marker of every waiting probe, the time at which the kernel received it, and how long hosts
    /// have kept it in all.
    pub fn drain(&mut self, mut each: impl FnMut(Marker, Nanos, Option<Nanos>)) {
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
                    let arrived = unix.saturating_sub(wall_lead).max(marker.sent);
                    let in_hosts = Timing::read(marker, &self.payload[..length])
                        .map(|timing| timing.in_hosts + arrived.saturating_sub(marker.sent + timing.arrives));
                    each(marker, arrived, in_hosts);
                }
            }
        }
    }
}

struct Train {
    flow: FlowIx,
    probes: Probes,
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
    rng: ChaCha8Rng,
    scratch: Vec<u8>,
    outbox: Outbox,
    drained: Nanos,
    pub lateness: Lateness,
}

impl<'a> Clients<'a> {
    pub fn new(lab: &'a Lab, share: usize, serves: impl Fn(NodeIx) -> bool) -> Result<Self> {
        let scenario = &lab.scenario;
        let mut rng = ChaCha8Rng::seed_from_u64(!scenario.seed ^ (lab.coordinator.me << 16 | share) as u64);
        let (mut trains, mut due) = (Vec::new(), BinaryHeap::new());
        let served = |node: NodeIx| lab.division.is_here(node) && serves(node);
        for (index, flow) in scenario.flows.iter().enumerate().filter(|(_, flow)| served(flow.from)) {
            let probes = lab.probing[index];
            due.push(Reverse((flow.start + rng.random_range(0..probes.gap), trains.len())));
            trains.push(Train { flow: index, probes, last_sent: 0, owed: 0 });
        }
        Ok(Self {
            lab,
            receivers: Receivers::new(lab, (0..scenario.nodes.len()).filter(|&node| served(node)))?,
            trains,
            due,
            visits: 0,
            rng,
            drained: 0,
            scratch: Vec::new(),
            outbox: Outbox::default(),
            lateness: Lateness::default(),
        })
    }

    /// Runs on a thread of its own from time 0 to the end, and returns how late the regular probes left.
    pub fn run(mut self, zero: Nanos, tick: Nanos) -> Lateness {
        // On two cores, the shaper and a sender that nothing preempts could leave the daemons none.
        if self.lab.cores <= 2 || !priority::real_time() {
            priority::favoured();
        }
        let clock = &self.lab.clock;
        clock.sleep_until(zero);
        while !self.lab.finished.load(Relaxed) {
            let began = clock.now();
            self.turn(zero);
            clock.sleep_until(began + tick);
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
            self.receivers.drain(|marker, arrived, in_hosts| {
                if marker.flow != TRIAL_FLOW {
                    self.outbox.push(clock.now(), Seen::Delivered { marker, arrived, in_hosts });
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
            let Train { flow, probes, .. } = self.trains[index];
            let flow = &self.lab.scenario.flows[flow];
            if flow.runs_at(due) {
                let gap = match flow.arrivals {
                    Arrivals::Even => probes.gap,
                    Arrivals::Random => (self.rng.sample::<f64, _>(Exp1) * probes.gap as f64) as Nanos,
                };
                self.due.push(Reverse((due + gap, index)));
                let left = probes.bytes.saturating_sub(std::mem::take(&mut self.trains[index].owed));
                self.send(index, left.max(probes.least_bytes), true);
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
            let Train { flow, probes, last_sent, .. } = self.trains[index];
            // Each flow's turns begin at their own moments, or all that one fault hits would send together.
            let turn = |at: Nanos, gap: Nanos| (at + flow as Nanos * STAGGER % gap) / gap;
            if let Some(gap) = self.lab.outage_probes.wanted_gap(flow, time)
                && gap < probes.gap
                && turn(last_sent, gap) < turn(zero + time, gap)
                && self.lab.scenario.flows[flow].runs_at(time)
            {
                self.send(index, probes.least_bytes, false);
                self.trains[index].owed = self.trains[index].owed.saturating_add(probes.extra_cost());
            }
        }
        self.visits = self.visits.max(goal);
    }

    fn send(&mut self, index: usize, bytes: u16, regular: bool) {
        let train = &mut self.trains[index];
        train.last_sent = self.lab.clock.now().max(train.last_sent + 1);
        let path = self.lab.scenario.flows[train.flow].from as u32;
        let marker = Marker {
            flow: train.flow as u32,
            sent: train.last_sent,
            path,
            detour: false,
            copy: false,
            bytes,
            regular,
        };
        send(self.lab, train.flow, self.lab.scenario.flows[train.flow].to, marker, &mut self.scratch);
        self.outbox.push(marker.sent, Seen::Sent { marker });
    }
}
