//! One thread's packets since its last batch. Like packets come in runs, and each run takes a lock only once.

use neap_core::{BlockId, NodeId, Span, Time};

use super::arrived::{Arrival, Arrivals};
use super::clock::{DATED_WITHIN, tick};
use super::sent::{Departure, Departures};
use super::shared::Blocks;
use super::table::Key;
use crate::Stamp;

/// A stamp's time wraps, so a packet that has waited for longer is stamped as if it had not.
const LONGEST_WAIT: Span = Span::secs(25);

#[derive(Default)]
pub(crate) struct Tally {
    /// The time of the present batch, and how long its packets from the host have waited since they were read.
    now: Time,
    waited: Span,
    /// When the last run of departures was read and sent.
    last_departure: (Time, Time),
    /// The time in its stamps.
    stamped: u32,
    departures: Vec<(Departures, u32)>,
    arrivals: Vec<(Arrivals, u32)>,
    stripped: Vec<(NodeId, Time)>,
}

impl Tally {
    #[inline]
    pub fn set_times(&mut self, read: Time, now: Time) {
        (self.now, self.waited) = (now, now - read);
    }

    #[inline]
    pub fn depart(&mut self, blocks: &Blocks, now: Time, key: Key, departure: Departure) -> Stamp {
        let read = Time(now.0.saturating_sub(self.waited.min(LONGEST_WAIT).0));
        let is_same_time = std::mem::replace(&mut self.last_departure, (read, now)) == (read, now);
        let (run, packets) = match self.departures.last_mut() {
            Some(last) if is_same_time && (last.0.key, last.0.departure) == (key, departure) => last,
            _ => {
                let (period, waited) = (blocks.clock.period(now), self.waited);
                self.stamped = blocks.clock.stamp(read);
                let tick = tick(if waited > DATED_WITHIN { blocks.clock.stamp(now) } else { self.stamped });
                self.departures.push_mut((Departures { key, period, tick, waited, departure }, 0))
            }
        };
        *packets += 1;
        Stamp { block: BlockId { class: key.1, number: run.period.number }, sent: self.stamped }
    }

    /// Takes a packet that reached the host `at` that time.
    #[inline]
    pub fn arrive(&mut self, at: Time, ingress: NodeId, stamp: Stamp, arrival: Arrival) {
        let run = Arrivals { at: at.max(self.now), ingress, stamp, arrival };
        match self.arrivals.last_mut() {
            Some((last, packets)) if *last == run => *packets += 1,
            _ => self.arrivals.push((run, 1)),
        }
    }

    /// Takes a packet that has lost its stamp on the way.
    pub fn arrive_stripped(&mut self, at: Time, ingress: NodeId) {
        if self.stripped.last().is_none_or(|last| last.0 != ingress) {
            self.stripped.push((ingress, at.max(self.now)));
        }
    }

    pub fn flush(&mut self, blocks: &Blocks) {
        self.departures.drain(..).for_each(|(run, packets)| blocks.sent.add(run, packets));
        self.arrivals.drain(..).for_each(|(run, packets)| blocks.arrived.add(&blocks.clock, run, packets));
        self.stripped.drain(..).for_each(|(ingress, at)| blocks.arrived.note_stripped(at, ingress));
    }
}
