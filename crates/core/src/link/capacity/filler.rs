//! Sends *filler*, the dummy packets that bring a link's load up to what a trial, a ramp or a rehearsal wants.

use super::Capacity;
use crate::link::allowance::{Allowances, LEAST_PACKET};
use crate::link::liveness::{HELLO_INTERVAL, TICK};
use crate::link::sample::{FILLER_HEADERS, Sample, Tally};
use crate::{Rate, Span, Time};

/// The highest rate of filler, 100 Mbit/s. The control thread can send that much beside its other work.
pub(super) const MOST_FILLER: Rate = 12.5e6;
/// The most packets of filler a second. The control thread can send that many too, and larger ones beyond that.
const MOST_PACKETS: f64 = 40e3;
/// Filler leaves in clumps this far apart.
pub(super) const CLUMP: Span = Span::millis(1);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Filler {
    /// The rate that has been paid for in this tick.
    pub rate: Rate,
    /// The times up to which it has been sent, and paid for.
    sent_until: Time,
    paid_until: Time,
    /// Samples that began before this time may have the filler of a trial.
    pub tried_until: Time,
}

impl Capacity {
    /// Pays for the next tick's filler. If the node cannot afford it, or the host runs `late`, the experiment goes
    /// without.
    pub(super) fn buy_filler(&mut self, now: Time, allowances: &mut Allowances, late: bool) {
        let (rehearsed, is_trial) = (self.rehearsed_load(now), self.bottleneck.is_on_trial());
        let wanted = rehearsed.unwrap_or(if self.leads() { self.bottleneck.filled_to() } else { 0.0 });
        self.filler.rate = (wanted - self.load().offered()).clamp(0.0, MOST_FILLER);
        let filler = &mut self.filler;
        let weight = (LEAST_PACKET as f64 / self.bottleneck.sizes.of_filler()).max(1.0);
        let bytes = (weight * filler.rate * TICK.as_secs()) as usize;
        // A rehearsal leaves half of the allowance to the measurements that routing waits for.
        let spared = rehearsed.map_or(0, |_| allowances.sound.most() as usize / 2);
        // A trial without filler holds traffic back instead, so a late host still sends what little it may.
        let allowance = if late { &mut allowances.troubled } else { &mut allowances.sound };
        if bytes > 0 && (late && !is_trial || self.passive || !allowance.has(now, bytes + spared)) {
            filler.rate = 0.0;
            self.bottleneck.stop_filler(now);
            self.rehearsal.iter_mut().for_each(|rehearsal| rehearsal.stop());
        } else if bytes > 0 {
            allowance.spend(now, bytes);
            // A host that has fallen behind with its filler does not catch up in a burst.
            filler.sent_until = filler.sent_until.max(Time(now.0.saturating_sub(CLUMP.0)));
            filler.paid_until = now + TICK;
            filler.tried_until = if is_trial { filler.paid_until } else { filler.tried_until };
        }
    }

    pub(super) fn filler_due(&self) -> Time {
        let Filler { rate, sent_until, paid_until, .. } = self.filler;
        let is_wanted = self.bottleneck.filled_to() > 0.0 || self.rehearsed_load(sent_until).is_some();
        if is_wanted && rate > 0.0 && sent_until < paid_until { sent_until + CLUMP } else { Time::NEVER }
    }

    /// The zeros of the next packet of filler, if one is due.
    pub(super) fn next_filler(&mut self, now: Time) -> Option<usize> {
        (self.filler_due() <= now).then(|| {
            let size = self.bottleneck.sizes.of_filler().max(self.filler.rate / MOST_PACKETS);
            self.filler.sent_until += Span::from_secs(size / self.filler.rate).min(HELLO_INTERVAL);
            size as usize - FILLER_HEADERS
        })
    }

    /// Takes a trial's filler out of a sample. It overloads no sound line, so the rest still tells of the path.
    pub fn without_trial_filler(&self, sample: Sample) -> Sample {
        let filler = if sample.began < self.filler.tried_until { sample.filler } else { Tally::default() };
        Sample { all: sample.all - filler, filler: sample.filler - filler, ..sample }
    }
}
