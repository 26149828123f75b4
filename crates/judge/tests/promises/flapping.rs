use super::*;

/// The tables at time 0: A goes by way of C, though B is faster.
fn tables(judge: &mut Judge) {
    [(A, C), (B, D), (C, D)].into_iter().for_each(|(node, next)| judge.initial_next_hop(node, D, Some(next)));
}

/// At each time in seconds, A gives D that next hop.
pub fn changed(events: Value, changes: &[(u64, NodeIx)], more: impl FnOnce(&mut Judge)) -> Report {
    changed_on(&diamond(events), changes, more)
}

pub fn changed_on(scenario: &Scenario, changes: &[(u64, NodeIx)], more: impl FnOnce(&mut Judge)) -> Report {
    judged_on(scenario, Mode::Sim, |judge| {
        tables(judge);
        changes.iter().for_each(|&(at, next)| judge.next_hop_changed(at * S, A, D, Some(next), true));
        more(judge);
    })
}

/// How many changes were excused, and how many flapped.
fn counts(report: Report) -> (u64, u64) {
    (report.excused_changes.unwrap(), report.flaps.unwrap())
}

#[test]
fn two_changes_within_a_minute_are_a_flap_unless_one_is_excused() {
    let at = |changes: &[_]| changed(json!([]), changes, |_| {});
    assert_breaks_only(&at(&[(79, C), (20, D)]), "bounded_flapping");
    assert_keeps(&at(&[(20, D), (80, C)]), "bounded_flapping");
    assert_eq!(counts(at(&[(9, D), (20, C)])), (1, 0));
    assert_eq!(counts(at(&[(10, D), (20, C)])), (0, 1));
}

#[test]
fn a_run_too_short_for_a_hold_leaves_flapping_untested() {
    let lasting = |seconds| changed_on(&diamond(json!([])).with_duration(seconds * S), &[], |_| {});
    assert_eq!(verdict(&lasting(69), "bounded_flapping"), Verdict::Untested);
    assert_keeps(&lasting(70), "bounded_flapping");
}

#[test]
fn an_event_excuses_only_the_routes_that_it_bears_on_and_only_for_ten_seconds() {
    let slower = |a, b| json!([set(30, a, b, json!({"jitter_ms": 0.1}))]);
    let after = |events, changes: &[_]| counts(changed(events, changes, |_| {}));
    assert_eq!(after(slower("C", "D"), &[(20, C), (35, B)]), (1, 0), "on the path that it used");
    assert_eq!(after(slower("A", "D"), &[(20, C), (35, D)]), (1, 0), "on the path that it comes to use");
    assert_eq!(after(slower("B", "D"), &[(20, C), (35, D)]), (1, 0), "on its best path");
    assert_eq!(after(slower("A", "D"), &[(20, C), (35, B)]), (0, 1), "elsewhere");
    assert_eq!(after(slower("C", "D"), &[(20, D), (35, B)]), (0, 1), "on a path that it had left");
    assert_eq!(after(slower("C", "D"), &[(20, C), (40, B)]), (0, 1), "too long ago");
    assert_eq!(
        after(slower("C", "D"), &[(31, B), (32, D), (33, B)]),
        (3, 0),
        "on the path that it used then"
    );
    let throttle =
        |node| json!([{"at_s": 30, "do": "throttle", "node": node, "run_ms": 25, "period_ms": 100}]);
    assert_eq!(after(throttle("C"), &[(20, C), (35, D)]), (1, 0));
    assert_eq!(after(throttle("C"), &[(20, D), (35, B)]), (0, 1));
}

#[test]
fn an_event_bears_on_a_route_whose_next_hop_has_already_gone_round_it() {
    let cut = json!([{"at_s": 30, "do": "cut", "a": "C", "b": "D"}]);
    let report =
        changed(cut, &[(20, C), (32, D)], |judge| judge.next_hop_changed(31 * S, C, D, None::<NodeIx>, true));
    assert_eq!(counts(report), (2, 0));
}

#[test]
fn an_event_bears_on_a_route_that_is_found_just_after_its_next_hop_has_lost_it() {
    let cut = |at_s, a, b| json!({"at_s": at_s, "do": "cut", "a": a, "b": b});
    let events = json!([
        cut(0, "A", "B"),
        cut(0, "A", "D"),
        cut(0, "C", "D"),
        set(30, "C", "D", json!({"jitter_ms": 1}))
    ]);
    let found_at = |at| {
        counts(changed(events.clone(), &[(at, C)], |judge| {
            judge.next_hop_changed(S, A, D, None::<NodeIx>, true);
            judge.next_hop_changed(31 * S, C, D, None::<NodeIx>, true);
            judge.next_hop_changed((at + 1) * S, A, D, None::<NodeIx>, true);
        }))
    };
    assert_eq!([found_at(32), found_at(42)], [(4, 0), (2, 1)]);
}

#[test]
fn a_drain_excuses_like_an_event() {
    let drained =
        |node, changes: &[_]| changed(json!([]), changes, |judge| judge.drained(30 * S, node, None, true));
    assert_keeps(&drained(C, &[(20, C), (35, D)]), "bounded_flapping");
    assert_breaks_only(&drained(C, &[(20, D), (35, B)]), "bounded_flapping");
    assert_breaks_only(&drained(C, &[(41, D), (45, B)]), "bounded_flapping");
}

#[test]
fn a_full_tunnel_excuses_a_change_only_if_new_flows_have_added_a_twentieth() {
    let grown = |load_mbit: f64, flows: [(f64, u64, u64); 2], first_path| {
        let mut scenario = diamond(json!([]));
        for (flow, (mbit, start, stop)) in scenario.flows.iter_mut().zip(flows) {
            (flow.rate_bps, flow.start, flow.stop) = (mbit * 1e6, start * S, stop * S);
        }
        counts(changed_on(&scenario, &[(20, C), (35, D)], |judge| {
            offer(judge, &[A_TO_C], |second| if second < 30 { 0.0 } else { load_mbit });
            for (index, flow) in scenario.flows.iter().enumerate() {
                judge.flow_path(index, flow.start, first_path, true);
                judge.flow_path(index, flow.start + S, SLOWER, true);
            }
        }))
    };
    let (old, new) = ((1.0, 0, 200), (5.0, 25, 200));
    assert_eq!(grown(91.0, [old, new], SLOWER), (1, 0));
    assert_eq!(grown(89.0, [old, new], SLOWER), (0, 1), "it was not full");
    assert_eq!(grown(91.0, [old, (4.9, 25, 200)], SLOWER), (0, 1), "too little");
    assert_eq!(grown(91.0, [old, (5.0, 15, 200)], SLOWER), (0, 1), "before the last change");
    assert_eq!(grown(91.0, [(1.0, 0, 30), new], SLOWER), (0, 1), "another flow ended");
    assert_eq!(grown(91.0, [old, new], FAST), (0, 1), "routing moved it there");
    assert_eq!(grown(86.0, [old, (5.0, 35, 200)], SLOWER), (1, 0), "it was full for an instant");
    assert_eq!(grown(84.0, [old, (5.0, 35, 200)], SLOWER), (0, 1), "not even for an instant");
}

#[test]
fn a_tunnel_that_is_full_for_an_instant_across_two_bins_excuses_a_change() {
    let born = |before_ms: u64| {
        let mut scenario = diamond(json!([]));
        (scenario.flows[1].rate_bps, scenario.flows[1].start) = (95e6, 35 * S - before_ms * S / 1000);
        counts(changed_on(&scenario, &[(20, C), (35, D)], |judge| {
            offer(judge, &[A_TO_C], |_| 10.0);
            judge.flow_path(1, scenario.flows[1].start, SLOWER, true);
        }))
    };
    assert_eq!([born(30), born(3000)], [(1, 0), (0, 1)]);
}

#[test]
fn leaving_a_failed_path_is_excused_however_late_but_returning_to_it_is_not() {
    let after = |fields, changes: &[_]| counts(changed(json!([set(1, "C", "D", fields)]), changes, |_| {}));
    assert_eq!(after(json!({"data_loss": 0.6}), &[(30, D), (40, B)]), (1, 0));
    assert_eq!(after(json!({"data_loss": 0.5}), &[(30, D), (40, B)]), (0, 1));
    assert_eq!(after(json!({"data_loss": 1}), &[(30, D), (40, B), (50, C)]), (1, 1));
    for (packet_bytes, expected) in [(1200, (1, 0)), (200, (0, 1))] {
        let mut scenario = diamond(json!([set(1, "C", "D", json!({"max_bytes": 400}))]));
        scenario.flows[0].packet_bytes = Some(packet_bytes);
        assert_eq!(counts(changed_on(&scenario, &[(30, D), (40, B)], |_| {})), expected);
    }
}

#[test]
fn only_the_first_retreat_from_a_policer_is_excused() {
    let retreats = |policed, mbit: f64| {
        let events = json!([set(0, "A", "C", json!({"policed": policed}))]);
        let changes = [(20, D), (30, C), (40, D)];
        counts(changed(events, &changes, |judge| offer(judge, &[A_TO_C], |_| mbit)))
    };
    assert_eq!(retreats(true, 110.0), (1, 1));
    assert_eq!([retreats(true, 95.0), retreats(false, 110.0)], [(0, 2); 2]);
}

#[test]
fn detours_and_next_hops_are_changes_of_one_route_and_one_instant_is_one_change() {
    let steered = |events, moves: &[(u64, &[NodeIx], &[NodeIx])]| {
        counts(changed(events, &[(20, C)], |judge| {
            moves
                .iter()
                .for_each(|&(at, left, taken)| judge.paths_changed(at * S, A, D, &[left], &[taken], true))
        }))
    };
    let vector: &[NodeIx] = &[A];
    assert_eq!(steered(json!([]), &[(20, vector, DIRECT), (20, vector, FAST), (80, DIRECT, vector)]), (0, 0));
    assert_eq!(steered(json!([]), &[(30, vector, DIRECT)]), (0, 1));
    let on_the_vector = json!([set(25, "C", "D", json!({"jitter_ms": 0.1}))]);
    assert_eq!(steered(on_the_vector, &[(30, vector, DIRECT)]), (1, 0));
    let hole = json!([set(50, "A", "D", json!({"data_loss": 1}))]);
    assert_eq!(steered(hole, &[(20, vector, DIRECT), (70, DIRECT, vector)]), (1, 0));
}

/// Both flows send every `gap`, and take the slower path while `away` says so.
pub fn on_the_wire(gap: Nanos, away: impl Fn(usize, Nanos) -> bool) -> Report {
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
fn one_stray_packet_or_two_flows_moved_apart_show_a_flap() {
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
fn the_wire_has_the_same_excuses() {
    let away_after = |at_s, a, b| {
        let report = judged(Mode::Run, json!([set(at_s, a, b, json!({"jitter_ms": 0.1}))]), |judge| {
            for sent in (0..200).map(|second| second * S) {
                judge.packet(delivered(
                    0,
                    sent,
                    if (20 * S..50 * S).contains(&sent) { SLOWER } else { FAST },
                ));
            }
        });
        report.wire_flaps
    };
    assert_eq!([away_after(45, "C", "D"), away_after(45, "A", "D")], [0, 1]);
    assert_eq!(away_after(30, "C", "D"), 0, "an excused change that moved no flow may lie between");
}

/// A flow from B and one from C reach D by way of A. Each leaves A another way from its own time on.
#[test]
fn a_flow_that_moves_to_a_detour_is_charged_to_its_source_and_not_to_the_relay() {
    let mut scenario = diamond(json!([]));
    (scenario.flows[0].from, scenario.flows[1].from) = (B, C);
    let moved = |by_detour: bool, until: Nanos| {
        judged_on(&scenario, Mode::Run, |judge| {
            for (flow, sent) in (0..200).flat_map(|second| [(0, second * S), (1, second * S)]) {
                let ([source, other], away) =
                    ([[B, C], [C, B]][flow], ([20 * S, 30 * S][flow]..until).contains(&sent));
                let nodes: &[_] = if away { &[source, A, other, D] } else { &[source, A, D] };
                judge.packet(Packet { detour: away && by_detour, ..delivered(flow, sent, nodes) });
            }
        })
    };
    assert_keeps(&moved(true, Nanos::MAX), "bounded_flapping");
    assert!(moved(false, Nanos::MAX).promises[1].examples[0].contains("A changed"));
    let both_return = moved(true, 50 * S);
    assert_eq!(both_return.wire_flaps, 2);
    assert!(both_return.promises[1].examples[0].contains("B changed"));
}

#[test]
fn a_flow_that_began_and_ended_since_the_last_change_has_added_nothing_wherever_it_ended() {
    let ending_at = |stop| {
        let mut scenario = diamond(json!([]));
        (scenario.flows[0].start, scenario.flows[0].stop) = (25 * S, stop * S);
        counts(changed_on(&scenario, &[(20, C), (35, D)], |judge| {
            offer(judge, &[A_TO_C], |_| 95.0);
            judge.flow_path(0, 25 * S, SLOWER, true);
            judge.flow_path(0, 26 * S, FAST, true);
        }))
    };
    assert_eq!([ending_at(30), ending_at(40)], [(0, 1), (1, 0)]);
}

#[test]
fn a_size_limit_excuses_only_a_route_whose_own_flows_it_stops() {
    let beside_large_packets_on = |path: &[NodeIx], arrives| {
        let mut scenario = diamond(json!([set(1, "C", "D", json!({"max_bytes": 400}))]));
        scenario.flows[0].packet_bytes = Some(200);
        (scenario.flows[1].from, scenario.flows[1].packet_bytes) = (B, Some(1200));
        counts(changed_on(&scenario, &[(30, D), (40, B)], |judge| {
            judge.flow_path(0, 0, SLOWER, true);
            judge.flow_path(1, 0, path, arrives);
        }))
    };
    assert_eq!(beside_large_packets_on(&[B, D], true), (0, 1));
    assert_eq!(beside_large_packets_on(&[B, A, C, D], false), (1, 0));
}

#[test]
fn the_hold_is_a_whole_minute() {
    let flaps = |again| {
        changed(json!([]), &[(20, D)], |judge| judge.next_hop_changed(again, A, D, Some(C), true)).flaps
    };
    assert_eq!([80 * S - 1, 80 * S].map(flaps), [Some(1), Some(0)]);
}

#[test]
fn giving_up_a_detour_that_the_vector_has_come_to_share_is_no_change() {
    let back_from = |detour: &[NodeIx]| {
        let report = changed(json!([]), &[(150, C)], |judge| {
            judge.paths_changed(160 * S, A, D, &[detour], &[&[A]], true)
        });
        (report.flaps, report.last_minute.moves)
    };
    assert_eq!([back_from(SLOWER), back_from(FAST)], [(Some(0), 1), (Some(1), 2)]);
}
