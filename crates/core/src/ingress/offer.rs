//! Puts a plan's moves into the offer that a tunnel's owner gets.

use std::collections::BTreeMap;

use super::plan::Move;
use super::probes::Reports;
use super::route::carried;
use crate::map::{Step, Tunnel};
use crate::wire::{Class, Lot, MAX_HOPS, Offer};
use crate::{Flow, NodeId, PathId, Rate};

/// Flows share a lot while their rates and their harms are within this factor of the first's.
const ALIKE: f64 = 1.5;

/// What full tunnels before this one drop of the flows that cross it.
pub(super) fn hidden(
    reports: &Reports,
    paths: &BTreeMap<PathId, Vec<Step>>,
    flows: &[Flow],
    tunnel: Tunnel,
) -> Rate {
    let on_path = |(&id, path): (&PathId, &Vec<Step>)| {
        let before = &path[..path.iter().position(|step| step.tunnel == tunnel)?];
        let hops = before.iter().filter_map(|step| reports.get(step.tunnel));
        Some(carried(flows, id) * (1.0 - hops.map(|hop| 1.0 / hop.fullness().max(1.0)).product::<f64>()))
    };
    paths.iter().filter_map(on_path).sum()
}

pub(super) fn offer(
    dest: NodeId,
    tunnel: Tunnel,
    moves: &[Move],
    (hidden, growth): (Rate, Option<Rate>),
) -> Offer {
    let (mut lots, mut first) = (Vec::<Lot>::new(), None::<&Move>);
    for it in moves.iter().filter(|it| it.relieves.contains(&tunnel)) {
        let near = |a: f64, b: f64| a.max(b) <= ALIKE * a.min(b);
        let alike =
            first.is_some_and(|first| near(first.flow.rate, it.flow.rate) && near(first.value, it.value));
        match lots.last_mut().filter(|lot| alike && it.class != Class::Bulk && lot.flows < u16::MAX) {
            Some(lot) => (lot.rate, lot.flows) = (lot.rate + it.flow.rate, lot.flows + 1),
            None => {
                lots.push(Lot { rate: it.flow.rate, flows: 1, value: it.value });
                first = Some(it);
            }
        }
    }
    lots.truncate(MAX_HOPS);
    let bulk = first.is_some_and(|first| first.class == Class::Bulk);
    Offer { link: tunnel.1, dest, bulk, hidden, growth, lots }
}
