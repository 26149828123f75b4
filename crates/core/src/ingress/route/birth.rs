//! Where a route's new flows start. Placing one is no change, so this alone keeps flows that come and go from
//! overflowing a tunnel while the route is on hold.
//!
//! A new flow takes the path on which it would lose least, and of those without loss the cheapest in delay and tolls.

use super::{KEPT_UNUSED, Path, Route, carried};
use crate::admission::room::OVERFLOWING;
use crate::ingress::plan::crosses;
use crate::map::length;
use crate::node::{Node, typical_rate};
use crate::wire::Hop;
use crate::{Flow, Metric, PathId, Rate, Span, Time};

/// A route with this many flows is likely to gain another soon, and one like them.
pub(in crate::ingress) const FEW_FLOWS: usize = 5;
/// How often it chooses again between probes, while so few more could overflow a path.
const CHOOSE_EVERY: Span = Span::millis(101);

/// A tunnel's price begins to count at this fullness, just past Locality's room, and counts once for each step above it.
const PRICED: (f64, f64) = (0.82, 0.04);
/// From this fullness, just past where grants stop, any tunnel repels new flows: by a millisecond times the steps squared.
const REPELLING: (f64, f64) = (0.88, 0.02);

/// The delay that a new flow of this rate would meet on a tunnel, or cause to others, in microseconds. `hop` includes it.
///
/// So flows that come and go keep a full tunnel at about the level at which grants stop.
fn toll(hop: &Hop, rate: Rate) -> f64 {
    let steps = |(mark, step): (f64, f64)| (hop.fullness() - mark).max(0.0) / step;
    hop.price * rate / 1e6 * steps(PRICED) + 1_000.0 * steps(REPELLING).powi(2)
}

impl Route {
    /// The path's tunnels as last reported, with what this route has put on them since, and `more`.
    fn hops_with(&self, path: &Path, flows: &[Flow], more: Rate) -> impl Iterator<Item = Hop> {
        let unreported: Vec<_> =
            self.paths.iter().map(|(&id, it)| (it, carried(flows, id) - it.reported)).collect();
        path.steps.iter().zip(&path.hops).map(move |(step, hop)| {
            let sharing = unreported.iter().filter(|(other, _)| crosses(&other.steps, step.tunnel));
            Hop { firm: hop.firm + sharing.map(|it| it.1).sum::<Rate>() + more, ..*hop }
        })
    }

    pub(super) fn cheapest(&self, node: &mut Node<'_>) -> PathId {
        let (flows, vector) = (node.flows(self.dest), node.routes.metric(self.dest));
        let typical = if flows.len() >= FEW_FLOWS { typical_rate(&flows) } else { node.typical_rate() };
        let cost = |(&id, path): (&PathId, &Path)| {
            let (mut overflow, mut tolls) = (0.0, 0.0);
            for hop in self.hops_with(path, &flows, typical) {
                overflow += (hop.fullness() - OVERFLOWING).max(0.0);
                tolls += toll(&hop, typical);
            }
            let delay = if path.steps.is_empty() { vector } else { length(&path.steps) };
            ((overflow * 1e3) as u32, delay + Metric(tolls as u32), id)
        };
        let open = |&(&id, path): &(&PathId, &Path)| {
            // Nothing is known yet of a new flow's packets.
            let whole = path.hops.iter().all(|hop| hop.fits.is_none());
            id == PathId::VECTOR || whole && node.now - path.used < KEPT_UNUSED
        };
        self.paths.iter().filter(open).map(cost).min().map_or(PathId::VECTOR, |cheapest| cheapest.2)
    }

    pub(super) fn choose_newborn(&mut self, node: &mut Node<'_>) {
        if self.has_detours() {
            let cheapest = self.cheapest(node);
            if std::mem::replace(&mut self.newborn, cheapest) != cheapest {
                self.publish(node);
            }
        }
    }

    /// Chooses again if the next probe might come too late. Gives the time at which to call it again.
    pub fn watch_births(&mut self, node: &mut Node<'_>) -> Time {
        let flows = node.flows(self.dest);
        let few = (FEW_FLOWS - 1) as Rate * typical_rate(&flows);
        let is_tight = |path| self.hops_with(path, &flows, few).any(|hop| hop.is_overflowing());
        if !self.has_detours() || flows.len() < FEW_FLOWS || !self.paths.values().any(is_tight) {
            return Time::NEVER;
        }
        self.choose_newborn(node);
        node.now + CHOOSE_EVERY
    }
}
