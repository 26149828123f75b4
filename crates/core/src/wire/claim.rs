//! The message with which a node reserves room on a path.

use super::codec::{Decoded, Malformed, Reader, Writer};
use super::fields::{buckets, list, put_buckets, put_rate, rate};
use crate::{LinkId, Metric, NodeId, Rate};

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
    /// take a step of `step`. With `steered`, a [`Deal::Steer`] will follow, so the path need not be in use yet.
    /// `gain` is the delay that each bucket would save.
    Grant { need: Need, assumed: Rate, step: Rate, steered: bool, gain: Metric },
    /// The last tunnel releases the traffic, if no offers with less `harm` cover its excess.
    Release { harm: u64 },
    /// Every tunnel on the way shrinks what it holds for this ticket to `rate`.
    Amend,
    /// Every tunnel on the way that never filled tests whether it could carry `rate`. There is no answer.
    Sound,
    /// On its way home, every node that sends the buckets elsewhere changes to the link named. One whose own
    /// traffic is in the way refuses, and moves that if it would lose less than `gain` in all.
    Steer { gain: Metric },
    /// The last tunnel releases the traffic, if those that it has refused would gain more than `detour` in its place.
    MakeWay { detour: Metric },
}

impl Deal {
    /// Added to the harm of a detour that is over twice as slow. No other harm is as large.
    pub const OVER_TWICE: u64 = 1 << 40;
}

/// Tells the nodes that send some buckets this way that it may pay them to look for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Invitation {
    pub dest: NodeId,
    pub buckets: u64,
    /// The far end of a tunnel that would like the buckets to leave it, and the longest detour that this is worth.
    /// Without one, the buckets are on a detour that the metric does not show.
    pub leave: Option<(NodeId, Metric)>,
}

impl Invitation {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.node(self.dest);
        put_buckets(out, self.buckets);
        out.push(self.leave.is_some().into());
        if let Some((far_end, worth)) = self.leave {
            out.node(far_end);
            out.varint(worth.0);
        }
    }

    pub(super) fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        let (dest, buckets) = (body.node()?, buckets(body)?);
        let leave = if body.u8()? == 0 { None } else { Some((body.node()?, Metric(body.varint()?))) };
        Ok(Self { dest, buckets, leave })
    }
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

fn put_links(out: &mut Vec<u8>, links: &[LinkId]) {
    out.push(links.len() as u8);
    links.iter().for_each(|link| out.varint(link.0));
}

fn link(body: &mut Reader<'_>) -> Decoded<LinkId> {
    body.varint().map(LinkId)
}

impl Claim {
    /// The mean rate of its buckets.
    pub fn bucket_rate(&self) -> Rate {
        self.rate / f64::from(self.buckets.count_ones().max(1))
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let kind = match self.deal {
            Deal::Grant { need, .. } => need as u8,
            Deal::Release { .. } => 3,
            Deal::Amend => 4,
            Deal::Sound => 6,
            Deal::Steer { .. } => 7,
            Deal::MakeWay { .. } => 8,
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
            Deal::Grant { assumed, step, steered, gain, .. } => {
                [assumed, step].into_iter().for_each(|rate| put_rate(out, rate));
                out.varint(u64::from(gain.0) << 1 | u64::from(steered));
            }
            Deal::Release { harm } => out.varint(harm),
            Deal::Amend | Deal::Sound => {}
            Deal::MakeWay { detour: delay } | Deal::Steer { gain: delay } => out.varint(delay.0),
        }
    }

    /// Gives nothing for a kind of claim that this version does not know.
    pub(super) fn decode(body: &mut Reader<'_>) -> Decoded<Option<Self>> {
        let first = body.u8()?;
        let kind @ ..=8 = usize::from(first >> 1) else { return Ok(None) };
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
                7 => Deal::Steer { gain: Metric(if body.is_empty() { 0 } else { body.varint()? }) },
                8 => Deal::MakeWay { detour: Metric(body.varint()?) },
                _ => {
                    let need =
                        *[Need::Wish, Need::Spill, Need::LastChance].get(kind).unwrap_or(&Need::Shortcut);
                    let (assumed, step) = (rate(body)?, rate(body)?);
                    let word: u64 = if body.is_empty() { 0 } else { body.varint()? };
                    let gain = Metric(u32::try_from(word >> 1).map_err(|_| Malformed::Range)?);
                    Deal::Grant { need, assumed, step, steered: word & 1 != 0, gain }
                }
            },
        }))
    }
}
