//! The judge's front: takes each observation to the checks that need it, and assembles the report.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use neap_scenario::{DirIx, FlowIx, FlowKind, Hop, Nanos, NodeIx, SECOND, Scenario, TunnelIx, to_seconds};
use rayon::prelude::*;
use smallvec::SmallVec;

use crate::cover::{Carrier, Cover};
use crate::delivery::{Delivery, parts};
use crate::excuse::Record;
use crate::flaps::Flaps;
use crate::ideal::Ideal;
use crate::load::Loads;
use crate::locality::Locality;
use crate::paths::{Bounds, Path, Search};
use crate::period::Period;
use crate::report::{self, LastMinute, Overall, Series, Severe, SomeFlows};
use crate::restart::Restarts;
use crate::room::{Fullness, Room};
use crate::routes::{Routes, Steered};
use crate::rules::Rules;
use crate::sightings::{Sightings, distinct};
use crate::stalls::Stalls;
use crate::stuck::Drops;
use crate::tables::Unrouted;
use crate::tally::{Tally, flow_name, path_name};
use crate::terms::NOTICING;
use crate::timeline::Timeline;
use crate::track::{REORDERING, Track};
use crate::verdict::{self, Findings};
use crate::*;

/// A fluid that loses less than this share has lost nothing.
const ROUNDING: f64 = 1e-6;

pub struct Judge<'a> {
    scenario: &'a Scenario,
    setup: Setup,
    timeline: Timeline<'a>,
    ideal: Ideal<'a>,
    /// If there are possible tunnels: the best paths with all of them, and the last minute's excess over those.
    over_possible: Option<(Ideal<'a>, Period)>,
    delivery: Delivery,
    loads: Loads,
    bounds: Bounds<'a>,
    fullness: Fullness,
    locality: Locality,
    drops: Drops,
    tracks: Vec<Track>,
    /// Only protected flows have one.
    covers: BTreeMap<FlowIx, Cover>,
    routes: Routes<'a>,
    sightings: Sightings,
    unrouted: Unrouted,
    restarts: Restarts<'a>,
    stalls: Stalls,
    rules: Rules,

    converged: Option<Nanos>,
    packets: u64,
    losses_reported_late: u64,
    guard_drops: u64,
    revisits: Tally,
    duplicates: Tally,
    table_loops: Tally,
    early_transit: Tally,
    false_downs: Tally,
    last_downs: BTreeMap<DirIx, Nanos>,
    control_by_second: Vec<u64>,
    /// The last minute's totals.
    moves: HashSet<(Nanos, NodeIx, NodeIx)>,
    control_bytes: u64,
    bulk_bits: f64,
}

impl<'a> Judge<'a> {
    /// `scenario` must already have the run's scale and duration.
    pub fn new(scenario: &'a Scenario, setup: Setup) -> Self {
        let timeline = Timeline::new(scenario, setup.packet_bytes, setup.delays);
        let bounds = Bounds::new(&timeline);
        let seconds = scenario.duration.div_ceil(SECOND) as usize;
        let protected = (0..scenario.flows.len()).filter(|&flow| scenario.flows[flow].protect);
        Self {
            scenario,
            ideal: Ideal::new(&timeline),
            over_possible: scenario
                .discover
                .map(|_| (Ideal::over_possible(&timeline), Period::new(timeline.last_minute()))),
            delivery: Delivery::new(&timeline, setup.mode),
            loads: Loads::new(&timeline),
            locality: Locality::new(&timeline, &bounds, setup.mode),
            bounds,
            fullness: Fullness::new(&timeline),
            drops: Drops::new(scenario, setup.mode),
            tracks: vec![Track::default(); scenario.flows.len()],
            covers: protected.map(|flow| (flow, Cover::default())).collect(),
            routes: Routes::new(scenario),
            sightings: Sightings::new(scenario),
            unrouted: Unrouted::new(setup.mode),
            restarts: Restarts::new(scenario, setup.mode),
            stalls: Stalls::default(),
            rules: Rules::default(),
            setup,
            timeline,
            converged: None,
            packets: 0,
            losses_reported_late: 0,
            guard_drops: 0,
            revisits: Tally::default(),
            duplicates: Tally::default(),
            table_loops: Tally::default(),
            early_transit: Tally::default(),
            false_downs: Tally::default(),
            last_downs: BTreeMap::new(),
            control_by_second: vec![0; seconds],
            moves: HashSet::new(),
            control_bytes: 0,
            bulk_bits: 0.0,
        }
    }

    /// How long it took from starting the daemons to time 0. A run that never says so has broken Repair.
    pub fn converged(&mut self, after: Nanos) {
        self.converged = Some(after);
    }

    /// A packet's journey, once it is over. It feeds `revisits` and `wire_flaps`, and in [`Mode::Run`] the
    /// flows' paths and outages. Loss and delay come from [`Self::sample`], so an extra probe needs only this.
    /// A lost packet must be reported before any of its flow that was sent 30 s later.
    pub fn packet(&mut self, packet: Packet<impl Copy + Into<Hop>>) {
        self.journey(packet, None);
    }

    /// The same for an `original` that was not delivered, but whose copy was, at the time `arrived`.
    pub fn repaired(&mut self, original: Packet<impl Copy + Into<Hop>>, arrived: Nanos) {
        self.journey(original, Some(arrived));
    }

    fn journey(&mut self, packet: Packet<impl Copy + Into<Hop>>, copy_arrived: Option<Nanos>) {
        let Packet { flow, sent, last_seen, nodes, detour, fate } = packet;
        let packet = Packet { flow, sent, last_seen, nodes: &hops(nodes), detour, fate };
        if let Some(cover) = self.covers.get_mut(&flow).filter(|_| self.setup.mode == Mode::Run) {
            cover.add_packet(
                &self.timeline,
                &packet,
                copy_arrived.or((fate == Fate::Delivered).then_some(last_seen)),
            );
        }
        let packet = Packet { fate: copy_arrived.map_or(fate, |_| Fate::Repaired), ..packet };
        self.packets += 1;
        self.check_revisit(packet.flow, packet.sent, packet.nodes);
        self.sightings.add(self.scenario, &packet, true);
        if self.setup.mode == Mode::Run && !self.tracks[packet.flow].add_packet(&self.timeline, &packet) {
            self.losses_reported_late += 1;
        }
    }

    /// In [`Mode::Run`]: the path of a flow whose packets show none, as probes found it at some time `during`. They
    /// do not show whether it is a detour. It must come in order of time with the flow's packets.
    pub fn traced(&mut self, flow: FlowIx, during: Range<Nanos>, nodes: &[NodeIx]) {
        let (Range { start: sent, end: last_seen }, nodes) = (during, &hops(nodes)[..]);
        let probe = Packet { flow, sent, last_seen, nodes, detour: false, fate: Fate::Delivered };
        self.sightings.add(self.scenario, &probe, false);
        self.tracks[flow].trace(&self.timeline, flow, sent..last_seen + 1, nodes);
    }

    /// The path of a repair packet, or of a packet of which nothing else is known. It feeds only `revisits` and
    /// `rules.trespasses`.
    pub fn check_revisit(&mut self, flow: FlowIx, at: Nanos, hops: &[Hop]) {
        self.rules.check_packet(&self.timeline, flow, at, hops);
        let is_back = |&at: &usize| hops[..at].iter().any(|earlier| earlier.node() == hops[at].node());
        if let Some(again) = (1..hops.len()).find(is_back) {
            self.revisits.add(at, || {
                let nodes: Vec<_> = hops[..=again].iter().map(|hop| hop.node()).collect();
                let path = path_name(self.scenario, &nodes);
                format!("a packet of {} went {path}", flow_name(self.scenario, flow))
            });
        }
    }

    /// In [`Mode::Sim`]: from `at` on, the flow is sent to these nodes, the source first. If it does not arrive, the
    /// far end of any tunnel that swallows it comes last. Call it when the flow starts and whenever that changes, in
    /// order of time for each flow.
    pub fn flow_path(&mut self, flow: FlowIx, at: Nanos, nodes: &[impl Copy + Into<Hop>], arrives: bool) {
        let (scenario, nodes) = (self.scenario, hops(nodes));
        self.rules.check_packet(&self.timeline, flow, at, &nodes);
        self.tracks[flow].set_path(&self.timeline, flow, at, &nodes, arrives);
        self.set_delay(flow, at, Carrier::Originals, arrives.then(|| scenario.dirs_along(&nodes)));
    }

    /// In [`Mode::Sim`]: the path by which the protected flow's copies arrive from `at` on, if any. Call it in order of time.
    pub fn flow_covered(&mut self, flow: FlowIx, at: Nanos, path: Option<impl IntoIterator<Item = DirIx>>) {
        let path = path.map(Path::from_iter);
        self.rules.check_path(&self.timeline, flow, at, path.iter().flat_map(Path::dirs));
        self.tracks[flow].set_covered(at, path.is_some());
        self.set_delay(flow, at, Carrier::Copies, path.as_ref().map(Path::dirs));
    }

    fn set_delay(
        &mut self,
        flow: FlowIx,
        at: Nanos,
        carrier: Carrier,
        path: Option<impl IntoIterator<Item = DirIx>>,
    ) {
        let (timeline, Some(cover)) = (&self.timeline, self.covers.get_mut(&flow)) else { return };
        let delay = |dir| timeline.params(dir, at).empty_delay(timeline.bytes(flow));
        cover.set_delay(at, carrier, path.map(|dirs| dirs.into_iter().map(delay).sum()));
    }

    /// A packet was handed to the far host for a second time.
    pub fn duplicate(&mut self, flow: FlowIx, at: Nanos) {
        self.duplicates
            .add(at, || format!("a packet of {} was delivered twice", flow_name(self.scenario, flow)));
    }

    /// Protected flows sent `own_bits`, and their ingresses added `repair_bits`. Both are sized as on the first tunnel.
    pub fn repair_sent(&mut self, own_bits: f64, repair_bits: f64) {
        self.delivery.protected.own_bits += own_bits;
        self.delivery.protected.repair_bits += repair_bits;
    }

    /// A flow's loss and delay, after any repair. Flows whose ends are dead or cut off are left out here. A flow's samples must come in
    /// order of time, or in [`Mode::Run`] within 5 s of it. Real TCP's delay is that of probes with no bits.
    pub fn sample(&mut self, sample: Sample) {
        self.spread_sample(sample, 0);
    }

    /// The same for fluid whose packets' delays lie evenly within `spread` of their mean. Only percentiles see that.
    pub fn spread_sample(&mut self, sample: Sample, spread: Nanos) {
        let Sample { flow, at, span, sent_bits, delivered_bits, .. } = sample;
        let bulk = self.scenario.flows[flow].kind == FlowKind::Bulk;
        if bulk && self.timeline.last_minute().contains(&at) {
            self.bulk_bits += delivered_bits;
        }
        if at < self.scenario.duration
            && let Some(best) = self.ideal.best(&self.timeline, flow, at)
        {
            self.locality.add(&self.timeline, &sample, self.tracks[flow].paths.latest());
            if !bulk {
                self.delivery.add(&sample, spread, best, &self.scenario.flows[flow]);
                if let Some((ideal, period)) =
                    self.over_possible.as_mut().filter(|it| it.1.during.contains(&at))
                    && let Some(best) = ideal.best(&self.timeline, flow, at)
                {
                    parts(&sample, spread).for_each(|(part, delay)| period.add(&part, delay, best.delay()));
                }
                if self.setup.mode == Mode::Sim
                    && !self.scenario.flows[flow].protect
                    && delivered_bits < sent_bits * (1.0 - ROUNDING)
                {
                    self.drops.add(flow, at, to_seconds(span) * (1.0 - delivered_bits / sent_bits));
                }
            }
        }
    }

    /// In [`Mode::Run`]: the packet of a steady flow's [`Self::sample`] was lost, and not as [`Fate::Random`].
    pub fn dropped(&mut self, sample: &Sample) {
        self.drops.add(sample.flow, sample.at, to_seconds(sample.span));
    }

    /// In [`Mode::Sim`]: the originals in a protected flow's [`Self::sample`] would have lost this `share`, had each tunnel
    /// lost just its mean. The sample itself has the bursts as they came, which would pass for losses to queues.
    pub fn originals_lost(&mut self, sample: &Sample, share: f64) {
        let lost = share.min(1.0 - sample.delivered_bits / sample.sent_bits);
        let &Sample { flow, at, span, .. } = sample;
        let is_steady = self.scenario.flows[flow].kind == FlowKind::Steady;
        if lost > ROUNDING && is_steady && at < self.scenario.duration && self.timeline.connected(flow, at) {
            self.drops.add(flow, at, to_seconds(span) * lost);
        }
    }

    /// What a bulk flow delivered in the second or less from `at`, if its samples do not say.
    pub fn bulk_delivered(&mut self, flow: FlowIx, at: Nanos, bits: f64) {
        self.locality.add_bulk(&self.timeline, flow, at, bits);
        if self.timeline.last_minute().contains(&at) {
            self.bulk_bits += bits;
        }
    }

    pub fn tunnel_sample(&mut self, sample: TunnelSample) {
        if sample.at < self.scenario.duration {
            self.loads.add(&self.timeline, &sample);
            self.fullness.add(&self.timeline, &sample);
            self.rules.add_load(&self.timeline, &sample);
        }
    }

    /// Control bytes that any nodes sent at about `at`, IP and UDP headers included.
    pub fn control_bytes(&mut self, at: Nanos, bytes: u64) {
        if at < self.scenario.duration {
            self.control_by_second[(at / SECOND) as usize] += bytes;
            self.control_bytes += if self.timeline.last_minute().contains(&at) { bytes } else { 0 };
        }
    }

    /// A daemon was started again. This, [`Self::control_packet`] and [`Self::relayed`] must come in order of
    /// time for each tunnel. The other two matter only on tunnels of a node that was restarted.
    pub fn node_started(&mut self, node: NodeIx, at: Nanos) {
        self.restarts.add(node, at, None);
    }

    /// In [`Mode::Sim`]: a daemon is back from a pause, and must hear its neighbours afresh as if it had restarted.
    pub fn node_returned(&mut self, node: NodeIx, at: Nanos) {
        self.restarts.add(node, at, Some(at));
    }

    /// In [`Mode::Sim`]: the sender of `dir`, which has restarted, has heard this from its far end.
    pub fn heard(&mut self, dir: DirIx, at: Nanos, heard: Heard) {
        self.restarts.heard(dir, at, heard);
    }

    /// A control packet that entered `dir` at `sent` and comes out at `arrives`. Call it at either time.
    pub fn control_packet(&mut self, dir: DirIx, sent: Nanos, arrives: Nanos) {
        self.restarts.control_packet(dir, sent, arrives);
    }

    /// The sender of `dir` put another node's data packet on it.
    pub fn relayed(&mut self, dir: DirIx, at: Nanos) {
        let (node, next) = self.scenario.ends(dir);
        self.restarts.open(node, at);
        if let Some(lacking) = self.restarts.lacks(dir, at) {
            let [node, next] = [node, next].map(|node| &self.scenario.nodes[node].name);
            self.early_transit.add(at, || format!("{node} relayed to {next} before {lacking}"));
        }
    }

    /// In [`Mode::Sim`]: a node that has restarted announced a route to another node.
    pub fn offered_transit(&mut self, node: NodeIx, at: Nanos) {
        self.restarts.open(node, at);
    }

    /// Before time 0, `node` gave `dest` this next hop. The last call counts.
    pub fn initial_next_hop(&mut self, node: NodeIx, dest: NodeIx, next: Option<impl Into<Hop>>) {
        self.routes.set_at_zero(node, dest, next.map(Into::into));
    }

    /// `node` changed its next hop for `dest`, which includes gaining and losing the route.
    pub fn next_hop_changed(
        &mut self,
        at: Nanos,
        node: NodeIx,
        dest: NodeIx,
        next: Option<impl Into<Hop>>,
        moved_traffic: bool,
    ) {
        if self.note_change((at, node, dest), moved_traffic) {
            self.routes.set_next_hop(at, node, dest, next.map(Into::into));
        }
    }

    /// `node` added paths for its own flows to `dest`, or moved running ones from the paths `left` to those `taken`.
    ///
    /// A path starts with `node`. Where it ends before `dest`, or skips nodes, the tables lead on. A hop that names no tunnel counts for all
    /// between its two nodes. All that a node does
    /// for one destination at one instant is one change.
    pub fn paths_changed<H: Copy + Into<Hop>>(
        &mut self,
        at: Nanos,
        node: NodeIx,
        dest: NodeIx,
        left: &[&[H]],
        taken: &[&[H]],
        moved_traffic: bool,
    ) {
        if self.note_change((at, node, dest), moved_traffic) {
            let [left, taken] =
                [left, taken].map(|paths| paths.iter().map(|path| hops(path).to_vec()).collect());
            self.routes.add_steered(dest, Steered { at, node, left, taken });
        }
    }

    /// Returns whether it lies before the end.
    fn note_change(&mut self, change: (Nanos, NodeIx, NodeIx), moved_traffic: bool) -> bool {
        if moved_traffic && self.timeline.last_minute().contains(&change.0) {
            self.moves.insert(change);
        }
        change.0 < self.scenario.duration
    }

    /// An operator drained or undrained `node`, or its tunnel `dir`: a change of topology that the scenario does not
    /// list.
    pub fn drained(&mut self, at: Nanos, node: NodeIx, dir: Option<DirIx>, drained: bool) {
        if at < self.scenario.duration {
            self.timeline.add_drain(at, node, dir, drained);
        }
    }

    /// The daemons opened or closed a possible tunnel. From then on it counts in the best paths, or does not, but it excuses
    /// nothing. Calls must come in order of time for each tunnel.
    pub fn tunnel_found(&mut self, at: Nanos, tunnel: TunnelIx, is_open: bool) {
        if at < self.scenario.duration && self.timeline.set_open(at, tunnel, is_open) {
            self.ideal.forget_from(at);
        }
    }

    /// The `host` stood still `during` this time, or the lab's shaper did if there is none. A stall of over 0.2 s is an
    /// event for the severe counts, and a shorter one is ignored. The same stall may be told of many times.
    pub fn stalled(&mut self, host: Option<NodeIx>, during: Range<Nanos>) {
        if during.start < self.scenario.duration {
            self.stalls.add(host, during);
        }
    }

    /// The sender of `dir` declared the tunnel dead, or suspended it. Doing one and then the other counts once.
    pub fn link_down(&mut self, dir: DirIx, at: Nanos) {
        if self.last_downs.get(&dir).is_some_and(|&last| at < last + NOTICING) {
            return;
        }
        self.last_downs.insert(dir, at);
        let round_trip = self.timeline.params(dir, at).delay + self.timeline.params(dir ^ 1, at).delay;
        let since = at.saturating_sub(NOTICING + round_trip);
        let passed_data = |dir| self.timeline.parts_lossy_for_any(dir, since..at).is_empty();
        let worked =
            self.timeline.worked_throughout(dir / 2, since, at) && passed_data(dir) && passed_data(dir ^ 1);
        if at < self.scenario.duration && worked {
            let (node, far) =
                (&self.scenario.nodes[self.scenario.ends(dir).0].name, self.scenario.far_name(dir));
            self.false_downs.add(at, || format!("{node} gave up on its working tunnel to {far}"));
        }
    }

    pub fn guard_drops(&mut self, packets: u64) {
        self.guard_drops += packets;
    }

    /// Looks for a cycle through `node` in the tables for `dest`, where `next_hop` gives any node's for
    /// it. Call it after each change of that node's route.
    pub fn look_for_loop(
        &mut self,
        at: Nanos,
        node: NodeIx,
        dest: NodeIx,
        next_hop: impl Fn(NodeIx) -> Option<NodeIx>,
    ) {
        if let Some(cycle) = tables::cycle(self.scenario.nodes.len(), node, next_hop) {
            let dest = &self.scenario.nodes[dest].name;
            self.table_loops
                .add(at, || format!("the routes to {dest} led {}", path_name(self.scenario, &cycle)));
        }
    }

    /// The times at which to call [`Self::check_tables`].
    pub fn table_checks(&self) -> Vec<Nanos> {
        self.unrouted.times(&self.timeline)
    }

    /// Finds the live, connected pairs that have no working path. `next_hop(node, dest)` reads the tables.
    pub fn check_tables<H: Into<Hop>>(&mut self, at: Nanos, next_hop: impl Fn(NodeIx, NodeIx) -> Option<H>) {
        self.unrouted.check(&self.timeline, at, |node, dest| next_hop(node, dest).map(Into::into));
    }

    /// The caller may then add to the report's `invalid`, and fill in its `sim` or `run` section.
    pub fn finish(mut self) -> Report {
        let (scenario, timeline) = (self.scenario, &self.timeline);
        let (nodes, last_minute) = (scenario.nodes.len() as f64, timeline.last_minute());
        let minute_s = to_seconds(last_minute.end - last_minute.start);
        let sees_tables = self.setup.sees_tables;
        let seen = |count: u64| sees_tables.then_some(count);

        self.tracks.iter_mut().enumerate().for_each(|(flow, track)| track.finish(timeline, flow));
        self.locality.close();
        self.routes.close();
        self.moves.retain(|&(at, node, dest)| self.routes.has_change(at, node, dest));
        self.restarts.count_early(timeline, &self.fullness, &mut self.early_transit);
        let losses = self.delivery.losses();

        let record = Record::new(timeline, &self.bounds, &self.fullness, &self.tracks, &self.stalls);
        let beside_room = |(room, search): &mut (Room, Search), (flow, track): (FlowIx, &Track)| {
            let slow = self.locality.assess(timeline, room, flow, &track.paths);
            let stuck = self.drops.assess(timeline, room, flow, track, |_| true);
            let calm = |during: &Range<Nanos>| record.is_calm_for(search, flow, during);
            let severe = stuck.as_ref().and_then(|_| self.drops.assess(timeline, room, flow, track, calm));
            let overpaid = rules::overpaid(timeline, room, flow, &track.paths);
            (slow, [stuck, severe.map(|(at, example)| (at, example + ", long after any event")), overpaid])
        };
        let room = || (Room::new(timeline, &self.fullness, self.bounds.search()), self.bounds.search());
        let (slow, stuck): (Vec<_>, Vec<_>) =
            self.tracks.par_iter().enumerate().with_min_len(256).map_init(room, beside_room).unzip();
        let slow_flows = self.locality.sum(slow);
        let [mut stuck_flows, mut severely_stuck, mut overpaying] = [(); 3].map(|()| Tally::default());
        for [stuck, severe, overpaid] in stuck {
            overpaying.extend(overpaid);
            stuck_flows.extend(stuck);
            severely_stuck.extend(severe);
        }

        let Flaps { flaps, excused, severe: severe_flaps } = Flaps::in_tables(&record, &self.routes);
        let swings = swings::count(&record, &self.tracks);
        let unrouted = self.unrouted.finish(&record, &self.routes);
        let sightings = self.sightings.finish();
        let wire_flaps = Flaps::on_the_wire(&record, &sightings);
        let repairs = outage::assess(timeline, self.setup.mode, &mut self.tracks, &mut self.covers, &losses);
        let wire_changes = sightings.iter().flat_map(|to_dest| distinct(to_dest)).map(|seen| seen[0].latest);
        let wire_moves = wire_changes.clone().filter(|at| last_minute.contains(at)).count() as u64;
        let mut changes_by_second = vec![0; self.control_by_second.len()];
        let table_changes =
            (0..scenario.nodes.len()).flat_map(|dest| self.routes.changes(dest)).map(|it| it.1);
        for at in table_changes.chain(wire_changes.filter(|&at| !sees_tables && at < scenario.duration)) {
            changes_by_second[(at / SECOND) as usize] += 1;
        }
        let mut never_converged = Tally::default();
        if self.converged.is_none() {
            never_converged.add(0, || "the network had not converged".into());
        }
        let late = (self.losses_reported_late > 0).then(|| {
            format!("{} losses were reported over {} s late", self.losses_reported_late, REORDERING / SECOND)
        });

        let step = timeline.step();
        let steps = (0..timeline.steps() as u64).map(|index| index * step..(index + 1) * step);
        let series = Series {
            step_s: step / SECOND,
            loss: steps.map(|step| losses.share(step).map(|share| share as f32)).collect(),
            excess_p99_ms: self.delivery.p99_series(),
            route_changes: rates(timeline, &changes_by_second, 1.0),
            control_bytes: rates(timeline, &self.control_by_second, nodes),
            tunnels: self.loads.busiest(timeline),
            events_s: timeline.instants.iter().copied().map(to_seconds).collect(),
        };
        let overall = &self.delivery.overall;
        let mut report = Report {
            format: report::FORMAT,
            scenario: scenario.name.clone(),
            mode: self.setup.mode,
            subject: self.setup.subject,
            seed: self.setup.seed,
            scale: scenario.scale,
            duration_s: to_seconds(scenario.duration),
            nodes: scenario.nodes.len(),
            tunnels: scenario.tunnels.iter().filter(|it| !it.is_possible).count(),
            flows: scenario.flows.len(),
            invalid: late.into_iter().collect(),
            promises: Vec::new(),
            packets: self.packets,
            revisits: self.revisits.count,
            duplicates: self.duplicates.count,
            table_loops: seen(self.table_loops.count).filter(|_| self.setup.mode == Mode::Sim),
            guard_drops: seen(self.guard_drops),
            flaps: seen(flaps.count),
            excused_changes: seen(excused),
            wire_flaps: wire_flaps.count,
            slow_flows: slow_flows.too_long.count,
            slow_share: slow_flows.share,
            stuck_flows: stuck_flows.count,
            severe: Some(Severe {
                swings: swings.count,
                flaps: seen(severe_flaps.count),
                dark: repairs.severe.count + unrouted.count,
                slow: slow_flows.severe.count,
                stuck: severely_stuck.count,
            }),
            stalls: self.stalls.count(),
            outage_s: repairs.outages,
            rejoin_s: repairs.rejoins,
            stray_dark_s: repairs.strays,
            unrouted_pairs: seen(unrouted.count),
            early_transit: self.early_transit.count,
            false_downs: seen(self.false_downs.count),
            converged_s: self.converged.map(to_seconds),
            calm_after_s: losses.calm_after_s(timeline.last_change()..scenario.duration),
            lost_gbit: self.delivery.lost_bits.max(0.0) / 1e9,
            peak_control_bytes: self
                .control_by_second
                .iter()
                .max()
                .map_or(0.0, |&bytes| bytes as f64 / nodes),
            overall: (!overall.during.is_empty()).then(|| Overall {
                loss: losses.share(overall.during.clone()).unwrap_or(0.0),
                raw_loss: overall.raw_loss(),
                excess_ms: overall.excess(),
            }),
            last_minute: LastMinute {
                loss: losses.share(last_minute).unwrap_or(0.0),
                excess_ms: self.delivery.last_minute.excess(),
                excess_over_possible_ms: self.over_possible.map(|it| it.1.excess()),
                ideal_p99_ms: placement::ideal_p99_ms(timeline, &self.bounds),
                over_2x: slow_flows.over_2x,
                over_2x_any: slow_flows.over_2x_any,
                moves: (self.moves.len() as u64).max(wire_moves),
                control_bytes: self.control_bytes as f64 / nodes / minute_s,
                bulk_mbit: self.bulk_bits / 1e6 / minute_s,
            },
            protected: self.delivery.protected.report(repairs.protected),
            high: self
                .delivery
                .high
                .as_ref()
                .map(|it| SomeFlows { raw_loss: it.raw_loss(), excess_ms: it.excess() }),
            found: found::report(timeline),
            rules: self.rules.report(timeline, &overpaying),
            false_down_examples: self.false_downs.examples,
            sim: None,
            run: None,
            series,
        };
        let findings = Findings {
            loops: [self.revisits, self.table_loops, self.duplicates],
            flaps: [flaps, wire_flaps, swings, severe_flaps],
            slow_repairs: [never_converged, repairs.too_slow, unrouted, repairs.severe],
            early_transit: self.early_transit,
            slow_flows: [slow_flows.too_long, slow_flows.severe],
            stuck_flows: [stuck_flows, severely_stuck],
            rules: [self.rules.trespasses, overpaying],
            restarts: self.restarts.count,
            judged_for_delay: slow_flows.judged,
            judged_for_loss: stuck::judged(scenario),
        };
        report.promises = verdict::promises(&report, findings);
        report
    }
}

fn hops(path: &[impl Copy + Into<Hop>]) -> SmallVec<[Hop; 16]> {
    path.iter().map(|&hop| hop.into()).collect()
}

/// Counts by second as a series of rates, each divided by `shared_by`.
fn rates(timeline: &Timeline, by_second: &[u64], shared_by: f64) -> Vec<f32> {
    let rate = |(index, step): (usize, &[u64])| {
        let rate = step.iter().sum::<u64>() as f64 / shared_by / to_seconds(timeline.step_len(index));
        (rate * 10.0).round() as f32 / 10.0
    };
    by_second.chunks((timeline.step() / SECOND) as usize).enumerate().map(rate).collect()
}
