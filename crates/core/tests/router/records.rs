//! Every node ends up with what each origin says about itself.

use neap_core::wire::{Message, RecordPart, Update};
use neap_core::{Edition, Event, MAX_PREFIXES, NodeId, Record};

use crate::net::{Net, id, record};
use crate::puppet::{Puppet, update};

const MOST: u16 = MAX_PREFIXES as u16;

fn chain() -> Net {
    Net::settled(&[(0, 1, 40), (1, 2, 1), (2, 3, 5)])
}

fn everyone_has(net: &Net, record: &Record) -> bool {
    net.nodes.iter().all(|node| node.router.record(id(0)) == Some(record))
}

#[test]
fn a_record_grows_changes_and_is_withdrawn_as_a_whole() {
    let mut net = chain();
    for record in [record(7, MOST), record(8, 49), record(8, 0)] {
        net.nodes[3].events.clear();
        net.nodes[0].router.set_record(net.now, record.clone());
        net.run_until(1_000, |net| everyone_has(net, &record));
        assert_eq!(net.nodes[3].events, [Event::Record(id(0))]);
    }
}

#[test]
fn relays_pass_on_the_items_of_a_later_version() {
    let mut net = chain();
    let unknown = [&[99, 1, 7, 200, 0x80, 6][..], &[5; 768]].concat();
    for prefixes in [0, 1, MOST] {
        let record = Record { unknown: unknown.clone(), ..record(7, prefixes) };
        net.nodes[0].router.set_record(net.now, record.clone());
        net.run_until(1_000, |net| everyone_has(net, &record));
    }
}

#[test]
fn a_record_that_changes_while_it_travels_still_arrives() {
    for gap_ms in (0..400).step_by(10) {
        let mut net = chain();
        for series in 7..13 {
            net.nodes[0].router.set_record(net.now, record(series, MOST));
            net.run(gap_ms);
        }
        net.run(3_000);
        assert!(everyone_has(&net, &record(12, MOST)), "changes {gap_ms} ms apart");
    }
}

#[test]
fn a_record_forgotten_in_a_long_partition_returns() {
    let mut net = chain();
    net.set_cut(net.end(0, 1), true);
    net.run(660_000);
    assert!((1..4).all(|node| net.nodes[node].router.record(id(0)).is_none()));
    net.set_cut(net.end(0, 1), false);
    net.run_until(3_000, |net| everyone_has(net, &record(0, 1)));
}

/// Each node counts the ten minutes by its own timers, so one may forget a destination while its neighbour does not.
#[test]
fn a_record_returns_although_the_next_hop_never_forgot_it() {
    let mut net = Net::new(&[]);
    let mut relay = Puppet::join(&mut net, 0);
    let (far, edition) = (NodeId(7), Edition(5));
    let Record { name, prefixes, roles, site, unknown } = record(7, 1);
    let part = RecordPart { node: far, edition, name, offset: 0, total: 1, prefixes, roles, site, unknown };
    let Message::Update(route) = update(far.0, 1_000) else { unreachable!() };
    // The edition is named once in an epoch, unless it changes.
    for edition in [Some(edition), None] {
        relay.heard.clear();
        relay.say(&mut net, [Message::Update(Update { edition, ..route })]);
        relay.run(&mut net, 500);
        assert!(relay.heard.contains(&Message::WantRecord(far)), "the record is not asked for");
        relay.say(&mut net, [Message::Record(part.clone())]);
        assert_eq!(net.nodes[0].router.record(far), Some(&record(7, 1)));

        relay.say(&mut net, [update(far.0, u32::MAX)]);
        relay.run(&mut net, 700_000);
        assert_eq!(net.nodes[0].router.record(far), None);
    }
}

#[test]
fn a_record_that_never_stops_changing_still_spreads() {
    let mut net = chain();
    for series in 100..400 {
        net.nodes[0].router.set_record(net.now, record(series, 1));
        net.run(20);
    }
    let recent: Vec<_> = (300..400).map(|series| record(series, 1)).collect();
    for node in &net.nodes {
        let known = node.router.record(id(0)).unwrap();
        assert!(recent.contains(known), "{known:?}");
    }
    net.run_until(2_000, |net| everyone_has(net, &record(399, 1)));
}
