//! What the simulator and the lab tell the judge.

use neap_scenario::{DirIx, FlowIx, Nanos, NodeIx};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    /// Outages come from [`Judge::flow_path`](crate::Judge::flow_path).
    #[default]
    Sim,
    /// Outages come from [`Judge::packet`](crate::Judge::packet).
    Run,
}

#[derive(Clone, Debug)]
pub struct Setup {
    pub mode: Mode,
    /// What is being judged: the daemon, or the simulated law.
    pub subject: String,
    pub seed: u64,
    /// The size on a tunnel of the packets of a flow that names none. The best path's delay includes the time
    /// that it takes to send one on each hop.
    pub packet_bytes: usize,
    /// Whether tables and change logs can be seen. If not, the fields that need them are null.
    pub sees_tables: bool,
    pub delays: Delays,
}

/// Which of a tunnel's delays the subject can know, and so is held to in Locality.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delays {
    /// The mean of its two directions, since round trips reveal no more.
    Mean,
    /// That of the flow's own direction.
    OneWay,
    /// Whichever favours the flow's path, as only some nodes can tell the directions apart.
    Either,
}

impl Delays {
    /// What to add to the one-way delay of the flow's own path, and to another's, if this makes it the mean.
    pub(crate) fn corrections(self, to_mean: i64) -> [i64; 2] {
        match self {
            Self::Mean => [to_mean; 2],
            Self::OneWay => [0; 2],
            Self::Either => [to_mean.min(0), to_mean.max(0)],
        }
    }
}

/// The whole journey of one data packet, probe or tracer.
///
/// Here and elsewhere a path is of [`Hop`](neap_scenario::Hop)s. Its nodes alone will do where no two tunnels join the same pair.
#[derive(Clone, Copy, Debug)]
pub struct Packet<'a, H = NodeIx> {
    pub flow: FlowIx,
    pub sent: Nanos,
    /// When it reached the last of `nodes`.
    pub last_seen: Nanos,
    /// Every node that it reached, in order, the source first. If a failed tunnel swallowed it, that tunnel's far
    /// end comes last. Empty if its path is unknown.
    pub nodes: &'a [H],
    /// Whether its source gave it waypoints.
    pub detour: bool,
    pub fate: Fate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    Delivered,
    /// It was lost in any way, but a repair packet brought it to the far host. See [`Judge::repaired`](crate::Judge::repaired).
    Repaired,
    /// Dropped by a working tunnel's random loss. It says nothing of whether the flow is dark.
    Random,
    /// Dropped by a working tunnel's full queue or policer. The same holds.
    Congested,
    /// It vanished in a node whose own queue for the flow's tunnel was dropping packets. The same holds, unless the
    /// flow delivers nothing for a second.
    Crowded,
    /// Lost in any other way: in a failed tunnel, in a dead node, or dropped by a daemon for another reason.
    Lost,
}

/// How much a restarted node has heard from a neighbour, in packets made after that neighbour heard from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Heard {
    Routes,
    /// The whole table.
    Table,
}

/// What became of a flow's traffic for a short while: one packet, or a tick of fluid.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub flow: FlowIx,
    /// When it was sent. The sample is judged against the network as it was then.
    pub at: Nanos,
    /// How much of the flow's time it stands for, best under a second: the tick, or the gap between the
    /// flow's packets. Delays are weighted by it, so that every flow counts alike.
    pub span: Nanos,
    pub sent_bits: f64,
    pub delivered_bits: f64,
    /// The mean one-way delay of what was delivered, if known.
    pub delay: Option<Nanos>,
}

/// What one direction of a tunnel was offered from `at` for `span`, which is at most a second.
/// Time that no sample covers counts as idle.
#[derive(Clone, Copy, Debug)]
pub struct TunnelSample {
    pub dir: DirIx,
    pub at: Nanos,
    pub span: Nanos,
    /// Data and control, dropped or not, but no cross traffic.
    pub offered_bits: f64,
    pub queue_delay: Nanos,
}
