//! The daemon's end of the control socket, and the metrics' listener. Slow clients and JSON cost the control thread nothing.

use std::fmt::Display;
use std::fs::{self, File, TryLockError};
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::socket::{getsockopt, sockopt};
use nix::sys::stat::{Mode, fchmod};
use nix::unistd::Uid;
use parking_lot::Mutex;
use serde::Serialize;
use socket2::{Domain, SockAddr, Socket, Type};

use super::supervisor::Supervisor;
use super::{
    DEFAULT_TIMEOUT, Drained, Explanation, Peer, Refusal, Reloaded, Request, Route, Status, metrics,
};
use crate::inbox::{Command, Inbox};
use crate::kernel::Kernel;

const MAX_CLIENTS: usize = 64;
const MAX_REQUEST: u64 = 8192;
const WAIT_FOR_ROOM: Duration = Duration::from_millis(10);
/// How often the socket's file is looked for.
const CHECK_EVERY: Duration = Duration::from_secs(1);

#[derive(Serialize)]
#[serde(untagged)]
pub enum Answer {
    Status(Box<Status>),
    Peers(Vec<Peer>),
    Routes(Vec<Route>),
    Explained(Box<Explanation>),
    Reloaded(Reloaded),
    Drained(Drained),
    Refused(Refusal),
}

impl Answer {
    pub fn refused(why: impl Display) -> Self {
        Self::Refused(Refusal { error: why.to_string() })
    }
}

/// The sole right to a socket's path. Dropping it removes the socket.
pub struct Claim(Arc<Place>);

struct Place {
    path: PathBuf,
    /// The file whose lock keeps other daemons away, until the claim is dropped.
    lock: Mutex<Option<File>>,
}

impl Drop for Claim {
    fn drop(&mut self) {
        if let Some(_held) = self.0.lock.lock().take() {
            let _ = fs::remove_file(&self.0.path);
        }
    }
}

impl Place {
    /// Takes the lock, unless `held` is still the file that has it, and makes the socket.
    fn listen(&self, held: &mut Option<File>) -> anyhow::Result<UnixListener> {
        if fs::symlink_metadata(&self.path).is_ok_and(|found| !found.file_type().is_socket()) {
            bail!("something that is not a socket is there; choose another path");
        }
        if let Some(dir) = self.path.parent() {
            fs::create_dir_all(dir).context("cannot make its directory")?;
        }
        let lock = self.path.with_added_extension("lock");
        let lock = File::options().create(true).append(true).mode(0o600).open(lock);
        let lock = lock.context("cannot write to its directory")?;
        let identity = |file: &File| file.metadata().map(|it| (it.dev(), it.ino()));
        if held.as_ref().map(identity).transpose()? != Some(identity(&lock)?) {
            match lock.try_lock() {
                Err(TryLockError::WouldBlock) => {
                    bail!("another daemon is using it; stop that one, or choose another path")
                }
                result => result?,
            }
            *held = Some(lock);
        }
        let _ = fs::remove_file(&self.path);
        let socket = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?;
        // Linux gives the file the mode that the socket has when it is bound.
        fchmod(&socket, Mode::S_IRUSR | Mode::S_IWUSR)?;
        socket.bind(&SockAddr::unix(&self.path)?)?;
        socket.listen(libc::SOMAXCONN)?;
        Ok(socket.into())
    }
}

pub struct Listener {
    socket: UnixListener,
    place: Arc<Place>,
    /// It is gone and could not be made again, which has been logged.
    missed: bool,
}

pub fn bind(path: &Path) -> anyhow::Result<(Claim, Listener)> {
    let place = Arc::new(Place { path: path.to_owned(), lock: Mutex::new(None) });
    let socket = place.listen(&mut place.lock.lock())?;
    Ok((Claim(place.clone()), Listener { socket, place, missed: false }))
}

impl Listener {
    /// Makes the socket again if someone has deleted it.
    fn restore(&mut self) {
        let (mut held, path) = (self.place.lock.lock(), &self.place.path);
        if held.is_none() || fs::symlink_metadata(path).is_ok() {
            return;
        }
        match self.place.listen(&mut held) {
            Ok(socket) => {
                tracing::warn!("control_socket {} was deleted, and is back", path.display());
                (self.socket, self.missed) = (socket, false);
            }
            Err(error) if !std::mem::replace(&mut self.missed, true) => {
                tracing::warn!("control_socket {} was deleted: {error:#}", path.display());
            }
            Err(_) => {}
        }
    }
}

/// What clients' threads need of the daemon.
#[derive(Clone)]
pub struct Daemon {
    pub inbox: Arc<Inbox>,
    pub kernel: Arc<Kernel>,
}

impl Daemon {
    /// Puts a request to the control thread, without waiting for the answer.
    pub fn post(&self, request: Request) -> mpsc::Receiver<Answer> {
        let (reply, answer) = mpsc::sync_channel(1);
        self.inbox.command(Command::Ask(request, reply));
        answer
    }

    fn ask(&self, request: Request) -> Answer {
        self.post(request).recv().unwrap_or_else(|_| Answer::refused("the daemon is exiting"))
    }

    fn answer(&self, client: Uid, line: &[u8]) -> Answer {
        if !client.is_root() && client != Uid::effective() {
            return Answer::refused("only root and the user that runs the daemon may use its socket");
        }
        match serde_json::from_slice(line) {
            Err(error) => Answer::refused(format_args!("bad request: {error}")),
            Ok(Request::Reload) => match self.kernel.reload() {
                // The control thread takes its mail in order, so once it answers it has the new configuration.
                Ok(changes) => match self.ask(Request::Status) {
                    Answer::Status(_) => Answer::Reloaded(Reloaded { changes }),
                    refusal => refusal,
                },
                Err(error) => Answer::refused(format_args!("the running configuration stays: {error}")),
            },
            Ok(request) => match self.ask(request) {
                Answer::Drained(drained) => {
                    let unsaved = self.kernel.store.save_drains().err().map(|error| format!("{error:#}"));
                    Answer::Drained(Drained { unsaved, ..drained })
                }
                answer => answer,
            },
        }
    }
}

/// Each listener has its own limit on clients, so that scrapers cannot shut the operator out.
#[derive(Default)]
struct Clients(Arc<()>);

impl Clients {
    fn has_room(&self) -> bool {
        Arc::strong_count(&self.0) <= MAX_CLIENTS
    }

    fn serve<S: Send + 'static, A>(
        &self,
        accepted: io::Result<(S, A)>,
        daemon: &Daemon,
        talk: fn(&S, &Daemon) -> io::Result<()>,
    ) {
        // Accepting fails when file descriptors run out, and would fail again at once.
        let Ok((stream, _)) = accepted else { return thread::sleep(WAIT_FOR_ROOM) };
        let (daemon, client) = (daemon.clone(), self.0.clone());
        // A client that goes away, or cannot have a thread, harms only itself.
        let _ = thread::Builder::new().spawn(move || {
            let _ = talk(&stream, &daemon);
            drop(client);
        });
    }
}

/// Serves the control socket, the metrics and the service manager. Returns only if it cannot wait for them.
pub fn serve(mut socket: Option<Listener>, metrics: Option<TcpListener>, daemon: &Daemon) -> io::Result<()> {
    metrics.iter().try_for_each(|metrics| metrics.set_nonblocking(true))?;
    let (operators, scrapers) = (Clients::default(), Clients::default());
    let mut supervisor = Supervisor::greet();
    loop {
        socket.iter_mut().for_each(Listener::restore);
        let next_report = supervisor.as_mut().map(|supervisor| supervisor.report(daemon));
        let full = !operators.has_room() || !scrapers.has_room();
        let sleep = if full { WAIT_FOR_ROOM } else { next_report.unwrap_or(CHECK_EVERY).min(CHECK_EVERY) };
        let socket = socket.as_ref().map(|it| &it.socket).filter(|_| operators.has_room());
        let metrics = metrics.as_ref().filter(|_| scrapers.has_room());
        let fds = [socket.map(AsFd::as_fd), metrics.map(AsFd::as_fd)].into_iter().flatten();
        let mut fds: Vec<_> = fds.map(|fd| PollFd::new(fd, PollFlags::POLLIN)).collect();
        match poll(&mut fds, sleep.as_millis() as u16 + 1) {
            Err(Errno::EINTR) => continue,
            result => result?,
        };
        let mut ready = fds.iter().map(|fd| fd.any().unwrap_or(true));
        if let Some(socket) = socket.filter(|_| ready.next() == Some(true)) {
            operators.serve(socket.accept(), daemon, converse);
        }
        if let Some(metrics) = metrics.filter(|_| ready.next() == Some(true)) {
            scrapers.serve(metrics.accept(), daemon, scrape);
        }
    }
}

fn converse(stream: &UnixStream, daemon: &Daemon) -> io::Result<()> {
    stream.set_read_timeout(Some(DEFAULT_TIMEOUT))?;
    stream.set_write_timeout(Some(DEFAULT_TIMEOUT))?;
    let mut line = Vec::new();
    BufReader::new(stream.take(MAX_REQUEST)).read_until(b'\n', &mut line)?;
    let client = Uid::from_raw(getsockopt(stream, sockopt::PeerCredentials)?.uid());
    let mut out = BufWriter::new(stream);
    serde_json::to_writer(&mut out, &daemon.answer(client, &line))?;
    out.write_all(b"\n")?;
    out.flush()
}

/// Answers one HTTP request.
fn scrape(mut stream: &TcpStream, daemon: &Daemon) -> io::Result<()> {
    let (started, mut head) = (Instant::now(), Vec::new());
    while !head.ends_with(b"\r\n\r\n") && !head.ends_with(b"\n\n") {
        // A timeout of zero is an error, which ends a client that trickles.
        stream.set_read_timeout(Some(DEFAULT_TIMEOUT.saturating_sub(started.elapsed())))?;
        let mut part = [0; 1024];
        match stream.read(&mut part)? {
            size if size == 0 || head.len() as u64 > MAX_REQUEST => return Ok(()),
            size => head.extend_from_slice(&part[..size]),
        }
    }
    let wanted = head.starts_with(b"GET /metrics ") || head.starts_with(b"GET /metrics?");
    let (code, body) = match wanted.then(|| (daemon.ask(Request::Status), daemon.ask(Request::Peers))) {
        Some((Answer::Status(status), Answer::Peers(peers))) => ("200 OK", metrics::render(&status, &peers)),
        Some(_) => ("503 Service Unavailable", "The daemon is exiting.\n".into()),
        None => ("404 Not Found", "Try GET /metrics.\n".into()),
    };
    let headers = "Content-Type: text/plain; version=0.0.4; charset=utf-8\r\nConnection: close";
    stream.set_write_timeout(Some(DEFAULT_TIMEOUT))?;
    stream.write_all(
        format!("HTTP/1.1 {code}\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).as_bytes(),
    )
}
