//! The contract between the core and its host. The bodies are not written yet.
#![allow(unused_variables, dead_code)]

use ipnet::IpNet;

use crate::*;

/// The largest control packet, without IP and UDP headers.
pub const MAX_CONTROL_PACKET: usize = 1200;
/// The most prefixes that one node may announce.
pub const MAX_PREFIXES: usize = 1024;
/// The longest node name, in bytes.
pub const MAX_NAME: usize = 63;

/// Whether a datagram is for [`Router::receive`]. Control packets start with a byte under 0x80; the rest are data.
pub fn is_control(datagram: &[u8]) -> bool {
    datagram.first().is_none_or(|&first| first < 0x80)
}

/// Whether a control packet can wait, in order, until the router's next deadline. Most hellos can.
pub fn can_wait(datagram: &[u8]) -> bool {
    todo!()
}

/// What a node says about itself.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Record {
    pub name: String,
    pub prefixes: Vec<IpNet>,
}

/// One node's protocol state.
///
/// The host's loop: hand over every control packet with `receive`; call `advance`; if `table_version` moved,
/// publish `table` to the forwarding plane; only then send what `poll_transmit` gives, until it gives nothing;
/// drain `poll_event`; sleep until `deadline` or the next packet.
#[derive(Clone)]
pub struct Router {
    table: Table,
}

impl Router {
    /// `seed` must be fresh randomness at every start.
    pub fn new(id: NodeId, record: Record, seed: u64, now: Time) -> Self {
        todo!()
    }
    /// `capacity` is a head start from the configuration or the state file.
    pub fn add_link(&mut self, now: Time, capacity: Option<Rate>) -> LinkId {
        todo!()
    }
    pub fn remove_link(&mut self, now: Time, link: LinkId) {
        todo!()
    }
    /// Says whether the link's interface can carry packets. A new link can.
    pub fn set_carrier(&mut self, now: Time, link: LinkId, up: bool) {
        todo!()
    }
    pub fn set_record(&mut self, now: Time, record: Record) {
        todo!()
    }
    /// Makes this node a last resort for transit, or ends that.
    pub fn set_drained(&mut self, now: Time, drained: bool) {
        todo!()
    }
    /// Makes a link a last resort in both directions, or ends that.
    pub fn set_link_drained(&mut self, now: Time, link: LinkId, drained: bool) {
        todo!()
    }
    /// Starts an orderly exit: transit moves away, then the neighbours are told. Keep going until `has_left`.
    pub fn leave(&mut self, now: Time) {
        todo!()
    }
    /// True at most three seconds after `leave`, once the goodbyes have been polled.
    pub fn has_left(&self) -> bool {
        todo!()
    }

    /// Takes one control packet. A bad one is counted and dropped.
    pub fn receive(&mut self, now: Time, link: LinkId, arrival: Arrival, datagram: &[u8]) {
        todo!()
    }
    /// Runs timers and chooses routes. Cheap when nothing is due.
    pub fn advance(&mut self, now: Time, meter: &impl Meter) {
        todo!()
    }
    /// Writes the next control packet over `out`. It is stamped `now`, so read the clock afresh and send it promptly.
    pub fn poll_transmit(&mut self, now: Time, meter: &impl Meter, out: &mut Vec<u8>) -> Option<LinkId> {
        todo!()
    }
    pub fn poll_event(&mut self) -> Option<Event> {
        todo!()
    }
    /// When `advance` is next needed.
    pub fn deadline(&self) -> Time {
        todo!()
    }

    pub fn table(&self) -> &Table {
        &self.table
    }
    /// Changes whenever `table` does.
    pub fn table_version(&self) -> u64 {
        todo!()
    }
    /// The records of other nodes, reachable or not.
    pub fn records(&self) -> impl Iterator<Item = (NodeId, &Record)> {
        std::iter::empty()
    }
    pub fn record(&self, node: NodeId) -> Option<&Record> {
        todo!()
    }
    /// The metric of the route in use, or infinity.
    pub fn metric(&self, dest: NodeId) -> Metric {
        todo!()
    }
    pub fn link_view(&self, now: Time, link: LinkId) -> LinkView {
        todo!()
    }
    pub fn route_view(&self, now: Time, dest: NodeId) -> Option<RouteView> {
        todo!()
    }
    pub fn counters(&self) -> &Counters {
        todo!()
    }
    #[cfg(feature = "sabotage")]
    pub fn sabotage(&mut self, what: Sabotage) {
        todo!()
    }
}

/// A protection to take out.
#[cfg(feature = "sabotage")]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Sabotage {
    Trail,
    Feasibility,
    RestartGate,
    Hold,
}

/// What a control packet announces, for observers outside the core.
#[derive(Clone, Debug, Default)]
pub struct Announced {
    /// Destinations offered with a finite metric.
    pub routes: Vec<NodeId>,
    /// The packet completes the sender's first full table of the epoch.
    pub end_of_table: bool,
}

/// Decodes a control packet without acting on it.
pub fn announced(datagram: &[u8]) -> Announced {
    todo!()
}
