//! Which connections go to another node, when one priority cannot reach the nearest.

use neap_core::{FlowKind, NodeId, Priority};
use neap_packet::Stranded;

use super::{ACK, Ingress, SYN};
use crate::sources::packet;

impl Ingress {
    fn strand(&mut self, priority: Option<Priority>) {
        let kinds = priority.into_iter().map(|it| (NodeId(2), FlowKind::Priority(it))).collect();
        self.directory.set_stranded(Stranded { kinds, ..Stranded::default() });
        self.wait(1);
    }

    /// The gateway of a segment for a host in the nodes' common network.
    fn gateway(&mut self, port: u8, flags: u8) -> u16 {
        let header = [&[1, port, 0, 80][..], &[0; 8], &[0x50, flags], &[0; 6]].concat();
        self.send(packet("10.0.0.1", "10.60.0.7", 6, &header))
    }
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
