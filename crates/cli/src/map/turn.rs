//! Drains take turns. Two that were checked at the same time would each count on the same room, or on each other.
//!
//! The reachable nodes with the lowest ids are the *umpires*, which say whose turn it is. A drain gets the turn from each
//! that answers, so it keeps the turn when one restarts or is asked too much. A turn lapses within seconds unless it is
//! asked for again, so a command that is killed holds up no other.

use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use neap_api::control::errand::{self, Errand};
use neap_api::control::{self, DEFAULT_TIMEOUT, Error, Request, Route, Status};
use neap_api::text::Plain;

const LASTS_S: u8 = 5;
const RENEW_EVERY: Duration = Duration::from_secs(1);
const MOST_UMPIRES: usize = 3;
/// A node takes about ten errands a second, so those who wait ask ever less often. Each pause is shortened by
/// up to a quarter at random, so that they do not all ask at once.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
const LONGEST_WAIT: Duration = Duration::from_secs(600);
/// Traffic that has not moved by then will not do so because of the drain.
const MOVED_WITHIN: Duration = Duration::from_secs(20);

/// It ends when it is dropped.
pub struct Turn {
    /// For the thread that renews it: the drain is in force, and the turn is to outlast the command by so many seconds.
    news: Option<Sender<u8>>,
    renewer: Option<JoinHandle<()>>,
}

/// The drain whose turn it is, if the umpire says.
fn ask(socket: &Path, umpire: u16, drain: &str, seconds: u8) -> Option<String> {
    errand::ask(socket, Some(umpire), Errand::Turn { drain: drain.into(), seconds }).ok()
}

/// Asks the umpires in order, until one names another drain. Gives the last name, unless all are silent.
fn apply(socket: &Path, umpires: &[u16], drain: &str) -> Option<String> {
    let mut names = umpires.iter().filter_map(|&umpire| ask(socket, umpire, drain, LASTS_S));
    let first = names.next()?;
    if first == drain { names.find(|it| it != drain).or(Some(first)) } else { Some(first) }
}

impl Turn {
    /// Waits for the turn of a drain of this node, or of its `peer`. `tell` gets the name of each drain that it waits for.
    pub fn take(socket: &Path, peer: Option<&str>, tell: impl Fn(Plain<'_>)) -> Result<Self, Error> {
        let Status { id, name, .. } = control::ask(socket, &Request::Status, DEFAULT_TIMEOUT)?;
        let routes: Vec<Route> = control::ask(socket, &Request::Routes, DEFAULT_TIMEOUT)?;
        let reachable = routes.iter().filter(|it| !it.next_hops.is_empty()).map(|it| it.id);
        let mut umpires: Vec<_> = reachable.chain([id]).collect();
        umpires.sort_unstable();
        umpires.truncate(MOST_UMPIRES);
        let tunnel = peer.map(|peer| format!("the tunnel {peer} of ")).unwrap_or_default();
        let drain = format!("{tunnel}{name} (id {id})");
        let (began, mut pause, mut told) = (Instant::now(), FIRST_PAUSE, None);
        // Umpires that have answered before and are silent now are being asked too much, so the wait goes on.
        while let Some(other) = apply(socket, &umpires, &drain).or(told.clone()).filter(|it| *it != drain) {
            if began.elapsed() > LONGEST_WAIT {
                return Err(Error::Refused(format!("the drain of {} is still under way", Plain(&other))));
            }
            if Some(&other) != told.as_ref() {
                tell(Plain(&other));
            }
            thread::sleep(pause - pause * (getrandom::u32().unwrap_or_default() % 256) / 1024);
            (pause, told) = ((pause * 2).min(LONGEST_PAUSE), Some(other));
        }
        let ((news, heard), socket) = (mpsc::channel(), socket.to_owned());
        let renew = move || {
            let extend = |seconds| drop(errand::for_each(&umpires, |&it| ask(&socket, it, &drain, seconds)));
            let (mut in_force, mut last_s) = (None::<Instant>, 0);
            while in_force.is_none_or(|since| since.elapsed() < MOVED_WITHIN) {
                match heard.recv_timeout(RENEW_EVERY) {
                    Ok(seconds) => (in_force, last_s) = (Some(Instant::now()), seconds),
                    Err(RecvTimeoutError::Timeout) => extend(LASTS_S),
                    Err(RecvTimeoutError::Disconnected) => break,
                }
            }
            extend(last_s);
        };
        Ok(Self { news: Some(news), renewer: Some(thread::spawn(renew)) })
    }

    /// Notes that the drain is in force. If the command `leaves_traffic_moving`, the next waits until that shows.
    pub fn begin(&self, leaves_traffic_moving: bool) {
        self.news.iter().for_each(|it| _ = it.send(if leaves_traffic_moving { LASTS_S / 2 } else { 0 }));
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.news = None;
        self.renewer.take().map(JoinHandle::join);
    }
}
