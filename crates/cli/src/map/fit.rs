//! Whether the traffic that a drain would move fits on the rest of the fleet.
//!
//! Each demand is taken off its present path, and put back as ingresses would put it: on the shortest path that has
//! room, whole flows at a time, and the rest on the next. The largest flows go first.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use neap_api::control::errand::Suspect;
use neap_api::map::{FleetMap, NodeState, Tunnel};

use super::export::LEAST_BULK_MBIT;

/// Traffic that has nowhere else to go is granted this share of a tunnel's capacity.
pub(super) const FILL: f64 = 0.96;
/// Bulk that fills a tunnel takes whatever it is given, so it needs only this share of its present rate.
const BULK_NEEDS: f64 = 0.5;
/// A tunnel can be on a demand's present path if it carries this share of it. The two were not read at one moment.
const CARRIES: f64 = 0.7;
/// A tunnel has taken traffic once its load is so many times what it was.
pub(super) const TAKEN: f64 = 1.05;
/// Less than this is rounding.
const NOTHING_MBIT: f64 = 1e-6;
/// No tunnel is tested for gaining less than this, which its hellos exceed. The reports on a protected flow are such a trickle.
const TRICKLE_MBIT: f64 = 0.004;
/// What a path pays for each Mbit/s that it cannot carry, in milliseconds: more than any delay.
const SHORTAGE_MS: f64 = 1e6;

/// Paths that differ by less than this, in milliseconds, are equally likely to be used.
pub(super) const NOISE_MS: f64 = 1.0;

/// What is to be drained. Tunnels are given by their places in the map's list.
pub enum Drain {
    Node(u16),
    Tunnels(BTreeSet<usize>),
}

impl Drain {
    pub(super) const NOTHING: Self = Self::Tunnels(BTreeSet::new());

    pub(super) fn is_node(&self, node: u16) -> bool {
        matches!(*self, Self::Node(it) if it == node)
    }

    /// The ways across what is drained: where each begins and ends, and its delay in milliseconds.
    pub(super) fn crossings(&self, map: &FleetMap) -> Vec<(u16, u16, f64)> {
        let crossing = |it: &Tunnel| Some((it.from_id, it.to_id?, delay_ms(it)));
        match self {
            &Self::Node(node) => vec![(node, node, 0.0)],
            Self::Tunnels(tunnels) => tunnels.iter().filter_map(|&it| crossing(&map.tunnels[it])).collect(),
        }
    }
}

/// The tunnels that traffic may use while a drain is in force, by their places in the map's list.
struct Open {
    sound: Vec<bool>,
    relayed: Vec<bool>,
}

impl Open {
    fn new(map: &FleetMap, drain: &Drain) -> Self {
        let relays = map
            .nodes
            .iter()
            .filter(|it| !it.drained && !it.never_transit && it.state != NodeState::Unreachable);
        let relays: BTreeSet<_> = relays.map(|it| it.id).filter(|&id| !drain.is_node(id)).collect();
        let is_sound = |(index, it): (usize, &Tunnel)| {
            !it.drained
                && !it.lossy
                && !it.shunned
                && !matches!(drain, Drain::Tunnels(drained) if drained.contains(&index))
        };
        Self {
            sound: map.tunnels.iter().enumerate().map(is_sound).collect(),
            relayed: map.tunnels.iter().map(|it| relays.contains(&it.from_id)).collect(),
        }
    }

    /// Whether it is open to the traffic that enters at `from`.
    fn has(&self, tunnels: &[Tunnel], tunnel: usize, from: u16) -> bool {
        self.sound[tunnel] && (self.relayed[tunnel] || tunnels[tunnel].from_id == from)
    }
}

/// The delays between nodes while a drain is in force.
pub(super) struct Distances<'a> {
    network: Network<'a>,
    open: Open,
    /// The last sender that was asked about, and its search.
    last: Option<(u16, Search)>,
}

impl<'a> Distances<'a> {
    pub fn new(map: &'a FleetMap, drain: &Drain) -> Self {
        Self { network: Network::new(&map.tunnels, |_| true), open: Open::new(map, drain), last: None }
    }

    /// It is infinite if only a last resort joins the two.
    pub fn ms(&mut self, from: u16, to: u16) -> f64 {
        let Self { network, open, last } = self;
        last.take_if(|it| it.0 != from);
        let toll = |tunnel| open.has(network.tunnels, tunnel, from).then_some(0.0);
        let (_, best) = last.get_or_insert_with(|| (from, network.search(from, None, toll)));
        best.get(usize::from(to)).filter(|it| it.0 < u64::MAX).map_or(f64::INFINITY, |it| it.0 as f64 / 1e3)
    }
}

/// Traffic between two nodes that must leave a tunnel, or else get another node for one end.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub tunnel: Option<usize>,
    pub from: u16,
    pub to: u16,
    /// Its two ends afterwards.
    pub becomes: [u16; 2],
    pub mbit: f64,
}

/// A tunnel that would get more than it is known to have room for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Shortage {
    pub tunnel: usize,
    /// What it would be offered, with the others on its uplink.
    pub load_mbit: f64,
    pub short_mbit: f64,
    /// The capacity at which it would not be short.
    pub needed_mbit: f64,
}

#[derive(Debug, Default)]
pub struct Fit {
    /// The worst first.
    pub shortages: Vec<Shortage>,
    /// The Mbit/s that have no other way, by their two ends.
    pub stranded: BTreeMap<[u16; 2], f64>,
    /// The tunnels that would get clearly more than now, each with the capacity that it needs. The greatest gain is first.
    pub takers: Vec<(usize, f64)>,
}

/// By id, each node's distance in microseconds, and the last tunnel on its way.
type Search = Vec<(u64, Option<usize>)>;

/// A tunnel by itself, or all that share an uplink.
#[derive(Clone, Copy, Default)]
struct Queue {
    load: f64,
    load_before: f64,
    /// The load that is known to fit, and whether any more is hoped to.
    limit: f64,
    hopeful: bool,
    /// The last of its tunnels that took load.
    taker: Option<usize>,
}

struct Network<'a> {
    tunnels: &'a [Tunnel],
    /// The working tunnels by their sender, each with its far end.
    leaving: BTreeMap<u16, Vec<(usize, u16)>>,
    /// By tunnel.
    queue_of: Vec<usize>,
    queues: Vec<Queue>,
    /// The size of the largest id, for tables by node.
    ids: usize,
}

impl<'a> Network<'a> {
    fn new(tunnels: &'a [Tunnel], is_settled: impl Fn(&Tunnel) -> bool) -> Self {
        let (mut leaving, mut uplinks) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        let (mut queue_of, mut queues) = (Vec::new(), vec![Queue::default(); tunnels.len()]);
        for (index, it) in tunnels.iter().enumerate() {
            queue_of.push(
                it.uplink.map_or(index, |uplink| *uplinks.entry((it.from_id, uplink)).or_insert(index)),
            );
            let queue = &mut queues[queue_of[index]];
            queue.load += it.load_mbit.unwrap_or(0.0);
            queue.load_before = queue.load;
            // A tunnel that is already over the mark is not the drain's doing, unless it gets more.
            queue.limit = queue.load.max(FILL * it.capacity_mbit.unwrap_or(0.0));
            queue.hopeful |= !it.measured && !is_settled(it);
            leaving
                .entry(it.from_id)
                .or_default()
                .extend(it.to_id.filter(|_| !it.down).map(|to| (index, to)));
        }
        let ids = tunnels.iter().flat_map(|it| it.to_id.into_iter().chain([it.from_id])).max();
        Self { tunnels, leaving, queue_of, queues, ids: usize::from(ids.unwrap_or(0)) + 1 }
    }

    fn room(&self, tunnel: usize) -> f64 {
        let queue = &self.queues[self.queue_of[tunnel]];
        if queue.hopeful { f64::INFINITY } else { queue.limit - queue.load }
    }

    fn add(&mut self, path: &[usize], mbit: f64) {
        for &tunnel in path {
            let queue = &mut self.queues[self.queue_of[tunnel]];
            queue.load += mbit;
            queue.taker = if mbit > 0.0 { Some(tunnel) } else { queue.taker };
        }
    }

    /// The shortest path over the tunnels that have a `toll`, which adds to their delay.
    fn shortest(&self, from: u16, to: u16, toll: impl Fn(usize) -> Option<f64>) -> Option<Vec<usize>> {
        let best = self.search(from, Some(to), toll);
        let before = |&tunnel: &usize| best[usize::from(self.tunnels[tunnel].from_id)].1;
        let &(_, last) = best.get(usize::from(to)).filter(|it| it.0 < u64::MAX)?;
        Some(std::iter::successors(last, before).collect())
    }

    /// The search ends at `to`, if that is given.
    fn search(&self, from: u16, to: Option<u16>, toll: impl Fn(usize) -> Option<f64>) -> Search {
        let mut best = vec![(u64::MAX, None); self.ids.max(usize::from(from) + 1)];
        best[usize::from(from)].0 = 0;
        let mut open = BinaryHeap::from([Reverse((0, from))]);
        while let Some(Reverse((distance, node))) = open.pop().filter(|it| Some(it.0.1) != to) {
            let is_news = distance == best[usize::from(node)].0;
            for &(tunnel, next) in self.leaving.get(&node).filter(|_| is_news).into_iter().flatten() {
                let Some(toll) = toll(tunnel) else { continue };
                let further =
                    distance.saturating_add(((delay_ms(&self.tunnels[tunnel]) + toll) * 1e3) as u64);
                if further < best[usize::from(next)].0 {
                    best[usize::from(next)] = (further, Some(tunnel));
                    open.push(Reverse((further, next)));
                }
            }
        }
        best
    }

    /// The tunnels that the demand is taken to cross now. No node knows them all.
    fn present_path(&self, demand: &Demand) -> Vec<usize> {
        let carries =
            |tunnel: usize| (self.tunnels[tunnel].load_mbit? >= CARRIES * demand.mbit).then_some(0.0);
        let Some(crossed) = demand.tunnel.map(|it| &self.tunnels[it]) else {
            return self.shortest(demand.from, demand.to, carries).unwrap_or_default();
        };
        let before = self.shortest(demand.from, crossed.from_id, carries);
        let after = crossed.to_id.and_then(|far| self.shortest(far, demand.to, carries));
        before.into_iter().chain(after).flatten().chain(demand.tunnel).collect()
    }
}

/// Whether the traffic between any of these pairs of nodes would get round the `losing` tunnel by what is drained, if
/// that were not.
pub fn would_return(
    map: &FleetMap,
    drain: &Drain,
    losing: &Tunnel,
    mut ends: impl Iterator<Item = [u16; 2]>,
) -> bool {
    let network = Network::new(&map.tunnels, |_| true);
    let crossings = drain.crossings(map);
    let distance = |from, to| {
        let is_open = |it: &Tunnel| {
            !it.drained
                && (it.from_id, it.link) != (losing.from_id, losing.link)
                && (it.from_id == from || !drain.is_node(it.from_id))
        };
        let path = network.shortest(from, to, |tunnel| is_open(&map.tunnels[tunnel]).then_some(0.0));
        path.map_or(f64::INFINITY, |path| path.iter().map(|&it| delay_ms(&map.tunnels[it])).sum())
    };
    ends.any(|[from, to]| {
        let round = (distance(from, to) + NOISE_MS).min(f64::MAX);
        crossings.iter().any(|&(near, far, ms)| distance(from, near) + ms + distance(far, to) <= round)
    })
}

/// Whether traffic between the two nodes keeps off the tunnel, because it lies on a path that was dark for them.
fn is_suspect(map: &FleetMap, [from, to]: [u16; 2], tunnel: usize) -> bool {
    let Tunnel { from_id: sender, link, .. } = map.tunnels[tunnel];
    link.is_some_and(|link| map.suspects.contains(&(from, Suspect { to, sender, link })))
}

fn delay_ms(tunnel: &Tunnel) -> f64 {
    tunnel.out_ms.or(tunnel.delay_ms).unwrap_or(0.0)
}

/// Flows of one size.
struct Lot {
    /// Its ends after the drain.
    ends: [u16; 2],
    mbit: f64,
    each_mbit: f64,
}

/// A tunnel that has not been measured is hoped to have room, unless it `is_settled` that no more can be shown.
pub fn fit(map: &FleetMap, drain: &Drain, demands: &[Demand], is_settled: impl Fn(&Tunnel) -> bool) -> Fit {
    let mut network = Network::new(&map.tunnels, is_settled);
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for group in map.flows.iter().filter(|it| it.rate_mbit > 0.0 && it.count > 0) {
        groups.entry([group.from_id, group.to_id]).or_default().push(group);
    }
    let mut lots = Vec::new();
    for demand in demands {
        let (path, ends) = (network.present_path(demand), demand.becomes);
        network.add(&path, -demand.mbit);
        let Some(groups) = groups.get(&[demand.from, demand.to]) else {
            lots.push(Lot { ends, mbit: demand.mbit, each_mbit: demand.mbit });
            continue;
        };
        let share = demand.mbit / groups.iter().map(|it| it.rate_mbit).sum::<f64>();
        let is_held_back = path.iter().any(|&tunnel| map.tunnels[tunnel].full);
        for group in groups {
            let (mbit, each_mbit) = (group.rate_mbit * share, group.rate_mbit / f64::from(group.count));
            let needs =
                if is_held_back && group.elastic && each_mbit >= LEAST_BULK_MBIT { BULK_NEEDS } else { 1.0 };
            lots.push(Lot { ends, mbit: mbit * needs, each_mbit: each_mbit.min(mbit) * needs });
        }
    }
    lots.sort_by(|a, b| b.each_mbit.total_cmp(&a.each_mbit));

    let open = Open::new(map, drain);
    let mut stranded = BTreeMap::new();
    for Lot { ends: ends @ [from, to], mut mbit, each_mbit } in lots {
        let is_open = |tunnel: usize| open.has(&map.tunnels, tunnel, from) && !is_suspect(map, ends, tunnel);
        while mbit > NOTHING_MBIT {
            let least = each_mbit.min(mbit);
            let fits =
                |tunnel| (is_open(tunnel) && network.room(tunnel) + NOTHING_MBIT >= least).then_some(0.0);
            let Some(path) = network.shortest(from, to, fits) else { break };
            let room = path.iter().map(|&tunnel| network.room(tunnel)).fold(f64::INFINITY, f64::min);
            let taken = ((room / least).floor().max(1.0) * least).min(mbit);
            network.add(&path, taken);
            mbit -= taken;
        }
        if mbit > NOTHING_MBIT {
            let lacks =
                |tunnel| is_open(tunnel).then(|| (mbit - network.room(tunnel)).max(0.0) * SHORTAGE_MS);
            match network.shortest(from, to, lacks) {
                Some(path) => network.add(&path, mbit),
                None => *stranded.entry(ends).or_default() += mbit,
            }
        }
    }
    let shortage = |it: &Queue| {
        let (tunnel, load_mbit) = (it.taker?, it.load);
        // One that is overloaded already is short by that too.
        let capacity = map.tunnels[tunnel].capacity_mbit.filter(|_| map.tunnels[tunnel].measured);
        let short_mbit = load_mbit - capacity.map_or(it.limit, |capacity| it.limit.min(FILL * capacity));
        let shortage = Shortage { tunnel, load_mbit, short_mbit, needed_mbit: load_mbit / FILL };
        (load_mbit - it.limit > NOTHING_MBIT).then_some(shortage)
    };
    let mut shortages: Vec<_> = network.queues.iter().filter_map(shortage).collect();
    shortages.sort_by(|a, b| b.short_mbit.total_cmp(&a.short_mbit));
    let mut takers: Vec<_> =
        network.queues.iter().filter(|it| it.load > TAKEN * it.load_before + TRICKLE_MBIT).collect();
    takers.sort_by(|a, b| (b.load - b.load_before).total_cmp(&(a.load - a.load_before)));
    let takers = takers.into_iter().filter_map(|it| Some((it.taker?, it.load / FILL))).collect();
    Fit { shortages, stranded, takers }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn traffic_would_return_to_the_best_way_round_its_losing_tunnel_and_to_no_other() {
        let tunnel = |(from_id, to, ms): (u16, u16, f64)| Tunnel {
            from_id,
            to_id: Some(to),
            link: Some(to),
            delay_ms: Some(ms),
            ..Tunnel::default()
        };
        let tunnels = [(1, 4, 1.0), (1, 2, 5.0), (2, 4, 5.0), (1, 3, 20.0), (3, 4, 20.0)].map(tunnel);
        let map = FleetMap { tunnels: tunnels.into(), ..FleetMap::default() };
        let returns = |node| would_return(&map, &Drain::Node(node), &map.tunnels[0], [[1, 4]].into_iter());
        assert_eq!([2, 3, 5].map(returns), [true, false, false]);
    }
}
