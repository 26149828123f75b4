//! The gaps of single flows, among very many of their class.

use neap_core::wire::{Body, Message};

use super::*;
use crate::dark_paths::edit_messages;

fn line_of_one_class() -> (Network, StreamId) {
    line_with(|network| network[1].config = network[1].config.replace("'5000'", "'5000-9999'"))
}

fn add_flows(network: &mut Network, count: usize, every_ms: u64) -> Vec<StreamId> {
    let flows = Vec::from_iter((0..count).map(|_| network.stream(1, 3, 500)));
    for (&flow, index) in flows.iter().zip(0..) {
        network[flow].every = Span::millis(every_ms);
        network[flow].next = network.now + Span::millis(index * 10 % every_ms);
    }
    flows
}

#[test]
fn one_flows_outage_is_not_hidden_by_a_thousand_others_of_its_class() {
    for dark_ms in [700, 5000] {
        let (mut network, game) = line_of_one_class();
        let others = add_flows(&mut network, 1000, 100);
        network.run_for(Span::millis(1500));
        network.wire(1, 2).drop_if(|it| is_data(it) && it.bytes.len() < 500);
        network.run_for(Span::millis(dark_ms));
        network.wire(1, 2).drop_if(|_| false);
        network.run_for(Span::secs(2));
        others.into_iter().for_each(|it| network[it].next = Time::NEVER);
        let (row, _) = finish(&mut network, game);
        let seen = longest_gap_ms(&network, game);
        assert!(row.measured_gap_ms <= seen + 30.0, "{seen} ms: {row:?}");
        assert!(
            row.most_gap_ms.is_some_and(|it| (seen - 30.0..seen + 4000.0).contains(&it)),
            "{seen} ms: {row:?}"
        );
    }
}

#[test]
fn random_loss_among_a_thousand_flows_gives_a_range_that_has_the_longest_gap_of_any() {
    let (mut network, game) = line_of_one_class();
    let others = add_flows(&mut network, 1000, 100);
    network.lose_at_random(1, 2, 0.01);
    network.run_for(Span::secs(8));
    others.iter().for_each(|&it| network[it].next = Time::NEVER);
    let (row, _) = finish(&mut network, game);
    let seen = others.iter().map(|&it| longest_gap_ms(&network, it)).fold(0.0, f64::max);
    assert!(row.measured_gap_ms <= seen + 30.0, "{seen} ms: {row:?}");
    assert!(
        row.most_gap_ms.is_some_and(|ms| (seen - 30.0..seen + 1000.0).contains(&ms)),
        "{seen} ms: {row:?}"
    );
}

#[test]
fn short_flows_that_lose_packets_at_random_make_no_long_gap() {
    for packets in [1, 2, 3, 6] {
        let (mut network, game) = line();
        (network[game].call_length, network[game].every) = (packets, Span::millis(3));
        network.lose_at_random(1, 2, 0.15);
        network.run_for(Span::secs(60));
        let (row, _) = finish(&mut network, game);
        assert!(row.most_gap_ms.is_some_and(|ms| ms < 100.0), "with {packets} packets: {row:?}");
    }
}

/// As a relay of 0.4.0 does.
pub fn remove_lanes(datagram: &mut Datagram) {
    edit_messages(datagram, |messages| {
        for message in messages {
            if let Message::Notice(notice) = message
                && let Body::Receipt(receipt) = &mut notice.body
            {
                receipt
                    .reports
                    .blocks
                    .iter_mut()
                    .flat_map(|it| &mut it.survivors)
                    .for_each(|it| it.lanes = None);
            }
        }
    });
}

/// Drops the game's packets alone for a while, and says whether the row allows for its gap.
fn tells_an_outage(
    network: &mut Network,
    game: StreamId,
    others: &[StreamId],
    dark_ms: u64,
    loss: f64,
) -> bool {
    for (is_dark, ms) in [(false, 1500), (true, dark_ms), (false, 2000)] {
        let mut rng = ChaCha8Rng::seed_from_u64(ms);
        network.wire(1, 2).drop_if(move |it| {
            is_data(it) && if it.bytes.len() < 500 { is_dark } else { rng.random_bool(loss) }
        });
        network.run_for(Span::millis(ms));
    }
    others.iter().for_each(|&it| network[it].next = Time::NEVER);
    let (row, _) = finish(network, game);
    let seen = longest_gap_ms(network, game);
    assert!(
        row.measured_gap_ms <= seen + 30.0 && row.most_gap_ms < Some(seen + 4000.0),
        "{seen} ms: {row:?}"
    );
    row.most_gap_ms >= Some(seen - 30.0)
}

#[test]
fn one_flows_outage_is_not_hidden_by_a_report_of_the_last_release() {
    for dark_ms in [300, 5000] {
        let (mut network, game) = line_of_one_class();
        network.wire(2, 1).alter(remove_lanes);
        let others = add_flows(&mut network, 3, 10);
        assert!(tells_an_outage(&mut network, game, &others, dark_ms, 0.0));
    }
}

#[test]
fn nor_by_a_thousand_others_that_lose_as_much() {
    let tells = |loss| {
        let (mut network, game) = line_of_one_class();
        network[game].every = Span::millis(200);
        let others = add_flows(&mut network, 1000, 40);
        tells_an_outage(&mut network, game, &others, 1600, loss)
    };
    assert!(tells(0.0));
    assert!(tells(0.05));
}
