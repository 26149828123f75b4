//! The messages with which a node looks along a path.

use super::codec::{Decoded, Malformed, Reader, Writer};
use super::fields::{buckets, list, put_buckets, put_rate, rate};
use crate::{LinkId, Metric, NodeId, Rate, Span};

/// A longer sight goes without details, so that it fits a segment.
const MAX_DETAILED: usize = 32;
const QUEUE_STEP: Span = Span(10);

/// Asks a neighbour for sights of its ways to a destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Look {
    pub dest: NodeId,
    pub scope: Scope,
}

/// Which ways a [`Look`] asks about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    /// Those in use, as far as the first tunnel that is overloaded.
    InUse,
    /// Those in use, to their end.
    Whole,
    /// The shortest with room, even if a node on the way would have to be steered onto it.
    Room(Demand),
}

/// The rate that a way must have room for, rounded up so that similar questions share an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Demand {
    quarter_octaves: u8,
    /// Whether the traffic is leaving an overload.
    pub pressing: bool,
    /// Whether the way may leave the paths in use at two nodes, and not only at one.
    pub deep: bool,
}

impl Demand {
    pub fn new(rate: Rate, pressing: bool) -> Self {
        Self { quarter_octaves: (4.0 * rate.log2()).ceil() as u8, pressing, deep: false }
    }

    pub fn deepened(self) -> Self {
        Self { deep: true, ..self }
    }

    /// What to ask of a neighbour that the asked node would have to be steered to.
    pub fn beyond_detour(self) -> Scope {
        if self.deep { Scope::Room(Self { deep: false, ..self }) } else { Scope::InUse }
    }

    pub fn rate(self) -> Rate {
        (f64::from(self.quarter_octaves) / 4.0).exp2()
    }
}

impl Scope {
    fn encode(self, out: &mut Vec<u8>) {
        match self {
            Self::InUse => out.push(0),
            Self::Whole => out.push(1),
            Self::Room(demand) => out
                .extend([2 + 2 * u8::from(demand.deep) + u8::from(demand.pressing), demand.quarter_octaves]),
        }
    }

    fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        Ok(match if body.is_empty() { 0 } else { body.u8()? } {
            1 => Self::Whole,
            kind @ 2..=5 => {
                Self::Room(Demand { quarter_octaves: body.u8()?, pressing: kind % 2 == 1, deep: kind >= 4 })
            }
            _ => Self::InUse,
        })
    }
}

impl Look {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.node(self.dest);
        self.scope.encode(out);
    }

    pub(super) fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        Ok(Self { dest: body.node()?, scope: Scope::decode(body)? })
    }
}

/// The tunnels that some buckets would cross from the sender on.
#[derive(Clone, Debug, PartialEq)]
pub struct Sight {
    pub look: Look,
    pub buckets: u64,
    /// Empty if the sender has no such way.
    pub hops: Vec<Hop>,
}

/// One direction of a tunnel, as its owner sees it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hop {
    /// The owner's number for the link.
    pub link: LinkId,
    pub to: NodeId,
    /// The part of the cost that does not depend on our traffic. A tunnel at which a sight stops adds the metric beyond it.
    pub delay: Metric,
    pub basis: Basis,
    pub size: Rate,
    /// The load, with what has been granted.
    pub load: Rate,
    /// What the tunnel wants to be rid of.
    pub excess: Rate,
    pub detail: Option<Detail>,
}

/// What only an operator wants to know of a hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Detail {
    pub distance: Metric,
    pub queue: Span,
}

/// What a hop's size is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Basis {
    /// Only the most that the tunnel has carried.
    Proven,
    /// A guess at its capacity.
    Assumed,
    /// Its capacity.
    Learned,
    /// Its capacity, which bulk flows fill. The load leaves out the share that a newcomer would get.
    Shared,
}

impl Hop {
    fn encode(&self, out: &mut Vec<u8>) {
        out.varint(u64::from(self.link.0) << 3 | u64::from(self.excess > 0.0) << 2 | self.basis as u64);
        out.node(self.to);
        out.varint(self.delay.0);
        put_rate(out, self.size);
        put_rate(out, self.load);
        if self.excess > 0.0 {
            put_rate(out, self.excess);
        }
    }

    fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        let word: u32 = body.varint()?;
        Ok(Self {
            link: LinkId(u16::try_from(word >> 3).map_err(|_| Malformed::Range)?),
            basis: [Basis::Proven, Basis::Assumed, Basis::Learned, Basis::Shared][word as usize & 3],
            to: body.node()?,
            delay: Metric(body.varint()?),
            size: rate(body)?,
            load: rate(body)?,
            excess: if word & 4 != 0 { rate(body)? } else { 0.0 },
            detail: None,
        })
    }
}

impl Sight {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.node(self.look.dest);
        put_buckets(out, self.buckets);
        out.push(self.hops.len() as u8);
        self.hops.iter().for_each(|hop| hop.encode(out));
        let detailed = self.hops.iter().filter(|_| self.hops.len() <= MAX_DETAILED);
        let details = detailed.map_while(|hop| Some((hop.delay, hop.detail?)));
        out.push(details.clone().count() as u8);
        for (delay, Detail { distance, queue }) in details {
            out.varint((delay - distance).0);
            out.varint(Metric::from(queue / QUEUE_STEP.0).0);
        }
        self.look.scope.encode(out);
    }

    pub(super) fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        let (dest, buckets, mut hops) = (body.node()?, buckets(body)?, list(body, Hop::decode)?);
        for hop in hops.get_mut(..usize::from(body.u8()?)).ok_or(Malformed::Range)? {
            let distance = hop.delay - Metric(body.varint()?);
            hop.detail = Some(Detail { distance, queue: QUEUE_STEP * body.varint::<u32>()?.into() });
        }
        Ok(Self { look: Look { dest, scope: Scope::decode(body)? }, buckets, hops })
    }
}
