//! Faults that come together, or one after another, are repaired as quickly as one alone.

use neap_scenario::Scenario;
use neap_sim::Options;
use serde_json::{Value, json};

use crate::{flow, run, run_with, scenario, tunnel};

#[test]
fn a_relay_that_crashes_again_soon_after_its_start_is_left_as_quickly_as_the_first_time() {
    let tunnels = json!([
        tunnel("a", "f", 1),
        tunnel("a", "s", 1),
        tunnel("f", "s", 1),
        tunnel("f", "z", 10),
        tunnel("s", "z", 12)
    ]);
    let crash = |at_s: f64| [(at_s, "kill"), (at_s + 1.0, "start")];
    let events = [20.0, 23.0]
        .into_iter()
        .flat_map(crash)
        .map(|(at_s, verb)| json!({"at_s": at_s, "do": verb, "node": "f"}));
    let flows = json!([flow("a", "z", 2.0), flow("z", "a", 2.0)]);
    let report = run(&scenario(30, tunnels, flows, events.collect::<Value>()));
    assert!(report.outage_s.all.count == 4 && report.outage_s.all.max < 0.3, "{report}");
}

/// Each spoke has a tunnel to both hubs. The second hub's way to a spoke is through the first.
#[test]
fn traffic_leaves_a_dead_hub_without_waiting_for_the_grace_that_its_many_links_ask_for() {
    let spokes = (0..270).map(|spoke| format!("s{spoke}"));
    let tunnels = spokes.flat_map(|spoke| [tunnel(&spoke, "first", 5), tunnel(&spoke, "second", 8)]);
    let tunnels = tunnels.chain([tunnel("first", "second", 1)]).collect();
    let flows = json!([flow("s0", "s1", 5.0), flow("s2", "s3", 0.1)]);
    let report = run(&scenario(14, tunnels, flows, json!([{"at_s": 12, "do": "kill", "node": "first"}])));
    assert!(report.outage_s.all.count == 2 && report.outage_s.all.max < 0.4, "{report}");
}

/// The way round leads to the dead relay too, by a link that is idle.
#[test]
fn a_node_that_is_told_of_a_silent_relay_checks_its_own_link_to_it_at_once() {
    let ways = [("a", "f", 1), ("a", "s", 1), ("f", "s", 1), ("f", "z", 10), ("s", "z", 14)];
    let tunnels = json!(ways.map(|(a, b, ms)| tunnel(a, b, ms)));
    let events = json!([{"at_s": 10, "do": "kill", "node": "f"}]);
    let outage = longest_of_twenty(&scenario(12, tunnels, json!([flow("a", "z", 2.0)]), events));
    assert!((0.05..0.2).contains(&outage), "{outage} s");
}

#[test]
fn the_idle_tunnels_to_a_dead_site_s_other_gateways_are_checked_together() {
    let gateways = Vec::from_iter((0..6).map(|index| format!("g{index}")));
    let mut tunnels = vec![tunnel("a", "b", 60), tunnel("b", "z", 10)];
    for (index, gateway) in gateways.iter().enumerate() {
        tunnels.extend([tunnel("a", gateway, 40 + index as u32), tunnel(gateway, "z", 10)]);
        tunnels.extend(gateways[..index].iter().map(|other| tunnel(gateway, other, 1)));
    }
    let events = gateways.iter().map(|node| json!({"at_s": 25, "do": "kill", "node": node})).collect();
    let outage = longest_of_twenty(&scenario(28, tunnels.into(), json!([flow("a", "z", 5.0)]), events));
    assert!((0.1..0.35).contains(&outage), "{outage} s");
}

fn longest_of_twenty(scenario: &Scenario) -> f64 {
    let outage =
        |seed| run_with(scenario, Options { seed: Some(seed), ..Options::default() }).outage_s.all.max;
    (0..20).map(outage).fold(0.0, f64::max)
}

/// The longest outage in twenty draws, if these tunnels are cut together once the idle ones rest.
fn longest_outage(tunnels: &[(&str, &str, u32)], flows: &[(&str, &str)], cuts: &[(&str, &str)]) -> f64 {
    let tunnels = tunnels.iter().map(|&(a, b, ms)| tunnel(a, b, ms)).collect();
    let flows = flows.iter().map(|&(from, to)| flow(from, to, 5.0)).collect();
    let events = cuts.iter().map(|(a, b)| json!({"at_s": 25, "do": "cut", "a": a, "b": b})).collect();
    longest_of_twenty(&scenario(27, tunnels, flows, events))
}

#[test]
fn traffic_goes_round_a_cut_by_a_tunnel_that_is_heard_and_not_by_an_idle_one_that_was_cut_with_it() {
    let tunnels = [("a", "z", 60), ("a", "idle", 60), ("idle", "z", 5), ("a", "busy", 62), ("busy", "z", 6)];
    let outage = longest_outage(&tunnels, &[("a", "z"), ("a", "busy")], &[("a", "z"), ("a", "idle")]);
    assert!((0.06..0.2).contains(&outage), "{outage} s");
}

/// Both `b` and `m` route through `a`, and only `b` has another tunnel out of their site.
#[test]
fn a_node_that_is_asked_for_a_way_round_takes_none_that_leads_back_through_the_one_that_asked() {
    let tunnels = [("a", "z", 60), ("b", "z", 66), ("a", "b", 3), ("a", "m", 1), ("m", "b", 3)];
    let outage = longest_outage(&tunnels, &[("a", "z")], &[("a", "z")]);
    assert!((0.06..0.2).contains(&outage), "{outage} s");
}

/// The way round is so long that no route takes it on a mere suspicion.
#[test]
fn a_dead_hub_s_busy_links_are_suspended_as_soon_as_any_other_node_s() {
    let spokes = (0..270).map(|spoke| tunnel(&format!("s{spoke}"), "hub", 5));
    let tunnels = spokes.chain([tunnel("s0", "s1", 40)]).collect();
    let events = json!([{"at_s": 12, "do": "kill", "node": "hub"}]);
    let report = run(&scenario(14, tunnels, json!([flow("s0", "s1", 5.0)]), events));
    assert!(report.outage_s.all.count == 1 && report.outage_s.all.max < 0.3, "{report}");
}

#[test]
fn a_tunnel_that_has_never_been_up_is_tested_before_it_takes_traffic() {
    let events = json!([
        {"at_s": 1, "do": "cut", "a": "a", "b": "z"},
        {"at_s": 2, "do": "set", "a": "a", "b": "z", "data_loss": 1},
        {"at_s": 30, "do": "mend", "a": "a", "b": "z"},
    ]);
    let tunnels = json!([tunnel("a", "z", 5), tunnel("a", "b", 10), tunnel("b", "z", 10)]);
    let flows = json!([{"from": "a", "to": "z", "rate_mbit": 1, "start_s": 10}]);
    let report = run(&scenario(45, tunnels, flows, events));
    assert!(report.lost_gbit == 0.0, "{report}");
}

/// In this ring a tunnel loses 85% for 17 s of routing news, so that its stream takes it for slow. It is then the only way.
#[test]
fn a_tunnel_that_heavy_loss_made_seem_slow_is_soon_found_sound_again() {
    let mut ring = neap_sim::search::scenario(9_002_844).resolve().unwrap();
    ring.duration = 60 * neap_scenario::SECOND;
    ring.events.retain(|event| event.at < 60 * neap_scenario::SECOND);
    let mut waits = [0, 1, 2, 3, 4, 5, 6].map(|seed| {
        neap_sim::simulate(&ring, Options { seed: Some(seed), ..Options::default() }, |_| {}).rejoin_s.max
    });
    waits.sort_by(f64::total_cmp);
    assert!((1.0..10.0).contains(&waits[2]), "{waits:?}");
}
