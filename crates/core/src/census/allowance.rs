//! The rate at which a node answers questions and errands, as the time that each answer takes from an allowance.

use crate::Span;

/// Answers are paid for from an allowance of time, which grows by a second each second. Every answer costs
/// this much, besides its parts.
pub(super) const ANSWER_COST: Span = Span::millis(450);
/// The cost of each part of an answer. A part is about 1 kB, so a node sends under 20 kB/s however it is asked.
pub(super) const PART_COST: Span = Span::millis(50);
/// The most allowance that can be saved up. A question that finds none left is dropped.
pub(super) const MOST_ALLOWANCE: Span = Span::secs(8);
