//! Judges many runs at once. What must never happen fails in any one, and the rest only beyond what chance explains.
//!
//! Any change to the core redraws which runs fail, so no test may rest on the luck of a few. A fixed number of runs
//! either fails by chance or misses a real rise. So this is Wald's sequential test: it goes on drawing until the
//! runs show either the known rate or a clearly worse one.

use std::collections::BTreeMap;
use std::ops::Range;

use neap_judge::Report;

/// A test whose rates are right fails by chance this often, for each rate, whenever the core changes.
const BAD_LUCK: f64 = 0.001;
/// A rate that has become clearly worse passes by chance this often.
const OVERSIGHT: f64 = 0.1;
/// After so many batches, the runs count as showing whichever rate they are nearer to.
const MOST_BATCHES: u64 = 20;
/// No run may ever fail in one of these ways.
const NEVER: [&str; 5] = ["loop_freedom", "safe_restart", "trespass", "invalid", "panic"];
/// Nor in one of these, unless it has a known rate.
const REPAIR: [&str; 2] = ["repair", "severe.dark"];

/// The command that replays a run, and its [`failures`].
pub type Run = (String, Vec<String>);

/// Each way in which a run failed. Swings and severe flaps are apart from the plain flaps that break the same verdict.
pub fn failures(report: &Report) -> Vec<String> {
    let verdicts = report.broken().into_iter().filter(|&name| name != "bounded_flapping");
    let flaps = (report.flaps > Some(0) || report.wire_flaps > 0).then_some("flaps");
    let invalid = report.invalid.first().map(|_| "invalid");
    let severe = report.severe.unwrap().counts().filter(|&(_, count)| count > 0);
    let trespass = report.rules.filter(|it| it.trespasses > 0).map(|_| "trespass");
    let plain = verdicts.chain(flaps).chain(invalid).chain(trespass).map(String::from);
    plain.chain(severe.map(|(kind, _)| format!("severe.{kind}"))).collect()
}

/// How often runs may fail.
pub struct Rates<'a> {
    /// The share of runs that are known to fail in each way. Lower one when the core improves, and never raise one.
    pub known: &'a [(&'a str, f64)],
    /// The runs are drawn so many at a time. Any way of failing that is not listed must be so rare that one batch in
    /// twenty has it.
    pub batch: u64,
}

impl Rates<'_> {
    /// The known rate of a kind of failure, and the rate that is clearly worse. That is about twice a small rate, and
    /// two more failures in each batch. A closer one would take several batches to rule out.
    fn hypotheses(&self, kind: &str) -> (f64, f64) {
        let one = 1.0 / self.batch as f64;
        let known = self.known.iter().find(|it| it.0 == kind).map_or(0.0, |it| it.1).max(one / 20.0);
        (known, known + known * (1.0 - known).powi(2) + 2.3 * one)
    }

    /// The logarithm of how much likelier these counts are at the worse rate than at the known one.
    fn evidence(&self, kind: &str, failed: usize, runs: u64) -> f64 {
        let ((known, worse), failed) = (self.hypotheses(kind), failed as f64);
        failed * (worse / known).ln() + (runs as f64 - failed) * ((1.0 - worse) / (1.0 - known)).ln()
    }

    /// Draws runs by their numbers, from 0, until it is clear whether they fail too often. If they do, says how.
    fn judge(&self, mut draw: impl FnMut(Range<u64>) -> Vec<Run>) -> Result<(), String> {
        let (mut failed, mut cleared) = (BTreeMap::<String, Vec<String>>::new(), Vec::new());
        for runs in (1..=MOST_BATCHES).map(|batches| batches * self.batch) {
            for (replay, failures) in draw(runs - self.batch..runs) {
                failures.into_iter().for_each(|kind| failed.entry(kind).or_default().push(replay.clone()));
            }
            println!("in {runs} runs: {:?}", Vec::from_iter(failed.iter().map(|it| (it.0, it.1.len()))));
            let is_last = runs == MOST_BATCHES * self.batch;
            let mut is_open = false;
            for (kind, replays) in &failed {
                let evidence = self.evidence(kind, replays.len(), runs);
                let too_much = if is_last { 0.0 } else { ((1.0 - OVERSIGHT) / BAD_LUCK).ln() };
                let is_new = REPAIR.contains(&kind.as_str()) && self.known.iter().all(|it| it.0 != kind);
                if NEVER.contains(&kind.as_str()) || is_new || evidence > too_much && !cleared.contains(kind)
                {
                    let (count, known) = (replays.len(), self.hypotheses(kind).0);
                    return Err(format!(
                        "{kind} in {count} of {runs} runs, at a known rate of {known}: {}",
                        replays[0]
                    ));
                } else if evidence <= OVERSIGHT.ln() {
                    cleared.push(kind.clone());
                }
                is_open |= !cleared.contains(kind);
            }
            if !is_open {
                break;
            }
        }
        Ok(())
    }

    #[track_caller]
    pub fn assert(&self, draw: impl FnMut(Range<u64>) -> Vec<Run>) {
        if let Err(why) = self.judge(draw) {
            panic!("{why}");
        }
    }
}

#[test]
fn a_known_rate_hardly_ever_fails_and_a_clearly_worse_one_usually_does() {
    use rand::{RngExt, SeedableRng};

    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for (batch, known, worse) in
        [(20, 0.0025, 0.12), (20, 0.05, 0.21), (20, 0.3, 0.57), (1000, 0.0055, 0.0133)]
    {
        let rates = Rates { known: &[("flaps", known)], batch };
        let [by_chance, rightly] = [known, worse].map(|rate| {
            let mut run = |_| rng.random_bool(rate).then(|| (String::new(), vec!["flaps".into()]));
            (0..1000).filter(|_| rates.judge(|draws| draws.filter_map(&mut run).collect()).is_err()).count()
        });
        assert!(by_chance <= 4 && rightly >= 880, "at {known}: {by_chance} and {rightly} of 1,000");
    }
}

#[test]
fn one_loop_fails_whatever_is_known() {
    let rates = Rates { known: &[("loop_freedom", 0.5)], batch: 20 };
    assert!(rates.judge(|_| vec![(String::new(), vec!["loop_freedom".into()])]).is_err());
}

#[test]
fn one_slow_repair_fails_where_none_is_known() {
    let once = |draws: Range<u64>| {
        Vec::from_iter((draws.start == 0).then(|| (String::new(), vec!["repair".into()])))
    };
    assert!(Rates { known: &[], batch: 20 }.judge(once).is_err());
    assert!(Rates { known: &[("repair", 0.01)], batch: 20 }.judge(once).is_ok());
}
