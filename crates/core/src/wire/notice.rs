//! Notices, which the owner of a tunnel and an ingress whose flows cross it send each other, as do an
//! ingress and its egress. Most follow the distance vector's path, and any of them may be lost.

use super::codec::{Decoded, Reader, Writer};
use super::fields::{MAX_HOPS, age, link, list, put_age, put_list, put_rate, rate};
use super::message::ShiftKind;
use super::probe::Hop;
use super::receipt::{Poll, Receipt};
use crate::{CopyCount, LinkId, NodeId, Priority, Rate, Service, Span};

#[derive(Clone, Debug, PartialEq)]
pub struct Notice {
    pub from: NodeId,
    pub to: NodeId,
    pub hops_left: u8,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Body {
    /// To an ingress: a tunnel on one of its detours has failed, or its cost has jumped. The vector may be
    /// under repair, so this notice goes `back` the way that the detour's probe came.
    Report { hop: Hop, back: Vec<LinkId> },
    /// To an ingress: its probe went no further, because a control stream is crowded. This goes `back` like a report.
    TurnedBack { ticket: u16, back: Vec<LinkId> },
    /// To an ingress: what would it take to move its traffic for `dest` off this tunnel?
    Solicit { dest: NodeId, hop: Hop },
    /// The same for its routes to all these `dests` together. The offer and the release for such a *crowd* name the
    /// ingress itself as their destination.
    SolicitCrowd { dests: Vec<NodeId>, hop: Hop },
    /// To the owner: the flows that the ingress could move off the tunnel.
    Offer(Offer),
    /// To an ingress, in answer to an offer that had lots: how much is to leave.
    Release(Release),
    /// To the owner: of what was released, `rate` has moved, and no more will.
    Amend { link: LinkId, dest: NodeId, rate: Rate },
    /// To an egress: what has arrived?
    Poll(Poll),
    /// To an ingress: this has.
    Receipt(Receipt),
    /// To an egress: what the ingress sends it does not arrive, and there is no other path. Or that `is_over`.
    Stranded { is_over: bool },
    /// The same for a smaller part of it.
    PartStranded(StrandedPart),
    /// To an ingress: this tunnel has no more room for its repair packets to `dest`.
    Evict { link: LinkId, dest: NodeId },
    /// To an ingress whose detour crosses this tunnel: it shifted for the worse, at most so long ago.
    Shifted { link: LinkId, age: Span, kind: ShiftKind },
    /// To an ingress whose flows to `dest` cross this tunnel to the neighbour `to`: it keeps dropping much of its data,
    /// although its own tests pass.
    Dropped { dest: NodeId, link: LinkId, to: NodeId },
    /// To an egress: what has arrived of the protected packets?
    CopyPoll,
    /// To an ingress: this has.
    CopyCount(CopyCount),
}

/// The traffic that no path delivers to an egress, in terms that also fit what is sent the other way.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StrandedPart {
    pub priorities: Vec<Priority>,
    pub services: Vec<Service>,
    /// The [conversation](crate::Services::conversation) of each single flow.
    pub conversations: Vec<u32>,
}

/// Flows that an ingress could move off a tunnel. With no lots, it declines.
#[derive(Clone, Debug, PartialEq)]
pub struct Offer {
    pub link: LinkId,
    pub dest: NodeId,
    /// The lots are bulk flows.
    pub bulk: bool,
    /// The firm load that the route sends towards the tunnel, as its ingress measures it.
    pub sending: Rate,
    /// Present only if the route is on hold. It may then leave only if its own growth has overflowed the tunnel.
    pub growth: Option<Growth>,
    pub lots: Vec<Lot>,
}

impl Offer {
    /// The most lots in an offer, which is the longest list that the wire format allows.
    pub const MOST_LOTS: usize = MAX_HOPS;

    pub fn none(link: LinkId, dest: NodeId) -> Self {
        Self { link, dest, bulk: false, sending: 0.0, growth: None, lots: Vec::new() }
    }
}

/// How much more a route sends into a tunnel than it did at its last change, and how many seconds ago that
/// was. The rate may be negative.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Growth {
    pub rate: Rate,
    pub seconds: u8,
}

/// One entry of an offer: flows of one priority and about one size, which a move would harm about equally.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Lot {
    pub rate: Rate,
    pub flows: u16,
    /// The *harm* of moving one of the flows: the microseconds that its detour adds, divided by its rate in
    /// MB/s. For a bulk flow, this is instead the rate that its detour is worth to it.
    pub value: f64,
    pub priority: Priority,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Release {
    pub link: LinkId,
    pub dest: NodeId,
    /// How much of the offer is to leave.
    pub rate: Rate,
    /// The clearing harm: the mean harm of the lots that were released. It is zero if all were released and
    /// that was not enough.
    pub clearing_harm: f64,
}

impl Notice {
    /// The most destinations in a [`Body::SolicitCrowd`].
    pub const LARGEST_CROWD: usize = u8::MAX as usize;

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.node(self.from);
        out.node(self.to);
        out.push(self.hops_left);
        let mut begin = |kind: u8, dest: NodeId, link: LinkId, rate: Rate| {
            out.push(kind);
            out.node(dest);
            out.varint(link.0);
            put_rate(out, rate);
        };
        match &self.body {
            Body::Report { hop, back } => {
                out.push(0);
                hop.encode(out);
                put_list(out, back, |link, out| out.varint(link.0));
            }
            Body::Solicit { dest, hop } => {
                out.push(1);
                out.node(*dest);
                hop.encode(out);
            }
            Body::SolicitCrowd { dests, hop } => {
                out.push(30);
                hop.encode(out);
                out.push(dests.len() as u8);
                dests.iter().for_each(|&dest| out.node(dest));
            }
            Body::Offer(offer) => {
                // Version 0.4.1 expects a further rate here, and takes zero for none.
                begin(2, offer.dest, offer.link, 0.0);
                put_rate(out, offer.sending);
                let shrunk = offer.growth.is_some_and(|growth| growth.rate < 0.0);
                let ranked = offer.lots.iter().any(|lot| lot.priority != Priority::Normal);
                out.push(
                    u8::from(offer.bulk)
                        | u8::from(offer.growth.is_some()) << 1
                        | u8::from(shrunk) << 2
                        | u8::from(ranked) << 3,
                );
                if let Some(growth) = offer.growth {
                    put_rate(out, growth.rate.abs());
                    out.push(growth.seconds);
                }
                put_list(out, &offer.lots, |lot, out| {
                    put_rate(out, lot.rate);
                    out.varint(lot.flows);
                    put_rate(out, lot.value);
                });
                // Version 0.3.0 stops reading here, and takes every lot for a normal one.
                if ranked {
                    out.extend(offer.lots.iter().map(|lot| lot.priority.bits()));
                }
            }
            Body::Release(release) => {
                begin(3, release.dest, release.link, release.rate);
                put_rate(out, release.clearing_harm);
            }
            Body::Amend { link, dest, rate } => begin(4, *dest, *link, *rate),
            Body::Evict { link, dest } => {
                out.push(12);
                out.node(*dest);
                out.varint(link.0);
            }
            Body::TurnedBack { ticket, back } => {
                out.push(15);
                out.varint(*ticket);
                put_list(out, back, |link, out| out.varint(link.0));
            }
            Body::Stranded { is_over } => out.extend([20, u8::from(*is_over)]),
            Body::PartStranded(part) => {
                out.push(21);
                put_list(out, &part.priorities, |it, out| out.push(it.bits()));
                put_list(out, &part.services, |it, out| out.u32(it.0));
                put_list(out, &part.conversations, |&it, out| out.u32(it));
            }
            Body::Shifted { link, age, kind } => {
                out.push(22);
                out.varint(link.0);
                put_age(out, *age);
                out.push(*kind as u8);
            }
            Body::Dropped { dest, link, to } => {
                out.push(32);
                out.node(*dest);
                out.varint(link.0);
                out.node(*to);
            }
            Body::CopyPoll => out.push(13),
            Body::CopyCount(it) => {
                out.push(14);
                [it.numbered, it.originals, it.copies, it.delivered]
                    .into_iter()
                    .for_each(|count| out.varint(count));
            }
            Body::Poll(poll) => {
                out.push(5);
                poll.encode(out);
            }
            Body::Receipt(receipt) => {
                out.push(6);
                receipt.encode(out);
            }
        }
    }

    /// Returns `None` for a kind of notice that this version does not know.
    pub(super) fn decode(reader: &mut Reader<'_>) -> Decoded<Option<Self>> {
        let (from, to, hops_left) = (reader.node()?, reader.node()?, reader.u8()?);
        let body = match reader.u8()? {
            0 => Body::Report { hop: Hop::decode(reader)?, back: list(reader, link)? },
            1 => Body::Solicit { dest: reader.node()?, hop: Hop::decode(reader)? },
            30 => {
                let hop = Hop::decode(reader)?;
                Body::SolicitCrowd {
                    hop,
                    dests: (0..reader.u8()?).map(|_| reader.node()).collect::<Decoded<_>>()?,
                }
            }
            2 => {
                let (dest, link, _, sending) = (reader.node()?, link(reader)?, rate(reader)?, rate(reader)?);
                let flags = reader.u8()?;
                let sign = if flags & 4 != 0 { -1.0 } else { 1.0 };
                let growth = if flags & 2 != 0 {
                    Some(Growth { rate: sign * rate(reader)?, seconds: reader.u8()? })
                } else {
                    None
                };
                let mut lots = list(reader, |it| {
                    Ok(Lot {
                        rate: rate(it)?,
                        flows: it.varint()?,
                        value: rate(it)?,
                        priority: Priority::Normal,
                    })
                })?;
                if flags & 8 != 0 {
                    for lot in &mut lots {
                        lot.priority = Priority::from_bits(reader.u8()?);
                    }
                }
                Body::Offer(Offer { link, dest, bulk: flags & 1 != 0, sending, growth, lots })
            }
            3 => Body::Release(Release {
                dest: reader.node()?,
                link: link(reader)?,
                rate: rate(reader)?,
                clearing_harm: rate(reader)?,
            }),
            4 => Body::Amend { dest: reader.node()?, link: link(reader)?, rate: rate(reader)? },
            5 => Body::Poll(Poll::decode(reader)?),
            6 => Body::Receipt(Receipt::decode(reader)?),
            12 => Body::Evict { dest: reader.node()?, link: link(reader)? },
            22 => Body::Shifted {
                link: link(reader)?,
                age: age(reader)?,
                kind: ShiftKind::from_flags(reader.u8()?),
            },
            32 => Body::Dropped { dest: reader.node()?, link: link(reader)?, to: reader.node()? },
            13 => Body::CopyPoll,
            14 => Body::CopyCount(CopyCount {
                numbered: reader.varint()?,
                originals: reader.varint()?,
                copies: reader.varint()?,
                delivered: reader.varint()?,
            }),
            15 => Body::TurnedBack { ticket: reader.varint()?, back: list(reader, link)? },
            20 => Body::Stranded { is_over: reader.u8()? != 0 },
            21 => Body::PartStranded(StrandedPart {
                priorities: list(reader, |it| it.u8().map(Priority::from_bits))?,
                services: list(reader, |it| it.u32().map(Service))?,
                conversations: list(reader, |it| it.u32())?,
            }),
            _ => return Ok(None),
        };
        Ok(Some(Self { from, to, hops_left, body }))
    }
}
