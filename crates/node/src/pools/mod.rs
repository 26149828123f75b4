//! Pools: keeps the [`Roll`] in step with the policy and the members' records, and joins it to the node's two possible parts.
//!
//! `gateway` answers servers and has their tunnels, and `member` keeps this node's own seat. `joining` comes before a member's
//! node can start. Without a pool in the policy there is no roll, and nothing here runs.

mod calls;
mod gateway;
mod joining;
mod member;

use std::collections::BTreeSet;
use std::sync::Arc;

use neap_api::control::pools::{Bookmark, MemberStatus, NamesInUse, PoolStatus, RollPage};
use neap_config::PeerConfig;
use neap_core::{NodeId, Record, Span, Time};
use neap_pool::{MEMBERS_CALL_WITHIN, Reply, Request, Roll, SavedRow, Seat};

use self::gateway::Gateway;
pub use self::joining::Joining;
use self::member::Member;
use crate::context::Context;
use crate::interface::ClientId;
use crate::peers::Peers;
use crate::policy::{Heard, Visits};
use crate::saved::Update;

/// How often the members' silence is counted. A longer time between two counts is this node's own pause.
const COUNT_EVERY: Span = Span::millis(500);

pub struct Pools {
    gateway: Gateway,
    member: Option<Member>,
    /// The last run's rows, until there is a policy to read them by.
    saved: Vec<SavedRow>,
    counted: Time,
    /// After a pause, the routes may be those from before it until this time. They are no sign of life then, and silence is not counted.
    wakes_at: Option<Time>,
    /// The tunnels that were last found to be due for members, since the configuration changed.
    guests: Option<Vec<(NodeId, PeerConfig)>>,
    /// The ids of a roll that has ended with the last pool.
    dropped: BTreeSet<NodeId>,
}

impl Pools {
    pub fn new(cx: &mut Context, now: Time, saved: Vec<SavedRow>) -> Self {
        let seat = cx.config.seat.as_deref().and_then(Seat::parse);
        let mut pools = Self {
            gateway: Gateway::default(),
            member: seat.map(|it| Member::new(now, it)),
            saved,
            counted: now,
            wakes_at: None,
            guests: None,
            dropped: BTreeSet::new(),
        };
        pools.follow_config(cx);
        pools
    }

    pub fn follow_config(&mut self, cx: &mut Context) {
        let Some(policy) = cx.config.policy.clone() else { return };
        match &mut cx.roll {
            None if policy.pools.is_empty() => return,
            None => cx.roll = Some(Roll::new(cx.config.id, policy, &std::mem::take(&mut self.saved))),
            Some(roll) => roll.follow(policy),
        }
        self.hear_all(cx);
        self.guests = None;
        if let Some(mut roll) = cx.roll.take_if(|it| it.is_idle()) {
            (self.dropped, self.gateway) = (roll.take_changed(), Gateway::default());
            cx.out.update(Update::Roll(Vec::new()));
        }
    }

    /// Call it when the node's record or route has come, before any other part reads that record.
    pub fn hear(&mut self, cx: &mut Context, node: NodeId) {
        let Some(roll) = &mut cx.roll else { return };
        let Some((bytes, has_left)) = cx.router.record(node).and_then(Record::seat) else { return };
        let known = roll.seat(node).filter(|it| it.bytes() == bytes).cloned();
        if known.is_some() && self.wakes_at.is_some() && !has_left {
            return;
        }
        let seat = known.or_else(|| Seat::decode(bytes).map(Arc::new)).filter(|it| it.id == node);
        if seat.is_some_and(|it| roll.hear(&it)) && has_left {
            roll.hear_goodbye(node);
        }
    }

    fn hear_all(&mut self, cx: &mut Context) {
        Vec::from_iter(cx.routed.iter().copied()).into_iter().for_each(|node| self.hear(cx, node));
        if let Some((roll, member)) = cx.roll.as_mut().zip(self.member.as_ref()) {
            roll.hear(&member.seat);
        }
    }

    /// Takes a server's request, or a gateway's reply.
    pub fn take_visit(
        &mut self,
        cx: &mut Context,
        now: Time,
        visits: &mut Visits,
        heard: &Heard,
        frame: &[u8],
    ) {
        if let Some(request) = Request::decode(frame) {
            self.gateway.hear(cx, now, visits, heard, request);
        } else if let Some((member, reply)) = self.member.as_mut().zip(Reply::decode(frame)) {
            member.hear(cx, visits, heard, reply);
        }
    }

    pub fn deadline(&self, cx: &Context) -> Time {
        let count = cx
            .roll
            .as_ref()
            .map_or(Time::NEVER, |_| self.gateway.deadline(cx).min(self.counted + COUNT_EVERY));
        count.min(self.member.as_ref().map_or(Time::NEVER, Member::deadline))
    }

    pub fn advance(&mut self, cx: &mut Context, now: Time, peers: &mut Peers, visits: &mut Visits) {
        if let Some(member) = &mut self.member {
            member.advance(cx, now, peers, visits);
        }
        let Some(roll) = &mut cx.roll else { return self.counted = now };
        let elapsed = now - self.counted;
        if elapsed > MEMBERS_CALL_WITHIN {
            self.gateway.desk.doubt(now, roll);
            self.wakes_at = Some(now + MEMBERS_CALL_WITHIN);
        }
        self.wakes_at.take_if(|it| now >= *it);
        let is_count = elapsed >= COUNT_EVERY;
        if is_count {
            roll.age(if self.wakes_at.is_none() { elapsed.min(COUNT_EVERY * 2) } else { Span::ZERO });
            self.counted = now;
        }
        // What this node hears itself outweighs the word of another.
        if self.gateway.take_answers(cx, now) || is_count {
            self.hear_all(cx);
        }
        self.gateway.advance(cx, now, visits, is_count);
    }

    pub fn remember(&mut self, cx: &mut Context) {
        self.gateway.remember(cx);
    }

    pub fn saved(&mut self, cx: &mut Context, number: u64, is_written: bool) {
        self.gateway.saved(cx, number, is_written);
    }

    /// The ids whose holders may have come, gone or changed.
    pub fn take_changed(&mut self, cx: &mut Context) -> BTreeSet<NodeId> {
        cx.roll.as_mut().map_or_else(|| std::mem::take(&mut self.dropped), Roll::take_changed)
    }

    /// Whether the [peers](Self::peers) may differ from what they were when this was last asked.
    pub fn has_other_guests(&mut self, cx: &Context) -> bool {
        let (guests, is_gateway) = (self.peers(cx), cx.roll.iter().any(|it| it.own_pools().next().is_some()));
        let is_same = self.guests.as_ref() == Some(&guests);
        self.guests = Some(guests);
        is_gateway && !is_same
    }

    /// The members that this node has tunnels for.
    pub fn peers(&self, cx: &Context) -> Vec<(NodeId, PeerConfig)> {
        gateway::peers(cx)
    }

    /// Puts a member's seat in its record.
    pub fn mark(&self, record: &mut Record) {
        if let Some(member) = &self.member {
            record.set_seat(member.seat.bytes(), member.is_leaving());
        }
    }

    /// Fails on a node that is no member. Otherwise the client is answered just before the node stops.
    pub fn leave(&mut self, cx: &mut Context, now: Time, client: ClientId) -> Result<(), &'static str> {
        let member = self.member.as_mut();
        member.map(|it| it.leave(cx, now, client)).ok_or("this node is no member of a pool")
    }

    /// Whether this node's seat has ended, so that it must stop.
    pub fn must_stop(
        &mut self,
        cx: &mut Context,
        now: Time,
        hand_over: impl FnOnce(&mut Context) -> Option<Option<String>>,
    ) -> bool {
        self.member.as_mut().is_some_and(|it| it.must_stop(cx, now, hand_over))
    }
}

/// What it says of itself.
impl Pools {
    pub fn member_status(&self) -> Option<MemberStatus> {
        self.member.as_ref().map(Member::status)
    }

    pub fn status(&self, cx: &Context, now: Time) -> Vec<PoolStatus> {
        self.gateway.status(cx, now)
    }

    pub fn names_in_use(&self, cx: &Context, names: &[u64]) -> NamesInUse {
        cx.roll.as_ref().map(|it| self.gateway.desk.names_in_use(it, names)).unwrap_or_default()
    }

    pub fn page(&self, cx: &Context, pool: &str, from: u16, since: Option<Bookmark>) -> RollPage {
        self.gateway.page(cx, pool, from, since)
    }
}
