//! The bursts and pauses of a fluid, as the daemon's flow table would find them in its packets.
//!
//! There each byte counts for less as it ages, with the depth of a queue as the time constant. For a rate that is
//! constant between its changes, that sum has a closed form.

use neap_core::{Bursts, FlowSent, Rate, Time};
use neap_scenario::{Nanos, SECOND, to_seconds};

/// These are the daemon's own figures.
const PERIOD: Nanos = 10 * SECOND;
const HARMLESS_PACKETS: f64 = 8.0;
const BURSTY: f64 = 1.5;

#[derive(Clone, Copy, Default)]
struct Aged {
    bytes: f64,
    /// The most in the present period, and in the two before it.
    most: [f64; 3],
}

#[derive(Clone, Copy)]
pub struct Peaks {
    packet_bytes: f64,
    /// All the rest is as it was at this time, since when the fluid has had this rate.
    since: Nanos,
    rate: Rate,
    /// For a shallow queue, and for a deep one.
    aged: [Aged; 2],
    sent: FlowSent,
}

fn depths() -> [f64; 2] {
    [Bursts::QUEUED_FOR, Bursts::QUEUED_AT_MOST].map(|depth| depth.as_secs())
}

impl Peaks {
    pub fn new(now: Nanos, packet_bytes: usize) -> Self {
        let sent = FlowSent { packets: 0, last_packet: Time(now / 1000), ticks: 1 };
        Self { packet_bytes: packet_bytes as f64, since: now, rate: 0.0, aged: Default::default(), sent }
    }

    pub fn set_rate(&mut self, now: Nanos, rate: Rate) {
        while self.since < now {
            let until = now.min((self.since / PERIOD + 1) * PERIOD);
            for (aged, depth) in self.aged.iter_mut().zip(depths()) {
                let steady = self.rate * depth;
                aged.bytes = steady + (aged.bytes - steady) * (-to_seconds(until - self.since) / depth).exp();
                aged.most[0] = aged.most[0].max(aged.bytes);
                if until.is_multiple_of(PERIOD) {
                    aged.most = [0.0, aged.most[0], aged.most[1]];
                }
            }
            self.since = until;
        }
        if self.rate > 0.0 || rate > 0.0 {
            let now = Time(now / 1000);
            let passed =
                FlowSent::tick(now).saturating_sub(FlowSent::tick(self.sent.last_packet)).min(64) as u32;
            let meanwhile = if self.rate > 0.0 { !u64::MAX.unbounded_shl(passed) } else { 0 };
            (self.sent.ticks, self.sent.last_packet) =
                (self.sent.ticks.unbounded_shl(passed) | meanwhile | 1, now);
        }
        self.rate = rate;
    }

    fn at(mut self, now: Nanos) -> Self {
        self.set_rate(now, self.rate);
        self
    }

    /// Only its `ticks` are known.
    pub fn sent(&self, now: Nanos) -> FlowSent {
        self.at(now).sent
    }

    /// The fluid's bursts, if it pauses or they are well above its mean `rate`.
    pub fn bursts(&self, now: Nanos, rate: Rate) -> Option<Bursts> {
        let Self { aged, sent, packet_bytes, .. } = self.at(now);
        let [shallow, deep] = [0, 1].map(|index| {
            let mut most = aged[index].most;
            most.sort_unstable_by(f64::total_cmp);
            most.map(|bytes| (bytes - HARMLESS_PACKETS * packet_bytes).max(0.0) / depths()[index])
        });
        let [recurring, highest] =
            [1, 2].map(|it| if shallow[it] > 0.0 { shallow[it].max(deep[it]) } else { 0.0 });
        let least = if sent.has_paused() { 0.0 } else { BURSTY * rate };
        (highest > least).then_some(Bursts { highest, recurring, if_deep: deep[2].min(highest) })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use neap_core::{LinkId, NodeId, Priority};
    use neap_packet::{Recorder, Traffic};
    use neap_scenario::MILLISECOND;

    use super::*;

    #[test]
    fn a_fluid_has_the_bursts_that_the_daemon_finds_in_its_packets() {
        for (on_ms, off_ms) in [(20, 80), (100, 900), (600, 3_000), (1_000, 0)] {
            let traffic = Arc::new(Traffic::default());
            let (mut recorder, mut peaks) = (Recorder::new(traffic.clone()), Peaks::new(0, 1000));
            for ms in 0..25_000 {
                let is_on = ms % (on_ms + off_ms) < on_ms;
                peaks.set_rate(ms * MILLISECOND, if is_on { 2e6 } else { 0.0 });
                for us in [0, 500].into_iter().filter(|_| is_on) {
                    let rank = (Priority::Normal, false);
                    recorder.count_sender(Time(ms * 1000 + us), LinkId(0), NodeId(1), NodeId(2), rank, 1000);
                    recorder.flush();
                }
            }
            let real = traffic.bursty_senders(Time(25_000_000)).first().map_or(0.0, |it| it.1.rate);
            let mean = 2e6 * on_ms as f64 / (on_ms + off_ms) as f64;
            let model = peaks.bursts(25 * SECOND, mean).map_or(0.0, |it| it.highest);
            assert_eq!(real > 0.0, off_ms > 0);
            assert!((model - real).abs() <= 0.15 * real, "on for {on_ms} ms: {model} for {real}");
        }
    }
}
