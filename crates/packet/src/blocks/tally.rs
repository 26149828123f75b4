//! One thread's packets since its last batch. Like packets come in runs, and each run takes a lock only once.

use neap_core::{BlockId, FlowId, NodeId, Span, Time};

use super::arrived::{Arrival, Arrivals};
use super::clock::{DATED_WITHIN, tick};
use super::pairings::KnownPairings;
use super::probes::Probe;
use super::sent::{Departure, Departures};
use super::shared::Blocks;
use super::table::{Key, MAY_EXPIRE};
use crate::ip::IpPacket;
use crate::options::Stamp;

/// A stamp's time wraps, so a packet that has waited for longer is stamped as if it had not.
const LONGEST_WAIT: Span = Span::secs(25);

#[derive(Default)]
pub(crate) struct Tally {
    /// The time of the present batch, and how long its packets from the host have waited since they were read.
    now: Time,
    waited: Span,
    /// They may have waited this long in the device.
    pub unread_for: Span,
    /// When the last run of departures was read and sent.
    last_departure: (Time, Time),
    /// The time in its stamps.
    stamped: u32,
    /// The runs with their numbers of packets, and the flows of all those packets in order.
    departures: Vec<(Departures, usize)>,
    departed: Vec<FlowId>,
    arrivals: Vec<(Arrivals, usize)>,
    arrived: Vec<FlowId>,
    /// The departed packets that have a low TTL.
    probes: Vec<Probe>,
    stripped: Vec<(NodeId, Time)>,
    /// The destination of each packet that the tenants forbade.
    pub forbidden: Vec<NodeId>,
    pub pairings: KnownPairings,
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
                let longest_wait = waited.max(self.unread_for);
                self.departures
                    .push_mut((Departures { key, period, tick, waited, longest_wait, departure }, 0))
            }
        };
        let stamp = Stamp { block: BlockId { class: key.1, number: run.period.number }, sent: self.stamped };
        *packets += 1;
        self.departed.push(flow);
        if key.1 & MAY_EXPIRE != 0 {
            self.probes.push(Probe::new(flow, packet));
        }
        stamp
    }

    /// Takes a packet that reached the host `at` that time.
    #[inline]
    pub fn arrive(&mut self, at: Time, ingress: NodeId, stamp: Stamp, arrival: Arrival, flow: FlowId) {
        let run = Arrivals { at: at.max(self.now), ingress, stamp, arrival };
        match self.arrivals.last_mut() {
            Some((last, packets)) if *last == run => *packets += 1,
            _ => self.arrivals.push((run, 1)),
        }
        self.arrived.push(flow);
    }

    /// Takes a packet that has lost its stamp on the way.
    pub fn arrive_stripped(&mut self, at: Time, ingress: NodeId) {
        if self.stripped.last().is_none_or(|last| last.0 != ingress) {
            self.stripped.push((ingress, at.max(self.now)));
        }
    }

    pub fn flush(&mut self, blocks: &Blocks) {
        let (mut flows, mut probes) = (&self.departed[..], &self.probes[..]);
        for (run, packets) in self.departures.drain(..) {
            let low = if run.key.1 & MAY_EXPIRE != 0 { packets } else { 0 };
            blocks.sent.add(run, &flows[..packets], &probes[..low]);
            (flows, probes) = (&flows[packets..], &probes[low..]);
        }
        let mut flows = &self.arrived[..];
        for (run, packets) in self.arrivals.drain(..) {
            blocks.arrived.add(&blocks.clock, run, &flows[..packets]);
            flows = &flows[packets..];
        }
        if !self.forbidden.is_empty() {
            let mut counts = blocks.forbidden.lock();
            self.forbidden.drain(..).for_each(|dest| *counts.entry(dest).or_default() += 1);
        }
        self.departed.clear();
        self.arrived.clear();
        self.probes.clear();
        self.stripped.drain(..).for_each(|(ingress, at)| blocks.arrived.note_stripped(at, ingress));
    }
}
