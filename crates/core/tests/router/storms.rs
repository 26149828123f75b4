//! Large tables, many peers and slow neighbours stay within the byte budget and bounded memory.

use neap_core::wire::Message;
use neap_core::{DownReason, Event, NodeId};

use crate::net::{MOST_BYTES_A_SECOND, Net, id};
use crate::puppet::{Puppet, update};

const DESTS: std::ops::Range<u16> = 1_000..10_000;

/// One router between a source of 9,000 destinations and a listener that has heard them all.
fn relay() -> (Net, Puppet, Puppet) {
    let mut net = Net::new(&[]);
    let (mut source, mut listener) = (Puppet::join(&mut net, 0), Puppet::join(&mut net, 0));
    // The source was not listened to while the other joined, so its link takes a moment to look calm again.
    run(&mut net, [&mut source, &mut listener], 5_000);
    listener.say(&mut net, [Message::EndOfTable]);
    source.say(&mut net, DESTS.map(|dest| update(dest, 1_000)).chain([Message::EndOfTable]));
    run(&mut net, [&mut source, &mut listener], 2_000);
    let updates = listener.heard.drain(..).filter(|it| matches!(it, Message::Update(it) if it.dest != id(0)));
    assert_eq!(updates.count(), DESTS.len());
    (net, source, listener)
}

fn run(net: &mut Net, mut puppets: [&mut Puppet; 2], ms: u64) {
    for _ in 0..ms {
        net.step();
        puppets.iter_mut().for_each(|puppet| puppet.catch_up(net));
    }
}

fn storm(net: &mut Net, source: &mut Puppet, round: u32) {
    source.say(net, DESTS.map(|dest| update(dest, 2_000 + round * 1_000)));
}

#[test]
fn a_neighbour_that_stops_reading_costs_bounded_memory_and_loses_its_epoch() {
    let (mut net, mut source, mut listener) = relay();
    let before = net.memory(0);
    listener.listens = false;
    for round in 0..60 {
        storm(&mut net, &mut source, round);
        run(&mut net, [&mut source, &mut listener], 100);
        assert!(net.memory(0) < before + 100_000, "{before} bytes grew to {}", net.memory(0));
    }
    assert!(net.most_bytes_a_second() <= MOST_BYTES_A_SECOND, "{} bytes", net.most_bytes_a_second());
    let downs = net.nodes[0].events.iter().filter_map(|event| match *event {
        Event::LinkDown { link, reason, .. } => Some((link, reason)),
        _ => None,
    });
    assert_eq!(downs.collect::<Vec<_>>(), [(listener.end.1, DownReason::Unacknowledged)]);
}

#[test]
fn a_slow_neighbour_gets_repairs_first_and_then_only_the_latest_state() {
    let (mut net, mut source, mut listener) = relay();
    listener.listens = false;
    for round in 0..20 {
        storm(&mut net, &mut source, round);
        run(&mut net, [&mut source, &mut listener], 100);
    }
    let lost = DESTS.end - 1;
    source.say(&mut net, [update(lost, u32::MAX)]);
    listener.listens = true;
    run(&mut net, [&mut source, &mut listener], 2_000);

    let updates =
        listener.heard.iter().filter_map(|it| if let Message::Update(it) = it { Some(it) } else { None });
    let (stale, fresh): (Vec<&_>, Vec<&_>) = updates.partition(|update| update.metric.0 < 21_000);
    assert!(stale.len() < DESTS.len(), "no more than was on its way when it stopped");
    assert_eq!((fresh[0].dest, fresh[0].metric.is_finite()), (NodeId(lost), false));
    assert_eq!(fresh.len(), DESTS.len());
}

#[test]
fn nine_thousand_destinations_spread_and_are_retracted() {
    let mut net = Net::settled(&[(0, 1, 5), (1, 2, 5), (0, 2, 20), (2, 3, 5)]);
    let mut source = Puppet::join(&mut net, 0);
    let routed =
        |net: &Net| DESTS.filter(|&dest| net.nodes[3].router.metric(NodeId(dest)).is_finite()).count();
    for (metric, expected) in [(1_000, DESTS.len()), (u32::MAX, 0)] {
        let began = net.now;
        source.say(&mut net, DESTS.map(|dest| update(dest, metric)));
        while routed(&net) != expected {
            source.run(&mut net, 10);
            assert!((net.now - began).as_secs() < 10.0);
        }
        println!("{expected} routes after {} s of virtual time", (net.now - began).as_secs());
    }
    assert!(net.most_bytes_a_second() <= MOST_BYTES_A_SECOND, "{} bytes", net.most_bytes_a_second());
}

#[test]
fn a_hub_with_five_hundred_peers_serves_them_all_again_after_a_restart() {
    let mut net = Net::new(&(1..=500).map(|leaf| (0, leaf, 1 + leaf as u64 % 40)).collect::<Vec<_>>());
    for _ in 0..2 {
        net.restart(0, id(0));
        net.run(3_000);
        net.assert_routed();
        assert!(net.nodes.iter().all(|node| node.router.records().count() == 500));
        assert_eq!(net.nodes[0].router.counters().link_downs, 0);
    }
    println!("the hub holds {} bytes", net.memory(0));
    assert!(net.memory(0) < 16 << 20);
}
