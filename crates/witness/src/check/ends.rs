//! Takes the waits of busy end hosts out of a flow's delay, where they can be told from its path.
//!
//! Beacons pass no daemon, and a flow passes one at each end. On a busy host those wait for a core, whatever the route.
//! Other flows do not show that wait, since it depends on when in the scheduler's round a flow sends. But some of
//! the flow's own packets find the daemons awake, whereas a standing queue delays them all.
//!
//! A relay's wait would look the same and does count, so this is only for a flow on a direct tunnel that no path beats.
//! So would a wait in the tunnel's own queue, so it is only while a fault lists one of the ends as `busy`.

use std::collections::HashMap;

use super::history::{Delivery, History};
use super::model::Model;
use crate::time::{Micros, SECOND};

/// A scheduler's slice or two. What a packet waited beyond this still counts.
const LONGEST_WAIT: Micros = 10_000;

pub struct Ends<'a> {
    model: &'a Model,
    /// By flow and second, for those on the fastest direct tunnel: the least delay of a packet without relays.
    least: HashMap<(usize, Micros), Micros>,
}

impl<'a> Ends<'a> {
    pub fn new(history: &History, model: &'a Model) -> Self {
        let mut least = HashMap::new();
        for (flow, (record, spec)) in history.flows.iter().zip(&history.plan.flows).enumerate() {
            for got in record.got.iter().filter(|got| got.relays == 0 && got.node == spec.to) {
                let is_busy = history.faults.iter().any(|fault| {
                    fault.during.contains(&got.sent)
                        && [spec.from, spec.to].iter().any(|end| fault.busy.contains(end))
                });
                if is_busy && model.direct_is_fastest(spec.from, spec.to, got.sent) {
                    let delay = least.entry((flow, (got.sent - model.zero) / SECOND)).or_insert(Micros::MAX);
                    *delay = (got.at - got.sent).min(*delay);
                }
            }
        }
        Self { model, least }
    }

    pub fn forgives_any(&self) -> bool {
        !self.least.is_empty()
    }

    /// How long the packet waited in its end hosts, as far as that is known.
    pub fn wait(&self, flow: usize, got: &Delivery) -> Micros {
        let least =
            self.least.get(&(flow, (got.sent - self.model.zero) / SECOND)).filter(|_| got.relays == 0);
        least.map_or(0, |least| (got.at - got.sent - least).min(LONGEST_WAIT))
    }
}
