//! The history: what happened to this node's routes and tunnels, bounded, and kept over a restart.
//!
//! The control thread only hands over [`Draft`]s, and never waits. A thread of its own completes and writes them, and
//! each client's thread reads them. `journal/history.md` has the reasons.

mod clock;
mod draft;
mod recall;
mod ring;
mod servers;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::time::Duration;

use jiff::Timestamp;
use neap_api::control::Answer;
use neap_api::control::errand::Recall;
use neap_api::control::history::{Class, Entry, History, Query};
use neap_core::NodeId;
use neap_sys as sys;
use parking_lot::Mutex;

use self::clock::Clock;
pub(crate) use self::draft::{Draft, DraftPath, Subject};
use self::draft::{EntryBuilder, SearchBudget};
pub(crate) use self::recall::Present;
use self::ring::Ring;
pub(crate) use self::servers::Servers;
use crate::stop::FILE_PATIENCE;

/// Bounds the memory that waits for a stuck disk.
const MOST_BATCHES: usize = 8;
/// How long a reader waits for the disk.
const PATIENCE: Duration = Duration::from_secs(2);
/// How often a disk that failed is tried again while nothing happens.
const RETRY_EVERY: Duration = Duration::from_secs(5);

pub(crate) struct Archive(Mutex<Kept>);

struct Kept {
    rings: [Ring; Class::ALL.len()],
    clock: Clock,
}

impl Kept {
    /// Gives the rings, which first get entries for what has befallen the clock or their files.
    fn rings(&mut self) -> &mut [Ring] {
        self.rings.iter_mut().for_each(|ring| ring.notice_other_files(Timestamp::now()));
        if let Some(step) = self.clock.look(sys::now(), Timestamp::now()) {
            ring::push(&mut self.rings, Class::Tunnels as usize, &step);
        }
        &mut self.rings
    }
}

/// The control thread's end. Dropping it waits for what was sent, but not for long.
pub(crate) struct Writer {
    batches: Option<SyncSender<Vec<Draft>>>,
    ended: Receiver<()>,
}

impl Archive {
    pub fn new(state_dir: Option<&Path>, id: NodeId) -> Self {
        let dir = state_dir.map(|dir| dir.join(neap_config::history_dir(id)));
        let rings = Class::ALL.map(|class| Ring::new(dir.as_deref(), class));
        Self(Kept { rings, clock: Clock::new(sys::now(), Timestamp::now()) }.into())
    }

    pub fn writer(self: Arc<Self>, name: impl Fn(NodeId) -> String + Send + 'static) -> io::Result<Writer> {
        let ((sender, batches), (alive, ended)) = (mpsc::sync_channel(MOST_BATCHES), mpsc::channel());
        std::thread::Builder::new().name("history".into()).spawn(move || {
            let (_alive, mut budget) = (alive, SearchBudget::default());
            loop {
                match batches.recv_timeout(RETRY_EVERY) {
                    Ok(batch) => self.add(batch, EntryBuilder::new(&name, sys::now(), &mut budget)),
                    Err(RecvTimeoutError::Timeout) => ring::save(self.0.lock().rings()),
                    Err(RecvTimeoutError::Disconnected) => return,
                }
            }
        })?;
        Ok(Writer { batches: Some(sender), ended })
    }

    fn add(&self, batch: Vec<Draft>, mut builder: EntryBuilder<'_>) {
        let entries: Vec<(Class, _)> =
            batch.iter().map(|draft| (draft.class, builder.entry(draft))).collect();
        let mut kept = self.0.lock();
        let rings = kept.rings();
        entries.iter().for_each(|(class, entry)| ring::push(rings, *class as usize, entry));
        ring::save(rings);
    }

    /// Whether any entry is about what the query names. So it may be, if the history cannot be read.
    pub fn mentions(&self, query: &Query) -> bool {
        !matches!(self.read(query), Answer::History(it) if it.entries.iter().all(Entry::is_general))
    }

    pub fn read(&self, query: &Query) -> Answer {
        self.select(|entry| query.admits(entry)).map_or_else(Answer::refused, |(mut history, _)| {
            history.earlier = query.limit.map_or(0, |limit| history.entries.len().saturating_sub(limit));
            history.entries.drain(..history.earlier);
            Answer::History(history)
        })
    }

    /// The earliest entries give way until the answer fits so many bytes.
    pub fn recall(&self, question: &Recall, present: &Present, most_bytes: usize) -> Answer {
        let selected = self.select(|entry| recall::may_bear_on(&question.traffic, entry));
        selected.map_or_else(Answer::refused, |(History { mut entries, .. }, whole_from)| {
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

    /// Also gives the time from which the history is whole, unless it has nothing about tunnels or this node.
    fn select(&self, wanted: impl Fn(&Entry) -> bool) -> Result<(History, Option<Timestamp>), String> {
        let kept = self.0.try_lock_for(PATIENCE);
        let mut kept = kept.ok_or("the history is waiting for its disk, or for other readers; try again")?;
        let rings = kept.rings();
        let (mut entries, mut begins) = (Vec::new(), None);
        for (class, ring) in Class::ALL.into_iter().zip(rings.iter()) {
            ring.read(|entry| {
                // Each start is in this class, so the history begins where it does.
                begins = begins.or((class == Class::Tunnels).then_some(entry.time));
                entries.extend(wanted(&entry).then_some(entry));
            })
            .map_err(|error| format!("cannot read the history: {error:#}"))?;
        }
        entries.sort_by_key(|entry| entry.time);
        let whole_from =
            begins.map(|begins| rings.iter().filter_map(Ring::whole_from).fold(begins, Ord::max));
        Ok((History { entries, earlier: 0, unsaved: rings.iter().find_map(Ring::failure) }, whole_from))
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
        let _ = self.ended.recv_timeout(FILE_PATIENCE);
    }
}
