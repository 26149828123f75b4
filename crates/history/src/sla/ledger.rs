//! Which nodes must have records of which times, and which of those records are known to exist.
//!
//! A node that has lost its disk, or has left the fleet, cannot say that anything is missing. So each node notes in its
//! own records which neighbours it had, and a gateway notes whose records it has copied. Whoever adds the fleet's
//! figures up takes the second from the first, and what remains is missing.

use std::collections::BTreeMap;
use std::ops::Range;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

/// Two hosts' clocks count as agreeing if they differ by no more than the length of a block, by which packets are dated.
pub(super) const SAME_CLOCK_S: i64 = 2;
/// A member owes no records of its last so many seconds. If it dies, that covers the time since the last copy, and the
/// time until its gateway notices.
pub(super) const UNCOPIED_S: i64 = 20;

/// A new node has its first tunnel within so many seconds.
const MET_WITHIN_S: i64 = 60;

/// A node that this one has a tunnel to.
#[derive(Clone)]
pub struct Neighbour {
    pub id: u16,
    pub site: String,
    /// It has been a neighbour from this time on.
    pub since: Timestamp,
    pub is_member: bool,
}

/// Spans of seconds since 1970. They are in order, and none touches the next.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Spans(Vec<Range<i64>>);

impl Spans {
    fn add(&mut self, new: Range<i64>) {
        if !new.is_empty() {
            let touched = self.0.partition_point(|it| it.end < new.start)
                ..self.0.partition_point(|it| it.start <= new.end);
            let join = |all: Range<i64>, it: &Range<i64>| all.start.min(it.start)..all.end.max(it.end);
            let joined = self.0.get(touched.clone()).unwrap_or_default().iter().fold(new, join);
            self.0.splice(touched.start..touched.end.max(touched.start), [joined]);
        }
    }

    fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|it| self.add(it.clone()));
    }

    /// The earliest part of `span` that is in none of these.
    fn first_gap(&self, span: Range<i64>) -> Option<Range<i64>> {
        let around = self.0.iter().find(|it| it.contains(&span.start));
        let start = around.map_or(span.start, |it| it.end);
        let next = self.0.iter().map(|it| it.start).find(|&it| it > start);
        Some(start..next.map_or(span.end, |it| it.min(span.end))).filter(|it| !it.is_empty())
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Ledger {
    /// By site and id, when a node was in the fleet. The empty name stands for a site that is not known.
    owed: BTreeMap<(String, u16), Spans>,
    /// By id, the times whose records exist, or in which the node is known to have sent nothing.
    kept: BTreeMap<u16, Spans>,
    /// By id, when a node became a neighbour, and the [reading](super::clocks) of the clock that says so.
    met: BTreeMap<u16, (i64, u32)>,
}

/// The first time for which a node's records are missing.
pub(super) struct Debt<'a> {
    pub id: u16,
    pub site: Option<&'a str>,
    pub seconds: Range<i64>,
}

impl Ledger {
    pub fn owe(&mut self, neighbour: &Neighbour, until: i64) {
        let key = (neighbour.site.clone(), neighbour.id);
        self.owed.entry(key).or_default().add(neighbour.since.as_second()..until);
    }

    /// Notes a neighbour that is new at `now`, when this node's clock has this `reading`.
    pub fn meet(&mut self, neighbour: &Neighbour, now: i64, reading: u32) {
        if now - neighbour.since.as_second() < MET_WITHIN_S {
            self.met.insert(neighbour.id, (neighbour.since.as_second(), reading));
        }
    }

    /// A node's records `began` then by its own clock, which had this `reading`. If that was just before it was met, by
    /// the clock of the neighbour that met it, it was new and has lost nothing. Both times must lie in the `span`, or
    /// its first records would be on the wrong side of an edge at which it has no reading.
    pub fn keep_if_new(&mut self, id: u16, began: i64, reading: u32, span: Range<i64>) {
        let is_inside = |it: &&(i64, u32)| span.contains(&it.0) && span.contains(&began);
        let Some(&(met, theirs)) = self.met.get(&id).filter(is_inside) else { return };
        let ahead_s = i64::from(reading.wrapping_sub(theirs).cast_signed()) / 1_000_000;
        if (met - MET_WITHIN_S..=met + SAME_CLOCK_S).contains(&began.saturating_sub(ahead_s)) {
            self.keep(id, met..began);
        }
    }

    pub fn keep(&mut self, id: u16, seconds: Range<i64>) {
        let widened = seconds.start.saturating_sub(SAME_CLOCK_S)..seconds.end.saturating_add(SAME_CLOCK_S);
        self.kept.entry(id).or_default().add(widened);
    }

    pub fn merge(&mut self, other: Self) {
        for (id, met) in other.met {
            self.met.entry(id).and_modify(|it| *it = met.min(*it)).or_insert(met);
        }
        other.owed.into_iter().for_each(|(key, spans)| self.owed.entry(key).or_default().merge(&spans));
        other.kept.into_iter().for_each(|(id, spans)| self.kept.entry(id).or_default().merge(&spans));
    }

    /// Makes the ledger smaller, at the price that any missing records cast doubt on all sites.
    pub fn forget_sites(&mut self) {
        for ((_, id), spans) in std::mem::take(&mut self.owed) {
            self.owed.entry((String::new(), id)).or_default().merge(&spans);
        }
    }

    pub fn debts(&self, within: Range<i64>) -> impl Iterator<Item = Debt<'_>> {
        self.owed.iter().filter_map(move |((site, id), owed)| {
            let nothing = Spans::default();
            let kept = self.kept.get(id).unwrap_or(&nothing);
            let mut parts = owed.0.iter().map(|it| it.start.max(within.start)..it.end.min(within.end));
            let seconds = parts.find_map(|it| kept.first_gap(it))?;
            Some(Debt { id: *id, site: Some(site.as_str()).filter(|it| !it.is_empty()), seconds })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spans_agree_with_a_set_of_seconds() {
        let all = || (0..7).flat_map(|start| (start..7).map(move |end| start..end));
        for (a, b, c) in all()
            .flat_map(|a| all().map(move |b| (a.clone(), b)))
            .flat_map(|(a, b)| all().map(move |c| (a.clone(), b.clone(), c)))
        {
            let (mut spans, added) = (Spans::default(), [a, b, c]);
            added.iter().for_each(|it| spans.add(it.clone()));
            let is_missing = |second: &i64| added.iter().all(|it| !it.contains(second));
            let gap = (1..6).skip_while(|it| !is_missing(it)).take_while(is_missing);
            assert!(spans.first_gap(1..6).unwrap_or_default().eq(gap), "{added:?}");
        }
    }
}
