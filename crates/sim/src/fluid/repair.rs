//! Protected flows. The copies of each are a fluid of their own, and a packet arrives unless both it and its copy are lost.
//!
//! Other flows lose the mean of a tunnel's loss. Here each burst counts when it happens, because only bursts that
//! overlap lose anything. Random loss and overflow strike a packet and its copy independently.

use neap_core::{LinkId, PathId, Protection, Table};
use neap_packet::COPY_DELAY;
use neap_scenario::{FlowIx, Nanos, NodeIx};

use super::Fluid;
use super::flow::{Flow, Role};
use crate::counts::Ramp;
use crate::tables::Tables;

/// How long after its original a copy leaves, if it takes the same path.
const DELAY: Nanos = COPY_DELAY.0 * 1000;

impl Flow {
    fn protection<'t>(&self, table: &'t Table) -> Option<&'t Protection> {
        self.steering(table).detours()?.copies()
    }
}

impl Fluid<'_> {
    /// The scenario's flow that this one is, or is the copy of.
    pub fn original(&self, index: FlowIx) -> FlowIx {
        if let Role::Copy { of } = self.flows[index].role { of as FlowIx } else { index }
    }

    /// The path that an ingress with this table gives the flow's next packet.
    pub fn waypoints<'t>(&self, index: FlowIx, table: &'t Table) -> (PathId, &'t [LinkId]) {
        let copy = Some(&self.flows[index]).filter(|flow| flow.role.is_copy());
        match copy.and_then(|copy| Some(&copy.protection(table)?.second)) {
            Some((id, links)) => (*id, links),
            None => self.flows[self.original(index)].waypoints(table),
        }
    }

    /// How long after its original a copy leaves. It is zero for one that takes a second path.
    pub fn held_back(&self, copy: FlowIx) -> Nanos {
        if self.repairs.each[copy - self.repairs.first].is_apart { 0 } else { DELAY }
    }

    /// The bits that have arrived as originals and as copies since the last call.
    pub fn take_arrived(&mut self, now: Nanos, copy: FlowIx) -> [f64; 2] {
        self.repairs.of(copy).arrived.each_mut().map(|bits| bits.take(now))
    }

    pub fn expected(&mut self, copy: FlowIx) -> &mut Ramp {
        &mut self.repairs.of(copy).expected
    }

    /// Does what the ingress's table says of a protected flow or its copies. Call it before their path is followed.
    pub(super) fn prepare_repair(&mut self, index: FlowIx, tables: &Tables) {
        let flow = &self.flows[index];
        let protection = || flow.protection(tables.table(flow.source as NodeIx)?);
        match flow.role {
            Role::Plain => {}
            Role::Original { copy } => {
                self.flows[index].path_id = flow.path_id.or_else(|| protection()?.first);
                self.to_route.add(copy);
            }
            Role::Copy { of } => {
                let protection = protection();
                self.repairs.of(index).is_apart =
                    protection.is_some_and(|it| !it.is_sole && !it.is_staggered);
                self.set_running(index, self.flows[of as usize].running && protection.is_some());
            }
        }
    }

    /// Gives a copy the rate of its original.
    pub(super) fn follow_original(&mut self, now: Nanos, index: FlowIx) {
        if let Flow { role: Role::Copy { of }, running, .. } = self.flows[index] {
            let bps = if running { self.flows[of as usize].sent.bps } else { 0.0 };
            self.flows[index].sent.set_rate(now, bps);
        }
    }

    /// From now on, this `share` arrives of a protected flow's originals or of its copies.
    pub(super) fn note_arriving(&mut self, now: Nanos, index: FlowIx, share: f64) {
        let copy = self.flows[index].role.copy().unwrap_or(index);
        let before =
            std::mem::replace(&mut self.repairs.of(copy).arriving[usize::from(copy == index)], share);
        if copy != index && before != share {
            self.repairs.delayed.push_back((now + DELAY, copy, share));
        }
        self.deliver(now, copy);
    }

    /// Pairs the copies that have been held back with the fate of their originals. Call it at every tick.
    pub fn follow_delayed(&mut self, now: Nanos) {
        while let Some((_, copy, share)) = self.repairs.delayed.pop_front_if(|next| next.0 <= now) {
            self.repairs.of(copy).arriving_before = share;
            self.deliver(now, copy);
        }
    }

    fn deliver(&mut self, now: Nanos, copy: FlowIx) {
        let (index, is_copied) = (self.original(copy), self.flows[copy].running);
        let (flow, repair) = (&mut self.flows[index], self.repairs.of(copy));
        let first = if repair.is_apart || !is_copied { repair.arriving[0] } else { repair.arriving_before };
        let second = repair.arriving[1];
        let both_lost = (1.0 - first) * (1.0 - second);
        flow.delivered.set_rate(now, flow.sent.bps * (1.0 - both_lost));
        for (bits, share) in repair.arrived.iter_mut().zip([first, second]) {
            bits.set_rate(now, flow.sent.bps * share);
        }
        let pps = if is_copied { flow.metered_pps() } else { 0.0 };
        let counted =
            [1.0, (1.0 - first) * second, first * (1.0 - second), both_lost].map(|share| share * pps);
        let before = std::mem::replace(&mut repair.counted, counted);
        self.meters.write().copies.entry(flow.ends()).or_default().replace(now, before, counted);
        self.to_time.add(index as u32);
    }
}
