//! Judges the records against each promise. A check that had no evidence says so, and does not pass.

mod delivery;
mod ends;
mod finding;
mod history;
mod loops;
mod model;
mod queues;
#[cfg(test)]
pub mod tests;
mod tracers;
mod verdicts;

use crate::plan::{Fault, Plan};
use crate::record::Record;
pub use finding::Finding;
use history::History;
use model::Model;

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
