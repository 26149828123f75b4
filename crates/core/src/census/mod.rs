//! The census behind `neap map`: one node asks every other for the present state of its tunnels, and of its flows.
//! The [`errands`] that one node asks of another travel in the same way.
//!
//! # Invariants
//! 1. Nothing is sent or measured while nobody asks, and a question changes nothing in the node that answers it.
//! 2. Its messages wait in queues of their own, of bounded size, and leave only while a link's stream has plenty to
//!    spare. So routing and probes never wait behind them.
//! 3. A relay sends one message for each that it receives, and a node answers at a bounded rate, whoever asks.

mod allowance;
mod answer;
mod errands;
mod round;

use std::collections::BTreeMap;

use self::allowance::{ANSWER_COST, MOST_ALLOWANCE, PART_COST};
pub use self::answer::LocalNames;
pub(crate) use self::answer::flow_groups;
use self::errands::Errands;
pub use self::errands::{ErrandId, MAX_REPLY, MAX_REQUEST};
pub use self::round::Answers;
use self::round::Round;
use crate::link::Link;
use crate::vector::{MessageQueue, Vector};
use crate::wire::{Census, CensusBody, MAX_HOPS, Message, NodeFacts, TunnelFacts, Versions};
use crate::{LinkId, NodeId, Span, Time};

/// The least time between the starts of two censuses, so that one asker alone does not use up other nodes' allowances.
const CENSUS_GAP: Span = Span::secs(1);
/// The most questions that may wait to be answered. The allowance would not pay for more.
const MOST_QUESTIONS: usize = 32;

/// A node's own answer is queued all at once, so it gets this many bytes beyond a queue's usual bound. That holds the
/// most tunnels with the longest names, and the most groups of flows.
const LARGEST_ANSWER: usize = 640 << 10;

#[derive(Clone, Copy)]
pub(crate) struct Question {
    asker: NodeId,
    ticket: u16,
    pub flows: bool,
}

#[derive(Clone, Default)]
pub(crate) struct CensusAgent {
    pub names: LocalNames,
    pub versions: Option<Versions>,
    pub errands: Errands,
    /// Who was last at the far end of each link that has been down.
    pub former: BTreeMap<LinkId, NodeId>,
    /// The messages that wait for each link. A link with none has no entry.
    queues: BTreeMap<LinkId, MessageQueue>,
    questions: Vec<Question>,
    /// When the allowance will have made up for all the answers so far.
    paid: Time,
    round: Option<Round>,
    next_start: Time,
}

impl CensusAgent {
    pub fn tunnels(
        &self,
        now: Time,
        links: &[Option<Link>],
        copies: impl Fn(LinkId) -> crate::Rate,
    ) -> Vec<TunnelFacts> {
        answer::tunnels(now, &self.names, &self.former, links, copies)
    }

    pub fn link_down(&mut self, link: LinkId, neighbour: NodeId) {
        self.queues.remove(&link);
        self.former.insert(link, neighbour);
    }

    pub fn has_messages(&self, link: LinkId) -> bool {
        self.queues.contains_key(&link)
    }

    /// Adds waiting messages to a segment for the link, as far as they fit.
    pub fn fill(&mut self, link: LinkId, segment: &mut Vec<u8>) {
        if let Some(queue) = self.queues.get_mut(&link) {
            queue.fill(segment);
            if queue.is_empty() {
                self.queues.remove(&link);
            }
        }
    }

    fn forward(&mut self, vector: &mut Vector, message: Census) {
        let table = &vector.table;
        let Some(link) = table.next_hop(message.to).filter(|&link| table.port(link).is_some()) else {
            return;
        };
        let mut queue = self.queues.remove(&link).unwrap_or_default();
        let is_own_answer = message.from == vector.me() && matches!(message.body, CensusBody::Answer { .. });
        let extra = if is_own_answer { LARGEST_ANSWER } else { 0 };
        vector.counters.overflows += u64::from(!queue.push_beyond(&Message::Census(message.into()), extra));
        if !queue.is_empty() {
            self.queues.insert(link, queue);
        }
    }

    fn send(&mut self, vector: &mut Vector, to: NodeId, ticket: u16, body: CensusBody) {
        self.forward(vector, Census { from: vector.me(), to, hops_left: MAX_HOPS as u8, ticket, body });
    }

    pub fn hear(&mut self, now: Time, vector: &mut Vector, message: Census) {
        let Census { from, to, hops_left, ticket, .. } = message;
        if to != vector.me() {
            if hops_left > 0 && vector.table.transit {
                self.forward(vector, Census { hops_left: hops_left.min(MAX_HOPS as u8) - 1, ..message });
            }
            return;
        }
        match message.body {
            CensusBody::Question { flows } if self.questions.len() < MOST_QUESTIONS => {
                self.questions.push(Question { asker: from, ticket, flows });
            }
            CensusBody::Question { .. } => vector.counters.overflows += 1,
            CensusBody::Answer { part, last, facts } => {
                if let Some(round) = self.round.as_mut().filter(|round| round.ticket == ticket) {
                    round.hear(now, from, (part, last), facts);
                }
            }
            CensusBody::Request(request) => {
                let taken = self.errands.hear_request(now, ErrandId { node: from, ticket }, request);
                vector.counters.overflows += u64::from(!taken);
                self.send_errands(vector);
            }
            CensusBody::Reply { part, last, bytes } => {
                self.errands.hear_part(now, ErrandId { node: from, ticket }, part, last, &bytes);
            }
        }
    }

    /// Queues the errands' messages on their links. Returns whether there were any.
    pub fn send_errands(&mut self, vector: &mut Vector) -> bool {
        self.errands.take_messages(vector.me()).map(|message| self.forward(vector, message)).count() > 0
    }

    /// The next question to answer. If the allowance is used up, all waiting questions are dropped instead.
    pub fn next_question(&mut self, now: Time, vector: &mut Vector) -> Option<Question> {
        if self.paid > now + MOST_ALLOWANCE {
            vector.counters.overflows += self.questions.drain(..).len() as u64;
        }
        self.questions.pop()
    }

    pub fn answer(&mut self, now: Time, vector: &mut Vector, question: Question, facts: &NodeFacts) {
        let parts = answer::parts(facts);
        let count = parts.len();
        self.paid = self.paid.max(now) + ANSWER_COST + PART_COST * count as u64;
        for (part, facts) in (0..).zip(parts) {
            let body = CensusBody::Answer { part, last: usize::from(part) + 1 == count, facts };
            self.send(vector, question.asker, question.ticket, body);
        }
    }

    /// Starts a census, in place of any that is under way.
    pub fn start(&mut self, now: Time, vector: &Vector, ticket: u16, flows: bool) {
        let start = now.max(self.next_start);
        let round = self.round.insert(Round::new(start, ticket, flows));
        round.enlist(now, vector);
        // One that has nobody to ask ends at once, so many of those would put a later one off for long.
        if !round.is_over() {
            self.next_start = start + CENSUS_GAP;
        }
    }

    /// Sends the questions that are due.
    pub fn ask(&mut self, now: Time, vector: &mut Vector) {
        while let Some(round) = &mut self.round
            && let Some(node) = round.next_to_ask(now)
        {
            let (ticket, flows) = (round.ticket, round.flows);
            self.send(vector, node, ticket, CensusBody::Question { flows });
        }
    }

    pub fn deadline(&self) -> Time {
        if self.questions.is_empty() {
            self.round.as_ref().map_or(Time::NEVER, Round::deadline)
        } else {
            Time(0)
        }
    }

    /// The answers, and whether flows were asked for, once the census is over.
    pub fn finish(&mut self, now: Time, vector: &Vector) -> Option<(Answers, bool)> {
        self.round.as_mut()?.give_up_unreachable(vector);
        // A node that got its route meanwhile would otherwise pass for one that does not answer.
        self.round.as_mut().filter(|round| round.is_over())?.enlist(now, vector);
        self.round.take_if(|round| round.is_over()).map(|round| (round.answers, round.flows))
    }
}
