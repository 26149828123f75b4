//! Which daemon, and which of its tunnels, has made a handshake message. A clone has the same keys, so those cannot tell.

use neap_core::LinkId;

use super::message::Index;

/// A message ends with WireGuard's second MAC. Unless that answers a cookie, it is zero and nobody checks it.
const MAC: usize = 16;

/// Puts the number of the daemon's run in place of the second MAC, if the message has none.
pub(super) fn sign(message: &mut [u8], run: u64) {
    if let Some(mac) = message.last_chunk_mut().filter(|it| **it == [0; MAC]) {
        *mac = u128::from(run).to_be_bytes();
    }
}

#[derive(Clone, Copy)]
pub(super) struct Sender {
    index: Index,
    /// It is unknown if a cookie has taken its place.
    run: Option<u64>,
}

impl Sender {
    /// Takes an initiation or a response.
    pub fn of(message: &[u8]) -> Self {
        Self {
            index: Index::of_keys(u32::from_le_bytes(std::array::from_fn(|at| message[4 + at]))),
            run: message.last_chunk().and_then(|&mac| u128::from_be_bytes(mac).try_into().ok()),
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
