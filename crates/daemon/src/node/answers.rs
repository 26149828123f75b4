//! Answers to the control socket's requests. They are only gathered here, and encoded on another thread.

use std::collections::BTreeSet;
use std::sync::mpsc::SyncSender;

use neap_core::{BUCKETS, LinkId, Metric, NodeId, Time};

use super::Node;
use crate::config::MBIT;
use crate::control::server::Answer;
use crate::control::{Counters, Drained, NextHop, Peer, Request, Route, Status};
use crate::text::Plain;

/// A metric as a time, which leaves out the penalty on a last resort.
pub fn millis(metric: Metric) -> Option<f64> {
    metric.is_finite().then(|| f64::from(metric.without_last_resorts().0.0) / 1e3)
}

pub fn bucket_list(mask: u64) -> Vec<u8> {
    (0..BUCKETS as u8).filter(|bucket| mask >> bucket & 1 == 1).collect()
}

impl Node {
    pub(super) fn answer(&mut self, now: Time, request: Request, reply: SyncSender<Answer>) {
        let answer = match request {
            Request::Status => Answer::Status(Box::new(self.status(now))),
            Request::Peers => {
                Answer::Peers(self.peers.iter().map(|(link, _)| self.peer(now, link)).collect())
            }
            Request::Routes => {
                let recorded = self.router.records().map(|(node, _)| node);
                let nodes: BTreeSet<_> = recorded.chain(self.routed.iter().copied()).collect();
                Answer::Routes(nodes.into_iter().map(|node| self.route(node)).collect())
            }
            Request::Why { destination } => return self.inquire(now, &destination, reply),
            Request::Drain { peer } => self.drain(now, peer.as_deref(), true),
            Request::Undrain { peer } => self.drain(now, peer.as_deref(), false),
            Request::Reload => unreachable!("reloads go to the kernel thread"),
        };
        let _ = reply.send(answer);
    }

    /// Asking again changes nothing, which lets a client watch the count of packets.
    fn drain(&mut self, now: Time, peer: Option<&str>, drained: bool) -> Answer {
        let done = if drained { "drained" } else { "undrained" };
        let Some(name) = peer else {
            if std::mem::replace(&mut self.drained, drained) != drained {
                tracing::info!("this node is {done}, at the operator's request");
                self.diary.drain(drained, None);
            }
            self.router.set_drained(now, drained);
            return Answer::Drained(Drained { packets: self.plane.totals.read().relayed });
        };
        let neighbour =
            |link| self.router.table().port(link).and_then(|port| self.router.record(port.neighbour));
        let mut links: Vec<_> =
            self.peers.iter().filter(|(_, peer)| peer.name == name).map(|it| it.0).collect();
        if links.is_empty() {
            let all = self.peers.iter().map(|it| it.0);
            links.extend(all.filter(|&link| neighbour(link).is_some_and(|record| record.name == name)));
        }
        if links.is_empty() {
            return Answer::refused(format_args!("there is no peer `{}`; see `neap peers`", Plain(name)));
        }
        let mut packets = 0;
        for link in links {
            let before = self.router.link_view(now, link).drained;
            self.router.set_link_drained(now, link, drained);
            if self.router.link_view(now, link).drained != before {
                tracing::info!("{}: {done}, at the operator's request", Plain(&self.peers.get(link).name));
                if let Some(neighbour) = self.router.link_view(now, link).neighbour {
                    self.diary.drain(drained, Some(neighbour));
                }
            }
            let peer = self.peer(now, link);
            packets += peer.sent_packets + peer.received_packets;
        }
        Answer::Drained(Drained { packets })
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
        data.overload_drops += self.plane.socket_drops();
        Status {
            name: self.config.name.clone(),
            id: self.config.id.0,
            version: env!("CARGO_PKG_VERSION").into(),
            uptime_s: (now - self.started).as_secs(),
            device: self.config.device.clone(),
            public_key: self.config.encryption.key.as_ref().map(|key| key.public.to_string()),
            prefixes: self.directory.prefixes(table.me()).to_vec(),
            transit: table.transit(),
            drained: self.drained,
            reload_error: self.kernel.reload_error.lock().clone(),
            peers: self.peers.iter().count(),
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
            pace_mbit: view.pace.map(|rate| rate / MBIT),
            pace_drops: meter.backlog.totals().dropped.packets,
            shunned_for_s: view.shunned_for.as_secs(),
            drained: view.drained,
            size_limit: peer.sizing.limit(),
            encryption: self.encryption(now, link),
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
                buckets: bucket_list(mask),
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
            last_resort: self.router.metric(node).without_last_resorts().1,
            next_hops: table
                .next_hops(node)
                .into_iter()
                .flat_map(|hops| hops.shares())
                .filter_map(next_hop)
                .collect(),
        }
    }
}
