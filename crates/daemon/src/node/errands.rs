//! Puts clients' errands to other nodes, and does those that come for this one.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::task::Poll;
use std::time::Instant;
use std::{io, thread};

use neap_api::control::Answer;
use neap_api::control::errand::{Errand, PATIENCE, Recall, Sender, Senders, Traffic};
use neap_api::control::history::Path;
use neap_api::units::MBIT;
use neap_core::{ErrandId, LinkId, MAX_REPLY, MAX_REQUEST, NodeId, Span, Time};

use super::Node;
use super::measuring::{Measurements, Test};
use neap_history::{Archive, Present};

/// The questions about the history that may wait for its reader.
const MOST_RECALLS: usize = 16;
/// After reading for another node, the reader rests for this many times as long. So no asker can keep a core busy.
const REST_FACTOR: u32 = 3;

/// Who gets an errand's answer.
pub enum Asker {
    Client(SyncSender<Answer>),
    Node(ErrandId),
}

pub struct Errands {
    /// What this node's clients have asked of other nodes.
    sent: Vec<(ErrandId, SyncSender<Answer>)>,
    recalls: SyncSender<(Recall, Present, Asker)>,
    /// The reader's answers for other nodes.
    recalled: Receiver<(ErrandId, Answer)>,
    pub measurements: Measurements,
    /// The drain whose turn it is, and until when.
    turn: (String, Time),
}

impl Errands {
    pub fn new(history: Arc<Archive>) -> io::Result<Self> {
        let (recalls, questions) = mpsc::sync_channel::<(Recall, Present, Asker)>(MOST_RECALLS);
        let (answers, recalled) = mpsc::channel();
        let read = move || {
            for (recall, present, asker) in questions {
                let began = Instant::now();
                match asker {
                    Asker::Client(reply) => drop(reply.send(history.recall(&recall, &present, usize::MAX))),
                    Asker::Node(id) => {
                        let _ = answers.send((id, history.recall(&recall, &present, MAX_REPLY)));
                        thread::sleep(began.elapsed() * REST_FACTOR);
                    }
                }
            }
        };
        thread::Builder::new().name("recall".into()).spawn(read)?;
        Ok(Self {
            sent: Vec::new(),
            recalls,
            recalled,
            measurements: Measurements::default(),
            turn: Default::default(),
        })
    }
}

impl Node {
    pub(super) fn start_errand(
        &mut self,
        now: Time,
        node: Option<u16>,
        errand: Errand,
        reply: SyncSender<Answer>,
    ) {
        let Some(node) = node.map(NodeId).filter(|&node| node != self.config.id) else {
            return self.do_errand(now, errand, Asker::Client(reply));
        };
        let request = serde_json::to_vec(&errand).expect("plain data serialises");
        if request.len() > MAX_REQUEST {
            return drop(reply.send(Answer::refused("the errand is too long for another node")));
        }
        let id = self.router.start_errand(now, node, request, Span::secs(PATIENCE.as_secs()));
        self.errands.sent.push((id, reply));
    }

    pub(super) fn poll_errands(&mut self, now: Time) {
        while let Some((id, request)) = self.router.poll_request() {
            match serde_json::from_slice(&request) {
                Ok(errand) => self.do_errand(now, errand, Asker::Node(id)),
                Err(_) => self.tell(now, Asker::Node(id), Answer::refused("it does not know this errand")),
            }
        }
        while let Ok((id, answer)) = self.errands.recalled.try_recv() {
            self.tell(now, Asker::Node(id), answer);
        }
        while let Some((asker, answer)) = self.errands.measurements.poll(now, &mut self.router) {
            self.tell(now, asker, answer);
        }
        self.errands.sent.retain(|&(id, ref client)| {
            let Poll::Ready(reply) = self.router.poll_errand(now, id) else { return true };
            let _ = client.send(match reply.and_then(|reply| serde_json::from_slice(&reply).ok()) {
                Some(answer) => Answer::Relayed(answer),
                None if self.router.metric(id.node).is_finite() => {
                    Answer::refused("no answer; it is asked too much, or the way to it loses packets")
                }
                None => Answer::refused("it is unreachable"),
            });
            false
        });
    }

    fn tell(&mut self, now: Time, asker: Asker, answer: Answer) {
        match asker {
            Asker::Client(reply) => drop(reply.send(answer)),
            Asker::Node(id) => match serde_json::to_vec(&answer) {
                Ok(reply) if reply.len() <= MAX_REPLY => self.router.reply(now, id, &reply),
                _ => self.tell(now, asker, Answer::refused("its answer is too long")),
            },
        }
    }

    fn do_errand(&mut self, now: Time, errand: Errand, asker: Asker) {
        let is_rate = |mbit: f64| mbit > 0.0 && mbit <= 1e6;
        let (asker, answer) = match errand {
            Errand::Recall(recall) => {
                self.read_gauges(now);
                let present = self.present(now, &recall.traffic);
                let Err(error) = self.errands.recalls.try_send((recall, present, asker)) else { return };
                let (mpsc::TrySendError::Full(job) | mpsc::TrySendError::Disconnected(job)) = error;
                (job.2, Answer::refused("its history has too many readers; try again"))
            }
            Errand::Measure { up_to_mbit: mbit, .. } | Errand::Rehearse { mbit, .. } if !is_rate(mbit) => {
                (asker, Answer::refused("a rate must be over 0 and at most 1,000,000 Mbit/s"))
            }
            Errand::Measure { link, up_to_mbit: mbit } | Errand::Rehearse { link, mbit } => {
                let test =
                    if matches!(errand, Errand::Rehearse { .. }) { Test::Rehearsal } else { Test::Survey };
                match self.errands.measurements.add(LinkId(link), test, mbit * MBIT, asker) {
                    Ok(()) => return,
                    Err(asker) => (asker, Answer::refused("it has too many tunnels to measure; try again")),
                }
            }
            Errand::Links { peer } => {
                (asker, self.links_called(peer.trim()).map_or_else(Answer::refused, Answer::Links))
            }
            Errand::Senders { link, limit } => (asker, Answer::Senders(self.senders(now, link, limit))),
            Errand::Heirs { node } => (asker, Answer::Heirs(self.heirs(now, NodeId(node)))),
            Errand::Replies => (asker, Answer::Replies(self.replies(now))),
            Errand::Known => (asker, Answer::Known(self.known_ids())),
            Errand::Turn { drain, seconds } => {
                let turn = &mut self.errands.turn;
                if now >= turn.1 || turn.0 == drain {
                    *turn = (drain, now + Span::secs(seconds.into()));
                }
                (asker, Answer::Turn(turn.0.clone()))
            }
        };
        self.tell(now, asker, answer);
    }

    fn present(&self, now: Time, traffic: &Traffic) -> Present {
        let mut present = Present {
            time: jiff::Timestamp::now(),
            has_just_changed: self.recorder.holds_change_for(traffic),
            left_out: self.recorder.left_out(),
            ..Present::default()
        };
        if let Traffic::ToPrefix(address) = *traffic {
            present.unserved = self.recorder.servers.unknown(address);
            present.keepers = self.recorder.servers.keepers(address.addr());
        }
        if let Traffic::Entering(dest) | Traffic::Passing(dest) = *traffic {
            let path = |link, nodes: &[NodeId]| Path {
                tunnel: Some(self.peers.get(link).name.clone()),
                nodes: self.names(nodes),
                ..Path::default()
            };
            present.next_hop =
                self.router.next_hop_view(NodeId(dest)).map(|it| path(it.link, &[it.neighbour]));
            present.detours =
                self.detour_views(now, NodeId(dest)).iter().map(|it| path(it.link, &it.nodes)).collect();
        }
        present
    }

    fn senders(&self, now: Time, only: Option<u16>, limit: usize) -> Senders {
        let all = self.plane.traffic.all_senders(now).into_iter();
        let wanted = all.filter(|(link, it)| {
            it.rate > 0.0 && only.map_or(it.ingress != self.config.id, |only| only == link.0)
        });
        // Whole bits a second keep the answer short.
        let sender = |(link, it): (LinkId, neap_core::Sender)| Sender {
            link: link.0,
            from: it.ingress.0,
            to: it.dest.0,
            mbit: (it.rate * 8.0).ceil() / 1e6,
        };
        let mut listed: Vec<_> = wanted.map(sender).collect();
        let mbit = listed.iter().fold(0.0, |sum, it| sum + it.mbit);
        listed.sort_unstable_by(|a, b| b.mbit.total_cmp(&a.mbit));
        listed.truncate(limit);
        Senders { listed, mbit }
    }
}
