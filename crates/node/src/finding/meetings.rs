//! Brings two relays together that both lack an endpoint, as they do behind NAT.
//!
//! Each asks a neighbour where it is seen. One tells the other that address and a time on their common virtual clock, and is
//! told the other's. At that time each calls the other, so that each NAT takes the other's call for an answer.
//!
//! The calls must cross. A Linux NAT that lets strangers' datagrams in keeps the port for one that comes too early, and
//! gives its own host's call another. It forgets that only after a silence, so a meeting that fails is not soon repeated.
//!
//! Uneven routes set the two clocks apart, and then the earlier call is lost. The later one passes a NAT that drops strangers'
//! datagrams, but serves only if it is the proposer's, who has a question to ask. So after a failure the proposer calls late.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::task::Poll;

use neap_api::control::errand::Errand;
use neap_config::Endpoint;
use neap_core::{ErrandId, NodeId, Span, Time};
use neap_packet::path::{LISTENING, Path, mapped};
use neap_tunnel::is_private;

use crate::context::Context;
use crate::peers::Peers;

/// A NAT forgets a datagram that had no answer after 30 s. This node's own address is asked for as often.
const FORGOTTEN_AFTER: Span = Span::secs(35);
/// A meeting is so long after its errand's round trip.
const NOTICE: Span = Span::millis(300);
/// No sound node proposes a later one, as the finder waits no longer for its answer.
const LATEST: Span = Span::secs(3);
/// So many neighbours are asked where this node is seen.
const MOST_ASKED: usize = 4;

#[derive(Default)]
pub struct Meetings {
    /// For each neighbour that was last asked, the socket of its tunnel and where it has seen that.
    seen: BTreeMap<NodeId, (u8, Option<SocketAddr>)>,
    next_look: Time,
    /// The errands that await their replies. One that proposes a meeting has its time.
    asked: Vec<(ErrandId, Option<Time>)>,
    planned: BTreeMap<NodeId, (Time, SocketAddr)>,
    /// The nodes that were called and have not been heard since, each with the time until which it is left alone.
    silent: BTreeMap<NodeId, Time>,
    /// The nodes that this one has last called on time, by its own proposal, and has not heard since.
    missed: BTreeSet<NodeId>,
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
        let Some(places) = cx.config.directory().map(|it| &it.places).filter(|_| now >= self.next_look)
        else {
            return;
        };
        let site = places.get(&cx.config.id).map(|it| &it.site).filter(|it| !it.is_empty());
        let is_outside = |node: &NodeId| {
            places.get(node).is_some_and(|it| it.door.endpoint.is_some() && Some(&it.site) != site)
        };
        let tunnels = peers.iter().filter_map(|(link, peer)| {
            Some((cx.router.table().port(link)?.neighbour, peer.dialer()?.locator.path()?))
        });
        let mut tunnels = Vec::from_iter(tunnels.filter(|(neighbour, _)| is_outside(neighbour)));
        if tunnels.is_empty() {
            return;
        }
        tunnels.sort_by_key(|(_, path)| (is_private(*path.remote.ip()), path.socket != LISTENING));
        tunnels.truncate(MOST_ASKED);
        let known =
            |neighbour, socket| self.seen.get(&neighbour).filter(|it| it.0 == socket).and_then(|it| it.1);
        let seen =
            tunnels.iter().rev().map(|&(node, Path { socket, .. })| (node, (socket, known(node, socket))));
        (self.seen, self.next_look) = (seen.collect(), now + FORGOTTEN_AFTER);
        for neighbour in Vec::from_iter(self.seen.keys().copied()) {
            self.ask(cx, now, neighbour, &Errand::SeenAt, None);
        }
    }

    /// The socket to call from, and where that is seen. A neighbour on a private line sees an address that others cannot
    /// call. A tunnel on a spare port shows only that port, and a NAT may have stopped passing `listen_port`.
    fn own(&self) -> Option<(u8, SocketAddr)> {
        let seen = self.seen.values().filter_map(|&(socket, address)| Some((socket, address?)));
        seen.min_by_key(|&(socket, address)| (is_private(*mapped(address).ip()), socket != LISTENING))
    }

    pub fn propose(&mut self, cx: &mut Context, now: Time, far: NodeId) {
        let metric = cx.router.metric(far);
        if let Some((_, address)) = self.own().filter(|_| metric.is_finite() && self.is_welcome(now, far)) {
            let time = now + Span(metric.without_last_resorts().0.0.into()) * 2 + NOTICE;
            let own_time = if self.missed.contains(&far) { time + NOTICE } else { time };
            self.ask(cx, now, far, &Errand::Meet { address, time: virtual_time(cx, time) }, Some(own_time));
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
        let (_, own) = self.own().filter(|_| wait < LATEST && self.is_welcome(now, far))?;
        self.planned.insert(far, (now + wait, address));
        Some(own)
    }

    /// Gives the nodes that are to be called now, each with the path for that.
    pub fn poll(&mut self, cx: &mut Context, now: Time) -> Vec<(NodeId, Path)> {
        self.asked.retain(|&(id, meeting)| {
            let Poll::Ready(reply) = cx.router.poll_errand(now, id) else { return true };
            match (reply.and_then(|it| serde_json::from_slice(&it).ok()), meeting) {
                (Some(address), Some(time)) => {
                    self.planned.insert(id.node, (time, address));
                    // Every other try is on time, as a NAT that lets strangers in needs that.
                    if !self.missed.remove(&id.node) {
                        self.missed.insert(id.node);
                    }
                }
                (Some(address), None) => _ = self.seen.entry(id.node).and_modify(|it| it.1 = Some(address)),
                (None, _) => {}
            }
            false
        });
        let socket = self.own().map_or(LISTENING, |(socket, _)| socket);
        let due = self.planned.extract_if(.., |_, it| now >= it.0);
        let due = Vec::from_iter(due.map(|(far, (_, address))| (far, Path::to(mapped(address), socket))));
        self.silent.retain(|_, until| now < *until);
        self.silent.extend(due.iter().map(|it| (it.0, now + FORGOTTEN_AFTER)));
        due
    }

    /// The node has proved its key from this address. Says whether it was last met at another.
    pub fn note_met(&mut self, far: NodeId, address: SocketAddr) -> bool {
        self.silent.remove(&far);
        self.missed.remove(&far);
        self.met.insert(far, address) != Some(address)
    }

    pub fn endpoint(&self, far: NodeId) -> Option<Endpoint> {
        self.met.get(&far).map(|it| Endpoint { host: it.ip().to_string(), port: it.port() })
    }

    pub fn deadline(&self) -> Time {
        self.planned.values().map(|it| it.0).min().unwrap_or(Time::NEVER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_gives_out_a_private_address_only_if_no_neighbour_sees_a_public_one() {
        let [private, public] = ["192.168.20.2:6328", "198.51.100.2:6328"].map(|it| it.parse().ok());
        let given = |answers: [Option<SocketAddr>; 2]| {
            let seen = (1..).map(NodeId).zip(answers.map(|it| (LISTENING, it))).collect();
            Some(Meetings { seen, ..Meetings::default() }.own()?.1)
        };
        assert_eq!(
            [[private, public], [public, private], [None, private]].map(given),
            [public, public, private]
        );
    }
}
