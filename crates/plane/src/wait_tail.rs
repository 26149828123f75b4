//! The 99th percentile of packets' recent waits for a forwarding thread. A busy host delays few packets by much, which
//! a mean hides.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use neap_core::{Span, Time};

/// The percentile covers the present period and the one before.
const PERIOD: Span = Span::secs(5);
/// Waits are counted in steps of a fifth, up to 16 s.
const STEPS_TO_DOUBLE: f64 = 4.0;
const STEPS: usize = 96;

struct Period {
    number: AtomicU64,
    packets: [AtomicU64; STEPS],
}

pub struct WaitTail([Period; 2]);

impl Default for WaitTail {
    fn default() -> Self {
        Self([(); 2].map(|()| Period { number: 0.into(), packets: [const { AtomicU64::new(0) }; _] }))
    }
}

impl WaitTail {
    /// Threads that begin a period together may lose a few packets from it.
    pub fn add(&self, now: Time, wait: Span, packets: u64) {
        let number = now.0 / PERIOD.0;
        let period = &self.0[number as usize % 2];
        if period.number.load(Relaxed) != number {
            period.number.store(number, Relaxed);
            period.packets.iter().for_each(|count| count.store(0, Relaxed));
        }
        let step = ((wait.0 as f64).log2() * STEPS_TO_DOUBLE).round() as usize;
        period.packets[step.min(STEPS - 1)].fetch_add(packets, Relaxed);
    }

    /// It is zero if no packet has waited lately.
    pub fn p99(&self, now: Time) -> Span {
        let recent = || self.0.iter().filter(|period| period.number.load(Relaxed) + 1 >= now.0 / PERIOD.0);
        let packets: [u64; STEPS] =
            std::array::from_fn(|step| recent().map(|period| period.packets[step].load(Relaxed)).sum());
        let (slowest, mut slower) = (packets.iter().sum::<u64>() / 100, 0);
        let step = packets.iter().rposition(|count| {
            slower += count;
            slower > slowest
        });
        step.map_or(Span::ZERO, |step| Span((step as f64 / STEPS_TO_DOUBLE).exp2() as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_slow_packets_in_a_hundred_show_until_they_are_old_and_one_in_a_thousand_does_not() {
        let p99 = |slow, second| {
            let (tail, at) = (WaitTail::default(), |second| Time(0) + Span::secs(second));
            tail.add(at(104), Span(4096), slow);
            tail.add(at(106), Span(32), 1000 - slow);
            tail.p99(at(second)).0
        };
        assert_eq!([p99(20, 107), p99(1, 107), p99(20, 111), p99(20, 116)], [4096, 32, 32, 0]);
    }
}
