//! A server's side, until a gateway has given it a seat or confirmed the one that it has.
//!
//! It goes in rounds. It first shows what it has to all gateways. If they know no seat for it, it asks just one for a new one,
//! so that it does not get two. All servers ask the same gateway where they can, so the gateways seldom wait for each other.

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
    /// It only wants to be rid of any seat that it has.
    is_giving_up: bool,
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
            is_giving_up: false,
            round: Round::default(),
            next_request: Time(0),
            outcome: None,
        }
    }

    pub fn with_seat(seat: Arc<Seat>, is_lost: bool) -> Self {
        Self { seat: Some(seat.clone()), is_lost, ..Self::new(seat.pass.clone()) }
    }

    /// For a key that is about to be thrown away. An earlier try may have been given a seat without hearing of it.
    pub fn giving_up(pass: Pass) -> Self {
        Self { is_giving_up: true, ..Self::new(pass) }
    }

    /// Whether an applicant that is [giving up](Self::giving_up) has no seat left, as far as any gateway that answers knows.
    pub fn has_given_up(&self, now: Time, gateways: &[PublicKey]) -> bool {
        let Round { since, replies, asked, .. } = &self.round;
        let is_overdue = since.is_some_and(|it| now - it >= PATIENCE * 3);
        asked.is_none() && (is_overdue || gateways.iter().all(|it| replies.contains_key(it)))
    }

    /// The request that shows what the server has, and asks for nothing new.
    pub fn showing(&self) -> Request {
        match self.seat.clone() {
            Some(seat) if !self.is_lost => Request::Keep(seat),
            lost => Request::Seek { pass: self.pass.clone().into(), lost, wants_one: false },
        }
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
            Reply::Seated(seat) if self.is_giving_up => {
                (self.seat, self.next_request) = (Some(seat.clone()), now);
                return self.round = Round { asked: Some(gateway), ..Round::default() };
            }
            // The gateway may have a seat that it cannot yet confirm, so the wait begins anew.
            &Reply::Refused(why)
                if self.is_giving_up
                    && self.seat.is_none()
                    && why.is_passing()
                    && why != Refusal::NoPolicy =>
            {
                return (self.round.since, self.outcome) = (None, Some(Err(why)));
            }
            _ if self.is_giving_up => _ = self.round.asked.take_if(|it| *it == gateway),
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
        if !self.is_giving_up {
            self.choose(now, gateways);
        }
        if now < self.next_request {
            return Vec::new();
        }
        self.next_request = now + REPEAT_AFTER + Span(REPEAT_AFTER.0 * u64::from(self.pass.key.0[2]) / 256);
        self.round.is_resting = false;
        let (Round { replies, asked, .. }, mut request) = (&self.round, self.showing());
        if let Request::Seek { wants_one, .. } = &mut request {
            *wants_one = asked.is_some() && !self.is_giving_up;
        }
        let is_due =
            |gateway: &&PublicKey| asked.map_or(!replies.contains_key(gateway), |it| it == **gateway);
        gateways.iter().filter(is_due).map(|&it| (it, request.clone())).collect()
    }

    /// Chooses the gateway to ask for a seat, or ends the round if all have refused.
    fn choose(&mut self, now: Time, gateways: &[PublicKey]) {
        let patience = if self.round.asked.is_some() { PATIENCE * 2 } else { PATIENCE };
        let is_overdue = self.round.since.is_some_and(|it| now - it >= patience);
        let Round { replies, asked, since, .. } = &mut self.round;
        if let Some(silent) = asked.take_if(|_| is_overdue) {
            replies.remove(&silent);
        }
        if asked.is_some() || since.is_none() {
            return;
        }
        let is_silent = |gateway: &PublicKey| !is_overdue && !replies.contains_key(gateway);
        let offers =
            gateways.iter().enumerate().filter_map(|(place, gateway)| match replies.get(gateway)? {
                Reply::NoSeat { is_first } => Some((!is_first, place)),
                _ => None,
            });
        // Any gateway may be the one that can give a lost id back. Otherwise only those before this one can be the first.
        let may_be_first = |place| if self.seat.is_some() { gateways } else { &gateways[..place] };
        let refusals =
            replies.values().filter_map(|it| if let Reply::Refused(why) = it { Some(*why) } else { None });
        match (offers.min(), refusals.max()) {
            (Some((is_later, place)), _) if !is_later || !may_be_first(place).iter().any(is_silent) => {
                (*asked, *since, self.next_request) = (Some(gateways[place]), Some(now), now)
            }
            (None, Some(why)) if why.is_passing() || !gateways.iter().any(is_silent) => {
                self.end_round(now, Err(why))
            }
            (None, None) => self.round = Round::default(),
            _ => {}
        }
    }

    /// How the last round has ended, if that is news.
    pub fn take_outcome(&mut self) -> Option<Outcome> {
        self.outcome.take()
    }
}
