use super::*;

#[test]
fn two_changes_within_a_minute_of_one_steady_period_are_a_flap() {
    let changed = |events, times: [Nanos; 2]| {
        judged(Mode::Sim, events, |judge| times.iter().for_each(|&at| judge.route_change(at, A, D, true)))
    };
    let set = json!([{"at_s": 30, "do": "set", "a": "A", "b": "D", "delay_ms": 41}]);
    assert_breaks_only(&changed(json!([]), [80 * S - 1, 20 * S]), "bounded_flapping");
    assert_keeps(&changed(json!([]), [20 * S, 80 * S]), "bounded_flapping");
    assert_keeps(&changed(json!([]), [9 * S, 20 * S]), "bounded_flapping");
    assert_keeps(&changed(set, [20 * S, 45 * S]), "bounded_flapping");
}

/// Both flows send every `gap`, and take the slower path while `away` says so.
fn on_the_wire(gap: Nanos, away: impl Fn(usize, Nanos) -> bool) -> Report {
    judged(Mode::Run, json!([]), |judge| {
        for (flow, sent) in (0..200 * S / gap).flat_map(|i| [(0, i * gap), (1, i * gap + gap / 3)]) {
            judge.packet(delivered(flow, sent, if away(flow, sent) { SLOWER } else { FAST }));
        }
    })
}

#[test]
fn a_flap_is_seen_on_the_wire_and_counted_once_for_all_flows() {
    let report = on_the_wire(100 * MS, |_, at| (20 * S..50 * S).contains(&at));
    assert_breaks_only(&report, "bounded_flapping");
    assert_eq!((report.wire_flaps, report.flaps), (1, Some(0)));
    assert_eq!(on_the_wire(100 * MS, |_, at| at > 150 * S).last_minute.moves, 1);
    assert_keeps(&on_the_wire(100 * MS, |_, at| (20 * S..80 * S).contains(&at)), "bounded_flapping");
}

#[test]
fn one_stray_packet_or_two_buckets_moved_apart_show_a_flap() {
    assert_eq!(on_the_wire(S, |flow, at| flow == 0 && at == 30 * S).wire_flaps, 1);
    assert_eq!(on_the_wire(S, |flow, at| at > [30 * S, 40 * S][flow]).wire_flaps, 1);
}

#[test]
fn a_standing_split_and_uncertain_gaps_are_no_flap() {
    assert_keeps(&on_the_wire(S, |flow, _| flow == 0), "bounded_flapping");
    // The packets allow the two changes to lie 80 s apart.
    assert_keeps(&on_the_wire(40 * S, |flow, at| flow == 0 && at == 80 * S), "bounded_flapping");
}

#[test]
fn a_drain_is_a_change_of_topology() {
    let changed = |times: [Nanos; 2]| {
        judged(Mode::Run, json!([]), |judge| {
            times.iter().for_each(|&at| judge.route_change(at * S, A, D, true));
            judge.drained(30 * S, B, None, true);
        })
    };
    assert_keeps(&changed([20, 45]), "bounded_flapping");
    assert_keeps(&changed([31, 32]), "bounded_flapping");
    assert_breaks_only(&changed([41, 45]), "bounded_flapping");
}
