//! Sealing from end to end: joins the [`Exchange`] of keys to the policy, the records and the routes.
//!
//! A node that has a key and a directory answers calls even if it does not seal itself, as others may be told first.

mod needs;
mod standbys;
mod trust;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use neap_api::control::sealing::{SealingCounters, SealingStatus, Session};
use neap_core::{LinkId, NodeId, Priority, Span, Time};
use neap_packet::{Directory, STALE_AFTER};
use neap_sealing::{Bequest, Done, Exchange, Keyring, Letter, Need, Outgoing, Summary, Trust};
use serde::{Deserialize, Serialize};

use self::needs::Requirements;
use self::trust::Keys;
use crate::context::Context;
use crate::interface::Output;
use crate::key_work::{KeyWork, Work};

/// From this attempt on, a handshake's messages also take as many other paths as its number, up to the most.
const BYPASS_FROM: u8 = 2;
const MOST_BYPASSES: u8 = 6;
/// Each bypass takes a search of the map. They come this far apart, after a burst of those that fit the longer time.
const SEARCH_GAP: Span = Span::millis(5);
const SEARCHES_AT_ONCE: Span = Span::millis(250);
/// A node that gets over so many packets in this time has keys made ready for its standbys.
const BUSY: u64 = 100;
const COUNT_EVERY: Span = Span::secs(2);

/// This part's share of a [`Handover`](crate::restart::Handover).
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct SealingHandover {
    strict_from_us: Option<u64>,
    sessions: Option<Bequest>,
}

pub struct Sealing {
    keys: Keys,
    requirements: Requirements,
    /// There is none until the node seals or could.
    exchange: Option<Exchange>,
    /// What the exchange has been told of `rekey_seconds`.
    life: Span,
    seed: u64,
    /// The messages whose node has no route yet, each with the time at which it is given up.
    unrouted: VecDeque<(Time, Outgoing)>,
    /// Until when the searches for bypasses have used up their allowance.
    searched_until: Time,
    next_count: Time,
    was_cut_off: bool,
}

/// The vector's path, which has no links, is always among them. So is that of new flows, as the vector's may be dark.
fn paths(
    cx: &mut Context,
    now: Time,
    dest: NodeId,
    attempt: u8,
    searched_until: &mut Time,
) -> BTreeSet<Vec<LinkId>> {
    let detour = cx.router.table().detours(dest).map(|it| it.path(it.newborn(Priority::High)).1.to_vec());
    let wanted = if attempt < BYPASS_FROM { 0 } else { attempt.min(MOST_BYPASSES) };
    let mut count = 0;
    while count < usize::from(wanted) && *searched_until - now < SEARCHES_AT_ONCE {
        // An overload makes all handshakes late at once, and no other path mends that.
        *searched_until = now.max(*searched_until) + SEARCH_GAP + cx.router.lateness(now);
        count += 1;
    }
    let bypasses = if count > 0 { cx.router.bypasses(now, dest, count) } else { Vec::new() };
    bypasses.into_iter().chain(detour).chain([Vec::new()]).collect()
}

impl Sealing {
    /// `handover` is there after an orderly restart, even if the last run did not seal.
    pub fn new(cx: &Context, now: Time, seed: u64, handover: Option<SealingHandover>) -> Self {
        let mut sealing = Self {
            keys: Keys::new(cx.config.id),
            requirements: Requirements::default(),
            exchange: None,
            life: Span::ZERO,
            seed,
            unrouted: VecDeque::new(),
            next_count: now,
            was_cut_off: false,
            searched_until: now,
        };
        let is_restart = handover.is_some();
        let SealingHandover { strict_from_us, sessions } = handover.unwrap_or_default();
        sealing.requirements.resume(strict_from_us.map(Time));
        sealing.requirements.set_own(now, cx.config.sealed, is_restart);
        sessions.into_iter().for_each(|it| sealing.start(cx, now).inherit(now, it));
        sealing.reconfigure(cx, now);
        sealing
    }

    fn start(&mut self, cx: &Context, now: Time) -> &mut Exchange {
        self.exchange.get_or_insert_with(|| {
            for (node, record) in cx.router.records() {
                self.requirements.hear(now, node, record.roles.is_some_and(|it| it.sealing_run.is_some()));
            }
            Exchange::new(cx.config.id, self.seed, cx.plane.bell())
        })
    }

    pub fn reconfigure(&mut self, cx: &Context, now: Time) {
        let config = &cx.config;
        self.requirements.set_own(now, config.sealed, !cx.routed.is_empty());
        let has_new_keys = self.keys.follow(now, config);
        if config.sealed || config.directory().is_some() && config.encryption.key.is_some() {
            self.start(cx, now);
        }
        if let Some(exchange) = &mut self.exchange
            && (std::mem::replace(&mut self.life, config.encryption.rekey) != self.life || has_new_keys)
        {
            exchange.follow(now, &self.keys, self.keys.listed(), self.life);
        }
    }

    /// These ids of pools may have other holders.
    pub fn follow_members(&mut self, cx: &Context, now: Time, ids: &BTreeSet<NodeId>) {
        ids.iter().for_each(|&node| self.keys.follow_member(cx.roll.as_ref(), node));
        if let Some(exchange) = self.exchange.as_mut().filter(|_| !ids.is_empty()) {
            exchange.follow(now, &self.keys, self.keys.listed(), self.life);
        }
    }

    /// For this node's record, if it seals.
    pub fn run(&self) -> Option<u32> {
        self.requirements.strict_from().and(self.exchange.as_ref()).map(Exchange::run)
    }

    /// Whether no packet can reach this node or leave it, as it must seal and has no keys to do that by.
    pub fn is_cut_off(&self, now: Time) -> bool {
        self.requirements.strict_from().is_some_and(|it| now >= it) && self.keys.problem().is_some()
    }

    /// Whether it has come to be [cut off](Self::is_cut_off) since this was last asked.
    pub fn is_newly_cut_off(&mut self, now: Time) -> bool {
        let is_cut_off = self.is_cut_off(now);
        !std::mem::replace(&mut self.was_cut_off, is_cut_off) && is_cut_off
    }

    /// Whether there is no key for the node, and it has lately been called in vain.
    pub fn is_unanswered(&self, now: Time, node: NodeId) -> bool {
        self.exchange.as_ref().is_some_and(|it| it.summary(now, node) == Summary::Unanswered)
    }

    pub fn record_changed(&mut self, cx: &Context, now: Time, node: NodeId) {
        let (Some(exchange), Some(record)) = (&mut self.exchange, cx.router.record(node)) else { return };
        let run = record.roles.and_then(|it| it.sealing_run);
        self.requirements.hear(now, node, run.is_some());
        run.into_iter().for_each(|run| exchange.hear_of_run(now, node, run));
    }

    pub fn finish(&mut self, now: Time, done: Done) {
        self.exchange.as_mut().expect("only an exchange gives out work").finish(now, done);
    }

    pub fn deadline(&self) -> Time {
        let others = self.keys.deadline().min(self.requirements.deadline());
        self.exchange.as_ref().map_or(Time::NEVER, |it| it.deadline().min(others))
    }

    pub fn advance(&mut self, cx: &mut Context, now: Time, directory: &Directory) {
        if now >= self.keys.deadline() {
            self.reconfigure(cx, now);
        }
        let Some(exchange) = &mut self.exchange else { return };
        if now >= self.next_count {
            self.next_count = now + COUNT_EVERY;
            let busy = exchange.busy(now, BUSY);
            busy.into_iter()
                .flat_map(|it| standbys::of(cx, directory, it))
                .for_each(|it| exchange.prepare(it));
        }
        let round_trip = |node| Span(2 * u64::from(cx.router.metric(node).without_last_resorts().0.0));
        let wall_us = cx.wall.as_microsecond().try_into().unwrap_or(0);
        exchange.set_lateness(cx.router.lateness(now));
        for work in exchange.advance((now, wall_us), &self.keys, round_trip) {
            cx.out.push(Output::KeyWork(KeyWork(Work::Sealing(work))));
        }
    }

    /// The keyring, if it has changed.
    pub fn take_keyring(&mut self, now: Time) -> Option<Arc<Keyring>> {
        let exchange = self.exchange.as_mut()?;
        self.requirements.take_needs(now).into_iter().for_each(|needs| exchange.set_needs(needs));
        exchange.take_keyring()
    }

    /// Call this once the keyring is published, as the answer to a message may be a packet that needs it.
    pub fn send(&mut self, cx: &mut Context, now: Time) {
        let Some(exchange) = &mut self.exchange else { return };
        self.unrouted.extend(exchange.take_outgoing().into_iter().map(|it| (now + STALE_AFTER, it)));
        if self.unrouted.is_empty() {
            return;
        }
        let (awaited, mut letters) = (cx.plane.snapshot.load().awaited.clone(), Vec::new());
        self.unrouted.retain(|&(until, Outgoing { dest, attempt, ref bytes })| {
            // In a restart, a message waits for a good route as packets do.
            let is_routed = cx.routed.contains(&dest) && !awaited.held.contains(&dest);
            if is_routed {
                let paths = paths(cx, now, dest, attempt, &mut self.searched_until);
                letters.extend(paths.into_iter().map(|links| Letter { dest, links, bytes: bytes.clone() }));
            }
            !is_routed && now < until
        });
        if !letters.is_empty() {
            exchange.send(letters);
            cx.plane.wake_forwarding();
        }
    }

    /// This run can use none of its sessions from now on.
    pub fn hand_over(&self) -> SealingHandover {
        SealingHandover {
            strict_from_us: self.requirements.strict_from().map(|it| it.0),
            sessions: self.exchange.as_ref().map(Exchange::bequeath),
        }
    }
}

/// What it says of itself.
impl Sealing {
    pub fn status(&self, cx: &Context, now: Time) -> Option<SealingStatus> {
        let strict = now >= self.requirements.strict_from()?;
        let summaries = Vec::from_iter(self.exchange.as_ref()?.summaries(now));
        let unanswered =
            summaries.iter().filter(|it| it.1 == Summary::Unanswered && cx.routed.contains(&it.0));
        Some(SealingStatus {
            strict,
            by_file: cx.config.is_sealed_by_file,
            sessions: summaries.iter().filter(|it| matches!(it.1, Summary::Agreed { .. })).count(),
            unanswered: unanswered.map(|it| cx.name(it.0)).collect(),
            problem: self.keys.problem().map(String::from),
        })
    }

    /// Gives nothing if packets for the node are not sealed.
    pub fn session(&self, cx: &Context, now: Time, node: NodeId) -> Option<Session> {
        let is_sealed = node != cx.config.id && self.requirements.for_node(now, node) != Need::Plain;
        let stranger = self.keys.keys_of(node).is_empty().then_some("the directory has no key for that node");
        Some(
            match (
                self.exchange.as_ref().filter(|_| is_sealed)?.summary(now, node),
                self.keys.problem().or(stranger),
            ) {
                (Summary::Agreed { since }, _) => Session::Agreed { age_s: (now - since).as_secs() },
                (_, Some(why)) => Session::Impossible { why: why.into() },
                (Summary::Unanswered, None) => Session::Unanswered,
                (Summary::Idle, None) => Session::Idle,
            },
        )
    }

    pub fn counters(&self) -> SealingCounters {
        let counts = self.exchange.as_ref().map(Exchange::counts).unwrap_or_default();
        SealingCounters { sealing_handshakes: counts.handshakes, forged_handshakes: counts.forged }
    }
}
