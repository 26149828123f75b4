//! Decides, from a report's figures, whether each promise held.

use neap_scenario::{Nanos, SECOND};

use crate::report::{Promise, Report, Verdict};
use crate::tally::Tally;

/// Locality is promised once nothing has changed for this long: two holds.
const AT_REST: Nanos = 120 * SECOND;

/// The breaches of each promise, and the occasions that the run gave for them.
pub struct Findings {
    pub loops: [Tally; 2],
    pub flaps: [Tally; 2],
    pub slow_repairs: [Tally; 3],
    pub early_transit: Tally,
    pub slow_flows: Tally,
    pub steady_periods: usize,
    pub restarts: u64,
    pub flows_judged: usize,
    /// From the last change of topology or load to the end.
    pub unchanged_for: Nanos,
}

fn promise<const N: usize>(name: &str, breaches: [Tally; N], tested: bool, evidence: String) -> Promise {
    let verdict = match (breaches.iter().any(|tally| tally.count > 0), tested) {
        (true, _) => Verdict::Broken,
        (false, true) => Verdict::Kept,
        (false, false) => Verdict::Untested,
    };
    let examples = breaches.into_iter().flat_map(|tally| tally.examples).collect();
    Promise { name: name.into(), verdict, evidence, examples }
}

/// A figure that only some runs can see, to go after another in a sentence.
fn also(count: Option<u64>, what: &str) -> String {
    count.map(|count| format!(", {count} {what}")).unwrap_or_default()
}

pub fn promises(report: &Report, findings: Findings) -> Vec<Promise> {
    let Report { revisits, packets, wire_flaps, early_transit, .. } = *report;
    let loops =
        format!("{revisits} revisits in {packets} packets{}", also(report.table_loops, "table loops"));
    let flaps = match findings.steady_periods {
        0 => "the network was never steady".into(),
        _ => format!("{wire_flaps} flaps on the wire{}", also(report.flaps, "in the tables")),
    };
    let outage = &report.outage_s;
    let worst = outage.all.max.max(report.rejoin_s.max).max(report.stray_dark_s.max);
    let unrouted = also(report.unrouted_pairs, "unrouted pairs");
    let repair = format!("{} flows hit, longest wait {worst:.3} s{unrouted}", outage.all.count);
    let restart = format!("{early_transit} early relays or announcements in {} restarts", findings.restarts);

    let at_rest = findings.unchanged_for > AT_REST;
    let slow_flows = if at_rest { findings.slow_flows } else { Tally::default() };
    let mut locality = format!("{} of {} flows over 2x", report.last_minute.over_2x, findings.flows_judged);
    if !at_rest {
        locality += "; promised only after 120 s without a change";
    }
    let repair_tested = outage.all.count + report.rejoin_s.count > 0 || report.unrouted_pairs.is_some();
    vec![
        promise("loop_freedom", findings.loops, packets > 0 || report.table_loops.is_some(), loops),
        promise("bounded_flapping", findings.flaps, findings.steady_periods > 0, flaps),
        promise("repair", findings.slow_repairs, repair_tested, repair),
        promise("safe_restart", [findings.early_transit], findings.restarts > 0, restart),
        promise("locality", [slow_flows], at_rest && findings.flows_judged > 0, locality),
    ]
}
