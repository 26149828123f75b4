//! The history: what happened to this node's routes and tunnels, bounded, and kept over a restart.
//!
//! Events say what changed and when. Readings say how bad each period was, so an all-clear rests on those.
//!
//! The control thread only hands over [`Draft`]s, and never waits. A thread of its own completes and writes them, and
//! each client's thread reads them. `journal/history.md` has the reasons.

mod clock;
mod draft;
mod flusher;
mod readings;
mod recall;
mod ring;
mod servers;
pub mod sla;
pub mod steps;

use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::time::Duration;
use std::{fs, io};

use jiff::Timestamp;
use neap_api::control::Answer;
use neap_api::control::errand::Recall;
use neap_api::control::history::{Entry, Event, History, Query, Topic};
use neap_core::NodeId;
use neap_sys as sys;
use parking_lot::Mutex;

use self::clock::Clock;
pub use self::draft::{Draft, DraftPath, Subject};
use self::draft::{EntryBuilder, SearchBudget};
use self::flusher::Flusher;
use self::readings::{Latest, Period, Summary};
pub use self::recall::Present;
use self::ring::Ring;
pub use self::servers::Servers;

/// Bounds the memory that waits for a stuck disk.
const MOST_BATCHES: usize = 8;
/// How long a reader, or a daemon that is stopping, waits for the disk.
const PATIENCE: Duration = Duration::from_secs(2);
/// How often a disk that failed is tried again while nothing happens.
const RETRY_EVERY: Duration = Duration::from_secs(5);

pub struct Archive {
    pub sla: sla::Store,
    kept: Mutex<Kept>,
    /// The control thread takes this lock, so it is never held while a file is used.
    latest: Mutex<Latest>,
}

struct Kept {
    rings: [Ring; Topic::ALL.len()],
    clock: Clock,
    summary: Summary,
}

impl Kept {
    /// Gives the rings, which first get entries for what has befallen the clock or their files.
    fn rings(&mut self) -> &mut [Ring] {
        self.rings.iter_mut().for_each(|ring| ring.notice_other_files(Timestamp::now()));
        if let Some(step) = self.clock.look(sys::now(), Timestamp::now()) {
            ring::push(&mut self.rings, Topic::Tunnels as usize, &step);
        }
        &mut self.rings
    }

    fn keep(&mut self, topic: Topic, period: &Period) {
        period.entries().for_each(|entry| ring::push(&mut self.rings, topic as usize, entry));
    }

    /// The readings that overlap a time. Summaries stand in only where the periods themselves have made way.
    fn readings(
        &self,
        unsaved: &[Period],
        span @ [begins, ends]: [Timestamp; 2],
    ) -> anyhow::Result<Vec<Entry>> {
        let times = begins.checked_sub(readings::LONGEST).unwrap_or(Timestamp::MIN)..=ends;
        let read = |topic: Topic, unsaved: &[Period], is_wanted: &dyn Fn(&Entry) -> bool| {
            let mut found =
                Vec::from_iter(unsaved.iter().flat_map(Period::entries).filter(|it| is_wanted(it)).cloned());
            self.rings[topic as usize]
                .read_within(times.clone(), |it| found.extend(is_wanted(&it).then_some(it)))?;
            anyhow::Ok(found)
        };
        let mut found = read(Topic::Readings, unsaved, &|it| readings::overlaps(it, span))?;
        let gaps = readings::unwatched(&found, span);
        if !gaps.is_empty() {
            let fills = |it: &Entry| gaps.iter().any(|&gap| readings::fills(it, gap));
            found.extend(read(Topic::Summaries, self.summary.0.as_slice(), &fills)?);
        }
        Ok(found)
    }
}

/// The control thread's end. Dropping it waits for what was sent, but not for long.
pub struct Writer {
    batches: Option<SyncSender<Vec<Draft>>>,
    ended: Receiver<()>,
}

/// Takes a node's history and figures along to the directory of its new id. Whatever lies there is of another holder of that
/// id, as on a cloned disk, and is set aside.
pub fn move_archive(from: &Path, to: &Path) -> io::Result<()> {
    if from == to || !from.try_exists()? {
        return Ok(());
    }
    if to.try_exists()? {
        fs::rename(to, to.with_added_extension(format!("before-{}", Timestamp::now().as_microsecond())))?;
    }
    fs::rename(from, to)
}

impl Archive {
    /// Without a directory, the history stays in memory.
    pub fn new(dir: Option<&Path>) -> Self {
        let rings = Topic::ALL.map(|topic| Ring::new(dir, topic));
        let kept =
            Kept { rings, clock: Clock::new(sys::now(), Timestamp::now()), summary: Summary::default() };
        Self {
            sla: sla::Store::new(dir.map(|dir| dir.join("sla"))),
            kept: kept.into(),
            latest: Mutex::default(),
        }
    }

    pub fn writer(self: Arc<Self>, name: impl Fn(NodeId) -> String + Send + 'static) -> io::Result<Writer> {
        let ((sender, batches), (alive, ended)) = (mpsc::sync_channel(MOST_BATCHES), mpsc::channel());
        let flusher = Flusher::start()?;
        std::thread::Builder::new().name("history".into()).spawn(move || {
            let (_alive, mut budget) = (alive, SearchBudget::default());
            loop {
                match batches.recv_timeout(RETRY_EVERY) {
                    Ok(batch) => self.add(batch, EntryBuilder::new(&name, sys::now(), &mut budget)),
                    Err(RecvTimeoutError::Timeout) => self.save(&[]),
                    Err(RecvTimeoutError::Disconnected) => return self.finish(),
                }
                self.sla.save(false);
                flusher.flush(self.sla.take_unflushed());
                flusher.flush(self.kept.lock().rings.iter_mut().filter_map(Ring::take_unflushed));
            }
        })?;
        Ok(Writer { batches: Some(sender), ended })
    }

    fn add(&self, batch: Vec<Draft>, mut builder: EntryBuilder<'_>) {
        let entries: Vec<(Topic, _)> =
            batch.iter().map(|draft| (draft.topic, builder.entry(draft))).collect();
        self.save(&entries);
    }

    fn save(&self, entries: &[(Topic, Entry)]) {
        let mut kept = self.kept.lock();
        let rings = kept.rings();
        entries.iter().for_each(|(topic, entry)| ring::push(rings, *topic as usize, entry));
        let closed = self.latest.lock().take_closed();
        for period in closed {
            kept.keep(Topic::Readings, &period);
            if let Some(summary) = kept.summary.add(period) {
                kept.keep(Topic::Summaries, &summary);
            }
        }
        ring::save(&mut kept.rings);
    }

    /// Saves the period and the summary that are under way.
    fn finish(&self) {
        self.sla.save(true);
        self.latest.lock().close();
        self.save(&[]);
        let mut kept = self.kept.lock();
        if let Some(summary) = kept.summary.0.take() {
            kept.keep(Topic::Summaries, &summary);
            ring::save(&mut kept.rings);
        }
    }

    /// Takes the readings since the last call. It never waits for the disk.
    pub fn note_readings(&self, host: Entry, tunnels: Vec<Entry>) {
        let second = Period::new(host, tunnels);
        self.latest.lock().note(second);
    }

    /// Whether any entry is about what the query names. So it may be, if the history cannot be read.
    pub fn mentions(&self, query: &Query) -> bool {
        !self
            .select(|entry| query.admits(entry), None)
            .is_ok_and(|(it, _)| it.entries.iter().all(Entry::is_general))
    }

    /// `node` has the destination's name today. The entries from before it or the tunnel was renamed are given too.
    pub fn read(&self, query: &Query, node: Option<u16>) -> Answer {
        let is_renaming = |it: &Entry| matches!(it.event, Event::Renamed { .. });
        let renamings = query.tunnel.as_ref().and_then(|_| self.select(is_renaming, None).ok());
        let names = recall::Names::new(renamings.as_ref().map_or(&[], |it| &it.0.entries));
        let by_id = node.map(|id| Query { destination: Some(id.to_string()), ..query.clone() });
        let admits = |entry: &Entry| {
            by_id.iter().chain([query]).any(|query| {
                let mut former = query.tunnel.iter().flat_map(|name| names.former(entry.time, name));
                query.admits(entry)
                    || former.any(|it| Query { tunnel: Some(it.into()), ..query.clone() }.admits(entry))
            })
        };
        let now = Timestamp::now();
        let span @ [_, ends] = [query.since.unwrap_or(Timestamp::MIN), query.until.unwrap_or(now).min(now)];
        self.select(admits, Some(span)).map_or_else(Answer::refused, |(mut history, _)| {
            history.earlier = query.limit.map_or(0, |limit| history.entries.len().saturating_sub(limit));
            history.entries.drain(..history.earlier);
            history.unwatched = readings::unwatched(&history.readings, [query.since.unwrap_or(ends), ends]);
            history.readings = readings::worst(history.readings.iter().filter(|it| admits(it)));
            Answer::History(history)
        })
    }

    /// The earliest entries give way until the answer fits so many bytes.
    pub fn recall(&self, question: &Recall, present: &Present, most_bytes: usize) -> Answer {
        let span = recall::span_of_readings(question, present);
        let selected = self.select(|entry| recall::may_bear_on(&question.traffic, entry), span);
        selected.map_or_else(Answer::refused, |(History { mut entries, readings, .. }, whole_from)| {
            entries.extend(readings);
            entries.extend_from_slice(&present.left_out);
            entries.sort_by_key(|entry| entry.time);
            let mut recalled = recall::recall(entries, whole_from.unwrap_or(present.time), question, present);
            while !recalled.entries.is_empty()
                && serde_json::to_vec(&recalled).is_ok_and(|it| it.len() > most_bytes)
            {
                recalled.earlier += recalled.entries.drain(..recalled.entries.len().div_ceil(4)).count();
            }
            Answer::Recalled(recalled)
        })
    }

    /// Gives the events that are `wanted`, and all readings in the `span`. The second result is the time from which the
    /// events are whole, unless there is none about tunnels or this node.
    fn select(
        &self,
        wanted: impl Fn(&Entry) -> bool,
        span: Option<[Timestamp; 2]>,
    ) -> Result<(History, Option<Timestamp>), String> {
        let kept = self.kept.try_lock_for(PATIENCE);
        let mut kept = kept.ok_or("the history is waiting for its disk, or for other readers; try again")?;
        let unreadable = |error: anyhow::Error| format!("cannot read the history: {error:#}");
        let latest = self.latest.lock().unsaved();
        let readings =
            span.map_or(Ok(Vec::new()), |span| kept.readings(&latest, span)).map_err(unreadable)?;
        let rings = kept.rings();
        let (unsaved, rings) = (rings.iter().find_map(Ring::failure), &rings[..Topic::EVENTS.len()]);
        let (mut entries, mut begins) = (Vec::new(), None);
        for (topic, ring) in Topic::EVENTS.into_iter().zip(rings) {
            ring.read(|entry| {
                // Each start is in this topic, so the history begins where it does.
                begins = begins.or((topic == Topic::Tunnels).then_some(entry.time));
                entries.extend(wanted(&entry).then_some(entry));
            })
            .map_err(unreadable)?;
        }
        entries.sort_by_key(|entry| entry.time);
        let whole_from =
            begins.map(|begins| rings.iter().filter_map(Ring::whole_from).fold(begins, Ord::max));
        Ok((History { entries, earlier: 0, unsaved, readings, unwatched: Vec::new() }, whole_from))
    }
}

impl Writer {
    /// Gives the batch back if the writer is too far behind.
    pub fn send(&self, batch: Vec<Draft>) -> Result<(), Vec<Draft>> {
        use mpsc::TrySendError::{Disconnected, Full};
        let sender = self.batches.as_ref().expect("only a drop takes it");
        sender.try_send(batch).map_err(|(Full(batch) | Disconnected(batch))| batch)
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.batches = None;
        let _ = self.ended.recv_timeout(PATIENCE);
    }
}

#[cfg(test)]
mod tests {
    use neap_api::control::reading::{HostReading, TunnelReading};

    use super::*;

    const CALM: TunnelReading = TunnelReading {
        round_trip_ms: Some(20.0),
        excess_ms: 0.1,
        packets: 100,
        lost: 0,
        loss: 0.0,
        mbit: 1.0,
        fullness: Some(0.1),
        drained: false,
    };

    fn at(second: i64) -> Timestamp {
        Timestamp::from_second(second).unwrap()
    }

    /// Runs a daemon's history over these seconds. `read` gives the reading of its one tunnel, if that carried anything.
    fn run(
        dir: &Path,
        seconds: std::ops::Range<i64>,
        read: impl Fn(i64) -> Option<TunnelReading>,
    ) -> Archive {
        let archive = Archive::new(Some(dir));
        for second in seconds {
            let entry = |tunnel, event| Entry { time: at(second), tunnel, node: None, event };
            let tunnel = |reading| entry(Some("a".into()), Event::TunnelReading { lasted_s: 1.0, reading });
            let host = entry(None, Event::HostReading { lasted_s: 1.0, reading: HostReading::default() });
            archive.note_readings(host, read(second).map(tunnel).into_iter().collect());
            if second % 5 == 0 {
                archive.save(&[]);
            }
        }
        archive
    }

    /// The tunnel's worst figures, and the seconds that have no readings.
    fn asked(archive: &Archive, since: i64, until: i64) -> (TunnelReading, Vec<[i64; 2]>) {
        let query = Query { since: Some(at(since)), until: Some(at(until)), ..Query::default() };
        let Answer::History(history) = archive.read(&query, None) else { panic!("it is refused") };
        let worst = history.readings.iter().fold(TunnelReading::default(), |worst, it| match it.event {
            Event::TunnelReading { reading, .. } => worst.merge(reading),
            _ => worst,
        });
        (worst, history.unwatched.iter().map(|span| span.map(|it| it.as_second())).collect())
    }

    fn troubled(second: i64) -> Option<TunnelReading> {
        Some(match second {
            105 => TunnelReading { round_trip_ms: Some(320.0), excess_ms: 300.0, ..CALM },
            205 => TunnelReading { lost: 5, ..CALM },
            305 | 1998 => TunnelReading { fullness: Some(0.99), ..CALM },
            _ => CALM,
        })
    }

    #[test]
    fn a_node_or_a_tunnel_keeps_its_entries_when_it_is_renamed() {
        let archive = Archive::new(None);
        let entry = |second, tunnel: &str, (id, name): (u16, &str), event| {
            let node = Some(neap_api::control::history::Named { id, name: name.into() });
            (Topic::Tunnels, Entry { time: at(second), tunnel: Some(tunnel.into()), node, event })
        };
        archive.save(&[
            entry(1, "a", (2, "old"), Event::Up),
            entry(2, "c", (3, "other"), Event::Up),
            entry(3, "b", (2, "new"), Event::Renamed { from: "a".into() }),
            entry(4, "a", (4, "later"), Event::Up),
        ]);
        let by_node = Query { destination: Some("new".into()), ..Query::default() };
        for (query, node) in
            [(by_node, Some(2)), (Query { tunnel: Some("b".into()), ..Query::default() }, None)]
        {
            let Answer::History(history) = archive.read(&query, node) else { panic!("it is refused") };
            assert_eq!(Vec::from_iter(history.entries.iter().map(|it| it.time)), [at(1), at(3)]);
        }
    }

    #[test]
    fn a_bad_second_shows_for_its_own_time_alone_after_half_an_hour_however_many_tunnels_are_busy() {
        let is_blurred = |tunnels: usize| {
            let dir = tempfile::tempdir().unwrap();
            let archive = Archive::new(Some(dir.path()));
            for second in (5..2000).step_by(10) {
                let entry = |tunnel, event| Entry { time: at(second), tunnel, node: None, event };
                let event = Event::TunnelReading { lasted_s: 10.0, reading: troubled(second).unwrap() };
                let host =
                    entry(None, Event::HostReading { lasted_s: 10.0, reading: HostReading::default() });
                archive.note_readings(
                    host,
                    (0..tunnels).map(|it| entry(Some(it.to_string()), event.clone())).collect(),
                );
                archive.save(&[]);
            }
            assert!(asked(&archive, 100, 110).0.is_slow());
            asked(&archive, 130, 190).0.is_trouble()
        };
        assert!(!is_blurred(16));
        assert!(!is_blurred(300));
    }

    #[test]
    fn one_bad_second_shows_for_its_own_time_alone_and_even_before_it_is_saved() {
        let dir = tempfile::tempdir().unwrap();
        let archive = run(dir.path(), 0..2000, troubled);
        let (worst, unwatched) = asked(&archive, 0, 1000);
        assert_eq!((worst.round_trip_ms, worst.loss, worst.fullness), (Some(320.0), 0.005, Some(0.99)));
        assert!(unwatched.is_empty() && worst.is_slow() && worst.is_lossy() && worst.is_full());
        assert!(!asked(&archive, 111, 199).0.is_trouble());
        assert!(asked(&archive, 105, 105).0.is_slow() && asked(&archive, 1995, 2000).0.is_full());
    }

    #[test]
    fn summaries_stand_in_for_periods_that_have_made_way_and_a_time_with_neither_is_named() {
        let dir = tempfile::tempdir().unwrap();
        run(dir.path(), 0..1000, troubled).finish();
        let archive = run(dir.path(), 1100..2000, troubled);
        assert_eq!(asked(&archive, 900, 1200), (TunnelReading { packets: 1000, ..CALM }, vec![[1000, 1100]]));
        std::fs::remove_file(dir.path().join("readings.jsonl")).unwrap();
        let (worst, unwatched) = asked(&archive, 100, 1900);
        assert_eq!((worst.excess_ms, worst.loss, unwatched), (300.0, 0.005, vec![[1000, 1100]]));
        std::fs::remove_file(dir.path().join("summaries.jsonl")).unwrap();
        assert_eq!(asked(&archive, 100, 200).1, [[100, 200]]);
    }

    #[test]
    fn a_day_at_rest_is_watched_throughout_in_a_few_kilobytes() {
        let dir = tempfile::tempdir().unwrap();
        let archive = run(dir.path(), 0..86_400, |second| troubled(second).filter(|_| second == 305));
        let (worst, unwatched) = asked(&archive, 0, 86_400);
        assert!(worst.is_full() && unwatched.is_empty() && !asked(&archive, 320, 86_400).0.is_trouble());
        let files = std::fs::read_dir(dir.path()).unwrap();
        assert!(files.map(|it| it.unwrap().metadata().unwrap().len()).sum::<u64>() < 25_000);
    }
}
