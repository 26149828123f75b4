//! Neap's data packets and the IP inside them, free of I/O.
//!
//! [`Switch`] takes each packet from the host or a tunnel to its fate. It knows nothing of sockets or threads,
//! so any kind of tunnel, and any number of forwarding threads, can share it.

mod anycast;
pub mod blocks;
mod border;
pub mod bundle;
mod class;
mod declared;
mod directory;
mod dissect;
pub mod ecn;
mod fate;
mod filter;
mod flow_label;
mod fragments;
mod header;
mod icmp;
mod integrity;
mod ip;
pub mod kind;
mod limit;
mod malformed;
mod mss;
pub mod offload;
mod options;
mod outgoing;
mod pair_cache;
pub mod path;
pub mod pieces;
mod prefix_map;
mod prefix_table;
mod protection;
mod queue;
mod ranges;
mod reached;
mod rules;
pub mod sealed;
pub mod sizing;
mod stranded;
mod streams;
mod switch;
mod tally;
mod tenant;
mod traffic;
mod view;

pub use anycast::GRACE as ANYCAST_GRACE;
pub use class::{Class, ClassId, ClassTotal, Classes, Contradiction, LARGEST_VNI, Match, first_hidden};
pub use declared::{Declared, closest_around};
pub use directory::{
    AWAIT, Change, Choice, Conflict, ConflictKind, Directory, Guards, LINGER, RESTARTING, Recollection,
};
pub use dissect::{Dissection, FlowHeaders, Wrapper};
pub use fate::Fate;
pub use filter::{
    Filter, Origins, PRIVATE, Refusal, is_default, is_routable, longest_default, numbered, outwards,
};
pub use header::{DataPacket, Header, ShortTag, Slots, Trail, contents};
pub use ip::{FiveTuple, IpPacket, checksum};
pub use limit::RateLimit;
pub use malformed::Malformed;
pub use neap_header::{FlowLabel, FlowProtocol, Rule};
pub use options::{Options, OptionsBuffer, Sequence, Stamp};
pub use outgoing::{Outgoing, Output, Passing};
pub use prefix_table::PrefixTable;
pub use protection::{COPY_DELAY, RepairCounts, RepairTotal, SavedWindows, Sessions, Window};
pub use queue::{Allotment, Demand, FlowQueue, LONGEST_WAIT, Offer, STALE_AFTER, allot};
pub use reached::TunnelEnds;
pub use rules::{Allowed, Dropping, RuleTotal, Rulebook, Substitute, Terms, Wish};
pub use stranded::Stranded;
pub use switch::{Switch, legacy};
pub use tenant::{
    Bounds, Denial, Region, Tenancy, Tenant, TenantRules, TenantTotal, Tenants, UNFORWARDED_HOP_LIMIT,
    is_inside,
};
pub use traffic::{
    Arrived, Connections, ExitProbe, ExitProbes, FORGET_AFTER, Placement, Recorder, RefusedFlows,
    SavedAnycast, Traffic, TrafficTotals,
};
pub use view::View;
