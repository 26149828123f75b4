//! The client's end of the control socket.

use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::de::DeserializeOwned;

use super::{Refusal, Request};

/// How long the commands wait for a daemon.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);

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

/// Asks the daemon at `socket`. `T` is the answer that the [`Request`] names.
pub fn ask<T: DeserializeOwned>(socket: &Path, request: &Request, timeout: Duration) -> Result<T, Error> {
    serde_json::from_str(&ask_json(socket, request, timeout)?).map_err(Error::Garbled)
}

/// Like [`ask`], but gives the answer as the daemon wrote it.
pub fn ask_json(socket: &Path, request: &Request, timeout: Duration) -> Result<String, Error> {
    let line = exchange(socket, request, timeout)
        .map_err(|cause| Error::Unreachable { socket: socket.to_owned(), cause })?;
    match serde_json::from_str(&line) {
        Ok(Refusal { error }) => Err(Error::Refused(error)),
        Err(_) => Ok(line),
    }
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
