//! This node's part in the fleet's figures: who may have its own, whose it keeps for them, and who must have some.

use std::collections::BTreeMap;
use std::task::Poll;

use neap_api::control::Answer;
use neap_api::control::errand::Errand;
use neap_api::control::fleet_sla::Question;
use neap_api::text::Plain;
use neap_core::{ErrandId, NodeId, Span, Time};
use neap_history::sla::{Neighbour, Update, Wanted};
use serde_json::Value;

use super::far_ends::FarEnds;
use super::observed::date;
use crate::context::Context;
use crate::interface::{Asker, HistoryQuery, HistoryQuestion, Output};
use crate::peers::Peers;
use crate::prefixes::Prefixes;

/// A member that is killed takes the figures of up to this long with it.
const COPY_EVERY: Span = Span::secs(10);
/// One that leaves waits so long for the reports on its last packets, and then so long for its gateways.
const REPORTED_WITHIN: Span = Span::secs(10);
const COPIED_WITHIN: Span = Span::secs(10);

#[derive(Default)]
pub struct FleetRecords {
    next_copy: Time,
    /// Since when each has been a neighbour.
    neighbours: BTreeMap<NodeId, Time>,
    /// Whether any of this run's packets have been in a block, and whether any still await their reports.
    has_sent: bool,
    awaits_reports: bool,
    /// Once this member leaves, until when it waits for those reports, and then its errands to the gateways.
    reports_by: Option<Time>,
    handing_over: Option<Vec<ErrandId>>,
    /// Whether some gateway has stored the last records, and otherwise why one has not.
    is_kept: bool,
    failure: Option<String>,
}

fn node_of(cx: &Context, asker: Asker) -> NodeId {
    asker.node().unwrap_or(cx.config.id)
}

fn push(cx: &mut Context, asker: Option<Asker>, about: HistoryQuestion) {
    cx.out.push(Output::QueryHistory(HistoryQuery { asker, about }.into()));
}

impl FleetRecords {
    /// Follows who the neighbours are. When it is due, it lists them for the ledger, and has the members' records copied.
    pub fn tend(
        &mut self,
        cx: &mut Context,
        now: Time,
        (peers, prefixes, far_ends): (&Peers, &Prefixes, &FarEnds),
    ) -> Vec<Neighbour> {
        // A node of the inventory stays in the fleet while its tunnel is down, and its host may go on sending.
        let stays = |node: NodeId| {
            cx.pool_of(node).is_none()
                && prefixes.known_nodes().contains_key(&node)
                && !prefixes.is_revoked(node)
        };
        let present = peers
            .iter()
            .filter_map(|(link, _)| cx.router.last_neighbour(link).filter(|&it| cx.is_up(link) || stays(it)));
        self.neighbours = present.map(|it| (it, self.neighbours.get(&it).copied().unwrap_or(now))).collect();
        if now < self.next_copy {
            return Vec::new();
        }
        self.next_copy = now + COPY_EVERY;
        let all = Vec::from_iter(self.neighbours.keys().map(|&it| self.neighbour(cx, now, far_ends, it)));
        let members = Vec::from_iter(all.iter().filter(|it| it.is_member).cloned());
        if !members.is_empty() {
            push(cx, None, HistoryQuestion::Copy(members));
        }
        all
    }

    fn neighbour(&self, cx: &Context, now: Time, far_ends: &FarEnds, node: NodeId) -> Neighbour {
        let (pool, since) = (cx.pool_of(node), self.neighbours.get(&node).copied().unwrap_or(now));
        let listed = || Some(cx.config.directory()?.places.get(&node)?.site.clone());
        let site = pool.map(|it| it.site.clone()).or_else(|| far_ends.known_site(cx, node)).or_else(listed);
        Neighbour {
            id: node.0,
            site: site.unwrap_or_default(),
            since: date(cx, now, since),
            is_member: pool.is_some(),
        }
    }

    pub fn note_update(&mut self, update: &Update) {
        self.awaits_reports = !update.awaited.is_empty();
        self.has_sent |= self.awaits_reports || !update.figures.is_empty();
    }

    /// Has the gateways of this member, which is leaving, copy its last records. Call it until it says that this is over.
    pub fn hand_over(&mut self, cx: &mut Context, now: Time) -> bool {
        if self.awaits_reports
            && now < *self.reports_by.get_or_insert(now + REPORTED_WITHIN)
            && !cx.routed.is_empty()
        {
            return false;
        }
        let was_over = self.handing_over.as_ref().is_some_and(Vec::is_empty);
        let errands = self.handing_over.get_or_insert_with(|| {
            let gateways = cx.pool_of(cx.config.id).map_or(Vec::new(), |it| it.gateways.clone());
            let request = serde_json::to_vec(&Errand::KeepRecords).expect("plain data serialises");
            gateways
                .into_iter()
                .map(|it| cx.router.start_errand(now, it, request.clone(), COPIED_WITHIN))
                .collect()
        });
        errands.retain(|&id| {
            let Poll::Ready(reply) = cx.router.poll_errand(now, id) else { return true };
            let gateway = cx.name(id.node);
            match reply.and_then(|it| serde_json::from_slice::<Value>(&it).ok()) {
                Some(Value::Null) => self.is_kept = true,
                Some(refusal) => {
                    let why = refusal["error"].as_str().unwrap_or("it refused");
                    self.failure = Some(format!("{gateway}: {why}"));
                }
                None if self.has_sent => _ = self.failure.get_or_insert(format!("{gateway} did not answer")),
                None => {}
            }
            false
        });
        let is_over = errands.is_empty();
        if let Some(why) = self.unkept().filter(|_| is_over && !was_over) {
            tracing::warn!("no gateway has stored this member's figures for `neap sla`: {}", Plain(&why));
        }
        is_over
    }

    /// Why no gateway has stored the last records of this member, if that is how its handing over has ended.
    pub fn unkept(&self) -> Option<String> {
        self.failure.clone().filter(|_| !self.is_kept)
    }

    /// Takes [`Errand::Sla`], and gives the answer unless the history will.
    pub fn ask(
        cx: &mut Context,
        asker: Asker,
        site: String,
        question: Question,
        bytes: Option<std::ops::Range<usize>>,
    ) -> Option<Answer> {
        // Whoever has a pool's token must not learn of other customers' traffic by it.
        if cx.pool_of(node_of(cx, asker)).is_some() {
            return Some(Answer::refused(
                "a pool's member is not given the fleet's figures; run this on another node",
            ));
        }
        let asker = bytes.is_some().then_some(asker);
        push(cx, asker, HistoryQuestion::Sla(Wanted { site, question, bytes: bytes.unwrap_or_default() }));
        asker.is_none().then_some(Answer::SlaPart(None))
    }

    /// The same for [`Errand::KeepRecords`].
    pub fn keep(&self, cx: &mut Context, now: Time, far_ends: &FarEnds, asker: Asker) -> Option<Answer> {
        let member = node_of(cx, asker);
        if cx.pool_of(member).is_none() {
            return Some(Answer::refused("only the records of a pool's member are kept"));
        }
        let member = self.neighbour(cx, now, far_ends, member);
        push(cx, Some(asker), HistoryQuestion::Copy(vec![member]));
        None
    }
}
