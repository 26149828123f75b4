//! What a new daemon takes over from the last one, until it has heard afresh.
//!
//! It hears of the nodes in any order. A prefix that it has not heard of yet must not fall to one around it, and the first
//! node that it hears of must not replace the one that was in use, nor serve if it is drained and another may not be.
//! Nothing is sent to a node on the last run's word alone.

use std::collections::BTreeSet;

use foldhash::HashSet;
use ipnet::IpNet;
use neap_core::{NodeId, Record, Roles, Span, Time};

use super::{Change, Directory, Guards, Recollection};
use crate::anycast::GRACE;
use crate::filter::Refusal;
use crate::prefix_table::{Lapse, Service, Slot};

/// A new daemon has heard of a live node within this time.
const HEARD_WITHIN: Span = Span::secs(2);

impl Directory {
    /// Takes up a prefix that the last run knew as another node's. If it `was_reachable`, its packets wait for its node.
    /// It is reported afresh, as the kernel has no guard for one that the host had itself.
    pub fn inherit(&mut self, now: Time, prefix: IpNet, was_reachable: bool) {
        self.entries.entry(prefix).or_default().orphaned = true;
        self.recall.began = now;
        self.recall.inherited.insert(prefix);
        match was_reachable {
            true => self.recall.awaited.insert(prefix),
            false => self.recall.awaited.remove(&prefix),
        };
        self.dirty.insert(prefix);
    }

    pub fn has_inherited(&self, prefix: IpNet) -> bool {
        self.recall.inherited.contains(&prefix)
    }

    /// Makes room for so many prefixes to be inherited.
    pub fn reserve(&mut self, count: usize) {
        self.entries.reserve(count);
        [&mut self.recall.inherited, &mut self.recall.awaited, &mut self.dirty]
            .into_iter()
            .for_each(|it| it.reserve(count));
    }

    /// What the next run is to [inherit](Self::inherit), in no order.
    pub fn bequest(&self) -> impl Iterator<Item = (IpNet, bool)> {
        let foreign = self.entries.iter().filter(|(_, entry)| !entry.may_serve(self.me));
        foreign.map(|(prefix, entry)| {
            (*prefix, entry.reported == Some(Change::Remote) || self.recall.awaited.contains(prefix))
        })
    }

    /// Has an inherited network wait for the node that was in use. Another may translate addresses or keep a firewall's state.
    pub fn resume_choice(&mut self, prefix: IpNet, node: NodeId) {
        if self.recall.awaited.contains(&prefix) {
            self.recall.choices.insert(prefix, node);
        }
    }

    /// Says that the last run had lost the node, `ago` before now. The wait for it goes on from there, and does not begin again.
    pub fn resume_wait(&mut self, now: Time, node: NodeId, ago: Span) {
        self.recall.lost.insert(node, now + (GRACE - ago).max(HEARD_WITHIN));
    }

    /// Says which node has the running connections to an inherited address, should that get a second node at once.
    pub fn resume_address(&mut self, address: IpNet, node: NodeId) {
        self.entries.entry(address).and_modify(|entry| entry.former = Some(node));
    }

    /// Takes up what the last run guarded on a node's account. Set the node's record next, or recall it.
    pub fn restore_guards(&mut self, node: NodeId, guards: Guards) {
        self.guards.insert(node, guards);
    }

    /// Gives a node the claims that it had. It serves none of them until its record is set.
    pub fn recall(
        &mut self,
        node: NodeId,
        known: Recollection<'_>,
        check: impl FnMut(IpNet) -> Result<(), Refusal>,
    ) {
        let name = self.guards.get(&node).map(|it| it.name.clone()).unwrap_or_default();
        let suspended: BTreeSet<_> = known.suspended.iter().collect();
        let served = known.prefixes.iter().filter(|it| !suspended.contains(it));
        let prefixes = known.addresses.iter().chain(served).copied().collect();
        // This is not the node's own word, so it must withdraw nothing.
        let addresses = known.addresses.len() as u16;
        let roles = Some(Roles { addresses, suspended: true, ..Roles::default() });
        let record = Record { name, prefixes, roles, ..Record::default() };
        self.set_checked_record(node, Some(&record), check);
        self.recall.unheard.insert(node, known.was_reachable);
    }

    /// Spares the first refresh the networks that can only wait for their one node, by holding their packets at once. They are
    /// reported when that node is heard, or after the next [`Self::touch_shared`]. Call it once all nodes are recalled.
    pub fn hold_awaited(&mut self) {
        self.dirty = HashSet::default();
        #[expect(clippy::iter_over_hash_type, reason = "the order changes nothing")]
        for (&prefix, entry) in &self.entries {
            let sole = entry.eligible().next().filter(|_| entry.claimants().nth(1).is_none());
            if sole.is_some_and(|node| self.recall.unheard.contains_key(&node))
                && !entry.is_owned()
                && self.table.anycast(prefix.addr()).is_none()
                && self.recall.awaited.contains(&prefix)
            {
                self.table.set(
                    prefix,
                    Some(Slot {
                        service: Service::Held,
                        speakers: entry.speakers().collect(),
                        standby: None,
                        lapse: Lapse::None,
                    }),
                );
            } else {
                self.dirty.insert(prefix);
            }
        }
        (self.recall.has_unreported, self.refiltered) = (true, true);
    }

    /// Whether the node's claims are still those that were [recalled](Self::recall).
    pub fn is_unheard(&self, node: NodeId) -> bool {
        self.recall.unheard.contains_key(&node)
    }

    /// Lets go of an inherited prefix.
    pub fn disinherit(&mut self, prefix: IpNet) {
        if self.recall.inherited.remove(&prefix) {
            self.entries.entry(prefix).or_default().orphaned = false;
            self.dirty.insert(prefix);
        }
    }

    /// The other node that is in use for each network that several announce.
    pub fn choices(&self) -> impl Iterator<Item = (IpNet, NodeId)> {
        let networks = self.shared.iter().filter(|it| it.prefix_len() < it.max_prefix_len());
        let chosen = networks.filter_map(|&prefix| Some((prefix, self.entries.get(&prefix)?.chosen?)));
        chosen.filter(|&(_, node)| node != self.me)
    }

    /// The standby of each network that has one.
    pub fn standbys(&self) -> impl Iterator<Item = (IpNet, NodeId)> {
        self.shared.iter().filter_map(|&prefix| Some((prefix, self.entries.get(&prefix)?.standby()?)))
    }

    /// Gives an inherited network its standby back, for the connections that run by it.
    pub fn resume_standby(&mut self, now: Time, prefix: IpNet, node: NodeId) {
        if let Some(entry) = self.entries.get_mut(&prefix) {
            entry.resume_standby(now, node);
        }
    }
}
