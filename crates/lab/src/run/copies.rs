//! Joins the journeys of a protected probe and its copy into one outcome, and finds probes that arrive twice.

use std::collections::{BTreeMap, VecDeque};

use neap_judge::Fate;
use neap_packet::{contents, pieces};
use neap_scenario::{Nanos, SECOND};

use super::findings::Outcome;

/// One of the two waits this long after its sending for the outcome of the other. That covers the time after which the
/// recorder gives a probe up, as it must an original that the egress had no use for.
const PATIENCE: Nanos = 4 * SECOND;
/// No daemon keeps a packet for nearly this long.
const REMEMBERED: Nanos = 15 * SECOND;

/// Tells which of the datagrams on one direction of a tunnel are copies.
#[derive(Default)]
pub struct CopyReader {
    is_copy: bool,
}

impl CopyReader {
    /// It must see every datagram, since only the first of a packet's pieces has the header.
    pub fn is_copy(&mut self, datagram: &mut [u8]) -> bool {
        let is_copy = |bytes: &mut [u8]| contents(bytes).is_ok_and(|(options, _)| options.is_copy());
        if !pieces::is_piece(datagram) {
            return is_copy(datagram);
        }
        self.is_copy = pieces::start_of_datagram(datagram).map_or(self.is_copy, is_copy);
        self.is_copy
    }
}

/// The outcomes that wait for their twins', by time of sending and flow.
#[derive(Default)]
pub struct Twins(BTreeMap<(Nanos, u32), Outcome>);

impl Twins {
    /// Takes an original that was not delivered, or a copy that was. Gives both, in that order, once both are here.
    pub fn add(&mut self, outcome: Outcome) -> Option<(Outcome, Outcome)> {
        let key = (outcome.sent, outcome.flow);
        match self.0.remove(&key) {
            Some(other) if other.copy && !outcome.copy => return Some((outcome, other)),
            Some(other) if outcome.copy && !other.copy => return Some((other, outcome)),
            other => self.0.insert(key, other.unwrap_or(outcome)),
        };
        None
    }

    /// Gives the originals whose copies have not arrived either.
    pub fn give_up(&mut self, now: Nanos) -> Vec<Outcome> {
        let overdue = self.0.extract_if(..(now.saturating_sub(PATIENCE), 0), |_, _| true);
        overdue.map(|(_, outcome)| outcome).filter(|outcome| outcome.fate != Fate::Delivered).collect()
    }
}

/// For each flow, when the probes that have lately arrived were sent, in ascending order.
pub struct Arrived(Vec<VecDeque<Nanos>>);

impl Arrived {
    pub fn new(flows: usize) -> Self {
        Self(vec![VecDeque::new(); flows])
    }

    /// Notes a probe, and says whether it has arrived before.
    pub fn is_duplicate(&mut self, flow: u32, sent: Nanos) -> bool {
        let Some(times) = self.0.get_mut(flow as usize) else { return false };
        while times.pop_front_if(|first| *first + REMEMBERED < sent).is_some() {}
        let place = if times.back() < Some(&sent) { Err(times.len()) } else { times.binary_search(&sent) };
        place.inspect_err(|&place| times.insert(place, sent)).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_duplicate_is_found_in_any_order_and_only_within_its_flow() {
        let mut arrived = Arrived::new(2);
        let probes = [(0, 5), (0, 3), (1, 5), (0, 9), (0, 3), (0, 9), (0, 4)];
        let found = probes.map(|(flow, second)| arrived.is_duplicate(flow, second * SECOND));
        assert_eq!(found, [false, false, false, false, true, true, false]);
    }
}
