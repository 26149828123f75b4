//! Neap's routing protocol, free of I/O: time, randomness and packets go in, and actions come out.
//!
//! Start at [`Router`]. Beneath it:
//!
//! - `link` measures each tunnel and carries messages over it reliably;
//! - `routes` is the distance vector ("the vector"), which gives each destination one next hop;
//! - `map` lists all the tunnels in the network;
//! - `admission` shares out the room on this node's tunnels;
//! - `ingress` puts this node's own flows on detours round full tunnels;
//! - [`Table`] decides where each data packet goes.
//!
//! The *caller* is the program that runs a router: the daemon or the simulator. The *host* is the machine that
//! it runs on. Repair and Locality, with capitals, are two of the promises in `docs/reference/promises.md`.
//! `docs/design/developing.md` has a glossary.

mod admission;
mod blocks;
mod census;
mod event;
mod gate;
mod histogram;
mod ingress;
mod label;
mod law;
mod link;
mod map;
mod meter;
mod node;
mod record;
mod reroute;
mod rivals;
mod router;
mod routes;
#[cfg(feature = "sabotage")]
mod sabotage;
mod services;
mod stream_meter;
mod streams;
mod table;
mod units;
mod view;
pub mod wire;

pub use blocks::{
    BlockId, BlockQuery, BlockReport, BlockReports, InStep, LaneHole, Lanes, Survivors, Ticks, Uncounted,
};
pub use census::{Answers, ErrandId, LocalNames, MAX_REPLY, MAX_REQUEST};
pub use event::{Cause, Condition, DownReason, Event};
pub use histogram::Histogram;
pub use ingress::SavedPath;
pub use label::Label;
pub use law::Law;
pub use link::{BULK_SHARE, FAILED, Observed, REHEARSED_FOR, Rehearsed, Shown, UNHINDERED, UplinkId, Usage};
pub use map::{DARK, MapSnapshot, OnwardPaths};
pub use meter::{
    Arrival, Bursts, Count, Ended, Flow, HIGH_SHARE, Meter, NoTraffic, OVERRUN_TOLD_FOR, Queued, Sender,
    Unyielding, Waited,
};
pub use record::{
    Edition, MAX_FOREIGN_PREFIXES, MAX_NAME, MAX_PREFIXES, MAX_WITHDRAWN, PrefixDigest, Record, Roles,
};
#[cfg(feature = "rivals")]
pub use rivals::CostRule;
pub use rivals::Reading;
pub use router::Router;
#[cfg(feature = "sabotage")]
pub use routes::exposed;
#[cfg(feature = "sabotage")]
pub use sabotage::Sabotage;
pub use services::{FlowKind, Service, Services};
pub use stream_meter::StreamMeter;
pub use streams::{CopyCount, FlowSent, StreamCount, StreamId};
pub use table::{Detours, PathTest, Port, Protection, Table, Verdict};
pub use units::{
    ByPriority, EpochTag, FlowId, LinkId, Metric, NodeId, PathId, PathLabel, Priority, Rate, Span, Time,
};
pub use view::{
    CandidateView, Counters, DetourView, Directions, LinkView, NextHopView, NoSecondPath, ProtectionView,
    RouteView, Standing,
};
pub use wire::{Announced, Capabilities, MAX_CONTROL_PACKET, announced, can_wait, is_control};
