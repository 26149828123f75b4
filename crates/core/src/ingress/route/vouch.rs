//! Keeps a detour whose probes are turned back by a crowded control stream, or are slow on a host that is short of time.
//!
//! That says nothing against its path, since a probe that meets a failure comes home and tells of it. If the detour were
//! dropped, its flows would overload the tunnel that they had left. The map tells of every failure too, at a cost that
//! does not grow with the number of routes, so it stands in for the probe.

use super::Route;
use crate::map::Graph;
use crate::owner::has_jumped;
use crate::{PathId, Time};

impl Route {
    /// Counts the path as confirmed when the probe was `sent`, if the map has all its tunnels at about their known costs.
    pub fn confirm_by_map(&mut self, graph: &Graph, id: PathId, sent: Time) {
        let second = self.second.as_mut().filter(|it| it.id == id).map(|it| &mut it.path);
        for path in self.paths.get_mut(&id).filter(|_| id != PathId::VECTOR).into_iter().chain(second) {
            if path.steps.iter().all(|step| graph.cost(step).is_some_and(|cost| !has_jumped(step.cost, cost)))
            {
                path.confirmed = path.confirmed.max(sent);
            }
        }
    }
}
