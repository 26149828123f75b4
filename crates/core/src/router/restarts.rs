//! What a router is told of a neighbour's orderly restart, and what it hands on over its own.

use super::Router;
use crate::link::LAST_RESORT;
use crate::{LinkId, Meter, Metric, NodeId, SavedPath, Span, Time};

impl Router {
    /// The neighbour has said that it is about to stop. If it then ends the epoch and is back by `until`, the link has
    /// not failed, so it is neither put on probation nor nearer to being shunned.
    pub fn expect_restart(&mut self, link: LinkId, until: Time) {
        self.link_mut(link).into_iter().for_each(|link| link.expect_restart(until));
    }

    /// Says that the last run reached a neighbour by `used`, and that `spare` led to it too. The restart gate then needs that
    /// neighbour's table only by the first.
    pub fn resume_spare_link(&mut self, spare: LinkId, used: LinkId) {
        self.gate.stand_ins.insert(spare, used);
    }

    /// The link's last round trip, if its neighbour is dead. It may be asked after the goodbye.
    pub fn round_trip_if_dead(&self, now: Time, link: LinkId) -> Option<Span> {
        self.links.get(link.index())?.as_ref()?.round_trip_if_dead(now)
    }

    /// Says that a run which has only just stopped found the link [dead](Self::round_trip_if_dead). The restart gate then waits
    /// little more than that round trip for a sign of life.
    pub fn resume_dead_link(&mut self, link: LinkId, round_trip: Span) {
        self.link_mut(link).into_iter().for_each(|link| link.resume_dead(round_trip));
        self.gate.dead.insert(link, round_trip);
    }

    /// What this node's own drain adds to each of its routes.
    pub fn drain_penalty(&self) -> Metric {
        if self.drained { LAST_RESORT } else { Metric::ZERO }
    }

    /// The share of its packets that the link loses through a fault of its own, if it is lossy.
    pub fn loss(&self, link: LinkId) -> Option<f64> {
        Some(self.links.get(link.index())?.as_ref()?.loss()).filter(|&loss| loss > 0.0)
    }

    /// Has a link start with the [loss](Self::loss) that it had in the last run, and with the hole that the meter shows.
    pub fn resume_health(&mut self, link: LinkId, loss: Option<f64>, meter: &impl Meter) {
        let fits = meter.fits(link);
        self.link_mut(link).into_iter().for_each(|link| link.resume_health(loss.unwrap_or(0.0), fits));
    }

    /// The paths that this node's own flows take to each destination that has detours. Call it before the links close.
    pub fn save_detours(&mut self, now: Time, meter: &impl Meter) -> Vec<(NodeId, Vec<SavedPath>)> {
        let (traffic, mut parts) = self.traffic(now, meter);
        traffic.ingress.save(&parts.ingress())
    }

    /// Has the flows to `dest` take the paths that they had in the last run. Call it once `dest` has a route. A path is
    /// left out unless its link is [open](crate::Table::open_port).
    pub fn resume_detours(&mut self, now: Time, meter: &impl Meter, dest: NodeId, paths: &[SavedPath]) {
        let (traffic, mut parts) = self.traffic(now, meter);
        traffic.ingress.resume(&mut parts.ingress(), dest, paths);
    }
}
