//! The question and the answer of `neap history`. An [`Entry`] is also one line of the history's files.

use jiff::Timestamp;
use neap_core::{Cause, Condition, DownReason};
use serde::{Deserialize, Serialize};

/// An entry must meet every condition that is given.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Query {
    pub since: Option<Timestamp>,
    pub until: Option<Timestamp>,
    /// A node's name or id, or an address.
    pub destination: Option<String>,
    /// A peer's name, or its neighbour's.
    pub tunnel: Option<String>,
    /// So many of the latest are given. Without it, all are.
    pub limit: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    /// The earliest first.
    pub entries: Vec<Entry>,
    /// How many earlier ones the limit has cut off.
    pub earlier: usize,
    /// Why the latest entries will not outlast a restart, if they will not.
    pub unsaved: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub time: Timestamp,
    /// The peer, if the entry is about a tunnel.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tunnel: Option<String>,
    /// A route's destination, or a tunnel's neighbour.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub node: Option<Named>,
    #[serde(flatten)]
    pub event: Event,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Named {
    pub id: u16,
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// The route has another next hop, or without a cause the same one with another metric.
    Route {
        cause: Option<Cause>,
        traffic: bool,
        from: Option<Path>,
        to: Option<Path>,
    },
    /// Some of this node's own flows moved between paths.
    Detour {
        cause: Cause,
        left: Vec<Path>,
        joined: Vec<Path>,
    },
    Up,
    Down {
        reason: DownReason,
    },
    Condition {
        condition: Condition,
        loss: f64,
    },
    /// A step in the tunnel's distance, or in the estimate for one direction if the two changed unequally.
    Delay {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        direction: Option<Direction>,
        from_ms: f64,
        to_ms: f64,
    },
    /// 0 to 1.
    Loss {
        from: f64,
        to: f64,
    },
    /// Nothing where no limit is known.
    Capacity {
        from_mbit: Option<f64>,
        to_mbit: Option<f64>,
    },
    /// Of the tunnel, or else of this node.
    Drain {
        drained: bool,
    },
    HostDelay {
        ms: f64,
    },
    Started {
        version: String,
    },
    Stopped,
    /// So many entries came too fast to be kept, from this time on.
    LeftOut {
        count: u64,
        of: Class,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    Out,
    Back,
}

/// Each class has its own rate limit and its own room, so that none crowds out another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Class {
    /// And this node itself.
    Tunnels,
    BusyRoutes,
    IdleRoutes,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Path {
    /// The peer that it leaves by.
    pub tunnel: Option<String>,
    /// The nodes after this one. Unless the path is `complete`, only the first is known.
    pub nodes: Vec<String>,
    pub complete: bool,
    /// For a path that was left, as it was when it was last steady.
    pub metric_ms: Option<f64>,
    /// What the metric of a path that was left had become by then, if that is far from it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub became_ms: Option<f64>,
}

impl Class {
    pub const ALL: [Self; 3] = [Self::Tunnels, Self::BusyRoutes, Self::IdleRoutes];

    pub fn of_route(traffic: bool) -> Self {
        if traffic { Self::BusyRoutes } else { Self::IdleRoutes }
    }
}

impl Entry {
    /// Whether it concerns the whole node.
    pub(crate) fn is_general(&self) -> bool {
        self.node.is_none() && self.tunnel.is_none()
    }
}

impl Query {
    /// What concerns the whole node meets any destination and tunnel, since it explains gaps in the rest.
    pub(crate) fn admits(&self, entry: &Entry) -> bool {
        let same = |name: &String, wanted: &str| name.eq_ignore_ascii_case(wanted.trim());
        let is_node = |wanted: &str| {
            entry.node.as_ref().is_some_and(|it| same(&it.name, wanted) || wanted.trim().parse() == Ok(it.id))
        };
        let is_tunnel = |wanted: &str| {
            let paths: Vec<_> = match &entry.event {
                Event::Route { from, to, .. } => from.iter().chain(to).collect(),
                Event::Detour { left, joined, .. } => left.iter().chain(joined).collect(),
                _ => return entry.tunnel.iter().any(|name| same(name, wanted)) || is_node(wanted),
            };
            paths
                .iter()
                .flat_map(|it| it.tunnel.iter().chain(it.nodes.first()))
                .any(|name| same(name, wanted))
        };
        self.since.is_none_or(|since| entry.time >= since)
            && self.until.is_none_or(|until| entry.time <= until)
            && (entry.is_general()
                || self.destination.as_deref().is_none_or(is_node)
                    && self.tunnel.as_deref().is_none_or(is_tunnel))
    }
}
