//! Decides, from a report's figures, whether each promise held.

use neap_scenario::to_seconds;

use crate::report::{Promise, Report, Rules, Verdict};
use crate::tally::Tally;
use crate::terms::PATIENCE;

/// The breaches of each promise, and the occasions that the run gave for them.
pub struct Findings {
    pub loops: [Tally; 3],
    pub flaps: [Tally; 4],
    pub slow_repairs: [Tally; 4],
    pub early_transit: Tally,
    pub slow_flows: [Tally; 2],
    pub stuck_flows: [Tally; 2],
    pub rules: [Tally; 2],
    pub restarts: u64,
    /// How many flows ran for long enough to be found slow, and to be found stuck.
    pub judged_for_delay: usize,
    pub judged_for_loss: usize,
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
    let Report { revisits, packets, wire_flaps, early_transit, slow_flows, stuck_flows, .. } = *report;
    let loops = format!(
        "{revisits} revisits in {packets} packets{}{}",
        also(report.table_loops, "table loops"),
        also(Some(report.duplicates).filter(|&it| it > 0 || report.protected.is_some()), "duplicates")
    );
    let flaps = format!(
        "{wire_flaps} flaps on the wire{}{}{}{}",
        also(report.flaps, "in the tables"),
        also(report.severe.and_then(|severe| severe.flaps), "severe flaps"),
        also(report.severe.map(|severe| severe.swings), "swings"),
        also(report.excused_changes, "changes excused")
    );
    let outage = &report.outage_s;
    let worst = outage.all.max.max(report.rejoin_s.max).max(report.stray_dark_s.max);
    let unrouted = also(report.unrouted_pairs, "unrouted pairs");
    let repair = format!("{} flows hit, longest wait {worst:.3} s{unrouted}", outage.all.count);
    let restart = format!("{early_transit} early relays or announcements in {} restarts", findings.restarts);
    let locality = format!(
        "{slow_flows} of {} flows over 2x for 70 s on end, {:.4}% of all flow-seconds",
        findings.judged_for_delay,
        report.slow_share * 100.0
    );
    let herding = format!("{stuck_flows} of {} flows stuck in queues beside room", findings.judged_for_loss);

    let routes_seen = packets > 0 || report.flaps.is_some();
    let rules = report.rules.map(|Rules { trespasses, overpaying_flows, .. }| {
        let evidence = format!(
            "{trespasses} packets out of bounds, {overpaying_flows} flows metered without need for 70 s"
        );
        promise("rules", findings.rules, packets > 0, evidence)
    });
    let always = [
        promise("loop_freedom", findings.loops, packets > 0 || report.table_loops.is_some(), loops),
        promise(
            "bounded_flapping",
            findings.flaps,
            routes_seen && report.duration_s >= to_seconds(PATIENCE),
            flaps,
        ),
        promise("repair", findings.slow_repairs, outage.all.count > 0, repair),
        promise("safe_restart", [findings.early_transit], findings.restarts > 0, restart),
        promise("locality", findings.slow_flows, findings.judged_for_delay > 0, locality),
        promise("no_herding", findings.stuck_flows, findings.judged_for_loss > 0, herding),
    ];
    always.into_iter().chain(rules).collect()
}
