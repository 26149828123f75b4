//! Measures how long packets wait in this node before a forwarding thread runs, as they do under a CPU quota.
//!
//! Every path through a slow node is that much slower, so the delay belongs in the cost of its links. But
//! routing's own work also makes packets wait, and a change of cost is more work for every node. Hosts that
//! are all short of time would then keep each other overloaded. Therefore a host is *charged* for its delay
//! only if it is far slower than its neighbours, which hear the same news and do the same work.
//!
//! Stalls that bulk traffic causes are no cost either. They set [a limit](super::bulk_limit) on that traffic.
//!
//! Control packets wait as data does, so the measurement goes on after the traffic has left a slow host.

use super::budget::LIGHT_DATA;
use super::bulk_limit::BulkLimit;
use super::capacity::UNHINDERED;
use crate::{OVERRUN_TOLD_FOR, Rate, Span, Time, Waited};

/// The delay is the median of this many means, each over about a second. So one stall, however long, does not
/// move it.
const SECONDS: usize = 7;
/// The shortest time that one mean covers.
const PERIOD: Span = Span::millis(900);
/// The charge rises only once this many medians in a row have called for it.
const CONFIRMATIONS: u8 = 4;
/// A host is slow if its delay exceeds this plus [`TIMES_NEIGHBOURS`] times the upper quartile of its
/// neighbours' delays.
const SLOW: Span = Span::millis(4);
const TIMES_NEIGHBOURS: u64 = 4;
/// A smaller excess can still double the delay inside a site. It counts from [`ORDINARY`] up, but only once this many
/// medians in a row have shown it, which no storm of news outlasts.
const SLIGHT_CONFIRMATIONS: u8 = 15;
/// An ordinary host takes up to this long to wake a thread. Such a delay is reported as zero.
const ORDINARY: Span = Span::millis(1);

#[derive(Clone, Debug, Default)]
pub(crate) struct HostDelay {
    /// When the present period began, and the meter's counts then.
    mark: Option<(Time, Waited)>,
    /// Each period's mean wait over the packets that came, and that of a packet that would have come at random.
    means: [[Span; 2]; SECONDS],
    bulk_limit: Option<BulkLimit>,
    /// How many medians in a row have shown stalls that the neighbours do not have.
    stalling: u8,
    /// The stalls have gone on although bulk was held back.
    is_not_bulk: bool,
    /// How many medians in a row have called for a higher charge.
    rising: u8,
    /// The same, counting those that were only slightly slow.
    rising_slightly: u8,
    host: Host,
    overruns: u64,
    overrun_until: Time,
    paused_until: Time,
}

/// What a node's links must know of its host.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Host {
    /// How long packets wait in this host. The neighbours are told, and compare their own delays with it.
    pub delay: Span,
    /// What is added to the cost of each link because the host is slow.
    pub charge: Span,
    /// The host has lately dropped data because it had no time to read it. That loss is no fault of the
    /// tunnel that brought the data.
    pub overrun: bool,
    /// The host has just stalled for so long that it dropped the waiting data of all its links.
    pub paused: bool,
    /// About the most by which a timer has run late in the last few seconds. A delay on a link that is
    /// shorter than this may be the host's own doing.
    pub lateness: Span,
}

impl HostDelay {
    /// Takes the meter's latest counts, and returns whether the charge has changed. `neighbours` gives the
    /// delays that the neighbours report, and `take_bulk` the bytes of bulk since it was last called.
    pub fn sample(
        &mut self,
        now: Time,
        waited: Waited,
        neighbours: impl Iterator<Item = Span>,
        take_bulk: impl FnOnce() -> f64,
    ) -> bool {
        if std::mem::replace(&mut self.overruns, waited.overruns) != waited.overruns {
            self.overrun_until = now + OVERRUN_TOLD_FOR;
        }
        let (since, before) = *self.mark.get_or_insert((now, waited));
        let packets = waited.packets.wrapping_sub(before.packets);
        if now - since < PERIOD || packets == 0 {
            return false;
        }
        self.mark = Some((now, waited));
        self.host.lateness = self.host.lateness * 3 / 4;
        self.means.rotate_left(1);
        let stall = Span(waited.stalls.wrapping_sub(before.stalls)) / (now - since).0;
        self.means[SECONDS - 1] = [Span(waited.micros.wrapping_sub(before.micros)) / packets, stall];
        let [mean, stalls] =
            [0, 1].map(|kind| *self.means.map(|it| it[kind]).select_nth_unstable(SECONDS / 2).1);
        self.host.delay = Some(mean.max(stalls)).filter(|&delay| delay > ORDINARY).unwrap_or_default();

        let mut neighbours: Vec<_> = neighbours.collect();
        neighbours.sort_unstable_by(|a, b| b.cmp(a));
        let upper_quartile = neighbours.get(neighbours.len() / 4).copied().unwrap_or_default();
        let (slow, old) = (SLOW + upper_quartile * TIMES_NEIGHBOURS, self.host.charge);
        self.stalling = if stalls > slow { self.stalling.saturating_add(1) } else { 0 };
        self.is_not_bulk &= stalls.max(stall) > slow / 4;
        // The mean wait grows with the square of a stall's length, so this share of `slow` is a stall half as long.
        self.limit_bulk(now, take_bulk() / (now - since).as_secs(), Some(stall).filter(|&it| it > slow / 4));
        let delay = if self.is_not_bulk { mean.max(stalls) } else { mean };
        // The charge follows only a doubling or a halving, since each change is news to the whole network.
        // It waits before it rises: when all hosts become busy, the neighbours take seconds to say so.
        self.rising = if delay > slow.max(old * 2) { self.rising + 1 } else { 0 };
        let slightly_slow = slow - SLOW + ORDINARY;
        self.rising_slightly = if delay > slightly_slow.max(old * 2) { self.rising_slightly + 1 } else { 0 };
        let has_risen = self.rising >= CONFIRMATIONS || self.rising_slightly >= SLIGHT_CONFIRMATIONS;
        if has_risen || delay < old / 2 {
            (self.rising, self.rising_slightly) = (0, 0);
            self.host.charge = if has_risen || delay > slow / 2 { delay } else { Span::ZERO };
        }
        self.host.charge != old
    }

    /// Takes the rate of `bulk` in a period, and the mean `wait` for its stalls if that was too long.
    fn limit_bulk(&mut self, now: Time, bulk: Rate, wait: Option<Span>) {
        let wait = wait.filter(|_| bulk > LIGHT_DATA);
        if wait.is_some() && self.looks_for_bulk() && self.stalling >= CONFIRMATIONS - 1 {
            self.bulk_limit.get_or_insert(BulkLimit::new(now, bulk));
        }
        let Some(limit) = &mut self.bulk_limit else { return };
        if let Some(wait) = wait {
            (self.rising, self.rising_slightly, self.is_not_bulk) = (0, 0, !limit.cut(now, bulk, wait));
        } else {
            limit.relax(bulk);
        }
        self.bulk_limit.take_if(|limit| self.is_not_bulk || limit.has_lapsed(now));
    }

    fn looks_for_bulk(&self) -> bool {
        self.stalling > 0 && !self.is_not_bulk && self.host.charge == Span::ZERO
    }

    /// The most bulk that all links together may carry. It is [`UNHINDERED`] while bulk is only to be counted.
    pub fn bulk_limit(&self) -> Option<Rate> {
        self.bulk_limit.map(|limit| limit.rate).or(self.looks_for_bulk().then_some(UNHINDERED))
    }

    pub fn ran_late(&mut self, late: Span) {
        self.host.lateness = self.host.lateness.max(late);
    }

    pub fn paused(&mut self, now: Time) {
        (self.overrun_until, self.paused_until) = (now + OVERRUN_TOLD_FOR, now + OVERRUN_TOLD_FOR);
    }

    pub fn host(&self, now: Time) -> Host {
        Host { overrun: now < self.overrun_until, paused: now < self.paused_until, ..self.host }
    }

    pub fn delay(&self) -> Span {
        self.host.delay
    }

    pub fn charge(&self) -> Span {
        self.host.charge
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The charge in ms after each second, given each second's mean wait in µs and the neighbours' delays in
    /// ms.
    fn charges(means: &[u64], neighbours: &[u64]) -> Vec<u64> {
        let (mut host, mut waited, mut now) = (HostDelay::default(), Waited::default(), Time(0));
        host.sample(now, waited, std::iter::empty(), || 0.0);
        let second = |mean| {
            now += Span::secs(1);
            waited = Waited { packets: waited.packets + 10, micros: waited.micros + 10 * mean, ..waited };
            host.sample(now, waited, neighbours.iter().copied().map(Span::millis), || 0.0);
            host.charge().0 / 1000
        };
        means.iter().map(second).collect()
    }

    /// A minute of TCP that would take 100 MB/s. `stall_ms` gives the stall in each 100 ms at a rate of bulk. TCP's own
    /// packets never wait. Returns each second's rate of bulk in MB/s, stall, and charge in ms.
    fn beside_bulk(neighbour_ms: u64, stall_ms: impl Fn(f64) -> f64) -> Vec<(f64, f64, u64)> {
        let (mut host, mut waited) = (HostDelay::default(), Waited::default());
        let second = |second| {
            let (limit, neighbours) = (host.bulk_limit(), [Span::millis(neighbour_ms)].into_iter());
            let bulk = limit.unwrap_or(UNHINDERED).min(1e8);
            let stall = stall_ms(bulk / 1e6);
            waited.packets += 1000;
            waited.stalls += (10.0 * (stall * 1e3).powi(2) / 2.0) as u64;
            host.sample(Time(0) + Span::secs(second), waited, neighbours, || limit.map_or(0.0, |_| bulk));
            (bulk / 1e6, stall, host.charge().0 / 1000)
        };
        (0..60).map(second).collect()
    }

    #[test]
    fn bulk_that_uses_up_a_quota_is_held_to_it_and_raises_no_cost() {
        let seconds = beside_bulk(0, |bulk| (100.0 - 4000.0 / bulk).max(0.0));
        assert!(seconds.iter().all(|&(_, _, charge)| charge == 0));
        let mean = |part: fn(&(f64, f64, u64)) -> f64| seconds[15..].iter().map(part).sum::<f64>() / 45.0;
        assert!(mean(|it| it.0.min(40.0)) > 35.0 && mean(|it| it.1) < 8.0, "{seconds:?}");
    }

    #[test]
    fn stalls_that_bulk_does_not_cause_are_charged_and_leave_it_alone() {
        let seconds = beside_bulk(0, |_| 75.0);
        assert!(seconds[15..].iter().all(|&it| it == (100.0, 75.0, 28)), "{seconds:?}");
        assert_eq!(seconds.iter().filter(|it| it.0 < 100.0).count(), 2, "{seconds:?}");
    }

    #[test]
    fn bulk_has_its_rate_back_soon_after_stalls_that_it_did_not_cause() {
        let recovers = |spell_s: usize| {
            let second = std::cell::Cell::new(0);
            let stall_ms = |_| if second.replace(second.get() + 1) < spell_s { 40.0 } else { 0.0 };
            beside_bulk(0, stall_ms)[spell_s + 3].0 > 90.0
        };
        assert!(recovers(0) && recovers(20));
        assert!((1..8).all(recovers), "a spell's end passes for the cuts' success");
    }

    #[test]
    fn stalls_like_the_neighbours_limit_nothing() {
        assert!(beside_bulk(20, |_| 75.0).iter().all(|&it| it == (100.0, 75.0, 0)));
    }

    #[test]
    fn a_quota_shows_in_seven_seconds_holds_steady_and_ends_in_four() {
        let noisy = [28_000, 30_000, 27_000, 33_000, 21_000, 38_000, 25_000, 29_000, 40, 40, 40, 40];
        assert_eq!(charges(&noisy, &[0, 0]), [0, 0, 0, 0, 0, 0, 28, 28, 28, 28, 28, 0]);
    }

    #[test]
    fn a_quick_second_now_and_then_does_not_hide_a_slow_host() {
        let uneven = [30_000, 30_000, 30_000, 30_000, 30_000, 30_000, 40].repeat(10);
        assert!(charges(&uneven, &[0, 0])[6..].iter().all(|&charge| charge == 30));
    }

    #[test]
    fn a_host_that_is_about_as_slow_as_its_neighbours_is_not_charged() {
        let swinging = [[5_000; 4], [90_000; 4]].repeat(20).concat();
        assert!(charges(&swinging, &[10, 20, 30, 40]).iter().all(|&charge| charge == 0));
    }

    #[test]
    fn one_slow_neighbour_among_many_does_not_hide_a_slow_host() {
        assert_eq!(charges(&[30_000; 7], &[0, 0, 0, 0, 40])[6], 30);
    }

    #[test]
    fn neither_one_stall_nor_an_ordinary_busy_host_counts() {
        assert_eq!(charges(&[80, 900, 750_000, 300_000, 1200, 700, 1100, 60, 900], &[0]), [0; 9]);
    }
}
