//! The sessions that start at this node: one for each destination and protected class.

use std::collections::BTreeMap;
use std::ops::{AddAssign, RangeInclusive};

use neap_core::{Count, Edition, NodeId, Span, Time};

use super::carrier::Report;
use super::shards::Shards;
use super::window::Outcome;
use crate::class::ClassId;
use crate::options::Sequence;

/// How often a packet carries a request, while there is no session and while there is one.
const ASK_EVERY: Span = Span::millis(50);
const RENEW_EVERY: Span = Span::secs(1);
/// A session ends when its requests have gone unanswered for this long. That outlasts the repair of the way back. It also bounds how
/// long packets are sent in a session that the egress has lost, if no refusal gets through.
const LEASE: Span = Span::secs(9);
/// Only data carries requests, so a class that pauses gets no reports. Its session ends before the egress forgets it.
const LONGEST_PAUSE: Span = Span(super::inbound::FORGET_AFTER.0 - Span::secs(5).0);
const FORGET_AFTER: Span = Span::secs(60);

/// What protection has cost and saved, as the ingress knows it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RepairCounts {
    /// All of the class's packets, with or without a copy.
    pub sent: Count,
    /// The copies.
    pub repair: Count,
    /// The packets with a copy whose fate the egress has reported, which takes up to two seconds.
    pub reported: u64,
    /// Those of them that arrived only as a copy.
    pub saved: u64,
    /// Those of them that did not arrive at all.
    pub lost: u64,
}

impl AddAssign for RepairCounts {
    fn add_assign(&mut self, more: Self) {
        for (count, more) in [(&mut self.sent, more.sent), (&mut self.repair, more.repair)] {
            count.packets += more.packets;
            count.bytes += more.bytes;
        }
        self.reported += more.reported;
        self.saved += more.saved;
        self.lost += more.lost;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RepairTotal {
    pub dest: NodeId,
    pub class: ClassId,
    /// The egress has granted a session, without which no copy is sent.
    pub has_session: bool,
    pub counts: RepairCounts,
}

struct Session {
    id: u32,
    next_number: u32,
    ends: Time,
    /// As it was last reported.
    outcome: Outcome,
}

/// One class's traffic to one destination.
#[derive(Default)]
struct Sender {
    /// Names the session that it asks for. Each request is for one session only, so that no late report can bring back
    /// a session whose numbers have been used.
    request: Option<u32>,
    next_request: Time,
    session: Option<Session>,
    used: Time,
    /// That of the egress's record, when it was last looked at.
    edition: Option<Edition>,
    counts: RepairCounts,
}

impl Sender {
    fn end_session(&mut self) {
        (self.request, self.next_request, self.session) = (None, Time(0), None);
    }

    fn take_report(&mut self, Report { session: id, outcome, .. }: Report) {
        let new = Session { id, next_number: 0, ends: self.used, outcome: Outcome::default() };
        let session = self.session.get_or_insert(new);
        if session.id != id {
            return self.end_session();
        }
        session.ends = self.used + LONGEST_PAUSE;
        if outcome.packets > session.outcome.packets {
            let before = std::mem::replace(&mut session.outcome, outcome);
            let lost = outcome.lost.saturating_sub(before.lost);
            let saved = outcome.lost_originals.saturating_sub(before.lost_originals).saturating_sub(lost);
            self.counts.reported += u64::from(outcome.packets - before.packets);
            self.counts.saved += u64::from(saved);
            self.counts.lost += u64::from(lost);
        }
    }
}

type Key = (NodeId, ClassId);

fn keys_to(dest: NodeId) -> RangeInclusive<Key> {
    (dest, ClassId(0))..=(dest, ClassId(u32::MAX))
}

#[derive(Default)]
pub(super) struct Shard {
    senders: BTreeMap<Key, Sender>,
    /// The counts of the senders that have been forgotten.
    former: BTreeMap<ClassId, RepairCounts>,
}

#[derive(Default)]
pub(crate) struct Outbound {
    pub(super) shards: Shards<Shard>,
}

impl Outbound {
    /// Gives the request that the next packet is to carry, if one is due. Also gives the packet a number, if there is a
    /// session and it `wants_copy`.
    pub fn next(&self, now: Time, key: Key, wants_copy: bool) -> (Option<u32>, Option<Sequence>) {
        let mut shard = self.shards.of(key.0);
        let sender = shard.senders.entry(key).or_default();
        sender.used = now;
        if sender.session.as_ref().is_some_and(|it| now >= it.ends || it.next_number == u32::MAX) {
            sender.end_session();
        }
        let request = (now >= sender.next_request).then(|| {
            sender.next_request = now + if sender.session.is_some() { RENEW_EVERY } else { ASK_EVERY };
            sender.session.iter_mut().for_each(|it| it.ends = it.ends.min(now + LEASE));
            *sender.request.get_or_insert_with(|| self.shards.new_id())
        });
        let sequence = sender.session.as_mut().filter(|_| wants_copy).map(|session| {
            session.next_number += 1;
            Sequence { session: session.id, number: session.next_number - 1, is_copy: false }
        });
        (request, sequence)
    }

    /// Counts a packet and its copy, if it had one, by their sizes on the tunnel.
    pub fn count(&self, key: Key, original: usize, copy: Option<usize>) {
        let one = |bytes: usize| Count { packets: 1, bytes: bytes as u64 };
        if let Some(sender) = self.shards.of(key.0).senders.get_mut(&key) {
            let (sent, repair) = (one(original), copy.map(one).unwrap_or_default());
            sender.counts += RepairCounts { sent, repair, ..RepairCounts::default() };
        }
    }

    pub fn take_report(&self, egress: NodeId, report: Report) {
        let mut shard = self.shards.of(egress);
        let mut senders = shard.senders.range_mut(keys_to(egress)).map(|(_, sender)| sender);
        if let Some(sender) = senders.find(|sender| sender.request == Some(report.request)) {
            sender.take_report(report);
        }
    }

    /// Ends the session of this id, which the egress does not know.
    pub fn end(&self, egress: NodeId, id: u32) {
        for (_, sender) in self.shards.of(egress).senders.range_mut(keys_to(egress)) {
            if sender.session.as_ref().is_some_and(|session| session.id == id) {
                sender.end_session();
            }
        }
    }

    pub(super) fn end_all(&self, egress: NodeId) {
        self.shards.of(egress).senders.range_mut(keys_to(egress)).for_each(|(_, it)| it.end_session());
    }

    pub(super) fn follow_editions(&self, edition_of: impl Fn(NodeId) -> Option<Edition>) {
        for mut shard in self.shards.all() {
            for (&(egress, _), sender) in &mut shard.senders {
                let before = std::mem::replace(&mut sender.edition, edition_of(egress));
                if let Some(session) = &mut sender.session
                    && before.is_some()
                    && before != sender.edition
                {
                    (session.ends, sender.next_request) =
                        (session.ends.min(sender.used + RENEW_EVERY), Time(0));
                }
            }
        }
    }

    pub(super) fn sweep(&self, now: Time) {
        for mut shard in self.shards.all() {
            let Shard { senders, former } = &mut *shard;
            for ((_, class), sender) in senders.extract_if(.., |_, it| now - it.used >= FORGET_AFTER) {
                *former.entry(class).or_default() += sender.counts;
            }
        }
    }

    pub(super) fn totals(&self) -> Vec<RepairTotal> {
        let mut totals = Vec::new();
        for shard in self.shards.all() {
            let senders = shard.senders.iter();
            totals.extend(senders.map(|(&(dest, class), it)| RepairTotal {
                dest,
                class,
                has_session: it.session.is_some(),
                counts: it.counts,
            }));
        }
        totals
    }

    pub(super) fn by_class(&self) -> BTreeMap<ClassId, RepairCounts> {
        let mut sums = BTreeMap::<_, RepairCounts>::new();
        for shard in self.shards.all() {
            let present = shard.senders.iter().map(|((_, class), sender)| (class, &sender.counts));
            present.chain(&shard.former).for_each(|(&class, &it)| *sums.entry(class).or_default() += it);
        }
        sums
    }
}
