//! One machine: its router while that lives, its clock, its disk, and what is on the way to it.

use std::collections::VecDeque;

use neap_core::{Count, LinkId, Port, Rate, Router, Waited};
use neap_packet::sizing::ProbeBudget;
use neap_scenario::{DirIx, Nanos, NodeIx, Throttle};

use crate::clock::Clock;
use crate::counts::{LinkCounts, Tally};
use crate::gate::Gate;
use crate::handover::Handover;
use crate::host::{Finding, Seat};
use crate::narrow::Narrow;
use crate::wire::Wire;

/// How many control packets one link's socket holds for a paused process.
const SOCKET_PACKETS: u16 = 256;

#[derive(Clone, Default)]
pub struct Node {
    pub at: NodeIx,
    pub router: Option<Box<Router>>,
    pub paused: bool,
    pub leaving: bool,
    pub handover: Handover,
    pub finding: Finding,
    pub slices: Slices,
    /// The start of the slice for which a turn has been put off.
    pub put_off_to: Nanos,
    /// How many times it has been started.
    pub life: u32,
    pub clock: Clock,
    /// When the router is next due, and when it last ran.
    pub timer: Nanos,
    pub last_run: Nanos,
    /// The version of the table that the rest of the simulator has seen.
    pub table_version: Option<u64>,
    pub gate: Option<Gate>,
    /// Its threads, if it is on a host, and what the control thread's present turn has cost so far.
    pub seat: Option<Box<Seat>>,
    pub work_ns: f64,
    /// What packets have waited for a slice or a core.
    pub waited: Waited,
    pub links: Vec<Link>,
    pub size_probes: ProbeBudget,
    /// By time of arrival.
    pub inbox: VecDeque<Inbound>,
    /// From a pause until the first turn after it.
    pub ports_before_pause: Option<Vec<Option<Port>>>,
    pub true_clock: Clock,
    pub disk: Vec<Option<Rate>>,
    pub disk_at_zero: Vec<Option<Rate>>,
}

/// When a host lets its daemon run: always, or under a throttle that began at some time.
#[derive(Clone, Copy, Default)]
pub struct Slices(pub Option<(Nanos, Throttle)>);

impl Slices {
    /// The first moment from `time` on at which the daemon runs.
    pub fn next_run(self, time: Nanos) -> Nanos {
        time + self.0.map_or(0, |(began, throttle)| throttle.wait(time.saturating_sub(began)))
    }
}

/// Where a node is kept: its group, and its index there.
#[derive(Clone, Copy, Default)]
pub struct Place {
    pub group: u16,
    pub index: u16,
}

#[derive(Clone)]
pub struct Link {
    /// The direction that leaves this node.
    pub dir: u32,
    /// The router has it. That of a possible tunnel it has only while that is open.
    pub is_added: bool,
    pub wire: Wire,
    pub narrow: Narrow,
    pub counts: LinkCounts,
    pub far: Place,
    pub far_link: u16,
    /// Control packets that arrived while nothing read them.
    pub waiting: u16,
    /// The far node's life, as of its last packet that this life of the node took in.
    pub heard_life: u32,
    /// Whether either end has been restarted.
    pub restarted: bool,
}

impl Link {
    pub fn new(dir: DirIx, (far, far_link): (Place, u16), wire: Wire) -> Self {
        Self {
            dir: dir as u32,
            is_added: false,
            narrow: Narrow::default(),
            wire,
            counts: LinkCounts::default(),
            far,
            far_link,
            waiting: 0,
            heard_life: 0,
            restarted: false,
        }
    }

    /// A router has just added it.
    pub fn add(&mut self, now: Nanos) {
        (self.is_added, self.heard_life, self.narrow) = (true, 0, <_>::default());
        self.counts.restart(self.wire.sent(now));
    }
}

#[derive(Clone)]
pub struct Inbound {
    pub at: Nanos,
    pub link: LinkId,
    pub what: Arriving,
}

impl Inbound {
    pub fn data(link: LinkId, tally: Tally) -> Self {
        Self { at: tally.since, link, what: Arriving::Data(tally) }
    }
}

#[derive(Clone)]
pub enum Arriving {
    Control(Control),
    /// A change in the rate at which data arrives.
    Data(Tally),
}

#[derive(Clone)]
pub struct Control {
    pub bytes: Box<[u8]>,
    pub data_ahead: Count,
    pub sender_life: u32,
    /// The life of the receiver that the sender had heard from.
    pub receiver_life: u32,
}

impl Node {
    pub fn new(at: NodeIx, links: Vec<Link>, true_clock: Clock) -> Self {
        Self { at, links, true_clock, ..Self::default() }
    }

    pub fn is_running(&self) -> bool {
        self.router.is_some() && !self.paused
    }

    pub fn post(&mut self, inbound: Inbound) {
        // Nothing reads the sockets of a dead process either, and a start discards what they hold.
        if !self.is_running() && matches!(inbound.what, Arriving::Control(_)) {
            let waiting = &mut self.links[inbound.link.index()].waiting;
            if *waiting == SOCKET_PACKETS {
                return;
            }
            *waiting += 1;
        }
        let place = self.inbox.iter().rposition(|earlier| earlier.at <= inbound.at).map_or(0, |at| at + 1);
        self.inbox.insert(place, inbound);
    }

    /// The next control packet that has arrived by `now`. The counts take in the data that came before it.
    pub fn next_control(&mut self, now: Nanos) -> Option<(Nanos, LinkId, Control)> {
        loop {
            let Inbound { at, link, what } = self.inbox.pop_front_if(|first| first.at <= now)?;
            match what {
                Arriving::Control(control) => return Some((at, link, control)),
                Arriving::Data(tally) => self.links[link.index()].counts.received.follow(tally),
            }
        }
    }

    pub fn discard_until(&mut self, now: Nanos) {
        while self.next_control(now).is_some() {}
        self.empty_sockets();
    }

    pub fn empty_sockets(&mut self) {
        self.links.iter_mut().for_each(|link| link.waiting = 0);
    }

    /// What the daemon would write to its state file.
    pub fn learned_capacities(&self, now: Nanos) -> Vec<Option<Rate>> {
        let capacity = |(link, id): (&Link, u16)| {
            let router = self.router.as_ref().filter(|_| link.is_added)?;
            router.link_view(self.clock.read(now), LinkId(id)).capacity
        };
        self.links.iter().zip(0..).map(capacity).collect()
    }
}
