//! Judges the records against each promise. A check that had no evidence says so, and does not pass.

mod delivery;
mod history;
mod loops;
mod model;
#[cfg(test)]
pub mod tests;
mod verdicts;

use std::fmt;

use crate::plan::{Fault, Plan};
use crate::record::Record;
use history::History;
use model::Model;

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
            _ => writeln!(f, "{}: BROKEN", self.promise)?,
        }
        self.notes.iter().try_for_each(|note| writeln!(f, "    {note}"))?;
        self.breaches.iter().take(EXAMPLES).try_for_each(|breach| writeln!(f, "  ! {breach}"))?;
        match self.breaches.len().saturating_sub(EXAMPLES) {
            0 => Ok(()),
            more => writeln!(f, "  ! and {more} more"),
        }
    }
}

pub fn all(plan: &Plan, faults: &[Fault], records: &[Record]) -> Vec<Finding> {
    let history = History::new(plan, faults, records);
    let model = Model::new(&history);
    let first = [loops::loop_freedom(&history, model.as_ref().ok()), delivery::safe_restart(&history)];
    let last = [delivery::integrity, delivery::order, delivery::secrecy].map(|check| check(&history));
    first.into_iter().chain(verdicts::of_the_judge(&history, model)).chain(last).collect()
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
