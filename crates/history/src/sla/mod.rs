//! Keeps the delay, loss and gaps of this node's traffic for each minute, far site, class and tenant, for 35 days.
//!
//! The control thread adds to the minutes in memory, the history's thread writes them, and clients' threads read both.
//! A minute is complete only if its records say that the daemon watched all of it. So whatever is lost on the way to
//! the disk, or on it, shows as lacking.

mod clocks;
mod copies;
mod files;
mod fleet;
mod ledger;
mod minutes;
mod query;
mod recent;
mod record;
mod rows;
mod series;
mod share;
#[cfg(test)]
mod tests;
mod totals;

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Once};

use jiff::Timestamp;
use neap_api::control::sla::{Series, split_row_name};
use parking_lot::Mutex;

pub use self::copies::Holding;
use self::files::Files;
pub use self::fleet::FleetSum;
pub use self::ledger::Neighbour;
use self::minutes::{hour_of, minute_of};
use self::recent::Recent;
pub use self::recent::Update;
use self::record::records;
use self::series::AllSeries;
pub use self::share::{Share, Shares, Wanted};
pub use self::totals::Figures;

/// How often the minutes that are under way are written.
const SAVE_EVERY_S: u64 = 4;

/// What the thread that writes remembers.
#[derive(Default)]
struct Written {
    time: Timestamp,
    /// The hour in which old files were last deleted.
    pruned: Option<i64>,
    /// The hours that may need a new summary.
    changed: BTreeSet<i64>,
    /// Whether this run has put any minute in its hour's file.
    has_filed: bool,
    /// The files that minutes with traffic have moved to from `open`.
    unflushed: BTreeSet<PathBuf>,
}

pub struct Store {
    /// The control thread takes these two locks, so they are never held while a file is used.
    recent: Mutex<Recent>,
    series: Mutex<AllSeries>,
    files: Option<Files>,
    recovered: Once,
    written: Mutex<Written>,
}

impl Store {
    /// Without a directory, the latest figures stay in memory.
    pub fn new(dir: Option<PathBuf>) -> Self {
        let (recent, series, written) = Default::default();
        Self { recent, series, files: dir.map(Files), recovered: Once::new(), written }
    }

    /// It never waits for the disk.
    pub fn note(&self, update: Update) {
        let (mut series, minute) = (self.series.lock(), minute_of(update.time));
        series.expire(minute);
        for (_, site, row, figures) in &update.figures {
            series.add(minute, site, split_row_name(row).0, figures);
        }
        self.recent.lock().note(update);
    }

    pub fn series(&self) -> Vec<Series> {
        self.series.lock().read()
    }

    /// Takes up the minutes that were under way when the last run ended.
    fn recover(&self) {
        self.recovered.call_once(|| {
            let bytes = self.files.as_ref().and_then(|it| files::read(&it.open()).ok()).unwrap_or_default();
            let frames = records(&bytes).map(|it| (it.minute, it.frame().into())).collect();
            let mark = self.files.as_ref().and_then(|it| it.stored_mark());
            let mut recent = self.recent.lock();
            recent.closed(frames);
            recent.mark = mark;
        });
    }

    /// Writes what is due. Call it every few seconds, and once more as the daemon `ends`.
    pub fn save(&self, ends: bool) {
        self.recover();
        let (written, time) = (&mut *self.written.lock(), self.recent.lock().time);
        if !ends && time.as_second().abs_diff(written.time.as_second()) < SAVE_EVERY_S {
            return;
        }
        written.time = time;
        let (mark, closing) = (self.mark(false), self.recent.lock().close());
        let frames = closing
            .into_iter()
            .map(|it| (it.minute, Arc::unwrap_or_clone(it).bounded_frame(mark).into()))
            .collect();
        self.recent.lock().closed(frames);
        let Some(files) = &self.files else { return };
        // Old files go first, since that may be what a full disk needs.
        let tidied = if ends { Ok(()) } else { written.tidy(files) };
        let failure = self
            .write(files, written, ends)
            .and(tidied)
            .err()
            .map(|error| format!("{}: {error}", files.0.display()));
        let earlier = std::mem::replace(&mut self.recent.lock().failure, failure.clone());
        if let (None, Some(failure)) = (earlier, failure) {
            tracing::warn!("cannot save the figures for `neap sla`: {failure}");
        }
    }

    /// The files that hold the only copy of some minutes, and that the disk may not have yet.
    pub fn take_unflushed(&self) -> BTreeSet<PathBuf> {
        std::mem::take(&mut self.written.lock().unflushed)
    }

    fn write(&self, files: &Files, written: &mut Written, ends: bool) -> io::Result<()> {
        // An hour whose file cannot be written to keeps its frames in memory, and holds up no other.
        let (mut kept, mut failure) = (0, None);
        let unsaved = |index| self.recent.lock().unsaved.get(index).cloned();
        while let Some((minute, frame)) = unsaved(kept) {
            let hour = hour_of(minute);
            if failure.as_ref().is_some_and(|(failed, _)| *failed == hour) {
                kept += 1;
            } else if let Err(error) = files.append(hour, &frame) {
                failure = Some((hour, error));
            } else {
                self.recent.lock().drop_frame(kept);
                written.changed.insert(hour);
                written.has_filed = true;
                let has_traffic = records(&frame).any(|it| it.totals.rows > 0);
                written.unflushed.extend(has_traffic.then(|| files.minutes(hour)));
            }
        }
        let mut recent = self.recent.lock().clone();
        recent.give_up(true);
        // An idle node writes only once a minute. If it lost its first, it would seem to have lost its disk.
        let is_wanted = ends || !written.has_filed;
        let open = recent.open.into_values().filter(|it| is_wanted || !it.totals.sites.is_empty());
        files.replace(
            &files.open(),
            &Vec::from_iter(open.flat_map(|it| Arc::unwrap_or_clone(it).bounded_frame(recent.mark))),
        )?;
        failure.map_or(Ok(()), |(_, error)| Err(error))
    }
}

impl Written {
    /// Deletes old hours, and sums up those that are over.
    fn tidy(&mut self, files: &Files) -> io::Result<()> {
        let present = hour_of(minute_of(self.time));
        if self.pruned != Some(present) {
            files.prune(present)?;
            self.pruned = Some(present);
        }
        self.changed.extract_if(..present, |_| true).try_for_each(|hour| files.summarise(hour))
    }
}
