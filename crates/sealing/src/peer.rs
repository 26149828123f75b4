//! The handshakes with one node: when to call it, and what to make of its calls and answers.
//!
//! Nothing that is not authentic ends a session or makes a packet wait. The most that it can do is to start a handshake,
//! beside which the key in use goes on serving.

use std::sync::Arc;

use neap_core::{NodeId, Span, Time};

use crate::desk::{Flags, News};
use crate::door::{Door, Pairing};
use crate::keyring::Entry;
use crate::keys::SessionId;
use crate::message::{Handshake, Kind, Terms, confirmation};
use crate::noise::{Noise, Outcome, Task};
use crate::session::{Session, Sessions};
use crate::trust::Trust;

/// A node is called for this long after the last reason to. No packet waits longer.
const WANTED_FOR: Span = Span::secs(5);
/// A call is repeated as it is, and is given up after this long. That leaves time for an answer from a host that is overloaded.
const CALL_LIFE: Span = Span::secs(10);
/// A call is first repeated after a round trip and this much. The waits then double, up to the longest.
const SLACK: Span = Span::millis(100);
const LONGEST_WAIT: Span = Span::secs(1);
/// A node counts as not answering after so many attempts, and for this long.
const UNANSWERED_AFTER: u8 = 3;
const UNANSWERED_FOR: Span = Span::secs(60);

#[derive(Clone, Copy)]
struct Wanted {
    /// Only a session that is newer than this will do.
    newer_than: Time,
    /// When the latest handshake had begun, as the wish arose.
    last_begun: Time,
    until: Time,
}

struct Call {
    messages: Vec<(Noise, Handshake)>,
    next_attempt: Time,
    attempts: u8,
}

/// A handshake message that is to be sent. Later attempts should also take other paths, as a relay may be dropping it.
pub struct Outgoing {
    pub dest: NodeId,
    pub attempt: u8,
    pub bytes: Vec<u8>,
}

/// What the exchange lends to each of its peers.
pub(crate) struct Shared {
    pub run: u32,
    pub has_aes: bool,
    pub life: Span,
    pub hint_rest: Span,
    pub wall_us: u64,
    /// How much longer than usual anything may take on this host.
    pub lateness: Span,
    pub outgoing: Vec<Outgoing>,
    pub handshakes: u64,
}

pub(crate) struct Peer {
    node: NodeId,
    pub door: Option<Arc<Door>>,
    pub sessions: Sessions,
    last_id: SessionId,
    wanted: Option<Wanted>,
    call: Option<Call>,
    /// When our latest call was begun, and how often its confirmation has been sent or asked for.
    called: Time,
    confirmations: u8,
    hints_count_from: Time,
    /// Our latest answer, for the repeats of its call.
    answer: Option<(Arc<Pairing>, Handshake)>,
    /// When the current session was born, and how many packets it had sealed, at the last count.
    counted: (Time, u64),
    /// Until then an operator is told that the node has not answered.
    pub unanswered_until: Time,
    /// A piece of work is out. There is only ever one, so a node cannot take more than its turn.
    pub is_at_work: bool,
}

impl Peer {
    /// `random` keeps the names of its sessions apart from those of an earlier run.
    pub fn new(node: NodeId, random: u16) -> Self {
        Self {
            node,
            door: None,
            sessions: Sessions::default(),
            last_id: random,
            wanted: None,
            call: None,
            called: Time(0),
            confirmations: 0,
            hints_count_from: Time(0),
            answer: None,
            counted: (Time(0), 0),
            unanswered_until: Time(0),
            is_at_work: false,
        }
    }

    /// Asks for a session that is newer than the current one.
    pub fn want(&mut self, now: Time) {
        let born = |session: Option<&Session>| session.map_or(Time(0), |it| it.born);
        let last_begun = self.wanted.map_or(born(self.sessions.newest()), |it| it.last_begun);
        self.wanted = Some(Wanted {
            newer_than: born(self.sessions.current(now)),
            last_begun,
            until: now + WANTED_FOR,
        });
    }

    /// Follows a change of the keys that are trusted.
    pub fn follow(&mut self, now: Time, trust: &impl Trust) {
        if self.door.take_if(|it| !it.fits(self.node, trust)).is_some() {
            (self.call, self.answer) = (None, None);
        }
        // The other end may be sealing with that session, even if this one is not, and may not know yet that it will end.
        if self.sessions.follow(now, self.node, trust) {
            self.want(now);
        }
    }

    pub fn take_news(&mut self, now: Time, flags: Flags, shared: &mut Shared) {
        self.sessions.expire(now);
        self.sessions.confirm();
        let is_fresh = |it: &Session| now < it.ageing_from && it.sealing(now).is_some_and(|it| !it.is_worn());
        if flags.has(News::Demand) && !self.sessions.current(now).is_some_and(is_fresh) {
            self.want(now);
        }
        match flags.has(News::Hint) {
            true if now >= self.hints_count_from => self.want(now),
            true => self.confirm(now, shared),
            false => {}
        }
        for pairing in self.door.iter().flat_map(|it| &it.pairings).filter(|_| flags.has(News::OldCall)) {
            self.send(
                pairing,
                &Handshake { kind: Kind::Reminder, stamp: 0, attempt: 0, noise: Vec::new() },
                shared,
            );
        }
        let born = self.sessions.current(now).map(|it| it.born);
        self.wanted.take_if(|it| born > Some(it.newer_than) || now >= it.until);
    }

    /// Shows the callee that this end has the current session, in case no packet has.
    fn confirm(&mut self, now: Time, shared: &mut Shared) {
        if let Some(key) =
            self.sessions.current(now).filter(|it| !it.has_opened()).and_then(|it| it.sealing(now))
        {
            let bytes = confirmation(&key.seal(&[], &mut []));
            shared.outgoing.push(Outgoing { dest: self.node, attempt: self.confirmations, bytes });
            self.confirmations = self.confirmations.wrapping_add(1);
        }
    }

    fn send(&self, pairing: &Pairing, message: &Handshake, shared: &mut Shared) {
        let bytes = self.door.iter().map(|door| door.write(pairing, message));
        shared.outgoing.extend(bytes.map(|bytes| Outgoing {
            dest: self.node,
            attempt: message.attempt,
            bytes,
        }));
    }

    fn terms(&mut self, shared: &Shared) -> Terms {
        self.last_id = self.sessions.free_id(self.last_id);
        Terms { session: self.last_id, run: shared.run, has_aes: shared.has_aes }
    }

    /// Sends what is due, and gives the next key exchange. `round_trip` is how long an answer should take.
    pub fn poll(&mut self, now: Time, round_trip: Span, shared: &mut Shared) -> Option<Task> {
        let door = self.door.clone().filter(|_| !self.is_at_work)?;
        while let Some((pairing, message)) = door.take() {
            if let Some(task) = self.receive(pairing, message, shared) {
                return Some(task);
            }
        }
        self.call.take_if(|_| now >= self.called + CALL_LIFE || door.is_call_outdated());
        self.wanted?;
        let Some(mut call) = self.call.take() else {
            if now < self.next_call(round_trip) {
                return None;
            }
            let (stamp, terms) = (door.begin_call(shared.wall_us), self.terms(shared));
            self.called = now;
            return Some(Task::Call { stamp, pairings: door.pairings.clone(), terms });
        };
        if now >= call.next_attempt {
            for (noise, message) in &mut call.messages {
                message.attempt = call.attempts;
                self.send(&noise.pairing, message, shared);
            }
            let wait = ((round_trip + SLACK) * (1 << call.attempts.min(4))).min(LONGEST_WAIT);
            call.next_attempt = now + wait + shared.lateness;
            call.attempts += 1;
            if call.attempts > UNANSWERED_AFTER {
                self.unanswered_until = now + UNANSWERED_FOR;
            }
        }
        self.call = Some(call);
        None
    }

    /// A handshake that has just been made or answered gets the time to complete, so two ends seldom call each other at once.
    /// One that is answered later puts nothing off, as it may be a replay.
    fn next_call(&self, round_trip: Span) -> Time {
        let last = self.wanted.map_or(self.called, |it| it.last_begun.max(self.called));
        if last == Time(0) { last } else { last + (round_trip + SLACK).min(LONGEST_WAIT) }
    }

    fn receive(&mut self, pairing: Arc<Pairing>, message: Handshake, shared: &mut Shared) -> Option<Task> {
        if message.kind == Kind::Answer {
            let mut messages = self.call.take()?.messages.into_iter();
            let (noise, _) = messages.find(|(noise, _)| Arc::ptr_eq(&noise.pairing, &pairing))?;
            return Some(Task::Finish { noise, answer: message });
        }
        match &self.answer {
            Some((pairing, answer)) if answer.stamp == message.stamp => {
                self.send(pairing, &Handshake { attempt: message.attempt, ..answer.clone() }, shared);
                None
            }
            _ => Some(Task::Answer { pairing, call: message, terms: self.terms(shared) }),
        }
    }

    pub fn finish(&mut self, now: Time, outcome: Option<Outcome>, shared: &mut Shared) {
        self.is_at_work = false;
        // The keys that are trusted may have changed meanwhile.
        let is_trusted =
            |pairing| self.door.iter().flat_map(|it| &it.pairings).any(|it| Arc::ptr_eq(it, pairing));
        match outcome {
            Some(Outcome::Called(messages)) if messages.iter().all(|(it, _)| is_trusted(&it.pairing)) => {
                self.call = Some(Call { messages, next_attempt: now, attempts: 0 });
            }
            Some(Outcome::Answered(agreed, answer)) if is_trusted(&agreed.pairing) => {
                self.send(&agreed.pairing, &answer, shared);
                self.answer = Some((agreed.pairing.clone(), answer));
                self.sessions.add(Session::new(*agreed, false, now, shared.life));
                shared.handshakes += 1;
            }
            Some(Outcome::Finished(agreed, attempt)) if is_trusted(&agreed.pairing) => {
                let bytes = confirmation(&agreed.sealing.seal(&[], &mut []));
                shared.outgoing.push(Outgoing { dest: self.node, attempt, bytes });
                self.confirmations = attempt.wrapping_add(1);
                self.hints_count_from = now + shared.hint_rest;
                self.sessions.add(Session::new(*agreed, true, self.called, shared.life));
                shared.handshakes += 1;
            }
            _ => {}
        }
    }

    /// How many packets the current session has sealed since this was last asked.
    pub fn count_sealed(&mut self, now: Time) -> u64 {
        let Some((born, key)) = self.sessions.current(now).and_then(|it| Some((it.born, it.sealing(now)?)))
        else {
            return 0;
        };
        let (was_born, before) = std::mem::replace(&mut self.counted, (born, key.used()));
        // Two calls that cross can make two sessions of the same age.
        self.counted.1.saturating_sub(if born == was_born { before } else { 0 })
    }

    /// Whether it needs a door, for a call of ours.
    pub fn is_wanted(&self) -> bool {
        self.wanted.is_some()
    }

    /// When it is next to be polled, unless there is news before.
    pub fn deadline(&self, now: Time, round_trip: Span) -> Time {
        let next = match (&self.call, self.wanted) {
            _ if self.is_at_work || self.door.is_none() => Time::NEVER,
            (Some(call), Some(_)) => call.next_attempt,
            (Some(_), None) => self.called + CALL_LIFE,
            (None, Some(_)) => self.next_call(round_trip),
            (None, None) => Time::NEVER,
        };
        next.min(self.sessions.deadline(now))
    }

    pub fn entry(&self, now: Time) -> Entry {
        Entry { door: self.door.clone(), ..self.sessions.entry(now) }
    }
}
