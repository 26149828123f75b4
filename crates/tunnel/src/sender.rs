//! Which daemon, and which of its tunnels, has made a handshake message. A clone has the same keys, so those cannot tell.

use neap_core::LinkId;

use super::message::Index;

/// A message ends with WireGuard's second MAC. Unless that answers a cookie, it is zero and nobody checks it.
const MAC: usize = 16;
const NOT_METERED: u64 = 1;
const METERED: u64 = 2;

/// Puts the number of the daemon's run in place of the second MAC, if the message has none.
pub(super) fn sign(message: &mut [u8], run: u64) {
    if let Some(mac) = message.last_chunk_mut().filter(|it| **it == [0; MAC]) {
        *mac = u128::from(run).to_be_bytes();
    }
}

/// Has a signed call say whether it is for a metered tunnel. That takes the byte in front of the run's number.
pub(super) fn say_if_metered(call: &mut [u8], is_metered: bool) {
    if let Some([0, 0, 0, 0, 0, 0, 0, word @ 0, ..]) = call.last_chunk_mut::<MAC>() {
        *word = if is_metered { METERED } else { NOT_METERED } as u8;
    }
}

#[derive(Clone, Copy)]
pub(super) struct Sender {
    index: Index,
    /// It is unknown if a cookie has taken its place.
    run: Option<u64>,
    /// A call says this only if some of its daemon's tunnels to us are metered, and some are not.
    pub is_metered: Option<bool>,
}

impl Sender {
    /// Takes an initiation or a response.
    pub fn of(message: &[u8]) -> Self {
        let mac = message.last_chunk().map_or(u128::MAX, |&mac| u128::from_be_bytes(mac));
        let word = (mac >> u64::BITS) as u64;
        Self {
            index: Index::of_keys(u32::from_le_bytes(std::array::from_fn(|at| message[4 + at]))),
            run: (word <= METERED).then_some(mac as u64),
            is_metered: [NOT_METERED, METERED].contains(&word).then_some(word == METERED),
        }
    }

    pub fn link(self) -> LinkId {
        self.index.link()
    }

    /// Whether both are of one daemon, as far as their messages show.
    pub fn shares_daemon_with(self, other: Self) -> bool {
        self.index.has_tag_of(other.index) && self.run.zip(other.run).is_none_or(|(one, other)| one == other)
    }

    /// Whether they are different links of one daemon.
    pub fn is_sibling_of(self, other: Self) -> bool {
        self.shares_daemon_with(other) && self.link() != other.link()
    }
}
