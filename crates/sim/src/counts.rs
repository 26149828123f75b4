//! The counters that a node's forwarding plane would keep, made from fluid rates.
//!
//! A count is a straight line in time, replaced whenever its rate changes, so reading one costs a
//! multiplication. Readings are whole packets, so a thin flow shows as one packet now and then.

use neap_core::{CopyCount, Count, Unyielding};
use neap_scenario::Nanos;

/// A number of bits that grows steadily from `since`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ramp {
    pub since: Nanos,
    pub bits: f64,
    pub bps: f64,
}

impl Ramp {
    pub fn bits_at(&self, now: Nanos) -> f64 {
        self.bits + self.bps * seconds_since(self.since, now)
    }

    /// Returns the bits so far, and counts on from zero.
    pub fn take(&mut self, now: Nanos) -> f64 {
        self.set_rate(now, self.bps);
        std::mem::take(&mut self.bits)
    }

    pub fn set_rate(&mut self, now: Nanos, bps: f64) {
        *self = Self { since: now, bits: self.bits_at(now), bps };
    }
}

fn seconds_since(since: Nanos, now: Nanos) -> f64 {
    1e-9 * now.saturating_sub(since) as i64 as f64
}

/// The protected packets from one ingress to one egress: all of them, and those that lost only their original, only their
/// copy, and both. Each kind of loss is rounded by itself, so that rounding never passes for a loss.
#[derive(Clone, Copy, Debug, Default)]
pub struct CopyTally([Ramp; 4]);

impl CopyTally {
    /// One flow's packets a second of each kind change.
    pub fn replace(&mut self, now: Nanos, old: [f64; 4], new: [f64; 4]) {
        for (kind, ramp) in self.0.iter_mut().enumerate() {
            ramp.set_rate(now, (ramp.bps - old[kind] + new[kind]).max(0.0));
        }
    }

    pub fn at(&self, now: Nanos) -> CopyCount {
        let [all, original, copy, both] = self.0.map(|ramp| ramp.bits_at(now) as u64);
        let [numbered, originals, copies, delivered] =
            [0, original + both, copy + both, both].map(|lost| all.saturating_sub(lost) as u32);
        CopyCount { numbered, originals, copies, delivered }
    }
}

/// A fluid's packets a second, and their mean size.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Stream {
    pub pps: f64,
    pub packet_bytes: f64,
}

impl Stream {
    pub fn new(bps: f64, packet_bytes: f64) -> Self {
        if bps > 0.0 { Self { pps: bps / (8.0 * packet_bytes), packet_bytes } } else { Self::default() }
    }

    pub fn bps(self) -> f64 {
        8.0 * self.pps * self.packet_bytes
    }

    pub fn thinned(self, share: f64) -> Self {
        Self { pps: self.pps * share, ..self }
    }
}

/// A count of whole packets that follows a stream from `since`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub since: Nanos,
    pub count: Count,
    /// How much of the next packet had come by `since`.
    pub part: f64,
    pub stream: Stream,
}

impl Tally {
    pub fn at(&self, now: Nanos) -> Count {
        let packets = self.beyond_count(now) as i64 as f64;
        let bytes = packets * self.stream.packet_bytes + 0.5;
        plus(self.count, Count { packets: packets as u64, bytes: bytes as u64 })
    }

    /// The packets since `count`, with the part of one that is not yet whole.
    pub fn beyond_count(&self, now: Nanos) -> f64 {
        self.part + self.stream.pps * seconds_since(self.since, now)
    }

    pub fn set_stream(&mut self, now: Nanos, stream: Stream) {
        if stream != self.stream {
            *self = Self { since: now, count: self.at(now), part: self.beyond_count(now).fract(), stream };
        }
    }
}

pub fn plus(a: Count, b: Count) -> Count {
    Count { packets: a.packets.wrapping_add(b.packets), bytes: a.bytes.wrapping_add(b.bytes) }
}

/// Nothing if `b` is the larger.
pub fn minus(a: Count, b: Count) -> Count {
    Count { packets: a.packets.saturating_sub(b.packets), bytes: a.bytes.saturating_sub(b.bytes) }
}

fn larger(a: Count, b: Count) -> Count {
    Count { packets: a.packets.max(b.packets), bytes: a.bytes.max(b.bytes) }
}

/// The data that a node has received on one link.
#[derive(Clone, Copy, Debug, Default)]
pub struct Received {
    /// All that has come out of the tunnel since the run began.
    arrived: Tally,
    /// The least that `arrived` may read, so that a correction never takes the count back.
    floor: Count,
    /// Whether the link is inside an epoch. Nothing is counted while it is not.
    counting: bool,
    /// The count, and the arrivals, when `counting` last changed.
    count_then: Count,
    arrived_then: Count,
}

impl Received {
    /// From `tally.since` on, arrivals follow `tally`.
    pub fn follow(&mut self, tally: Tally) {
        self.floor = self.arrived(tally.since);
        self.arrived = tally;
    }

    /// The count as a control packet found it, which had the data `ahead` in front of it in the tunnel.
    pub fn behind(&mut self, ahead: Count) -> Count {
        if self.counting && minus(self.arrived_then, ahead) != Count::default() {
            // The tally had run ahead of the truth when counting began, and would hide as much data again.
            (self.arrived_then, self.floor) = (ahead, ahead);
        }
        self.floor = larger(self.floor, ahead);
        self.counted(ahead)
    }

    pub fn at(&self, now: Nanos) -> Count {
        self.counted(self.arrived(now))
    }

    pub fn set_counting(&mut self, now: Nanos, counting: bool) {
        if counting != self.counting {
            let arrived = self.arrived(now);
            (self.count_then, self.arrived_then, self.counting) = (self.counted(arrived), arrived, counting);
        }
    }

    fn arrived(&self, now: Nanos) -> Count {
        larger(self.arrived.at(now), self.floor)
    }

    fn counted(&self, arrived: Count) -> Count {
        if self.counting { plus(self.count_then, minus(arrived, self.arrived_then)) } else { self.count_then }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct LinkCounts {
    /// What earlier processes put on the wire.
    pub sent_before: Count,
    pub received: Received,
    /// What the queue in front of the link drops, and what bulk flows offer it.
    pub dropped: Tally,
    pub bulk: Ramp,
    pub bulk_flows: f64,
    pub unyielding: Unyielding,
    pub is_mixed: bool,
    /// The repair packets that have gone into the link.
    pub repair: Ramp,
}

impl LinkCounts {
    /// A new process counts from zero. `sent` is all that the wire was ever given.
    pub fn restart(&mut self, sent: Count) {
        self.sent_before = sent;
        (self.received.count_then, self.received.counting) = (Count::default(), false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tally_that_ran_ahead_before_an_epoch_hides_none_of_its_data() {
        let (mut received, count) = (Received::default(), |packets| Count { packets, bytes: 500 * packets });
        received.follow(Tally { count: count(150), ..Tally::default() });
        received.set_counting(0, true);
        received.follow(Tally { since: 1, count: count(100), ..Tally::default() });
        assert_eq!([100, 110].map(|ahead| received.behind(count(ahead))), [count(0), count(10)]);
    }
}
