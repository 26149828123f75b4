//! One topic of the history: two files of JSON lines, of which the older makes way, and what has yet to reach them.
//!
//! The topics are saved together or not at all. So an entry on disk shows that no topic lacks a much earlier one.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use jiff::{SignedDuration, Timestamp};
use neap_api::control::history::{Entry, Event, Topic};

const FILE_BYTES: u64 = 4 << 20;
/// The readings grow with the number of busy tunnels. So their file grows on until it spans this long, within its own bound.
const READINGS_SPAN: SignedDuration = SignedDuration::from_hours(1);
const READINGS_BYTES: u64 = 64 << 20;
/// What stays in memory while there is no disk.
const UNSAVED_BYTES: usize = 512 << 10;

pub(crate) struct Ring {
    topic: Topic,
    /// The older and the newer.
    files: Option<[PathBuf; 2]>,
    unsaved: VecDeque<u8>,
    failure: Option<String>,
    /// When entries last had to make way in memory, the time of the oldest that stayed.
    kept_from: Option<Timestamp>,
    /// The time of the first that did, and how many did, unless the files say so.
    lost: Option<(Timestamp, u64)>,
    /// This run's first entry, and how many it has had.
    run: Option<(Entry, u64)>,
    /// The length of the newer file when this run last wrote to it.
    length: Option<u64>,
    /// It has had a trouble since its file was last flushed.
    has_new_trouble: bool,
}

/// Adds an entry to one of the rings.
pub(crate) fn push(rings: &mut [Ring], index: usize, entry: &Entry) {
    write_line(&mut rings[index].unsaved, entry);
    rings[index].has_new_trouble |= entry.event.is_trouble();
    rings[index].run.get_or_insert_with(|| (entry.clone(), 0)).1 += 1;
    if rings[index].unsaved.len() > UNSAVED_BYTES && rings.iter().all(|it| it.failure.is_none()) {
        save(rings);
    }
    rings[index].make_way(entry.time);
}

/// The first of a run of failures is logged.
pub(crate) fn save(rings: &mut [Ring]) {
    let mut written = Vec::new();
    let had_failed = rings.iter().any(|it| it.failure.is_some());
    for ring in rings.iter_mut().filter(|it| !it.unsaved.is_empty()) {
        let Some(files) = &ring.files else { return };
        // A write that fails may leave any length behind.
        ring.length = None;
        match append(files, ring.topic, &ring.lines()) {
            Ok(undo) => {
                ring.length = undo.0.metadata().ok().map(|it| it.len());
                written.push((undo, &mut ring.length));
            }
            Err(error) => {
                let why = format!("{}: {error}", files[1].display());
                if !had_failed {
                    tracing::warn!("keeping the history in memory: {why}");
                }
                ring.failure = Some(why);
                for ((file, former), length) in written {
                    *length = file.set_len(former).ok().map(|()| former);
                }
                return;
            }
        }
    }
    for ring in rings.iter_mut().filter(|it| it.files.is_some()) {
        (ring.unsaved, ring.failure, ring.lost) = (VecDeque::new(), None, None);
    }
}

fn write_line(lines: &mut VecDeque<u8>, entry: &Entry) {
    serde_json::to_writer(&mut *lines, entry).expect("plain data serialises");
    lines.push_back(b'\n');
}

impl Ring {
    pub fn new(dir: Option<&Path>, topic: Topic) -> Self {
        let names = ["tunnels", "busy-routes", "idle-routes", "overloads", "readings", "summaries"];
        let name = names[topic as usize];
        let files = dir.map(|dir| ["1.jsonl", "jsonl"].map(|ending| dir.join(format!("{name}.{ending}"))));
        let failure = files.is_none().then(|| "the configuration has no state_dir".into());
        Self {
            topic,
            files,
            unsaved: VecDeque::new(),
            failure,
            kept_from: None,
            lost: None,
            run: None,
            length: None,
            has_new_trouble: false,
        }
    }

    /// Its file, if a trouble has been written there since the last call.
    pub fn take_unflushed(&mut self) -> Option<PathBuf> {
        let [_, newer] = self.files.as_ref().filter(|_| self.unsaved.is_empty())?;
        std::mem::take(&mut self.has_new_trouble).then(|| newer.clone())
    }

    pub fn failure(&self) -> Option<String> {
        self.failure.clone()
    }

    /// Other files can take the place of this run's, as when a volume is mounted late. They are then told of the run's
    /// start, so that the last run's troubles end there, and that its entries until now are missing.
    pub fn notice_other_files(&mut self, now: Timestamp) {
        let (Some([_, newer]), Some((first, count))) = (&self.files, &self.run) else { return };
        let is_other = |length: &mut u64| fs::metadata(newer).map_or(0, |it| it.len()) != *length;
        if self.length.take_if(is_other).is_some() {
            let lasted_s = Some(now.duration_since(first.time).as_secs_f64().max(0.0));
            let event = Event::LeftOut { count: *count, of: self.topic, lasted_s };
            if matches!(first.event, Event::Started { .. }) {
                write_line(&mut self.unsaved, first);
            }
            write_line(&mut self.unsaved, &Entry { time: first.time, tunnel: None, node: None, event });
        }
    }

    /// Keeps what is in memory within its bound. The `latest` entry has this time.
    fn make_way(&mut self, latest: Timestamp) {
        let first = |unsaved: &VecDeque<u8>| {
            let (front, back) = unsaved.as_slices();
            first_time(front.chain(back)).unwrap_or(latest)
        };
        while self.unsaved.len() > UNSAVED_BYTES {
            self.lost.get_or_insert_with(|| (first(&self.unsaved), 0)).1 += 1;
            while self.unsaved.pop_front().is_some_and(|byte| byte != b'\n') {}
            self.kept_from = Some(first(&self.unsaved));
        }
    }

    /// What is to be saved. It begins with a count of any entries that have made way.
    fn lines(&self) -> Vec<u8> {
        let mut lines = VecDeque::new();
        if let Some(((time, count), end)) = self.lost.zip(self.kept_from) {
            let lasted_s = Some(end.duration_since(time).as_secs_f64().max(0.0));
            let event = Event::LeftOut { count, of: self.topic, lasted_s };
            write_line(&mut lines, &Entry { time, tunnel: None, node: None, event });
        }
        lines.extend(&self.unsaved);
        lines.into()
    }

    /// The time before which entries may have made way, if any may have.
    pub fn whole_from(&self) -> Option<Timestamp> {
        let older = self.files.as_ref().map(|[older, _]| older).filter(|path| path.is_file());
        older.and_then(|path| first_time_in(path)).max(self.kept_from)
    }

    /// Skips a line that a power cut tore, or that a later version wrote.
    pub fn read(&self, visit: impl FnMut(Entry)) -> anyhow::Result<()> {
        self.read_within(Timestamp::MIN..=Timestamp::MAX, visit)
    }

    /// The same, but it saves decoding the entries of other times.
    pub fn read_within(
        &self,
        times: RangeInclusive<Timestamp>,
        mut visit: impl FnMut(Entry),
    ) -> anyhow::Result<()> {
        let mut read = |lines: &mut dyn BufRead| {
            lines.split(b'\n').try_for_each(|line| {
                let line = line?;
                if leading_time(&line).is_none_or(|time| times.contains(&time)) {
                    serde_json::from_slice(&line).into_iter().for_each(&mut visit);
                }
                io::Result::Ok(())
            })
        };
        for path in self.files.iter().flatten().filter(|path| path.is_file()) {
            File::open(path)
                .and_then(|file| read(&mut BufReader::new(file.take(READINGS_BYTES))))
                .with_context(|| path.display().to_string())?;
        }
        let (front, back) = self.unsaved.as_slices();
        Ok(read(&mut front.chain(back))?)
    }
}

fn leading_time(line: &[u8]) -> Option<Timestamp> {
    let text = line.strip_prefix(br#"{"time":""#)?.split(|&byte| byte == b'"').next()?;
    str::from_utf8(text).ok()?.parse().ok()
}

fn first_time(lines: impl BufRead) -> Option<Timestamp> {
    let mut lines = lines.split(b'\n').map_while(Result::ok);
    lines.find_map(|line| serde_json::from_slice(&line).ok().map(|entry: Entry| entry.time))
}

fn first_time_in(path: &Path) -> Option<Timestamp> {
    first_time(BufReader::new(File::open(path).ok()?.take(FILE_BYTES)))
}

/// Whether these lines must begin a new file.
fn is_full(path: &Path, topic: Topic, lines: &[u8]) -> bool {
    let Ok(length) = fs::metadata(path).map(|file| file.len() + lines.len() as u64) else { return false };
    let is_brief = || {
        let times = first_time_in(path).zip(first_time(lines));
        times.is_some_and(|(first, latest)| latest.duration_since(first) < READINGS_SPAN)
    };
    length >= FILE_BYTES && !(topic == Topic::Readings && length < READINGS_BYTES && is_brief())
}

/// Writes all of the lines or none. The files are opened anew each time, so they may be deleted at any time.
/// Gives the file and its former length.
fn append([older, newer]: &[PathBuf; 2], topic: Topic, lines: &[u8]) -> io::Result<(File, u64)> {
    newer.parent().map(fs::create_dir_all).transpose()?;
    if is_full(newer, topic, lines) {
        fs::rename(newer, older)?;
    }
    let mut file = File::options().create(true).read(true).append(true).open(newer)?;
    let (length, mut last) = (file.metadata()?.len(), [b'\n']);
    length.checked_sub(1).map(|end| file.read_exact_at(&mut last, end)).transpose()?;
    let mend: &[u8] = if last == [b'\n'] { b"" } else { b"\n" };
    file.write_all(&[mend, lines].concat()).inspect_err(|_| drop(file.set_len(length)))?;
    Ok((file, length))
}

#[cfg(test)]
mod tests {
    use super::*;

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
            let mut rings = [Ring::new(dir, Topic::Tunnels)];
            (0..20_000).for_each(|second| push(&mut rings, 0, &entry(second)));
            save(&mut rings);
            let [ring] = rings;
            let kept = seconds(&ring);
            assert!((least..most).contains(&kept.len()), "{}", kept.len());
            assert_eq!(ring.whole_from().map(|it| it.as_second()), kept.first().copied());
            assert!(kept.iter().copied().eq(20_000 - kept.len() as i64..20_000));
        }
        let sizes = fs::read_dir(dir.path()).unwrap().map(|file| file.unwrap().metadata().unwrap().len());
        assert!(sizes.map(|size| size <= FILE_BYTES).eq([true, true]));
    }

    #[test]
    fn files_that_take_the_place_of_this_runs_are_told_of_its_start_and_of_what_they_lack() {
        let (dir, started) = (tempfile::tempdir().unwrap(), Event::Started { version: String::new() });
        let (file, mut rings) =
            (dir.path().join("tunnels.jsonl"), [Ring::new(Some(dir.path()), Topic::Tunnels)]);
        push(&mut rings, 0, &Entry { event: started.clone(), ..entry(10) });
        push(&mut rings, 0, &entry(11));
        save(&mut rings);
        rings[0].notice_other_files(entry(12).time);
        assert_eq!(seconds(&rings[0]), [10, 11]);

        fs::write(file, serde_json::to_string(&Entry { event: Event::Stopped, ..entry(1) }).unwrap())
            .unwrap();
        for second in [30, 31] {
            rings[0].notice_other_files(entry(second).time);
            save(&mut rings);
        }
        let mut events = Vec::new();
        rings[0].read(|entry| events.push(entry.event)).unwrap();
        let left_out = Event::LeftOut { count: 2, of: Topic::Tunnels, lasted_s: Some(20.0) };
        assert_eq!(events, [Event::Stopped, started, left_out]);
    }

    #[test]
    fn a_torn_line_costs_no_other() {
        let dir = tempfile::tempdir().unwrap();
        let whole = serde_json::to_string(&entry(1)).unwrap();
        fs::write(dir.path().join("tunnels.jsonl"), format!("{whole}\n\0\0\n{}", &whole[..40])).unwrap();
        let mut rings = [Ring::new(Some(dir.path()), Topic::Tunnels)];
        push(&mut rings, 0, &entry(2));
        save(&mut rings);
        assert_eq!(seconds(&Ring::new(Some(dir.path()), Topic::Tunnels)), [1, 2]);
    }

    #[test]
    fn no_topic_is_saved_while_one_cannot_be_and_what_made_way_meanwhile_is_counted_on_disk() {
        let dir = tempfile::tempdir().unwrap();
        let open = || [Topic::Tunnels, Topic::Overloads].map(|topic| Ring::new(Some(dir.path()), topic));
        let (mut rings, blocker) = (open(), dir.path().join("overloads.jsonl"));
        fs::create_dir(&blocker).unwrap();
        (0..1000).for_each(|second| push(&mut rings, 1, &entry(second)));
        push(&mut rings, 0, &entry(1000));
        save(&mut rings);
        assert!(open().iter().all(|ring| seconds(ring).is_empty()));

        fs::remove_dir(&blocker).unwrap();
        save(&mut rings);
        let ([tunnels, overloads], mut events) = (open(), Vec::new());
        overloads.read(|entry| events.push(entry.event)).unwrap();
        let count = 1001 - events.len() as u64;
        assert_eq!(events[0], Event::LeftOut { count, of: Topic::Overloads, lasted_s: Some(count as f64) });
        assert_eq!(seconds(&tunnels), [1000]);
    }
}
