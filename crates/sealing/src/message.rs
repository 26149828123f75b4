//! The messages of a handshake. `docs/wire/sealing.md` gives their format.

use neap_cipher::TAG;
use neap_core::NodeId;
use ring::hkdf::{HKDF_SHA256, Salt};
use ring::hmac;
use x25519_dalek::SharedSecret;

use crate::keys::{SessionId, Trailer};

const CONFIRMATION: u8 = 3;
const HEAD: usize = 18;
const MAC: usize = 32;
const KEY: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Call = 1,
    Answer = 2,
    /// It only tells a caller the highest stamp that has been heard from it.
    Reminder = 4,
}

impl Kind {
    /// The size of Noise's part.
    pub const fn noise(self) -> usize {
        match self {
            Self::Call => KEY + (KEY + TAG) + Terms::SIZE + TAG,
            Self::Answer => KEY + Terms::SIZE + TAG,
            Self::Reminder => 0,
        }
    }
}

/// What each end says of itself inside Noise's message.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    /// What the other end is to put in its trailers.
    pub session: SessionId,
    /// It stays the same for as long as the node loses no opening key.
    pub run: u32,
    pub has_aes: bool,
}

impl Terms {
    pub const SIZE: usize = 7;

    pub fn encode(self) -> [u8; Self::SIZE] {
        let ([a, b], [c, d, e, f]) = (self.session.to_be_bytes(), self.run.to_be_bytes());
        [a, b, c, d, e, f, self.has_aes.into()]
    }

    pub fn decode([a, b, c, d, e, f, flags]: [u8; Self::SIZE]) -> Self {
        Self {
            session: u16::from_be_bytes([a, b]),
            run: u32::from_be_bytes([c, d, e, f]),
            has_aes: flags & 1 != 0,
        }
    }
}

/// Any message but a confirmation, without its MAC.
#[derive(Clone)]
pub(crate) struct Handshake {
    pub kind: Kind,
    /// The caller's name for the handshake. Each is higher than its last.
    pub stamp: u64,
    /// How often the call has been sent before.
    pub attempt: u8,
    pub noise: Vec<u8>,
}

pub(crate) enum Message<'a> {
    /// Its MAC is yet to be checked.
    Handshake(Kind, &'a [u8]),
    /// The trailer of an empty packet, which shows the callee that the caller has the session.
    Confirmation(&'a Trailer),
}

impl<'a> Message<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (&first, rest) = bytes.split_first()?;
        if first == CONFIRMATION {
            return rest.try_into().ok().map(Self::Confirmation);
        }
        let is_it = |kind: &Kind| *kind as u8 == first && bytes.len() == HEAD + kind.noise() + MAC;
        [Kind::Call, Kind::Answer, Kind::Reminder]
            .into_iter()
            .find(is_it)
            .map(|kind| Self::Handshake(kind, bytes))
    }
}

pub(crate) fn confirmation(trailer: &Trailer) -> Vec<u8> {
    [&[CONFIRMATION][..], trailer].concat()
}

/// The keys of the MAC that ends a [`Handshake`]. Only the holders of two static keys can make it, and checking it takes
/// no key exchange, so nobody else can make a node do one.
pub(crate) struct Macs {
    outbound: hmac::Key,
    inbound: hmac::Key,
}

impl Macs {
    pub fn new(me: NodeId, node: NodeId, shared: &SharedSecret) -> Self {
        let secret = Salt::new(HKDF_SHA256, b"Neap end to end 1 MAC").extract(shared.as_bytes());
        let key = |from: NodeId, to: NodeId| {
            let info = [&from.0.to_be_bytes()[..], &to.0.to_be_bytes()];
            secret.expand(&info, hmac::HMAC_SHA256).expect("a key is no longer than a hash").into()
        };
        Self { outbound: key(me, node), inbound: key(node, me) }
    }

    /// `heard` is the highest stamp of the other node's calls.
    pub fn write(&self, Handshake { kind, stamp, attempt, noise }: &Handshake, heard: u64) -> Vec<u8> {
        let mut bytes =
            [&[*kind as u8, *attempt][..], &stamp.to_be_bytes(), &heard.to_be_bytes(), noise].concat();
        bytes.extend_from_slice(hmac::sign(&self.outbound, &bytes).as_ref());
        bytes
    }

    /// Takes what [`Message::parse`] gave. Also gives the stamp that the other node has heard.
    pub fn read(&self, kind: Kind, bytes: &[u8]) -> Option<(Handshake, u64)> {
        let (body, mac) = bytes.split_last_chunk::<MAC>()?;
        hmac::verify(&self.inbound, body, mac).ok()?;
        let (&[_, attempt], rest) = body.split_first_chunk()?;
        let ((&stamp, rest), word) = (rest.split_first_chunk()?, u64::from_be_bytes);
        let (&heard, noise) = rest.split_first_chunk()?;
        Some((Handshake { kind, stamp: word(stamp), attempt, noise: noise.into() }, word(heard)))
    }
}
