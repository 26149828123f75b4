//! Judges the records against each promise. A check that had no evidence says so, and does not pass.

mod delivery;
mod history;
mod routes;
#[cfg(test)]
pub mod tests;

use std::fmt;

use crate::plan::{Fault, Plan};
use crate::record::Record;
use history::History;

const EXAMPLES: usize = 12;

pub struct Finding {
    promise: &'static str,
    judged: bool,
    /// What was looked at, and the figures.
    notes: Vec<String>,
    breaches: Vec<String>,
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match (self.breaches.len(), self.judged) {
            (0, true) => writeln!(f, "{}: held", self.promise)?,
            (0, false) => writeln!(f, "{}: NOT SHOWN", self.promise)?,
            (count, _) => writeln!(f, "{}: BROKEN, {count} times", self.promise)?,
        }
        self.notes.iter().try_for_each(|note| writeln!(f, "    {note}"))?;
        self.breaches.iter().take(EXAMPLES).try_for_each(|breach| writeln!(f, "  ! {breach}"))
    }
}

pub fn all(plan: &Plan, faults: &[Fault], records: &[Record]) -> Vec<Finding> {
    let history = History::new(plan, faults, records);
    let checks = [
        routes::loop_freedom,
        delivery::safe_restart,
        delivery::repair,
        routes::bounded_flapping,
        routes::locality,
        delivery::integrity,
        delivery::order,
        delivery::secrecy,
    ];
    checks.iter().map(|check| check(&history)).collect()
}

pub fn exit_code(findings: &[Finding]) -> u8 {
    if findings.iter().any(|finding| !finding.breaches.is_empty()) {
        1
    } else if findings.iter().all(|finding| finding.judged) {
        0
    } else {
        3
    }
}

/// The value that `percent` of them do not exceed.
fn percentile(values: &mut [i64], percent: usize) -> Option<i64> {
    let place = (values.len() * percent).div_ceil(100).checked_sub(1)?;
    Some(*values.select_nth_unstable(place).1)
}
