//! Flows keep their detours through a restart of either end.

use neap_core::Span;

use crate::network::{Network, StreamId};
use crate::restarts::{lost_by_restart_of, narrow};

const SHORT_QUEUE_MS: u64 = 20;
/// A measurement of the tunnel does not overflow this.
const DEEP_QUEUE_MS: u64 = 100;

/// Node 1 sends more to node 2 than their tunnel carries, and the rest needs a detour by node 3.
fn overflowing_triangle(detour_ms: u64, queue_ms: u64) -> (Network, [StreamId; 4]) {
    let mut network = Network::new(3, &[(1, 2), (2, 3)]);
    network.plug_delayed(&[(1, 3, detour_ms)]);
    narrow(&mut network, 1, 2, 6.0, queue_ms);
    network.start_all();
    let streams = [(); 4].map(|()| network.stream(1, 2, 1100));
    (network, streams)
}

/// How often node 1 has left a detour as broken.
fn repairs(network: &Network) -> usize {
    network[1].change_log.matches("detour 2 repair").count()
}

#[test]
#[should_panic(expected = "known issue: a detour outlives its tunnel")]
fn a_detour_whose_tunnel_does_not_come_back_from_a_restart_is_left_at_once() {
    let (mut network, streams) = overflowing_triangle(5, SHORT_QUEUE_MS);
    network.until_nothing_is_lost(&streams);
    let before = repairs(&network);
    network.stop(2);
    let gone = network.now;
    network.wire(3, 2).drop_if(|_| true);
    network.start(2);
    network.until("the detour is left", |network| repairs(network) > before);
    assert!(network.now - gone < Span::millis(470), "known issue: a detour outlives its tunnel");
}

#[test]
fn a_detour_is_kept_though_its_relay_reports_a_restart_only_when_that_is_over() {
    let (mut network, streams) = overflowing_triangle(80, SHORT_QUEUE_MS);
    network.until_nothing_is_lost(&streams);
    let before = repairs(&network);
    network.restart(2);
    network.until_nothing_is_lost(&streams);
    assert_eq!(repairs(&network), before, "{}", network[1].change_log);
}

/// A deep queue would hide a moment without the detour. So not one packet of a second stream may take the full tunnel.
#[test]
fn a_restart_of_either_end_sends_no_packet_of_a_detour_by_the_full_tunnel() {
    let (mut network, streams) = overflowing_triangle(5, DEEP_QUEUE_MS);
    for node in [1, 2] {
        let before = network.until_nothing_is_lost(&streams);
        let sent = streams.map(|stream| network[stream].sent.len());
        network.restart(node);
        network.run_for(Span::secs(1));
        assert_eq!(network.lost(&streams), before);
        let count_by = |relays| {
            let has_such = |&(stream, sent): &(StreamId, usize)| {
                network[stream].arrived_since(sent).any(|it| it.relays == relays)
            };
            streams.into_iter().zip(sent).filter(has_such).count()
        };
        assert!(count_by(0) <= 1 && count_by(1) >= 3, "{} direct, {} detoured", count_by(0), count_by(1));
    }
}

#[test]
pub fn a_restart_loses_nothing_of_flows_that_need_a_detour() {
    let (mut network, streams) = overflowing_triangle(5, SHORT_QUEUE_MS);
    assert_eq!(lost_by_restart_of(&mut network, 1, &streams), 0);
    // The new daemon has no state, so it soon measures the tunnel again. That overflows the tunnel's short queue.
    let back = network.now;
    network.until("the tunnel has been measured", |network| {
        network.now - network.wire(1, 2).last_overflow.max(back) > Span::secs(3)
    });
    assert_eq!(lost_by_restart_of(&mut network, 2, &streams), 0);
    // By then the detour has been probed again.
    network.run_for(Span::millis(2500));
    assert_eq!(repairs(&network), 0, "{}", network[1].change_log);
}

/// The known loss of a few packets to the measurement is allowed, and a lost detour costs hundreds.
#[test]
fn a_detour_outlasts_a_restart_of_its_destination_while_its_ingress_is_still_measuring() {
    let (mut network, streams) = overflowing_triangle(5, SHORT_QUEUE_MS);
    assert_eq!(lost_by_restart_of(&mut network, 1, &streams), 0);
    let lost = lost_by_restart_of(&mut network, 2, &streams);
    assert!(lost < 10, "{lost}");
}

/// What two restarts of the relay lose, after it has lost a peer.
fn lost_by_restarts_of_a_relay(from: usize, relay: usize, to: usize, has_state: bool) -> [usize; 2] {
    let mut network = Network::new(5, &[(5, relay), (5, 3), (1, 2), (2, 3), (4, relay)]);
    network.plug_delayed(&[(1, 3, 5)]);
    narrow(&mut network, 1, 2, 6.0, DEEP_QUEUE_MS);
    if has_state {
        network.keep_state(relay);
    }
    network.start_all();
    // This leaves a gap in the numbers of its links.
    network[relay].config = network[relay].config.replace("[[peer]]\ninterface = 'to5'\n", "");
    network.reload(relay);
    let streams = [(); 4].map(|()| network.stream(from, to, 1100));
    [(); 2].map(|()| {
        network.run_for(Span::secs(12));
        lost_by_restart_of(&mut network, relay, &streams)
    })
}

#[test]
fn detours_outlast_the_restart_of_a_relay_that_all_of_them_pass() {
    for (from, relay, to) in [(4, 1, 2), (1, 2, 4)] {
        assert_eq!(lost_by_restarts_of_a_relay(from, relay, to, true), [0, 0]);
    }
}

#[test]
#[should_panic(expected = "known issue: a relay without state renumbers its links")]
fn so_they_do_if_it_keeps_no_state() {
    let [lost, _] = lost_by_restarts_of_a_relay(4, 1, 2, false);
    assert_eq!(lost, 0, "known issue: a relay without state renumbers its links");
}

/// Node 1 relays detoured flows, and stops for good. The other way is by node 5. Gives what they lose, and whether the
/// detours are left as broken within 0.4 s.
fn stop_of_a_relay(from: usize, to: usize, is_other_drained: bool) -> (usize, bool) {
    let mut network = Network::new(6, &[(1, 2), (2, 3), (4, 1), (6, 4)]);
    network.plug_delayed(&[(1, 3, 5), (6, 5, 2), (5, 2, 2)]);
    narrow(&mut network, 1, 2, 6.0, DEEP_QUEUE_MS);
    narrow(&mut network, 2, 1, 6.0, DEEP_QUEUE_MS);
    network.start_all();
    if is_other_drained {
        network.drain(5, None);
    }
    let streams = [(); 4].map(|()| network.stream(from, to, 1100));
    network.run_for(Span::secs(12));
    let (before, repaired) = (network.until_nothing_is_lost(&streams), network[from].change_log.len());
    network.stop(1);
    network.run_for(Span::millis(400));
    let is_left = network[from].change_log[repaired..].contains(&format!("detour {to} repair"));
    network.run_for(Span::secs(10));
    (network.lost(&streams) - before, is_left)
}

#[test]
fn detours_do_not_wait_for_a_relay_that_has_stopped_if_a_drained_one_leads_round_it() {
    for (from, to) in [(6, 2), (2, 6)] {
        let (lost, is_left) = stop_of_a_relay(from, to, true);
        assert!(is_left && lost < 200, "{lost} were lost, left: {is_left}");
    }
}

#[test]
#[should_panic(expected = "known issue: a drained way round is taken only after the stop")]
fn nor_do_they_lose_anything() {
    let lost = |is_drained| [(6, 2), (2, 6)].map(|(from, to)| stop_of_a_relay(from, to, is_drained).0);
    assert_eq!(lost(false), [0, 0]);
    assert_eq!(lost(true), [0, 0], "known issue: a drained way round is taken only after the stop");
}
