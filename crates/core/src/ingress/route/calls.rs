//! What a route knows of its *calls*: flows that may begin and end between two looks at the meter.
//!
//! A call is over before it can be moved, so only the path on which it starts matters. The flows that have ended
//! tell what the next one will be like, and a stand-in for that one takes part in the search for shorter paths.

use std::collections::{BTreeMap, BTreeSet};

use super::{Calls, KEPT_UNUSED, Path, Route, narrowest};
use crate::ingress::context::Context;
use crate::ingress::monitor::StreamLoss;
use crate::ingress::plan::Move;
use crate::ingress::steps::URGENT;
use crate::ingress::view::View;
use crate::map::{RECENT_MAP, is_longer, length};
use crate::wire::Hop;
use crate::{Flow, FlowId, Priority, Rate, RuleId, Span, Time};

/// The id of the stand-in for a route's next call.
pub(in crate::ingress) const NEXT_CALL: FlowId = FlowId(u32::MAX);
/// The time constant with which earlier calls fade from the mean rate. Another call is also expected for this long.
const FADING: Span = Span::secs(60);
/// A detour that is far shorter than the vector's path waits this long for the next call. No call lasts long enough
/// to gain by a detour that is made for it.
const KEPT_FOR_CALLS: Span = Span::secs(600);

impl Route {
    /// Takes note of the flows that have ended lately. Call it every few seconds.
    pub fn note_calls(&mut self, node: &View<'_>) {
        let all = node.ended_to(self.dest);
        let turnover = all.iter().map(|ended| ended.rate).sum();
        self.calls.iter_mut().for_each(|calls| calls.turnover = turnover);
        for ended in all {
            self.paths.entry(ended.path).and_modify(|path| path.used = path.used.max(ended.at));
            let calls = self.calls.get_or_insert_default();
            let kept = (-(node.now - calls.noted).as_secs() / FADING.as_secs()).exp();
            *calls = Calls {
                ended: calls.ended.max(ended.at),
                count: kept * calls.count + f64::from(ended.flows),
                rates: kept * calls.rates + ended.rate,
                noted: node.now,
                turnover,
            };
        }
        self.calls.take_if(|calls| node.now - calls.ended > KEPT_FOR_CALLS);
    }

    /// The mean rate of the flows that have ended lately, if any have.
    pub(super) fn call_rate(&self) -> Option<Rate> {
        self.calls.map(|calls| calls.rates / calls.count)
    }

    /// Whether most of the `flows` are replaced within seconds.
    pub(super) fn is_mostly_calls(&self, flows: &[Flow]) -> bool {
        self.calls.is_some_and(|calls| calls.turnover > flows.iter().map(|flow| flow.rate).sum())
    }

    /// The most that new flows can be said to have added to any tunnel since the route's last change.
    ///
    /// If the `flows` are mostly calls and the route's paths have room for them all, that is what
    /// they have added to the route as a whole. The rest has only been placed badly, and the quotas put that right.
    pub(super) fn most_growth(&self, flows: &[Flow]) -> Rate {
        let total: Rate = flows.iter().map(|flow| flow.rate).sum();
        let before: Rate = self.paths.values().map(|path| path.baseline).sum();
        if self.is_mostly_calls(flows) && self.quotas_hold(total) { total - before } else { Rate::INFINITY }
    }

    /// For how long the detour is offered to new flows after it last had one.
    pub(super) fn kept_unused(&self, node: &View<'_>, path: &Path) -> Span {
        let is_vital = is_longer(node.vector.metric(self.dest), URGENT, length(&path.steps));
        if self.calls.is_some() && is_vital { KEPT_FOR_CALLS } else { KEPT_UNUSED }
    }

    /// Whether a flow sends bursts again and again. The route then has to know the capacities of its paths.
    pub fn has_bursts(&self, node: &View<'_>) -> bool {
        node.living_flows(self.dest).iter().any(|flow| flow.recurring_peak() > 0.0)
    }

    /// Whether the flow's bursts overflow its path.
    pub fn is_outrun_by(&self, flow: &Flow) -> bool {
        self.narrowest_for(flow).is_some_and(|it| self.burst_prices.outruns(flow, it))
    }

    fn narrowest_for(&self, flow: &Flow) -> Option<Rate> {
        self.paths.get(&flow.path)?.narrowest
    }

    /// Judges the flows' bursts by the `loss` of their streams, where that is known.
    pub fn judge_bursts(&mut self, node: &View<'_>, loss: impl Fn(&Flow) -> Option<StreamLoss>) {
        let flows = node.living_flows(self.dest);
        self.burst_prices.retain(&flows);
        for flow in flows.iter().filter(|flow| flow.bursts.is_some()) {
            if let Some((capacity, loss)) = self.narrowest_for(flow).zip(loss(flow)) {
                self.burst_prices.judge(flow, capacity, loss);
            }
        }
    }

    /// Begins the trials of the flows that these moves take to a line that their bursts fill. A move's own flow shows
    /// only the bursts that room was claimed for.
    pub(super) fn try_bursts(&mut self, node: &View<'_>, moves: &[(Move, Vec<Hop>)]) {
        let moves: BTreeMap<_, _> = moves.iter().map(|(it, hops)| (it.flow.id, (it, hops))).collect();
        for flow in node.living_flows(self.dest) {
            if let Some((it, hops)) = moves.get(&flow.id)
                && let Some((capacity, from)) = narrowest(hops).zip(self.paths.get(&it.flow.path))
            {
                self.burst_prices.note_move(
                    &flow,
                    capacity,
                    length(&from.steps).plain() - length(&it.to).plain(),
                );
            }
        }
    }

    /// Forgets where the flows that have ended were moved to.
    pub(super) fn forget_ended(&mut self, node: &View<'_>) {
        let living: BTreeSet<_> = node.living_flows(self.dest).iter().map(|flow| flow.id).collect();
        self.moved.retain(|flow, _| living.contains(flow));
    }

    /// The running flows and the paused ones that are urgently slow or overflow their path, heaviest first. If a call is
    /// expected and would start on an urgently slow path, its stand-in is among them.
    pub fn flows_and_next_call(&self, node: &View<'_>, cx: &mut Context) -> Vec<Flow> {
        let mut flows = node.flows(self.dest);
        let mut is_slow = |node: &View<'_>, rule, path| {
            let shortest = cx.graph_under(node, rule, RECENT_MAP).distance(self.dest);
            is_longer(self.length_under(node, node.rule(rule), path), URGENT, shortest)
        };
        let mut paused = node.paused_flows(self.dest);
        paused.retain(|flow| is_slow(node, flow.rule, flow.path) || self.is_outrun_by(flow));
        flows.extend(paused);
        flows.sort_by(|a, b| b.rate.total_cmp(&a.rate));
        if self.calls.is_some_and(|calls| node.now - calls.ended < FADING)
            && let Some(rate) = self.call_rate()
            && is_slow(node, RuleId::OVERFLOW, self.newborn())
        {
            let (dest, path) = (self.dest, self.newborn());
            let call = Flow {
                dest,
                id: NEXT_CALL,
                path,
                rate,
                began: Time(0),
                elastic: false,
                priority: Priority::Normal,
                protected: false,
                rule: RuleId::OVERFLOW,
                largest: u16::MAX,
                bursts: None,
                services: None,
            };
            flows.insert(flows.partition_point(|flow| flow.rate > rate), call);
        }
        flows
    }
}
