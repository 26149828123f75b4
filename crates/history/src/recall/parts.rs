//! What a question is answered from: the entries around its time, and the node's present.

use jiff::{SignedDuration, Timestamp};
use neap_api::control::history::{Entry, Event, Path};

use super::names::Names;
use crate::servers::Keepers;

/// After this long, a longer delay, a smaller capacity or another path is the usual one, and explains nothing.
pub const USUAL_AFTER: SignedDuration = SignedDuration::from_hours(24);

/// The node's clock and its ways to the destination, when the question came.
#[derive(Default)]
pub struct Present {
    pub time: Timestamp,
    pub next_hop: Option<Path>,
    pub detours: Vec<Path>,
    /// The traffic's way has changed so lately that no entry tells of it yet.
    pub has_just_changed: bool,
    /// The spells for which no node is known to have served the address that is asked about.
    pub unserved: Vec<[Timestamp; 2]>,
    pub keepers: Keepers,
    /// The counts of entries that were left out, which have not been written yet.
    pub left_out: Vec<Entry>,
}

/// The entries before, in and after the time that is asked about, each the earliest first.
pub struct Parts<'a> {
    pub before: &'a [Entry],
    pub during: &'a [Entry],
    pub after: &'a [Entry],
    pub since: Timestamp,
    pub names: Names<'a>,
}

pub fn is_start(entry: &Entry) -> bool {
    matches!(entry.event, Event::Started { .. })
}

pub fn route(entry: &Entry) -> Option<[&Option<Path>; 2]> {
    if let Event::Route { from, to, .. } = &entry.event { Some([from, to]) } else { None }
}
