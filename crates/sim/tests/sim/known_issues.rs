//! Networks that are known to break a promise. Each test is expected to fail.
//!
//! Each builds a small network for one cause, and first shows that all is well without that cause. How often random networks
//! fail is bounded in `search.rs`.

use neap_judge::Report;
use neap_scenario::Scenario;
use neap_scenario::generate::Provider;
use neap_sim::{Options, simulate};
use serde_json::{Value, json};

use crate::relief::{crowd, on_node, sized};
use crate::{flow, scenario, tunnel};

/// Whether `is_bad` holds in any of eight draws of the scenario with its cause. It must hold in none without.
pub fn is_caused(scenario: impl Fn(bool) -> Scenario, is_bad: impl Fn(&Report) -> bool) -> bool {
    is_caused_in(8, scenario, is_bad)
}

fn is_caused_in(draws: u64, scenario: impl Fn(bool) -> Scenario, is_bad: impl Fn(&Report) -> bool) -> bool {
    let any_draw = |scenario: Scenario| {
        (0..draws).any(|seed| {
            is_bad(&simulate(&scenario, Options { seed: Some(seed), ..Options::default() }, |_| {}))
        })
    };
    assert!(!any_draw(scenario(false)), "it goes wrong without the cause too");
    any_draw(scenario(true))
}

fn is_slow(report: &Report) -> bool {
    report.slow_flows > 0
}

pub fn is_stuck(report: &Report) -> bool {
    report.stuck_flows > 0
}

fn only_if(has_cause: bool, events: &[Value]) -> Value {
    if has_cause { events.into() } else { json!([]) }
}

fn cross_traffic(at_s: f64, a: &str, b: &str, mbit: u32) -> Value {
    json!({"at_s": at_s, "do": "set", "a": a, "b": b, "cross_mbit": mbit})
}

/// A direct tunnel of 20 Mbit/s, and two ways round it of 100.
fn two_ways_round() -> Value {
    let way = |by, delay_ms| [sized("a", by, delay_ms, 100), sized(by, "z", delay_ms, 100)];
    [&[sized("a", "z", 5, 20)][..], &way("b", 5), &way("c", 8)].concat().into()
}

#[test]
#[should_panic(expected = "known issue: the cost leaves out a packet's time on the line")]
fn no_flow_stays_a_millisecond_slow_on_a_narrow_line() {
    let network = |is_narrow| {
        let hop =
            |a, b| json!({"a": a, "b": b, "delay_ms": 0.1, "rate_mbit": if is_narrow { 20 } else { 1000 }});
        let tunnels =
            json!([hop("a", "b"), hop("b", "z"), {"a": "a", "b": "z", "delay_ms": 0.4, "rate_mbit": 1000}]);
        let flows = json!([{"from": "a", "to": "z", "rate_mbit": 0.5, "packet_bytes": 1300}]);
        scenario(100, tunnels, flows, json!([]))
    };
    assert!(!is_caused(network, is_slow), "known issue: the cost leaves out a packet's time on the line");
}

/// Other people may fill a jittery line for ten seconds, which drives 300 Mbit/s onto a way that is four times as long.
fn after_passing_cross_traffic(duration_s: u32, has_passed: bool) -> Scenario {
    let direct = json!({"a": "a", "b": "z", "delay_ms": 10, "rate_mbit": 1000, "jitter_ms": 3});
    let tunnels = json!([direct, sized("a", "b", 20, 1000), sized("b", "z", 20, 1000)]);
    let events = only_if(has_passed, &[cross_traffic(15.0, "a", "z", 900), cross_traffic(25.0, "a", "z", 0)]);
    scenario(duration_s, tunnels, vec![flow("a", "z", 30.0); 10].into(), events)
}

#[test]
#[should_panic(expected = "known issue: room is believed to be taken")]
fn no_flow_stays_slow_beside_an_idle_tunnel_that_is_believed_full() {
    let report = simulate(&after_passing_cross_traffic(800, true), Options::default(), |_| {});
    assert!(report.last_minute.excess_ms.max < 10.0, "the belief must end after ten minutes: {report}");
    let network = |has_passed| after_passing_cross_traffic(150, has_passed);
    assert!(!is_caused(network, is_slow), "known issue: room is believed to be taken");
}

#[test]
fn no_flow_loses_for_a_moment_after_each_of_several_faults() {
    let network = |has_faults| {
        let crash = |(at_s, relay)| [on_node(at_s, "kill", relay), on_node(at_s + 2.0, "start", relay)];
        let events = only_if(has_faults, &[(15.0, "b"), (25.0, "c"), (35.0, "b")].map(crash).concat());
        scenario(70, two_ways_round(), crowd(60, 0.0), events)
    };
    let is_stuck_for_moments = |report: &Report| is_stuck(report) && report.last_minute.loss < 0.05;
    assert!(!is_caused(network, is_stuck_for_moments));
}

#[test]
#[should_panic(expected = "known issue: room cannot be proved in time")]
fn no_flow_stays_in_a_full_queue_beside_a_long_and_jittery_path_with_room() {
    let network = |is_jittery| {
        let jitter_ms = if is_jittery { 60 } else { 0 };
        let long = json!({"a": "a", "b": "b", "delay_ms": 250, "rate_mbit": 1000, "jitter_ms": jitter_ms});
        let flows = vec![json!({"from": "a", "to": "z", "rate_mbit": 50, "start_s": 15}); 32];
        scenario(
            60,
            json!([sized("a", "z", 30, 1000), long, sized("b", "z", 50, 1000)]),
            flows.into(),
            json!([]),
        )
    };
    assert!(!is_caused(network, is_stuck), "known issue: room cannot be proved in time");
}

/// A crowd spills at 15 s, and other people fill most of its detour from `at_s` on.
pub fn spill_beside_cross_traffic(at_s: f64) -> impl Fn(bool) -> Scenario {
    move |is_shared| {
        scenario(
            60,
            two_ways_round(),
            crowd(40, 15.0),
            only_if(is_shared, &[cross_traffic(at_s, "b", "z", 85)]),
        )
    }
}

#[test]
#[should_panic(expected = "known issue: the hold keeps flows in an overflow")]
fn no_flow_stays_in_a_queue_that_filled_just_after_its_move() {
    let network = spill_beside_cross_traffic(20.0);
    assert!(!is_caused(network, is_stuck), "known issue: the hold keeps flows in an overflow");
}

#[test]
#[should_panic(expected = "known issue: small packets wait a minute to return to a hole")]
fn no_flow_stays_in_a_full_queue_beside_a_hole_that_it_would_pass() {
    // The large packets of another ingress show the hole, and the vector leaves it for both.
    let network = |has_hole| {
        let tunnels = [("a", "z", 100), ("a", "b", 10), ("b", "z", 100), ("y", "a", 100)];
        let tunnels = tunnels.map(|(a, b, rate_mbit)| sized(a, b, 5, rate_mbit));
        let mut flows = vec![json!({"from": "a", "to": "z", "rate_mbit": 1, "packet_bytes": 200}); 20];
        flows.push(json!({"from": "y", "to": "z", "rate_mbit": 0.1, "packet_bytes": 1300}));
        let hole = json!({"at_s": 20, "do": "set", "a": "a", "b": "z", "max_bytes": 1000});
        scenario(80, json!(tunnels), flows.into(), only_if(has_hole, &[hole]))
    };
    assert!(!is_caused(network, is_stuck), "known issue: small packets wait a minute to return to a hole");
}

#[test]
#[should_panic(expected = "known issue: a fast spell of a line passes for room")]
fn no_flow_returns_to_a_line_that_was_fast_only_while_it_was_measured() {
    let is_drawn_back = |at_s: u32| {
        let rate = |at_s, mbit| json!({"at_s": at_s, "do": "set", "a": "a", "b": "z", "rate_mbit": mbit});
        let events = |has_spell| only_if(has_spell, &[rate(at_s, 60), rate(at_s + 8, 20)]);
        is_caused(|has_spell| scenario(90, two_ways_round(), crowd(30, 0.0), events(has_spell)), is_stuck)
    };
    assert!(!(20..50).step_by(2).any(is_drawn_back), "known issue: a fast spell of a line passes for room");
}

#[test]
#[should_panic(expected = "known issue: flows overflow the vector until they have a new detour")]
fn a_detours_failure_costs_its_flows_no_more_than_any_other_failure() {
    let lost = |direct_mbit: u32| {
        let mut tunnels = two_ways_round();
        // A wide direct tunnel is made the longest way, so that the flows take the same paths without any detour.
        tunnels[0] = sized("a", "z", if direct_mbit > 60 { 30 } else { 5 }, direct_mbit);
        let scenario = scenario(85, tunnels, crowd(60, 0.0), json!([on_node(30.0, "kill", "b")]));
        mean(&scenario, |report| report.last_minute.loss)
    };
    let (plain, detoured) = (lost(100), lost(10));
    assert!(plain > 0.0);
    assert!(
        detoured < 1.25 * plain,
        "known issue: flows overflow the vector until they have a new detour: {detoured}, {plain}"
    );
}

pub fn mean(scenario: &Scenario, figure: impl Fn(Report) -> f64) -> f64 {
    let draw = |seed| simulate(scenario, Options { seed: Some(seed), ..Options::default() }, |_| {});
    (0..32).map(draw).map(figure).sum::<f64>() / 32.0
}

#[test]
#[should_panic(expected = "known issue: a loss of just over half is left late")]
fn no_flow_stays_on_a_tunnel_that_loses_just_over_half_beside_a_way_that_is_hardly_better() {
    let is_late = |(field, value): (&str, Value)| {
        let network = |is_flawed| {
            let tunnels =
                json!([tunnel("a", "f", 5), tunnel("f", "z", 5), tunnel("a", "s", 15), tunnel("s", "z", 15)]);
            let flows = [200, 1200]
                .map(|bytes| json!({"from": "a", "to": "z", "rate_mbit": 0.1, "packet_bytes": bytes}));
            let mut events = vec![json!({"at_s": 30, "do": "set", "a": "f", "b": "z", "loss": 0.51})];
            events.extend(bool::then(
                is_flawed,
                || json!({"at_s": 10, "do": "set", "a": "s", "b": "z", field: value}),
            ));
            scenario(70, tunnels, json!(flows), events.into())
        };
        is_caused_in(32, network, |report| report.broken().contains(&"repair"))
    };
    let late = [("max_bytes", json!(600)), ("loss", json!(0.48))].map(is_late);
    assert_eq!(late, [false; 2], "known issue: a loss of just over half is left late");
}

#[test]
fn what_fits_stays_on_a_new_policer_if_the_way_round_is_too_narrow_for_all() {
    let network = |is_policed| {
        let tunnels = json!([tunnel("a", "z", 8), sized("a", "b", 8, 27), tunnel("b", "z", 8)]);
        let narrows =
            json!({"at_s": 20, "do": "set", "a": "a", "b": "z", "rate_mbit": 10, "policed": is_policed});
        scenario(70, tunnels, crowd(30, 0.0), json!([narrows]))
    };
    assert!(!is_caused(network, is_stuck), "a new policer bars its tunnel");
}

#[test]
#[should_panic(expected = "known issue: TCP loses too little to show a policer")]
fn bulk_leaves_a_policer_that_a_steady_sender_nearly_fills() {
    let network = |is_policed| {
        let shared = json!({"a": "r", "b": "z", "delay_ms": 10, "rate_mbit": 100, "policed": is_policed});
        let tunnels =
            json!([sized("u", "r", 1, 1000), sized("s", "r", 20, 1000), shared, tunnel("s", "z", 35)]);
        let bulk = json!({"from": "s", "to": "z", "rate_mbit": 90, "kind": "bulk", "start_s": 15});
        scenario(90, tunnels, json!([flow("u", "z", 80.0), bulk]), json!([]))
    };
    let is_starved = |report: &Report| report.last_minute.bulk_mbit < 85.0;
    assert!(!is_caused(network, is_starved), "known issue: TCP loses too little to show a policer");
}

#[test]
fn no_flow_returns_to_a_policer_whose_bucket_outlasts_a_test() {
    let returns = |(deep_ms, flows)| {
        let network = |is_deep| {
            let bucket_ms = if is_deep { deep_ms } else { 1000 };
            let direct = json!({"a": "a", "b": "z", "delay_ms": 8, "rate_mbit": 20, "policed": true, "buffer_ms": bucket_ms});
            scenario(
                200,
                json!([direct, tunnel("a", "b", 8), tunnel("b", "z", 8)]),
                crowd(flows, 0.0),
                json!([]),
            )
        };
        is_caused(network, |report| report.last_minute.loss > 0.001)
    };
    assert_eq!([(10_000, 42), (4000, 21)].map(returns), [false; 2], "a refilled bucket passes for room");
}

#[test]
#[should_panic(expected = "known issue: an uplink is divided without regard to priority")]
fn a_flood_of_low_priority_leaves_its_share_to_bulk_in_another_tunnel_on_the_uplink() {
    let network = |is_apart| {
        let tunnels =
            ["b", "c"].map(|to| json!({"a": "a", "b": to, "delay_ms": 20, "rate_mbit": 100, "uplink": "a"}));
        let to = if is_apart { "c" } else { "b" };
        let mut flows = vec![json!({"from": "a", "to": to, "rate_mbit": 20, "priority": "low"}); 8];
        flows.push(json!({"from": "a", "to": "b", "rate_mbit": 1000, "kind": "bulk"}));
        scenario(90, json!(tunnels), flows.into(), json!([]))
    };
    let is_starved = |report: &Report| report.last_minute.bulk_mbit < 80.0;
    assert!(!is_caused(network, is_starved), "known issue: an uplink is divided without regard to priority");
}

/// The gateways of a large fleet, about two to a site. So many of the best joined site's die at 15 s, and return at 28 s.
fn backbone(seed: u64, nodes: usize, load: f64, dying: usize, duration_s: f64) -> Scenario {
    let (sites, tunnels, flows) = (Some(nodes / 2), Some(nodes * 5 / 2), Some(1500));
    let provider = Provider { seed, duration_s, nodes, sites, tunnels, flows, load, faults: 0, churn: 0.0 };
    let mut file = provider.generate().unwrap();
    let site_of = |name: &String| &file.nodes.iter().find(|node| node.name == *name).unwrap().site;
    let ends = Vec::from_iter(file.tunnels.iter().flat_map(|it| [&it.a, &it.b]).map(site_of));
    let site = ends.iter().max_by_key(|&site| ends.iter().filter(|&it| it == site).count()).unwrap();
    let gateways = file.nodes.iter().filter(|node| node.site == **site).take(dying);
    let events = gateways.flat_map(|it| [on_node(15.0, "kill", &it.name), on_node(28.0, "start", &it.name)]);
    file.events = serde_json::from_value(events.collect()).unwrap();
    file.events.retain(|event| event.at_s < duration_s);
    file.resolve().unwrap()
}

#[test]
#[should_panic(expected = "known issue: flows stay in a full queue at peak")]
fn no_flow_of_a_backbone_at_peak_stays_in_a_full_queue() {
    let network = |is_peak| backbone(3, 60, if is_peak { 2.0 } else { 0.3 }, usize::MAX, 45.0);
    assert!(!is_caused_in(12, network, is_stuck), "known issue: flows stay in a full queue at peak");
}

#[test]
#[should_panic(expected = "known issue: a site's death is repaired slowly")]
fn a_sites_death_is_repaired_about_as_soon_as_a_gateways() {
    let network = |is_whole| backbone(2, 120, 0.3, if is_whole { usize::MAX } else { 1 }, 18.0);
    let is_late = |report: &Report| report.outage_s.all.max > 0.5;
    assert!(!is_caused_in(2, network, is_late), "known issue: a site's death is repaired slowly");
}

#[test]
#[should_panic(expected = "known issue: only traffic finds a limit on larger packets")]
fn no_flow_is_granted_more_packets_than_a_tunnel_passes() {
    let network = |are_larger| {
        let (bytes, max_pps) = if are_larger { (500, 2100) } else { (150, 7000) };
        let mut tunnels = two_ways_round();
        tunnels[2]["max_pps"] = max_pps.into();
        let flow = json!({"from": "a", "to": "z", "rate_mbit": 0.5, "packet_bytes": bytes, "start_s": 20});
        scenario(95, tunnels, vec![flow; 60].into(), json!([]))
    };
    assert!(!is_caused(network, is_stuck), "known issue: only traffic finds a limit on larger packets");
}
