//! Gives each [`Rule`] that is in use its *home*: the path that is to its flows what the vector's is to all others.
//!
//! A home is an ordinary detour, which is probed, shed from and shortened like any other. It differs in two ways. It
//! stays while its rule is in use, even without flows. And the rule's flows fall back on it, so another is found as soon
//! as it fails. Like any repair, that ignores the hold and asks for no room.
//!
//! A rule's first home is no change of the route, since the rule's flows had no path before.

use std::collections::BTreeSet;

use super::{Newborns, Path, Route};
use crate::ingress::context::{Context, LOOK_FOR_LIST};
use crate::ingress::plan::worth_taking;
use crate::ingress::probes::is_same;
use crate::ingress::steps::{URGENT, nodes};
use crate::ingress::view::View;
use crate::link::LAST_RESORT;
use crate::map::{FRESH_MAP, Map, RECENT_MAP, Step, is_longer, metered_tunnels};
use crate::vector::SETTLING;
use crate::{Cause, Event, Flow, Metric, PathId, Rule, RuleId, Span, Time};

/// How long a rule keeps its home, or the finding that it has none, after its last use.
const KEPT_IDLE: Span = Span::secs(60);
/// How often a rule that has long had no allowed path looks for one, unless a tunnel has come back.
const LOOKS_EVERY: Span = Span::secs(3);
/// A tunnel that has come up is in every node's map within about this time.
const MAP_CATCHES_UP: Span = Span::millis(1500);

#[derive(Clone, Debug, Default)]
pub(super) struct Home {
    /// The rule as it was when the path was chosen.
    rule: Rule,
    /// It counts only while the route still has that path.
    path: Option<PathId>,
    /// The map has paths to the destination, and the rule allows none of them.
    pub is_forbidden: bool,
    /// Packets of the rule have been sent or dropped, so a new path is a change.
    has_served: bool,
    used: Time,
    /// When it last had a path, or was first wanted.
    had_path: Time,
    searched: Option<Time>,
    pub newborns: Newborns,
}

impl Route {
    /// Notes that packets of the rule are waiting for a path.
    pub fn want_home(&mut self, node: &View<'_>, id: RuleId) {
        if let Some(rule) = node.vector.table.rule(id).filter(|rule| !rule.follows_vector()) {
            let new = || Home { rule: rule.clone(), had_path: node.now, ..Home::default() };
            self.homes.entry(id).or_insert_with(new).used = node.now;
        }
    }

    pub fn has_rules(&self) -> bool {
        !self.homes.is_empty()
    }

    pub(super) fn home(&self, id: RuleId) -> Option<PathId> {
        self.homes.get(&id)?.path.filter(|path| self.paths.contains_key(path))
    }

    pub(super) fn is_home(&self, path: PathId) -> bool {
        self.homes.values().any(|home| home.path == Some(path))
    }

    /// Whether some rule has lost its home, and has yet to look for another.
    pub fn has_lost_home(&self) -> bool {
        self.homes.iter().any(|(&id, home)| home.path.is_some() && self.home(id).is_none())
    }

    /// Whether packets of the rule may take the path. Nothing binds the vector's, so a bound rule never allows that.
    pub(super) fn is_allowed(&self, rule: &Rule, id: PathId) -> bool {
        let allows =
            |path: &Path| if id == PathId::VECTOR { !rule.is_bound() } else { rule.allows_all(&path.steps) };
        self.paths.get(&id).is_some_and(allows)
    }

    /// The path's length under the rule.
    pub fn length_under(&self, node: &View<'_>, rule: &Rule, id: PathId) -> Metric {
        match id {
            PathId::VECTOR => rule.weigh(node.vector.metric(self.dest)),
            _ => rule.length(&self.paths[&id].steps),
        }
    }

    /// Whether flows that cannot fall back on the vector need the detour.
    pub(super) fn is_needed_by_rule(&self, node: &View<'_>, id: PathId) -> bool {
        self.has_rules()
            && (self.is_home(id)
                || node
                    .flows(self.dest)
                    .iter()
                    .any(|flow| flow.path == id && node.rule(flow.rule).is_bound()))
    }

    /// Takes up the caller's new rules. A home that its rule still allows stays.
    pub fn follow_rules(&mut self, node: &mut View<'_>) {
        let mut homes = std::mem::take(&mut self.homes);
        homes.retain(|&id, home| {
            let Some(rule) = node.vector.table.rule(id).filter(|it| !it.follows_vector()) else {
                return false;
            };
            if home.rule != *rule {
                home.path.take_if(|path| !self.is_allowed(rule, *path));
                (home.rule, home.searched) = (rule.clone(), None);
            }
            true
        });
        self.homes = homes;
        self.rank_for_births(node);
        self.publish(node);
    }

    /// Whether the map says that a tunnel of the path is gone. Its owner reports that sooner, but the report may be lost
    /// in the same failure, and no relay can lead a bound packet round it.
    fn is_gone(&self, map: &Map, id: PathId, path: &Path) -> bool {
        !self.absence.paths.contains(&id) && path.steps.iter().skip(1).any(|step| map.lacks(step))
    }

    pub fn has_gone_path(&self, map: &Map) -> bool {
        self.has_rules() && self.detours().any(|(id, path)| self.is_gone(map, id, path))
    }

    /// Finds a home for each rule that has none. Returns when to call it again.
    pub fn find_homes(&mut self, node: &mut View<'_>, cx: &mut Context) -> Time {
        if self.has_gone_path(&cx.map) {
            let gone = self.detours().filter(|&(id, path)| self.is_gone(&cx.map, id, path));
            let gone = BTreeSet::from_iter(gone.map(|(id, _)| id));
            self.abandon(node, |id, _| gone.contains(&id));
        }
        let homeless = Vec::from_iter(self.homes.keys().copied().filter(|&id| self.home(id).is_none()));
        homeless.into_iter().map(|id| self.find_home(node, cx, id)).min().unwrap_or(Time::NEVER)
    }

    fn find_home(&mut self, node: &mut View<'_>, cx: &mut Context, id: RuleId) -> Time {
        let (now, dest, mut home) = (node.now, self.dest, self.homes[&id].clone());
        let is_settling = now - home.had_path < SETTLING || cx.map.has_mended(now - SETTLING);
        let gap = match home.path.take() {
            // A path may prove broken in the very turn in which it is taken.
            Some(_) => LOOK_FOR_LIST,
            None if is_settling => FRESH_MAP,
            None => LOOKS_EVERY,
        };
        home.had_path = if self.homes[&id].path.is_some() { now } else { home.had_path };
        if let Some(searched) = home.searched.filter(|&searched| now < searched + gap) {
            return (searched + gap).min(now + FRESH_MAP);
        }
        // The caller looks again as soon as the tunnels to a member of a group may have come.
        let is_awaited = cx.map.awaits(now, dest);
        home.searched = (!is_awaited).then_some(now);
        // A new path would be a change of the route, which needs flows that have lost theirs for an excuse.
        let is_spare = self.homes[&id].path.is_some() && self.keeps_its_flows(node, id);
        let way = (!is_awaited && !is_spare).then(|| self.best_way(node, cx, id)).flatten();
        home.path =
            way.map(|way| self.adopt(node, cx, &home.rule, way)).or_else(|| self.best_path(node, &home.rule));
        // A map that is still growing, as after a start, may be about to show a path. Packets wait for that.
        let is_growing = now - home.had_path < MAP_CATCHES_UP && cx.map.has_mended(now - MAP_CATCHES_UP);
        let is_forbidden = home.path.is_none()
            && !is_awaited
            && !is_growing
            && cx.graph(node, FRESH_MAP).distance(dest).is_finite();
        let is_news = std::mem::replace(&mut home.is_forbidden, is_forbidden) != is_forbidden;
        let path = home.path;
        if let Some(path) = path.filter(|_| home.has_served && !is_spare) {
            let (left, joined) = (Vec::new(), vec![nodes(&self.paths[&path].steps)]);
            node.vector.report_change(Event::Detour { dest, cause: Cause::Repair, left, joined });
        }
        home.has_served |= path.is_some() || is_forbidden;
        self.homes.insert(id, home);
        if path.is_some() || is_news {
            self.rank_for_births(node);
            self.publish(node);
        }
        match () {
            () if path.is_some() => Time::NEVER,
            () if is_awaited => now + LOOK_FOR_LIST,
            () => now + FRESH_MAP,
        }
    }

    /// Whether the rule has running flows, and all of them are on paths that the route still has.
    fn keeps_its_flows(&self, node: &View<'_>, id: RuleId) -> bool {
        let path = |flow: &Flow| self.moved.get(&flow.id).map_or(flow.path, |&(path, _)| path);
        let flows = self.flows_under(node, id);
        !flows.is_empty() && flows.iter().all(|flow| self.is_allowed(node.rule(id), path(flow)))
    }

    /// The rule's running flows, even while it has no path.
    fn flows_under(&self, node: &View<'_>, id: RuleId) -> Vec<Flow> {
        node.running()
            .flows
            .iter()
            .copied()
            .filter(|flow| (flow.dest, flow.rule) == (self.dest, id))
            .collect()
    }

    /// The best path that the map has for the rule. One that has been found dark is better than none.
    fn best_way(&self, node: &View<'_>, cx: &mut Context, id: RuleId) -> Option<Vec<Step>> {
        let flows = self.flows_under(node, id);
        self.way_out(node, cx, id, &flows).or_else(|| self.least_suspect_way(node, cx, id, &[], &[]))
    }

    /// The best of the paths that the route has, among those that the rule allows and that are not dark.
    fn best_path(&self, node: &View<'_>, rule: &Rule) -> Option<PathId> {
        let allowed = self.paths.iter().filter(|&(&id, _)| self.is_allowed(rule, id));
        let rank = |(&id, path): (&PathId, &Path)| {
            let is_left = self.faults.closes(None, id, &path.steps) || path.vacated_by.is_some();
            (is_left, path.hops.iter().any(|hop| hop.fits.is_some()), self.length_under(node, rule, id), id)
        };
        allowed.map(rank).min().map(|(.., id)| id)
    }

    /// Makes the way one of the route's paths, unless it is one already or the vector's is as good.
    fn adopt(&mut self, node: &mut View<'_>, cx: &mut Context, rule: &Rule, mut way: Vec<Step>) -> PathId {
        if !rule.is_bound() && metered_tunnels(&way) == 0 {
            return PathId::VECTOR;
        }
        if let Some((id, _)) = self.detours().find(|(_, path)| is_same(&path.steps, &way)) {
            return id;
        }
        let graph = cx.graph(node, FRESH_MAP);
        // A report that the graph has yet to catch up with must not pass for news when the path is probed.
        for step in &mut way {
            step.cost = cx.probes.reports.get(step.tunnel).map_or(step.cost, |hop| hop.cost);
        }
        let is_poor = |step: &&Step| {
            let has_hole = cx.probes.reports.get(step.tunnel).is_some_and(|hop| hop.fits.is_some());
            step.cost >= LAST_RESORT || has_hole || graph.holes.contains_key(&step.tunnel)
        };
        let endured = way.iter().filter(is_poor).map(|step| step.tunnel).collect();
        let id = self.fresh_id(&mut cx.next_path);
        self.paths
            .insert(id, Path { steps: way, endured, confirmed: node.now, used: node.now, ..Path::default() });
        // The probe also has the tunnels' owners tell us of a failure.
        self.survey(node, &mut cx.probes, |other, _| other == id);
        id
    }

    /// Forgets the rules that are no longer in use, and gives the others the best of the route's paths for a home. No
    /// running flow moves by that. Call it every few seconds.
    pub fn review_homes(&mut self, node: &mut View<'_>, cx: &mut Context) {
        let (now, running) = (node.now, BTreeSet::from_iter(node.flows(self.dest).iter().map(|it| it.rule)));
        let before = self.homes.len();
        let ended = if before > 0 { node.ended_to(self.dest) } else { Vec::new() };
        self.homes.retain(|id, home| {
            let calls = ended.iter().filter(|it| Some(it.path) == home.path).map(|it| it.at);
            home.used = calls.fold(if running.contains(id) { now } else { home.used }, Time::max);
            now - home.used < KEPT_IDLE
        });
        let mut has_changed = self.homes.len() != before;
        self.leave_endured_holes(node, cx);
        for (id, old) in Vec::from_iter(self.homes.keys().filter_map(|&id| Some((id, self.home(id)?)))) {
            let rule = self.homes[&id].rule.clone();
            if !running.contains(&id) {
                self.shorten_for_calls(node, cx, id, old);
            }
            let is_better = |&best: &PathId| {
                self.length_under(node, &rule, best) < worth_taking(self.length_under(node, &rule, old))
                    || self.faults.closes(None, old, &self.paths[&old].steps)
            };
            if let Some(best) = self.best_path(node, &rule).filter(is_better).filter(|&best| best != old) {
                self.homes.entry(id).and_modify(|home| home.path = Some(best));
                has_changed = true;
            }
        }
        if has_changed {
            self.rank_for_births(node);
            self.publish(node);
        }
    }

    /// Drops the paths whose holes were endured for lack of another, if their flows do not pass those and now have one.
    fn leave_endured_holes(&mut self, node: &mut View<'_>, cx: &mut Context) {
        let mut dropping = BTreeSet::new();
        for (id, path) in self.detours().filter(|(_, path)| !path.endured.is_empty()) {
            let fits = path.hops.iter().filter_map(|hop| hop.fits).min().unwrap_or(u16::MAX);
            let lost = node.flows(self.dest).into_iter().find(|flow| flow.path == id && flow.largest > fits);
            let way = lost.and_then(|flow| self.way_out(node, cx, flow.rule, &[flow]));
            dropping.extend(way.filter(|way| !is_same(way, &path.steps)).map(|_| id));
        }
        self.abandon(node, |id, _| dropping.contains(&id));
    }

    /// Adds a path for a rule whose home is urgently slow, and that has no running flow to negotiate for one.
    fn shorten_for_calls(&mut self, node: &mut View<'_>, cx: &mut Context, id: RuleId, home: PathId) {
        let rule = self.homes[&id].rule.clone();
        let present = self.length_under(node, &rule, self.best_path(node, &rule).unwrap_or(home));
        if !is_longer(present, URGENT, cx.graph_under(node, id, RECENT_MAP).distance(self.dest))
            || self.hold_left(node) > Span::ZERO
            || !self.has_space_for_detour()
        {
            return;
        }
        let is_new = |way: &Vec<Step>| self.paths.values().all(|path| !is_same(&path.steps, way));
        let way =
            self.best_way(node, cx, id).filter(is_new).filter(|way| rule.length(way) < worth_taking(present));
        if let Some(way) = way.filter(|_| self.begin_shortcut(node)) {
            let (dest, left, joined) = (self.dest, Vec::new(), vec![nodes(&way)]);
            self.adopt(node, cx, &rule, way);
            node.vector.report_change(Event::Detour { dest, cause: Cause::Better, left, joined });
            self.note_change(node);
        }
    }
}
