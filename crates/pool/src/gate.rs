//! A gateway's answer to a server. Any gateway takes a seat that it is shown, but each gives out only the ids of its own blocks.

use std::sync::Arc;

use jiff::Timestamp;
use neap_config::keys::{PrivateKey, PublicKey};
use neap_config::policy::Pool;
use neap_core::NodeId;

use crate::frame::{Refusal, Reply, Request};
use crate::roll::Roll;
use crate::seat::{Pass, Seat};

/// What a gateway knows at the moment, besides its roll.
pub struct Gate<'a> {
    pub me: NodeId,
    pub key: &'a PrivateKey,
    pub wall: Timestamp,
    /// See [`Inquiry::has_caught_up`](crate::Inquiry::has_caught_up).
    pub has_caught_up: &'a dyn Fn(&Pool) -> bool,
    pub is_routed: &'a dyn Fn(NodeId) -> bool,
}

impl Gate<'_> {
    /// The `caller` has proved that it has that key.
    pub fn answer(&self, roll: &mut Roll, caller: PublicKey, request: &Request) -> Reply {
        self.decide(roll, caller, request).unwrap_or_else(Reply::Refused)
    }

    fn decide(&self, roll: &mut Roll, caller: PublicKey, request: &Request) -> Result<Reply, Refusal> {
        let (policy, pass) = (roll.policy.clone(), request.pass());
        let pool = pass.pool(&policy)?;
        if pass.key != caller || !request.seat().map_or_else(|| pass.is_authentic(), Seat::is_authentic) {
            return Err(Refusal::Altered);
        }
        if !pool.gateways.contains(&self.me) {
            return Err(Refusal::NoGateway);
        }
        match request {
            Request::Keep(seat) if seat.pool(&policy).is_some() && !roll.has_ended(seat) => {
                return self.take(roll, pool, seat.clone());
            }
            Request::Seek { lost: Some(seat), .. } if roll.seat(seat.id) == Some(seat) => {
                roll.hear_goodbye(seat.id)
            }
            _ => {}
        }
        // A server asks again if an answer was lost, or if it has started from an old disk.
        let own = roll.members().find(|it| it.pass == *pass && it.is_authentic()).cloned();
        match (own, request) {
            (Some(seat), _) => self.take(roll, pool, seat),
            (None, Request::Seek { lost, wants_one: true, .. }) => {
                let was_member =
                    lost.as_ref().is_some_and(|it| it.pool(&policy).is_some()) || roll.remembers(pass);
                let invitation = &pass.invitation;
                if !was_member && (self.wall >= invitation.expires || invitation.signer != policy.signer()) {
                    return Err(Refusal::Expired);
                }
                check_room(roll, pool, pass, None)?;
                let seat = self.give(roll, pool, pass)?;
                self.take(roll, pool, seat.into())
            }
            _ => {
                let is_first = pool.gateways.iter().all(|&it| it >= self.me || !(self.is_routed)(it));
                Ok(Reply::NoSeat { is_first })
            }
        }
    }

    /// Makes the seat its server's only one.
    fn take(&self, roll: &mut Roll, pool: &Pool, seat: Arc<Seat>) -> Result<Reply, Refusal> {
        check_room(roll, pool, &seat.pass, Some(&seat))?;
        if !roll.hear(&seat) {
            return Err(Refusal::NoId);
        }
        let others = roll.members().filter(|it| it.pass.key == seat.pass.key && it.id != seat.id);
        Vec::from_iter(others.map(|it| it.id)).into_iter().for_each(|id| roll.hear_goodbye(id));
        Ok(Reply::Seated(seat))
    }

    /// Takes the id that has been unused for longest, as its address may live on in DNS and in other hosts' connections.
    fn give(&self, roll: &Roll, pool: &Pool, pass: &Pass) -> Result<Seat, Refusal> {
        if !(self.has_caught_up)(pool) {
            return Err(Refusal::CatchingUp);
        }
        let blocks =
            pool.blocks.iter().filter(|it| it.gateway == self.me && it.keys.contains(&self.key.public));
        let ids = blocks.flat_map(|it| it.numbers()).map(NodeId).filter(|&id| !(self.is_routed)(id));
        // The key decides among those that were never used. So a gateway that has forgotten all seldom repeats its last choice.
        let lot = u16::from_be_bytes([pass.key.0[0], pass.key.0[1]]) | 1;
        let vacant = ids.filter_map(|id| Some((roll.vacancy(id)?, id)));
        let ((_, last), id) =
            vacant.max_by_key(|&((unused, _), id)| (unused, id.0.wrapping_mul(lot))).ok_or(Refusal::NoId)?;
        let clock = self.wall.as_millisecond().try_into().unwrap_or(0);
        Ok(Seat::sign(pass, id, last.saturating_add(1).max(clock), self.key))
    }
}

/// Fails if the server's name is another's, or if it would be one too many. It may have a `seat` already.
fn check_room(roll: &Roll, pool: &Pool, pass: &Pass, seat: Option<&Seat>) -> Result<(), Refusal> {
    let (name, is_counted) = (pass.name.to_lowercase(), seat.is_some_and(|it| roll.is_present(it.id)));
    let is_senior = |rival: &Seat| is_counted && seat.is_some_and(|it| it.generation < rival.generation);
    let mut rivals =
        roll.members().filter(|it| it.pass.key != pass.key && it.pass.name.to_lowercase() == name);
    if roll.policy.nodes.values().any(|it| it.name.to_lowercase() == name)
        || rivals.any(|it| it.is_authentic() && !is_senior(it))
    {
        return Err(Refusal::Name);
    }
    let own = roll.members().filter(|it| it.pass.key == pass.key && pool.block_of(it.id).is_some()).count();
    if !is_counted && roll.count(pool) - own >= pool.size.into() { Err(Refusal::Full) } else { Ok(()) }
}
