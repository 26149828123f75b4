//! The messages with which a node looks along a path and reserves room on it.

use super::codec::{Decoded, Malformed, Reader, Writer};
use crate::{LinkId, Metric, NodeId, Rate, Span};

/// The longest path that can be surveyed or claimed, which is the longest that a TTL of 64 allows.
pub const MAX_HOPS: usize = 64;
/// A longer sight goes without details, so that it fits a segment.
const MAX_DETAILED: usize = 32;
const QUEUE_STEP: Span = Span(10);

/// The tunnels that some buckets would cross from the sender on, as far as the first that is overloaded.
#[derive(Clone, Debug, PartialEq)]
pub struct Sight {
    pub dest: NodeId,
    pub buckets: u64,
    /// Empty if the sender has no route.
    pub hops: Vec<Hop>,
}

/// One direction of a tunnel, as its owner sees it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hop {
    /// The owner's number for the link.
    pub link: LinkId,
    pub to: NodeId,
    /// The part of the cost that does not depend on our traffic. An overloaded tunnel adds the metric beyond it.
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
    /// Its capacity, which bulk flows fill. Only they may take up the hop's excess, and they need not.
    Shared,
}

/// Asks tunnels to take or to let go of some traffic. It goes out along `ahead`, and comes home along `back`.
#[derive(Clone, Debug, PartialEq)]
pub struct Claim {
    pub claimant: NodeId,
    /// Chosen by the claimant, to match answers to questions.
    pub ticket: u32,
    pub dest: NodeId,
    pub buckets: u64,
    pub homeward: bool,
    /// For each node passed after the claimant, the link on which the claim reached it.
    pub back: Vec<LinkId>,
    /// The links still to be taken, the next one last.
    pub ahead: Vec<LinkId>,
    /// Each tunnel may lower it.
    pub rate: Rate,
    /// Less than this is of no use, as buckets cannot be divided.
    pub least: Rate,
    pub deal: Deal,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Deal {
    /// Every tunnel on the way grants room. One that never filled may take `assumed` for its capacity, or else
    /// take a step of `step`.
    Grant { need: Need, assumed: Rate, step: Rate },
    /// The last tunnel releases the traffic, if no offers with less `harm` cover its excess.
    Release { harm: u64 },
    /// Every tunnel on the way shrinks what it holds for this ticket to `rate`.
    Amend,
    /// Every tunnel on the way that never filled tests whether it could carry `rate`. There is no answer.
    Sound,
}

/// How badly a claimant needs room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// The traffic could only be faster.
    Wish,
    /// The traffic is on an overloaded path.
    Spill,
    /// The overload is mostly this route's, and what does not move now must stay for the whole hold.
    LastChance,
    /// The traffic could be far faster.
    Shortcut = 5,
}

impl Need {
    /// Whether the traffic is leaving an overload.
    pub fn is_pressing(self) -> bool {
        matches!(self, Self::Spill | Self::LastChance)
    }
}

/// Rates travel as the upper 16 bits of an `f32` less its sign, rounded up, which keeps them to 0.4%.
fn put_rate(out: &mut Vec<u8>, rate: Rate) {
    let bits = (rate.clamp(0.0, 1e15).abs() as f32).to_bits().div_ceil(1 << 15);
    out.extend_from_slice(&(bits as u16).to_be_bytes());
}

fn rate(body: &mut Reader<'_>) -> Decoded<Rate> {
    let rate = f32::from_bits(u32::from(u16::from_be_bytes(body.array()?)) << 15);
    if rate.is_finite() { Ok(rate.into()) } else { Err(Malformed::Range) }
}

/// One bucket travels as its number, all of them as 64, and any other set as 65 and a bit for each.
fn put_buckets(out: &mut Vec<u8>, buckets: u64) {
    match buckets.count_ones() {
        1 => out.push(buckets.trailing_zeros() as u8),
        64 => out.push(64),
        _ => {
            out.push(65);
            out.u64(buckets);
        }
    }
}

fn buckets(body: &mut Reader<'_>) -> Decoded<u64> {
    match body.u8()? {
        only @ ..64 => Ok(1 << only),
        64 => Ok(u64::MAX),
        _ => body.u64(),
    }
}

fn put_links(out: &mut Vec<u8>, links: &[LinkId]) {
    out.push(links.len() as u8);
    links.iter().for_each(|link| out.varint(link.0));
}

fn list<T>(body: &mut Reader<'_>, item: impl Fn(&mut Reader<'_>) -> Decoded<T>) -> Decoded<Vec<T>> {
    match usize::from(body.u8()?) {
        len @ ..=MAX_HOPS => (0..len).map(|_| item(body)).collect(),
        _ => Err(Malformed::Range),
    }
}

fn link(body: &mut Reader<'_>) -> Decoded<LinkId> {
    body.varint().map(LinkId)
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
        out.node(self.dest);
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
    }

    pub(super) fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        let mut sight = Self { dest: body.node()?, buckets: buckets(body)?, hops: list(body, Hop::decode)? };
        for hop in sight.hops.get_mut(..usize::from(body.u8()?)).ok_or(Malformed::Range)? {
            let distance = hop.delay - Metric(body.varint()?);
            hop.detail = Some(Detail { distance, queue: QUEUE_STEP * body.varint::<u32>()?.into() });
        }
        Ok(sight)
    }
}

impl Claim {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let kind = match self.deal {
            Deal::Grant { need, .. } => need as u8,
            Deal::Release { .. } => 3,
            Deal::Amend => 4,
            Deal::Sound => 6,
        };
        out.push(kind << 1 | u8::from(self.homeward));
        out.node(self.claimant);
        out.varint(self.ticket);
        out.node(self.dest);
        put_buckets(out, self.buckets);
        put_links(out, &self.back);
        put_links(out, &self.ahead);
        put_rate(out, self.rate);
        put_rate(out, self.least);
        match self.deal {
            Deal::Grant { assumed, step, .. } => {
                [assumed, step].into_iter().for_each(|rate| put_rate(out, rate))
            }
            Deal::Release { harm } => out.varint(harm),
            Deal::Amend | Deal::Sound => {}
        }
    }

    /// Gives nothing for a kind of claim that this version does not know.
    pub(super) fn decode(body: &mut Reader<'_>) -> Decoded<Option<Self>> {
        let first = body.u8()?;
        let kind @ ..=6 = usize::from(first >> 1) else { return Ok(None) };
        Ok(Some(Self {
            homeward: first & 1 != 0,
            claimant: body.node()?,
            ticket: body.varint()?,
            dest: body.node()?,
            buckets: buckets(body)?,
            back: list(body, link)?,
            ahead: list(body, link)?,
            rate: rate(body)?,
            least: rate(body)?,
            deal: match kind {
                3 => Deal::Release { harm: body.varint()? },
                4 => Deal::Amend,
                6 => Deal::Sound,
                _ => {
                    let need =
                        *[Need::Wish, Need::Spill, Need::LastChance].get(kind).unwrap_or(&Need::Shortcut);
                    Deal::Grant { need, assumed: rate(body)?, step: rate(body)? }
                }
            },
        }))
    }
}
