//! A host that is a pool's member, from `neap join` or the start of its daemon until it has a seat.

use std::sync::Arc;

use neap_core::{LinkId, Span, Time};
use neap_node::{Joining, Now, SeatEnd};

use neap_plane::{Plane, Snapshot, Tunnels};
use neap_pool::{Applicant, Pass, Refusal, Seat, Token};

use super::machine::{Inbox, Machine};

const LOOK_EVERY: Span = Span::millis(50);

struct Waiting {
    joining: Joining,
    plane: Arc<Plane>,
    inbox: Arc<Inbox>,
    seed: u64,
}

#[derive(Default)]
pub struct Membership {
    pass: Option<Pass>,
    /// The seat in its file, and the latest on its disk.
    first: Option<Arc<Seat>>,
    latest: Option<Arc<Seat>>,
    pub end: Option<SeatEnd>,
    waiting: Option<Waiting>,
    /// When it next looks at its calls, or starts anew.
    due: Option<Time>,
}

impl Membership {
    pub fn stop_waiting(&mut self) {
        (self.waiting, self.due) = (None, None);
    }

    pub fn has_exited(&mut self, now: Time) {
        self.due = (self.end == Some(SeatEnd::Lost)).then_some(now);
    }

    pub fn due(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }
}

impl Machine {
    /// Gives a host the file of a new member. Its next start then does the rest of `neap join` too.
    pub fn enrol(&mut self, token: &str, name: &str) {
        let token = Token::read(token.as_bytes()).unwrap();
        let (keys, sealed) = (
            Vec::from_iter(token.bearings.policy_keys.iter().map(ToString::to_string)),
            token.bearings.sealed,
        );
        self.config = format!(
            "name = '{name}'\nseat = ''\nprivate_key_file = 'key'\npolicy_keys = {keys:?}\nsealed = {sealed}\n"
        );
        for (endpoint, key) in &token.bearings.seeds {
            self.config += &format!("[[seed]]\nendpoint = '{endpoint}'\npublic_key = '{key}'\n");
        }
        self.membership = Membership { pass: token.pass(name, self.key.public), ..Membership::default() };
    }

    /// The seat by which its daemon runs.
    pub fn seat(&self) -> Option<Arc<Seat>> {
        self.membership.latest.clone().filter(|_| self.is_running())
    }

    /// Whether `neap join` would have exited with 0 by now.
    pub fn has_joined(&self) -> bool {
        self.membership.first.is_some()
    }

    pub fn is_waiting(&self) -> bool {
        self.membership.due.is_some()
    }

    /// Why a daemon that waits has not been admitted.
    pub fn refusal(&self) -> Option<Refusal> {
        self.membership.waiting.as_ref()?.joining.outcome.clone()?.err()
    }

    pub fn forget_later_seats(&mut self) {
        (self.membership.latest, self.membership.end) = (self.membership.first.clone(), None);
    }

    pub(super) fn await_seat(&mut self, now: Time, seed: u64) {
        let Membership { pass, latest, end, .. } = &self.membership;
        let applicant = match latest {
            Some(seat) => Applicant::with_seat(seat.clone(), end.is_some()),
            None => Applicant::new(pass.clone().unwrap()),
        };
        let joining = Joining::new(self.stored_settings(), self.key.clone(), applicant, true);
        // The plane stands in for a socket that takes only visits.
        self.io = self.io.restart();
        self.io.set_time(now);
        let inbox = Arc::<Inbox>::default();
        let plane = Arc::new(Plane::new(Snapshot::empty(&self.file()), self.io.clone(), inbox.clone()));
        plane.listen(&self.file()).unwrap();
        plane.leave_host();
        let tunnels = Tunnels::new(Vec::new(), Default::default(), Some(joining.guard.mac_filter.clone()));
        plane.snapshot.store(Snapshot { tunnels: tunnels.into(), ..Snapshot::empty(&self.file()) }.into());
        (self.membership.waiting, self.membership.due) =
            (Some(Waiting { joining, plane, inbox, seed }), Some(now));
    }

    pub(super) fn tend_membership(&mut self, now: Now) {
        let Some(Waiting { joining, plane, inbox, seed }) = &mut self.membership.waiting else {
            return self.membership.due.into_iter().for_each(|_| self.await_seat(now.time, now.time.0));
        };
        self.io.step(plane);
        inbox.mail.take_visits().iter().for_each(|message| joining.receive(now.time, message));
        joining.advance(now.time);
        for (message, path) in joining.visits.take_outbox() {
            drop(plane.send(LinkId(0), &message, &path));
        }
        self.membership.due = Some(now.time + LOOK_EVERY);
        if let Some(Ok(seat)) = &joining.outcome {
            self.membership.first.get_or_insert(seat.clone());
            (self.membership.latest, self.membership.end) = (Some(seat.clone()), None);
        }
        if let Some(settings) = joining.settings() {
            let seed = *seed;
            self.membership.stop_waiting();
            self.run(now, seed, settings);
        }
    }
}
