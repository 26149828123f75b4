//! Two narrow tunnels in a row, each beside a wide one. A route has one move, which must take it out of both overflows.

use neap_scenario::Scenario;
use neap_sim::{Options, simulate};
use serde_json::json;

use crate::relief::sized;

/// All leaves of two sites exchange 200 Mbit/s each way from 15 s on, when no start excuses a change any more. Each
/// trunk has a delay and a rate.
fn assert_relieved(leaves: usize, flows_of_a_route: usize, trunks: [(u32, u32); 2]) {
    let (mut nodes, mut tunnels, mut flows) = (vec![json!({"name": "m"})], Vec::new(), Vec::new());
    let count = leaves * leaves * flows_of_a_route;
    for ((site, far), (delay_ms, mbit)) in [("a", "b"), ("b", "a")].into_iter().zip(trunks) {
        let [narrow, wide] = [0, 1].map(|it| format!("{site}-g{it}"));
        nodes.extend([&narrow, &wide].map(|name| json!({"name": name})));
        tunnels.extend([sized(&narrow, "m", delay_ms, mbit), sized(&wide, "m", delay_ms + 4, 1000)]);
        tunnels.push(sized(&narrow, &wide, 1, 10_000));
        for leaf in (0..leaves).map(|it| format!("{site}{it}")) {
            tunnels.push(sized(&leaf, &narrow, 1, 10_000));
            nodes.push(json!({"name": leaf, "transit": false}));
        }
        flows.extend((0..count).map(|it| {
            let (from, to) = (format!("{site}{}", it % leaves), format!("{far}{}", it / leaves % leaves));
            json!({"from": from, "to": to, "rate_mbit": 200.0 / count as f64, "packet_bytes": 1200, "start_s": 15})
        }));
    }
    let file = json!({"name": "test", "seed": 1, "duration_s": 30, "nodes": nodes, "tunnels": tunnels, "flows": flows});
    let report = simulate(&Scenario::from_json(&file.to_string()).unwrap(), Options::default(), |_| {});
    let loss = &report.series.loss;
    assert!(loss[15] > Some(0.5), "there was no overload: {loss:.2?}");
    assert!(loss[20..].iter().all(|it| it.unwrap() < 0.001), "{trunks:?}: {loss:.2?}");
    assert_eq!(report.flaps, Some(0), "{report}");
}

#[test]
fn a_flow_that_leaves_one_overflow_does_not_stay_in_the_next() {
    assert_relieved(12, 1, [(20, 150), (60, 50)]);
    assert_relieved(24, 1, [(150, 60), (30, 50)]);
    assert_relieved(3, 1, [(30, 50), (30, 100)]);
}

#[test]
fn nor_do_the_other_flows_of_its_route() {
    assert_relieved(3, 20, [(10, 150), (150, 50)]);
    assert_relieved(3, 20, [(200, 180), (20, 50)]);
    assert_relieved(6, 10, [(60, 100), (60, 50)]);
}
