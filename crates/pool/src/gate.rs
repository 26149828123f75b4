//! What a gateway's roll says to a server's request. Any gateway takes a seat that it is shown, but each gives out only the ids
//! of its own blocks. The [`Desk`](crate::Desk) sees to it that the roll is fresh enough for each verdict.

use std::collections::BTreeSet;
use std::sync::Arc;

use jiff::Timestamp;
use neap_config::keys::PrivateKey;
use neap_config::policy::Pool;
use neap_core::NodeId;

use crate::frame::{Refusal, Reply, Request};
use crate::roll::Roll;
use crate::seat::{Pass, Seat};

/// What a gateway knows at the moment, besides its roll.
pub struct Gate<'a> {
    pub key: &'a PrivateKey,
    pub wall: Timestamp,
    /// The other nodes that it reaches.
    pub routed: &'a BTreeSet<NodeId>,
    pub is_neighbour: &'a dyn Fn(NodeId) -> bool,
}

pub(crate) enum Verdict {
    /// It holds whatever other nodes know.
    Certain(Reply),
    /// It holds unless other nodes know better.
    Likely(Reply),
    /// The server may become a member.
    Admit,
}

impl Gate<'_> {
    /// The request must be authentic, and this node a gateway of its pool. See
    /// [`has_listened`](crate::inquiry::Inquiry::has_listened).
    pub(crate) fn judge(
        &self,
        roll: &mut Roll,
        pool: &Pool,
        request: &Request,
        has_listened: bool,
    ) -> Verdict {
        let (policy, pass) = (roll.policy.clone(), request.pass());
        let refuse = |why| Verdict::Likely(Reply::Refused(why));
        // Blocks and their keys are only ever added, so such a seat was given under a later policy.
        if request.seat().is_some_and(|it| it.given_in(&policy).is_none()) {
            return Verdict::Certain(Reply::Refused(Refusal::CatchingUp));
        }
        let stands =
            matches!(request, Request::Keep(seat) if seat.pool(&policy).is_some() && !roll.has_ended(seat));
        // A server asks again if an answer was lost, or if it has started from an old disk.
        let own = roll.members().filter(|it| !stands && it.pass == *pass && it.is_authentic());
        let own = own.max_by_key(|it| it.generation).cloned();
        match (request, own) {
            (Request::Keep(seat), _) if stands && roll.holds(seat) => {
                if roll.is_unsure(seat.id) && !has_listened {
                    return Verdict::Likely(Reply::Seated(seat.clone()));
                }
                if roll.is_name_taken(pass, Some(seat)) {
                    return Verdict::Certain(Reply::Refused(Refusal::Name));
                }
                roll.hear(seat);
                // Only the server knows which of two seats it has taken.
                let others = roll.members().filter(|it| it.pass.key == pass.key && it.id != seat.id);
                Vec::from_iter(others.map(|it| it.id)).into_iter().for_each(|id| roll.hear_goodbye(id));
                Verdict::Certain(Reply::Seated(seat.clone()))
            }
            // A seat that has never been stored has been kept from the other gateways, which may have given its place away.
            (Request::Seek { .. }, Some(own)) if !roll.has_run(own.id) => {
                check_room(roll, pool, pass).map_or_else(refuse, |()| Verdict::Likely(Reply::Seated(own)))
            }
            (_, Some(own)) => Verdict::Likely(Reply::Seated(own)),
            (Request::Keep(seat), None) if !stands => {
                Verdict::Likely(Reply::NoSeat { is_first: self.is_first(roll, pool, Some(seat)) })
            }
            (Request::Keep(_), None) => check_room(roll, pool, pass).map_or_else(refuse, |()| Verdict::Admit),
            (Request::Seek { lost, wants_one: false, .. }, None) => {
                Verdict::Certain(Reply::NoSeat { is_first: self.is_first(roll, pool, lost.as_deref()) })
            }
            (Request::Seek { lost, .. }, None) => {
                let was_member = lost.as_ref().is_some_and(|it| !policy.revoked_keys.contains(&it.issuer));
                let invitation = &pass.invitation;
                let has_expired = self.wall >= invitation.expires || invitation.signer != policy.signer();
                if has_expired && !was_member && !roll.remembers(pass) {
                    return refuse(Refusal::Expired);
                }
                let id = check_room(roll, pool, pass).and_then(|()| self.choose_id(roll, pool, request));
                id.map_or_else(refuse, |_| Verdict::Admit)
            }
        }
    }

    /// Carries out [`Verdict::Admit`].
    pub(crate) fn admit(
        &self,
        roll: &mut Roll,
        pool: &Pool,
        request: &Request,
    ) -> Result<Arc<Seat>, Refusal> {
        let seat = match request {
            Request::Keep(seat) => seat.clone(),
            Request::Seek { pass, .. } => {
                let (id, highest) = self.choose_id(roll, pool, request)?;
                let clock = self.wall.as_millisecond().try_into().unwrap_or(0);
                // A gateway that has forgotten a seat, and whose clock is behind, must not repeat its generation.
                let next = highest.saturating_add(1 + u64::from(pass.key.0[3]));
                Seat::sign(pass, id, next.max(clock), self.key).into()
            }
        };
        if !roll.enter(&seat) {
            return Err(Refusal::NoId);
        }
        roll.end_rivals_of(&seat);
        Ok(seat)
    }

    /// Whether the server is to ask this gateway for a seat. That is the one which can give it the id that it has `lost`, or else
    /// the one with the lowest id.
    fn is_first(&self, roll: &Roll, pool: &Pool, lost: Option<&Seat>) -> bool {
        let is_there =
            |it: &NodeId| pool.gateways.contains(it) && (*it == roll.me || self.routed.contains(it));
        let block = lost.filter(|it| !roll.is_present(it.id)).and_then(|it| pool.block_of(it.id));
        block.iter().map(|it| &it.gateway).chain(&pool.gateways).find(|it| is_there(it)) == Some(&roll.me)
    }

    /// Gives an id and its highest generation so far. That is the one which the server has lost, if it is free. Otherwise it is
    /// the one that has been unused for longest, as an address may live on in DNS and in other hosts' connections.
    fn choose_id(&self, roll: &Roll, pool: &Pool, request: &Request) -> Result<(NodeId, u64), Refusal> {
        let blocks =
            pool.blocks.iter().filter(|it| it.gateway == roll.me && it.keys.contains(&self.key.public));
        let ids = blocks.flat_map(|it| it.numbers()).map(NodeId);
        // A policy of 0.5.0 may have set aside only ids that lie in a node's network. No node's own address is given in any case.
        let is_bound = ids.clone().all(|id| roll.policy.claim_on(id).is_some());
        let is_usable =
            |id| roll.policy.claim_on(id).is_none_or(|it| is_bound && it.prefix_len() < it.max_prefix_len());
        let ids = ids.filter(|&id| !self.routed.contains(&id) && is_usable(id));
        // The key decides among those that were never used. So a gateway that has forgotten all seldom repeats its last choice.
        let (key, lost) = (request.pass().key.0, request.seat());
        let lot = u16::from_be_bytes([key[0], key[1]]) | 1;
        let vacant = ids.filter_map(|id| Some((roll.vacancy(id)?, id)));
        let lost_with = |id| lost.filter(|it| it.id == id).map(|it| it.generation);
        let best = vacant.max_by_key(|&((unused, _), id)| (lost_with(id), unused, id.0.wrapping_mul(lot)));
        let ((_, highest), id) = best.ok_or(Refusal::NoId)?;
        Ok((id, highest.max(lost_with(id).unwrap_or(0))))
    }
}

/// Fails if the server's name is another's, or if it would be one too many.
fn check_room(roll: &Roll, pool: &Pool, pass: &Pass) -> Result<(), Refusal> {
    if roll.is_name_taken(pass, None) {
        return Err(Refusal::Name);
    }
    let own = roll.members().filter(|it| it.pass.key == pass.key && pool.block_of(it.id).is_some()).count();
    if roll.count(pool) - own >= pool.size.into() { Err(Refusal::Full) } else { Ok(()) }
}
