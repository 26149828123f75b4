//! What happens to tunnels and to processes: the scenario's events, and the changes of restless tunnels.

use neap_core::LinkId;
use neap_scenario::{Action, DirIx, Disk, NodeIx, Pipe};

use super::World;
use crate::node::Slices;
use crate::{handover, node_id};

impl World<'_, '_> {
    /// Lets rates swing, and bursts of loss begin and end.
    pub fn wander(&mut self) {
        let now = self.now;
        for index in 0..self.restless.dirs.len() {
            let dir = self.restless.dirs[index];
            if self.fleet.wire_mut(dir).edit(now, |pipe| pipe.wander(now, &mut self.restless.rng)) {
                self.stir_queue(dir);
            }
        }
    }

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
            Action::Kill { node } => self.kill(node),
            Action::Stop { node: at } => {
                let node = &mut self.fleet[at];
                if let Some(router) = &mut node.router {
                    handover::begin_stop(router, node_id(at), node.clock.read(now));
                    node.leaving = true;
                }
                self.with_node(at, |group, index, env| group.run_node(now, index, env));
            }
            Action::Start { node, disk, clock_offset_s } => self.restart(node, disk, clock_offset_s),
            Action::Pause { node } => self.pause(node),
            Action::Resume { node } => self.resume(node),
            Action::Throttle { node, throttle } => {
                self.fleet[node].slices = Slices(throttle.map(|throttle| (now, throttle)));
                self.tracers.slices[node] = self.fleet[node].slices;
                self.fluid.daemons[node].throttle_wait = throttle.map_or(0, |throttle| throttle.mean_wait());
                self.fluid.retime_at(self.scenario, node);
                self.with_node(node, |group, index, env| group.run_node(now, index, env));
            }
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
            | Action::Throttle { node, .. }
            | Action::Resume { node } => {
                self.scenario.nodes[node].links.iter().map(|link| link.1 ^ 1).collect()
            }
        };
        for &flow in dirs.into_iter().flat_map(|dir| self.fluid.flows_on(dir)) {
            self.tracers.take_interest(self.now, self.fluid.original(flow as usize) as u32);
        }
    }

    fn kill(&mut self, at: NodeIx) {
        let now = self.now;
        self.with_node(at, |group, index, _| group.end_process(now, index));
    }

    fn restart(&mut self, at: NodeIx, disk: Disk, clock_offset_s: f64) {
        // A process that is still leaving makes way for the new one.
        self.kill(at);
        self.judge.node_started(at, self.time());
        for dir in self.scenario.nodes[at].links.iter().flat_map(|&(_, dir)| [dir, dir ^ 1]) {
            let (sender, link) = self.fleet.sender(dir);
            sender.links[link].restarted = true;
        }
        let node = &mut self.fleet[at];
        if disk != Disk::Kept {
            node.disk = if disk == Disk::Old { node.disk_at_zero.clone() } else { Vec::new() };
            node.finding.kept.clear();
        }
        let now = self.now;
        self.with_node(at, |group, index, env| {
            group.start_process(now, index, clock_offset_s, env);
        });
    }

    fn pause(&mut self, at: NodeIx) {
        let node = &mut self.fleet[at];
        let links = (0..node.links.len() as u16).map(LinkId);
        node.ports_before_pause =
            self.tables.table(at).map(|table| links.map(|link| table.port(link)).collect());
        node.paused = true;
        self.tables.set_paused(at, true);
        self.links_changed(at);
    }

    fn resume(&mut self, at: NodeIx) {
        self.fleet[at].paused = false;
        self.fleet[at].empty_sockets();
        self.tables.set_paused(at, false);
        // The worst order: the forwarding threads empty their sockets before the router notices the pause.
        self.release_tracers(at, Self::move_tracer);
        self.links_changed(at);
        let now = self.now;
        self.with_node(at, |group, index, env| group.run_node(now, index, env));
    }

    fn edit_wire(&mut self, dir: DirIx, edit: impl FnOnce(&mut Pipe)) {
        // It may be about to leave its uplink.
        self.stir_queue(dir);
        let wire = self.fleet.wire_mut(dir);
        let last = wire.break_tally(self.now);
        wire.edit(self.now, edit);
        self.fluid.wire_changed(self.now, dir, wire);
        self.tracers.note_delay(self.now, dir, wire);
        self.post_tally(dir, last);
    }
}
