use super::*;

/// The first flow stays on `path`, while the first hops of both faster paths carry `others_mbit`.
fn staying(events: Value, path: &[NodeIx], delay: Nanos, others_mbit: f64) -> Report {
    judged(Mode::Sim, events, |judge| {
        judge.flow_path(0, 0, Some(path));
        for at in (0..200).map(|second| second * S) {
            judge.sample(second(at, delay, 0.0));
            for dir in [A_TO_B, A_TO_C] {
                judge.tunnel_sample(TunnelSample {
                    dir,
                    at,
                    span: S,
                    offered_bits: others_mbit * 1e6,
                    queue_delay: 0,
                });
            }
        }
    })
}

#[test]
fn a_flow_over_twice_as_slow_as_a_path_with_room_is_caught() {
    assert_keeps(&staying(json!([]), SLOWER, 15 * MS, 0.0), "locality");
    assert_breaks_only(&staying(json!([]), DIRECT, 40 * MS, 69.0), "locality");
}

#[test]
fn spilling_from_paths_without_room_keeps_the_promise() {
    let lossy = |b| json!({"at_s": 1, "do": "set", "a": "A", "b": b, "loss": 0.02});
    for report in [
        staying(json!([]), DIRECT, 40 * MS, 71.0),
        staying(json!([lossy("B"), lossy("C")]), DIRECT, 40 * MS, 0.0),
    ] {
        assert_keeps(&report, "locality");
        assert_eq!(report.last_minute.over_2x_any, 1);
    }
}

#[test]
fn a_tunnel_counts_as_the_mean_of_its_directions() {
    let skewed = |there: Nanos, back: Nanos| {
        let set =
            json!([{"at_s": 1, "do": "set", "a": "A", "b": "D", "delay_ms": there, "delay_back_ms": back}]);
        staying(set, DIRECT, there * MS, 0.0)
    };
    assert_keeps(&skewed(30, 2), "locality");
    assert_breaks_only(&skewed(9, 70), "locality");
}

#[test]
fn it_is_reported_but_not_promised_soon_after_a_change() {
    let report = staying(json!([{"at_s": 80, "do": "mend", "a": "A", "b": "B"}]), DIRECT, 40 * MS, 0.0);
    assert_eq!((report.last_minute.over_2x, report.promises[4].verdict), (1, Verdict::Untested));
}

#[test]
fn a_flow_that_delivers_nothing_is_slower_than_any_path() {
    let report = judged(Mode::Run, json!([]), |judge| {
        (0..200).for_each(|at| judge.sample(Sample { delay: None, ..second(at * S, 0, 1.0) }));
    });
    assert_breaks_only(&report, "locality");
}

#[test]
fn a_bulk_flow_is_caught_if_a_path_has_room_for_its_ceiling() {
    let direct = |mode, ceiling_bps| {
        let mut scenario = diamond(json!([]));
        (scenario.flows[0].kind, scenario.flows[0].rate_bps) = (neap_scenario::FlowKind::Bulk, ceiling_bps);
        let mut judge = Judge::new(&scenario, setup(mode));
        judge.converged(S);
        for at in (0..200).map(|second| second * S) {
            match mode {
                Mode::Sim => judge.sample(second(at, 40 * MS, 0.0)),
                Mode::Run => judge.packet(Packet { last_seen: at + 40 * MS, ..delivered(0, at, DIRECT) }),
            }
        }
        judge.finish()
    };
    for mode in [Mode::Sim, Mode::Run] {
        assert_breaks_only(&direct(mode, 79e6), "locality");
        assert_keeps(&direct(mode, 81e6), "locality");
    }
}

#[test]
fn what_is_drained_has_no_room() {
    let direct = |still_drained| {
        judged(Mode::Run, json!([]), |judge| {
            (0..200).for_each(|at| judge.sample(second(at * S, 40 * MS, 0.0)));
            judge.drained(S, B, None, true);
            judge.drained(S, C, Some(A_TO_C ^ 1), true);
            judge.drained(2 * S, B, None, still_drained);
        })
    };
    assert_keeps(&direct(true), "locality");
    assert_breaks_only(&direct(false), "locality");
}
