//! Sends a protected packet twice, and hands over the first of the two to arrive.
//!
//! No packet is delivered twice, and that rests on one rule. The *original* and its *copy* bear the same number in a
//! *session*, and the egress delivers either only by striking that number from the session's [`Window`]. The egress
//! makes each session's id itself, together with the window. So a packet whose window is gone, after a crash or a long
//! silence, finds no other and is dropped. The rule needs no clock, and no bound on how long a packet may be under way.
//!
//! An ingress that has no session sends plain packets without copies, and asks for one.
//! `docs/wire/protection.md` has the format.
//!
//! [`Window`]: window::Window

mod carrier;
mod delayed;
mod gaps;
mod inbound;
mod outbound;
mod shards;
mod window;

use neap_core::{CopyCount, Edition, NodeId, Time};

pub(crate) use self::carrier::Carried;
pub use self::delayed::COPY_DELAY;
use self::delayed::Delayed;
pub(crate) use self::delayed::DelayedCopy;
pub(crate) use self::inbound::Arrival;
use self::inbound::Inbound;
pub use self::inbound::SavedWindows;
use self::outbound::Outbound;
pub use self::outbound::{RepairCounts, RepairTotal};
pub use self::window::Window;
use crate::class::ClassId;

/// All that a node keeps for protected packets, at both ends of the overlay.
#[derive(Default)]
pub struct Sessions {
    pub(crate) outbound: Outbound,
    pub(crate) inbound: Inbound,
    pub(crate) delayed: Delayed,
}

impl Sessions {
    /// Call this before any packet is forwarded. The seed must differ from that of the node's earlier runs.
    pub fn start(&self, now: Time, seed: u64, inherited: SavedWindows) {
        self.outbound.shards.start_ids_at(seed as u32);
        self.inbound.shards.start_ids_at((seed >> 32) as u32);
        self.inbound.restore(now, inherited);
    }

    /// Gives up all windows to the next daemon. This one delivers nothing of their sessions from now on.
    pub fn hand_over(&self) -> SavedWindows {
        self.inbound.take_all()
    }

    /// Sends plain packets to the node until it has granted new sessions.
    pub fn end_with(&self, dest: NodeId) {
        self.outbound.end_all(dest);
    }

    /// Call this a few times a second. An egress whose record has a new edition may have crashed and lost its sessions,
    /// and a class that pauses would learn that only by losing packets. So such a session ends unless it is renewed at once.
    pub fn follow_editions(&self, edition_of: impl Fn(NodeId) -> Option<Edition>) {
        self.outbound.follow_editions(edition_of);
    }

    /// When the next delayed copy is to leave.
    pub fn due(&self) -> Time {
        self.delayed.due()
    }

    pub(crate) fn sweep(&self, now: Time) {
        self.outbound.sweep(now);
        self.inbound.sweep(now);
    }

    /// The counts for each destination and protected class that has sent in the last minute.
    pub fn totals(&self) -> Vec<RepairTotal> {
        self.outbound.totals()
    }

    /// The counts of each protected class since the start.
    pub fn by_class(&self) -> std::collections::BTreeMap<ClassId, RepairCounts> {
        self.outbound.by_class()
    }

    /// For [`StreamMeter::copies_from`](neap_core::StreamMeter::copies_from).
    pub fn copies_from(&self, ingress: NodeId) -> Option<CopyCount> {
        self.inbound.copies_from(ingress)
    }
}
