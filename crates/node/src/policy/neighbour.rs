//! What is known of one neighbour's policy, and whether that neighbour may be admitted.

use neap_api::control::PeerState;
use neap_config::policy::Policy;
use neap_core::wire::PolicySummary;
use neap_core::{Arrival, NodeId, Span, Time};

use super::summary::is_worth_fetching;

/// News of a policy is repeated after this long unless it is answered, and then after twice as long each time.
const TELL_AGAIN_AFTER: Span = Span::millis(200);
/// Neighbours compare their policies this often in any case, which makes up for news that came out of order.
const COMPARE_EVERY: Span = Span::secs(30);
/// A neighbour that may follow no policy is told only so often.
const TRIES_IN_DOUBT: u32 = 6;
/// A neighbour whose policy did not come, or was refused, is not asked for this long. It doubles with each failure.
const FIRST_REST: Span = Span::secs(1);
const LONGEST_REST: Span = Span::secs(60);
/// A running neighbour greets more often than this while its tunnel is down.
const GREETS_WITHIN: Span = Span::secs(5);
/// A neighbour that lacks a revocation keeps its epoch for this long after it last got further with the policy. A busy
/// host checks the largest policy in that time.
const TO_TAKE_A_REVOCATION: Span = Span::secs(10);

#[derive(Default)]
pub struct Neighbour {
    /// Tells the peer from an earlier one on the same link.
    pub serial: u64,
    /// The id in its last greeting.
    pub node: Option<NodeId>,
    /// It has said which policy it holds, or shown that it follows none.
    pub has_answered: bool,
    /// What it holds, if it follows a policy.
    pub offer: Option<PolicySummary>,
    /// When it last said so, if that was since this node's policy changed.
    pub heard_at: Option<Time>,
    /// When it was last heard at all, or last began to be waited for.
    pub silent_since: Time,
    /// Its last greeting, if that was kept from the core.
    pub withheld: Option<(Arrival, Vec<u8>)>,
    /// When it is next told what this node holds, and how often it has been without answering.
    pub tell_at: Time,
    tries: u32,
    /// How many fetches from it have failed in a row, and when the last did.
    failures: u32,
    failed_at: Time,
    /// When its epoch ends, if it goes on lacking a revocation.
    tolerated_until: Option<Time>,
    /// The digest of the policy that it last asked for, and the most pieces that it has had of that.
    fetched: Option<(u64, u16)>,
}

impl Neighbour {
    pub fn new(serial: u64) -> Self {
        Self { serial, tell_at: Time::NEVER, ..Self::default() }
    }

    /// Takes what it says that it holds. Says whether that is news.
    pub fn hear(&mut self, now: Time, offer: Option<PolicySummary>) -> bool {
        let is_news = !self.has_answered || self.offer != offer;
        if is_news {
            // Its next policy may well be good, but it must not keep this node checking bad ones without a rest.
            self.failures = self.failures.min(1);
            self.tell_at = offer.map_or(Time::NEVER, |_| self.tell_at.min(now + COMPARE_EVERY));
        }
        (self.has_answered, self.offer, self.heard_at) = (true, offer, Some(now));
        is_news
    }

    pub fn is_revoked(&self, policy: Option<&Policy>) -> bool {
        policy.zip(self.node).is_some_and(|(policy, node)| policy.revoked_ids.contains_key(&node))
    }

    /// Why no epoch may begin with it, whatever the other neighbours say.
    ///
    /// One that lacks a revocation may have admitted the revoked node, and would lead it back into the fleet.
    pub fn obstacle(&self, policy: Option<&Policy>, own: PolicySummary) -> Option<PeerState> {
        match self.is_revoked(policy) {
            true => Some(PeerState::Revoked),
            false => (!self.has_answered || self.lacks_revocations(own)).then_some(PeerState::LacksPolicy),
        }
    }

    /// Even a later version may have overlooked a revocation, which shows only once it has been fetched.
    fn lacks_revocations(&self, own: PolicySummary) -> bool {
        self.offer.is_some_and(|it| own.revocations != 0 && it.revocations != own.revocations)
    }

    /// When a running epoch with it must end, as it lacks a revocation and is not fetching the policy. If it has a later
    /// version, it is this node that has to catch up.
    pub fn tolerated_until(&mut self, now: Time, own: PolicySummary) -> Time {
        let is_behind = self.lacks_revocations(own) && self.offer.is_some_and(|it| it.version <= own.version);
        self.tolerated_until = is_behind.then(|| self.tolerated_until.unwrap_or(now + TO_TAKE_A_REVOCATION));
        self.tolerated_until.unwrap_or(Time::NEVER)
    }

    /// It has so many `pieces` of the policy. One that begins again has refused it, and gains no time by that.
    pub fn note_fetching(&mut self, now: Time, digest: u64, pieces: u16) {
        if self.fetched.is_none_or(|it| it.0 != digest || it.1 < pieces) {
            self.fetched = Some((digest, pieces));
            self.tolerated_until = self.tolerated_until.map(|_| now + TO_TAKE_A_REVOCATION);
        }
    }

    /// Its id, if it has just said that it holds other revocations than this node, and is not revoked itself.
    pub fn barred(&self, now: Time, policy: Option<&Policy>, own: PolicySummary) -> Option<NodeId> {
        let differs = self.offer.is_some_and(|it| it.revocations != own.revocations);
        self.node.filter(|_| {
            differs && self.heard_at.is_some_and(|it| now - it < GREETS_WITHIN) && !self.is_revoked(policy)
        })
    }

    /// What it holds, if that is worth fetching.
    pub fn newer(&self, policy: Option<&Policy>, own: PolicySummary) -> Option<PolicySummary> {
        self.offer.filter(|&it| is_worth_fetching(it, own) && !self.is_revoked(policy))
    }

    pub fn tell_anew(&mut self, now: Time) {
        (self.tell_at, self.tries) = (now, 0);
    }

    pub fn note_told(&mut self, now: Time) {
        let wait = COMPARE_EVERY.min(TELL_AGAIN_AFTER * (1 << self.tries.min(8)));
        self.tries = self.tries.saturating_add(1);
        self.tell_at =
            if self.offer.is_none() && self.tries >= TRIES_IN_DOUBT { Time::NEVER } else { now + wait };
    }

    pub fn note_heard(&mut self, now: Time) {
        (self.tell_at, self.tries) = (now + COMPARE_EVERY, 0);
    }

    pub fn fail(&mut self, now: Time) {
        (self.failures, self.failed_at) = (self.failures.saturating_add(1), now);
    }

    pub fn forgive(&mut self) {
        self.failures = 0;
    }

    pub fn failures(&self) -> u32 {
        self.failures
    }

    pub fn is_resting(&self, now: Time) -> bool {
        self.failures > 0
            && now - self.failed_at < LONGEST_REST.min(FIRST_REST * (1 << (self.failures - 1).min(8)))
    }
}
