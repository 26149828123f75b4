//! One machine: its router while that lives, its clock, its disk, and what is on the way to it.

use std::collections::VecDeque;

use neap_core::{LinkId, Port, Rate, Router, Table};
use neap_scenario::Nanos;

use crate::clock::Clock;
use crate::counts::{LinkCounts, Ramp};
use crate::gate::Gate;

/// How many control packets one link's socket holds for a paused process.
const SOCKET_PACKETS: u16 = 256;

#[derive(Default)]
pub struct Node {
    pub router: Option<Box<Router>>,
    pub paused: bool,
    pub leaving: bool,
    /// How many times it has been started.
    pub life: u32,
    pub clock: Clock,
    /// When the router is next due, and when it last ran.
    pub timer: Nanos,
    pub last_run: Nanos,
    /// The version of the table that the rest of the simulator has seen.
    pub table_version: Option<u64>,
    pub gate: Option<Gate>,
    pub links: Vec<Link>,
    pub counts: Vec<LinkCounts>,
    /// By time of arrival.
    inbox: VecDeque<Inbound>,
    /// Tracers that arrived during a pause.
    pub held_tracers: Vec<u32>,
    pub true_clock: Clock,
    pub disk: Vec<Option<Rate>>,
    pub disk_at_zero: Vec<Option<Rate>>,
}

#[derive(Clone, Copy, Default)]
pub struct Link {
    /// The direction that leaves this node.
    pub dir: u32,
    pub far_node: u32,
    pub far_link: u16,
    /// Control packets that arrived during the present pause.
    pub waiting: u16,
    /// The far node's life, as of its last packet that this life of the node took in.
    pub heard_life: u32,
    pub port: Option<Port>,
}

pub struct Inbound {
    pub at: Nanos,
    pub link: LinkId,
    pub what: Arriving,
}

pub enum Arriving {
    Control(Control),
    /// A change in the rate at which data arrives.
    Data(Ramp),
}

pub struct Control {
    pub bytes: Box<[u8]>,
    pub data_ahead: u64,
    pub sender_life: u32,
    /// The life of the receiver that the sender had heard from.
    pub receiver_life: u32,
}

impl Node {
    pub fn new(links: Vec<Link>, true_clock: Clock) -> Self {
        Self { counts: vec![LinkCounts::default(); links.len()], links, true_clock, ..Self::default() }
    }

    pub fn is_running(&self) -> bool {
        self.router.is_some() && !self.paused
    }

    /// The table of a process that is running or paused.
    pub fn table(&self) -> Option<&Table> {
        self.router.as_deref().map(Router::table)
    }

    pub fn post(&mut self, now: Nanos, inbound: Inbound) {
        if self.router.is_none() {
            self.discard_until(now);
        } else if self.paused && matches!(inbound.what, Arriving::Control(_)) {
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
                Arriving::Data(ramp) => self.counts[link.index()].received.follow(ramp),
            }
        }
    }

    pub fn discard_until(&mut self, now: Nanos) {
        while self.next_control(now).is_some() {}
    }

    /// What the daemon would write to its state file.
    pub fn learned_capacities(&self, now: Nanos) -> Vec<Option<Rate>> {
        let capacity = |link| self.router.as_ref()?.link_view(self.clock.read(now), LinkId(link)).capacity;
        (0..self.links.len() as u16).map(capacity).collect()
    }
}
