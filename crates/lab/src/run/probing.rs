//! The probes that stand for each flow: how large they are, and how far apart.

use std::ops::RangeInclusive;

use neap_scenario::{
    Action, DirIx, Flow, FlowIx, FlowKind, MILLISECOND, Nanos, NodeIx, Params, SECOND, Scenario,
};

use super::packet::SMALLEST_PROBE;

/// The sizes that hold a marker, and that every daemon must carry whole.
pub const SIZES: RangeInclusive<usize> = SMALLEST_PROBE..=1280;
/// The user may ask for larger ones up to this, and all MTUs grow to match. Neap's then reaches its limit of 9,000.
pub const JUMBO: usize = 8960;
/// However far a flow is scaled down, it sends often enough to be judged.
const LONGEST_GAP: Nanos = 2 * SECOND;
/// The gap between the probes that accompany a TCP flow, whose own packets carry no marker.
const BULK_GAP: Nanos = 100 * MILLISECOND;
/// A guess at a daemon's own headers, and more than they can be.
const USUAL_HEADERS: u16 = 56;
pub const MOST_HEADERS: usize = 220;

/// One flow's probes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Probes {
    /// The size of a regular one.
    pub bytes: u16,
    /// The size of an extra one, and the least to which a regular one shrinks.
    pub least_bytes: u16,
    /// The mean time between regular ones.
    pub gap: Nanos,
}

impl Probes {
    /// What an extra one takes on a tunnel.
    pub fn extra_cost(&self) -> u16 {
        self.least_bytes + USUAL_HEADERS
    }

    pub fn pps(&self) -> f64 {
        1e9 / self.gap as f64
    }
}

/// By flow.
pub struct Probing {
    /// For the flows that name no size.
    pub packet_bytes: u16,
    flows: Vec<Probes>,
}

impl Probing {
    pub fn new(scenario: &Scenario, packet_bytes: Option<u16>) -> Self {
        let packet_bytes = packet_bytes.unwrap_or_else(|| default_packet_bytes(scenario)) & !1;
        let narrowest =
            all_params(scenario).filter_map(|(_, params)| params.max_bytes).min().unwrap_or(usize::MAX);
        let probes = |flow: &Flow| {
            let wanted = match flow.kind {
                FlowKind::Steady => flow.packet_bytes.unwrap_or(packet_bytes.into()),
                FlowKind::Bulk => *SIZES.end(),
            };
            let size = wanted.clamp(*SIZES.start(), largest(packet_bytes)) & !1;
            // A small probe would pass a size limit that stops the flow, and so hide its outage.
            let least = if size + MOST_HEADERS > narrowest { size } else { SMALLEST_PROBE };
            let (bytes, gap) = match flow.kind {
                FlowKind::Steady => {
                    (size, ((size as f64 * 8e9 / flow.rate_bps) as Nanos).clamp(1, LONGEST_GAP))
                }
                FlowKind::Bulk => (least, BULK_GAP),
            };
            Probes { bytes: bytes as u16, least_bytes: least as u16, gap }
        };
        Self { packet_bytes, flows: scenario.flows.iter().map(probes).collect() }
    }

    /// The size of the largest packet that a flow can have.
    pub fn largest(&self) -> usize {
        largest(self.packet_bytes)
    }

    /// How much every MTU must grow for that.
    pub fn extra_mtu(&self) -> u16 {
        (self.largest() - SIZES.end()) as u16
    }

    /// The regular probes that the flows send in a second, at the busiest time.
    pub fn peak_pps(&self, scenario: &Scenario) -> f64 {
        self.peak_pps_from(scenario, |_| true)
    }

    /// The same for the flows of some sources.
    pub fn peak_pps_from(&self, scenario: &Scenario, counts: impl Fn(NodeIx) -> bool) -> f64 {
        peak(scenario, |flow| if counts(scenario.flows[flow].from) { self[flow].pps() } else { 0.0 }).sum
    }
}

fn largest(packet_bytes: u16) -> usize {
    usize::from(packet_bytes).max(*SIZES.end())
}

impl std::ops::Index<FlowIx> for Probing {
    type Output = Probes;

    fn index(&self, flow: FlowIx) -> &Probes {
        &self.flows[flow]
    }
}

#[derive(Clone, Copy, Default)]
pub struct Peak {
    pub at: Nanos,
    pub sum: f64,
}

/// When the flows that run together weigh most.
pub fn peak(scenario: &Scenario, weight: impl Fn(FlowIx) -> f64) -> Peak {
    let mut steps = Vec::new();
    for (index, flow) in scenario.flows.iter().enumerate().filter(|(_, flow)| flow.start < scenario.duration)
    {
        steps.extend([(flow.start, weight(index)), (flow.stop, -weight(index))]);
    }
    steps.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
    let (mut sum, mut peak) = (0.0, Peak::default());
    for (at, step) in steps {
        sum += step;
        if sum > peak.sum {
            peak = Peak { at, sum };
        }
    }
    peak
}

/// Every state that a direction is ever in.
pub fn all_params(scenario: &Scenario) -> impl Iterator<Item = (DirIx, Params)> {
    let later = scenario.events.iter().filter_map(|event| match event.action {
        Action::Set { tunnel, params } => Some((tunnel, params)),
        _ => None,
    });
    let first = scenario.tunnels.iter().map(|tunnel| tunnel.params).enumerate();
    first.chain(later).flat_map(|(tunnel, params)| (2 * tunnel..).zip(params))
}

/// The rate of the slowest tunnel at time 0.
pub fn slowest_bps(scenario: &Scenario) -> f64 {
    let rates = scenario.tunnels.iter().flat_map(|tunnel| tunnel.params).map(|params| params.rate_bps);
    rates.reduce(f64::min).unwrap_or(1e9)
}

/// The size at which the slowest tunnel carries 5,000 packets a second, within limits. Larger packets would
/// make its queue coarse; smaller ones cost CPU, and make a daemon's own header a large part of the load.
fn default_packet_bytes(scenario: &Scenario) -> u16 {
    (slowest_bps(scenario) / 8.0 / 5000.0).clamp(200.0, 1000.0) as u16
}

#[cfg(test)]
mod tests {
    use super::*;

    fn scenario(events: &str) -> Scenario {
        Scenario::from_json(&format!(
            r#"{{"name": "t", "seed": 1, "duration_s": 100, "nodes": [{{"name": "a"}}, {{"name": "b"}}],
                "tunnels": [{{"a": "a", "b": "b", "delay_ms": 1, "rate_mbit": 10}}], "events": [{events}],
                "flows": [{{"from": "a", "to": "b", "rate_mbit": 0.8, "stop_s": 50}},
                          {{"from": "a", "to": "b", "rate_mbit": 0.8, "packet_bytes": 101, "start_s": 50}},
                          {{"from": "a", "to": "b", "rate_mbit": 8, "kind": "bulk"}}]}}"#
        ))
        .unwrap()
    }

    #[test]
    fn scaling_keeps_a_flows_size_and_only_flows_that_overlap_add_up() {
        let scenario = scenario("").scaled(0.1);
        let probing = Probing::new(&scenario, Some(1000));
        assert_eq!(probing[0], Probes { bytes: 1000, least_bytes: 72, gap: 100 * MILLISECOND });
        assert_eq!(probing[1], Probes { bytes: 100, least_bytes: 72, gap: 10 * MILLISECOND });
        assert_eq!(probing.peak_pps(&scenario), 110.0);
    }

    #[test]
    fn no_probe_slips_through_a_size_limit_that_may_stop_its_flow() {
        let scenario = scenario(r#"{"at_s": 9, "do": "set", "a": "a", "b": "b", "max_bytes": 1020}"#);
        let probing = Probing::new(&scenario, Some(1000));
        assert_eq!([0, 1, 2].map(|flow| probing[flow].least_bytes), [1000, 72, 1280]);
    }
}
