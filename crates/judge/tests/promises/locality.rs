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
