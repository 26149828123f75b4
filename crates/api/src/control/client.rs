//! The client's end of the control socket.

use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;

use super::errand::{Errand, PATIENCE};
use super::request::{Refusal, Request};

/// How long the commands wait for a daemon.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);
/// So many errands of one command run at once, which leaves the socket room for other clients.
const AT_ONCE: usize = 16;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot reach a daemon at {}: {cause}; {}", socket.display(), remedy(cause))]
    Unreachable { socket: PathBuf, cause: io::Error },
    #[error("{0}")]
    Refused(String),
    #[error("cannot read the daemon's answer: {0}")]
    Garbled(serde_json::Error),
}

fn remedy(cause: &io::Error) -> &'static str {
    match cause.kind() {
        io::ErrorKind::PermissionDenied => "run this as root, or as the user that runs the daemon",
        io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut => "it is stopped or starved of CPU",
        _ => "start it, or name its control_socket with --socket",
    }
}

/// A daemon as a command sees it, with the time that it runs in. The path of a control socket is one. Tests have
/// daemons in virtual time, which can pass only while all of a command's work waits in these methods.
pub trait Daemon: Sync {
    /// Gives the answer as a line of JSON.
    fn exchange(&self, request: &Request, timeout: Duration) -> Result<String, Error>;

    fn now(&self) -> Instant;

    fn sleep(&self, duration: Duration);

    /// Calls `work` with each number under `count`, all at the same time, and returns when all have.
    fn side_by_side(&self, count: usize, work: &(dyn Fn(usize) + Sync));
}

impl<P: AsRef<Path> + Sync + ?Sized> Daemon for P {
    fn exchange(&self, request: &Request, timeout: Duration) -> Result<String, Error> {
        let socket = self.as_ref();
        exchange(socket, request, timeout)
            .map_err(|cause| Error::Unreachable { socket: socket.to_owned(), cause })
    }

    fn now(&self) -> Instant {
        Instant::now()
    }

    fn sleep(&self, duration: Duration) {
        thread::sleep(duration);
    }

    fn side_by_side(&self, count: usize, work: &(dyn Fn(usize) + Sync)) {
        thread::scope(|scope| (0..count).for_each(|number| drop(scope.spawn(move || work(number)))));
    }
}

/// `T` is the answer that the [`Request`] names.
pub fn ask<T: DeserializeOwned>(
    daemon: &(impl Daemon + ?Sized),
    request: &Request,
    timeout: Duration,
) -> Result<T, Error> {
    serde_json::from_str(&ask_json(daemon, request, timeout)?).map_err(Error::Garbled)
}

/// Like [`ask`], but gives the answer as the daemon wrote it.
pub fn ask_json(
    daemon: &(impl Daemon + ?Sized),
    request: &Request,
    timeout: Duration,
) -> Result<String, Error> {
    let line = daemon.exchange(request, timeout)?;
    match serde_json::from_str(&line) {
        // Serde would take an array of one string for a struct too.
        Ok(Refusal { error }) if line.starts_with('{') => Err(Error::Refused(error)),
        _ => Ok(line),
    }
}

/// Has the daemon put the errand to a node, or with none do it itself.
pub fn ask_node<T: DeserializeOwned>(
    daemon: &(impl Daemon + ?Sized),
    node: Option<u16>,
    errand: Errand,
) -> Result<T, Error> {
    ask(daemon, &Request::Errand { node, errand }, PATIENCE + DEFAULT_TIMEOUT)
}

/// Does work that mostly waits, for several items at once. The results are in the items' order.
pub fn for_each<T: Sync, R: Send>(
    daemon: &(impl Daemon + ?Sized),
    items: &[T],
    work: impl Fn(&T) -> R + Sync,
) -> Vec<R> {
    for_so_many(daemon, AT_ONCE, items, work)
}

/// The same for up to `at_once` items at a time. A daemon serves 64 clients.
pub fn for_so_many<T: Sync, R: Send>(
    daemon: &(impl Daemon + ?Sized),
    at_once: usize,
    items: &[T],
    work: impl Fn(&T) -> R + Sync,
) -> Vec<R> {
    let next = AtomicUsize::new(0);
    let take = || {
        let index = next.fetch_add(1, Relaxed);
        Some((index, work(items.get(index)?)))
    };
    let results = Mutex::new(Vec::new());
    daemon.side_by_side(items.len().min(at_once), &|_| {
        let done = Vec::from_iter(std::iter::from_fn(take));
        results.lock().expect("no thread panics with the lock").extend(done);
    });
    let mut results = results.into_inner().expect("no thread panics with the lock");
    results.sort_by_key(|it| it.0);
    results.into_iter().map(|it| it.1).collect()
}

fn exchange(socket: &Path, request: &Request, timeout: Duration) -> io::Result<String> {
    let mut stream = UnixStream::connect(socket)?;
    stream.set_read_timeout(Some(timeout))?;
    stream.write_all((serde_json::to_string(request)? + "\n").as_bytes())?;
    let mut line = String::new();
    match BufReader::new(stream).read_line(&mut line)? {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        _ => Ok(line),
    }
}
