//! Gathers the readings of single seconds into periods, and finds the worst of them and the times that have none.
//!
//! A period is stored as one entry for the host, and one for each tunnel that carried traffic. So the host's entries
//! show which times were watched, and a tunnel without an entry at such a time carried nothing.

use std::collections::{BTreeMap, VecDeque};

use jiff::{SignedDuration, Timestamp};
use neap_api::control::history::{Entry, Event};

/// The length of a period with traffic.
const BRIEF: SignedDuration = SignedDuration::from_secs(10);
/// The length of a period without, so that a node at rest seldom writes. A summary of periods lasts as long.
const LONG: SignedDuration = SignedDuration::from_mins(10);
/// A summary may overrun by its last period. One that a pause has drawn out further is not found, and leaves a gap.
pub(crate) const LONGEST: SignedDuration = SignedDuration::from_mins(21);
/// Readings that are this close follow each other. The latest are also up to a second old.
const SLACK: SignedDuration = SignedDuration::from_millis(1500);
/// Bounds the memory that waits for a stuck disk.
const MOST_CLOSED: usize = 8;

#[derive(Clone)]
pub(crate) struct Period {
    host: Entry,
    /// By the peer's name and its neighbour's id.
    tunnels: BTreeMap<(Option<String>, Option<u16>), Entry>,
}

/// Draws a reading out over a later one of the same kind.
fn absorb(entry: &mut Entry, later: Entry) {
    let lasted = later.end().duration_since(entry.time).as_millis() as f64 / 1e3;
    match (&mut entry.event, later.event) {
        (Event::TunnelReading { lasted_s, reading }, Event::TunnelReading { reading: other, .. }) => {
            (*lasted_s, *reading) = (lasted, reading.merge(other));
        }
        (Event::HostReading { lasted_s, reading }, Event::HostReading { reading: other, .. }) => {
            (*lasted_s, *reading) = (lasted, reading.merge(&other));
        }
        _ => {}
    }
    // The neighbour's name may have come meanwhile.
    entry.node = later.node;
}

impl Period {
    pub fn new(host: Entry, tunnels: Vec<Entry>) -> Self {
        let keyed = |it: Entry| ((it.tunnel.clone(), it.node.as_ref().map(|node| node.id)), it);
        Self { host, tunnels: tunnels.into_iter().map(keyed).collect() }
    }

    fn length(&self) -> SignedDuration {
        self.host.end().duration_since(self.host.time)
    }

    /// It does not if the clock was stepped between the two, or if periods between them were lost.
    fn leads_up_to(&self, later: &Self) -> bool {
        later.host.time.duration_since(self.host.end()).abs() < SLACK
    }

    /// Whether nothing passed or was lost. If so, it gives the host's state, which must not change within a period.
    fn rest(&self) -> Option<[bool; 2]> {
        let Event::HostReading { reading, .. } = &self.host.event else { return None };
        (self.tunnels.is_empty() && reading.dropped == 0).then_some([reading.is_slow(), reading.drained])
    }

    fn absorb(&mut self, later: Self) {
        absorb(&mut self.host, later.host);
        for (key, entry) in later.tunnels {
            match self.tunnels.get_mut(&key) {
                Some(earlier) => absorb(earlier, entry),
                None => drop(self.tunnels.insert(key, entry)),
            }
        }
    }

    /// Works out each tunnel's share of loss. A single second has too few packets for that.
    fn finished(mut self) -> Self {
        for entry in self.tunnels.values_mut() {
            if let Event::TunnelReading { reading, .. } = &mut entry.event {
                let share = reading.lost as f64 / reading.packets.max(reading.lost).max(1) as f64;
                reading.loss = (share * 1e6).ceil() / 1e6;
            }
        }
        self
    }

    /// The host's is first. The earliest entries make way first, so a period that has lost some counts as unwatched.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        [&self.host].into_iter().chain(self.tunnels.values())
    }
}

/// The periods that have yet to reach the files.
#[derive(Default)]
pub(crate) struct Latest {
    open: Option<Period>,
    closed: VecDeque<Period>,
}

impl Latest {
    pub fn note(&mut self, second: Period) {
        let goes_on = |open: &Period| {
            open.leads_up_to(&second)
                && match open.rest() {
                    None => open.length() < BRIEF,
                    rest => rest == second.rest() && open.length() < LONG,
                }
        };
        if let Some(open) = self.open.as_mut().filter(|open| goes_on(open)) {
            return open.absorb(second);
        }
        self.close();
        self.open = Some(second);
    }

    pub fn close(&mut self) {
        self.closed.extend(self.open.take().map(Period::finished));
        if self.closed.len() > MOST_CLOSED {
            self.closed.pop_front();
        }
    }

    pub fn take_closed(&mut self) -> VecDeque<Period> {
        std::mem::take(&mut self.closed)
    }

    pub fn unsaved(&self) -> Vec<Period> {
        self.closed.iter().cloned().chain(self.open.clone().map(Period::finished)).collect()
    }
}

/// Merges periods into long ones, which reach further back in the same room.
#[derive(Default)]
pub(crate) struct Summary(pub Option<Period>);

impl Summary {
    /// Gives the summary that has ended, if one has.
    pub fn add(&mut self, period: Period) -> Option<Period> {
        match &mut self.0 {
            Some(open) if open.leads_up_to(&period) && open.length() < LONG => {
                open.absorb(period);
                None
            }
            open => open.replace(period),
        }
    }
}

pub(crate) fn overlaps(entry: &Entry, [begins, ends]: [Timestamp; 2]) -> bool {
    entry.event.is_reading() && entry.time <= ends && entry.end() >= begins
}

/// The parts of a time that none of these readings covers.
pub(crate) fn unwatched(readings: &[Entry], [mut begins, ends]: [Timestamp; 2]) -> Vec<[Timestamp; 2]> {
    let hosts = readings.iter().filter(|it| matches!(it.event, Event::HostReading { .. }));
    let mut watched = Vec::from_iter(hosts.map(|it| [it.time, it.end()]));
    watched.sort();
    if watched.is_empty() && begins <= ends {
        return vec![[begins, ends]];
    }
    let mut gaps = Vec::new();
    for [from, to] in watched.into_iter().chain([[ends; 2]]) {
        if from.min(ends).duration_since(begins) > SLACK {
            gaps.push([begins, from.min(ends)]);
        }
        begins = begins.max(to);
    }
    gaps
}

/// Whether a summary covers more than the edge of a time that has no periods.
pub(crate) fn fills(summary: &Entry, [begins, ends]: [Timestamp; 2]) -> bool {
    let shared = summary.end().min(ends).duration_since(summary.time.max(begins));
    summary.event.is_reading() && shared >= SLACK.min(ends.duration_since(begins))
}

/// For the host and each tunnel, the periods in which it had its worst delay, its worst loss, and so on.
pub(crate) fn worst<'a>(readings: impl Iterator<Item = &'a Entry>) -> Vec<Entry> {
    let mut worst = BTreeMap::new();
    for entry in readings {
        let figures = match entry.event {
            Event::TunnelReading { reading: it, .. } => {
                let (trip, fullness) = (it.round_trip_ms.unwrap_or(0.0), it.fullness.unwrap_or(0.0));
                vec![it.mbit, trip, it.excess_ms, it.loss, fullness, f64::from(it.drained)]
            }
            Event::HostReading { reading: ref it, .. } => {
                vec![
                    it.wait_ms,
                    it.host_delay_ms,
                    it.dropped.saturating_sub(it.refused) as f64,
                    it.refused as f64,
                    f64::from(it.drained),
                ]
            }
            _ => continue,
        };
        // The first figure always counts, so that all that was read is named.
        for (index, figure) in figures.into_iter().enumerate().filter(|it| it.0 == 0 || it.1 > 0.0) {
            let best = worst.entry((&entry.tunnel, index)).or_insert((figure, entry));
            if figure > best.0 {
                *best = (figure, entry);
            }
        }
    }
    let mut entries = Vec::from_iter(worst.into_values().map(|it| it.1.clone()));
    entries.sort_by(|a, b| (&a.tunnel, a.time).cmp(&(&b.tunnel, b.time)));
    entries.dedup();
    entries
}
