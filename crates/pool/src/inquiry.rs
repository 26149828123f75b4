//! Which rolls a gateway reads and when, and how fresh its knowledge therefore is.
//!
//! No disk shows whether it is old, so every start begins with this. The *witnesses* of a gateway's own pool are the other
//! gateways and a few neighbours, as far as they can be reached. Each is read when it appears, and later they are read in turn.
//! That also ends a duplicate that two gateways have admitted while they were parted. Before an admission, all the
//! pool's gateways are read.

use std::collections::BTreeMap;

use neap_api::control::errand::{Errand, UNKNOWN};
use neap_api::control::pools::{Bookmark, MOST_SEATS, RollPage};
use neap_config::policy::Pool;
use neap_core::{NodeId, Span, Time};

use crate::gate::Gate;
use crate::roll::Roll;
use crate::seat::Seat;

/// A running member calls a gateway that it has lost within this time. It may be the only node that knows of its seat.
pub const MEMBERS_CALL_WITHIN: Span = Span::secs(2);
pub(crate) const READ_EVERY: Span = Span::secs(5);
/// A node answers only so many errands, so none is asked anew any sooner. One reading serves all servers that have called.
pub(crate) const REST: Span = Span::millis(250);
const ANSWERED_WITHIN: Span = Span::secs(5);
/// So many neighbours are witnesses beside the other gateways, which may all have lost their disks together.
const NEIGHBOURS: usize = 3;

/// An errand for another node. Its outcome must come back to [`Desk::hear_answer`](crate::Desk::hear_answer).
pub struct Question {
    pub node: NodeId,
    pub errand: Errand,
    pub patience: Span,
    pub(crate) pool: String,
    pub(crate) number: u64,
}

/// One pass through a node's roll of one pool.
#[derive(Default)]
struct Reading {
    began: Time,
    policy_version: u64,
    has_claims: bool,
    /// That of its first page.
    bookmark: Option<Bookmark>,
}

/// A node, as far as its roll of one pool is concerned.
#[derive(Default)]
struct Source {
    is_gateway: bool,
    /// Its turn has come, and no reading has begun since.
    has_turn: bool,
    last: Option<Reading>,
    /// The reading that is under way, and its next errand.
    next: Option<(Reading, Errand)>,
    /// The number of the question whose answer is awaited.
    awaited: Option<u64>,
    rests_until: Time,
}

/// A pool of which this node is a gateway.
struct Watch {
    /// By then its members have had time to call, since this node was last started or paused.
    listened_at: Time,
    has_heard_any: bool,
    turn: usize,
}

#[derive(Default)]
pub(crate) struct Inquiry {
    watches: BTreeMap<String, Watch>,
    sources: BTreeMap<(String, NodeId), Source>,
    /// The digest of the policy by which the sources were read.
    policy: u64,
    next_turn: Time,
    asked: u64,
    pub deadline: Time,
}

impl Source {
    fn is_read_since(&self, time: Time) -> bool {
        self.last.as_ref().is_some_and(|it| it.began >= time)
    }
}

impl Inquiry {
    /// Follows the policy, and the nodes that can be reached.
    pub fn follow(&mut self, now: Time, gate: &Gate<'_>, roll: &Roll) {
        // The rows of ids that the last policy lacked were passed over.
        if std::mem::replace(&mut self.policy, roll.policy.digest) != self.policy {
            self.sources.clear();
        }
        let (mut watches, mut sources) =
            (std::mem::take(&mut self.watches), std::mem::take(&mut self.sources));
        for Pool { name, .. } in roll.own_pools() {
            let new = Watch { listened_at: now + MEMBERS_CALL_WITHIN, has_heard_any: false, turn: 0 };
            self.watches.insert(name.clone(), watches.remove(name).unwrap_or(new));
        }
        for pool in roll.own_pools() {
            let is_witness = |it: &&NodeId| !pool.gateways.contains(it) && (gate.is_neighbour)(**it);
            let neighbours = roll.policy.nodes.keys().filter(is_witness).take(NEIGHBOURS);
            for &node in pool.gateways.iter().chain(neighbours).filter(|it| gate.routed.contains(it)) {
                let key = (pool.name.clone(), node);
                let source = sources.remove(&key).unwrap_or_default();
                self.sources.insert(key, Source { is_gateway: pool.gateways.contains(&node), ..source });
            }
        }
    }

    /// This node has stood still, and so begins as after a start.
    pub fn doubt(&mut self, now: Time) {
        self.watches.values_mut().for_each(|it| it.listened_at = now + MEMBERS_CALL_WITHIN);
    }

    /// Gives the errands to start now. The readings that are `wanted` are as in [`Self::has_read_gateways_since`].
    pub fn poll(&mut self, now: Time, wanted: &[(Time, &str)]) -> Vec<Question> {
        let is_turn = now >= self.next_turn;
        if is_turn {
            self.next_turn = now + READ_EVERY;
        }
        for (pool, watch) in self.watches.iter_mut().filter(|_| is_turn) {
            let mut witnesses = Vec::from_iter(self.sources.iter_mut().filter(|it| it.0.0 == *pool));
            watch.turn += 1;
            watch
                .turn
                .checked_rem(witnesses.len())
                .into_iter()
                .for_each(|nth| witnesses[nth].1.has_turn = true);
        }
        let waits = self.watches.values().map(|it| it.listened_at).filter(|&it| it > now);
        self.deadline = waits.fold(self.next_turn, Time::min);
        let mut questions = Vec::new();
        for ((pool, node), source) in self.sources.iter_mut().filter(|it| it.1.awaited.is_none()) {
            let since =
                self.watches.get(pool).map(|it| if now < it.listened_at { Time(0) } else { it.listened_at });
            let is_whole = since.is_some_and(|it| !source.is_read_since(it)) || source.has_turn;
            let mut wanted = wanted.iter().filter(|it| source.is_gateway && it.1 == pool);
            if source.next.is_none() && !is_whole && wanted.all(|it| source.is_read_since(it.0)) {
                continue;
            }
            if now < source.rests_until {
                self.deadline = self.deadline.min(source.rests_until);
                continue;
            }
            let since = source.last.as_ref().and_then(|it| it.bookmark).filter(|_| !is_whole);
            let first = || {
                (
                    Reading { began: now, ..Reading::default() },
                    Errand::Roll { pool: pool.clone(), from: 0, since },
                )
            };
            source.has_turn &= source.next.is_some();
            let errand = source.next.get_or_insert_with(first).1.clone();
            self.asked += 1;
            source.awaited = Some(self.asked);
            questions.push(Question {
                node: *node,
                errand,
                patience: ANSWERED_WITHIN,
                pool: pool.clone(),
                number: self.asked,
            });
        }
        questions
    }

    /// Takes the JSON of an answer, if one has come. An errand that has failed is tried again.
    pub fn hear_answer(&mut self, now: Time, roll: &mut Roll, question: Question, answer: Option<&[u8]>) {
        let Question { node, errand, pool, number, .. } = question;
        let source = self.sources.get_mut(&(pool.clone(), node)).filter(|it| it.awaited == Some(number));
        let Some(source) = source.filter(|_| self.policy == roll.policy.digest) else { return };
        let Some((mut reading, _)) = source.next.take() else { return };
        source.awaited = None;
        let (watch, answer) = (self.watches.get_mut(&pool), answer.unwrap_or_default());
        let has_listened = watch.as_ref().is_none_or(|it| reading.began >= it.listened_at);
        let next = match take_answer(roll, &pool, &errand, answer, &mut reading, has_listened) {
            Ok(next) => next,
            Err(_) => return (source.next, source.rests_until) = (Some((reading, errand)), now + REST),
        };
        if let Some(errand) = next {
            return source.next = Some((reading, errand));
        }
        (source.rests_until, source.last) = (reading.began + REST, Some(reading));
        watch.into_iter().for_each(|it| it.has_heard_any = true);
    }

    fn witnesses<'a>(&'a self, pool: &'a Pool) -> impl Iterator<Item = &'a Source> {
        self.sources.iter().filter(|it| it.0.0 == pool.name).map(|it| it.1)
    }

    /// Whether the pool's members have had time to call, each witness has been read since, and no node that was read has a later policy.
    pub fn has_listened(&self, now: Time, roll: &Roll, pool: &Pool) -> bool {
        let Some(&Watch { listened_at, .. }) = self.watches.get(&pool.name) else { return false };
        let is_ahead = |it: &Source| it.last.iter().any(|it| it.policy_version > roll.policy.version);
        now >= listened_at
            && self.witnesses(pool).all(|it| it.is_read_since(listened_at))
            && !self.sources.values().any(is_ahead)
    }

    /// Whether it may give out ids. A gateway that has reached nobody since its start may be cut off from members that it has
    /// forgotten. So it waits until those would count as gone, unless the fleet has no other node to ask.
    pub fn has_caught_up(&self, now: Time, roll: &Roll, pool: &Pool) -> bool {
        let knows =
            |it: &Watch| it.has_heard_any || now + MEMBERS_CALL_WITHIN >= it.listened_at + pool.gone_after();
        self.has_listened(now, roll, pool)
            && (roll.policy.nodes.len() == 1 || self.watches.get(&pool.name).is_some_and(knows))
    }

    /// Whether each of the pool's gateways that can be reached has been read at that time or later.
    pub fn has_read_gateways_since(&self, time: Time, pool: &Pool) -> bool {
        self.witnesses(pool).all(|it| !it.is_gateway || it.is_read_since(time))
    }

    /// The lowest of the gateways that were about to admit a server into this pool when they were last read.
    pub fn rival(&self, pool: &Pool) -> Option<NodeId> {
        let claims = |it: &Source| it.is_gateway && it.last.iter().any(|it| it.has_claims);
        self.sources.iter().find(|(key, it)| key.0 == pool.name && claims(it)).map(|it| it.0.1)
    }
}

/// Gives the reading's next errand: the rest of the pages, and then the seats that this node lacks.
fn take_answer(
    roll: &mut Roll,
    pool: &str,
    errand: &Errand,
    answer: &[u8],
    reading: &mut Reading,
    has_listened: bool,
) -> Result<Option<Errand>, serde_json::Error> {
    let mut last_named = None;
    match errand {
        &Errand::Roll { from, since, .. } => {
            let page: RollPage = serde_json::from_slice(answer)?;
            roll.hear_page(pool, &page, has_listened);
            reading.policy_version = page.policy_version;
            reading.bookmark = reading.bookmark.or(page.bookmark);
            reading.has_claims |= !page.claims.is_empty();
            if let Some(from) = page.next.filter(|&next| next > from) {
                return Ok(Some(Errand::Roll { pool: pool.into(), from, since }));
            }
        }
        // A node of 0.5.0 tells no seats.
        _ if str::from_utf8(answer).is_ok_and(|it| it.contains(UNKNOWN)) => return Ok(None),
        errand => {
            let seats: Vec<String> = serde_json::from_slice(answer)?;
            seats.iter().filter_map(|it| Seat::parse(it)).for_each(|it| roll.hear_of_seat(it));
            last_named = if let Errand::Seats { ids } = errand { ids.last().copied() } else { None };
        }
    }
    let ids = roll.nameless(pool).map(|it| it.0).filter(|&it| Some(it) > last_named);
    let ids = Vec::from_iter(ids.take(MOST_SEATS));
    Ok((!ids.is_empty()).then_some(Errand::Seats { ids }))
}
