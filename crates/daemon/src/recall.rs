//! The thread that reads the history for errands, so that no turn of the node waits for the disk.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::Instant;
use std::{io, thread};

use neap_api::control::Answer;
use neap_api::control::errand::Recall;
use neap_core::{ErrandId, MAX_REPLY};
use neap_history::{Archive, Present};

/// The questions that may wait for the thread.
const MOST_WAITING: usize = 16;
/// After reading for another node, the thread rests for this many times as long. So no asker can keep a core busy.
const REST_FACTOR: u32 = 3;

/// Where an answer goes.
pub enum ReplyTo {
    Client(SyncSender<Answer>),
    Node(ErrandId),
}

pub struct HistoryReader {
    questions: SyncSender<(Recall, Present, ReplyTo)>,
    answered: mpsc::Sender<(ErrandId, Answer)>,
    /// The answers for other nodes. They wake nobody, and go out with the node's next turn.
    answers: Receiver<(ErrandId, Answer)>,
}

impl HistoryReader {
    pub fn start(history: Arc<Archive>) -> io::Result<Self> {
        let (questions, waiting) = mpsc::sync_channel(MOST_WAITING);
        let (answered, answers) = mpsc::channel();
        let reader = Self { questions, answered: answered.clone(), answers };
        let read = move || {
            for (recall, present, reply_to) in waiting {
                let began = Instant::now();
                match reply_to {
                    ReplyTo::Client(client) => {
                        drop(client.send(history.recall(&recall, &present, usize::MAX)))
                    }
                    ReplyTo::Node(id) => {
                        let _ = answered.send((id, history.recall(&recall, &present, MAX_REPLY)));
                        thread::sleep(began.elapsed() * REST_FACTOR);
                    }
                }
            }
        };
        thread::Builder::new().name("recall".into()).spawn(read)?;
        Ok(reader)
    }

    /// It never waits. A question that finds no room is refused.
    pub fn ask(&self, recall: Recall, present: Present, reply_to: ReplyTo) {
        use mpsc::TrySendError::{Disconnected, Full};
        let Err(Full(question) | Disconnected(question)) =
            self.questions.try_send((recall, present, reply_to))
        else {
            return;
        };
        let refusal = Answer::refused("its history has too many readers; try again");
        match question.2 {
            ReplyTo::Client(client) => drop(client.send(refusal)),
            ReplyTo::Node(id) => drop(self.answered.send((id, refusal))),
        }
    }

    pub fn take_answer(&self) -> Option<(ErrandId, Answer)> {
        self.answers.try_recv().ok()
    }
}
