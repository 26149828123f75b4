//! Finds the delay on a busy link that our own traffic cannot explain.
//!
//! Our packets queue behind each other long before a link is full, and that must never raise its cost. But
//! their queue is empty for as large a share of the time as the line is idle, and hellos leave at random times.
//! So while a fifth of the line is unused, the shortest few of many delays have met no queue of ours.

use std::collections::VecDeque;

use crate::Span;

/// The number of delays that are kept, which is about twenty seconds of hellos.
const KEPT: usize = 96;
/// So many of the shortest are passed over. With a fifth of the line unused, as few hellos as this find our queue
/// empty less than once in ten thousand times.
const PASSED_OVER: usize = 5;

#[derive(Clone, Debug, Default)]
pub(super) struct BusyDelay(VecDeque<Span>);

impl BusyDelay {
    /// Takes a hello's delay. Once there are enough, returns a delay that the path has without our load.
    pub fn sample(&mut self, delay: Span) -> Option<Span> {
        if self.0.len() == KEPT {
            self.0.pop_front();
        }
        self.0.push_back(delay);
        (self.0.len() == KEPT).then(|| *Vec::from(self.0.clone()).select_nth_unstable(PASSED_OVER).1)
    }
}
