//! Entries as the control thread notes them, and the work of completing them, which it must not wait for.

use std::collections::HashMap;
use std::sync::Arc;

use jiff::Timestamp;
use neap_api::control::history::{Entry, Event, Named, Path, Topic};
use neap_core::{Cause, MapSnapshot, Metric, NodeId, OnwardPaths, Span, Time};

pub struct Draft {
    pub time: Timestamp,
    pub topic: Topic,
    pub tunnel: Option<String>,
    pub node: Option<NodeId>,
    pub subject: Subject,
    /// The map a little later, when it has caught up with the change.
    pub later: Option<Arc<MapSnapshot>>,
}

pub enum Subject {
    Complete(Event),
    Route { cause: Option<Cause>, from: Option<DraftPath>, to: Option<DraftPath> },
    Detour { cause: Cause, left: Vec<DraftPath>, joined: Vec<DraftPath> },
}

pub struct DraftPath {
    pub tunnel: Option<String>,
    pub nodes: Vec<NodeId>,
    pub metric_ms: Option<f64>,
    pub became_ms: Option<f64>,
    /// If `nodes` is only the next hop: the metric that it announced, and the map of that time.
    pub onward: Option<(Metric, Arc<MapSnapshot>)>,
}

/// Bounds the work of searching the map, counted in the tunnels that the searches look at.
///
/// A failure changes routes on every node at once, just when the fleet is short of processor time. So on a large map
/// only the first few routes with traffic get their whole paths. The rest have their next hops, which are exact.
#[derive(Default)]
pub(crate) struct SearchBudget {
    /// When all that has been spent will have been earned again.
    paid: Time,
}

impl SearchBudget {
    /// A tunnel takes about 0.2 µs to look at, so searches get a thousandth of one core.
    const PER_TUNNEL: Span = Span(200);
    const BURST: Span = Span::secs(5);

    /// A route with traffic may overdraw the budget by one search. One without must leave half of it.
    fn allow(&mut self, now: Time, tunnels: usize, topic: Topic) -> bool {
        let (debt, cost) = (self.paid - now, Self::PER_TUNNEL * tunnels as u64);
        let is_allowed =
            if topic == Topic::IdleRoutes { debt + cost <= Self::BURST / 2 } else { debt < Self::BURST };
        if is_allowed {
            self.paid = now + debt + cost;
        }
        is_allowed
    }
}

/// Completes one batch, during which no map is freed.
pub(crate) struct EntryBuilder<'a> {
    name: &'a dyn Fn(NodeId) -> String,
    now: Time,
    budget: &'a mut SearchBudget,
    /// What a search of each map costs.
    sizes: HashMap<*const MapSnapshot, usize>,
    /// One failure moves hundreds of routes between the same few neighbours.
    searched: HashMap<(*const MapSnapshot, NodeId), OnwardPaths>,
}

impl<'a> EntryBuilder<'a> {
    pub fn new(name: &'a dyn Fn(NodeId) -> String, now: Time, budget: &'a mut SearchBudget) -> Self {
        Self { name, now, budget, sizes: HashMap::new(), searched: HashMap::new() }
    }

    pub fn entry(&mut self, draft: &Draft) -> Entry {
        let mut paths = |paths: &[DraftPath], is_new| -> Vec<_> {
            paths.iter().map(|path| self.path(draft, path, is_new)).collect()
        };
        let event = match &draft.subject {
            Subject::Complete(event) => event.clone(),
            Subject::Route { cause, from, to } => Event::Route {
                cause: *cause,
                traffic: draft.topic == Topic::BusyRoutes,
                from: paths(from.as_slice(), false).pop(),
                to: paths(to.as_slice(), true).pop(),
            },
            Subject::Detour { cause, left, joined } => {
                Event::Detour { cause: *cause, left: paths(left, false), joined: paths(joined, true) }
            }
        };
        let node = draft.node.map(|node| Named { id: node.0, name: (self.name)(node) });
        Entry { time: draft.time, tunnel: draft.tunnel.clone(), node, event }
    }

    fn path(&mut self, draft: &Draft, path: &DraftPath, is_new: bool) -> Path {
        let (mut nodes, mut guess) = (path.nodes.clone(), Vec::new());
        if let (Some((announced, then)), &[neighbour], Some(dest)) = (&path.onward, &nodes[..], draft.node) {
            let mut maps = [Some(then), draft.later.as_ref()];
            maps.rotate_left(is_new.into());
            let fits = |map| {
                let paths = self.search(map, neighbour, draft.topic)?;
                Some((paths.shortest(dest, *announced)?, paths.to(dest, *announced).is_some()))
            };
            match maps.into_iter().flatten().find_map(fits) {
                Some((rest, true)) => nodes.extend(rest),
                Some((rest, false)) => guess = [vec![neighbour], rest].concat(),
                None => {}
            }
        }
        Path {
            tunnel: path.tunnel.clone(),
            complete: nodes.last() == draft.node.as_ref(),
            nodes: nodes.into_iter().map(self.name).collect(),
            guess: guess.into_iter().map(self.name).collect(),
            metric_ms: path.metric_ms,
            became_ms: path.became_ms,
        }
    }

    fn search(&mut self, map: &Arc<MapSnapshot>, neighbour: NodeId, topic: Topic) -> Option<&OnwardPaths> {
        let key = (Arc::as_ptr(map), neighbour);
        if !self.searched.contains_key(&key) {
            let tunnels = *self.sizes.entry(key.0).or_insert_with(|| map.search_size());
            if self.budget.allow(self.now, tunnels, topic) {
                self.searched.insert(key, map.paths_from(neighbour));
            }
        }
        self.searched.get(&key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many searches are made in a minute in which 1,000 routes change every second.
    fn searches(tunnels: usize, topic: Topic) -> usize {
        let mut budget = SearchBudget::default();
        let times = (0..60_000).map(|change| Time(0) + Span::secs(change / 1000));
        times.filter(|&now| budget.allow(now, tunnels, topic)).count()
    }

    #[test]
    fn a_storm_searches_a_large_map_only_now_and_then_and_never_for_an_idle_route() {
        assert_eq!([Topic::BusyRoutes, Topic::IdleRoutes].map(|topic| searches(14_000, topic)), [23, 0]);
        assert_eq!(searches(80_000, Topic::BusyRoutes), 4);
        assert!(searches(20, Topic::IdleRoutes) > 15_000);
    }
}
