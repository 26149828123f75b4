//! Two nodes with one id raise an alarm, and restarts do not.

use crate::net::{Net, id};

fn ring(nodes: usize) -> Net {
    Net::settled(&(0..nodes).map(|node| (node, (node + 1) % nodes, 3 + node as u64)).collect::<Vec<_>>())
}

fn alarms(net: &Net) -> Vec<u64> {
    net.nodes.iter().map(|node| node.router.counters().duplicate_id_alarms).collect()
}

#[test]
fn twins_at_any_distance_raise_an_alarm_a_minute_and_no_flood() {
    for twin in 1..=4 {
        let mut net = ring(8);
        net.restart(twin, id(0));
        net.run(30_000);
        let mut expected = vec![0; 8];
        (expected[0], expected[twin]) = (1, 1);
        assert_eq!(alarms(&net), expected);
        net.run(70_000);
        assert_eq!(alarms(&net).iter().max(), Some(&2));
        assert!(net.most_bytes_a_second() < 3_000, "{} bytes", net.most_bytes_a_second());
        assert!(net.nodes.iter().all(|node| node.router.counters().seqno_rises <= 1));
    }
}

#[test]
fn crash_loops_raise_no_alarm() {
    for period_ms in [30, 170, 1_000, 5_000, 10_000, 20_000] {
        let mut net = ring(6);
        for _ in 0..60_000 / period_ms {
            net.restart(0, id(0));
            net.run(period_ms);
        }
        net.run_until(10_000, |net| net.unrouted().is_none());
        net.run(30_000);
        assert_eq!(alarms(&net), [0; 6], "restarts every {period_ms} ms");
        let raised = net
            .nodes
            .iter()
            .flat_map(|node| &node.events)
            .any(|event| *event == neap_core::Event::DuplicateId);
        assert!(!raised, "in an earlier run, with restarts every {period_ms} ms");
    }
}
