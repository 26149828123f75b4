//! The *memento* is what a node saves when it stops, to spare its next run two round trips. It holds the
//! other nodes' records and this node's own seqno.
//!
//! Neither is a route, so safe restart does not depend on them. A saved record is used only once a neighbour
//! has announced its edition afresh, and a destination may start with any seqno.

use std::collections::BTreeMap;

use super::slots::Slot;
use super::{Recalled, Vector};
use crate::Label;
use crate::wire::{Message, RecordPart, Request};

impl Vector {
    /// Encodes the memento as protocol messages, because every later version can read those.
    pub fn memento(&self) -> Vec<u8> {
        let mut out = Vec::new();
        // The seqno is saved as a request for a label under rank 1, which our present label just meets.
        let bound = Label::new(self.dests[0].label.seqno(), 1);
        Message::Request(Request { dest: self.me(), bound, repair: false, relays: 0 }).encode(&mut out);
        self.dests[1..].iter().flat_map(|dest| dest.record_parts()).for_each(|part| part.encode(&mut out));
        // A group that is open is saved as a wish for its record, which version 0.4.0 passes over here.
        let open = self.groups.served.iter().filter(|(_, gateway)| gateway.open_until.is_some());
        open.for_each(|(&group, _)| Message::WantRecord(group).encode(&mut out));
        out
    }

    /// Reads a memento, in place of any that was read before. Parts that cannot be decoded are left out.
    pub fn recall(&mut self, memento: &[u8]) {
        let (mut messages, mut records) = (Vec::new(), BTreeMap::<_, RecordPart>::new());
        let _ = Message::decode_all(memento, &mut messages);
        self.groups.were_open.clear();
        for message in messages {
            match message {
                Message::WantRecord(group) => _ = self.groups.were_open.insert(group),
                Message::Request(Request { dest, bound, .. }) if dest == self.me() => {
                    self.dests[0].label = self.dests[0].label.min(Label::new(bound.seqno(), 0));
                }
                Message::Record(part) => match records.get_mut(&part.node) {
                    Some(start) => start.append(part),
                    None => _ = records.insert(part.node, part),
                },
                _ => {}
            }
        }
        records.retain(|_, whole| whole.prefixes.len() == usize::from(whole.total));
        self.recalled = Recalled(records);
    }

    /// Adopts the last run's record for a destination, if its edition is the one that has now been announced.
    pub(super) fn use_recalled_record(&mut self, slot: Slot) {
        let dest = &self.dests[slot];
        let recalled = self.recalled.0.remove(&dest.id).filter(|whole| whole.edition == dest.edition);
        if let Some((edition, record)) = recalled.map(|whole| (whole.edition, whole.into_record()))
            && self.has_room_for(record.prefixes.len())
        {
            self.replace_record(slot, Some((edition, record)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;
    use crate::wire::Update;
    use crate::{Edition, EpochTag, Law, LinkId, Metric, Port, Record, Span, Time};

    const NOW: Time = Time(1);

    /// The routes of node 1, which has recalled the `memento`. Its one neighbour announces nodes 2 and 3 with
    /// these editions.
    fn hearing(memento: &[u8], editions: [u32; 2]) -> Vector {
        let (mut vector, link) = (Vector::new(NodeId(1), Law::NEAP), LinkId(0));
        vector.recall(memento);
        assert_eq!(vector.records().count(), 0);
        vector.widen();
        let port = Port {
            neighbour: NodeId(2),
            inbound: EpochTag(1),
            outbound: EpochTag(1),
            capabilities: crate::Capabilities::OURS,
            is_metered: false,
        };
        vector.link_up(NOW, link, port, Metric(10), Metric(10));
        for (dest, edition) in [NodeId(2), NodeId(3)].into_iter().zip(editions.map(|it| Some(Edition(it)))) {
            let (metric, label, settle) = (Metric(5), Label::new(0, 5), Span::ZERO);
            vector.hear(
                NOW,
                link,
                NOW,
                Update { dest, metric, label, settle, after_failure: false, edition },
            );
        }
        vector.choose(NOW);
        vector
    }

    #[test]
    fn a_record_comes_back_only_if_its_edition_is_announced_afresh_and_the_seqno_comes_back() {
        let mut old = hearing(&[], [7, 8]);
        let prefixes = (0..100).map(|nth| format!("10.0.{nth}.0/24").parse().unwrap()).collect();
        let record = Record { name: "far".into(), prefixes, ..Record::default() };
        for (slot, edition) in [(1, 7), (2, 8)] {
            old.replace_record(slot, Some((Edition(edition), record.clone())));
        }
        old.dests[0].label = Label::new(4, 0);
        let new = hearing(&old.memento(), [7, 9]);
        assert_eq!([2, 3].map(|id| new.record(NodeId(id))), [Some(&record), None]);
        assert_eq!(new.dests[0].label, Label::new(4, 0));
        assert_eq!(hearing(&old.memento()[..400], [7, 8]).records().count(), 0, "one that is cut short");
    }
}
