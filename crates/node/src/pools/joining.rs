//! What a server does before it has a node: it gets a seat, or has its own confirmed, and fetches the policy.

use neap_config::Settings;
use neap_config::keys::PrivateKey;
use neap_core::Time;
use neap_pool::{Applicant, Outcome, Reply};
use neap_tunnel::{HandshakeGuard, VisitMessage};

use super::calls::{Calls, doors};
use crate::policy::{Heard, Visits};

/// Its caller sends what the [`Visits`] have to send.
pub struct Joining {
    pub visits: Visits,
    pub guard: HandshakeGuard,
    /// How the last round of calls has ended. They go on after any outcome, as the policy may still be missing.
    pub outcome: Option<Outcome>,
    settings: Settings,
    applicant: Applicant,
    calls: Calls,
    wants_policy: bool,
}

impl Joining {
    pub fn new(settings: Settings, key: PrivateKey, applicant: Applicant, wants_policy: bool) -> Self {
        let (visits, calls) = Default::default();
        Self {
            visits,
            guard: HandshakeGuard::new(key),
            outcome: None,
            settings,
            applicant,
            calls,
            wants_policy,
        }
    }

    pub fn receive(&mut self, now: Time, message: &VisitMessage) {
        let config = &self.settings.in_force;
        let heard = self.visits.receive(now, &mut self.guard, config, message);
        let Some(Heard { visit, key, frame: Some(frame), .. }) = heard else { return };
        let is_door = doors(config, self.applicant.pass()).iter().any(|it| it.key == key);
        let Some(reply) = Reply::decode(&frame) else { return };
        if self.wants_policy {
            self.visits.compare_policies(visit, config);
        }
        if is_door {
            self.applicant.hear(now, key, reply);
        }
    }

    /// Call it after each message, and some twenty times a second.
    pub fn advance(&mut self, now: Time) {
        if let Some(fetch) = self.visits.take_fetched() {
            match self.settings.receive(&fetch.bytes()).and_then(|policy| self.settings.with_policy(policy)) {
                Ok(newer) => self.settings = newer,
                Err(why) => tracing::warn!("refusing a policy: {why}"),
            }
        }
        let config = &self.settings.in_force;
        // Without a policy, the seeds are all that it knows, and it calls those anyway.
        self.visits.show_in_rounds(config.policy.is_some().then(|| self.applicant.showing()));
        self.visits.advance(now, &self.guard, config, &Default::default());
        if !self.visits.is_fetching() {
            let doors = doors(config, self.applicant.pass());
            for (key, request) in self.applicant.poll(now, &Vec::from_iter(doors.iter().map(|it| it.key))) {
                doors.iter().filter(|it| it.key == key).for_each(|door| self.calls.add(door, &request));
            }
        }
        self.calls.send(now, &self.guard, config, &mut self.visits);
        self.outcome = self.applicant.take_outcome().or(self.outcome.take());
    }

    /// As [`Applicant::has_given_up`].
    pub fn has_given_up(&self, now: Time) -> bool {
        let doors = doors(&self.settings.in_force, self.applicant.pass());
        self.applicant.has_given_up(now, &Vec::from_iter(doors.iter().map(|it| it.key)))
    }

    /// The settings to start with, once there is a seat, a policy that honours it, and no newer one on its way.
    pub fn settings(&self) -> Option<Settings> {
        let seat = self.outcome.as_ref()?.as_ref().ok().filter(|_| !self.visits.is_fetching())?;
        seat.pool(self.settings.in_force.policy.as_ref()?)?;
        self.settings.seated(seat.id, seat.text())
    }
}
