//! Follows what the nodes did, in order of time: shows each new table to the flows, the tracers and the judge.

use neap_core::{LinkId, NodeId, Table};
use neap_judge::Fate;
use neap_scenario::{DirIx, FlowIx, FlowKind, Hop, Nanos, NodeIx};
use smallvec::SmallVec;

use super::{TICK, World};
use crate::bulk;
use crate::counts::{Stream, Tally};
use crate::fluid::PathChange;
use crate::host::{Note, TableChanges};
use crate::node::{Inbound, Link};
use crate::sessions::Change;
use crate::{node_id, node_ix};

impl World<'_, '_> {
    /// Starts and stops the flows that are due by now.
    pub fn start_and_stop_flows(&mut self) {
        while let Some((change, index)) = self.sessions.take_due(self.now, self.scenario) {
            let (flow, starts) = (&self.scenario.flows[index], change == Change::Start);
            self.fluid.flows[index].last_delay = self.delay(index, |_| None);
            let bps = match (change, flow.kind) {
                (Change::Stop, _) => 0.0,
                (Change::Start, FlowKind::Steady) => flow.bps_at(flow.start),
                (Change::Start, FlowKind::Bulk) => flow.rate_bps.min(bulk::FIRST_BPS),
            };
            self.fluid.set_rate(self.front, index, bps);
            self.fluid.set_running(index, starts);
            self.fluid.route(self.front, index, self.scenario, &self.tables);
            if starts {
                self.fluid.test_by_first_packet(self.front, index, self.scenario, &self.tables);
                self.report_path(index);
                self.begin_samples(index);
            }
        }
    }

    /// Has the ingresses that hold packets ask their routers for paths. A fluid cannot be held, so it is lost meanwhile.
    pub fn ask_for_paths(&mut self) {
        let now = self.front;
        for (at, wanted) in self.fluid.wanted_paths() {
            let node = &mut self.fleet[at];
            if let Some(router) = &mut node.router {
                wanted
                    .into_iter()
                    .for_each(|(dest, rule)| router.want_path(node.clock.read(now), dest, rule));
                self.with_node(at, |group, index, env| group.run_node(now, index, env));
            }
        }
    }

    /// Catches up with the nodes, which have run as far as `front`.
    pub fn follow_nodes(&mut self) {
        let mut notes = std::mem::take(&mut self.notes);
        self.fleet.collect(&mut notes);
        for (at, note) in notes.drain(..) {
            self.catch_up(at);
            let time = self.time();
            match note {
                Note::Published { node, table, changes } => self.publish(node, table, changes),
                Note::DeclaredDead(dir) => self.judge.link_down(dir, time),
                Note::Found(dir, has_it) => self.follow_found(dir, has_it),
                Note::Returned(node) => self.judge.node_returned(node, time),
                Note::Heard(dir, heard) => self.judge.heard(dir, time, heard),
                Note::Offered(node) => self.judge.offered_transit(node, time),
                Note::Control { dir, arrives } => self.judge.control_packet(dir, time, arrives - self.zero),
                Note::Stalled { node, until } => {
                    let (name, length_ms) = (&self.scenario.nodes[node].name, (until - at) as f64 / 1e6);
                    self.trace_line(&format!("stall {name} for {length_ms:.2}"));
                    self.judge.stalled(Some(node), time..until - self.zero);
                }
                Note::Trace(line) => self.trace_line(&line),
            }
        }
        self.notes = notes;
        self.catch_up(self.front);
        self.settle_flows();
    }

    /// A found tunnel is open while both its ends have it.
    fn follow_found(&mut self, dir: DirIx, has_it: bool) {
        let is_news = if has_it { self.found.insert(dir) } else { self.found.remove(&dir) };
        if is_news && self.found.contains(&(dir ^ 1)) {
            self.judge.tunnel_found(self.time(), dir / 2, has_it);
            let (near, far) =
                (&self.scenario.nodes[self.scenario.ends(dir).0].name, self.scenario.far_name(dir));
            self.trace_line(&format!("{} {near} - {far}", if has_it { "opened" } else { "closed" }));
        }
    }

    /// Moves the present to `limit`. On the way, tracers fly and flows start and stop.
    fn catch_up(&mut self, limit: Nanos) {
        while self.sessions.next_due() < limit {
            self.fly_tracers(self.sessions.next_due());
            self.start_and_stop_flows();
        }
        self.fly_tracers(limit);
    }

    fn publish(&mut self, at: NodeIx, table: Option<Table>, changes: TableChanges) {
        if table.is_none() {
            self.tables.set_paused(at, false);
            self.release_tracers(at, |world, tracer| world.end_tracer(tracer, Fate::Lost));
            (0..self.scenario.nodes.len()).for_each(|dest| _ = self.tables.set_route(at, dest, None));
        }
        for (&(_, dir), link) in self.scenario.nodes[at].links.iter().zip((0..).map(LinkId)) {
            let [old, new] = [self.tables.table(at), table.as_ref()].map(|table| table?.pace(link));
            if old != new && !self.pool.env.bare {
                self.fluid.set_pace(dir, new.map_or(f64::INFINITY, |bytes| 8.0 * bytes));
            }
        }
        self.follow_detours(at, table.as_ref(), changes.detours);
        let links_changed = self.tables.publish(at, table);
        let changed = changes.routes.into_iter().filter(|&(dest, link)| self.copy_route(at, dest, link));
        let dests = changed.map(|route| route.0).collect();
        if links_changed {
            self.links_changed(at);
        }
        self.look_for_loops(at, dests);
        self.route_flows();
    }

    /// Returns whether the node's next hop differs from the one last seen.
    fn copy_route(&mut self, at: NodeIx, dest: NodeIx, link: Option<LinkId>) -> bool {
        let changed = self.tables.set_route(at, dest, link);
        let dir = link.map(|link| self.scenario.nodes[at].links[link.index()].1);
        let next = dir.map(|dir| self.scenario.hop(dir));
        if changed && self.started {
            let moved = self.fluid.route_changed(at, dest, dir.map(|dir| dir as u32));
            self.judge.next_hop_changed(self.time(), at, dest, next, moved);
        } else if changed {
            self.judge.initial_next_hop(at, dest, next);
        }
        changed
    }

    /// Tells the judge of each change of paths that the node's new table shows, and of any other that the router
    /// told of, as it does when the flows that it moved have just stopped.
    fn follow_detours(
        &mut self,
        at: NodeIx,
        table: Option<&Table>,
        mut changes: Vec<(NodeIx, [Vec<Vec<NodeId>>; 2])>,
    ) {
        let (time, Some((old, new))) = (self.time(), self.tables.table(at).zip(table)) else { return };
        let mut report = |dest, paths: [Vec<Vec<Hop>>; 2], moved| {
            let [left, taken] =
                paths.each_ref().map(|paths| paths.iter().map(Vec::as_slice).collect::<Vec<_>>());
            self.judge.paths_changed(time, at, dest, &left, &taken, moved);
        };
        for PathChange { dest, left, taken } in self.fluid.detours_changed(at, old, new) {
            changes.retain(|changes| changes.0 != dest);
            let nodes = |waypoints: &&[LinkId]| {
                let mut waypoints = waypoints.iter();
                let next = |hop: &Hop| {
                    let link = self.scenario.nodes[hop.node()].links.get(waypoints.next()?.index())?;
                    Some(self.scenario.hop(link.1))
                };
                std::iter::successors(Some(at.into()), next).collect()
            };
            report(dest, [&left, &taken].map(|paths| paths.iter().map(nodes).collect()), !left.is_empty());
        }
        for (dest, paths) in changes {
            let nodes = |after: Vec<NodeId>| {
                [at].into_iter().chain(after.into_iter().map(node_ix)).map(Hop::from).collect()
            };
            report(dest, paths.map(|paths| paths.into_iter().map(nodes).collect()), false);
        }
    }

    /// The node's ports or transit have changed, or it has started, died, paused or resumed.
    pub fn links_changed(&mut self, at: NodeIx) {
        let transit = self.tables.table(at).is_some_and(Table::transit);
        let opened = self.tables.set_transit(at, transit) && transit;
        let dirs = self.scenario.nodes[at].links.iter().flat_map(|&(_, dir)| [dir, dir ^ 1]);
        let admitted: Vec<_> = dirs.filter(|&dir| self.check_admission(dir)).collect();
        self.fluid.node_changed(self.scenario, at);

        // A hop that has just begun to count may close a loop for any destination. Every node on a loop relays.
        let dests = 0..self.scenario.nodes.len();
        if opened {
            return self.look_for_loops(at, dests.collect());
        }
        for dir in admitted.into_iter().filter(|_| transit) {
            let (sender, link) = (self.scenario.ends(dir).0, self.fleet.far_link(dir ^ 1));
            let Some(table) = self.tables.table(sender) else { continue };
            let uses = |&dest: &NodeIx| table.next_hop(node_id(dest)) == Some(link);
            self.look_for_loops(sender, dests.clone().filter(uses).collect());
        }
    }

    /// Works out whether the far end takes the sender's data. Returns whether it has just begun to admit it.
    fn check_admission(&mut self, dir: DirIx) -> bool {
        let (sender, far) = self.scenario.ends(dir);
        let port = self.tables.table(sender).and_then(|table| table.port(self.fleet.far_link(dir ^ 1)));
        let ends = port.zip(self.tables.table(far));
        let admitted =
            ends.is_some_and(|(port, table)| table.admits(self.fleet.far_link(dir), port.outbound));
        let wire = self.fleet.wire_mut(dir);
        if wire.set_taken(self.front, admitted && self.tables.forwarding(far).is_some()) {
            self.fluid.wire_changed(self.front, dir, wire);
        }
        self.tables.set_admitted(dir, admitted) && admitted
    }

    fn look_for_loops(&mut self, at: NodeIx, mut dests: Vec<NodeIx>) {
        self.tables.keep_suspects(at, &mut dests);
        for dest in dests {
            self.judge.look_for_loop(self.time(), at, dest, |node| {
                self.tables.next_hop(node, dest, |_| true).map(Hop::node)
            });
        }
    }

    /// Finds the path of each flow that something has touched.
    fn route_flows(&mut self) {
        while let Some(index) = self.fluid.to_route.pop() {
            let was_lit = self.fluid.flows[index].lit;
            let has_changed = self.fluid.route(self.front, index, self.scenario, &self.tables);
            let (flow, original) = (&self.fluid.flows[index], self.fluid.original(index));
            let is_news = has_changed && self.fluid.flows[original].running;
            if is_news {
                if let Some(trace) = &mut self.trace {
                    trace.flow(self.scenario, self.now - self.zero, original, flow, was_lit);
                }
                self.tracers.take_interest(self.now, original as u32);
            }
            // Copies may cease to cover their originals without a change of path.
            if is_news || flow.role.is_copy() {
                self.report_path(index);
            }
        }
    }

    pub fn report_path(&mut self, index: FlowIx) {
        let (time, flow) = (self.time(), &self.fluid.flows[index]);
        flow.dirs().skip(1).for_each(|dir| self.judge.relayed(dir, time));
        if flow.role.is_copy() {
            let is_covered =
                flow.lit && flow.dirs().all(|dir| self.fleet.wire(dir).pipe().fluid_spared() >= 0.5);
            return self.judge.flow_covered(
                self.fluid.original(index),
                time,
                is_covered.then(|| flow.dirs()),
            );
        }
        let onward = flow.dirs().map(|dir| self.scenario.hop(dir));
        let nodes: SmallVec<[_; 16]> =
            [self.scenario.flows[index].from.into()].into_iter().chain(onward).collect();
        self.judge.flow_path(index, time, &nodes, flow.lit);
    }

    /// Tells the tunnels and the counters of their new loads.
    pub fn settle_flows(&mut self) {
        let now = self.front;
        self.route_flows();
        self.fluid.rate_flows(now);
        while let Some(dir) = self.fluid.changed_dirs.pop() {
            let (offered_bps, queue) = (self.fluid.load_bps(dir), self.fluid.queue(dir));
            let passing = if offered_bps > queue.pace_bps { queue.pace_bps / offered_bps } else { 1.0 };
            let [fitting, refused] = self.fluid.streams(dir);
            let offered = Stream::new(offered_bps, offered_bps / 8.0 / (fitting.pps + refused.pps));
            let (sender, link) = self.fleet.sender(dir);
            let Link { counts, wire, .. } = &mut sender.links[link];
            let repair_bps = self.fluid.repair_bps(dir);
            let repair_dropped = (repair_bps / offered_bps.max(1.0)).min(1.0 - passing);
            counts.repair.set_rate(now, (repair_bps - repair_dropped * offered_bps).max(0.0));
            counts.dropped.set_stream(now, offered.thinned(1.0 - passing - repair_dropped));
            counts.bulk.set_rate(now, queue.bulk_bps);
            (counts.bulk_flows, counts.unyielding) = (queue.bulk_flows, queue.unyielding);
            counts.is_mixed = queue.is_mixed;
            wire.set_data(now, fitting.thinned(passing), refused.thinned(passing));
            let tally = wire.next_tally(now);
            self.post_tally(dir, tally);
            self.stir_queue(dir);
        }
    }

    /// Tells a node's host how much data it handles, and the flows what they wait and lose there.
    pub fn follow_host(&mut self, at: NodeIx) {
        let (now, inbound) = (self.front, self.scenario.nodes[at].links.iter().map(|link| link.1 ^ 1));
        let arriving_pps: f64 = inbound.clone().map(|dir| self.fleet.wire(dir).arriving_pps(now)).sum();
        let (group, index) = self.fleet.group_of(at);
        let service = group.serve(now, index, arriving_pps + self.fluid.daemons[at].own_pps(), TICK);
        // The chance waits of single packets are seen well enough twice a second. Only long ones are followed.
        let last_wait = std::mem::replace(&mut self.fluid.daemons[at].host_wait, service.wait);
        if last_wait.abs_diff(service.wait) > TICK / 2 {
            self.fluid.retime_at(self.scenario, at);
        }
        if self.fluid.set_dropped(at, service.dropped) {
            for dir in inbound {
                self.fleet.wire_mut(dir).set_read(now, 1.0 - service.dropped);
                self.busy.add(dir as u32);
            }
        }
    }

    /// Has all the directions that share this one's queue follow it.
    pub fn stir_queue(&mut self, dir: DirIx) {
        self.fleet.on_same_queue(dir).for_each(|dir| self.busy.add(dir as u32));
    }

    /// Lets flows and counters follow the queues that are filling, overflowing or draining.
    pub fn follow_queues(&mut self) {
        let now = self.front;
        let dirs: Vec<_> = std::iter::from_fn(|| self.busy.pop()).collect();
        for dir in dirs {
            let wire = self.fleet.wire_mut(dir);
            self.fluid.follow_shares(dir, wire.shares(now));
            self.fluid.follow_pace(dir);
            self.tracers.note_delay(now, dir, wire);
            self.samples.watched.add(dir as u32);
            if wire.pipe().is_busy(now) {
                self.busy.add(dir as u32);
            }
            let tally = wire.next_tally(now);
            self.post_tally(dir, tally);
        }
        self.settle_flows();
    }

    /// Tells the far end of a direction how its data will arrive.
    pub fn post_tally(&mut self, dir: DirIx, tally: Option<Tally>) {
        if let Some(tally) = tally {
            let (group, _) = self.fleet.group_of(self.scenario.ends(dir).1);
            // Earlier tallies may still be among the group's packets.
            group.file_incoming();
            let (receiver, link) = self.fleet.sender(dir ^ 1);
            receiver.post(Inbound::data(LinkId(link as u16), tally));
        }
    }
}
