//! Which connections go to another node, when one priority cannot reach the nearest.

use neap_core::{FlowKind, NodeId, Priority, Span};
use neap_packet::Stranded;

use super::{ACK, FIN, Ingress, SYN};
use crate::classes::{fragments, ported};
use crate::sources::packet;

impl Ingress {
    fn strand(&mut self, priority: Option<Priority>) {
        let kinds = priority.into_iter().map(|it| (NodeId(2), FlowKind::Priority(it))).collect();
        self.directory.set_stranded(Stranded { kinds, ..Stranded::default() });
        self.wait(1);
    }

    /// The gateway of a segment for a host in the nodes' common network.
    fn gateway(&mut self, port: u8, flags: u8) -> u16 {
        self.send(packet("10.0.0.1", "10.60.0.7", 6, &header(port, flags)))
    }
}

fn header(port: u8, flags: u8) -> Vec<u8> {
    [&[1, port, 0, 80][..], &[0; 8], &[0x50, flags], &[0; 6]].concat()
}

#[test]
fn no_connection_changes_its_gateway_as_a_verdict_on_its_priority_comes_and_goes() {
    let mut ingress = Ingress::new(&[2, 3]);
    assert_eq!(ingress.gateway(1, SYN), 2);
    ingress.strand(Some(Priority::High));
    assert_eq!(ingress.gateway(2, SYN), 2);
    ingress.strand(Some(Priority::Normal));
    assert_eq!(ingress.gateway(3, SYN), 3);
    for verdict in [Some(Priority::Normal), None] {
        ingress.strand(verdict);
        for idle_s in [1, 600] {
            ingress.wait(idle_s);
            assert_eq!([1, 2, 3].map(|port| ingress.gateway(port, ACK)), [2, 2, 3]);
        }
    }
    assert_eq!(ingress.gateway(4, SYN), 2);
}

#[test]
fn a_standby_keeps_its_connections_through_a_restart_but_not_once_it_is_lost() {
    let mut ingress = Ingress::new(&[2, 3]);
    ingress.strand(Some(Priority::Normal));
    assert_eq!(ingress.gateway(1, SYN), 3);
    ingress.strand(None);
    for (lost_s, expected) in [(2, 3), (9, 2)] {
        ingress.lose(&[3]);
        ingress.wait(lost_s);
        assert_eq!(ingress.gateway(1, ACK), expected);
        ingress.lose(&[]);
    }
}

#[test]
fn only_new_anycast_connections_of_a_dark_priority_go_to_the_standby() {
    let mut ingress = Ingress::new(&[2, 3]);
    assert_eq!(ingress.open(1), [2, 2]);
    ingress.strand(Some(Priority::Normal));
    assert_eq!(ingress.open(2), [3, 3]);
    for verdict in [Some(Priority::Normal), None] {
        ingress.strand(verdict);
        assert_eq!([1, 2].map(|port| ingress.running(port)), [[2, 2], [3, 3]]);
    }
}

#[test]
fn a_sparse_connection_stays_at_the_gateway_that_its_last_syn_took() {
    for (verdicts, expected) in [([None, Some(Priority::Normal)], 3), ([Some(Priority::Normal), None], 2)] {
        let mut ingress = Ingress::new(&[2, 3]);
        let tries = verdicts.map(|verdict| {
            ingress.strand(verdict);
            ingress.gateway(1, SYN)
        });
        assert_eq!(tries, [5 - expected, expected]);
        ingress.strand(None);
        for idle_s in [1, 15, 600] {
            ingress.wait(idle_s);
            assert_eq!(ingress.gateway(1, ACK), expected, "after {idle_s} s");
        }
    }
}

#[test]
fn a_standby_that_returns_gets_no_connection_for_having_had_its_ports() {
    let mut ingress = Ingress::new(&[2, 3]);
    ingress.strand(Some(Priority::Normal));
    assert_eq!(ingress.gateway(1, SYN), 3);
    ingress.strand(None);
    ingress.lose(&[3]);
    ingress.wait(60);
    ingress.lose(&[]);
    assert_eq!(ingress.gateway(1, SYN), 2);
    ingress.strand(Some(Priority::Normal));
    assert_eq!(ingress.gateway(1, ACK), 2);
}

#[test]
fn a_crowd_of_brief_connections_drives_no_idle_one_off_the_standby() {
    let mut ingress = Ingress::with_limit(8, &[2, 3]);
    ingress.strand(Some(Priority::Normal));
    assert_eq!([SYN, ACK].map(|flags| ingress.gateway(0, flags)), [3, 3]);
    for port in 1..=255 {
        for flags in [SYN, ACK, FIN, ACK].into_iter().take(if port % 2 == 0 { 1 } else { 4 }) {
            assert_eq!(ingress.gateway(port, flags), 3);
        }
        ingress.wait(1);
    }
    ingress.strand(None);
    assert_eq!(ingress.gateway(0, ACK), 3);
}

#[test]
fn a_connection_that_falls_silent_at_the_standby_goes_to_the_nearer_node() {
    for address in ["10.60.0.7", "10.53.0.1"] {
        let mut ingress = Ingress::new(&[2, 3]);
        let segment = |flags| packet("10.0.0.1", address, 6, &header(1, flags));
        ingress.strand(Some(Priority::Normal));
        assert_eq!([SYN, ACK].map(|flags| ingress.send(segment(flags))), [3, 3]);
        let (flow, ..) = ingress.traffic.remembered_flows(ingress.now, |_, _| true)[0];
        for (silent_at, expected) in [(&[2, 3][..], 3), (&[3], 2), (&[], 2)] {
            let flows = silent_at.iter().map(|&node| ((NodeId(node), flow.id), Span::secs(5))).collect();
            ingress.directory.set_stranded(Stranded { flows, ..Stranded::default() });
            ingress.wait(1);
            assert_eq!(ingress.send(segment(ACK)), expected, "{address}, silent at {silent_at:?}");
        }
    }
}

#[test]
fn an_error_takes_the_gateway_of_the_flow_that_it_quotes() {
    let mut ingress = Ingress::new(&[2, 3]);
    let error_about = |ingress: &mut Ingress, protocol, port| {
        let quote = packet("10.60.0.7", "10.0.0.1", protocol, &[0, 80, 1, port, 0, 0, 0, 0]);
        ingress.send(packet("10.0.0.9", "10.60.0.7", 1, &[&[3, 4, 0, 0, 0, 0, 5, 0], &quote[..]].concat()))
    };
    assert_eq!(ingress.gateway(1, SYN), 2);
    ingress.strand(Some(Priority::Normal));
    assert_eq!(ingress.gateway(2, SYN), 3);
    assert_eq!(ingress.send(packet("10.0.0.1", "10.60.0.7", 17, &[1, 3, 0, 80, 0, 8, 0, 0])), 3);
    ingress.strand(None);
    let flows = [(6, 1), (6, 2), (17, 3)];
    assert_eq!(flows.map(|(protocol, port)| error_about(&mut ingress, protocol, port)), [2, 3, 3]);
    ingress.wait(600);
    assert_eq!([1, 2].map(|port| error_about(&mut ingress, 6, port)), [2, 3]);
}

#[test]
fn no_answer_goes_to_a_standby_that_has_not_seen_its_call() {
    let mut ingress = Ingress::new(&[2, 3]);
    ingress.strand(Some(Priority::Normal));
    assert_eq!([SYN | ACK, ACK].map(|flags| ingress.gateway(1, flags)), [2, 2]);
    let datagram = |ports| packet("10.0.0.1", "10.60.0.7", 17, &ported(ports, &[0; 8]));
    assert_eq!([[53, 40_000], [40_000, 53]].map(|ports| ingress.send(datagram(ports))), [2, 3]);
}

#[test]
fn a_servers_session_that_falls_silent_keeps_its_gateway() {
    for (ports, expected) in [([443, 40_000], 2), ([40_000, 443], 3)] {
        let mut ingress = Ingress::new(&[2, 3]);
        let segment =
            || packet("10.0.0.1", "10.60.0.7", 6, &ported(ports, &[0, 0, 0, 0, 0x50, ACK, 0, 0, 0, 0, 0, 0]));
        assert_eq!(ingress.send(segment()), 2);
        let (flow, ..) = ingress.traffic.remembered_flows(ingress.now, |_, _| true)[0];
        let flows = [((NodeId(2), flow.id), Span::secs(5))].into();
        ingress.directory.set_stranded(Stranded { flows, ..Stranded::default() });
        ingress.wait(1);
        assert_eq!(ingress.send(segment()), expected);
    }
}

#[test]
fn a_datagrams_fragments_all_go_where_its_service_does() {
    let mut ingress = Ingress::new(&[2, 3]);
    let gateways = |ingress: &mut Ingress, id: u8, port| {
        let datagram = ported([40_000 + u16::from(id), port], &[0; 200]);
        fragments(["10.0.0.1", "10.60.0.7"], id, &datagram).map(|it| ingress.send(it))
    };
    assert_eq!(gateways(&mut ingress, 1, 5060), [2, 2]);
    let port = ingress.traffic.flows(ingress.now)[0].services.unwrap().ports[1];
    let kinds = [(NodeId(2), FlowKind::Service(port))].into();
    ingress.directory.set_stranded(Stranded { kinds, ..Stranded::default() });
    ingress.wait(1);
    assert_eq!([(2, 5060), (3, 80)].map(|(id, port)| gateways(&mut ingress, id, port)), [[3, 3], [2, 2]]);
}

#[test]
fn an_anycast_connection_that_has_fled_to_the_standby_stays_through_its_drain() {
    let mut ingress = Ingress::new(&[2, 3, 4]);
    let segment = |flags| packet("10.0.0.1", "10.53.0.1", 6, &header(1, flags));
    assert_eq!([SYN, ACK].map(|flags| ingress.send(segment(flags))), [2, 2]);
    let (flow, ..) = ingress.traffic.remembered_flows(ingress.now, |_, _| true)[0];
    let flows = [((NodeId(2), flow.id), Span::secs(5))].into();
    ingress.directory.set_stranded(Stranded { flows, ..Stranded::default() });
    ingress.wait(1);
    assert_eq!(ingress.send(segment(ACK)), 3);
    ingress.announce(3, true);
    assert_eq!(ingress.send(segment(ACK)), 3);
}

#[test]
fn a_silent_connection_does_not_leave_the_standby_for_a_node_that_drops_its_priority() {
    let mut ingress = Ingress::new(&[2, 3]);
    ingress.strand(Some(Priority::Normal));
    assert_eq!([SYN, ACK].map(|flags| ingress.gateway(1, flags)), [3, 3]);
    let (flow, ..) = ingress.traffic.remembered_flows(ingress.now, |_, _| true)[0];
    ingress.directory.set_stranded(Stranded {
        kinds: [(NodeId(2), FlowKind::Priority(Priority::Normal))].into(),
        flows: [((NodeId(3), flow.id), Span::secs(5))].into(),
    });
    ingress.wait(1);
    assert_eq!(ingress.gateway(1, ACK), 3);
}
