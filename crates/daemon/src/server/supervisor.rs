//! Reports to systemd: that the daemon is ready, how it is, and that it is alive.
//!
//! The watchdog is fed only after a *roll call*: the control thread has answered a question, the kernel thread has
//! been round its loop, and forwarding has read all that arrived before. So a hang of any gets the daemon restarted.

use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use neap_api::control::{Answer, Request};
use neap_core::Time;
use neap_sys as sys;
use sd_notify::NotifyState;

use super::Daemon;
use crate::forward::Plane;

const REPORT_EVERY: Duration = Duration::from_secs(2);

pub struct Supervisor {
    every: Duration,
    due: Instant,
    /// When the roll call that is under way began, and where the control thread's answer comes.
    roll_call: Option<(Time, Receiver<Answer>)>,
}

impl Supervisor {
    /// Nothing unless a service manager started the daemon.
    pub fn greet() -> Option<Self> {
        std::env::var_os("NOTIFY_SOCKET")?;
        let _ = sd_notify::notify(&[NotifyState::Ready]).inspect_err(|error| {
            tracing::warn!("cannot tell the service manager that the daemon is ready: {error}");
        });
        let every = sd_notify::watchdog_enabled().map_or(REPORT_EVERY, |limit| REPORT_EVERY.min(limit / 4));
        Some(Self { every, due: Instant::now(), roll_call: None })
    }

    /// Reports if it is time to, and says how long it is until the next time.
    pub fn report(&mut self, daemon: &Daemon, plane: &Plane) -> Duration {
        let now = Instant::now();
        if now >= self.due {
            self.due = now + self.every;
            if let Some((began, answer)) = &self.roll_call
                && plane.has_read(*began)
                && daemon.kernel.has_answered()
                && let Ok(Answer::Status(status)) = answer.try_recv()
            {
                self.roll_call = None;
                let drained = if status.drained { ", drained" } else { "" };
                let (up, peers, reachable) = (status.peers_up, status.peers, status.reachable);
                let text = format!("{up} of {peers} peers up, {reachable} nodes reachable{drained}");
                let _ = sd_notify::notify(&[NotifyState::Watchdog, NotifyState::Status(&text)]);
            }
            self.roll_call.get_or_insert_with(|| {
                daemon.kernel.call();
                (sys::now(), daemon.post(Request::Status))
            });
        }
        self.due - now
    }
}
