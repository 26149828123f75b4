//! Queues the handshakes, hands their key exchanges out as [`KeyWork`], and takes the results.
//!
//! Peers take turns, so a peer's handshake waits for at most one message from each other, however many those send.

use neap_api::text::Plain;
use neap_config::keys::PublicKey;
use neap_core::{LinkId, Time};
use neap_packet::path::{Path, unmapped};
use neap_plane::bump;
use neap_tunnel::{Dialer, Handshake, HandshakeGuard, Refused, Step, Vetted, callee};

use super::peer::sender;
use super::{Overlay, Peers};
use crate::context::Context;
use crate::interface::Output;
use crate::key_work::{Admitted, KeyWork, Party, Pending, Task, Work};

/// So many pieces of work may be out at once. They keep several cores busy for a long turn, and take one about 60 ms.
const MOST_AT_WORK: usize = 512;
/// So many messages of one kind may wait for a peer, and for a share of the strangers. Later ones push out the oldest.
const WAITING_PER_PEER: usize = 8;
const WAITING_PER_SHARE: usize = 50;

/// Only messages that drew on the same budget push each other out, so forged ones cannot displace one with a cookie.
fn kind(it: &Admitted) -> impl PartialEq + use<> {
    (it.evidence, it.is_from_stranger, it.message.is_cookie())
}

impl Peers {
    fn party(&self, link: LinkId) -> Option<Party> {
        self.peers.get(link.index()).map(|peer| Party::Peer { link, serial: peer.serial })
    }

    /// Gives nothing if the peer has been removed meanwhile.
    fn dialer_of(&mut self, party: Party) -> Option<(LinkId, &mut Dialer)> {
        let Party::Peer { link, serial } = party else { return None };
        Some((link, Some(self.get_mut(link)).filter(|peer| peer.serial == serial)?.dialer_mut()?))
    }

    pub fn handshake_guard(&mut self) -> Option<&mut HandshakeGuard> {
        self.handshake_guard.as_mut()
    }

    /// The key and the path of a node that has just called for a tunnel that this one does not have.
    pub fn take_stranger(&mut self) -> Option<(PublicKey, Path)> {
        self.stranger.take()
    }

    pub fn handle_handshake(&mut self, cx: &mut Context, now: Time, message: &Handshake) {
        match self.vet(cx, now, message) {
            Ok(Some((party, admitted))) => self.queue_message(cx, party, admitted.into()),
            Ok(None) => bump(&cx.plane.totals.overload_drops, 1),
            Err(why) => cx.plane.totals.refuse(why),
        }
        self.start_key_work(cx, now);
    }

    /// The peer at the sender's address. Of several tunnels there, it is the one that the message seems to be for, so that
    /// each has a budget of its own.
    fn peer_at(&self, message: &Handshake) -> Option<LinkId> {
        let (mut there, addressee) = (self.addresses.links_at(message.path.remote), message.addressee());
        let is_meant = |&link: &LinkId| match addressee {
            Some((named, _)) => named == link,
            None => self.get(link).dialer().is_some_and(|it| it.locator.admits(&message.path)),
        };
        there.clone().find(is_meant).or_else(|| there.next())
    }

    /// Finds out whose turn a message takes. Gives nothing if the node cannot afford to look at it now.
    fn vet(
        &mut self,
        cx: &mut Context,
        now: Time,
        message: &Handshake,
    ) -> Result<Option<(Party, Admitted)>, Refused> {
        let (path, there) = (message.path, self.peer_at(message));
        let guard = self.handshake_guard.as_mut().ok_or(Refused::Unauthentic)?;
        let budget = there.and_then(|link| self.peers[link.index()].dialer_mut()).map(|it| &mut it.budget);
        let reply = |cookie: &[u8]| sender(&mut cx.out, LinkId(0))(cookie, Path { device: None, ..path });
        let Some(evidence) = guard.vet(now, message, budget, reply)? else { return Ok(None) };
        let (named, vetted) = message.addressee().unzip();
        let party = match named.or(there) {
            Some(link) => self.party(link).ok_or(Refused::Unauthentic)?,
            None => Party::Strangers(guard.share_of(*path.remote.ip())),
        };
        Ok(Some((party, Admitted { message: *message, evidence, is_from_stranger: there.is_none(), vetted })))
    }

    fn queue_message(&mut self, cx: &Context, party: Party, admitted: Box<Admitted>) {
        let most = if matches!(party, Party::Peer { .. }) { WAITING_PER_PEER } else { WAITING_PER_SHARE };
        let its_kind = kind(&admitted);
        let alike = |other: &Pending| matches!(other, Pending::Message(other) if kind(other) == its_kind);
        if self.handshakes.push(party, Pending::Message(admitted), most, alike).is_some() {
            bump(&cx.plane.totals.overload_drops, 1);
        }
    }

    pub(super) fn queue_dial(&mut self, link: LinkId) {
        let is_dial = |it: &Pending| matches!(it, Pending::Dial);
        if let Some(party) = self.party(link).filter(|&party| !self.handshakes.waiting(party).any(is_dial)) {
            self.handshakes.push(party, Pending::Dial, 1, is_dial);
        }
    }

    /// Hands out work for as long as there is room for it.
    pub(super) fn start_key_work(&mut self, cx: &mut Context, now: Time) {
        while self.handshakes.in_service() < MOST_AT_WORK
            && let Some((party, pending)) = self.handshakes.pop()
        {
            match self.prepare(cx, now, party, pending) {
                Some(task) => cx.out.push(Output::KeyWork(KeyWork(Work::Tunnel(party, task)))),
                None => self.handshakes.served(party),
            }
        }
    }

    fn prepare(&mut self, cx: &mut Context, now: Time, party: Party, pending: Pending) -> Option<Task> {
        let received = match pending {
            Pending::Message(call) if call.vetted.is_none() => {
                let identity = self.handshake_guard.as_ref()?.identity();
                return Some(Task::Identify { identity, call, caller: Err(Refused::Unauthentic) });
            }
            Pending::Message(admitted) => Some(admitted.message).zip(admitted.vetted),
            Pending::Dial => None,
        };
        let (link, dialer) = self.dialer_of(party)?;
        dialer.locator.up = cx.is_up(link);
        (received.is_some() || dialer.wants_to_dial(now, cx.config.encryption.rekey))
            .then(|| Task::Step(dialer.begin(now, &mut sender(&mut cx.out, link), received).into()))
    }

    pub fn finish_key_work(
        &mut self,
        cx: &mut Context,
        now: Time,
        overlay: &impl Overlay,
        party: Party,
        task: Task,
    ) {
        let outcome = match task {
            Task::Identify { call, caller, .. } => self.pass_on(cx, now, party, call, caller),
            Task::Step(step) => {
                self.handshakes.served(party);
                self.finish_step(cx, now, overlay, party, *step)
            }
        };
        if let Err(why) = outcome {
            cx.plane.totals.refuse(why);
        }
        self.start_key_work(cx, now);
    }

    /// Queues an initiation for the peer whose key it has turned out to bear.
    fn pass_on(
        &mut self,
        cx: &mut Context,
        now: Time,
        party: Party,
        mut call: Box<Admitted>,
        caller: Result<Vetted, Refused>,
    ) -> Result<(), Refused> {
        call.vetted = caller.as_ref().ok().copied();
        let owner = match call.vetted {
            Some(Vetted::From(key)) => {
                self.caller(cx, now, key, &call.message).and_then(|link| self.party(link))
            }
            _ => None,
        };
        if owner == Some(party) {
            self.handshakes.go_on(party, Pending::Message(call));
        } else {
            self.handshakes.served(party);
            self.queue_message(cx, caller.and(owner.ok_or(Refused::Unauthentic))?, call);
        }
        Ok(())
    }

    /// Gives a step back to its dialer, and brings the link up if keys have been agreed.
    fn finish_step(
        &mut self,
        cx: &mut Context,
        now: Time,
        overlay: &impl Overlay,
        party: Party,
        step: Step,
    ) -> Result<(), Refused> {
        let Some((link, dialer)) = self.dialer_of(party) else { return Ok(()) };
        dialer.locator.up = cx.is_up(link);
        let was_named = dialer.duplicate(now).is_some();
        let (answered, came_by_metered_line) = (step.answered(), step.came_by_metered_line());
        let agreed = dialer.finish(now, &mut sender(&mut cx.out, link), step)?;
        if let Some(address) = dialer.duplicate(now).filter(|_| !was_named).map(unmapped) {
            let name = Plain(&self.get(link).name);
            let remedy = "if that machine is a clone, give it a key and an id of its own; \
                          if it is the peer with a new tunnel, add a [[peer]] for that";
            cx.log.refusal(
                now,
                format_args!("{name}: turning away a duplicate at {address} with the same key; {remedy}"),
            );
        }
        if came_by_metered_line && !cx.is_up(link) {
            self.note_kept_off_metered_line(cx, now, link);
        }
        if let Some(path) = answered {
            self.note_call(now, overlay, link, &path);
        }
        if let Some(path) = agreed {
            self.follow(cx, now, overlay, link, &path, None);
            cx.router.set_carrier(now, link, true);
        }
        Ok(())
    }

    /// The peer that an initiation claims to be from.
    fn caller(&mut self, cx: &mut Context, now: Time, key: PublicKey, call: &Handshake) -> Option<LinkId> {
        let links = self.by_key.get(&key).into_iter().flatten();
        let tunnels = links.filter_map(|&link| Some((link, self.get(link).dialer()?, cx.is_up(link))));
        let link = callee(now, call, &tunnels.collect::<Vec<_>>());
        if !self.by_key.contains_key(&key) {
            self.stranger = Some((key, call.path));
        }
        if link.is_none() {
            let from = unmapped(call.path.remote);
            let is_revoked = cx.config.policy.as_ref().is_some_and(|it| it.revoked_keys.contains(&key));
            let problem = if is_revoked { "which is revoked" } else { "and no peer there has it" };
            cx.log.refusal(now, format_args!("{from} calls with the key {key}, {problem}"));
        }
        link
    }
}
