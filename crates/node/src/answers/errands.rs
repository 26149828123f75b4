//! Puts clients' errands to other nodes, and does those that come for this one.

use std::task::Poll;

use neap_api::control::Answer;
use neap_api::control::errand::{Errand, PATIENCE, Sender, Senders, Traffic, UNKNOWN};
use neap_api::control::history::Path;
use neap_core::{ErrandId, LinkId, MAX_REPLY, MAX_REQUEST, NodeId, Span, Time};
use neap_history::Present;

use super::measuring::Measurements;
use super::view::View;
use crate::context::Context;
use crate::interface::{Asker, ClientId};

#[derive(Default)]
pub struct Errands {
    /// What this node's clients have asked of other nodes.
    sent: Vec<(ErrandId, ClientId)>,
    pub measurements: Measurements,
    /// The drain whose turn it is, and until when.
    turn: String,
    turn_until: Time,
}

pub fn tell(cx: &mut Context, now: Time, asker: Asker, answer: Answer) {
    match asker {
        Asker::Client(client) => cx.out.answer(client, answer),
        Asker::Node(id) => match serde_json::to_vec(&answer) {
            // Gateways ask each other these for each admission, and they take next to no work.
            Ok(reply) if matches!(answer, Answer::Roll(_) | Answer::Names(_)) && reply.len() <= MAX_REPLY => {
                cx.router.reply_cheaply(now, id, &reply)
            }
            Ok(reply) if reply.len() <= MAX_REPLY => cx.router.reply(now, id, &reply),
            _ => tell(cx, now, asker, Answer::refused("its answer is too long")),
        },
    }
}

impl Errands {
    /// Puts a client's errand to another node.
    pub fn send(&mut self, cx: &mut Context, now: Time, client: ClientId, node: NodeId, errand: &Errand) {
        let request = serde_json::to_vec(errand).expect("plain data serialises");
        if request.len() > MAX_REQUEST {
            return cx.out.answer(client, Answer::refused("the errand is too long for another node"));
        }
        let id = cx.router.start_errand(now, node, request, Span::secs(PATIENCE.as_secs()));
        self.sent.push((id, client));
    }

    /// The next errand that another node has put to this one.
    pub fn receive(cx: &mut Context, now: Time) -> Option<(Asker, Errand)> {
        loop {
            let (id, request) = cx.router.poll_request()?;
            match serde_json::from_slice(&request) {
                Ok(errand) => return Some((Asker::Node(id), errand)),
                Err(_) => tell(cx, now, Asker::Node(id), Answer::refused(UNKNOWN)),
            }
        }
    }

    /// Passes on the results of measurements, and other nodes' replies.
    pub fn poll(&mut self, cx: &mut Context, now: Time) {
        while let Some((asker, answer)) = self.measurements.poll(now, &mut cx.router) {
            tell(cx, now, asker, answer);
        }
        self.sent.retain(|&(id, client)| {
            let Poll::Ready(reply) = cx.router.poll_errand(now, id) else { return true };
            let answer = match reply.and_then(|reply| serde_json::from_slice(&reply).ok()) {
                Some(answer) => Answer::Relayed(answer),
                None if cx.router.metric(id.node).is_finite() => {
                    Answer::refused("no answer; it is asked too much, or the way to it loses packets")
                }
                None => Answer::refused("it is unreachable"),
            };
            cx.out.answer(client, answer);
            false
        });
    }

    /// Gives a drain the turn for so long, unless another has it. Returns the drain that has it.
    pub fn take_turn(&mut self, now: Time, drain: String, length: Span) -> String {
        if now >= self.turn_until || self.turn == drain {
            self.turn = drain;
            self.turn_until = now + length;
        }
        self.turn.clone()
    }
}

impl View<'_> {
    /// What the history must know of the present, to answer a question about this traffic.
    pub fn present(&self, now: Time, traffic: &Traffic) -> Present {
        let mut present = Present { time: self.cx.wall, ..self.records.pending(traffic) };
        if let Traffic::Entering(dest) | Traffic::Passing(dest) = *traffic {
            let path = |link, nodes: &[NodeId]| Path {
                tunnel: Some(self.peers.get(link).name.clone()),
                nodes: self.cx.names(nodes),
                ..Path::default()
            };
            present.next_hop =
                self.cx.router.next_hop_view(NodeId(dest)).map(|it| path(it.link, &[it.neighbour]));
            present.detours =
                self.cx.detour_views(now, NodeId(dest)).iter().map(|it| path(it.link, &it.nodes)).collect();
        }
        present
    }

    pub fn senders(&self, now: Time, only: Option<u16>, limit: usize) -> Senders {
        let all = self.cx.plane.traffic.all_senders(now).into_iter();
        let wanted = all.filter(|(link, it)| {
            it.rate > 0.0 && !it.repair && only.map_or(it.ingress != self.cx.config.id, |only| only == link.0)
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
