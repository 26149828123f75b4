//! The state's file. It is never written over another node's state, nor over what could not be read.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use ipnet::IpNet;
use neap_core::NodeId;
use neap_node::saved::KnownNode;
use neap_sys::disk;
use serde::{Deserialize, Serialize};

use super::contents::State;

pub const FILE: &str = "state.json";
const VERSION: u32 = 1;
const MAX_SIZE: u64 = 128 << 20;
const SHARED: &str = "another daemon is using it; give each its own";

#[derive(Serialize, Deserialize)]
struct Stored {
    version: u32,
    /// Whose state it is. A disk may have been cloned from another node's.
    id: Option<u16>,
    /// Which run of the daemon wrote it.
    run: Option<u32>,
    #[serde(flatten)]
    state: State,
}

/// The file with its two long lists taken out. Serde would buffer and copy them at each level of flattening.
#[derive(Deserialize)]
struct Parts {
    #[serde(default)]
    nodes: BTreeMap<String, KnownNode>,
    #[serde(default)]
    guards: Vec<IpNet>,
    #[serde(flatten)]
    rest: Stored,
}

enum Found {
    Nothing,
    Ours(Box<Stored>),
    Theirs(u16),
    Unreadable(anyhow::Error),
}

/// A device and an inode.
type Identity = (u64, u64);
/// What changes whenever a file is written or replaced: its identity, its size and its time.
type Stamp = (Identity, u64, i64, i64);

pub struct StateFile {
    pub dir: PathBuf,
    path: PathBuf,
    /// The file that this node had under its former id. It is removed once its own has been written.
    former: Option<PathBuf>,
    id: NodeId,
    run: Option<u32>,
    /// The directory, locked against other daemons.
    held: Option<File>,
    /// What the file held when it had this stamp.
    written: State,
    stamp: Option<Stamp>,
    /// Whether that is known to be on the disk. There is none for a file that an earlier run has written.
    is_on_disk: Option<bool>,
    /// The directory that it was in then. Another can take its place, as when a volume is mounted late.
    place: Option<Identity>,
    /// An operator has drained or undrained in this run, which is newer than anything in a file that the run missed.
    pub has_command: bool,
}

impl StateFile {
    /// Also gives what the file holds for this node.
    pub fn open(dir: &Path, id: NodeId) -> (Self, State) {
        let (mut path, mut held) = (dir.join(FILE), hold(dir).ok());
        let own = dir.join(format!("state-{id}.json"));
        let mut found = load(&path, id);
        if matches!(found, Found::Ours(_)) && own.exists() {
            // It was begun while the other file was not ours, so that one has come since.
            if let Err(error) = set_aside(&own) {
                tracing::warn!("{} is outdated: {error:#}", own.display());
            }
        }
        // The other node may be a clone's original, or a daemon that is only stopped and will want its directory back.
        if !matches!(found, Found::Ours(_)) && own.exists()
            || matches!(found, Found::Theirs(_)) && held.is_some()
        {
            if let Found::Theirs(other) = found {
                tracing::warn!("{} is of node {other}, so this node uses {}", path.display(), own.display());
            }
            (found, path, held) = (load(&own, id), own, None);
        }
        let (written, stamp) = match found {
            Found::Ours(stored) => (stored.state, stamp(&path)),
            Found::Unreadable(why) => {
                let path = path.display();
                tracing::error!("{path} cannot be read, so its drains and guards are not in force: {why:#}");
                Default::default()
            }
            Found::Nothing | Found::Theirs(_) => Default::default(),
        };
        let (dir, place) = (dir.to_owned(), place(dir));
        let run = getrandom::u32().ok();
        (
            Self {
                dir,
                path,
                former: None,
                id,
                run,
                held,
                written: written.clone(),
                stamp,
                is_on_disk: None,
                place,
                has_command: false,
            },
            written,
        )
    }

    /// If this node has no file yet, the state that the directory was last given under another id. If that `is_own`, the node
    /// takes its file over, so that no outdated one is left for a return to the old id.
    pub fn succeed(&mut self, is_own: impl Fn(&State) -> bool) -> Option<State> {
        if self.path.symlink_metadata().is_ok() {
            return None;
        }
        let is_state = |name: &str| name == FILE || name.starts_with("state-") && name.ends_with(".json");
        let (path, state) =
            neap_config::disk::newest_first(&self.dir, is_state).into_iter().find_map(|path| {
                let Found::Theirs(other) = load(&path, self.id) else { return None };
                let Found::Ours(stored) = load(&path, NodeId(other)) else { return None };
                Some((path, stored.state))
            })?;
        match is_own(&state) {
            true if path.ends_with(FILE) => (self.stamp, self.path) = (stamp(&path), path),
            // The next start would not look for a name with the old id.
            true => self.former = Some(path),
            false => {}
        }
        Some(state)
    }

    /// What the file holds, unless someone else has changed or removed it.
    pub fn written(&self) -> Option<&State> {
        (stamp(&self.path) == self.stamp).then_some(&self.written)
    }

    /// Whether what the file holds would outlast a power cut. It may wait for the disk.
    pub fn is_on_disk(&mut self) -> bool {
        *self.is_on_disk.get_or_insert_with(|| self.stamp.is_none() || disk::settle(&self.path).is_ok())
    }

    /// A file that this run has missed, and that the next may well read, gives way only after a command.
    pub fn write(&mut self, state: State) -> anyhow::Result<()> {
        fs::create_dir_all(&self.dir)?;
        let place = place(&self.dir);
        let is_held = |held: &File| held.metadata().ok().as_ref().map(identity) == place;
        let new_hold = match self.path.ends_with(FILE) && !self.held.as_ref().is_some_and(is_held) {
            true => Some(hold(&self.dir)?),
            false => None,
        };
        if self.written().is_none() {
            self.make_room(place == self.place)?;
        }
        self.held = new_hold.or(self.held.take());
        let stored = Stored { version: VERSION, id: Some(self.id.0), run: self.run, state };
        disk::replace(&self.path, &serde_json::to_vec_pretty(&stored)?)?;
        // If another directory has taken the place during the wait for the disk, its file is not the one just written.
        let stamp = stamp(&self.path).filter(|_| place == self::place(&self.dir));
        (self.written, self.stamp, self.place) = (stored.state, stamp, place);
        self.is_on_disk = Some(true);
        if let Some(Err(error)) = self.former.take().map(fs::remove_file) {
            tracing::warn!("cannot remove the state of this node's former id: {error}");
        }
        Ok(())
    }

    /// Deals with a file that this daemon has neither read nor written.
    fn make_room(&self, is_same_place: bool) -> anyhow::Result<()> {
        let is_missed = match load(&self.path, self.id) {
            Found::Nothing => return Ok(()),
            Found::Ours(_) if self.stamp.is_some() && is_same_place => return Ok(()),
            // It is a copy of this run's file, as when the directory has been moved to another disk.
            Found::Ours(it) if it.run.is_some() && it.run == self.run || it.state == self.written => {
                return Ok(());
            }
            Found::Theirs(other) => bail!("it has the state of node {other}; give each daemon its own"),
            Found::Ours(_) => true,
            Found::Unreadable(why) => why.is::<io::Error>(),
        };
        ensure!(
            self.has_command || !is_missed,
            "{FILE} could not be read at the start; mend that, and restart"
        );
        set_aside(&self.path)
    }
}

fn set_aside(path: &Path) -> anyhow::Result<()> {
    let mut names = (1..).map(|number| path.with_added_extension(format!("unread-{number}")));
    let aside = names.find(|name| name.symlink_metadata().is_err()).expect("the numbers do not run out");
    fs::rename(path, &aside).context("cannot set aside the file that was not read")?;
    tracing::warn!("{} was not read, and is now {}", path.display(), aside.display());
    Ok(())
}

fn identity(of: &fs::Metadata) -> Identity {
    (of.dev(), of.ino())
}

fn place(dir: &Path) -> Option<Identity> {
    dir.metadata().ok().as_ref().map(identity)
}

fn stamp(path: &Path) -> Option<Stamp> {
    path.metadata()
        .or_else(|_| path.symlink_metadata())
        .ok()
        .map(|it| (identity(&it), it.size(), it.mtime(), it.mtime_nsec()))
}

fn load(path: &Path, id: NodeId) -> Found {
    let read = || {
        let mut bytes = Vec::new();
        File::open(path)?.take(MAX_SIZE).read_to_end(&mut bytes)?;
        let Parts { nodes, guards, rest: mut stored } = serde_json::from_slice(&bytes)?;
        (stored.state.node.nodes, stored.state.host.guards) = (nodes, guards);
        if let Some(other) = stored.id.filter(|&owner| owner != id.0) {
            return Ok(Found::Theirs(other));
        }
        ensure!(stored.version == VERSION, "its version, {}, needs another release", stored.version);
        stored.state.node.peers.capacity_mbit.retain(|_, mbit| (0.001..1e7).contains(mbit));
        Ok(Found::Ours(stored.into()))
    };
    match path.symlink_metadata().map_err(|error| error.kind()) {
        Err(io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => Found::Nothing,
        _ => read().unwrap_or_else(Found::Unreadable),
    }
}

/// The node whose state the directory's main file has.
pub fn owner(dir: &Path) -> Option<NodeId> {
    // No node has the id 0.
    if let Found::Theirs(id) = load(&dir.join(FILE), NodeId(0)) { Some(NodeId(id)) } else { None }
}

fn hold(dir: &Path) -> anyhow::Result<File> {
    fs::create_dir_all(dir)?;
    let held = File::open(dir)?;
    held.try_lock().map_err(|error| match error {
        fs::TryLockError::WouldBlock => anyhow!(SHARED),
        other => io::Error::from(other).into(),
    })?;
    Ok(held)
}
