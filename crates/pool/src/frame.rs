//! What a server and a gateway say to each other in a visit. The visit has proved both their keys.

use std::sync::Arc;

use neap_config::keys::PublicKey;
use neap_config::policy::Policy;

use crate::seat::{Pass, Seat};

const REQUEST: u8 = 0x7c;
const REPLY: u8 = 0x7d;

pub fn is_frame(datagram: &[u8]) -> bool {
    matches!(datagram, [REQUEST | REPLY, ..])
}

#[derive(Clone, Debug, PartialEq)]
pub enum Request {
    /// This is the server's seat, and it wants a tunnel by it.
    Keep(Arc<Seat>),
    /// The server has no seat. One that it has lost shows that it has been a member.
    Seek { pass: Box<Pass>, lost: Option<Arc<Seat>>, wants_one: bool },
}

#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    Seated(Arc<Seat>),
    /// The server has none. It is to ask the gateway that says that it is the first.
    NoSeat {
        is_first: bool,
    },
    Refused(Refusal),
}

/// Those that tell most come last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Refusal {
    #[error("the gateway has no policy yet; run `neap apply`")]
    NoPolicy,
    #[error(
        "the node that was called is not a gateway of the pool; apply the latest policy, or make a new token"
    )]
    NoGateway,
    #[error("the fleet's policy has no such pool; run `neap fleet` and `neap apply`")]
    NoPool,
    #[error(
        "the token is another fleet's, or its signing key has been lost; make a new one with `neap invite`"
    )]
    Foreign,
    #[error(
        "the token's signature does not match, so it has been altered; make a new one with `neap invite`"
    )]
    Altered,
    #[error("the gateway has yet to learn from other nodes which ids are in use; see `neap status` there")]
    CatchingUp,
    #[error("the pool's gateways that answer have no free id left; bring the others back, or raise `size`")]
    NoId,
    #[error("the gateway cannot write its state; see its log")]
    Unsaved,
    #[error(
        "the pool is full; run `neap leave` on a member, wait out a dead one's `gone_after`, or raise `size`"
    )]
    Full,
    #[error("the name is already in use; choose another, or wait until that member has left")]
    Name,
    #[error("the token has expired, or its signing key has been replaced; make a new one with `neap invite`")]
    Expired,
    #[error("this server's key has been revoked")]
    KeyRevoked,
    #[error("the token has been revoked; make a new one with `neap invite`")]
    TokenRevoked,
}

impl Refusal {
    /// Each one's place is its number on the wire.
    const ALL: [Self; 13] = [
        Self::NoPolicy,
        Self::NoGateway,
        Self::NoPool,
        Self::Foreign,
        Self::Altered,
        Self::CatchingUp,
        Self::NoId,
        Self::Full,
        Self::Name,
        Self::Expired,
        Self::KeyRevoked,
        Self::TokenRevoked,
        Self::Unsaved,
    ];

    /// Whether it may well end within seconds, with nobody doing anything.
    pub fn is_passing(self) -> bool {
        matches!(self, Self::NoPolicy | Self::CatchingUp | Self::NoId | Self::Unsaved)
    }
}

impl Request {
    pub fn seat(&self) -> Option<&Seat> {
        match self {
            Self::Keep(seat) => Some(seat),
            Self::Seek { lost, .. } => lost.as_deref(),
        }
    }

    /// Whether the caller has been a member and is not revoked, and so may have the policy whatever the answer. It may need that
    /// to learn which nodes are its gateways.
    pub fn is_of_a_member(&self, caller: PublicKey, policy: &Policy) -> bool {
        self.seat()
            .is_some_and(|it| it.pass.key == caller && it.given_in(policy).is_some() && it.is_authentic())
    }

    pub fn pass(&self) -> &Pass {
        match self {
            Self::Keep(seat) => &seat.pass,
            Self::Seek { pass, .. } => pass,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let (code, body) = match self {
            Self::Keep(seat) => (0, seat.bytes()),
            Self::Seek { pass, lost, wants_one } => {
                (1 + u8::from(*wants_one), lost.as_ref().map_or(pass.bytes(), |it| it.bytes()))
            }
        };
        [&[REQUEST, code], body].concat()
    }

    pub fn decode(datagram: &[u8]) -> Option<Self> {
        let [REQUEST, code @ 0..=2, body @ ..] = datagram else { return None };
        let seat = Seat::decode(body).map(Arc::new);
        if *code == 0 {
            return seat.map(Self::Keep);
        }
        let pass = seat.as_ref().map(|it| it.pass.clone()).or_else(|| Pass::decode(body))?;
        Some(Self::Seek { pass: pass.into(), lost: seat, wants_one: *code == 2 })
    }
}

impl Reply {
    pub fn encode(&self) -> Vec<u8> {
        match self {
            Self::Seated(seat) => [&[REPLY, 0], seat.bytes()].concat(),
            Self::NoSeat { is_first } => vec![REPLY, 1, u8::from(*is_first)],
            Self::Refused(why) => {
                vec![REPLY, 2, Refusal::ALL.iter().take_while(|it| *it != why).count() as u8]
            }
        }
    }

    pub fn decode(datagram: &[u8]) -> Option<Self> {
        match *datagram {
            [REPLY, 0, ref seat @ ..] => Seat::decode(seat).map(|it| Self::Seated(it.into())),
            [REPLY, 1, first @ (0 | 1)] => Some(Self::NoSeat { is_first: first == 1 }),
            [REPLY, 2, why] => Refusal::ALL.get(usize::from(why)).copied().map(Self::Refused),
            _ => None,
        }
    }
}
