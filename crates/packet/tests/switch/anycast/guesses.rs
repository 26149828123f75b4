//! A running connection that the ingress does not know, as when its LAN has just come over from another gateway.

use super::{ACK, Ingress, RST};

#[test]
fn a_connection_that_never_came_this_way_goes_to_the_nearest_node_and_not_to_the_first() {
    let mut ingress = Ingress::new(&[3]);
    ingress.open(1);
    ingress.wait(60);
    ingress.announce(2, false);
    ingress.wait(60);
    assert_eq!([ingress.tcp(1, ACK), ingress.tcp(2, ACK)], [3, 2]);
}

#[test]
fn a_wrong_guess_costs_no_reset_and_the_other_node_is_tried() {
    let mut ingress = Ingress::new(&[2, 3]);
    assert_eq!([ingress.tcp(1, ACK), ingress.tcp(1, ACK)], [2, 2]);
    assert_eq!([ingress.answer(2, 1, RST), ingress.answer(2, 1, RST)], [false; 2]);
    assert_eq!(ingress.tcp(1, ACK), 3);
    assert!(ingress.answer(3, 1, RST), "the host must learn that neither has it");
}

#[test]
fn a_reset_by_the_node_that_had_the_connection_reaches_the_host() {
    let mut ingress = Ingress::new(&[2, 3]);
    ingress.open(1);
    assert_eq!([ingress.tcp(2, ACK), ingress.tcp(3, ACK)], [2, 2]);
    assert!(ingress.answer(2, 1, RST) && ingress.answer(2, 2, RST | ACK));
    ingress.wait(60);
    assert!(ingress.answer(2, 3, RST));
}

#[test]
#[should_panic(expected = "known issue: a connection from another gateway is sought at two nodes only")]
fn a_connection_from_another_gateway_finds_the_farthest_of_three_nodes() {
    let mut ingress = Ingress::new(&[2, 3, 4]);
    for _ in 0..2 {
        let node = ingress.tcp(1, ACK);
        let is_reset = node != 4 && ingress.answer(node, 1, RST);
        assert!(!is_reset, "known issue: a connection from another gateway is sought at two nodes only");
    }
    assert_eq!(ingress.tcp(1, ACK), 4);
}

#[test]
fn a_connection_from_another_gateway_tries_the_first_node_while_that_is_drained() {
    let mut ingress = Ingress::new(&[2]);
    ingress.wait(30);
    ingress.announce(3, false);
    ingress.wait(30);
    ingress.announce(2, true);
    assert_eq!([ingress.tcp(1, super::SYN), ingress.tcp(2, ACK)], [3, 2]);
}

#[test]
#[should_panic(expected = "known issue: a connection from before the start is sent to a newer node")]
fn an_idle_connection_from_before_a_start_without_state_stays_with_what_was_the_only_node() {
    let mut ingress = Ingress::new(&[3]);
    ingress.wait(14);
    ingress.announce(2, false);
    assert_eq!(
        ingress.tcp(1, ACK),
        3,
        "known issue: a connection from before the start is sent to a newer node"
    );
}
