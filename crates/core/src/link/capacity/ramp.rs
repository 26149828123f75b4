//! A *ramp* tests a limit, or a doubt that there is room, with sustained traffic. A policer lets a train
//! through, but not a ramp.
//!
//! The load is raised gently. Traffic that the pace holds back follows the ramp by itself, and otherwise
//! filler makes up the difference. The first sign of congestion ends the ramp, before much is queued or lost.

use super::estimate::{ALIKE, GAIN, Limit, ROUGHLY};
use super::pace::LAG;
use crate::link::sample::Sample;
use crate::{Rate, Span};

/// While a policer's bucket may be what lets the extra load pass, the load stays within this factor of the
/// limit. All of the excess is lost when the bucket runs dry.
const GENTLE: f64 = ALIKE * ALIKE;

#[derive(Clone, Copy, Debug)]
pub(super) struct Ramp {
    /// The limit that is being tested.
    pub from: Limit,
    /// The load that the ramp has reached.
    pub level: Rate,
    /// How much the level rises in a second, as a share of the bottleneck's rate.
    slope: f64,
    /// The load that must pass for the ramp to succeed.
    top: Rate,
    /// Whether filler is sent to bring the load up to the level.
    pub fills: bool,
    /// For how long the level has been as high as it may go.
    levelled: Span,
}

impl Ramp {
    /// `wanted` is the load to test with filler. Without it no filler is sent, and the traffic need only pass
    /// by enough to refute the limit.
    pub fn new(from: Limit, slope: f64, wanted: Option<Rate>) -> Self {
        let top = (ALIKE * from.available).max(wanted.unwrap_or(0.0));
        Self { from, level: from.available, slope, top, fills: wanted.is_some(), levelled: Span::ZERO }
    }

    /// Raises the level for the time that the sample covers. `freely` lets it rise beyond [`GENTLE`] times
    /// the limit.
    pub fn climb(&mut self, it: &Sample, freely: bool) {
        let most = match () {
            () if !freely => GENTLE * self.from.rate,
            () if self.fills => GAIN * self.top,
            () => ROUGHLY * self.top.max(it.offered()),
        };
        self.level =
            (self.level + self.slope * it.length.as_secs() * self.level.max(self.from.rate)).min(most);
        self.levelled = if self.level < most { Span::ZERO } else { self.levelled + it.length };
    }

    /// Takes back nearly all of the excess, because a hello has met a queue. That may be chance, so a little is
    /// left to tell. The traffic in the tunnel then waits only for what was sent in one round trip.
    pub fn give_way(&mut self) {
        self.level = self.level.min((self.level / GENTLE).max(GAIN * self.from.available));
    }

    /// Whether the ramp can show no more, because the load that the link is `carrying` has reached the top or
    /// has not followed the level. `overdrawn` says that no bucket can explain what has passed. A ramp with
    /// filler must prove room for a whole hold, so it stays at the top for a while.
    pub fn is_over(&self, carrying: Rate, overdrawn: bool, rtt: Span) -> bool {
        let has_stayed = self.levelled > rtt + LAG * 3;
        let falls_short = carrying < GAIN * GAIN * self.from.available;
        overdrawn && !self.fills && carrying >= self.top || has_stayed && (overdrawn || falls_short)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The level in MB/s after each 200 ms of a ramp that starts at 1 MB/s.
    fn levels(wanted: Option<Rate>, offered: f64, freely: bool) -> Vec<Rate> {
        let mut ramp = Ramp::new(Limit::exclusive(1e6), 0.2, wanted);
        let climb = |_| {
            ramp.climb(&Sample::example(0, offered, 0.0, [0, 0]), freely);
            ramp.level / 1e6
        };
        (0..100).map(climb).collect()
    }

    #[test]
    fn filler_climbs_in_small_steps_to_the_top_and_traffic_is_followed_beyond_it() {
        let filled = levels(Some(2e6), 0.0, true);
        assert!(filled[2] < 1.15 && (2.0..2.1).contains(&filled[99]), "{filled:?}");
        assert!(levels(None, 9.0, true)[99] > 9.0);
    }

    #[test]
    fn a_policer_is_tested_gently_and_refuted_only_by_more_than_its_bucket() {
        assert!(levels(Some(2e6), 0.87, false).iter().all(|&level| level < 1.4));
        let ramp = Ramp::new(Limit::exclusive(1e6), 0.2, None);
        assert_eq!([false, true].map(|overdrawn| ramp.is_over(2e6, overdrawn, Span::ZERO)), [false, true]);
    }
}
