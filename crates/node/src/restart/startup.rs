//! This node's return from a restart.

use std::collections::{BTreeMap, BTreeSet};

use neap_core::{NodeId, SavedPath, Span, Time};
use neap_plane::{Awaited, RESTART_WAIT};

use super::handover::Handover;
use super::returns::LONGEST_WAIT;
use super::route::{is_last_resort, may_improve};
use crate::context::Context;
use crate::peers::Peers;

/// A node that has restarted has every route back within the time of a repair.
pub const LEARNING: Span = Span::secs(10);

/// The paths that flows had when the last run stopped, by destination, until they are back on them.
type Detours = BTreeMap<NodeId, Vec<SavedPath>>;

pub enum Startup {
    /// Some neighbours may have yet to answer. So packets wait for their detours, and take no last resort unless their
    /// destination's id is among the `last_resorts`, which had no better route in the last run either.
    AwaitingNeighbours { last_resorts: BTreeSet<u16>, detours: Detours },
    /// Packets take any route, and wait if there is none.
    Learning { detours: Detours },
    /// The restart no longer explains a missing route, or the start was no restart.
    Settled,
}

/// Names the counters of all that this run has dropped so far, so that the log explains a loss in its restart.
fn log_drops(cx: &Context) {
    let counters = serde_json::to_value(cx.plane.totals.read()).expect("plain data serialises");
    let counters = counters.as_object().into_iter().flatten();
    let drops = counters.filter(|(name, count)| name.ends_with("_drops") && **count != 0);
    let drops = Vec::from_iter(drops.map(|(name, count)| format!("{name} {count}")));
    if !drops.is_empty() {
        tracing::info!("dropped in the {:.0} s since the restart: {}", LEARNING.as_secs(), drops.join(", "));
    }
}

impl Startup {
    pub fn after_restart(peers: &Peers, handover: &Handover) -> Self {
        // The configuration may have changed, and with it the links' numbers.
        let renumber = |(name, path): &(String, SavedPath)| {
            let mut path = path.clone();
            path.link = peers.iter().find(|(_, peer)| peer.name == *name)?.0;
            Some(path)
        };
        let detours = handover.detours.iter();
        let detours =
            detours.map(|(&dest, paths)| (NodeId(dest), paths.iter().filter_map(renumber).collect()));
        Self::AwaitingNeighbours { last_resorts: handover.last_resorts.clone(), detours: detours.collect() }
    }

    pub fn is_settled(&self) -> bool {
        matches!(self, Self::Settled)
    }

    /// When the packets that wait for a better route must be let go.
    pub fn deadline(&self, cx: &Context) -> Time {
        match self {
            Self::AwaitingNeighbours { .. } => cx.started + LONGEST_WAIT,
            Self::Learning { .. } | Self::Settled => Time::NEVER,
        }
    }

    /// Moves on to the stage that is due. Puts flows back on the last run's detours, once their destination has a route
    /// and their neighbours have answered.
    pub fn advance(&mut self, cx: &mut Context, now: Time, peers: &Peers) {
        if let Self::AwaitingNeighbours { detours, .. } = self
            && now >= cx.started + LONGEST_WAIT
        {
            *self = Self::Learning { detours: std::mem::take(detours) };
        }
        if matches!(self, Self::Learning { .. }) && now >= cx.started + LEARNING {
            cx.router.recall(&[]);
            log_drops(cx);
            *self = Self::Settled;
        }
        let (detours, may_wait) = match self {
            Self::AwaitingNeighbours { detours, .. } => (detours, true),
            Self::Learning { detours } => (detours, false),
            Self::Settled => return,
        };
        let table = cx.router.table();
        let is_due = |dest: &NodeId, paths: &mut Vec<SavedPath>| {
            let are_open = paths.iter().all(|path| table.open_port(path.link).is_some());
            table.next_hop(*dest).is_some() && (are_open || !may_wait)
        };
        for (dest, paths) in detours.extract_if(.., is_due).collect::<Vec<_>>() {
            cx.router.resume_detours(now, &cx.plane.meters(now, peers.meters()), dest, &paths);
        }
    }

    /// What packets wait for on account of this node's own restart.
    pub fn awaited(&self, cx: &Context, now: Time) -> Awaited {
        let held: BTreeSet<_> = match self {
            Self::Settled => return Awaited::default(),
            Self::Learning { .. } => BTreeSet::new(),
            Self::AwaitingNeighbours { last_resorts, detours } => {
                let is_poor =
                    |node| is_last_resort(now, &cx.router, node) && may_improve(now, &cx.router, node);
                let must_wait = |node: &NodeId| {
                    detours.contains_key(node) || !last_resorts.contains(&node.0) && is_poor(*node)
                };
                cx.routed.iter().copied().filter(must_wait).collect()
            }
        };
        Awaited {
            own: true,
            any_until: cx.started + RESTART_WAIT,
            nodes: held.clone(),
            held,
            ..Awaited::default()
        }
    }
}
