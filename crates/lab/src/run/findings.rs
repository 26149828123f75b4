//! What a part has found out, in the form in which it goes to the judge. Times count from time 0.

use neap_judge::Fate;
use neap_scenario::{Hop, Nanos, NodeIx};
use serde::{Deserialize, Serialize};

use super::paths::Nodes;

/// A node's next hop for each destination.
pub type Table = Vec<Option<Hop>>;

/// A part sends one of these every so often, even if it is empty.
#[derive(Serialize, Deserialize)]
pub struct Batch {
    pub findings: Vec<(Nanos, Finding)>,
    /// The part has nothing more to tell of the time before this.
    pub complete_until: Nanos,
    /// The last time at which it is known to have had, or to expect, anything to observe.
    pub busy_until: Nanos,
}

#[derive(Serialize, Deserialize)]
pub enum Finding {
    Probe(Outcome),
    /// A probe that was given up as lost has come out of its node after all.
    Straggler {
        flow: u32,
        sent: Nanos,
    },
    /// A bulk flow's TCP segment, or a sealed packet, has reached a node for the second time.
    Circled {
        flow: u32,
        nodes: Nodes,
    },
    /// A node that the scenario restarts has put another node's packet on a tunnel.
    Relayed {
        dir: u32,
    },
    Control {
        dir: u32,
        arrives: Nanos,
    },
    ControlBytes(u64),
    /// A possible tunnel's direction is in use as a tunnel.
    InUse {
        dir: u32,
    },
    /// A client has received a probe for the second time.
    Duplicate {
        flow: u32,
    },
    /// The bytes that the ingresses of protected flows have put on tunnels: as originals, and as copies.
    ProtectedBytes([u64; 2]),
    Load {
        dir: u32,
        span: Nanos,
        bytes: u64,
        queue_delay: Nanos,
    },
    BulkBytes {
        flow: u32,
        bytes: u64,
    },
    Started {
        node: u32,
    },
    /// This host, or else a shaper, stood still for so long until now.
    Stalled {
        host: Option<u32>,
        span: Nanos,
    },
    /// The routes of all of one part's running nodes to each destination, and how long reading them took.
    Tables(Vec<(NodeIx, Table)>, Nanos),
}

/// The whole journey of a probe.
#[derive(Serialize, Deserialize)]
pub struct Outcome {
    pub flow: u32,
    pub sent: Nanos,
    pub last_seen: Nanos,
    pub nodes: Nodes,
    pub detour: bool,
    /// It is the journey of a protected probe's copy.
    pub copy: bool,
    pub fate: Fate,
    pub regular: bool,
    pub bytes: u16,
    /// How long hosts kept it, if it arrived and was large enough to tell: see [`super::stays`].
    pub in_hosts: Option<Nanos>,
}

/// What a daemon has logged.
#[derive(Serialize, Deserialize)]
pub enum Logged {
    Route {
        node: u16,
        dest: u16,
        before: Option<Hop>,
        next: Option<Hop>,
        moved_traffic: bool,
    },
    /// The paths that flows left, and those that they joined. Each starts with `node`.
    Detour {
        node: u16,
        dest: u16,
        paths: [Vec<Vec<NodeIx>>; 2],
    },
    /// A next hop from before time 0.
    Initial {
        node: u16,
        dest: u16,
        next: Option<Hop>,
    },
    Down {
        dir: u32,
    },
    /// The node, or one of its tunnels, was drained or put back in use.
    Drained {
        node: u16,
        dir: Option<u32>,
        drained: bool,
    },
    GuardDrops(u64),
}
