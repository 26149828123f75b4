//! Finds the traffic that its rule would leave without a path, for the checks of a drain and of a policy.
//!
//! It goes by the fleet's structure alone, since nodes that are quiet now may send at any time.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use neap_api::control::errand::Errand;
use neap_api::control::rules::Constraint;
use neap_api::control::{Daemon, Route, Status};
use neap_api::map::{FleetMap, Neighbours, Node, NodeState, Tunnel};
use neap_packet::{is_default, is_inside};

use crate::check::Check;

/// So many kinds of traffic are named in a check.
const MOST_LISTED: usize = 8;

/// Constraints, each with the nodes that have it.
pub type InForce = BTreeMap<Constraint, BTreeSet<u16>>;
/// The nodes that announce each prefix.
pub type Announcers = BTreeMap<IpNet, BTreeSet<u16>>;
/// Whose traffic has no path, the node at which it enters, and the prefix that it is for.
pub type Cut = (String, u16, IpNet);

pub fn announcers(status: &Status, routes: &[Route]) -> Announcers {
    // Other nodes may accept the public prefixes that this one refuses, as an exit refuses those of other exits.
    let is_public = |it: &&IpNet| !neap_packet::PRIVATE.iter().any(|private| private.contains(*it));
    let others = routes.iter().filter(|it| !it.next_hops.is_empty()).flat_map(|route| {
        route.prefixes.iter().chain(route.refused.iter().filter(is_public)).map(|it| (route.id, it))
    });
    let mut all = Announcers::new();
    for (node, &prefix) in others.chain(status.prefixes.iter().map(|it| (status.id, it))) {
        all.entry(prefix).or_default().insert(node);
    }
    all
}

/// Asks one node of each kind, which is `me` where that can be. A node's own file may have rules that no other knows.
pub fn in_force(daemon: &dyn Daemon, map: &FleetMap, me: u16, check: &mut Check) -> InForce {
    let mut kinds = BTreeMap::<_, Vec<&Node>>::new();
    for node in map.nodes.iter().filter(|it| it.state != NodeState::Unreachable && it.rules > Some(0)) {
        kinds.entry(node.rules).or_default().push(node);
    }
    let speaker =
        |nodes: &[&Node]| nodes.iter().min_by_key(|it| (it.id != me, it.is_missing())).map_or(me, |it| it.id);
    let questions = kinds.iter().map(|(&digest, nodes)| (digest, (speaker(nodes), Errand::Constraints)));
    let mut all = InForce::new();
    for (digest, listed) in
        check.ask_each::<_, Vec<Constraint>>(daemon, map, questions, "which rules they have")
    {
        listed
            .into_iter()
            .for_each(|it| all.entry(it).or_default().extend(kinds[&digest].iter().map(|it| it.id)));
    }
    all
}

/// The fleet as it is, or as it would be.
#[derive(Clone)]
pub struct Layout {
    /// The live nodes.
    pub nodes: Vec<Node>,
    /// The tunnels that work.
    pub tunnels: Vec<Tunnel>,
    pub announcers: Announcers,
}

/// Which of some nodes can reach each other.
struct Islands {
    /// The numbers of the groups that each is in. A group is some relays that reach each other, with the nodes at their
    /// edge, or else the two ends of a tunnel.
    groups: BTreeMap<u16, BTreeSet<usize>>,
}

impl Islands {
    fn new<'a>(
        nodes: impl Iterator<Item = &'a Node> + Clone,
        tunnels: impl Iterator<Item = &'a Tunnel>,
    ) -> Self {
        let mut groups = BTreeMap::from_iter(nodes.clone().map(|it| (it.id, BTreeSet::new())));
        let relays = BTreeSet::from_iter(nodes.filter(|it| !it.never_transit).map(|it| it.id));
        let ends = |it: &Tunnel| [it.from_id, it.to_id.unwrap_or_default()];
        let inside = Vec::from_iter(tunnels.filter(|it| ends(it).iter().all(|end| groups.contains_key(end))));
        let (neighbours, mut left) = (Neighbours::new(inside.iter().copied()), relays.clone());
        let islands = std::iter::from_fn(|| {
            let reached = neighbours.reach(left.pop_first()?, &relays);
            left.retain(|it| !reached.contains(it));
            Some(reached)
        });
        let pairs =
            inside.iter().map(|it| ends(it)).filter(|ends| !ends.iter().any(|it| relays.contains(it)));
        for (number, group) in islands.chain(pairs.map(BTreeSet::from)).enumerate() {
            group.into_iter().for_each(|node| _ = groups.entry(node).or_default().insert(number));
        }
        Self { groups }
    }

    fn joins(&self, from: u16, to: &BTreeSet<u16>) -> bool {
        let near = self.groups.get(&from);
        let is_joined =
            |far| near.zip(self.groups.get(far)).is_some_and(|(near, far)| !near.is_disjoint(far));
        to.contains(&from) || to.iter().any(is_joined)
    }
}

impl Layout {
    pub fn new(map: &FleetMap, announcers: Announcers) -> Self {
        Self {
            nodes: map.nodes.iter().filter(|it| it.state != NodeState::Unreachable).cloned().collect(),
            tunnels: map.tunnels.iter().filter(|it| !it.down).cloned().collect(),
            announcers,
        }
    }

    /// The announced prefixes by which the addresses are reached. A default route stands only for the way out.
    fn serving(&self, addresses: &[IpNet]) -> BTreeMap<IpNet, &BTreeSet<u16>> {
        let serving = addresses.iter().flat_map(|&it| {
            let inside = self.announcers.range(it..=it.broadcast().into());
            let inside =
                inside.filter(move |(part, _)| it.contains(*part) && is_default(**part) == is_default(it));
            let mut wider = neap_packet::outwards(it).filter_map(|it| self.announcers.get_key_value(&it));
            let around = wider.find(|(prefix, _)| {
                !is_default(**prefix) || !neap_packet::PRIVATE.iter().any(|private| private.contains(&it))
            });
            inside.clone().chain(around.filter(|_| inside.count() == 0))
        });
        serving.map(|(&prefix, nodes)| (prefix, nodes)).collect()
    }

    /// The traffic that has no path that its rule allows.
    pub fn cuts(&self, in_force: &InForce) -> BTreeSet<Cut> {
        let (mut by_rule, mut cuts) = (BTreeMap::new(), BTreeSet::new());
        for (Constraint { whose, within, never_metered, from, to }, holders) in in_force {
            let islands = &*by_rule.entry((within, never_metered)).or_insert_with(|| {
                let nodes = self.nodes.iter().filter(|it| it.rules.is_some() && is_inside(within, &it.tags));
                Islands::new(nodes, self.tunnels.iter().filter(|it| !(*never_metered && it.metered)))
            });
            let [near, far] = [from, to].map(|addresses| match addresses[..] {
                [] => self
                    .announcers
                    .iter()
                    .filter(|it| it.1.iter().any(|node| islands.groups.contains_key(node)))
                    .map(|(&prefix, nodes)| (prefix, nodes))
                    .collect(),
                _ => self.serving(addresses),
            });
            // Of a network's gateways, one that the rule allows is enough.
            for (sources, dests) in
                [(&near, &far), (&far, &near)].into_iter().take(if *never_metered { 1 } else { 2 })
            {
                let entries = sources.values().flat_map(|&gateways| {
                    let has_allowed = gateways.iter().any(|it| islands.groups.contains_key(it));
                    gateways.iter().filter(move |it| !has_allowed || islands.groups.contains_key(it))
                });
                let dests = BTreeMap::from_iter(dests.iter().rev().map(|(&prefix, &nodes)| (nodes, prefix)));
                for &entry in BTreeSet::from_iter(entries).into_iter().filter(|it| holders.contains(it)) {
                    let lost = dests.iter().filter(|(nodes, _)| !islands.joins(entry, nodes));
                    cuts.extend(lost.map(|(_, &prefix)| (whose.clone(), entry, prefix)));
                }
            }
        }
        cuts
    }
}

/// Names one case for each of the first few kinds of traffic.
pub fn describe<'a>(map: &FleetMap, cuts: impl Iterator<Item = &'a Cut>, lacks: &str) -> Vec<String> {
    let mut first = BTreeMap::new();
    cuts.for_each(|(whose, entry, prefix)| _ = first.entry(whose).or_insert((entry, prefix)));
    let line = |(whose, (&entry, prefix)): (_, (_, _))| {
        format!("{whose} {lacks} from {} to {prefix}", map.name(entry))
    };
    first.into_iter().take(MOST_LISTED).map(line).collect()
}
