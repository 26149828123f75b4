//! Times a loss that is too heavy for any overload of ours to explain for long.

use crate::link::sample::Tally;
use crate::{Span, Time};

/// Pacing ends the loss from an overload sooner than this.
const PACED_WITHIN: Span = Span::secs(4);
/// The weight that the earlier samples keep beside each new one.
const FADING: f64 = 0.75;

/// When the loss began, and a sum of the packets since then in which older samples fade.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Darkness(Option<(Time, Tally)>);

impl Darkness {
    /// Takes the packets of the sample that `began` at this time. Such a loss can begin only with one that `may_begin` it,
    /// and ends once the share that is lost has fallen to `over_at`.
    pub fn add(&mut self, may_begin: bool, began: Time, tally: Tally, over_at: f64) {
        if may_begin {
            self.0.get_or_insert((began, Tally::default()));
        }
        if let Some((_, sum)) = self.0.as_mut().filter(|_| tally.packets > 0.0) {
            *sum = sum.scaled(FADING) + tally;
        }
        self.0.take_if(|(_, sum)| sum.lost <= over_at * sum.packets);
    }

    pub fn has_lasted(&self, now: Time) -> bool {
        self.0.is_some_and(|(since, _)| now - since > PACED_WITHIN)
    }
}
