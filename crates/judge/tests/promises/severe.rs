use std::ops::Range;

use neap_judge::report::Severe;

use super::flapping::{changed, changed_on, on_the_wire};
use super::herding::losing;
use super::repair::{cut, simulated};
use super::*;

fn severe(report: Report) -> Severe {
    report.severe.unwrap()
}

/// An event on the direct tunnel, which is no flow's best path.
fn elsewhere(at_s: u64) -> Value {
    json!([set(at_s, "A", "D", json!({"jitter_ms": 0.1}))])
}

/// The first flow begins on the fast path, and takes each other from its time in ms.
fn moving(events: Value, paths: &[(Nanos, &[NodeIx])], more: impl FnOnce(&mut Judge)) -> Report {
    judged(Mode::Sim, events, |judge| {
        judge.flow_path(0, 0, FAST, true);
        paths.iter().for_each(|&(at, path)| judge.flow_path(0, at * MS, path, path.ends_with(&[D])));
        more(judge);
    })
}

fn swings(events: Value, paths: &[(Nanos, &[NodeIx])]) -> u64 {
    severe(moving(events, paths, |_| {})).swings
}

const AWAY_AND_BACK: &[(Nanos, &[NodeIx])] = &[(30_000, SLOWER), (50_000, FAST)];

#[test]
fn a_flow_that_returns_within_a_minute_swings_and_breaks_bounded_flapping() {
    assert_breaks_only(&moving(json!([]), AWAY_AND_BACK, |_| {}), "bounded_flapping");
    assert_eq!([89_999, 90_000].map(|back| swings(json!([]), &[(30_000, SLOWER), (back, FAST)])), [1, 0]);
    assert_eq!(swings(json!([]), &[(30_000, SLOWER), (40_000, DIRECT)]), 0, "it only went on");
    assert_eq!(swings(json!([]), &[(30_000, SLOWER), (40_000, DIRECT), (50_000, FAST)]), 1, "by a third");
    assert_eq!(swings(json!([]), &[(30_000, SLOWER), (40_000, FAST), (50_000, SLOWER)]), 2);
    assert_eq!(swings(json!([]), &[(30_000, &[A]), (32_000, FAST)]), 0, "darkness is no other path");
    assert_eq!(swings(json!([]), &[(30_000, SLOWER), (40_000, &[A]), (42_000, FAST)]), 1);
}

#[test]
fn steps_within_a_second_of_the_first_are_one_move() {
    assert_eq!([31_000, 31_001].map(|back| swings(json!([]), &[(30_000, SLOWER), (back, FAST)])), [0, 1]);
    let by_way_of_the_slower = [(30_000, SLOWER), (30_500, DIRECT), (50_000, SLOWER)];
    assert_eq!(swings(json!([]), &by_way_of_the_slower), 0);
    assert_eq!(swings(json!([]), &[(30_000, SLOWER), (30_800, DIRECT), (31_600, FAST)]), 1);
}

#[test]
fn any_event_from_ten_seconds_before_the_flow_left_until_it_returned_excuses_a_swing() {
    assert_eq!([20, 21, 40, 50, 51].map(|at_s| swings(elsewhere(at_s), AWAY_AND_BACK)), [1, 0, 0, 0, 1]);
    assert_eq!([9_999, 10_000].map(|away| swings(json!([]), &[(away, SLOWER), (50_000, FAST)])), [0, 1]);
    let drained = moving(json!([]), AWAY_AND_BACK, |judge| judge.drained(40 * S, C, None, true));
    assert_eq!(severe(drained).swings, 0);
}

#[test]
fn a_stall_of_over_a_fifth_of_a_second_is_an_event_for_the_severe_counts_alone() {
    let beside = |host, stalls: &[Range<Nanos>]| {
        let report = changed(json!([]), &[(30, D), (50, C)], |judge| {
            [(0, SLOWER), (30, DIRECT), (50, SLOWER)]
                .into_iter()
                .for_each(|(at, path)| judge.flow_path(0, at * S, path, true));
            stalls.iter().for_each(|stall| judge.stalled(host, stall.start * MS..stall.end * MS));
        });
        assert_eq!(report.flaps, Some(1));
        (report.stalls, report.severe.map(|severe| severe.swings + severe.flaps.unwrap()).unwrap())
    };
    for host in [Some(B), None] {
        assert_eq!(beside(host, &[40_000..40_200, 51_000..52_000, 15_000..20_000]), (2, 2));
        assert_eq!(beside(host, &[60_000..61_000, 40_000..40_201]), (2, 0));
        assert_eq!(beside(host, &[15_000..20_001, 14_000..16_000, 15_500..17_000]), (1, 0));
    }
}

#[test]
fn fleeing_a_hole_is_no_swing_but_the_way_back_is() {
    let hole = |a, b| json!([set(1, a, b, json!({"data_loss": 0.6}))]);
    assert_eq!(swings(hole("C", "D"), AWAY_AND_BACK), 0, "it came back out of the hole");
    assert_eq!(swings(hole("B", "D"), AWAY_AND_BACK), 1, "it went back into the hole");
    let by_way_of_a_hole = [(30_000, DIRECT), (40_000, &[A, C]), (42_000, FAST)];
    assert_eq!(swings(json!([set(1, "A", "C", json!({"data_loss": 1}))]), &by_way_of_a_hole), 0);
}

#[test]
fn only_the_first_retreat_from_a_policer_is_no_swing() {
    let policed = |far, dir, paths: &[_]| {
        let events = json!([set(0, "A", far, json!({"policed": true}))]);
        severe(moving(events, paths, |judge| offer(judge, &[dir], |_| 110.0))).swings
    };
    assert_eq!(policed("C", A_TO_C, AWAY_AND_BACK), 0);
    assert_eq!(policed("B", A_TO_B, AWAY_AND_BACK), 1, "the way back counts");
    assert_eq!(policed("C", A_TO_C, &[AWAY_AND_BACK, &[(150_000, SLOWER), (160_000, FAST)]].concat()), 1);
}

#[test]
fn packets_show_only_the_swings_that_are_certain() {
    let away = |gap, during: Range<Nanos>| severe(on_the_wire(gap, |_, at| during.contains(&at))).swings;
    assert_eq!(away(100 * MS, 20 * S..50 * S), 2);
    assert_eq!(away(7 * S, 15 * S..75 * S), 0, "the packets on the other path span under a minute");
    assert_eq!(away(7 * S, 9 * S..50 * S), 0, "it may have left in the first 10 s");
    assert_eq!(away(S, 20 * S..21 * S), 0, "one packet may show the steps of one move");
}

fn flaps(events: Value, changes: &[(u64, NodeIx)]) -> u64 {
    severe(changed(events, changes, |_| {})).flaps.unwrap()
}

#[test]
fn two_changes_within_a_minute_are_a_severe_flap_with_no_event_anywhere() {
    assert_eq!([89, 90].map(|again| flaps(json!([]), &[(30, B), (again, C)])), [1, 0]);
    assert_eq!([9, 10].map(|first| flaps(json!([]), &[(first, B), (30, C)])), [0, 1]);
    assert_eq!([20, 21, 50, 51].map(|at_s| flaps(elsewhere(at_s), &[(30, B), (50, C)])), [1, 0, 0, 1]);
    let at_once = |judge: &mut Judge| judge.paths_changed(30 * S + 19 * MS, A, D, &[&[A]], &[DIRECT], true);
    assert_eq!(severe(changed(json!([]), &[(30, B)], at_once)).flaps, Some(1));
}

#[test]
fn only_a_new_flow_of_the_route_itself_excuses_a_severe_flap() {
    let with_new_flow = |start_s: u64, path: &[NodeIx]| {
        let mut scenario = diamond(json!([]));
        (scenario.flows[1].from, scenario.flows[1].start) = (path[0], start_s * S);
        changed_on(&scenario, &[(30, D), (50, B)], |judge| {
            judge.flow_path(1, start_s * S, path, true);
            offer(judge, &[A_TO_D], |_| 95.0);
        })
    };
    assert_eq!([29, 40, 51].map(|at| severe(with_new_flow(at, DIRECT)).flaps), [Some(1), Some(0), Some(1)]);
    assert_eq!(severe(with_new_flow(40, &[B, A, D])).flaps, Some(0), "the route relays it");
    assert_eq!(severe(with_new_flow(40, &[B, D])).flaps, Some(1));
}

#[test]
fn fleeing_a_hole_or_a_new_policer_is_no_severe_flap_but_the_way_back_is() {
    for fields in [json!({"data_loss": 1}), json!({"policed": true})] {
        let after = |changes: &[_]| {
            changed(json!([set(1, "A", "C", fields.clone())]), changes, |judge| {
                offer(judge, &[A_TO_C], |_| 110.0)
            })
        };
        assert_keeps(&after(&[(30, D), (40, B)]), "bounded_flapping");
        assert_keeps(&after(&[(20, C), (30, D)]), "bounded_flapping");
        let back = after(&[(30, D), (40, C)]);
        assert_breaks_only(&back, "bounded_flapping");
        assert_eq!((back.flaps, severe(back).flaps), (Some(0), Some(1)));
        assert_eq!(severe(after(&[(20, C), (30, D), (40, B)])).flaps, Some(1), "the two that count");
    }
}

#[test]
fn severe_flaps_are_null_where_the_tables_cannot_be_seen() {
    let scenario = diamond(json!([]));
    let judge = Judge::new(&scenario, Setup { sees_tables: false, ..setup(Mode::Run) });
    assert_eq!(severe(judge.finish()).flaps, None);
}

#[test]
fn darkness_is_severe_once_one_failure_has_caused_ten_seconds_in_all() {
    let relapse = |until| {
        let report = simulated(
            cut(),
            &[(20_000, None), (26_000, Some(SLOWER)), (40_000, None), (until, Some(SLOWER))],
        );
        assert_breaks_only(&report, "repair");
        severe(report).dark
    };
    assert_eq!([44_000, 44_001].map(relapse), [0, 1]);
    let two_cuts = json!([cut()[0], {"at_s": 40, "do": "cut", "a": "C", "b": "D"}]);
    let each_six = [(20_000, None), (26_000, Some(SLOWER)), (40_000, None), (46_000, Some(DIRECT))];
    assert_eq!(severe(simulated(two_cuts, &each_six)).dark, 0);
}

#[test]
fn unrouted_pairs_are_severe_darkness() {
    let report = judged(Mode::Sim, json!([]), |judge| judge.check_tables(10 * S, |_, _| None::<NodeIx>));
    assert_eq!((report.unrouted_pairs, severe(report).dark), (Some(12), 12));
}

#[test]
fn slowness_is_severe_for_a_steady_flow_that_is_far_behind_for_130_seconds() {
    let slow = |kind, seconds, delay| {
        let short = json!({"delay_ms": 0.5});
        let mut scenario = diamond(json!([set(0, "A", "B", short.clone()), set(0, "B", "D", short)]));
        scenario.flows[0].kind = kind;
        let report = judged_on(&scenario, Mode::Sim, |judge| {
            judge.flow_path(0, 0, DIRECT, true);
            (0..seconds).for_each(|at| judge.sample(second(at * S, delay, 0.0)));
        });
        assert_breaks_only(&report, "locality");
        severe(report).slow
    };
    use neap_scenario::FlowKind::{Bulk, Steady};
    assert_eq!([129, 130].map(|seconds| slow(Steady, seconds, 40 * MS)), [0, 1]);
    assert_eq!([2_490_000, 2_510_000].map(|delay| slow(Steady, 200, delay)), [0, 1]);
    assert_eq!(slow(Bulk, 200, 40 * MS), 0);
}

#[test]
fn loss_in_the_ten_seconds_after_an_event_that_bears_on_the_flow_is_not_severe() {
    let stuck = |events, windows: &[_], more: &dyn Fn(&mut Judge)| {
        let report = losing(events, windows, 0.3, more);
        assert_breaks_only(&report, "no_herding");
        severe(report).stuck
    };
    let on = |at_s, a, b| json!([set(at_s, a, b, json!({"jitter_ms": 0.1}))]);
    let after = |events| stuck(events, &[4, 5, 6], &|_| {});
    assert_eq!([39, 40].map(|at_s| after(on(at_s, "B", "D"))), [1, 0]);
    assert_eq!(after(on(40, "C", "D")), 1, "elsewhere");
    let moves = |judge: &mut Judge| judge.flow_path(0, 45 * S, SLOWER, true);
    assert_eq!(stuck(on(40, "C", "D"), &[4, 5, 6], &moves), 0, "on a path that it came to use");
    assert_eq!(stuck(on(60, "B", "D"), &[4, 5, 6], &moves), 0, "on its best path");
    assert_eq!(stuck(json!([]), &[0, 1, 2], &|_| {}), 0, "time 0 is an event");
    let stalled = |host| stuck(json!([]), &[4, 5, 6], &|judge| judge.stalled(host, 39 * S..40 * S));
    assert_eq!([Some(B), None, Some(C)].map(stalled), [0, 0, 1]);
}
