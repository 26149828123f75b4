//! What a route tells the owner of a tunnel that it might leave.

use std::collections::BTreeMap;

use super::plan::{Move, is_bulk};
use super::probes::Reports;
use crate::map::{Step, Tunnel};
use crate::wire::{Class, Lot, MAX_HOPS, Offer};
use crate::{Flow, NodeId, PathId};

/// Flows share a lot while their rates and their harms are within this factor of the first's.
const ALIKE: f64 = 1.5;

impl Offer {
    /// An offer without lots, which says what these flows send into the tunnel.
    pub(super) fn describing(
        (dest, tunnel): (NodeId, Tunnel),
        reports: &Reports,
        paths: &BTreeMap<PathId, Vec<Step>>,
        flows: &[Flow],
    ) -> Self {
        let mut offer = Self::none(tunnel.1, dest);
        for (&id, path) in paths {
            let Some(at) = path.iter().position(|step| step.tunnel == tunnel) else { continue };
            let is_firm =
                |flow: &&Flow| flow.path == id && reports.get(tunnel).is_none_or(|hop| !is_bulk(flow, hop));
            let sending: f64 = flows.iter().filter(is_firm).map(|flow| flow.rate).sum();
            let before = path[..at].iter().filter_map(|step| reports.get(step.tunnel));
            offer.sending += sending;
            offer.hidden +=
                sending * (1.0 - before.map(|hop| 1.0 / hop.fullness().max(1.0)).product::<f64>());
        }
        offer
    }

    /// Makes lots of the moves that relieve the tunnel.
    pub(super) fn add_lots(&mut self, tunnel: Tunnel, moves: &[Move]) {
        let mut first = None::<&Move>;
        for it in moves.iter().filter(|it| it.relieves.contains(&tunnel)) {
            self.bulk = it.class == Class::Bulk;
            let near = |a: f64, b: f64| a.max(b) <= ALIKE * a.min(b);
            let alike =
                first.is_some_and(|first| near(first.flow.rate, it.flow.rate) && near(first.value, it.value));
            match self.lots.last_mut().filter(|lot| alike && !self.bulk && lot.flows < u16::MAX) {
                Some(lot) => (lot.rate, lot.flows) = (lot.rate + it.flow.rate, lot.flows + 1),
                None => {
                    self.lots.push(Lot { rate: it.flow.rate, flows: 1, value: it.value });
                    first = Some(it);
                }
            }
        }
        self.lots.truncate(MAX_HOPS);
    }
}
