//! Drains: an operator's wish that traffic keep off this node or a tunnel. They last until they are undone.

use neap_core::{LinkId, Time};

use super::Node;
use crate::control::history::Event;
use crate::control::{Answer, Drained};
use crate::text::{self, Plain};

impl Node {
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

    /// Asking again changes nothing, which lets a client watch the count of packets.
    pub(super) fn drain(&mut self, now: Time, peer: Option<&str>, drained: bool) -> Answer {
        let packets = match peer.map(|name| (name, self.links_called(name))) {
            None if self.config.drained && !drained => {
                return Answer::refused(
                    "the configuration has `drained = true`; remove that and reload first",
                );
            }
            None => self.drain_node(now, drained),
            Some((_, Err(why))) => return Answer::refused(why),
            Some((name, Ok(links))) => {
                let ours = links.iter().any(|&link| self.peers.get(link).drained);
                let theirs = !ours && links.iter().any(|&link| self.router.link_view(now, link).drained);
                if theirs && !drained {
                    let name = Plain(name);
                    return Answer::refused(format_args!(
                        "`{name}` was drained at its far end; undrain it there"
                    ));
                }
                links.into_iter().map(|link| self.drain_link(now, link, drained)).sum()
            }
        };
        self.remember(now);
        Answer::Drained(Drained { packets, unsaved: None })
    }

    fn drain_node(&mut self, now: Time, drained: bool) -> u64 {
        let was_drained = self.is_drained();
        self.drained = drained;
        self.follow_drain(now, was_drained);
        self.plane.totals.read().relayed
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

    fn drain_link(&mut self, now: Time, link: LinkId, drained: bool) -> u64 {
        let peer = self.peers.get_mut(link);
        if std::mem::replace(&mut peer.drained, drained) != drained {
            tracing::info!("{}: {}, at the operator's request", Plain(&peer.name), text::drained(drained));
            self.router.set_link_drained(now, link, drained);
            let (recorder, context) = self.recording(now);
            recorder.note_tunnel(context, link, Event::Drain { drained });
            if let Some(port) = self.router.table().port(link) {
                self.log.drain(drained, Some((port.neighbour, &self.peers.get(link).name)));
            }
        }
        let meter = &self.peers.get(link).meter;
        meter.sent.get().packets + meter.received.get().packets
    }

    /// The peer of that name, or else every tunnel to the neighbour of that name.
    pub(super) fn links_called(&self, name: &str) -> Result<Vec<LinkId>, String> {
        let links = || self.peers.iter().map(|(link, _)| link);
        let neighbour = |link| self.router.record(self.router.table().port(link)?.neighbour);
        let found = match links().find(|&link| self.peers.get(link).name == name) {
            Some(link) => vec![link],
            None => links().filter(|&link| neighbour(link).is_some_and(|it| it.name == name)).collect(),
        };
        Some(found)
            .filter(|links| !links.is_empty())
            .ok_or_else(|| format!("there is no peer `{}`; see `neap peers`", Plain(name)))
    }
}
