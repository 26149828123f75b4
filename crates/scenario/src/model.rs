//! A validated scenario, with names resolved to indices and times in nanoseconds.

use std::path::Path;

use crate::Error;
use crate::file::ScenarioFile;
pub use crate::file::{Disk, FlowKind};

/// A span of time, or a moment counted from the scenario's time 0.
pub type Nanos = u64;
pub const MILLISECOND: Nanos = 1_000_000;
pub const SECOND: Nanos = 1_000_000_000;

/// An index into [`Scenario::nodes`].
pub type NodeIx = usize;
/// An index into [`Scenario::tunnels`].
pub type TunnelIx = usize;
/// An index into [`Scenario::flows`].
pub type FlowIx = usize;
/// One direction of a tunnel: `2 * tunnel` from `a` to `b`, and `2 * tunnel + 1` back.
/// So `dir / 2` is the tunnel and `dir ^ 1` the opposite direction.
pub type DirIx = usize;

pub fn from_seconds(seconds: f64) -> Nanos {
    (seconds * 1e9).round() as Nanos
}

pub fn to_seconds(time: Nanos) -> f64 {
    time as f64 / 1e9
}

#[derive(Clone, Debug, PartialEq)]
pub struct Scenario {
    pub name: String,
    pub seed: u64,
    pub duration: Nanos,
    /// What the file's rates have been multiplied by.
    pub scale: f64,
    pub nodes: Vec<Node>,
    pub tunnels: Vec<Tunnel>,
    pub flows: Vec<Flow>,
    /// By time, then in the file's order. All lie before `duration`, and each is possible in the state
    /// that the earlier ones leave.
    pub events: Vec<Event>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Node {
    pub name: String,
    /// Empty if the file names none.
    pub site: String,
    /// How fast the node's clocks run, in parts per million above the true rate.
    pub clock_drift_ppm: f64,
    /// Each neighbour and the direction that leads to it, sorted by neighbour.
    pub links: Vec<(NodeIx, DirIx)>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Tunnel {
    pub a: NodeIx,
    pub b: NodeIx,
    /// At time 0: from `a` to `b`, and back.
    pub params: [Params; 2],
}

/// The underlay of one direction of a tunnel.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Params {
    pub delay: Nanos,
    pub rate_bps: f64,
    /// The queue's depth, as time at `rate_bps`.
    pub buffer: Nanos,
    pub jitter: Nanos,
    pub loss: f64,
}

impl Params {
    /// The time that it takes to send `bytes`, in nanoseconds.
    pub fn sending_ns(&self, bytes: usize) -> f64 {
        bytes as f64 * 8e9 / self.rate_bps
    }

    /// The mean time that a packet of `bytes` takes to cross with an empty queue.
    pub fn empty_delay(&self, bytes: usize) -> Nanos {
        self.delay + self.jitter / 2 + self.sending_ns(bytes) as Nanos
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Flow {
    pub from: NodeIx,
    pub to: NodeIx,
    pub rate_bps: f64,
    pub kind: FlowKind,
    pub start: Nanos,
    /// `Nanos::MAX` for a flow that runs to the end.
    pub stop: Nanos,
}

impl Flow {
    pub fn runs_at(&self, time: Nanos) -> bool {
        (self.start..self.stop).contains(&time)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Event {
    pub at: Nanos,
    pub action: Action,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// Cuts `dir`, and the opposite direction too unless `one_way`.
    Cut {
        dir: DirIx,
        one_way: bool,
    },
    /// Ends any cut in both directions.
    Mend {
        tunnel: TunnelIx,
    },
    /// `params` is the tunnel's whole new state: from its `a` to its `b`, and back.
    Set {
        tunnel: TunnelIx,
        params: [Params; 2],
    },
    Kill {
        node: NodeIx,
    },
    Stop {
        node: NodeIx,
    },
    Start {
        node: NodeIx,
        disk: Disk,
        clock_offset_s: f64,
    },
    Pause {
        node: NodeIx,
    },
    Resume {
        node: NodeIx,
    },
}

impl Scenario {
    /// Reads and validates a plain or gzipped file.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, Error> {
        let path = path.as_ref();
        ScenarioFile::read(path).and_then(|file| file.resolve()).map_err(|error| error.in_file(path))
    }

    pub fn from_json(text: &str) -> Result<Self, Error> {
        ScenarioFile::parse(text)?.resolve()
    }

    /// Multiplies every tunnel's and flow's rate by `factor`, which must be positive.
    pub fn scaled(mut self, factor: f64) -> Self {
        assert!(factor > 0.0 && factor.is_finite(), "a scale must be positive");
        self.scale *= factor;
        let later = self.events.iter_mut().filter_map(|event| match &mut event.action {
            Action::Set { params, .. } => Some(params),
            _ => None,
        });
        for params in self.tunnels.iter_mut().map(|tunnel| &mut tunnel.params).chain(later).flatten() {
            params.rate_bps *= factor;
        }
        for flow in &mut self.flows {
            flow.rate_bps *= factor;
        }
        self
    }

    /// Ends the scenario at `duration`, sooner or later than the file says. Later events are dropped.
    pub fn with_duration(mut self, duration: Nanos) -> Self {
        self.duration = duration;
        self.events.retain(|event| event.at < duration);
        self
    }

    /// The number of tunnel directions.
    pub fn dirs(&self) -> usize {
        2 * self.tunnels.len()
    }

    /// The direction that leads from one node to another, if they are neighbours.
    pub fn dir(&self, from: NodeIx, to: NodeIx) -> Option<DirIx> {
        let links = &self.nodes[from].links;
        links.binary_search_by_key(&to, |link| link.0).ok().map(|found| links[found].1)
    }

    /// The sender and the receiver of a direction.
    pub fn ends(&self, dir: DirIx) -> (NodeIx, NodeIx) {
        let Tunnel { a, b, .. } = self.tunnels[dir / 2];
        if dir.is_multiple_of(2) { (a, b) } else { (b, a) }
    }

    /// An event in a few words, such as `cut fra-01 - lon-01`.
    pub fn describe(&self, action: &Action) -> String {
        let name = |node: NodeIx| &self.nodes[node].name;
        let pair = |verb: &str, dir: DirIx, sign: &str| {
            let (from, to) = self.ends(dir);
            format!("{verb} {} {sign} {}", name(from), name(to))
        };
        match *action {
            Action::Cut { dir, one_way } => pair("cut", dir, if one_way { ">" } else { "-" }),
            Action::Mend { tunnel } => pair("mend", 2 * tunnel, "-"),
            Action::Set { tunnel, .. } => pair("set", 2 * tunnel, "-"),
            Action::Kill { node } => format!("kill {}", name(node)),
            Action::Stop { node } => format!("stop {}", name(node)),
            Action::Start { node, .. } => format!("start {}", name(node)),
            Action::Pause { node } => format!("pause {}", name(node)),
            Action::Resume { node } => format!("resume {}", name(node)),
        }
    }
}
