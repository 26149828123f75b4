//! Brings two relays together that both lack an endpoint, as they do behind NAT.
//!
//! Each asks a neighbour where it is seen. One tells the other that address and a time on their common virtual clock, and is
//! told the other's. At that time each calls the other, so that each NAT takes the other's call for an answer.
//!
//! The calls must cross. A Linux NAT that lets strangers' datagrams in keeps the port for one that comes too early, and
//! gives its own host's call another. It forgets that only after a silence, so a meeting that fails is not soon repeated.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::task::Poll;

use neap_api::control::errand::Errand;
use neap_config::Endpoint;
use neap_core::{ErrandId, NodeId, Span, Time};
use neap_packet::path::LISTENING;

use crate::context::Context;
use crate::peers::Peers;

/// A NAT forgets a datagram that had no answer after 30 s. This node's own address is asked for as often.
const FORGOTTEN_AFTER: Span = Span::secs(35);
/// A meeting is so long after its errand's round trip.
const NOTICE: Span = Span::millis(300);
/// No sound node proposes a later one, as the finder waits no longer for its answer.
const LATEST: Span = Span::secs(3);

#[derive(Default)]
pub struct Meetings {
    /// Where this node is seen, and when that is to be asked again.
    own: (Option<SocketAddr>, Time),
    /// The errands that await their replies. One that proposes a meeting has its time.
    asked: Vec<(ErrandId, Option<Time>)>,
    planned: BTreeMap<NodeId, (Time, SocketAddr)>,
    /// The nodes that were called and have not been heard since, each with the time until which it is left alone.
    silent: BTreeMap<NodeId, Time>,
    /// Where each node was last met.
    met: BTreeMap<NodeId, SocketAddr>,
}

fn virtual_time(cx: &Context, time: Time) -> u32 {
    (time.0 as u32).wrapping_add(cx.router.clock_shift())
}

/// Where this node has the neighbour, if another node could call it there too.
pub fn seen_at(cx: &Context, peers: &Peers, neighbour: NodeId) -> Option<SocketAddr> {
    let links = peers
        .iter()
        .filter(|&(link, _)| cx.router.table().port(link).is_some_and(|it| it.neighbour == neighbour));
    let remote = links.filter_map(|(_, peer)| peer.dialer()?.locator.path()).next()?.remote;
    Some(SocketAddr::new(remote.ip().to_canonical(), remote.port()))
}

impl Meetings {
    fn ask(&mut self, cx: &mut Context, now: Time, node: NodeId, errand: &Errand, meeting: Option<Time>) {
        let request = serde_json::to_vec(errand).expect("plain data serialises");
        self.asked.push((cx.router.start_errand(now, node, request, LATEST), meeting));
    }

    /// Asks where this node is seen, if that is due. A neighbour in its own site may be behind the same NAT.
    pub fn look_for_own_address(&mut self, cx: &mut Context, now: Time, peers: &Peers) {
        let Some(places) = cx.config.directory().map(|it| &it.places).filter(|_| now >= self.own.1) else {
            return;
        };
        let site = places.get(&cx.config.id).map(|it| &it.site).filter(|it| !it.is_empty());
        let is_outside = |node: &NodeId| {
            places.get(node).is_some_and(|it| it.door.endpoint.is_some() && Some(&it.site) != site)
        };
        let from_listen_port = peers.iter().filter(|(_, it)| {
            it.dialer().and_then(|it| it.locator.path()).is_some_and(|it| it.socket == LISTENING)
        });
        let neighbour = from_listen_port
            .filter_map(|(link, _)| Some(cx.router.table().port(link)?.neighbour))
            .find(is_outside);
        if let Some(neighbour) = neighbour {
            self.own.1 = now + FORGOTTEN_AFTER;
            self.ask(cx, now, neighbour, &Errand::SeenAt, None);
        }
    }

    pub fn propose(&mut self, cx: &mut Context, now: Time, far: NodeId) {
        let metric = cx.router.metric(far);
        if let Some(address) = self.own.0.filter(|_| metric.is_finite() && self.is_welcome(now, far)) {
            let time = now + Span(metric.without_last_resorts().0.0.into()) * 2 + NOTICE;
            self.ask(cx, now, far, &Errand::Meet { address, time: virtual_time(cx, time) }, Some(time));
        }
    }

    fn is_welcome(&self, now: Time, far: NodeId) -> bool {
        self.silent.get(&far).is_none_or(|&until| now >= until)
    }

    /// Takes another node's proposal. Gives this node's address if it agrees.
    pub fn agree(
        &mut self,
        cx: &Context,
        now: Time,
        far: NodeId,
        (address, time): (SocketAddr, u32),
    ) -> Option<SocketAddr> {
        let wait = Span(time.wrapping_sub(virtual_time(cx, now)).into());
        let own = self.own.0.filter(|_| wait < LATEST && self.is_welcome(now, far))?;
        self.planned.insert(far, (now + wait, address));
        Some(own)
    }

    /// Gives the nodes that are to be called now.
    pub fn poll(&mut self, cx: &mut Context, now: Time) -> Vec<(NodeId, SocketAddr)> {
        self.asked.retain(|&(id, meeting)| {
            let Poll::Ready(reply) = cx.router.poll_errand(now, id) else { return true };
            match (reply.and_then(|it| serde_json::from_slice(&it).ok()), meeting) {
                (Some(address), Some(time)) => _ = self.planned.insert(id.node, (time, address)),
                (Some(address), None) => self.own.0 = Some(address),
                (None, _) => {}
            }
            false
        });
        let due =
            Vec::from_iter(self.planned.extract_if(.., |_, it| now >= it.0).map(|(far, it)| (far, it.1)));
        self.silent.retain(|_, until| now < *until);
        self.silent.extend(due.iter().map(|it| (it.0, now + FORGOTTEN_AFTER)));
        due
    }

    /// The node has proved its key from this address. Says whether it was last met at another.
    pub fn note_met(&mut self, far: NodeId, address: SocketAddr) -> bool {
        self.silent.remove(&far);
        self.met.insert(far, address) != Some(address)
    }

    pub fn endpoint(&self, far: NodeId) -> Option<Endpoint> {
        self.met.get(&far).map(|it| Endpoint { host: it.ip().to_string(), port: it.port() })
    }

    pub fn deadline(&self) -> Time {
        self.planned.values().map(|it| it.0).min().unwrap_or(Time::NEVER)
    }
}
