//! What the state file says of other nodes' prefixes, and how a new daemon starts from it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use neap_core::{NodeId, Span, Time};
use neap_packet::AWAIT;
use neap_sys as sys;

use super::Node;
use crate::state::{KnownNode, State};

/// A node's claims outlast its last route by this long, as its record does in the router.
const CLAIMS_LAST: Span = Span::secs(600);
/// The state file grows with the fleet, and so does the rest between two writes for new prefixes. A fleet that starts
/// would otherwise spend its processors on writing it again and again.
const REST_FOR_EACH_NODE: Span = Span::millis(5);
const LONGEST_REST: Span = Span::secs(5);

/// The next write of the state file for the sake of new prefixes.
#[derive(Default)]
pub struct PrefixSave {
    is_due: bool,
    not_before: Time,
}

impl PrefixSave {
    /// Whether to write now, in a fleet of so many nodes.
    fn take(&mut self, now: Time, nodes: usize) -> bool {
        let is_time = self.is_due && now >= self.not_before;
        if is_time {
            let rest = LONGEST_REST.min(REST_FOR_EACH_NODE * nodes as u64);
            *self = Self { is_due: false, not_before: now + rest };
        }
        is_time
    }
}

/// The nodes that are known only from the last run, and when their claims end.
pub type Recalled = BTreeMap<NodeId, Time>;

fn known_nodes(state: &mut State) -> impl Iterator<Item = (NodeId, &mut KnownNode)> {
    state.nodes.iter_mut().filter_map(|(id, known)| Some((NodeId(id.parse().ok()?), known)))
}

impl Node {
    pub(super) fn resume_prefixes(&mut self, now: Time) {
        let mut inherited = std::mem::take(&mut *self.kernel.inherited.lock());
        let (me, today) = (self.config.id, sys::unix_time().as_secs());
        let (mut addresses, mut restored) = (Vec::new(), Vec::new());
        let chosen = self.kernel.store.with(|state| {
            let mut nodes: Vec<_> = known_nodes(state).filter(|it| it.0 != me).collect();
            // A prefix was reachable if any of its nodes was, so those come last.
            nodes.sort_by_key(|(_, known)| !known.unreachable);
            for (node, known) in nodes {
                self.directory.restore_guards(node, known.guards());
                restored.push(node);
                inherited.extend(known.prefixes.iter().map(|it| (it.trunc(), !known.unreachable)));
                let single = known.prefixes.iter().filter(|it| it.prefix_len() == it.max_prefix_len());
                addresses.extend(single.filter(|_| !known.unreachable).map(|&address| (address, node)));
                let away = known.last_reached.map_or(0, |then| today.saturating_sub(then));
                let left = Span(CLAIMS_LAST.0.saturating_sub(away.saturating_mul(Span::secs(1).0)));
                if let Some(then) = known.lost_at {
                    let ago = sys::unix_time().saturating_sub(Duration::from_secs(then));
                    self.directory.resume_wait(now, node, Span(ago.as_micros() as u64));
                }
                // A node that was reachable is awaited, however long this daemon was down.
                let left = if known.unreachable { left } else { left.max(AWAIT) };
                self.recalled.extend((left > Span::ZERO).then_some((node, now + left)));
            }
            state.chosen.clone()
        });
        for (prefix, was_reachable) in inherited.into_iter().filter(|it| self.filter.check(it.0).is_ok()) {
            self.directory.inherit(now, prefix, was_reachable);
        }
        addresses.into_iter().for_each(|(address, node)| self.directory.resume_address(address, node));
        for (prefix, node) in chosen.into_iter().filter(|_| self.kernel.restarted) {
            self.directory.resume_choice(prefix, NodeId(node));
        }
        restored.into_iter().for_each(|node| self.read_record(now, node));
    }

    pub(super) fn known_node(&self, node: NodeId) -> Option<KnownNode> {
        self.kernel.store.with(|state| state.nodes.get(&node.to_string()).cloned())
    }

    /// Copies the directory's guards for the node into the state, and those of any others that have had to make room.
    pub(super) fn remember_guards(&mut self, node: NodeId) {
        self.reach_remembered = None;
        for node in self.directory.take_merged().into_iter().chain([node]) {
            let is_heard = self.directory.has_record(node) && !self.directory.is_unheard(node);
            self.kernel.store.with(|state| {
                let Some(guards) = self.directory.guards(node) else {
                    return drop(state.nodes.remove(&node.to_string()));
                };
                let known = state.nodes.entry(node.to_string()).or_default();
                let saved: BTreeSet<_> = known.guards().prefixes().collect();
                self.has_new_prefixes |= guards.prefixes().any(|prefix| !saved.contains(&prefix));
                known.set_guards(guards, self.directory.suspended(node));
                if is_heard && self.routed.contains(&node) {
                    (known.unreachable, known.lost_at) = (false, None);
                }
            });
        }
    }

    /// Call it when the directory has been refreshed. The kernel's guards and the keeper's connections outlast a kill,
    /// and only the file can then say whose they are.
    pub(super) fn note_new_prefixes(&mut self) {
        if std::mem::take(&mut self.has_new_prefixes) {
            self.save_anycast();
            self.prefix_save.is_due = true;
        }
    }

    pub(super) fn save_new_prefixes(&mut self, now: Time) {
        if self.prefix_save.take(now, self.routed.len()) {
            self.kernel.save();
        }
    }

    /// Notes which nodes are reachable and which are in use, and ends the claims that have lasted long enough.
    pub(super) fn remember_prefixes(&mut self, now: Time) {
        let ended: Vec<_> = self.recalled.extract_if(.., |_, until| now >= *until).collect();
        ended.into_iter().for_each(|(node, _)| self.read_record(now, node));
        // A daemon that is starting or stopping lacks routes for reasons of its own.
        let is_steady = !self.leaving && now - self.started >= AWAIT;
        if is_steady {
            self.remember_reach();
        }
        if self.remember_choices(is_steady) {
            self.kernel.save();
        }
    }

    /// A node that is restarting counts as reachable, so that the next daemon waits for it too.
    fn remember_reach(&mut self) {
        let today = sys::unix_time().as_secs();
        let minute = today - today % 60;
        if self.reach_remembered.replace(minute) == Some(minute) {
            return;
        }
        self.kernel.store.with(|state| {
            for (node, known) in known_nodes(state) {
                let was_reachable = !known.unreachable && !self.recalled.contains_key(&node);
                let is_lost = !self.routed.contains(&node);
                // The next run goes on with the wait for a lost exit or anycast node, also after a kill.
                self.prefix_save.is_due |= known.lost_at.is_some() != is_lost
                    && known.prefixes.iter().any(|&prefix| self.directory.is_shared(prefix));
                known.lost_at = is_lost.then(|| known.lost_at.unwrap_or(today));
                known.unreachable = is_lost && !self.restarts.awaits(node);
                known.last_reached = Some(match known.unreachable {
                    true => known.last_reached.filter(|_| !was_reachable).unwrap_or(today),
                    // The file must tell its own age after a power cut, but should not be written every second.
                    false => minute,
                });
                if is_lost && !known.unreachable {
                    self.reach_remembered = None;
                }
            }
        });
    }

    /// Says whether any has changed. Unless the daemon `is_steady`, a network without a node keeps the one that it had.
    pub(super) fn remember_choices(&self, is_steady: bool) -> bool {
        self.kernel.store.with(|state| {
            let mut chosen = if is_steady { BTreeMap::new() } else { state.chosen.clone() };
            chosen.extend(self.directory.choices().map(|(prefix, node)| (prefix, node.0)));
            std::mem::replace(&mut state.chosen, chosen) != state.chosen
        })
    }

    /// Call it as the daemon begins to stop, so that the next one knows how long the nodes have gone unheard.
    pub(super) fn remember_parting(&mut self, now: Time) {
        self.remember_prefixes(now);
        let today = sys::unix_time().as_secs();
        self.kernel.store.with(|state| {
            let reachable = known_nodes(state).filter(|it| self.routed.contains(&it.0));
            reachable.for_each(|(_, known)| known.last_reached = Some(today));
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When the file is written, in milliseconds, if a new prefix comes in each of the first thousand.
    fn writes(nodes: usize) -> Vec<u64> {
        let mut save = PrefixSave::default();
        let is_written = |&ms: &u64| {
            save.is_due |= ms < 1000;
            save.take(Time(0) + Span::millis(ms), nodes)
        };
        (0..60_000).filter(is_written).collect()
    }

    #[test]
    fn a_large_fleets_prefixes_are_saved_at_once_and_then_together() {
        assert_eq!(writes(100), [0, 500, 1000]);
        assert_eq!(writes(60_000), [0, 5000]);
    }
}
