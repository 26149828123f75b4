//! One fluid, and the path that it takes.

use neap_core::{
    FlowId, FlowKind, LinkId, NodeId, PathId, PathLabel, Priority, Rule, RuleId, Service, Services, Steering,
    StreamId, Table, Verdict,
};
use neap_scenario::{DirIx, FlowIx, Nanos, NodeIx, PacketKind};

use crate::counts::Ramp;
use crate::meters::Change;
use crate::queue::Offer;
use crate::{node_id, streams};

#[derive(Clone)]
pub struct Flow {
    pub role: Role,
    pub(super) id: FlowId,
    pub(super) source: u32,
    pub(super) dest: u32,
    /// The path that its ingress last gave it, as long as that process lives.
    pub path_id: Option<PathId>,
    /// What the ingress's meter has for it.
    pub(super) metered: (PathId, u64),
    pub(super) tcp: bool,
    pub(super) priority: Priority,
    pub(super) rule: RuleId,
    /// The size of its packets on a tunnel, and how many bits it puts there for each of its own.
    pub bytes: usize,
    pub(super) inflation: f64,
    pub(super) port: Option<u16>,
    pub running: bool,
    /// Its rule has no path, so its ingress sends and counts nothing of it.
    pub(super) is_held: bool,
    /// Whether the path reaches the destination.
    pub lit: bool,
    /// Its delay when it stopped, unless it was dark. A flow that has stopped has no path.
    pub last_delay: Option<Nanos>,
    pub hops: Vec<Hop>,
    pub sent: Ramp,
    pub delivered: Ramp,
}

/// A node that holds the flow's packets and is not their destination.
#[derive(Clone, Copy)]
pub struct Hop {
    pub node: u32,
    /// Where the node sends them, unless it drops them.
    pub dir: Option<u32>,
    /// Whether a waypoint chose `dir`, and not the vector.
    pub on_detour: bool,
    pub bps: u64,
}

impl Flow {
    /// The flow as a paced tunnel's queue sees it, where it has this rate. The flow must have a path.
    pub fn offer(&self, bps: f64) -> Offer {
        Offer {
            ingress: self.hops[0].node,
            bps,
            tcp: self.tcp,
            priority: self.priority,
            repair: self.role.is_copy(),
        }
    }

    pub fn steering<'t>(&self, table: &'t Table) -> Steering<'t> {
        table.steering(self.ends().1, self.rule)
    }

    /// What the node with this table does with one of the flow's packets, which has come by way of the `trail`.
    pub fn forward(
        &self,
        table: &Table,
        waypoint: Option<LinkId>,
        trail: impl Iterator<Item = NodeId> + Clone,
    ) -> Verdict {
        // A daemon reads this from the packet's header. Here all nodes have the same rules.
        let is_bound = table.rule(self.rule).is_some_and(Rule::is_bound);
        let is_held = trail.clone().next().is_none() && !self.steering(table).sends();
        match table.forward(self.ends().1, waypoint, trail) {
            Verdict::Send { on_detour, .. } if is_held || is_bound && !on_detour => Verdict::NoRoute,
            verdict => verdict,
        }
    }

    /// The path that an ingress with this table gives the flow's next packet.
    pub(super) fn waypoints<'t>(&self, table: &'t Table) -> (PathId, &'t [LinkId]) {
        let detours = self.steering(table).detours();
        detours.map_or((PathId::VECTOR, &[]), |detours| {
            detours.path_of(self.id, self.path_id.unwrap_or(detours.newborn(self.priority)))
        })
    }

    pub fn kind(&self) -> PacketKind {
        PacketKind { bytes: self.bytes, port: self.port }
    }

    /// Those of a client with a port of its own, and of the destination's server.
    pub(super) fn services(&self) -> Option<Services> {
        let server = u32::from(self.port?);
        let ports = [self.id.0 | 1 << 31, server].map(Service);
        Some(Services { sockets: [self.id.0 | 3 << 30, (self.dest + 1) << 16 | server].map(Service), ports })
    }

    /// A flow that stands for many is of no kind.
    pub(super) fn kinds(&self) -> impl Iterator<Item = FlowKind> + use<> {
        self.services().map(|it| FlowKind::all_of(self.priority, Some(it))).into_iter().flatten()
    }

    /// What a meter is told when its rate goes from the first to the second.
    pub(super) fn change(&self, bps: [u64; 2]) -> Change {
        Change { bps, packet_bytes: self.port.map(|_| self.bytes) }
    }

    pub(super) fn ends(&self) -> (NodeId, NodeId) {
        (node_id(self.source as NodeIx), node_id(self.dest as NodeIx))
    }

    pub(super) fn stream(&self, path: PathLabel) -> streams::Key {
        (self.ends().0, self.ends().1, StreamId { path, priority: self.priority })
    }

    pub(super) fn metered_pps(&self) -> f64 {
        self.metered.1 as f64 / (8.0 * self.bytes as f64)
    }

    pub(super) fn bps_on(&self, dir: DirIx) -> u64 {
        self.hops.iter().find(|hop| hop.dir == Some(dir as u32)).map_or(0, |hop| hop.bps)
    }

    /// The directions that the flow enters.
    pub fn dirs(&self) -> impl Iterator<Item = DirIx> {
        self.hops.iter().filter_map(|hop| Some(hop.dir? as DirIx))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Plain,
    Original { copy: u32 },
    Copy { of: u32 },
}

impl Role {
    pub fn copy(self) -> Option<FlowIx> {
        if let Self::Original { copy } = self { Some(copy as FlowIx) } else { None }
    }

    pub fn is_copy(self) -> bool {
        matches!(self, Self::Copy { .. })
    }
}
