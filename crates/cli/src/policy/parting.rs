//! Finds the nodes that a directory would part, as no tunnels and relays would join them any more.
//!
//! It goes by structure alone. A tunnel that is new, or has new ends, counts as working. If it turns out not to, the next
//! policy still reaches both sides, by visits.

use std::collections::{BTreeMap, BTreeSet};

use neap_api::map::{FleetMap, Node, Tunnel};
use neap_api::text::Plain;
use neap_config::PeerKind;
use neap_config::policy::{Directory, Leg, Place, Policy};
use neap_core::NodeId;

use super::survey::Survey;
use crate::check::{Check, list};

const PARTS: &str = "it would part the fleet, as no tunnels would lead";

/// The lower id is first.
type Pair = (u16, u16);

fn pair(a: u16, b: u16) -> Pair {
    (a.min(b), a.max(b))
}

fn ends(leg: &Leg) -> Pair {
    pair(leg.from.0, leg.to.0)
}

struct Shape {
    map: FleetMap,
    relays: BTreeSet<u16>,
}

impl Shape {
    /// It has only those of the tunnels that join two of the `nodes`.
    fn new(nodes: &BTreeSet<u16>, relays: BTreeSet<u16>, tunnels: impl Iterator<Item = Pair>) -> Self {
        let inside = BTreeSet::from_iter(tunnels.filter(|(a, b)| nodes.contains(a) && nodes.contains(b)));
        let tunnels =
            inside.into_iter().map(|(a, b)| Tunnel { from_id: a, to_id: Some(b), ..Tunnel::default() });
        Self { map: FleetMap { tunnels: tunnels.collect(), ..FleetMap::default() }, relays }
    }

    fn reach(&self, start: u16) -> BTreeSet<u16> {
        self.map.reach(start, &self.relays)
    }

    /// Names a node and those that it would no longer reach, if there are any. It tries the nodes in the order of
    /// `starts`. A relay reaches all that any relay in its reach does, so one start stands for all of those.
    fn parted(
        &self,
        after: &Self,
        starts: impl Iterator<Item = u16>,
        name: impl Fn(u16) -> String,
    ) -> Option<String> {
        let mut covered = BTreeSet::new();
        for start in starts {
            if covered.contains(&start) {
                continue;
            }
            let reached = after.reach(start);
            let lost = Vec::from_iter(self.reach(start).difference(&reached).map(|&it| name(it)));
            if !lost.is_empty() {
                return Some(format!("from {} to {}", name(start), list(&lost)));
            }
            covered.extend(reached.into_iter().filter(|_| after.relays.contains(&start)));
        }
        None
    }
}

fn relays_in(directory: &Directory) -> BTreeSet<u16> {
    directory.places.iter().filter(|(_, it)| it.transit).map(|(id, _)| id.0).collect()
}

/// The tunnels that the `held` policy lacks, or has with other ends. Another key or bandwidth does not count.
pub fn new_tunnels(held: Option<&Policy>, new: &Policy) -> BTreeSet<Pair> {
    let ways = |policy: &Policy| {
        let way = |Leg { from, to, peer }| match peer.kind {
            PeerKind::Encrypted { endpoint, bind, .. } => (from, to, endpoint, bind, None),
            PeerKind::Interface(name) => (from, to, None, None, Some(name)),
        };
        BTreeSet::from_iter(policy.legs(|_| true).map(way))
    };
    ways(new).difference(&held.map(ways).unwrap_or_default()).map(|it| pair(it.0.0, it.1.0)).collect()
}

/// Judges the nodes that are live.
pub fn check(survey: &Survey, new: &Policy, check: &mut Check) {
    let Some(directory) = &new.directory else { return };
    let (revoked, held) = (survey.revoked(new), survey.held.as_ref().filter(|it| it.directory.is_some()));
    let live: BTreeMap<_, _> =
        survey.live().filter(|it| !revoked.contains(&it.id)).map(|it| (it.id, it)).collect();
    let keys = |id: u16| directory.places.get(&NodeId(id)).map_or(&[][..], |it| &it.keys);
    let lacks_key = |node: &&&Node| {
        let is_its = |start: &String| keys(node.id).iter().any(|key| key.to_string().starts_with(start));
        !keys(node.id).is_empty()
            && node.config_version.is_some()
            && !node.key_start.as_ref().is_some_and(is_its)
    };
    check.hazards.extend(live.values().filter(lacks_key).map(|node| {
        format!(
            "{} does not run with the `public_key` that it is given, and would lose its encrypted tunnels; \
             reload it with that key first, or list that as its `next_public_key`",
            Plain(&node.name)
        )
    }));

    let of_members = |policy: &Policy| {
        let pools = live.keys().filter_map(|&id| Some((id, policy.pool_of(NodeId(id))?)));
        BTreeSet::from_iter(pools.flat_map(|(id, pool)| pool.gateways.iter().map(move |it| pair(id, it.0))))
    };
    let (members_will_have, members_have) = (of_members(new), held.map(of_members).unwrap_or_default());
    let listed =
        BTreeSet::from_iter(new.legs(|_| true).map(|it| ends(&it)).chain(members_will_have.iter().copied()));
    let was_listed = BTreeSet::from_iter(held.iter().flat_map(|it| it.legs(|_| true)).map(|it| ends(&it)));
    // A tunnel that only the files know of stays, unless the directory takes over the encrypted ones of one of its ends.
    let stays_in_files = |&(a, b): &Pair| {
        let is_plain = [a, b].iter().any(|id| live.get(id).is_some_and(|it| it.key_start.is_none()));
        !was_listed.contains(&(a, b))
            && !members_have.contains(&(a, b))
            && (is_plain || keys(a).is_empty() && keys(b).is_empty())
    };
    // A found tunnel stays for as long as both its ends may have it.
    let may_find = |id| {
        new.discover.is_some_and(|it| it.most > 0)
            && directory.places.get(&NodeId(id)).is_some_and(Place::may_find)
    };
    let stays_found =
        |&(a, b): &Pair| held.is_some() && !was_listed.contains(&(a, b)) && may_find(a) && may_find(b);
    let mut added = held.map(|held| new_tunnels(Some(held), new)).unwrap_or_default();
    added.extend(members_will_have.difference(&members_have));
    let nodes = BTreeSet::from_iter(live.keys().copied());
    let stays_a_relay = |id: &u16| directory.places.get(&NodeId(*id)).is_none_or(|it| it.transit);
    let parted = |drained_counts: bool| {
        let up = survey.map.tunnels.iter().filter(|it| !it.down && (drained_counts || !it.drained));
        let up = BTreeSet::from_iter(up.filter_map(|it| Some(pair(it.from_id, it.to_id?))));
        let kept =
            up.iter().copied().filter(|it| listed.contains(it) || stays_in_files(it) || stays_found(it));
        let relays = live.values().filter(|it| !it.never_transit && (drained_counts || !it.drained));
        let relays = BTreeSet::from_iter(relays.map(|it| it.id));
        let staying = relays.iter().copied().filter(stays_a_relay).collect();
        let after = Shape::new(&nodes, staying, kept.chain(added.iter().copied()));
        let before = Shape::new(&nodes, relays, up.iter().copied());
        let starts = [survey.status.id].into_iter().chain(after.relays.iter().chain(&nodes).copied());
        before.parted(&after, starts, |id| survey.map.name(id))
    };
    // What is drained may be about to stop, as its own check has counted on the other ways.
    let undrained = || parted(false).map(|ends| format!("no undrained way would lead {ends}"));
    // Found tunnels are lost with a disk, and are found again only over the others. So those must hold the fleet together.
    let unfounded = || on_paper(held.filter(|it| it.discover.is_some())?, new);
    check
        .hazards
        .extend(parted(true).map(|ends| format!("{PARTS} {ends}")).or_else(undrained).or_else(unfounded));
}

/// The same by the two directories alone, as if all their nodes ran and all their tunnels were up.
pub fn on_paper(held: &Policy, new: &Policy) -> Option<String> {
    let directories = [held.directory.as_ref()?, new.directory.as_ref()?];
    let all = BTreeSet::from_iter(new.nodes.keys().map(|id| id.0));
    let shape = |policy: &Policy, directory| {
        Shape::new(&all, relays_in(directory), policy.legs(|_| true).map(|it| ends(&it)))
    };
    let (before, after) = (shape(held, directories[0]), shape(new, directories[1]));
    let name = |id| Plain(&new.nodes[&NodeId(id)].name).to_string();
    before
        .parted(&after, after.relays.iter().chain(&all).copied(), name)
        .map(|ends| format!("{PARTS} {ends}"))
}
