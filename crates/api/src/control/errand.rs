//! What one daemon can be asked to do for another's client. `neap history`, `drain` and `measure` are made of these.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::time::Duration;

use ipnet::IpNet;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::history::Entry;
use super::pools::Bookmark;

/// How long a daemon waits for another's reply. A measurement may have to wait its turn.
pub const PATIENCE: Duration = Duration::from_secs(20);
/// A node's refusal of an errand that its release does not have. Every release uses these words.
pub const UNKNOWN: &str = "it does not know this errand";

/// All that a node judges a flow by: its source and destination, and its VNI.
pub type FlowEnds = ([IpAddr; 2], Option<u32>);
/// Stands there for a VNI that the sender has not noted. No tenant has it.
pub const UNKNOWN_VNI: u32 = u32::MAX;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "do", rename_all = "snake_case")]
pub enum Errand {
    /// Answered with a [`Recalled`].
    Recall(Recall),
    /// Answered with the [`Part`](super::fleet_sla::Part) of the node's figures that has these `bytes`. With none it is
    /// answered with `null` at once, and the node begins to sum them up.
    Sla { question: super::fleet_sla::Question, bytes: Option<Range<usize>> },
    /// A pool's member that is leaving has a gateway copy its last records. Answered with `null` once that is done.
    KeepRecords,
    /// Finds a link's capacity, or that it is at least so much. Answered with a [`Measured`].
    Measure { link: u16, up_to_mbit: f64 },
    /// Loads a link with so much in all for some seconds. Answered with a [`Rehearsed`].
    Rehearse { link: u16, mbit: f64 },
    /// Answered with the numbers of the links that a peer's name, or its neighbour's, stands for.
    Links { peer: String },
    /// Answered with the name of this link's peer if others lead to the same node, and otherwise with `null`.
    Parallel { link: u16 },
    /// Whose traffic this link carries, or with none given, whose the node relays. Answered with [`Senders`].
    Senders { link: Option<u16>, limit: usize },
    /// How the node's own traffic has fared in so many of the last milliseconds. Answered with [`Losses`].
    Losses { since_ms: u32 },
    /// Who would get the traffic for the prefixes that this node gives up when it is drained. Answered with [`Heir`]s.
    Heirs { node: u16 },
    /// Answered with a [`Distrust`].
    Distrust,
    /// What the node sends from each of its prefixes. Answered with [`Replies`].
    Replies,
    /// Answered with those of the node's networks whose machines have sent through it in so many of the last milliseconds.
    Entering { since_ms: u32 },
    /// Answered with the [`Constraint`](super::rules::Constraint)s of the node's classes and tenants.
    Constraints,
    /// Answered with the ids of the nodes that the node remembers, reachable or not.
    Known,
    /// Answered with [`Suspect`]s.
    Suspects,
    /// Answered with a [`PolicyStatus`](super::policy::PolicyStatus) or `null`.
    Policy,
    /// Answered with a [`Carried`].
    Carried,
    /// Answered with an [`Underlay`].
    Underlay,
    /// The VXLAN and Geneve flows that enter at the node with a tenant's address and a VNI in no tenant.
    /// Answered with [`Wrapped`]s.
    Wrapped,
    /// Answered with an [`Advice`](super::found::Advice). With `measure`, a node that finds no tunnels by itself measures its
    /// direct paths for the next ten minutes.
    Advice { measure: bool },
    /// Answered with the address at which the node has the asker as its neighbour, or with `null`.
    SeenAt,
    /// Proposes that the two call each other at this time, in wrapping microseconds of their virtual clocks. Each is seen at an
    /// address: this is the asker's, and the answer is the other's, or `null`.
    Meet { address: SocketAddr, time: u32 },
    /// Who holds the ids of a pool, from this one on. Answered with a [`RollPage`](super::pools::RollPage).
    /// A gateway that is given an earlier page's bookmark may leave out the rows that have only aged `since`.
    Roll {
        pool: String,
        from: u16,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        since: Option<Bookmark>,
    },
    /// Answered with a [`NamesInUse`](super::pools::NamesInUse).
    Names { names: Vec<u64> },
    /// Answered with the seats of these ids' last holders, in Base64, as far as the node has them.
    Seats { ids: Vec<u16> },
    /// Asks to be the only drain under way for so many more seconds. Answered with the name of the drain that is.
    Turn { drain: String, seconds: u8 },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Carried {
    /// Those that the node announces only until its first policy comes.
    pub networks: Vec<IpNet>,
}

/// Where the sources that a node accepts differ from what the others announce.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Distrust {
    /// Each node, with a part of its prefixes from which its packets are refused.
    pub refused: BTreeSet<(u16, IpNet)>,
    /// The sources that any node may use.
    pub unchecked: BTreeSet<IpNet>,
}

/// It stands for all flows with its VNI between the same tenants.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wrapped {
    pub vni: u32,
    /// The outer source and destination.
    pub addresses: [IpAddr; 2],
}

/// A tunnel that the node keeps some of its flows to one destination off, because it lies on a path that was dark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Suspect {
    pub to: u16,
    /// The node that sends into the tunnel, and its number for it.
    pub sender: u16,
    pub link: u16,
}

/// Where a node's host is outside the overlay.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Underlay {
    pub addresses: BTreeSet<IpAddr>,
    /// Those on interfaces that have a default route.
    pub on_uplinks: BTreeSet<IpAddr>,
    /// The far endpoints of its `interface` tunnels that an announced network could draw into the overlay.
    pub tunnel_ends: BTreeSet<IpAddr>,
    /// The networks that it never routes into the overlay: its LANs, and those in `protect`.
    pub kept_outside: Vec<IpNet>,
}

/// Asks for the part of a node's history that bears on some traffic.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Recall {
    /// By the asker's clock, which shows `now` as it asks.
    pub since: Option<Timestamp>,
    pub until: Option<Timestamp>,
    pub now: Timestamp,
    pub traffic: Traffic,
    /// So many of the latest entries are given.
    pub limit: usize,
    /// The address that the question is about, if it names one. The refusals of other addresses' packets are left out.
    #[serde(default)]
    pub address: Option<IpAddr>,
    /// Version 0.4.1 takes a question without this for one of 0.3.0's, and adds a gap to its answer.
    pub readings: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Traffic {
    /// It entered the overlay at the node, for this address, whose prefix now has this length. Which node served it?
    ToPrefix(IpNet),
    /// It entered the overlay at the node, for the one with this id.
    Entering(u16),
    /// It followed the node's next hop to the one with this id.
    Passing(u16),
    /// It went on to the neighbour of this name, as on a detour.
    Crossing(String),
    /// It left the overlay at the node.
    #[default]
    Leaving,
}

/// Its times are by the asker's clock. A path is the names of the nodes after this one, as far as they are known.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Recalled {
    pub entries: Vec<Entry>,
    /// Troubles that began before the time that was asked about, and had not ended.
    pub standing: Vec<Entry>,
    /// How many entries the limit has cut off.
    pub earlier: usize,
    /// The ways that the traffic went on by.
    pub next_hops: Vec<Vec<String>>,
    pub detours: Vec<Vec<String>>,
    /// A path that it had earlier been driven from.
    pub former: Option<Vec<String>>,
    /// The nodes that served the prefix, unless that was the one which does now.
    pub servers: Vec<String>,
    /// The nodes that had served it earlier, and may still have had connections.
    pub earlier_servers: Vec<String>,
    /// What the node cannot vouch for. Each continues a sentence that begins with its name.
    pub gaps: Vec<String>,
    /// The worst readings of the host, and of the tunnels that the traffic went on by.
    pub readings: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Measured {
    pub capacity_mbit: f64,
    /// If not, the capacity is only a lower bound.
    pub measured: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Rehearsed {
    /// For how long the link carried the load.
    pub carried_s: f64,
    /// What it delivered, if it then fell behind.
    pub limit_mbit: Option<f64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Senders {
    /// The heaviest.
    pub listed: Vec<Sender>,
    /// Of all, listed or not.
    pub mbit: f64,
}

/// What one class has lost of its packets to another node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Losses {
    pub to: u16,
    pub class: String,
    pub all: LostShares,
    /// The same without what the far end has refused.
    pub on_the_way: LostShares,
    /// The class is still sending, so more blocks will be reported.
    pub is_awaited: bool,
}

/// The shares that were not delivered, before a change and after it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LostShares {
    pub before: f64,
    /// In each of the last [`Losses::REPORTS`] blocks after it, the latest first.
    pub latest: Vec<f64>,
    /// How many packets each block was losing as the change came, and how many the latest block had.
    pub lost_before: u64,
    pub packets: u64,
}

impl Losses {
    /// Loss that shows in so many blocks in a row is no longer that of the change itself.
    pub const REPORTS: usize = 2;
}

/// All that one ingress sends into a link, for one destination.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sender {
    pub link: u16,
    pub from: u16,
    pub to: u16,
    pub mbit: f64,
}

/// The node that would serve a prefix next, and the traffic for it that the present one gets from the node that was asked.
/// If no other would, it is the present one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heir {
    pub prefix: IpNet,
    pub node: u16,
    pub mbit: f64,
    /// The further nodes that could serve it, the nearest first. Only the heaviest prefixes have them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub others: Vec<u16>,
    /// If no other node would serve it, some that are known to have had it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost: Vec<u16>,
}

/// All that is sent from one prefix to one node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Replies {
    pub prefix: IpNet,
    pub to: u16,
    pub mbit: f64,
}
