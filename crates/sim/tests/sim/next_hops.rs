//! Changes of a next hop for a gain in delay, and the holds that they start.

use neap_judge::Report;
use neap_scenario::Scenario;
use neap_sim::{Options, simulate};
use serde_json::{Value, json};

use crate::relief::{new_delay, on_node, sized};
use crate::{flow, run, scenario};

fn local(a: &str, b: &str, rate_mbit: u32) -> Value {
    json!({"a": a, "b": b, "delay_ms": 0.2, "rate_mbit": rate_mbit})
}

/// Makes leaves of the nodes whose names begin with `l`.
fn with_leaves(mut scenario: Scenario) -> Scenario {
    scenario.nodes.iter_mut().for_each(|node| node.transit = !node.name.starts_with('l'));
    scenario
}

fn run_with_leaves(duration_s: u32, tunnels: Vec<Value>, flows: Vec<Value>, event: Value) -> Report {
    run(&with_leaves(scenario(duration_s, tunnels.into(), flows.into(), json!([event]))))
}

/// Node `a` enters the site by `g1`, until the way by `g2` becomes a little faster at 20 s.
fn drift(site: &[(&str, &str, u32)], flows: Vec<Value>) -> Report {
    let mut tunnels = vec![sized("a", "g1", 10, 1000), sized("a", "g2", 12, 1000), sized("b", "a", 5, 1000)];
    tunnels.extend(site.iter().map(|&(a, b, rate_mbit)| local(a, b, rate_mbit)));
    run_with_leaves(100, tunnels, flows, new_delay(20.0, "a", "g1", 14))
}

fn two_leaves(second_mbit: u32) -> [(&'static str, &'static str, u32); 5] {
    [("g1", "g2", 1000), ("g1", "l1", 1000), ("g1", "l2", 1000), ("g2", "l1", 100), ("g2", "l2", second_mbit)]
}

#[test]
fn a_groups_route_asks_for_room_on_each_members_whole_path() {
    let one_leaf = [("g1", "g2", 1000), ("g1", "l2", 1000), ("g2", "l2", 40)];
    let between_gateways = [("g1", "g2", 40), ("g1", "l1", 1000), ("g2", "l1", 1000), ("g1", "l2", 1000)];
    for site in [&one_leaf[..], &two_leaves(40), &between_gateways] {
        for from in ["a", "b"] {
            let report = drift(site, vec![flow(from, "l2", 10.0); 6]);
            assert!(report.lost_gbit < 0.001, "from {from} to {site:?}: {report}");
        }
    }
}

#[test]
fn a_groups_route_moves_if_each_members_tunnel_has_room_for_its_own_traffic() {
    let report = drift(&two_leaves(100), vec![flow("b", "l1", 60.0), flow("b", "l2", 60.0)]);
    assert!(report.lost_gbit < 0.001 && report.last_minute.excess_ms.max < 0.5, "{report}");
}

#[test]
fn a_groups_move_takes_the_detoured_flows_of_all_its_members_along() {
    let mut tunnels = vec![sized("a", "g1", 8, 16), sized("a", "g2", 30, 1000), sized("a", "g3", 50, 1000)];
    for (gateway, next) in [("g1", "g2"), ("g2", "g3"), ("g3", "g1")] {
        tunnels.extend([next, "l1", "l2", "l3"].map(|other| local(gateway, other, 1000)));
    }
    for members in [&["l2"][..], &["l1", "l2", "l3"]] {
        let late = |to| json!({"from": "a", "to": to, "rate_mbit": 20, "start_s": 15});
        let flows = members.iter().map(late).collect();
        let report = run_with_leaves(145, tunnels.clone(), flows, new_delay(22.0, "a", "g3", 4));
        assert!(report.last_minute.excess_ms.max < 1.0, "to {members:?}: {report}");
    }
}

/// The route from `a` moves to the narrow way by `s` soon after 20 s, and more flows begin at 35 s.
#[test]
fn new_flows_leave_a_next_hop_that_they_overflow_and_the_old_ones_stay() {
    for (from, to) in [("a", "z"), ("b", "z"), ("a", "l"), ("b", "l")] {
        for old_mbit in [&[][..], &[0.1], &[4.0, 4.0], &[12.0]] {
            let tunnels = vec![
                sized("b", "a", 3, 1000),
                sized("a", "r", 10, 1000),
                sized("a", "s", 12, 20),
                local("r", to, 1000),
                local("s", to, 1000),
                local("r", "s", 1000),
            ];
            let mut flows = vec![json!({"from": from, "to": to, "rate_mbit": 4, "start_s": 35}); 7];
            flows.extend(old_mbit.iter().map(|&rate_mbit| flow(from, to, rate_mbit)));
            let report = run_with_leaves(100, tunnels, flows, new_delay(20.0, "a", "r", 18));
            assert!(report.last_minute.loss < 1e-4, "{from} to {to} beside {old_mbit:?}: {report}");
        }
    }
}

/// A spell of delay takes `n` and its neighbours off the tunnel from `n` to `z`, and their holds keep them away. Then a mend on the
/// way by `r` frees `n` alone. If its return invited the others, `u` would follow first directly and then by `w`.
#[test]
fn a_gain_that_had_only_waited_for_a_neighbours_hold_lifts_no_other_hold() {
    let tunnels = [
        ("n", "z", 20),
        ("n", "r", 10),
        ("r", "z", 18),
        ("r", "x", 10),
        ("x", "z", 10),
        ("u", "z", 29),
        ("v", "z", 29),
        ("w", "z", 29),
        ("u", "n", 4),
        ("u", "w", 1),
        ("w", "v", 1),
        ("v", "n", 1),
    ];
    let tunnels = tunnels.map(|(a, b, delay_ms)| sized(a, b, delay_ms, 100));
    let events = json!([
        {"at_s": 1, "do": "cut", "a": "r", "b": "z"},
        new_delay(15.0, "n", "z", 60),
        new_delay(25.0, "n", "z", 20),
        {"at_s": 45, "do": "mend", "a": "r", "b": "z"},
    ]);
    run(&scenario(100, json!(tunnels), json!([]), events));
}

fn wide(tunnels: &[(&str, &str, f64)]) -> Value {
    tunnels
        .iter()
        .map(|(a, b, delay_ms)| json!({"a": a, "b": b, "delay_ms": delay_ms, "rate_mbit": 1000}))
        .collect()
}

fn first_draw(scenario: &Scenario, fails: impl Fn(Report) -> bool) -> Option<u64> {
    (0..60)
        .find(|&seed| fails(simulate(scenario, Options { seed: Some(seed), ..Options::default() }, |_| {})))
}

/// Only leaves join the two gateways, so their group is open. It closes long after the last event.
#[test]
#[should_panic(expected = "known issue: routes flap as a group closes")]
fn no_route_flaps_when_a_group_closes() {
    let tunnels = wide(&[
        ("g0", "l1", 0.1),
        ("g2", "l1", 0.1),
        ("g0", "l2", 0.1),
        ("g2", "l2", 1.9),
        ("g2", "l3", 1.9),
    ]);
    let cut = json!({"at_s": 307.48, "do": "cut", "a": "g2", "b": "l2"});
    let events = json!([cut, on_node(402.58, "kill", "l3"), on_node(402.63, "start", "l3")]);
    let relays = scenario(512, tunnels, json!([]), events);
    run(&relays);
    let failed = first_draw(&with_leaves(relays), |report| report.severe.unwrap().flaps > Some(0));
    assert_eq!(failed, None, "known issue: routes flap as a group closes");
}

/// The group's metric at `b` leaves out `l2`, which is far from there, so `d` does not see that its path is slow.
#[test]
fn no_flow_stays_slow_behind_a_gateway_that_is_far_from_its_leaf() {
    let tunnels = wide(&[
        ("a0", "a1", 3.0),
        ("a0", "l0", 0.1),
        ("a1", "l0", 0.1),
        ("a0", "l2", 1.9),
        ("a1", "l2", 1.2),
        ("b", "lb", 1.2),
        ("c", "lc", 1.9),
        ("e", "d", 0.3),
        ("a0", "b", 3.125),
        ("a1", "c", 0.375),
        ("a1", "d", 0.3),
        ("b", "e", 0.3),
        ("b", "l0", 0.2),
    ]);
    let relays = scenario(80, tunnels, json!([flow("d", "l2", 0.3)]), json!([]));
    run(&relays);
    let failed = first_draw(&with_leaves(relays), |report| report.slow_flows > 0);
    assert_eq!(failed, None, "a group's metric hides a slow path");
}
