//! The messages with which a node looks along a path and reserves room on it.

use super::codec::{Decoded, Malformed, Reader, Writer};
use crate::{LinkId, Metric, NodeId, Rate};

/// The longest path that a claim walks, which is the longest that a TTL of 64 allows.
pub const MAX_HOPS: usize = 64;

/// A claim goes out along next hops or a list of links, and comes home along `back`.
#[derive(Clone, Debug, PartialEq)]
pub struct Claim {
    /// Chosen by the claimant, to match answers to questions.
    pub ticket: u32,
    /// The traffic in question.
    pub dest: NodeId,
    pub buckets: u64,
    /// For each node passed after the claimant, the link on which the claim reached it.
    pub back: Vec<LinkId>,
    pub homeward: bool,
    pub errand: Errand,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Errand {
    /// Follows the buckets and notes each tunnel on the way, as far as the first that is overloaded.
    Survey(Vec<Hop>),
    Reserve(Reserve),
}

/// One direction of a tunnel, as its owner sees it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hop {
    /// The owner's number for the link.
    pub link: LinkId,
    pub to: NodeId,
    /// The part of the cost that does not depend on our traffic. An overloaded tunnel adds the metric beyond it.
    pub delay: Metric,
    /// Whether `size` is a capacity, learned or assumed. If not, it is the most that the tunnel has carried.
    pub known: bool,
    pub size: Rate,
    /// The load, with what has been granted.
    pub load: Rate,
    /// What the tunnel wants to be rid of.
    pub excess: Rate,
}

/// Asks tunnels to take or to let go of some traffic. Each may lower `rate`.
#[derive(Clone, Debug, PartialEq)]
pub struct Reserve {
    pub claimant: NodeId,
    /// The links still to be taken, the next one last.
    pub ahead: Vec<LinkId>,
    pub deal: Deal,
    pub rate: Rate,
    /// Less than this is of no use, as buckets cannot be divided.
    pub least: Rate,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Deal {
    /// Every tunnel on the way grants room. One that never filled may take `assumed` for its capacity, or else
    /// take a step of `step`. `desperate` says that the traffic is on an overloaded path and has nowhere else to go.
    Grant { assumed: Rate, step: Rate, desperate: bool },
    /// The last tunnel releases the traffic, if no offer with less `harm` covers its excess.
    Release { harm: u64 },
    /// Every tunnel on the way shrinks what it holds for this ticket to `rate`.
    Amend,
}

/// Rates travel as the upper 16 bits of an `f32` less its sign, which keeps them to 0.4%.
fn put_rate(out: &mut Vec<u8>, rate: Rate) {
    out.extend_from_slice(
        &(((rate.clamp(0.0, 1e15) as f32).to_bits().div_ceil(1 << 15)) as u16).to_be_bytes(),
    );
}

fn rate(body: &mut Reader<'_>) -> Decoded<Rate> {
    let rate = f32::from_bits(u32::from(u16::from_be_bytes(body.array()?)) << 15);
    if rate.is_finite() { Ok(rate.into()) } else { Err(Malformed::Range) }
}

/// One bucket travels as its number, and any other set as 64 and a bit for each.
fn put_buckets(out: &mut Vec<u8>, buckets: u64) {
    if buckets.is_power_of_two() {
        out.push(buckets.trailing_zeros() as u8);
    } else {
        out.push(64);
        out.u64(buckets);
    }
}

fn buckets(body: &mut Reader<'_>) -> Decoded<u64> {
    match body.u8()? {
        only @ ..64 => Ok(1 << only),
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
        out.varint(u64::from(self.link.0) << 2 | u64::from(self.excess > 0.0) << 1 | u64::from(self.known));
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
            link: LinkId(u16::try_from(word >> 2).map_err(|_| Malformed::Range)?),
            known: word & 1 != 0,
            to: body.node()?,
            delay: Metric(body.varint()?),
            size: rate(body)?,
            load: rate(body)?,
            excess: if word & 2 != 0 { rate(body)? } else { 0.0 },
        })
    }
}

impl Claim {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let kind = match &self.errand {
            Errand::Survey(_) => 0,
            Errand::Reserve(reserve) => match reserve.deal {
                Deal::Grant { desperate, .. } => 1 + u8::from(desperate),
                Deal::Release { .. } => 3,
                Deal::Amend => 4,
            },
        };
        out.push(kind << 1 | u8::from(self.homeward));
        out.varint(self.ticket);
        out.node(self.dest);
        put_buckets(out, self.buckets);
        put_links(out, &self.back);
        match &self.errand {
            Errand::Survey(hops) => {
                out.push(hops.len() as u8);
                hops.iter().for_each(|hop| hop.encode(out));
            }
            Errand::Reserve(reserve) => {
                out.node(reserve.claimant);
                put_links(out, &reserve.ahead);
                put_rate(out, reserve.rate);
                put_rate(out, reserve.least);
                match reserve.deal {
                    Deal::Grant { assumed, step, .. } => {
                        [assumed, step].into_iter().for_each(|rate| put_rate(out, rate))
                    }
                    Deal::Release { harm } => out.varint(harm),
                    Deal::Amend => {}
                }
            }
        }
    }

    /// Gives nothing for a kind of claim that this version does not know.
    pub(super) fn decode(body: &mut Reader<'_>) -> Decoded<Option<Self>> {
        let (first, ticket, dest) = (body.u8()?, body.varint()?, body.node()?);
        let (buckets, back) = (buckets(body)?, list(body, link)?);
        let errand = match first >> 1 {
            0 => Errand::Survey(list(body, Hop::decode)?),
            kind @ 1..=4 => Errand::Reserve(Reserve {
                claimant: body.node()?,
                ahead: list(body, link)?,
                rate: rate(body)?,
                least: rate(body)?,
                deal: match kind {
                    1 | 2 => Deal::Grant { assumed: rate(body)?, step: rate(body)?, desperate: kind == 2 },
                    3 => Deal::Release { harm: body.varint()? },
                    _ => Deal::Amend,
                },
            }),
            _ => return Ok(None),
        };
        Ok(Some(Self { ticket, dest, buckets, back, homeward: first & 1 != 0, errand }))
    }
}
