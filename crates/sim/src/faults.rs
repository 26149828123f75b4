//! The scenario's events: what happens to tunnels and to processes.

use neap_core::{Rate, Record, Router};
use neap_judge::Fate;
use neap_scenario::{Action, DirIx, Disk, NodeIx, Pipe};
use rand::RngExt;

use crate::gate::Gate;
use crate::node_id;
use crate::world::World;

impl World<'_, '_> {
    pub fn apply(&mut self, action: Action) {
        let now = self.now;
        match action {
            Action::Cut { dir, one_way } => {
                self.edit_wire(dir, |pipe| pipe.set_cut(now, true));
                if !one_way {
                    self.edit_wire(dir ^ 1, |pipe| pipe.set_cut(now, true));
                }
            }
            Action::Mend { tunnel } => {
                for dir in [2 * tunnel, 2 * tunnel + 1] {
                    self.edit_wire(dir, |pipe| pipe.set_cut(now, false));
                }
            }
            Action::Set { tunnel, params } => {
                for (dir, params) in (2 * tunnel..).zip(params) {
                    self.edit_wire(dir, |pipe| pipe.set_params(now, params));
                }
            }
            Action::Kill { node } => self.end_process(node),
            Action::Stop { node: at } => {
                let node = &mut self.nodes[at];
                if let Some(router) = &mut node.router {
                    router.leave(node.clock.read(now));
                    node.leaving = true;
                    self.run_node(at);
                }
            }
            Action::Start { node: at, disk, clock_offset_s } => {
                // A process that is still leaving makes way for the new one.
                self.end_process(at);
                self.settle_flows();
                self.judge.node_started(at, self.time());
                let node = &self.nodes[at];
                let capacities = match disk {
                    Disk::Kept => node.disk.clone(),
                    Disk::Old => node.disk_at_zero.clone(),
                    Disk::Empty => Vec::new(),
                };
                self.start_process(at, &capacities, clock_offset_s);
            }
            Action::Pause { node } => {
                self.nodes[node].paused = true;
                self.links_changed(node);
            }
            Action::Resume { node } => self.resume(node),
        }
    }

    /// Makes the flows that an event is about to hit send tracers.
    pub fn anticipate(&mut self, action: Action) {
        let dirs = match action {
            Action::Cut { dir, .. } => vec![dir, dir ^ 1],
            Action::Mend { tunnel } | Action::Set { tunnel, .. } => vec![2 * tunnel, 2 * tunnel + 1],
            Action::Kill { node }
            | Action::Stop { node }
            | Action::Start { node, .. }
            | Action::Pause { node }
            | Action::Resume { node } => {
                self.scenario.nodes[node].links.iter().map(|link| link.1 ^ 1).collect()
            }
        };
        for &flow in dirs.into_iter().flat_map(|dir| self.fluid.flows_on(dir)) {
            self.tracers.take_interest(self.now, flow);
        }
    }

    pub fn start_process(&mut self, at: NodeIx, capacities: &[Option<Rate>], clock_offset_s: f64) {
        let node = &mut self.nodes[at];
        node.discard_until(self.now);
        node.clock = node.true_clock.offset(clock_offset_s);
        let local = node.clock.read(self.now);

        let name = &self.scenario.nodes[at].name;
        let address = std::net::Ipv6Addr::new(0xfd00, 0x7e, 0, 0, 0, 0, 0, node_id(at).0);
        let record = Record {
            name: name[..name.floor_char_boundary(neap_core::MAX_NAME)].to_owned(),
            prefixes: vec![std::net::IpAddr::from(address).into()],
        };
        let mut router =
            Box::new(Router::with_law(node_id(at), record, self.start_rng.random(), local, self.law));
        if let Some(prepare) = self.prepare {
            prepare(&mut router);
        }
        for (index, (link, counts)) in node.links.iter_mut().zip(&mut node.counts).enumerate() {
            let id = router.add_link(local, capacities.get(index).copied().flatten());
            assert_eq!(id.index(), index, "links are numbered from zero");
            link.heard_life = 0;
            counts.sent = Default::default();
            counts.received.reset();
        }
        node.router = Some(router);
        node.life += 1;
        node.gate = Some(Gate::new(local, node.links.len()));
        self.fluid.forget_counts(at);
        self.fluid.node_changed(self.scenario, at);
        self.run_node(at);
    }

    pub fn end_process(&mut self, at: NodeIx) {
        let node = &mut self.nodes[at];
        let capacities = node.learned_capacities(self.now);
        let Some(router) = node.router.take() else { return };
        self.totals.add(router.counters());
        (node.disk, node.table_version, node.paused, node.leaving) = (capacities, None, false, false);
        for slot in std::mem::take(&mut node.held_tracers) {
            self.end_tracer(slot, Fate::Lost);
        }
        for dest in 0..self.nodes.len() {
            self.tables.set_route(at, dest, None);
        }
        self.links_changed(at);
    }

    fn resume(&mut self, at: NodeIx) {
        let node = &mut self.nodes[at];
        node.paused = false;
        node.links.iter_mut().for_each(|link| link.waiting = 0);
        // The worst order: the forwarding threads empty their sockets before the router notices the pause.
        for slot in std::mem::take(&mut node.held_tracers) {
            self.move_tracer(slot);
        }
        self.links_changed(at);
        self.run_node(at);
    }

    fn edit_wire(&mut self, dir: DirIx, edit: impl FnOnce(&mut Pipe)) {
        let last = self.wires[dir].break_ramp(self.now);
        self.post_data(dir, last);
        self.wires[dir].edit(self.now, edit);
        self.fluid.wire_changed(self.now, dir, &self.wires[dir]);
    }
}
