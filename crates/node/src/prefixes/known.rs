//! What the state file says of other nodes' prefixes, and how a new daemon starts from it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use ipnet::IpNet;
use neap_core::{MAX_PREFIXES, NodeId, Span, Time};
use neap_packet::{AWAIT, Directory, is_default};

use super::has_table;
use crate::context::Context;
use crate::restart::Restarts;
use crate::saved::{KnownNode, Update};

/// A node's claims outlast its last route by this long, as its record does in the router.
const CLAIMS_LAST: Span = Span::secs(600);
/// The state file grows with the fleet, and so does the rest between two writes for new prefixes. A fleet that starts
/// would otherwise spend its processors on writing it again and again.
const REST_FOR_EACH_NODE: Span = Span::millis(5);
const LONGEST_REST: Span = Span::secs(5);

/// The next write of the state file for the sake of new prefixes.
#[derive(Default)]
struct PrefixSave {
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

pub struct KnownNodes {
    /// As the state has them.
    nodes: BTreeMap<NodeId, KnownNode>,
    /// The nodes that are known only from the last run, and when their claims end.
    recalled: BTreeMap<NodeId, Time>,
    /// A record has brought a prefix that the state file does not have.
    has_new_prefixes: bool,
    /// The minute in which it was last noted which nodes are reachable, unless that may have changed since.
    reach_noted: Option<u64>,
    save: PrefixSave,
}

fn unix_time(cx: &Context) -> Duration {
    cx.wall.as_duration().try_into().unwrap_or_default()
}

impl KnownNodes {
    pub fn new(saved: BTreeMap<String, KnownNode>) -> Self {
        let nodes = saved.into_iter().filter_map(|(id, known)| Some((NodeId(id.parse().ok()?), known)));
        Self {
            nodes: nodes.collect(),
            recalled: BTreeMap::new(),
            has_new_prefixes: false,
            reach_noted: None,
            save: PrefixSave::default(),
        }
    }

    /// Gives the directory the last run's guards. Returns their nodes, in the order in which their prefixes are to be inherited.
    pub fn resume(&mut self, cx: &Context, now: Time, directory: &mut Directory) -> Vec<NodeId> {
        let mut nodes: Vec<_> = self.nodes.iter().filter(|(node, _)| **node != cx.config.id).collect();
        // A prefix was reachable if any of its nodes was, so those come last.
        nodes.sort_by_key(|(_, known)| !known.unreachable);
        for &(&node, known) in &nodes {
            directory.restore_guards(node, known.guards());
            if let Some(then) = known.lost_at {
                let ago = unix_time(cx).saturating_sub(Duration::from_secs(then));
                directory.resume_wait(now, node, Span(ago.as_micros() as u64));
            }
            let away = known.last_reached.map_or(0, |then| unix_time(cx).as_secs().saturating_sub(then));
            let left = Span(CLAIMS_LAST.0.saturating_sub(away.saturating_mul(Span::secs(1).0)));
            // A node that was reachable is awaited, however long this daemon was down.
            let left = if known.unreachable { left } else { left.max(AWAIT) };
            self.recalled.extend((left > Span::ZERO).then_some((node, now + left)));
        }
        nodes.into_iter().map(|(&node, _)| node).collect()
    }

    pub fn all(&self) -> &BTreeMap<NodeId, KnownNode> {
        &self.nodes
    }

    /// The node's single addresses, unless it is noted as unreachable.
    pub fn reachable_addresses(&self, node: NodeId) -> impl Iterator<Item = IpNet> {
        let reachable = self.nodes.get(&node).filter(|known| !known.unreachable);
        let prefixes = reachable.into_iter().flat_map(|known| &known.prefixes).copied();
        prefixes.filter(|prefix| prefix.prefix_len() == prefix.max_prefix_len())
    }

    pub fn reachable_owner(&self, address: IpAddr) -> Option<NodeId> {
        self.nodes.keys().copied().find(|&node| self.reachable_addresses(node).any(|it| it.addr() == address))
    }

    /// What the last run knew of the node, for as long as that stands in for its record.
    pub fn recalled(&self, node: NodeId) -> Option<&KnownNode> {
        self.nodes.get(&node).filter(|_| self.recalled.contains_key(&node))
    }

    pub fn end_claims(&mut self, node: NodeId) {
        self.recalled.remove(&node);
    }

    /// Gives the nodes whose claims have lasted long enough.
    pub fn expire_claims(&mut self, now: Time) -> Vec<NodeId> {
        self.recalled.extract_if(.., |_, until| now >= *until).map(|(node, _)| node).collect()
    }

    /// Copies the directory's guards for the node, and those of any others that have had to make room.
    pub fn copy_guards(&mut self, cx: &mut Context, directory: &mut Directory, node: NodeId) {
        self.invalidate_reach();
        for node in directory.take_merged().into_iter().chain([node]) {
            if let Some(guards) = directory.guards(node) {
                let known = self.nodes.entry(node).or_default();
                let saved: BTreeSet<_> = known.guards().all().collect();
                self.has_new_prefixes |= guards.all().any(|prefix| !saved.contains(&prefix));
                known.set_guards(guards, directory.suspended(node));
                if directory.has_record(node) && !directory.is_unheard(node) && cx.routed.contains(&node) {
                    known.unreachable = false;
                    known.lost_at = None;
                }
            } else {
                self.nodes.remove(&node);
            }
            cx.out.update(Update::Node(node, self.nodes.get(&node).cloned()));
        }
    }

    /// Notes which of this node's prefixes the nodes with an `announce_table` have too. A drain must know that when they
    /// no longer do, and inside a range no guard is left to tell.
    pub fn note_shared(&mut self, cx: &mut Context, directory: &Directory) {
        let (own, mut changed) = (directory.prefixes(cx.config.id), BTreeSet::new());
        for &prefix in own.iter().filter(|&&it| !is_default(it)) {
            for node in directory.claimants(prefix) {
                if cx.router.record(node).is_some_and(has_table)
                    && directory.prefixes(node).binary_search(&prefix).is_ok()
                    && let Some(known) = self.nodes.get_mut(&node)
                    && known.shared.insert(prefix)
                {
                    if known.shared.len() > MAX_PREFIXES {
                        known.shared.retain(|it| own.binary_search(it).is_ok());
                    }
                    changed.insert(node);
                }
            }
        }
        for node in changed {
            self.save.is_due = true;
            cx.out.update(Update::Node(node, self.nodes.get(&node).cloned()));
        }
    }

    /// Has the file written soon if there are new prefixes. Says whether there are.
    pub fn schedule_new_prefixes(&mut self) -> bool {
        self.save.is_due |= self.has_new_prefixes;
        std::mem::take(&mut self.has_new_prefixes)
    }

    pub fn save_if_due(&mut self, cx: &mut Context, now: Time) {
        if self.save.take(now, cx.routed.len()) {
            cx.out.save();
        }
    }

    pub fn invalidate_reach(&mut self) {
        self.reach_noted = None;
    }

    /// A node that is restarting counts as reachable, so that the next daemon waits for it too.
    pub fn note_reach(&mut self, cx: &mut Context, directory: &Directory, restarts: &Restarts) {
        let second = unix_time(cx).as_secs();
        let minute = second - second % 60;
        if self.reach_noted.replace(minute) == Some(minute) {
            return;
        }
        for (&node, known) in &mut self.nodes {
            let before = (known.lost_at, known.unreachable, known.last_reached);
            let was_reachable = !known.unreachable && !self.recalled.contains_key(&node);
            let is_lost = !cx.routed.contains(&node);
            // The next run goes on with the wait for a lost exit or anycast node, also after a kill.
            self.save.is_due |= known.lost_at.is_some() != is_lost
                && known.prefixes.iter().any(|&prefix| directory.is_shared(prefix));
            known.lost_at = is_lost.then(|| known.lost_at.unwrap_or(second));
            known.unreachable = is_lost && !restarts.awaits(node);
            known.last_reached = Some(match known.unreachable {
                true => known.last_reached.filter(|_| !was_reachable).unwrap_or(second),
                // The file must tell its own age after a power cut, but should not be written every second.
                false => minute,
            });
            if is_lost && !known.unreachable {
                self.reach_noted = None;
            }
            if before != (known.lost_at, known.unreachable, known.last_reached) {
                cx.out.update(Update::Node(node, Some(known.clone())));
            }
        }
    }

    /// Notes to the second that the nodes which have a route were reachable now.
    pub fn note_last_reached(&mut self, cx: &mut Context) {
        let second = unix_time(cx).as_secs();
        for (&node, known) in self.nodes.iter_mut().filter(|(node, _)| cx.routed.contains(node)) {
            known.last_reached = Some(second);
            cx.out.update(Update::Node(node, Some(known.clone())));
        }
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
