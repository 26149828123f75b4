//! Each check is shown failing when the protection behind it is taken out, and passing when it is not.

use neap_core::{Router, Sabotage};
use neap_judge::report::Severe;
use neap_judge::{Report, Verdict};
use neap_scenario::{SECOND, Scenario};
use neap_sim::{LAWS, Options, simulate};
use serde_json::json;

use crate::{flow, run, scenario, tunnel};

fn run_without(protection: Sabotage, scenario: &Scenario) -> Report {
    let prepare = |router: &mut Router| router.sabotage(protection);
    simulate(scenario, Options { prepare: Some(&prepare), ..Options::default() }, |_| {})
}

fn severe(report: &Report) -> Severe {
    report.severe.unwrap()
}

/// The run keeps `promise` as it is, and breaks it without the protection.
#[track_caller]
fn assert_rests_on(protection: Sabotage, promise: &str, scenario: &Scenario) -> Report {
    let whole = run(scenario);
    assert!(whole.promises.iter().any(|it| it.name == promise && it.verdict == Verdict::Kept), "{whole}");
    let broken = run_without(protection, scenario);
    assert!(broken.broken().contains(&promise), "{broken}");
    broken
}

/// `a` finds a short cut. The news overtakes its packets on their way to `b`, which then sends them back.
#[test]
fn without_the_trail_a_packet_revisits_a_node_though_no_table_loops() {
    let mut short_cut = tunnel("a", "d", 2);
    short_cut["loss"] = json!(1);
    let mut only_for_news = tunnel("x", "b", 2);
    only_for_news["data_loss"] = json!(1);
    let tunnels =
        json!([tunnel("a", "b", 700), tunnel("a", "x", 2), only_for_news, tunnel("b", "d", 500), short_cut,]);
    let opens = json!([{"at_s": 12, "do": "set", "a": "a", "b": "d", "loss": 0}]);
    let scenario = scenario(30, tunnels, json!([flow("a", "d", 1.0)]), opens);

    assert!(run(&scenario).guard_drops > Some(0));
    let broken = run_without(Sabotage::Trail, &scenario);
    assert!(broken.revisits > 0 && broken.table_loops == Some(0), "{broken}");
    assert_eq!(broken.broken(), ["loop_freedom"]);
}

#[test]
fn without_feasibility_the_tables_loop_round_a_lost_destination() {
    let tunnels = json!([tunnel("d", "a", 5), tunnel("a", "b", 5), tunnel("b", "c", 5), tunnel("c", "a", 5)]);
    let cut = json!([{"at_s": 12, "do": "cut", "a": "a", "b": "d"}]);
    let scenario = scenario(30, tunnels, json!([flow("b", "d", 1.0)]), cut);

    assert_eq!(run(&scenario).table_loops, Some(0));
    let broken = run_without(Sabotage::Feasibility, &scenario);
    assert!(broken.table_loops > Some(0), "{broken}");
    assert_eq!(broken.revisits, 0, "the trail still guards each packet");
}

/// The restarted relay hears its two near neighbours long before the far one.
#[test]
fn without_the_restart_gate_a_node_offers_transit_early() {
    let tunnels = json!([tunnel("a", "relay", 1), tunnel("relay", "b", 1), tunnel("relay", "far", 150)]);
    let restart =
        json!([{"at_s": 12, "do": "kill", "node": "relay"}, {"at_s": 14, "do": "start", "node": "relay"}]);
    let scenario = scenario(30, tunnels, json!([flow("a", "b", 1.0)]), restart);

    assert_eq!(run(&scenario).early_transit, 0);
    let broken = run_without(Sabotage::RestartGate, &scenario);
    assert_eq!(broken.broken(), ["safe_restart"], "{broken}");
}

/// Two roads lose a little of their data, which shows only when traffic has been on each for a while.
#[test]
fn without_the_hold_routes_flap() {
    let roads = [("x", 4, 0.02), ("y", 5, 0.02), ("z", 7, 0.0)];
    let road = |&(via, ms, data_loss)| {
        let mut last = tunnel(via, "b", ms);
        last["data_loss"] = json!(data_loss);
        [tunnel("a", via, ms), last]
    };
    let scenario =
        scenario(100, roads.iter().flat_map(road).collect(), json!(vec![flow("a", "b", 0.1); 5]), json!([]));

    assert_eq!(run(&scenario).flaps, Some(0));
    let broken = run_without(Sabotage::Hold, &scenario);
    assert!(broken.flaps > Some(0) && broken.wire_flaps > 0, "{broken}");
    assert!(severe(&broken).flaps > Some(0), "{broken}");
}

/// A brief crowd fills the short road, so old flows are shed and soon find room there again.
#[test]
fn without_the_hold_a_flow_swings() {
    let tunnels = json!([tunnel("a", "b", 5), tunnel("a", "x", 20), tunnel("x", "b", 20)]);
    let brief = json!({"from": "a", "to": "b", "rate_mbit": 1, "start_s": 20, "stop_s": 35});
    let flows = [vec![flow("a", "b", 10.0); 7], vec![brief; 50]].concat().into();
    let scenario = scenario(120, tunnels, flows, json!([]));

    assert!(severe(&assert_rests_on(Sabotage::Hold, "bounded_flapping", &scenario)).swings > 0);
}

#[test]
fn jitter_far_wider_than_the_gaps_between_roads_makes_no_flap() {
    let roads = [("x", 4), ("y", 5), ("z", 7)];
    let mut tunnels: Vec<_> =
        roads.iter().flat_map(|&(via, ms)| [tunnel("a", via, ms), tunnel(via, "b", ms)]).collect();
    tunnels.iter_mut().for_each(|tunnel| tunnel["jitter_ms"] = json!(20));
    let scenario = scenario(100, json!(tunnels), json!(vec![flow("a", "b", 0.1); 5]), json!([]));

    assert_eq!(run(&scenario).flaps, Some(0));
}

/// After the cut, the only way left is through a neighbour that was further from the destination.
#[test]
fn without_requests_a_flow_stays_dark_beside_an_unfeasible_route() {
    let tunnels = json!([tunnel("a", "d", 5), tunnel("a", "b", 5), tunnel("b", "d", 30)]);
    let cut = json!([{"at_s": 12, "do": "cut", "a": "a", "b": "d"}]);
    let scenario = scenario(30, tunnels, json!([flow("a", "d", 1.0)]), cut);

    let broken = assert_rests_on(Sabotage::Requests, "repair", &scenario);
    assert!(broken.outage_s.all.max > 10.0 && broken.unrouted_pairs > Some(0), "{broken}");
    assert_eq!(Some(severe(&broken).dark - 1), broken.unrouted_pairs, "the flow counts too");
}

#[test]
fn without_costs_that_follow_delay_a_flow_stays_on_one_long_tunnel() {
    let tunnels = json!([tunnel("a", "d", 25), tunnel("a", "b", 5), tunnel("b", "d", 5)]);
    let scenario = scenario(75, tunnels, json!([flow("a", "d", 1.0)]), json!([]));

    let broken = assert_rests_on(Sabotage::Delay, "locality", &scenario);
    assert_eq!((broken.slow_flows, broken.slow_share, broken.last_minute.over_2x), (1, 1.0, 1));
    let for_long = run_without(Sabotage::Delay, &scenario.with_duration(135 * SECOND));
    assert_eq!([&broken, &for_long].map(|report| severe(report).slow), [0, 1]);
}

/// Four roads of 1 Gbit/s, and a crowd of flows that needs three of them. A trickle of new flows keeps the load
/// from ever being still.
fn crowd() -> Scenario {
    let roads = [("w", 4), ("x", 5), ("y", 7), ("z", 9)];
    let mut tunnels: Vec<_> =
        roads.iter().flat_map(|&(via, ms)| [tunnel("a", via, ms), tunnel(via, "b", ms)]).collect();
    tunnels.iter_mut().for_each(|tunnel| tunnel["rate_mbit"] = json!(1000));
    let from =
        |start_s, rate_mbit| json!({"from": "a", "to": "b", "rate_mbit": rate_mbit, "start_s": start_s});
    let trickle = (0..200).step_by(12).map(|start_s| from(start_s, 0.001));
    scenario(200, json!(tunnels), vec![from(20, 5.5); 400].into_iter().chain(trickle).collect(), json!([]))
}

#[test]
fn without_shedding_a_crowd_stays_in_a_full_queue() {
    let broken = assert_rests_on(Sabotage::Shedding, "no_herding", &crowd());
    assert!(broken.stuck_flows >= 400 && severe(&broken).stuck >= 400, "{broken}");
}

#[test]
fn a_trickle_of_new_flows_does_not_hide_a_herd_that_follows_its_own_queues() {
    let law = LAWS.iter().position(|law| law.0 == "rfc9616").unwrap();
    let report = simulate(&crowd(), Options { law, ..Options::default() }, |_| {});
    assert!(report.broken().contains(&"bounded_flapping") && report.stuck_flows >= 400, "{report}");
    assert!(severe(&report).swings >= 400, "{report}");
}
