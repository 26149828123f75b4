//! What neighbours say to each other about the fleet's policy. The core skips these frames, and only gives them a form.
//!
//! They carry no epoch's tag, since a node must be able to catch up before it admits any neighbour.

use super::codec::{Decoded, Reader, Writer};
use super::packet::{GREETING, PROMPT, VERSION};
use crate::NodeId;

const HAVE: u8 = 40;
const HEARD: u8 = 41;
const WANT: u8 = 42;
const PIECE: u8 = 43;

/// Names the policy that a node holds. All is zero if it follows a policy, and has none yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PolicySummary {
    pub version: u64,
    pub digest: u64,
    /// A digest of what the policy revokes.
    pub revocations: u64,
    /// Its bytes, as this node would send them.
    pub size: u32,
    /// The digest of an earlier policy, and the bytes in which this node would send only what has changed since.
    pub change: Option<(u64, u32)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PolicyFrame<'a> {
    Have(PolicySummary),
    /// The answer to that: what was heard, and what the sender holds itself.
    Heard {
        digest: u64,
        own: PolicySummary,
    },
    /// Asks for the piece `first + i` for each bit `i` that is set in `pieces`. It replaces any earlier request.
    Want {
        digest: u64,
        first: u16,
        pieces: u32,
    },
    Piece {
        digest: u64,
        index: u16,
        bytes: &'a [u8],
    },
}

/// What a packet's greeting says that bears on whether its sender is admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Introduction {
    pub node: NodeId,
    /// The sender is in no epoch yet. Only such a greeting has room to say which policy it holds.
    pub is_opening: bool,
    pub policy: Option<PolicySummary>,
}

impl PolicySummary {
    fn encode(&self, out: &mut Vec<u8>) {
        out.varint(self.version);
        out.u64(self.digest);
        out.u64(self.revocations);
        out.varint(self.size);
        if let Some((base, size)) = self.change {
            out.u64(base);
            out.varint(size);
        }
    }

    fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        Ok(Self {
            version: body.varint()?,
            digest: body.u64()?,
            revocations: body.u64()?,
            size: body.varint()?,
            change: if body.is_empty() { None } else { Some((body.u64()?, body.varint()?)) },
        })
    }

    /// Adds the summary to a packet of this node's, if that is an [opening](Introduction::is_opening) greeting.
    pub fn append_to_greeting(&self, datagram: &mut Vec<u8>) {
        if matches!(datagram[..], [first, 0, 0, 0, 0, GREETING, ..] if first & 0xf0 == VERSION) {
            datagram.item(HAVE, |out| self.encode(out));
        }
    }
}

impl Introduction {
    /// Returns `None` for a packet in which the core would find no greeting. Of several, both take the last.
    pub fn decode(datagram: &[u8]) -> Option<Self> {
        let mut reader = Reader(datagram);
        reader.u8().ok().filter(|first| first & 0xf0 == VERSION)?;
        let (is_opening, mut node, mut policy) = (reader.u32().ok()? == 0, None, None);
        while !reader.is_empty() {
            match reader.item().ok()? {
                (GREETING, mut body) => node = Some(body.node().ok()?),
                (HAVE, mut body) => policy = PolicySummary::decode(&mut body).ok(),
                _ => {}
            }
        }
        Some(Self { node: node?, is_opening, policy })
    }
}

impl<'a> PolicyFrame<'a> {
    /// The bytes of a policy in each piece but the last.
    pub const PIECE_BYTES: usize = 1024;
    const HEAD: [u8; 5] = [VERSION | PROMPT, 0, 0, 0, 0];

    /// Makes a control packet with just this frame.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::from(Self::HEAD);
        match *self {
            Self::Have(summary) => out.item(HAVE, |out| summary.encode(out)),
            Self::Heard { digest, own } => out.item(HEARD, |out| {
                out.u64(digest);
                own.encode(out);
            }),
            Self::Want { digest, first, pieces } => out.item(WANT, |out| {
                out.u64(digest);
                out.varint(first);
                out.u32(pieces);
            }),
            Self::Piece { digest, index, bytes } => out.item(PIECE, |out| {
                out.u64(digest);
                out.varint(index);
                out.extend_from_slice(bytes);
            }),
        }
        out
    }

    /// Returns `None` for any other kind of packet.
    pub fn decode(datagram: &'a [u8]) -> Option<Self> {
        let (kind, mut body) = Reader(datagram.strip_prefix(&Self::HEAD)?).item().ok()?;
        let mut frame = || -> Decoded<_> {
            Ok(Some(match kind {
                HAVE => Self::Have(PolicySummary::decode(&mut body)?),
                HEARD => Self::Heard { digest: body.u64()?, own: PolicySummary::decode(&mut body)? },
                WANT => Self::Want { digest: body.u64()?, first: body.varint()?, pieces: body.u32()? },
                PIECE => Self::Piece { digest: body.u64()?, index: body.varint()?, bytes: body.0 },
                _ => return Ok(None),
            }))
        };
        frame().ok()?
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{Capabilities, Greeting, Packet};

    const SUMMARY: PolicySummary =
        PolicySummary { version: 3, digest: 4, revocations: 5, size: 6, change: None };

    #[test]
    fn frames_have_these_bytes_and_mean_nothing_to_a_router() {
        let long = |last| [0, 0, 0, 0, 0, 0, 0, last];
        let summary = [&[3][..], &long(4), &long(5), &[6]].concat();
        for (frame, bytes) in [
            (PolicyFrame::Have(SUMMARY), [&[40, 18][..], &summary].concat()),
            (
                PolicyFrame::Have(PolicySummary { change: Some((7, 8)), ..SUMMARY }),
                [&[40, 27][..], &summary, &long(7), &[8]].concat(),
            ),
            (PolicyFrame::Heard { digest: 9, own: SUMMARY }, [&[41, 26][..], &long(9), &summary].concat()),
            (
                PolicyFrame::Want { digest: 4, first: 2, pieces: 5 },
                [&[42, 13][..], &long(4), &[2, 0, 0, 0, 5]].concat(),
            ),
            (
                PolicyFrame::Piece { digest: 4, index: 2, bytes: b"ab" },
                [&[43, 11][..], &long(4), b"\x02ab"].concat(),
            ),
        ] {
            let bytes = [&[0x11, 0, 0, 0, 0][..], &bytes].concat();
            assert_eq!(frame.encode(), bytes);
            assert_eq!(PolicyFrame::decode(&bytes), Some(frame));
            assert_eq!(Packet::decode(&bytes), Ok(Packet::default()));
            assert!((0..bytes.len()).all(|end| PolicyFrame::decode(&bytes[..end]).is_none()));
        }
    }

    #[test]
    fn a_summary_leaves_a_greeting_as_it_was() {
        let greeting = Greeting { node: NodeId(7), nonce: 1, echo: 0, capabilities: Capabilities::OURS };
        let (packet, mut bytes) = (Packet { greeting: Some(greeting), ..Packet::default() }, Vec::new());
        packet.encode(&mut bytes);
        let bare = Introduction { node: NodeId(7), is_opening: true, policy: None };
        assert_eq!(Introduction::decode(&bytes), Some(bare));
        SUMMARY.append_to_greeting(&mut bytes);
        assert_eq!(Introduction::decode(&bytes), Some(Introduction { policy: Some(SUMMARY), ..bare }));
        assert_eq!(Packet::decode(&bytes), Ok(packet));
    }
}
