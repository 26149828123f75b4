//! How long packets lie in this node before a forwarding thread runs, as under a CPU quota. Every path through the
//! node is that much slower, so it is part of the cost of all its links.
//!
//! Control packets wait as data does, so the measurement goes on after the traffic has left. It is the median of
//! the last few seconds' means: a single stall, however long, does not move it.
//!
//! Routing's own work must not count, or hosts that are short of time would keep each other so with the news of it. So
//! a second in which many routes were announced to this node can show a fall, and never a rise.

use crate::{Span, Time, Waited};

const SECONDS: usize = 7;
/// How long a change takes to show.
pub(crate) const NOTICED_AFTER: Span = Span::millis(3500);
/// What an ordinary host takes to wake a thread. Twice this is the least change that is news.
const ORDINARY: Span = Span(500);
/// News costs processor time, which is just what is short. So the rest between changes doubles while they keep coming.
const FIRST_REST: Span = Span::millis(500);
const LONGEST_REST: Span = Span::secs(8);
/// More updates than this in a second keep a small host busy.
const MANY_UPDATES: u64 = 200;

#[derive(Clone, Debug, Default)]
pub(crate) struct HostDelay {
    mark: Option<(Time, Waited, u64)>,
    means: [Span; SECONDS],
    delay: Span,
    changed: Time,
    rest: Span,
    overruns: u64,
    overrun_until: Time,
}

/// What a node's neighbours must know of its host.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Host {
    pub delay: Span,
    /// It has lately dropped data for want of time, which is no fault of the tunnel that brought it.
    pub overrun: bool,
}

impl HostDelay {
    /// Says whether the delay has changed. `updates` counts all that have been heard.
    pub fn sample(&mut self, now: Time, waited: Waited, updates: u64) -> bool {
        if std::mem::replace(&mut self.overruns, waited.overruns) != waited.overruns {
            self.overran(now);
        }
        let (since, before, updates_before) = *self.mark.get_or_insert((now, waited, updates));
        let packets = waited.packets.wrapping_sub(before.packets);
        if now - since < Span::millis(900) || packets == 0 {
            return false;
        }
        self.mark = Some((now, waited, updates));
        let mean = Span(waited.micros.wrapping_sub(before.micros)) / packets;
        if updates - updates_before > MANY_UPDATES && mean > self.delay.max(ORDINARY) {
            return false;
        }
        self.means.rotate_left(1);
        self.means[SECONDS - 1] = mean;
        let median = *self.means.clone().select_nth_unstable(SECONDS / 2).1;
        if now - self.changed < self.rest {
            return false;
        }
        let old = self.delay;
        if median < ORDINARY {
            self.delay = Span::ZERO;
        } else if Span(median.0.abs_diff(self.delay.0)) > ORDINARY * 2 + median.max(self.delay) * 2 / 5 {
            self.delay = median;
        }
        if self.delay != old {
            let calm = now - self.changed > LONGEST_REST * 2;
            self.rest = if calm { FIRST_REST } else { (self.rest * 2).clamp(FIRST_REST, LONGEST_REST) };
            self.changed = now;
        }
        self.delay != old
    }

    pub fn overran(&mut self, now: Time) {
        self.overrun_until = now + Span::secs(1);
    }

    pub fn host(&self, now: Time) -> Host {
        Host { delay: self.delay, overrun: now < self.overrun_until }
    }

    pub fn get(&self) -> Span {
        self.delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The delay in milliseconds after each second, given each second's mean in microseconds.
    fn delays(means: &[u64]) -> Vec<u64> {
        delays_while_hearing(means, |_| 0)
    }

    /// The same, given also the updates in each second.
    fn delays_while_hearing(means: &[u64], heard: impl Fn(u64) -> u64) -> Vec<u64> {
        let (mut host, mut waited, mut now) = (HostDelay::default(), Waited::default(), Time(0));
        host.sample(now, waited, 0);
        let mut updates = 0;
        let second = |mean| {
            updates += heard(now.0 / 1_000_000);
            now += Span::secs(1);
            waited = Waited { packets: waited.packets + 10, micros: waited.micros + 10 * mean, overruns: 0 };
            host.sample(now, waited, updates);
            host.get().0 / 1000
        };
        means.iter().map(second).collect()
    }

    #[test]
    fn a_quota_shows_in_four_seconds_holds_steady_and_ends_in_four() {
        let noisy = [28_000, 30_000, 27_000, 33_000, 21_000, 38_000, 25_000, 40, 40, 40, 40];
        assert_eq!(delays(&noisy), [0, 0, 0, 27, 27, 27, 27, 27, 27, 27, 0]);
    }

    #[test]
    fn a_host_whose_delay_swings_wildly_is_news_only_every_few_seconds() {
        let mut delays = delays(&[[5_000; 4], [90_000; 4]].repeat(20).concat());
        delays.dedup();
        assert!((3..=20).contains(&delays.len()), "{delays:?}");
    }

    #[test]
    fn the_work_of_routing_raises_no_delay_and_hides_no_recovery() {
        let means = [[30_000; 12], [40; 12]].concat();
        let delays = delays_while_hearing(&means, |second| if (6..12).contains(&second) { 10 } else { 2000 });
        assert_eq!(delays[..16], [0, 0, 0, 0, 0, 0, 0, 0, 0, 30, 30, 30, 30, 30, 30, 0]);
    }

    #[test]
    fn neither_one_stall_nor_an_ordinary_busy_host_counts() {
        assert_eq!(delays(&[80, 900, 750_000, 300_000, 1200, 700, 1100, 60, 900]), [0; 9]);
    }
}
