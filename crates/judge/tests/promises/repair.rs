use super::*;

pub fn cut() -> Value {
    json!([{"at_s": 20, "do": "cut", "a": "B", "b": "D"}])
}

/// The first flow takes each path from its time in ms. The second stays on the slower one.
pub fn simulated(events: Value, paths: &[(Nanos, Option<&[NodeIx]>)]) -> Report {
    judged(Mode::Sim, events, |judge| {
        judge.flow_path(0, 0, FAST, true);
        judge.flow_path(1, 0, SLOWER, true);
        paths
            .iter()
            .for_each(|&(at, path)| judge.flow_path(0, at * MS, path.unwrap_or(&[A]), path.is_some()));
    })
}

#[test]
fn an_outage_of_over_ten_seconds_is_caught() {
    let report = simulated(cut(), &[(20_000, None), (20_300, Some(SLOWER))]);
    assert_keeps(&report, "repair");
    assert_eq!((report.outage_s.faults[0].outage.count, report.outage_s.all.max), (1, 0.3));
    assert_breaks_only(&simulated(cut(), &[(20_000, None), (30_001, Some(SLOWER))]), "repair");
    let never = simulated(cut(), &[(20_000, None)]);
    assert_eq!((never.outage_s.all.max, never.outage_s.dark_at_end), (180.0, 1));
}

#[test]
fn an_outage_lasts_until_the_path_works_for_good() {
    let relapse = [(20_000, None), (20_300, Some(SLOWER)), (32_000, None), (32_100, Some(SLOWER))];
    assert_eq!(simulated(cut(), &relapse).outage_s.all.max, 12.1);
}

#[test]
fn a_flow_that_goes_dark_beside_a_fault_or_without_one_counts_too() {
    let beside = simulated(cut(), &[(1000, Some(SLOWER)), (20_200, None), (20_500, Some(SLOWER))]);
    assert_eq!((beside.outage_s.all.count, beside.outage_s.all.max), (1, 0.5));
    assert_breaks_only(&simulated(json!([]), &[(50_000, None), (61_000, Some(FAST))]), "repair");
}

#[test]
fn events_at_one_instant_are_one_fault_and_an_orderly_stop_costs_nothing() {
    let events =
        json!([{"at_s": 20, "do": "stop", "node": "B"}, {"at_s": 20, "do": "cut", "a": "A", "b": "D"}]);
    let faults = simulated(events, &[(20_050, Some(SLOWER))]).outage_s.faults;
    assert_eq!((faults.len(), faults[0].outage.count, faults[0].outage.max), (1, 1, 0.0));
}

#[test]
fn a_flow_whose_end_died_is_not_hit_but_must_return_after_it() {
    let events = json!([{"at_s": 20, "do": "kill", "node": "D"}, {"at_s": 50, "do": "start", "node": "D"}]);
    let back_at = |ms| simulated(events.clone(), &[(20_000, None), (ms, Some(FAST))]);
    let report = back_at(52_000);
    assert_eq!((verdict(&report, "repair"), report.rejoin_s.max), (Verdict::Untested, 2.0));
    assert_breaks_only(&back_at(61_000), "repair");
}

/// A probe every 20 ms, on the slower path after 20 s. `fate` is asked with the time in ms. Losses are reported
/// after the packets that follow them, as in the lab.
fn probed(events: Value, fate: impl Fn(Nanos) -> Fate) -> Report {
    let probe =
        |ms| Packet { fate: fate(ms), ..delivered(0, ms * MS, if ms < 20_000 { FAST } else { SLOWER }) };
    let mut probes: Vec<_> = (15..200_000).step_by(20).map(probe).collect();
    probes.sort_by_key(|probe| probe.sent + if probe.fate == Fate::Lost { 5 * S } else { 0 });
    judged(Mode::Run, events, |judge| probes.into_iter().for_each(|probe| judge.packet(probe)))
}

fn lost_in(spans: &[(Nanos, Nanos)]) -> impl Fn(Nanos) -> Fate {
    |ms| if spans.iter().any(|span| (span.0..span.1).contains(&ms)) { Fate::Lost } else { Fate::Delivered }
}

#[test]
fn probes_show_the_outage_from_the_fault_on() {
    let report = probed(cut(), lost_in(&[(19_990, 20_400)]));
    assert_keeps(&report, "repair");
    assert_eq!(
        (report.outage_s.all.count, report.outage_s.all.max, report.stray_dark_s.count),
        (1, 0.415, 0)
    );
    assert_breaks_only(&probed(cut(), lost_in(&[(19_990, 31_000)])), "repair");
    assert_breaks_only(&probed(cut(), lost_in(&[(19_990, 20_400), (35_000, 35_200)])), "repair");
}

#[test]
fn a_stray_drop_or_a_full_queue_is_not_darkness() {
    assert_eq!(probed(cut(), lost_in(&[(19_990, 20_400), (35_000, 35_030)])).outage_s.all.max, 0.415);
    let congested = |ms| if (30_000..50_000).contains(&ms) { Fate::Congested } else { Fate::Delivered };
    assert_keeps(&probed(cut(), congested), "repair");
}

#[test]
fn a_flow_that_a_daemons_queue_starves_for_a_second_is_dark() {
    let crowded_until =
        |end| move |ms| if (30_000..end).contains(&ms) { Fate::Crowded } else { Fate::Delivered };
    let strays = |end| probed(cut(), crowded_until(end)).stray_dark_s.max;
    assert_eq!([strays(30_900), strays(31_100)], [0.0, 1.1]);
    let with_the_fault = |ms| if (20_500..23_000).contains(&ms) { Fate::Crowded } else { Fate::Delivered };
    assert_eq!(probed(cut(), with_the_fault).outage_s.all.max, 3.015);
    assert_breaks_only(&probed(cut(), crowded_until(41_000)), "repair");
    let then_lost = |ms| match ms {
        30_000..39_000 => Fate::Crowded,
        39_000..48_000 => Fate::Lost,
        _ => Fate::Delivered,
    };
    assert_breaks_only(&probed(json!([]), then_lost), "repair");
    assert_breaks_only(&probed(json!([]), crowded_until(41_000)), "repair");
    let thinned = |ms| if ms % 5_000 < 200 { Fate::Delivered } else { Fate::Crowded };
    assert_keeps(&probed(cut(), |ms| if ms < 30_000 { Fate::Delivered } else { thinned(ms) }), "repair");
}

#[test]
fn packets_in_flight_to_a_dying_end_are_not_blamed_on_an_earlier_fault() {
    let events = json!([cut()[0], {"at_s": 50, "do": "kill", "node": "D"}]);
    assert_eq!(probed(events, lost_in(&[(19_990, 20_400), (49_990, 200_000)])).outage_s.all.max, 0.415);
}

/// The first flow is hit at 20 s, and again when C dies at 50 s. It sends a probe every `gap_ms`.
fn before_a_second_fault(vanishes_in: NodeIx, gap_ms: usize, lost: &[(Nanos, Nanos)]) -> Report {
    let events = json!([cut()[0], {"at_s": 50, "do": "kill", "node": "C"}]);
    let probe = |ms| match lost_in(lost)(ms) {
        Fate::Lost => Packet {
            fate: Fate::Lost,
            ..delivered(0, ms * MS, if vanishes_in == C { &[A, C] } else { &[A] })
        },
        _ => delivered(
            0,
            ms * MS,
            [FAST, SLOWER, DIRECT][usize::from(ms >= 20_000) + usize::from(ms >= 50_000)],
        ),
    };
    judged(Mode::Run, events, |judge| (15..200_000).step_by(gap_ms).for_each(|ms| judge.packet(probe(ms))))
}

#[test]
fn stray_drops_just_before_a_fault_do_not_blame_it_on_an_earlier_one() {
    assert_eq!(before_a_second_fault(A, 160, &[(49_700, 50_500)]).outage_s.all.max, 0.575);
    assert_eq!(
        before_a_second_fault(A, 160, &[(49_500, 50_500)]).outage_s.all.max,
        30.575,
        "three are a relapse"
    );
    assert_keeps(&before_a_second_fault(A, 160, &[(49_700, 59_500)]), "repair");
    assert_breaks_only(&before_a_second_fault(A, 160, &[(49_700, 59_800)]), "repair");
}

#[test]
fn what_was_queued_in_a_node_is_lost_to_its_death() {
    assert_eq!(before_a_second_fault(C, 20, &[(49_800, 50_500)]).outage_s.all.max, 0.515);
    assert_breaks_only(&before_a_second_fault(C, 20, &[(49_800, 59_900)]), "repair");
}

#[test]
fn a_nodes_death_does_not_excuse_what_vanished_in_it_earlier_than_a_queue_holds() {
    assert_eq!(before_a_second_fault(C, 20, &[(49_650, 50_500)]).outage_s.all.max, 30.515);
    assert_eq!(before_a_second_fault(C, 20, &[(49_100, 49_600)]).outage_s.all.max, 29.615);
}

#[test]
fn packets_that_sit_out_a_pause_do_not_hide_it() {
    let events = json!([{"at_s": 20, "do": "pause", "node": "B"}, {"at_s": 35, "do": "resume", "node": "B"}]);
    let report = judged(Mode::Run, events, |judge| {
        for sent in (0..400).map(|tenth| tenth * 100 * MS) {
            let leaves = if sent < 20 * S { sent } else { sent.max(35 * S) };
            judge.packet(Packet { last_seen: leaves + 10 * MS, ..delivered(0, sent, FAST) });
        }
    });
    assert_breaks_only(&report, "repair");
}

#[test]
fn a_loss_reported_too_late_makes_the_run_invalid() {
    let report = judged(Mode::Run, cut(), |judge| {
        (0..100).for_each(|second| judge.packet(delivered(0, second * S, SLOWER)));
        judge.packet(Packet { fate: Fate::Lost, ..delivered(0, 20 * S + 1, &[A]) });
    });
    assert_eq!(report.exit_code(), 2);
}

#[test]
fn tables_that_lead_into_a_cut_leave_a_pair_unrouted() {
    let checked = |next| {
        let route = |node, dest| match (node, dest) {
            (B, D) => Some(next),
            (A, _) => Some(dest),
            _ => Some(A),
        };
        judged(Mode::Sim, cut(), |judge| {
            assert_eq!(judge.table_checks(), [10 * S, 30 * S]);
            judge.check_tables(30 * S, route);
        })
    };
    assert_eq!(checked(A).unrouted_pairs, Some(0));
    assert_breaks_only(&checked(D), "repair");
    assert_eq!(checked(D).unrouted_pairs, Some(1));
}

#[test]
fn a_network_that_never_converged_fails() {
    assert_breaks_only(&Judge::new(&diamond(json!([])), setup(Mode::Run)).finish(), "repair");
}

#[test]
fn a_later_event_takes_the_blame_only_for_darkness_that_comes_with_it() {
    let events = json!([cut()[0], {"at_s": 40, "do": "cut", "a": "A", "b": "D"}]);
    let dark_again = |ms| {
        simulated(
            events.clone(),
            &[(20_000, None), (20_300, Some(SLOWER)), (ms, None), (ms + 100, Some(SLOWER))],
        )
    };
    assert_eq!(dark_again(42_000).outage_s.all.max, 2.1);
    assert_eq!(dark_again(44_000).outage_s.all.max, 24.1);
    assert_breaks_only(&dark_again(90_000), "repair");
}

#[test]
fn darkness_long_after_a_fault_was_mended_is_no_relapse_of_it() {
    let events = json!([cut()[0], {"at_s": 40, "do": "mend", "a": "B", "b": "D"}]);
    let dark = |from, until| {
        simulated(
            events.clone(),
            &[(20_000, None), (20_300, Some(SLOWER)), (from, None), (until, Some(FAST))],
        )
    };
    assert_eq!(dark(35_000, 35_500).outage_s.all.max, 15.5);
    assert_eq!(dark(45_000, 45_500).outage_s.all.max, 5.5);
    let later = dark(90_000, 90_500);
    assert_eq!((later.outage_s.all.max, later.stray_dark_s.max), (0.3, 0.5));
    assert_breaks_only(&dark(90_000, 100_500), "repair");
}

#[test]
fn a_return_into_a_black_hole_is_a_relapse_whatever_happens_elsewhere() {
    let events =
        json!([set(20, "B", "D", json!({"data_loss": 1})), {"at_s": 80, "do": "cut", "a": "A", "b": "D"}]);
    let report = judged(Mode::Sim, events.clone(), |judge| {
        judge.flow_path(0, 0, FAST, true);
        for at in [20 * S, 81 * S] {
            judge.flow_path(0, at, FAST, false);
            judge.flow_path(0, at + S, SLOWER, true);
        }
    });
    assert_eq!(report.outage_s.all.max, 62.0);
    let report = judged(Mode::Run, events, |judge| {
        for sent in (0..200).map(|second| second * S) {
            let hole = sent <= 20 * S || sent == 81 * S;
            let fate = if hole && sent >= 20 * S { Fate::Lost } else { Fate::Delivered };
            judge.packet(Packet { fate, ..delivered(0, sent, if hole { FAST } else { SLOWER }) });
        }
    });
    assert_eq!(report.outage_s.all.max, 62.0);
}

#[test]
fn a_flow_that_an_event_leaves_without_a_path_waits_for_that_event_whatever_it_then_falls_into() {
    let longest = |upset: [&str; 2], first: &[NodeIx]| {
        let spike = set(80, upset[0], upset[1], json!({"delay_ms": 400}));
        let report = judged(Mode::Sim, json!([set(20, "B", "D", json!({"data_loss": 1})), spike]), |judge| {
            for (ms, path, lit) in [
                (0, FAST, true),
                (20_000, FAST, false),
                (20_500, SLOWER, true),
                (80_200, first, false),
                (80_300, FAST, false),
                (81_000, SLOWER, true),
            ] {
                judge.flow_path(0, ms * MS, path, lit);
            }
        });
        report.outage_s.all.max
    };
    assert_eq!(longest(["C", "D"], &[A, C]), 1.0);
    assert_eq!(longest(["A", "D"], &[A, C]), 61.0, "the event was not on its path");
    assert_eq!(longest(["C", "D"], FAST), 61.0, "it went dark by returning to the hole");
}

#[test]
fn a_tunnel_that_drops_over_half_of_a_flows_packets_has_failed_for_it() {
    let leaves = |fields, at| simulated(json!([set(20, "B", "D", fields)]), &[(at, Some(SLOWER))]);
    assert_eq!(leaves(json!({"loss": 0.6}), 22_000).outage_s.all.max, 2.0);
    assert_breaks_only(&leaves(json!({"data_loss": 0.6}), 31_000), "repair");
    assert_breaks_only(&leaves(json!({"cross_mbit": 201}), 31_000), "repair");
    assert_eq!(verdict(&leaves(json!({"loss": 0.5}), 90_000), "repair"), Verdict::Untested);
    let lossy = json!([set(20, "B", "D", json!({"loss": 0.6}))]);
    let some_pass =
        judged(Mode::Run, lossy, |judge| (0..200).for_each(|at| judge.packet(delivered(0, at * S, FAST))));
    assert_breaks_only(&some_pass, "repair");
}

#[test]
fn ends_are_connected_only_by_tunnels_that_pass_the_flows_own_packets() {
    let dark_behind = |fields: Value, [a, b]: [&str; 2], packet_bytes| {
        let cut = |b| json!({"at_s": 0, "do": "cut", "a": "A", "b": b});
        let mut scenario = diamond(json!([cut("B"), cut("C"), set(20, a, b, fields)]));
        (scenario.flows[0].packet_bytes, scenario.flows[1].packet_bytes) = (Some(packet_bytes), Some(1200));
        let report = judged_on(&scenario, Mode::Sim, |judge| {
            judge.flow_path(0, 0, DIRECT, true);
            judge.flow_path(0, 20 * S, &[A], false);
        });
        verdict(&report, "repair")
    };
    assert_eq!(dark_behind(json!({"max_bytes": 400}), ["A", "D"], 1200), Verdict::Untested);
    assert_eq!(dark_behind(json!({"max_bytes": 400}), ["A", "D"], 200), Verdict::Broken);
    assert_eq!(dark_behind(json!({"data_loss": 1}), ["A", "D"], 200), Verdict::Untested);
    assert_eq!(dark_behind(json!({"data_loss": 1}), ["D", "A"], 200), Verdict::Broken);
}

#[test]
fn a_pair_is_unrouted_ten_seconds_after_the_last_event_that_bears_on_it() {
    let then = |a, b| {
        judged(Mode::Sim, json!([cut()[0], set(25, a, b, json!({"jitter_ms": 0.1}))]), |judge| {
            let route = |node, dest| match (node, dest) {
                (B, D) => None,
                (A, _) => Some(dest),
                _ => Some(A),
            };
            judge.check_tables(30 * S, route);
        })
    };
    assert_eq!([then("A", "D").unrouted_pairs, then("C", "D").unrouted_pairs], [Some(1), Some(0)]);
}

#[test]
fn a_daemon_that_stops_while_the_tables_are_read_leaves_no_pair_unrouted() {
    let report = judged(Mode::Run, json!([{"at_s": 11, "do": "stop", "node": "C"}]), |judge| {
        let route = |node, dest| match (node, dest) {
            (C, _) => None,
            (A, D) => Some(C),
            (A, _) | (_, D) => Some(dest),
            _ => Some(A),
        };
        judge.check_tables(10 * S, route);
    });
    assert_eq!(report.unrouted_pairs, Some(0));
}

#[test]
fn a_flow_that_goes_from_one_failed_tunnel_straight_into_another_has_one_wait() {
    let events = json!([
        set(1, "C", "D", json!({"data_loss": 0.6})),
        cut()[0],
        set(27, "A", "D", json!({"jitter_ms": 0.1}))
    ]);
    let report = judged(Mode::Sim, events, |judge| {
        judge.flow_path(0, 0, FAST, true);
        judge.flow_path(0, 20 * S, FAST, false);
        judge.flow_path(0, 28 * S, SLOWER, true);
        judge.flow_path(0, 36 * S, DIRECT, true);
    });
    assert_breaks_only(&report, "repair");
    assert_eq!(report.outage_s.all.max, 16.0);
}

#[test]
fn short_flows_that_are_sent_into_one_hole_in_turn_wait_together() {
    let each_for = |seconds: u64| {
        let mut scenario = diamond(json!([set(20, "B", "D", json!({"data_loss": 1}))]));
        for (flow, start) in scenario.flows.iter_mut().zip([40, 50]) {
            (flow.start, flow.stop) = (start * S, (start + seconds) * S);
        }
        judged_on(&scenario, Mode::Sim, |judge| {
            (0..2).for_each(|flow| judge.flow_path(flow, scenario.flows[flow].start, FAST, false));
        })
    };
    assert_eq!(each_for(5).exit_code(), 0);
    assert_breaks_only(&each_for(8), "repair");
    assert_eq!(each_for(8).stray_dark_s.max, 16.0);
}

#[test]
fn a_hole_that_a_node_comes_back_with_is_not_the_failure_of_its_death() {
    let wait = |hole_at_s| {
        let hole = set(hole_at_s, "A", "B", json!({"data_loss": 1}));
        let mut events = [
            hole,
            json!({"at_s": 20, "do": "kill", "node": "B"}),
            json!({"at_s": 80, "do": "start", "node": "B"}),
        ];
        events.sort_by_key(|event| event["at_s"].as_u64());
        let report = judged(Mode::Sim, json!(events), |judge| {
            judge.flow_path(0, 0, FAST, true);
            for at in [hole_at_s.min(20) * S, 81 * S] {
                judge.flow_path(0, at, &[A, B], false);
                judge.flow_path(0, at + S, SLOWER, true);
            }
        });
        report.outage_s.all.max
    };
    assert_eq!(wait(50), 2.0, "the flow had never met the hole");
    assert_eq!(wait(10), 72.0, "it had");
}
