//! Paths are checked from end to end, and left if they are dark although their tunnels seem sound.

use std::cell::Cell;
use std::rc::Rc;

use neap_api::control::Delivery;
use neap_core::wire::{Body, Message, Packet, Segment};
use neap_core::{Span, Time};
use neap_io::memory::Datagram;
use neap_packet::DataPacket;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::network::{Network, StreamId};
use crate::restarts::narrow;

const REPAIR: Span = Span::secs(10);
const MINUTE: Span = Span::secs(60);

/// From node 1 to nodes 3 and 4 it is 10 ms by node 2, and 60 ms by node 5. By nodes 6 and 2 it is 12 ms.
/// The stream to node 3 is under 1% of what enters the first tunnel.
fn diamond() -> (Network, StreamId) {
    diamond_with(|_| {})
}

fn diamond_with(configure: fn(&mut Network)) -> (Network, StreamId) {
    let tunnels = [(1, 2, 5), (2, 3, 5), (2, 4, 5), (1, 5, 30), (5, 3, 30), (5, 4, 30), (1, 6, 3), (6, 2, 4)];
    let mut network = Network::new(6, &tunnels.map(|(a, b, _)| (a, b)));
    for (a, b, delay_ms) in tunnels {
        [(a, b), (b, a)]
            .into_iter()
            .for_each(|(from, to)| network.wire(from, to).delay = Span::millis(delay_ms));
    }
    configure(&mut network);
    network.start_all();
    network.run_for(Span::secs(8));
    let stream = stream_every(&mut network, 3, 200, 250);
    stream_every(&mut network, 4, 200, 2);
    network.run_for(Span::secs(6));
    (network, stream)
}

fn stream_every(network: &mut Network, to: usize, size: usize, every_ms: u64) -> StreamId {
    let stream = network.stream(1, to, size);
    network[stream].every = Span::millis(every_ms);
    stream
}

fn is_data_for_3(datagram: &Datagram) -> bool {
    DataPacket::parse(&mut datagram.bytes.clone()).is_ok_and(|packet| packet.header.dest.0 == 3)
}

/// Takes off the label, the priority and the options, as a relay of 0.3.0 does that is left behind one of 0.4.1.
pub fn strip_label(datagram: &mut Datagram) {
    if let Ok(packet) = DataPacket::parse(&mut datagram.bytes.clone()) {
        let end = datagram.bytes.len() - packet.inner.len();
        datagram.bytes.drain(end - packet.header.options.size()..end);
        (datagram.bytes[1], datagram.bytes[5]) = (0x60, datagram.bytes[5] & 0x3f);
    }
}

pub fn remove_receipts(datagram: &mut Datagram) {
    edit_messages(datagram, |all| {
        all.retain(|it| !matches!(it, Message::Notice(it) if matches!(it.body, Body::Receipt(_))))
    });
}

pub fn edit_messages(datagram: &mut Datagram, edit: impl FnOnce(&mut Vec<Message>)) {
    let (bytes, mut messages, mut kept) = (datagram.bytes.clone(), Vec::new(), vec![99, 0]);
    let Ok(packet @ Packet { segment: Some(segment), .. }) = Packet::decode(&bytes) else { return };
    Message::decode_all(segment.messages, &mut messages).unwrap();
    edit(&mut messages);
    messages.iter().for_each(|message| message.encode(&mut kept));
    Packet { segment: Some(Segment { messages: &kept, ..segment }), ..packet }.encode(&mut datagram.bytes);
}

/// For how long in all the stream's packets have been lost.
fn darkness(network: &Network, stream: StreamId) -> Span {
    network[stream].every * (network[stream].sent.len() - network[stream].arrived.len()) as u64
}

fn last_delay_ms(network: &Network, stream: StreamId) -> u64 {
    network[stream].arrived.last_key_value().unwrap().1.delay.0 / 1000
}

fn moves(network: &Network) -> usize {
    network[1].change_log.matches("detour 3").count()
}

fn delivery(network: &Network) -> Delivery {
    network.why(1, "node3").unwrap().paths[0].deliveries[0].clone()
}

#[track_caller]
fn assert_repaired(network: &Network, stream: StreamId) {
    let dark = darkness(network, stream);
    assert!(Span::secs(1) < dark && dark < REPAIR, "dark for {dark:?}\n{}", network[1].change_log);
}

#[test]
fn a_path_that_is_dark_for_one_destination_is_left_and_not_taken_again_until_it_works() {
    let (mut network, stream) = diamond();
    network.wire(1, 2).drop_if(is_data_for_3);
    network.run_for(REPAIR);
    assert_eq!(network.why(1, "node3").unwrap().dark_paths, [["node2", "node3"]]);
    let newborn = stream_every(&mut network, 3, 300, 100);

    // Tests show that only the first tunnel is at fault.
    network.run_for(MINUTE);
    assert_eq!(last_delay_ms(&network, stream), 12);
    network.run_for(MINUTE);
    assert_repaired(&network, stream);
    assert_eq!(network.lost(&[newborn]), 0);

    network.wire(1, 2).drop_if(|_| false);
    network.until("the stream is back", |network| last_delay_ms(network, stream) == 10);
}

#[test]
fn a_dark_flow_that_is_alone_in_its_priority_leaves_by_itself() {
    let (mut network, other) = diamond();
    let thin = stream_every(&mut network, 3, 500, 100);
    network[thin].tos = 46 << 2;
    network.run_for(Span::secs(5));
    network.wire(1, 2).drop_if(|it| is_data_for_3(it) && it.bytes.len() > 500);
    network.run_for(REPAIR * 2);
    assert_repaired(&network, thin);
    assert_eq!(last_delay_ms(&network, other), 10);
}

#[test]
fn a_dark_path_between_two_leaves_is_left() {
    let (mut network, stream) = diamond_with(|network| {
        [1, 3].into_iter().for_each(|leaf| network.configure(leaf, "transit = false"));
        [2, 3, 5].into_iter().for_each(|node| network.configure(node, "site = 'far'"));
        [(2, 3), (3, 2), (5, 3), (3, 5)].into_iter().for_each(|(a, b)| network.wire(a, b).delay = Span(100));
        network.plug((2, "to5"), (5, "to2"));
    });
    network.wire(1, 2).drop_if(is_data_for_3);
    network.run_for(MINUTE + REPAIR * 2);
    assert_repaired(&network, stream);
}

#[test]
fn a_path_that_damages_packets_is_left() {
    let damages: [fn(&mut [u8]); 2] = [|inner| inner[0] = 0x95, |inner| inner[100] ^= 0x10];
    for damage in damages {
        let (mut network, stream) = diamond();
        network.wire(1, 2).alter(move |datagram| {
            if is_data_for_3(datagram) {
                damage(DataPacket::parse(&mut datagram.bytes).unwrap().inner);
            }
        });
        network.run_for(MINUTE + REPAIR * 2);
        assert_repaired(&network, stream);
    }
}

#[test]
fn flows_never_return_to_a_relay_that_overwrites_their_payload_with_one_value() {
    for value in [0x00, 0xff] {
        let (mut network, stream) = diamond();
        network.wire(2, 3).alter(move |datagram| {
            if is_data_for_3(datagram) {
                DataPacket::parse(&mut datagram.bytes).unwrap().inner[28..].fill(value);
            }
        });
        network.run_for(MINUTE * 2);
        assert_repaired(&network, stream);
    }
}

/// Gives the one flow of large packets, and one of the 300 of small ones.
fn thin_flow_among_many() -> (Network, StreamId, StreamId) {
    let (mut network, other) = diamond();
    for _ in 0..300 {
        stream_every(&mut network, 3, 200, 1000);
        network.run_for(Span::millis(3));
    }
    let thin = stream_every(&mut network, 3, 500, 1000);
    network.run_for(Span::secs(5));
    (network, thin, other)
}

#[test]
fn a_thin_flow_whose_one_size_is_dropped_leaves_by_itself() {
    let (mut network, thin, other) = thin_flow_among_many();
    // Padding passes, so the tunnel's own checks cannot find the fault first.
    network.wire(1, 2).drop_if(|it| {
        is_data_for_3(it)
            && DataPacket::parse(&mut it.bytes.clone()).is_ok_and(|it| it.inner.len() == 28 + 500)
    });
    network.run_for(MINUTE);
    assert_repaired(&network, thin);
    assert!(network[other].longest_wait() < Span::millis(1));
}

#[test]
fn padding_that_shares_a_thin_flows_fate_costs_other_flows_nothing() {
    let (mut network, thin, other) = thin_flow_among_many();
    network.wire(1, 2).drop_if(|it| (500..600).contains(&it.bytes.len()));
    network.run_for(REPAIR * 2);
    assert!(darkness(&network, thin) < REPAIR && network.wire(1, 2).filtered > 20);
    assert_eq!(network.status(1).counters.data.pace_drops, 0);
    assert_eq!(network.lost(&[other]), 0);
}

#[test]
#[should_panic(expected = "known issue: one flow's trouble is lost in its stream")]
fn a_flow_that_is_damaged_or_mostly_lost_leaves_though_the_others_on_its_path_arrive() {
    let is_hit = |datagram: &Datagram| is_data_for_3(datagram) && datagram.bytes.len() > 500;
    let leaves = |others, is_damaged| {
        let (mut network, _) = diamond();
        (0..others).for_each(|_| _ = stream_every(&mut network, 3, 200, 20));
        let hit = stream_every(&mut network, 3, 500, 20);
        network.run_for(Span::secs(5));
        let mut turns = (0..4).cycle();
        match is_damaged {
            true => network.wire(1, 2).alter(move |it| *it.bytes.last_mut().unwrap() ^= u8::from(is_hit(it))),
            false => network.wire(1, 2).drop_if(move |it| is_hit(it) && turns.next() != Some(0)),
        }
        network.run_for(REPAIR * 2);
        let next = network[hit].sent.len();
        network.run_for(Span::secs(1));
        network[hit].arrived_since(next).count() > 40
    };
    assert_eq!([leaves(0, true), leaves(0, false)], [true; 2]);
    assert_eq!(
        [leaves(100, true), leaves(100, false)],
        [true; 2],
        "known issue: one flow's trouble is lost in its stream"
    );
}

#[test]
#[should_panic(expected = "known issue: padding clears a tunnel that drops only one flow")]
fn a_flow_does_not_return_to_a_tunnel_that_drops_most_of_it_and_nothing_else() {
    let lost_after_repair = |is_hit: fn(&Datagram) -> bool| {
        let (mut network, _) = diamond();
        let stream = stream_every(&mut network, 3, 500, 20);
        network.run_for(Span::secs(5));
        let mut turns = (0..4).cycle();
        network.wire(1, 2).drop_if(move |it| it.bytes.len() > 500 && is_hit(it) && turns.next() != Some(0));
        network.run_for(REPAIR);
        let before = darkness(&network, stream);
        network.run_for(REPAIR * 2);
        darkness(&network, stream) > before + Span::millis(100)
    };
    assert!(!lost_after_repair(|_| true));
    assert!(
        !lost_after_repair(is_data_for_3),
        "known issue: padding clears a tunnel that drops only one flow"
    );
}

#[test]
#[should_panic(expected = "known issue: a slow flow is dark for over 10 s")]
fn a_flow_of_a_packet_in_four_seconds_leaves_a_dark_path_in_time() {
    let (mut network, stream) = diamond();
    network[stream].every = Span::secs(4);
    network.run_for(REPAIR);
    network.wire(1, 2).drop_if(is_data_for_3);
    network.run_for(MINUTE);
    assert!(darkness(&network, stream) < REPAIR * 3, "{}", network[1].change_log);
    assert!(darkness(&network, stream) < REPAIR, "known issue: a slow flow is dark for over 10 s");
}

#[test]
#[should_panic(expected = "known issue: a crash forgets dark paths")]
fn a_dark_path_is_still_avoided_after_a_crash_of_the_ingress() {
    let (mut network, stream) = diamond();
    network.wire(1, 2).drop_if(is_data_for_3);
    network.run_for(REPAIR * 2);
    assert_repaired(&network, stream);
    network.crash(1);
    network.start(1);
    network.run_for(Span::secs(1));
    let before = darkness(&network, stream);
    network.run_for(REPAIR * 2);
    let dark = darkness(&network, stream) - before;
    assert!(dark < REPAIR, "{}", network[1].change_log);
    assert!(dark < Span::secs(1), "known issue: a crash forgets dark paths");
}

#[test]
fn flows_whose_way_out_fails_do_not_stay_on_the_dark_path() {
    let (mut network, stream) = diamond();
    network.wire(1, 2).drop_if(is_data_for_3);
    network.until("the path is left", |network| moves(network) > 0);
    let before = darkness(&network, stream);
    network.crash(5);
    network.run_for(REPAIR * 2);
    assert!(darkness(&network, stream) - before < Span::secs(3));
}

#[test]
fn a_route_whose_every_path_is_dark_soon_stops_moving() {
    let (mut network, stream) = diamond();
    let damage =
        |datagram: &mut Datagram| *datagram.bytes.last_mut().unwrap() ^= u8::from(is_data_for_3(datagram));
    [2, 5].into_iter().for_each(|relay| network.wire(relay, 3).alter(damage));
    network.run_for(MINUTE);
    assert!((1..=4).contains(&moves(&network)), "{}", network[1].change_log);
    [2, 5].into_iter().for_each(|relay| network.wire(relay, 3).alter(|_| {}));
    network.run_for(MINUTE + REPAIR);
    assert!(last_delay_ms(&network, stream) < 20, "{}", network[1].change_log);
}

#[test]
fn packets_that_lose_their_label_on_the_way_count_as_arrived() {
    let (mut network, _) = diamond();
    network.wire(2, 3).alter(strip_label);
    network.run_for(REPAIR * 2);
    assert_eq!((moves(&network), delivery(&network).lost), (0, 0));
    assert!(delivery(&network).ago_s > 19.0);
}

#[test]
fn polls_fall_with_the_traffic_that_they_watch() {
    let polls_in_a_minute = |every_ms| {
        let (mut network, stream) = diamond();
        network[stream].every = Span::millis(every_ms);
        network.run_for(REPAIR);
        let polls = Rc::new(Cell::new(0));
        let seen = polls.clone();
        let is_poll = |it: &&Message| matches!(it, Message::Notice(it) if matches!(it.body, Body::Poll(_)));
        network.wire(2, 3).alter(move |datagram| {
            edit_messages(datagram, |all| seen.set(seen.get() + all.iter().filter(is_poll).count()))
        });
        network.run_for(MINUTE);
        polls.get()
    };
    let [busy, thin] = [100, 2000].map(polls_in_a_minute);
    assert!((17..=22).contains(&busy) && (6..=9).contains(&thin), "{busy} and {thin}");
}

#[test]
fn lost_receipts_move_nothing() {
    let (mut network, _) = diamond();
    network.wire(3, 2).alter(remove_receipts);
    network.run_for(REPAIR * 3);
    assert!(moves(&network) == 0 && delivery(&network).ago_s > 29.0);
}

#[test]
fn restarts_of_the_egress_and_packets_that_expire_make_no_path_dark() {
    let (mut network, _) = diamond();
    let expiring = stream_every(&mut network, 3, 200, 20);
    network[expiring].ttl = 1;
    for pause in [12, 4, 2, 3, 12] {
        network.run_for(Span::secs(pause));
        assert_eq!(moves(&network), 0);
        network.crash(3);
        network.start(3);
    }
}

#[test]
fn bursts_of_loss_make_no_path_dark() {
    let (mut network, _) = diamond();
    (1..40).for_each(|slowness| _ = stream_every(&mut network, 3, 200, 25 * slowness));
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..60 {
        network.wire(1, 2).alter(|it| *it.bytes.last_mut().unwrap() ^= u8::from(is_data_for_3(it)));
        network.run_for(Span::millis(rng.random_range(20..600)));
        network.wire(1, 2).alter(|_| {});
        network.run_for(Span::millis(rng.random_range(500..3000)));
    }
    assert_eq!(moves(&network), 0);
}

#[test]
fn an_overload_makes_no_path_dark_while_it_lasts_or_afterwards() {
    let (mut network, _) = diamond();
    [2, 5].into_iter().for_each(|relay| narrow(&mut network, relay, 3, 2.0, 50));
    let flood = stream_every(&mut network, 3, 1000, 1);
    // Low priority makes it a stream of its own.
    network[flood].tos = 8 << 2;
    network.run_for(REPAIR * 2);
    assert!(darkness(&network, flood) > REPAIR);
    network[flood].next = Time::NEVER;
    network.run_for(REPAIR * 3);
    assert!(!network[1].change_log.contains("detour 3 repair"), "{}", network[1].change_log);
}

#[test]
fn the_far_end_reports_loss_gaps_and_delay() {
    let (mut network, stream) = diamond();
    network[stream].every = Span::millis(10);
    network.run_for(Span::secs(4));
    assert_eq!(delivery(&network).lost, 0);

    // Blocks begin at even seconds, and all that follows is to be in one.
    network.run_for(Span(2_100_000 - network.now.0 % 2_000_000));
    network.wire(2, 3).drop_if(is_data_for_3);
    network.run_for(Span::millis(50));
    network.wire(2, 3).drop_if(|_| false);
    network.run_for(Span::millis(200));
    network.wire(2, 3).delay = Span::millis(12);
    network.run_for(Span::millis(200));
    network.wire(2, 3).delay = Span::millis(5);
    network.until("the loss is reported", |network| delivery(network).lost > 0);
    let Delivery { lost, longest_gap_ms, p50_ms, worst_ms, .. } = delivery(&network);
    assert_eq!((lost, [p50_ms, worst_ms].map(|ms| ms.unwrap().round())), (5, [10.0, 17.0]));
    assert_eq!(longest_gap_ms.unwrap().round(), 60.0);
}

#[test]
fn a_full_packet_whose_stamp_outgrows_the_tunnel_is_delivered_and_measured() {
    let mut network = Network::new(2, &[(1, 2)]);
    network[1].interfaces.get_mut("to2").unwrap().mtu = 48 + 11 + 1350;
    network.start_all();
    network.run_for(Span::secs(10));
    let streams = [1315, 1317, 1322].map(|size| network.stream(1, 2, size));
    network.wire(1, 2).drop_if(|datagram| datagram.bytes.len() > 11 + 1350);
    network.run_for(Span::secs(9));
    assert_eq!(network.lost(&streams), 0);
    assert!(network.why(1, "node2").unwrap().paths[0].deliveries[0].p50_ms.is_some());
}

#[test]
fn a_full_packet_whose_stamp_outgrows_the_tunnel_needs_no_fragments() {
    let lost = |size| {
        let mut network = Network::new(2, &[(1, 2)]);
        network[1].interfaces.get_mut("to2").unwrap().mtu = 48 + 11 + 1350;
        network.wire(1, 2).drop_if(|datagram| datagram.bytes.len() > 11 + 1350);
        network.start_all();
        network.run_for(Span::secs(10));
        let stream = network.stream(1, 2, size);
        network.run_for(Span::secs(2));
        network.lost(&[stream])
    };
    assert_eq!(lost(1314), 0);
    assert_eq!(lost(1322), 0);
}

/// Has the stream wait twice as long after each packet, as TCP does while nothing is acknowledged. It takes 12.6 s.
fn back_off(network: &mut Network, stream: StreamId, mut every_step: impl FnMut(&mut Network, Span)) {
    const STEP: Span = Span::millis(200);
    for step in 1..64_u64 {
        network[stream].every = STEP * (1 << step.ilog2());
        network.run_for(STEP);
        every_step(network, STEP * step);
    }
}

/// A stream of 50 packets a second to node 3, which has run for a time that grows with the `phase`.
fn connection(phase: u64, is_alone: bool) -> (Network, StreamId) {
    let (mut network, other) = diamond();
    if is_alone {
        network[other].next = Time::NEVER;
    }
    let stream = stream_every(&mut network, 3, 500, 20);
    network.run_for(Span::millis(4000 + 700 * phase));
    network.wire(1, 2).drop_if(|it| is_data_for_3(it) && it.bytes.len() > 500);
    (network, stream)
}

#[test]
fn a_connection_that_backs_off_leaves_a_dark_path_in_time() {
    for (phase, is_alone) in (0..4).flat_map(|phase| [(phase, true), (phase, false)]) {
        let (mut network, stream) = connection(phase, is_alone);
        // It loses a window of packets first, which must not pass for the path's usual loss.
        network.run_for(Span::millis(200));
        back_off(&mut network, stream, |network, lasted| {
            assert!(lasted < REPAIR || moves(network) > 0, "phase {phase}, alone: {is_alone}");
        });
        let next = network[stream].sent.len();
        network.run_for(Span::secs(1));
        assert_eq!(network[stream].arrived_since(next).count(), 1, "phase {phase}, alone: {is_alone}");
    }
}

#[test]
fn a_connection_that_still_backs_off_after_a_short_outage_makes_no_path_dark() {
    for phase in 0..4 {
        let (mut network, stream) = connection(phase, true);
        back_off(&mut network, stream, |network, lasted| {
            if lasted == Span::secs(2) {
                network.wire(1, 2).drop_if(|_| false);
            }
        });
        assert_eq!(moves(&network), 0);
    }
}

#[test]
fn packets_that_had_lost_their_label_are_not_reported_lost_once_labels_return() {
    let (mut network, _) = diamond();
    network.wire(2, 3).alter(strip_label);
    network.run_for(Span::secs(1));
    network.wire(2, 3).alter(|_| {});
    for _ in 0..8 {
        network.run_for(Span::secs(1));
        assert_eq!(delivery(&network).lost, 0);
    }
}

#[test]
fn packets_that_wait_for_their_source_to_be_announced_are_counted_once() {
    let (mut network, _) = diamond();
    let foreign = stream_every(&mut network, 3, 200, 10);
    network[foreign].source = "10.77.0.1".parse().unwrap();
    for _ in 0..8 {
        network.run_for(Span::secs(1));
        network.restart(5);
        let delivery = delivery(&network);
        assert!(delivery.lost == 0 && delivery.worst_ms < Some(15.0), "{delivery:?}");
    }
}

#[test]
fn packets_that_a_restarted_egress_has_forgotten_are_not_held_against_the_path() {
    for phase in 0..4 {
        let (mut network, _) = diamond();
        stream_every(&mut network, 3, 500, 3900);
        network.run_for(Span::millis(11_800 + 3900 * phase));
        network.restart(3);
        // One packet is lost, as by chance.
        let mut is_first = true;
        network
            .wire(1, 2)
            .drop_if(move |it| is_data_for_3(it) && it.bytes.len() > 500 && std::mem::take(&mut is_first));
        network.run_for(REPAIR);
        assert_eq!(moves(&network), 0, "phase {phase}");
    }
}
