//! Puts the threads' records in order of time, follows each probe to its end, and tells the judge.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;

use neap_judge::{Fate, Judge, Packet, Sample, TunnelSample};
use neap_scenario::{MILLISECOND, Nanos, NodeIx, SECOND};

use super::Lab;
use super::crowding::Crowding;
use super::figures::Carried;
use super::packet::Marker;
use super::records::{Record, Seen};
use super::sys::priority;
use super::watch::Watcher;

const PERIOD: Nanos = 50 * MILLISECOND;
/// Records wait this long for earlier ones from other threads.
const SORTING: Nanos = 400 * MILLISECOND;
/// A probe that stays in one node for this long is lost.
const TIMEOUT: Nanos = 2 * SECOND;

/// A probe under way.
#[derive(Clone, Copy)]
struct Journey {
    marker: Marker,
    last_seen: Nanos,
    span: Nanos,
    /// It was given up as lost, and came out of a paused daemon later. Only its path still matters.
    straggler: bool,
}

pub struct Recorder<'a> {
    lab: &'a Lab,
    judge: Judge<'a>,
    zero: Nanos,
    watcher: Watcher<'a>,
    journeys: HashMap<(u32, Nanos), Journey>,
    crowding: Crowding,
    nodes: Vec<NodeIx>,
    carried: Carried,
}

impl<'a> Recorder<'a> {
    pub fn new(lab: &'a Lab, judge: Judge<'a>, zero: Nanos) -> Self {
        let watcher = Watcher::new(&lab.scenario, &lab.watch);
        Self {
            lab,
            judge,
            zero,
            watcher,
            journeys: HashMap::new(),
            crowding: Crowding::new(lab.scenario.dirs()),
            nodes: Vec::new(),
            carried: Carried::default(),
        }
    }

    /// Returns when the scenario is over and the fate of every probe is known.
    pub fn run(mut self) -> (Judge<'a>, Carried) {
        priority::favoured();
        let clock = &self.lab.clock;
        let mut waiting: Vec<Record> = Vec::new();
        let mut over_at = None;
        loop {
            let now = clock.now();
            if over_at.is_none() && self.lab.observed.load(Relaxed) {
                over_at = Some(now);
            }
            self.watcher.look_ahead(now - self.zero, &self.lab.paths);
            waiting.extend(self.lab.inbox.take().into_iter().flatten());
            waiting.sort_by_key(|record| record.at);
            let settled = now.saturating_sub(SORTING);
            for record in waiting.drain(..waiting.partition_point(|record| record.at < settled)) {
                self.take(record);
            }
            let overdue = self.journeys.extract_if(|_, journey| journey.last_seen + TIMEOUT < settled);
            let mut overdue: Vec<Journey> = overdue.map(|(_, journey)| journey).collect();
            overdue.sort_by_key(|journey| journey.marker.sent);
            for journey in overdue {
                let Journey { marker, last_seen, .. } = journey;
                let node = self.lab.paths.backwards(marker.path).next();
                let crowded = node.is_some_and(|node| self.crowding.explains(marker.flow, node, last_seen));
                self.conclude(journey, if crowded { Fate::Congested } else { Fate::Lost });
            }
            *self.lab.progress.lock().unwrap() = self.carried;
            if over_at.is_some_and(|at| settled > at) && self.journeys.is_empty() {
                return (self.judge, self.carried);
            }
            clock.sleep_until(now + PERIOD);
        }
    }

    fn take(&mut self, Record { at, seen }: Record) {
        let time = at.saturating_sub(self.zero);
        match seen {
            Seen::Sent { marker, span } => {
                let journey = self.journey(marker, at);
                (journey.span, journey.straggler) = (span, false);
            }
            Seen::Hop { marker, dir, arrives } => {
                self.entered(marker, dir, time);
                let journey = self.journey(marker, at);
                let reached = std::mem::replace(&mut journey.last_seen, arrives);
                journey.marker = marker;
                let node = self.lab.scenario.ends(dir as usize).0;
                self.crowding.left(marker.flow, node, dir as usize, reached..at);
            }
            Seen::Dropped { marker, dir, congested } => {
                self.entered(marker, dir, time);
                self.end(marker, None, if congested { Fate::Congested } else { Fate::Lost });
            }
            Seen::Delivered { marker, arrived } => self.end(marker, Some(arrived), Fate::Delivered),
            Seen::Control { dir, arrives } => {
                self.judge.control_packet(dir as usize, time, arrives - self.zero)
            }
            Seen::ControlBytes(bytes) => self.judge.control_bytes(time, bytes),
            Seen::Load { dir, span, bytes, queue_delay, full } => {
                if full {
                    self.crowding.was_full(dir as usize, at);
                }
                self.judge.tunnel_sample(TunnelSample {
                    dir: dir as usize,
                    at: time - span,
                    span,
                    offered_bits: bytes as f64 * 8.0,
                    queue_delay,
                })
            }
            Seen::BulkBytes { flow, bytes } => {
                self.carried.bulk_bytes += bytes;
                self.judge.bulk_delivered(flow as usize, time, bytes as f64 * 8.0);
            }
            Seen::Started { node } => self.judge.node_started(node as NodeIx, time),
            Seen::Tables(tables) => {
                self.judge
                    .check_tables(time, |node, dest| tables[node].get(dest).cloned().unwrap_or_default());
            }
        }
    }

    fn journey(&mut self, marker: Marker, at: Nanos) -> &mut Journey {
        let unknown = Journey { marker, last_seen: at, span: 0, straggler: true };
        self.journeys.entry((marker.flow, marker.sent)).or_insert(unknown)
    }

    fn entered(&mut self, marker: Marker, dir: u32, time: Nanos) {
        let scenario = &self.lab.scenario;
        let sender = scenario.ends(dir as usize).0;
        if scenario.flows.get(marker.flow as usize).is_some_and(|flow| flow.from != sender) {
            self.judge.relayed(dir as usize, time);
        }
    }

    fn end(&mut self, marker: Marker, arrived: Option<Nanos>, fate: Fate) {
        let known = self.journeys.remove(&(marker.flow, marker.sent));
        let known = known.unwrap_or(Journey { marker, last_seen: marker.sent, span: 0, straggler: true });
        self.conclude(Journey { marker, last_seen: arrived.unwrap_or(known.last_seen), ..known }, fate);
    }

    fn conclude(&mut self, Journey { marker, last_seen, span, straggler }: Journey, fate: Fate) {
        let flow = marker.flow as usize;
        // A user's command can send anything, even something that looks like a probe.
        let Some(sent) = marker.sent.checked_sub(self.zero).filter(|_| flow < self.lab.scenario.flows.len())
        else {
            return;
        };
        self.nodes.clear();
        self.nodes.extend(self.lab.paths.backwards(marker.path));
        self.nodes.reverse();
        let fate = if straggler { Fate::Congested } else { fate };
        self.judge.packet(Packet { flow, sent, last_seen: last_seen - self.zero, nodes: &self.nodes, fate });
        if straggler {
            return;
        }

        match fate {
            Fate::Delivered => self.watcher.delivered(flow, marker.path),
            Fate::Lost => self.watcher.lost(flow, self.lab.clock.now() - self.zero),
            Fate::Congested => {}
        }
        if span == 0 {
            self.carried.extra_probes += 1;
            return;
        }
        let delivered = fate == Fate::Delivered;
        self.carried.sent += 1;
        self.carried.delivered += u64::from(delivered);
        let sent_bits = f64::from(marker.bytes) * 8.0;
        self.judge.sample(Sample {
            flow,
            at: sent,
            span,
            sent_bits,
            delivered_bits: if delivered { sent_bits } else { 0.0 },
            delay: delivered.then(|| last_seen - marker.sent),
        });
    }
}
