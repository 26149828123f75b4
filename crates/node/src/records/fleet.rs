//! This node's part in the fleet's figures: who may have its own, and whose it keeps for them.

use std::collections::BTreeSet;

use neap_api::control::Answer;
use neap_api::control::errand::Errand;
use neap_api::control::fleet_sla::Question;
use neap_core::{ErrandId, NodeId, Span, Time};
use neap_history::sla::{Update, Wanted};

use crate::context::Context;
use crate::interface::{Asker, HistoryQuery, HistoryQuestion, Output};

/// A member that is killed takes the figures of up to this long with it.
const COPY_EVERY: Span = Span::secs(10);
/// One that leaves waits so long for the reports on its last packets, and then so long for its gateways.
const REPORTED_WITHIN: Span = Span::secs(10);
const COPIED_WITHIN: Span = Span::secs(4);

#[derive(Default)]
pub struct FleetRecords {
    next_copy: Time,
    /// Whether any of this run's packets have been in a block, and whether any still await their reports.
    has_sent: bool,
    awaits_reports: bool,
    /// Once this member leaves, until when it waits for those reports, and then its errands to the gateways.
    reports_by: Option<Time>,
    handing_over: Option<Vec<ErrandId>>,
}

fn node_of(cx: &Context, asker: Asker) -> NodeId {
    asker.node().unwrap_or(cx.config.id)
}

fn push(cx: &mut Context, asker: Option<Asker>, about: HistoryQuestion) {
    cx.out.push(Output::QueryHistory(HistoryQuery { asker, about }.into()));
}

impl FleetRecords {
    /// Has a gateway copy the records of the members among its `neighbours`, if that is due.
    pub fn tend(
        &mut self,
        cx: &mut Context,
        now: Time,
        neighbours: impl FnOnce(&Context) -> BTreeSet<NodeId>,
    ) {
        if now >= self.next_copy && cx.config.policy.as_ref().is_some_and(|it| !it.pools.is_empty()) {
            self.next_copy = now + COPY_EVERY;
            let members = Vec::from_iter(neighbours(cx).into_iter().filter(|&it| cx.pool_of(it).is_some()));
            if !members.is_empty() {
                push(cx, None, HistoryQuestion::Copy(members));
            }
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
        let errands = self.handing_over.get_or_insert_with(|| {
            let gateways = cx
                .pool_of(cx.config.id)
                .filter(|_| self.has_sent)
                .map_or(Vec::new(), |it| it.gateways.clone());
            let request = serde_json::to_vec(&Errand::KeepRecords).expect("plain data serialises");
            gateways
                .into_iter()
                .map(|it| cx.router.start_errand(now, it, request.clone(), COPIED_WITHIN))
                .collect()
        });
        errands.retain(|&id| cx.router.poll_errand(now, id).is_pending());
        errands.is_empty()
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
    pub fn keep(cx: &mut Context, asker: Asker) -> Option<Answer> {
        let member = node_of(cx, asker);
        if cx.pool_of(member).is_none() {
            return Some(Answer::refused("only the records of a pool's member are kept"));
        }
        push(cx, Some(asker), HistoryQuestion::Copy(vec![member]));
        None
    }
}
