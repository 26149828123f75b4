//! The stored form of a minute, or of an hour's summary.
//!
//! A file is a row of frames. Each has [`MAGIC`], the length and the CRC-32 of its body, and the body, which is a
//! [`Record`] in postcard's encoding, deflated. Lists of its rows' possible gaps and busiest minutes, and of its
//! sites' forbidden packets, may follow it, and then a byte which says that the rows are by tenant. After that come
//! the node's sites, its clock's reading, its ledger, the seconds in which packets for each site were lost, and
//! its mark.
//! A reader skips whatever is no sound frame, so a torn write or a later version's frame costs only its own minute.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use jiff::Timestamp;
use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use neap_api::control::sla::Reason;
use serde::{Deserialize, Serialize};

use super::ledger::Ledger;
use super::minutes::MINUTE_US;
use super::totals::{Figures, Only, Totals};

/// Its last byte is the version. Any change to the fields of a [`Record`] needs a new one.
const MAGIC: &[u8; 5] = b"NSLA\x01";
/// The most that a minute's frame takes.
pub(super) const MOST_BYTES: usize = 32 << 10;
/// No more rows than this are tried in a minute's frame.
const MOST_ROWS: usize = 2048;
const MOST_INFLATED: usize = 64 << 20;
/// A slewed clock, or one that is read a little late, makes a minute seem shorter by up to this.
pub(super) const WATCHED_WITHIN_US: i64 = 1_000_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Record {
    /// Since 1970. A summary has its hour's first.
    pub minute: i64,
    /// A minute has several records after a restart or a step of the clock, which add up. Those with the same id are
    /// versions of one record. A summary has here the length of the file that it sums up.
    pub id: u64,
    /// For how much of the minute the daemon ran.
    pub watched_us: u64,
    pub totals: Totals,
    /// The last [reading](super::clocks) in the minute.
    #[serde(skip)]
    pub clock: Option<u32>,
    /// The number that all the node's records are [known by](super::copies), once they have one.
    #[serde(skip)]
    pub mark: Option<u64>,
}

impl Record {
    pub fn frame(&self) -> Vec<u8> {
        let rows = self.totals.sites.values().flat_map(|site| site.classes.values());
        let lists: (Vec<_>, Vec<_>) = rows.map(|it| (it.possible_gap_ms, it.busiest_minute)).unzip();
        let forbidden = Vec::from_iter(self.totals.sites.values().map(|it| it.forbidden));
        let lossy = Vec::from_iter(self.totals.sites.values().map(|it| it.lossy_seconds));
        let origin = (&self.totals.from_sites, self.clock, &self.totals.ledger, lossy, self.mark);
        let body = deflated(&(self, lists, forbidden, true, origin));
        [&MAGIC[..], &(body.len() as u32).to_le_bytes(), &crc32fast::hash(&body).to_le_bytes(), &body]
            .concat()
    }

    /// A frame of at most [`MOST_BYTES`], with as many rows as fit.
    pub fn bounded_frame(mut self, mark: Option<u64>) -> Vec<u8> {
        self.mark = mark;
        if self.totals.rows > MOST_ROWS {
            self.totals.shrink(MOST_ROWS, self.minute);
        }
        if deflated(&self.totals.ledger).len() > MOST_BYTES / 4 {
            self.totals.ledger.forget_sites();
        }
        let mut most = self.totals.rows.max(self.totals.sites.len());
        loop {
            let frame = self.frame();
            if frame.len() <= MOST_BYTES || most == 0 {
                return frame;
            }
            most = most * MOST_BYTES / frame.len() * 15 / 16;
            self.totals.shrink(most, self.minute);
        }
    }
}

fn deflated(value: &impl Serialize) -> Vec<u8> {
    compress_to_vec(&postcard::to_stdvec(value).expect("a record has only plain fields"), 3)
}

/// The checksum and the body of the sound frame at the start of `bytes`, and what follows it.
fn split_frame(bytes: &[u8]) -> Option<(u32, &[u8], &[u8])> {
    let (&length, rest) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
    let (&checksum, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(length) as usize)?;
    Some((u32::from_le_bytes(checksum), body, rest)).filter(|it| crc32fast::hash(body) == it.0)
}

/// The checksum of each sound frame, with all that follows that frame.
pub(super) fn frame_ends(mut bytes: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    std::iter::from_fn(move || {
        let (checksum, _, rest) = (0..bytes.len()).find_map(|start| split_frame(&bytes[start..]))?;
        bytes = rest;
        Some((checksum, rest))
    })
}

/// The record at the start of `bytes`, and what follows it.
pub(super) fn parse(bytes: &[u8]) -> Option<(Record, &[u8])> {
    let (_, body, rest) = split_frame(bytes)?;
    let body = decompress_to_vec_with_limit(body, MOST_INFLATED).ok()?;
    let (mut record, mut lists) = postcard::take_from_bytes::<Record>(&body).ok()?;
    // Version 0.4.0, whose frames end here, did not count the packets that a restart left without a report.
    for site in record.totals.sites.values_mut().filter(|_| lists.is_empty()) {
        if let Some(minutes) = site.lacking.get(&Reason::Restart).cloned() {
            site.lacking.entry(Reason::Refused).or_default().merge(&minutes);
        }
    }
    let fields: [fn(&mut Figures) -> &mut u64; 2] =
        [|it| &mut it.possible_gap_ms, |it| &mut it.busiest_minute];
    for field in fields {
        let Ok((values, further)) = postcard::take_from_bytes::<Vec<u64>>(lists) else { break };
        let rows = record.totals.sites.values_mut().flat_map(|site| site.classes.values_mut());
        rows.zip(values).for_each(|(row, value)| *field(row) = value);
        lists = further;
    }
    let (forbidden, by_tenant) = postcard::take_from_bytes::<Vec<u64>>(lists).unwrap_or_default();
    record.totals.sites.values_mut().zip(forbidden).for_each(|(site, packets)| site.forbidden = packets);
    let origin = by_tenant.get(1..).and_then(|it| postcard::from_bytes(it).ok());
    let lossy: Vec<u64>;
    (record.totals.from_sites, record.clock, record.totals.ledger, lossy, record.mark) =
        origin.unwrap_or_else(|| ([String::new()].into(), None, Ledger::default(), Vec::new(), None));
    let lossy = lossy.into_iter().chain(std::iter::repeat(u64::MAX));
    record.totals.sites.values_mut().zip(lossy).for_each(|(site, seconds)| site.lossy_seconds = seconds);
    if by_tenant.is_empty() {
        // Only a summary has watched nothing.
        let minutes = record.minute..record.minute + if record.watched_us == 0 { 60 } else { 1 };
        for site in record.totals.sites.values_mut().filter(|it| !it.classes.is_empty()) {
            site.lacking.entry(Reason::TenantsMixed).or_default().extend(minutes.clone());
        }
    }
    Some((record, rest))
}

pub(super) fn records(mut bytes: &[u8]) -> impl Iterator<Item = Record> {
    std::iter::from_fn(move || {
        let (record, rest) = (0..bytes.len()).find_map(|start| parse(&bytes[start..]))?;
        bytes = rest;
        Some(record)
    })
}

/// Adds the records of these minutes to `totals`, and marks the minutes that they do not cover up to `now`. Of a
/// record's versions, the first counts. Gives the last reading of the clock that any of them has.
pub(super) fn sum_minutes(
    totals: &mut Totals,
    records: impl Iterator<Item = Record>,
    minutes: Range<i64>,
    only: &Only<'_>,
    now: Timestamp,
) -> Option<u32> {
    let (mut seen, mut watched, mut clock) = (BTreeSet::new(), BTreeMap::<_, i64>::new(), None);
    for record in records.filter(|it| minutes.contains(&it.minute) && seen.insert((it.minute, it.id))) {
        totals.merge(record.totals, only);
        clock = record.clock.or(clock);
        *watched.entry(record.minute).or_default() += record.watched_us.cast_signed();
    }
    for minute in minutes {
        let passed = (now.as_microsecond() - minute * MINUTE_US).min(MINUTE_US);
        if watched.get(&minute).unwrap_or(&0) + WATCHED_WITHIN_US < passed {
            totals.lack("", Reason::Down, minute);
        }
    }
    clock
}
