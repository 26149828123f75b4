//! The traffic that a drained node hands over with its anycast addresses and the networks that it shares.

use std::collections::BTreeMap;
use std::path::Path;

use super::FleetMap;
use super::fit::Demand;
use crate::control::errand::{self, Errand, Heir, Replies};

/// So many of the nodes with the most traffic to and from the drained one are asked.
const MOST_ASKED: usize = 256;

#[derive(Default)]
pub(super) struct Handover {
    pub demands: Vec<Demand>,
    /// The traffic with nodes that did not say whether it would go to another.
    pub unknown_mbit: f64,
}

/// Whether another node would take over any of this one's prefixes.
pub(super) fn has_heirs(socket: &Path, me: u16) -> bool {
    errand::ask(socket, None, Errand::Heirs { node: me }).is_ok_and(|it: Vec<Heir>| !it.is_empty())
}

/// Running connections stay with a drained node, but only until it stops. So all of them count.
pub(super) fn handover(socket: &Path, map: &FleetMap, me: u16) -> Handover {
    let mut partners = BTreeMap::<_, f64>::new();
    for it in map.flows.iter().filter(|it| it.from_id == me || it.to_id == me) {
        *partners.entry(if it.from_id == me { it.to_id } else { it.from_id }).or_default() += it.rate_mbit;
    }
    let mut partners = Vec::from_iter(partners);
    partners.sort_by(|a, b| b.1.total_cmp(&a.1));
    let replies: Vec<Replies> = errand::ask(socket, None, Errand::Replies).unwrap_or_default();
    let ask = |&(far, _): &_| errand::ask::<Vec<Heir>>(socket, Some(far), Errand::Heirs { node: me }).ok();
    let mut answers = errand::for_each(&partners[..partners.len().min(MOST_ASKED)], ask).into_iter();
    let mut handover = Handover::default();
    for (far, mbit) in partners {
        let Some(heirs) = answers.next().flatten() else {
            handover.unknown_mbit += mbit;
            continue;
        };
        let mut by_heir = BTreeMap::<_, [f64; 2]>::new();
        for Heir { prefix, node, mbit } in heirs {
            let [there, back] = by_heir.entry(node).or_default();
            *there += mbit;
            *back += replies
                .iter()
                .filter(|it| (it.prefix, it.to) == (prefix, far))
                .map(|it| it.mbit)
                .sum::<f64>();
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
