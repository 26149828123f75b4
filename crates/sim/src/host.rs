//! What the daemon does around its router: hand over packets, run it, publish its table, send what it says.

use neap_core::{Arrival, DownReason, Event, LinkId, announced, can_wait};
use neap_scenario::{DirIx, Nanos, NodeIx};

use crate::agenda::Task;
use crate::counts::Readings;
use crate::node::{Arriving, Control, Inbound};
use crate::wire::HEADER_BYTES;
use crate::world::World;
use crate::{node_id, node_ix};

/// How long a sleeping process takes to wake. Packets that arrive meanwhile are handled in one batch.
pub const WAKE_LATENCY: Nanos = 50_000;

impl World<'_, '_> {
    /// One turn of a running node's loop.
    pub fn run_node(&mut self, at: NodeIx) {
        self.receive_and_advance(at);
        self.publish(at);
        self.transmit(at);
        // Sending may end an epoch, as a goodbye does.
        self.publish(at);

        let node = &mut self.nodes[at];
        let Some(router) = &node.router else { return };
        if node.leaving && router.has_left() {
            self.end_process(at);
        } else {
            let due = node.clock.when(router.deadline()).max(self.now + WAKE_LATENCY);
            if std::mem::replace(&mut node.timer, due) != due {
                self.agenda.add(due, Task::Timer(at as u32));
            }
        }
        self.settle_flows();
    }

    fn receive_and_advance(&mut self, at: NodeIx) {
        let node = &mut self.nodes[at];
        let local = node.clock.read(self.now);
        node.last_run = self.now;
        self.totals.wakes += 1;
        while let Some((arrived, link, control)) = node.next_control(self.now) {
            node.links[link.index()].heard_life = control.sender_life;
            if let Some(gate) = &mut node.gate
                && control.receiver_life == node.life
                && announced(&control.bytes).end_of_table
            {
                gate.table_arrived(link.index());
            }
            let data = node.counts[link.index()].received.behind(control.data_ahead);
            if let Some(router) = &mut node.router {
                router.receive(local, link, Arrival { at: node.clock.read(arrived), data }, &control.bytes);
            }
        }
        let Some(router) = &mut node.router else { return };
        router.advance(local, &Readings { now: self.now, node: at, links: &node.counts, fluid: &self.fluid });
        node.gate
            .take_if(|gate| gate.may_open(local, |link| router.table().port(LinkId(link as u16)).is_some()));
    }

    fn transmit(&mut self, at: NodeIx) {
        let (now, time, local) = (self.now, self.time(), self.nodes[at].clock.read(self.now));
        loop {
            let node = &mut self.nodes[at];
            let Some(router) = &mut node.router else { return };
            let readings = Readings { now, node: at, links: &node.counts, fluid: &self.fluid };
            let Some(link) = router.poll_transmit(local, &readings, &mut self.datagram) else { return };
            if node.gate.is_some() && announced(&self.datagram).routes.iter().any(|&dest| dest != node_id(at))
            {
                self.judge.announced_early(at, time);
            }
            let (link, life) = (node.links[link.index()], node.life);
            let (dir, size) = (link.dir as DirIx, self.datagram.len() + HEADER_BYTES);
            self.totals.control_packets += 1;
            self.control_bytes += size as u64;
            let Some((arrives, data_ahead)) = self.wires[dir].send(now, size, &mut self.wire_rng) else {
                continue;
            };

            let far = &mut self.nodes[link.far_node as usize];
            if life > 1 || far.life > 1 {
                self.judge.control_packet(dir, time, arrives - self.zero);
            }
            let bytes = self.datagram[..].into();
            let control = Control { bytes, data_ahead, sender_life: life, receiver_life: link.heard_life };
            far.post(
                now,
                Inbound { at: arrives, link: LinkId(link.far_link), what: Arriving::Control(control) },
            );
            if !can_wait(&self.datagram) {
                self.agenda.add(arrives + WAKE_LATENCY, Task::Packet(link.far_node));
            }
            if self.wires[dir].pipe().params().loss > 0.0 {
                // The packet has settled how much data was lost ahead of it.
                self.post_ramp(dir);
            }
        }
    }

    /// Takes the router's events, and shows its table to the flows and the judge.
    fn publish(&mut self, at: NodeIx) {
        let time = self.time();
        let node = &mut self.nodes[at];
        let Some(router) = &mut node.router else { return };
        let mut dests = std::mem::take(&mut self.changed_dests);
        let mut links_changed = false;
        while let Some(event) = router.poll_event() {
            match event {
                Event::Route { dest, .. } => dests.push(node_ix(dest)),
                Event::LinkDown { link, reason: DownReason::Silent | DownReason::Unacknowledged, .. } => {
                    self.judge.link_down(node.links[link.index()].dir as DirIx, time);
                }
                Event::DuplicateId => self.totals.duplicate_id_alarms += 1,
                _ => {}
            }
            if let Some(trace) = &mut self.trace {
                trace.event(
                    self.scenario,
                    self.started.then_some(time),
                    at,
                    router,
                    node.clock.read(self.now),
                    event,
                );
            }
        }
        if node.table_version.replace(router.table_version()) != Some(router.table_version()) {
            let table = router.table();
            links_changed = table.transit() != self.tables.transit(at)
                || node.links.iter().zip(0..).any(|(link, id)| link.port != table.port(LinkId(id)));
        }
        dests.retain(|&dest| self.copy_route(at, dest));
        if links_changed {
            self.links_changed(at);
        }
        for dest in dests.drain(..) {
            self.look_for_loop(at, dest);
        }
        self.changed_dests = dests;
    }

    /// Returns whether the node's route differs from the one last seen.
    fn copy_route(&mut self, at: NodeIx, dest: NodeIx) -> bool {
        let node = &self.nodes[at];
        let hops = node.table().and_then(|table| table.next_hops(node_id(dest)));
        let changed = self.tables.set_route(at, dest, hops);
        if changed && self.started {
            let moved =
                self.fluid.route_changed(at, dest, |bucket| Some(node.links[hops?.link(bucket).index()].dir));
            self.judge.route_change(self.time(), at, dest, moved);
        }
        changed
    }

    /// The node's ports or transit have changed, or it has died, paused or resumed.
    pub fn links_changed(&mut self, at: NodeIx) {
        let transit = self.nodes[at].table().is_some_and(|table| table.transit());
        let opened = self.tables.set_transit(at, transit) && transit;
        let mut admitted = Vec::new();
        for index in 0..self.nodes[at].links.len() {
            let node = &mut self.nodes[at];
            let id = LinkId(index as u16);
            let port = node.table().and_then(|table| table.port(id));
            node.links[index].port = port;
            node.counts[index].received.set_counting(self.now, port.is_some());
            let link = node.links[index];
            for (sender, id) in [(at, id), (link.far_node as NodeIx, LinkId(link.far_link))] {
                if self.check_admission(sender, id) {
                    admitted.push((sender, id));
                }
            }
        }
        self.fluid.node_changed(self.scenario, at);

        // A hop that has just begun to count may close a loop for any destination. Every node on a loop relays.
        let dests = 0..self.nodes.len();
        if opened {
            return dests.for_each(|dest| self.look_for_loop(at, dest));
        }
        for (sender, link) in admitted {
            if transit && self.tables.transit(sender) {
                for dest in dests.clone() {
                    let hops = self.nodes[sender].table().and_then(|table| table.next_hops(node_id(dest)));
                    if hops.is_some_and(|hops| hops.uses(link)) {
                        self.look_for_loop(sender, dest);
                    }
                }
            }
        }
    }

    /// Works out whether the far end of a link takes the sender's data. Returns whether it has begun to admit it.
    fn check_admission(&mut self, sender: NodeIx, id: LinkId) -> bool {
        let link = self.nodes[sender].links[id.index()];
        let (dir, far) = (link.dir as DirIx, &self.nodes[link.far_node as usize]);
        let ends = link.port.zip(far.table());
        let admitted = ends.is_some_and(|(port, table)| table.admits(LinkId(link.far_link), port.outbound));
        if self.wires[dir].set_taken(self.now, admitted && !far.paused) {
            self.fluid.wire_changed(self.now, dir, &self.wires[dir]);
        }
        self.tables.set_admitted(dir, admitted) && admitted
    }

    fn look_for_loop(&mut self, at: NodeIx, dest: NodeIx) {
        self.judge.look_for_loop(self.time(), at, dest, |node| self.tables.next_hops(node, dest, |_| true));
    }
}
