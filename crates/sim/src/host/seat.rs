//! The state of a daemon's two threads on its host.

use neap_scenario::Nanos;

use super::sockets::Sockets;

#[derive(Clone, Copy, Default)]
pub(super) struct Thread {
    /// Since when it has been waiting for a core or had one, unless it sleeps.
    pub(super) runnable_since: Option<Nanos>,
    /// Whether it was woken after its last turn began.
    pub(super) is_wanted: bool,
    /// Whether it has slept since its last turn.
    pub(super) is_cold: bool,
    /// What that turn still costs.
    pub(super) work_left: Nanos,
    /// The core that it last had.
    pub(super) core: usize,
}

/// One node's place on a machine of its group.
#[derive(Clone)]
pub struct Seat {
    pub(super) machine: u16,
    pub(super) threads: [Thread; 2],
    pub(super) sockets: Sockets,
    /// The forwarding thread has read all that arrived by then.
    pub read_until: Nanos,
    /// When it began to read, if it has not yet caught up.
    pub(super) resumed: Option<Nanos>,
    /// How long a packet waited for its last turn, apart from stalls and throttles.
    pub(super) last_wait: Nanos,
    /// The control packets that it has passed on and that are still to be handled, by link.
    pub(super) passed_on: Vec<u16>,
    /// Whether the control thread is to be woken when the forwarding thread's turn ends.
    pub(super) control_is_due: bool,
}

impl Seat {
    /// A new process finds nothing in its sockets.
    pub fn restart(&mut self, now: Nanos) {
        (self.sockets, self.read_until, self.last_wait) = (Sockets::EMPTY, now, 0);
    }
}
