//! The streams that start and end at this node, and when their flows were last seen.

use std::sync::Arc;

use super::last_seen::LastSeen;
use super::lengths::Lengths;
use super::table::Streams;

#[derive(Default)]
pub(crate) struct Ends {
    pub sent: Arc<Streams>,
    pub arrived: Arc<Streams>,
    pub arrived_flows: LastSeen<{ 1 << 16 }>,
    pub low_ttl_flows: LastSeen<{ 1 << 12 }>,
    /// The flows from the host that have carried an ICMP error.
    pub error_flows: LastSeen<{ 1 << 12 }>,
    pub lengths: Lengths,
}
