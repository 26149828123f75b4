//! Thousands of routes on one tunnel, whose polls, traces and probes are more than its control stream carries.

use neap_judge::Report;
use neap_scenario::Scenario;
use neap_sim::{Options, simulate};
use serde_json::{Value, json};

use crate::relief::sized;

/// Two sites, `a` and `b`. In each, the leaves hang on a chain of relays that ends at the gateway `g0`, beside which
/// stands `g1`.
struct Sites {
    nodes: Vec<Value>,
    tunnels: Vec<Value>,
    flows: Vec<Value>,
}

impl Sites {
    fn new(leaves: usize, relays: usize, trunks: &[Value]) -> Self {
        let (mut nodes, mut tunnels) = (Vec::new(), trunks.to_vec());
        let short = |a: &str, b: &str| json!({"a": a, "b": b, "delay_ms": 0.2, "rate_mbit": 10_000});
        for site in ["a", "b"] {
            let [first, second] = [0, 1].map(|it| format!("{site}-g{it}"));
            let chain: Vec<_> =
                [first].into_iter().chain((0..relays).map(|it| format!("{site}-r{it}"))).collect();
            nodes.extend(chain.iter().chain([&second]).map(|name| json!({"name": name})));
            tunnels.extend(chain.windows(2).map(|pair| sized(&pair[0], &pair[1], 3, 10_000)));
            tunnels.push(short(&chain[0], &second));
            for leaf in (0..leaves).map(|it| format!("{site}{it}")) {
                tunnels.push(short(&leaf, &chain[relays]));
                nodes.push(json!({"name": leaf, "transit": false}));
            }
        }
        Self { nodes, tunnels, flows: Vec::new() }
    }

    /// Each of so many leaves sends to each of as many far ones. `mbit` is the sum in each direction.
    fn all_to_all(mut self, leaves: usize, mbit: f64, start_s: u32) -> Self {
        let routes = leaves * leaves;
        for (near, far) in [("a", "b"), ("b", "a")] {
            self.flows.extend((0..routes).map(|it| {
                let (from, to) = (format!("{near}{}", it / leaves), format!("{far}{}", it % leaves));
                let rate_mbit = mbit / routes as f64;
                let packet_bytes = if rate_mbit < 0.01 { 100 } else { 1200 };
                json!({"from": from, "to": to, "rate_mbit": rate_mbit, "packet_bytes": packet_bytes, "start_s": start_s})
            }));
        }
        self
    }

    fn play(self, duration_s: u32, events: Value) -> Report {
        let file = json!({
            "name": "test", "seed": 1, "duration_s": duration_s,
            "nodes": self.nodes, "tunnels": self.tunnels, "flows": self.flows, "events": events,
        });
        simulate(&Scenario::from_json(&file.to_string()).unwrap(), Options::default(), |_| {})
    }
}

fn assert_relieved_from(report: &Report, second: usize) {
    let loss = &report.series.loss;
    assert!(loss[..second].iter().any(|it| *it > Some(0.1)), "there was no overload: {loss:.2?}");
    assert!(loss[second..].iter().all(|it| it.unwrap() < 0.01), "the loss goes on: {loss:.2?}");
    assert_eq!(report.severe.as_ref().unwrap().swings, 0, "{report}");
}

#[test]
fn the_polls_of_other_routes_do_not_keep_back_the_list_that_a_detour_needs() {
    let trunks = [sized("a-g0", "b-g0", 400, 10), sized("a-g1", "b-g1", 420, 100)];
    let mut sites = Sites::new(47, 0, &trunks).all_to_all(46, 1.0, 0);
    sites.flows.extend(vec![json!({"from": "a46", "to": "b46", "rate_mbit": 1, "start_s": 15}); 14]);
    assert_relieved_from(&sites.play(30, json!([])), 24);
}

fn narrow_beside_wide(delay_ms: u32) -> [Value; 2] {
    [sized("a-g0", "b-g0", delay_ms, 1000), sized("a-g1", "b-g1", delay_ms + 3, 10_000)]
}

#[test]
fn detours_last_although_they_share_their_relays_with_thousands_of_lossy_routes() {
    let sites = Sites::new(42, 4, &narrow_beside_wide(38)).all_to_all(42, 4000.0, 5);
    assert_relieved_from(&sites.play(35, json!([])), 20);
}

/// The probes of so many detours alone are more than the stream carries. The detours' trunk is cut at the end.
#[test]
fn ten_thousand_routes_leave_a_long_trunk_and_keep_their_detours_until_those_fail() {
    let sites = Sites::new(71, 1, &narrow_beside_wide(140)).all_to_all(71, 4000.0, 2);
    let mut report = sites.play(52, json!([{"at_s": 40, "do": "cut", "a": "a-g1", "b": "b-g1"}]));
    assert!(report.outage_s.all.count > 5000 && !report.broken().contains(&"repair"), "{report}");
    report.series.loss.truncate(39);
    assert_relieved_from(&report, 25);
}

#[test]
fn thousands_of_routes_leave_an_overflow_within_five_seconds() {
    let report = Sites::new(50, 1, &narrow_beside_wide(140)).all_to_all(50, 4000.0, 2).play(9, json!([]));
    assert_relieved_from(&report, 7);
}

/// Nothing excuses a second move. Each leaf has a tunnel to either gateway, and those of the wide trunk's gateway to
/// a quarter of the leaves are too narrow for all that would take them.
#[test]
fn thousands_of_routes_that_have_one_move_each_overfill_no_last_tunnel() {
    let mut sites = Sites::new(40, 0, &narrow_beside_wide(140)).all_to_all(40, 3000.0, 12);
    for (site, leaf) in ["a", "b"].into_iter().flat_map(|site| (0..40).map(move |leaf| (site, leaf))) {
        let (gateway, rate_mbit) = (format!("{site}-g1"), if leaf % 4 == 0 { 20 } else { 10_000 });
        sites.tunnels.push(
            json!({"a": format!("{site}{leaf}"), "b": gateway, "delay_ms": 0.2, "rate_mbit": rate_mbit}),
        );
    }
    let report = sites.play(24, json!([]));
    assert_relieved_from(&report, 19);
    assert_eq!(report.flaps, Some(0), "{report}");
}
