//! Protected flows from `a` to `z`, on tunnels of 100 Mbit/s.

use neap_judge::report::Protected;
use neap_scenario::Scenario;
use neap_sim::{Options, simulate};
use serde_json::{Value, json};

use crate::{flow, run, scenario, tunnel};

/// Three ways, by `p`, `q` and `r`, in order of their delays.
const THREE_WAYS: [(&str, &str, u32); 6] =
    [("a", "p", 5), ("p", "z", 5), ("a", "q", 6), ("q", "z", 6), ("a", "r", 8), ("r", "z", 8)];

fn tunnels(list: &[(&str, &str, u32)]) -> Value {
    list.iter().map(|&(a, b, delay_ms)| tunnel(a, b, delay_ms)).collect()
}

fn game(from: &str, rate_mbit: f64, start_s: u32) -> Value {
    json!({"from": from, "to": "z", "rate_mbit": rate_mbit, "start_s": start_s, "protect": true})
}

fn on_node(at_s: f64, verb: &str, node: &str) -> Value {
    json!({"at_s": at_s, "do": verb, "node": node})
}

fn on_tunnel(at_s: f64, verb: &str, a: &str, b: &str) -> Value {
    json!({"at_s": at_s, "do": verb, "a": a, "b": b})
}

fn protected(scenario: &Scenario) -> Protected {
    run(scenario).protected.unwrap()
}

/// No packet is lost, and none is 50 ms late. The scenario's faults must hit only protected flows.
#[track_caller]
fn assert_no_gap(scenario: &Scenario) {
    assert!(lag_s(scenario) < 0.05);
}

/// The longest that a far host waited for copies. They must have hidden every fault.
#[track_caller]
fn lag_s(scenario: &Scenario) -> f64 {
    let report = run(scenario);
    let gaps = &report.protected.as_ref().unwrap().outage_s;
    assert!(gaps.count > 0 && report.outage_s.all.max == 0.0, "{report}");
    gaps.max
}

#[test]
fn whichever_path_fails_is_replaced_before_the_other_does() {
    let faults: [fn(f64, &str) -> Value; 5] = [
        |at_s, relay| on_tunnel(at_s, "cut", relay, "z"),
        |at_s, relay| on_node(at_s, "kill", relay),
        |at_s, relay| on_node(at_s, "pause", relay),
        |at_s, relay| on_node(at_s, "stop", relay),
        |at_s, relay| json!({"at_s": at_s, "do": "set", "a": relay, "b": "z", "data_loss": 1}),
    ];
    for fault in faults {
        for (one, other, at_s) in [("p", "q", 16.0), ("p", "q", 20.0), ("q", "p", 16.0), ("q", "p", 20.0)] {
            // The flow begins after the start's excuse has run out, so its route is on hold.
            let events = json!([fault(at_s, one), on_node(at_s + 5.0, "kill", other)]);
            assert_no_gap(&scenario(30, tunnels(&THREE_WAYS), json!([game("a", 1.0, 15)]), events));
        }
    }
}

#[test]
fn copies_return_to_the_only_other_path_each_time_that_it_does() {
    let events = [(20.0, "cut", "q"), (30.0, "mend", "q"), (45.0, "cut", "p")];
    let events = events.map(|(at_s, verb, relay)| on_tunnel(at_s, verb, relay, "z"));
    assert_no_gap(&scenario(50, tunnels(&THREE_WAYS[..4]), json!([game("a", 1.0, 15)]), events.into()));
}

/// While `q` is paused, the copies must pass `p` too. They leave its tunnel to `z` once that to `r` has room, which starts
/// the hold. The relay returns at each second between two reviews.
#[test]
fn copies_leave_a_shared_relay_when_another_returns_early_in_the_hold() {
    let ways = [("a", "b", 1), ("b", "p", 5), ("p", "r", 5), ("r", "z", 5)];
    let tunnels = tunnels(&[&THREE_WAYS[..4], &ways].concat());
    let flows = json!([game("a", 1.0, 0), {"from": "p", "to": "r", "rate_mbit": 85, "stop_s": 27}]);
    for at_s in (28..46).map(f64::from) {
        let events = json!([
            on_node(15.0, "pause", "q"),
            on_node(at_s, "resume", "q"),
            on_node(at_s + 4.0, "kill", "p")
        ]);
        assert_no_gap(&scenario(52, tunnels.clone(), flows.clone(), events));
    }
}

#[test]
fn news_of_a_mend_does_not_delay_the_first_copies() {
    let far = THREE_WAYS.map(|(a, b, delay_ms)| (a, b, 10 * delay_ms));
    for tenths in 145..160 {
        let mend = on_tunnel(f64::from(tenths) / 10.0, "mend", "r", "z");
        let events = json!([on_tunnel(0.0, "cut", "r", "z"), mend, on_node(16.0, "kill", "p")]);
        assert_no_gap(&scenario(18, tunnels(&far), json!([game("a", 1.0, 15)]), events));
    }
}

/// The fastest path shares a relay with each of the two in use, so both must change.
#[test]
fn a_mended_tunnel_gives_the_originals_and_their_copies_new_paths() {
    let ways = [("a", "p", 5), ("p", "z", 15), ("a", "q", 16), ("q", "z", 5), ("a", "r", 12), ("r", "z", 12)];
    let tunnels = tunnels(&[&ways[..], &[("p", "q", 4)]].concat());
    let events = json!([
        on_tunnel(0.0, "cut", "p", "q"),
        on_tunnel(20.0, "mend", "p", "q"),
        on_node(40.0, "kill", "p")
    ]);
    let report = run(&scenario(45, tunnels, json!([game("a", 1.0, 2)]), events));
    assert!(report.series.excess_p99_ms[38].unwrap() < 1.0, "{:?}", report.series.excess_p99_ms);
    assert_eq!(report.outage_s.faults.last().unwrap().outage.max, 0.0, "{report}");
}

/// The tunnel is shunned after its second failure, so the originals come back to it late, and start the hold.
#[test]
fn copies_stay_behind_when_their_originals_leave_a_sole_path() {
    for second_cut_s in 30..40 {
        let at_s = f64::from(second_cut_s);
        let cuts = [(20.0, "cut"), (24.0, "mend"), (at_s, "cut"), (at_s + 4.0, "mend")];
        let mut events = cuts.map(|(at_s, verb)| on_tunnel(at_s, verb, "p", "z")).to_vec();
        events.push(on_node(75.0, "kill", "p"));
        let report = run(&scenario(80, tunnels(&THREE_WAYS[..4]), json!([game("a", 1.0, 0)]), events.into()));
        assert_eq!(report.outage_s.faults.last().unwrap().outage.max, 0.0, "{report}");
    }
}

/// The way by `p` becomes the fastest at 20 s, which is no change of topology, so the route that takes it is on hold.
#[test]
fn a_flow_that_begins_on_hold_has_a_second_path() {
    let mut tunnels = tunnels(&THREE_WAYS[..4]);
    (tunnels[1]["delay_ms"], tunnels[3]["delay_ms"]) = (30.into(), 20.into());
    for plain in [None, Some(json!({"from": "a", "to": "z", "rate_mbit": 1, "stop_s": 70}))] {
        let faster = json!({"at_s": 20, "do": "set", "a": "p", "b": "z", "delay_ms": 5});
        let events = json!([faster, on_node(72.0, "kill", "p")]);
        let flows = plain.into_iter().chain([game("a", 1.0, 70)]).collect();
        assert_no_gap(&scenario(75, tunnels.clone(), flows, events));
    }
}

#[test]
fn copies_that_have_lost_their_room_return_to_it_within_the_hold() {
    let surge = json!({"from": "q", "to": "z", "rate_mbit": 85, "start_s": 20, "stop_s": 23});
    let flows = json!([game("a", 10.0, 15), surge]);
    assert_no_gap(&scenario(45, tunnels(&THREE_WAYS[..4]), flows, json!([on_node(42.0, "kill", "p")])));
}

#[test]
fn the_paths_outlast_an_orderly_restart_of_either_end() {
    let far = THREE_WAYS.map(|(a, b, delay_ms)| (a, b, if a == "a" { 1 } else { 40 * delay_ms }));
    for (end, cut_s) in [("a", 23.7), ("z", 26.0)] {
        let events = json!([
            on_node(20.0, "stop", end),
            on_node(23.5, "start", end),
            on_tunnel(cut_s, "cut", "p", "z")
        ]);
        let lag_s = lag_s(&scenario(35, tunnels(&far[..4]), json!([game("a", 1.0, 15)]), events));
        assert_eq!(lag_s, 0.04, "the second path is that much slower");
    }
}

#[test]
fn copies_keep_away_from_the_sites_that_their_originals_pass() {
    let events = json!([on_node(20.0, "kill", "p"), on_node(20.0, "kill", "q")]);
    let mut scenario = scenario(25, tunnels(&THREE_WAYS), json!([game("a", 1.0, 0)]), events);
    for node in scenario.nodes.iter_mut().filter(|node| ["p", "q"].contains(&&*node.name)) {
        node.site = "hub".into();
    }
    assert_no_gap(&scenario);
}

#[test]
fn copies_keep_off_an_uplink_that_their_originals_are_known_to_take() {
    let mut tunnels = tunnels(&THREE_WAYS);
    [0, 2].into_iter().for_each(|index| tunnels[index]["uplink"] = "dsl".into());
    let load = |to| json!({"from": "a", "to": to, "rate_mbit": 60, "stop_s": 15});
    let events = json!([on_tunnel(85.0, "cut", "a", "p"), on_tunnel(85.0, "cut", "a", "q")]);
    assert_no_gap(&scenario(90, tunnels, json!([load("p"), load("q"), game("a", 1.0, 20)]), events));
}

/// The fastest path passes both gateways of each site.
#[test]
fn between_leaves_each_path_has_its_own_gateways() {
    let mut tunnels = vec![tunnel("g1", "h1", 20), tunnel("g0", "h0", 25)];
    for [leaf, near, far] in [["a", "g0", "g1"], ["b", "g0", "g1"], ["y", "h0", "h1"], ["z", "h0", "h1"]] {
        let inside = [(leaf, near, 0.1), (near, far, 0.1), (leaf, far, 0.6)];
        let new = inside.into_iter().filter(|it| it.0 == leaf || ["a", "z"].contains(&leaf));
        tunnels.extend(
            new.map(|(a, b, delay_ms)| json!({"a": a, "b": b, "delay_ms": delay_ms, "rate_mbit": 1000})),
        );
    }
    for gateway in ["g1", "h1"] {
        let events = json!([on_node(25.0, "kill", gateway)]);
        let mut scenario = scenario(30, tunnels.clone().into(), json!([game("a", 1.0, 20)]), events);
        scenario.nodes.iter_mut().for_each(|node| node.transit = node.name.len() > 1);
        assert_no_gap(&scenario);
    }
}

#[test]
fn originals_take_the_fastest_path_although_other_flows_shun_its_loss() {
    let mut tunnels = tunnels(&THREE_WAYS);
    tunnels[1]["loss"] = 0.06.into();
    for start_s in [0, 20] {
        let flows = json!([game("a", 1.0, start_s), flow("a", "z", 1.0)]);
        let it = protected(&scenario(200, tunnels.clone(), flows, json!([])));
        assert!(it.raw_loss < 1e-9 && it.excess_ms.p50 < 0.1 && it.excess_ms.p99 < 2.1, "{it:?}");
        assert!(it.others.excess_ms.p50 > 1.9, "{it:?}");
    }
}

#[test]
fn copies_give_up_their_room_before_any_flow_is_moved() {
    let mut flows = vec![json!({"from": "q", "to": "z", "rate_mbit": 8, "start_s": 40}); 10];
    flows.push(game("a", 16.0, 0));
    let report = run(&scenario(100, tunnels(&THREE_WAYS), flows.into(), json!([])));
    let Protected { overhead, others, .. } = report.protected.unwrap();
    assert!(
        overhead > 0.98
            && others.raw_loss < 1e-9
            && others.excess_ms.p99 < 0.1
            && report.last_minute.moves == 0,
        "{report}"
    );
    let busiest = &report.series.tunnels[0];
    assert!(busiest.from == "q" && busiest.load[50..].iter().all(|&load| load < Some(0.9)), "{busiest:?}");
}

#[test]
fn copies_of_many_ingresses_take_only_the_room_that_there_is() {
    let names: Vec<_> = (0..10).map(|nth| format!("s{nth}")).collect();
    let mut tunnels =
        tunnels(&[&THREE_WAYS[..4], &Vec::from_iter(names.iter().map(|it| (&**it, "a", 1)))].concat());
    tunnels[3]["rate_mbit"] = 35.into();
    let report = run(&scenario(100, tunnels, names.iter().map(|it| game(it, 7.5, 15)).collect(), json!([])));
    let it = report.protected.unwrap();
    assert!(
        (0.25..0.31).contains(&it.overhead) && it.raw_loss < 1e-9 && report.last_minute.moves == 0,
        "{it:?}"
    );
}

#[test]
fn copies_leave_a_path_that_loses_together_with_the_first() {
    let mut tunnels = tunnels(&THREE_WAYS);
    for (index, name) in [(1, "east"), (3, "east"), (5, "west")] {
        tunnels[index]["shared_bursts"] = name.into();
    }
    let bursts = ["east", "west"].map(|name| json!({"name": name, "loss": 0.01, "loss_burst_ms": 20}));
    let nodes = ["a", "p", "q", "r", "z"].map(|name| json!({"name": name}));
    let file = json!({
        "name": "test", "duration_s": 200, "shared_bursts": bursts,
        "nodes": nodes, "tunnels": tunnels, "flows": [game("a", 1.0, 0)],
    });
    let it = protected(&Scenario::from_json(&file.to_string()).unwrap());
    assert!(it.raw_loss < 0.001, "{it:?}");
}

/// A burst that has taken the original outlasts the copy's delay with the chance that exponential lengths give.
#[test]
fn a_sole_path_is_repaired_only_as_far_as_its_bursts_allow() {
    let delay_ms = neap_packet::COPY_DELAY.as_secs() * 1e3;
    for (burst_ms, expected) in [(0, 0.02), (20, (-delay_ms / 20.0).exp()), (40, (-delay_ms / 40.0).exp())] {
        let tunnel = json!({"a": "a", "b": "z", "delay_ms": 10, "rate_mbit": 100, "loss": 0.02, "loss_burst_ms": burst_ms});
        let scenario = scenario(2000, json!([tunnel]), json!([game("a", 1.0, 0)]), json!([]));
        let it = simulate(&scenario, Options::default(), |_| {}).protected.unwrap();
        assert!(
            (it.raw_loss / 0.02 / expected - 1.0).abs() < 0.25 && it.overhead > 0.99,
            "{burst_ms} ms: {it:?}"
        );
    }
}

/// Fails as a known issue if the far host had a gap of over 50 ms. Every promise must have been kept.
#[track_caller]
fn expect_gap(scenario: &Scenario, issue: &str) {
    let Protected { outage_s, .. } = protected(scenario);
    assert!(outage_s.max <= 0.05, "known issue: {issue}: {outage_s:?}");
}

#[test]
#[should_panic(expected = "known issue: the hold keeps copies off a third path")]
fn copies_whose_path_stays_full_take_another_within_the_hold() {
    let flows = json!([game("a", 10.0, 15), {"from": "q", "to": "z", "rate_mbit": 85, "start_s": 20}]);
    let scenario = scenario(45, tunnels(&THREE_WAYS), flows, json!([on_node(42.0, "kill", "p")]));
    expect_gap(&scenario, "the hold keeps copies off a third path");
}

#[test]
#[should_panic(expected = "known issue: no second path just after a failure")]
fn a_fault_just_after_another_is_hidden() {
    let events = json!([on_node(20.0, "kill", "p"), on_node(20.5, "kill", "q")]);
    let scenario = scenario(25, tunnels(&THREE_WAYS), json!([game("a", 1.0, 0)]), events);
    expect_gap(&scenario, "no second path just after a failure");
}

#[test]
#[should_panic(expected = "known issue: no second path just after a mend")]
fn a_fault_just_after_a_mend_is_hidden() {
    let events =
        json!([on_node(10.0, "pause", "q"), on_node(20.0, "resume", "q"), on_node(21.0, "kill", "p")]);
    let scenario = scenario(25, tunnels(&THREE_WAYS[..4]), json!([game("a", 1.0, 0)]), events);
    expect_gap(&scenario, "no second path just after a mend");
}

/// The relay `p` dies. Two fast ways pass it, and the only other takes twice `half_ms`.
fn long_way_round(half_ms: u32) -> Scenario {
    let beside = [("a", "b", 1), ("b", "p", 5), ("p", "y", 5), ("y", "z", 1)];
    let tunnels = tunnels(&[&THREE_WAYS[..2], &beside, &[("a", "q", half_ms), ("q", "z", half_ms)]].concat());
    scenario(25, tunnels, json!([game("a", 1.0, 0)]), json!([on_node(20.0, "kill", "p")]))
}

#[test]
fn copies_take_a_long_way_round_a_relay() {
    assert_eq!(lag_s(&long_way_round(65)), 0.12);
}

#[test]
#[should_panic(expected = "known issue: the second path is slower")]
fn a_slow_second_path_leaves_no_gap() {
    expect_gap(&long_way_round(65), "the second path is slower");
}

#[test]
#[should_panic(expected = "known issue: both paths pass one relay")]
fn the_death_of_a_relay_whose_way_round_is_too_long_loses_nothing() {
    assert_eq!(run(&long_way_round(90)).outage_s.all.max, 0.0, "known issue: both paths pass one relay");
}

/// The way by `q` avoids both relays, but is 170 ms slower. Each of its tunnels is near enough by itself.
#[test]
fn copies_share_relays_where_the_way_round_them_is_too_long() {
    let fast = [("a", "p", 5), ("p", "r", 5), ("r", "z", 5), ("p", "b", 3), ("b", "r", 3), ("p", "q", 1)];
    let tunnels = tunnels(&[&fast[..], &[("a", "q", 35), ("q", "y", 75), ("y", "z", 75)]].concat());
    assert_no_gap(&scenario(
        25,
        tunnels,
        json!([game("a", 1.0, 0)]),
        json!([on_tunnel(20.0, "cut", "p", "r")]),
    ));
}

#[test]
#[should_panic(expected = "known issue: copies share an uplink")]
fn copies_keep_off_an_uplink_that_has_never_been_full() {
    let mut tunnels = tunnels(&THREE_WAYS);
    [0, 2].into_iter().for_each(|index| tunnels[index]["uplink"] = "dsl".into());
    let events = json!([on_tunnel(20.0, "cut", "a", "p"), on_tunnel(20.0, "cut", "a", "q")]);
    expect_gap(&scenario(25, tunnels, json!([game("a", 1.0, 0)]), events), "copies share an uplink");
}
