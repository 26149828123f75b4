//! Starts a run's threads, and lets them report, so that none can hold up the others.

use std::io::Write;
use std::thread;
use std::thread::JoinHandle;

/// Shows a line on standard error. A closed pipe must not end a long run.
pub(super) fn tell(line: impl std::fmt::Display) {
    _ = writeln!(std::io::stderr(), "{line}");
}

pub(super) fn spawn<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    thread::Builder::new().name(name.into()).spawn(work).expect("the system allows another thread")
}

pub(super) fn join<T>(thread: JoinHandle<T>) -> T {
    thread.join().expect("a panic has ended the process")
}
