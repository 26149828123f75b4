//! Works out which of its flow's probes each sealed packet is, and gives the shaper's records that probe's name.
//!
//! A probe that is delivered is the first packet of its size to have reached its egress, of those that left the ingress
//! after it was sent. A packet that is not delivered is the last of the remaining probes that were sent before it left.
//! So whatever the clients saw stays exact. At worst two probes of one flow swap their journeys, and then they were under
//! way together.

use std::collections::BTreeMap;

use neap_scenario::{Nanos, SECOND};

use crate::run::packet::Marker;
use crate::run::records::{Record, Seen};

/// A packet waits this long to be delivered, before it is named as one that is not. The recorder gives up later.
const PATIENCE: Nanos = SECOND;
/// This is twice as long as any daemon waits for a restart.
const REMEMBERED: Nanos = 8 * SECOND;

/// A packet on the wire, together with its copy if it has one.
#[derive(Default)]
struct Packet {
    /// The probe's marker, as its sender wrote it.
    name: Option<Marker>,
    /// Its records, until it has a name.
    held: Vec<Record>,
    /// When it first reaches its egress, and with which marker, until it is delivered.
    landing: Option<(Nanos, Marker)>,
}

#[derive(Default)]
struct Flow {
    /// The probes that no packet has been named after, by their times.
    unclaimed: BTreeMap<Nanos, Marker>,
    /// By the time at which each was first seen. Those before `settled` have a name, or will never get one.
    packets: BTreeMap<Nanos, Packet>,
    settled: Nanos,
}

#[derive(Default)]
pub struct Namer {
    flows: BTreeMap<u32, Flow>,
    /// The records that are ready for the recorder.
    pub named: Vec<Record>,
}

fn marker_in(seen: &mut Seen) -> Option<&mut Marker> {
    match seen {
        Seen::Hop { marker, .. } | Seen::Dropped { marker, .. } => Some(marker),
        _ => None,
    }
}

fn renamed(on_wire: Marker, Marker { sent, regular, .. }: Marker) -> Marker {
    Marker { sent, regular, ..on_wire }
}

impl Packet {
    fn release(&mut self, named: &mut Vec<Record>) {
        let Some(name) = self.name else { return };
        named.extend(std::mem::take(&mut self.held).into_iter().map(|mut record| {
            marker_in(&mut record.seen).into_iter().for_each(|it| *it = renamed(*it, name));
            record
        }));
    }

    fn bytes(&mut self) -> Option<u16> {
        Some(marker_in(&mut self.held.first_mut()?.seen)?.bytes)
    }
}

impl Flow {
    /// Names the packets that were first seen before `until`, after probes that were sent before `latest`.
    fn settle(&mut self, until: Nanos, latest: Nanos, named: &mut Vec<Record>) {
        let start = self.settled;
        self.settled = until.max(start);
        for (&seen, packet) in self.packets.range_mut(start..self.settled).filter(|it| it.1.name.is_none()) {
            let bytes = packet.bytes();
            let last = self.unclaimed.range(..latest.min(seen + 1)).rfind(|it| Some(it.1.bytes) == bytes);
            packet.name = last.map(|it| *it.0).and_then(|sent| self.unclaimed.remove(&sent));
            packet.release(named);
        }
    }

    /// Gives the marker of a probe that its client has `read` at that time, with its path.
    fn deliver(&mut self, probe: Marker, read: Nanos, named: &mut Vec<Record>) -> Option<Marker> {
        let has_landed = |(_, packet): &(&Nanos, &Packet)| {
            packet.landing.is_some_and(|(arrives, marker)| arrives <= read && marker.bytes == probe.bytes)
        };
        let mut landed = self.packets.range(probe.sent..).filter(has_landed);
        let free = landed.clone().find(|(_, packet)| packet.name.is_none_or(|it| it.sent == probe.sent));
        let seen = *free.or_else(|| landed.next())?.0;
        let packet = self.packets.get_mut(&seen)?;
        let (_, marker) = packet.landing.take()?;
        if self.unclaimed.remove(&probe.sent).is_some() && packet.name.is_none() {
            packet.name = Some(probe);
            packet.release(named);
        }
        self.settle(seen, probe.sent, named);
        Some(renamed(marker, probe))
    }
}

impl Namer {
    /// Takes the records in the order of their times. `is_last` says whether a direction leads to a flow's egress.
    pub fn take(&mut self, mut record: Record, is_last: impl Fn(u32, u32) -> bool) {
        match &mut record.seen {
            Seen::Sent { marker } => {
                _ = self.flows.entry(marker.flow).or_default().unclaimed.insert(marker.sent, *marker)
            }
            Seen::Delivered { marker, in_hosts, .. } => {
                let flow = self.flows.get_mut(&marker.flow);
                *marker =
                    flow.and_then(|it| it.deliver(*marker, record.at, &mut self.named)).unwrap_or(*marker);
                *in_hosts = None;
            }
            &mut (Seen::Hop { marker, .. } | Seen::Dropped { marker, .. }) => {
                let packet =
                    self.flows.entry(marker.flow).or_default().packets.entry(marker.sent).or_default();
                if let Seen::Hop { dir, arrives, .. } = record.seen
                    && is_last(dir, marker.flow)
                    && packet.landing.is_none_or(|(earlier, _)| arrives < earlier)
                {
                    packet.landing = Some((arrives, marker));
                }
                packet.held.push(record);
                return packet.release(&mut self.named);
            }
            _ => {}
        }
        self.named.push(record);
    }

    /// Says that there are no more records from before `now`.
    pub fn advance(&mut self, now: Nanos) {
        let forgotten = now.saturating_sub(REMEMBERED);
        for flow in self.flows.values_mut() {
            flow.settle(now.saturating_sub(PATIENCE), Nanos::MAX, &mut self.named);
            while let Some(oldest) = flow.packets.first_entry().filter(|it| *it.key() < forgotten) {
                oldest.remove();
            }
            while let Some(oldest) = flow.unclaimed.first_entry().filter(|it| *it.key() < forgotten) {
                oldest.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use neap_judge::Fate;
    use neap_scenario::MILLISECOND;

    use super::*;

    /// What becomes of a probe that is sent at some millisecond.
    #[derive(Clone, Copy)]
    enum Way {
        NoRoute,
        /// It leaves the ingress after so many milliseconds, and a tunnel drops it.
        Dropped(u64),
        /// It leaves so, and its path takes so many more.
        Delivered(u64, u64),
    }

    /// Gives for each probe the probes whose journeys it was given. Each has a path of its own.
    fn journeys(probes: &[(u64, Way)]) -> Vec<Vec<u32>> {
        let mut records = Vec::new();
        for (&(sent, way), path) in probes.iter().zip(0..) {
            let sent = sent * MILLISECOND;
            let marker = Marker {
                flow: 0,
                sent,
                path: u32::MAX,
                detour: false,
                copy: false,
                bytes: 99,
                regular: true,
            };
            let mut add = |at, seen| records.push(Record { at, seen });
            add(sent, Seen::Sent { marker });
            let (Way::Dropped(stay) | Way::Delivered(stay, _)) = way else { continue };
            let left = sent + stay * MILLISECOND + 1;
            let on_wire = Marker { sent: left, path, regular: false, ..marker };
            let Way::Delivered(_, delay) = way else {
                add(left, Seen::Dropped { marker: on_wire, fate: Fate::Lost });
                continue;
            };
            let arrives = left + delay * MILLISECOND;
            add(left, Seen::Hop { marker: on_wire, dir: 0, arrives });
            add(arrives + 1, Seen::Delivered { marker, arrived: arrives, in_hosts: None });
        }
        records.sort_by_key(|record| record.at);
        let (mut namer, mut paths) = (Namer::default(), vec![Vec::new(); probes.len()]);
        for record in records {
            namer.advance(record.at);
            namer.take(record, |_, _| true);
        }
        namer.advance(7 * SECOND);
        for record in namer.named {
            if let Seen::Dropped { marker, .. } | Seen::Delivered { marker, .. } = record.seen {
                let probe = probes.iter().position(|it| it.0 * MILLISECOND == marker.sent);
                paths[probe.filter(|_| marker.regular).unwrap()].push(marker.path);
            }
        }
        paths
    }

    #[test]
    fn each_probe_gets_its_own_journey_through_outages_waits_and_overtaking() {
        let outage = [(0, Way::Dropped(0)), (10, Way::NoRoute), (20, Way::NoRoute), (30, Way::Dropped(0))];
        assert_eq!(journeys(&outage), [vec![0], vec![], vec![], vec![3]]);
        let repair = [(0, Way::NoRoute), (10, Way::Delivered(0, 50)), (20, Way::Delivered(0, 5))];
        assert_eq!(journeys(&repair), [vec![], vec![1], vec![2]]);
        let queue = [(0, Way::Delivered(80, 5)), (10, Way::Dropped(80)), (20, Way::Delivered(80, 5))];
        assert_eq!(journeys(&queue), [[0], [1], [2]]);
        let restart =
            [(0, Way::Delivered(3000, 5)), (10, Way::Delivered(3000, 5)), (20, Way::Delivered(0, 3500))];
        assert_eq!(journeys(&restart[..2]), [[0], [1]]);
        assert_eq!(journeys(&restart[2..]), [[0]]);
    }
}
