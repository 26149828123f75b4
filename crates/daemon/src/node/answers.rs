//! Answers to the control socket's requests. They are only gathered here, and encoded on another thread.

use std::collections::BTreeSet;
use std::sync::mpsc::SyncSender;

use neap_api::control::{Answer, Counters, FlowCounters, NextHop, Peer, Request, Route, Status};
use neap_api::units::{MBIT, millis};
use neap_core::{LinkId, NodeId, PathId, Time};
use neap_sys as sys;

use super::Node;
use super::drain::Wish;
use super::paths::FlowsByPath;

impl Node {
    /// Answers the questions that only read, ahead of all work on routes.
    pub(super) fn answer_at_once(&self) {
        for (question, reply) in self.inbox.take_questions() {
            let _ = reply.send(self.read(sys::now(), &question));
        }
    }

    pub(super) fn answer(&mut self, now: Time, request: Request, reply: SyncSender<Answer>) {
        let answer = match request {
            Request::Map { local: false, flows } => return self.ask_for_census(now, flows, reply),
            Request::Why { destination, local: false, sender } => {
                return self.start_why(now, &destination, &sender, reply);
            }
            Request::Errand { node, errand } => return self.start_errand(now, node, errand, reply),
            Request::Drain { peer } => self.drain(now, peer.as_deref(), Wish::Drain),
            Request::Undrain { peer, ticket } => self.drain(
                now,
                peer.as_deref(),
                ticket.map_or(Wish::Undrain, |ticket| Wish::TakeBack { ticket }),
            ),
            Request::Forget { node } => self.forget(now, node.trim()),
            Request::Reload => {
                self.prefixes_published = Time(0);
                self.publish(now);
                Answer::Reloaded(neap_api::control::Reloaded { changes: Vec::new() })
            }
            question => self.read(now, &question),
        };
        let _ = reply.send(answer);
    }

    fn read(&self, now: Time, question: &Request) -> Answer {
        match question {
            Request::Status => Answer::Status(Box::new(self.status(now))),
            Request::Peers => Answer::Peers(self.all_peers(now)),
            Request::Routes => {
                let recorded = self.router.records().map(|(node, _)| node);
                let nodes: BTreeSet<_> = recorded
                    .chain(self.routed.iter().copied())
                    .filter(|it| !self.forgotten.contains(it))
                    .collect();
                let flows = self.flows_by_path(now);
                Answer::Routes(nodes.into_iter().map(|node| self.route(now, &flows, node)).collect())
            }
            Request::Map { .. } => self.local_map(now),
            Request::Why { destination, sender, .. } => self.explain_locally(now, destination, sender),
            Request::Flows(query) => self.list_flows(now, query).unwrap_or_else(Answer::refused),
            Request::Connections => Answer::Connections(self.connections(now)),
            Request::History(_)
            | Request::Errand { .. }
            | Request::Reload
            | Request::Forget { .. }
            | Request::Drain { .. }
            | Request::Undrain { .. } => {
                unreachable!("no question")
            }
        }
    }

    fn status(&self, now: Time) -> Status {
        let table = self.router.table();
        let reachable = {
            let installed = self.kernel.installed.lock();
            let serves = |node, prefix: &_| self.directory.may_serve(node, *prefix);
            let ready = |node, prefix| {
                installed.contains(prefix) || serves(table.me(), prefix) || !serves(node, prefix)
            };
            let recorded = self.routed.iter().filter(|&&node| self.router.record(node).is_some());
            recorded.filter(|&&node| self.directory.prefixes(node).iter().all(|it| ready(node, it))).count()
        };
        let control = self.plane.control_sent.get();
        let mut data = self.plane.totals.read();
        data.overload_drops += self.plane.socket_drops();
        data.device_drops = self.plane.device_drops(&self.config.device);
        let flows = self.plane.traffic.flows(now);
        let detours = self.routed.iter().filter_map(|&node| table.detours(node));
        let faults = self.kernel.faults.lock().clone();
        Status {
            name: self.config.name.clone(),
            id: self.config.id.0,
            version: env!("CARGO_PKG_VERSION").into(),
            uptime_s: (now - self.started).as_secs(),
            device: self.config.device.clone(),
            public_key: self.config.encryption.key.as_ref().map(|key| key.public.to_string()),
            prefixes: self.directory.prefixes(table.me()).to_vec(),
            suspended: faults.suspended,
            unused_table: faults.unused_table,
            unsealed: faults.unsealed,
            conflicts: self.conflicts(),
            transit: table.transit(),
            never_transit: !self.config.transit,
            drained: self.is_drained(),
            host_delay_ms: self.router.host_delay().as_secs() * 1e3,
            reload_error: self.kernel.reload_error.lock().clone(),
            peers: self.peers.iter().count(),
            peers_up: self.peers.iter().filter(|&(link, _)| table.port(link).is_some()).count(),
            reachable,
            known: self.router.records().filter(|it| !self.forgotten.contains(&it.0)).count(),
            flows: flows.len(),
            detoured_flows: flows.iter().filter(|flow| flow.path != PathId::VECTOR).count(),
            detours: detours.map(|it| it.paths.len()).sum(),
            counters: Counters {
                data,
                flows: self.flow_counters(),
                prefix_conflicts: self.conflicts.total,
                seal_drops: faults.seal_drops,
                protocol: neap_core::Counters {
                    control_packets_sent: control.packets,
                    control_bytes_sent: control.bytes,
                    ..self.router.counters().clone()
                },
            },
        }
    }

    fn flow_counters(&self) -> FlowCounters {
        let totals = self.plane.traffic.totals();
        FlowCounters {
            detoured: totals.detoured,
            detour_fallbacks: totals.fallbacks,
            flow_overflows: totals.flow_overflows,
            sender_overflows: totals.sender_overflows,
        }
    }

    fn all_peers(&self, now: Time) -> Vec<Peer> {
        let (table, mut uses) = (self.router.table(), vec![(0, 0); self.peers.meters.len()]);
        for &node in &self.routed {
            table.next_hop(node).into_iter().for_each(|link| uses[link.index()].0 += 1);
            let detours = table.detours(node).into_iter().flat_map(|it| &it.paths);
            detours.filter_map(|path| path.1.first()).for_each(|link| uses[link.index()].1 += 1);
        }
        self.peers.iter().map(|(link, _)| self.peer(now, link, uses[link.index()])).collect()
    }

    fn peer(&self, now: Time, link: LinkId, (routes, detours): (usize, usize)) -> Peer {
        let (peer, view) = (self.peers.get(link), self.router.link_view(now, link));
        let meter = &self.peers.meters[link.index()];
        let (sent, received) = (meter.sent.get(), meter.received.get());
        let capacity = view.capacity.into_iter().chain(view.host_capacity).reduce(f64::min);
        let uplink = self.router.usage(now, link).and_then(|it| self.router.uplink_usage(now, it.uplink?));
        let uplink_used = uplink.filter(|it| it.measured).map(|it| it.offered / it.capacity);
        Peer {
            interface: peer.name.clone(),
            state: peer.state(view.neighbour.is_some()),
            neighbour_id: view.neighbour.map(|node| node.0),
            neighbour_name: view.neighbour.and_then(|node| Some(self.router.record(node)?.name.clone())),
            last_neighbour_name: self.last_neighbour_name(link),
            up_for_s: view.up_for.map(|age| age.as_secs()),
            routes,
            detours,
            distance_ms: view.neighbour.and(millis(view.distance)),
            out_ms: view.directions.and_then(|it| millis(it.out)),
            back_ms: view.directions.and_then(|it| millis(it.back)),
            price_ms: view.neighbour.and(millis(view.price)),
            queue_ms: view.queue.as_secs() * 1e3,
            condition: view.condition,
            loss: view.loss,
            relay_delay_ms: view.neighbour_delay.as_secs() * 1e3,
            load_mbit: view.load / MBIT,
            capacity_mbit: capacity.map(|rate| rate / MBIT),
            used: capacity.map(|rate| view.load / rate).into_iter().chain(uplink_used).reduce(f64::max),
            downs: peer.downs,
            pace_mbit: view.pace.map(|rate| rate / MBIT),
            pace_drops: meter.backlog.totals().dropped.packets,
            shunned_for_s: view.shunned_for.as_secs(),
            drained: view.drained,
            drained_here: peer.drained,
            size_limit: peer.size_limit(),
            encryption: self.encryption(now, link),
            sent_packets: sent.packets,
            sent_bytes: sent.bytes,
            received_packets: received.packets,
            received_bytes: received.bytes,
        }
    }

    fn route(&self, now: Time, flows: &FlowsByPath, node: NodeId) -> Route {
        let (table, record) = (self.router.table(), self.router.record(node));
        let next_hop = |link| {
            Some(NextHop {
                interface: self.peers.get(link).name.clone(),
                neighbour_id: table.port(link)?.neighbour.0,
                traffic: self.own_traffic(flows, node, PathId::VECTOR),
            })
        };
        let accepted = self.directory.prefixes(node).iter().copied();
        let accepted: Vec<_> = accepted.filter(|&prefix| self.directory.may_serve(node, prefix)).collect();
        let announced = record.into_iter().flat_map(|record| &record.prefixes).map(|prefix| prefix.trunc());
        Route {
            id: node.0,
            name: record.map(|record| record.name.clone()).unwrap_or_default(),
            prefixes: accepted.to_vec(),
            refused: announced.filter(|prefix| accepted.binary_search(prefix).is_err()).collect(),
            suspended: self.directory.suspended(node).to_vec(),
            metric_ms: millis(self.router.metric(node)),
            last_resort: self.router.metric(node).without_last_resorts().1,
            next_hops: table.next_hop(node).and_then(next_hop).into_iter().collect(),
            detours: self.detour_views(now, node).iter().map(|it| self.detour(flows, node, it)).collect(),
        }
    }
}
