//! Reports to systemd: that the daemon is ready, how it is, and that it is alive.
//!
//! The watchdog is fed only when the control thread has answered a question. That thread in turn waits for the
//! forwarding thread, so a hang of either gets the daemon restarted.

use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use sd_notify::NotifyState;

use super::Daemon;
use crate::control::{Answer, Request};

const REPORT_EVERY: Duration = Duration::from_secs(2);

pub struct Supervisor {
    every: Duration,
    due: Instant,
    question: Option<Receiver<Answer>>,
}

impl Supervisor {
    /// Nothing unless a service manager started the daemon.
    pub fn greet() -> Option<Self> {
        std::env::var_os("NOTIFY_SOCKET")?;
        let _ = sd_notify::notify(&[NotifyState::Ready]).inspect_err(|error| {
            tracing::warn!("cannot tell the service manager that the daemon is ready: {error}");
        });
        let every = sd_notify::watchdog_enabled().map_or(REPORT_EVERY, |limit| REPORT_EVERY.min(limit / 4));
        Some(Self { every, due: Instant::now(), question: None })
    }

    /// Reports if it is time to, and says how long it is until the next time.
    pub fn report(&mut self, daemon: &Daemon) -> Duration {
        let now = Instant::now();
        if now >= self.due {
            self.due = now + self.every;
            if let Some(Ok(Answer::Status(status))) = self.question.as_ref().map(Receiver::try_recv) {
                self.question = None;
                let drained = if status.drained { ", drained" } else { "" };
                let (up, peers, reachable) = (status.peers_up, status.peers, status.reachable);
                let text = format!("{up} of {peers} peers up, {reachable} nodes reachable{drained}");
                let _ = sd_notify::notify(&[NotifyState::Watchdog, NotifyState::Status(&text)]);
            }
            self.question.get_or_insert_with(|| daemon.post(Request::Status));
        }
        self.due - now
    }
}
