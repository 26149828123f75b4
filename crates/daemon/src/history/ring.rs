//! One class of the history: two files of JSON lines, of which the older makes way, and what has yet to reach them.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use jiff::Timestamp;

use crate::control::history::Entry;

const FILE_BYTES: u64 = 4 << 20;
/// What stays in memory while there is no disk.
const UNSAVED_BYTES: usize = 512 << 10;

pub(super) struct Ring {
    /// The older and the newer.
    files: Option<[PathBuf; 2]>,
    unsaved: VecDeque<u8>,
    failure: Option<String>,
    /// When entries last had to make way in memory, the time of the oldest that stayed.
    kept_from: Option<Timestamp>,
}

impl Ring {
    pub fn new(dir: Option<&Path>, name: &str) -> Self {
        let files = dir.map(|dir| ["1.jsonl", "jsonl"].map(|ending| dir.join(format!("{name}.{ending}"))));
        let failure = files.is_none().then(|| "the configuration has no state_dir".into());
        Self { files, unsaved: VecDeque::new(), failure, kept_from: None }
    }

    pub fn failure(&self) -> Option<String> {
        self.failure.clone()
    }

    pub fn push(&mut self, entry: &Entry) {
        serde_json::to_writer(&mut self.unsaved, entry).expect("plain data serialises");
        self.unsaved.push_back(b'\n');
        if self.unsaved.len() > UNSAVED_BYTES && self.failure.is_none() {
            self.save();
        }
        while self.unsaved.len() > UNSAVED_BYTES {
            while self.unsaved.pop_front().is_some_and(|byte| byte != b'\n') {}
            let (front, back) = self.unsaved.as_slices();
            self.kept_from = first_time(front.chain(back)).or(Some(entry.time));
        }
    }

    /// The time before which entries may have made way, if any may have.
    pub fn whole_from(&self) -> Option<Timestamp> {
        let older = self.files.as_ref().map(|[older, _]| older).filter(|path| path.is_file());
        let rolled =
            older.and_then(|path| first_time(BufReader::new(File::open(path).ok()?.take(FILE_BYTES))));
        rolled.max(self.kept_from)
    }

    /// The first of a run of failures is logged.
    pub fn save(&mut self) {
        let Some(files) = self.files.as_ref().filter(|_| !self.unsaved.is_empty()) else { return };
        let result = append(files, self.unsaved.make_contiguous());
        let failure = result.err().map(|error| format!("{}: {error}", files[1].display()));
        match &failure {
            None => self.unsaved = VecDeque::new(),
            Some(why) if self.failure.is_none() => tracing::warn!("keeping the history in memory: {why}"),
            Some(_) => {}
        }
        self.failure = failure;
    }

    /// Skips a line that a power cut tore, or that a later version wrote.
    pub fn read(&self, mut visit: impl FnMut(Entry)) -> anyhow::Result<()> {
        let mut read = |lines: &mut dyn BufRead| {
            lines.split(b'\n').try_for_each(|line| {
                serde_json::from_slice(&line?).into_iter().for_each(&mut visit);
                io::Result::Ok(())
            })
        };
        for path in self.files.iter().flatten().filter(|path| path.is_file()) {
            File::open(path)
                .and_then(|file| read(&mut BufReader::new(file.take(FILE_BYTES))))
                .with_context(|| path.display().to_string())?;
        }
        let (front, back) = self.unsaved.as_slices();
        Ok(read(&mut front.chain(back))?)
    }
}

fn first_time(lines: impl BufRead) -> Option<Timestamp> {
    let mut lines = lines.split(b'\n').map_while(Result::ok);
    lines.find_map(|line| serde_json::from_slice(&line).ok().map(|entry: Entry| entry.time))
}

/// Writes all of the lines or none. The files are opened anew each time, so they may be deleted at any time.
fn append([older, newer]: &[PathBuf; 2], lines: &[u8]) -> io::Result<()> {
    newer.parent().map(fs::create_dir_all).transpose()?;
    if fs::metadata(newer).is_ok_and(|file| file.len() + lines.len() as u64 >= FILE_BYTES) {
        fs::rename(newer, older)?;
    }
    let mut file = File::options().create(true).read(true).append(true).open(newer)?;
    let (length, mut last) = (file.metadata()?.len(), [b'\n']);
    length.checked_sub(1).map(|end| file.read_exact_at(&mut last, end)).transpose()?;
    let mend: &[u8] = if last == [b'\n'] { b"" } else { b"\n" };
    file.write_all(&[mend, lines].concat()).inspect_err(|_| drop(file.set_len(length)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::control::history::Event;

    fn entry(second: i64) -> Entry {
        let time = jiff::Timestamp::from_second(second).unwrap();
        Entry { time, tunnel: Some("x".repeat(900)), node: None, event: Event::Up }
    }

    fn seconds(ring: &Ring) -> Vec<i64> {
        let mut seconds = Vec::new();
        ring.read(|entry| seconds.push(entry.time.as_second())).unwrap();
        seconds
    }

    #[test]
    fn the_latest_entries_are_kept_without_a_gap_within_the_bounds() {
        let dir = tempfile::tempdir().unwrap();
        for (dir, least, most) in [(Some(dir.path()), 3_600, 8_800), (None, 500, 550)] {
            let mut ring = Ring::new(dir, "a");
            (0..20_000).for_each(|second| ring.push(&entry(second)));
            ring.save();
            let kept = seconds(&ring);
            assert!((least..most).contains(&kept.len()), "{}", kept.len());
            assert_eq!(ring.whole_from().map(|it| it.as_second()), kept.first().copied());
            assert!(kept.iter().copied().eq(20_000 - kept.len() as i64..20_000));
        }
        let sizes = fs::read_dir(dir.path()).unwrap().map(|file| file.unwrap().metadata().unwrap().len());
        assert!(sizes.map(|size| size <= FILE_BYTES).eq([true, true]));
    }

    #[test]
    fn a_torn_line_costs_no_other() {
        let dir = tempfile::tempdir().unwrap();
        let whole = serde_json::to_string(&entry(1)).unwrap();
        fs::write(dir.path().join("a.jsonl"), format!("{whole}\n\0\0\n{}", &whole[..40])).unwrap();
        let mut ring = Ring::new(Some(dir.path()), "a");
        ring.push(&entry(2));
        ring.save();
        assert_eq!(seconds(&Ring::new(Some(dir.path()), "a")), [1, 2]);
    }
}
