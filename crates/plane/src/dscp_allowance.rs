//! Decides which of a tunnel's datagrams show their DSCP to the network beneath.
//!
//! Hellos have no DSCP. If a DSCP that the path serves first were to fill the line, they would starve, along with
//! all unmarked traffic. So marked datagrams together may take only half of the tunnel. A DSCP that overruns this
//! allowance travels unmarked for as long as it stays heavy. The whole DSCP does so, which keeps its flows in order.
//!
//! The allowance goes by the most that the tunnel has carried since it came up. Its capacity falls when other people fill
//! the line, and that is when the marks are needed. A call's datagrams may also pass the queue that the hellos wait in,
//! so the tunnel's pace does not fall under the rate that they had before, for as long as they arrive.

use neap_core::{HIGH_SHARE, Rate, Span, Time, Usage};

/// The share of the tunnel's capacity that marked datagrams may take.
const SHARE: f64 = 0.5;
/// The least allowance while the capacity is not measured. It is enough for a few calls.
const UNMEASURED: Rate = 32e3;
/// How much of the allowance may be used at once. A hello that waits behind this is not yet missed.
const BURST: Span = Span::millis(50);
const LEAST_BURST_BYTES: f64 = 6e3;
/// A heavy DSCP is marked again once it has kept within the allowance for this long.
const TERM: Span = Span::secs(10);
/// A tunnel that failed may have shrunk, and been filled by a DSCP. It has no allowance for this long, so that
/// unmarked traffic can show its capacity.
const AFTER_FAILURE: Span = Span::secs(60);
/// The rate of marked datagrams is taken over this long, and the pace leaves them this many times as much.
const RATE_OVER: Span = Span::secs(1);
const HEADROOM: f64 = 1.1;
/// CS3 is the first of the DSCPs that ask a line to serve them first. Those below it are for bulk.
const FIRST_URGENT: u8 = 24 << 2;
/// A line that loses more than one datagram in so many does not honour the marks, or has no room for them.
const ONE_LOST_IN: u64 = 100;

/// What a tunnel has done with its data.
#[derive(Clone, Copy, Default)]
pub struct Carriage {
    pub pace: Option<Rate>,
    /// The part of its load that does not slow down if it is held back.
    pub firm: Rate,
    /// The datagrams that it has sent so far, and those that its neighbour has missed.
    pub sent: u64,
    pub lost: u64,
}

struct Heavy {
    dscp: u8,
    since: Time,
    bytes: usize,
}

#[derive(Default)]
pub struct DscpAllowance {
    allowance: Rate,
    unmarked_until: Time,
    /// No hello has got through beside marked datagrams, so the line may have shrunk under their rate. Until this time
    /// only a few calls keep their marks, and the other traffic shows the line's capacity.
    starving_until: Time,
    /// The bytes that may be marked, as of `credited`.
    credit: f64,
    credited: Time,
    heavy: Vec<Heavy>,
    /// The bytes that have kept an urgent mark since `counted_since`, and the tunnel's counts at that time.
    marked: usize,
    counted_since: Time,
    counted: Carriage,
    least_pace: Rate,
}

impl DscpAllowance {
    /// Takes what the core knows of the tunnel's capacity, which is nothing while the tunnel is not up.
    pub fn follow(&mut self, now: Time, usage: Option<Usage>) {
        if usage.is_none() && self.allowance > 0.0 {
            self.unmarked_until = now + AFTER_FAILURE;
        }
        if usage.is_some_and(|it| it.is_unechoed) && now - self.credited < RATE_OVER {
            self.starving_until = now + AFTER_FAILURE;
        }
        let allowance = |it: Usage| {
            (SHARE * it.capacity).max(if it.measured { 0.0 } else { UNMEASURED }).max(self.allowance)
        };
        self.allowance = usage.filter(|_| now >= self.unmarked_until).map_or(0.0, allowance);
        if now < self.starving_until {
            self.allowance = self.allowance.min(UNMEASURED);
        }
    }

    /// Gives the rate under which the tunnel is not to be held, whatever its pace. That rate rises only while the pace
    /// is above it, so no marked flow can grow by it, and it halves in each second in which data is lost.
    pub fn least_pace(&mut self, now: Time, tunnel: Carriage) -> Rate {
        if now - self.counted_since >= RATE_OVER {
            let rate = std::mem::take(&mut self.marked) as Rate / (now - self.counted_since).as_secs();
            let before = std::mem::replace(&mut self.counted, tunnel);
            let tolerated = (tunnel.sent.saturating_sub(before.sent) / ONE_LOST_IN).max(1);
            let kept = if tunnel.lost.saturating_sub(before.lost) > tolerated { 0.5 } else { 1.0 };
            let has_room = tunnel.pace.is_none_or(|pace| pace >= HEADROOM * tunnel.firm);
            let most = if has_room { Rate::INFINITY } else { kept * self.least_pace };
            // Beside other firm traffic, the tunnel's queue leaves a call only its share of the pace.
            let needed = (rate / HIGH_SHARE).min(tunnel.firm);
            (self.least_pace, self.counted_since) = ((HEADROOM * needed).min(most), now);
        }
        self.least_pace.min(self.allowance)
    }

    /// Counts bytes of a DSCP that are about to be sent, and says whether they keep their mark.
    pub(crate) fn keeps_mark(&mut self, now: Time, dscp: u8, bytes: usize) -> bool {
        if let Some(heavy) = self.heavy.iter_mut().find(|heavy| heavy.dscp == dscp) {
            heavy.bytes += bytes;
            let elapsed = now - heavy.since;
            if elapsed < TERM {
                return false;
            }
            if heavy.bytes as f64 > self.allowance * elapsed.as_secs() {
                (heavy.since, heavy.bytes) = (now, 0);
                return false;
            }
            self.heavy.retain(|heavy| heavy.dscp != dscp);
        }
        let most = (self.allowance * BURST.as_secs()).max(LEAST_BURST_BYTES);
        self.credit = (self.credit + self.allowance * (now - self.credited).as_secs()).min(most);
        self.credited = self.credited.max(now);
        let fits = bytes as f64 <= self.credit;
        if fits {
            self.credit -= bytes as f64;
            self.marked += if dscp >= FIRST_URGENT { bytes } else { 0 };
        } else {
            self.heavy.push(Heavy { dscp, since: now, bytes });
        }
        fits
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use neap_core::ByPriority;
    use neap_packet::{Demand, allot};

    use super::*;

    const MEGABYTE: Option<Rate> = Some(1e6);

    /// Sends so many bytes of each DSCP in each millisecond, and gives the bytes of each that were marked.
    fn play<const N: usize>(
        marks: &mut DscpAllowance,
        seconds: Range<u64>,
        capacity: Option<Rate>,
        bytes: [usize; N],
    ) -> [usize; N] {
        let mut marked = [0; N];
        for now in (seconds.start * 1000..seconds.end * 1000).map(|ms| Time(ms * 1000)) {
            marks
                .follow(now, capacity.map(|capacity| Usage { capacity, measured: true, ..Usage::default() }));
            for dscp in 0..N {
                marked[dscp] += bytes[dscp]
                    * usize::from(marks.keeps_mark(now, FIRST_URGENT + 4 * dscp as u8, bytes[dscp]));
            }
        }
        marked
    }

    #[test]
    fn a_dscp_loses_its_mark_only_while_it_is_heavy() {
        let marks = &mut DscpAllowance::default();
        assert_eq!(play(marks, 1..11, MEGABYTE, [20, 400]), [200_000, 4_000_000]);
        let [light, heavy] = play(marks, 11..61, MEGABYTE, [20, 980]);
        assert!(light == 1_000_000 && heavy < 60_000, "{light} and {heavy}");
        play(marks, 61..81, MEGABYTE, [20, 400]);
        assert_eq!(play(marks, 81..91, MEGABYTE, [20, 400]), [200_000, 4_000_000]);
    }

    #[test]
    fn a_call_keeps_its_mark_while_others_fill_the_line_but_not_once_the_tunnel_has_failed() {
        let marks = &mut DscpAllowance::default();
        play(marks, 1..2, MEGABYTE, [0]);
        assert_eq!(play(marks, 2..42, Some(0.0), [90]), [3_600_000]);
        play(marks, 42..43, None, [90]);
        assert_eq!(play(marks, 43..200, Some(100e3), [90]), [0]);
    }

    #[test]
    fn a_falling_pace_leaves_marked_datagrams_the_rate_that_they_had_and_no_more() {
        let marks = &mut DscpAllowance::default();
        let mut least = |second, bytes, pace| {
            play(marks, second..second + 1, MEGABYTE, [bytes]);
            (marks.least_pace(
                Time(0) + Span::secs(second + 1),
                Carriage { pace, firm: 1e3 * bytes as Rate, ..Carriage::default() },
            ) / 1e3)
                .round()
        };
        assert_eq!(
            [least(0, 0, None), least(1, 100, None), least(2, 100, Some(1e3)), least(3, 200, Some(1e3))],
            [0.0, 110.0, 110.0, 110.0]
        );
    }

    #[test]
    fn unmarked_traffic_takes_no_part_of_that_rate() {
        for (unmarked, pace) in
            (0..30).flat_map(|it| (0..40).map(move |pace| (10e3 * it as Rate, 10e3 * pace as Rate)))
        {
            let (marks, firm) = (&mut DscpAllowance::default(), 100e3 + unmarked);
            let [_, _, least] = [(0, None), (1, None), (2, Some(pace))].map(|(second, pace)| {
                play(marks, second..second + 1, MEGABYTE, [100 * usize::from(second > 0)]);
                marks.least_pace(
                    Time(0) + Span::secs(second + 1),
                    Carriage { pace, firm, ..Carriage::default() },
                )
            });
            let [high, normal, low] = [100e3, unmarked, 0.0].map(|firm| Demand { firm, bulk: 0.0 });
            let call = allot(least.max(pace), ByPriority { high, normal, low }).0.high.rate;
            assert!(call >= 100e3, "{call} beside {unmarked} at a pace of {pace}");
        }
    }

    #[test]
    #[should_panic(expected = "known issue: unmarked losses count against a call")]
    fn nor_does_the_loss_of_a_tenth_of_that_traffic() {
        let is_kept = |lost_each_second: u64| {
            let marks = &mut DscpAllowance::default();
            let least = |second: u64| {
                play(marks, second..second + 1, MEGABYTE, [100 * usize::from(second > 0)]);
                let (pace, sent, lost) =
                    ((second > 1).then_some(1e3), 160 * second, lost_each_second * second);
                marks.least_pace(Time(0) + Span::secs(second + 1), Carriage { pace, firm: 160e3, sent, lost })
            };
            [0, 1, 2, 3, 4].map(least)[4] >= 100e3
        };
        assert!(is_kept(0));
        assert!(is_kept(6), "known issue: unmarked losses count against a call");
    }

    #[test]
    fn many_dscps_together_take_no_more_than_one_may() {
        let marked: usize = play(&mut DscpAllowance::default(), 1..101, MEGABYTE, [100; 10]).iter().sum();
        assert!((30_000_000..50_100_000).contains(&marked), "{marked}");
    }

    #[test]
    fn a_tunnel_that_failed_shows_no_dscp_for_a_minute() {
        let marks = &mut DscpAllowance::default();
        play(marks, 1..2, MEGABYTE, [400]);
        play(marks, 2..3, None, [400]);
        assert_eq!(play(marks, 3..62, MEGABYTE, [400]), [0]);
        play(marks, 62..80, MEGABYTE, [400]);
        assert_eq!(play(marks, 80..81, MEGABYTE, [400]), [400_000]);
    }
}
