//! A server's side, until a gateway has given it a seat or confirmed the one that it has.
//!
//! It goes in rounds. It first shows what it has to all gateways. If they know no seat for it, it asks just one for a new one,
//! so that it does not get two. All servers ask the same gateway where they can, which keeps the pool's size and names exact.

use std::collections::BTreeMap;
use std::sync::Arc;

use neap_config::keys::PublicKey;
use neap_core::{Span, Time};

use crate::frame::{Refusal, Reply, Request};
use crate::seat::{Pass, Seat};

/// A request is repeated after one to two of these. The server's key decides, so that many servers spread out.
const REPEAT_AFTER: Span = Span::millis(200);
/// How long a silent gateway is waited for, beside others that have answered. One that has been asked for a seat gets twice that, as it
/// may have given one.
const PATIENCE: Span = Span::secs(1);
/// The pause after a round in which all have refused.
const REST: Span = Span::millis(500);

/// The applicant goes on trying after a refusal.
pub type Outcome = Result<Arc<Seat>, Refusal>;

#[derive(Default)]
struct Round {
    /// When the first reply came, or the present gateway was first asked.
    since: Option<Time>,
    replies: BTreeMap<PublicKey, Reply>,
    asked: Option<PublicKey>,
    /// No request of this round has left yet.
    is_resting: bool,
}

pub struct Applicant {
    pass: Pass,
    seat: Option<Arc<Seat>>,
    is_lost: bool,
    round: Round,
    next_request: Time,
    outcome: Option<Outcome>,
}

impl Applicant {
    /// For a server that has never had a seat.
    pub fn new(pass: Pass) -> Self {
        Self {
            pass,
            seat: None,
            is_lost: true,
            round: Round::default(),
            next_request: Time(0),
            outcome: None,
        }
    }

    pub fn with_seat(seat: Arc<Seat>, is_lost: bool) -> Self {
        Self { seat: Some(seat.clone()), is_lost, ..Self::new(seat.pass.clone()) }
    }

    pub fn pass(&self) -> &Pass {
        &self.pass
    }

    pub fn hear(&mut self, now: Time, gateway: PublicKey, reply: Reply) {
        match &reply {
            // A gateway that has been away may still take a seat that another knows to be lost.
            Reply::Seated(seat)
                if seat.pass != self.pass || self.is_lost && self.seat.as_ref() == Some(seat) =>
            {
                return;
            }
            Reply::Seated(seat) if self.round.asked.is_none_or(|it| it == gateway) => {
                (self.seat, self.is_lost) = (Some(seat.clone()), false);
                return self.end_round(now, Ok(seat.clone()));
            }
            Reply::Seated(_) => return,
            Reply::NoSeat { .. } if self.round.replies.contains_key(&gateway) => return,
            // It answers a request from a round that is over.
            _ if self.round.is_resting => return,
            Reply::NoSeat { .. } => self.is_lost = true,
            &Reply::Refused(why) if self.round.asked == Some(gateway) && !why.is_passing() => {
                return self.end_round(now, Err(why));
            }
            Reply::Refused(_) => _ = self.round.asked.take_if(|it| *it == gateway),
        }
        self.round.since.get_or_insert(now);
        self.round.replies.insert(gateway, reply);
    }

    fn end_round(&mut self, now: Time, outcome: Outcome) {
        self.round = Round { is_resting: true, ..Round::default() };
        (self.outcome, self.next_request) = (Some(outcome), now + REST);
    }

    /// The requests to send now. The `gateways` must have the same order on all servers.
    pub fn poll(&mut self, now: Time, gateways: &[PublicKey]) -> Vec<(PublicKey, Request)> {
        let patience = if self.round.asked.is_some() { PATIENCE * 2 } else { PATIENCE };
        let is_overdue = self.round.since.is_some_and(|it| now - it >= patience);
        let Round { replies, asked, since, .. } = &mut self.round;
        if let Some(silent) = asked.take_if(|_| is_overdue) {
            replies.remove(&silent);
        }
        if asked.is_none() && since.is_some() {
            let is_silent = |gateway: &PublicKey| !is_overdue && !replies.contains_key(gateway);
            let offer =
                gateways.iter().enumerate().find_map(|(place, gateway)| match replies.get(gateway)? {
                    Reply::NoSeat { is_first } => {
                        Some((*gateway, *is_first || !gateways[..place].iter().any(is_silent)))
                    }
                    _ => None,
                });
            let refusals = replies
                .values()
                .filter_map(|it| if let Reply::Refused(why) = it { Some(*why) } else { None });
            match (offer, refusals.max()) {
                (Some((gateway, true)), _) => {
                    (*asked, *since, self.next_request) = (Some(gateway), Some(now), now)
                }
                (None, Some(why)) if why.is_passing() || !gateways.iter().any(is_silent) => {
                    self.end_round(now, Err(why))
                }
                (None, None) => self.round = Round::default(),
                _ => {}
            }
        }
        if now < self.next_request {
            return Vec::new();
        }
        self.next_request = now + REPEAT_AFTER + Span(REPEAT_AFTER.0 * u64::from(self.pass.key.0[2]) / 256);
        self.round.is_resting = false;
        let Round { replies, asked, .. } = &self.round;
        let request = match self.seat.clone() {
            Some(seat) if !self.is_lost => Request::Keep(seat),
            lost => Request::Seek { pass: self.pass.clone().into(), lost, wants_one: asked.is_some() },
        };
        let is_due =
            |gateway: &&PublicKey| asked.map_or(!replies.contains_key(gateway), |it| it == **gateway);
        gateways.iter().filter(is_due).map(|&it| (it, request.clone())).collect()
    }

    /// How the last round has ended, if that is news.
    pub fn take_outcome(&mut self) -> Option<Outcome> {
        self.outcome.take()
    }
}
