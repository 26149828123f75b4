//! A LAN goes over from its gateway 1 to gateway 5, which must ask the servers 2, 3 and 4 who has its connections.

use std::net::IpAddr;

use neap_core::{LinkId, NodeId, Record, Span};
use neap_packet::{DataPacket, Refusal, SavedAnycast, Switch, View};

use super::{ACK, ADDRESSES, FIN, Ingress, RST, SYN};
use crate::datagram;
use crate::mesh::{RING, Seen};
use crate::sources::packet;

const GATEWAYS: [u16; 2] = [1, 5];
const SERVERS: [u16; 3] = [2, 3, 4];

struct Fleet {
    nodes: Vec<Ingress>,
    /// The client's and the server's address.
    ends: [&'static str; 2],
    /// These get nothing.
    deaf: Vec<u16>,
    /// The node of each packet that a host has got.
    delivered: Vec<u16>,
    datagrams: usize,
}

fn node(me: u16, servers: &[u16]) -> Ingress {
    let mut node = Ingress::at(me, 1 << 16, servers);
    for gateway in GATEWAYS {
        let lan = ["10.0.0.0/24", "fd00::/64"].map(|it| it.parse().unwrap());
        node.directory.set_prefixes(NodeId(gateway), Some(lan.into()));
    }
    node.wait(0);
    node
}

/// Runs a test in both IP versions. Gateway 1 sends new connections to node 4, and gateway 5 to node 2.
fn in_fleets(test: impl Fn(&mut Fleet)) {
    in_fleets_of(&SERVERS, |fleet| {
        [2, 3].into_iter().for_each(|server| fleet.node(1).announce(server, true));
        test(fleet);
    });
}

fn in_fleets_of(servers: &[u16], test: impl Fn(&mut Fleet)) {
    for ends in ADDRESSES {
        let nodes = (1..=5).map(|me| node(me, servers)).collect();
        let mut fleet = Fleet { nodes, ends, deaf: Vec::new(), delivered: Vec::new(), datagrams: 0 };
        fleet.wait(60);
        test(&mut fleet);
    }
}

impl Fleet {
    fn node(&mut self, id: u16) -> &mut Ingress {
        &mut self.nodes[usize::from(id) - 1]
    }

    /// Lets a node act, and takes what it sends straight to its destination.
    fn act(&mut self, id: u16, act: impl FnOnce(&mut Ingress, &mut Seen)) {
        let mut seen = Seen::default();
        act(self.node(id), &mut seen);
        self.carry(id, seen);
    }

    fn carry(&mut self, id: u16, seen: Seen) {
        for (link, mut bytes) in seen.0 {
            if link.is_none() {
                self.delivered.push(id);
                continue;
            }
            let sent = DataPacket::parse(&mut bytes).unwrap();
            let dest = sent.header.dest.0;
            self.datagrams += 1;
            if !self.deaf.contains(&dest) {
                self.act(dest, |node, seen| {
                    let view = View { prefixes: node.directory.table(), ..RING.view(dest.into()) };
                    let tag = view.table.port(LinkId(0)).unwrap().inbound.0;
                    let mut datagram = datagram(tag, dest as u8, &[id as u8], sent.inner);
                    node.switch.transit(
                        node.now,
                        view,
                        NodeId(id),
                        Switch::admit(view, LinkId(0), &mut datagram).unwrap().1,
                        seen,
                    );
                });
            }
        }
    }

    /// Gives the nodes whose hosts got a packet meanwhile.
    fn run_ms(&mut self, millis: u64) -> Vec<u16> {
        for _ in 0..millis / 10 {
            self.nodes.iter_mut().for_each(|it| it.now += Span::millis(10));
            GATEWAYS.into_iter().for_each(|id| self.act(id, Ingress::inquire));
        }
        std::mem::take(&mut self.delivered)
    }

    fn wait(&mut self, seconds: u64) {
        self.nodes.iter_mut().for_each(|it| it.wait(seconds));
    }

    fn enter(&mut self, id: u16, packet: Vec<u8>) -> Vec<u16> {
        self.act(id, |node, seen| node.enter(packet, seen));
        std::mem::take(&mut self.delivered)
    }

    fn udp(&mut self, gateway: u16, port: u16) -> Vec<u16> {
        let header = [&port.to_be_bytes()[..], &[105, 135, 0, 8, 0, 0]].concat();
        self.enter(gateway, packet(self.ends[0], self.ends[1], 17, &header))
    }

    fn tcp(&mut self, gateway: u16, port: u16, flags: u8) -> Vec<u16> {
        let header = [&port.to_be_bytes()[..], &[0, 80], &[0; 8], &[0x50, flags], &[0; 6]].concat();
        self.enter(gateway, packet(self.ends[0], self.ends[1], 6, &header))
    }

    fn reply(&mut self, server: u16, port: u16, flags: u8) -> Vec<u16> {
        let header = [&[0, 80][..], &port.to_be_bytes(), &[0; 8], &[0x50, flags], &[0; 6]].concat();
        self.enter(server, packet(self.ends[1], self.ends[0], 6, &header))
    }

    /// Opens a connection by gateway 1.
    fn open(&mut self, port: u16) -> u16 {
        let node = self.tcp(1, port, SYN);
        assert_eq!(self.tcp(1, port, ACK), node);
        node[0]
    }

    /// Sends a segment by gateway 5, which must wait, and gives the nodes that get it within so long.
    fn come_over(&mut self, port: u16, millis: u64) -> Vec<u16> {
        assert_eq!(self.tcp(5, port, ACK), []);
        self.run_ms(millis)
    }
}

#[test]
fn a_udp_session_finds_its_node() {
    in_fleets(|fleet| {
        assert_eq!([fleet.udp(1, 1), fleet.run_ms(100), fleet.udp(1, 1)], [vec![4], vec![], vec![4]]);
        assert_eq!([fleet.udp(5, 1), fleet.run_ms(20), fleet.udp(5, 1)], [vec![2], vec![], vec![4]]);
    });
}

#[test]
fn a_new_udp_flow_neither_waits_nor_moves() {
    in_fleets(|fleet| {
        assert_eq!([fleet.udp(5, 1), fleet.run_ms(2000), fleet.udp(5, 1)], [vec![2], vec![], vec![2]]);
    });
}

#[test]
fn a_node_that_once_got_a_stray_packet_does_not_draw_the_session() {
    in_fleets(|fleet| {
        for gateway in [1, 5] {
            fleet.udp(gateway, 1);
            fleet.run_ms(100);
        }
        fleet.wait(20);
        assert_eq!(fleet.udp(5, 1), [4]);
        // Gateway 1 has lost its table, and its guess is right.
        *fleet.node(1) = Ingress { now: fleet.node(5).now, ..node(1, &SERVERS) };
        [2, 3].into_iter().for_each(|server| fleet.node(1).announce(server, true));
        assert_eq!([fleet.udp(1, 1), fleet.run_ms(2000), fleet.udp(1, 1)], [vec![4], vec![], vec![4]]);
    });
}

#[test]
fn a_tcp_segment_waits_for_the_answer_and_reaches_no_wrong_node_however_long_it_was_idle() {
    for idle_s in [0, 60, 20 * 3600] {
        in_fleets(|fleet| {
            assert_eq!(fleet.open(1), 4);
            fleet.wait(idle_s);
            assert_eq!([fleet.come_over(1, 20), fleet.tcp(5, 1, ACK)], [[4], [4]]);
        });
    }
}

#[test]
fn a_lost_question_is_asked_again() {
    in_fleets(|fleet| {
        fleet.open(1);
        fleet.deaf = vec![4];
        assert_eq!(fleet.come_over(1, 400), []);
        fleet.deaf.clear();
        assert_eq!(fleet.run_ms(200), [4]);
    });
}

#[test]
fn a_node_that_never_answers_gets_what_the_others_deny_and_delays_no_running_connection() {
    in_fleets(|fleet| {
        fleet.open(1);
        fleet.deaf = vec![3];
        assert_eq!([fleet.come_over(1, 20), fleet.come_over(2, 1100)], [vec![4], vec![]]);
        fleet.deaf.clear();
        assert_eq!(fleet.tcp(5, 2, ACK), [3]);
    });
}

#[test]
fn a_node_that_is_restarting_is_awaited_and_still_knows_its_connections() {
    for is_killed in [false, true] {
        in_fleets(|fleet| {
            fleet.open(1);
            let old = fleet.node(4);
            let mut saved = old.traffic.connections.save(old.directory.table(), !is_killed);
            if is_killed {
                SavedAnycast::complete(&mut saved, &old.mirror.lock().unwrap(), |_| None);
            }
            fleet.deaf = vec![3, 4];
            fleet.node(5).lose(&[4]);
            assert_eq!(fleet.come_over(1, 3000), []);
            let mut new = node(4, &[]);
            new.directory.restore(new.now, &saved);
            new.traffic.connections.restore(new.now, &saved);
            SERVERS.into_iter().for_each(|server| new.announce(server, false));
            (*fleet.node(4), fleet.deaf) = (new, vec![3]);
            assert_eq!(fleet.run_ms(300), [4]);
        });
    }
}

#[test]
fn a_connection_that_has_ended_does_not_draw_the_next_one_on_its_ports() {
    in_fleets(|fleet| {
        assert_eq!(fleet.open(1), 4);
        fleet.tcp(1, 1, FIN);
        fleet.reply(4, 1, FIN);
        fleet.node(1).announce(3, false);
        assert_eq!(fleet.open(1), 3);
        fleet.deaf = vec![3];
        assert_eq!(fleet.come_over(1, 100), []);
        fleet.deaf.clear();
        assert_eq!(fleet.run_ms(300), [3]);
    });
}

#[test]
fn an_idle_connection_from_before_the_second_node_is_found_by_a_gateway_that_never_knew_the_first() {
    in_fleets_of(&[4], |fleet| {
        assert_eq!(fleet.open(1), 4);
        (1..=4).for_each(|id| fleet.node(id).announce(2, false));
        *fleet.node(2) = node(2, &[2, 4]);
        *fleet.node(5) = node(5, &[2, 4]);
        fleet.wait(60);
        assert_eq!(fleet.come_over(1, 20), [4]);
    });
}

#[test]
fn so_is_one_that_only_its_servers_kernel_remembers() {
    in_fleets(|fleet| {
        assert_eq!(fleet.open(1), 4);
        let ends =
            [(1, 80), (0, 1)].map(|(end, port)| (fleet.ends[end].parse::<IpAddr>().unwrap(), port).into());
        let new = node(4, &SERVERS);
        new.traffic.adopt_connection(new.now, new.directory.table(), ends);
        *fleet.node(4) = new;
        assert_eq!(fleet.come_over(1, 20), [4]);
    });
}

#[test]
fn servers_that_refuse_each_others_announcements_still_know_their_connections() {
    let refuse = |fleet: &mut Fleet, why| {
        for server in SERVERS {
            *fleet.node(server) = node(server, &[server]);
            let prefixes = ADDRESSES.map(|[_, it]| it.parse::<IpAddr>().unwrap().into()).into();
            let record = Record { prefixes, ..Record::default() };
            for other in SERVERS.into_iter().filter(|&it| it != server) {
                fleet.node(server).directory.set_checked_record(NodeId(other), Some(&record), |_| Err(why));
            }
        }
        fleet.wait(1);
        assert_eq!((fleet.open(1), fleet.come_over(1, 20)), (4, vec![4]));
    };
    for why in [Refusal::NotAccepted, Refusal::Protected, Refusal::Attached] {
        in_fleets(|fleet| refuse(fleet, why));
    }
}

#[test]
fn a_connection_that_nobody_has_is_reset() {
    in_fleets(|fleet| {
        let node = fleet.come_over(1, 20);
        assert_eq!((node.len(), fleet.reply(node[0], 1, RST).len()), (1, 1));
    });
}

#[test]
fn a_gateway_that_is_killed_while_it_asks_keeps_no_guess() {
    in_fleets(|fleet| {
        fleet.open(1);
        assert_eq!(fleet.tcp(5, 1, ACK), []);
        let old = fleet.node(5);
        let mut saved = old.traffic.connections.save(old.directory.table(), true);
        SavedAnycast::complete(&mut saved, &old.mirror.lock().unwrap(), |_| None);
        let mut new = node(5, &[]);
        new.directory.restore(new.now, &saved);
        new.traffic.connections.restore(new.now, &saved);
        SERVERS.into_iter().for_each(|server| new.announce(server, false));
        *fleet.node(5) = new;
        assert_eq!(fleet.come_over(1, 20), [4]);
    });
}

#[test]
fn twenty_thousand_sessions_find_their_node_with_few_questions() {
    in_fleets(|fleet| {
        let all_by = |fleet: &mut Fleet, gateway| {
            let at_their_node = (0..20_000).filter(|&port| fleet.udp(gateway, port) == [4]).count();
            fleet.run_ms(20);
            at_their_node
        };
        assert_eq!(all_by(fleet, 1), 20_000);
        fleet.datagrams = 0;
        let rounds = (1..=10).find(|_| all_by(fleet, 5) == 20_000).unwrap();
        assert!(fleet.datagrams - rounds * 20_000 < 1300, "{} in {rounds} rounds", fleet.datagrams);
    });
}
