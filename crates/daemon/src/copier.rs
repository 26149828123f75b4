//! The thread with which a gateway copies its members' records for `neap sla --fleet`. It asks as any client would.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use neap_api::control::{self, Answer, Error, Request};
use neap_cli::fleet_sla::copy_records;
use neap_core::ErrandId;
use neap_history::Archive;
use neap_history::sla::Neighbour;

use crate::inbox::{Command, Inbox};
use crate::recall::ReplyTo;

/// The jobs that may wait for the thread. All members of a pool may leave at once.
const MOST_WAITING: usize = 1024;

/// The members, and who is told when their records have been copied.
pub type Job = (Vec<Neighbour>, ReplyTo);

/// This daemon, without the way through its socket.
struct Own(Arc<Inbox>);

impl control::Daemon for Own {
    fn exchange(&self, request: &Request, timeout: Duration) -> Result<String, Error> {
        let (reply, answer) = mpsc::sync_channel(1);
        self.0.command(Command::Ask(request.clone(), reply));
        let answer =
            answer.recv_timeout(timeout).unwrap_or_else(|_| Answer::refused("it did not answer in time"));
        serde_json::to_string(&answer).map_err(Error::Garbled)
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

pub fn start(
    inbox: Arc<Inbox>,
    history: Arc<Archive>,
    to_nodes: mpsc::Sender<(ErrandId, Answer)>,
) -> io::Result<mpsc::SyncSender<Job>> {
    let ((jobs, waiting), daemon) = (mpsc::sync_channel::<Job>(MOST_WAITING), Own(inbox));
    let copy = move || {
        while let Ok(first) = waiting.recv() {
            // Each member's copy is written by one thread, however many jobs name it.
            let (jobs, mut members) =
                (Vec::from_iter([first].into_iter().chain(waiting.try_iter())), BTreeMap::new());
            for (named, reply_to) in &jobs {
                for member in named {
                    members.entry(member.id).or_insert((member, false)).1 |=
                        !matches!(reply_to, ReplyTo::Nobody);
                }
            }
            let members = Vec::from_iter(members.into_values());
            let copy = |&(member, is_leaving): &(&Neighbour, bool)| {
                (member.id, copy_records(&daemon, &history.sla, member, is_leaving))
            };
            let outcomes = BTreeMap::from_iter(control::for_each(&daemon, &members, copy));
            for (named, reply_to) in jobs {
                let failure = named.iter().find_map(|it| outcomes[&it.id].as_ref().err());
                reply_to.send(failure.map_or(Answer::SlaPart(None), Answer::refused), &to_nodes);
            }
        }
    };
    thread::Builder::new().name("copier".into()).spawn(copy)?;
    Ok(jobs)
}
