//! A daemon on a host: a forwarding thread and a control thread, which must wait for a core.
//!
//! As in the real daemon, every packet wakes the forwarding thread. That measures how long they lay, and passes control
//! packets to the control thread, which runs the router. A turn takes effect when it begins, and then keeps its core for
//! as long as its work costs.

use neap_core::can_wait;
use neap_scenario::{MILLISECOND, Nanos};

use super::machine::{Machine, OnMachine, Role, SLICE, Task};
use super::seat::Seat;
use super::sockets::Sockets;
use super::{Environment, Group, Note, Wake, costs};
use crate::node::{Arriving, Node};

/// The daemon's timers wait for forwarding that is further behind than this.
const TOLERATED_LAG: Nanos = 10 * MILLISECOND;
/// This many control packets wake the control thread even if all could wait.
const WAKE_AT: usize = 256;
/// Once the control thread has this many to read, each link may only have its reserve, and the rest are dropped.
const INBOX_SHARED: usize = 1024;
const INBOX_RESERVE: u16 = 16;

/// What a host does to the data that a node handles.
pub struct Service {
    pub wait: Nanos,
    pub dropped: f64,
}

impl Node {
    fn seat(&mut self) -> &mut Seat {
        self.seat.as_mut().expect("only a node on a host has threads")
    }

    fn tunnels_searched(&self) -> u64 {
        self.router.as_ref().map_or(0, |router| router.counters().tunnels_searched)
    }

    /// Passes on the control packets that arrived by `until`. Returns how many there were.
    fn read_control(&mut self, resumed: Nanos, until: Nanos) -> usize {
        let Self { seat: Some(seat), inbox, waited, .. } = self else { return 0 };
        let full_since = seat.sockets.full_since.take().unwrap_or(Nanos::MAX);
        let mut next = inbox.partition_point(|inbound| inbound.at <= seat.read_until);
        let (mut count, mut held) =
            (0, seat.passed_on.iter().map(|&count| usize::from(count)).sum::<usize>());
        while let Some(inbound) = inbox.get(next).filter(|inbound| inbound.at <= until) {
            if let Arriving::Control(control) = &inbound.what {
                let of_link = &mut seat.passed_on[inbound.link.index()];
                count += 1;
                waited.packets += 1;
                waited.micros += resumed.saturating_sub(inbound.at) / 1000;
                if inbound.at > full_since || held >= INBOX_SHARED && *of_link >= INBOX_RESERVE {
                    inbox.remove(next);
                    continue;
                }
                (held, *of_link) = (held + 1, *of_link + 1);
                seat.control_is_due |= held >= WAKE_AT || !can_wait(&control.bytes);
            }
            next += 1;
        }
        seat.read_until = seat.read_until.max(until);
        count
    }

    /// Whether the forwarding thread has yet to read something that arrived before `time`.
    fn has_unread(&mut self, time: Nanos) -> bool {
        let (read_until, data_from) = (self.seat().read_until, self.seat().sockets.unread_from);
        let unread = self.inbox.range(self.inbox.partition_point(|inbound| inbound.at <= read_until)..);
        let mut overdue = unread.take_while(|inbound| inbound.at < time);
        data_from < time || overdue.any(|inbound| matches!(inbound.what, Arriving::Control(_)))
    }
}

impl Group {
    /// Seats the node that was added last on one of the group's machines.
    pub fn seat_last_node(&mut self, machine: usize) {
        let node = self.nodes.last_mut().expect("a node was added");
        self.machines[machine].nodes.push(node.at);
        node.seat = Some(Box::new(Seat {
            machine: machine as u16,
            threads: <_>::default(),
            sockets: Sockets::EMPTY,
            read_until: 0,
            resumed: None,
            last_wait: 0,
            passed_on: vec![0; node.links.len()],
            control_is_due: false,
        }));
    }

    /// The scenario's time 0 has come, and with it the hosts' stalls and other programs.
    pub(super) fn trouble_machines(&mut self, now: Nanos) {
        for (machine, index) in self.machines.iter_mut().zip(0..) {
            let stall = machine.next_stall(now).map(|at| (at, OnMachine::Stall));
            let spells = machine.spec.busy.iter().zip(0..);
            let spells = spells.map(|(busy, spell)| (now + busy.during.start, OnMachine::Busy { spell }));
            spells.chain(stall).for_each(|(at, due)| self.events.add(at, (index, Wake::Machine(due))));
        }
    }

    /// For the coming `span` the node handles `pps` of data. Returns what its host does to that.
    pub fn serve(&mut self, now: Nanos, index: u16, pps: f64, span: Nanos) -> Service {
        let node = &mut self.nodes[usize::from(index)];
        let pps = if node.is_running() { pps } else { 0.0 };
        let seat = node.seat();
        let stall_left = self.machines[usize::from(seat.machine)].stalled_until.saturating_sub(now);
        let service =
            Service { wait: stall_left + seat.last_wait, dropped: seat.sockets.take_dropped(now, span) };
        if std::mem::replace(&mut seat.sockets.pps, pps) != pps && seat.sockets.unread_from > now {
            self.expect_data(now, index);
        }
        service
    }

    /// A packet has arrived, or the first of the data that was expected.
    pub(super) fn wake_forwarding(&mut self, now: Nanos, index: u16, env: &Environment) {
        if self.nodes[usize::from(index)].has_unread(now + 1) {
            self.wake(now, index, Role::Forwarding, env);
        }
    }

    pub(super) fn wake(&mut self, now: Nanos, index: u16, role: Role, env: &Environment) {
        let seat = self.nodes[usize::from(index)].seat();
        let (machine, thread) = (seat.machine, &mut seat.threads[role as usize]);
        thread.is_wanted = true;
        if thread.runnable_since.is_none() {
            let core = self.machines[usize::from(machine)].core_to_wake_on(thread.core);
            (thread.runnable_since, thread.is_cold) = (Some(now), true);
            self.enqueue(now, (machine, core), Task::Daemon(index, role), env);
        }
    }

    pub(super) fn act_on_machine(&mut self, now: Nanos, index: u16, due: OnMachine, env: &Environment) {
        let machine = &mut self.machines[usize::from(index)];
        match due {
            OnMachine::SliceEnds { core } => self.end_slice(now, (index, core.into()), env),
            OnMachine::Stall => {
                let until = machine.stall(now);
                self.notes.extend(machine.nodes.iter().map(|&node| (now, Note::Stalled { node, until })));
                self.events.add(until, (index, Wake::Machine(OnMachine::StallEnds)));
            }
            OnMachine::StallEnds => {
                if let Some(next) = machine.next_stall(now) {
                    self.events.add(next, (index, Wake::Machine(OnMachine::Stall)));
                }
                (0..machine.cores.len()).for_each(|core| self.dispatch(now, (index, core), env));
            }
            OnMachine::Busy { spell } => {
                let busy = machine.spec.busy[usize::from(spell)].clone();
                let until = now.saturating_add(busy.during.end - busy.during.start);
                for _ in 0..busy.loops {
                    let core = self.machines[usize::from(index)].core_to_go_on(0);
                    self.enqueue(now, (index, core), Task::Loop { until }, env);
                }
            }
        }
    }

    fn machine_of(&mut self, index: u16) -> &mut Machine {
        &mut self.machines[usize::from(self.nodes[usize::from(index)].seat().machine)]
    }

    fn enqueue(&mut self, now: Nanos, (machine, core): (u16, usize), task: Task, env: &Environment) {
        self.machines[usize::from(machine)].cores[core].waiting.push_back(task);
        self.dispatch(now, (machine, core), env);
    }

    /// Gives a core that is free to the next of its tasks.
    fn dispatch(&mut self, now: Nanos, (index, core): (u16, usize), env: &Environment) {
        let machine = &mut self.machines[usize::from(index)];
        if now < machine.stalled_until || machine.cores[core].running.is_some() {
            return;
        }
        let slice = match machine.start_next(core) {
            None => return,
            Some(Task::Loop { .. }) => SLICE,
            Some(Task::Daemon(node, role)) => self.run_thread(now, node, role, env),
        };
        self.events.add(now + slice, (index, Wake::Machine(OnMachine::SliceEnds { core: core as u16 })));
    }

    fn end_slice(&mut self, now: Nanos, (index, core): (u16, usize), env: &Environment) {
        let machine = &mut self.machines[usize::from(index)];
        let Some(task) = machine.cores[core].running.take() else { return };
        let (goes_on, wakes_control) = match task {
            Task::Loop { until } => (now < until, None),
            Task::Daemon(node, role) => {
                let seat = self.nodes[usize::from(node)].seat();
                let thread = &mut seat.threads[role as usize];
                thread.core = core;
                thread.runnable_since = (thread.is_wanted || thread.work_left > 0).then_some(now);
                let has_read = role == Role::Forwarding && std::mem::take(&mut seat.control_is_due);
                (thread.runnable_since.is_some(), has_read.then_some(node))
            }
        };
        if goes_on {
            let next_core = machine.core_to_go_on(core);
            self.enqueue(now, (index, next_core), task, env);
        }
        self.dispatch(now, (index, core), env);
        if let Some(node) = wakes_control {
            self.wake(now, node, Role::Control, env);
        }
    }

    /// A thread has got a core. Returns for how long it keeps that.
    fn run_thread(&mut self, now: Nanos, index: u16, role: Role, env: &Environment) -> Nanos {
        let Machine { ref spec, stalled_until, .. } = *self.machine_of(index);
        let speed = spec.speed;
        let mut thread = self.nodes[usize::from(index)].seat().threads[role as usize];
        let waited = now - thread.runnable_since.unwrap_or(now).max(stalled_until);
        if thread.work_left == 0 {
            let work_ns = match role {
                Role::Forwarding => self.forward(now, index, waited, speed),
                Role::Control => self.control(now, index, env),
            };
            let wake_ns = if std::mem::take(&mut thread.is_cold) { costs::WAKE } else { 0.0 };
            thread.work_left = ((work_ns + wake_ns) / speed) as Nanos;
            thread.is_wanted =
                role == Role::Forwarding && self.nodes[usize::from(index)].seat().resumed.is_some();
        }
        let slice = thread.work_left.min(SLICE);
        thread.work_left -= slice;
        self.nodes[usize::from(index)].seat().threads[role as usize] = thread;
        self.totals.add_slice(slice, waited);
        slice
    }

    /// One turn of the forwarding thread, which has `waited` for its core. Returns what it costs.
    fn forward(&mut self, now: Nanos, index: u16, waited: Nanos, speed: f64) -> f64 {
        let may_run = self.may_run(now, index);
        let node = &mut self.nodes[usize::from(index)];
        let seat = node.seat();
        let resumed = seat.resumed.take().unwrap_or(now);
        if !may_run {
            return 0.0;
        }
        let batch = seat.sockets.read(now, resumed, SLICE as f64 * speed / costs::FORWARD);
        (seat.resumed, seat.last_wait) =
            ((batch.until < now).then_some(resumed), waited.max(now - batch.until));
        let is_emptied = seat.sockets.unread_from == now;
        node.waited.packets += batch.packets.round() as u64;
        node.waited.micros += (batch.waited_ns / 1e3) as u64;
        node.waited.overruns += u64::from(batch.overran);
        let control_packets = node.read_control(resumed, batch.until);
        if is_emptied {
            self.expect_data(now, index);
        }
        costs::FORWARD * batch.packets + costs::READ * control_packets as f64
    }

    /// One turn of the control thread. Returns what it costs.
    fn control(&mut self, now: Nanos, index: u16, env: &Environment) -> f64 {
        if !self.may_run(now, index) {
            return 0.0;
        }
        let node = &mut self.nodes[usize::from(index)];
        if node.timer <= now && node.has_unread(node.timer.max(node.last_run).saturating_sub(TOLERATED_LAG)) {
            node.seat().control_is_due = true;
            return 0.0;
        }
        node.seat().passed_on.fill(0);
        node.work_ns = 0.0;
        let searched = node.tunnels_searched();
        self.take_turn(now, index, env);
        let node = &self.nodes[usize::from(index)];
        node.work_ns + costs::SEARCH * node.tunnels_searched().saturating_sub(searched) as f64
    }

    fn expect_data(&mut self, now: Nanos, index: u16) {
        let pps = self.nodes[usize::from(index)].seat().sockets.pps;
        let gap = self.machine_of(index).next_packet_in(pps);
        let sockets = &mut self.nodes[usize::from(index)].seat().sockets;
        sockets.expect(now, gap);
        if pps > 0.0 {
            self.events.add(sockets.unread_from, (index, Wake::Read));
        }
    }
}
