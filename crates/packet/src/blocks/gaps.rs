//! Finds how long the far end went without packets through the network's fault, and not through the sender's.

use std::ops::Range;

use neap_core::{Span, Time};

/// A sender that is silent for no longer than this has not paused.
pub(super) const STEADY: Span = Span::millis(130);
/// Nor has one that keeps to its own rhythm, if that is no slower than this.
pub(super) const SLOWEST: Span = Span::millis(1100);
/// A packet that is this much slower than the one before has interrupted its stream.
const INTERRUPTS: Span = Span::millis(10);

/// Follows one class's packets to one destination, in the order in which they were sent.
#[derive(Default)]
pub(super) struct Gaps {
    last_sent: Option<Time>,
    /// The time between the last two packets.
    rhythm: Span,
    /// The same, before the present outage.
    usual: Span,
    /// If the last packet was lost, how long the outage had lasted by then.
    outage: Option<Span>,
}

impl Gaps {
    /// Takes the next packet, and gives the length of the outage that it ends. `unrouted` is the last time
    /// in which the destination had no route. The host then refuses packets itself, so the sender only seems to pause.
    pub fn take(&mut self, sent: Time, is_lost: bool, unrouted: Option<&Range<Time>>) -> Option<Span> {
        let last = self.last_sent.replace(sent).unwrap_or(sent);
        let silence = sent - last;
        let rhythm = self.rhythm;
        // A silence that has been bridged says nothing of the sender's rhythm.
        if silence > Span::ZERO {
            self.rhythm = silence;
        }
        if self.outage.is_none() {
            self.usual = rhythm;
        }
        // A connection doubles its silence after each loss.
        let retries = self.outage.filter(|_| is_lost).map_or(Span::ZERO, |outage| SLOWEST + outage * 2);
        let counted = match unrouted {
            _ if silence <= (rhythm * 5 / 4).clamp(STEADY, SLOWEST).max(retries) => Some(silence),
            // A sender of any speed has not paused if it has kept the same time twice in a row.
            _ if (rhythm * 3 / 4..=rhythm * 5 / 4).contains(&silence) => Some(silence),
            Some(unrouted) if unrouted.contains(&last) && sent - unrouted.end <= SLOWEST => Some(silence),
            _ => None,
        };
        match counted {
            Some(more) if is_lost => {
                self.outage = Some(self.outage.unwrap_or_default() + more);
                None
            }
            None if is_lost => self.outage.replace(Span::ZERO),
            _ => Some(self.outage.take()? + counted.unwrap_or_default()),
        }
    }

    /// Takes the silence before the next packet for an outage, if the host may have `refused` packets in it.
    pub fn bridge(&mut self, next: Time, refused: &[Range<Time>]) {
        if let Some(last) =
            self.last_sent.filter(|&last| refused.iter().any(|it| it.start < next && last < it.end))
        {
            (self.last_sent, self.outage) =
                (Some(next), Some(self.outage.unwrap_or_default() + (next - last)));
        }
    }

    /// How long an outage may have lasted by `now`, if no packet has been delivered since a loss or a refusal.
    pub fn open(&self, now: Time, refused: &[Range<Time>]) -> Option<Span> {
        let last = self.last_sent?;
        let is_open = self.outage.is_some() || refused.iter().any(|it| last < it.end);
        is_open.then(|| self.outage.unwrap_or_default() + (now - last))
    }

    /// Says that the present outage, if there is one, began so much earlier. Its packets were dated so late that the
    /// silences before and after it passed for pauses.
    pub fn lengthen(&mut self, by: Span) {
        self.outage = self.outage.map(|it| it + by + std::mem::take(&mut self.usual) * 2);
    }

    /// How long the outage has lasted that no packet has ended yet.
    pub fn unended(&self) -> Option<Span> {
        self.outage
    }
}

/// Follows one class's packets from one ingress, in the order in which they are delivered.
#[derive(Default)]
pub(super) struct Stalls {
    /// When the last packet was delivered, and the latest microsecond at which any was sent.
    last: Option<(Time, i64)>,
    /// The longest two of the last second or so, as one may be the sender's pause.
    longest: [Silence; 2],
}

#[derive(Default)]
struct Silence {
    ended: Time,
    length: Span,
    /// The microseconds between the sending of the packets before and after it.
    skipped: Range<i64>,
}

/// The time from one delivery to the next.
pub(super) struct Interval {
    pub silence: Span,
    /// The same at the sender.
    pub spacing: Span,
    /// For how long nothing arrived because this packet was late.
    pub stall: Span,
}

impl Stalls {
    /// Takes a packet that was `sent` at that microsecond. Gives nothing for the first.
    #[inline]
    pub fn take(&mut self, at: Time, sent: i64) -> Option<Interval> {
        let after = |earlier: i64| Span((sent - earlier).max(0).cast_unsigned());
        let latest = self.last.map_or((at, sent), |last| (at.max(last.0), sent.max(last.1)));
        let (last_at, last_sent) = self.last.replace(latest)?;
        let (silence, spacing) = (at - last_at, after(last_sent));
        // Of a silence in which the packet was `due` after so long, this much is the network's fault.
        let stalled = |silence: Span, due: Span| {
            if due <= STEADY && silence - due >= INTERRUPTS { silence } else { silence - due }
        };
        let stall = match self.longest.iter().find(|it| it.skipped.contains(&sent)) {
            // The packet has been overtaken, so it was due in an earlier silence.
            Some(earlier) => stalled(earlier.length, after(earlier.skipped.start)),
            None if spacing <= SLOWEST => stalled(silence, spacing),
            None => Span::ZERO,
        };
        let weight = |it: &Silence| if at - it.ended > SLOWEST { Span::ZERO } else { it.length };
        if let Some(least) =
            self.longest.iter_mut().min_by_key(|it| weight(it)).filter(|it| weight(it) < silence)
        {
            *least = Silence { ended: at, length: silence, skipped: last_sent + 1..sent };
        }
        Some(Interval { silence, spacing, stall })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// All times are in milliseconds.
    fn longest(sent: impl IntoIterator<Item = u64>, lost: Range<u64>, unrouted: Range<u64>) -> u64 {
        let (mut gaps, time) = (Gaps::default(), |ms| Time(ms * 1000));
        let unrouted = time(unrouted.start)..time(unrouted.end);
        let all = sent.into_iter().filter_map(|ms| gaps.take(time(ms), lost.contains(&ms), Some(&unrouted)));
        all.max().unwrap_or_default().0 / 1000
    }

    #[test]
    fn a_gap_runs_from_the_last_packet_that_arrived_to_the_next() {
        assert_eq!(longest((0..5000).step_by(20), 1000..1500, 0..0), 520);
        assert_eq!(longest((0..20_000).step_by(1000), 5000..9000, 0..0), 5000);
    }

    #[test]
    fn a_senders_pause_is_no_gap_even_if_the_packets_around_it_are_lost() {
        let sent = || (0..1000).step_by(20).chain((4000..5000).step_by(20));
        assert_eq!(
            [0..0, 980..1000, 4000..4020, 980..4020].map(|lost| longest(sent(), lost, 0..0)),
            [0, 20, 20, 20]
        );
    }

    #[test]
    fn an_outage_lasts_while_a_connection_backs_off_or_the_host_refuses_packets() {
        assert_eq!(longest([0, 20, 220, 620, 1420, 3020, 6220, 12_620], 20..7000, 0..0), 6220);
        let sent = |resumes| (0..11_000).step_by(20).chain((resumes..50_000).step_by(20));
        assert_eq!(
            [30_020, 30_600, 40_000].map(|at| longest(sent(at), 1000..30_000, 1300..30_000)),
            [29_040, 29_620, 10_000]
        );
    }

    #[test]
    fn packets_that_are_late_make_a_gap_even_if_later_ones_overtake_them() {
        let longest = |slow: Range<u64>| {
            let sent = (0..1000).step_by(20).chain((4000..5000).step_by(20));
            let mut arrivals =
                Vec::from_iter(sent.map(|ms| (ms + if slow.contains(&ms) { 210 } else { 10 }, ms)));
            arrivals.sort_unstable();
            let mut stalls = Stalls::default();
            let all = arrivals
                .into_iter()
                .filter_map(|(at, sent)| stalls.take(Time(at * 1000), sent as i64 * 1000));
            all.map(|it| it.stall.0 / 1000).max().unwrap()
        };
        assert_eq!([0..0, 200..300, 200..900, 4200..4300].map(longest), [0, 120, 220, 120]);
    }

    #[test]
    fn a_pause_between_bursts_is_no_gap_if_a_bursts_first_packets_change_places() {
        let mut stalls = Stalls::default();
        let arrivals = [(500, 0), (100_510, 100_010), (100_520, 100_000)];
        let all = arrivals.into_iter().filter_map(|(at, sent)| stalls.take(Time(at), sent));
        assert!(all.map(|it| it.stall).max().unwrap() < Span::millis(1));
    }
}
