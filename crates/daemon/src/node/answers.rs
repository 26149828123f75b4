//! Answers to the control socket's requests. They are only gathered here, and encoded on another thread.

use std::collections::BTreeSet;

use neap_core::{BUCKETS, LinkId, Metric, NodeId, Time};

use super::Node;
use crate::config::MBIT;
use crate::control::server::Answer;
use crate::control::{Counters, NextHop, Peer, Request, Route, Status};

fn millis(metric: Metric) -> Option<f64> {
    metric.is_finite().then(|| f64::from(metric.0) / 1e3)
}

impl Node {
    pub(super) fn answer(&self, now: Time, request: &Request) -> Answer {
        match request {
            Request::Status => Answer::Status(Box::new(self.status(now))),
            Request::Peers => {
                Answer::Peers(self.peers.iter().map(|(link, _)| self.peer(now, link)).collect())
            }
            Request::Routes => {
                let recorded = self.router.records().map(|(node, _)| node);
                let nodes: BTreeSet<_> = recorded.chain(self.routed.iter().copied()).collect();
                Answer::Routes(nodes.into_iter().map(|node| self.route(node)).collect())
            }
        }
    }

    fn status(&self, now: Time) -> Status {
        let table = self.router.table();
        let reachable = {
            let installed = self.kernel.installed.lock();
            let own = self.directory.prefixes(table.me());
            let ready = |prefix| installed.contains(prefix) || own.binary_search(prefix).is_ok();
            let recorded = self.routed.iter().filter(|&&node| self.router.record(node).is_some());
            recorded.filter(|&&node| self.directory.prefixes(node).iter().all(ready)).count()
        };
        let mut data = self.plane.totals.read();
        data.overload_drops += u64::from(self.plane.socket.backlog().drops);
        Status {
            name: self.config.name.clone(),
            id: self.config.id.0,
            version: env!("CARGO_PKG_VERSION").into(),
            uptime_s: (now - self.started).as_secs(),
            device: self.config.device.clone(),
            prefixes: self.directory.prefixes(table.me()).to_vec(),
            transit: table.transit(),
            peers: self.peers.iter().len(),
            peers_up: self.peers.iter().filter(|&(link, _)| table.port(link).is_some()).count(),
            reachable,
            known: self.router.records().count(),
            counters: Counters { data, protocol: self.router.counters().clone() },
        }
    }

    fn peer(&self, now: Time, link: LinkId) -> Peer {
        let (peer, view) = (self.peers.get(link), self.router.link_view(now, link));
        let meter = &self.peers.meters[link.index()];
        let (sent, received) = (meter.sent.get(), meter.received.get());
        Peer {
            interface: peer.name.clone(),
            state: peer.state(view.neighbour.is_some()),
            neighbour_id: view.neighbour.map(|node| node.0),
            neighbour_name: view.neighbour.and_then(|node| Some(self.router.record(node)?.name.clone())),
            up_for_s: view.up_for.map(|age| age.as_secs()),
            distance_ms: view.neighbour.and(millis(view.distance)),
            price_ms: view.neighbour.and(millis(view.price)),
            queue_ms: view.queue.as_secs() * 1e3,
            loss: view.loss,
            load_mbit: view.load / MBIT,
            capacity_mbit: view.capacity.map(|rate| rate / MBIT),
            shunned_for_s: view.shunned_for.as_secs(),
            sent_packets: sent.packets,
            sent_bytes: sent.bytes,
            received_packets: received.packets,
            received_bytes: received.bytes,
        }
    }

    fn route(&self, node: NodeId) -> Route {
        let (table, record) = (self.router.table(), self.router.record(node));
        let next_hop = |(link, mask): (LinkId, u64)| {
            Some(NextHop {
                interface: self.peers.get(link).name.clone(),
                neighbour_id: table.port(link)?.neighbour.0,
                buckets: (0..BUCKETS as u8).filter(|bucket| mask >> bucket & 1 == 1).collect(),
            })
        };
        let accepted = self.directory.prefixes(node);
        let announced = record.into_iter().flat_map(|record| &record.prefixes).map(|prefix| prefix.trunc());
        Route {
            id: node.0,
            name: record.map(|record| record.name.clone()).unwrap_or_default(),
            prefixes: accepted.to_vec(),
            refused: announced.filter(|prefix| accepted.binary_search(prefix).is_err()).collect(),
            metric_ms: millis(self.router.metric(node)),
            next_hops: table
                .next_hops(node)
                .into_iter()
                .flat_map(|hops| hops.shares())
                .filter_map(next_hop)
                .collect(),
        }
    }
}
