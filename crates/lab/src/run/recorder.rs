//! Puts this part's records in order of time, and follows each probe until it ends or leaves for another part.
//!
//! The judge thus hears of a probe once, from the part in which it ended, and not of each hop. It never hears
//! of one that was lost between two parts: that is the transport's loss, and not a daemon's.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;

use neap_judge::Fate;
use neap_judge::terms::STALL;
use neap_scenario::{MILLISECOND, Nanos, SECOND};

use super::copies::Arrived;
use super::crowding::Crowding;
use super::findings::{Batch, Finding, Outcome};
use super::lab::Lab;
use super::packet::Marker;
use super::records::{Record, Seen};
use super::sealed::namer::Namer;
use super::sys::priority;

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
}

pub struct Recorder<'a> {
    lab: &'a Lab,
    zero: Nanos,
    /// By flow, time of sending, and whether it is a copy.
    journeys: HashMap<(u32, Nanos, bool), Journey>,
    arrived: Arrived,
    crowding: Crowding,
    findings: Vec<(Nanos, Finding)>,
    busy_until: Nanos,
}

impl<'a> Recorder<'a> {
    pub fn new(lab: &'a Lab, zero: Nanos) -> Self {
        let crowding = Crowding::new(lab.scenario.dirs());
        let arrived = Arrived::new(lab.scenario.flows.len());
        Self { lab, zero, journeys: HashMap::new(), arrived, crowding, findings: Vec::new(), busy_until: 0 }
    }

    pub fn run(mut self) {
        priority::favoured();
        let Lab { clock, coordinator, .. } = self.lab;
        let mut waiting: Vec<Record> = Vec::new();
        let mut namer = self.lab.follower.is_some().then(Namer::default);
        while !self.lab.finished.load(Relaxed) {
            let now = clock.now();
            if !self.lab.observed.load(Relaxed) {
                self.busy_until = self.busy_until.max(now);
            }
            self.lab.outage_probes.update(clock.time(), &coordinator.hits());
            waiting.extend(self.lab.inbox.take().into_iter().flatten());
            waiting.sort_by_key(|record| record.at);
            let settled = now.saturating_sub(SORTING);
            for record in waiting.drain(..waiting.partition_point(|record| record.at < settled)) {
                match &mut namer {
                    Some(namer) => self.take_sealed(namer, record),
                    None => self.take(record),
                }
            }
            if let Some(namer) = &mut namer {
                namer.advance(settled);
                namer.named.drain(..).for_each(|record| self.take(record));
            }
            self.give_up(settled);
            if !self.journeys.is_empty() {
                self.busy_until = self.busy_until.max(settled);
            }
            coordinator.submit(Batch {
                findings: std::mem::take(&mut self.findings),
                complete_until: self.time(settled),
                busy_until: self.time(self.busy_until),
            });
            clock.sleep_until(now + PERIOD);
        }
    }

    fn time(&self, at: Nanos) -> Nanos {
        at.saturating_sub(self.zero)
    }

    fn find(&mut self, at: Nanos, finding: Finding) {
        self.findings.push((self.time(at), finding));
    }

    fn give_up(&mut self, settled: Nanos) {
        let overdue = self.journeys.extract_if(|_, journey| journey.last_seen + TIMEOUT < settled);
        let mut overdue: Vec<Journey> = overdue.map(|(_, journey)| journey).collect();
        overdue.sort_by_key(|journey| journey.marker.sent);
        for Journey { marker, last_seen } in overdue {
            let node = self.lab.paths.backwards(marker.path).next();
            let place = self.dest(marker).zip(node);
            let crowded = place
                .is_some_and(|(dest, node)| self.crowding.explains((marker.flow, dest), node, last_seen));
            self.conclude(settled, marker, last_seen, if crowded { Fate::Crowded } else { Fate::Lost }, None);
        }
    }

    fn dest(&self, marker: Marker) -> Option<usize> {
        self.lab.scenario.flows.get(marker.flow as usize).map(|flow| flow.to)
    }

    /// A loop counts at once, as the packet may never get a name. If it does, the judge counts it again.
    fn take_sealed(&mut self, namer: &mut Namer, record: Record) {
        let Lab { scenario, paths, .. } = self.lab;
        if let Seen::Hop { marker: Marker { flow, path, .. }, .. } = record.seen
            && paths.has_just_circled(path)
        {
            self.find(record.at, Finding::Circled { flow, nodes: paths.nodes(path) });
        }
        namer.take(record, |dir, flow| scenario.ends(dir as usize).1 == scenario.flows[flow as usize].to);
    }

    fn take(&mut self, Record { at, seen }: Record) {
        match seen {
            Seen::Sent { marker } => self.follow(marker, at),
            Seen::Landed { marker, arrives } => self.follow(marker, arrives),
            Seen::Hop { marker, dir, arrives } => {
                let (from, to) = self.lab.scenario.ends(dir as usize);
                let reached = self.reappeared(marker, at).unwrap_or(at);
                // A daemon's own queues keep a probe for half as long at most, so only a stall explains such a stay.
                let span = at.saturating_sub(reached);
                if span > STALL {
                    self.find(at, Finding::Stalled { host: Some(from as u32), span });
                }
                if let Some(dest) = self.dest(marker).filter(|_| !marker.copy) {
                    self.crowding.left((marker.flow, dest), from, dir as usize, reached..at);
                }
                if self.lab.division.is_here(to) {
                    self.follow(marker, arrives);
                }
                self.busy_until = self.busy_until.max(arrives);
            }
            Seen::Dropped { marker, fate } => {
                let last_seen = self.reappeared(marker, at).unwrap_or(marker.sent);
                self.conclude(at, marker, last_seen, fate, None);
            }
            Seen::Delivered { marker, .. } if self.arrived.is_duplicate(marker.flow, marker.sent) => {
                self.find(at, Finding::Duplicate { flow: marker.flow });
            }
            Seen::Delivered { marker, arrived, in_hosts } => {
                self.reappeared(marker, at);
                self.conclude(at, marker, arrived, Fate::Delivered, in_hosts);
            }
            Seen::Full { dir } => self.crowding.was_full(dir as usize, at),
            Seen::Found(finding) => self.find(at, *finding),
        }
    }

    fn follow(&mut self, marker: Marker, last_seen: Nanos) {
        self.journeys.insert((marker.flow, marker.sent, marker.copy), Journey { marker, last_seen });
    }

    /// A probe has come out of a node. Returns when it had reached that node, unless it was given up.
    fn reappeared(&mut self, marker: Marker, at: Nanos) -> Option<Nanos> {
        let known = self.journeys.remove(&(marker.flow, marker.sent, marker.copy));
        // A copy is first seen as it comes out of its ingress.
        if known.is_none() && !marker.copy {
            self.find(at, Finding::Straggler { flow: marker.flow, sent: self.time(marker.sent) });
        }
        known.map(|journey| journey.last_seen)
    }

    fn conclude(&mut self, at: Nanos, marker: Marker, last_seen: Nanos, fate: Fate, in_hosts: Option<Nanos>) {
        let Marker { flow, sent, path, detour, copy, regular, bytes } = marker;
        // A user's command can send anything, even something that looks like a probe.
        if sent >= self.zero && (flow as usize) < self.lab.scenario.flows.len() {
            let (sent, last_seen, nodes) =
                (self.time(sent), self.time(last_seen), self.lab.paths.nodes(path));
            self.find(
                at,
                Finding::Probe(Outcome {
                    flow,
                    sent,
                    last_seen,
                    nodes,
                    detour,
                    copy,
                    fate,
                    regular,
                    bytes,
                    in_hosts,
                }),
            );
            self.busy_until = self.busy_until.max(at);
        }
    }
}
