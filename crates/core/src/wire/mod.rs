//! The format of control packets. Decoding only validates: nothing here changes protocol state.

mod blocks;
mod capabilities;
mod census;
mod clock;
mod codec;
mod fields;
mod group;
mod map;
mod message;
mod notice;
mod packet;
mod padding;
mod pause;
mod policy;
mod probe;
mod receipt;
mod sizes;

pub use capabilities::Capabilities;
pub use census::{
    Census, CensusBody, FlowGroup, HeldPolicy, NodeFacts, Parallel, TunnelFacts, TunnelReading, TunnelState,
    Versions,
};
pub use clock::{ClockState, Era};
pub use codec::Malformed;
pub use fields::MAX_HOPS;
pub(crate) use fields::ROUNDING;
pub use group::{Attachment, Members, WantMembers};
pub use map::{Adjacency, Annex, GroupState, MapPart, Traits};
pub use message::{Message, Reach, RecordPart, Request, Scope, ShiftKind, Shifted, Update};
pub use notice::{Body, Growth, Lot, Notice, Offer, Release, StrandedPart};
pub use packet::{Ack, Car, Echo, Greeting, Hello, Packet, Segment, can_wait, is_control};
pub use padding::Padding;
pub use pause::Pause;
pub use policy::{Introduction, PolicyFrame, PolicySummary};
pub use probe::{Age, Branch, Claim, Detail, Elasticity, Hop, Probe, Purpose, Yield};
pub use receipt::{FarClock, PathSkew, Poll, Receipt};

use crate::NodeId;
pub use sizes::{MAX_CONTROL_PACKET, MAX_SEGMENT, OUTER_HEADERS};

/// What a control packet announces, for observers outside the core.
#[derive(Clone, Debug, Default)]
pub struct Announced {
    /// Destinations offered with a finite metric.
    pub routes: Vec<NodeId>,
    /// The packet completes the sender's first full table of the epoch.
    pub end_of_table: bool,
}

/// Decodes a control packet without acting on it. A malformed one announces nothing.
pub fn announced(datagram: &[u8]) -> Announced {
    let mut messages = Vec::new();
    let segment = Packet::decode(datagram).ok().and_then(|packet| packet.segment);
    if segment.is_none_or(|segment| Message::decode_all(segment.messages, &mut messages).is_err()) {
        return Announced::default();
    }
    let routes = messages.iter().filter_map(|message| match message {
        Message::Update(update) | Message::Scoped(_, update) if update.metric.is_finite() => {
            Some(update.dest)
        }
        _ => None,
    });
    Announced { routes: routes.collect(), end_of_table: messages.contains(&Message::EndOfTable) }
}
