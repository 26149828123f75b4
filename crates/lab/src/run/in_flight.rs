//! A packet that has passed a direction's queue, which the shaper holds or the transport takes to another part.

use neap_scenario::Nanos;

pub struct InFlight<B = Box<[u8]>> {
    pub due: Nanos,
    /// The longest that it can have lain unread.
    pub unread: Nanos,
    /// The whole frame.
    pub bytes: B,
}
