//! Carries the questions about anycast connections and their answers. [`Connections`](crate::Connections) decides them.

use std::net::IpAddr;

use neap_core::{NodeId, Span, Time};
use neap_header::Rule;

use super::{Switch, messages};
use crate::header::Trail;
use crate::outgoing::Output;
use crate::protection::Carried;
use crate::traffic::{Answer, Question};
use crate::view::View;

/// The answers to so many questions fit the smallest packet that IPv6 allows.
const PER_CARRIER: usize = 100;
/// An answer's number is the connection's silence in milliseconds, or one of these.
const LACKS: u32 = u32::MAX;
const UNSURE: u32 = u32::MAX - 1;

impl Question {
    fn encode(self) -> [u8; 9] {
        let mut bytes = [self.is_guessed.into(); 9];
        bytes[..8].copy_from_slice(&self.key.to_be_bytes());
        bytes
    }

    fn decode([key @ .., flags]: [u8; 9]) -> Self {
        Self { key: u64::from_be_bytes(key), is_guessed: flags & 1 != 0 }
    }
}

impl Answer {
    fn encode(self, key: u64) -> impl Iterator<Item = u8> {
        let number = match self {
            Self::Has(silence) => (silence.0 / 1000).min((UNSURE - 1).into()) as u32,
            Self::Lacks => LACKS,
            Self::Unsure => UNSURE,
        };
        key.to_be_bytes().into_iter().chain(number.to_be_bytes())
    }

    fn decode([key @ .., a, b, c, d]: [u8; 12]) -> (u64, Self) {
        let answer = match u32::from_be_bytes([a, b, c, d]) {
            LACKS => Self::Lacks,
            UNSURE => Self::Unsure,
            millis => Self::Has(Span::millis(millis.into())),
        };
        (u64::from_be_bytes(key), answer)
    }
}

impl Switch {
    /// Sends the questions that [are due](crate::Connections::due). Gives the host's packets that have waited for an
    /// answer, which must now be taken from the host again.
    pub fn inquire(&mut self, now: Time, view: View<'_>, output: &mut impl Output) -> Vec<Vec<u8>> {
        let (questions, released) = self.recorder.connections().advance(now, view);
        for ((node, address, rule), questions) in questions {
            for part in questions.chunks(PER_CARRIER) {
                let bytes = Vec::from_iter(part.iter().flat_map(|it| it.encode()));
                self.send_by_rule(now, view, (node, rule), &Carried::Questions(address).wrap(&bytes), output);
            }
        }
        released
    }

    pub(super) fn answer(
        &self,
        now: Time,
        view: View<'_>,
        (asker, address): (NodeId, IpAddr),
        came_by: (Trail<'_>, Rule),
        questions: &[u8],
        output: &mut impl Output,
    ) {
        let (connections, anycast) = (self.recorder.connections(), view.prefixes.anycast(address));
        let questions = questions.as_chunks().0.iter().take(PER_CARRIER).map(|&it| Question::decode(it));
        let answer =
            |it: Question| connections.answer(now, (view.table.me(), anycast), asker, it).encode(it.key);
        messages::answer(
            view,
            came_by,
            &Carried::Answers.wrap(&Vec::from_iter(questions.flat_map(answer))),
            output,
        );
    }

    pub(super) fn take_answers(&self, now: Time, from: NodeId, answers: &[u8]) {
        let answers = answers.as_chunks().0.iter().map(|&it| Answer::decode(it));
        self.recorder.connections().inquiries.take_answers(now, from, answers);
    }
}
