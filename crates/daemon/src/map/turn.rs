//! Drains take turns. Two that were checked at the same time would each count on the same room, or on each other.
//!
//! The reachable node with the lowest id says whose turn it is. A turn lapses within seconds unless it is asked for
//! again, so a command that is killed holds up no other.

use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crate::control::errand::{self, Errand};
use crate::control::{self, DEFAULT_TIMEOUT, Error, Request, Route, Status};
use crate::text::Plain;

const LASTS_S: u8 = 5;
const RENEW_EVERY: Duration = Duration::from_secs(1);
/// So many nodes are tried in order, in case the first takes no such errand.
const MOST_UMPIRES: usize = 3;
/// A node takes about ten errands a second, so those who wait ask ever less often.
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

/// The drain whose turn it is, if any of the nodes says. The one that does is asked first from then on.
fn ask(socket: &Path, umpires: &mut [u16], drain: &str, seconds: u8) -> Option<String> {
    let errand = Errand::Turn { drain: drain.into(), seconds };
    let answer = |at: usize| Some((at, errand::ask(socket, Some(umpires[at]), errand.clone()).ok()?));
    let (at, holder) = (0..umpires.len()).find_map(answer)?;
    umpires.swap(0, at);
    holder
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
        let (began, mut pause, mut told) = (Instant::now(), FIRST_PAUSE, String::new());
        while let Some(other) = ask(socket, &mut umpires, &drain, LASTS_S).filter(|it| *it != drain) {
            if began.elapsed() > LONGEST_WAIT {
                return Err(Error::Refused(format!("the drain of {} is still under way", Plain(&other))));
            }
            if other != told {
                tell(Plain(&other));
            }
            thread::sleep(pause);
            (pause, told) = ((pause * 2).min(LONGEST_PAUSE), other);
        }
        let ((news, heard), socket) = (mpsc::channel(), socket.to_owned());
        let renew = move || {
            let (mut in_force, mut last_s) = (None::<Instant>, 0);
            while in_force.is_none_or(|since| since.elapsed() < MOVED_WITHIN) {
                match heard.recv_timeout(RENEW_EVERY) {
                    Ok(seconds) => (in_force, last_s) = (Some(Instant::now()), seconds),
                    Err(RecvTimeoutError::Timeout) => drop(ask(&socket, &mut umpires, &drain, LASTS_S)),
                    Err(RecvTimeoutError::Disconnected) => break,
                }
            }
            ask(&socket, &mut umpires, &drain, last_s);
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
