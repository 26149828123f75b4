//! The daemon's end of the control socket. Slow clients and JSON cost the control thread nothing.

use std::fs::{self, File, TryLockError};
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::{FileTypeExt, OpenOptionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, bail};
use nix::sys::socket::{getsockopt, sockopt};
use nix::sys::stat::{Mode, umask};
use nix::unistd::Uid;
use serde::Serialize;

use super::{DEFAULT_TIMEOUT, Peer, Refusal, Request, Route, Status};
use crate::inbox::{Command, Inbox};

const MAX_CLIENTS: usize = 16;
const MAX_REQUEST: u64 = 4096;

#[derive(Serialize)]
#[serde(untagged)]
pub enum Answer {
    Status(Box<Status>),
    Peers(Vec<Peer>),
    Routes(Vec<Route>),
    Refused(Refusal),
}

/// The sole right to a socket's path. Dropping it removes the socket.
pub struct Claim {
    path: PathBuf,
    _lock: File,
}

impl Drop for Claim {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

/// Call this before starting threads, as it briefly changes the umask.
pub fn bind(path: &Path) -> anyhow::Result<(Claim, UnixListener)> {
    if fs::symlink_metadata(path).is_ok_and(|found| !found.file_type().is_socket()) {
        bail!("something that is not a socket is there; choose another path");
    }
    if let Some(dir) = path.parent() {
        fs::create_dir_all(dir).context("cannot make its directory")?;
    }
    let lock = File::options().create(true).append(true).mode(0o600).open(path.with_added_extension("lock"));
    let lock = lock.context("cannot write to its directory")?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!("another daemon is using it; stop that one, or choose another path")
        }
        result => result?,
    }
    let _ = fs::remove_file(path);
    let usual = umask(Mode::from_bits_truncate(0o177));
    let listener = UnixListener::bind(path);
    umask(usual);
    Ok((Claim { path: path.to_owned(), _lock: lock }, listener?))
}

pub fn serve(listener: &UnixListener, inbox: &Arc<Inbox>) {
    let clients = Arc::new(());
    for stream in listener.incoming() {
        // Accepting fails when file descriptors run out, and would fail again at once.
        let Ok(stream) = stream else {
            thread::sleep(Duration::from_millis(100));
            continue;
        };
        while Arc::strong_count(&clients) > MAX_CLIENTS {
            thread::sleep(Duration::from_millis(1));
        }
        let (inbox, client) = (inbox.clone(), clients.clone());
        // A client that goes away, or cannot have a thread, harms only itself.
        let _ = thread::Builder::new().spawn(move || {
            let _ = converse(&stream, &inbox);
            drop(client);
        });
    }
}

fn converse(stream: &UnixStream, inbox: &Inbox) -> io::Result<()> {
    stream.set_read_timeout(Some(DEFAULT_TIMEOUT))?;
    stream.set_write_timeout(Some(DEFAULT_TIMEOUT))?;
    let mut line = Vec::new();
    BufReader::new(stream.take(MAX_REQUEST)).read_until(b'\n', &mut line)?;
    let client = Uid::from_raw(getsockopt(stream, sockopt::PeerCredentials)?.uid());
    let answer = answer(client, &line, inbox).unwrap_or_else(|error| Answer::Refused(Refusal { error }));
    let mut out = BufWriter::new(stream);
    serde_json::to_writer(&mut out, &answer)?;
    out.write_all(b"\n")?;
    out.flush()
}

fn answer(client: Uid, line: &[u8], inbox: &Inbox) -> Result<Answer, String> {
    if !client.is_root() && client != Uid::effective() {
        return Err("only the user that runs the daemon may use its socket".into());
    }
    let request: Request = serde_json::from_slice(line).map_err(|error| format!("bad request: {error}"))?;
    let (reply, answer) = mpsc::sync_channel(1);
    inbox.command(Command::Ask(request, reply));
    answer.recv().map_err(|_| "it is exiting".into())
}
