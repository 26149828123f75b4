//! The traffic that a drained node hands over with its anycast addresses and the networks that it shares.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use neap_api::control::errand::{Errand, Heir, Replies};
use neap_api::control::{self, DEFAULT_TIMEOUT, Daemon, Error, Request, Route, Status};
use neap_api::map::FleetMap;
use neap_packet::is_default;

use super::fit::{Demand, Distances, Drain, NOISE_MS};
use super::questions::{MOST_LISTED, census};
use super::refusals::{self, Succession};
use crate::columns::mbit;

/// So many of the nodes with the most traffic to and from the drained one are asked.
pub(super) const MOST_ASKED: usize = 256;

#[derive(Default)]
pub(super) struct Handover {
    pub demands: Vec<Demand>,
    /// The traffic with nodes that did not say whether it would go to another.
    pub unknown_mbit: f64,
    /// In words, the traffic that no other node would take.
    pub stranded: Vec<String>,
    /// In words, the traffic of which it is not known whether its next node would take it.
    pub possible_refusals: Vec<String>,
}

/// The prefixes of this node that others have too, and those others.
#[derive(Clone, Default)]
pub struct Shared {
    me: u16,
    prefixes: BTreeSet<IpNet>,
    nodes: BTreeSet<u16>,
    /// An exit keeps no note of the default routes that it does not accept, so only its clients know of lost fellows.
    is_exit: bool,
    /// The node was drained before this command, so no check has seen the traffic that has left it.
    was_drained: bool,
}

impl Shared {
    /// It is for the senders to say who may serve a prefix. An exit, for one, does not accept another's default route.
    pub(super) fn ask(daemon: &dyn Daemon, own: &Status) -> Result<Self, Error> {
        let routes: Vec<Route> = control::ask(daemon, &Request::Routes, DEFAULT_TIMEOUT)?;
        let heirs: Vec<Heir> =
            control::ask_node(daemon, None, Errand::Heirs { node: own.id }).unwrap_or_default();
        let mut shared = Self {
            me: own.id,
            prefixes: heirs.iter().filter(|it| !it.lost.is_empty()).map(|it| it.prefix).collect(),
            nodes: BTreeSet::new(),
            was_drained: own.drained,
            is_exit: own.prefixes.iter().copied().any(is_default),
        };
        let own = BTreeSet::from_iter(&own.prefixes);
        for Route { id, prefixes, refused, suspended, .. } in routes {
            for prefix in [prefixes, refused, suspended].into_iter().flatten().filter(|it| own.contains(it)) {
                shared.prefixes.insert(prefix);
                shared.nodes.insert(id);
            }
        }
        Ok(shared)
    }

    /// Gives in words the traffic that has no node but this one, as its standby has failed or refuses it.
    pub fn stranded(&self, daemon: &dyn Daemon) -> Result<Vec<String>, Error> {
        if self.is_empty() {
            return Ok(Vec::new());
        }
        let map = census(daemon, true)?;
        let moved = map
            .flows
            .iter()
            .filter(|it| self.was_drained && it.from_id != self.me && self.nodes.contains(&it.to_id));
        let succession = |(from, receiver)| {
            let servers = self.prefixes.iter().map(|&prefix| (prefix, receiver)).collect();
            Succession { from, gateway: self.me, receiver, servers }
        };
        let moved = Vec::from_iter(
            BTreeSet::from_iter(moved.map(|it| (it.from_id, it.to_id))).into_iter().map(succession),
        );
        let mut stranded =
            [handover(daemon, &map, self).stranded, refusals::by_heirs(daemon, &map, &moved).certain]
                .concat();
        stranded.dedup();
        Ok(stranded)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.prefixes.is_empty() && !self.is_exit
    }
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

    /// Whether the sender would leave the one node for the other. It does for a fifth and half a millisecond.
    pub fn would_change(&mut self, from: u16, present: u16, other: u16) -> bool {
        self.after.ms(from, present) > 1.2 * self.after.ms(from, other) + 0.5
    }
}

/// What the node sends from each of its prefixes to each other node. A node that does not say sends nothing.
pub(super) fn replies(daemon: &dyn Daemon, node: u16) -> BTreeMap<(IpNet, u16), f64> {
    let replies: Vec<Replies> = control::ask_node(daemon, Some(node), Errand::Replies).unwrap_or_default();
    replies.iter().map(|it| ((it.prefix, it.to), it.mbit)).collect()
}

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
    let mut partners = Vec::from_iter(partners);
    partners.sort_by(|a, b| b.1.total_cmp(&a.1));
    let (replies, mut choice) = (replies(daemon, me), Choice::new(map, &Drain::Node(me)));
    let ask =
        |&(far, _): &_| control::ask_node::<Vec<Heir>>(daemon, Some(far), Errand::Heirs { node: me }).ok();
    let mut answers = control::for_each(daemon, &partners[..partners.len().min(MOST_ASKED)], ask).into_iter();
    // An exit that has been forgotten here is retired, though its clients may still remember it.
    let known: BTreeSet<u16> = control::ask_node(daemon, None, Errand::Known).unwrap_or_default();
    let is_remembered = |nodes: &[u16]| nodes.iter().any(|it| known.contains(it));
    let (mut handover, mut senders) = (Handover::default(), Vec::new());
    for (far, total) in partners {
        let Some(heirs) = answers.next().flatten() else {
            handover.unknown_mbit += total;
            continue;
        };
        let mut by_heir = BTreeMap::<_, [f64; 2]>::new();
        let mut servers = BTreeMap::from_iter(heirs.iter().map(|it| (it.prefix, me)));
        for Heir { prefix, node, mbit: there, others, lost } in heirs {
            let back = replies.get(&(prefix, far)).copied().unwrap_or(0.0);
            if there + back <= 0.0 {
                continue;
            }
            if node != me {
                let heir = choice.nearest(far, std::iter::once(node).chain(others)).unwrap_or(node);
                servers.insert(prefix, heir);
                let sums = by_heir.entry(heir).or_default();
                *sums = [sums[0] + there, sums[1] + back];
            } else if (shared.prefixes.contains(&prefix) || is_default(prefix) && is_remembered(&lost))
                && handover.stranded.len() < MOST_LISTED
            {
                handover.stranded.push(format!(
                    "{} between {} and {prefix} has no other node that serves it and is undrained",
                    mbit(Some(there + back)),
                    map.name(far)
                ));
            }
        }
        senders.extend((!by_heir.is_empty()).then_some(Succession {
            from: far,
            gateway: me,
            receiver: me,
            servers,
        }));
        handover.demands.extend(by_heir.into_iter().flat_map(|(heir, mbit)| passing(far, [me, heir], mbit)));
    }
    let refusals = refusals::by_heirs(daemon, map, &senders);
    handover.stranded.extend(refusals.certain);
    Handover { possible_refusals: refusals.possible, ..handover }
}
