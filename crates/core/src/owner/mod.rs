//! Decides which traffic may come onto this node's tunnels, and which must leave them.
//!
//! The *owner* of a tunnel is the node that sends into it. An ingress asks the owner before it detours flows
//! onto a tunnel, and waits for the owner's word before it takes flows off a full one. However many ingresses
//! hear the same news, the owner grants only the room that it has and releases only its excess. So the
//! ingresses cannot all move at once as a herd. Repairs and new flows ask nobody, and any overload that they
//! cause is shed afterwards.
//!
//! Nothing here is needed for safety. Every agreement expires by itself, and a lost message costs only time.
//!
//! An overloaded tunnel sheds traffic through these files, in this order:
//!
//! | file | step |
//! |---|---|
//! | `owner/account.rs` | the owner finds that the load is over the mark in `room.rs` |
//! | `owner/shedding.rs` | it solicits offers from its heaviest senders |
//! | `ingress/negotiation/offers.rs`, with `ingress/plan.rs` | each ingress finds detours, and offers its flows at their harm |
//! | `ingress/crowd.rs` | where there are many, an ingress makes one offer for all its lighter routes |
//! | `owner/auction.rs` | the owner releases the excess, lowest priority and least harm first. `growth.rs` finds whether routes on hold may go |
//! | `ingress/negotiation/claims.rs`, `ingress/pool.rs`, `owner/relay.rs` | the ingress claims room, and the owners along each detour grant it |
//! | `ingress/route/` | the ingress moves the flows, and starts its hold |
//!
//! `priorities.rs` tells ingresses how much of a tunnel's load their new flows of a higher priority may disregard.

mod account;
mod auction;
mod growth;
mod ledger;
mod priorities;
mod queues;
mod relay;
mod repair;
pub(crate) mod room;
mod shedding;
mod view;

use std::collections::{BTreeMap, BTreeSet};

use self::account::Account;
pub(crate) use self::growth::CLEARLY_NEW;
pub(crate) use self::ledger::{GRANT_LASTS, RELEASE_LASTS};
pub(crate) use self::queues::RepairLoad;
use self::queues::{Queue, queues, read_repair_loads, repair_rate};
pub(crate) use self::relay::{granted, has_jumped};
pub(crate) use self::room::FILL;
use self::shedding::Shedding;
pub(crate) use self::view::View;
use crate::wire::{Elasticity, Hop, Offer, Probe};
use crate::{LinkId, Metric, NodeId, Rate, Time, Usage};

/// The ingresses whose detours cross a link, and which are to be told if it fails.
#[derive(Clone, Debug)]
struct Watchers {
    /// The link's lowest cost since it has been watched. A jump is measured from this.
    cost: Metric,
    /// For each ingress and the links that lead back to it, when it stops being watched for.
    until: BTreeMap<(NodeId, Box<[LinkId]>), Time>,
}

/// The traffic for which a link's room is reckoned.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Newcomer {
    Originals,
    Copies,
}

#[derive(Clone, Default)]
pub(crate) struct Owner {
    /// The links that have shown a new policer, and when, until the ingresses of their detours have been told.
    pub policers: Vec<(LinkId, Time)>,
    /// The links that drop data which their tests do not show, until their senders have been told.
    pub droppers: Vec<LinkId>,
    accounts: BTreeMap<Queue, Account>,
    rounds: BTreeMap<Queue, Shedding>,
    watchers: BTreeMap<LinkId, Watchers>,
    /// Claims that wait for their link's capacity to be measured, each with the time at which it stops waiting.
    waiting: Vec<(Time, LinkId, Probe)>,
    waiting_bytes: usize,
}

impl Owner {
    pub fn deadline(&self) -> Time {
        self.rounds.values().map(Shedding::deadline).min().unwrap_or(Time::NEVER)
    }

    /// Whether [`Self::tick`] must be called at every tick, because a claim is waiting.
    pub fn is_watchful(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Picks the queue that limits the link: one that is full, or else the one with the least room. Also
    /// returns the link's report with that queue's figures.
    fn tightest(&self, node: &View<'_>, link: LinkId) -> (Option<Queue>, Hop) {
        self.tightest_for(node, link, Newcomer::Originals)
    }

    /// The same as traffic of this kind finds it. Only repair packets find other repair packets in their way.
    fn tightest_for(&self, node: &View<'_>, link: LinkId, kind: Newcomer) -> (Option<Queue>, Hop) {
        let mut hop = Hop { window: node.window(link), ..Hop::dead(node.me(), link) };
        if let Some(port) = node.vector.table.port(link) {
            (hop.to, (hop.cost, hop.fits)) = (port.neighbour, node.vector.cost_if_fitting(link));
        }
        let describe = |queue, account: &Account| {
            let hop = account.describe(hop);
            let repair = if kind != Newcomer::Originals {
                account.repair_with_grants(repair_rate(node, queue))
            } else {
                0.0
            };
            (Some(queue), Hop { firm: hop.firm + repair, ..hop })
        };
        let views = queues(node, link).into_iter().map(|(queue, usage, _)| match self.accounts.get(&queue) {
            Some(account) => describe(queue, account),
            None => describe(queue, &Account::new(node.now, usage)),
        });
        let tightness =
            |hop: &Hop| (hop.full, hop.measured, -hop.room(Elasticity::Elastic, room::FILL) as i64);
        views.max_by_key(|(_, hop)| tightness(hop)).unwrap_or((None, hop))
    }

    /// The report on the link that a probe carries.
    fn describe(&self, node: &View<'_>, link: LinkId) -> Hop {
        self.tightest(node, link).1
    }

    /// Updates each queue's load, and starts a round of shedding on those that are full.
    pub fn tick(&mut self, node: &mut View<'_>) {
        let (now, mut busy) = (node.now, BTreeSet::new());
        read_repair_loads(node);
        for (queue, usage, unyielding) in Vec::from_iter(node.link_ids().flat_map(|link| queues(node, link)))
        {
            let repair = repair_rate(node, queue);
            let is_busy = Account::is_needed_for(&Usage { offered: usage.offered + repair, ..usage });
            if (is_busy || self.accounts.contains_key(&queue)) && busy.insert(queue) {
                let account = self.accounts.entry(queue).or_insert_with(|| Account::new(now, usage));
                account.observe(now, usage);
                (account.unyielding, account.repair) = (unyielding, repair);
                if (usage.offered > usage.capacity / 2.0 || now < account.past.kept_until)
                    && account.past.is_due(now)
                {
                    let senders =
                        priorities::senders(node, queue).into_iter().flat_map(|(_, senders)| senders);
                    account.past.note(now, senders.collect());
                }
            }
        }
        self.accounts.retain(|queue, account| {
            busy.contains(queue) && (account.is_needed() || now < account.past.kept_until)
        });
        for (_, shedding) in self.rounds.extract_if(.., |queue, _| !self.accounts.contains_key(queue)) {
            shedding.cancel(node);
        }
        for queue in busy {
            self.evict(node, queue);
            self.begin_round(node, queue, false);
        }
        self.resume_claims(node);
    }

    /// Asks the queue's senders for offers, if it needs them and the last round is long enough ago.
    /// `prompted` says that an offer has come unasked, which shortens the wait.
    fn begin_round(&mut self, node: &mut View<'_>, queue: Queue, prompted: bool) {
        let Some(account) = self.accounts.get(&queue).filter(|_| node.vector.law.detours) else { return };
        let (state, excess) = (account.describe_staying(Hop::dead(node.me(), LinkId(0))), account.excess());
        let shedding = self.rounds.entry(queue).or_default();
        shedding.observe(node.now, &state);
        if !shedding.is_due(node.now, &state, prompted) {
            return;
        }
        let mut senders = Vec::new();
        for (link, own) in priorities::senders(node, queue) {
            let hop = self.describe(node, link);
            senders.extend(own.into_iter().map(|sender| (sender, hop)));
        }
        self.rounds.entry(queue).or_default().solicit(node, &state, excess, senders);
    }

    pub fn hold_auctions(&mut self, node: &mut View<'_>) {
        for (queue, round) in &mut self.rounds {
            if let Some(account) = self.accounts.get_mut(queue).filter(|_| round.deadline() <= node.now) {
                let state = account.describe_staying(Hop::dead(node.me(), LinkId(0)));
                round.hold_auction(node, (*queue, account), &state);
            }
        }
    }

    pub fn hear_offer(&mut self, node: &mut View<'_>, ingress: NodeId, mut offer: Offer) {
        // A route that is about to start its hold for another tunnel's sake also makes this tunnel an offer,
        // unasked. It could not move for a minute afterwards, so a round begins now.
        if let Some(queue) = self.tightest(node, offer.link).0.filter(|_| !offer.lots.is_empty()) {
            self.begin_round(node, queue, true);
        }
        // The link and its uplink may each be running a round. One that has asked for this offer gets it first.
        let mut queues = queues(node, offer.link);
        queues.sort_by_key(|(queue, ..)| {
            !self.rounds.get(queue).is_some_and(|round| round.awaits(ingress, offer.dest))
        });
        for (queue, ..) in queues {
            if let Some(round) = self.rounds.get_mut(&queue) {
                let Err(unheard) = round.hear(ingress, offer) else { return };
                offer = unheard;
            }
        }
        shedding::refuse(node, ingress, &offer);
    }

    pub fn complete_release(
        &mut self,
        node: &View<'_>,
        link: LinkId,
        (ingress, dest): (NodeId, NodeId),
        rate: Rate,
    ) {
        for (queue, ..) in queues(node, link) {
            if let Some(account) = self.accounts.get_mut(&queue) {
                account.complete_release(node.now, (ingress, dest.0), rate);
            }
        }
    }
}
