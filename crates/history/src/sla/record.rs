//! The stored form of a minute, or of an hour's summary.
//!
//! A file is a row of frames. Each has [`MAGIC`], the length and the CRC-32 of its body, and the body, which is a
//! [`Record`] in postcard's encoding, deflated. A reader skips whatever is no sound frame, so a torn write or a later
//! version's frame costs only its own minute.

use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use serde::{Deserialize, Serialize};

use super::totals::Totals;

/// Its last byte is the version. Any change to the fields of a [`Record`] needs a new one.
const MAGIC: &[u8; 5] = b"NSLA\x01";
/// The most that a minute's frame takes.
pub(super) const MOST_BYTES: usize = 32 << 10;
/// No more rows than this are tried in a minute's frame.
const MOST_ROWS: usize = 2048;
const MOST_INFLATED: usize = 64 << 20;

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
}

impl Record {
    pub fn frame(&self) -> Vec<u8> {
        let body = compress_to_vec(&postcard::to_stdvec(self).expect("a record has only plain fields"), 3);
        [&MAGIC[..], &(body.len() as u32).to_le_bytes(), &crc32fast::hash(&body).to_le_bytes(), &body]
            .concat()
    }

    /// A frame of at most [`MOST_BYTES`], with as many rows as fit.
    pub fn bounded_frame(mut self) -> Vec<u8> {
        if self.totals.rows > MOST_ROWS {
            self.totals.shrink(MOST_ROWS, self.minute);
        }
        let mut most = self.totals.rows.max(self.totals.sites.len());
        loop {
            let frame = self.frame();
            if frame.len() <= MOST_BYTES {
                return frame;
            }
            most = most * MOST_BYTES / frame.len() * 15 / 16;
            self.totals.shrink(most, self.minute);
        }
    }
}

/// The record at the start of `bytes`, and what follows it.
fn parse(bytes: &[u8]) -> Option<(Record, &[u8])> {
    let (&length, rest) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
    let (&checksum, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(length) as usize)?;
    let body = Some(body).filter(|it| crc32fast::hash(it) == u32::from_le_bytes(checksum))?;
    Some((postcard::from_bytes(&decompress_to_vec_with_limit(body, MOST_INFLATED).ok()?).ok()?, rest))
}

pub(super) fn records(mut bytes: &[u8]) -> impl Iterator<Item = Record> {
    std::iter::from_fn(move || {
        let (record, rest) = (0..bytes.len()).find_map(|start| parse(&bytes[start..]))?;
        bytes = rest;
        Some(record)
    })
}
