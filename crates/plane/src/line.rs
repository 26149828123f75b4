//! The waiting packets of one pair of hosts, and the pace at which they leave.
//!
//! Sent all at once, they would overflow any tunnel on their path that is well used. All that is known of that path is
//! that it carried them at the pace at which they came. So they leave only a little faster than that, with later packets
//! behind them, until the line has caught up. However many lines and nodes do so at once, each tunnel's load rises by
//! the same small share.
//!
//! After a long wait that would take too long. Such a line asks how much [`Room`] its paths have, and speeds up by no more
//! than that share. So the tunnels have room even if all their traffic does the same.

use std::collections::VecDeque;

use neap_core::{LinkId, NodeId, Rate, Span, Time};
use neap_packet::Fate;

/// More than one TCP flow's window.
pub const MOST_BYTES: usize = 8 << 20;
/// A line leaves this many times as fast as it came, which a tunnel that is 95% full has room for.
const LEAST_PACE: f64 = 1.0 / 0.95;
/// After a long wait it speeds up, where there is room, so as to catch up in this time.
const CATCH_UP: Span = Span::millis(3500);
/// The same for high priority, which is of little use late.
const HIGH_CATCH_UP: Span = Span::millis(500);
/// By then a line's load shows in the reports on its tunnels, which are means over half a second. So does that of the
/// others that waited for the same node.
const SHOWS_AFTER: Span = Span::millis(1500);
/// A longer gap is cut to this. Traffic that has such gaps fills no tunnel.
const LONGEST_GAP: Span = Span::millis(50);
/// A heavy line stops while its own node's tunnel is full, and for so long in all.
const MOST_YIELDED: Span = Span::secs(1);
/// One that falls this much further behind is in an overload, which its tunnel's owner must get to see.
const MOST_SETBACK: Span = Span::millis(250);

#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    /// An IP packet from the host.
    Host,
    /// An IP packet that this node has made itself, for that node.
    Own(NodeId),
    /// A datagram of this neighbour's that a tunnel has admitted. If it is for this node, it has been opened.
    Tunnel(NodeId),
    /// A datagram for this node, which came with the greeting that is about to begin the link's epoch. It has
    /// not been opened.
    Early(LinkId),
}

pub struct Packet {
    pub since: Time,
    /// When it has waited in vain, and what it is then counted as.
    pub until: Time,
    pub fate: Fate,
    pub source: Source,
    /// The node that it is for, if that is known.
    pub dest: Option<NodeId>,
    /// It is for this node's host, so it has no tunnel to overflow.
    pub has_arrived: bool,
    pub bytes: Vec<u8>,
}

impl Packet {
    /// The memory that it takes, which stays the same if it is opened.
    pub fn size(&self) -> usize {
        size_of::<Self>() + self.bytes.capacity()
    }
}

/// The memory that the lines take.
#[derive(Default)]
pub struct Sizes {
    pub stuck: usize,
    pub leaving: usize,
}

/// What the tunnels on the way to a node have reported.
#[derive(Clone, Copy)]
pub struct Room {
    pub asked: Time,
    /// The factor by which the load on the fullest of them may grow. It is under 1 if that has too much.
    pub growth: f64,
    /// This is the room for high priority.
    pub is_high: bool,
}

#[derive(Default)]
pub struct Line {
    /// The packets that have found no way.
    stuck: VecDeque<Packet>,
    /// Those behind one that has.
    leaving: VecDeque<Packet>,
    /// When the last packet to leave had come, and when it was due.
    last: (Time, Time),
    /// The factor by which the gaps are cut, and the most that it has had a use for.
    pace: f64,
    wanted: f64,
    /// When that was set.
    paced: Time,
    /// When the line began to move, and the longest gap between the packets that it had then.
    start: (Time, Span),
    /// For how long it has stopped for a full tunnel.
    yielded: Span,
    /// How long its first packet had waited.
    first_lag: Span,
}

impl Line {
    pub fn is_empty(&self) -> bool {
        self.stuck.is_empty() && !self.is_moving()
    }

    pub fn is_moving(&self) -> bool {
        !self.leaving.is_empty()
    }

    /// The memory that it takes while it waits for a key or for its rule's path, and the node that this is for.
    pub fn awaited_key(&self) -> Option<(NodeId, usize)> {
        let dest = self.stuck.back().filter(|it| it.fate.awaits_preparation())?.dest?;
        Some((dest, self.stuck.iter().map(Packet::size).sum()))
    }

    pub fn into_packets(self) -> impl Iterator<Item = Packet> {
        self.stuck.into_iter().chain(self.leaving)
    }

    /// Threads route what they have read side by side, so a packet may be older than the last.
    pub fn insert(&mut self, packet: Packet, sizes: &mut Sizes) {
        let (packets, size) = match self.is_moving() {
            true => (&mut self.leaving, &mut sizes.leaving),
            false => (&mut self.stuck, &mut sizes.stuck),
        };
        *size += packet.size();
        packets.insert(packets.partition_point(|other| other.since <= packet.since), packet);
    }

    /// Takes out the packets that have waited in vain. One that is leaving has not, unless the node `was_paused`.
    pub fn expire(&mut self, now: Time, was_paused: bool, sizes: &mut Sizes) -> Vec<Packet> {
        let count = self.stuck.iter().take_while(|packet| now > packet.until).count();
        let stuck = self.stuck.drain(..count).inspect(|packet| sizes.stuck -= packet.size());
        let count = self.leaving.iter().take_while(|packet| was_paused && now > packet.until).count();
        stuck.chain(self.leaving.drain(..count).inspect(|packet| sizes.leaving -= packet.size())).collect()
    }

    /// Offers the stuck packets to `place` until it takes one, and has the rest follow that. Says whether it took one.
    pub fn retry(&mut self, now: Time, sizes: &mut Sizes, place: impl FnMut(&mut Packet) -> bool) -> bool {
        let Some(index) = self.stuck.iter_mut().position(place) else { return false };
        let mut rest = self.stuck.split_off(index);
        let first = rest.pop_front().expect("it was just placed");
        let size: usize = rest.iter().map(Packet::size).sum();
        (sizes.stuck, sizes.leaving) = (sizes.stuck - first.size() - size, sizes.leaving + size);
        rest.append(&mut self.leaving);
        let times = || std::iter::once(&first).chain(&rest).map(|packet| packet.since);
        self.start = (now, times().zip(times().skip(1)).map(|(a, b)| b - a).max().unwrap_or_default());
        (self.leaving, self.last) = (rest, (first.since, now));
        self.pace = if first.has_arrived { f64::INFINITY } else { LEAST_PACE };
        (self.wanted, self.paced) = (LEAST_PACE, now);
        (self.yielded, self.first_lag) = (Span::ZERO, now - first.since);
        true
    }

    /// Follows the latest news of the room on its way. Gives the node for which it wants more news, if it does.
    pub fn adjust(&mut self, now: Time, room: impl Fn(NodeId) -> Option<Room>) -> Option<NodeId> {
        // A daemon that has just started may not have known whose the first packets were.
        let (dest, lag) = (self.leaving.back()?.dest?, now - self.leaving.front()?.since);
        if let Some(room) = room(dest).filter(|room| room.asked >= self.paced + SHOWS_AFTER) {
            self.wanted =
                self.wanted.max(pace_to_make_up(lag, if room.is_high { HIGH_CATCH_UP } else { CATCH_UP }));
            (self.pace, self.paced) = ((self.pace * room.growth).clamp(LEAST_PACE, self.wanted), now);
        }
        let is_late = self.wanted.max(pace_to_make_up(lag, CATCH_UP)) > LEAST_PACE;
        (is_late && now >= self.paced + SHOWS_AFTER).then_some(dest)
    }

    /// Goes back to the least pace, until there is news of its room that is newer than this.
    pub fn slow_down(&mut self, now: Time) {
        if self.pace.is_finite() {
            (self.pace, self.paced) = (LEAST_PACE, now);
        }
    }

    /// Puts the next packet off if it is due, and the queue of its tunnel would come to drop it. `blamed_rate` gives the rate
    /// from which a line is heavy for such a tunnel.
    pub fn yield_to_queue(&mut self, now: Time, by: Span, blamed_rate: impl Fn(NodeId) -> Option<Rate>) {
        let Some((first, last)) = self.leaving.front().zip(self.leaving.back()) else { return };
        let (bytes, time) = (self.leaving.len() * last.bytes.len(), last.since - first.since);
        let is_heavy = |rate| bytes as f64 >= rate * time.as_secs() && time > Span::ZERO;
        if now - first.since > self.first_lag + MOST_SETBACK {
            self.yielded = MOST_YIELDED;
        }
        let due = self.due(first.since);
        if due <= now && self.yielded < MOST_YIELDED && last.dest.and_then(blamed_rate).is_some_and(is_heavy)
        {
            let later = now + by - due;
            (self.last.1, self.yielded) = (self.last.1 + later, self.yielded + later);
        }
    }

    /// When the next packet is to leave, which has waited `since` then.
    fn due(&self, since: Time) -> Time {
        let gap = ((since - self.last.0).0 as f64 / self.pace) as u64;
        // What comes to a relay after the start has waited at its ingress, and the gap before it is that wait.
        let longest = if (self.last.0..since).contains(&self.start.0) { self.start.1 } else { LONGEST_GAP };
        self.last.1 + Span(gap).min(longest).min(LONGEST_GAP)
    }

    /// Offers `place` the packets that are due. Returns when the next one is, if there is any.
    pub fn release(
        &mut self,
        now: Time,
        sizes: &mut Sizes,
        mut place: impl FnMut(&mut Packet) -> bool,
    ) -> Option<Time> {
        loop {
            let since = self.leaving.front()?.since;
            let due = self.due(since);
            // When room is short, a packet is sent early, as the next would otherwise be dropped.
            if due > now && sizes.leaving <= MOST_BYTES {
                return Some(due);
            }
            self.last = (since.max(self.last.0), due.min(now));
            let mut packet = self.leaving.pop_front()?;
            sizes.leaving -= packet.size();
            if !place(&mut packet) {
                sizes.stuck += packet.size();
                self.stuck.push_back(packet);
            }
        }
    }
}

fn pace_to_make_up(lag: Span, within: Span) -> f64 {
    1.0 + lag.as_secs() / within.as_secs()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One packet comes in every `gap_ms`, and none has a way for `wait_ms`. They fill this share of a tunnel. Gives when
    /// each came and left, in milliseconds, until the line has caught up.
    fn departures(gap_ms: u64, wait_ms: u64, fill: f64) -> Vec<(u64, u64)> {
        departures_of(|ms| ms % gap_ms == 0, wait_ms, |pace| Some(0.9 / (fill * pace)))
    }

    /// `growth` is the report on the line's path, given the pace.
    fn departures_of(
        one_comes: impl Fn(u64) -> bool,
        wait_ms: u64,
        growth: impl Fn(f64) -> Option<f64>,
    ) -> Vec<(u64, u64)> {
        let (mut line, mut sizes, mut left) = (Line::default(), Sizes::default(), Vec::new());
        let mut room = None;
        for ms in 0.. {
            let (now, until, source) = (Time(ms * 1000), Time::NEVER, Source::Host);
            if one_comes(ms) {
                let (fate, dest, bytes) = (Fate::NoRoute, Some(NodeId(2)), vec![0; 100]);
                line.insert(
                    Packet { since: now, until, fate, source, dest, has_arrived: false, bytes },
                    &mut sizes,
                );
            }
            if line.adjust(now, |_| room).is_some() {
                room = growth(line.pace).map(|growth| Room { asked: now, growth, is_high: false });
            }
            let mut place = |packet: &mut Packet| {
                left.push((packet.since.0 / 1000, ms));
                true
            };
            if ms == wait_ms {
                assert!(line.retry(now, &mut sizes, &mut place));
            }
            if line.release(now, &mut sizes, place).is_none() && ms >= wait_ms {
                break;
            }
        }
        assert_eq!((sizes.stuck, sizes.leaving), (0, 0));
        left
    }

    #[test]
    fn a_line_leaves_in_order_and_at_a_pace_that_a_tunnel_with_a_tenth_to_spare_carries() {
        let left = departures(1, 300, 0.9);
        assert!(left.iter().zip(0..).all(|(&(came, at), number)| came == number && at - came <= 301));
        assert!(left.windows(111).all(|run| run[110].1 - run[0].1 >= 100));
    }

    #[test]
    fn a_tunnel_with_a_tenth_to_spare_carries_what_has_waited_for_seconds() {
        for wait_ms in [1000, 2000, 3900] {
            assert!(departures(1, wait_ms, 0.9).windows(111).all(|run| run[110].1 - run[0].1 >= 100));
        }
    }

    #[test]
    fn a_line_speeds_up_only_as_far_as_its_tunnel_has_room() {
        for (wait_ms, fill) in [2000, 3900].into_iter().flat_map(|it| [(it, 0.7), (it, 0.8)]) {
            let left = departures(1, wait_ms, fill);
            let fullest = left.windows(501).map(|run| run[500].1 - run[0].1).min().unwrap();
            assert!((0.89..0.91).contains(&(fill * 500.0 / fullest as f64)), "{fullest} after {wait_ms} ms");
            assert!(left.last().unwrap().1 < wait_ms * 11, "after {wait_ms} ms");
        }
    }

    #[test]
    fn a_line_that_is_slowed_down_stays_so_until_a_report_can_show_why() {
        let (mut line, mut sizes) = (Line::default(), Sizes::default());
        for since in [Time(0), Time(1000)] {
            let (until, fate, source, dest) = (Time::NEVER, Fate::NoRoute, Source::Host, Some(NodeId(2)));
            line.insert(
                Packet { since, until, fate, source, dest, has_arrived: false, bytes: vec![] },
                &mut sizes,
            );
        }
        let at = |ms| Time(0) + Span::millis(ms);
        let is_fast = |line: &mut Line, ms| {
            line.adjust(at(ms), |_| Some(Room { asked: at(ms), growth: 1.4, is_high: false }));
            line.pace > LEAST_PACE
        };
        assert!(line.retry(at(2000), &mut sizes, |_| true) && is_fast(&mut line, 3500));
        line.slow_down(at(4500));
        assert_eq!([5000, 6000].map(|ms| is_fast(&mut line, ms)), [false, true]);
    }

    /// Three lines fill 80% of one uplink, and each is told that it has all of it.
    #[test]
    #[should_panic(expected = "known issue: lines count on the same room")]
    fn lines_whose_tunnels_share_an_uplink_unknown_do_not_overflow_it() {
        let left = departures(1, 2000, 0.8 / 3.0);
        assert!(
            left.windows(126).all(|run| run[125].1 - run[0].1 >= 100),
            "known issue: lines count on the same room"
        );
    }

    #[test]
    fn a_line_that_hears_nothing_of_its_path_does_not_speed_up() {
        let left = departures_of(|_| true, 2000, |_| None);
        assert!(left.windows(111).all(|run| run[110].1 - run[0].1 >= 100));
    }

    #[test]
    fn a_line_takes_all_the_time_that_it_has_to_catch_up() {
        for wait_ms in [1000, 2000, 3900] {
            let left = departures(1, wait_ms, 0.01);
            assert!(left.last().unwrap().1 > wait_ms + 4500, "after {wait_ms} ms");
            let in_a_second = left.iter().filter(|it| it.1 < wait_ms + 1000).count() as u64;
            assert!(in_a_second <= 1010 + wait_ms / 5, "{in_a_second} after {wait_ms} ms");
        }
    }

    #[test]
    fn a_relay_adds_no_gap_for_the_time_in_which_packets_waited_at_their_ingress() {
        let left = departures_of(|ms| ms % 2 == 0 && !(100..300).contains(&ms), 250, |_| None);
        assert!(left.iter().any(|it| it.0 == 300));
        assert!(left.windows(2).all(|pair| pair[1].1 - pair[0].1 <= 2));
    }

    #[test]
    fn a_line_has_caught_up_within_seconds_and_a_sparse_one_at_once() {
        for wait_ms in [50, 300, 1000, 3900] {
            assert!(departures(2, wait_ms, 0.01).last().unwrap().1 < wait_ms + 5000);
        }
        assert!(departures(200, 900, 0.01).last().unwrap().1 < 1200);
    }
}
