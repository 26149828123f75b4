//! Relief when no sender matters by itself: many servers behind one gateway, each with a little traffic.

use neap_judge::Report;
use serde_json::{Value, json};

use crate::relief::sized;
use crate::{flow, run, scenario};

/// Forty servers behind `a` send 5 Mbit/s each to `z`, by a trunk that is cut at 10 s. Each other way has a relay of
/// its own, and is given as its delay and rate.
fn crowd(ways: &[(u32, u32)], mend_s: Option<u32>) -> Report {
    let servers: Vec<_> = (0..40).map(|server| format!("s{server}")).collect();
    let mut tunnels: Vec<_> = servers.iter().map(|server| sized(server, "a", 1, 1000)).collect();
    tunnels.push(sized("a", "z", 40, 1000));
    for (way, &(delay_ms, rate_mbit)) in ways.iter().enumerate() {
        let relay = format!("r{way}");
        tunnels.extend([sized("a", &relay, 1, 1000), sized(&relay, "z", delay_ms, rate_mbit)]);
    }
    let event = |at_s, what| json!({"at_s": at_s, "do": what, "a": "a", "b": "z"});
    let events: Value =
        [event(10, "cut")].into_iter().chain(mend_s.map(|at_s| event(at_s, "mend"))).collect();
    let flows = servers.iter().map(|server| flow(server, "z", 5.0)).collect();
    run(&scenario(40, tunnels.into(), flows, events))
}

#[test]
fn a_crowd_does_not_rush_from_one_unmeasured_tunnel_to_the_next() {
    let report = crowd(&[(42, 20), (44, 20), (46, 20), (48, 20), (50, 1000)], None);
    assert!(report.lost_gbit < 0.29, "{report}");
}

/// No change of topology bears on these routes, so each has only one move.
#[test]
fn a_sender_that_has_room_for_its_own_part_of_an_overflow_moves_at_once() {
    let servers: Vec<_> = (0..40).map(|server| format!("s{server}")).collect();
    let mut tunnels: Vec<_> = servers.iter().map(|server| sized(server, "a", 1, 1000)).collect();
    tunnels.extend([sized("a", "z", 10, 100), sized("a", "r", 6, 1000), sized("r", "z", 6, 1000)]);
    let late = |server| json!({"from": server, "to": "z", "rate_mbit": 5, "start_s": 20});
    let report = run(&scenario(30, tunnels.into(), servers.iter().map(late).collect(), json!([])));
    assert!(report.lost_gbit < 0.07, "{report}");
}

/// If every route were asked in every round, the notices alone would fill the stream from `b` to `a`.
#[test]
fn thousands_of_routes_leave_a_trunk_without_flooding_the_way_to_their_ingresses() {
    let [near, far] = ["s", "t"].map(|site| Vec::from_iter((0..50).map(|server| format!("{site}{server}"))));
    let mut tunnels = vec![sized("a", "b", 20, 1000), sized("b", "z", 20, 200), sized("a", "z", 50, 1000)];
    tunnels.extend(near.iter().map(|server| sized(server, "a", 1, 1000)));
    tunnels.extend(far.iter().map(|server| sized(server, "z", 1, 1000)));
    let rate = |route: usize| if route.is_multiple_of(10) { 1.0 } else { 0.02 };
    let late = |route: usize| json!({"from": near[route / 50], "to": far[route % 50], "rate_mbit": rate(route), "start_s": 12});
    let report = run(&scenario(20, tunnels.into(), (0..2500).map(late).collect(), json!([])));
    assert!(report.series.loss[13].unwrap() < 0.03, "{:?}", report.series.loss);
}

#[test]
fn flows_on_hold_return_to_a_mended_trunk_for_a_modest_gain() {
    let report = crowd(&[(42, 100), (55, 1000)], Some(25));
    let excess_ms = |second: usize| report.series.excess_p99_ms[second].unwrap();
    assert!(excess_ms(24) > 10.0 && excess_ms(35) < 1.0, "{:?}", report.series.excess_p99_ms);
}

/// The cut sends a flow the long way. Room opens on the middle way while the network settles, and later on the short one.
#[test]
fn a_shortcut_in_a_settling_window_leaves_the_route_free() {
    let mut tunnels = vec![sized("a", "z", 40, 1000)];
    for (relay, delay_ms, rate_mbit) in [("short", 42, 20), ("middle", 48, 20), ("long", 55, 1000)] {
        tunnels.extend([sized("a", relay, 1, 1000), sized(relay, "z", delay_ms, rate_mbit)]);
    }
    let mut flows = [vec![flow("a", "z", 12.0)], vec![flow("a", "z", 0.02); 30]].concat();
    for (relay, stop_s) in [("middle", 11.5), ("short", 24.0)] {
        flows.extend(vec![json!({"from": relay, "to": "z", "rate_mbit": 1, "stop_s": stop_s}); 12]);
    }
    let cut = json!([{"at_s": 10, "do": "cut", "a": "a", "b": "z"}]);
    let report = run(&scenario(40, tunnels.into(), flows.into(), cut));
    assert!(report.series.excess_p99_ms[38].unwrap() < 1.0, "{:?}", report.series.excess_p99_ms);
}
