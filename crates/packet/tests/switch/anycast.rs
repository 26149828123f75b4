//! Which node the ingress sends a packet for an anycast address to. It is node 1 of the ring.

mod asking;
mod lifetimes;
mod standby;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex};

use neap_core::{LinkId, Metric, NodeId, Record, Roles, Span, Time};
use neap_packet::{
    DataPacket, Directory, Fate, IpPacket, RESTARTING, Recollection, SavedAnycast, Switch, Traffic, View,
};

use crate::datagram;
use crate::mesh::{RING, Seen};
use crate::sources::packet;

const ADDRESSES: [[&str; 2]; 2] = [["10.0.0.1", "10.53.0.1"], ["fd00::1", "fd53::1"]];
const FIN: u8 = 0x11;
const SYN: u8 = 0x02;
const ACK: u8 = 0x10;
const RST: u8 = 0x04;

struct Ingress {
    me: u16,
    now: Time,
    directory: Directory,
    traffic: Arc<Traffic>,
    switch: Switch,
    lost: Vec<u16>,
    /// The nodes that have stopped in order, and are still awaited.
    restarting: Vec<u16>,
    /// The nodes whose paths drop all data.
    dark: Vec<u16>,
    mirror: Arc<Mutex<Vec<u8>>>,
}

impl Ingress {
    /// These nodes have the addresses. A lower id is much nearer.
    fn new(nodes: &[u16]) -> Self {
        Self::with_limit(64, nodes)
    }

    fn with_limit(flows: usize, nodes: &[u16]) -> Self {
        Self::at(1, flows, nodes)
    }

    fn at(me: u16, flows: usize, nodes: &[u16]) -> Self {
        let (directory, traffic) = (Directory::new(NodeId(me)), Arc::new(Traffic::with_limit(flows)));
        let switch = Switch::new(traffic.clone());
        let mirror = Arc::<Mutex<Vec<u8>>>::default();
        let file = mirror.clone();
        traffic.connections.mirror_to(move |offset, bytes| {
            let (mut file, end) = (file.lock().unwrap(), offset as usize + bytes.len());
            let length = file.len().max(end);
            file.resize(length, 0);
            file[offset as usize..end].copy_from_slice(bytes);
        });
        let (lost, restarting, dark) = Default::default();
        let mut ingress =
            Self { me, now: Time(0), directory, traffic, switch, lost, restarting, dark, mirror };
        nodes.iter().for_each(|&node| ingress.announce(node, false));
        ingress
    }

    fn restored(saved: &BTreeMap<IpAddr, SavedAnycast>) -> Self {
        let mut ingress = Self::new(&[]);
        ingress.directory.restore(ingress.now, saved);
        ingress.traffic.connections.restore(ingress.now, saved);
        ingress
    }

    fn announce(&mut self, node: u16, drained: bool) {
        let prefixes = ["10.53.0.1/32", "fd53::1/128", "10.60.0.0/16"].map(|it| it.parse().unwrap()).into();
        let roles = Some(Roles { drained, ..Roles::default() });
        self.directory.set_record(
            NodeId(node),
            Some(&Record { prefixes, roles, ..Record::default() }),
            |_| true,
        );
        self.wait(0);
    }

    fn lose(&mut self, nodes: &[u16]) {
        self.lost = nodes.into();
        self.wait(0);
    }

    fn wait(&mut self, seconds: u64) {
        self.now += Span::secs(seconds);
        self.traffic.sweep(self.now);
        self.directory.touch_shared();
        let metric = |node: NodeId| {
            if self.restarting.contains(&node.0) {
                return RESTARTING;
            }
            let penalty = if self.dark.contains(&node.0) { 724_000_000 } else { 0 };
            if self.lost.contains(&node.0) { Metric::INFINITE } else { Metric(penalty + (1000 << node.0)) }
        };
        self.directory.refresh(self.now, metric, |_, _| {});
    }

    fn enter(&mut self, mut inner: Vec<u8>, seen: &mut Seen) {
        let view = View { prefixes: self.directory.table(), ..RING.view(self.me.into()) };
        self.switch.ingress(self.now, view, &mut inner, seen);
        self.switch.flush();
    }

    fn inquire(&mut self, seen: &mut Seen) {
        let view = View { prefixes: self.directory.table(), ..RING.view(self.me.into()) };
        self.switch.inquire(self.now, view, seen).into_iter().for_each(|it| self.enter(it, seen));
    }

    /// Gives the node that a packet goes to. No node answers a question, so one that waits does so until that is clear.
    fn send(&mut self, inner: Vec<u8>) -> u16 {
        let (now, mut seen) = (self.now, Seen::default());
        self.enter(inner, &mut seen);
        if seen.0.is_empty() {
            self.now += Span::secs(1);
            self.inquire(&mut seen);
            self.now = now;
        }
        DataPacket::parse(&mut seen.0.last_mut().unwrap().1).unwrap().header.dest.0
    }

    /// Sends in both IP versions, which must agree.
    fn both(&mut self, make: impl Fn(&str, &str) -> Vec<u8>) -> u16 {
        let [v4, v6] = ADDRESSES.map(|[from, to]| self.send(make(from, to)));
        assert_eq!(v4, v6);
        v4
    }

    fn tcp(&mut self, port: u16, flags: u8) -> u16 {
        let header = [&port.to_be_bytes()[..], &[0, 80], &[0; 8], &[0x50, flags], &[0; 6]].concat();
        self.both(|from, to| packet(from, to, 6, &header))
    }

    /// A node sends a segment to this port of the host. Says whether the host gets it.
    fn answer(&mut self, node: u16, port: u16, flags: u8) -> bool {
        let own = ADDRESSES.map(|[host, _]| host.parse::<IpAddr>().unwrap().into());
        self.directory.set_prefixes(NodeId(1), Some(own.into()));
        self.wait(0);
        let header = [&[0, 80][..], &port.to_be_bytes(), &[0; 8], &[0x50, flags], &[0; 6]].concat();
        let [v4, v6] = ADDRESSES.map(|[host, server]| {
            let view = View { prefixes: self.directory.table(), ..RING.view(1) };
            let (tag, inner) =
                (view.table.port(LinkId(0)).unwrap().inbound.0, packet(server, host, 6, &header));
            let (mut datagram, mut seen) = (datagram(tag, 1, &[node as u8], &inner), Seen::default());
            let (_, packet) = Switch::admit(view, LinkId(0), &mut datagram).unwrap();
            assert_eq!(self.switch.transit(self.now, view, NodeId(node), packet, &mut seen), Fate::Delivered);
            !seen.0.is_empty()
        });
        assert_eq!(v4, v6);
        v4
    }

    fn udp(&mut self, port: u16) -> u16 {
        self.both(|from, to| packet(from, to, 17, &[&port.to_be_bytes()[..], &[0, 53, 0, 8, 0, 0]].concat()))
    }

    /// The nodes of a TCP connection and a UDP flow from this port, which start now.
    fn open(&mut self, port: u16) -> [u16; 2] {
        let node = self.tcp(port, SYN);
        assert_eq!(self.tcp(port, ACK), node);
        [node, self.udp(port)]
    }

    fn running(&mut self, port: u16) -> [u16; 2] {
        [self.tcp(port, ACK), self.udp(port)]
    }
}

#[test]
fn connections_stay_through_a_drain_and_an_undrain_while_new_ones_and_networks_move() {
    let mut ingress = Ingress::new(&[2, 3]);
    assert_eq!(ingress.open(1), [2, 2]);
    ingress.announce(2, true);
    assert_eq!([ingress.running(1), ingress.open(2)], [[2, 2], [3, 3]]);
    assert_eq!(ingress.send(packet("10.0.0.1", "10.60.0.9", 6, &[0; 20])), 3);
    ingress.announce(2, false);
    assert_eq!([ingress.running(1), ingress.running(2), ingress.open(3)], [[2, 2], [3, 3], [2, 2]]);
    assert_eq!([ingress.tcp(2, FIN), ingress.tcp(2, ACK), ingress.tcp(2, SYN)], [3, 3, 2]);
}

#[test]
fn connections_from_before_the_address_had_a_second_node_stay_too() {
    let mut ingress = Ingress::new(&[3]);
    ingress.wait(60);
    assert_eq!([ingress.open(1), ingress.open(2)], [[3, 3]; 2]);
    ingress.announce(2, false);
    assert_eq!([ingress.running(1), ingress.open(3)], [[3, 3], [2, 2]]);
    ingress.wait(3600);
    assert_eq!([ingress.tcp(1, ACK), ingress.tcp(2, ACK), ingress.tcp(3, ACK)], [3, 3, 2]);
}

#[test]
fn an_ingress_that_has_just_started_takes_unknown_connections_to_be_at_the_nearest_node() {
    let mut ingress = Ingress::new(&[3]);
    assert_eq!(ingress.open(1), [3, 3]);
    ingress.announce(2, false);
    assert_eq!([ingress.running(1), ingress.running(2)], [[3, 3], [2, 2]]);
}

#[test]
fn connections_wait_for_a_restart_but_leave_a_dead_node_and_do_not_return() {
    let mut ingress = Ingress::new(&[2, 3]);
    ingress.open(1);
    ingress.lose(&[2]);
    ingress.wait(4);
    assert_eq!([ingress.running(1), ingress.open(2)], [[2, 2], [3, 3]]);
    ingress.lose(&[]);
    ingress.wait(4);
    assert_eq!([ingress.running(1), ingress.running(2)], [[2, 2], [3, 3]]);
    ingress.lose(&[2]);
    ingress.wait(5);
    assert_eq!(ingress.running(1), [3, 3]);
    ingress.lose(&[]);
    assert_eq!([ingress.running(1), ingress.open(3)], [[3, 3], [2, 2]]);
}

#[test]
fn a_node_that_stops_in_order_keeps_its_connections_no_longer_than_one_that_is_lost() {
    let mut ingress = Ingress::new(&[2, 3]);
    ingress.open(1);
    ingress.announce(2, true);
    ingress.restarting = vec![2];
    ingress.lose(&[2]);
    ingress.wait(4);
    assert_eq!(ingress.running(1), [2, 2]);
    ingress.restarting.clear();
    ingress.wait(1);
    assert_eq!(ingress.running(1), [3, 3]);
}

#[test]
fn new_connections_return_at_once_to_a_node_that_was_awaited_without_being_drained() {
    let mut ingress = Ingress::new(&[2, 3]);
    ingress.wait(100);
    for (port, restarting, node) in [(1, &[2][..], 3), (2, &[], 2)] {
        ingress.restarting = restarting.into();
        ingress.wait(2);
        assert_eq!(ingress.open(port), [node; 2]);
        assert_eq!(ingress.send(packet("10.0.0.1", "10.60.0.9", 6, &[0; 20])), node);
    }
}

#[test]
fn connections_leave_a_node_that_withdraws_the_address_at_once_and_for_good() {
    let mut ingress = Ingress::new(&[2, 3]);
    ingress.open(1);
    ingress.directory.set_prefixes(NodeId(2), Some(Vec::new()));
    ingress.wait(0);
    assert_eq!(ingress.running(1), [3, 3]);
    ingress.announce(2, false);
    assert_eq!([ingress.running(1), ingress.open(2)], [[3, 3], [2, 2]]);
}

#[test]
fn an_error_goes_to_the_node_of_its_connection_and_a_ping_to_the_best() {
    let mut ingress = Ingress::new(&[2, 3]);
    ingress.open(1);
    ingress.announce(2, true);
    let icmp = |kinds: [u8; 2], port: u8| {
        move |from: &str, to: &str| {
            let (router, protocol, kind) =
                if to.contains(':') { ("fd00::77", 58, kinds[1]) } else { ("10.0.0.77", 1, kinds[0]) };
            let quote = packet(to, from, 6, &[0, 80, 0, port, 0, 0, 0, 0]);
            packet(router, to, protocol, &[&[kind, 0, 0, 0, 0, 0, 0, 0], &quote[..]].concat())
        }
    };
    assert_eq!([icmp([3, 2], 1), icmp([3, 2], 9), icmp([8, 128], 1)].map(|it| ingress.both(it)), [2, 3, 3]);
}

#[test]
fn an_error_about_an_ipv6_packet_with_extension_headers_goes_to_the_node_of_its_connection() {
    let mut ingress = Ingress::new(&[2, 3]);
    ingress.open(1);
    ingress.announce(2, true);
    let (first_fragment, options) = ([17, 0, 0, 1, 9, 9, 9, 9], [44, 0, 1, 4, 0, 0, 0, 0]);
    for (next, extensions) in [(44, first_fragment.into()), (60, [options, first_fragment].concat())] {
        let quote =
            packet("fd53::1", "fd00::1", next, &[&extensions[..], &[0, 53, 0, 1, 9, 0, 0, 0]].concat());
        let too_big = packet("fd00::77", "fd53::1", 58, &[&[2, 0, 0, 0, 0, 0, 5, 0], &quote[..]].concat());
        assert_eq!(ingress.send(too_big), 2);
    }
}

#[test]
fn a_flood_of_one_kind_of_connection_leaves_room_for_the_other() {
    let mut ingress = Ingress::new(&[2, 3]);
    ingress.announce(2, true);
    ingress.open(1);
    for port in 100..2000 {
        assert_eq!(ingress.udp(port), 3);
        ingress.wait(u64::from(port % 10 == 0));
        ingress.udp(1);
    }
    ingress.announce(2, false);
    assert_eq!([ingress.running(1), [ingress.udp(1999), ingress.udp(100)]], [[3, 3], [3, 2]]);
    for port in 100..2000 {
        ingress.tcp(port, ACK);
        ingress.wait(u64::from(port % 10 == 0));
    }
    assert_eq!(ingress.udp(1), 3);
}

#[test]
fn a_connection_that_finds_the_table_full_keeps_to_one_node() {
    let mut ingress = Ingress::new(&[3]);
    ingress.wait(60);
    ingress.announce(2, false);
    let nodes: Vec<_> = (0..200).map(|port| ingress.open(port)).collect();
    assert_eq!((nodes[0], nodes[199]), ([2, 2], [3, 3]));
    assert!((0..200).map(|port| ingress.running(port)).eq(nodes));
}

#[test]
fn connections_outlast_a_restart_of_the_ingress_whichever_node_it_hears_of_first() {
    let mut old = Ingress::new(&[2, 3]);
    old.open(1);
    let before = old.traffic.connections.save(old.directory.table(), false);
    assert!(SavedAnycast::is_current(&before, old.directory.table()));
    old.announce(2, true);
    assert!(!SavedAnycast::is_current(&before, old.directory.table()));
    let saved = old.traffic.connections.save(old.directory.table(), false);
    old.open(2);
    for order in [[2, 3], [3, 2]] {
        let mut new = Ingress::restored(&saved);
        for node in order {
            new.announce(node, false);
            assert_eq!([new.running(1), new.running(2)], [[2, 2], [3, 3]]);
        }
        new.wait(6);
        assert_eq!([new.running(1), new.running(2), new.open(3)], [[2, 2], [3, 3], [2, 2]]);
    }
}

#[test]
fn an_idle_connection_from_before_the_second_node_outlasts_clean_restarts_of_the_ingress() {
    let mut ingress = Ingress::new(&[3]);
    ingress.open(1);
    ingress.wait(60);
    ingress.announce(2, false);
    ingress.open(2);
    for port in 3..6 {
        let saved = ingress.traffic.connections.save(ingress.directory.table(), true);
        ingress = Ingress::restored(&saved);
        [2, 3].into_iter().for_each(|node| ingress.announce(node, false));
        assert!(!SavedAnycast::is_current(&saved, ingress.directory.table()), "a kill would find it stale");
        assert_eq!(ingress.open(port), [2, 2]);
    }
    assert_eq!([1, 2, 3].map(|port| ingress.tcp(port, ACK)), [3, 2, 2]);
}

#[test]
fn an_idle_connection_from_before_the_second_node_outlasts_kills_and_so_do_those_since_the_last_save() {
    let mut ingress = Ingress::new(&[3]);
    ingress.open(1);
    ingress.wait(60);
    ingress.announce(2, false);
    for port in 2..5 {
        let mut saved = ingress.traffic.connections.save(ingress.directory.table(), false);
        assert_eq!([ingress.open(port), [ingress.tcp(port + 10, SYN); 2]], [[2, 2]; 2]);
        SavedAnycast::complete(&mut saved, &ingress.mirror.lock().unwrap(), |_| None);
        ingress = Ingress::restored(&saved);
        [3, 2].into_iter().for_each(|node| ingress.announce(node, false));
        assert_eq!(ingress.tcp(port + 10, ACK), 2);
    }
    ingress.wait(3600);
    assert_eq!([1, 2, 3, 4].map(|port| ingress.tcp(port, ACK)), [3, 2, 2, 2]);
}

#[test]
fn connections_outlast_a_kill_that_comes_before_their_address_was_ever_saved() {
    let mut ingress = Ingress::new(&[3]);
    ingress.open(1);
    ingress.wait(60);
    let mut saved = ingress.traffic.connections.save(ingress.directory.table(), false);
    ingress.announce(2, false);
    assert_eq!(ingress.open(2), [2, 2]);
    SavedAnycast::complete(&mut saved, &ingress.mirror.lock().unwrap(), |_| Some(NodeId(3)));
    ingress = Ingress::restored(&saved);
    ingress.announce(3, false);
    ingress.announce(2, true);
    assert_eq!([ingress.running(2), [ingress.tcp(1, ACK); 2]], [[2, 2], [3, 3]]);
}

#[test]
fn connections_stay_with_a_node_behind_many_drained_relays() {
    let mut ingress = Ingress::new(&[2, 3]);
    ingress.open(1);
    let metric = |node: NodeId| Metric(if node.0 == 2 { 10 * 30_000_000 } else { 1_000 });
    for _ in 0..10 {
        ingress.now += Span::secs(1);
        ingress.directory.touch_shared();
        ingress.directory.refresh(ingress.now, metric, |_, _| {});
    }
    assert_eq!(ingress.running(1), [2, 2]);
}

#[test]
fn the_mirror_holds_only_what_the_table_does() {
    let mut ingress = Ingress::new(&[2, 3]);
    for port in 0..100 {
        ingress.udp(port);
        ingress.tcp(1, SYN);
        ingress.wait(400);
    }
    let mirror = ingress.mirror.lock().unwrap();
    assert!((1..=5 * 32).contains(&mirror.len()) && mirror.iter().all(|&byte| byte == 0), "{mirror:?}");
}

#[test]
fn a_silent_udp_flow_outlasts_a_long_stop_of_the_ingress_and_a_new_one_avoids_a_drained_node() {
    let mut old = Ingress::new(&[2, 3]);
    assert_eq!(old.udp(1), 2);
    let mut new = Ingress::restored(&old.traffic.connections.save(old.directory.table(), true));
    new.announce(2, true);
    new.announce(3, false);
    assert_eq!(new.udp(2), 3);
    new.wait(12);
    assert_eq!(new.udp(1), 2);
}

#[test]
fn after_a_power_cut_a_udp_flow_that_is_not_listed_is_new() {
    let old = Ingress::new(&[2, 3]);
    let mut saved = old.traffic.connections.save(old.directory.table(), false);
    saved.values_mut().for_each(SavedAnycast::close);
    let mut new = Ingress::restored(&saved);
    new.announce(2, true);
    new.announce(3, false);
    assert_eq!(new.udp(1), 3);
}

#[test]
fn an_idle_connection_stays_if_its_address_gets_a_second_node_just_after_a_restart() {
    for order in [[2, 3], [3, 2]] {
        let mut ingress = Ingress::new(&[]);
        for address in ["10.53.0.1/32", "fd53::1/128"].map(|it| it.parse().unwrap()) {
            ingress.directory.inherit(ingress.now, address, true);
            ingress.directory.resume_address(address, NodeId(3));
        }
        order.into_iter().for_each(|node| ingress.announce(node, false));
        assert_eq!([ingress.tcp(1, ACK), ingress.tcp(2, SYN)], [3, 2]);
    }
}

#[test]
fn connections_leave_a_node_whose_path_drops_all_data_unless_that_is_brief_or_no_other_is_better() {
    let mut ingress = Ingress::new(&[2, 3]);
    ingress.wait(20);
    assert_eq!(ingress.open(1000), [2, 2]);
    for (dark, seconds, node) in
        [(&[2][..], 3, 2), (&[], 10, 2), (&[2, 3], 10, 2), (&[2], 6, 3), (&[], 70, 3)]
    {
        ingress.dark = dark.into();
        for _ in 0..seconds {
            ingress.wait(1);
            ingress.running(1000);
        }
        assert_eq!(ingress.running(1000), [node; 2], "after {seconds} s without {dark:?}");
    }
}

/// A new daemon that has heard of node 3 but not yet of node 2, and the nodes that it has for new flows.
fn hearing_of_the_far_node_first(old: &Ingress) -> (Ingress, [Option<NodeId>; 2]) {
    let addresses = ["10.53.0.1/32", "fd53::1/128"].map(|it| it.parse().unwrap());
    let mut new = Ingress::restored(&old.traffic.connections.save(old.directory.table(), true));
    addresses.iter().for_each(|&address| new.directory.inherit(new.now, address, true));
    for node in [2, 3] {
        let known =
            Recollection { prefixes: &addresses, addresses: &[], suspended: &[], was_reachable: true };
        new.directory.recall(NodeId(node), known, |_| Ok(()));
    }
    new.announce(3, false);
    let nodes = ADDRESSES.map(|[from, to]| {
        let (view, mut first) = (
            View { prefixes: new.directory.table(), ..RING.view(1) },
            packet(from, to, 17, &[9, 9, 0, 53, 0, 8, 0, 0]),
        );
        new.switch.destination(new.now, view, &IpPacket::parse(&mut first).unwrap()).ok()
    });
    (new, nodes)
}

#[test]
fn a_new_daemon_holds_no_running_connection_to_a_node_that_it_has_heard_of() {
    let mut old = Ingress::new(&[2, 3]);
    old.announce(2, true);
    assert_eq!(old.udp(1), 3);
    old.announce(2, false);
    let (mut new, nodes) = hearing_of_the_far_node_first(&old);
    assert_eq!(nodes, [None; 2]);
    assert_eq!(new.udp(1), 3);
}

#[test]
fn a_new_daemon_waits_a_second_for_the_node_that_new_connections_went_to() {
    let far_is_heard_first = || {
        let (new, nodes) = hearing_of_the_far_node_first(&Ingress::new(&[2, 3]));
        assert_eq!(nodes, [None; 2]);
        new
    };
    for (is_drained, node) in [(false, 2), (true, 3)] {
        let mut new = far_is_heard_first();
        new.announce(2, is_drained);
        assert_eq!(new.udp(1), node);
    }
    let mut new = far_is_heard_first();
    new.wait(1);
    assert_eq!(new.udp(1), 3, "the near one has died meanwhile");
}

#[test]
fn a_restart_of_the_ingress_does_not_begin_the_wait_for_a_lost_node_again() {
    // The last of them is the node that the connections have 2, 3 and 4 s after the start.
    for (ago, is_back, nodes) in [(1, false, [2, 2, 3]), (4, false, [3; 3]), (4, true, [2; 3])] {
        let mut old = Ingress::new(&[2, 3]);
        assert_eq!(old.open(1), [2, 2]);
        old.lose(&[2]);
        let mut new = Ingress::restored(&old.traffic.connections.save(old.directory.table(), true));
        new.directory.resume_wait(new.now, NodeId(2), Span::secs(ago));
        new.lost = vec![2];
        [3, 2].into_iter().for_each(|node| new.announce(node, false));
        new.wait(1);
        assert_eq!(new.running(1), [2, 2], "it may be back, and not yet heard of");
        new.lose(if is_back { &[] } else { &[2] });
        for node in nodes {
            new.wait(1);
            assert_eq!(new.running(1), [node; 2], "lost {ago} s before");
        }
        if is_back {
            new.lose(&[2]);
            new.wait(4);
            assert_eq!(new.running(1), [2, 2], "a new loss has its whole wait");
        }
    }
}
