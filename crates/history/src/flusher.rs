//! Has the disk store the files that must outlast a power cut. A thread of its own waits for that, so that a slow disk
//! holds up neither the next entries nor the daemon's stop.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::{io, thread};

use neap_sys::disk;

/// Bounds the memory that waits for a stuck disk. The kernel writes any further files in its own time.
const MOST_WAITING: usize = 64;

pub(crate) struct Flusher(SyncSender<PathBuf>);

impl Flusher {
    pub fn start() -> io::Result<Self> {
        let (sender, files) = mpsc::sync_channel(MOST_WAITING);
        thread::Builder::new().name("flusher".into()).spawn(move || flush_all(&files))?;
        Ok(Self(sender))
    }

    pub fn flush(&self, files: impl IntoIterator<Item = PathBuf>) {
        files.into_iter().for_each(|file| drop(self.0.try_send(file)));
    }
}

fn flush_all(files: &Receiver<PathBuf>) {
    while let Ok(first) = files.recv() {
        // A disk that fails is reported by the next write.
        BTreeSet::from_iter(files.try_iter().chain([first])).iter().for_each(|file| drop(disk::settle(file)));
    }
}
