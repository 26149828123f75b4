//! Judges many runs at once. What must never happen fails in any one, and the rest only beyond what chance explains.
//!
//! Any change to the core redraws which runs fail, so no test may rest on the luck of one seed.

use std::collections::BTreeMap;

use neap_judge::Report;

/// A test whose rates are right fails by chance this often, for each rate, whenever the core changes.
const BAD_LUCK: f64 = 0.001;

/// Each way in which a run failed. Swings and severe flaps are apart from the plain flaps that break the same verdict.
pub fn failures(report: &Report) -> Vec<String> {
    let verdicts = report.broken().into_iter().filter(|&name| name != "bounded_flapping");
    let flaps = (report.flaps > Some(0) || report.wire_flaps > 0).then_some("flaps");
    let invalid = report.invalid.first().map(|_| "invalid");
    let severe = report.severe.unwrap().counts().filter(|&(_, count)| count > 0);
    let plain = verdicts.chain(flaps).chain(invalid).map(String::from);
    plain.chain(severe.map(|(kind, _)| format!("severe.{kind}"))).collect()
}

/// The most of so many `runs` that chance lets fail, if each does so at `rate`.
fn limit(runs: usize, rate: f64) -> usize {
    let (mut exactly, mut more) = ((1.0 - rate).powi(runs as i32), 1.0);
    let is_enough = |&failed: &usize| {
        more -= exactly;
        exactly *= (runs - failed) as f64 / (failed + 1) as f64 * rate / (1.0 - rate);
        more < BAD_LUCK
    };
    (0..runs).find(is_enough).unwrap_or(runs)
}

/// `runs` has the command that replays each one, and its [`failures`]. `rates` has the share of runs that are known to
/// fail in each way, and no run may fail in another. Lower a rate when the core improves, and never raise one.
#[track_caller]
pub fn assert_rates(runs: &[(String, Vec<String>)], rates: &[(&str, f64)]) {
    let mut failed = BTreeMap::<_, Vec<_>>::new();
    for (replay, failures) in runs {
        failures.iter().for_each(|kind| failed.entry(kind).or_default().push(replay));
    }
    let mut too_many = String::new();
    for (kind, replays) in failed {
        let most = rates.iter().find(|rate| rate.0 == kind).map_or(0, |rate| limit(runs.len(), rate.1));
        let line = format!("{kind} in {} of {} runs, with {most} allowed", replays.len(), runs.len());
        println!("{line}");
        if replays.len() > most {
            too_many += &format!("{line}, such as\n    {}\n", replays[0]);
        }
    }
    assert!(too_many.is_empty(), "{too_many}");
}

#[test]
fn the_limit_is_the_binomial_quantile() {
    assert_eq!([limit(1000, 0.0), limit(1000, 0.001), limit(1000, 0.03), limit(20, 0.5)], [0, 5, 48, 17]);
}
