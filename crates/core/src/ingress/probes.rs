//! The probes that this node has sent, and what recent ones said of each tunnel.

use std::collections::BTreeMap;

use crate::link::LAST_RESORT;
use crate::map::{Step, Tunnel};
use crate::node::Node;
use crate::wire::{Hop, Message, Probe, Purpose};
use crate::{LinkId, NodeId, PathId, Span, Time};

/// After this a tunnel is taken to have room again, until a probe finds otherwise.
const REPORT_KEEPS: Span = Span::secs(5);
/// A failed tunnel soon leaves the map, which also tells when it is back.
const FAILURE_KEEPS: Span = Span::millis(1500);
/// Traffic that is being lost looks for room by no report that is older than this.
const LATEST: Span = Span::secs(1);
const AWAITED_FOR: Span = Span::secs(8);
const MOST_REPORTS: usize = 1 << 16;

/// The steps of a path that starts at `ingress`.
pub(super) fn steps(ingress: NodeId, hops: &[Hop]) -> Vec<Step> {
    let owners = std::iter::once(ingress).chain(hops.iter().map(|hop| hop.to));
    owners
        .zip(hops)
        .map(|(owner, hop)| Step { tunnel: (owner, hop.link), to: hop.to, cost: hop.cost })
        .collect()
}

pub(super) fn links(path: &[Step]) -> Vec<LinkId> {
    path.iter().map(|step| step.tunnel.1).collect()
}

/// Whether the two cross the same tunnels.
pub(super) fn is_same(a: &[Step], b: &[Step]) -> bool {
    a.iter().map(|step| (step.tunnel, step.to)).eq(b.iter().map(|step| (step.tunnel, step.to)))
}

/// The latest word on each tunnel that has been heard of lately.
#[derive(Clone, Default)]
pub(super) struct Reports {
    latest: BTreeMap<Tunnel, (Hop, Time)>,
}

impl Reports {
    pub fn get(&self, tunnel: Tunnel) -> Option<&Hop> {
        self.latest.get(&tunnel).map(|report| &report.0)
    }

    /// Takes a report that was made no earlier than `since`, unless a later one has overtaken it.
    pub fn learn(&mut self, since: Time, owner: NodeId, hop: Hop) {
        let tunnel = (owner, hop.link);
        let has_room = self.latest.len() < MOST_REPORTS;
        if self.latest.get(&tunnel).map_or(has_room, |known| known.1 <= since) {
            self.latest.insert(tunnel, (hop, since));
        }
    }

    /// Forgets all but the latest reports. Older ones may count our own grants and flows, which have gone since.
    pub fn forget(&mut self, now: Time) {
        self.latest.retain(|_, (_, since)| now - *since < LATEST);
    }

    fn expire(&mut self, now: Time) {
        let keeps = |hop: &Hop| if hop.cost < LAST_RESORT { REPORT_KEEPS } else { FAILURE_KEEPS };
        self.latest.retain(|_, (hop, since)| now - *since < keeps(hop));
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Sent {
    pub dest: NodeId,
    pub at: Time,
    /// The path that it is a probe of, if that is in use.
    pub path: Option<PathId>,
}

#[derive(Clone, Default)]
pub(super) struct Probes {
    pub reports: Reports,
    out: BTreeMap<u16, Sent>,
    ticket: u16,
}

impl Probes {
    /// Sends a probe along `links`, and on by the vector. Gives its ticket.
    pub fn send(
        &mut self,
        node: &mut Node<'_>,
        to: (NodeId, Option<PathId>),
        links: Vec<LinkId>,
        purpose: Purpose,
    ) -> u16 {
        self.ticket = self.ticket.wrapping_add(1);
        self.send_as(self.ticket, node, to, links, purpose);
        self.ticket
    }

    /// The same with a ticket that has been used. A claim then takes the place of the earlier one.
    pub fn send_as(
        &mut self,
        ticket: u16,
        node: &mut Node<'_>,
        (dest, path): (NodeId, Option<PathId>),
        mut links: Vec<LinkId>,
        purpose: Purpose,
    ) {
        self.out.insert(ticket, Sent { dest, at: node.now, path });
        node.routes.counters.claims_sent += u64::from(matches!(purpose, Purpose::Reserve(_)));
        links.reverse();
        let (ingress, back, hops) = (node.me(), Vec::new(), Vec::new());
        let probe = Probe { ingress, dest, ticket, purpose, homeward: false, ahead: links, back, hops };
        node.scratch.inbox.push_back((None, Message::Probe(probe.into())));
    }

    /// Learns from a probe that has come home, if it is one of ours.
    pub fn answered(&mut self, probe: &Probe) -> Option<Sent> {
        let sent = self.out.remove(&probe.ticket).filter(|sent| sent.dest == probe.dest)?;
        for (step, &hop) in steps(probe.ingress, &probe.hops).iter().zip(&probe.hops) {
            self.reports.learn(sent.at, step.tunnel.0, hop);
        }
        Some(sent)
    }

    pub fn expire(&mut self, now: Time) {
        self.out.retain(|_, sent| now - sent.at < AWAITED_FOR);
        self.reports.expire(now);
    }
}
