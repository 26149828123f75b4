//! The probes that this node has sent, and what recent probes and notices have said of each tunnel.

use std::collections::BTreeMap;
use std::num::NonZeroU16;

use super::pool::Pools;
use super::view::View;
use crate::link::LAST_RESORT;
use crate::map::{Step, Tunnel};
use crate::wire::{Claim, Hop, Probe, Purpose};
use crate::{Flow, LinkId, NodeId, PathId, Span, Time};

/// How long a report on a tunnel is believed. After that the tunnel is taken to have room again, until a
/// probe finds otherwise.
const REPORT_KEEPS: Span = Span::secs(5);
/// How long a report of a failed tunnel is believed. It can be short, because the tunnel soon leaves the map,
/// and the map also shows when it is back.
const FAILURE_KEEPS: Span = Span::millis(1500);
/// Older reports than this are dropped when a route that is losing traffic starts to look for room.
const REPORT_KEEPS_IN_OVERFLOW: Span = Span::secs(1);
/// How long a probe's answer is waited for. By then a detour that it was to confirm has been dropped.
const AWAITED_FOR: Span = Span::secs(8);
/// Bounds the memory that other nodes can fill with reports.
const MOST_REPORTS: usize = 1 << 16;

/// Turns the hops that a probe from `ingress` has collected into the steps of a path.
pub(super) fn steps(ingress: NodeId, hops: &[Hop]) -> Vec<Step> {
    let owners = std::iter::once(ingress).chain(hops.iter().map(|hop| hop.to));
    owners
        .zip(hops)
        .map(|(owner, hop)| Step { tunnel: Tunnel { owner, link: hop.link }, to: hop.to, cost: hop.cost })
        .collect()
}

/// Whether the two paths cross the same tunnels, whatever their costs.
pub(super) fn is_same(a: &[Step], b: &[Step]) -> bool {
    a.iter().map(|step| (step.tunnel, step.to)).eq(b.iter().map(|step| (step.tunnel, step.to)))
}

/// The mean size of these flows' packets, taking each flow's to be as large as its largest.
fn packet_size(flows: &[Flow]) -> Option<NonZeroU16> {
    let packets: f64 = flows.iter().map(Flow::packet_rate).sum();
    NonZeroU16::new((flows.iter().map(|flow| flow.rate).sum::<f64>() / packets).round() as u16)
}

/// The latest report on each tunnel that has been heard of lately.
#[derive(Clone, Default)]
pub(super) struct Reports {
    /// Each report comes with the earliest time at which it can have been made.
    latest: BTreeMap<Tunnel, (Hop, Time)>,
}

impl Reports {
    pub fn get(&self, tunnel: Tunnel) -> Option<&Hop> {
        self.latest.get(&tunnel).map(|(hop, _)| hop)
    }

    /// Stores a report that was made no earlier than `since`, unless a later one is already known.
    pub fn learn(&mut self, since: Time, owner: NodeId, hop: Hop) {
        let tunnel = Tunnel { owner, link: hop.link };
        let has_space = self.latest.len() < MOST_REPORTS;
        if self.latest.get(&tunnel).map_or(has_space, |&(_, known_since)| known_since <= since) {
            self.latest.insert(tunnel, (hop, since));
        }
    }

    /// Drops all but the most recent reports. Older ones may count grants and flows of ours that have since gone.
    pub fn forget(&mut self, now: Time) {
        self.latest.retain(|_, (_, since)| now - *since < REPORT_KEEPS_IN_OVERFLOW);
    }

    fn expire(&mut self, now: Time) {
        let keeps = |hop: &Hop| if hop.cost < LAST_RESORT { REPORT_KEEPS } else { FAILURE_KEEPS };
        self.latest.retain(|_, (hop, since)| now - *since < keeps(hop));
    }
}

/// A probe that has yet to come back.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sent {
    pub dest: NodeId,
    pub at: Time,
    /// The route's path that is being probed, or `None` if the probe explores a path that is not in use.
    pub path: Option<PathId>,
}

#[derive(Clone, Default)]
pub(super) struct Probes {
    pub reports: Reports,
    out: BTreeMap<u16, Sent>,
    ticket: u16,
    pub pools: Pools,
}

impl Probes {
    /// Sends a probe along `links`, and from their end along the vector. Returns its ticket.
    pub fn send(
        &mut self,
        node: &mut View<'_>,
        to: (NodeId, Option<PathId>),
        links: Vec<LinkId>,
        purpose: Purpose,
    ) -> u16 {
        self.ticket = self.ticket.wrapping_add(1);
        self.send_as(self.ticket, node, to, links, purpose);
        self.ticket
    }

    /// The same for a claim that may be [pooled](super::pool) with others of this instant.
    pub fn claim(&mut self, node: &mut View<'_>, dest: NodeId, links: Vec<LinkId>, claim: Claim) -> u16 {
        self.ticket = self.ticket.wrapping_add(1);
        let probe = self.begin(self.ticket, node, (dest, None), links, Purpose::Reserve(claim));
        self.pools.gather(probe).into_iter().for_each(|probe| node.mailbox.add_probe(probe));
        self.ticket
    }

    /// Sends a probe under a given ticket. A claim with the ticket of an earlier claim replaces that claim.
    pub fn send_as(
        &mut self,
        ticket: u16,
        node: &mut View<'_>,
        to: (NodeId, Option<PathId>),
        links: Vec<LinkId>,
        purpose: Purpose,
    ) {
        let probe = self.begin(ticket, node, to, links, purpose);
        node.mailbox.add_probe(probe);
    }

    fn begin(
        &mut self,
        ticket: u16,
        node: &mut View<'_>,
        (dest, path): (NodeId, Option<PathId>),
        mut links: Vec<LinkId>,
        purpose: Purpose,
    ) -> Probe {
        self.out.insert(ticket, Sent { dest, at: node.now, path });
        node.vector.counters.claims_sent += u64::from(matches!(purpose, Purpose::Reserve(_)));
        links.reverse();
        let (ingress, back, hops) = (node.me(), Vec::new(), Vec::new());
        let wants_room = matches!(purpose, Purpose::Query(_) | Purpose::Reserve(_));
        let packet_size = wants_room.then(|| packet_size(&node.flows(dest))).flatten();
        let has_high = match purpose {
            Purpose::Reserve(_) => false,
            Purpose::Trace => true,
            _ => node.meter.has_high_class(),
        };
        Probe {
            ingress,
            dest,
            ticket,
            purpose,
            packet_size,
            has_high,
            homeward: false,
            ahead: links,
            back,
            hops,
            branches: Vec::new(),
        }
    }

    /// Stores the reports in a probe that has come home. Returns `None` if no such probe is awaited.
    pub fn answered(&mut self, probe: &Probe) -> Option<Sent> {
        let sent = self.out.remove(&probe.ticket).filter(|sent| sent.dest == probe.dest)?;
        for (step, &hop) in steps(probe.ingress, &probe.hops).iter().zip(&probe.hops) {
            self.reports.learn(sent.at, step.tunnel.owner, hop);
        }
        Some(sent)
    }

    /// Stops waiting for a probe that will not come home. Returns `None` if no such probe is awaited.
    pub fn give_up(&mut self, ticket: u16) -> Option<Sent> {
        self.out.remove(&ticket)
    }

    pub fn expire(&mut self, now: Time) {
        self.out.retain(|_, sent| now - sent.at < AWAITED_FOR);
        self.pools.retain(|ticket| self.out.contains_key(&ticket));
        self.reports.expire(now);
    }
}
