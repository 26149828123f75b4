//! Decides which packets must be sealed, so that sealing is turned on and off without loss, in whatever order nodes are told.
//!
//! A node that seals says so in its record, and the others then seal to it, whatever they have been told themselves. Nothing
//! vouches for a record, so it can only add to what a node's own file and policy ask.

use std::collections::BTreeMap;

use neap_api::control::sealing::STRICT_AFTER;
use neap_core::{NodeId, Span, Time};
use neap_sealing::{Need, Needs};

const CHANGE: Span = Span::secs(STRICT_AFTER.as_secs());

/// Each time is that from which sealing is required. Until then it is preferred.
#[derive(Default)]
pub struct Requirements {
    own: Option<Time>,
    /// The other nodes whose records have been heard. One that does not seal has no time.
    others: BTreeMap<NodeId, Option<Time>>,
    /// When the [needs](Self::take_needs) next change.
    due: Time,
}

fn need(now: Time, required_from: Option<Time>) -> Need {
    required_from.map_or(Need::Plain, |it| if now >= it { Need::Required } else { Need::Preferred })
}

impl Requirements {
    /// `has_been_plain` says that unsealed packets may be under way. Otherwise there is nothing to lose by being strict at once.
    pub fn set_own(&mut self, now: Time, seals: bool, has_been_plain: bool) {
        self.resume(seals.then(|| self.own.unwrap_or(if has_been_plain { now + CHANGE } else { now })));
    }

    /// Takes what [`Self::strict_from`] gave in the last run.
    pub fn resume(&mut self, strict_from: Option<Time>) {
        if std::mem::replace(&mut self.own, strict_from) != strict_from {
            self.due = Time(0);
        }
    }

    pub fn strict_from(&self) -> Option<Time> {
        self.own
    }

    /// A node that has just begun to seal takes unsealed packets for a while, so ours need not wait for their key.
    pub fn hear(&mut self, now: Time, node: NodeId, seals: bool) {
        let before = self.others.get(&node).copied();
        let from = seals.then(|| before.map_or(now, |it| it.unwrap_or(now + CHANGE / 2)));
        self.others.insert(node, from);
        if from != before.flatten() && need(now, self.own) != Need::Required {
            self.due = Time(0);
        }
    }

    pub fn for_node(&self, now: Time, node: NodeId) -> Need {
        need(now, self.own).max(need(now, self.others.get(&node).copied().flatten()))
    }

    pub fn deadline(&self) -> Time {
        self.due
    }

    /// The needs, if they may have changed.
    pub fn take_needs(&mut self, now: Time) -> Option<Needs> {
        if now < self.due {
            return None;
        }
        let own = need(now, self.own);
        let others = self.others.iter().filter(|&(_, &from)| need(now, from) > own || from > Some(now));
        let times = others.clone().filter_map(|(_, &from)| from).chain(self.own);
        self.due = times.filter(|&it| it > now).min().unwrap_or(Time::NEVER);
        let others = others.map(|(&node, &from)| (node, need(now, from))).filter(|it| it.1 > own);
        Some(Needs { own, others: others.collect() })
    }
}
