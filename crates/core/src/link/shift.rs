//! Finds *shifts*: lasting changes of a tunnel's least delay, as when the underlay takes another path.
//!
//! A shift lets routes break their [holds](crate::vector::hold), so no queue may pass for one. A longer path comes in one
//! step, keeps its new delay, and loses no more than the old one. A queue grows by degrees, or swings, or is full and
//! drops packets. A fall counts only if it goes under the last delay that was known to be a path's, so the end of a
//! queue is no shift either.

use super::cost::{FINER, band};
use super::delay::RISE_AFTER;
use super::sample::Tally;
use crate::wire::ShiftKind;
use crate::{Span, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Shift {
    /// It happened no earlier than this.
    pub since: Time,
    pub kind: ShiftKind,
}

/// What one echoed hello met.
#[derive(Clone, Copy, Debug)]
pub(super) struct Trip {
    pub at: Time,
    pub rtt: Span,
    /// The neighbour's clock at the hello's arrival, less ours at its departure.
    pub outbound: u32,
}

/// What else is known of the link since the last trip.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Setting {
    pub jitter: Span,
    /// Either end's traffic may be filling the tunnel.
    pub is_loaded: bool,
    pub packets: Tally,
    /// The share of packets that the tunnel may lose without any queue.
    pub usual_loss: f64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Shifts {
    /// The least round trip since the last lasting change.
    level: Span,
    /// The last level that no queue can have been part of.
    path: Span,
    /// The last trip that was near the level.
    usual: Trip,
    run: Option<Run>,
}

/// The trips in a row that have been far from the level. The first is left out, since the change may have come while
/// it was under way.
#[derive(Clone, Copy, Debug)]
struct Run {
    began: Time,
    fastest: Option<Trip>,
    sum: Span,
    count: u64,
    packets: Tally,
    was_loaded: bool,
}

impl Shifts {
    pub fn new(first: Trip) -> Self {
        Self { level: first.rtt, path: first.rtt, usual: first, run: None }
    }

    pub fn observe(&mut self, trip: Trip, setting: Setting) -> Option<Shift> {
        let least_step = band(self.level / 2) * FINER + setting.jitter * 2;
        if trip.rtt.max(self.level) - trip.rtt.min(self.level) <= least_step {
            let level = self.level.min(trip.rtt);
            *self = Self { level, path: self.path.min(level), usual: trip, run: None };
            return None;
        }
        let Some(run) = &mut self.run else {
            let (fastest, sum, count, packets, was_loaded) = Default::default();
            self.run = Some(Run { began: trip.at, fastest, sum, count, packets, was_loaded });
            return None;
        };
        let fastest = *run.fastest.insert(run.fastest.filter(|it| it.rtt < trip.rtt).unwrap_or(trip));
        (run.sum, run.count, run.packets) =
            (run.sum + trip.rtt, run.count + 1, run.packets + setting.packets);
        run.was_loaded |= setting.is_loaded;
        let run = self.run.take_if(|run| trip.at - run.began >= RISE_AFTER)?;

        let Self { path, usual, .. } = *self;
        let (step, spread) = (fastest.rtt - usual.rtt, run.sum / run.count - fastest.rtt);
        let is_shorter = fastest.rtt + least_step < path;
        let is_longer = step > least_step
            && spread < least_step / 2
            && !run.was_loaded
            && run.packets.share() <= setting.usual_loss;
        *self = Self {
            path: if is_longer { fastest.rtt } else { path.min(fastest.rtt) },
            level: fastest.rtt,
            usual: trip,
            run: None,
        };
        // A change of the way back alone is nothing to the routes that take this link.
        let outward = i64::from(fastest.outbound.wrapping_sub(usual.outbound) as i32);
        let is_outward = Span(outward.unsigned_abs()) > least_step / 2 && (outward < 0) == is_shorter;
        let kind = if is_shorter { ShiftKind::Shorter } else { ShiftKind::Longer };
        ((is_shorter || is_longer) && is_outward).then_some(Shift { since: usual.at, kind })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second of each shift, and whether it is a fall. For each time in seconds, `link` gives the delays out and
    /// back in ms, and the setting.
    fn shifts(link: impl Fn(f64) -> ([f64; 2], Setting)) -> Vec<(u64, bool)> {
        let trip = |step: u64| {
            let ([out, back], setting) = link(step as f64 / 5.0);
            let rtt = Span::from_secs((out + back) / 1e3);
            (Trip { at: Time(step * 200_000), rtt, outbound: (out * 1e3) as u32 }, setting)
        };
        let mut shifts = Shifts::new(trip(0).0);
        let found =
            (1..500).map(trip).filter_map(|(trip, setting)| Some((trip.at, shifts.observe(trip, setting)?)));
        found.map(|(at, shift)| (at.0 / 1_000_000, shift.kind == ShiftKind::Shorter)).collect()
    }

    /// The same for a link of 10 ms that has the `extra` delay on its way out, and the `setting`, from 20 to 60 s.
    fn with_spell(extra: impl Fn(f64) -> f64, setting: Setting) -> Vec<(u64, bool)> {
        shifts(|at| match at {
            20.0..60.0 => ([10.0 + extra(at - 20.0), 10.0], setting),
            _ => ([10.0; 2], Setting::default()),
        })
    }

    #[test]
    fn a_step_that_lasts_is_a_shift_and_so_is_its_end() {
        assert_eq!(with_spell(|_| 40.0, Setting::default()), [(23, false), (63, true)]);
        assert_eq!(with_spell(|at| if at < 2.0 { 40.0 } else { 0.0 }, Setting::default()), []);
    }

    #[test]
    fn no_queue_is_a_shift_and_nor_is_its_end() {
        for ms_a_second in [0.2, 2.0, 20.0, 60.0] {
            assert_eq!(
                with_spell(|at| (ms_a_second * at).min(80.0), Setting::default()),
                [],
                "{ms_a_second}"
            );
        }
        assert_eq!(with_spell(|at| 60.0 + 20.0 * (at % 2.0), Setting::default()), [], "TCP's sawtooth");
        let dropping =
            Setting { packets: Tally { packets: 20.0, lost: 1.0 }, usual_loss: 0.01, ..Setting::default() };
        assert_eq!(with_spell(|_| 80.0, dropping), []);
        assert_eq!(with_spell(|_| 80.0, Setting { is_loaded: true, ..Setting::default() }), []);
    }

    #[test]
    fn a_change_of_the_way_back_is_none() {
        assert_eq!(shifts(|at| ([10.0, if at < 20.0 { 10.0 } else { 50.0 }], Setting::default())), []);
    }
}
