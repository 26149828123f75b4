//! Flows as fluid rates along the paths that the forwarding tables give them.
//!
//! A flow's path is found again only when something on it changes, and its rates only when a tunnel on it
//! passes a different share. A change takes effect along the whole path at once.

mod copies;
mod flow;
mod load;
mod repair;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use neap_core::{
    FlowId, LinkId, NodeId, PathId, PathLabel, PathTest, Priority, RuleId, Steering, Table, Verdict,
};
use neap_scenario::{DirIx, FlowIx, FlowKind, Nanos, NodeIx, Params, Scenario};
use rand::{Rng, RngExt};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use self::copies::Repairs;
use self::flow::Hop;
pub use self::flow::{Flow, Role};
use self::load::{Load, Sum};
use crate::counts::{Ramp, Stream};
use crate::meters::{FlowLabel, Meters};
use crate::queue::Queue;
use crate::rules::rule_id;
use crate::tables::Tables;
use crate::wire::{Shares, Wire};
use crate::work_list::WorkList;
use crate::{MAX_HOPS, PACKET_BYTES, node_id};

/// A tunnel's flows follow its shares when the part that it loses has moved by this much of itself.
const SHARE_TOLERANCE: f64 = 0.002;

#[derive(Clone)]
pub struct Fluid<'a> {
    /// The scenario's flows, and after them the copies of those that are protected.
    pub flows: Vec<Flow>,
    repairs: Repairs,
    loads: Vec<Load>,
    meters: &'a Meters,
    /// For each node, the running flows that start there, by destination.
    sourced: Vec<BTreeSet<(u32, u32)>>,
    /// For each node and destination, the flows that have a hop there.
    passing: FxHashMap<(u32, u32), SmallVec<[u32; 4]>>,
    pub daemons: Vec<Daemon>,
    /// The flows in whose likeness their ingress tests a path.
    tested: BTreeSet<u32>,
    /// The flows whose packets their ingress holds until their rule has a path, and whether one has just joined them.
    held: BTreeSet<u32>,
    pub has_newly_held: bool,
    /// Flows whose path may have changed.
    pub to_route: WorkList,
    to_rate: WorkList,
    /// Flows whose delay may have changed.
    pub to_time: WorkList,
    /// Directions whose load or state has changed.
    pub changed_dirs: WorkList,
}

/// What flows meet inside one node, apart from its paces.
#[derive(Clone, Copy, Default)]
pub struct Daemon {
    /// How long a packet waits on average for a throttle, and at present for the node's host.
    pub throttle_wait: Nanos,
    pub host_wait: Nanos,
    /// The share of the packets that the host has no time for.
    pub dropped: f64,
    /// The flows that start here.
    own: Sum,
}

impl Daemon {
    pub fn own_pps(&self) -> f64 {
        self.own.stream().pps
    }
}

/// An ingress adds paths to a destination, or moves running flows. Paths are waypoints, and the vector's has none.
pub struct PathChange<'t> {
    pub dest: NodeIx,
    pub left: BTreeSet<&'t [LinkId]>,
    pub taken: BTreeSet<&'t [LinkId]>,
}

impl<'a> Fluid<'a> {
    /// A copy that writes to a [`Meters::fork`].
    pub fn fork(&self, meters: &'a Meters) -> Self {
        Self { meters, ..self.clone() }
    }

    pub fn new(scenario: &Scenario, meters: &'a Meters, rng: &mut impl Rng) -> Self {
        // Multiplying by an odd number scatters the ids, and keeps them apart.
        let scatter = rng.random::<u32>() | 1;
        let mut flows = Vec::new();
        for (index, flow) in scenario.flows.iter().enumerate() {
            let bytes = flow.tunnel_bytes(PACKET_BYTES);
            flows.push(Flow {
                role: Role::Plain,
                bytes,
                inflation: flow.inflation(),
                port: flow.port,
                id: FlowId((index as u32).wrapping_mul(scatter)),
                source: flow.from as u32,
                path_id: None,
                metered: (PathId::VECTOR, 0),
                dest: flow.to as u32,
                tcp: flow.kind == FlowKind::Bulk,
                priority: match flow.priority {
                    neap_scenario::Priority::High => Priority::High,
                    neap_scenario::Priority::Normal => Priority::Normal,
                    neap_scenario::Priority::Low => Priority::Low,
                },
                rule: rule_id(scenario, flow.rule),
                running: false,
                is_held: false,
                lit: false,
                last_delay: None,
                hops: Vec::new(),
                sent: Ramp::default(),
                delivered: Ramp::default(),
            });
        }
        let repairs = Repairs::new(scenario, &mut flows);
        let idle = || Load {
            sums: [Sum::default(); 2],
            params: Params::new(0, 0.0),
            shares: Shares::NONE,
            flows: Vec::new(),
            tcp_flows: 0,
            repair_bps: 0,
            queue: Queue::UNPACED,
            stale: false,
        };
        Self {
            to_route: WorkList::new(flows.len()),
            to_rate: WorkList::new(flows.len()),
            to_time: WorkList::new(flows.len()),
            changed_dirs: WorkList::new(scenario.dirs()),
            flows,
            repairs,
            loads: (0..scenario.dirs()).map(|_| idle()).collect(),
            meters,
            sourced: vec![BTreeSet::new(); scenario.nodes.len()],
            passing: FxHashMap::default(),
            tested: BTreeSet::new(),
            held: BTreeSet::new(),
            has_newly_held: false,
            daemons: vec![Daemon::default(); scenario.nodes.len()],
        }
    }

    pub fn load_bps(&self, dir: DirIx) -> f64 {
        self.loads[dir].bps()
    }

    pub fn repair_bps(&self, dir: DirIx) -> f64 {
        self.loads[dir].repair_bps as f64
    }

    /// What is offered to a direction: the packets that may pass, and those that it refuses.
    pub fn streams(&self, dir: DirIx) -> [Stream; 2] {
        self.loads[dir].sums.map(Sum::stream)
    }

    pub fn refuses(&self, dir: DirIx, flow: FlowIx) -> bool {
        self.loads[dir].params.refuses(self.flows[flow].kind())
    }

    pub fn queue(&self, dir: DirIx) -> &Queue {
        &self.loads[dir].queue
    }

    pub fn set_pace(&mut self, dir: DirIx, bps: f64) {
        (self.loads[dir].queue.pace_bps, self.loads[dir].stale) = (bps, true);
        self.changed_dirs.add(dir as u32);
    }

    /// Shares the direction's pace out anew, if anything has changed.
    pub fn follow_pace(&mut self, dir: DirIx) {
        let load = &mut self.loads[dir];
        if !std::mem::take(&mut load.stale) {
            return;
        }
        let old = &load.queue;
        let mut new = Queue::unfilled(old.pace_bps);
        if load.bps() > old.pace_bps || load.tcp_flows > 0 && old.pace_bps.is_finite() {
            let flows = load.flows.iter().map(|&flow| &self.flows[flow as usize]);
            let flows = flows.map(|flow| flow.offer(flow.bps_on(dir) as f64));
            new = Queue::new(old.pace_bps, flows.collect());
        }
        if new.supersedes(old) {
            self.to_rate.add_all(&load.flows);
        }
        if new != *old {
            load.queue = new;
            self.changed_dirs.add(dir as u32);
        }
    }

    /// How long the flow waits inside daemons: in front of paced tunnels, and for their hosts.
    pub fn wait(&self, flow: FlowIx) -> Nanos {
        let flow @ Flow { hops, dest, .. } = &self.flows[flow];
        let paced = |hop: &Hop| Some(self.queue(hop.dir? as DirIx).wait(flow.offer(hop.bps as f64)));
        let nodes = hops.iter().map(|hop| hop.node).chain([*dest]);
        hops.iter().filter_map(paced).sum::<Nanos>()
            + nodes
                .map(|node| &self.daemons[node as usize])
                .map(|it| it.throttle_wait + it.host_wait)
                .sum::<Nanos>()
    }

    /// How far its packets' waits lie either side of their mean. Those at different hops are independent.
    pub fn spread(&self, flow: FlowIx) -> Nanos {
        let flow = &self.flows[flow];
        let paced = |hop: &Hop| Some(self.queue(hop.dir? as DirIx).spread(flow.offer(hop.bps as f64)));
        flow.hops.iter().filter_map(paced).map(|spread| spread.pow(2)).sum::<Nanos>().isqrt()
    }

    pub fn flows_on(&self, dir: DirIx) -> &[u32] {
        &self.loads[dir].flows
    }

    /// The delay of a direction has changed.
    pub fn retime(&mut self, dir: DirIx) {
        self.to_time.add_all(&self.loads[dir].flows);
    }

    /// The wait inside a node has changed.
    pub fn retime_at(&mut self, scenario: &Scenario, node: NodeIx) {
        self.sourced[node].iter().for_each(|&(_, flow)| self.to_time.add(flow));
        scenario.nodes[node].links.iter().for_each(|&(_, dir)| self.retime(dir ^ 1));
    }

    /// Says whether the share that the node's host drops has changed. Its own flows lose that here, and others on their way in.
    pub fn set_dropped(&mut self, node: NodeIx, share: f64) -> bool {
        let changed = std::mem::replace(&mut self.daemons[node].dropped, share) != share;
        if changed {
            self.sourced[node].iter().for_each(|&(_, flow)| self.to_rate.add(flow));
        }
        changed
    }

    pub fn set_running(&mut self, index: FlowIx, running: bool) {
        let flow = &mut self.flows[index];
        flow.running = running;
        let (sourced, key) = (&mut self.sourced[flow.source as usize], (flow.dest, index as u32));
        _ = if running { sourced.insert(key) } else { sourced.remove(&key) };
    }

    pub fn set_rate(&mut self, now: Nanos, flow: FlowIx, bps: f64) {
        self.flows[flow].sent.set_rate(now, bps);
        self.flows[flow].role.copy().into_iter().for_each(|copy| self.to_rate.add(copy as u32));
        self.to_rate.add(flow as u32);
    }

    /// The node's vector for `dest` now leads over `dir`. Returns whether any traffic moves.
    pub fn route_changed(&mut self, node: NodeIx, dest: NodeIx, dir: Option<u32>) -> bool {
        let mut moved = false;
        for &index in self.passing.get(&(node as u32, dest as u32)).into_iter().flatten() {
            let hop = self.flows[index as usize].hops.iter().find(|hop| hop.node as NodeIx == node);
            if let Some(hop) = hop.filter(|hop| !hop.on_detour && hop.dir != dir) {
                moved |= hop.bps > 0;
                self.to_route.add(index);
            }
        }
        moved
    }

    /// The node's table goes from `old` to `new`. Returns what that changes for the destinations of its running flows.
    pub fn detours_changed<'t>(
        &mut self,
        node: NodeIx,
        old: &'t Table,
        new: &'t Table,
    ) -> Vec<PathChange<'t>> {
        let (mut changes, mut next_dest) = (Vec::new(), 0);
        while let Some(&(dest, _)) = self.sourced[node].range((next_dest, 0)..).next() {
            next_dest = dest + 1;
            let [before, after] = [old, new].map(|table| table.detours(node_id(dest as NodeIx)));
            if before.map(std::ptr::from_ref) == after.map(std::ptr::from_ref) {
                continue;
            }
            let mut change =
                PathChange { dest: dest as NodeIx, left: BTreeSet::new(), taken: BTreeSet::new() };
            for &(_, index) in self.sourced[node].range((dest, 0)..(next_dest, 0)) {
                if self.flows[index as usize].role.is_copy() {
                    continue;
                }
                self.flows[index as usize]
                    .role
                    .copy()
                    .into_iter()
                    .for_each(|copy| self.to_route.add(copy as u32));
                let [from, to] = [old, new].map(|table| self.flows[index as usize].waypoints(table));
                let steering = [old, new].map(|table| self.flows[index as usize].steering(table));
                if steering[1]
                    .detours()
                    .and_then(|it| it.test.as_ref())
                    .is_some_and(|it| it.flow == Some(self.flows[index as usize].id))
                {
                    self.tested.insert(index);
                }
                if from != to || discriminant(&steering[0]) != discriminant(&steering[1]) {
                    self.to_route.add(index);
                }
                if from.1 != to.1 && steering.iter().all(|it| it.sends()) {
                    change.left.insert(from.1);
                    change.taken.insert(to.1);
                }
            }
            // Copies that follow their originals add no path.
            let left = before.and_then(|it| Some(&it.protection.as_ref()?.second.1[..]));
            let taken = after.and_then(|it| Some(&it.protection.as_ref()?.apart()?.1[..]));
            if let Some(taken) = taken.filter(|_| taken != left) {
                change.left.extend(left);
                change.taken.insert(taken);
            }
            // A rule's first path is no change, as its flows had none. The router tells of any that replaces another.
            let is_new_rule = |rule| before.iter().flat_map(|it| &it.ruled).all(|it| it.0 != rule);
            let ruled = after.iter().flat_map(|it| &it.ruled).filter(|it| is_new_rule(it.0));
            let firsts = Vec::from_iter(ruled.filter_map(|it| Some(it.1.as_ref()?.home)));
            let [before, after] = [before, after].map(|detours| detours.map_or(&[][..], |all| &all.paths));
            let added = after.iter().filter(|path| before.iter().all(|known| known.1 != path.1));
            let added = added.filter(|path| !firsts.contains(&path.0));
            change.taken.extend(added.map(|path| &path.1[..]));
            changes.extend((!change.taken.is_empty()).then_some(change));
        }
        changes
    }

    /// The node has started or stopped forwarding, or its ports have changed.
    pub fn node_changed(&mut self, scenario: &Scenario, node: NodeIx) {
        self.sourced[node].iter().for_each(|&(_, flow)| self.to_route.add(flow));
        for &(_, dir) in &scenario.nodes[node].links {
            self.to_route.add_all(&self.loads[dir ^ 1].flows);
        }
    }

    /// The direction has begun or ceased to carry data, or its underlay has changed.
    pub fn wire_changed(&mut self, now: Nanos, dir: DirIx, wire: &Wire) {
        let load = &mut self.loads[dir];
        self.to_route.add_all(&load.flows);
        load.shares = wire.shares(now);
        let old = std::mem::replace(&mut load.params, *wire.pipe().params());
        if (old.max_bytes, old.blocked_port) != (load.params.max_bytes, load.params.blocked_port) {
            load.sums = [Sum::default(); 2];
            for flow in load.flows.clone().into_iter().map(|flow| &self.flows[flow as usize]) {
                load.sum_for(flow.kind()).replace(0, flow.bps_on(dir), flow.bytes);
            }
        }
        self.changed_dirs.add(dir as u32);
    }

    /// Thins the direction's flows anew if its queue now treats them differently.
    pub fn follow_shares(&mut self, dir: DirIx, new: Shares) {
        let load = &mut self.loads[dir];
        let differs = |old: f64, new: f64| (old - new).abs() > SHARE_TOLERANCE * (1.0 - old.max(new));
        if differs(load.shares.kept, new.kept) || differs(load.shares.onward, new.onward) {
            load.shares = new;
            self.to_rate.add_all(&load.flows);
        }
    }

    /// The path on which a new flow starts, if its route has detours.
    fn path_with_room(&self, index: FlowIx, scenario: &Scenario, table: &Table) -> Option<PathId> {
        let Flow { source, dest, .. } = self.flows[index];
        let load = |path| -> f64 {
            let others = self.sourced[source as usize].range((dest, 0)..=(dest, u32::MAX));
            let others = others.filter(|it| !self.flows[it.1 as usize].role.is_copy());
            let others = others.map(|it| (&self.flows[it.1 as usize], &scenario.flows[it.1 as usize]));
            let on_path = others.filter(|(flow, _)| flow.path_id == Some(path));
            on_path.map(|(flow, spec)| if flow.tcp { flow.sent.bps } else { spec.rate_bps } * flow.inflation / 8.0).sum()
        };
        let detours = self.flows[index].steering(table).detours()?;
        Some(detours.place(self.flows[index].priority, self.flows[index].kinds(), load))
    }

    /// Follows the tables from the flow's source. Returns whether its path changed.
    pub fn route(&mut self, now: Nanos, index: FlowIx, scenario: &Scenario, tables: &Tables) -> bool {
        self.prepare_repair(index, tables);
        let Flow { source, dest, running, .. } = self.flows[index];
        let kind = self.flows[index].kind();
        let (mut at, mut length, mut changed, mut lit) = (source as NodeIx, 0, false, false);
        if self.flows[index].path_id.is_none() {
            self.flows[index].path_id =
                tables.table(at).and_then(|table| self.path_with_room(index, scenario, table));
        }
        let steering = tables.table(at).map(|table| self.flows[index].steering(table));
        self.flows[index].is_held = steering.is_some_and(|it| !it.sends());
        if running && steering == Some(Steering::Pending) {
            self.has_newly_held |= self.held.insert(index as u32);
        } else {
            self.held.remove(&(index as u32));
        }
        let chosen = tables.table(at).map(|table| self.waypoints(index, table));
        self.flows[index].path_id =
            chosen.map(|chosen| chosen.0).filter(|_| steering.is_some_and(Steering::sends));
        let mut waypoints = chosen.map_or(&[][..], |chosen| chosen.1);
        while let Some(table) = tables.forwarding(at).filter(|_| running) {
            let trail = self.flows[index].hops[..length].iter().map(|hop| node_id(hop.node as NodeIx));
            let (dest, waypoint) = (node_id(dest as NodeIx), waypoints.first().copied());
            let verdict =
                match self.flows[index].role.is_copy() && table.strays(dest, waypoint, trail.clone()) {
                    true => Verdict::NoRoute,
                    false => self.flows[index].forward(table, waypoint, trail),
                };
            let on_detour = matches!(verdict, Verdict::Send { on_detour: true, .. });
            waypoints = if on_detour { &waypoints[1..] } else { &[] };
            let next = match verdict {
                Verdict::Deliver => {
                    lit = true;
                    break;
                }
                Verdict::Send { link, .. } if length < MAX_HOPS => {
                    Some(scenario.nodes[at].links[link.index()])
                }
                _ => None,
            };
            let dir = next.map(|(_, dir)| dir as u32);
            if self.flows[index].hops.get(length).is_none_or(|hop| hop.dir != dir) {
                self.truncate(now, index, length);
                self.extend(index, at as u32, dir);
                changed = true;
            }
            self.flows[index].hops[length].on_detour = on_detour;
            length += 1;
            match next {
                Some((far, dir)) if self.loads[dir].shares_for(kind).kept > 0.0 => at = far,
                _ => break,
            }
        }
        changed |= self.flows[index].hops.len() != length || self.flows[index].lit != lit;
        self.truncate(now, index, length);
        self.flows[index].lit = lit;
        self.to_rate.add(index as u32);
        changed
    }

    /// The destinations and rules for which each ingress holds packets.
    pub fn wanted_paths(&self) -> BTreeMap<NodeIx, BTreeSet<(NodeId, RuleId)>> {
        let mut wanted = BTreeMap::<_, BTreeSet<_>>::new();
        for flow in self.held.iter().map(|&index| &self.flows[index as usize]) {
            wanted.entry(flow.source as NodeIx).or_default().insert((flow.ends().1, flow.rule));
        }
        wanted
    }

    /// Brings the rate on every hop up to date.
    pub fn rate_flows(&mut self, now: Nanos) {
        while let Some(index) = self.to_rate.pop() {
            self.follow_original(now, index);
            self.meter_flow(now, index);
            self.to_time.add(index as u32);
            let Flow { sent: Ramp { bps: sent_bps, .. }, inflation, lit, source, .. } = self.flows[index];
            let kind = self.flows[index].kind();
            let read = 1.0 - self.daemons[source as usize].dropped;
            let (mut onward_bps, mut kept) = (read * sent_bps * inflation, read * f64::from(lit));
            let mut kept_now = kept;
            for hop in 0..self.flows[index].hops.len() {
                let Some(dir) = self.flows[index].hops[hop].dir else { break };
                self.set_hop_rate(now, index, hop, onward_bps.round() as u64);
                let load = &self.loads[dir as usize];
                let (passing, shares) =
                    (load.queue.passing(self.flows[index].offer(onward_bps)), load.shares_for(kind));
                onward_bps *= passing * shares.onward;
                kept *= passing * shares.kept;
                kept_now *= passing * shares.kept_now;
            }
            match self.flows[index].role {
                Role::Plain => self.flows[index].delivered.set_rate(now, sent_bps * kept),
                Role::Original { copy } => {
                    self.expected(copy as FlowIx).set_rate(now, sent_bps * kept);
                    self.note_arriving(now, index, kept_now);
                }
                Role::Copy { .. } => {
                    self.note_arriving(now, index, kept_now);
                    continue;
                }
            }
            let flow = &self.flows[index];
            let (stream, pps) = (flow.stream(flow.metered.0.label()), flow.metered_pps());
            self.meters.write().streams.set_flow(now, (index, flow.id), stream, [read * pps, kept * pps]);
        }
    }

    /// Counts the packets that test paths. They are too few to add to any load.
    pub fn follow_tests(&mut self, now: Nanos, scenario: &Scenario, tables: &Tables) {
        let mut rates = Vec::new();
        for index in std::mem::take(&mut self.tested) {
            let flow = &self.flows[index as usize];
            let test =
                tables.table(flow.source as NodeIx).and_then(|it| flow.steering(it).detours()?.test.as_ref());
            let test = test.filter(|test| test.flow == Some(flow.id));
            let pps = flow.metered_pps().min(1.0 / PathTest::EVERY.as_secs());
            let both = test.map(|test| [pps, pps * self.share_arriving(flow, &test.links, scenario, tables)]);
            self.tested.extend(test.map(|_| index));
            rates.push((flow.stream(PathLabel::TEST), both));
        }
        // A route's new test takes the place of the one that has ended.
        rates.sort_by_key(|(_, both)| both.is_some());
        for (stream, both) in rates {
            self.meters.write().streams.set_test(now, stream, both.unwrap_or_default());
        }
    }

    /// Follows a new flow's first packet with a test, if its route tests a path with flows of its kind.
    pub fn test_by_first_packet(&self, now: Nanos, index: FlowIx, scenario: &Scenario, tables: &Tables) {
        let flow = &self.flows[index];
        let test =
            tables.table(flow.source as NodeIx).and_then(|it| flow.steering(it).detours()?.test.as_ref());
        if let Some(test) = test.filter(|test| flow.kinds().any(|kind| test.or_any.contains(&kind))) {
            let share = self.share_arriving(flow, &test.links, scenario, tables);
            self.meters.write().streams.add_test(now, flow.stream(PathLabel::TEST), share);
        }
    }

    /// The share of packets like the flow's that would arrive by these waypoints.
    fn share_arriving(
        &self,
        flow: &Flow,
        mut waypoints: &[LinkId],
        scenario: &Scenario,
        tables: &Tables,
    ) -> f64 {
        let (mut at, mut trail, mut share) = (flow.source as NodeIx, Vec::new(), 1.0);
        while let Some(table) = tables.forwarding(at).filter(|_| trail.len() <= MAX_HOPS) {
            match table.forward(flow.ends().1, waypoints.first().copied(), trail.iter().copied()) {
                Verdict::Deliver => return share,
                Verdict::Send { link, on_detour: true, .. } => {
                    let (far, dir) = scenario.nodes[at].links[link.index()];
                    trail.push(node_id(std::mem::replace(&mut at, far)));
                    share *= self.loads[dir].shares_for(flow.kind()).kept;
                    waypoints = &waypoints[1..];
                }
                _ => break,
            }
        }
        0.0
    }

    /// Tells the ingress's meter of the flow's rate and path. It sees nothing while it does not forward.
    fn meter_flow(&mut self, now: Nanos, index: FlowIx) {
        let flow = &mut self.flows[index];
        let bps = if flow.hops.is_empty() || flow.is_held {
            0
        } else {
            (flow.sent.bps * flow.inflation).round() as u64
        };
        let new = (flow.path_id.unwrap_or(PathId::VECTOR), bps);
        let old = std::mem::replace(&mut flow.metered, new);
        self.daemons[flow.source as usize].own.replace(old.1, bps, flow.bytes);
        if old != new && !flow.role.is_copy() {
            let key = (flow.ends().1, flow.id);
            let label = FlowLabel {
                path: new.0,
                elastic: flow.tcp,
                priority: flow.priority,
                largest: flow.bytes as u16,
                protected: flow.role != Role::Plain,
                rule: flow.rule,
                services: flow.services(),
            };
            self.meters.write().flows.change(
                now,
                flow.source as usize,
                key,
                label,
                flow.change([old.1, bps]),
            );
        }
    }

    fn set_hop_rate(&mut self, now: Nanos, flow: FlowIx, hop: usize, bps: u64) {
        let (kind, change) =
            (self.flows[flow].kind(), self.flows[flow].change([self.flows[flow].hops[hop].bps, bps]));
        let ((ingress, dest), Flow { hops, bytes, priority, role, .. }) =
            (self.flows[flow].ends(), &mut self.flows[flow]);
        let hop = &mut hops[hop];
        if let Some(dir) = hop.dir.filter(|_| hop.bps != bps) {
            let load = &mut self.loads[dir as usize];
            load.sum_for(kind).replace(hop.bps, bps, *bytes);
            if role.is_copy() {
                load.repair_bps = load.repair_bps - hop.bps + bps;
            }
            self.meters.write().senders.change(
                now,
                dir as usize,
                (ingress, dest, *priority, role.is_copy()),
                (),
                change,
            );
            (hop.bps, load.stale) = (bps, true);
            self.changed_dirs.add(dir);
        }
    }

    fn truncate(&mut self, now: Nanos, flow: FlowIx, length: usize) {
        for hop in length..self.flows[flow].hops.len() {
            self.set_hop_rate(now, flow, hop, 0);
            let Hop { node, dir, .. } = self.flows[flow].hops[hop];
            self.passing
                .entry((node, self.flows[flow].dest))
                .or_default()
                .retain(|other| *other != flow as u32);
            if let Some(dir) = dir {
                let Load { flows, tcp_flows, .. } = &mut self.loads[dir as usize];
                *tcp_flows -= u32::from(self.flows[flow].tcp);
                let place = flows.iter().position(|&other| other as FlowIx == flow);
                flows.swap_remove(place.expect("a hop is listed on its direction"));
            }
        }
        self.flows[flow].hops.truncate(length);
    }

    fn extend(&mut self, index: FlowIx, node: u32, dir: Option<u32>) {
        let flow = index as u32;
        self.passing.entry((node, self.flows[index].dest)).or_default().push(flow);
        if let Some(dir) = dir {
            self.loads[dir as usize].flows.push(flow);
            self.loads[dir as usize].tcp_flows += u32::from(self.flows[index].tcp);
        }
        self.flows[index].hops.push(Hop { node, dir, on_detour: false, bps: 0 });
    }
}
