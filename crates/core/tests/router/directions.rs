//! What a router says of links whose two directions differ.

use neap_core::{Metric, Span};

use crate::net::{Net, id};

/// Each side of a triangle takes 10 ms one way round and 18 ms the other.
fn triangle() -> Net {
    let sides = [(0, 1, 10), (1, 2, 10), (2, 0, 10)];
    let mut net = Net::new(&sides);
    for (a, b, _) in sides {
        net.tunnel(net.end(b, a)).delay = Span::millis(18);
    }
    net.run(10_000);
    net
}

fn is_about(metric: Metric, ms: u32) -> bool {
    metric.0.abs_diff(ms * 1000) < 1_000
}

#[test]
fn the_directions_add_up_to_the_round_trip_and_to_the_truth_round_a_cycle() {
    let net = triangle();
    let sides = [(0, 1), (1, 2), (2, 0)].map(|(a, b)| net.view(net.end(a, b)).directions.unwrap());
    assert!(sides.iter().all(|it| is_about(it.out + it.back, 28)), "{sides:?}");
    assert!(is_about(sides[0].out + sides[1].out + sides[2].out, 30), "{sides:?}");
}

#[test]
fn nearness_goes_by_round_trip_though_metrics_do_not() {
    let (mut net, mut metrics) = (triangle(), Vec::new());
    for (from, to) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        let nearness = net.nodes[from].router.nearness(net.now)(id(to));
        assert!(is_about(nearness, 14), "{from} to {to}: {nearness:?}");
        metrics.push(net.nodes[from].router.metric(id(to)));
    }
    assert!(!metrics.iter().all(|&metric| is_about(metric, 14)), "{metrics:?}");
}

/// By round trip the way from 0 to 1 is shorter by node 3. Going out, it takes 46 ms and the direct tunnel 41.
#[test]
fn a_node_without_a_clock_draws_no_traffic_by_the_doubt_about_its_tunnels() {
    for [first, second] in [[(44, 32), (2, 2)], [(2, 2), (44, 32)]] {
        let mut net = Net::new(&[(0, 1, 41), (1, 2, 50), (2, 0, 50), (0, 3, first.0), (3, 1, second.0)]);
        for (from, to, ms) in [(2, 1, 70), (3, 0, first.1), (1, 3, second.1)] {
            net.tunnel(net.end(from, to)).delay = Span::millis(ms);
        }
        net.hide_clock(3);
        net.run(10_000);
        net.assert_routed();
        assert!(net.view(net.end(0, 1)).directions.is_some());
        assert_eq!(net.path(0, 1).unwrap(), [0, 1]);
    }
}
