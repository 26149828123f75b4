//! A running connection that the ingress does not know, as when its LAN has just come over from another gateway.

use super::{ACK, Ingress, RST};
use crate::sources::packet;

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
fn a_connection_from_another_gateway_finds_the_farthest_of_three_nodes() {
    let mut ingress = Ingress::new(&[2, 3, 4]);
    for _ in 0..2 {
        let node = ingress.tcp(1, ACK);
        assert!(node == 4 || !ingress.answer(node, 1, RST));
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

/// Sends a segment from port 1 a second after the last. It acknowledges the server's first 200 bytes.
fn segment(ingress: &mut Ingress, sequence: u8, options: &[u8], data: &[u8]) -> u16 {
    let header = [0, 1, 0, 80, 0, 0, 0, sequence, 0, 0, 0, 200, 0x50 + 4 * options.len() as u8, ACK];
    ingress.wait(1);
    ingress.both(|from, to| packet(from, to, 6, &[&header[..], &[0; 6], options, data].concat()))
}

/// Sends the byte with this number.
fn byte(ingress: &mut Ingress, sequence: u8) -> u16 {
    segment(ingress, sequence, &[], b"?")
}

#[test]
fn an_idle_connection_from_before_a_start_without_state_finds_its_node_though_no_other_sends_a_reset() {
    let mut ingress = Ingress::new(&[3]);
    ingress.wait(14);
    ingress.announce(2, false);
    assert!((0..3).any(|_| byte(&mut ingress, 1) == 3));
    assert!((2..20).all(|sequence| byte(&mut ingress, sequence) == 3));
    assert_eq!(byte(&mut ingress, 19), 3, "a later loss is no reason to look further");
    assert!(ingress.answer(3, 1, RST));
}

#[test]
fn a_download_finds_its_node_when_the_server_sends_its_data_again() {
    let mut ingress = Ingress::new(&[2, 3]);
    let sack = |first| [1, 1, 5, 10, 0, 0, 0, first, 0, 0, 0, first + 10];
    assert_eq!([220, 100, 100, 220].map(|first| segment(&mut ingress, 1, &sack(first), &[])), [2, 2, 3, 3]);
}

#[test]
fn losses_on_the_way_to_the_right_node_cost_no_reset_however_long_the_connection_then_rests() {
    let mut ingress = Ingress::new(&[2, 3]);
    assert_eq!([1, 1, 1].map(|sequence| byte(&mut ingress, sequence)), [2, 2, 3]);
    ingress.wait(600);
    assert_eq!(byte(&mut ingress, 2), 3);
    assert!(!ingress.answer(3, 1, RST));
    assert_eq!([2, 2, 3].map(|sequence| byte(&mut ingress, sequence)), [2; 3]);
}

#[test]
fn the_old_gateway_withholds_the_reset_for_the_new_ones_wrong_guess_while_the_right_node_lives() {
    let mut ingress = Ingress::new(&[2, 3]);
    ingress.open(1);
    assert!(!ingress.answer(3, 1, RST));
    ingress.lose(&[2]);
    ingress.wait(6);
    assert!(ingress.answer(3, 1, RST));
}

#[test]
fn what_is_sent_again_because_its_node_is_briefly_away_goes_to_no_other() {
    for is_orderly in [true, false] {
        let mut ingress = Ingress::new(&[2, 3]);
        assert_eq!([1, 2].map(|sequence| byte(&mut ingress, sequence)), [2; 2]);
        if is_orderly { &mut ingress.restarting } else { &mut ingress.lost }.push(2);
        assert_eq!([3; 3].map(|sequence| byte(&mut ingress, sequence)), [2; 3]);
        (ingress.restarting, ingress.lost) = Default::default();
        assert_eq!([3; 3].map(|sequence| byte(&mut ingress, sequence)), [2; 3]);
        assert!((0..4).any(|_| byte(&mut ingress, 3) == 3), "a node that stays silent is still left");
    }
}

#[test]
fn nor_does_it_if_a_node_that_has_answered_falls_silent_unnoticed() {
    let mut ingress = Ingress::new(&[2, 3]);
    let mut request = |number| {
        let segment = [0, 1, 0, 80, 0, 0, 0, number, 0, 0, 0, number, 0x50, ACK, 0, 0, 0, 0, 0, 0, b'?'];
        ingress.wait(1);
        ingress.both(|from, to| packet(from, to, 6, &segment))
    };
    assert_eq!([1, 2, 3, 4].map(&mut request), [2; 4]);
    assert_eq!([4; 5].map(&mut request), [2; 5]);
    assert_eq!(request(4), 3, "the old gateway may have delivered the first requests too");
}

/// The nodes of three tries of a connection that was idle when its address got a second node, after so many other flows.
fn tries_after_a_rest(flows: u16) -> [u16; 3] {
    let mut ingress = Ingress::with_limit(1 << 16, &[3]);
    (1..=flows + 1).for_each(|port| _ = ingress.open(port));
    ingress.wait(60);
    ingress.announce(2, false);
    ingress.wait(60);
    [1; 3].map(|sequence| byte(&mut ingress, sequence))
}

#[test]
fn nor_if_a_node_that_this_run_has_sent_it_to_stalls_before_its_first_data() {
    assert_eq!(tries_after_a_rest(0), [3; 3]);
}

#[test]
#[should_panic(expected = "known issue: a stall passes for a wrong guess")]
fn that_holds_on_a_busy_sender_too() {
    assert_eq!(tries_after_a_rest(10_000), [3; 3], "known issue: a stall passes for a wrong guess");
}

#[test]
fn a_probe_with_the_last_segment_delays_no_search() {
    let mut ingress = Ingress::new(&[2, 3]);
    assert_eq!([1, 2, 3, 3, 1].map(|sequence| byte(&mut ingress, sequence)), [2, 2, 2, 2, 3]);
}

#[test]
fn one_loss_moves_no_connection_and_every_other_try_goes_to_the_likeliest_node() {
    let mut ingress = Ingress::new(&[2, 3, 4]);
    assert_eq!([1, 1, 2, 2].map(|sequence| byte(&mut ingress, sequence)), [2; 4]);
    assert_eq!([2; 5].map(|sequence| byte(&mut ingress, sequence)), [3, 2, 4, 2, 3]);
}

#[test]
fn a_restart_keeps_neither_a_node_that_is_only_being_tried_nor_one_that_has_denied_the_connection() {
    for (tries, is_denied, node) in [(3, false, 2), (1, true, 3)] {
        let mut ingress = Ingress::new(&[2, 3]);
        (0..tries).for_each(|_| _ = byte(&mut ingress, 1));
        assert!(!is_denied || !ingress.answer(2, 1, RST));
        let mut next = Ingress::restored(&ingress.traffic.connections.save(ingress.directory.table(), true));
        [2, 3].into_iter().for_each(|node| next.announce(node, false));
        assert_eq!(byte(&mut next, 1), node);
    }
}

#[test]
#[should_panic(expected = "known issue: a UDP flow from another gateway is not sought")]
fn a_udp_session_from_another_gateway_finds_its_node() {
    let (mut old, mut new) = (Ingress::new(&[2, 3]), Ingress::new(&[2, 3]));
    old.wait(60);
    old.announce(2, true);
    assert_eq!(old.udp(1), 3);
    old.announce(2, false);
    assert_eq!(old.udp(1), 3);
    let is_found = (0..10).any(|_| {
        new.wait(1);
        new.udp(1) == 3
    });
    assert!(is_found, "known issue: a UDP flow from another gateway is not sought");
}

#[test]
fn a_restart_keeps_the_node_that_has_answered_a_try() {
    let mut ingress = Ingress::new(&[2, 3]);
    assert_eq!([1; 3].map(|sequence| byte(&mut ingress, sequence)), [2, 2, 3]);
    let acknowledgement = [0, 1, 0, 80, 0, 0, 0, 2, 0, 0, 0, 201, 0x50, ACK, 0, 0, 0, 0, 0, 0];
    assert_eq!(ingress.both(|from, to| packet(from, to, 6, &acknowledgement)), 3);
    let mut next = Ingress::restored(&ingress.traffic.connections.save(ingress.directory.table(), true));
    [2, 3].into_iter().for_each(|node| next.announce(node, false));
    assert_eq!(byte(&mut next, 2), 3);
}

#[test]
#[should_panic(expected = "known issue: keepalives start no search")]
fn an_idle_connection_finds_its_node_before_its_keepalives_run_out() {
    let mut ingress = Ingress::new(&[2, 3]);
    assert!(
        (0..9).any(|_| segment(&mut ingress, 1, &[], &[]) == 3),
        "known issue: keepalives start no search"
    );
}

#[test]
fn a_reset_by_the_servers_other_gateway_reaches_a_client_that_still_sends_by_this_one() {
    let mut ingress = Ingress::new(&[2, 3]);
    ingress.open(1);
    assert_eq!([(); 3].map(|()| ingress.answer(3, 1, RST)), [false; 3], "the client may have gone over");
    assert_eq!(ingress.tcp(1, ACK), 2);
    assert!(ingress.answer(3, 1, RST));
}

#[test]
fn a_client_that_once_came_back_is_not_reset_when_it_goes_over_again() {
    let mut ingress = Ingress::new(&[2, 3]);
    ingress.open(1);
    for _ in 0..3 {
        assert!(!ingress.answer(3, 1, RST));
        assert_eq!(ingress.tcp(1, ACK), 2);
        ingress.wait(60);
        assert_eq!(ingress.tcp(1, ACK), 2);
    }
}

#[test]
fn nor_if_it_does_so_at_once_but_has_had_answers_meanwhile() {
    let mut ingress = Ingress::new(&[2, 3]);
    ingress.open(1);
    assert!(!ingress.answer(3, 1, RST));
    assert_eq!([ingress.tcp(1, ACK), byte(&mut ingress, 1)], [2, 2]);
    assert!(!ingress.answer(3, 1, RST));
}

#[test]
fn a_true_reset_ends_a_search_though_it_always_returns_by_one_node() {
    for way_back in [2, 3] {
        let mut ingress = Ingress::new(&[2, 3]);
        let passes = [(); 2].map(|()| {
            byte(&mut ingress, 1);
            ingress.answer(way_back, 1, RST)
        });
        assert_eq!(passes, [false, true], "by node {way_back}");
    }
}

#[test]
fn a_wrong_nodes_late_resets_are_not_held_against_the_next() {
    let mut ingress = Ingress::new(&[2, 3]);
    assert_eq!(byte(&mut ingress, 1), 2);
    assert!(!ingress.answer(2, 1, RST));
    assert_eq!(ingress.tcp(1, ACK), 3);
    assert!(!ingress.answer(2, 1, RST));
    assert_eq!(byte(&mut ingress, 2), 3);
    assert!(!ingress.answer(2, 1, RST));
}

#[test]
fn the_only_reset_of_a_server_that_has_accepted_by_its_other_gateway_passes() {
    for (accepted_by, passes) in [(3, true), (2, false)] {
        let mut ingress = Ingress::new(&[2, 3]);
        assert_eq!(ingress.tcp(1, super::SYN), 2);
        assert!(ingress.answer(accepted_by, 1, super::SYN | ACK));
        assert_eq!(ingress.tcp(1, ACK), 2);
        assert_eq!(ingress.answer(3, 1, RST), passes);
    }
}

#[test]
fn that_lets_no_third_nodes_reset_pass() {
    let mut ingress = Ingress::new(&[2, 3, 4]);
    assert_eq!(ingress.tcp(1, super::SYN), 2);
    assert!(ingress.answer(3, 1, super::SYN | ACK));
    assert_eq!(ingress.tcp(1, ACK), 2);
    assert_eq!([4, 3].map(|node| ingress.answer(node, 1, RST)), [false, true]);
}

/// The client has been at another gateway for a moment, and the resets for that one's guess are still under way.
#[test]
#[should_panic(expected = "known issue: a late reset passes for the answer to new data")]
fn an_upload_outlasts_a_flap_of_its_gateway() {
    let mut ingress = Ingress::new(&[2, 3]);
    ingress.open(1);
    assert_eq!(byte(&mut ingress, 1), 2);
    assert!(!ingress.answer(3, 1, RST));
    assert_eq!([4, 5].map(|sequence| byte(&mut ingress, sequence)), [2; 2]);
    assert!(!ingress.answer(3, 1, RST), "known issue: a late reset passes for the answer to new data");
}
