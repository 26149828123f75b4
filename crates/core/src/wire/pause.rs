//! What two neighbouring daemons say just before one of them stops. Each message is the only frame of a
//! control packet. The core skips that frame, so a neighbour that does not know it sees only a sign of life.

use super::codec::{Reader, Writer};
use super::packet::{PROMPT, VERSION};
use crate::EpochTag;

const ASK: u8 = 32;
const DONE: u8 = 33;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pause<'a> {
    /// The sender is about to stop. Its neighbour is to keep the packets for it until it is back.
    Ask,
    /// The sender has sent its last packet for the node that asked.
    Done {
        /// On an encrypted tunnel, a handshake initiation for the next daemon to answer.
        initiation: &'a [u8],
    },
}

impl<'a> Pause<'a> {
    pub fn encode(&self, tag: EpochTag) -> Vec<u8> {
        let mut out = vec![VERSION | PROMPT];
        out.u32(tag.0);
        match self {
            Self::Ask => out.item(ASK, |_| {}),
            Self::Done { initiation } => out.item(DONE, |out| out.extend_from_slice(initiation)),
        }
        out
    }

    /// Returns `None` for any other kind of packet.
    pub fn decode(datagram: &'a [u8]) -> Option<(EpochTag, Self)> {
        let mut reader = Reader(datagram.strip_prefix(&[VERSION | PROMPT])?);
        let tag = EpochTag(reader.u32().ok()?);
        match reader.item().ok()? {
            (ASK, _) => Some((tag, Self::Ask)),
            (DONE, body) => Some((tag, Self::Done { initiation: body.0 })),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::Packet;

    #[test]
    fn they_have_these_bytes_and_are_beats_to_a_router() {
        let tag = EpochTag(7);
        for (pause, bytes) in [
            (Pause::Ask, &[0x11, 0, 0, 0, 7, 32, 0][..]),
            (Pause::Done { initiation: &[1, 2] }, &[0x11, 0, 0, 0, 7, 33, 2, 1, 2]),
        ] {
            assert_eq!(pause.encode(tag), bytes);
            assert_eq!(Pause::decode(bytes), Some((tag, pause)));
            assert_eq!(Packet::decode(bytes), Ok(Packet { tag: Some(tag), ..Packet::default() }));
        }
        assert_eq!(Pause::decode(&[0x11, 0, 0, 0, 7, 3, 2, 0, 0]), None);
    }
}
