//! What a relay, a crash and a change of keys can and cannot do to the sessions.

mod rig;

use std::collections::BTreeSet;

use neap_core::{NodeId, Span};
use rand::RngExt;
use rand::seq::IndexedRandom;

use self::rig::{HEADER, LIFE, Message, ONE_WAY, PAYLOAD, Packet, Rig};
use crate::testing::key;
use crate::{Need, Needs, Refused, Sender, Summary};

/// A round trip, and the steps in which the rig looks.
const ROUND_TRIP: Span = Span(2 * ONE_WAY.0 + 10_000);
const CALL: u8 = 1;
const CONFIRMATION: u8 = 3;

fn handshakes(rig: &mut Rig, node: u16) -> u64 {
    rig.end(node).exchange.counts().handshakes
}

#[test]
fn nothing_is_sent_until_a_packet_needs_it_and_one_round_trip_then_serves_both_ways() {
    let mut rig = Rig::new(3, 0);
    rig.run_for(Span::secs(5));
    assert!(rig.seen.is_empty());
    assert!(rig.connect(1, 2) <= ROUND_TRIP);
    assert!(rig.connect(2, 1) <= Span::millis(5));
    rig.run_for(LIFE * 2);
    assert_eq!(
        Vec::from_iter(rig.seen.iter().map(|it| (it.bytes[0], it.bytes.len()))),
        [(1, 153), (2, 105), (3, 23)]
    );
    assert_eq!(rig.end(1).keyring.entries[&NodeId(2)].opening.len(), 0, "idle keys are dropped");
}

#[test]
fn a_packet_opens_once_and_only_at_its_egress_in_the_name_of_its_ingress() {
    let mut rig = Rig::new(3, 0);
    [(1, 2), (1, 3), (3, 2), (2, 1)].into_iter().for_each(|(from, to)| _ = rig.connect(from, to));
    let packet = rig.seal(1, 2).unwrap();
    assert_ne!(packet.payload, PAYLOAD);
    for (from, to) in [(1, 3), (3, 2), (2, 1)] {
        // The session's name is no secret, so the forger has the right one.
        let mut trailer = packet.trailer;
        trailer[..2].copy_from_slice(&rig.seal(from, to).unwrap().trailer[..2]);
        assert_eq!(rig.open(Packet { from, to, trailer, ..packet }), Err(Refused::Unauthentic));
    }
    for bit in 0..8 * 38 {
        let mut forged = packet;
        *forged.payload.iter_mut().chain(&mut forged.trailer).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        assert!(rig.open(forged).is_err());
    }
    let Packet { mut payload, trailer, .. } = packet;
    assert!(rig.end(2).keyring.open(NodeId(1), b"forged", &mut { payload }, &trailer).is_err());
    assert_eq!([rig.open(packet), rig.open(packet)], [Ok(()), Err(Refused::Replayed)]);
    assert!(rig.end(1).keyring.reopen(NodeId(2), HEADER, &mut payload, &trailer) && payload == PAYLOAD);
}

#[test]
fn a_node_of_the_fleet_cannot_pass_for_another() {
    let mut rig = Rig::new(3, 0);
    rig.edit(1, |it| it.own = vec![key(NodeId(3))]);
    for _ in 0..30 {
        assert!(!rig.delivers(1, 2) && !rig.delivers(2, 1));
        rig.run_for(Span::millis(100));
    }
    assert_eq!(handshakes(&mut rig, 2), 0);
    let now = rig.now;
    assert_eq!(rig.end(2).exchange.summary(now, NodeId(1)), Summary::Unanswered);
}

#[test]
fn a_host_without_aes_is_understood_at_either_end() {
    for lacking in [1, 2] {
        let mut rig = Rig::new(2, 0);
        rig.end(lacking).exchange.lack_aes();
        rig.connect(1, 2);
        rig.connect(2, 1);
        assert_eq!(rig.end(1).keyring.entries[&NodeId(2)].opening[0].cipher, neap_cipher::Cipher::ChaCha);
    }
}

#[test]
fn keys_in_use_are_replaced_without_a_wait_though_handshakes_are_lost() {
    let mut rig = Rig::connected();
    let mut rng = rig.rng.clone();
    rig.drops = Box::new(move |_| rng.random_bool(0.5));
    rig.flow((1, 2), LIFE * 4);
    assert!((5..=10).contains(&handshakes(&mut rig, 1)), "{}", handshakes(&mut rig, 1));
}

#[test]
fn a_late_host_repeats_its_calls_less() {
    let calls = |lateness| {
        let mut rig = Rig::new(2, 0);
        rig.end(1).exchange.set_lateness(lateness);
        rig.drops = Box::new(|_| true);
        assert!(rig.seal(1, 2).is_none());
        rig.run_for(Span::secs(4));
        rig.seen.len()
    };
    assert_eq!([Span::ZERO, Span::secs(3)].map(calls), [7, 2]);
}

#[test]
fn sessions_that_began_together_are_not_renewed_together() {
    let (mut rig, others) = (Rig::new(61, 0), 2..=61);
    let mut most = 0;
    for step in 0..LIFE.0 / Span::secs(5).0 {
        let before = handshakes(&mut rig, 1);
        others.clone().for_each(|to| _ = rig.seal(1, to));
        rig.run_for(Span::secs(5));
        most = most.max((handshakes(&mut rig, 1) - before) * u64::from(step > 0));
    }
    assert!(handshakes(&mut rig, 1) == 120 && most <= 15, "{most} in 5 s");
}

#[test]
fn a_key_that_cannot_be_replaced_stops_sealing_before_the_other_end_forgets_it() {
    let mut rig = Rig::connected();
    rig.drops = Box::new(|_| true);
    rig.flow((1, 2), Span::secs(174));
    let last = [rig.seal(1, 2), rig.seal(2, 1)];
    rig.run_for(Span::secs(10));
    assert!(rig.seal(1, 2).is_none() && rig.seal(2, 1).is_none());
    assert_eq!(last.map(|it| rig.open(it.unwrap())), [Ok(()); 2]);
}

#[test]
fn a_key_whose_counters_are_half_used_is_replaced_early() {
    let mut rig = Rig::connected();
    rig.end(1).keyring.entries[&NodeId(2)].sealing[0].wear_out();
    rig.flow((1, 2), Span::secs(1));
    assert_eq!(handshakes(&mut rig, 1), 2);
}

#[test]
fn an_orderly_restart_opens_what_was_under_way_and_nothing_twice() {
    let mut rig = Rig::connected();
    let [late, early, next] = [(); 3].map(|()| rig.seal(1, 2).unwrap());
    rig.open(early).unwrap();
    let (old, run) = (rig.end(2).keyring.clone(), rig.end(2).exchange.run());
    rig.restart(2);
    assert!(old.open(NodeId(1), HEADER, &mut { late.payload }, &late.trailer).is_err());
    rig.restart(2);
    assert_eq!([early, late, next, late].map(|it| rig.open(it).is_ok()), [false, true, true, false]);
    assert!(rig.delivers(2, 1) && handshakes(&mut rig, 2) == 0);
    assert_eq!(rig.end(2).exchange.run(), run);
}

#[test]
fn threads_that_seal_behind_a_handover_share_no_keystream_with_any_other_run() {
    let (mut rig, mut ciphertexts) = (Rig::connected(), BTreeSet::new());
    for used in [2, 0, 0, 1, 3] {
        (0..used).for_each(|_| assert!(ciphertexts.insert(rig.seal(1, 2).unwrap().payload)));
        let old = rig.end(1).keyring.clone();
        rig.restart(1);
        let Sender::Sealed(key) = old.sender(NodeId(2)) else { unreachable!() };
        for mut payload in [PAYLOAD; 5] {
            key.seal(HEADER, &mut payload);
            assert!(ciphertexts.insert(payload));
        }
    }
    assert!(rig.delivers(1, 2));
}

#[test]
fn an_egress_that_has_crashed_is_usable_a_round_trip_after_its_record_and_two_without_that() {
    for has_record in [true, false] {
        let mut rig = Rig::connected();
        rig.crash(2);
        let (now, run) = (rig.now, rig.end(2).exchange.run());
        has_record.then(|| rig.end(1).exchange.hear_of_run(now, NodeId(2), run));
        assert!(rig.connect(1, 2) <= if has_record { ROUND_TRIP } else { ROUND_TRIP + ONE_WAY });
    }
}

#[test]
fn a_confirmation_that_is_lost_after_a_crash_is_repeated() {
    let (mut rig, mut is_first) = (Rig::connected(), true);
    rig.drops = Box::new(move |it| it.bytes[0] == CONFIRMATION && std::mem::take(&mut is_first));
    rig.crash(2);
    assert!(rig.connect(1, 2) < Span::millis(300));
}

#[test]
fn a_node_whose_clock_was_set_back_is_told_which_stamp_to_use() {
    let mut rig = Rig::new(2, 0);
    rig.end(1).clock_ahead = Span::secs(86_400);
    rig.connect(1, 2);
    rig.end(1).clock_ahead = Span::ZERO;
    rig.crash(1);
    assert!(rig.connect(1, 2) < Span::millis(250));
}

/// Each end then refuses the other's calls as too old.
#[test]
fn a_relay_cannot_part_two_nodes_by_replaying_calls_from_when_both_clocks_were_ahead() {
    let mut rig = Rig::new(2, 0);
    rig.drops = Box::new(|_| true);
    for (node, other) in [(1, 2), (2, 1)] {
        rig.end(node).clock_ahead = Span::secs(86_400);
        rig.seal(node, other);
    }
    rig.run_for(ONE_WAY);
    rig.drops = Box::new(|_| false);
    for node in [1, 2] {
        rig.end(node).clock_ahead = Span::ZERO;
        rig.crash(node);
    }
    rig.seen.clone().iter().for_each(|it| rig.post(it));
    rig.run_for(Span::secs(1));
    rig.connect(1, 2);
}

#[test]
fn a_revocation_ends_the_sessions_at_once_even_if_it_comes_during_a_restart() {
    for restarts in [false, true] {
        let mut rig = Rig::connected();
        let (packet, stolen) = (rig.seal(1, 2).unwrap(), key(NodeId(1)).public);
        rig.end(2).directory.revoked.insert(stolen);
        if restarts {
            rig.restart(2)
        } else {
            rig.edit(2, |_| {})
        }
        assert_eq!(rig.open(packet), Err(Refused::Unknown));
        rig.crash(1);
        for _ in 0..50 {
            assert!(!rig.delivers(1, 2) && rig.seal(2, 1).is_none());
            rig.run_for(Span::millis(100));
        }
    }
}

#[test]
fn a_key_is_rotated_without_a_wait_whichever_end_is_told_first_and_the_old_one_then_opens_nothing() {
    for order in [[1, 2], [2, 1]] {
        let (mut rig, new) = (Rig::connected(), key(NodeId(77)));
        let old = rig.seal(1, 2).unwrap();
        rig.edit(1, |it| it.own.insert(0, new.clone()));
        for node in order {
            rig.flow((1, 2), Span::secs(2));
            rig.edit(node, |it| _ = it.keys.insert(NodeId(1), vec![new.public]));
        }
        rig.flow((1, 2), Span::secs(8));
        rig.edit(1, |it| it.own.truncate(1));
        rig.flow((1, 2), Span::secs(20));
        assert_eq!(rig.open(old), Err(Refused::Unknown));
    }
}

#[test]
fn a_caller_reaches_a_node_that_has_either_of_its_two_listed_keys() {
    for held in [2, 77] {
        let mut rig = Rig::new(2, 0);
        rig.edit(1, |it| it.keys.get_mut(&NodeId(2)).unwrap().push(key(NodeId(77)).public));
        rig.edit(2, |it| it.own = vec![key(NodeId(held))]);
        assert!(rig.connect(1, 2) <= ROUND_TRIP);
    }
}

#[test]
fn a_node_that_only_prefers_sealing_makes_no_packet_wait() {
    let mut rig = Rig::new(3, 0);
    rig.end(1)
        .exchange
        .set_needs(Needs { own: Need::Plain, others: [(NodeId(2), Need::Preferred)].into_iter().collect() });
    rig.run_for(ONE_WAY);
    let is_plain =
        |rig: &mut Rig| [2, 3].map(|it| matches!(rig.end(1).keyring.sender(NodeId(it)), Sender::Plain));
    assert_eq!(is_plain(&mut rig), [true, true]);
    rig.run_for(ROUND_TRIP);
    assert_eq!(is_plain(&mut rig), [false, true]);
}

#[test]
fn a_flood_of_forged_and_replayed_messages_costs_no_key_exchange_and_delays_no_true_call() {
    const NODES: u16 = 20;
    let mut rig = Rig::new(NODES, 0);
    (2..=NODES).for_each(|node| _ = rig.connect(node, 1));
    let recorded = Vec::from_iter(rig.seen.iter().filter(|it| it.to == 1).cloned());
    rig.run_for(Span::secs(5));
    let before = rig.end(1).work;
    rig.crash(2);
    let mut connected = None;
    for step in 0..800 {
        for message in &recorded {
            let mut forged = message.clone();
            *forged.bytes.last_mut().unwrap() ^= 1;
            let stranger = Message { from: rig.rng.random_range(NODES + 1..u16::MAX), ..message.clone() };
            [message, &forged, &stranger].into_iter().for_each(|it| rig.post(it));
        }
        connected = connected.or(rig.delivers(2, 1).then_some(step));
        rig.run_for(Span::millis(10));
    }
    assert!(connected.is_some_and(|step| step <= 5), "{connected:?}");
    assert_eq!(rig.end(1).work - before, 1);
    assert_eq!(rig.end(1).keyring.entries.len(), usize::from(NODES) - 1);
    assert!(rig.end(1).exchange.counts().forged > 40_000);
}

#[test]
fn packets_that_are_forged_in_all_names_cause_no_more_handshakes_in_a_larger_fleet() {
    const NODES: u16 = 250;
    let mut rig = Rig::new(NODES, 0);
    let mut flood = |seconds| {
        let before = handshakes(&mut rig, 1);
        for _ in 0..seconds {
            for from in 2..=NODES {
                assert!(rig.open(Packet { from, to: 1, payload: PAYLOAD, trailer: [0; _] }).is_err());
            }
            rig.run_for(Span::secs(1));
        }
        handshakes(&mut rig, 1) - before
    };
    assert_eq!(flood(1), u64::from(NODES) - 1, "after a crash, all must be called at once");
    assert!(flood(20) <= 20 * 25);
}

#[test]
fn old_calls_that_are_replayed_to_a_node_after_its_crash_do_not_put_its_own_call_off() {
    let mut rig = Rig::new(2, 0);
    for _ in 0..100 {
        rig.crash(1);
        rig.connect(1, 2);
        rig.run_for(Span::millis(100));
    }
    let calls = Vec::from_iter(rig.seen.iter().filter(|it| it.from == 1 && it.bytes[0] == CALL).cloned());
    rig.crash(2);
    let is_delivered = |call| {
        rig.post(call);
        rig.run_for(Span::millis(100));
        rig.delivers(1, 2)
    };
    assert!(calls[..5].iter().any(is_delivered));
}

#[test]
fn a_stolen_node_that_calls_without_end_gets_twenty_key_exchanges_a_second() {
    let mut rig = Rig::connected();
    let before = rig.end(2).work;
    for _ in 0..200 {
        rig.crash(1);
        rig.seal(1, 2);
        rig.run_for(Span::millis(5));
    }
    assert!(rig.end(2).work - before <= 21, "{}", rig.end(2).work - before);
}

#[test]
fn a_message_is_valid_neither_for_another_node_nor_back_at_its_sender_nor_when_changed() {
    let mut rig = Rig::new(3, 0);
    rig.drops = Box::new(|_| true);
    rig.seal(1, 2);
    rig.run_for(ONE_WAY);
    let call = rig.seen[0].clone();
    assert_eq!(call.bytes[0], CALL);
    for (from, to) in [(1, 3), (3, 2), (2, 1)] {
        rig.post(&Message { from, to, ..call.clone() });
    }
    for bit in 0..8 * call.bytes.len() {
        let mut forged = call.clone();
        forged.bytes[bit / 8] ^= 1 << (bit % 8);
        rig.post(&forged);
        rig.post(&Message { bytes: call.bytes[..bit / 8].into(), ..call.clone() });
        rig.run_for(Span(1));
    }
    assert_eq!([1, 2, 3].map(|it| handshakes(&mut rig, it)), [0; 3]);
}

/// The relay records all, and at random drops, replays and alters it, while the ends crash and restart.
#[test]
fn whatever_happens_no_keystream_repeats_nothing_opens_twice_and_the_ends_then_meet() {
    for seed in 0..40 {
        let mut rig = Rig::new(2, seed);
        rig.life = Span::secs(rig.rng.random_range(1..20));
        [1, 2].into_iter().for_each(|node| rig.edit(node, |_| {}));
        let (mut sent, mut ciphertexts, mut opened) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for _ in 0..1500 {
            let node = rig.rng.random_range(1..=2);
            match rig.rng.random_range(0..200) {
                0 => {
                    rig.end(node).clock_ahead = Span::secs(rig.rng.random_range(0..100));
                    rig.crash(node);
                }
                1..3 => rig.restart(node),
                3..10 => {
                    let kind = rig.rng.random_range(0..8);
                    rig.drops = Box::new(move |it| it.bytes[0] == kind);
                }
                10..40 if let Some(message) = rig.seen.choose(&mut rig.rng).cloned() => rig.post(&message),
                40..45 => {
                    let (now, run) = (rig.now, rig.rng.random());
                    rig.end(node).exchange.hear_of_run(now, NodeId(3 - node), run);
                }
                _ => {}
            }
            if let Some(packet) = rig.seal(node, 3 - node) {
                assert!(ciphertexts.insert(packet.payload), "seed {seed}");
                sent.push(packet);
            }
            for packet in [sent.last(), sent.choose(&mut rig.rng)].into_iter().flatten() {
                assert!(rig.open(*packet).is_err() || opened.insert(*packet), "seed {seed}");
            }
            rig.run_for(Span::millis(10));
        }
        assert!(opened.len() > 100, "seed {seed}");
        rig.drops = Box::new(|_| false);
        let took = rig.connect(1, 2) + rig.connect(2, 1);
        assert!(took < Span::secs(6), "seed {seed}: {took:?}");
    }
}

#[test]
fn a_call_that_comes_before_its_callers_key_is_answered_as_soon_as_that_has_come() {
    // An id that has had another holder is listed without a key.
    for is_listed in [false, true] {
        let (mut rig, caller) = (Rig::new(2, 0), neap_core::NodeId(1));
        let keys = rig.end(2).directory.keys[&caller].clone();
        rig.edit(2, |it| {
            _ = if is_listed { it.keys.insert(caller, Vec::new()) } else { it.keys.remove(&caller) }
        });
        // A daemon that has just started on a busy host repeats no call for so long.
        rig.end(1).exchange.set_lateness(Span::secs(3));
        assert!(!rig.delivers(1, 2));
        rig.run_for(Span::millis(500));
        rig.edit(2, |_| {});
        assert!(rig.seen.iter().all(|it| it.from == 1));
        rig.edit(2, |it| _ = it.keys.insert(caller, keys));
        assert!(rig.connect(1, 2) < ROUND_TRIP);
    }
}
