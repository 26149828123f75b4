//! Every node ends up with what each origin says about itself.

use neap_core::{Event, MAX_PREFIXES, Record};

use crate::net::{Net, id, record};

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
