//! Asks an anycast address's nodes which of them has a connection that this node does not know.
//!
//! That happens when a LAN changes its gateway, and after a start without state. A TCP connection waits for the answer,
//! since a wrong node would reset it. Any other flow may as well be new, so it goes to the best node meanwhile.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use neap_core::{NodeId, RuleId, Span, Time};
use parking_lot::Mutex;

use crate::anycast::Anycast;
use crate::queue::STALE_AFTER;
use crate::rules::Keeping;
use crate::traffic::FORGET_AFTER;
use crate::view::View;

/// Questions are gathered for this long, so that many share a packet.
const GATHER: Span = Span::millis(10);
/// A node that has not answered is asked again after this long.
const ASK_AGAIN: Span = Span::millis(250);
/// So many connections are asked about at once. Each of the others tries again with its next packet.
const MOST_OPEN: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Question {
    pub key: u64,
    /// The asker is sending the flow to this node meanwhile, so the packets that have come by the asker prove nothing.
    pub is_guessed: bool,
}

/// By the node to ask, the address, and the connections' rule.
pub(crate) type Questions = BTreeMap<(NodeId, IpAddr, RuleId), Vec<Question>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Answer {
    /// The node has the connection, which has been silent for so long.
    Has(Span),
    Lacks,
    /// The node has no note of it, but may have idle connections from before it began to take notes.
    Unsure,
}

struct Inquiry {
    address: IpAddr,
    /// The connection's rule holds for the questions about it too.
    rule: RuleId,
    /// The node that gets the flow's packets meanwhile, unless they wait.
    guess: Option<NodeId>,
    /// The first packet that waits. TCP sends the others again.
    held: Option<Vec<u8>>,
    began: Time,
    ask_at: Time,
    answers: BTreeMap<NodeId, Answer>,
}

/// The end of an inquiry. It names no node if nothing speaks for any.
pub(crate) struct Finding {
    pub key: u64,
    pub node: Option<NodeId>,
    pub held: Option<Vec<u8>>,
}

impl Inquiry {
    fn keepers(&self, now: Time, view: View<'_>, anycast: &Anycast) -> impl Iterator<Item = NodeId> {
        Keeping { view, rule: self.rule }.keepers(now, anycast)
    }

    fn unanswered(&self, now: Time, view: View<'_>, anycast: &Anycast) -> impl Iterator<Item = NodeId> {
        self.keepers(now, view, anycast).filter(|node| !self.answers.contains_key(node))
    }

    /// The node that has seen the connection last. An earlier one may have lost it in a failure.
    fn claim(&self) -> Option<(Span, NodeId)> {
        let claim = |(&node, answer): (_, &Answer)| match *answer {
            Answer::Has(silence) => Some((silence, node)),
            _ => None,
        };
        self.answers.iter().filter_map(claim).min()
    }

    /// A running connection can be at only one node. For an idle one every node is heard, and one that is restarting is
    /// awaited for as long as it keeps its connections.
    fn is_over(&self, now: Time, view: View<'_>, anycast: &Anycast) -> bool {
        let is_awaited = |node| now - self.began < STALE_AFTER || anycast.awaits(node);
        self.claim().is_some_and(|(silence, _)| silence < FORGET_AFTER)
            || !self.unanswered(now, view, anycast).any(is_awaited)
    }

    /// A TCP connection that nobody claims may still be at a node that has not denied it.
    fn likeliest(&self, now: Time, view: View<'_>, anycast: &Anycast) -> Option<NodeId> {
        let rank = |node| match self.answers.get(&node) {
            Some(Answer::Lacks) => None,
            answer => Some((answer.is_none(), node != anycast.former, node != anycast.chosen, node)),
        };
        let undenied = || self.keepers(now, view, anycast).filter_map(rank).min().map(|(.., node)| node);
        self.claim().map(|(_, node)| node).or_else(|| undenied().filter(|_| self.guess.is_none()))
    }
}

pub(crate) struct Inquiries {
    open: Mutex<BTreeMap<u64, Inquiry>>,
    /// These two change only under the lock.
    len: AtomicUsize,
    due: AtomicU64,
}

impl Default for Inquiries {
    fn default() -> Self {
        Self { open: Mutex::default(), len: 0.into(), due: Time::NEVER.0.into() }
    }
}

impl Inquiries {
    /// When [`Self::advance`] has work.
    pub fn due(&self) -> Time {
        Time(self.due.load(SeqCst))
    }

    /// Says whether there was room.
    pub fn open(
        &self,
        now: Time,
        key: u64,
        (address, rule): (IpAddr, RuleId),
        guess: Option<NodeId>,
    ) -> bool {
        if self.len.load(SeqCst) >= MOST_OPEN {
            return false;
        }
        let mut open = self.open.lock();
        let answers = BTreeMap::new();
        open.insert(key, Inquiry { address, rule, guess, held: None, began: now, ask_at: now, answers });
        self.len.store(open.len(), SeqCst);
        self.due.fetch_min((now + GATHER).0, SeqCst);
        true
    }

    /// Keeps a packet until its connection's node is found. Says whether it does.
    pub fn hold(&self, key: u64, packet: &[u8]) -> bool {
        let mut open = self.open.lock();
        let inquiry = open.get_mut(&key).filter(|it| it.guess.is_none() && it.held.is_none());
        inquiry.map(|it| it.held = Some(packet.into())).is_some()
    }

    pub fn take_answers(&self, now: Time, from: NodeId, answers: impl Iterator<Item = (u64, Answer)>) {
        let mut open = self.open.lock();
        for (key, answer) in answers {
            if let Some(inquiry) = open.get_mut(&key) {
                inquiry.answers.insert(from, answer);
                self.due.fetch_min((now + GATHER).0, SeqCst);
            }
        }
    }

    /// Gives the questions that are due, and the inquiries that have ended.
    pub fn advance(&self, now: Time, view: View<'_>) -> (Questions, Vec<Finding>) {
        if now < self.due() {
            return Default::default();
        }
        let (mut open, mut due) = (self.open.lock(), Time::NEVER);
        let (mut questions, mut findings) = (Questions::new(), Vec::new());
        open.retain(|&key, inquiry| {
            let anycast = view.prefixes.anycast(inquiry.address);
            let Some(anycast) = anycast.filter(|it| !inquiry.is_over(now, view, it)) else {
                let node = anycast.and_then(|it| inquiry.likeliest(now, view, it));
                findings.push(Finding { key, node, held: inquiry.held.take() });
                return false;
            };
            if now >= inquiry.ask_at {
                inquiry.ask_at = now + ASK_AGAIN;
                for node in inquiry.unanswered(now, view, anycast) {
                    let question = Question { key, is_guessed: inquiry.guess == Some(node) };
                    questions.entry((node, inquiry.address, inquiry.rule)).or_default().push(question);
                }
            }
            due = due.min(inquiry.ask_at);
            true
        });
        self.len.store(open.len(), SeqCst);
        self.due.store(due.max(now + GATHER).0, SeqCst);
        (questions, findings)
    }
}
