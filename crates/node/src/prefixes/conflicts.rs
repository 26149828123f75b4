//! The announcements that clash with each other, or with this node's `may_announce`.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use neap_api::{control, text};
use neap_core::{NodeId, Time};
use neap_host::Shared;
use neap_packet::{Conflict, ConflictKind, Directory, Refusal, is_default};

use crate::context::Context;
use crate::interface::HostRequest;
use crate::log::node_name;

/// So many conflicts are listed, the gravest first. All are counted.
const LISTED: usize = 100;

#[derive(Default)]
pub struct Conflicts {
    /// A record has changed since they were looked for.
    stale: bool,
    present: Vec<Conflict>,
    /// What nodes announce against `may_announce`.
    forbidden: BTreeMap<NodeId, Forbidden>,
    /// Since the start. A shared prefix does not count.
    pub total: u64,
    /// As the kernel thread was last told.
    shared: Option<Shared>,
}

/// It is a conflict only while its node is reachable. The record of one that has left the fleet lasts for a while.
#[derive(Default)]
struct Forbidden {
    prefixes: BTreeSet<IpNet>,
    /// Those of them that have yet to be logged and counted.
    untold: BTreeSet<IpNet>,
}

fn key(conflict: &Conflict) -> (ConflictKind, NodeId, IpNet) {
    (conflict.kind, conflict.node, conflict.prefix)
}

impl Conflicts {
    pub fn invalidate(&mut self) {
        self.stale = true;
    }

    /// The node's record has been read anew, and has these prefixes against `may_announce`.
    pub fn note_record(&mut self, node: NodeId, forbidden: BTreeSet<IpNet>) {
        let before = self.forbidden.remove(&node).unwrap_or_default();
        if !forbidden.is_empty() {
            let untold = &forbidden - &(&before.prefixes - &before.untold);
            self.forbidden.insert(node, Forbidden { prefixes: forbidden, untold });
        }
        self.invalidate();
    }

    /// Logs and counts the new conflicts, and tells the host what this node shares with others.
    pub fn review(&mut self, cx: &mut Context, now: Time, directory: &Directory) {
        for (&node, forbidden) in self.forbidden.iter_mut().filter(|it| cx.routed.contains(it.0)) {
            for prefix in std::mem::take(&mut forbidden.untold) {
                let name = node_name(&cx.router, node);
                cx.log.refusal(now, format_args!("refusing {prefix} from {name}: {}", Refusal::Origin));
                self.total += 1;
            }
        }
        if !std::mem::take(&mut self.stale) {
            return;
        }
        let mut found = directory.conflicts();
        let is_heard = |it: &Conflict| !directory.is_unheard(it.node) && !directory.is_unheard(it.other.0);
        found.retain(|it| it.kind == ConflictKind::Address && !directory.is_unheard(it.node) || is_heard(it));
        found.sort_unstable_by_key(key);
        let before = std::mem::replace(&mut self.present, found);
        for conflict in self.present.iter().filter(|it| before.binary_search_by_key(&key(it), key).is_err()) {
            let line = text::conflict(conflict, |node| node_name(&cx.router, node));
            cx.log.conflict(now, conflict.kind, &line);
            self.total += u64::from(conflict.kind != ConflictKind::Shared);
        }
        let own = cx.config.addresses.iter().map(IpNet::addr);
        let addresses = own.filter(|&address| directory.is_shared(address.into())).collect();
        let claimed = directory.claimed_by_others().filter(|&it| !is_default(it));
        let shared: Shared = (addresses, claimed.collect());
        if self.shared.replace(shared.clone()).as_ref() != Some(&shared) {
            cx.out.ask_host(HostRequest::Shared(shared));
        }
    }

    pub fn summary(&self, cx: &Context) -> control::Conflicts {
        let Conflicts { present, forbidden, .. } = self;
        let (grave, shared) = present.split_at(present.partition_point(|it| it.kind != ConflictKind::Shared));
        let name = |node| node_name(&cx.router, node);
        let forbidden = forbidden.iter().filter(|it| cx.routed.contains(it.0));
        let refused = forbidden
            .clone()
            .flat_map(|(&node, it)| it.prefixes.iter().map(move |prefix| (node, prefix)))
            .map(|(node, prefix)| format!("{} announces {prefix}, but {}", name(node), Refusal::Origin));
        let listed = refused.chain(grave.iter().map(|it| text::conflict(it, name))).take(LISTED).collect();
        let overlaps = grave.iter().filter(|it| it.kind == ConflictKind::Overlap).count();
        control::Conflicts {
            refused: forbidden.map(|(_, it)| it.prefixes.len()).sum::<usize>() + grave.len() - overlaps,
            overlaps,
            shared: shared.len(),
            listed,
        }
    }
}
