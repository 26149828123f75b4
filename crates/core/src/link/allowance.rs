//! The bound on the test traffic that a node sends, whatever its links do and its neighbours ask. Test
//! traffic is the padding that tests a link for loss, and the trains and filler that test its capacity.
//!
//! Sound links share a wide allowance, because relief from an overload waits for their measurement. Links in
//! trouble share a far smaller one, and so do all links while the host runs late. So trouble makes a node send less.

use crate::{Rate, Span, Time};

/// A packet counts as at least this many bytes, which bounds packets as well as bytes.
pub(super) const LEAST_PACKET: usize = 200;

/// A token bucket.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Allowance {
    rate: Rate,
    /// The bucket's size, as the time that `rate` takes to fill it.
    burst: Span,
    /// When all that has been spent will have been earned again.
    paid: Time,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Allowances {
    /// Pays for filler, and for trains on links that have not queued lately.
    pub sound: Allowance,
    /// Pays for all padding, and for trains on links that have just queued or from a host that runs late.
    pub troubled: Allowance,
}

impl Default for Allowances {
    fn default() -> Self {
        Self {
            sound: Allowance { rate: 1e6, burst: Span::secs(16), paid: Time(0) },
            troubled: Allowance { rate: 1e5, burst: Span::secs(1), paid: Time(0) },
        }
    }
}

impl Allowance {
    /// The most bytes that can ever be spent at once.
    pub fn most(&self) -> f64 {
        self.rate * self.burst.as_secs()
    }

    /// When a single packet may next be sent. It may overdraw the allowance by its own size.
    pub fn opens(&self) -> Time {
        Time(self.paid.0.saturating_sub(self.burst.0))
    }

    pub fn spend(&mut self, now: Time, bytes: usize) {
        self.paid = self.paid.max(now) + Span::from_secs(bytes.max(LEAST_PACKET) as f64 / self.rate);
    }

    pub fn has(&self, now: Time, bytes: usize) -> bool {
        (self.paid - now).as_secs() * self.rate + bytes as f64 <= self.most()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_followed_by_the_rate_and_small_packets_count_as_larger_ones() {
        let sent_in_ten_seconds = |bytes| {
            let (mut allowance, mut now, mut packets) = (Allowances::default().troubled, Time(0), 0);
            while now < Time(0) + Span::secs(10) {
                allowance.spend(now, bytes);
                (now, packets) = (now.max(allowance.opens()), packets + 1);
            }
            packets
        };
        assert_eq!([1000, 50].map(sent_in_ten_seconds), [1100, 5500]);
    }
}
