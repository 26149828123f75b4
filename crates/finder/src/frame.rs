//! A relay's question to another, and the answer. They travel outside any tunnel, and the caller authenticates them.

use neap_core::Metric;

const QUESTION: u8 = 0x7a;
const ANSWER: u8 = 0x7b;
/// Both have this length. A later version may add to them.
pub const FRAME_BYTES: usize = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wish {
    /// Only the time that the answer takes is of interest.
    Measure,
    Open,
    /// The other end is to add the `penalty` to the tunnel's cost, and to close it if both ends are empty.
    Close {
        penalty: Metric,
        is_empty: bool,
    },
}

/// An answer has the `serial` of its question.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frame {
    Question { serial: u8, wish: Wish },
    Answer { serial: u8, has_tunnel: bool },
}

/// Whether the datagram is for [`Finder::receive`](crate::Finder::receive).
pub fn is_frame(datagram: &[u8]) -> bool {
    Frame::decode(datagram).is_some()
}

impl Frame {
    pub fn encode(self) -> [u8; FRAME_BYTES] {
        let (kind, serial, code, penalty) = match self {
            Self::Question { serial, wish: Wish::Measure } => (QUESTION, serial, 0, 0),
            Self::Question { serial, wish: Wish::Open } => (QUESTION, serial, 1, 0),
            Self::Question { serial, wish: Wish::Close { penalty, is_empty } } => {
                (QUESTION, serial, 2 + u8::from(is_empty), penalty.0)
            }
            Self::Answer { serial, has_tunnel } => (ANSWER, serial, has_tunnel.into(), 0),
        };
        let [a, b, c, d] = penalty.to_be_bytes();
        [kind, serial, code, a, b, c, d]
    }

    pub fn decode(datagram: &[u8]) -> Option<Self> {
        let &[kind, serial, code, a, b, c, d] = datagram.first_chunk()?;
        let wish = match (kind, code) {
            (ANSWER, 0 | 1) => return Some(Self::Answer { serial, has_tunnel: code == 1 }),
            (QUESTION, 0) => Wish::Measure,
            (QUESTION, 1) => Wish::Open,
            (QUESTION, 2 | 3) => {
                Wish::Close { penalty: Metric(u32::from_be_bytes([a, b, c, d])), is_empty: code == 3 }
            }
            _ => return None,
        };
        Some(Self::Question { serial, wish })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_have_these_bytes_and_no_others_are_taken() {
        let close = Wish::Close { penalty: Metric(3750), is_empty: true };
        for (frame, bytes) in [
            (Frame::Question { serial: 9, wish: Wish::Measure }, [0x7a, 9, 0, 0, 0, 0, 0]),
            (Frame::Question { serial: 9, wish: Wish::Open }, [0x7a, 9, 1, 0, 0, 0, 0]),
            (Frame::Question { serial: 9, wish: close }, [0x7a, 9, 3, 0, 0, 0x0e, 0xa6]),
            (Frame::Answer { serial: 9, has_tunnel: true }, [0x7b, 9, 1, 0, 0, 0, 0]),
        ] {
            assert_eq!((frame.encode(), Frame::decode(&bytes)), (bytes, Some(frame)));
            assert!(!is_frame(&bytes[..6]));
        }
        assert!(!is_frame(&[0x7a, 9, 4, 0, 0, 0, 0]) && !is_frame(&[0x7b, 9, 2, 0, 0, 0, 0]));
    }
}
