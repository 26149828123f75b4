//! What the copies of a protected flow would hide from its [`Track`]: that they come later than their originals would
//! have, and that the originals are dark.

use std::ops::Range;

use neap_scenario::{Hop, Nanos};

use crate::terms::SETTLING;
use crate::timeline::Timeline;
use crate::track::{AFTERMATH, IN_QUEUE, Track};
use crate::{Fate, Packet};

#[derive(Clone, Copy)]
pub enum Carrier {
    Originals,
    Copies,
}

#[derive(Default)]
pub struct Cover {
    /// With real packets, the flow's track as it would be without copies.
    pub originals: Track,
    /// Times of sending, each with the delay after which the far host had the packet.
    delays: Vec<(Nanos, Nanos)>,
    /// In the simulator, the delay of each carrier from each time on. One that does not arrive has none.
    changes: Vec<(Nanos, Carrier, Option<Nanos>)>,
}

impl Cover {
    pub fn set_delay(&mut self, at: Nanos, carrier: Carrier, delay: Option<Nanos>) {
        self.changes.push((at, carrier, delay));
    }

    /// Takes the journey of a real original, and the time at which the far host had it or its copy.
    pub fn add_packet(&mut self, timeline: &Timeline, original: &Packet<Hop>, arrived: Option<Nanos>) {
        let &Packet { flow, sent, last_seen, nodes, fate, .. } = original;
        let is_near_event = timeline.phase(sent.saturating_sub(SETTLING)) < timeline.phase(sent + AFTERMATH);
        self.delays.extend(arrived.filter(|_| is_near_event).map(|at| (sent, at.saturating_sub(sent))));
        // The egress drops an original that its copy has overtaken, although its path works.
        let reached_egress = |&[from, to]: &[Hop; 2]| {
            let works = |dir| timeline.failed_since(dir, timeline.kind(flow), last_seen).is_none();
            to.node() == timeline.scenario.flows[flow].to
                && timeline.scenario.dir(from.node(), to).is_some_and(works)
        };
        let is_overtaken = arrived.is_some() && nodes.last_chunk().is_some_and(reached_egress);
        let fate = if is_overtaken { Fate::Delivered } else { fate };
        self.originals.add_packet(timeline, &Packet { fate, ..*original });
    }

    /// Call it at the end of the run, before [`Self::lag`].
    pub fn close(&mut self) {
        let mut delays = [None; 2];
        self.changes.sort_by_key(|it| it.0);
        for instant in self.changes.chunk_by(|a, b| a.0 == b.0) {
            instant.iter().for_each(|&(_, carrier, delay)| delays[carrier as usize] = delay);
            self.delays.extend(delays.into_iter().flatten().min().map(|delay| (instant[0].0, delay)));
        }
        self.delays.sort_unstable();
    }

    /// The most by which the delay rose from one arrival to the next during an outage. An outage goes by the times of
    /// sending, so the far host has waited for this much longer.
    pub fn lag(&self, outage: Range<Nanos>) -> Nanos {
        let place = |time| self.delays.partition_point(|it| it.0 < time);
        let first = place(outage.start.saturating_sub(AFTERMATH)).saturating_sub(1);
        let rise = |&[(last_sent, last_delay), (sent, delay)]: &[(Nanos, Nanos); 2]| {
            let is_struck = sent + last_delay + IN_QUEUE >= outage.start && last_sent < outage.end;
            is_struck.then(|| delay.saturating_sub(last_delay))
        };
        self.delays[first..place(outage.end + AFTERMATH)].array_windows().filter_map(rise).max().unwrap_or(0)
    }
}
