//! The judge's front: takes each observation to the checks that need it.
#![allow(unused_variables, dead_code)]

use neap_scenario::{DirIx, FlowIx, Nanos, NodeIx, Scenario};

use crate::*;

pub struct Judge<'a> {
    scenario: &'a Scenario,
}

impl<'a> Judge<'a> {
    /// `scenario` must already have the run's scale and duration.
    pub fn new(scenario: &'a Scenario, setup: Setup) -> Self {
        Self { scenario }
    }

    /// How long it took from starting the daemons to time 0. A run that never says so has broken Repair.
    pub fn converged(&mut self, after: Nanos) {}

    /// A packet's journey, once it is over. It feeds `revisits` and `wire_flaps`, and in [`Mode::Run`] the
    /// flows' paths and outages. Loss and delay come from [`Self::sample`], so an extra probe needs only this.
    pub fn packet(&mut self, packet: Packet) {}

    /// In [`Mode::Sim`]: from `at` on, the flow takes this path, the source first, or is dark (`None`).
    /// Call it when the flow starts and whenever that changes, in order of time for each flow.
    pub fn flow_path(&mut self, flow: FlowIx, at: Nanos, path: Option<&[NodeIx]>) {}

    /// A steady flow's loss and delay. Flows whose ends are dead or cut off are left out here.
    pub fn sample(&mut self, sample: Sample) {}

    /// What a bulk flow delivered in the second or less from `at`.
    pub fn bulk_delivered(&mut self, at: Nanos, bits: f64) {}

    pub fn tunnel_sample(&mut self, sample: TunnelSample) {}

    /// Control bytes that any nodes sent at about `at`, IP and UDP headers included.
    pub fn control_bytes(&mut self, at: Nanos, bytes: u64) {}

    /// A daemon was started again. This, [`Self::control_packet`] and [`Self::relayed`] must come in order of
    /// time for each tunnel. The other two matter only on tunnels of a node that was restarted.
    pub fn node_started(&mut self, node: NodeIx, at: Nanos) {}

    /// A control packet that entered `dir` at `sent` and comes out at `arrives`. Call it at either time.
    pub fn control_packet(&mut self, dir: DirIx, sent: Nanos, arrives: Nanos) {}

    /// The sender of `dir` put another node's data packet on it.
    pub fn relayed(&mut self, dir: DirIx, at: Nanos) {}

    /// Whether the sender of `dir` was restarted and has had no control round trip over it by `at`. Anything
    /// that it relays there is early, so callers may skip [`Self::relayed`] while this is false.
    pub fn awaits_round_trip(&self, dir: DirIx, at: Nanos) -> bool {
        false
    }

    /// A restarted node announced a route to another node before it had heard fresh announcements.
    pub fn announced_early(&mut self, node: NodeIx, at: Nanos) {}

    /// `node` changed its next hops for `dest`, which includes gaining and losing the route.
    pub fn route_change(&mut self, at: Nanos, node: NodeIx, dest: NodeIx, moved_traffic: bool) {}

    /// The sender of `dir` declared the tunnel dead.
    pub fn link_down(&mut self, dir: DirIx, at: Nanos) {}

    pub fn guard_drops(&mut self, packets: u64) {}

    /// Looks for a cycle through `node` in the tables for `dest`, where `route` gives any node's next hops for
    /// it. Call it after each change of that node's route.
    pub fn look_for_loop(
        &mut self,
        at: Nanos,
        node: NodeIx,
        dest: NodeIx,
        route: impl FnMut(NodeIx) -> NextHops,
    ) {
    }

    /// When each steady period starts: the times at which to call [`Self::check_tables`].
    pub fn steady_starts(&self) -> Vec<Nanos> {
        Vec::new()
    }

    /// Counts the live, connected pairs that have no working path. `route(node, dest)` reads the tables.
    pub fn check_tables(&mut self, at: Nanos, route: impl FnMut(NodeIx, NodeIx) -> NextHops) {}

    /// The caller may then fill in the report's `invalid`, and its `sim` or `run` section.
    pub fn finish(self) -> Report {
        Report { invalid: vec!["the judge's checks are not implemented".into()], ..Report::default() }
    }
}
