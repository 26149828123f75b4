//! Remembers a link's bursts of loss, so that a few of them in a row pass for neither a failure nor a policer.
//!
//! A busy link sends thousands of packets between two bursts, so by its packets alone it was surely sound
//! until each one. Only its history in time shows that it has been losing in this way all along.

use std::collections::VecDeque;

use super::onset::{BURST, SURE, weight};
use crate::link::sample::Sample;
use crate::{Span, Time};

/// How long a burst is remembered.
const KEPT_FOR: Span = Span::secs(60);
/// A burst that came this shortly before a loss is taken to be its beginning.
const APART: Span = Span::secs(1);

/// When each sample with a burst began, and the share that it lost.
#[derive(Clone, Debug, Default)]
pub(super) struct Bursts(VecDeque<(Time, f64)>);

impl Bursts {
    /// Takes a sample. It has a burst if it lost more than chance adds to the share that is `allowed`.
    pub fn sample(&mut self, Sample { began, all, .. }: &Sample, allowed: f64) {
        if all.lost >= 2.0 && all.share() > allowed && weight(*all, allowed) >= SURE / 4.0 {
            self.0.push_back((*began, all.share()));
        }
        while self.0.pop_front_if(|(at, _)| *began - *at > KEPT_FOR).is_some() {}
    }

    /// Whether there were several bursts well before this time, which each lost over half of `share`.
    pub fn came_before(&self, time: Time, share: f64) -> bool {
        self.0.iter().filter(|&&(at, lost)| at + APART < time && 2.0 * lost > share).count() >= BURST
    }

    /// Forgets the samples of a loss that `began` at this time, and has turned out to last or to be an overload.
    pub fn forget_since(&mut self, began: Time) {
        self.0.retain(|&(at, _)| at + APART < began);
    }
}
