//! A link's delay without the queue that our own traffic causes: distance, jitter and other people's queues.
//!
//! Whoever caused it, a queue looks the same. So it is taken for ours while the link is known to be full, and a
//! longer one also for some seconds after our load has risen, which gives time to find out whether it is.
//!
//! A link that we keep busy queues long before it is full, by chance and after every stall of a host. But such a queue
//! soon runs empty, and a longer path does not. So there a rise counts only as far as every recent sample shows it.

use super::delay::Recent;
use crate::{Span, Time};

/// Hellos may be hurried, but the median must still span about two seconds.
const EVERY: Span = Span::millis(150);
const INQUIRY: Span = Span::secs(3);
/// A queue of ours may take this many times its length to empty, as only the spare rate empties it.
const EMPTYING: u64 = 8;
const LONGEST_EMPTYING: Span = Span::secs(8);
/// The usual load is the mean of about so many samples.
const USUAL: f64 = 16.0;

/// What one of our hellos met.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Met {
    pub left: Time,
    /// The data packets sent before it.
    pub packets: u64,
    /// The delay with empty queues, and the delay that it had.
    pub least: Span,
    pub delay: Span,
    pub jitter: Span,
    /// Our traffic may fill the link, so any new queue is ours.
    pub full: bool,
    /// Our traffic takes most of its time.
    pub busy: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ForeignDelay {
    recent: Recent,
    last: Option<Met>,
    /// In packets a second.
    usual_load: f64,
    /// The delay when our load rose, and until when anything more is put down to that.
    before_surge: Option<(Span, Time)>,
    /// Until then, a queue may be what is left of ours.
    ours_until: Time,
}

impl ForeignDelay {
    pub fn new(delay: Span) -> Self {
        Self { recent: Recent::all(delay), ..Self::default() }
    }

    /// Gives the delay, unless the last sample was only just taken. `known` is what it has been taken to be.
    pub fn sample(&mut self, met: Met, known: Span) -> Option<Span> {
        let last = *self.last.get_or_insert(met);
        let seconds = Some(met.left - last.left).filter(|&gap| gap >= EVERY)?.as_secs();
        self.last = Some(met);
        let (packets, usual) = (met.packets.wrapping_sub(last.packets) as f64, self.usual_load * seconds);
        self.usual_load += (packets / seconds - self.usual_load) / USUAL;
        self.before_surge.take_if(|(_, until)| met.left >= *until);
        if packets > 1.2 * usual + 4.0 * (usual + 4.0).sqrt() {
            let delay = self.before_surge.map_or(self.recent.median(), |(delay, _)| delay);
            self.before_surge = Some((delay, met.left + INQUIRY));
            self.usual_load = packets / seconds;
        }
        self.recent.push(met.delay);
        if met.full {
            self.ours_until = met.left + ((met.delay - known) * EMPTYING).min(LONGEST_EMPTYING);
        }
        if met.left <= self.ours_until {
            self.recent.limit(known);
        }
        let ceiling = self.before_surge.map_or(Span(u64::MAX), |(delay, _)| delay);
        let lasting = if met.busy { self.recent.least().max(known) } else { ceiling };
        Some(self.recent.median().min(ceiling).min(lasting))
    }

    /// The path has become shorter, so earlier samples count for no more than this.
    pub fn limited(mut self, delay: Span) -> Self {
        self.recent.limit(delay);
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The delay in milliseconds, each second after a queue of 20 ms appears on a link that was carrying 1,000
    /// packets a second. From then on it carries `load`, and from `full_after` seconds on it is known to be full.
    fn after_a_rise(load: u64, full_after: u64) -> Vec<u64> {
        let (mut foreign, mut packets) = (ForeignDelay::new(Span::ZERO), 0);
        let mut step = |step: u64| {
            packets += if step < 100 { 200 } else { load / 5 };
            let delay = Span::millis(if step < 100 { 0 } else { 20 });
            let (jitter, full) = (Span::millis(1), step >= 100 + 5 * full_after);
            foreign.sample(
                Met {
                    left: Time(step * 200_000),
                    packets,
                    least: Span::ZERO,
                    delay,
                    jitter,
                    full,
                    busy: false,
                },
                Span::millis(1),
            )
        };
        (0..150).map(&mut step).skip(104).step_by(5).map(|queue| queue.unwrap().0 / 1000).collect()
    }

    #[test]
    fn a_queue_that_appears_under_a_steady_load_counts_within_a_second() {
        assert_eq!(after_a_rise(1000, 99), [20; 10]);
    }

    #[test]
    fn a_busy_links_passing_queues_do_not_count_and_a_longer_path_does() {
        let longest = |busy, delays_ms: &[u64]| {
            let (mut foreign, known) = (ForeignDelay::new(Span::millis(6)), Span::millis(6));
            let sample = |(step, &delay): (u64, _)| {
                let (left, delay) = (Time(step * 200_000), Span::millis(delay));
                foreign.sample(
                    Met { left, packets: 0, least: known, delay, jitter: Span(0), full: false, busy },
                    known,
                )
            };
            (0..).zip(delays_ms).filter_map(sample).max().unwrap().0 / 1000
        };
        // From a real tunnel that was 91% full, after its host had stalled twice.
        let stalls = [7, 11, 8, 88, 65, 41, 24, 7, 11, 28, 8];
        assert_eq!([longest(false, &stalls), longest(true, &stalls)], [24, 7]);
        assert_eq!(longest(true, &[40; 10]), 40);
    }

    #[test]
    fn one_that_comes_with_more_load_counts_only_if_the_link_is_not_found_full() {
        assert_eq!(after_a_rise(1600, 99), [0, 0, 0, 20, 20, 20, 20, 20, 20, 20]);
        assert_eq!(after_a_rise(1600, 2), [0, 0, 0, 1, 1, 1, 1, 1, 1, 1]);
    }
}
