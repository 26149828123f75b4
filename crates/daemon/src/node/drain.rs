//! Drains: an operator's wish that traffic keep off this node or a tunnel. They last until they are undone.

use std::collections::{BTreeMap, BTreeSet};

use neap_api::control::history::Event;
use neap_api::control::{Answer, Drained};
use neap_api::text::{self, Plain};
use neap_core::{LinkId, NodeId, Time};

use super::Node;
use crate::state::KnownPeer;

/// The requests that want each drain. It ends when all of them have been taken back. A drain that is not listed, as one
/// from an earlier run, can only be undrained. The key is a peer's serial, or `None` for the node.
pub type Tickets = BTreeMap<Option<u64>, BTreeSet<u64>>;

/// A drain that so many requests want is no longer listed.
const MOST_TICKETS: usize = 64;

/// What a request wants of a drain.
#[derive(Clone, Copy, PartialEq)]
pub enum Wish {
    Drain,
    Undrain,
    TakeBack { ticket: u64 },
}

impl Node {
    /// Call it before the peers of a new configuration are added.
    pub(super) fn follow_peers(&mut self) {
        for name in self.kernel.store.with(|state| state.follow_peers(&self.config.peers)) {
            tracing::warn!(
                "{}: its drain has ended, as the configuration no longer has that peer",
                Plain(&name)
            );
        }
    }

    /// Takes up the drains of the last run, before the first hello.
    pub(super) fn resume_drains(&mut self, now: Time) {
        self.drained = self.kernel.store.with(|state| state.drained);
        self.follow_drain(now, false);
        if self.drained {
            tracing::warn!("this node is still drained; `neap undrain` ends that");
        }
        for (_, peer) in self.peers.iter().filter(|(_, peer)| peer.drained) {
            self.log.link(now, format_args!("{}: still drained", Plain(&peer.name)));
        }
    }

    pub(super) fn drain(&mut self, now: Time, peer: Option<&str>, wish: Wish) -> Answer {
        // A ticket is the time of its request, so one from an earlier run matches nothing.
        let ticket = neap_sys::now().0;
        let mut packets = 0;
        match peer.map(|name| (name, self.links_called(name.trim()))) {
            None if self.config.drained && wish == Wish::Undrain => {
                return Answer::refused(
                    "the configuration has `drained = true`; remove that and reload first",
                );
            }
            None => {
                let (was_drained, drained) =
                    (self.is_drained(), self.grant(None, self.drained, wish, ticket));
                self.drained = drained;
                self.follow_drain(now, was_drained);
                packets = self.plane.totals.read().relayed;
            }
            Some((_, Err(why))) => return Answer::refused(why),
            Some((name, Ok(links))) => {
                let ours = links.iter().any(|&link| self.peers.get(link).drained);
                let theirs = !ours && links.iter().any(|&link| self.router.link_view(now, link).drained);
                if theirs && wish == Wish::Undrain {
                    let name = Plain(name);
                    return Answer::refused(format_args!(
                        "`{name}` was drained at its far end; undrain it there"
                    ));
                }
                for link in links {
                    let peer = self.peers.get(link);
                    packets += peer.meter.sent.get().packets + peer.meter.received.get().packets;
                    let drained = self.grant(Some(peer.serial), peer.drained, wish, ticket);
                    self.drain_link(now, link, drained);
                }
            }
        }
        self.remember(now);
        let ticket = (wish == Wish::Drain).then_some(ticket);
        Answer::Drained(Drained { packets, ticket, unsaved: None, keeps_state: self.kernel.store.is_kept })
    }

    /// Says whether the node, or the peer of this serial, is drained after the request.
    fn grant(&mut self, target: Option<u64>, was_drained: bool, wish: Wish, ticket: u64) -> bool {
        let mut tickets = self.drain_tickets.remove(&target).or_else(|| (!was_drained).then(BTreeSet::new));
        match (wish, &mut tickets) {
            (Wish::Undrain, _) => return false,
            (_, None) => return true,
            (Wish::Drain, Some(tickets)) => tickets.insert(ticket),
            (Wish::TakeBack { ticket }, Some(tickets)) => tickets.remove(&ticket),
        };
        let tickets = tickets.filter(|it| !it.is_empty());
        let is_wanted = tickets.is_some();
        self.drain_tickets.extend(tickets.filter(|it| it.len() < MOST_TICKETS).map(|it| (target, it)));
        is_wanted
    }

    pub(super) fn is_drained(&self) -> bool {
        self.drained || self.config.drained
    }

    /// Acts on a change in [`Self::is_drained`], if there is one.
    pub(super) fn follow_drain(&mut self, now: Time, was_drained: bool) {
        let drained = self.is_drained();
        if drained != was_drained {
            tracing::info!("this node is {}, at the operator's request", text::drained(drained));
            self.log.drain(drained, None);
            self.router.set_drained(now, drained);
            self.announce_drain(now);
            self.recorder.note_node(now, Event::Drain { drained });
        }
    }

    fn drain_link(&mut self, now: Time, link: LinkId, drained: bool) {
        let peer = self.peers.get_mut(link);
        if std::mem::replace(&mut peer.drained, drained) == drained {
            return;
        }
        tracing::info!("{}: {}, at the operator's request", Plain(&peer.name), text::drained(drained));
        self.router.set_link_drained(now, link, drained);
        let (recorder, context) = self.recording(now);
        recorder.note_tunnel(context, link, Event::Drain { drained });
        match self.router.last_neighbour(link) {
            Some(neighbour) => self.log.drain(drained, Some((neighbour, &self.peers.get(link).name))),
            None => _ = self.replace_unlogged_undrain(link, !drained),
        }
    }

    fn replace_unlogged_undrain(&self, link: LinkId, value: bool) -> bool {
        let name = &self.peers.get(link).name;
        let replace = |known: &mut KnownPeer| std::mem::replace(&mut known.unlogged_undrain, value);
        self.kernel.store.with(|state| state.peers.get_mut(name).is_some_and(replace))
    }

    /// The change log names a tunnel by its neighbour's id, which a link that comes up has just shown.
    pub(super) fn log_missed_undrain(&mut self, link: LinkId, neighbour: NodeId) {
        if self.replace_unlogged_undrain(link, false) {
            self.log.drain(false, Some((neighbour, &self.peers.get(link).name)));
        }
    }

    /// The name of the node that is at the link's far end, or last was in this run.
    pub(super) fn neighbour_name(&self, link: LinkId) -> Option<&str> {
        Some(&self.router.record(self.router.last_neighbour(link)?)?.name)
    }

    /// The same, or else as the state has it.
    pub(super) fn last_neighbour_name(&self, link: LinkId) -> Option<String> {
        let name = &self.peers.get(link).name;
        let stored = || self.kernel.store.with(|state| state.peers.get(name)?.neighbour.clone());
        self.neighbour_name(link).map(str::to_owned).or_else(stored)
    }

    /// The peer of that name, or else every tunnel to the neighbour of that name, whether it is up or not.
    pub(super) fn links_called(&self, name: &str) -> Result<Vec<LinkId>, String> {
        let links = || self.peers.iter().map(|(link, _)| link);
        let found = match links().find(|&link| self.peers.get(link).name == name) {
            Some(link) => vec![link],
            None => {
                let known = links().filter(|&link| self.last_neighbour_name(link).as_deref() == Some(name));
                let with_siblings = |link| self.peers.get(link).siblings.iter().copied().chain([link]);
                known.flat_map(with_siblings).collect::<BTreeSet<_>>().into_iter().collect()
            }
        };
        Some(found)
            .filter(|links| !links.is_empty())
            .ok_or_else(|| format!("there is no peer `{}`; see `neap peers`", Plain(name)))
    }
}
