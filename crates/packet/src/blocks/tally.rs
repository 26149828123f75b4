//! One thread's packets since its last batch. Like packets come in runs, and each run takes a lock only once.

use neap_core::{BlockId, FlowId, NodeId, Span, Ticks, Time};

use super::arrived::{Arrival, Arrivals};
use super::clock::{DATED_WITHIN, tick};
use super::repeats::Repeats;
use super::sent::{Departure, Departures};
use super::shared::Blocks;
use super::table::Key;
use crate::{IpPacket, Stamp};

/// A stamp's time wraps, so a packet that has waited for longer is stamped as if it had not.
const LONGEST_WAIT: Span = Span::secs(25);

/// The packets of one run.
#[derive(Clone, Copy, Default)]
pub(super) struct Run {
    pub packets: u32,
    pub lanes: Ticks,
    /// At the ingress, whether any is like an earlier packet. At the egress, all are or none.
    pub has_repeats: bool,
}

impl Run {
    #[inline]
    fn add(&mut self, flow: Option<FlowId>, is_repeat: bool) {
        self.packets += 1;
        flow.inspect(|it| self.lanes.insert(it.0 as u8));
        self.has_repeats |= is_repeat;
    }
}

/// The flow that last sent in each lane.
struct LastFlows([FlowId; 256]);

impl Default for LastFlows {
    fn default() -> Self {
        Self([FlowId(0); _])
    }
}

#[derive(Default)]
pub(crate) struct Tally {
    /// The time of the present batch, and how long its packets from the host have waited since they were read.
    now: Time,
    waited: Span,
    /// When the last run of departures was read and sent.
    last_departure: (Time, Time),
    /// The time in its stamps.
    stamped: u32,
    departures: Vec<(Departures, Run)>,
    arrivals: Vec<(Arrivals, Run)>,
    repeats: Repeats,
    last_flows: LastFlows,
    stripped: Vec<(NodeId, Time)>,
}

impl Tally {
    #[inline]
    pub fn set_times(&mut self, read: Time, now: Time) {
        (self.now, self.waited) = (now, now - read);
    }

    #[inline]
    pub fn depart(
        &mut self,
        blocks: &Blocks,
        now: Time,
        key: Key,
        departure: Departure,
        (flow, packet): (FlowId, &IpPacket<'_>),
    ) -> Stamp {
        let read = Time(now.0.saturating_sub(self.waited.min(LONGEST_WAIT).0));
        let is_same_time = std::mem::replace(&mut self.last_departure, (read, now)) == (read, now);
        let (run, packets) = match self.departures.last_mut() {
            Some(last) if is_same_time && (last.0.key, last.0.departure) == (key, departure) => last,
            _ => {
                let (period, waited) = (blocks.clock.period(now), self.waited);
                self.stamped = blocks.clock.stamp(read);
                let tick = tick(if waited > DATED_WITHIN { blocks.clock.stamp(now) } else { self.stamped });
                self.departures
                    .push_mut((Departures { key, period, tick, waited, departure }, Run::default()))
            }
        };
        let stamp = Stamp { block: BlockId { class: key.1, number: run.period.number }, sent: self.stamped };
        // A packet that follows another flow's stays out of the lane, or many short flows would pass for one sparse one.
        let is_same_flow = std::mem::replace(&mut self.last_flows.0[usize::from(flow.0 as u8)], flow) == flow;
        packets.add(is_same_flow.then_some(flow), self.repeats.is_repeat(flow, stamp, packet));
        stamp
    }

    /// Takes a packet that reached the host `at` that time.
    #[inline]
    pub fn arrive(
        &mut self,
        at: Time,
        ingress: NodeId,
        stamp: Stamp,
        arrival: Arrival,
        (flow, packet): (FlowId, &IpPacket<'_>),
    ) {
        let run = Arrivals { at: at.max(self.now), ingress, stamp, arrival };
        let is_repeat = arrival.stream.is_some() && self.repeats.is_repeat(flow, stamp, packet);
        let (_, packets) = match self.arrivals.last_mut() {
            Some(last) if (last.0, last.1.has_repeats) == (run, is_repeat) => last,
            _ => self.arrivals.push_mut((run, Run::default())),
        };
        packets.add(Some(flow), is_repeat);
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
