use super::*;

/// The first flow stays on `path`, while the first hops of both faster paths carry `others_mbit`.
fn staying(events: Value, path: &[NodeIx], delay: Nanos, others_mbit: f64) -> Report {
    staying_on(&diamond(events), path, delay, others_mbit)
}

fn staying_on(scenario: &Scenario, path: &[NodeIx], delay: Nanos, others_mbit: f64) -> Report {
    judged_on(scenario, Mode::Sim, |judge| {
        judge.flow_path(0, 0, path, true);
        (0..200).for_each(|at| judge.sample(second(at * S, delay, 0.0)));
        offer(judge, &[A_TO_B, A_TO_C], |_| others_mbit);
    })
}

/// Both faster paths begin with a tunnel that has these fields.
fn both(fields: Value) -> Value {
    json!([set(0, "A", "B", fields.clone()), set(0, "A", "C", fields)])
}

#[test]
fn a_flow_over_twice_as_slow_as_a_path_with_room_is_caught() {
    assert_keeps(&staying(json!([]), SLOWER, 15 * MS, 0.0), "locality");
    assert_breaks_only(&staying(json!([]), DIRECT, 40 * MS, 69.0), "locality");
}

#[test]
fn spilling_from_paths_without_room_keeps_the_promise() {
    let throttle = |node| json!({"at_s": 0, "do": "throttle", "node": node, "run_ms": 99, "period_ms": 100});
    for report in [
        staying(json!([]), DIRECT, 40 * MS, 71.0),
        staying(both(json!({"loss": 0.01})), DIRECT, 40 * MS, 0.0),
        staying(both(json!({"data_loss": 0.02})), DIRECT, 40 * MS, 0.0),
        staying(both(json!({"cross_mbit": 31})), DIRECT, 40 * MS, 40.0),
        staying(both(json!({"uplink": "shared"})), DIRECT, 40 * MS, 36.0),
        staying(json!([throttle("B"), throttle("C")]), DIRECT, 40 * MS, 0.0),
    ] {
        assert_keeps(&report, "locality");
        assert_eq!(
            (report.last_minute.over_2x, report.last_minute.over_2x_any, report.slow_share),
            (0, 1, 0.0)
        );
    }
}

#[test]
fn a_tunnel_counts_as_the_subject_can_know_it() {
    let keeps = |delays, drift_ppm, (there, back): (Nanos, Nanos)| {
        let mut scenario =
            diamond(json!([set(1, "A", "D", json!({"delay_ms": there, "delay_back_ms": back}))]));
        scenario.nodes[B].clock_drift_ppm = drift_ppm;
        let mut judge = Judge::new(&scenario, Setup { delays, ..setup(Mode::Sim) });
        judge.converged(S);
        judge.flow_path(0, 0, DIRECT, true);
        (0..200).for_each(|at| judge.sample(second(at * S, there * MS, 0.0)));
        judge.finish().slow_flows == 0
    };
    let verdicts = |delays, drift_ppm| [(30, 2), (9, 70), (30, 70)].map(|it| keeps(delays, drift_ppm, it));
    assert_eq!(verdicts(Delays::Mean, 0.0), [true, false, false]);
    assert_eq!(verdicts(Delays::OneWay, 200.0), [false, true, false]);
    assert_eq!(verdicts(Delays::Either, 0.0), [true, true, false]);
    assert_eq!(verdicts(Delays::OneWay, -1000.0), [true, true, false]);
}

#[test]
fn a_size_limit_takes_room_only_from_flows_of_larger_packets() {
    let sending = |packet_bytes| {
        let mut scenario = diamond(both(json!({"max_bytes": 400})));
        scenario.flows[0].packet_bytes = Some(packet_bytes);
        staying_on(&scenario, DIRECT, 40 * MS, 0.0)
    };
    assert_keeps(&sending(1200), "locality");
    assert_breaks_only(&sending(200), "locality");
}

#[test]
fn seventy_seconds_on_end_break_it_at_any_time_and_less_counts_in_the_share() {
    let busy: Vec<_> = (0..40).map(|index| set(5 * index, "A", "D", json!({"jitter_ms": 0.1}))).collect();
    let slow_in = |slow: &dyn Fn(u64) -> bool, full_at| {
        judged(Mode::Sim, json!(busy), |judge| {
            (0..200)
                .for_each(|at| judge.sample(second(at * S, if slow(at) { 40 * MS } else { 10 * MS }, 0.0)));
            offer(judge, &[A_TO_B, A_TO_C], |at| if at == full_at { 75.0 } else { 0.0 });
        })
    };
    let early = slow_in(&|at| (5..75).contains(&at), 0);
    assert_breaks_only(&early, "locality");
    assert_eq!((early.slow_flows, early.slow_share, early.last_minute.over_2x), (1, 65.0 / 190.0, 0));
    assert_keeps(&slow_in(&|at| (5..74).contains(&at), 0), "locality");
    assert_keeps(&slow_in(&|at| (5..140).contains(&at) && at != 70, 0), "locality");
    assert_keeps(&slow_in(&|at| (5..140).contains(&at), 70), "locality");
}

#[test]
fn time_in_which_the_ends_are_apart_ends_a_spell() {
    let apart = json!([{"at_s": 60, "do": "pause", "node": "D"}, {"at_s": 140, "do": "resume", "node": "D"}]);
    assert_keeps(&staying(apart, DIRECT, 40 * MS, 0.0), "locality");
}

#[test]
fn it_is_untested_unless_a_flow_was_seen_for_seventy_seconds() {
    let seen_for = |seconds| {
        judged(Mode::Sim, json!([]), |judge| {
            (0..seconds).for_each(|at| judge.sample(second(at * S, 10 * MS, 0.0)))
        })
    };
    assert_eq!(verdict(&seen_for(69), "locality"), Verdict::Untested);
    assert_keeps(&seen_for(70), "locality");
}

#[test]
fn real_packets_are_judged_by_their_mean_and_their_losses_may_come_late() {
    let sent = |delay: &dyn Fn(Nanos) -> Option<Nanos>| {
        let mut samples: Vec<_> = (0..2000)
            .map(|n| Sample { span: S / 10, delay: delay(n), ..second(n * S / 10, 0, 0.0) })
            .collect();
        samples.sort_by_key(|sample| sample.at + if sample.delay.is_none() { 3 * S } else { 0 });
        judged(Mode::Run, json!([]), |judge| samples.into_iter().for_each(|sample| judge.sample(sample)))
    };
    assert_breaks_only(&sent(&|n| Some(if n % 10 == 0 { 10 * MS } else { 40 * MS })), "locality");
    assert_breaks_only(&sent(&|n| (n / 20 % 2 == 0).then_some(40 * MS)), "locality");
    assert_eq!(sent(&|n| (n % 2 == 0).then_some(10 * MS)).slow_share, 0.0);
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
        judged_on(&scenario, mode, |judge| (0..200).for_each(|at| judge.sample(second(at * S, 40 * MS, 0.0))))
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

#[test]
fn a_flow_that_is_found_slow_counts_among_those_that_were_judged() {
    let report = judged(Mode::Sim, json!([]), |judge| {
        judge.flow_path(0, 0, DIRECT, true);
        (0..100).for_each(|at| judge.sample(Sample { span: S / 2, ..second(at * S, 40 * MS, 0.0) }));
    });
    assert_breaks_only(&report, "locality");
    assert!(format!("{:?}", report.promises).contains("1 of 1 flows over 2x"), "{:?}", report.promises);
}
