//! The signals that stop the daemon. They have a thread of their own, since any other may be waiting for a disk or a
//! pipe that never answers.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{io, process, thread};

use neap_node::STOP_WITHIN;
use nix::sys::signal::{SigSet, Signal};

use crate::inbox::{Command, Inbox};

/// How long a daemon that is stopping waits for the thread that writes one of its files.
pub const FILE_PATIENCE: Duration = Duration::from_secs(2);

static HAS_BEGUN: AtomicBool = AtomicBool::new(false);

/// Whether one of the signals has come.
pub fn has_begun() -> bool {
    HAS_BEGUN.load(Relaxed)
}

/// Block these before any thread starts, so that none of the others takes them.
pub fn signals() -> SigSet {
    SigSet::from_iter([Signal::SIGTERM, Signal::SIGINT])
}

pub fn on_signal(inbox: Arc<Inbox>) -> io::Result<()> {
    let stop = move || {
        signals().wait().expect("the signals are valid");
        HAS_BEGUN.store(true, Relaxed);
        inbox.command(Command::Leave);
        thread::sleep(Duration::from_micros(STOP_WITHIN.0).saturating_sub(Duration::from_secs(1)));
        tracing::error!("stopping is held up, as by a disk that hangs; exiting in a second regardless");
        thread::sleep(Duration::from_secs(1));
        process::exit(1)
    };
    thread::Builder::new().name("stop".into()).spawn(stop).map(drop)
}
