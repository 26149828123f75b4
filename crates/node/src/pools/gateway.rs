//! A gateway's part: joins its [`Desk`] to the visits, the errands and the disk, and makes peers of the members.

use std::collections::BTreeSet;
use std::task::Poll;

use neap_api::control::pools::{Bookmark, PoolStatus, RollPage};
use neap_api::text::Plain;
use neap_config::keys::PublicKey;
use neap_config::policy::Pool;
use neap_config::{MAX_PEERS, PeerConfig, PeerKind};
use neap_core::{ErrandId, NodeId, Time};
use neap_packet::path::unmapped;
use neap_pool::{Desk, Gate, Question, Refusal, Reply, Request, Roll};

use crate::context::Context;
use crate::policy::{Heard, Visits};
use crate::saved::Update;

#[derive(Default)]
pub struct Gateway {
    pub desk: Desk,
    errands: Vec<(ErrandId, Question)>,
    /// The roll's revision that was last given to the state.
    remembered: u64,
    /// The number of the save that is under way, and the revision in it.
    saving: Option<(u64, u64)>,
}

pub fn peers(cx: &Context) -> Vec<(NodeId, PeerConfig)> {
    let Some(roll) = cx.roll.as_ref().filter(|it| it.own_pools().next().is_some()) else { return Vec::new() };
    let mut names = BTreeSet::from_iter(cx.config.peers.iter().map(|it| it.name.clone()));
    let own = cx.config.encryption.key.as_ref().map(|it| it.public);
    let mut keys = BTreeSet::from_iter(cx.config.peers.iter().flat_map(|it| it.kind.keys()).chain(own));
    let guests = roll.guests(|it| cx.routed.contains(&it)).into_iter();
    let peers = guests.filter(|it| own.is_some() && keys.insert(it.pass.key)).map(|seat| {
        // A tunnel's name is this node's own affair, so one that is taken costs the member nothing.
        let mut name = seat.pass.name.clone();
        while !names.insert(name.clone()) {
            name += &format!("@{}", seat.id);
        }
        let kind = PeerKind::Encrypted { key: seat.pass.key, next_key: None, endpoint: None, bind: None };
        (seat.id, PeerConfig { name, kind, bandwidth: None, metered: None })
    });
    peers.take(MAX_PEERS.saturating_sub(cx.config.peers.len())).collect()
}

fn send(
    cx: &mut Context,
    now: Time,
    visits: &mut Visits,
    caller: PublicKey,
    request: &Request,
    reply: &Reply,
) {
    let Some((visit, path)) = visits.last_for_pool(caller) else { return };
    match *reply {
        Reply::Seated(_) => visits.let_in(visit),
        // A member that is left out calls any node, for the policy.
        Reply::Refused(Refusal::NoGateway) if request.seat().is_some() => {}
        Reply::Refused(why) if !why.is_passing() || why == Refusal::Unsaved => {
            let (name, from) = (Plain(&request.pass().name), unmapped(path.remote));
            cx.log.refusal(now, format_args!("not admitting {name} from {from}: {why}"));
        }
        _ => {}
    }
    visits.send(visit, &reply.encode());
}

impl Gateway {
    pub fn hear(
        &mut self,
        cx: &mut Context,
        now: Time,
        visits: &mut Visits,
        heard: &Heard,
        request: Request,
    ) {
        let policy = cx.config.policy.as_ref();
        if policy.is_some_and(|it| request.is_of_a_member(heard.key, it)) {
            visits.let_in(heard.visit);
            // The reply may take a while, and a member that is starting must not miss a revocation meanwhile.
            if matches!(request, Request::Keep(_)) {
                visits.compare_policies(heard.visit, &cx.config);
            }
        }
        let outcome = match (&mut cx.roll, policy) {
            (Some(roll), _) => self.desk.hear(now, roll, heard.key, request.clone()),
            (None, Some(policy)) => request.pass().pool(policy).map(drop),
            (None, None) => Err(Refusal::NoPolicy),
        };
        if let Err(why) = outcome {
            send(cx, now, visits, heard.key, &request, &Reply::Refused(why));
        }
    }

    /// Passes on the answers of other nodes. Says whether there were any.
    pub fn take_answers(&mut self, cx: &mut Context, now: Time) -> bool {
        let count = self.errands.len();
        for (id, question) in std::mem::take(&mut self.errands) {
            match (cx.router.poll_errand(now, id), &mut cx.roll) {
                (Poll::Ready(answer), Some(roll)) => {
                    self.desk.hear_answer(now, roll, question, answer.as_deref())
                }
                _ => self.errands.push((id, question)),
            }
        }
        self.errands.len() < count
    }

    /// Call it at the desk's deadline, and with `is_count` whenever the members' silence has been counted.
    pub fn advance(&mut self, cx: &mut Context, now: Time, visits: &mut Visits, is_count: bool) {
        let Context { roll: Some(roll), config, router, routed, wall, .. } = cx else { return };
        if let Some(key) = config.encryption.key.as_ref().filter(|_| is_count || now >= self.desk.deadline())
        {
            let table = router.table();
            let is_neighbour = |node| {
                table.next_hop(node).and_then(|it| table.port(it)).is_some_and(|it| it.neighbour == node)
            };
            let gate = Gate { key, wall: *wall, routed, is_neighbour: &is_neighbour };
            for question in self.desk.advance(now, &gate, roll) {
                let request = serde_json::to_vec(&question.errand).expect("plain data serialises");
                self.errands
                    .push((router.start_errand(now, question.node, request, question.patience), question));
            }
        }
        let has_news = roll.revision() != self.remembered && roll.own_pools().next().is_some();
        if self.saving.is_none() && (self.desk.awaits_disk() || is_count && has_news) {
            self.remember(cx);
            cx.out.save();
            self.saving = Some((cx.out.last_save, self.remembered));
        }
        for (request, reply) in cx.roll.as_mut().map(|it| self.desk.take_replies(it)).unwrap_or_default() {
            send(cx, now, visits, request.pass().key, &request, &reply);
        }
    }

    pub fn deadline(&self, cx: &Context) -> Time {
        if cx.config.encryption.key.is_some() { self.desk.deadline() } else { Time::NEVER }
    }

    pub fn remember(&mut self, cx: &mut Context) {
        if let Some(roll) = &cx.roll {
            self.remembered = roll.revision();
            cx.out.update(Update::Roll(roll.save()));
        }
    }

    pub fn saved(&mut self, cx: &mut Context, number: u64, is_written: bool) {
        if let Some(((_, revision), roll)) = self.saving.take_if(|it| it.0 <= number).zip(cx.roll.as_mut()) {
            self.desk.saved(roll, revision, is_written);
        }
    }

    pub fn page(&self, cx: &Context, pool: &str, from: u16, since: Option<Bookmark>) -> RollPage {
        cx.roll.as_ref().map(|it| self.desk.page(it, pool, NodeId(from), since)).unwrap_or_default()
    }

    pub fn status(&self, cx: &Context, now: Time) -> Vec<PoolStatus> {
        let status = |roll: &Roll, pool: &Pool| PoolStatus {
            name: pool.name.clone(),
            size: pool.size,
            members: roll.count(pool),
            catching_up: !self.desk.has_caught_up(now, roll, pool),
        };
        cx.roll.iter().flat_map(|roll| roll.own_pools().map(|pool| status(roll, pool))).collect()
    }
}
