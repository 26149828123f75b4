//! A server, from `neap join` to `neap leave`.

use std::sync::Arc;

use neap_config::keys::PublicKey;
use neap_core::{Span, Time};
use neap_pool::{Applicant, Pass, Refusal, Reply, Request, Seat};

use crate::ledger::Ledger;
use crate::{KEYS, POOLS, TOKENS};

#[derive(Default)]
pub enum State {
    #[default]
    Unused,
    Joining(Applicant),
    Stopped,
    Starting(Applicant),
    Running(Arc<Seat>),
    Leaving(Arc<Seat>),
}

#[derive(Default)]
pub struct Server {
    pub state: State,
    pub pool: usize,
    /// It counts the sockets that the server has called from.
    pub process: u32,
    pub pass: Option<Pass>,
    /// Its latest seat, and whether it knows that to be lost.
    seat: Option<(Arc<Seat>, bool)>,
    /// With none, it reaches both sides of a partition.
    pub side: Option<u8>,
    pub refusal: Option<Refusal>,
    next_call: Time,
}

impl Server {
    pub fn key(&self) -> Option<PublicKey> {
        self.pass.as_ref().map(|it| it.key)
    }

    pub fn running(&self) -> Option<&Arc<Seat>> {
        if let State::Running(seat) = &self.state { Some(seat) } else { None }
    }

    pub fn describe(&self) -> Option<String> {
        let state = match self.state {
            State::Unused => return None,
            State::Joining(_) => "joins",
            State::Stopped => "is off",
            State::Starting(_) => "starts",
            State::Running(_) => "runs",
            State::Leaving(_) => "leaves",
        };
        let seat = self.seat.iter().map(|(it, _)| format!(" {}.{}", it.id, it.generation % 997));
        let side = self.side.iter().map(|it| format!(" s{it}"));
        Some(format!("{} {state}{}", self.pass.as_ref()?.name, String::from_iter(seat.chain(side))))
    }

    /// A new server takes this one's place.
    pub fn join(&mut self, pool: usize, name: &str, key: PublicKey) {
        let pass = TOKENS[pool].pass(name, key);
        let state = State::Joining(Applicant::new(pass.clone().unwrap()));
        *self = Self { state, pool, pass, side: self.side, ..Self::default() };
    }

    pub fn start(&mut self) {
        if let (State::Stopped, Some((seat, is_lost))) = (&self.state, &self.seat) {
            self.state = State::Starting(Applicant::with_seat(seat.clone(), *is_lost));
            self.process += 1;
        }
    }

    pub fn stop(&mut self) {
        if matches!(self.state, State::Starting(_) | State::Running(_)) {
            self.state = State::Stopped;
        }
    }

    pub fn leave(&mut self, ledger: &mut Ledger) {
        if let Some(seat) = self.running().cloned() {
            ledger.note_given_up(&seat);
            self.state = State::Leaving(seat);
        }
    }

    pub fn hear(&mut self, now: Time, node: usize, reply: Reply, ledger: &mut Ledger) {
        match (&mut self.state, reply) {
            (State::Joining(applicant) | State::Starting(applicant), reply) => {
                applicant.hear(now, KEYS[node].public, reply);
                if let Request::Seek { lost: Some(seat), .. } = applicant.showing() {
                    ledger.note_lost(now, &seat);
                }
            }
            (State::Running(_), Reply::Refused(why)) => self.refusal = Some(why),
            (State::Running(seat), reply) if reply != Reply::Seated(seat.clone()) => {
                ledger.note_lost(now, seat);
                (self.seat, self.state) = (Some((seat.clone(), true)), State::Stopped);
                self.start();
            }
            (State::Leaving(_), Reply::NoSeat { .. }) => self.state = State::Unused,
            _ => {}
        }
    }

    /// Gives the requests to send, each with its gateway.
    pub fn step(
        &mut self,
        now: Time,
        has_tunnel: impl Fn(usize, &Arc<Seat>) -> bool,
        ledger: &mut Ledger,
    ) -> Vec<(usize, Request)> {
        let (gateways, is_joining) = (POOLS[self.pool].1, matches!(self.state, State::Joining(_)));
        let (seat, request) = match &mut self.state {
            State::Joining(applicant) | State::Starting(applicant) => {
                let requests =
                    applicant.poll(now, &Vec::from_iter(gateways.iter().map(|&it| KEYS[it].public)));
                match applicant.take_outcome() {
                    Some(Ok(seat)) => {
                        self.seat
                            .iter()
                            .filter(|it| it.0 != seat)
                            .for_each(|it| ledger.note_lost(now, &it.0));
                        ledger.note_confirmed(&seat, is_joining);
                        (self.seat, self.process) = (Some((seat.clone(), false)), self.process + 1);
                        self.state = if is_joining { State::Stopped } else { State::Running(seat) };
                    }
                    Some(Err(why)) if is_joining && !why.is_passing() => self.state = State::Unused,
                    outcome => self.refusal = outcome.and_then(Result::err).or(self.refusal),
                }
                let node_of = |key| KEYS.iter().position(|it| it.public == key).unwrap();
                return requests.into_iter().map(|(key, request)| (node_of(key), request)).collect();
            }
            _ if now < self.next_call => return Vec::new(),
            State::Running(seat) => (Some(&*seat), Request::Keep(seat.clone())),
            State::Leaving(seat) => (
                None,
                Request::Seek { pass: seat.pass.clone().into(), lost: Some(seat.clone()), wants_one: false },
            ),
            State::Unused | State::Stopped => return Vec::new(),
        };
        self.next_call = now + Span::secs(1);
        let due = gateways.iter().filter(|&&node| seat.is_none_or(|it| !has_tunnel(node, it)));
        due.map(|&node| (node, request.clone())).collect()
    }
}
