//! The question and the answer of `neap history`. An [`Entry`] is also one line of the history's files.

use ipnet::IpNet;
use jiff::{SignedDuration, Timestamp};
use neap_core::{Cause, Condition, DownReason};
use serde::{Deserialize, Serialize};

use super::reading::{HostReading, TunnelReading};

/// Less than these is no trouble, and no step.
pub const LEAST_LOSS: f64 = 0.01;
pub const LEAST_QUEUE_MS: f64 = 2.0;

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
    /// The worst readings in that time, of the host and of the tunnels that the query admits.
    #[serde(default)]
    pub readings: Vec<Entry>,
    /// The parts of that time that have no readings.
    #[serde(default)]
    pub unwatched: Vec<[Timestamp; 2]>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub time: Timestamp,
    /// The peer, if the entry is about a tunnel.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tunnel: Option<String>,
    /// A route's destination, a tunnel's neighbour, or the node that serves a prefix.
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
    /// A step in how long packets wait in the tunnel, whoever fills it.
    Queue {
        from_ms: f64,
        to_ms: f64,
    },
    /// The tunnel, or with `uplink` all that share its uplink, is offered nearly its capacity or more.
    Overload {
        offered_mbit: f64,
        capacity_mbit: f64,
        uplink: bool,
        /// The heaviest first.
        senders: Vec<Sender>,
    },
    /// `dropped` counts the packets that this node's queue for the tunnel dropped.
    OverloadOver {
        lasted_s: f64,
        dropped: u64,
    },
    /// This node's traffic for the prefix now goes to the entry's node.
    Anycast {
        prefix: IpNet,
        from: Named,
    },
    /// This node could not keep up with what arrived, and dropped so many packets from this time on.
    HostDrops {
        packets: u64,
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
    /// The worst of so many seconds from the entry's time on, in which the tunnel carried traffic.
    TunnelReading {
        lasted_s: f64,
        #[serde(flatten)]
        reading: TunnelReading,
    },
    /// The same for the host. These follow each other without a break while the daemon runs.
    HostReading {
        lasted_s: f64,
        #[serde(flatten)]
        reading: HostReading,
    },
    /// A reload gave the peer the entry's name, and kept its tunnel.
    Renamed {
        from: String,
    },
    /// The wall clock was set forward by so much, or back, when the daemon had run for so long.
    ClockStep {
        by_s: f64,
        uptime_s: f64,
    },
    Started {
        version: String,
    },
    Stopped,
    /// So many entries came too fast to be kept, from this time on. They span over ten seconds only if the disk failed.
    LeftOut {
        count: u64,
        of: Topic,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        lasted_s: Option<f64>,
    },
}

/// All that enters the overlay at one node for another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sender {
    pub from: Named,
    pub to: Named,
    pub mbit: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    Out,
    Back,
}

/// Each topic has its own rate limit and its own room, so that none crowds out another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Topic {
    /// And this node itself.
    Tunnels,
    BusyRoutes,
    IdleRoutes,
    Overloads,
    Readings,
    /// Readings over longer periods.
    Summaries,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Path {
    /// The peer that it leaves by.
    pub tunnel: Option<String>,
    /// The nodes after this one. Unless the path is `complete`, only the first is known.
    pub nodes: Vec<String>,
    pub complete: bool,
    /// If it is not, because several paths fit its metric: the nodes of the shortest.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub guess: Vec<String>,
    /// For a path that was left, as it was when it was last steady.
    pub metric_ms: Option<f64>,
    /// What the metric of a path that was left had become by then, if that is far from it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub became_ms: Option<f64>,
}

impl Path {
    /// The nodes that are worth asking about it.
    pub fn likeliest(&self) -> &Vec<String> {
        if self.guess.is_empty() { &self.nodes } else { &self.guess }
    }
}

impl Topic {
    pub const ALL: [Self; 6] =
        [Self::Tunnels, Self::BusyRoutes, Self::IdleRoutes, Self::Overloads, Self::Readings, Self::Summaries];
    /// Those that tell of what happened at one moment, and are rate-limited.
    pub const EVENTS: [Self; 4] = [Self::Tunnels, Self::BusyRoutes, Self::IdleRoutes, Self::Overloads];

    pub fn of_route(traffic: bool) -> Self {
        if traffic { Self::BusyRoutes } else { Self::IdleRoutes }
    }
}

impl Event {
    /// Whether it slows or loses traffic by itself. Changes of route only follow from such events.
    pub fn is_trouble(&self) -> bool {
        match *self {
            Self::Condition { condition, .. } => condition != Condition::Sound,
            Self::Delay { from_ms, to_ms, .. } => to_ms > from_ms,
            Self::Queue { to_ms, .. } => to_ms >= LEAST_QUEUE_MS,
            Self::Loss { to, .. } => to >= LEAST_LOSS,
            Self::Capacity { from_mbit, to_mbit } => {
                from_mbit.zip(to_mbit).is_some_and(|(from, to)| to < from)
            }
            Self::Drain { drained } => drained,
            Self::TunnelReading { reading, .. } => reading.is_trouble(),
            Self::HostReading { ref reading, .. } => reading.is_trouble(),
            Self::HostDelay { ms } => ms > 0.0,
            Self::Down { .. } | Self::Overload { .. } | Self::Anycast { .. } | Self::HostDrops { .. } => true,
            Self::Started { .. } | Self::Stopped => true,
            Self::Route { .. } | Self::Detour { .. } | Self::ClockStep { .. } => false,
            Self::Up | Self::OverloadOver { .. } | Self::LeftOut { .. } | Self::Renamed { .. } => false,
        }
    }

    pub fn is_reading(&self) -> bool {
        matches!(self, Self::TunnelReading { .. } | Self::HostReading { .. })
    }

    /// Whether a route was driven from its path, rather than drawn to a faster one.
    pub fn is_retreat(&self) -> bool {
        let Self::Route { cause: Some(cause), from: Some(from), to, .. } = self else { return false };
        let is_slower = to.as_ref().is_some_and(|to| to.metric_ms > from.metric_ms);
        is_slower || matches!(cause, Cause::Repair | Cause::Lost)
    }
}

impl Entry {
    /// The end of the time that it covers. Most entries are of a single moment.
    pub fn end(&self) -> Timestamp {
        let seconds = match self.event {
            Event::TunnelReading { lasted_s, .. } | Event::HostReading { lasted_s, .. } => lasted_s,
            Event::LeftOut { lasted_s: Some(seconds), .. } => seconds,
            _ => return self.time,
        };
        let lasted = SignedDuration::try_from_secs_f64(seconds).ok();
        lasted.and_then(|it| self.time.checked_add(it).ok()).unwrap_or(Timestamp::MAX)
    }

    /// Whether it concerns the whole node.
    pub fn is_general(&self) -> bool {
        self.node.is_none() && self.tunnel.is_none()
    }
}

impl Query {
    /// What concerns the whole node meets any destination and tunnel, since it explains gaps in the rest.
    pub fn admits(&self, entry: &Entry) -> bool {
        let same = |name: &String, wanted: &str| name.eq_ignore_ascii_case(wanted.trim());
        let former = if let Event::Anycast { from, .. } = &entry.event { Some(from) } else { None };
        let is_node = |wanted: &str| {
            entry
                .node
                .iter()
                .chain(former)
                .any(|it| same(&it.name, wanted) || wanted.trim().parse() == Ok(it.id))
        };
        let is_tunnel = |wanted: &str| {
            let paths: Vec<_> = match &entry.event {
                Event::Route { from, to, .. } => from.iter().chain(to).collect(),
                Event::Detour { left, joined, .. } => left.iter().chain(joined).collect(),
                Event::Anycast { .. } => return false,
                _ => return entry.tunnel.iter().any(|name| same(name, wanted)) || is_node(wanted),
            };
            paths
                .iter()
                .flat_map(|it| it.tunnel.iter().chain(it.nodes.first()))
                .any(|name| same(name, wanted))
        };
        self.since.is_none_or(|since| entry.end() >= since)
            && self.until.is_none_or(|until| entry.time <= until)
            && (entry.is_general()
                || self.destination.as_deref().is_none_or(is_node)
                    && self.tunnel.as_deref().is_none_or(is_tunnel))
    }
}
