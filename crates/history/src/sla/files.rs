//! The directory of the figures.
//!
//! | file | contents |
//! |---|---|
//! | `HOUR.minutes` | the records of one hour, which is counted from 1970 |
//! | `HOUR.summary` | their sum, which only makes long queries quick |
//! | `open` | the minutes that are still under way, in case of a crash |
//! | `mark`, `members/` | the number that these records are known by, and [copies](super::copies) of others' |
//!
//! No write here waits for the disk. A finished minute with traffic is flushed just afterwards, and whatever else a power
//! cut takes shows as lacking. The copy of a member that leaves is synced, since nobody else has it afterwards.

use std::collections::BTreeSet;
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use jiff::Timestamp;
use neap_sys::disk;
use nix::sys::statvfs::statvfs;

use super::record::{self, Record, records, sum_minutes};
use super::totals::{MOST_ROWS, Only, Totals};

/// Hours are counted and not dated, so a clock that jumps far ahead deletes nothing. They make 36 days.
pub(super) const KEPT_HOURS: usize = 36 * 24;
/// An hour has room for a few more records than minutes.
const MOST_IN_AN_HOUR: usize = 64 * record::MOST_BYTES;
/// A larger summary is not kept.
const MOST_SUMMARY_BYTES: usize = 8 * record::MOST_BYTES;
/// So much of the disk is left for the state and for others, or a tenth of it if that is less.
const LEFT_FREE: u64 = 256 << 20;

pub(super) struct Files(pub PathBuf);

/// A file that is not there is empty.
fn or_empty<T: Default>(result: io::Result<T>) -> io::Result<T> {
    use io::ErrorKind::{NotADirectory, NotFound};
    result.or_else(|error| {
        if matches!(error.kind(), NotFound | NotADirectory) { Ok(T::default()) } else { Err(error) }
    })
}

fn naming(file: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", file.display()))
}

pub(super) fn read(file: &Path) -> io::Result<Vec<u8>> {
    or_empty(fs::read(file)).map_err(naming(file))
}

pub(super) fn length(file: &Path) -> io::Result<u64> {
    or_empty(fs::metadata(file).map(|it| it.len()))
}

/// Reads the files of one query. One that cannot be read is empty, and costs only its own minutes.
#[derive(Default)]
pub(super) struct Reader {
    /// Each such file with its error.
    pub failures: Vec<String>,
}

impl Reader {
    pub fn read(&mut self, file: &Path) -> Vec<u8> {
        read(file).inspect_err(|error| self.failures.push(error.to_string())).unwrap_or_default()
    }
}

impl Files {
    pub fn minutes(&self, hour: i64) -> PathBuf {
        self.0.join(format!("{hour}.minutes"))
    }

    pub fn summary(&self, hour: i64) -> PathBuf {
        self.0.join(format!("{hour}.summary"))
    }

    pub fn open(&self) -> PathBuf {
        self.0.join("open")
    }

    pub fn hours(&self) -> io::Result<BTreeSet<i64>> {
        let hour =
            |entry: fs::DirEntry| entry.file_name().to_str()?.strip_suffix(".minutes")?.parse::<i32>().ok();
        or_empty(
            fs::read_dir(&self.0).map(|entries| entries.flatten().filter_map(hour).map(i64::from).collect()),
        )
    }

    fn prepare(&self) -> io::Result<()> {
        fs::create_dir_all(&self.0)?;
        let disk = statvfs(&self.0)?;
        if disk.blocks_available() < (disk.blocks() / 10).min(LEFT_FREE / disk.fragment_size().max(1)) {
            return Err(io::Error::new(io::ErrorKind::StorageFull, "the disk is nearly full"));
        }
        Ok(())
    }

    /// A frame that would overfill its hour is dropped.
    pub fn append(&self, hour: i64, frame: &[u8]) -> io::Result<()> {
        self.prepare()?;
        let path = self.minutes(hour);
        let mut file = OpenOptions::new().create(true).append(true).open(&path).map_err(naming(&path))?;
        let before = file.metadata()?.len();
        if before as usize + frame.len() > MOST_IN_AN_HOUR {
            return Ok(());
        }
        file.write_all(frame).inspect_err(|_| _ = file.set_len(before))
    }

    pub fn replace(&self, file: &Path, contents: &[u8]) -> io::Result<()> {
        if contents.is_empty() {
            return or_empty(fs::remove_file(file));
        }
        // The mark is written by other threads than the rest.
        let draft = self.0.join(if file.ends_with("mark") { "mark.draft" } else { "draft" });
        self.prepare()?;
        // Another user's draft could not be written to.
        or_empty(fs::remove_file(&draft))?;
        fs::write(&draft, contents)?;
        fs::rename(draft, file)
    }

    /// Returns once the directory and its files are on the disk.
    pub fn sync(&self) -> io::Result<()> {
        fs::read_dir(&self.0)?.try_for_each(|file| disk::settle(&file?.path()))?;
        disk::make_directory(&self.0)
    }

    /// Deletes the oldest hours. Those after the `present` one are counted apart, as the clock may be wrong now.
    pub fn prune(&self, present: i64) -> io::Result<()> {
        let hours = self.hours()?;
        let sides = [hours.range(..=present), hours.range(present + 1..)];
        for &hour in sides.into_iter().flat_map(|side| side.rev().skip(KEPT_HOURS)) {
            self.delete(hour)?;
        }
        hours.range(..=present).nth_back(KEPT_HOURS).map_or(Ok(()), |&last| self.prune_copies(last))
    }

    pub fn delete(&self, hour: i64) -> io::Result<()> {
        self.replace(&self.summary(hour), &[])?;
        self.replace(&self.minutes(hour), &[])
    }

    pub fn summarise(&self, hour: i64) -> io::Result<()> {
        let (bytes, mut totals) = (read(&self.minutes(hour))?, Totals::default());
        sum_minutes(
            &mut totals,
            records(&bytes),
            hour * 60..hour * 60 + 60,
            &Only::default(),
            Timestamp::MAX,
        );
        let summary = Record { minute: hour * 60, id: bytes.len() as u64, totals, ..Record::default() };
        let frame = summary.frame();
        if summary.totals.rows < MOST_ROWS && frame.len() <= MOST_SUMMARY_BYTES {
            self.replace(&self.summary(hour), &frame)?;
        }
        Ok(())
    }
}
