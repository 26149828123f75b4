//! The thread that reads the history for errands, so that no turn of the node waits for the disk.

use std::cell::LazyCell;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::{Duration, Instant};
use std::{io, thread};

use neap_api::control::Answer;
use neap_core::{ErrandId, MAX_REPLY};
use neap_history::Archive;
use neap_history::sla::Shares;
use neap_node::HistoryQuestion;
use neap_sys::thread_time;

use crate::copier;
use crate::inbox::Inbox;

/// The questions that may wait for the thread.
const MOST_WAITING: usize = 16;
/// After reading for another node, the thread reads nothing for this many times the processor time that it took. So no asker
/// can keep a core busy, while a host that is slow for other reasons is not made slower still.
const REST_FACTOR: u64 = 3;

/// Where an answer goes.
pub enum ReplyTo {
    Client(SyncSender<Answer>),
    Node(ErrandId),
    Nobody,
}

impl ReplyTo {
    pub fn send(self, answer: Answer, to_nodes: &mpsc::Sender<(ErrandId, Answer)>) {
        match self {
            Self::Client(client) => drop(client.send(answer)),
            Self::Node(id) => drop(to_nodes.send((id, answer))),
            Self::Nobody => {}
        }
    }
}

type StartCopier = Box<dyn FnOnce() -> io::Result<SyncSender<copier::Job>> + Send>;

pub struct HistoryReader {
    questions: SyncSender<(HistoryQuestion, ReplyTo)>,
    answered: mpsc::Sender<(ErrandId, Answer)>,
    /// The answers for other nodes. They wake nobody, and go out with the node's next turn.
    answers: Receiver<(ErrandId, Answer)>,
    /// Only a pool's gateway ever starts that thread.
    copier: LazyCell<io::Result<SyncSender<copier::Job>>, StartCopier>,
}

impl HistoryReader {
    pub fn start(history: Arc<Archive>, inbox: Arc<Inbox>) -> io::Result<Self> {
        let (questions, waiting) = mpsc::sync_channel(MOST_WAITING);
        let (answered, answers) = mpsc::channel();
        let (archive, to_nodes) = (history.clone(), answered.clone());
        let copier = LazyCell::new(Box::new(move || copier::start(inbox, archive, to_nodes)) as StartCopier);
        let reader = Self { questions, answered: answered.clone(), answers, copier };
        let read = move || {
            let (mut shares, mut rested) = (Shares::default(), Instant::now());
            for (question, reply_to) in waiting {
                if !matches!(&question, HistoryQuestion::Sla(it) if shares.has(&it.question)) {
                    thread::sleep(rested.saturating_duration_since(Instant::now()));
                }
                let (began, is_local) = (thread_time(), matches!(reply_to, ReplyTo::Client(_)));
                let answer = match question {
                    HistoryQuestion::Recall(recall, present) => {
                        history.recall(&recall, &present, if is_local { usize::MAX } else { MAX_REPLY })
                    }
                    HistoryQuestion::Sla(wanted) => shares.part(&history.sla, &wanted),
                    HistoryQuestion::Copy(_) => unreachable!("the copier takes those"),
                };
                reply_to.send(answer, &answered);
                if !is_local {
                    let rest = (thread_time() - began) * REST_FACTOR;
                    rested = rested.max(Instant::now() + Duration::from_micros(rest.0));
                }
            }
        };
        thread::Builder::new().name("recall".into()).spawn(read)?;
        Ok(reader)
    }

    /// It never waits. A question that finds no room is refused.
    pub fn ask(&self, question: HistoryQuestion, reply_to: ReplyTo) {
        // A member that gets no answer leaves without one.
        if let HistoryQuestion::Copy(members) = question {
            return drop(self.copier.as_ref().map(|it| it.try_send((members, reply_to))));
        }
        use mpsc::TrySendError::{Disconnected, Full};
        if let Err(Full((_, reply_to)) | Disconnected((_, reply_to))) =
            self.questions.try_send((question, reply_to))
        {
            reply_to.send(Answer::refused("its history has too many readers; try again"), &self.answered);
        }
    }

    pub fn take_answer(&self) -> Option<(ErrandId, Answer)> {
        self.answers.try_recv().ok()
    }
}
