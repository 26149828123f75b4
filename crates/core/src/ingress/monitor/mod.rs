//! Checks each path in use from end to end, and finds those that are dark although their tunnels seem sound.
//!
//! The ingress polls each node that it sends to, and compares the receipt with what it has sent. Routine polls
//! travel with hellos, and so wake nobody. Only a receipt is evidence: a poll that goes unanswered shows nothing.
//! The egress keeps nothing for a poll, and answers each one once.

mod chance;
mod silences;
mod stream;
mod trace;
mod watch;

use std::collections::BTreeMap;

pub(super) use self::silences::MOST_KINDS;
pub(super) use self::stream::StreamLoss;
pub(super) use self::watch::DarkPath;
use self::watch::Watch;
use super::probes::Probes;
use crate::ingress::view::View;
use crate::wire::{Body, FarClock, Poll, Receipt};
use crate::{NodeId, PathLabel, Span, Time};

/// How often the meter is read for new destinations.
const DISCOVER_EVERY: Span = Span::millis(500);
/// A receipt names the flows that have been silent for this long.
const LEAST_SILENCE: Span = Span::secs(1);

#[derive(Clone, Default)]
pub(super) struct Monitor {
    pub watches: BTreeMap<NodeId, Watch>,
    next_discovery: Time,
}

impl Monitor {
    /// Sends the polls that are due. Call it with every round of hellos.
    pub fn tick(&mut self, node: &mut View<'_>, probes: &mut Probes) {
        let now = node.now;
        if now >= self.next_discovery {
            self.next_discovery = now + DISCOVER_EVERY;
            let mut dests = node.meter.streams().map_or(Vec::new(), |meter| meter.destinations());
            dests.sort_unstable();
            self.watches.retain(|dest, _| dests.binary_search(dest).is_ok());
            for dest in dests {
                self.watches.entry(dest).or_insert_with(|| Watch::new(node.me(), dest, now));
            }
        }
        let mut due: Vec<_> =
            self.watches.values_mut().filter(|watch| watch.due <= now || watch.has_backlog).collect();
        due.sort_by_key(|watch| watch.due);
        for watch in due {
            // Half of the allowance is left for the padding that tests this node's own tunnels.
            let allowance = &node.allowances.troubled;
            if node.runs_late || !allowance.has(now, allowance.most() as usize / 2) {
                return;
            }
            if watch.due <= now { watch.poll(node, probes) } else { watch.poll_backlog(node) }
        }
    }
}

/// Tells an ingress what has arrived here, and how many `hops` its poll took.
pub(crate) fn answer_poll(node: &mut View<'_>, ingress: NodeId, poll: &Poll, hops: u8) {
    let Some(meter) = node.meter.streams() else { return };
    let arrived = meter.arrived_from(ingress);
    let unsure = node.runs_late || arrived.is_none();
    let mut streams = arrived.unwrap_or_default();
    streams.retain(|it| poll.streams.contains(&it.id) || it.id.path == PathLabel::UNKNOWN);
    streams.truncate(Poll::MOST_STREAMS + 1);
    let silences = (0..).zip(poll.flows.iter().map(|&digest| meter.flow_silence(ingress, digest)));
    let silent = silences.filter(|it| it.1 >= LEAST_SILENCE).take(Receipt::MOST_SILENT).collect();
    let reports = meter.report_blocks(ingress, &poll.blocks);
    let clock = node.clock.zip(poll.skew).filter(|_| !reports.blocks.is_empty());
    let clock = clock.map(|((era, steady_for), skew)| FarClock { era, steady_for, skew });
    let (number, urgent, hops) = (poll.number, poll.urgent, hops.min(Receipt::MOST_HOPS).try_into().ok());
    let mut receipt =
        Receipt { number, urgent, unsure, streams, silent, reports, is_truncated: false, clock, hops };
    receipt.truncate();
    node.notify(ingress, Body::Receipt(receipt));
}
