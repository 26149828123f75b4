//! What a tunnel's owner and an ingress tell each other. Most notices follow the vector, and any of them may be lost.

use super::codec::{Decoded, Reader, Writer};
use super::fields::{MAX_HOPS, link, list, put_list, put_rate, rate};
use super::probe::Hop;
use crate::{LinkId, NodeId, Rate};

#[derive(Clone, Debug, PartialEq)]
pub struct Notice {
    pub from: NodeId,
    pub to: NodeId,
    pub hops_left: u8,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Body {
    /// To an ingress: a tunnel on one of its detours has failed, or its cost has jumped. The vector may be under repair, so
    /// this goes `back` the way that the detour's probe came.
    Report { hop: Hop, back: Vec<LinkId> },
    /// To an ingress: what would it take to move its traffic for `dest` off this tunnel?
    Solicit { dest: NodeId, hop: Hop },
    /// To the owner.
    Offer(Offer),
    /// To the ingress, in answer to an offer with lots.
    Release(Release),
    /// To the owner: of what was released, `rate` has moved, and no more will.
    Amend { link: LinkId, dest: NodeId, rate: Rate },
}

/// Flows that an ingress could move off a tunnel. With no lots, it declines.
#[derive(Clone, Debug, PartialEq)]
pub struct Offer {
    pub link: LinkId,
    pub dest: NodeId,
    /// The lots are bulk flows.
    pub bulk: bool,
    /// The route's firm load on the tunnel, as its ingress knows it.
    pub sending: Rate,
    /// What full tunnels on the way drop of that, so that the owner does not see it.
    pub hidden: Rate,
    /// Only for a route that is on hold.
    pub growth: Option<Growth>,
    pub lots: Vec<Lot>,
}

impl Offer {
    /// The longest list that the wire takes.
    pub const MOST_LOTS: usize = MAX_HOPS;

    pub fn none(link: LinkId, dest: NodeId) -> Self {
        Self { link, dest, bulk: false, sending: 0.0, hidden: 0.0, growth: None, lots: Vec::new() }
    }
}

/// How much more a route sends into a tunnel than at its last change, which may be negative, and how long ago that was.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Growth {
    pub rate: Rate,
    pub seconds: u8,
}

/// Flows of about one size, with one detour.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Lot {
    pub rate: Rate,
    pub flows: u16,
    /// The harm of moving one of them: the microseconds that it adds for each megabyte a second that it carries.
    /// For bulk, the worth of the detour instead.
    pub value: f64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Release {
    pub link: LinkId,
    pub dest: NodeId,
    /// How much of the offer is to leave.
    pub rate: Rate,
    /// The mean harm of the lots that were taken, or zero if all were and that was not enough.
    pub price: f64,
}

impl Notice {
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
            Body::Offer(offer) => {
                begin(2, offer.dest, offer.link, offer.hidden);
                put_rate(out, offer.sending);
                let shrunk = offer.growth.is_some_and(|growth| growth.rate < 0.0);
                out.push(
                    u8::from(offer.bulk) | u8::from(offer.growth.is_some()) << 1 | u8::from(shrunk) << 2,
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
            }
            Body::Release(release) => {
                begin(3, release.dest, release.link, release.rate);
                put_rate(out, release.price);
            }
            Body::Amend { link, dest, rate } => begin(4, *dest, *link, *rate),
        }
    }

    /// Nothing if the kind is unknown.
    pub(super) fn decode(reader: &mut Reader<'_>) -> Decoded<Option<Self>> {
        let (from, to, hops_left) = (reader.node()?, reader.node()?, reader.u8()?);
        let body = match reader.u8()? {
            0 => Body::Report { hop: Hop::decode(reader)?, back: list(reader, link)? },
            1 => Body::Solicit { dest: reader.node()?, hop: Hop::decode(reader)? },
            2 => {
                let (dest, link, hidden, sending) =
                    (reader.node()?, link(reader)?, rate(reader)?, rate(reader)?);
                let flags = reader.u8()?;
                let sign = if flags & 4 != 0 { -1.0 } else { 1.0 };
                let growth = if flags & 2 != 0 {
                    Some(Growth { rate: sign * rate(reader)?, seconds: reader.u8()? })
                } else {
                    None
                };
                let lots =
                    list(reader, |it| Ok(Lot { rate: rate(it)?, flows: it.varint()?, value: rate(it)? }))?;
                Body::Offer(Offer { link, dest, bulk: flags & 1 != 0, sending, hidden, growth, lots })
            }
            3 => Body::Release(Release {
                dest: reader.node()?,
                link: link(reader)?,
                rate: rate(reader)?,
                price: rate(reader)?,
            }),
            4 => Body::Amend { dest: reader.node()?, link: link(reader)?, rate: rate(reader)? },
            _ => return Ok(None),
        };
        Ok(Some(Self { from, to, hops_left, body }))
    }
}
