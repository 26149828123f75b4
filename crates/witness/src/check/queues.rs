//! Which of a flow's losses a full queue may explain. The wire does not show why a packet was lost.
//!
//! Probes show when a flow crosses a `tight` tunnel, but an overfull one drops them too. The packets that do arrive
//! then show it, if they had fewer relays than any working way round the tight tunnels has.

use std::collections::HashMap;

use super::history::{Delivery, History, Span};
use crate::time::{Micros, SECOND};

/// A fault is listed from just before it struck until just after it was undone. Its tunnels may work for this long at either end.
const SLACK: Micros = SECOND;
/// No queue explains a longer gap, so such gaps add up to one wait as any darkness does.
const LONGEST_GAP: Micros = SECOND;

pub struct Queues<'a> {
    history: &'a History<'a>,
    /// For each flow, in order, the gaps from a packet that crossed a tight tunnel to the next that arrived.
    /// One in which a fault struck and the flow changed its path is left out, as it is a repair.
    gaps: Vec<Vec<Span>>,
}

/// The fewest hops to each node, over tunnels that these faults do not cut, with the tight ones or without.
fn fewest_hops(history: &History, from: usize, faults: &[usize], with_tight: bool) -> Vec<Option<usize>> {
    let is_cut = |ends| faults.iter().any(|&index| history.faults[index].cuts(ends));
    let usable = history.plan.tunnels.iter().filter(|it| (with_tight || !it.tight) && !is_cut(it.ends));
    let steps: Vec<_> = usable.flat_map(|tunnel| [tunnel.ends, [tunnel.ends[1], tunnel.ends[0]]]).collect();
    let mut hops = vec![None; history.plan.nodes.len()];
    hops[from] = Some(0);
    for count in 0..hops.len() {
        for &[near, far] in &steps {
            if hops[near] == Some(count) {
                hops[far].get_or_insert(count + 1);
            }
        }
    }
    hops
}

fn may_strike(history: &History, span: &Span) -> bool {
    history.faults.iter().any(|fault| (span.start - SLACK..span.end).contains(&fault.during.start))
}

impl<'a> Queues<'a> {
    pub fn new(history: &'a History<'a>) -> Self {
        let (mut known_hops, mut all_gaps) = (HashMap::new(), Vec::new());
        for (record, spec) in history.flows.iter().zip(&history.plan.flows) {
            let mut has_no_way_round = |got: &Delivery| {
                let in_force = history.faults.iter().enumerate().filter_map(|(index, fault)| {
                    (fault.during.start + SLACK..fault.during.end - SLACK)
                        .contains(&got.sent)
                        .then_some(index)
                });
                let [roomy, any] = known_hops
                    .entry((spec.from, in_force.collect::<Vec<_>>()))
                    .or_insert_with_key(|(from, faults)| {
                        [false, true].map(|tight| fewest_hops(history, *from, faults, tight))
                    });
                // A packet that no working way explains has crossed a one-way cut.
                let is_enough =
                    |least: Option<usize>| least.is_some_and(|least| usize::from(got.relays) + 1 >= least);
                is_enough(any[spec.to]) && !is_enough(roomy[spec.to])
            };
            let rounds_before = |at| record.paths.partition_point(|(sent, _)| *sent < at);
            let mut arrived: Vec<_> = record.got.iter().filter(|got| got.node == spec.to).collect();
            arrived.sort_unstable_by_key(|got| got.sent);
            let (mut gaps, mut last_tight) = (Vec::new(), None::<&Delivery>);
            for got in arrived {
                let alike = last_tight.filter(|last| last.relays == got.relays);
                // A way round may open long before the flow takes it. Its relays or its probes then show the move.
                let stays = alike.is_some_and(|last| {
                    rounds_before(last.sent) == rounds_before(got.sent)
                        && !may_strike(history, &(last.sent..got.sent))
                });
                let is_tight = stays || has_no_way_round(got);
                let gap = last_tight
                    .map(|last| last.sent..got.sent)
                    .filter(|gap| gap.end - gap.start <= LONGEST_GAP);
                gaps.extend(gap.filter(|gap| is_tight && alike.is_some() || !may_strike(history, gap)));
                last_tight = is_tight.then_some(got);
            }
            all_gaps.push(gaps);
        }
        Self { history, gaps: all_gaps }
    }

    /// Whether a tight tunnel's queue may have dropped the flow's packet that was sent then.
    pub fn may_have_dropped(&self, flow: usize, sent: Micros) -> bool {
        let (paths, gaps) = (&self.history.flows[flow].paths, &self.gaps[flow]);
        let probed = paths[..paths.partition_point(|(at, _)| *at <= sent)].last();
        let is_crossed = |[a, b]: [usize; 2]| {
            probed.is_none_or(|(_, path)| path.array_windows().any(|step| [[a, b], [b, a]].contains(step)))
        };
        self.history.plan.tunnels.iter().any(|tunnel| tunnel.tight && is_crossed(tunnel.ends))
            || gaps.get(gaps.partition_point(|gap| gap.end <= sent)).is_some_and(|gap| gap.contains(&sent))
    }
}
