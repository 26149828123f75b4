//! This node's stop, in stages that each end by a deadline at the latest.

use std::collections::BTreeMap;

use ipnet::IpNet;
use neap_api::text::Plain;
use neap_core::wire::Pause;
use neap_core::{LinkId, SavedPath, Span, Time};
use neap_packet::STALE_AFTER;
use neap_plane::Envelope;

use super::handover::{Call, Handover};
use super::pauses::{LOOK_EVERY, QUEUE_EMPTIES, send_pause};
use super::prefix_list;
use super::route::is_last_resort;
use crate::context::Context;
use crate::interface::Output;
use crate::peers::Peers;

/// The process must end this long after it is told to stop, whatever it is waiting for. The service's unit allows 10 s.
pub const STOP_WITHIN: Span = Span::secs(8);
/// With the 2.5 s that moving transit may take, this leaves time to exit in order.
const DISK_PATIENCE: Span = Span::secs(4);
/// How long the neighbours are given to pause, and how often they are asked meanwhile. One that is in a long turn goes on
/// sending data, though it seems dead.
const ANSWER_WITHIN: Span = READS_FOR;
const ASK_EVERY: Span = Span::millis(50);
const HEAD_START: Span = Span::millis(5);
/// A daemon that is behind in reading goes on for this long after it has asked for the pause. The neighbours keep theirs
/// for [`STALE_AFTER`], and the goodbye must reach them first.
const READS_FOR: Span = Span(STALE_AFTER.0 * 9 / 10);

#[derive(Default)]
enum Stage {
    #[default]
    Running,
    /// Other nodes move their transit traffic away.
    Draining,
    /// The state is written before the neighbours pause, so that no packet waits for the disk.
    Saving {
        until: Time,
    },
    /// The neighbours are asked to pause. Whatever one sent before its answer has arrived by then. `answered` has
    /// the links that have answered in their present epoch, each with its call to the next daemon.
    Pausing {
        asked: Time,
        next_ask: Time,
        answered: BTreeMap<LinkId, Option<Call>>,
    },
    /// The host's further packets stay in the device, and those that queue behind a pace leave. What arrived before
    /// the neighbours `paused` is read, since their answers can overtake it on a busy host.
    Flushing {
        paused: Time,
        read_by: Time,
    },
    /// The last packets get ahead of the goodbye.
    HeadStart {
        until: Time,
    },
    /// The goodbyes leave, which can take several rounds.
    Closing,
    Gone,
}

/// What the stop needs from the other parts of the node before the turn goes on.
pub enum ToRemember {
    /// The whole state must be saved.
    Everything,
    /// The prefixes and the choices among their announcers must be noted, as the goodbye is about to take every route.
    Choices,
}

#[derive(Default)]
pub struct Shutdown {
    stage: Stage,
    /// Each stage adds what only it can know.
    handover: Handover,
}

/// Another link to the same neighbour, if the route to that neighbour takes it.
fn used_instead(cx: &Context, link: LinkId) -> Option<LinkId> {
    let table = cx.router.table();
    let neighbour = table.port(link)?.neighbour;
    table
        .next_hop(neighbour)
        .filter(|&used| used != link && table.port(used).is_some_and(|it| it.neighbour == neighbour))
}

impl Shutdown {
    pub fn begin(&mut self, cx: &mut Context, now: Time) {
        self.stage = Stage::Draining;
        cx.router.leave_on_cue(now);
    }

    pub fn has_begun(&self) -> bool {
        !matches!(self.stage, Stage::Running)
    }

    pub fn has_said_goodbye(&self) -> bool {
        matches!(self.stage, Stage::Closing | Stage::Gone)
    }

    /// Only the stages in which packets wait have a deadline of their own. The others make do with the core's.
    pub fn deadline(&self, last_turn: Time) -> Time {
        match self.stage {
            Stage::Flushing { .. } => last_turn + LOOK_EVERY,
            Stage::HeadStart { until } => until,
            _ => Time::NEVER,
        }
    }

    /// An answer from an earlier epoch no longer holds.
    pub fn link_up(&mut self, link: LinkId) {
        if let Stage::Pausing { answered, .. } = &mut self.stage {
            answered.remove(&link);
        }
    }

    pub fn neighbour_has_paused(&mut self, Envelope { link, path, .. }: Envelope, initiation: &[u8]) {
        if let Stage::Pausing { answered, .. } = &mut self.stage {
            answered.entry(link).or_insert_with(|| Call::new(path, initiation));
        }
    }

    pub fn hand_over_prefixes(&mut self, prefixes: Vec<(IpNet, bool)>) {
        self.handover.prefixes = prefix_list::encode(&prefixes);
    }

    /// Goes through all the stages that are over.
    pub fn advance(&mut self, cx: &mut Context, now: Time, peers: &Peers) -> Option<ToRemember> {
        let are_queues_empty = || peers.iter().all(|(_, peer)| !peer.meter.backlog.is_in_use());
        let mut to_remember = None;
        loop {
            self.stage = match &mut self.stage {
                Stage::Draining if cx.router.awaits_goodbye() => {
                    let last_resorts =
                        cx.routed.iter().filter(|&&node| is_last_resort(now, &cx.router, node));
                    self.handover.last_resorts = last_resorts.map(|node| node.0).collect();
                    self.stage = Stage::Saving { until: now + DISK_PATIENCE };
                    return Some(ToRemember::Everything);
                }
                Stage::Saving { until } if !cx.out.is_saving || now >= *until => {
                    cx.out.push(Output::AvoidSlowWrites);
                    Stage::Pausing { asked: now, next_ask: now, answered: BTreeMap::new() }
                }
                Stage::Pausing { asked, next_ask, answered } => {
                    let read_by = (*asked + READS_FOR).max(now + QUEUE_EMPTIES);
                    let mut unanswered = Vec::from_iter(peers.iter().map(|(link, _)| link));
                    unanswered.retain(|link| cx.is_up(*link) && !answered.contains_key(link));
                    if now < *asked + ANSWER_WITHIN && !unanswered.is_empty() {
                        if now >= *next_ask {
                            *next_ask = now + ASK_EVERY;
                            unanswered.sort_by_key(|&link| used_instead(cx, link).is_some());
                            unanswered.into_iter().for_each(|link| send_pause(cx, peers, link, Pause::Ask));
                        }
                        return None;
                    }
                    if let Some(&link) = unanswered.first() {
                        let (count, name) = (unanswered.len(), Plain(&peers.get(link).name));
                        tracing::info!(
                            "peers that have not paused, and whose packets may be lost: {count}, such as {name}"
                        );
                    }
                    // The next run answers the calls in this order.
                    let mut calls = Vec::from_iter(std::mem::take(answered));
                    calls.sort_by_key(|&(link, _)| used_instead(cx, link).is_some());
                    self.handover.calls = calls.into_iter().filter_map(|(_, call)| call).collect();
                    self.leave_host(cx, now, peers);
                    to_remember = Some(ToRemember::Choices);
                    Stage::Flushing { paused: now, read_by }
                }
                Stage::Flushing { paused, read_by }
                    if (now >= *paused + QUEUE_EMPTIES || are_queues_empty())
                        && (now >= *read_by || cx.plane.has_read(*paused)) =>
                {
                    if !are_queues_empty() || !cx.plane.has_read(*paused) {
                        tracing::warn!("stopping with packets still queued or unread, which may be lost");
                    }
                    Stage::HeadStart { until: now + HEAD_START }
                }
                Stage::HeadStart { until } if now >= *until => {
                    cx.plane.await_batches();
                    cx.router.say_goodbye(now);
                    Stage::Closing
                }
                _ => return to_remember,
            };
        }
    }

    /// Leaves the host's packets to the next daemon, with the paths that its flows have.
    fn leave_host(&mut self, cx: &mut Context, now: Time, peers: &Peers) {
        cx.plane.leave_host();
        self.handover.unread_since_us = Some(now.0);
        let mut spares = BTreeMap::<_, Vec<_>>::new();
        for (spare, used) in peers.iter().filter_map(|(link, _)| Some((link, used_instead(cx, link)?))) {
            spares.entry(used).or_default().push(peers.identity(spare));
        }
        self.handover.spares =
            spares.into_iter().map(|(used, spares)| (peers.identity(used), spares)).collect();
        let name = |path: SavedPath| (peers.get(path.link).name.clone(), path);
        for (dest, paths) in cx.router.save_detours(now, &cx.plane.meters(now, peers.meters())) {
            self.handover.detours.insert(dest.0, paths.into_iter().map(name).collect());
        }
    }

    /// Gives the handover, once, when the last goodbye has left.
    pub fn finish(&mut self, cx: &Context, now: Time, peers: &Peers) -> Option<Handover> {
        if !matches!(self.stage, Stage::Closing) || !cx.router.has_left() {
            return None;
        }
        self.stage = Stage::Gone;
        let [packets, relayed] = cx.plane.waiting.take_all().map(Handover::encode_packets);
        let dead = peers.iter().filter_map(|(link, _)| {
            let round_trip_us = cx.router.round_trip_if_dead(now, link)?.0.try_into().ok()?;
            Some((peers.identity(link), round_trip_us))
        });
        Some(Handover {
            dead: dead.collect(),
            written_us: now.0,
            faults: peers.faults(&cx.router),
            packets,
            relayed,
            windows: cx.plane.traffic.sessions.hand_over(),
            memento: cx.router.memento(),
            ..std::mem::take(&mut self.handover)
        })
    }
}
