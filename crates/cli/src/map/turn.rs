//! Drains take turns. Two that were checked at the same time would each count on the same room, or on each other.
//!
//! The reachable nodes with the lowest ids are the *umpires*, which say whose turn it is. A drain gets the turn from each
//! that answers, so it keeps the turn when one restarts or is asked too much. A turn lapses within seconds unless it is
//! asked for again, so a command that is killed holds up no other.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use neap_api::control::errand::Errand;
use neap_api::control::{self, DEFAULT_TIMEOUT, Daemon, Error, Request, Route, Status};
use neap_api::text::Plain;

const LASTS_S: u8 = 5;
const RENEW_EVERY: Duration = Duration::from_secs(1);
/// How soon the end of the drain is noticed, and its turn given up.
const LOOK_EVERY: Duration = Duration::from_millis(20);
const MOST_UMPIRES: usize = 3;
/// A node takes about ten errands a second, so those who wait ask ever less often. Each pause is shortened by
/// up to a quarter at random, so that they do not all ask at once.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
const LONGEST_WAIT: Duration = Duration::from_secs(600);
/// Traffic that has not moved by then will not do so because of the drain.
const MOVED_WITHIN: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Turn {
    /// Since when the drain has been in force, and by how many seconds the turn is to outlast the command.
    in_force: OnceLock<(Instant, u8)>,
    is_over: AtomicBool,
}

/// Ends the turn however the drain ends.
struct Ending<'a>(&'a Turn);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.end();
    }
}

/// The drain whose turn it is, if the umpire says.
fn ask(daemon: &dyn Daemon, umpire: u16, drain: &str, seconds: u8) -> Option<String> {
    control::ask_node(daemon, Some(umpire), Errand::Turn { drain: drain.into(), seconds }).ok()
}

/// Asks the umpires in order, until one names another drain. Gives the last name, unless all are silent.
fn apply(daemon: &dyn Daemon, umpires: &[u16], drain: &str) -> Option<String> {
    let mut names = umpires.iter().filter_map(|&umpire| ask(daemon, umpire, drain, LASTS_S));
    let first = names.next()?;
    if first == drain { names.find(|it| it != drain).or(Some(first)) } else { Some(first) }
}

impl Turn {
    /// Waits for the turn of a drain of this node, or of its `peer`, and keeps it for as long as `work` takes. `tell`
    /// gets the name of each drain that it waits for.
    pub fn hold<T: Send>(
        daemon: &dyn Daemon,
        peer: Option<&str>,
        tell: impl Fn(Plain<'_>),
        work: impl Fn(&Self) -> T + Sync,
    ) -> Result<T, Error> {
        let Status { id, name, .. } = control::ask(daemon, &Request::Status, DEFAULT_TIMEOUT)?;
        let routes: Vec<Route> = control::ask(daemon, &Request::Routes, DEFAULT_TIMEOUT)?;
        let reachable = routes.iter().filter(|it| !it.next_hops.is_empty()).map(|it| it.id);
        let mut umpires: Vec<_> = reachable.chain([id]).collect();
        umpires.sort_unstable();
        umpires.truncate(MOST_UMPIRES);
        let tunnel = peer.map(|peer| format!("the tunnel {peer} of ")).unwrap_or_default();
        let drain = format!("{tunnel}{name} (id {id})");
        let (began, mut pause, mut told) = (daemon.now(), FIRST_PAUSE, None);
        // Umpires that have answered before and are silent now are being asked too much, so the wait goes on.
        while let Some(other) = apply(daemon, &umpires, &drain).or(told.clone()).filter(|it| *it != drain) {
            if daemon.now() - began > LONGEST_WAIT {
                return Err(Error::Refused(format!("the drain of {} is still under way", Plain(&other))));
            }
            if Some(&other) != told.as_ref() {
                tell(Plain(&other));
            }
            daemon.sleep(pause - pause * (getrandom::u32().unwrap_or_default() % 256) / 1024);
            (pause, told) = ((pause * 2).min(LONGEST_PAUSE), Some(other));
        }
        let (turn, result) = (Self::default(), Mutex::new(None));
        let extend =
            |seconds| drop(control::for_each(daemon, &umpires, |&it| ask(daemon, it, &drain, seconds)));
        daemon.side_by_side(2, &|number| {
            if number == 0 {
                let _ending = Ending(&turn);
                *result.lock().expect("only this takes the lock") = Some(work(&turn));
            } else {
                turn.renew(daemon, extend);
            }
        });
        Ok(result.into_inner().ok().flatten().expect("the work has been done"))
    }

    /// Has the turn extended until the drain has ended, or its traffic has had time to move.
    fn renew(&self, daemon: &dyn Daemon, extend: impl Fn(u8)) {
        let has_moved =
            || self.in_force.get().is_some_and(|&(since, _)| daemon.now() - since >= MOVED_WITHIN);
        let mut renewed = daemon.now();
        while !self.is_over.load(SeqCst) && !has_moved() {
            if daemon.now() - renewed >= RENEW_EVERY {
                extend(LASTS_S);
                renewed = daemon.now();
            }
            daemon.sleep(LOOK_EVERY);
        }
        extend(self.in_force.get().map_or(0, |&(_, seconds)| seconds));
    }

    /// Gives the turn up before the work has ended.
    pub fn end(&self) {
        self.is_over.store(true, SeqCst);
    }

    /// Notes that the drain is in force. If the command `leaves_traffic_moving`, the next waits until that shows.
    pub fn begin(&self, now: Instant, leaves_traffic_moving: bool) {
        let _ = self.in_force.set((now, if leaves_traffic_moving { LASTS_S / 2 } else { 0 }));
    }
}
