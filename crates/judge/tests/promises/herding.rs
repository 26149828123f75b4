use super::*;

/// The first flow loses `loss` through each of the 10 s `windows`, on the fast path.
pub fn losing(events: Value, windows: &[u64], loss: f64, more: impl FnOnce(&mut Judge)) -> Report {
    judged(Mode::Sim, events, |judge| {
        judge.flow_path(0, 0, FAST, true);
        for at in 0..200 {
            judge.sample(second(at * S, 10 * MS, if windows.contains(&(at / 10)) { loss } else { 0.0 }));
        }
        more(judge);
    })
}

#[test]
fn losing_over_a_hundredth_in_three_of_six_windows_is_caught() {
    let report = losing(json!([]), &[4, 6, 9], 0.011, |_| {});
    assert_breaks_only(&report, "no_herding");
    assert_eq!(report.stuck_flows, 1);
    assert_keeps(&losing(json!([]), &[4, 6, 10], 0.9, |_| {}), "no_herding");
    assert_keeps(&losing(json!([]), &[4, 6, 9], 0.009, |_| {}), "no_herding");
}

#[test]
fn it_takes_a_path_with_room_however_slow() {
    let full = |dirs| losing(json!([]), &[4, 5, 6], 0.3, |judge| offer(judge, dirs, |_| 100.0));
    assert_breaks_only(&full(&[A_TO_B, A_TO_C]), "no_herding");
    assert_keeps(&full(&[A_TO_B, A_TO_C, A_TO_D]), "no_herding");
}

#[test]
fn what_tunnels_lose_by_themselves_or_an_outage_costs_does_not_count() {
    let lossy = json!([set(0, "B", "D", json!({"loss": 0.2}))]);
    assert_keeps(&losing(lossy.clone(), &[4, 5, 6], 0.2, |_| {}), "no_herding");
    assert_breaks_only(&losing(lossy, &[4, 5, 6], 0.22, |_| {}), "no_herding");
    let dark = judged(Mode::Sim, json!([]), |judge| {
        for at in [40 * S, 50 * S, 60 * S] {
            judge.flow_path(0, at, &[A], false);
            judge.flow_path(0, at + S / 2, FAST, true);
            judge.sample(second(at, 10 * MS, 0.5));
        }
    });
    assert_keeps(&dark, "no_herding");
}

#[test]
fn real_packets_count_only_if_the_lab_says_that_they_were_dropped() {
    let losing = |in_a_queue: bool| {
        judged(Mode::Run, json!([]), |judge| {
            for sample in (0..200).map(|at| second(at * S, 10 * MS, f64::from(at % 10 == 0))) {
                judge.sample(sample);
                if in_a_queue && sample.delivered_bits == 0.0 {
                    judge.dropped(&sample);
                }
            }
        })
    };
    assert_breaks_only(&losing(true), "no_herding");
    assert_keeps(&losing(false), "no_herding");
}

#[test]
fn a_run_of_two_windows_leaves_it_untested() {
    let short = judged_on(&diamond(json!([])).with_duration(20 * S), Mode::Sim, |_| {});
    assert_eq!(verdict(&short, "no_herding"), Verdict::Untested);
}

/// A's three tunnels share one port, and the flow loses half of itself at B's.
#[test]
fn what_a_flow_loses_further_on_is_not_counted_twice_on_the_queues_before() {
    let beside = |others_mbit: f64| {
        let mut events = vec![set(0, "B", "D", json!({"rate_mbit": 30}))];
        events.extend(["B", "C", "D"].map(|far| set(0, "A", far, json!({"uplink": "port"}))));
        let mut scenario = diamond(json!(events));
        scenario.flows[0].rate_bps = 60e6;
        judged_on(&scenario, Mode::Sim, |judge| {
            judge.flow_path(0, 0, FAST, true);
            for at in (0..200).map(|second| second * S) {
                judge.sample(Sample { sent_bits: 60e6, delivered_bits: 30e6, ..second(at, 10 * MS, 0.0) });
            }
            offer(judge, &[A_TO_B], |_| 60.0 + others_mbit);
            offer(judge, &[B_TO_D], |_| 60.0);
        })
    };
    assert_breaks_only(&beside(19.0), "no_herding");
    assert_keeps(&beside(21.0), "no_herding");
}
