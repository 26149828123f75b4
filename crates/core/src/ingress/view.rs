//! What the ingress may see and do of the rest of a router. It knows no link: tunnels reach it only as reports.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use crate::link::Allowances;
use crate::mailbox::Mailbox;
use crate::readings::{Readings, Running};
use crate::vector::Vector;
use crate::wire::{Body, Era};
use crate::{Ended, Flow, LinkId, Meter, NodeId, PathId, Rule, RuleId, Sender, Span, Time};

pub(crate) struct View<'a> {
    pub now: Time,
    pub vector: &'a mut Vector,
    pub meter: &'a dyn Meter,
    pub readings: &'a Readings,
    pub mailbox: &'a mut Mailbox,
    pub allowances: &'a mut Allowances,
    /// The host has lately dropped data unread, or come near to it.
    pub runs_late: bool,
    /// The virtual clock's era, and for how long it has not jumped.
    pub clock: Option<(Era, Span)>,
}

impl View<'_> {
    pub fn me(&self) -> NodeId {
        self.vector.me()
    }

    /// A rule that the caller has withdrawn allows nothing.
    pub fn rule(&self, id: RuleId) -> &Rule {
        static NOTHING: LazyLock<Rule> =
            LazyLock::new(|| Rule { nodes: Some(Arc::default()), ..Rule::default() });
        self.vector.table.rule(id).unwrap_or_else(|| &NOTHING)
    }

    /// Whether the flows of the two rules have the same shortest paths.
    pub fn shares_graph(&self, a: RuleId, b: RuleId) -> bool {
        a == b || self.rule(a).follows_vector() && self.rule(b).follows_vector()
    }

    pub fn notify(&mut self, to: NodeId, body: Body) {
        self.mailbox.notify(self.me(), to, body);
    }

    pub fn want_fresh_flows(&self) {
        self.readings.lock().want_fresh_flows(self.now);
    }

    pub fn running(&self) -> Running {
        self.readings.lock().running(self.now, self.meter)
    }

    pub fn all_ended(&self) -> Arc<[Ended]> {
        self.readings.lock().ended(self.now, self.meter)
    }

    pub fn senders(&self, link: LinkId) -> Arc<[Sender]> {
        self.readings.lock().senders(self.now, self.meter, link)
    }

    pub fn bursty_senders(&self, link: LinkId) -> Arc<[Sender]> {
        self.readings.lock().bursty_senders(self.now, self.meter, link)
    }

    /// The destinations of our running flows, and then of those that have ended lately.
    pub fn destinations(&self) -> Vec<NodeId> {
        let (running, ended) = (self.running().flows, self.all_ended());
        let running = running.chunk_by(|a, b| a.dest == b.dest).map(|flows| flows[0].dest);
        running.chain(ended.iter().map(|it| it.dest)).collect()
    }

    pub fn ended_to(&self, dest: NodeId) -> Vec<Ended> {
        let all = self.all_ended();
        all[all.partition_point(|it| it.dest < dest)..all.partition_point(|it| it.dest <= dest)].to_vec()
    }

    /// Our running flows to `dest`, the heaviest first, each with the path that its next packet will take. Those
    /// whose rule has no path are left out.
    pub fn flows(&self, dest: NodeId) -> Vec<Flow> {
        let all = self.running().flows;
        let own =
            all[all.partition_point(|flow| flow.dest < dest)..].iter().take_while(|flow| flow.dest == dest);
        own.filter_map(|&flow| self.on_next_path(flow)).collect()
    }

    /// The same for those that are between two of their bursts.
    pub fn paused_flows(&self, dest: NodeId) -> Vec<Flow> {
        let running = BTreeSet::from_iter(self.flows(dest).iter().map(|flow| flow.id));
        let paused = self.ended_to(dest).into_iter().filter_map(|ended| ended.paused);
        paused.filter(|flow| !running.contains(&flow.id)).filter_map(|flow| self.on_next_path(flow)).collect()
    }

    /// The running flows to `dest`, and then the paused ones.
    pub fn living_flows(&self, dest: NodeId) -> Vec<Flow> {
        [self.flows(dest), self.paused_flows(dest)].concat()
    }

    fn on_next_path(&self, flow: Flow) -> Option<Flow> {
        let steering = self.vector.table.steering(flow.dest, flow.rule);
        let path = steering.detours().map_or(PathId::VECTOR, |detours| detours.path_of(flow.id, flow.path).0);
        steering.sends().then_some(Flow { path, ..flow })
    }
}
