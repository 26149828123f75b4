//! Keeps each server's request until the gateway knows enough to answer it, and has stored what the answer confirms.
//!
//! Gateways that reach each other admit by turns. One first *claims* its turn, which shows in its answers. It then reads the
//! pool's other gateways, and asks those of other pools about the name. Of two that do so at once, at least one sees the other's
//! claim or the member that it has led to. The one with the higher id then withdraws, and tries again later. So together they
//! keep to a pool's size, and give no name out twice.

use std::collections::BTreeMap;
use std::sync::Arc;

use neap_api::control::errand::Errand;
use neap_api::control::pools::{Bookmark, NamesInUse, RollPage};
use neap_config::keys::PublicKey;
use neap_config::policy::{Policy, Pool, digest};
use neap_core::{NodeId, Span, Time};

use crate::frame::{Refusal, Reply, Request};
use crate::gate::{Gate, Verdict};
use crate::inquiry::{Inquiry, Question, READ_EVERY};
use crate::names::{Names, Standing};
use crate::roll::Roll;
use crate::seat::{Pass, Seat};

/// A request that is still undecided after this long is refused for now, so that no claim or answer outlives its reasons.
const DECIDED_WITHIN: Span = Span::secs(4);
/// So many claims fit a page.
pub(crate) const MOST_PETITIONS: usize = 256;

struct Petition {
    request: Request,
    came: Time,
    stage: Stage,
}

enum Stage {
    New,
    /// It waits until the other gateways have been read at that time or later.
    Looking(Time),
    /// The same, with a claim.
    Claiming(Time),
    /// It waits until this revision of the roll is on the disk.
    Saving(Reply, u64),
    Done(Reply),
}

#[derive(Default)]
pub struct Desk {
    /// Each server's latest request, by its key.
    petitions: BTreeMap<PublicKey, Petition>,
    inquiry: Inquiry,
    names: Names,
    /// The roll's latest revision that is on the disk.
    stored: u64,
    /// The ids that it has given out and has yet to store, each with the revision. No other gateway hears of these, as it could
    /// confirm a seat that this one then forgets.
    unstored: BTreeMap<NodeId, u64>,
    /// It differs from run to run, as revisions begin anew.
    run: Option<u32>,
    /// Something has happened since the last [`Self::advance`].
    is_due: bool,
}

/// The request's pool, if this node is one of its gateways.
fn pool_of<'a>(policy: &'a Policy, me: NodeId, request: &Request) -> Result<&'a Pool, Refusal> {
    Some(request.pass().pool(policy)?).filter(|it| it.gateways.contains(&me)).ok_or(Refusal::NoGateway)
}

impl Petition {
    /// A member that waits asks again and again, so for its refusal a reading that was made anyway will do.
    fn likely_since(&self, reply: &Reply) -> Time {
        match reply {
            Reply::Refused(why) if why.is_passing() || self.request.seat().is_some() => {
                Time(self.came.0.saturating_sub(READ_EVERY.0))
            }
            _ => self.came,
        }
    }

    fn wanted(&self) -> Option<Time> {
        if let Stage::Looking(since) | Stage::Claiming(since) = self.stage { Some(since) } else { None }
    }

    fn is_keep(&self) -> bool {
        matches!(self.request, Request::Keep(_))
    }

    /// A seat that a server has asked for, or has given back, is confirmed only once the disk has that.
    fn answer(&self, roll: &mut Roll, reply: Reply) -> Stage {
        match (&self.request, &reply) {
            (Request::Seek { .. }, Reply::Seated(seat)) => _ = roll.enter(seat),
            (Request::Seek { lost: Some(_), .. }, Reply::NoSeat { .. }) => {}
            _ => return Stage::Done(reply),
        }
        Stage::Saving(reply, roll.revision())
    }
}

impl Desk {
    /// Takes the request of a `caller` that has proved that it has this key. The reply comes from [`Self::take_replies`], unless
    /// this fails. A later request takes the place of one that is still open.
    pub fn hear(
        &mut self,
        now: Time,
        roll: &mut Roll,
        caller: PublicKey,
        request: Request,
    ) -> Result<(), Refusal> {
        if self.petitions.get(&caller).is_some_and(|it| it.request == request) {
            return Ok(());
        }
        let pass = request.pass();
        pass.pool(&roll.policy)?;
        if pass.key != caller || !request.seat().map_or_else(|| pass.is_authentic(), Seat::is_authentic) {
            return Err(Refusal::Altered);
        }
        pool_of(&roll.policy, roll.me, &request)?;
        if self.petitions.len() >= MOST_PETITIONS && !self.petitions.contains_key(&caller) {
            return Err(Refusal::CatchingUp);
        }
        if let Request::Seek { lost: Some(seat), .. } = &request {
            roll.take_back(seat);
        }
        self.petitions.insert(caller, Petition { request, came: now, stage: Stage::New });
        self.is_due = true;
        Ok(())
    }

    /// Takes the JSON that another node has answered with, or nothing if the errand has failed.
    pub fn hear_answer(&mut self, now: Time, roll: &mut Roll, question: Question, answer: Option<&[u8]>) {
        match &question.errand {
            Errand::Names { names } => {
                self.names.hear_answer(roll.me, &question, names, answer.unwrap_or_default())
            }
            _ => self.inquiry.hear_answer(now, roll, question, answer),
        }
        self.is_due = true;
    }

    /// This node has stood still for longer than [`MEMBERS_CALL_WITHIN`](crate::MEMBERS_CALL_WITHIN).
    pub fn doubt(&mut self, now: Time, roll: &mut Roll) {
        roll.doubt();
        self.inquiry.doubt(now);
        self.is_due = true;
    }

    /// When [`Self::advance`] is next needed. Call that also when the policy or the routes have changed.
    pub fn deadline(&self) -> Time {
        if self.is_due { Time(0) } else { self.inquiry.deadline.min(self.names.deadline) }
    }

    /// Decides what can be decided, and gives the errands to start.
    pub fn advance(&mut self, now: Time, gate: &Gate<'_>, roll: &mut Roll) -> Vec<Question> {
        self.is_due = false;
        self.run.get_or_insert_with(|| digest(format!("{} {}", gate.wall, now.0).as_bytes()) as u32);
        self.inquiry.follow(now, gate, roll);
        let mut open = Vec::from_iter(std::mem::take(&mut self.petitions));
        open.sort_by_key(|(_, it)| it.came);
        // A member that shows its seat may be running, so no server that has called after it is given an id before it.
        let mut showing = Vec::new();
        for (key, mut petition) in open {
            let is_behind = !petition.is_keep() && showing.contains(&petition.request.pass().invitation.pool);
            // A reading may have brought a seat that another gateway has given, and perhaps confirmed.
            let lacks_seat = matches!(petition.stage, Stage::Claiming(_))
                && roll.members().all(|it| it.pass.key != key || it.pass != *petition.request.pass());
            if let Some(stage) = self.step(now, gate, roll, &petition, is_behind) {
                if let (true, Stage::Saving(Reply::Seated(seat), revision)) = (lacks_seat, &stage) {
                    self.unstored.insert(seat.id, *revision);
                }
                petition.stage = stage;
            }
            if petition.is_keep() && petition.wanted().is_some() {
                showing.push(petition.request.pass().invitation.pool.clone());
            }
            self.petitions.insert(key, petition);
        }
        let (open, policy) = (self.petitions.values(), &roll.policy);
        let wanted = open.clone().filter_map(|it| Some((it.wanted()?, &*it.request.pass().invitation.pool)));
        let claims = open.filter_map(|it| match (&it.stage, it.request.pass()) {
            (&Stage::Claiming(since), pass) => Some((pass.name_digest, pass.pool(policy).ok()?, since)),
            _ => None,
        });
        let mut questions = self.names.poll(now, &Vec::from_iter(claims), policy, gate.routed);
        questions.extend(self.inquiry.poll(now, &Vec::from_iter(wanted)));
        questions
    }

    /// The petition's next stage, if it moves on.
    fn step(
        &self,
        now: Time,
        gate: &Gate<'_>,
        roll: &mut Roll,
        it: &Petition,
        is_behind: bool,
    ) -> Option<Stage> {
        let (policy, refuse) = (roll.policy.clone(), |why| Some(Stage::Done(Reply::Refused(why))));
        let is_overdue = now - it.came >= DECIDED_WITHIN;
        let pool = match (&it.stage, pool_of(&policy, roll.me, &it.request)) {
            (Stage::Saving(_, wanted), _) if is_overdue && *wanted > self.stored => {
                return refuse(Refusal::Unsaved);
            }
            _ if is_overdue => return refuse(Refusal::CatchingUp),
            (Stage::Saving(..) | Stage::Done(_), _) => return None,
            (_, Err(why)) => return refuse(why),
            (_, Ok(pool)) => pool,
        };
        let has_listened = self.inquiry.has_listened(now, roll, pool);
        let has_read = |since| has_listened && self.inquiry.has_read_gateways_since(since, pool);
        if it.wanted().is_some_and(|since| !has_read(since))
            && !it.request.seat().is_some_and(|it| roll.holds(it))
        {
            return None;
        }
        let rival = self.inquiry.rival(pool);
        Some(match (gate.judge(roll, pool, &it.request, has_listened), &it.stage) {
            (Verdict::Certain(reply), _) => it.answer(roll, reply),
            (Verdict::Likely(Reply::Refused(_)) | Verdict::Admit, _)
                if !it.is_keep() && !self.inquiry.has_caught_up(now, roll, pool) =>
            {
                return refuse(Refusal::CatchingUp);
            }
            (Verdict::Likely(reply), _) => match it.likely_since(&reply) {
                since if has_read(since) => it.answer(roll, reply),
                since => Stage::Looking(since),
            },
            // Most seats that a gateway does not know are another's, and need no claim once that has been read.
            (Verdict::Admit, Stage::New) if it.is_keep() => Stage::Looking(now),
            (Verdict::Admit, Stage::New) => Stage::Claiming(now),
            (Verdict::Admit, _) if rival.is_some_and(|it| it < roll.me) => Stage::Looking(now),
            (Verdict::Admit, &Stage::Claiming(since)) if rival.is_none() && !is_behind && has_read(since) => {
                match self.names.standing(
                    now,
                    (it.request.pass().name_digest, pool, since),
                    &policy,
                    gate.routed,
                )? {
                    Standing::Free => {
                        let reply =
                            gate.admit(roll, pool, &it.request).map_or_else(Reply::Refused, Reply::Seated);
                        it.answer(roll, reply)
                    }
                    Standing::Claimed { by_lower: false } => Stage::Claiming(now),
                    Standing::Claimed { by_lower: true } => return refuse(Refusal::CatchingUp),
                    Standing::Taken => return refuse(Refusal::Name),
                }
            }
            (Verdict::Admit, _) => Stage::Claiming(now),
        })
    }

    /// Whether an answer waits for the roll to be saved.
    pub fn awaits_disk(&self) -> bool {
        self.petitions.values().any(|it| matches!(it.stage, Stage::Saving(_, wanted) if wanted > self.stored))
    }

    /// Takes the outcome of saving this [revision](Roll::revision) of the roll.
    pub fn saved(&mut self, roll: &mut Roll, revision: u64, is_written: bool) {
        if is_written {
            return self.stored = self.stored.max(revision);
        }
        // Nobody has heard of these seats, and they must not keep their servers from trying again with other keys.
        let withdrawn = Vec::from_iter(self.unstored.extract_if(.., |_, it| *it <= revision).map(|it| it.0));
        withdrawn.iter().for_each(|&id| roll.hear_goodbye(id));
        for petition in self.petitions.values_mut() {
            let Stage::Saving(reply, wanted) = &petition.stage else { continue };
            let is_withdrawn = matches!(reply, Reply::Seated(seat) if withdrawn.contains(&seat.id));
            if is_withdrawn || (self.stored + 1..=revision).contains(wanted) {
                petition.stage = Stage::Done(Reply::Refused(Refusal::Unsaved));
            }
        }
    }

    /// The requests that have been decided, each with its reply.
    pub fn take_replies(&mut self, roll: &mut Roll) -> Vec<(Request, Reply)> {
        self.unstored.extract_if(.., |_, it| *it <= self.stored).for_each(|(id, _)| roll.revise(id));
        let mut replies = Vec::new();
        self.petitions.retain(|_, it| {
            let reply = match &it.stage {
                Stage::Saving(reply, wanted) if *wanted <= self.stored => reply,
                Stage::Done(reply) => reply,
                _ => return true,
            };
            // The place is held from now on, which the other gateways must hear even if the server has only just asked.
            if let (Stage::Saving(..), Reply::Seated(seat)) = (&it.stage, reply) {
                roll.enter(seat);
                roll.revise(seat.id);
            }
            replies.push((it.request.clone(), reply.clone()));
            false
        });
        replies
    }

    /// The servers that it is about to admit.
    fn claims(&self) -> impl Iterator<Item = &Pass> {
        let claiming = self.petitions.values().filter(|it| match &it.stage {
            Stage::Saving(Reply::Seated(seat), _) => self.unstored.contains_key(&seat.id),
            stage => matches!(stage, Stage::Claiming(_)),
        });
        claiming.map(|it| it.request.pass())
    }

    /// The answer to another gateway's [`Errand::Names`].
    pub fn names_in_use(&self, roll: &Roll, names: &[u64]) -> NamesInUse {
        let among = |pass: &Pass| Some(pass.name_digest.0).filter(|it| names.contains(it));
        let is_own = |it: &&Arc<Seat>| roll.own_pools().any(|pool| pool.block_of(it.id).is_some());
        let named =
            roll.members().filter(|it| among(&it.pass).is_some() && !self.unstored.contains_key(&it.id));
        let taken = named.filter(is_own).map(|it| it.pass.name_digest.0).collect();
        NamesInUse { taken, claimed: self.claims().filter_map(among).collect() }
    }

    /// The answer to another node's [`Errand::Roll`].
    pub fn page(&self, roll: &Roll, pool: &str, from: NodeId, since: Option<Bookmark>) -> RollPage {
        let run = self.run.filter(|_| roll.own_pools().any(|it| it.name == pool));
        let mut page = roll.page(
            pool,
            from,
            since.filter(|it| Some(it.0) == run).map_or(0, |it| it.1.saturating_add(1)),
        );
        page.rows.retain(|it| !self.unstored.contains_key(&NodeId(it.0)));
        let passes = self.claims().filter(|it| it.invitation.pool == pool);
        RollPage {
            claims: passes.map(|it| it.name_digest.0).collect(),
            bookmark: run.map(|it| Bookmark(it, roll.revision())),
            ..page
        }
    }

    /// Whether this gateway knows enough to give out the pool's ids.
    pub fn has_caught_up(&self, now: Time, roll: &Roll, pool: &Pool) -> bool {
        self.inquiry.has_caught_up(now, roll, pool)
    }
}
