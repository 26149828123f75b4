//! The answers that need no other node.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;
use neap_api::control::policy::Packed;
use neap_api::control::{
    Answer, Class, Connections, Counters, FlowCounters, NextHop, Peer, Request, Route, Status,
};
use neap_api::units::{MBIT, millis};
use neap_core::{LinkId, NodeId, PathId, Time};
use neap_packet::ClassTotal;
use neap_packet::is_default;

use super::paths::FlowsByPath;
use super::repair::repair;
use super::view::View;
use crate::drain::networks_behind;

impl View<'_> {
    pub fn read(&self, now: Time, question: &Request) -> Answer {
        match question {
            Request::Status => Answer::Status(Box::new(self.status(now))),
            Request::Peers => Answer::Peers(self.all_peers(now)),
            Request::Routes => {
                let recorded = self.cx.router.records().map(|(node, _)| node);
                let nodes: BTreeSet<_> = recorded
                    .chain(self.cx.routed.iter().copied())
                    .filter(|it| !self.prefixes.forgotten().contains(it))
                    .collect();
                let flows = self.flows_by_path(now);
                Answer::Routes(nodes.into_iter().map(|node| self.route(now, &flows, node)).collect())
            }
            Request::Map { .. } => self.local_map(now),
            Request::Why { destination, sender, .. } => self.explain_locally(now, destination, sender),
            Request::Flows(query) => self.list_flows(now, query).unwrap_or_else(Answer::refused),
            Request::Connections => Answer::Connections(self.connections(now)),
            Request::Policy => {
                Answer::Policy(self.cx.config.policy.as_ref().map(|it| Packed(it.packed.clone())))
            }
            Request::Seats => {
                Answer::Seats(self.cx.roll.iter().flat_map(|it| it.members()).map(|it| it.text()).collect())
            }
            Request::Site { destination } => {
                self.site(destination.trim()).map_or_else(Answer::refused, Answer::Site)
            }
            Request::Whereabouts { destination } => {
                self.whereabouts(now, destination.trim()).map_or_else(Answer::refused, Answer::Whereabouts)
            }
            Request::History(_)
            | Request::Sla(_)
            | Request::SlaSeries
            | Request::Apply { .. }
            | Request::Errand { .. }
            | Request::Reload
            | Request::Leave
            | Request::Forget { .. }
            | Request::Drain { .. }
            | Request::Undrain { .. } => {
                Answer::refused("this request is not a question that the node can answer by itself")
            }
        }
    }

    fn status(&self, now: Time) -> Status {
        let table = self.cx.router.table();
        let reachable = {
            let installed = &self.host.installed;
            let serves = |node, prefix: &_| self.prefixes.directory().may_serve(node, *prefix);
            let ready = |node, prefix| {
                installed.contains(prefix) || serves(table.me(), prefix) || !serves(node, prefix)
            };
            let recorded = self.cx.routed.iter().filter(|&&node| self.cx.router.record(node).is_some());
            recorded
                .filter(|&&node| !self.prefixes.awaits_refresh(node))
                .filter(|&&node| self.prefixes.directory().prefixes(node).iter().all(|it| ready(node, it)))
                .count()
        };
        let control = self.cx.plane.control_sent.get();
        let mut data = self.cx.plane.totals.read();
        data.overload_drops += self.cx.plane.socket_drops();
        data.device_drops = self.cx.plane.device_drops(&self.cx.config.device);
        let flows = self.cx.plane.traffic.flows(now);
        let detours = self.cx.routed.iter().filter_map(|&node| table.detours(node));
        let faults = self.host.faults.clone();
        let (conflicts, prefix_conflicts) = self.prefixes.conflicts(self.cx);
        let repairs = self.cx.plane.traffic.sessions.by_class();
        let class = |ClassTotal { id, name, sent }| Class {
            name,
            priority: id.priority(),
            packets: sent.packets,
            bytes: sent.bytes,
            repair: id.is_protected().then(|| repairs.get(&id).copied().map(repair).unwrap_or_default()),
        };
        Status {
            addresses: self.cx.config.addresses.iter().map(|it| it.addr()).collect(),
            name: self.cx.config.name.clone(),
            id: self.cx.config.id.0,
            version: env!("CARGO_PKG_VERSION").into(),
            config_version: Some(format!("{:08x}", self.cx.config.version)),
            policy: self.policies.status(now, self.peers),
            sealing: self.sealing.status(self.cx, now),
            uptime_s: (now - self.cx.started).as_secs(),
            device: self.cx.config.device.clone(),
            public_key: self.cx.config.encryption.key.as_ref().map(|key| key.public.to_string()),
            prefixes: self.prefixes.directory().prefixes(table.me()).to_vec(),
            suspended: faults.suspended,
            unused_table: faults.unused_table,
            unsealed: faults.unsealed,
            kernel_relay: self.cx.plane.kernel_relay.lock().clone(),
            found: self.finding.status(&self.cx.config),
            xdp: self.cx.plane.xdp.lock().clone(),
            member: self.pools.member_status(),
            pools: self.pools.status(self.cx, now),
            conflicts,
            transit: table.transit(),
            never_transit: !self.cx.config.transit,
            drained: self.is_drained,
            wait_p99_ms: self.cx.plane.waits.tail.p99(now).as_secs() * 1e3,
            host_delay_ms: self.cx.router.host_delay().as_secs() * 1e3,
            // A file that was refused never reaches the node.
            reload_error: None,
            peers: self.peers.iter().count(),
            peers_up: self.peers.iter().filter(|&(link, _)| table.port(link).is_some()).count(),
            reachable,
            known: self.known_nodes(),
            flows: flows.len(),
            lost_destinations: self.sla.far_ends.unreachable(now).count(),
            undelivered: self.sla.wayless.undelivered().map(|it| it.1).collect(),
            detoured_flows: flows.iter().filter(|flow| flow.path != PathId::VECTOR).count(),
            detours: detours.map(|it| it.paths.len()).sum(),
            classes: self.cx.plane.traffic.classes.totals().into_iter().map(class).collect(),
            tenants: self.tenants(),
            tags: self.cx.config.tags_in_force().into(),
            rules: self.rule_counts(),
            dropped_by_rules: self.dropped_by_rules(now, None),
            counters: Counters {
                data,
                flows: self.flow_counters(),
                sealing: self.sealing.counters(),
                prefix_conflicts,
                seal_drops: faults.seal_drops,
                protocol: neap_core::Counters {
                    control_packets_sent: control.packets,
                    control_bytes_sent: control.bytes,
                    ..self.cx.router.counters().clone()
                },
            },
        }
    }

    /// Those that were dead already at the start are known only from the state.
    fn known_nodes(&self) -> usize {
        let unheard = self.prefixes.known_nodes().keys().copied();
        let unheard =
            unheard.filter(|&it| self.cx.router.record(it).is_none() && !self.prefixes.is_revoked(it));
        let all = self.cx.router.records().map(|it| it.0).chain(unheard);
        all.filter(|it| *it != self.cx.config.id && !self.prefixes.forgotten().contains(it)).count()
    }

    /// Leaves the host's sockets for the caller to count.
    fn connections(&self, now: Time) -> Connections {
        let choices = self.prefixes.directory().table().anycast_choices();
        let own = choices.filter(|&(_, node)| node == self.cx.config.id).map(|(address, _)| address);
        let own = BTreeSet::from_iter(own);
        // The clients' filters decide what is anycast, and this node's own may refuse the other claims.
        let announced = self.prefixes.directory().prefixes(self.cx.config.id);
        let others = self.cx.router.records().filter(|&(node, _)| node != self.cx.config.id);
        let claims = BTreeSet::from_iter(others.flat_map(|(_, record)| &record.prefixes));
        // A standby may announce a network around the address. So may a hub that stands in for nothing, and the
        // operator's login to the node's own address must not hold a drain up.
        let is_own = |address: IpAddr| {
            let is_alike = |it: &&IpNet| {
                it.addr().is_ipv4() == address.is_ipv4() && !claims.contains(&IpNet::from(it.addr()))
            };
            let alike = self.cx.config.addresses.iter().filter(is_alike);
            let widest = alike.clone().map(IpNet::prefix_len).min();
            alike.filter(|it| Some(it.prefix_len()) == widest).map(IpNet::addr).eq([address])
        };
        let is_shared = |it: &IpNet| {
            let mut around =
                std::iter::successors(it.supernet(), IpNet::supernet).take_while(|&it| !is_default(it));
            claims.contains(it) || !is_own(it.addr()) && around.any(|it| claims.contains(&it))
        };
        let shared = announced.iter().filter(|it| it.prefix_len() == it.max_prefix_len() && is_shared(it));
        let shared = BTreeSet::from_iter(shared.map(IpNet::addr));
        self.cx.plane.traffic.connections.watch(now, shared.difference(&own).copied().collect());
        let quiet = now - self.cx.plane.traffic.connections.last_served().max(self.cx.started);
        let addresses = Vec::from_iter(own.union(&shared).copied());
        let behind = networks_behind(self.cx, self.prefixes.directory());
        let is_forwarded = addresses.iter().any(|&address| behind.contains(&address.into()));
        Connections { addresses, open: 0, quiet_s: quiet.as_secs(), is_forwarded }
    }

    fn flow_counters(&self) -> FlowCounters {
        let totals = self.cx.plane.traffic.totals();
        FlowCounters {
            detoured: totals.detoured,
            detour_fallbacks: totals.fallbacks,
            flow_overflows: totals.flow_overflows,
            sender_overflows: totals.sender_overflows,
        }
    }

    fn all_peers(&self, now: Time) -> Vec<Peer> {
        let (table, mut uses) = (self.cx.router.table(), vec![(0, 0); self.peers.meters().len()]);
        for &node in &self.cx.routed {
            table.next_hop(node).into_iter().for_each(|link| uses[link.index()].0 += 1);
            let detours = table.detours(node).into_iter().flat_map(|it| &it.paths);
            detours.filter_map(|path| path.1.first()).for_each(|link| uses[link.index()].1 += 1);
        }
        let mut peers =
            Vec::from_iter(self.peers.iter().map(|(link, _)| self.peer(now, link, uses[link.index()])));
        if let Some(policy) =
            self.cx.config.policy.as_ref().filter(|_| peers.iter().any(|it| it.neighbour_id.is_none()))
        {
            let listed = BTreeMap::from_iter(
                policy.legs(|it| it == self.cx.config.id).map(|it| (it.peer.name, it.to)),
            );
            let seats = self.cx.roll.iter().flat_map(|it| it.members());
            let members = BTreeMap::from_iter(seats.map(|it| (it.pass.key, &it.pass.name)));
            for ((_, peer), told) in
                self.peers.iter().zip(&mut peers).filter(|it| it.1.neighbour_id.is_none())
            {
                let by_key =
                    || peer.kind.keys().iter().find_map(|it| policy.directory.as_ref()?.node_with_key(it));
                let member = || peer.kind.keys().iter().find_map(|it| members.get(it).copied());
                let node = listed.get(&peer.name).copied().or_else(by_key);
                told.listed_neighbour_name =
                    node.and_then(|it| Some(&policy.nodes.get(&it)?.name)).or_else(member).cloned();
            }
        }
        peers
    }

    fn peer(&self, now: Time, link: LinkId, (routes, detours): (usize, usize)) -> Peer {
        let (peer, view) = (self.peers.get(link), self.cx.router.link_view(now, link));
        let meter = &self.peers.meters()[link.index()];
        let (sent, received) = (meter.sent.get(), meter.received.get());
        let capacity = view.capacity.into_iter().chain(view.host_capacity).reduce(f64::min);
        let uplink =
            self.cx.router.usage(now, link).and_then(|it| self.cx.router.uplink_usage(now, it.uplink?));
        let uplink_used = uplink.filter(|it| it.measured).map(|it| it.offered / it.capacity);
        let refusal = self.policies.refusal(now, link).filter(|_| view.neighbour.is_none());
        Peer {
            interface: peer.name.clone(),
            state: refusal.unwrap_or_else(|| peer.state(view.neighbour.is_some())),
            neighbour_id: view.neighbour.map(|node| node.0),
            neighbour_name: view.neighbour.and_then(|node| Some(self.cx.router.record(node)?.name.clone())),
            last_neighbour_name: self.peers.last_neighbour_name(&self.cx.router, link).map(str::to_owned),
            listed_neighbour_name: None,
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
            priority_drops: meter.backlog.priority_drops(),
            shunned_for_s: view.shunned_for.as_secs(),
            relapsing_for_s: view.relapsing_for.as_secs(),
            drained: view.drained,
            drained_here: peer.drained,
            found: self.peers.found_end(link).is_some(),
            metered: self.cx.router.link_view(now, link).is_metered,
            closing: self.peers.found_end(link).is_some_and(|far| self.finding.is_closing(now, far)),
            size_limit: peer.size_limit(),
            encryption: self.peers.encryption(now, link),
            sent_packets: sent.packets,
            sent_bytes: sent.bytes,
            received_packets: received.packets,
            received_bytes: received.bytes,
        }
    }

    fn route(&self, now: Time, flows: &FlowsByPath, node: NodeId) -> Route {
        let (table, record) = (self.cx.router.table(), self.cx.router.record(node));
        let next_hop = |link| {
            Some(NextHop {
                interface: self.peers.get(link).name.clone(),
                neighbour_id: table.port(link)?.neighbour.0,
                traffic: self.own_traffic(flows, node, PathId::VECTOR),
            })
        };
        let accepted = self.prefixes.directory().prefixes(node).iter().copied();
        let accepted: Vec<_> =
            accepted.filter(|&prefix| self.prefixes.directory().may_serve(node, prefix)).collect();
        let announced = record.into_iter().flat_map(|record| &record.prefixes).map(|prefix| prefix.trunc());
        let addresses = record
            .into_iter()
            .flat_map(|it| it.prefixes.iter().take(it.roles.as_ref().map_or(0, |it| it.addresses.into())));
        Route {
            id: node.0,
            name: record.map(|record| record.name.clone()).unwrap_or_default(),
            addresses: addresses.filter(|it| accepted.contains(it)).map(|it| it.addr()).collect(),
            prefixes: accepted.to_vec(),
            refused: announced.filter(|prefix| accepted.binary_search(prefix).is_err()).collect(),
            suspended: self.prefixes.directory().suspended(node).to_vec(),
            metric_ms: millis(self.cx.router.metric(node)),
            last_resort: self.cx.router.metric(node).without_last_resorts().1,
            next_hops: table.next_hop(node).and_then(next_hop).into_iter().collect(),
            detours: self.cx.detour_views(now, node).iter().map(|it| self.detour(flows, node, it)).collect(),
        }
    }
}
