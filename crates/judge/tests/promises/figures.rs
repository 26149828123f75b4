use super::*;

#[test]
fn excess_is_measured_against_the_best_path_at_the_time() {
    let report = judged(Mode::Sim, json!([{"at_s": 170, "do": "kill", "node": "B"}]), |judge| {
        (0..200).for_each(|at| judge.sample(second(at * S, if at < 140 { 99 * MS } else { 16 * MS }, 0.0)));
    });
    let excess = report.last_minute.excess_ms;
    assert_eq!((excess.mean, excess.p50, excess.p99, excess.max), (3.5, 1.0, 6.0, 6.0));
}

#[test]
fn the_best_path_includes_mean_jitter_and_the_time_to_send() {
    let scenario = diamond(json!([{"at_s": 1, "do": "set", "a": "A", "b": "B", "jitter_ms": 2}])).scaled(0.1);
    let mut judge = Judge::new(&scenario, Setup { packet_bytes: 1250, ..setup(Mode::Run) });
    judge.sample(second(150 * S, 14 * MS, 0.0));
    assert_eq!(judge.finish().last_minute.excess_ms.max, 1.0);
}

#[test]
fn calm_comes_when_loss_ends_for_good() {
    let lossy_in = |seconds: &[Nanos]| {
        judged(Mode::Sim, json!([{"at_s": 30, "do": "cut", "a": "A", "b": "D"}]), |judge| {
            (0..200).for_each(|at| {
                judge.sample(second(at * S, 10 * MS, if seconds.contains(&at) { 0.6 } else { 0.0 }))
            });
        })
    };
    assert_eq!(lossy_in(&[5]).calm_after_s, Some(0.0));
    assert_eq!(lossy_in(&[30, 41]).calm_after_s, Some(12.0));
    let late = lossy_in(&[30, 198]);
    assert_eq!((late.calm_after_s, late.last_minute.loss, late.lost_gbit), (None, 0.01, 0.012));
    assert_eq!(late.series.loss[29..32], [Some(0.0), Some(0.6), Some(0.0)]);
}

#[test]
fn loss_that_no_path_avoids_or_between_dead_ends_is_not_counted() {
    let lossy = |b, loss| json!({"at_s": 0, "do": "set", "a": "A", "b": b, "loss": loss});
    let events =
        json!([lossy("B", 0.5), lossy("C", 0.1), lossy("D", 0.2), {"at_s": 180, "do": "pause", "node": "D"}]);
    let report = judged(Mode::Sim, events, |judge| {
        (0..200).for_each(|at| judge.sample(second(at * S, 10 * MS, if at < 180 { 0.25 } else { 1.0 })));
    });
    assert!((report.last_minute.loss - 0.15).abs() < 1e-6, "{report}");
}

#[test]
fn a_down_is_false_only_if_the_tunnel_has_been_working() {
    let events = json!([{"at_s": 20, "do": "cut", "a": "A", "b": "B", "one_way": true}, {"at_s": 30, "do": "mend", "a": "A", "b": "B"}]);
    let down_at =
        |at| judged(Mode::Sim, events.clone(), |judge| judge.link_down(A_TO_B ^ 1, at * S)).false_downs;
    assert_eq!([19, 25, 31, 34].map(down_at), [1, 0, 0, 1].map(Some));
}

#[test]
fn totals_are_per_node_and_second() {
    let report = judged(Mode::Sim, json!([]), |judge| {
        for at in (0..200).map(|second| second * S) {
            judge.control_bytes(at, if at == 7 * S { 8000 } else { 400 });
            judge.bulk_delivered(1, at, 5e6);
            judge.tunnel_sample(TunnelSample {
                dir: B_TO_D,
                at,
                span: S,
                offered_bits: 5e7,
                queue_delay: MS,
            });
        }
        for (at, node, moved) in [(10, A, true), (150, B, true), (150, B, true), (160, C, false)] {
            judge.next_hop_changed(at * S, node, D, Some(D), moved);
        }
    });
    let last = &report.last_minute;
    assert_eq!(
        (report.peak_control_bytes, last.control_bytes, last.bulk_mbit, last.moves),
        (2000.0, 100.0, 5.0, 1)
    );
    let busiest = &report.series.tunnels[0];
    assert_eq!((busiest.from.as_str(), busiest.load[3], busiest.queue_ms[3]), ("B", Some(0.5), Some(1.0)));
    assert_eq!(serde_json::from_value::<Report>(json!(report)).unwrap(), report);
}

#[test]
fn what_needs_tables_is_null_for_a_daemon_that_shows_none() {
    let report =
        json!(Judge::new(&diamond(json!([])), Setup { sees_tables: false, ..setup(Mode::Run) }).finish());
    for field in ["table_loops", "guard_drops", "flaps", "excused_changes", "unrouted_pairs", "false_downs"] {
        assert_eq!(report.get(field), Some(&Value::Null), "{field}");
    }
    assert_eq!(report["outage_s"]["p99"], 0.0);
}

#[test]
fn the_overall_figures_run_from_thirty_seconds_to_the_end() {
    let report = judged(Mode::Sim, json!([]), |judge| {
        for at in 0..200 {
            let (delay, loss) = match at {
                0..30 => (19 * MS, 1.0),
                30..47 => (15 * MS, 0.005),
                _ => (10 * MS, 0.0),
            };
            judge.sample(second(at * S, delay, loss));
        }
    });
    let overall = report.overall.unwrap();
    assert_eq!((overall.loss, overall.excess_ms.mean, overall.excess_ms.max), (0.0005, 0.5, 5.0));
    assert_eq!((report.last_minute.loss, report.last_minute.excess_ms.max), (0.0, 0.0));
}

#[test]
fn the_best_path_avoids_a_black_hole_and_a_throttled_relays_wait_is_excess() {
    let excess = |event| {
        judged(Mode::Sim, json!([event]), |judge| judge.sample(second(150 * S, 16 * MS, 0.0)))
            .last_minute
            .excess_ms
            .max
    };
    assert_eq!(excess(set(1, "B", "D", json!({"data_loss": 1}))), 1.0);
    assert_eq!(excess(set(1, "D", "B", json!({"data_loss": 1}))), 6.0);
    assert_eq!(
        excess(json!({"at_s": 1, "do": "throttle", "node": "B", "run_ms": 80, "period_ms": 100})),
        6.0
    );
}

#[test]
fn the_ideal_places_the_smallest_flow_first_and_fills_to_nine_tenths() {
    let ideal = |events, mbit: [f64; 2]| {
        let mut scenario = diamond(events);
        scenario.flows.iter_mut().zip(mbit).for_each(|(flow, mbit)| flow.rate_bps = mbit * 1e6);
        judged_on(&scenario, Mode::Sim, |_| {}).last_minute.ideal_p99_ms
    };
    assert_eq!([ideal(json!([]), [80.0, 10.0]), ideal(json!([]), [81.0, 10.0])], [Some(0.0), Some(5.0)]);
    let crossed = json!([set(0, "A", "C", json!({"cross_mbit": 20}))]);
    assert_eq!(ideal(crossed, [81.0, 10.0]), Some(30.0));
    assert_eq!(ideal(json!([]), [95.0, 95.0]), None);
}

#[test]
fn only_the_loss_field_is_taken_off_the_loss() {
    let events = ["B", "C", "D"].map(|far| set(0, "A", far, json!({"loss": 0.1, "data_loss": 0.2})));
    let report = judged(Mode::Sim, json!(events), |judge| {
        (0..200).for_each(|at| judge.sample(second(at * S, 10 * MS, 0.28)));
    });
    assert!((report.last_minute.loss - 0.18).abs() < 1e-6, "{report}");
}

#[test]
fn a_tunnel_that_is_suspended_and_then_given_up_is_one_false_down() {
    let downs = |times: [Nanos; 2]| {
        judged(Mode::Sim, json!([]), |judge| times.iter().for_each(|&at| judge.link_down(A_TO_B, at * MS)))
    };
    assert_eq!(
        [downs([20_000, 20_400]).false_downs, downs([20_000, 30_000]).false_downs],
        [Some(1), Some(2)]
    );
}

#[test]
fn a_tunnel_that_is_given_up_again_and_again_is_many_false_downs() {
    let report = judged(Mode::Sim, json!([]), |judge| {
        (20..60).step_by(2).for_each(|second| judge.link_down(A_TO_B, second * S));
    });
    assert_eq!(report.false_downs, Some(10));
}

#[test]
fn a_spread_of_delays_moves_the_percentiles_and_not_the_mean() {
    let [even, spread] = [0, 20 * MS].map(|spread| {
        let record = |judge: &mut Judge| {
            (0..200).for_each(|at| judge.spread_sample(second(at * S, 60 * MS, 0.0), spread))
        };
        judged(Mode::Sim, json!([]), record).last_minute.excess_ms
    });
    assert_eq!([even.mean, even.p99, spread.mean, spread.p99].map(f64::round), [50.0, 50.0, 50.0, 68.0]);
}
