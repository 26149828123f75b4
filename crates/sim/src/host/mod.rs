//! What the daemon does around its router: hand over packets, run it, publish its table, send what it says.
//!
//! A [`Group`] does this for some nodes, and touches nothing else. What the rest of the simulator must know, it
//! leaves in [`Note`]s. A node that is on a host takes its turns in [`threads`]. Any other's take no time.

mod costs;
mod finding;
mod machine;
mod seat;
mod sockets;
mod threads;

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use neap_core::{
    Arrival, Condition, DownReason, Event, Law, LinkId, MAX_NAME, NodeId, Record, Router, Rule, RuleId,
    Table, can_wait, is_control,
};
use neap_judge::Heard;
use neap_judge::terms::ABSENCE;
use neap_scenario::{DirIx, Nanos, NodeIx, Payload, Scenario};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

pub use self::costs::steady_load;
pub use self::finding::Finding;
pub use self::machine::Machine;
use self::machine::{OnMachine, Role};
pub use self::seat::Seat;
use crate::describe::Interests;
use crate::event_queue::EventQueue;
use crate::gate::Gate;
use crate::handover;
use crate::meters::Meters;
use crate::node::{Arriving, Control, Inbound, Node, Place};
use crate::readings::Readings;
use crate::totals::Totals;
use crate::{node_id, node_ix};

/// How long a sleeping process takes to wake. Packets that arrive meanwhile are handled in one batch.
const WAKE_LATENCY: Nanos = 50_000;

pub type Prepare<'a> = &'a (dyn Fn(&mut Router) + Sync);

/// What all groups share.
pub struct Environment<'a> {
    pub scenario: &'a Scenario,
    /// Each node's record.
    pub records: &'a [Arc<Record>],
    pub rules: &'a BTreeMap<RuleId, Rule>,
    pub law: Law,
    /// Whether flows are to meet the bare tunnels: nothing is paced, and control packets take up no room.
    pub bare: bool,
    pub prepare: Option<Prepare<'a>>,
    pub meters: &'a Meters,
    /// The watched nodes, if there is a trace.
    pub watched: Option<Vec<NodeIx>>,
}

pub fn records(scenario: &Scenario) -> Vec<Arc<Record>> {
    // Only the paths of protected flows depend on sites.
    let has_sites = scenario.flows.iter().any(|flow| flow.protect);
    let record = |(at, name): (NodeIx, &String)| Record {
        name: name[..name.floor_char_boundary(MAX_NAME)].to_owned(),
        prefixes: vec![IpAddr::from(Ipv6Addr::new(0xfd00, 0x7e, 0, 0, 0, 0, 0, node_id(at).0)).into()],
        site: has_sites
            .then(|| &scenario.nodes[at].site)
            .map(|site| site[..site.floor_char_boundary(MAX_NAME)].to_owned()),
        ..Record::default()
    };
    scenario.nodes.iter().map(|node| &node.name).enumerate().map(record).map(Arc::new).collect()
}

/// Something that a node did.
#[derive(Clone)]
pub enum Note {
    /// A new table, or none for a process that has ended.
    Published {
        node: NodeIx,
        table: Option<Table>,
        changes: TableChanges,
    },
    DeclaredDead(DirIx),
    /// Whether the sender of a direction has a found tunnel there.
    Found(DirIx, bool),
    /// A pause has left the node with nothing that it may trust.
    Returned(NodeIx),
    /// A node that has restarted or returned has fresh announcements from the far end of its direction.
    Heard(DirIx, Heard),
    /// Such a node has offered transit for the first time.
    Offered(NodeIx),
    /// A control packet from or to a restarted node was sent, and will arrive.
    Control {
        dir: DirIx,
        arrives: Nanos,
    },
    /// The node's host stands still.
    Stalled {
        node: NodeIx,
        until: Nanos,
    },
    Trace(String),
}

/// What a router says has changed in its table.
#[derive(Clone, Default)]
pub struct TableChanges {
    /// Destinations, with their new next hops.
    pub routes: Vec<(NodeIx, Option<LinkId>)>,
    /// Destinations to which flows have moved, with the paths that they left and joined as the nodes after this one.
    pub detours: Vec<(NodeIx, [Vec<Vec<NodeId>>; 2])>,
}

/// A control packet on its way to a node.
#[derive(Clone)]
pub struct InFlight {
    pub to: Place,
    can_wait: bool,
    inbound: Inbound,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Wake {
    FirstStart,
    /// The router's deadline, unless that has moved since.
    Timer,
    /// A control packet that cannot wait has arrived.
    Packet,
    /// A throttled node may take the turn that it had to put off.
    Slice,
    /// A packet may have arrived for the forwarding thread of a node on a host.
    Read,
    /// This comes with a machine's index, in place of a node's.
    Machine(OnMachine),
}

/// Aligned so that two threads never write to one cache line.
#[derive(Clone)]
#[repr(align(128))]
pub struct Group {
    number: u16,
    pub nodes: Vec<Node>,
    pub machines: Vec<Machine>,
    events: EventQueue<(u16, Wake)>,
    rng: ChaCha8Rng,
    datagram: Vec<u8>,
    incoming: Vec<InFlight>,
    pub outgoing: Vec<InFlight>,
    pub notes: Vec<(Nanos, Note)>,
    pub totals: Totals,
    /// Whether the scenario's time 0 has come.
    started: bool,
    /// Sent since someone last took the number.
    pub control_bytes: u64,
}

impl Group {
    pub fn new(number: u16, rng: ChaCha8Rng) -> Self {
        Self {
            number,
            nodes: Vec::new(),
            machines: Vec::new(),
            events: EventQueue::new(),
            rng,
            datagram: Vec::new(),
            incoming: Vec::new(),
            outgoing: Vec::new(),
            notes: Vec::new(),
            totals: Totals::default(),
            started: false,
            control_bytes: 0,
        }
    }

    pub fn add_node(&mut self, node: Node, starts: Nanos) {
        self.events.add(starts, (self.nodes.len() as u16, Wake::FirstStart));
        self.nodes.push(node);
        self.totals.work.add_node();
    }

    /// The scenario's time 0 has come, or that of a future which is played from a checkpoint.
    pub fn begin(&mut self, now: Nanos) {
        self.control_bytes = 0;
        self.totals.work.begin(now);
        if !std::mem::replace(&mut self.started, true) {
            self.trouble_machines(now);
        }
    }

    /// Takes a packet from another group. Filing it is left to this group's own thread.
    pub fn accept(&mut self, packet: InFlight) {
        self.incoming.push(packet);
    }

    pub fn first_due(&self) -> Nanos {
        self.incoming.iter().map(|packet| packet.inbound.at).fold(self.events.first_due(), Nanos::min)
    }

    pub fn run_until(&mut self, limit: Nanos, env: &Environment) {
        self.file_incoming();
        while let Some((now, (index, wake))) = self.events.next_before(limit) {
            let node = || &self.nodes[usize::from(index)];
            match wake {
                Wake::FirstStart => self.start_process(now, index, 0.0, env),
                Wake::Timer if node().timer != now => {}
                Wake::Packet if node().last_run >= now - WAKE_LATENCY => {}
                Wake::Read => self.wake_forwarding(now, index, env),
                Wake::Machine(due) => self.act_on_machine(now, index, due, env),
                _ => self.run_node(now, index, env),
            }
        }
    }

    pub fn file_incoming(&mut self) {
        let mut packets = std::mem::take(&mut self.incoming);
        packets.drain(..).for_each(|packet| self.file(packet));
        self.incoming = packets;
    }

    fn file(&mut self, InFlight { to, can_wait, inbound }: InFlight) {
        if self.nodes[usize::from(to.index)].seat.is_some() {
            if matches!(inbound.what, Arriving::Control(_)) {
                self.events.add(inbound.at, (to.index, Wake::Read));
            }
        } else if !can_wait {
            self.events.add(inbound.at + WAKE_LATENCY, (to.index, Wake::Packet));
        }
        self.nodes[usize::from(to.index)].post(inbound);
    }

    pub fn start_process(&mut self, now: Nanos, index: u16, clock_offset_s: f64, env: &Environment) {
        let node = &mut self.nodes[usize::from(index)];
        node.discard_until(now);
        node.seat.iter_mut().for_each(|seat| seat.restart(now));
        node.clock = node.true_clock.offset(clock_offset_s);
        let (id, local, record) =
            (node_id(node.at), node.clock.read(now), Record::clone(&env.records[node.at]));
        let mut router = Box::new(Router::with_law(id, record, self.rng.random(), local, env.law));
        if !env.scenario.nodes[node.at].transit {
            router.refuse_transit();
        }
        self.totals.work.start_process(index.into(), !env.scenario.nodes[node.at].transit);
        router.set_drained(local, env.scenario.nodes[node.at].drained);
        router.set_rules(local, env.rules.clone());
        if let Some(prepare) = env.prepare {
            prepare(&mut router);
        }
        for (number, link) in node.links.iter_mut().enumerate() {
            link.is_added = false;
            if !env.scenario.is_possible(link.dir as DirIx) {
                router.add_link_as(local, LinkId(number as u16), node.disk.get(number).copied().flatten());
                // One end's word is enough.
                let is_metered = env.scenario.tunnels[link.dir as DirIx / 2].is_metered && link.dir % 2 == 0;
                router.set_link_metered(local, LinkId(number as u16), is_metered);
                link.add(now);
            }
        }
        (node.router, node.size_probes) = (Some(router), <_>::default());
        node.start_finder(now, env.scenario, &mut self.notes);
        node.router.iter_mut().for_each(|router| node.handover.resume_dead(router, now));
        node.life += 1;
        node.ports_before_pause = None;
        node.gate = (node.life > 1).then(|| Gate::new(node.links.len()));
        self.run_node(now, index, env);
    }

    pub fn end_process(&mut self, now: Nanos, index: u16) {
        let node = &mut self.nodes[usize::from(index)];
        let capacities = node.learned_capacities(now);
        let Some(router) = node.router.take() else { return };
        self.totals.add_counters(router.counters());
        node.finding.end_process();
        (node.disk, node.table_version, node.paused, node.leaving) = (capacities, None, false, false);
        self.notes
            .push((now, Note::Published { node: node.at, table: None, changes: TableChanges::default() }));
    }

    /// Has a node take a turn: at once, or on a host when its threads get a core.
    pub fn run_node(&mut self, now: Nanos, index: u16, env: &Environment) {
        if self.nodes[usize::from(index)].seat.is_some() {
            self.wake_forwarding(now, index, env);
            self.wake(now, index, Role::Control, env);
        } else if self.may_run(now, index) {
            self.take_turn(now, index, env);
        }
    }

    /// Whether the node's process runs just now. If only a throttle is in its way, it is run again when that allows.
    fn may_run(&mut self, now: Nanos, index: u16) -> bool {
        let node = &mut self.nodes[usize::from(index)];
        let next_run = node.slices.next_run(now);
        if next_run > now && std::mem::replace(&mut node.put_off_to, next_run) != next_run {
            self.events.add(next_run, (index, Wake::Slice));
        }
        next_run == now && node.is_running()
    }

    /// One turn of a node's loop.
    fn take_turn(&mut self, now: Nanos, index: u16, env: &Environment) {
        self.totals.wakes += 1;
        receive_and_advance(now, &mut self.nodes[usize::from(index)], env.meters, &mut self.notes);
        self.find(now, index, env);
        self.publish(now, index, env);
        self.transmit(now, index, env);
        self.sleep(now, index);
    }

    /// Takes the router's events, and a snapshot of its table if that has changed.
    fn publish(&mut self, now: Nanos, index: u16, env: &Environment) {
        let node = &mut self.nodes[usize::from(index)];
        let Some(router) = &mut node.router else { return };
        self.totals.work.note(now, index.into(), router.counters());
        let mut changes = TableChanges::default();
        while let Some(event) = router.poll_event() {
            node.work_ns += costs::EVENT;
            match event {
                Event::Route { dest, .. } => {
                    changes.routes.push((node_ix(dest), router.table().next_hop(dest)))
                }
                Event::Detour { dest, ref left, ref joined, .. } => {
                    changes.detours.push((node_ix(dest), [left.clone(), joined.clone()]))
                }
                Event::Record(origin) => {
                    router.share_record(origin, &env.records[node_ix(origin)]);
                    handover::hear_record(router, origin, node.links.len(), node.clock.read(now))
                }
                Event::LinkDown { link, reason: DownReason::Silent | DownReason::Unacknowledged, .. }
                | Event::Link { link, condition: Condition::Suspended } => {
                    self.notes.push((now, Note::DeclaredDead(node.links[link.index()].dir as DirIx)));
                }
                _ => {}
            }
            if let Some(watched) = &env.watched {
                let interests = Interests { watched, started: self.started };
                let line = interests.describe(env.scenario, router, node.clock.read(now), event);
                self.notes.extend(line.map(|line| (now, Note::Trace(line))));
            }
        }
        if node.table_version.replace(router.table_version()) != Some(router.table_version()) {
            let table = router.table().clone();
            node.work_ns += costs::PUBLISH;
            for (link, id) in node.links.iter_mut().zip(0..) {
                link.counts.received.set_counting(now, table.port(LinkId(id)).is_some());
            }
            self.notes.push((now, Note::Published { node: node.at, table: Some(table), changes }));
        }
    }

    fn transmit(&mut self, now: Nanos, index: u16, env: &Environment) {
        let local = self.nodes[usize::from(index)].clock.read(now);
        loop {
            let node = &mut self.nodes[usize::from(index)];
            let Some(router) = &mut node.router else { return };
            let readings = Readings {
                now,
                local,
                node: node.at,
                links: &node.links,
                waited: node.waited,
                meters: env.meters,
            };
            let Some(id) = router.poll_transmit(local, &readings, &mut self.datagram) else { return };
            let (me, up) = (node_id(node.at), router.table().port(id).is_some());
            if node.gate.as_mut().is_some_and(|gate| gate.first_offer(me, &self.datagram)) {
                self.notes.push((now, Note::Offered(node.at)));
            }
            if node.seat.is_some() {
                node.work_ns += costs::SEND + costs::updates(&self.datagram);
            }
            let link = &mut node.links[id.index()];
            // Like the daemon, it tests the size of no link that is down.
            let probes = if up && !env.bare {
                link.narrow.probe((now, local), self.datagram.len(), &mut link.wire, &mut node.size_probes)
            } else {
                0
            };
            let mut sizes = link.narrow.sizes(&self.datagram);
            if env.bare {
                sizes.fill(0);
            }
            self.control_bytes += (probes + sizes.iter().sum::<usize>()) as u64;
            let payload = if is_control(&self.datagram) { Payload::Control } else { Payload::Data };
            let sent = sizes.into_iter().map(|size| link.wire.send(now, size, payload));
            let Some((arrives, data_ahead)) = sent.reduce(Option::and).flatten() else { continue };
            if link.restarted && payload == Payload::Control {
                self.notes.push((now, Note::Control { dir: link.dir as DirIx, arrives }));
            }

            let bytes = self.datagram[..].into();
            let control =
                Control { bytes, data_ahead, sender_life: node.life, receiver_life: link.heard_life };
            let tally = if link.wire.is_noisy() { link.wire.next_tally(now) } else { None };
            let (to, link) = (link.far, LinkId(link.far_link));
            let inbound = Inbound { at: arrives, link, what: Arriving::Control(control) };
            self.send(InFlight { to, can_wait: can_wait(&self.datagram), inbound });
            if let Some(tally) = tally {
                self.send(InFlight { to, can_wait: true, inbound: Inbound::data(link, tally) });
            }
        }
    }

    fn send(&mut self, packet: InFlight) {
        if packet.to.group == self.number { self.file(packet) } else { self.outgoing.push(packet) }
    }

    fn sleep(&mut self, now: Nanos, index: u16) {
        let node = &mut self.nodes[usize::from(index)];
        let Some(router) = &node.router else { return };
        if node.leaving && router.has_left() {
            node.handover.save_dead(router, node.links.len(), (now, node.clock.read(now)));
            return self.end_process(now, index);
        }
        let due = node.clock.when(router.deadline().min(node.finding.deadline())).max(now + WAKE_LATENCY);
        if std::mem::replace(&mut node.timer, due) != due {
            self.events.add(due, (index, Wake::Timer));
        }
    }
}

fn receive_and_advance(now: Nanos, node: &mut Node, meters: &Meters, notes: &mut Vec<(Nanos, Note)>) {
    let local = node.clock.read(now);
    let absent = now - std::mem::replace(&mut node.last_run, now) >= ABSENCE;
    // The gate that applies if the pause was long, or this turn shows that it has cost the node all its epochs. A
    // handshake begun before the pause may be completed, table and all, by the packets that have waited.
    let mut resumed = node.ports_before_pause.take().map(|ports| (Gate::new(ports.len()), ports));
    let first_note = notes.len();
    let read_until = node.seat.as_ref().map_or(now, |seat| seat.read_until);
    while let Some((arrived, link, control)) = node.next_control(read_until) {
        if neap_finder::is_frame(&control.bytes) {
            node.finding.arrived.push((link, control.bytes));
            continue;
        }
        if !node.links[link.index()].is_added {
            continue;
        }
        node.links[link.index()].heard_life = control.sender_life;
        if node.seat.is_some() {
            node.work_ns += costs::RECEIVE + costs::updates(&control.bytes);
        } else {
            node.waited.packets += 1;
            node.waited.micros += (node.slices.next_run(arrived) - arrived) / 1000;
        }
        for gate in node.gate.iter_mut().chain(resumed.as_mut().map(|resumed| &mut resumed.0)) {
            let news = (control.receiver_life == node.life).then(|| gate.hear(link.index(), &control.bytes));
            notes.extend(
                news.flatten().map(|news| (now, Note::Heard(node.links[link.index()].dir as DirIx, news))),
            );
        }
        let data = node.links[link.index()].counts.received.behind(control.data_ahead);
        if let Some(router) = &mut node.router {
            router.receive(local, link, Arrival { at: node.clock.read(arrived), data }, &control.bytes);
        }
    }
    let Some(router) = &mut node.router else { return };
    let readings = Readings { now, local, node: node.at, links: &node.links, waited: node.waited, meters };
    router.advance(local, &readings);
    node.handover.tend(router, node.leaving, (now, local), &readings);

    let port = |link: usize| router.table().port(LinkId(link as u16));
    if let Some((gate, before)) = resumed
        && (absent
            || before.iter().enumerate().all(|(link, &old)| old.is_none() || old != port(link))
                && before.iter().any(Option::is_some))
    {
        node.gate = Some(gate);
        notes.insert(first_note, (now, Note::Returned(node.at)));
    }
}
