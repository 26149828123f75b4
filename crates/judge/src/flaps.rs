//! Bounded flapping: changes of a route that come too soon after the last, with neither excused.

use std::collections::BTreeMap;
use std::ops::Range;

use neap_scenario::{DirIx, Nanos, NodeIx, to_seconds};
use rayon::prelude::*;
use smallvec::SmallVec;

use crate::excuse::{Past, Record, Route};
use crate::paths::Search;
use crate::routes::Routes;
use crate::sightings::{WireChange, distinct};
use crate::tally::Tally;
use crate::terms::{HOLD, NOTICING};

#[derive(Default)]
pub struct Flaps {
    pub flaps: Tally,
    pub excused: u64,
    pub severe: Tally,
}

fn example(route: Route, gap: Nanos) -> String {
    let [node, dest] = [route.node, route.dest].map(|node| &route.record.timeline.scenario.nodes[node].name);
    format!("{node} changed its route to {dest} twice within {:.3} s", to_seconds(gap))
}

impl Flaps {
    /// Judges the changes of one route in order. Each lies in a span of time, and is given to `left_and_taken` by
    /// its number, with the span of the one before.
    fn add_route(
        &mut self,
        route: Route,
        search: &mut Search,
        changes: impl Iterator<Item = Range<Nanos>>,
        left_and_taken: impl Fn(usize, Option<Range<Nanos>>) -> [Vec<DirIx>; 2],
    ) {
        let (mut past, mut last_was_excused) = (Past::default(), true);
        for (index, when) in changes.enumerate() {
            let before = past.clone();
            let paths = || left_and_taken(index, before.last.clone());
            let excused = route.excuses(search, &mut past, when.clone(), paths);
            self.excused += u64::from(excused);
            let neither_excused = !std::mem::replace(&mut last_was_excused, excused) && !excused;
            let Some(last) = before.last.as_ref().filter(|_| neither_excused) else { continue };
            let gap = (when.end - 1).saturating_sub(last.start);
            // Packets need not show every change, so the last one may have been another, which was excused.
            let mut uncertain = || route.excuses(search, &mut before.clone(), last.start..when.end, paths);
            if gap < HOLD && (route.tables.is_some() || !uncertain()) {
                self.flaps.add(when.end - 1, || example(route, gap));
            }
        }
    }

    /// Finds the severe flaps among all changes of one route in the tables, which are given as to [`Self::add_route`].
    ///
    /// A change that flees a failed tunnel or a newly met policer does not count, unless a later one goes back there.
    fn add_severe(
        &mut self,
        route: Route,
        times: &[Nanos],
        left_and_taken: impl Fn(usize, Option<Range<Nanos>>) -> [Vec<DirIx>; 2],
    ) {
        let too_soon = |first: Nanos, second: Nanos| {
            second - first < HOLD
                && route.record.is_calm(&(first..second + 1))
                && !route.has_new_flow(&(first + 1..second + 1))
        };
        // Most routes are cleared without a look at their paths.
        if !times.array_windows().any(|&[first, second]| too_soon(first, second)) {
            return;
        }
        let (mut policers_met, mut fled, mut last_counted) = (Vec::new(), BTreeMap::new(), None);
        for (index, &at) in times.iter().enumerate() {
            let [left, taken] = left_and_taken(index, times[..index].last().map(|&last| last..last + 1));
            let flees = |&dir: &DirIx| {
                route.record.retreats(&mut policers_met, [dir].into_iter(), &(at..at + 1))
                    || route.has_failed(dir, at)
            };
            let flights: Vec<_> = left.into_iter().filter(|dir| !taken.contains(dir)).filter(flees).collect();
            if !flights.is_empty() {
                fled.extend(flights.into_iter().map(|dir| (dir, at)));
                continue;
            }
            let first = taken.iter().filter_map(|dir| fled.get(dir).copied()).chain(last_counted).max();
            if let Some(first) = first.filter(|&first| too_soon(first, at)) {
                self.severe.add(at, || example(route, at - first) + ", with no event anywhere");
            }
            last_counted = Some(at);
        }
    }

    fn join(mut self, other: Self) -> Self {
        self.flaps.join(other.flaps);
        self.severe.join(other.severe);
        self.excused += other.excused;
        self
    }

    /// Runs `judge` for each destination.
    fn by_dest(record: &Record, judge: impl Fn(&mut Self, &mut Search, NodeIx) + Sync) -> Self {
        let dests = (0..record.timeline.scenario.nodes.len()).into_par_iter().with_min_len(32);
        let each = |search: &mut Search, dest| {
            let mut flaps = Self::default();
            judge(&mut flaps, search, dest);
            flaps
        };
        dests.map_init(|| record.search(), each).reduce(Self::default, Self::join)
    }

    pub fn in_tables(record: &Record, tables: &Routes) -> Self {
        Self::by_dest(record, |flaps, search, dest| {
            for changes in tables.changes(dest).chunk_by(|x, y| x.0 == y.0) {
                let node = changes[0].0;
                // A node further on may have turned away from the path that failed before the news came here.
                let left_and_taken = |index: usize, last: Option<Range<Nanos>>| {
                    let at = changes[index].1;
                    let since = at.saturating_sub(NOTICING).max(last.map_or(0, |last| last.start));
                    tables.left_and_taken(node, dest, since..at)
                };
                let route = Route { record, tables: Some(tables), node, dest };
                let times: SmallVec<[Nanos; 8]> = changes.iter().map(|change| change.1).collect();
                flaps.add_route(route, search, times.iter().map(|&at| at..at + 1), left_and_taken);
                flaps.add_severe(route, &times, left_and_taken);
            }
        })
    }

    /// Only the flaps that are certain. `by_dest` must be sorted.
    pub fn on_the_wire(record: &Record, by_dest: &[Vec<WireChange>]) -> Tally {
        let judge = |flaps: &mut Self, search: &mut Search, dest: NodeIx| {
            for sightings in by_dest[dest].chunk_by(|x, y| x.node == y.node) {
                let changes: Vec<_> = distinct(sightings).collect();
                let left_and_taken = |index: usize, _| {
                    let seen = changes[index].iter();
                    [
                        seen.clone().flat_map(|it| it.left.dirs()).collect(),
                        seen.flat_map(|it| it.taken.dirs()).collect(),
                    ]
                };
                if changes.len() > 1 {
                    let route = Route { record, tables: None, node: sightings[0].node, dest };
                    let spans = changes.iter().map(|seen| seen[0].earliest..seen[0].latest + 1);
                    flaps.add_route(route, search, spans, left_and_taken);
                }
            }
        };
        Self::by_dest(record, judge).flaps
    }
}
