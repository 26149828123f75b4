//! Where the plane leaves what is for the control thread.

use neap_core::{Arrival, LinkId};
use neap_packet::path::Path;
use neap_tunnel::{Handshake, VisitMessage};

/// Where and when a control packet arrived.
#[derive(Clone, Copy)]
pub struct Envelope {
    pub link: LinkId,
    /// Which of the peers that have had this link it was.
    pub serial: u64,
    pub path: Path,
    /// WireGuard's index of the keys that opened it, if it was sealed.
    pub keys: u32,
    pub arrival: Arrival,
}

/// No call waits. Those that take a message return false if there is no room.
pub trait Mailbox: Send + Sync {
    /// A packet that `can_wait` need not wake the control thread.
    fn packet(&self, envelope: Envelope, datagram: &[u8], can_wait: bool) -> bool;

    fn handshake(&self, handshake: Handshake) -> bool;

    fn visit(&self, message: VisitMessage) -> bool;

    /// Causes a turn, for news that has been left elsewhere.
    fn ring(&self);
}
