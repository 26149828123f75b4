//! A gateway's part: answers the servers that call, asks other nodes for their rolls, and makes peers of the members.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;

use neap_api::control::errand::Errand;
use neap_api::control::pools::{PoolStatus, RollPage};
use neap_api::text::Plain;
use neap_config::policy::Pool;
use neap_config::{MAX_PEERS, PeerConfig, PeerKind};
use neap_core::{ErrandId, NodeId, Span, Time};
use neap_packet::path::unmapped;
use neap_pool::{Gate, Inquiry, Refusal, Reply, Request, Roll};

use crate::context::Context;
use crate::policy::{Heard, Visits};

/// So many neighbours are witnesses beside the other gateways, which may all have lost their disks together.
const NEIGHBOURS: usize = 3;
const ANSWER_WITHIN: Span = Span::secs(5);

#[derive(Default)]
pub struct Gateway {
    /// By pool.
    inquiries: BTreeMap<String, Inquiry>,
    /// The errands that are under way, each with its pool and the first id that it asks for.
    errands: Vec<(ErrandId, String, u16)>,
}

/// See [`Inquiry`].
fn witnesses(cx: &Context, pool: &Pool) -> BTreeSet<NodeId> {
    let table = cx.router.table();
    let is_neighbour = |node: NodeId| {
        table.next_hop(node).and_then(|it| table.port(it)).is_some_and(|it| it.neighbour == node)
    };
    let listed = cx.config.policy.iter().flat_map(|it| it.nodes.keys());
    let neighbours = listed.filter(|&&it| !pool.gateways.contains(&it) && is_neighbour(it)).take(NEIGHBOURS);
    pool.gateways.iter().chain(neighbours).copied().filter(|it| cx.routed.contains(it)).collect()
}

pub fn peers(cx: &Context) -> Vec<(NodeId, PeerConfig)> {
    let Some(roll) = &cx.roll else { return Vec::new() };
    let names = BTreeSet::from_iter(cx.config.peers.iter().map(|it| &it.name));
    let own = cx.config.encryption.key.as_ref().map(|it| it.public);
    let mut keys = BTreeSet::from_iter(cx.config.peers.iter().flat_map(|it| it.kind.keys()).chain(own));
    let guests = roll.guests(|it| cx.routed.contains(&it)).into_iter();
    let guests =
        guests.filter(|it| own.is_some() && !names.contains(&it.pass.name) && keys.insert(it.pass.key));
    let peers = guests.map(|seat| {
        let kind = PeerKind::Encrypted { key: seat.pass.key, next_key: None, endpoint: None, bind: None };
        (seat.id, PeerConfig { name: seat.pass.name.clone(), kind, bandwidth: None, metered: None })
    });
    peers.take(MAX_PEERS.saturating_sub(names.len())).collect()
}

impl Gateway {
    pub fn follow_config(&mut self, cx: &Context, now: Time) {
        let mut before = std::mem::take(&mut self.inquiries);
        for Pool { name, .. } in cx.roll.iter().flat_map(Roll::own_pools) {
            self.inquiries.insert(name.clone(), before.remove(name).unwrap_or_else(|| Inquiry::new(now)));
        }
    }

    fn has_caught_up(&self, cx: &Context, now: Time, pool: &Pool) -> bool {
        let is_only_node = cx.config.policy.as_ref().is_some_and(|it| it.nodes.len() == 1);
        let inquiry = self.inquiries.get(&pool.name);
        inquiry.is_some_and(|it| it.has_caught_up(now, pool, &witnesses(cx, pool), is_only_node))
    }

    pub fn answer(
        &mut self,
        cx: &mut Context,
        now: Time,
        visits: &mut Visits,
        heard: &Heard,
        request: &Request,
    ) {
        let (mut roll, config) = (cx.roll.take(), cx.config.clone());
        let reply = match (&config.policy, &config.encryption.key) {
            (Some(policy), Some(key)) => {
                let gate = Gate {
                    me: config.id,
                    key,
                    wall: cx.wall,
                    has_caught_up: &|pool| self.has_caught_up(cx, now, pool),
                    is_routed: &|node| cx.routed.contains(&node),
                };
                gate.answer(
                    roll.as_mut().unwrap_or(&mut Roll::new(config.id, policy.clone(), &[])),
                    heard.key,
                    request,
                )
            }
            _ => Reply::Refused(Refusal::NoPolicy),
        };
        cx.roll = roll;
        if matches!(reply, Reply::Seated(_))
            || config.policy.as_ref().is_some_and(|it| request.is_of_a_member(heard.key, it))
        {
            visits.let_in(heard.visit);
        }
        if let Reply::Refused(why) = reply
            && !why.is_passing()
        {
            let (name, from) = (Plain(&request.pass().name), unmapped(heard.path.remote));
            cx.log.refusal(now, format_args!("not admitting {name} from {from}: {why}"));
        }
        visits.send(heard.visit, &reply.encode());
    }

    pub fn ask_for_rolls(&mut self, cx: &mut Context, now: Time) {
        let config = cx.config.clone();
        for pool in config.policy.iter().flat_map(|it| &it.pools) {
            let Some(inquiry) = self.inquiries.get_mut(&pool.name) else { continue };
            for node in inquiry.poll(now, &witnesses(cx, pool)) {
                self.ask(cx, now, node, pool.name.clone(), 0);
            }
        }
    }

    fn ask(&mut self, cx: &mut Context, now: Time, node: NodeId, pool: String, from: u16) {
        let request =
            serde_json::to_vec(&Errand::Roll { pool: pool.clone(), from }).expect("plain data serialises");
        self.errands.push((cx.router.start_errand(now, node, request, ANSWER_WITHIN), pool, from));
    }

    pub fn take_rolls(&mut self, cx: &mut Context, now: Time) {
        for (id, pool, from) in std::mem::take(&mut self.errands) {
            let Poll::Ready(reply) = cx.router.poll_errand(now, id) else {
                self.errands.push((id, pool, from));
                continue;
            };
            let page = reply.and_then(|it| serde_json::from_slice::<RollPage>(&it).ok());
            if let Some((roll, page)) = cx.roll.as_mut().zip(page.as_ref()) {
                page.rows.iter().for_each(|&row| roll.hear_of(row));
            }
            match page.as_ref().and_then(|it| it.next).filter(|&next| next > from) {
                Some(next) => self.ask(cx, now, id.node, pool, next),
                None => _ = self.inquiries.entry(pool).and_modify(|it| it.finish(id.node, page.is_some())),
            }
        }
    }

    pub fn status(&self, cx: &Context, now: Time) -> Vec<PoolStatus> {
        let Some(roll) = &cx.roll else { return Vec::new() };
        let status = |pool: &Pool| PoolStatus {
            name: pool.name.clone(),
            size: pool.size,
            members: roll.count(pool),
            catching_up: !self.has_caught_up(cx, now, pool),
        };
        roll.own_pools().map(status).collect()
    }
}
