//! Joins admission, the ingress and the vector's optional changes, and hands each its probes and notices.

use crate::ingress::reroute::Rerouter;
use crate::ingress::{Ingress, answer_copy_poll, answer_poll};
use crate::map::Tunnel;
use crate::node::Node;
use crate::owner::Owner;
use crate::vector::Lane;
use crate::wire::{Body, Elasticity, MAX_HOPS, Message, Notice, Poll, Probe, Purpose, Receipt};
use crate::{LinkId, Time};

/// On its first so many hops, a routine poll or receipt waits to travel with a hello.
pub(super) const LEISURELY_HOPS: u8 = 6;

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

    pub fn tick(&mut self, node: &mut Node<'_>, hello: bool) {
        self.owner.tick(node);
        if hello {
            self.owner.forget_watchers(node.now);
            let map = &mut self.ingress.cx.map;
            if map.is_reading_due(node.now, node.vector) {
                let dests = node.destinations();
                map.want_destinations(node.now, node.vector, dests);
            }
            map.note_traits(node.link_ids().filter_map(|link| Some((link, node.traits(link)?))));
            self.ingress.cx.map.tend(node.now, node.vector);
            self.ingress.tick(node);
            node.vector.tell_shifts(node.now);
            node.vector.flush(node.now);
        }
    }

    /// Handles all the probes and notices that wait, and runs the auctions and timers that are due.
    pub fn advance(&mut self, node: &mut Node<'_>) {
        self.owner.report_failures(node);
        loop {
            if let Some((from, message)) = node.scratch.inbox.pop_front() {
                match message {
                    Message::Probe(probe) => self.hear_probe(node, from, *probe),
                    Message::Notice(notice) => self.hear_notice(node, from, *notice),
                    _ => {}
                }
            } else if self.owner.deadline() <= node.now {
                self.owner.hold_auctions(node);
            } else if !self.rerouter.tend_next(node, &mut self.ingress) && !self.ingress.tend_next(node) {
                return;
            }
        }
    }

    fn hear_probe(&mut self, node: &mut Node<'_>, from: Option<LinkId>, mut probe: Probe) {
        match (from, probe.homeward) {
            (None, true) if probe.ingress == node.me() => self.ingress.hear_probe(node, &probe),
            (Some(_), true) => self.owner.pass_back(node, probe),
            (_, false)
                if probe.back.len() + usize::from(from.is_some()) == probe.hops.len()
                    && probe.hops.len() < MAX_HOPS =>
            {
                if matches!(probe.purpose, Purpose::Reserve(claim) if claim.elasticity == Elasticity::Repair)
                {
                    self.ingress.cx.map.need_traits();
                }
                probe.back.extend(from);
                self.owner.pass(node, probe);
            }
            _ => node.vector.counters.nonsense += 1,
        }
    }

    fn hear_notice(&mut self, node: &mut Node<'_>, arrived_by: Option<LinkId>, mut notice: Notice) {
        let Notice { from, to, hops_left, .. } = notice;
        if to != node.me() {
            let may_send = hops_left > 0 && (node.vector.table.transit || arrived_by.is_none());
            let link = match &mut notice.body {
                Body::Report { back, .. } | Body::TurnedBack { back, .. } => back.pop(),
                _ => node.vector.table.next_hop(to),
            };
            if let Some(link) = link.filter(|_| may_send) {
                let hops_left = hops_left.min(MAX_HOPS as u8) - 1;
                if let Body::Poll(poll) = &mut notice.body {
                    let skew = node.links[link.index()].as_ref().and_then(|it| it.measured_skew(node.now));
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
                if is_question && node.is_crowded(Lane::of(&message), link, node.vector.table.next_hop(from))
                {
                    node.vector.counters.overflows += 1;
                } else if is_routine && hops_left >= MAX_HOPS as u8 - LEISURELY_HOPS {
                    node.vector.post_with_hello(link, message);
                } else {
                    node.vector.post(node.now, link, message);
                }
            }
            return;
        }
        match notice.body {
            Body::Report { hop, .. } => self.ingress.hear_report(node, from, hop),
            Body::TurnedBack { ticket, .. } => self.ingress.hear_turned_back(node, ticket),
            Body::Solicit { dest, hop } => self.ingress.hear_solicit(node, from, dest, hop),
            Body::Release(release) => self.ingress.hear_release(node, from, release),
            Body::Poll(poll) => answer_poll(node, from, &poll, (MAX_HOPS as u8).saturating_sub(hops_left)),
            Body::Receipt(receipt) => self.ingress.hear_receipt(node, from, &receipt),
            Body::Stranded { is_over } => self.ingress.stranded.hear(node.now, from, is_over),
            Body::PartStranded(part) => self.ingress.stranded.hear_part(node, from, part),
            Body::Evict { link, dest } => {
                self.ingress.hear_eviction(node, Tunnel { owner: from, link }, dest)
            }
            Body::Lengthened { link, age } => {
                self.ingress.hear_lengthened(node, Tunnel { owner: from, link }, age)
            }
            Body::CopyPoll => answer_copy_poll(node, from),
            Body::CopyCount(count) => self.ingress.hear_copy_count(node, from, count),
            Body::Offer(offer) => self.owner.hear_offer(node, from, offer),
            Body::Amend { link, dest, rate } => self.owner.complete_release(node, link, (from, dest), rate),
        }
    }
}
