//! The traffic that a drained node hands over with its anycast addresses and the networks that it shares.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use ipnet::IpNet;

use super::FleetMap;
use super::fit::Demand;
use super::survey::{MOST_LISTED, name};
use crate::columns::mbit;
use crate::control::errand::{self, Errand, Heir, Replies};
use crate::control::{self, DEFAULT_TIMEOUT, Error, Request, Route, Status};

/// So many of the nodes with the most traffic to and from the drained one are asked.
const MOST_ASKED: usize = 256;

#[derive(Default)]
pub(super) struct Handover {
    pub demands: Vec<Demand>,
    /// The traffic with nodes that did not say whether it would go to another.
    pub unknown_mbit: f64,
    /// In words, the traffic that no other node would take.
    pub stranded: Vec<String>,
}

/// The prefixes of this node that others have too, and those others.
#[derive(Clone, Default)]
pub(super) struct Shared {
    prefixes: BTreeSet<IpNet>,
    nodes: BTreeSet<u16>,
}

impl Shared {
    /// It is for the senders to say who may serve a prefix. An exit, for one, does not accept another's default route.
    pub fn ask(socket: &Path, own: &Status) -> Result<Self, Error> {
        let routes: Vec<Route> = control::ask(socket, &Request::Routes, DEFAULT_TIMEOUT)?;
        let (own, mut shared) = (BTreeSet::from_iter(&own.prefixes), Self::default());
        for Route { id, prefixes, refused, suspended, .. } in routes {
            for prefix in [prefixes, refused, suspended].into_iter().flatten().filter(|it| own.contains(it)) {
                shared.prefixes.insert(prefix);
                shared.nodes.insert(id);
            }
        }
        Ok(shared)
    }

    pub fn is_empty(&self) -> bool {
        self.prefixes.is_empty()
    }
}

/// Running connections stay with a drained node, but only until it stops. So all of them count.
pub(super) fn handover(socket: &Path, map: &FleetMap, me: u16, shared: &Shared) -> Handover {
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
    let replies: Vec<Replies> = errand::ask(socket, None, Errand::Replies).unwrap_or_default();
    let replies = BTreeMap::from_iter(replies.iter().map(|it| ((it.prefix, it.to), it.mbit)));
    let ask = |&(far, _): &_| errand::ask::<Vec<Heir>>(socket, Some(far), Errand::Heirs { node: me }).ok();
    let mut answers = errand::for_each(&partners[..partners.len().min(MOST_ASKED)], ask).into_iter();
    let mut handover = Handover::default();
    for (far, total) in partners {
        let Some(heirs) = answers.next().flatten() else {
            handover.unknown_mbit += total;
            continue;
        };
        let mut by_heir = BTreeMap::<_, [f64; 2]>::new();
        for Heir { prefix, node, mbit: there } in heirs {
            let back = replies.get(&(prefix, far)).copied().unwrap_or(0.0);
            if node != me {
                let sums = by_heir.entry(node).or_default();
                *sums = [sums[0] + there, sums[1] + back];
            } else if there + back > 0.0
                && shared.prefixes.contains(&prefix)
                && handover.stranded.len() < MOST_LISTED
            {
                handover.stranded.push(format!(
                    "{} between {} and {prefix} has no other node that serves it and is undrained",
                    mbit(Some(there + back)),
                    name(map, far)
                ));
            }
        }
        for (heir, [there, back]) in by_heir {
            let both = [([far, me], [far, heir], there), ([me, far], [heir, far], back)];
            let demands =
                both.map(|([from, to], becomes, mbit)| Demand { tunnel: None, from, to, becomes, mbit });
            handover.demands.extend(demands.into_iter().filter(|it| it.mbit > 0.0));
        }
    }
    handover
}
