//! A flow that has just moved must not be put back on the path that it left.

use neap_scenario::Scenario;
use neap_sim::{Options, Trace, simulate};
use rayon::prelude::*;
use serde_json::{Value, json};

use crate::relief::sized;
use crate::{flow, scenario, tunnel};

/// The times of the lines of one draw's trace that have all these words.
pub fn times_of(scenario: &Scenario, seed: u64, words: [&str; 2]) -> Vec<f64> {
    let mut log = Vec::new();
    let trace = Some(Trace::new(&mut log, Vec::new()));
    simulate(scenario, Options { seed: Some(seed), trace, ..Options::default() }, |_| {});
    let log = String::from_utf8(log).unwrap();
    let lines = log.lines().filter(|line| words.iter().all(|word| line.contains(word)));
    lines.filter_map(|line| line.split(' ').next()?.parse().ok()).collect()
}

/// Other people's traffic keeps a queue of so many ms each way on the tunnel from this node to `z`, from that time on. A
/// longer path would lift the holds, and a queue does not. It fills in a second, and then loses next to nothing.
fn queues(changes: &[(f64, &str, u32)]) -> Vec<Value> {
    let set = |at_s: f64, ends: [&str; 2], cross_mbit: f64, ms: u32| json!({"at_s": at_s, "do": "set", "a": ends[0], "b": ends[1], "cross_mbit": cross_mbit, "buffer_ms": ms.max(1)});
    let events = changes.iter().flat_map(|&(at_s, from, ms)| {
        let loads = if ms == 0 { [0.0; 2] } else { [100.0 + f64::from(ms) / 10.0, 100.1] };
        [[from, "z"], ["z", from]]
            .into_iter()
            .flat_map(move |ends| [set(at_s, ends, loads[0], ms), set(at_s + 1.0, ends, loads[1], ms)])
    });
    events.collect()
}

fn thin_flow() -> Value {
    json!([{"from": "a", "to": "z", "rate_mbit": 0.1, "packet_bytes": 200}])
}

/// The relay spends its hold on leaving `m`, so the flow needs a detour while the direct tunnel is quick. It comes back to
/// the vector when that turns slow. When it is quick again the relay is free to take it, but the flow is not.
#[test]
fn a_relay_does_not_take_a_flow_back_to_the_detour_that_it_has_just_left() {
    let ways = [("a", "r", 2), ("r", "z", 5), ("r", "m", 8), ("m", "z", 8), ("r", "k", 10), ("k", "z", 10)];
    let tunnels = json!(ways.map(|(a, b, ms)| tunnel(a, b, ms)));
    let events = queues(&[(0.0, "r", 35), (15.0, "m", 52), (30.0, "r", 0), (65.0, "r", 35), (115.0, "r", 0)]);
    let scenario = scenario(180, tunnels, thin_flow(), events.into());
    let moves = times_of(&scenario, 1, ["flow 0", "moved"]);
    let [.., left, returned] = moves[..] else { panic!("{moves:?}") };
    assert!(left > 65.0 && (60.0..70.0).contains(&(returned - left)), "{moves:?}");
}

/// The relay leaves its direct tunnel at 15 s, and so refuses it to the flow for a minute. When its new way slows down,
/// the one through `k` is a little better. A hold that began with that move would outlast the refusal by 20 s.
#[test]
fn a_flow_saves_its_move_for_a_far_shorter_tunnel_that_its_relay_has_just_left() {
    let ways = [("a", "r", 1), ("r", "z", 2), ("r", "m", 8), ("m", "z", 8), ("r", "k", 10), ("k", "z", 10)];
    let tunnels = json!(ways.map(|(a, b, ms)| tunnel(a, b, ms)));
    let moves = |slowed_to: u32| {
        let events = queues(&[(15.0, "r", 38), (20.0, "r", 0), (35.0, "m", slowed_to - 8)]);
        times_of(&scenario(110, tunnels.clone(), thin_flow(), events.into()), 1, ["flow 0", "moved"])
    };
    let slight = moves(16);
    assert!(matches!(slight[..], [left, back] if (60.0..65.0).contains(&(back - left))), "{slight:?}");
    let grave = moves(40);
    assert!((35.0..45.0).contains(&grave[1]), "a large gain does not wait: {grave:?}");
}

/// A relay's change may have taken the flow half of the way back, just before the hold ends.
#[test]
fn a_route_returns_a_second_after_its_hold_unless_locality_is_at_stake() {
    let tunnels = json!([tunnel("a", "z", 10), tunnel("a", "m", 4), tunnel("m", "z", 10)]);
    let stays_away = |way_round_ms: u32| {
        let events = queues(&[(15.0, "a", 70), (25.0, "a", 0), (30.0, "m", way_round_ms - 14)]);
        let scenario = scenario(90, tunnels.clone(), thin_flow(), events.into());
        let moves = times_of(&scenario, 1, ["flow 0", "moved"]);
        let [left, back] = moves[..] else { panic!("{moves:?}") };
        back - left
    };
    let [slight, grave] = [14, 30].map(stays_away);
    assert!((61.0..63.0).contains(&slight) && (60.0..61.0).contains(&grave), "{slight} {grave}");
}

/// The relay stalls while the routes are still settling, so the way round it costs no hold. Two shortcuts then appear in turn.
/// In about one draw of four, the first comes while flows could still leave an overflow on that way round.
#[test]
fn a_false_alarm_buys_no_second_shortcut() {
    let ways = [("a", "r", 2), ("r", "z", 5), ("r", "m", 8), ("m", "z", 8), ("r", "k", 10), ("k", "z", 10)];
    let tunnels = ways.into_iter().chain([("a", "b", 15), ("b", "z", 15)]).map(|(a, b, ms)| tunnel(a, b, ms));
    let mut events = queues(&[(0.0, "r", 35), (6.5, "m", 52), (9.5, "r", 0), (20.0, "r", 35)]);
    events.extend(
        [(6.0, "pause"), (6.12, "resume")].map(|(at_s, verb)| json!({"at_s": at_s, "do": verb, "node": "r"})),
    );
    let flows = json!([{"from": "a", "to": "z", "rate_mbit": 0.4, "packet_bytes": 100}]);
    let scenario = scenario(40, tunnels.collect(), flows, events.into());
    let shortcuts =
        Vec::from_iter((0..24).map(|seed| times_of(&scenario, seed, ["detour a to z", "Better"])));
    assert_eq!(shortcuts.iter().map(Vec::len).max(), Some(1), "{shortcuts:?}");
}

/// How often a detour is dropped in 48 draws. The direct tunnel is too narrow, and nothing on the way round fails.
fn detours_dropped(way_round: Vec<Value>, events: Value) -> usize {
    let narrow = json!({"a": "a", "b": "z", "delay_ms": 5, "rate_mbit": 2});
    let scenario =
        scenario(200, json!([way_round, vec![narrow]].concat()), json!(vec![flow("a", "z", 1.0); 3]), events);
    let dropped = |seed| {
        assert!(!times_of(&scenario, seed, ["detour a", "Spill"]).is_empty());
        times_of(&scenario, seed, ["detour a", "Repair"]).len()
    };
    (0..48).into_par_iter().map(dropped).sum()
}

fn detours_dropped_beside(cross_mbit: u32) -> usize {
    let deep = json!({"a": "b", "b": "a", "delay_ms": 5, "rate_mbit": 100, "buffer_ms": 1500});
    let events = json!([{"at_s": 20, "do": "set", "a": "b", "b": "a", "cross_mbit": cross_mbit}]);
    detours_dropped(vec![deep, tunnel("b", "z", 5)], events)
}

#[test]
#[should_panic(expected = "known issue: a sound detour is dropped as unconfirmed")]
fn a_detour_always_outlives_a_deep_queue_that_overflows_on_its_probes_way_home() {
    assert_eq!(detours_dropped_beside(50), 0);
    assert_eq!(detours_dropped_beside(130), 0, "known issue: a sound detour is dropped as unconfirmed");
}

#[test]
fn a_detour_outlives_a_deep_queue_that_overflows_on_its_probes_way_home() {
    let dropped = detours_dropped_beside(130);
    // About one draw in four drops it once in its three minutes.
    assert!(dropped <= 24, "{dropped}");
}

#[test]
fn a_very_long_detour_is_confirmed_in_time() {
    let names: Vec<_> =
        ["a".into()].into_iter().chain((1..30).map(|it| format!("n{it}"))).chain(["z".into()]).collect();
    assert_eq!(
        detours_dropped(names.windows(2).map(|ends| tunnel(&ends[0], &ends[1], 45)).collect(), json!([])),
        0
    );
}

/// The flow is pinned to the vector's path through `k`, as above, when `k` begins to stop.
#[test]
fn a_pinned_flow_leaves_a_stopping_relay_as_soon_as_the_vector_does() {
    let ways = [("a", "r", 2), ("r", "z", 40), ("r", "m", 8), ("m", "z", 8), ("r", "k", 10), ("k", "z", 10)];
    let tunnels = json!(ways.map(|(a, b, ms)| tunnel(a, b, ms)));
    let set = |(at_s, from, ms)| json!({"at_s": at_s, "do": "set", "a": from, "b": "z", "delay_ms": ms});
    for at_s in (0..6).map(|step| 110.0 + f64::from(step) / 2.0) {
        let mut events = [(15, "m", 60), (30, "r", 5), (65, "r", 40)].map(set).to_vec();
        events.push(json!({"at_s": at_s, "do": "stop", "node": "k"}));
        let scenario = scenario(120, tunnels.clone(), json!([flow("a", "z", 1.0)]), json!(events));
        let moves = times_of(&scenario, 1, ["flow 0", "moved"]);
        assert!(moves.last().is_some_and(|last| (at_s..at_s + 0.4).contains(last)), "{at_s}: {moves:?}");
    }
}

/// A flow comes back from the detour while the routes settle after the start. Then the detour's relay stops.
#[test]
fn a_move_that_topology_excuses_leaves_no_copy_of_the_vector_as_a_detour() {
    let narrow = json!({"a": "b", "b": "d", "delay_ms": 2, "rate_mbit": 5});
    let tunnels = json!([narrow, tunnel("a", "b", 2), tunnel("b", "c", 20), tunnel("c", "d", 20)]);
    let mut flows = vec![json!({"from": "a", "to": "d", "rate_mbit": 0.3, "start_s": 1}); 20];
    // These make room for it.
    flows[..3].iter_mut().for_each(|flow| flow["stop_s"] = json!(2.5));
    let scenario = scenario(25, tunnels, flows.into(), json!([{"at_s": 8, "do": "stop", "node": "c"}]));
    let mut returned = 0;
    for seed in 0..20 {
        let returns = times_of(&scenario, seed, ["detour a to d Better", "joined [b d]"]);
        // In about one draw of four no flow comes back while that is surely excused, and the draw shows nothing.
        if returns.first().is_some_and(|&at| at < 5.0) {
            returned += 1;
            // Only a further return, between the two windows, may be pinned. Later lines go on listing its path.
            let pinned = times_of(&scenario, seed, ["detour a to d", "path 2 [b d]"]);
            assert!(
                pinned.first().is_none_or(|at| (7.5..8.0).contains(at) && returns.contains(at)),
                "seed {seed}: {pinned:?}"
            );
        }
    }
    assert!(returned >= 8, "{returned}");
}

#[test]
fn a_route_on_hold_moves_for_its_growth_only_if_that_outlasts_the_negotiation() {
    // The first spill fills the way through b, so the burst overflows a path, and room is half a second away.
    let way =
        |by, delay_ms, rate_mbit| [sized("a", by, delay_ms, rate_mbit), sized(by, "z", delay_ms, rate_mbit)];
    let tunnels = [&[sized("a", "z", 10, 100)][..], &way("b", 200, 24), &way("c", 250, 1000)].concat();
    let changes = |stop_s: f64| {
        let mut flows = vec![json!({"from": "a", "to": "z", "rate_mbit": 4, "start_s": 15}); 26];
        flows.push(json!({"from": "a", "to": "z", "rate_mbit": 30, "start_s": 40, "stop_s": stop_s}));
        times_of(&scenario(60, json!(tunnels), flows.into(), json!([])), 1, ["detour a to z", "Spill"]).len()
    };
    assert_eq!([40.9, 50.0].map(changes), [1, 2]);
}
