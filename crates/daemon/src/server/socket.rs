//! The control socket's file: one daemon's alone, and made again if it is deleted.

use std::fs::{self, File, TryLockError};
use std::os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail};
use nix::sys::stat::{Mode, fchmod};
use parking_lot::Mutex;
use socket2::{Domain, SockAddr, Socket, Type};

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
    fn listen(&self, held: &mut Option<File>) -> anyhow::Result<Socket> {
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
        Ok(socket)
    }
}

pub struct Listener {
    pub(super) socket: Socket,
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
    pub(super) fn restore(&mut self) {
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
