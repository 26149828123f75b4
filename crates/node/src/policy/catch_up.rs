//! A node that has just started, or has been cut off, may have missed a revocation. So it admits nobody until its peers
//! have said what they hold.
//!
//! It cannot tell a dead peer from a slow one, and a fleet must be able to start with no policy at all. So the wait is
//! bounded. It counts from the first answer, since until then the host may have had no network.

use std::collections::BTreeSet;

use neap_core::{Span, Time};

use crate::restart::Handover;

/// The wait for the peers that are silent. It is the restart gate's, which is longer than any tunnel's round trip.
const FOR_THE_SILENT: Span = Span::secs(3);
/// The same where packets are waiting for the end of an orderly restart or an outage, and there is little to learn.
const BRIEFLY: Span = Span::millis(100);
/// A node that was away for no longer is as up to date as any that a policy has yet to spread to.
const A_MOMENT: Span = Span::secs(1);
/// The longest wait for a newer policy that a peer has offered. The largest takes 20 s on a sound tunnel.
const FOR_A_FETCH: Span = Span::secs(30);

pub struct CatchUp {
    /// The names of the peers that get the whole wait, unless all do.
    expected: Option<BTreeSet<String>>,
    first_answer: Option<Time>,
}

impl CatchUp {
    /// `digest` is that of the policy that the node starts with. If the last run had another, the disk is old or empty.
    pub fn new(now: Time, digest: u64, handover: Option<&Handover>) -> Self {
        let expected = |it: &Handover| {
            if now - Time(it.written_us) > A_MOMENT { it.peers_up.clone() } else { BTreeSet::new() }
        };
        Self {
            expected: handover.filter(|it| !it.was_catching_up && it.policy == digest).map(expected),
            first_answer: None,
        }
    }

    /// Only the `expected` peers get the whole wait.
    pub fn after_outage(expected: BTreeSet<String>) -> Self {
        Self { expected: Some(expected), first_answer: None }
    }

    pub fn hear_answer(&mut self, now: Time) {
        self.first_answer.get_or_insert(now);
    }

    /// When time alone may next end the wait.
    pub fn deadline(&self, now: Time) -> Time {
        let ends = self
            .first_answer
            .into_iter()
            .flat_map(|first| [BRIEFLY, FOR_THE_SILENT, FOR_A_FETCH].map(|wait| first + wait));
        ends.filter(|&end| end > now).min().unwrap_or(Time::NEVER)
    }

    /// `silent` gives the names of the peers that have not answered.
    pub fn is_over<'a>(
        &self,
        now: Time,
        mut silent: impl Iterator<Item = &'a String>,
        is_newer_offered: bool,
    ) -> bool {
        let waited = self.first_answer.map_or(Span::ZERO, |first| now - first);
        let is_expected = |peer| self.expected.as_ref().is_none_or(|it| it.contains(peer));
        silent.all(|peer| waited >= if is_expected(peer) { FOR_THE_SILENT } else { BRIEFLY })
            && (!is_newer_offered || waited >= FOR_A_FETCH)
    }
}
