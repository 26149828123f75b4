//! Two tunnels between the same nodes are two paths.

use neap_scenario::Hop;

use super::*;

/// From A to B there is a nameless tunnel of 5 ms, and a spare one of 20 ms.
fn pair(events: Value) -> Scenario {
    let file = json!({
        "name": "pair", "duration_s": 200, "events": events, "nodes": [{"name": "A"}, {"name": "B"}],
        "flows": [{"from": "A", "to": "B", "rate_mbit": 10}],
        "tunnels": [
            {"a": "A", "b": "B", "delay_ms": 5, "rate_mbit": 100},
            {"a": "B", "b": "A", "name": "spare", "delay_ms": 20, "rate_mbit": 100},
        ],
    });
    Scenario::from_json(&file.to_string()).unwrap()
}

#[test]
fn going_to_and_fro_between_them_is_a_flap_in_the_tables_and_on_the_wire() {
    let report = judged_on(&pair(json!([])), Mode::Run, |judge| {
        judge.initial_next_hop(A, B, Some(Hop::by(B, 0)));
        for (at, nth) in [(20, 1), (40, 0)] {
            judge.next_hop_changed(at * S, A, B, Some(Hop::by(B, nth)), true);
        }
        for at in 0..200 {
            let nodes = &[A.into(), Hop::by(B, (20..40).contains(&at).into())];
            let (sent, last_seen) = (at * S, at * S + 20 * MS);
            judge.packet(Packet { flow: 0, sent, last_seen, nodes, detour: false, fate: Fate::Delivered });
        }
    });
    assert_breaks_only(&report, "bounded_flapping");
    assert_eq!((report.flaps, report.wire_flaps), (Some(1), 1));
}

#[test]
fn a_route_by_the_one_that_is_cut_leads_nowhere() {
    let scenario = pair(json!([{"at_s": 20, "do": "cut", "a": "A", "b": "B", "tunnel": "spare"}]));
    let unrouted = |nth| {
        let check = |judge: &mut Judge| judge.check_tables(30 * S, |_, dest| Some(Hop::by(dest, nth)));
        judged_on(&scenario, Mode::Sim, check).unrouted_pairs
    };
    assert_eq!([unrouted(0), unrouted(1)], [Some(0), Some(2)]);
}
