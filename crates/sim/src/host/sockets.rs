//! The data that waits in a node's sockets for its forwarding thread.
//!
//! The fluid that a node handles arrives as packets at random times. They cost the thread time and wait for it, but are
//! only counted. What they waited and lost is handed back to the fluid at each tick.

use neap_scenario::{MILLISECOND, Nanos, SECOND, to_seconds};

/// About what the daemon's receive buffer holds.
const ROOM_PACKETS: f64 = 8_000.0;
/// The daemon drops data that has waited this long.
const STALE_AFTER: Nanos = SECOND;
/// A daemon that falls this far behind while it runs, or by half its room, refuses data until it is `HYSTERESIS` times
/// less behind.
const LONGEST_LAG: Nanos = 100 * MILLISECOND;
/// It never does with fewer packets than this waiting, since it would soon have read those.
const LEAST_BACKLOG_PACKETS: f64 = ROOM_PACKETS / 32.0;
const HYSTERESIS: Nanos = 4;
/// Data wakes a thread no sooner than this after its last turn, which bounds the work of simulating it.
pub const LEAST_GAP: Nanos = MILLISECOND / 2;
/// A flow that lost everything would count as dark, and this node has not failed.
const MOST_DROPPED: f64 = 0.99;

#[derive(Clone)]
pub struct Sockets {
    pub pps: f64,
    /// When the first unread data arrived, or will.
    pub unread_from: Nanos,
    /// How many packets arrived together at that moment.
    first_packets: f64,
    /// Since when the sockets have been full, so that control packets are dropped too.
    pub full_since: Option<Nanos>,
    /// Packets that were dropped, and that the fluid has yet to lose.
    owed: f64,
    /// Whether any were dropped since the thread last read.
    overran: bool,
}

/// What one turn has read.
pub struct Batch {
    pub packets: f64,
    /// How long they lay in all before the thread ran.
    pub waited_ns: f64,
    /// All that arrived by then has been read.
    pub until: Nanos,
    pub overran: bool,
}

impl Sockets {
    pub const EMPTY: Self = Self {
        pps: 0.0,
        unread_from: Nanos::MAX,
        first_packets: 0.0,
        full_since: None,
        owed: 0.0,
        overran: false,
    };

    /// The sockets are empty, and the next packet comes after `gap`. Those that follow it too closely come with it.
    pub fn expect(&mut self, now: Nanos, gap: Nanos) {
        self.unread_from = now.saturating_add(gap.max(LEAST_GAP));
        self.first_packets = 1.0 + self.packets_in(LEAST_GAP.saturating_sub(gap));
    }

    /// Reads up to `most_packets`, for a thread that has been awake since `resumed`.
    pub fn read(&mut self, now: Nanos, resumed: Nanos, most_packets: f64) -> Batch {
        self.overflow(now);
        let most_lag = LONGEST_LAG.min(self.time_for(ROOM_PACKETS / 2.0));
        let is_backlog = self.packets_in(now.saturating_sub(self.unread_from)) > LEAST_BACKLOG_PACKETS;
        if is_backlog && now.saturating_sub(self.unread_from.max(resumed)) > most_lag {
            self.drop_before(now - most_lag / HYSTERESIS);
        }
        let (from, overran) = (self.unread_from, std::mem::take(&mut self.overran));
        if from > now {
            return Batch { packets: 0.0, waited_ns: 0.0, until: now, overran };
        }
        let until = now.min(from.saturating_add(self.time_for(most_packets)));
        let first = std::mem::take(&mut self.first_packets);
        // Packets that came after the thread had resumed waited only behind others, which the daemon leaves out.
        let [longest, shortest] = [from, until].map(|arrived| resumed.saturating_sub(arrived));
        let waited_ns =
            first * longest as f64 + self.packets_in(longest - shortest) * (longest + shortest) as f64 / 2.0;
        self.unread_from = until;
        Batch { packets: first + self.packets_in(until - from), waited_ns, until, overran }
    }

    /// The share of the coming `span`'s fluid that must be lost, for the packets that have been dropped.
    pub fn take_dropped(&mut self, now: Nanos, span: Nanos) -> f64 {
        self.overflow(now);
        let arriving = self.packets_in(span);
        let lost = self.owed.min(MOST_DROPPED * arriving);
        // A debt that outlasted its cause would make a sound node lose packets.
        self.owed = (self.owed - lost).min(self.packets_in(LONGEST_LAG));
        if lost > 0.0 { lost / arriving } else { 0.0 }
    }

    fn overflow(&mut self, now: Nanos) {
        let room = self.time_for(ROOM_PACKETS);
        if now.saturating_sub(self.unread_from) > room {
            self.full_since.get_or_insert(self.unread_from + room);
        }
        self.drop_before(now.saturating_sub(room.min(STALE_AFTER)));
    }

    fn drop_before(&mut self, time: Nanos) {
        if time > self.unread_from {
            self.owed += std::mem::take(&mut self.first_packets) + self.packets_in(time - self.unread_from);
            (self.unread_from, self.overran) = (time, true);
        }
    }

    fn packets_in(&self, span: Nanos) -> f64 {
        self.pps * to_seconds(span)
    }

    fn time_for(&self, packets: f64) -> Nanos {
        (1e9 * packets / self.pps) as Nanos
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sockets(pps: f64) -> Sockets {
        let mut sockets = Sockets { pps, ..Sockets::EMPTY };
        sockets.expect(0, MILLISECOND);
        sockets
    }

    #[test]
    fn only_the_time_before_the_thread_resumed_counts_as_waiting() {
        let (mut sockets, ms) = (sockets(1000.0), MILLISECOND);
        let first = sockets.read(21 * ms, 21 * ms, 10.0);
        assert_eq!((first.packets, first.until, first.waited_ns / 1e6), (11.0, 11 * ms, 20.0 + 10.0 * 15.0));
        let rest = sockets.read(31 * ms, 21 * ms, 100.0);
        assert_eq!((rest.packets, rest.until, rest.waited_ns / 1e6), (20.0, 31 * ms, 10.0 * 5.0));
        assert!(!first.overran && !rest.overran);
    }

    #[test]
    fn what_the_sockets_cannot_hold_is_lost_and_reported() {
        let (mut sockets, ms) = (sockets(100_000.0), MILLISECOND);
        assert_eq!((sockets.take_dropped(81 * ms, 10 * ms), sockets.full_since), (0.0, None));
        assert!((sockets.take_dropped(86 * ms, 10 * ms) - 0.5).abs() < 0.002);
        let batch = sockets.read(86 * ms, 86 * ms, 1e6);
        assert_eq!((batch.packets, batch.overran, sockets.full_since), (ROOM_PACKETS, true, Some(81 * ms)));
    }
}
