//! Entries as the control thread notes them, and the work of completing them, which it must not wait for.

use std::collections::HashMap;
use std::sync::Arc;

use jiff::Timestamp;
use neap_api::control::history::{Class, Entry, Event, Named, Path};
use neap_core::{Cause, MapSnapshot, Metric, NodeId, OnwardPaths};

pub(crate) struct Draft {
    pub time: Timestamp,
    pub class: Class,
    pub tunnel: Option<String>,
    pub node: Option<NodeId>,
    pub subject: Subject,
    /// The map a little later, when it has caught up with the change.
    pub later: Option<Arc<MapSnapshot>>,
}

pub(crate) enum Subject {
    Complete(Event),
    Route { cause: Option<Cause>, from: Option<DraftPath>, to: Option<DraftPath> },
    Detour { cause: Cause, left: Vec<DraftPath>, joined: Vec<DraftPath> },
}

pub(crate) struct DraftPath {
    pub tunnel: Option<String>,
    pub nodes: Vec<NodeId>,
    pub metric_ms: Option<f64>,
    pub became_ms: Option<f64>,
    /// If `nodes` is only the next hop: the metric that it announced, and the map of that time.
    pub onward: Option<(Metric, Arc<MapSnapshot>)>,
}

/// Completes one batch, during which no map is freed.
pub(super) struct EntryBuilder<'a> {
    name: &'a dyn Fn(NodeId) -> String,
    /// One failure moves hundreds of routes between the same few neighbours.
    searched: HashMap<(*const MapSnapshot, NodeId), OnwardPaths>,
}

/// Bounds the memory of those searches: each has twelve bytes for every node.
const MOST_SEARCHES: usize = 256;

impl<'a> EntryBuilder<'a> {
    pub fn new(name: &'a dyn Fn(NodeId) -> String) -> Self {
        Self { name, searched: HashMap::new() }
    }

    pub fn entry(&mut self, draft: &Draft) -> Entry {
        let mut paths = |paths: &[DraftPath], is_new| -> Vec<_> {
            paths.iter().map(|path| self.path(draft, path, is_new)).collect()
        };
        let event = match &draft.subject {
            Subject::Complete(event) => event.clone(),
            Subject::Route { cause, from, to } => Event::Route {
                cause: *cause,
                traffic: draft.class == Class::BusyRoutes,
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
                let paths = self.search(map, neighbour);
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

    fn search(&mut self, map: &Arc<MapSnapshot>, neighbour: NodeId) -> &OnwardPaths {
        let key = (Arc::as_ptr(map), neighbour);
        if self.searched.len() >= MOST_SEARCHES && !self.searched.contains_key(&key) {
            self.searched.clear();
        }
        self.searched.entry(key).or_insert_with(|| map.paths_from(neighbour))
    }
}
