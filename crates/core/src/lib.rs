//! Neap's routing protocol, free of I/O. Start at [`Router`].

mod event;
mod meter;
mod router;
mod table;
mod units;
mod view;

pub use event::{Cause, DownReason, Event};
pub use meter::{Arrival, Count, Meter, NoTraffic};
pub use router::*;
pub use table::{NextHops, Port, Table, Verdict};
pub use units::{BUCKETS, Bucket, EpochTag, LinkId, Metric, NodeId, Rate, Span, Time};
pub use view::{CandidateView, Counters, LinkView, RouteView, Standing};
