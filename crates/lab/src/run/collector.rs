//! In the first part: puts the findings of all parts in order of time, and tells the judge.

use std::collections::HashSet;

use neap_judge::{Causes, Fate, Judge, Packet, Sample, TunnelSample};
use neap_scenario::{FlowKind, MILLISECOND, Nanos, NodeIx, TunnelIx};

use super::copies::Twins;
use super::findings::{Finding, Logged, Outcome};
use super::lab::Lab;
use super::openings::Openings;
use super::outage_probes::HitTracker;
use super::snapshots::Snapshots;
use super::sys::priority;
use super::tallies::Carried;

/// A probe that takes longer than this beyond its time to reach another part has made the run invalid anyway.
const LONGEST_CROSSING: Nanos = 200 * MILLISECOND;

pub struct Collector<'a> {
    lab: &'a Lab,
    pub judge: Judge<'a>,
    pub carried: Carried,
    pub causes: Causes<'a>,
    tracker: HitTracker<'a>,
    /// Probes under way that have already been counted as lost. Only their paths still matter.
    stragglers: HashSet<(u32, Nanos)>,
    twins: Twins,
    snapshots: Snapshots,
    openings: Openings,
}

impl<'a> Collector<'a> {
    pub fn new(lab: &'a Lab, judge: Judge<'a>) -> Self {
        Self {
            lab,
            judge,
            causes: Causes::new(&lab.scenario, lab.probing.packet_bytes.into()),
            carried: Carried::default(),
            tracker: HitTracker::new(&lab.scenario, &lab.probing, lab.outage_probes.budget),
            stragglers: HashSet::new(),
            twins: Twins::default(),
            snapshots: Snapshots::default(),
            openings: Openings::default(),
        }
    }

    /// Returns when the scenario is over and the fate of every probe is known.
    pub fn run(mut self) -> Self {
        priority::favoured();
        let coordinator = self.lab.coordinator;
        let mut waiting = Vec::new();
        let mut complete_until = vec![0; coordinator.parts()];
        let mut busy_until = self.lab.scenario.duration;
        loop {
            for (part, batch) in coordinator.findings() {
                waiting.extend(batch.findings);
                complete_until[part] = batch.complete_until;
                busy_until = busy_until.max(batch.busy_until);
            }
            let complete = complete_until.iter().copied().min().unwrap_or(0);
            waiting.sort_by_key(|finding| finding.0);
            for (time, finding) in waiting.drain(..waiting.partition_point(|finding| finding.0 < complete)) {
                self.take(time, finding);
            }
            let is_over = complete > busy_until + LONGEST_CROSSING;
            for lost in self.twins.give_up(if is_over { Nanos::MAX } else { complete }) {
                self.probe(lost, None);
            }
            if let Some(hits) = self.tracker.news(self.lab.clock.time()) {
                self.carried.longest_fast_gap =
                    self.carried.longest_fast_gap.max(self.lab.outage_probes.longest_gap(&hits));
                coordinator.publish(hits);
            }
            *self.lab.progress.lock().unwrap() = self.carried;
            if is_over {
                return self;
            }
        }
    }

    fn tunnel_found(&mut self, time: Nanos, tunnel: TunnelIx, is_open: bool) {
        self.judge.tunnel_found(time, tunnel, is_open);
        self.causes.tunnel_found(time, tunnel, is_open);
    }

    fn take(&mut self, time: Nanos, finding: Finding) {
        for tunnel in self.openings.take_closed(&self.lab.scenario, time) {
            self.tunnel_found(time, tunnel, false);
        }
        match finding {
            Finding::InUse { dir } => {
                if self.openings.note(time, dir as usize) {
                    self.tunnel_found(time, dir as usize / 2, true);
                }
            }
            Finding::Probe(outcome) => self.journey(outcome),
            Finding::Duplicate { flow } => self.judge.duplicate(flow as usize, time),
            Finding::ProtectedBytes([own, copies]) => {
                self.judge.repair_sent(own as f64 * 8.0, copies as f64 * 8.0)
            }
            Finding::Straggler { flow, sent } => _ = self.stragglers.insert((flow, sent)),
            Finding::Circled { flow, nodes } => self.judge.check_revisit(flow as usize, time, &nodes),
            Finding::Relayed { dir } => self.judge.relayed(dir as usize, time),
            Finding::Control { dir, arrives } => self.judge.control_packet(dir as usize, time, arrives),
            Finding::ControlBytes(bytes) => self.judge.control_bytes(time, bytes),
            Finding::Load { dir, span, bytes, queue_delay } => self.judge.tunnel_sample(TunnelSample {
                dir: dir as usize,
                at: time.saturating_sub(span),
                span,
                offered_bits: bytes as f64 * 8.0,
                queue_delay,
            }),
            Finding::BulkBytes { flow, bytes } => {
                self.carried.bulk_bytes += bytes;
                self.judge.bulk_delivered(flow as usize, time, bytes as f64 * 8.0);
            }
            Finding::Started { node } => self.judge.node_started(node as NodeIx, time),
            Finding::Stalled { host, span } => {
                self.judge.stalled(host.map(|host| host as NodeIx), time.saturating_sub(span)..time)
            }
            Finding::Tables(share, took) => {
                self.snapshots.add(time, took, self.lab.scenario.nodes.len(), share)
            }
        }
    }

    fn journey(&mut self, outcome: Outcome) {
        let Outcome { flow: id, sent, last_seen, ref nodes, detour, copy, fate, .. } = outcome;
        let (flow, is_delivered) = (id as usize, fate == Fate::Delivered);
        if copy {
            self.judge.check_revisit(flow, last_seen, nodes);
        } else if self.stragglers.remove(&(id, sent)) {
            return self.judge.packet(Packet { flow, sent, last_seen, nodes, detour, fate: Fate::Congested });
        } else if is_delivered || !self.lab.scenario.flows[flow].protect {
            return self.probe(outcome, None);
        }
        if copy == is_delivered
            && let Some((original, copy)) = self.twins.add(outcome)
        {
            self.probe(original, Some(copy));
        }
    }

    /// Takes a probe's own journey, and that of its copy if only that was delivered.
    fn probe(&mut self, outcome: Outcome, copy: Option<Outcome>) {
        let Outcome { flow, sent, last_seen, ref nodes, detour, fate, .. } = outcome;
        let flow = flow as usize;
        let packet = Packet { flow, sent, last_seen, nodes, detour, fate };
        if let Some(copy) = copy {
            self.judge.repaired(packet, copy.last_seen);
            return self.sample(copy);
        }
        self.judge.packet(packet);
        match fate {
            Fate::Delivered => self.tracker.delivered(flow, nodes.clone()),
            Fate::Lost => self.tracker.lost(flow, self.lab.clock.time()),
            Fate::Random | Fate::Congested | Fate::Crowded | Fate::Repaired => {}
        }
        self.sample(outcome);
    }

    /// Tells the judge what the client got.
    fn sample(&mut self, outcome: Outcome) {
        let Outcome { flow, sent, last_seen, nodes, fate, regular, bytes, in_hosts, .. } = outcome;
        let flow = flow as usize;
        let about = &self.lab.scenario.flows[flow];
        if !regular || about.kind == FlowKind::Bulk {
            self.carried.extra_probes += 1;
            // Real TCP gives no samples, so the probes beside it stand for its delay.
            if regular {
                let delay = (fate == Fate::Delivered).then(|| last_seen.saturating_sub(sent));
                let span = self.lab.probing[flow].gap;
                self.judge.sample(Sample {
                    flow,
                    at: sent,
                    span,
                    sent_bits: 0.0,
                    delivered_bits: 0.0,
                    delay,
                });
            }
            return;
        }
        let delivered = fate == Fate::Delivered;
        let probes = self.lab.probing[flow];
        self.carried.count(probes.bytes, delivered);
        let sent_bits = f64::from(probes.bytes) * 8.0;
        // A probe that shrank to pay for extra ones stands for a whole one, which takes longer to send.
        let (scenario, missing) = (&self.lab.scenario, probes.bytes.saturating_sub(bytes));
        let dirs = scenario.dirs_along(if missing > 0 { &nodes } else { &[] });
        let spared: f64 =
            dirs.map(|dir| scenario.tunnels[dir / 2].params[dir % 2].sending_ns(missing.into())).sum();
        let sample = Sample {
            flow,
            at: sent,
            span: probes.gap,
            sent_bits,
            delivered_bits: if delivered { sent_bits } else { 0.0 },
            delay: delivered.then(|| last_seen.saturating_sub(sent) + spared as Nanos),
        };
        self.judge.sample(sample);
        if let Some(in_hosts) = in_hosts {
            self.causes.add(&sample, &nodes, in_hosts);
        }
        if !delivered && fate != Fate::Random {
            self.judge.dropped(&sample);
        }
    }

    /// Takes all that the daemons have logged, each one's in order, and only then has their tables checked.
    pub fn replay(&mut self, logs: &[(Nanos, Logged)]) {
        for (time, logged) in logs.iter().rev() {
            if let Logged::Route { node, dest, before, .. } = *logged {
                self.snapshots.undo(*time, node.into(), dest.into(), before);
            }
        }
        for (time, tables) in std::mem::take(&mut self.snapshots).into_tables() {
            self.judge.check_tables(time, |node, dest| tables[node].get(dest).copied().flatten());
        }
        logs.iter().for_each(|(time, logged)| self.logged(*time, logged));
    }

    fn logged(&mut self, time: Nanos, logged: &Logged) {
        match *logged {
            Logged::Route { node, dest, next, moved_traffic, .. } => {
                self.judge.next_hop_changed(time, node.into(), dest.into(), next, moved_traffic)
            }
            Logged::Detour { node, dest, ref paths } => {
                let [left, taken] =
                    paths.each_ref().map(|paths| paths.iter().map(Vec::as_slice).collect::<Vec<_>>());
                self.judge.paths_changed(time, node.into(), dest.into(), &left, &taken, true)
            }
            Logged::Initial { node, dest, next } => {
                self.judge.initial_next_hop(node.into(), dest.into(), next)
            }
            Logged::Down { dir } => self.judge.link_down(dir as usize, time),
            Logged::Drained { node, dir, drained } => {
                self.judge.drained(time, node.into(), dir.map(|dir| dir as usize), drained)
            }
            Logged::GuardDrops(packets) => self.judge.guard_drops(packets),
        }
    }
}
