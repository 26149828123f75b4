//! What every part of the node is lent while it works. All other state is private to one part.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use jiff::Timestamp;
use neap_api::control::Answer;
use neap_api::control::history::Named;
use neap_config::Config;
use neap_config::policy::Pool;
use neap_core::{DetourView, LinkId, NodeId, Record, Router, Time};
use neap_plane::Plane;
use neap_pool::Roll;

use crate::interface::{ClientId, HostRequest, Output};
use crate::log::Log;
use crate::saved::Update;
use crate::transmit::{ControlPacket, Via};

pub struct Context {
    pub config: Arc<Config>,
    pub router: Router,
    /// The nodes that have a route, as far as the router's events have been taken.
    pub routed: BTreeSet<NodeId>,
    /// There is one if the policy has pools. Only [`Pools`](crate::pools::Pools) changes it.
    pub roll: Option<Roll>,
    pub plane: Arc<Plane>,
    pub started: Time,
    /// The wall clock as of the present turn.
    pub wall: Timestamp,
    pub log: Log,
    pub out: Outputs,
}

impl Context {
    /// Whether the link is in an epoch.
    pub fn is_up(&self, link: LinkId) -> bool {
        self.router.table().port(link).is_some()
    }

    /// Whether the node's record says that it is drained. A daemon drains itself as it begins to stop.
    pub fn is_known_drained(&self, node: NodeId) -> bool {
        self.router.record(node).and_then(|record| record.roles).is_some_and(|roles| roles.drained)
    }

    /// Whether the node's record says that another uses its id.
    pub fn has_duplicate(&self, node: NodeId) -> bool {
        self.router.record(node).and_then(|record| record.roles).is_some_and(|roles| roles.has_duplicate)
    }

    pub fn pool_of(&self, node: NodeId) -> Option<&Pool> {
        self.config.policy.as_ref()?.pool_of(node)
    }

    /// Whether the id is a pool's, and its last holder has left, has been revoked or has been silent for too long.
    pub fn is_vacant(&self, node: NodeId) -> bool {
        self.roll.as_ref().is_some_and(|it| it.has(node) && !it.is_present(node))
    }

    /// The node's record, unless its id is a pool's and the record is not from the holder of that id.
    pub fn trusted_record(&self, node: NodeId) -> Option<&Record> {
        let is_holders = |record: &Record| {
            let seat = self.roll.as_ref().and_then(|it| it.seat(node)).zip(record.seat());
            seat.is_some_and(|(seat, (shown, _))| seat.bytes() == shown && seat.pass.name == record.name)
        };
        self.router.record(node).filter(|it| self.pool_of(node).is_none() || is_holders(it))
    }

    pub fn name(&self, node: NodeId) -> String {
        self.router.record(node).map_or_else(|| format!("node {node}"), |record| record.name.clone())
    }

    pub fn names(&self, nodes: &[NodeId]) -> Vec<String> {
        nodes.iter().map(|&node| self.name(node)).collect()
    }

    pub fn named(&self, node: NodeId) -> Named {
        Named { id: node.0, name: self.name(node) }
    }

    pub fn detour_views(&self, now: Time, dest: NodeId) -> Vec<DetourView> {
        let view = self.router.table().detours(dest).and_then(|_| self.router.route_view(now, dest));
        view.map(|view| view.detours).unwrap_or_default()
    }
}

/// The outputs that the caller has yet to take.
#[derive(Default)]
pub struct Outputs {
    queue: VecDeque<Output>,
    /// A save has been asked for, and has not been reported as tried.
    pub is_saving: bool,
    /// The number of the last one.
    pub last_save: u64,
}

impl Outputs {
    pub fn push(&mut self, output: Output) {
        self.queue.push_back(output);
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn pop(&mut self) -> Option<Output> {
        self.queue.pop_front()
    }

    pub fn transmit(&mut self, via: Via, datagram: impl Into<Vec<u8>>) {
        self.push(Output::Transmit(ControlPacket { datagram: datagram.into(), via }));
    }

    pub fn ask_host(&mut self, request: HostRequest) {
        self.push(Output::Host(request));
    }

    pub fn answer(&mut self, client: ClientId, answer: Answer) {
        self.push(Output::Answer(client, answer));
    }

    pub fn update(&mut self, update: Update) {
        self.push(Output::Update(update));
    }

    pub fn save(&mut self) {
        (self.is_saving, self.last_save) = (true, self.last_save + 1);
        self.push(Output::Save(self.last_save));
    }
}
