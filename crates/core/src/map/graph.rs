//! The map laid out for searching, from one node's point of view.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use super::metered_tunnels;
use crate::link::{FAILED, LAST_RESORT};
use crate::wire::{Adjacency, MAX_HOPS, Traits};
use crate::{LinkId, Metric, NodeId, Rule};

/// One direction of a tunnel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Tunnel {
    /// The node that sends into it.
    pub owner: NodeId,
    /// The owner's number for it.
    pub link: LinkId,
}

/// One hop of a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Step {
    pub tunnel: Tunnel,
    pub to: NodeId,
    pub cost: Metric,
}

pub(crate) fn length(path: &[Step]) -> Metric {
    path.iter().fold(Metric::ZERO, |sum, step| sum + step.cost)
}

/// Whether `length` is over so many `times` the `shortest`. The last resorts that both have do not count.
pub(crate) fn is_longer(length: Metric, times: f64, shortest: Metric) -> bool {
    f64::from((length - shortest).0) > (times - 1.0) * f64::from(shortest.plain().0)
}

/// The length that a path must be under, to have no more last resorts than a path of this `length` has.
pub(crate) fn last_resort_limit(length: Metric) -> Metric {
    Metric(length.cost().tier.last_resorts * LAST_RESORT.0) + LAST_RESORT
}

/// Nodes are indexed by their ids. Tunnels that have failed are left out.
#[derive(Clone)]
pub(crate) struct Graph {
    me: NodeId,
    /// All tunnels, ordered by the node that they lead to.
    steps: Vec<Step>,
    /// For each node, the index in `steps` of the first tunnel that leads to it.
    starts: Vec<u32>,
    /// The length of the shortest path from `me` to each node.
    distances: Vec<Metric>,
    /// The same once no tunnel is shunned any more. It is empty if none is now.
    unshunned: Vec<Metric>,
    /// For each member of a group that is in the map, all the tunnels that lead to it.
    members: BTreeMap<NodeId, Vec<Step>>,
    /// The tunnels that drop large packets, with the largest that each carries.
    pub holes: BTreeMap<Tunnel, u16>,
    traits: BTreeMap<Tunnel, Traits>,
    /// What `distances` would be if loss cost nothing. Only a node with protected flows works them out.
    lossless: OnceLock<Vec<Metric>>,
    /// The rule that the graph is for. Steps have their usual costs, but distances and searches go by this rule's.
    pub rule: Rule,
    smaller: Smaller,
}

/// The graphs of the rules that have been asked for. Nobody contends for the lock.
#[derive(Default)]
struct Smaller(Mutex<Vec<Arc<Graph>>>);

impl Smaller {
    fn lock(&self) -> MutexGuard<'_, Vec<Arc<Graph>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Clone for Smaller {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.lock().clone()))
    }
}

fn index(node: NodeId) -> usize {
    node.0.into()
}

/// One node's place in a tree of shortest paths.
#[derive(Clone, Copy)]
pub(super) struct Branch {
    /// The length of the shortest path to the node.
    pub length: Metric,
    /// The node before it on that path.
    pub previous: Option<NodeId>,
}

const UNREACHED: Branch = Branch { length: Metric::INFINITE, previous: None };

/// The tree of shortest paths from `start`, indexed by node id.
pub(super) fn dijkstra<I: Iterator<Item = (NodeId, Metric)>>(
    start: NodeId,
    next: impl Fn(NodeId) -> I,
) -> Vec<Branch> {
    let mut tree = vec![UNREACHED; index(start) + 1];
    tree[index(start)].length = Metric::ZERO;
    let mut heap = BinaryHeap::from([Reverse((Metric::ZERO, start))]);
    while let Some(Reverse((distance, node))) = heap.pop() {
        if distance > tree[index(node)].length {
            continue;
        }
        for (to, cost) in next(node) {
            if tree.len() <= index(to) {
                tree.resize(index(to) + 1, UNREACHED);
            }
            if distance + cost < tree[index(to)].length {
                tree[index(to)] = Branch { length: distance + cost, previous: Some(node) };
                heap.push(Reverse((distance + cost, to)));
            }
        }
    }
    tree
}

/// Keeps only the path lengths of a result of [`dijkstra`], for `count` nodes.
fn lengths(tree: Vec<Branch>, count: usize) -> Vec<Metric> {
    tree.into_iter()
        .map(|branch| branch.length)
        .chain(std::iter::repeat(Metric::INFINITE))
        .take(count)
        .collect()
}

impl Graph {
    pub fn new<'a>(me: NodeId, lists: impl Iterator<Item = (NodeId, &'a [Adjacency])>) -> Self {
        Self::with_rule(me, lists, Rule::default())
    }

    fn with_rule<'a>(me: NodeId, lists: impl Iterator<Item = (NodeId, &'a [Adjacency])>, rule: Rule) -> Self {
        let lists: Vec<_> = lists.collect();
        let usable = |list: &'a [Adjacency]| list.iter().filter(|it| it.cost < FAILED);
        let ids = lists.iter().flat_map(|&(node, list)| list.iter().map(|it| it.to).chain([node]));
        let count = index(ids.fold(me, NodeId::max)) + 1;

        let (mut starts, mut from) = (vec![0; count + 1], vec![&[][..]; count]);
        for &(node, list) in &lists {
            from[index(node)] = list;
            usable(list).for_each(|it| starts[index(it.to)] += 1);
        }
        (1..=count).for_each(|at| starts[at] += starts[at - 1]);
        let blank = Step { tunnel: Tunnel { owner: me, link: LinkId(0) }, to: me, cost: Metric::INFINITE };
        let mut steps = vec![blank; starts[count] as usize];
        let mut holes = BTreeMap::new();
        for &(node, list) in &lists {
            for &Adjacency { link, to, cost, fits } in usable(list) {
                let tunnel = Tunnel { owner: node, link };
                holes.extend(fits.map(|fits| (tunnel, fits)));
                starts[index(to)] -= 1;
                steps[starts[index(to)] as usize] = Step { tunnel, to, cost };
            }
        }

        let distances = |cost: fn(Metric) -> Metric| {
            let cost = |plain| rule.weigh(cost(plain));
            lengths(
                dijkstra(me, |node| usable(from[index(node)]).map(move |it| (it.to, cost(it.cost)))),
                count,
            )
        };
        let shuns = steps.iter().any(|it| it.cost.without_shunning() != it.cost);
        let unshunned = if shuns { distances(Metric::without_shunning) } else { Vec::new() };
        Self {
            me,
            steps,
            starts,
            distances: distances(|cost| cost),
            unshunned,
            members: BTreeMap::new(),
            holes,
            traits: BTreeMap::new(),
            lossless: OnceLock::new(),
            rule,
            smaller: Smaller::default(),
        }
    }

    /// The graph of the tunnels that the rule allows, with its price on the metered ones. `None` if that is this graph.
    pub fn under(&self, rule: &Rule) -> Option<Arc<Self>> {
        if rule.follows_vector() {
            return None;
        }
        let mut smaller = self.smaller.lock();
        if let Some(known) = smaller.iter().find(|it| it.rule == *rule) {
            return Some(Arc::clone(known));
        }
        let mut lists = BTreeMap::<_, Vec<_>>::new();
        for &Step { tunnel, to, cost } in self.steps.iter().filter(|&&step| rule.allows_all(&[step])) {
            lists.entry(tunnel.owner).or_default().push(Adjacency {
                link: tunnel.link,
                to,
                cost,
                fits: None,
            });
        }
        let lists = lists.iter().map(|(&owner, list)| (owner, &list[..]));
        let mut graph = Self::with_rule(self.me, lists, rule.clone()).with_traits(self.traits.clone());
        graph.take_members(self);
        smaller.push(graph.into());
        smaller.last().cloned()
    }

    /// Copies what the rule allows of the tunnels to members of groups from the `whole` graph.
    fn take_members(&mut self, whole: &Self) {
        let is_kept =
            |step: &&Step| self.rule.allows_all(&[**step]) && index(step.tunnel.owner) < self.distances.len();
        let kept =
            |(&to, steps): (&NodeId, &Vec<Step>)| (to, steps.iter().filter(is_kept).copied().collect());
        (self.members, self.holes) = (whole.members.iter().map(kept).collect(), whole.holes.clone());
    }

    /// How many metered tunnels the shortest path crosses.
    pub fn metered_on_shortest(&self, dest: NodeId) -> u32 {
        match self.rule.discount() {
            Metric::ZERO => self.distance(dest).metered_tunnels(),
            _ => self
                .shortest(dest, Metric::INFINITE, |step| Some(step.cost))
                .map_or(0, |it| metered_tunnels(&it)),
        }
    }

    /// What the rule takes off the step's cost.
    pub fn discount(&self, step: &Step) -> Metric {
        Some(self.rule.discount()).filter(|&it| it > Metric::ZERO && step.is_metered()).unwrap_or_default()
    }

    pub fn with_traits(self, traits: BTreeMap<Tunnel, Traits>) -> Self {
        Self { traits, ..self }
    }

    pub fn traits(&self, tunnel: Tunnel) -> Traits {
        self.traits.get(&tunnel).copied().unwrap_or_default()
    }

    /// The cost of one of the map's steps, less the price of its loss and the rule's discount.
    pub fn delay(&self, step: &Step) -> Metric {
        step.cost - self.traits(step.tunnel).loss_price - self.discount(step)
    }

    fn lossless(&self) -> &[Metric] {
        if self.traits.is_empty() {
            return &self.distances;
        }
        self.lossless.get_or_init(|| {
            let mut from = vec![Vec::new(); self.distances.len()];
            self.steps.iter().for_each(|it| from[index(it.tunnel.owner)].push((it.to, self.delay(it))));
            lengths(dijkstra(self.me, |node| from[index(node)].iter().copied()), self.distances.len())
        })
    }

    /// The sum of the [delays](Self::delay) on the fastest path.
    pub fn least_delay(&self, dest: NodeId) -> Metric {
        self.distance_in(self.lossless(), dest, |cost| cost)
    }

    /// Replaces the members of groups, each given with its inward tunnels. No path leads through a member, so
    /// nothing needs to be searched again.
    pub fn set_members<'a>(&mut self, members: impl Iterator<Item = (NodeId, &'a [Adjacency])>) {
        for (to, steps) in std::mem::take(&mut self.members) {
            steps[self.steps_to(to).len()..].iter().for_each(|it| _ = self.holes.remove(&it.tunnel));
        }
        for (to, inward) in members {
            let mut steps = self.steps_to(to).to_vec();
            for &Adjacency { link, to: owner, cost, fits } in inward {
                let tunnel = Tunnel { owner, link };
                if cost < FAILED
                    && index(owner) < self.distances.len()
                    && steps.iter().all(|it| it.tunnel != tunnel)
                {
                    self.holes.extend(fits.map(|fits| (tunnel, fits)));
                    steps.push(Step { tunnel, to, cost });
                }
            }
            self.members.insert(to, steps);
        }
        self.smaller.lock().iter_mut().for_each(|graph| Arc::make_mut(graph).take_members(self));
    }

    /// Reads a node's distance from those of the relays. `cost` is what they count a tunnel's cost for.
    fn distance_in(&self, distances: &[Metric], dest: NodeId, cost: fn(Metric) -> Metric) -> Metric {
        let distance = match self.members.get(&dest) {
            Some(steps) => steps
                .iter()
                .map(|it| distances[index(it.tunnel.owner)] + (cost(it.cost) - self.discount(it)))
                .min(),
            None => distances.get(index(dest)).copied(),
        };
        distance.unwrap_or(Metric::INFINITE)
    }

    /// What [`Self::distance`] will be when the terms of the tunnels that are now shunned have ended.
    pub fn distance_unshunned(&self, dest: NodeId) -> Metric {
        let distances = if self.unshunned.is_empty() { &self.distances } else { &self.unshunned };
        self.distance_in(distances, dest, Metric::without_shunning)
    }

    /// The length of the shortest path from each node to this one, by id.
    pub fn distances_back(&self) -> Vec<Metric> {
        let tree = dijkstra(self.me, |node| self.steps_to(node).iter().map(|it| (it.tunnel.owner, it.cost)));
        lengths(tree, self.distances.len())
    }

    /// The length of the shortest path, whatever its load.
    pub fn distance(&self, dest: NodeId) -> Metric {
        self.distance_in(&self.distances, dest, |cost| cost)
    }

    fn steps_to(&self, node: NodeId) -> &[Step] {
        if let Some(steps) = self.members.get(&node) {
            return steps;
        }
        let run = self.starts.get(index(node)..index(node) + 2);
        run.map_or(&[], |run| &self.steps[run[0] as usize..run[1] as usize])
    }

    /// What the map says that the step costs.
    pub fn cost(&self, step: &Step) -> Option<Metric> {
        self.steps_to(step.to).iter().find(|it| it.tunnel == step.tunnel).map(|it| it.cost)
    }

    /// The shortest path to `dest` that is shorter than `under`. The `cost` callback gives each step's cost,
    /// which may correct the map's, or `None` to forbid the step. The path has only as many last resorts as
    /// cannot be avoided, as when this node or a gateway on the way is drained.
    pub fn shortest(
        &self,
        dest: NodeId,
        under: Metric,
        cost: impl Fn(&Step) -> Option<Metric>,
    ) -> Option<Vec<Step>> {
        let (floor, weight) =
            (|it: &Step| it.cost - self.discount(it), |it: &Step| Some(cost(it)? - self.discount(it)));
        let mut path = self.search(dest, under, &self.distances, floor, weight)?;
        for step in path.iter_mut().filter(|_| self.rule.discount() > Metric::ZERO) {
            step.cost = step.cost + self.discount(&Step { cost: self.cost(step)?, ..*step });
        }
        Some(path)
    }

    /// The same among the paths that cross `tunnel`, and only steps that are open. There may be none, though a longer one exists.
    pub fn shortest_by(
        &self,
        dest: NodeId,
        tunnel: Tunnel,
        under: Metric,
        is_open: impl Fn(&Step) -> bool,
    ) -> Option<Vec<Step>> {
        let cost = |step: &Step| is_open(step).then_some(step.cost);
        let crosses = |path: &Vec<Step>| path.iter().any(|step| step.tunnel == tunnel);
        self.shortest(dest, under, cost).filter(crosses).or_else(|| {
            let free =
                |step: &Step| cost(step).map(|it| if step.tunnel == tunnel { Metric::ZERO } else { it });
            let path = self.a_star(dest, under, |_| Metric::ZERO, |_| Metric::ZERO, free).filter(crosses)?;
            let priced = path.iter().map(|step| Some(Step { cost: self.cost(step)?, ..*step }));
            priced.collect::<Option<Vec<_>>>().filter(|path| length(path) < under)
        })
    }

    /// The path with the least sum of `weight`, however many last resorts it has. Its steps have their weights for costs.
    pub fn lightest(&self, dest: NodeId, weight: impl Fn(&Step) -> Option<Metric>) -> Option<Vec<Step>> {
        self.a_star(dest, Metric::INFINITE, |_| Metric::ZERO, |_| Metric::ZERO, weight)
    }

    /// As [`Self::shortest`], but by the [delay](Self::delay) of each step. The `surcharge` adds to that, or forbids the step.
    pub fn fastest(
        &self,
        dest: NodeId,
        under: Metric,
        surcharge: impl Fn(&Step) -> Option<Metric>,
    ) -> Option<Vec<Step>> {
        self.search(
            dest,
            under,
            self.lossless(),
            |step| self.delay(step),
            |step| Some(self.delay(step) + surcharge(step)?),
        )
    }

    /// Searches among the paths that have no needless last resort. No step costs less than its `floor`, and the `distances`
    /// from this node are by those.
    fn search(
        &self,
        dest: NodeId,
        under: Metric,
        distances: &[Metric],
        floor: impl Fn(&Step) -> Metric,
        cost: impl Fn(&Step) -> Option<Metric>,
    ) -> Option<Vec<Step>> {
        let distance = |node| self.distance_in(distances, node, |cost| cost);
        self.a_star(dest, under.min(last_resort_limit(distance(dest))), distance, floor, cost)
    }

    /// A* backwards from `dest`. The `distance` from this node is the estimate.
    fn a_star(
        &self,
        dest: NodeId,
        under: Metric,
        distance: impl Fn(NodeId) -> Metric,
        floor: impl Fn(&Step) -> Metric,
        cost: impl Fn(&Step) -> Option<Metric>,
    ) -> Option<Vec<Step>> {
        if distance(dest) >= under {
            return None;
        }
        // For each node reached: the cost from there to `dest`, and the first step on that way.
        let mut onward: Vec<(Metric, Option<Step>)> =
            vec![(Metric::INFINITE, None); self.distances.len().max(index(dest) + 1)];
        onward[index(dest)].0 = Metric::ZERO;
        let mut heap = BinaryHeap::from([Reverse((distance(dest), dest))]);
        while let Some(Reverse((estimate, node))) = heap.pop() {
            if node == self.me {
                let path = std::iter::successors(onward[index(node)].1, |step| onward[index(step.to)].1);
                return Some(path.take(MAX_HOPS + 1).collect::<Vec<_>>())
                    .filter(|path| path.len() <= MAX_HOPS);
            }
            let rest = onward[index(node)].0;
            if estimate > rest + distance(node) {
                continue;
            }
            for step in self.steps_to(node) {
                let (from, before) = (step.tunnel.owner, distance(step.tunnel.owner));
                let helps =
                    |cost: &Metric| rest + *cost < onward[index(from)].0 && before + *cost + rest < under;
                if let Some(cost) = Some(floor(step)).filter(helps).and_then(|_| cost(step)).filter(helps) {
                    onward[index(from)] = (rest + cost, Some(Step { cost, ..*step }));
                    heap.push(Reverse((before + cost + rest, from)));
                }
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn the_search_agrees_with_bellman_ford_on_the_tunnels_that_are_admitted() {
        let (mut rng, mut found) = (ChaCha8Rng::seed_from_u64(1), 0);
        for _ in 0..300 {
            let count = rng.random_range(2..20);
            let mut draw = |link| Adjacency {
                link: LinkId(link),
                to: NodeId(rng.random_range(1..=count)),
                cost: Metric(rng.random_range(1..1000)),
                fits: None,
            };
            let lists: Vec<(_, Vec<_>)> =
                (1..=count).map(|id| (NodeId(id), (0..4).map(&mut draw).collect())).collect();
            let graph = Graph::new(NodeId(1), lists.iter().map(|(node, list)| (*node, &list[..])));
            let open = |cost: Metric| !cost.0.is_multiple_of(3);

            let mut best = vec![Metric::INFINITE; usize::from(count) + 1];
            best[1] = Metric::ZERO;
            for (node, list) in lists.iter().cycle().take(lists.len().pow(2)) {
                for it in list.iter().filter(|it| open(it.cost)) {
                    best[index(it.to)] = best[index(it.to)].min(best[index(*node)] + it.cost);
                }
            }
            for dest in (2..=count).map(NodeId) {
                let path =
                    graph.shortest(dest, Metric::INFINITE, |step| open(step.cost).then_some(step.cost));
                assert_eq!(path.as_deref().map_or(Metric::INFINITE, length), best[index(dest)]);
                let end = path
                    .iter()
                    .flatten()
                    .try_fold(NodeId(1), |at, step| (step.tunnel.owner == at).then_some(step.to));
                found += usize::from(end == Some(dest));
                assert!(path.is_none() || end == Some(dest));
            }
        }
        assert!(found > 1000);
    }
}
