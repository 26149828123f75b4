//! A pool's member before and after its run: the wait for its seat, and the note in `state_dir` of what has become of that.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::{env, fs};

use anyhow::{Context, ensure};
use neap_api::text::Plain;
use neap_config::{Config, Settings, history_dir};
use neap_core::{NodeId, Span};
use neap_node::{Joining, SeatEnd};
use neap_pool::{Applicant, Seat};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::visiting::VisitSocket;
use crate::{manager, policy_file, stop};

/// How often a start that takes long says what it waits for.
const TELL_EVERY: Span = Span::secs(1);

/// The member's latest seat. Without this file it shows the one that it joined with, and the gateways know any later one.
#[derive(Serialize, Deserialize)]
struct Note {
    seat: String,
    end: Option<SeatEnd>,
}

fn note_path(config: &Config) -> Option<PathBuf> {
    Some(config.state_dir.as_ref()?.join("seat.json"))
}

/// The latest seat of the member that the file is for, and how it has ended.
pub fn last_seat(config: &Config) -> Option<(Seat, Option<SeatEnd>)> {
    let first = Seat::parse(config.seat.as_ref()?)?;
    let noted = || {
        let Note { seat, end } = serde_json::from_slice(&fs::read(note_path(config)?).ok()?).ok()?;
        Some((Seat::parse(&seat).filter(|it| it.pass == first.pass && it.is_authentic())?, end))
    };
    noted().or(Some((first, None)))
}

/// Whether the file is of a server that has left its pool, and so is no longer any part of the fleet.
pub fn has_left(config: &Config) -> bool {
    last_seat(config).is_some_and(|it| it.1 == Some(SeatEnd::Left))
}

fn note(config: &Config, end: Option<SeatEnd>) -> anyhow::Result<()> {
    let Some((path, seat)) = note_path(config).zip(config.seat.clone()) else { return Ok(()) };
    let text = serde_json::to_vec(&Note { seat, end }).expect("plain data serialises");
    neap_sys::disk::replace(&path, &text).with_context(|| format!("cannot write {}", path.display()))
}

/// For what the gateways know too, so that a start without it only takes longer.
fn note_or_warn(config: &Config, end: Option<SeatEnd>) {
    note(config, end).unwrap_or_else(|error| tracing::warn!("{error:#}"));
}

/// The note of a running daemon, which two threads write.
pub struct SeatFile {
    config: Arc<Config>,
    has_left: Mutex<bool>,
}

impl SeatFile {
    pub fn new(config: Arc<Config>) -> Self {
        Self { config, has_left: false.into() }
    }

    /// Returns once no later start will run by this seat or ask for another.
    pub fn note_left(&self) -> anyhow::Result<()> {
        let mut has_left = self.has_left.lock();
        *has_left = true;
        note(&self.config, Some(SeatEnd::Left))
    }

    /// Says whether the member is to ask for another seat. One that has left meanwhile is not.
    pub fn note_lost(&self) -> bool {
        let has_left = self.has_left.lock();
        if !*has_left {
            note_or_warn(&self.config, Some(SeatEnd::Lost));
        }
        !*has_left
    }
}

/// Fails unless the file's seat is whole, and is for its name and key.
pub fn check(config: &Config) -> anyhow::Result<()> {
    let Some(text) = &config.seat else { return Ok(()) };
    let remedy = "restore the file, or delete it and run `neap join` again";
    let seat = Seat::parse(text)
        .filter(Seat::is_authentic)
        .with_context(|| format!("seat: it has been altered; {remedy}"))?;
    ensure!(
        seat.pass.name == config.name,
        "name: this member has joined as {}; put that back",
        Plain(&seat.pass.name)
    );
    let key = config.encryption.key.as_ref().map(|it| it.public);
    ensure!(
        key == Some(seat.pass.key),
        "private_key_file: it is not the key that this member has joined with; {remedy}"
    );
    Ok(())
}

/// The member's records of the time before it got its id, which may well be of an outage, stay its own.
fn move_history(config: &Config, last_id: NodeId) {
    let Some(dir) = &config.state_dir else { return };
    let [from, to] = [last_id, config.id].map(|id| dir.join(history_dir(id)));
    if let Err(error) = neap_history::move_archive(&from, &to) {
        tracing::warn!("cannot rename {} to {}: {error}", from.display(), to.display());
    }
}

fn tell_manager(message: &str) {
    env::var("NOTIFY_SOCKET").iter().for_each(|socket| _ = manager::notify(socket, message));
}

/// Waits until a gateway has confirmed the member's seat or given it another, so that it never runs by an id that an old disk
/// tells of. Gives nothing if the member has left, or is told to stop first.
pub fn settings(file: Config) -> anyhow::Result<Option<Settings>> {
    // A later join that failed has replaced the key, so this comes before the check.
    if has_left(&file) {
        tracing::warn!("not starting, as this server has left its pool; run `neap join` to join again");
        // A service that exits before it is ready has failed, and would be started again and again.
        tell_manager("READY=1\n");
        return Ok(None);
    }
    check(&file)?;
    let ((last, end), key) = last_seat(&file).zip(file.encryption.key.clone()).expect("the check has passed");
    let (pool, last_text) = (Plain(&last.pass.invitation.pool).to_string(), last.text());
    let last_id = last.id;
    let applicant = Applicant::with_seat(last.into(), end.is_some());
    let mut joining = Joining::new(policy_file::settings(file), key, applicant, true);
    let (mut socket, mut told, mut tell_at) =
        (VisitSocket::bind(0)?, String::new(), neap_sys::now() + TELL_EVERY);
    joining.advance(neap_sys::now());
    while !stop::has_begun() {
        socket.advance(&mut joining);
        if let Some(settings) = joining.settings() {
            if settings.in_force.seat.as_ref() != Some(&last_text) {
                move_history(&settings.in_force, last_id);
                note_or_warn(&settings.in_force, None);
            }
            return Ok(Some(settings));
        }
        if neap_sys::now() >= tell_at {
            tell_at = neap_sys::now() + TELL_EVERY;
            let news = match joining.outcome {
                Some(Err(why)) => format!("not admitted to {pool}, and will go on asking: {why}"),
                _ => format!("waiting for a gateway of the pool {pool}"),
            };
            // The watchdog of a daemon that has started itself anew is still running.
            tell_manager(&format!("WATCHDOG=1\nSTATUS={news}\n"));
            if std::mem::replace(&mut told, news) != told {
                tracing::warn!("{told}");
            }
        }
    }
    Ok(None)
}

/// All of a daemon rests on its id, so a member that has lost its own puts a new daemon in its place. That has the same process
/// id, and so no service manager is needed, and none is confused.
pub fn start_anew() -> anyhow::Error {
    let mut arguments = env::args_os();
    let error =
        Command::new("/proc/self/exe").arg0(arguments.next().unwrap_or_default()).args(arguments).exec();
    anyhow::Error::from(error).context("cannot start anew")
}
