//! The probe: a message that travels along a path and back, collects a report on each tunnel, and can reserve room.

use std::num::{NonZeroU8, NonZeroU16};

use super::codec::{Decoded, Malformed, Reader, Writer};
use super::fields::{link, list, put_list, put_rate, put_sized_link, rate, sized_link};
use super::sizes::MAX_SEGMENT;
use crate::{ByPriority, LinkId, Metric, NodeId, Priority, Rate, Span};

/// Stands for the far end of a hop that has not been reported on yet. Zero is never a node.
const NOBODY: NodeId = NodeId(0);
const QUEUE_STEP: Span = Span(10);
/// The unit of a packet size. Sizes of 255 units or more are taken as unknown.
const SIZE_STEP: u16 = 8;
const WINDOW_STEP: Span = Span::millis(32);

#[derive(Clone, Debug, PartialEq)]
pub struct Probe {
    pub ingress: NodeId,
    pub dest: NodeId,
    /// The ingress's number for this probe.
    pub ticket: u16,
    pub purpose: Purpose,
    /// The mean size of the packets for which a query or a claim wants room, sized as in [`Count`](crate::Count).
    pub packet_size: Option<NonZeroU16>,
    /// The ingress may have flows of high priority, and so wants [`Hop::yields`] for those too. A claim never does.
    pub has_high: bool,
    pub homeward: bool,
    /// The links still to take, the next one last. After them the probe follows the vector.
    pub ahead: Vec<LinkId>,
    /// The way home: for each node after the ingress, the link on which the probe arrived.
    pub back: Vec<LinkId>,
    /// The reports on the tunnels so far. The path is whole if the last one leads to `dest` at a finite cost.
    pub hops: Vec<Hop>,
    /// If a claim is for several routes, their last tunnels, which all start at the last relay of its path. The first
    /// is the one to `dest`. They are asked on the way out, and answered on the way home. A node of version 0.4.1 drops them.
    pub branches: Vec<Branch>,
}

/// One route's part in a claim for several: its last tunnel.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Branch {
    /// `rate` and `least` are as in a [`Claim`].
    Asked { dest: NodeId, link: LinkId, rate: Rate, least: Rate },
    /// The hop is [unreported](Hop::unreported) if the tunnels before it left nothing for this route.
    Answered { rate: Rate, hop: Hop },
}

impl Branch {
    /// The most branches with which a probe of so many hops is sure to fit a segment, but at least one.
    pub fn most_after(hops: usize) -> usize {
        /// The longest that a branch can be, or a hop with its link back. The rest of a claim is at most twice this.
        const LONGEST: usize = 28;
        (MAX_SEGMENT / LONGEST).saturating_sub(hops + 3).max(1)
    }

    fn encode(&self, out: &mut Vec<u8>) {
        match *self {
            Self::Asked { dest, link, rate, least } => {
                put_rate(out, rate);
                put_rate(out, least);
                out.node(dest);
                out.varint(link.0);
            }
            Self::Answered { rate, hop } => {
                put_rate(out, rate);
                hop.encode(out);
            }
        }
    }

    fn decode(body: &mut Reader<'_>, is_answered: bool) -> Decoded<Self> {
        Ok(match is_answered {
            false => {
                Self::Asked { rate: rate(body)?, least: rate(body)?, dest: body.node()?, link: link(body)? }
            }
            true => Self::Answered { rate: rate(body)?, hop: Hop::decode(body)? },
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Purpose {
    /// Asks whether there is room for this much more. A tunnel that is not known to have it is measured.
    Query(Rate),
    /// Confirms a path that is in use. On a detour, each tunnel's owner then tells the ingress if the tunnel fails.
    Survey,
    /// A survey that nobody waits for. It travels with hellos, and a tunnel under half full leaves out its load.
    Refresh,
    /// Collects details of each hop for an operator, and has nothing measured.
    Trace,
    Reserve(Claim),
}

/// A request for room.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Claim {
    pub elasticity: Elasticity,
    /// The traffic is being lost where it is, so it may fill a tunnel further than other traffic may.
    pub pressing: bool,
    /// The traffic is being lost, and its route may move again if this proves a mistake. So only a capacity that has
    /// been measured bounds the grant, and the claim waits for no measurement.
    pub hasty: bool,
    /// For flows that are to leave a full tunnel, at least how long the oldest has run. `None` stands for any age.
    pub oldest: Option<Age>,
    /// Set by a node that refuses the claim because its own route left the link so long ago. Younger flows may have it.
    pub left: Option<Age>,
    /// The rate that is asked for. Each tunnel lowers it to the room that it has, and zero is a refusal.
    pub rate: Rate,
    /// The smallest grant that is of any use. For a bulk flow, it is the least that each tunnel must be worth
    /// to the flow.
    pub least: Rate,
    /// For a move to a shorter path, the delay that it saves, in the units of
    /// [`Lot::value`](super::Lot::value). Otherwise zero.
    pub gain: f64,
    /// A bit for each hop, set if the traffic does not cross that tunnel already. Only those tunnels are
    /// asked for room.
    pub fresh: u64,
}

/// What kind of traffic wants room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Elasticity {
    /// Traffic that will not slow down. It passes bulk in a paced tunnel's queue, so only firm load is in its way.
    Steady,
    /// TCP or QUIC that is too light to be bulk, or any traffic of low priority. Bulk does not make way for it, so it
    /// must fit beside the bulk.
    Elastic,
    /// One heavy TCP or QUIC flow, which takes whatever rate it is given.
    Bulk,
    /// The repair packets of protected flows. They must fit beside all other traffic, and are in the way of none.
    Repair,
}

/// A report on one direction of a tunnel, made by its owner, the node that sends into it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hop {
    /// The owner's number for the link.
    pub link: LinkId,
    pub to: NodeId,
    /// The link's cost for packets that it carries. If it is infinite, the path ends here and the fields
    /// below mean nothing.
    pub cost: Metric,
    /// The largest packet that the link carries, if it drops larger ones.
    pub fits: Option<u16>,
    /// The capacity of the tunnel, or of its uplink if that has less room.
    pub capacity: Rate,
    /// If false, `capacity` is only a lower bound.
    pub measured: bool,
    /// The load that will not slow down, including what has been granted room and is yet to come.
    pub firm: Rate,
    /// The rest of the load, which is bulk.
    pub bulk: Rate,
    /// The number of flows that make up `bulk`.
    pub bulk_flows: u16,
    /// The tunnel wants some of its firm load to leave.
    pub full: bool,
    /// The clearing harm: the mean harm of the flows that last had to leave the tunnel. See
    /// [`Lot::value`](super::Lot::value).
    pub clearing_harm: f64,
    /// What is left of the settling window that a change of topology here has opened. In it, routes may
    /// change in spite of their holds.
    pub window: Span,
    /// Only a probe that is no claim brings this, and only if all nodes on its path know of it.
    pub yields: Yield,
    /// Present only in a trace.
    pub detail: Option<Detail>,
}

/// The part of a tunnel's firm load that makes way for new flows of a higher priority, so that those need not count it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Yield {
    pub to_high: f32,
    pub to_normal: f32,
}

impl Yield {
    pub fn to(self, priority: Priority) -> Rate {
        ByPriority { high: self.to_high, normal: self.to_normal, low: 0.0 }[priority].into()
    }
}

/// What only an operator wants to know of a hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Detail {
    /// The hop's delay with empty queues, in its own direction.
    pub distance: Metric,
    /// The delay in the other direction, if the two are told apart.
    pub back: Option<Metric>,
    pub queue: Span,
    /// How long packets lie in the node at the far end before it forwards them.
    pub relay_delay: Span,
}

/// A time of up to about a minute, in whole steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Age(NonZeroU8);

impl Age {
    pub const STEP: Span = Span::millis(250);

    /// Rounds down. Returns `None` if the time is under a step, or too long.
    pub fn new(span: Span) -> Option<Self> {
        u8::try_from(span.0 / Self::STEP.0).ok().and_then(NonZeroU8::new).map(Self)
    }

    pub fn span(self) -> Span {
        Self::STEP * self.0.get().into()
    }
}

impl Claim {
    /// An ordinary claim, for which nothing under the whole `rate` is of use.
    pub fn whole(elasticity: Elasticity, rate: Rate, fresh: u64) -> Self {
        Self {
            elasticity,
            pressing: false,
            hasty: false,
            oldest: None,
            left: None,
            rate,
            least: rate,
            gain: 0.0,
            fresh,
        }
    }
}

impl Hop {
    /// The report on a link that leads nowhere. `owner` stands in for its far end.
    pub fn dead(owner: NodeId, link: LinkId) -> Self {
        Self {
            link,
            to: owner,
            cost: Metric::INFINITE,
            fits: None,
            capacity: 0.0,
            measured: false,
            firm: 0.0,
            bulk: 0.0,
            bulk_flows: 0,
            full: false,
            clearing_harm: 0.0,
            window: Span::ZERO,
            yields: Yield::default(),
            detail: None,
        }
    }

    /// A placeholder for this hop in a probe, until its owner fills in the report on the way home.
    pub fn unreported(self) -> Self {
        Self { window: self.window, ..Self::dead(NOBODY, self.link) }
    }

    pub fn is_unreported(&self) -> bool {
        self.to == NOBODY
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let window = (self.window.0 / WINDOW_STEP.0).min(255) as u8;
        let blank = self.capacity == 0.0 && self.firm == 0.0;
        let flags = [
            self.measured,
            self.full,
            self.bulk_flows != 0,
            self.clearing_harm > 0.0,
            window != 0,
            self.detail.is_some(),
            blank,
            self.is_unreported(),
        ];
        out.push(flags.iter().rev().fold(0, |bits, &flag| bits << 1 | u8::from(flag)));
        put_sized_link(out, self.link, self.fits);
        if !self.is_unreported() {
            out.node(self.to);
            out.varint(self.cost.0);
        }
        if !blank {
            put_rate(out, self.capacity);
            put_rate(out, self.firm);
        }
        if self.bulk_flows != 0 {
            put_rate(out, self.bulk);
            out.varint(self.bulk_flows);
        }
        if self.clearing_harm > 0.0 {
            put_rate(out, self.clearing_harm);
        }
        if window != 0 {
            out.push(window);
        }
        if let Some(Detail { distance, back, queue, relay_delay }) = self.detail {
            out.varint((self.cost - distance).0);
            // As in an update, infinity wraps to zero.
            out.varint(back.unwrap_or(Metric::INFINITE).0.wrapping_add(1));
            [queue, relay_delay].into_iter().for_each(|span| out.varint(Metric::from(span / QUEUE_STEP.0).0));
        }
    }

    pub(super) fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        let bits = body.u8()?;
        let [measured, full, has_bulk, has_clearing_harm, settling, detailed, blank, unreported] =
            std::array::from_fn(|i| bits >> i & 1 == 1);
        let (link, fits) = sized_link(body)?;
        let (to, cost) =
            if unreported { (NOBODY, Metric::INFINITE) } else { (body.node()?, Metric(body.varint()?)) };
        let (capacity, firm) = if blank { (0.0, 0.0) } else { (rate(body)?, rate(body)?) };
        let (bulk, bulk_flows) = if has_bulk { (rate(body)?, body.varint()?) } else { (0.0, 0) };
        let clearing_harm = if has_clearing_harm { rate(body)? } else { 0.0 };
        let window = if settling { WINDOW_STEP * body.u8()?.into() } else { Span::ZERO };
        let mut detail = None;
        if detailed {
            let distance = cost - Metric(body.varint()?);
            let back = body.varint::<u32>()?.checked_sub(1).map(Metric);
            let mut span = || body.varint::<u32>().map(|steps| QUEUE_STEP * steps.into());
            detail = Some(Detail { distance, back, queue: span()?, relay_delay: span()? });
        }
        Ok(Self {
            link,
            to,
            cost,
            fits,
            capacity,
            measured,
            firm,
            bulk,
            bulk_flows,
            full,
            clearing_harm,
            window,
            yields: Yield::default(),
            detail,
        })
    }
}

impl Probe {
    /// Whether the hops reach the destination.
    pub fn is_whole(&self) -> bool {
        self.hops.last().is_some_and(|hop| hop.to == self.dest && hop.cost.is_finite())
    }

    /// The rate that the whole path has granted. It is zero unless the probe is a claim and reached its destination.
    pub fn granted(&self) -> Rate {
        match self.purpose {
            Purpose::Reserve(claim) if self.is_whole() => claim.rate,
            _ => 0.0,
        }
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let kind = match self.purpose {
            Purpose::Query(_) => 0,
            Purpose::Survey => 1,
            Purpose::Refresh => 3,
            Purpose::Trace => 2,
            Purpose::Reserve(claim) => 4 + 2 * claim.elasticity as u8 + u8::from(claim.pressing),
        };
        out.push(kind << 1 | u8::from(self.homeward));
        out.node(self.ingress);
        out.node(self.dest);
        out.varint(self.ticket);
        match self.purpose {
            Purpose::Query(rate) => put_rate(out, rate),
            Purpose::Survey | Purpose::Refresh | Purpose::Trace => {}
            Purpose::Reserve(claim) => {
                put_rate(out, claim.rate);
                put_rate(out, claim.least);
                put_rate(out, claim.gain);
                out.varint(claim.fresh);
            }
        }
        put_list(out, &self.ahead, |link, out| out.varint(link.0));
        put_list(out, &self.back, |link, out| out.varint(link.0));
        put_list(out, &self.hops, Hop::encode);
        let steps = self.packet_size.and_then(|size| u8::try_from(size.get().div_ceil(SIZE_STEP)).ok());
        let mut tail = [steps.unwrap_or(0), 0, 0, 0];
        if let Purpose::Reserve(Claim { hasty, oldest, left, .. }) = self.purpose {
            let [oldest, left] = [oldest, left].map(|age| age.map_or(0, |it| it.0.get()));
            tail[1..].copy_from_slice(&[hasty.into(), oldest, left]);
            if !self.branches.is_empty() {
                out.extend(tail);
                return put_list(out, &self.branches, Branch::encode);
            }
        } else if self.has_high || self.hops.iter().any(|hop| hop.yields != Yield::default()) {
            out.extend([tail[0], self.has_high.into()]);
            for (at, hop) in self.hops.iter().enumerate().filter(|(_, hop)| hop.yields != Yield::default()) {
                out.push(at as u8);
                [hop.yields.to_high, hop.yields.to_normal]
                    .into_iter()
                    .for_each(|it| put_rate(out, it.into()));
            }
            return;
        }
        out.extend(&tail[..tail.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)]);
    }

    /// Returns `None` for a purpose that this version does not know.
    pub(super) fn decode(body: &mut Reader<'_>) -> Decoded<Option<Self>> {
        let (kind, ingress, dest, ticket) = (body.u8()?, body.node()?, body.node()?, body.varint()?);
        let mut purpose = match kind >> 1 {
            0 => Purpose::Query(rate(body)?),
            1 => Purpose::Survey,
            3 => Purpose::Refresh,
            2 => Purpose::Trace,
            claim @ 4..12 => Purpose::Reserve(Claim {
                elasticity: [Elasticity::Steady, Elasticity::Elastic, Elasticity::Bulk, Elasticity::Repair]
                    [usize::from(claim / 2 - 2)],
                pressing: claim % 2 == 1,
                hasty: false,
                oldest: None,
                left: None,
                rate: rate(body)?,
                least: rate(body)?,
                gain: rate(body)?,
                fresh: body.varint()?,
            }),
            _ => return Ok(None),
        };
        let (ahead, back, mut hops) = (list(body, link)?, list(body, link)?, list(body, Hop::decode)?);
        if back.len() >= hops.len() {
            return Err(Malformed::Range);
        }
        let steps = body.u8().ok().filter(|&steps| steps < u8::MAX).unwrap_or(0);
        let packet_size = NonZeroU16::new(SIZE_STEP * u16::from(steps));
        let flag = body.u8() == Ok(1);
        let has_high = flag && !matches!(purpose, Purpose::Reserve(_));
        let mut branches = Vec::new();
        if let Purpose::Reserve(claim) = &mut purpose {
            claim.hasty = flag;
            [claim.oldest, claim.left] = [(); 2].map(|()| body.u8().ok().and_then(NonZeroU8::new).map(Age));
            if !body.is_empty() {
                branches = list(body, |it| Branch::decode(it, kind & 1 == 1))?;
            }
        } else {
            // Whatever follows the hops' yields is left to later versions.
            while let Some(hop) = body.u8().ok().and_then(|at| hops.get_mut(usize::from(at))) {
                hop.yields = Yield { to_high: rate(body)? as f32, to_normal: rate(body)? as f32 };
            }
        }
        Ok(Some(Self {
            ingress,
            dest,
            ticket,
            purpose,
            packet_size,
            has_high,
            homeward: kind & 1 == 1,
            ahead,
            back,
            hops,
            branches,
        }))
    }
}
