//! A running member's part: shows its seat to the gateways that it has no tunnel to, and ends the run when that seat ends.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use neap_api::control::Answer;
use neap_api::control::pools::{Leaving, MemberStatus};
use neap_config::keys::PublicKey;
use neap_core::{Span, Time};
use neap_pool::{Refusal, Reply, Request, Seat};

use super::calls::{Calls, doors};
use crate::context::Context;
use crate::interface::{ClientId, Output, SeatEnd};
use crate::peers::Peers;
use crate::policy::{Heard, Visits};
use crate::saved::Update;

const CALL_EVERY: Span = Span::secs(1);
/// A member that leaves goes on for this long, so that its last record reaches the far side of the world before its route goes.
const GOODBYE: Span = Span::secs(1);
/// It goes on for at most this much longer, until it has told each sender which of its last packets have arrived. Those would
/// otherwise be a gap in the sender's `neap sla`.
const REPORTED_WITHIN: Span = Span::secs(7);
/// A sender that is still there asks about a block within this time.
const ASKED_WITHIN: Span = Span::secs(12);
const LOOK_EVERY: Span = Span::millis(100);
/// How often it tells the gateways that it leaves, until one confirms that. It gives up when it would stop in any case.
const TELL_EVERY: Span = Span::millis(250);
/// The time for the answer to reach the client before the daemon exits.
const DELIVERED_WITHIN: Span = Span::millis(300);

pub struct Member {
    pub seat: Arc<Seat>,
    calls: Calls,
    next_call: Time,
    refusals: BTreeMap<PublicKey, Refusal>,
    end: Option<SeatEnd>,
    /// When it next looks whether it may stop, and when it does so in any case.
    stop_at: Time,
    stop_by: Time,
    /// Those who have asked it to leave, and whether a gateway has confirmed that it has.
    clients: Vec<ClientId>,
    is_heard: bool,
}

impl Member {
    /// The gateways have just seen the seat, so the first call waits for whether their tunnels come up.
    pub fn new(now: Time, seat: Seat) -> Self {
        let (calls, refusals) = Default::default();
        Self {
            seat: seat.into(),
            calls,
            next_call: now + CALL_EVERY / 2,
            refusals,
            end: None,
            stop_at: Time::NEVER,
            stop_by: Time(0),
            clients: Vec::new(),
            is_heard: false,
        }
    }

    pub fn deadline(&self) -> Time {
        self.next_call.min(self.calls.deadline()).min(self.stop_at)
    }

    pub fn advance(&mut self, cx: &Context, now: Time, peers: &mut Peers, visits: &mut Visits) {
        if now >= self.next_call && self.is_leaving() {
            visits.show_in_rounds(None);
            self.next_call = now + TELL_EVERY;
            let (pass, lost) = (self.seat.pass.clone().into(), Some(self.seat.clone()));
            let goodbye = Request::Seek { pass, lost, wants_one: false };
            for door in doors(&cx.config, &self.seat.pass).iter().filter(|_| !self.is_heard) {
                self.calls.add(door, &goodbye);
            }
        } else if now >= self.next_call {
            self.next_call = now + CALL_EVERY;
            visits.show_in_rounds(self.end.is_none().then(|| Request::Keep(self.seat.clone())));
            let keys = |only_up: bool| {
                let peers = peers.iter().filter(|(link, _)| !only_up || cx.is_up(*link));
                BTreeSet::from_iter(peers.flat_map(|(_, it)| it.kind.keys()))
            };
            let (reached, gateways) = (keys(true), keys(false));
            let is_due = |key: &PublicKey| gateways.contains(key) && !reached.contains(key);
            self.refusals.retain(|key, _| is_due(key));
            for door in
                doors(&cx.config, &self.seat.pass).iter().filter(|it| is_due(&it.key) && self.end.is_none())
            {
                self.calls.add(door, &Request::Keep(self.seat.clone()));
            }
        }
        if let Some(guard) = peers.handshake_guard() {
            self.calls.send(now, guard, &cx.config, visits);
        }
    }

    pub fn hear(&mut self, cx: &mut Context, visits: &mut Visits, heard: &Heard, reply: Reply) {
        visits.compare_policies(heard.visit, &cx.config);
        if doors(&cx.config, &self.seat.pass).iter().all(|it| it.key != heard.key) {
            return;
        }
        match reply {
            Reply::NoSeat { .. } if self.is_leaving() => self.is_heard = true,
            _ if self.end.is_some() => {}
            Reply::Seated(seat) if seat == self.seat => _ = self.refusals.remove(&heard.key),
            Reply::Refused(why) => {
                if self.refusals.insert(heard.key, why) != Some(why) && !why.is_passing() {
                    tracing::warn!("a gateway does not admit this member: {why}");
                }
            }
            Reply::Seated(_) | Reply::NoSeat { .. } => {
                tracing::warn!("the id {} is no longer this member's, so it joins anew", self.seat.id);
                self.end(cx, SeatEnd::Lost, Time(0));
            }
        }
    }

    pub fn leave(&mut self, cx: &mut Context, now: Time, client: ClientId) {
        self.clients.push(client);
        if !self.is_leaving() {
            tracing::info!("leaving the pool");
            // A server that joins with this disk is a new member.
            cx.out.update(Update::Drained(false));
            // Other nodes take nothing more from a member that has left.
            cx.plane.leave_host();
            (self.next_call, self.stop_by) = (now, now + GOODBYE + REPORTED_WITHIN);
            self.end(cx, SeatEnd::Left, now + GOODBYE);
        }
    }

    fn end(&mut self, cx: &mut Context, end: SeatEnd, stop_at: Time) {
        (self.end, self.stop_at) = (Some(end), stop_at);
        cx.out.push(Output::SeatEnded(end));
    }

    pub fn is_leaving(&self) -> bool {
        self.end == Some(SeatEnd::Left)
    }

    /// It says so once. One that leaves first calls `hand_over`, until that is over and says why no gateway has its records, if none has.
    pub fn must_stop(
        &mut self,
        cx: &mut Context,
        now: Time,
        hand_over: impl FnOnce(&mut Context) -> Option<Option<String>>,
    ) -> bool {
        if now < self.stop_at {
            return false;
        }
        let since = Time(now.0.saturating_sub(ASKED_WITHIN.0));
        let owes_reports = !cx.routed.is_empty() && cx.plane.traffic.blocks.arrived.has_unreported(since);
        let waits = now < self.stop_by && (owes_reports || !self.is_heard);
        let handed_over = if self.is_leaving() { hand_over(cx) } else { Some(None) };
        self.stop_at = if handed_over.is_none() || waits {
            now + LOOK_EVERY
        } else if self.clients.is_empty() {
            Time::NEVER
        } else {
            let leaving = Leaving { is_heard: self.is_heard, unkept: handed_over.flatten(), unsaved: None };
            self.clients.drain(..).for_each(|client| cx.out.answer(client, Answer::Leaving(leaving.clone())));
            now + DELIVERED_WITHIN
        };
        self.stop_at == Time::NEVER
    }

    pub fn status(&self) -> MemberStatus {
        let invitation = &self.seat.pass.invitation;
        MemberStatus {
            pool: invitation.pool.clone(),
            token: invitation.token.to_string(),
            refused: self.refusals.values().max().map(ToString::to_string),
        }
    }
}
