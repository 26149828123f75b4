//! Rules about paths: the packets that were where they may not be, and the flows that paid for a metered tunnel for
//! longer than they had to.

use neap_scenario::{DirIx, FlowIx, Hop, Nanos, SECOND, to_seconds};

use crate::TunnelSample;
use crate::paths::PathLog;
use crate::report;
use crate::room::{Room, Stay};
use crate::tally::{Tally, flow_name};
use crate::terms::PATIENCE;
use crate::timeline::Timeline;

#[derive(Default)]
pub struct Rules {
    pub trespasses: Tally,
    /// What was offered to metered tunnels, in the whole run and in its last minute.
    metered_bits: [f64; 2],
}

impl Rules {
    /// A packet of the flow, or a copy of one, passed these nodes.
    pub fn check_packet(&mut self, timeline: &Timeline, flow: FlowIx, at: Nanos, hops: &[Hop]) {
        let (scenario, rule) = (timeline.scenario, timeline.rule(flow));
        // Where it is not known which of several tunnels the packet took, any that is allowed explains it.
        let step = |&[from, to]: &[Hop; 2]| {
            scenario.ways(from.node(), to).max_by_key(|&dir| rule.allows(scenario, dir))
        };
        if rule.is_bound() {
            self.check_path(timeline, flow, at, hops.array_windows().filter_map(step));
        }
    }

    pub fn check_path(
        &mut self,
        timeline: &Timeline,
        flow: FlowIx,
        at: Nanos,
        mut dirs: impl Iterator<Item = DirIx>,
    ) {
        let (scenario, rule) = (timeline.scenario, timeline.rule(flow));
        if let Some(dir) = dirs.find(|&dir| !rule.allows(scenario, dir)) {
            self.trespasses.add(at, || {
                let (name, from) = (flow_name(scenario, flow), &scenario.nodes[scenario.ends(dir).0].name);
                format!(
                    "a packet of {name} went from {from} to {}, which its rule forbids",
                    scenario.far_name(dir)
                )
            });
        }
    }

    pub fn add_load(&mut self, timeline: &Timeline, sample: &TunnelSample) {
        if timeline.scenario.tunnels[sample.dir / 2].is_metered {
            self.metered_bits[0] += sample.offered_bits;
            self.metered_bits[1] +=
                if timeline.last_minute().contains(&sample.at) { sample.offered_bits } else { 0.0 };
        }
    }

    /// `None` if the scenario has neither a metered tunnel nor a bound flow.
    pub fn report(&self, timeline: &Timeline, overpaying: &Tally) -> Option<report::Rules> {
        let minute = timeline.last_minute();
        timeline.scenario.has_rules().then(|| report::Rules {
            trespasses: self.trespasses.count,
            overpaying_flows: overpaying.count,
            metered_gbit: self.metered_bits[0] / 1e9,
            last_minute_metered_mbit: self.metered_bits[1] / 1e6 / to_seconds(minute.end - minute.start),
        })
    }
}

/// When the flow had been on metered tunnels for [`PATIENCE`] on end, beside a cheaper path that its rule would have
/// had it take, and that in words.
pub fn overpaid(
    timeline: &Timeline,
    room: &mut Room,
    flow: FlowIx,
    paths: &PathLog,
) -> Option<(Nanos, String)> {
    let (spec, mut spell) = (&timeline.scenario.flows[flow], 0..0);
    let paid = paths.during(spec.start..spec.stop.min(timeline.scenario.duration));
    for (stay, path) in paid.filter(|(_, path)| timeline.price(flow, path) > 0) {
        for from in stay.clone().step_by(SECOND as usize) {
            let during = from..stay.end.min(from + SECOND);
            if room.has_cheaper(
                &Stay { flow, during: during.clone(), delivered_bps: spec.rate_bps },
                paths,
                path,
            ) {
                spell = if spell.end == from { spell.start } else { from }..during.end;
            }
            if spell.end - spell.start >= PATIENCE {
                let (name, since) = (flow_name(timeline.scenario, flow), to_seconds(spell.start));
                return Some((
                    spell.end,
                    format!("{name} had been on a metered tunnel without need since {since:.0} s"),
                ));
            }
        }
    }
    None
}
