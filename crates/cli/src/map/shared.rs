//! The traffic that a drained node hands over with its anycast addresses and the networks that it shares.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use neap_api::control::errand::{Errand, Heir, Replies};
use neap_api::control::{self, DEFAULT_TIMEOUT, Daemon, Error, Request, Route, Status};
use neap_api::map::{FleetMap, NodeState};
use neap_packet::is_default;

use super::fit::{Demand, Distances, Drain, NOISE_MS};
use super::questions::{MOST_LISTED, census};
use super::refusals::{self, Successions};
use crate::check::Check;
use crate::columns::mbit;

/// So many of the nodes with the most traffic to and from the drained one are asked.
pub(super) const MOST_ASKED: usize = 256;
const ORPHANED: &str = "has no other node that serves it and is undrained";

#[derive(Default)]
pub(super) struct Handover {
    pub demands: Vec<Demand>,
    /// The traffic that no other node would take is a hazard. That which could not be counted is a doubt.
    pub check: Check,
}

/// The prefixes of this node that others have too, and those others.
#[derive(Clone, Default)]
pub struct Shared {
    me: u16,
    prefixes: BTreeSet<IpNet>,
    nodes: BTreeSet<u16>,
    /// Those of the others that are reachable, each with what it would serve.
    standbys: BTreeMap<u16, BTreeSet<IpNet>>,
    /// An exit keeps no note of the default routes that it does not accept, so only its clients know of lost fellows.
    is_exit: bool,
}

impl Shared {
    /// It is for the senders to say who may serve a prefix. An exit, for one, does not accept another's default route.
    pub(super) fn ask(daemon: &dyn Daemon, own: &Status) -> Result<Self, Error> {
        let routes: Vec<Route> = control::ask(daemon, &Request::Routes, DEFAULT_TIMEOUT)?;
        let heirs: Vec<Heir> = control::ask_node(daemon, None, Errand::Heirs { node: own.id })?;
        let mut shared = Self {
            me: own.id,
            prefixes: heirs.iter().filter(|it| !it.lost.is_empty()).map(|it| it.prefix).collect(),
            nodes: BTreeSet::new(),
            standbys: BTreeMap::new(),
            is_exit: own.prefixes.iter().copied().any(is_default),
        };
        let own = BTreeSet::from_iter(&own.prefixes);
        for Route { id, prefixes, refused, suspended, next_hops, .. } in routes {
            let offered =
                BTreeSet::from_iter(prefixes.into_iter().chain(refused).filter(|it| own.contains(it)));
            for &prefix in offered.iter().chain(suspended.iter().filter(|it| own.contains(it))) {
                shared.prefixes.insert(prefix);
                shared.nodes.insert(id);
            }
            shared.standbys.extend((!next_hops.is_empty() && !offered.is_empty()).then_some((id, offered)));
        }
        Ok(shared)
    }

    /// Finds the prefixes that would have no node left, or only one that accepts less, whether they have traffic or not.
    pub(super) fn check(&self, daemon: &dyn Daemon, map: &FleetMap) -> Check {
        let drained = BTreeSet::from_iter(map.nodes.iter().filter(|it| it.drained).map(|it| it.id));
        let heirs = self.standbys.iter().filter(|it| !drained.contains(it.0));
        let successions =
            Successions::from_iter(heirs.map(|(&heir, served)| ([self.me, heir], served.clone())));
        let served = BTreeSet::from_iter(successions.values().flatten().copied());
        let mut check = refusals::check(daemon, map, &successions);
        // A node that no other reaches serves nobody, so it leaves nobody without a node.
        let is_reached = map.nodes.iter().any(|it| it.id != self.me && it.state != NodeState::Unreachable);
        let orphans = self.prefixes.difference(&served).filter(|_| is_reached).take(MOST_LISTED);
        check.hazards.extend(orphans.map(|it| format!("{it} {ORPHANED}")));
        check
    }

    /// Gives in words the traffic that has no node but this one after all, as its standby has failed meanwhile.
    pub fn stranded(&self, daemon: &dyn Daemon) -> Result<Vec<String>, Error> {
        if self.is_empty() {
            return Ok(Vec::new());
        }
        let (map, own) = (census(daemon, true)?, control::ask(daemon, &Request::Status, DEFAULT_TIMEOUT)?);
        let present = Self::ask(daemon, &own)?.check(daemon, &map).hazards;
        Ok([handover(daemon, &map, self).check.hazards, present].concat())
    }

    pub(super) fn prefixes(&self) -> &BTreeSet<IpNet> {
        &self.prefixes
    }

    /// The other nodes that would serve any of these prefixes.
    pub(super) fn standbys_of(&self, prefixes: &BTreeSet<IpNet>) -> Vec<u16> {
        let standbys = self.standbys.iter().filter(|(_, served)| !served.is_disjoint(prefixes));
        standbys.map(|(&node, _)| node).take(MOST_ASKED).collect()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.prefixes.is_empty() && !self.is_exit
    }
}

/// The prefixes that several nodes announce, by those nodes.
pub(super) type Announcers = BTreeMap<BTreeSet<u16>, Vec<IpNet>>;

/// `own` are the id and the prefixes of this node.
pub(super) fn announcers(daemon: &dyn Daemon, own: (u16, &[IpNet])) -> Result<Announcers, Error> {
    let routes: Vec<Route> = control::ask(daemon, &Request::Routes, DEFAULT_TIMEOUT)?;
    let lists = routes.iter().flat_map(|it| [(it.id, &it.prefixes[..]), (it.id, &it.refused[..])]);
    let (mut by_prefix, mut announcers) = (BTreeMap::<_, BTreeSet<_>>::new(), Announcers::new());
    for (node, prefixes) in lists.chain([own]) {
        prefixes.iter().for_each(|&prefix| _ = by_prefix.entry(prefix).or_default().insert(node));
    }
    for (prefix, nodes) in by_prefix.into_iter().filter(|it| it.1.len() > 1) {
        announcers.entry(nodes).or_default().push(prefix);
    }
    Ok(announcers)
}

/// Whether a sender leaves a node at this distance for one at that. It does for a fifth and half a millisecond.
fn is_worth_leaving(present_ms: f64, other_ms: f64) -> bool {
    present_ms > 1.2 * other_ms + 0.5
}

/// Which of some nodes a sender would take once a drain is in force.
pub(super) struct Choice<'a> {
    before: Distances<'a>,
    after: Distances<'a>,
}

impl<'a> Choice<'a> {
    pub fn new(map: &'a FleetMap, drain: &Drain) -> Self {
        Self { before: Distances::new(map, &Drain::NOTHING), after: Distances::new(map, drain) }
    }

    pub fn is_lengthened(&mut self, from: u16, to: u16) -> bool {
        self.after.ms(from, to) > self.before.ms(from, to) + NOISE_MS
    }

    /// `nodes` are in the sender's present order. That allows for more than delay, so it stands unless the way to the
    /// first leads over what is drained.
    pub fn nearest(&mut self, from: u16, mut nodes: impl Iterator<Item = u16>) -> Option<u16> {
        let first = nodes.next()?;
        let rivals = self.is_lengthened(from, first).then_some(nodes).into_iter().flatten();
        let all = std::iter::once(first).chain(rivals).map(|node| (self.after.ms(from, node), node));
        all.min_by(|a, b| a.0.total_cmp(&b.0)).map(|it| it.1)
    }

    /// Whether the sender would leave the one node for the other.
    pub fn would_change(&mut self, from: u16, present: u16, other: u16) -> bool {
        is_worth_leaving(self.after.ms(from, present), self.after.ms(from, other))
    }

    /// The changes of gateway that the longer ways would cause at any sender, whether it has traffic now or not.
    ///
    /// It searches from the gateways, which are fewer than the senders. A tunnel's delay is the same both ways.
    pub fn successions(&mut self, map: &FleetMap, drain: &Drain, announcers: Announcers) -> Successions {
        let live = map.nodes.iter().filter(|it| it.state != NodeState::Unreachable && !drain.is_node(it.id));
        let senders = Vec::from_iter(live.clone().map(|it| it.id));
        let gateways = BTreeSet::from_iter(announcers.keys().flatten().copied());
        let distances =
            BTreeMap::from_iter(live.filter(|it| !it.drained && gateways.contains(&it.id)).map(|it| {
                let to = |&sender| [self.before.ms(it.id, sender), self.after.ms(it.id, sender)];
                (it.id, Vec::from_iter(senders.iter().map(to)))
            }));
        let mut successions = Successions::new();
        for (nodes, prefixes) in &announcers {
            let mut changes = BTreeSet::new();
            for sender in 0..senders.len() {
                let ways = nodes.iter().filter_map(|node| Some((*node, distances.get(node)?[sender])));
                let nearest = |time: usize| ways.clone().min_by(|a, b| a.1[time].total_cmp(&b.1[time]));
                let (Some((_, [least, _])), Some((heir, [_, heirs]))) = (nearest(0), nearest(1)) else {
                    break;
                };
                let left = ways.filter(|&(_, [before, after])| {
                    !is_worth_leaving(before, least) && is_worth_leaving(after, heirs)
                });
                changes.extend(left.map(|(node, _)| [node, heir]));
            }
            changes.into_iter().for_each(|it| successions.entry(it).or_default().extend(prefixes));
        }
        successions
    }
}

/// What each of the nodes sends from each of its prefixes to each other node, by those three.
pub(super) fn replies(
    daemon: &dyn Daemon,
    map: &FleetMap,
    nodes: impl IntoIterator<Item = u16>,
    check: &mut Check,
) -> BTreeMap<(u16, IpNet, u16), f64> {
    let answers = check.ask::<Vec<Replies>>(daemon, map, nodes, &Errand::Replies, "what they send");
    answers
        .iter()
        .flat_map(|(&node, all)| all.iter().map(move |it| ((node, it.prefix, it.to), it.mbit)))
        .collect()
}

/// The words of a doubt about a sender that does not name its heirs.
pub(super) const WHERE_TO: &str = "which node their traffic would go to";

/// Both directions of a sender's traffic with one node, which another is to take over.
pub(super) fn passing(
    far: u16,
    [node, heir]: [u16; 2],
    [there, back]: [f64; 2],
) -> impl Iterator<Item = Demand> {
    let both = [([far, node], [far, heir], there), ([node, far], [heir, far], back)];
    let demands = both.map(|([from, to], becomes, mbit)| Demand { tunnel: None, from, to, becomes, mbit });
    demands.into_iter().filter(|it| it.mbit > 0.0)
}

/// Running connections stay with a drained node, but only until it stops. So all of them count.
pub(super) fn handover(daemon: &dyn Daemon, map: &FleetMap, shared: &Shared) -> Handover {
    let me = shared.me;
    if shared.is_empty() {
        return Handover::default();
    }
    let mut partners = BTreeMap::<_, f64>::new();
    for it in map.flows.iter().filter(|it| it.from_id == me || it.to_id == me) {
        *partners.entry(if it.from_id == me { it.to_id } else { it.from_id }).or_default() += it.rate_mbit;
    }
    // Connections that have stayed with another drained node will come here when that stops.
    let drained = map.nodes.iter().filter(|it| it.drained && shared.nodes.contains(&it.id));
    let drained = BTreeSet::from_iter(drained.map(|it| it.id));
    for it in map.flows.iter().filter(|it| it.from_id != me && drained.contains(&it.to_id)) {
        partners.entry(it.from_id).or_default();
    }
    let live = map.nodes.iter().filter(|it| it.state != NodeState::Unreachable);
    let mut partners = Vec::from_iter(live.clone().filter_map(|it| Some((it.id, *partners.get(&it.id)?))));
    partners.sort_by(|a, b| b.1.total_cmp(&a.1));
    let (mut demands, mut check) = (Vec::new(), Check::default());
    let unasked = partners.split_off(partners.len().min(MOST_ASKED));
    check.doubts.extend(
        unasked
            .iter()
            .map(|it| it.1)
            .reduce(|a, b| a + b)
            .map(|sum| format!("{} with {} further nodes is not counted", mbit(Some(sum)), unasked.len())),
    );
    let (replies, mut choice) = (replies(daemon, map, [me], &mut check), Choice::new(map, &Drain::Node(me)));
    // Only a client knows whether another exit passes its checks, and a quiet one is on no map.
    let has_rival_exit = shared.prefixes.iter().copied().any(is_default);
    let possible_clients = live.map(|it| it.id).filter(|&id| has_rival_exit && id != me);
    let asked = BTreeSet::from_iter(partners.iter().map(|it| it.0).chain(possible_clients));
    let answers = check.ask::<Vec<Heir>>(daemon, map, asked, &Errand::Heirs { node: me }, WHERE_TO);
    // An exit that has been forgotten here is retired, though its clients may still remember it.
    let known: BTreeSet<u16> = control::ask_node(daemon, None, Errand::Known).unwrap_or_default();
    let is_remembered = |nodes: &[u16]| nodes.iter().any(|it| known.contains(it));
    for (far, heirs) in answers {
        let mut by_heir = BTreeMap::<_, [f64; 2]>::new();
        for Heir { prefix, node, mbit: there, others, lost } in heirs {
            let back = replies.get(&(me, prefix, far)).copied().unwrap_or(0.0);
            // Only a client knows that the other exits fail its checks, so its word counts even if it is quiet.
            if there + back <= 0.0 && (node != me || !is_default(prefix)) {
                continue;
            }
            if node != me {
                let heir = choice.nearest(far, std::iter::once(node).chain(others)).unwrap_or(node);
                let sums = by_heir.entry(heir).or_default();
                *sums = [sums[0] + there, sums[1] + back];
            } else if (shared.prefixes.contains(&prefix) || is_default(prefix) && is_remembered(&lost))
                && check.hazards.len() < MOST_LISTED
            {
                check.hazards.push(format!(
                    "{} between {} and {prefix} {ORPHANED}",
                    mbit(Some(there + back)),
                    map.name(far)
                ));
            }
        }
        demands.extend(by_heir.into_iter().flat_map(|(heir, mbit)| passing(far, [me, heir], mbit)));
    }
    Handover { demands, check }
}
