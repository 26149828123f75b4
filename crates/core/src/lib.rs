//! Neap's routing protocol, free of I/O: time, randomness and packets go in, and actions come out.
//!
//! Start at [`Router`]. The core is built in layers, and each uses only those above it in this list:
//!
//! - `types` has the units, and all that the core and its caller hand each other, such as the forwarding [`Table`];
//! - [`wire`] is the format of control packets;
//! - `link` measures each tunnel and carries messages over it reliably;
//! - `vector` is the distance vector, which gives each destination one next hop;
//! - `map` lists all the tunnels in the network;
//! - `readings` keeps what the forwarding plane has counted, and `mailbox` the probes and notices that wait;
//! - `owner` shares out the room on this node's tunnels;
//! - `ingress` puts this node's own flows on detours round full tunnels. It and `owner` each see the layers above
//!   through a `View` of their own;
//! - `census` asks other nodes about themselves, for the operator;
//! - `router` joins them all.
//!
//! The *caller* is the program that runs a router: the daemon or the simulator. The *host* is the machine that
//! it runs on. Repair and Locality, with capitals, are two of the promises in `docs/reference/promises.md`.
//! `docs/design/developing.md` has a glossary.

mod census;
mod ingress;
mod link;
mod mailbox;
mod map;
mod owner;
mod readings;
mod router;
mod types;
mod vector;
pub mod wire;

pub use census::{Answers, ErrandId, LocalNames, MAX_REPLY, MAX_REQUEST};
pub use ingress::SavedPath;
pub use link::{
    BULK_SHARE, FAILED, Observed, REHEARSED_FOR, Rehearsed, STAND_IN_GAP, STANDS_IN_FOR, Shown, UNHINDERED,
    UplinkId, Usage,
};
pub use map::{DARK, MapSnapshot, OnwardPaths};
pub use router::Router;
pub use types::blocks::{
    BlockId, BlockQuery, BlockReport, BlockReports, InStep, LaneHole, Lanes, Survivors, Ticks, Uncounted,
};
pub use types::event::{Cause, Condition, DownReason, Event};
pub use types::histogram::Histogram;
pub use types::label::Label;
pub use types::law::Law;
pub use types::meter::{
    Arrival, Bursts, Count, Ended, Flow, HIGH_SHARE, Meter, NoTraffic, OVERRUN_TOLD_FOR, Queued, Sender,
    Unyielding, Waited,
};
pub use types::own_doing::OwnDoing;
pub use types::record::{
    Edition, MAX_FOREIGN_PREFIXES, MAX_NAME, MAX_PREFIXES, MAX_TAG_BYTES, PrefixDigest, Record, Roles,
};
#[cfg(feature = "rivals")]
pub use types::rivals::CostRule;
pub use types::rivals::Reading;
pub use types::rule::{Metered, Rule, RuleId, Steering};
#[cfg(feature = "sabotage")]
pub use types::sabotage::Sabotage;
pub use types::services::{FlowKind, Service, Services};
pub use types::stream_meter::StreamMeter;
pub use types::streams::{CopyCount, FlowSent, StreamCount, StreamId};
pub use types::table::{Births, Detours, PathTest, Port, Protection, Table, Verdict, Way};
pub use types::units::{
    ByPriority, EpochTag, FlowId, LinkId, Metric, NodeId, PathId, PathLabel, Priority, Rate, Span, Time,
};
pub use types::view::{
    CandidateView, Counters, DetourView, Directions, LinkView, NextHopView, NoSecondPath, ProtectionView,
    RouteView, Standing,
};
#[cfg(feature = "sabotage")]
pub use vector::exposed;
pub use wire::{Announced, Capabilities, MAX_CONTROL_PACKET, announced, can_wait, is_control};
