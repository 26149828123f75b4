//! One direction of a tunnel: the shared queue model, and the books on the fluid that crosses it.
//!
//! The wire knows how much of all the fluid offered so far will come out. A control packet carries that number
//! along, which makes the far end's count exact for it. Between control packets the far end follows
//! [`Ramp`]s, which travel with the fluid and so lag by the queue and the delay as it does.

use neap_scenario::{Nanos, Params, Pipe};
use rand::Rng;
use rand_distr::{Binomial, Distribution};

use crate::PACKET_BYTES;
use crate::counts::{PACKET_BITS, Ramp, packets};

/// The IPv6 and UDP headers around a control packet.
pub const HEADER_BYTES: usize = 48;

pub struct Wire {
    pipe: Pipe,
    /// Whether the far end takes in the data that reaches it.
    taken: bool,
    /// Of the fluid offered up to `booked`, the bits that the far end will take in.
    through_bits: f64,
    /// Packets whose random loss `through_bits` so far holds only at its mean.
    undrawn_packets: f64,
    /// The data packets ahead of the latest control packet.
    ahead: u64,
    last_arrival: Nanos,
    booked: Nanos,
    queue_when_booked: Nanos,
    /// Data and control since [`Self::take_offered`].
    offered_bits: f64,
    last_ramp: Ramp,
}

/// What a wire does to the flows on it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Shares {
    /// The share that will arrive some time.
    pub kept: f64,
    /// The rate out over the rate in. It is less than `kept` while the queue fills.
    pub onward: f64,
}

impl Wire {
    pub fn new(params: Params) -> Self {
        Self {
            pipe: Pipe::new(params),
            taken: false,
            through_bits: 0.0,
            undrawn_packets: 0.0,
            ahead: 0,
            last_arrival: 0,
            booked: 0,
            queue_when_booked: 0,
            offered_bits: 0.0,
            last_ramp: Ramp::default(),
        }
    }

    pub fn pipe(&self) -> &Pipe {
        &self.pipe
    }

    /// Whether any packet can cross.
    pub fn is_whole(&self) -> bool {
        !self.pipe.is_cut() && self.pipe.params().loss < 1.0
    }

    /// Whether data can cross, and is taken in at the far end.
    pub fn carries_data(&self) -> bool {
        self.taken && self.is_whole()
    }

    /// Whether the queue is in use, so that shares and arrivals change with time alone.
    pub fn is_busy(&self, now: Nanos) -> bool {
        self.is_overloaded() || self.pipe.fluid_bps() > 0.0 && self.pipe.queue_delay(now) > 0
    }

    fn is_overloaded(&self) -> bool {
        self.pipe.fluid_bps() > self.pipe.params().rate_bps && !self.pipe.is_cut()
    }

    pub fn shares(&self, now: Nanos) -> Shares {
        if !self.carries_data() {
            return Shares { kept: 0.0, onward: 0.0 };
        }
        let kept = self.pipe.fluid_passing(now);
        let onward = if self.is_overloaded() { self.pipe.fluid_onward(now) } else { kept };
        Shares { kept, onward }
    }

    pub fn set_taken(&mut self, now: Nanos, taken: bool) -> bool {
        self.book(now);
        std::mem::replace(&mut self.taken, taken) != taken
    }

    pub fn edit<T>(&mut self, now: Nanos, edit: impl FnOnce(&mut Pipe) -> T) -> T {
        self.book(now);
        let result = edit(&mut self.pipe);
        self.queue_when_booked = self.pipe.queue_delay(now);
        result
    }

    /// Offers a control packet. Returns when it arrives, and how many data packets will have arrived before it.
    pub fn send(&mut self, now: Nanos, bytes: usize, rng: &mut impl Rng) -> Option<(Nanos, u64)> {
        self.offered_bits += (8 * bytes) as f64;
        let mut arrives = self.edit(now, |pipe| pipe.offer(now, bytes, rng))?;
        if self.is_overloaded() && self.pipe.queue_delay(now) >= self.pipe.params().buffer {
            // In a full queue a packet takes the place of fluid, but a burst still comes out no faster than the rate.
            arrives = arrives.max(self.last_arrival + self.pipe.params().sending_ns(bytes) as Nanos);
        }
        arrives = arrives.max(self.last_arrival);
        self.last_arrival = arrives;
        self.draw_losses(rng);
        self.ahead = self.ahead.max(packets(self.through_bits));
        Some((arrives.max(now + 1), self.ahead))
    }

    /// Replaces the mean random loss with a real draw, so that the core's estimates are as noisy as in life.
    fn draw_losses(&mut self, rng: &mut impl Rng) {
        let (count, loss) = (self.undrawn_packets as u64, self.pipe.params().loss);
        if count > 0 {
            let lost = Binomial::new(count, loss).expect("loss is a share").sample(rng);
            self.through_bits += (count as f64 * loss - lost as f64) * PACKET_BITS;
            self.undrawn_packets -= count as f64;
        }
    }

    /// How the fluid offered from `now` on will come out, unless the far end already expects just that.
    pub fn next_ramp(&mut self, now: Nanos) -> Option<Ramp> {
        self.ramp(
            now,
            if self.carries_data() { self.pipe.fluid_onward(now) * self.pipe.fluid_bps() } else { 0.0 },
        )
    }

    /// Ends the present ramp, so that a jump in delay leaves a gap in the arrivals.
    pub fn break_ramp(&mut self, now: Nanos) -> Option<Ramp> {
        self.ramp(now, 0.0)
    }

    /// The bits offered since the last call, dropped or not.
    pub fn take_offered(&mut self, now: Nanos) -> f64 {
        self.book(now);
        std::mem::take(&mut self.offered_bits)
    }

    fn ramp(&mut self, now: Nanos, bps: f64) -> Option<Ramp> {
        self.book(now);
        let since = (now + self.pipe.mean_delay(now, PACKET_BYTES)).max(self.last_ramp.since);
        if bps == self.last_ramp.bps && (self.last_ramp.bits_at(since) - self.through_bits).abs() < 8.0 {
            return None;
        }
        self.last_ramp = Ramp { since, bits: self.through_bits, bps };
        Some(self.last_ramp)
    }

    fn book(&mut self, now: Nanos) {
        let (span, queue) = ((now - self.booked) as f64, self.pipe.queue_delay(now));
        let Params { rate_bps, loss, .. } = *self.pipe.params();
        let offered = self.pipe.fluid_bps() * 1e-9 * span;
        self.offered_bits += offered;
        if self.carries_data() {
            let mut queued = offered;
            if self.is_overloaded() {
                // What entered an overloaded queue is what left it, plus its growth.
                let sending_ns = span + queue as f64 - self.queue_when_booked as f64;
                queued = (rate_bps * 1e-9 * sending_ns).clamp(0.0, offered);
            }
            self.through_bits += queued * (1.0 - loss);
            self.undrawn_packets = if loss > 0.0 { self.undrawn_packets + queued / PACKET_BITS } else { 0.0 };
        }
        (self.booked, self.queue_when_booked) = (now, queue);
    }
}

#[cfg(test)]
mod tests {
    use neap_scenario::{MILLISECOND, SECOND};
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::counts::Received;

    /// 1,000 packets a second, 50 ms long, with room for 100 packets in the queue.
    fn wire(fluid_bps: f64) -> Wire {
        let (delay, buffer) = (50 * MILLISECOND, 100 * MILLISECOND);
        let mut wire = Wire::new(Params { buffer, ..Params::new(delay, 4e6) });
        wire.set_taken(0, true);
        wire.edit(0, |pipe| pipe.set_fluid(0, fluid_bps, fluid_bps / PACKET_BITS));
        wire
    }

    #[test]
    fn a_burst_leaves_a_full_queue_no_faster_than_the_tunnel_sends() {
        let (mut wire, mut rng) = (wire(5e6), ChaCha8Rng::seed_from_u64(1));
        let arrivals: Vec<_> =
            (0..20).filter_map(|_| Some(wire.send(2 * SECOND, 500, &mut rng)?.0)).collect();
        assert!(arrivals.len() > 10);
        assert!(arrivals.array_windows().all(|[first, next]| next - first >= MILLISECOND));
    }

    #[test]
    fn a_control_packet_follows_what_was_sent_less_what_overflowed() {
        let (mut wire, mut rng) = (wire(5e6), ChaCha8Rng::seed_from_u64(1));
        let (arrives, ahead) = wire.send(200 * MILLISECOND, 0, &mut rng).unwrap();
        assert_eq!((arrives / MILLISECOND, ahead), (300, 250), "a queue that is still filling loses nothing");
        wire.edit(2 * SECOND, |pipe| pipe.set_fluid(2 * SECOND, 0.0, 0.0));
        let (arrives, ahead) = wire.send(2 * SECOND, 0, &mut rng).unwrap();
        assert_eq!((arrives / MILLISECOND, ahead), (2150, 2100), "400 of 2,500 overflowed");
    }

    #[test]
    fn random_loss_has_the_right_mean_and_spread() {
        let (mut wire, mut rng) = (wire(2e6), ChaCha8Rng::seed_from_u64(1));
        wire.edit(0, |pipe| pipe.set_params(0, Params { loss: 0.1, ..*pipe.params() }));
        let seen: Vec<_> =
            (1..2_000).filter_map(|s| Some((s, wire.send(s * SECOND, 0, &mut rng)?.1))).collect();
        let in_a_second = seen.windows(2).filter(|pair| pair[1].0 - pair[0].0 == 1);
        let errors: Vec<_> = in_a_second.map(|pair| (pair[1].1 - pair[0].1) as f64 - 450.0).collect();
        let moment = |power| errors.iter().map(|error| error.powi(power)).sum::<f64>() / errors.len() as f64;
        assert!(moment(1).abs() < 1.0 && (moment(2) - 45.0).abs() < 7.0, "{} {}", moment(1), moment(2));
    }

    #[test]
    fn data_keeps_arriving_for_one_delay_after_a_cut() {
        let (mut wire, mut received) = (wire(2e6), Received::default());
        received.set_counting(0, true);
        received.follow(wire.next_ramp(0).unwrap());
        wire.edit(SECOND, |pipe| pipe.set_cut(SECOND, true));
        let last = wire.next_ramp(SECOND).unwrap();
        assert_eq!(received.at(1002 * MILLISECOND).packets, 475);
        assert_eq!(last.since / MILLISECOND, 1051);
        received.follow(last);
        assert_eq!(received.at(5 * SECOND).packets, 500);
    }
}
