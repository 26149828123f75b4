//! Tells the forwarding plane of a route's paths: all of them, and for each rule those that it allows.

use super::{Newborns, Route};
use crate::ingress::steps::{links, way};
use crate::ingress::view::View;
use crate::map::{Step, metered_tunnels};
use crate::{Detours, Metered, PathId, Rule, RuleId};

impl Route {
    pub(super) fn publish(&mut self, node: &mut View<'_>) {
        if !self.has_detours() {
            // A flow that has come back to the vector must stay there for its hold, even if new detours are made.
            self.moved.retain(|_, (path, stays_until)| *path == PathId::VECTOR && node.now < *stays_until);
        }
        self.published_protection = self.protection();
        let is_needed = self.has_detours()
            || self.has_rules()
            || self.faults.test.is_some()
            || self.published_protection.is_some();
        let detours = is_needed.then(|| Detours {
            ruled: self.ruled(node),
            ..self.detours_under(node, &Rule::default(), PathId::VECTOR, &self.newborns)
        });
        node.vector.set_detours(self.dest, detours);
    }

    /// As [`Detours::ruled`]. A rule that is still looking for a home is left out.
    fn ruled(&self, node: &View<'_>) -> Vec<(RuleId, Option<Detours>)> {
        let under = |id, home, newborns| self.detours_under(node, node.rule(id), home, newborns);
        let frugal = self
            .frugal_newborns
            .iter()
            .map(|it| (RuleId::FAILURE, Some(under(RuleId::FAILURE, PathId::VECTOR, it))));
        let with_homes = self.homes.iter().filter_map(|(&id, home)| match self.home(id) {
            Some(path) => Some((id, Some(under(id, path, &home.newborns)))),
            None => home.is_forbidden.then_some((id, None)),
        });
        frugal.chain(with_homes).collect()
    }

    /// What the rule allows of the route. Everything is checked here, so no mistake in a plan can let a packet stray.
    fn detours_under(&self, node: &View<'_>, rule: &Rule, home: PathId, newborns: &Newborns) -> Detours {
        let paths = || self.detours().filter(|&(id, _)| self.is_allowed(rule, id));
        // Tests and copies are no overflow, so they cross a metered tunnel only where the rule's home does.
        let needed = self.metered_on(node, home);
        let is_frugal = |path: &[Step]| rule.allows_all(path) && metered_tunnels(path) <= needed;
        let second =
            self.second().map(|it| (it.id, &it.path.steps)).or(self.standby.as_ref().map(|it| (it.0, &it.1)));
        let second = second.filter(|(_, steps)| is_frugal(steps));
        let mut protection = self.published_protection.clone().filter(|_| second.is_some());
        if let Some(it) = &mut protection {
            it.first.take_if(|id| !is_frugal(&self.paths[id].steps));
        }
        let is_tested = self.faults.test.as_ref().is_some_and(|test| match rule.metered {
            Metered::Never | Metered::Failure => is_frugal(&test.steps),
            // The flows may have been on a metered path for lack of room when it went dark.
            Metered::Overflow | Metered::Saving(_) => rule.allows_all(&test.steps),
        });
        let ways = paths().map(|(id, path)| (id, &path.steps)).chain(second);
        let ways = ways.filter(|(_, steps)| rule.is_bound() || metered_tunnels(steps) > 0);
        // A flow whose path has gone falls back on the home of that moment, and stays there if another becomes the home.
        let moved = self.moved.iter().filter(|it| rule.follows_vector() || self.is_allowed(rule, it.1.0));
        Detours {
            paths: paths().map(|(id, path)| (id, links(&path.steps))).collect(),
            moved: moved.map(|(&flow, &(path, _))| (flow, path)).collect(),
            births: newborns.births.clone(),
            refuges: newborns.refuges.clone(),
            metered: self.paths.iter().filter_map(|(&id, path)| path.quotas.map(|_| id)).collect(),
            test: self.faults.test().filter(|_| is_tested),
            protection,
            home,
            allows_vector: !rule.is_bound(),
            ways: ways.map(|(id, steps)| (id, way(steps))).collect(),
            ruled: Vec::new(),
        }
    }

    /// How many metered tunnels the path crosses.
    pub(super) fn metered_on(&self, node: &View<'_>, id: PathId) -> u32 {
        match id {
            PathId::VECTOR => node.vector.metric(self.dest).metered_tunnels(),
            _ => metered_tunnels(&self.paths[&id].steps),
        }
    }
}
