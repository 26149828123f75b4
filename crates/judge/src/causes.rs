//! Splits the last minute's excess delay of real packets by its cause. No verdict rests on this.
//!
//! A network that is scaled down is slow to send each packet, and real hosts take time. Neither is routing's doing.
//! For each packet the four parts add up to its excess, and so do their means, but not their percentiles.

use neap_scenario::{Hop, Nanos, Scenario, TunnelIx};
use serde::Serialize;

use crate::ideal::Ideal;
use crate::period::Period;
use crate::report::Excess;
use crate::timeline::Timeline;
use crate::{Delays, Sample};

#[derive(Clone, Copy, Debug, Serialize)]
pub struct ByCause<T = Excess> {
    /// How much longer the path is than the shortest, for a packet that takes no time to send.
    pub path: T,
    /// How much more the packet's size adds on its path than it does to the best delay.
    pub sending: T,
    /// Waiting behind other packets, in a tunnel or for one. The tunnels' jitter and the daemon's headers fall here too.
    pub queues: T,
    pub hosts: T,
}

pub struct Causes<'a> {
    timeline: Timeline<'a>,
    ideal: Ideal<'a>,
    /// For packets of no size.
    shortest: Ideal<'a>,
    parts: ByCause<Period>,
}

impl<'a> Causes<'a> {
    /// `packet_bytes` is as in [`Setup`](crate::Setup).
    pub fn new(scenario: &'a Scenario, packet_bytes: usize) -> Self {
        let timeline = Timeline::new(scenario, packet_bytes, Delays::OneWay);
        let [path, sending, queues, hosts] = [(); 4].map(|()| Period::new(timeline.last_minute()));
        Self {
            ideal: Ideal::new(&timeline),
            shortest: Ideal::with_kinds(scenario, |_| 0.into()),
            parts: ByCause { path, sending, queues, hosts },
            timeline,
        }
    }

    /// As [`Judge::tunnel_found`](crate::Judge::tunnel_found).
    pub fn tunnel_found(&mut self, at: Nanos, tunnel: TunnelIx, is_open: bool) {
        if self.timeline.set_open(at, tunnel, is_open) {
            [&mut self.ideal, &mut self.shortest].into_iter().for_each(|it| it.forget_from(at));
        }
    }

    /// A packet that arrived by way of `nodes`, which kept it for `in_hosts`.
    pub fn add(&mut self, sample: &Sample, nodes: &[Hop], in_hosts: Nanos) -> Option<()> {
        let (timeline, &Sample { flow, at, delay, .. }) = (&self.timeline, sample);
        let delay = delay.filter(|_| timeline.last_minute().contains(&at))?;
        let best = self.ideal.best(timeline, flow, at)?.delay();
        let shortest = self.shortest.best(timeline, flow, at)?.delay();
        let (mut length, mut empty) = (0, 0);
        for &[from, to] in nodes.array_windows() {
            let params = timeline.params(timeline.scenario.dir(from.node(), to)?, at);
            length += params.empty_delay(0);
            empty += params.empty_delay(timeline.bytes(flow));
        }
        self.parts.path.add(sample, length, shortest);
        self.parts.sending.add(sample, empty + shortest, length + best);
        self.parts.queues.add(sample, delay, empty + in_hosts);
        self.parts.hosts.add(sample, in_hosts, 0);
        Some(())
    }

    pub fn finish(&self) -> ByCause {
        let ByCause { path, sending, queues, hosts } = &self.parts;
        let [path, sending, queues, hosts] = [path, sending, queues, hosts].map(Period::excess);
        ByCause { path, sending, queues, hosts }
    }
}

#[cfg(test)]
mod tests {
    use neap_scenario::{MILLISECOND, SECOND};

    use super::*;

    #[test]
    fn a_packets_excess_is_shared_out_among_its_causes() {
        // A packet takes 1 ms to send on each tunnel.
        let scenario = Scenario::from_json(
            r#"{"name": "t", "seed": 1, "duration_s": 100, "nodes": [{"name": "a"}, {"name": "b"}, {"name": "c"}],
                "tunnels": [{"a": "a", "b": "c", "delay_ms": 10, "rate_mbit": 8},
                            {"a": "a", "b": "b", "delay_ms": 7, "rate_mbit": 8},
                            {"a": "b", "b": "c", "delay_ms": 8, "rate_mbit": 8}],
                "flows": [{"from": "a", "to": "c", "rate_mbit": 1}]}"#,
        )
        .unwrap();
        let mut causes = Causes::new(&scenario, 1000);
        for (at_s, delay_ms) in [(39, 500), (41, 22)] {
            let (at, delay) = (at_s * SECOND, Some(delay_ms * MILLISECOND));
            let sample = Sample { flow: 0, at, span: SECOND, sent_bits: 8e3, delivered_bits: 8e3, delay };
            causes.add(&sample, &[0, 1, 2].map(Hop::from), 2 * MILLISECOND);
        }
        let ByCause { path, sending, queues, hosts } = causes.finish();
        assert_eq!([path, sending, queues, hosts].map(|part| part.max), [5.0, 1.0, 3.0, 2.0]);
    }
}
