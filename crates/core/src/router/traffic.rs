//! Joins admission, the ingress and the vector's optional changes, and hands each its probes and notices.

use std::collections::BTreeMap;

use crate::ingress::reroute::Rerouter;
use crate::ingress::{self, Ingress, answer_copy_poll, answer_poll};
use crate::link::{Allowances, Link};
use crate::mailbox::Mailbox;
use crate::map::Tunnel;
use crate::owner::{self, Owner, RepairLoad};
use crate::readings::Readings;
use crate::vector::{Lane, Vector};
use crate::wire::{
    Body, Elasticity, Era, MAX_HOPS, Message, Notice, Poll, Probe, Purpose, Receipt, ShiftKind,
};
use crate::{LinkId, Meter, Span, Time};

/// On its first so many hops, a routine poll or receipt waits to travel with a hello.
pub(super) const LEISURELY_HOPS: u8 = 6;

/// What the owner, the ingress and the router all use.
#[derive(Clone, Default)]
pub(super) struct Shared {
    pub mailbox: Mailbox,
    readings: Readings,
    /// For each link that has ever sent repair packets, their load.
    pub repair: BTreeMap<LinkId, RepairLoad>,
}

/// The rest of a router, from which the owner and the ingress are each lent their view for one call.
pub(super) struct Parts<'a> {
    pub now: Time,
    pub vector: &'a mut Vector,
    pub links: &'a mut [Option<Link>],
    pub shared: &'a mut Shared,
    pub meter: &'a dyn Meter,
    pub allowances: &'a mut Allowances,
    pub runs_late: bool,
    pub clock: Option<(Era, Span)>,
}

impl Parts<'_> {
    pub fn ingress(&mut self) -> ingress::View<'_> {
        let Self { now, meter, runs_late, clock, .. } = *self;
        let Self { vector, allowances, shared: Shared { mailbox, readings, .. }, .. } = self;
        ingress::View { now, vector, meter, readings, mailbox, allowances, runs_late, clock }
    }

    fn owner(&mut self) -> owner::View<'_> {
        let Shared { mailbox, readings, repair } = self.shared;
        owner::View {
            now: self.now,
            vector: self.vector,
            links: self.links,
            meter: self.meter,
            readings,
            mailbox,
            repair,
        }
    }
}

/// The parts of a router that decide by the traffic's load.
#[derive(Clone, Default)]
pub(super) struct Traffic {
    pub owner: Owner,
    pub ingress: Ingress,
    rerouter: Rerouter,
}

impl Traffic {
    pub fn deadline(&self) -> Time {
        self.owner.deadline().min(self.ingress.deadline()).min(self.rerouter.deadline())
    }

    pub fn tick(&mut self, parts: &mut Parts<'_>, hello: bool) {
        self.owner.tick(&mut parts.owner());
        if hello {
            self.owner.forget_watchers(parts.now);
            let map = &mut self.ingress.cx.map;
            if map.is_reading_due(parts.now, parts.vector) {
                let dests = parts.ingress().destinations();
                map.want_destinations(parts.now, parts.vector, dests);
            }
            let links = parts.owner();
            map.note_traits(links.link_ids().filter_map(|link| Some((link, links.traits(link)?))));
            self.ingress.cx.map.tend(parts.now, parts.vector);
            self.ingress.tick(&mut parts.ingress());
            parts.vector.tell_policers(parts.now);
            parts.vector.flush(parts.now);
        }
    }

    /// Handles all the probes and notices that wait, and runs the auctions and timers that are due.
    pub fn advance(&mut self, parts: &mut Parts<'_>) {
        self.owner.report_failures(&mut parts.owner());
        if !self.ingress.rule_news.is_empty() {
            self.ingress.follow_rule_news(&mut parts.ingress());
        }
        loop {
            if let Some((from, message)) = parts.shared.mailbox.0.pop_front() {
                match message {
                    Message::Probe(probe) => self.hear_probe(parts, from, *probe),
                    Message::Notice(notice) => self.hear_notice(parts, from, *notice),
                    _ => {}
                }
            } else if self.owner.deadline() <= parts.now {
                self.owner.hold_auctions(&mut parts.owner());
            } else if !self.rerouter.tend_next(&mut parts.ingress(), &mut self.ingress)
                && !self.ingress.tend_next(&mut parts.ingress())
            {
                return;
            }
        }
    }

    fn hear_probe(&mut self, parts: &mut Parts<'_>, from: Option<LinkId>, mut probe: Probe) {
        match (from, probe.homeward) {
            (None, true) if probe.ingress == parts.vector.me() => {
                self.ingress.hear_probe(&mut parts.ingress(), &probe)
            }
            (Some(_), true) => self.owner.pass_back(&mut parts.owner(), probe),
            (_, false)
                if probe.back.len() + usize::from(from.is_some()) == probe.hops.len()
                    && probe.hops.len() < MAX_HOPS =>
            {
                if matches!(probe.purpose, Purpose::Reserve(claim) if claim.elasticity == Elasticity::Repair)
                {
                    self.ingress.cx.map.need_traits();
                }
                probe.back.extend(from);
                self.owner.pass(&mut parts.owner(), probe);
            }
            _ => parts.vector.counters.nonsense += 1,
        }
    }

    fn hear_notice(&mut self, parts: &mut Parts<'_>, arrived_by: Option<LinkId>, mut notice: Notice) {
        let Notice { from, to, hops_left, .. } = notice;
        if to != parts.vector.me() {
            let may_send = hops_left > 0 && (parts.vector.table.transit || arrived_by.is_none());
            let link = match &mut notice.body {
                Body::Report { back, .. } | Body::TurnedBack { back, .. } => back.pop(),
                _ => parts.vector.table.next_hop(to),
            };
            if let Some(link) = link.filter(|_| may_send) {
                let hops_left = hops_left.min(MAX_HOPS as u8) - 1;
                if let Body::Poll(poll) = &mut notice.body {
                    let skew = parts.links[link.index()].as_ref().and_then(|it| it.measured_skew(parts.now));
                    poll.skew = poll.skew.zip(skew).map(|(sum, more)| sum.plus(more));
                }
                let is_routine = matches!(
                    notice.body,
                    Body::Poll(Poll { urgent: false, .. })
                        | Body::Receipt(Receipt { urgent: false, .. })
                        | Body::CopyPoll
                        | Body::CopyCount(_)
                );
                let is_question = matches!(notice.body, Body::Poll(_) | Body::CopyPoll);
                let message = Message::Notice(Notice { hops_left, ..notice }.into());
                let back = parts.vector.table.next_hop(from);
                if is_question && parts.owner().is_crowded(Lane::of(&message), link, back) {
                    parts.vector.counters.overflows += 1;
                } else if is_routine && hops_left >= MAX_HOPS as u8 - LEISURELY_HOPS {
                    parts.vector.post_with_hello(link, message);
                } else {
                    parts.vector.post(parts.now, link, message);
                }
            }
            return;
        }
        match notice.body {
            Body::Report { hop, .. } => self.ingress.hear_report(&mut parts.ingress(), from, hop),
            Body::TurnedBack { ticket, .. } => self.ingress.hear_turned_back(&parts.ingress(), ticket),
            Body::Solicit { dest, hop } => self.ingress.hear_solicit(&mut parts.ingress(), from, dest, hop),
            Body::SolicitCrowd { dests, hop } => {
                self.ingress.hear_solicit_crowd(&mut parts.ingress(), from, &dests, hop)
            }
            Body::Release(release) => self.ingress.hear_release(&mut parts.ingress(), from, release),
            Body::Poll(poll) => {
                answer_poll(&mut parts.ingress(), from, &poll, (MAX_HOPS as u8).saturating_sub(hops_left))
            }
            Body::Receipt(receipt) => self.ingress.hear_receipt(&mut parts.ingress(), from, &receipt),
            Body::Stranded { is_over } => self.ingress.stranded.hear(parts.now, from, is_over),
            Body::PartStranded(part) => self.ingress.stranded.hear_part(&parts.ingress(), from, part),
            Body::Evict { link, dest } => {
                self.ingress.hear_eviction(&mut parts.ingress(), Tunnel { owner: from, link }, dest)
            }
            Body::Shifted { link, age, kind: ShiftKind::Policed } => {
                self.ingress.hear_policer(&mut parts.ingress(), Tunnel { owner: from, link }, age)
            }
            Body::Shifted { .. } => {}
            Body::Dropped { dest, link, to } => {
                self.ingress.hear_dropped(&mut parts.ingress(), dest, Tunnel { owner: from, link }, to)
            }
            Body::CopyPoll => answer_copy_poll(&mut parts.ingress(), from),
            Body::CopyCount(count) => self.ingress.hear_copy_count(&mut parts.ingress(), from, count),
            Body::Offer(offer) => self.owner.hear_offer(&mut parts.owner(), from, offer),
            Body::Amend { link, dest, rate } => {
                self.owner.complete_release(&parts.owner(), link, (from, dest), rate)
            }
        }
    }
}
