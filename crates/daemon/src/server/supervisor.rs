//! Reports to systemd: that the daemon is ready, how it is, and that it is alive.
//!
//! The watchdog is fed only after a *roll call*: the control thread has answered a question, the kernel thread has
//! been round its loop, and forwarding has read all that arrived before. So a hang of any gets the daemon restarted.

use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};
use std::{env, process};

use neap_api::control::{Answer, Request};
use neap_core::Time;
use neap_plane::Plane;
use neap_sys as sys;

use super::daemon::Daemon;
use crate::manager::notify;

const REPORT_EVERY: Duration = Duration::from_secs(2);

pub struct Supervisor {
    socket: String,
    every: Duration,
    due: Instant,
    /// When the roll call that is under way began, and where the control thread's answer comes.
    roll_call: Option<(Time, Receiver<Answer>)>,
}

impl Supervisor {
    /// Nothing unless a service manager started the daemon.
    pub fn greet() -> Option<Self> {
        let socket = env::var("NOTIFY_SOCKET").ok()?;
        let _ = notify(&socket, "READY=1\n").inspect_err(|error| {
            tracing::warn!("cannot tell the service manager that the daemon is ready: {error}");
        });
        let every = watchdog().map_or(REPORT_EVERY, |limit| REPORT_EVERY.min(limit / 4));
        Some(Self { socket, every, due: Instant::now(), roll_call: None })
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
                let _ = notify(&self.socket, &format!("WATCHDOG=1\nSTATUS={text}\n"));
            }
            self.roll_call.get_or_insert_with(|| {
                daemon.kernel.call();
                (sys::now(), daemon.post(Request::Status))
            });
        }
        self.due - now
    }
}

/// How long the manager waits for a sign of life, as in sd_watchdog_enabled(3).
fn watchdog() -> Option<Duration> {
    let is_ours = env::var("WATCHDOG_PID").map_or(true, |pid| pid.parse() == Ok(process::id()));
    env::var("WATCHDOG_USEC").ok().filter(|_| is_ours)?.parse().ok().map(Duration::from_micros)
}
