//! Takes a client's request to the thread that can answer it.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::Context;
use neap_api::control::errand::Errand;
use neap_api::control::pools::Leaving;
use neap_api::control::{Answer, Drained, Forgotten, Reloaded, Request, flows, history};
use neap_history::Archive;
use nix::unistd::Uid;

use super::clients::MAX_CLIENTS;
use crate::inbox::{Command, Inbox};
use crate::kernel::{self, Kernel};
use crate::member::SeatFile;
use crate::state::Store;

/// How often a thread that waits for other nodes looks whether its client is still there.
const LOOK_EVERY: Duration = Duration::from_millis(25);
/// How long a reload waits for the disk. It is in force by then, and a disk that hangs must not make it seem to fail.
const RELOAD_WAITS: Duration = Duration::from_secs(3);
/// A thread that waits for a dead disk cannot be made to end, so these must leave some threads to other clients.
const MOST_AT_DISK: usize = MAX_CLIENTS * 3 / 2;

fn needs_disk(request: &Request) -> bool {
    use Request::{Apply, Drain, Forget, History, Leave, Reload, Sla, Undrain};
    matches!(
        request,
        Reload | Apply { .. } | History(_) | Sla(_) | Drain { .. } | Undrain { .. } | Forget { .. } | Leave
    )
}

/// What clients' threads need of the daemon.
#[derive(Clone)]
pub struct Daemon {
    pub inbox: Arc<Inbox>,
    pub kernel: Arc<Kernel>,
    pub store: Arc<Store>,
    pub history: Arc<Archive>,
    pub seat: Arc<SeatFile>,
    /// Each request that may be waiting for a disk holds a weak reference to this.
    pub at_disk: Arc<()>,
}

impl Daemon {
    /// Puts a request to the control thread, without waiting for the answer.
    pub fn post(&self, request: Request) -> mpsc::Receiver<Answer> {
        let (reply, answer) = mpsc::sync_channel(1);
        self.inbox.command(Command::Ask(request, reply));
        answer
    }

    pub(super) fn ask(&self, request: Request) -> Answer {
        let mut answer =
            self.post(request).recv().unwrap_or_else(|_| Answer::refused("the daemon is exiting"));
        if let Answer::Status(status) = &mut answer {
            status.reload_error = self.kernel.reload_error.lock().clone();
        }
        answer
    }

    /// Stops waiting for an answer from other nodes once the client's connection is closed.
    fn ask_while_wanted(&self, request: Request, is_closed: impl Fn() -> bool) -> Answer {
        if !matches!(request, Request::Map { .. } | Request::Why { .. } | Request::Errand { .. }) {
            return self.ask(request);
        }
        let answer = self.post(request);
        loop {
            match answer.recv_timeout(LOOK_EVERY) {
                Err(mpsc::RecvTimeoutError::Timeout) if !is_closed() => {}
                result => return result.unwrap_or_else(|_| Answer::refused("the daemon is exiting")),
            }
        }
    }

    /// A name needs no looking up, so the history of a node that is gone can still be asked for.
    fn recall(&self, mut query: history::Query) -> Answer {
        if let Some(destination) = query.destination.take_if(|it| neap_config::prefix(it).is_ok()) {
            match self.ask(Request::Whereabouts { destination }) {
                Answer::Whereabouts(found) => query.destination = found.node.map(|it| it.id.to_string()),
                refusal => return refusal,
            }
        }
        // A misspelt name must not pass for a quiet night.
        let subjects = [(query.destination.clone(), None), (None, query.tunnel.clone())];
        for (destination, tunnel) in subjects.into_iter().filter(|names| *names != (None, None)) {
            let ever =
                history::Query { destination: destination.clone(), tunnel: tunnel.clone(), ..<_>::default() };
            let known = self.ask(Request::Flows(flows::Query {
                destination,
                tunnel,
                limit: Some(0),
                ..<_>::default()
            }));
            if !matches!(known, Answer::Flows(_)) && !self.history.mentions(&ever) {
                return known;
            }
        }
        let node =
            match query.destination.clone().map(|destination| self.ask(Request::Whereabouts { destination }))
            {
                Some(Answer::Whereabouts(found)) => found.node.map(|it| it.id),
                _ => None,
            };
        self.history.read(&query, node)
    }

    pub(super) fn answer(&self, client: Uid, line: &[u8], is_closed: impl Fn() -> bool) -> Answer {
        if !client.is_root() && client != Uid::effective() {
            return Answer::refused("only root and the user that runs the daemon may use its socket");
        }
        let request = Request::parse(line);
        let at_disk = request.as_ref().is_ok_and(needs_disk).then(|| Arc::downgrade(&self.at_disk));
        if at_disk.is_some() && Arc::weak_count(&self.at_disk) > MOST_AT_DISK {
            return Answer::refused("too many earlier commands are still waiting for the disk");
        }
        match request {
            Err(error) => Answer::refused(format_args!("bad request: {error}")),
            Ok(Request::Reload) => match self.kernel.reload() {
                // The control thread takes its commands in order, so once it answers it has the new configuration, and
                // has told the kernel thread which routes follow from that.
                Ok(changes) => match self.ask(Request::Reload) {
                    Answer::Reloaded(_) if self.kernel.settle() => self.finish_reload(changes),
                    Answer::Reloaded(_) => Answer::refused("the daemon is exiting"),
                    refusal => refusal,
                },
                Err(error) => Answer::refused(format_args!("the running configuration stays: {error}")),
            },
            // The control thread takes its commands in order, so it has the policy by the time that it answers.
            Ok(Request::Apply { policy }) => match self.kernel.apply_policy(policy.0) {
                Ok(()) => self.ask(Request::Errand { node: None, errand: Errand::Policy }),
                Err(why) => Answer::refused(why),
            },
            Ok(Request::Leave) => self.leave(),
            Ok(Request::History(query)) => self.recall(query),
            Ok(Request::Sla(query)) => self
                .history
                .sla
                .answer(&query, |it| self.ask(Request::Whereabouts { destination: it.into() })),
            Ok(Request::SlaSeries) => Answer::SlaSeries(self.history.sla.series()),
            Ok(request) => match self.ask_while_wanted(request, is_closed) {
                Answer::Drained(drained) => {
                    let unsaved = self.store.save_drains().err().map(|error| format!("{error:#}"));
                    Answer::Drained(Drained { unsaved, keeps_state: self.store.is_kept, ..drained })
                }
                Answer::Forgotten(forgotten) => self.finish_forgetting(forgotten),
                Answer::Explained(mut why) if !why.local => {
                    let diversion = |address| kernel::diversion(address, self.kernel.device).ok()?;
                    why.diverted = why.address.and_then(diversion);
                    Answer::Explained(why)
                }
                Answer::Connections(connections) => {
                    // A host without connection tracking redirects nothing.
                    let redirected = neap_host::redirects(&connections.addresses).unwrap_or_default();
                    connections
                        .count_sockets(&redirected.into_iter().map(|it| it.as_translated).collect())
                        .map_or_else(
                            |error| Answer::refused(format_args!("cannot read the host's sockets: {error}")),
                            Answer::Connections,
                        )
                }
                answer => answer,
            },
        }
    }

    /// The disk comes first, so that no crash leaves a member that has given its id back and then starts again. One whose disk
    /// fails leaves all the same, as it may be about to be scrapped for that.
    fn leave(&self) -> Answer {
        let noted = self.seat.note_left();
        // The command has drained the node, which the next member on this disk must not inherit.
        self.store.update_node(neap_node::saved::Update::Drained(false));
        self.store.save();
        match self.ask(Request::Leave) {
            Answer::Leaving(leaving) => {
                let failure = noted.or_else(|_| self.seat.note_left()).err().filter(|_| self.store.is_kept);
                Answer::Leaving(Leaving { unsaved: failure.map(|error| format!("{error:#}")), ..leaving })
            }
            refusal => refusal,
        }
    }

    /// Waits until the next boot would have the new configuration too. The reload is in force either way.
    fn finish_reload(&self, changes: Vec<String>) -> Answer {
        match self.store_reload() {
            Ok(()) => Answer::Reloaded(Reloaded { changes }),
            Err(error) => Answer::refused(format_args!(
                "the configuration is in force, but may not outlast a power cut: {error:#}"
            )),
        }
    }

    /// The state has the guards and the peers. Whoever wrote the files has seldom waited for the disk.
    fn store_reload(&self) -> anyhow::Result<()> {
        if self.store.is_kept {
            self.store.save();
            self.store.wait_until_idle(RELOAD_WAITS);
            anyhow::ensure!(self.store.is_idle(), "the disk does not answer");
            self.store.write()?;
        }
        let files = self.kernel.reloaded_files.lock().clone();
        files.iter().try_for_each(|file| {
            neap_sys::disk::settle_foreign(file).with_context(|| file.display().to_string())
        })
    }

    /// Waits until the kernel and the state file have lost the guards.
    fn finish_forgetting(&self, forgotten: Forgotten) -> Answer {
        if !self.kernel.settle() {
            return Answer::refused("the daemon is exiting");
        }
        match self.store.write() {
            Err(error) if self.store.is_kept => Answer::refused(format_args!(
                "forgotten, but until the state can be written the guards will be back after a restart: {error:#}"
            )),
            _ => Answer::Forgotten(forgotten),
        }
    }
}
