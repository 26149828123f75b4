//! The links whose neighbours have asked for a pause, from that request until they are back or given up.

use std::collections::BTreeMap;

use neap_core::wire::Pause;
use neap_core::{LinkId, NodeId, Span, Time};
use neap_packet::STALE_AFTER;
use neap_plane::RESTART_WAIT;

use crate::context::Context;
use crate::peers::Peers;

/// The longest that a goodbye, or the answer to a pause, waits for the packets that queue behind a pace, and how often
/// those are looked at meanwhile.
pub const QUEUE_EMPTIES: Span = Span::millis(100);
pub const LOOK_EVERY: Span = Span::millis(1);

enum Stage {
    /// Packets for the neighbour wait, though its epoch goes on. Each request is owed an answer, with the `initiation`
    /// of a handshake for its next daemon.
    Paused {
        initiation: Vec<u8>,
        answer_by: Option<Time>,
    },
    Gone,
    /// The link has a new epoch. Its greeting and our table go first, and packets wait for that, as any route that they
    /// have meanwhile is left over from the last run.
    Greeting,
    /// If the link was good, packets for the neighbour take it, a round trip before its announcement can come.
    Back,
}

struct Absence {
    node: NodeId,
    /// Whether the link was about as good a way to the node as its route.
    is_good: bool,
    stage: Stage,
    /// When the stage is given up.
    until: Time,
}

#[derive(Default)]
pub struct Pauses(BTreeMap<LinkId, Absence>);

pub fn send_pause(cx: &mut Context, peers: &Peers, link: LinkId, pause: Pause<'_>) {
    if let Some(port) = cx.router.table().port(link) {
        peers.get(link).send_whole(&mut cx.out, true, [pause.encode(port.outbound)]);
    }
}

impl Pauses {
    pub fn begin(&mut self, now: Time, link: LinkId, node: NodeId, is_good: bool, initiation: Vec<u8>) {
        let stage = Stage::Paused { initiation, answer_by: Some(now + QUEUE_EMPTIES) };
        self.0.insert(link, Absence { node, is_good, stage, until: now + RESTART_WAIT });
    }

    /// Takes a request on a link that is paused already. Says whether it is.
    pub fn repeat(&mut self, now: Time, link: LinkId) -> bool {
        let Some(Absence { stage: Stage::Paused { answer_by, .. }, .. }) = self.0.get_mut(&link) else {
            return false;
        };
        answer_by.get_or_insert(now + QUEUE_EMPTIES);
        true
    }

    pub fn link_down(&mut self, now: Time, link: LinkId, neighbour: NodeId) {
        self.enter(link, neighbour, Stage::Gone, now + RESTART_WAIT);
    }

    pub fn link_up(&mut self, now: Time, link: LinkId, neighbour: NodeId) {
        self.enter(link, neighbour, Stage::Greeting, now + STALE_AFTER);
    }

    fn enter(&mut self, link: LinkId, node: NodeId, stage: Stage, until: Time) {
        if let Some(absence) = self.0.remove(&link).filter(|absence| absence.node == node) {
            self.0.insert(link, Absence { stage, until, ..absence });
        }
    }

    /// The greetings that were due have been sent. Says whether that lets any packets go.
    pub fn greetings_sent(&mut self) -> bool {
        let mut any = false;
        for absence in self.0.values_mut().filter(|absence| matches!(absence.stage, Stage::Greeting)) {
            absence.stage = Stage::Back;
            any = true;
        }
        any
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, absence| now < absence.until);
    }

    /// Whether the link's neighbour has announced a restart, and may yet be back in time.
    pub fn contains(&self, link: LinkId) -> bool {
        self.0.contains_key(&link)
    }

    /// The neighbours whose packets wait, whatever route they have.
    pub fn held(&self) -> impl Iterator<Item = NodeId> {
        let held = self.0.values().filter(|it| matches!(it.stage, Stage::Paused { .. } | Stage::Greeting));
        held.map(|absence| absence.node)
    }

    /// The links that may carry nothing more, whichever node it is for.
    pub fn paused(&self) -> impl Iterator<Item = LinkId> {
        self.0.iter().filter(|(_, it)| matches!(it.stage, Stage::Paused { .. })).map(|(&link, _)| link)
    }

    /// The links that packets take to their neighbours, whatever route those have.
    pub fn back(&self) -> impl Iterator<Item = (LinkId, NodeId)> {
        let back = self.0.iter().filter(|(_, it)| matches!(it.stage, Stage::Back) && it.is_good);
        back.map(|(&link, absence)| (link, absence.node))
    }

    pub fn owes_answers(&self) -> bool {
        self.0.values().any(|absence| matches!(absence.stage, Stage::Paused { answer_by: Some(_), .. }))
    }

    /// Answers on the links whose queues are empty. The pauses must have been published, so that no packet for a
    /// neighbour follows its answer.
    pub fn answer(&mut self, cx: &mut Context, now: Time, peers: &Peers) {
        if self.owes_answers() {
            cx.plane.await_batches();
        }
        for (&link, absence) in &mut self.0 {
            if let Stage::Paused { initiation, answer_by } = &mut absence.stage
                && answer_by.take_if(|by| now >= *by || !peers.get(link).meter.backlog.is_in_use()).is_some()
            {
                send_pause(cx, peers, link, Pause::Done { initiation });
            }
        }
    }
}
