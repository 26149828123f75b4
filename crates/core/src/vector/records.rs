//! Spreads records along the routes. A node fetches a destination's record from its next hop whenever that
//! neighbour announces another edition than the one that the node has.
//!
//! So each node receives each record over just one link. What the destination itself says always wins in the
//! end, whatever a restart forgot or a faulty neighbour made up.

use std::sync::Arc;

use ipnet::IpNet;

use super::dest::Dest;
use super::slots::Slot;
use super::{Urgency, Vector};
use crate::wire::{Message, RecordPart};
use crate::{Edition, Event, LinkId, MAX_FOREIGN_PREFIXES, MAX_PREFIXES, NodeId, Record, Time};

impl Dest {
    fn record(&self) -> Option<&Record> {
        self.record.as_ref().map(|(_, record)| &**record)
    }

    fn has_current_record(&self) -> bool {
        self.record.as_ref().is_some_and(|(edition, _)| *edition == self.edition)
    }

    pub(super) fn record_parts(&self) -> impl Iterator<Item = Message> {
        self.record.iter().flat_map(move |(edition, record)| {
            let total = record.prefixes.len();
            let part = move |offset: usize, prefixes: &[IpNet], unknown: &[u8]| {
                Message::Record(RecordPart {
                    node: self.id,
                    edition: *edition,
                    name: record.name.clone(),
                    offset: offset as u16,
                    total: total as u16,
                    prefixes: prefixes.to_vec(),
                    roles: record.roles,
                    site: record.site.clone(),
                    unknown: unknown.to_vec(),
                })
            };
            // Unknown items may need all of a part's room, so they go ahead in a part without prefixes.
            let first = (total == 0 || !record.unknown.is_empty()).then(|| part(0, &[], &record.unknown));
            let listed = (0..total).step_by(RecordPart::PREFIXES).map(move |offset| {
                part(offset, &record.prefixes[offset..total.min(offset + RecordPart::PREFIXES)], &[])
            });
            first.into_iter().chain(listed)
        })
    }
}

impl Vector {
    pub fn record(&self, node: NodeId) -> Option<&Record> {
        self.dests[self.slot(node)?].record()
    }

    pub fn edition(&self, node: NodeId) -> Option<Edition> {
        Some(self.dests[self.slot(node)?].record.as_ref()?.0)
    }

    pub fn has_current_record(&self, node: NodeId) -> bool {
        self.slot(node).is_some_and(|slot| self.dests[slot].has_current_record())
    }

    pub fn records(&self) -> impl Iterator<Item = (NodeId, &Record)> {
        self.dests[1..].iter().filter_map(|dest| Some((dest.id, dest.record()?)))
    }

    pub fn share_record(&mut self, node: NodeId, shared: &Arc<Record>) {
        let held = self.slot(node).and_then(|slot| self.dests[slot].record.as_mut());
        if let Some((_, record)) = held.filter(|(_, record)| record == shared) {
            *record = Arc::clone(shared);
        }
    }

    pub fn set_own_record(&mut self, now: Time, record: Record, edition: Edition) {
        self.dests[0].record = Some((edition, Arc::new(record)));
        self.adopt_edition(now, 0, edition);
    }

    fn adopt_edition(&mut self, now: Time, slot: Slot, edition: Edition) {
        self.dests[slot].edition = edition;
        for peer in self.peers.iter_mut().filter(|peer| peer.is_up()) {
            peer.outbox.editions.insert(slot);
        }
        if self.dests[slot].announced.is_finite() {
            self.tell_all(now, slot, Urgency::Answer);
        }
    }

    /// Asks the next hop for that edition of the record, unless this node has it or has asked.
    pub(super) fn fetch_record(&mut self, now: Time, slot: Slot, edition: Edition) {
        let Some(link) = self.dests[slot].next_hop else { return };
        if edition == Edition::UNKNOWN {
            return;
        }
        if edition != self.dests[slot].edition {
            self.adopt_edition(now, slot, edition);
        }
        self.use_recalled_record(slot);
        if self.dests[slot].has_current_record() {
            self.fetching.remove(&slot);
            self.pass_record_on(now, slot);
        } else if self.fetching.insert(slot, (link, edition)) != Some((link, edition)) {
            let outbox = &mut self.peers[link.index()].outbox;
            outbox.wanted_records.insert(slot);
            outbox.expedite(now, Urgency::Answer);
        }
    }

    pub fn hear_want(&mut self, now: Time, link: LinkId, node: NodeId) {
        if let Some(slot) = self.slot(node) {
            self.peers[link.index()].outbox.promised_records.insert(slot);
            self.dests[slot].record_wanted = true;
            if self.dests[slot].has_current_record() {
                self.pass_record_on(now, slot);
            }
        }
    }

    /// Sends the record to the neighbours that have asked for it. If it is already out of date, they are still
    /// owed the next one.
    fn pass_record_on(&mut self, now: Time, slot: Slot) {
        let dest = &mut self.dests[slot];
        if !dest.record_wanted {
            return;
        }
        dest.record_wanted = !dest.has_current_record();
        for outbox in self.peers.iter_mut().map(|peer| &mut peer.outbox) {
            if outbox.promised_records.contains(slot) {
                outbox.owed_records.insert(slot);
                outbox.expedite(now, Urgency::Answer);
            }
            if !dest.record_wanted {
                outbox.promised_records.remove(slot);
            }
        }
    }

    pub fn hear_record(&mut self, now: Time, link: LinkId, part: RecordPart) {
        let partial = &mut self.peers[link.index()].partial;
        let whole = match partial.take() {
            Some(mut start)
                if (start.node, start.edition, start.prefixes.len())
                    == (part.node, part.edition, part.offset.into()) =>
            {
                start.append(part);
                Some(start)
            }
            _ => Some(part).filter(|part| part.offset == 0),
        };
        let fits = |whole: &RecordPart| (whole.prefixes.len()..=MAX_PREFIXES).contains(&whole.total.into());
        let Some(whole) = whole.filter(fits) else {
            self.counters.nonsense += 1;
            return;
        };
        if whole.prefixes.len() < whole.total.into() {
            *partial = Some(whole);
            return;
        }
        // An answer that a newer edition has overtaken is taken too. Otherwise a record that changes more often
        // than once in a round trip would never arrive.
        let asked = |&slot: &Slot| {
            let dest = &self.dests[slot];
            let is_answer = self.fetching.get(&slot).is_some_and(|&(from, _)| from == link);
            !dest.has_current_record() && (dest.edition == whole.edition || is_answer)
        };
        let Some(slot) = self.slot(whole.node).filter(asked) else { return };
        let (edition, record) = (whole.edition, whole.into_record());
        if !self.has_room_for(record.prefixes.len()) {
            self.counters.nonsense += 1;
            return;
        }
        if self.fetching.get(&slot).is_some_and(|&(_, expected)| expected == edition) {
            self.fetching.remove(&slot);
        }
        self.replace_record(slot, Some((edition, record)));
        self.pass_record_on(now, slot);
    }

    pub(super) fn has_room_for(&self, prefixes: usize) -> bool {
        self.foreign_prefixes + prefixes <= MAX_FOREIGN_PREFIXES
    }

    pub(super) fn replace_record(&mut self, slot: Slot, new: Option<(Edition, Record)>) {
        let dest = &mut self.dests[slot];
        let record = new.as_ref().map(|(_, record)| record);
        if dest.record() != record {
            self.foreign_prefixes -= dest.record().map_or(0, |it| it.prefixes.len());
            self.foreign_prefixes += record.map_or(0, |it| it.prefixes.len());
            self.events.push_back(Event::Record(dest.id));
        }
        dest.record = new.map(|(edition, record)| (edition, Arc::new(record)));
    }
}
