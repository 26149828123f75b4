//! One direction of a tunnel: the shared queue model, and the books on the fluid that crosses it.
//!
//! The wire counts the whole packets that it is given, and settles for each whether it will come out. A control
//! packet carries the number that will along, which makes the far end's count exact for it. Between control
//! packets the far end follows [`Tally`]s, which travel with the fluid and so lag by the queue and the delay as it
//! does.

use neap_core::Count;
use neap_scenario::{BULK_BYTES, Nanos, Payload, Pipe, Underlay};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};
use rand_distr::{Binomial, Distribution};

use crate::counts::{Stream, Tally, minus, plus};

/// The IPv6 and UDP headers around a control packet.
pub const HEADER_BYTES: usize = 48;
/// The far end is told anew once its count would be off by this many packets.
const TALLY_TOLERANCE: f64 = 0.01;

/// Counts are of whole packets, so the overflow may run this far ahead of the packets that were sent.
const MOST_OWED: f64 = 2.0;

#[derive(Clone)]
pub struct Wire {
    /// All the data ever given to the wire: what may pass, and what it refuses for its size or its port.
    fitting: Tally,
    refused: Tally,
    /// What other people's TCP transfers offer the same queue.
    foreign: Stream,
    pipe: Pipe,
    rng: Xoshiro256PlusPlus,
    /// Whether the far end takes in the data that reaches it.
    taken: bool,
    /// The share of that which the far end's host has time to read.
    read: f64,
    /// When the books were last brought up to date, with `fitting` and the queue's spill at that time.
    booked: Nanos,
    fitting_booked: Count,
    spilt_booked_ns: f64,
    /// Of the data offered up to `booked`, what the far end will take in.
    through: Count,
    /// Overflow that is not yet a whole packet.
    owed_packets: f64,
    /// Data and control since [`Self::take_offered`].
    offered_bits: f64,
    last_tally: Tally,
}

/// What a wire does to the flows on it that it does not refuse.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Shares {
    /// The share that will arrive some time.
    pub kept: f64,
    /// The same for the packets of this moment, which is none during a burst of loss.
    pub kept_now: f64,
    /// The rate out over the rate in. It is less than `kept` while the queue fills.
    pub onward: f64,
}

impl Shares {
    pub const NONE: Self = Self { kept: 0.0, kept_now: 0.0, onward: 0.0 };
}

impl Wire {
    pub fn new(pipe: Pipe, rng: &mut impl Rng) -> Self {
        Self {
            fitting: Tally::default(),
            refused: Tally::default(),
            foreign: Stream::default(),
            pipe,
            rng: Xoshiro256PlusPlus::from_rng(rng),
            taken: false,
            read: 1.0,
            booked: 0,
            fitting_booked: Count::default(),
            spilt_booked_ns: 0.0,
            through: Count::default(),
            owed_packets: 0.0,
            offered_bits: 0.0,
            last_tally: Tally::default(),
        }
    }

    pub fn pipe(&self) -> &Pipe {
        &self.pipe
    }

    /// Whether any packet can cross.
    pub fn is_whole(&self) -> bool {
        !self.pipe.is_cut() && self.pipe.params().loss < 1.0
    }

    /// Whether the tunnel is whole, and the far end takes in what data reaches it.
    pub fn carries_data(&self) -> bool {
        self.taken && self.is_whole()
    }

    pub fn shares(&self, now: Nanos) -> Shares {
        if !self.taken {
            return Shares::NONE;
        }
        Shares {
            kept: self.read * self.pipe.fluid_passing(now),
            kept_now: self.read * self.pipe.fluid_passing_now(now),
            onward: self.read * self.pipe.fluid_onward(now),
        }
    }

    /// The packets of data that reach the far end's sockets in a second.
    pub fn arriving_pps(&self, now: Nanos) -> f64 {
        let pps = self.fitting.stream.pps;
        if pps > 0.0 { pps * self.pipe.fluid_onward(now) } else { 0.0 }
    }

    pub fn set_read(&mut self, now: Nanos, share: f64) {
        self.book(now);
        self.read = share;
    }

    /// All the data that the wire was ever given.
    pub fn sent(&self, now: Nanos) -> Count {
        plus(self.fitting.at(now), self.refused.at(now))
    }

    /// The mean size of the data that is too big for it, or zero.
    pub fn too_big_bytes(&self) -> usize {
        let bytes = self.refused.stream.packet_bytes.ceil() as usize;
        if self.pipe.params().blocked_port.is_some() && self.pipe.params().fits(bytes) { 0 } else { bytes }
    }

    pub fn set_taken(&mut self, now: Nanos, taken: bool) -> bool {
        self.book(now);
        std::mem::replace(&mut self.taken, taken) != taken
    }

    pub fn set_data(&mut self, now: Nanos, fitting: Stream, refused: Stream) {
        self.book(now);
        self.pipe.set_fluid(now, fitting.bps() + self.foreign.bps(), fitting.pps + self.foreign.pps);
        self.fitting.set_stream(now, fitting);
        self.refused.set_stream(now, refused);
    }

    pub fn foreign_bps(&self) -> f64 {
        self.foreign.bps()
    }

    pub fn set_foreign(&mut self, now: Nanos, bps: f64) {
        self.foreign = Stream::new(bps, BULK_BYTES as f64);
        self.set_data(now, self.fitting.stream, self.refused.stream);
    }

    /// Changes the underlay.
    pub fn edit<T>(&mut self, now: Nanos, edit: impl FnOnce(&mut Pipe) -> T) -> T {
        self.book(now);
        let result = edit(&mut self.pipe);
        // It may be on another queue now.
        self.spilt_booked_ns = self.pipe.spilt_ns(now);
        result
    }

    pub fn move_to(&mut self, fork: &Underlay) {
        self.pipe.move_to(fork);
    }

    /// Offers a packet of the core's. Returns when it arrives, and the data that will have arrived before it.
    pub fn send(&mut self, now: Nanos, bytes: usize, payload: Payload) -> Option<(Nanos, Count)> {
        self.book(now);
        self.offered_bits += self.pipe.params().charged_bps((8 * bytes) as f64, 1.0);
        let arrives = self.pipe.try_offer(now, bytes, payload, &mut self.rng).ok()?;
        Some((arrives.max(now + 1), self.through))
    }

    /// Whether the data's losses are drawn, so that each control packet settles more than the far end expects.
    pub fn is_noisy(&self) -> bool {
        self.fitting.stream.pps > 0.0
            && (self.read * self.pipe.fluid_spared_now() < 1.0 || self.has_company())
    }

    /// How the fluid offered from `now` on will come out, unless the far end already expects just that.
    pub fn next_tally(&mut self, now: Nanos) -> Option<Tally> {
        self.tally(now, self.fitting.stream.thinned(self.shares(now).onward))
    }

    /// Ends the present tally, so that a jump in delay leaves a gap in the arrivals.
    pub fn break_tally(&mut self, now: Nanos) -> Option<Tally> {
        self.tally(now, Stream::default())
    }

    /// The bits offered since the last call, dropped or not.
    pub fn take_offered(&mut self, now: Nanos) -> f64 {
        self.book(now);
        std::mem::take(&mut self.offered_bits)
    }

    fn has_company(&self) -> bool {
        self.pipe.params().cross_bps > 0.0 || self.pipe.params().uplink.is_some() || self.foreign.pps > 0.0
    }

    fn tally(&mut self, now: Nanos, stream: Stream) -> Option<Tally> {
        self.book(now);
        let last = self.last_tally;
        let since =
            (now + self.pipe.mean_delay(now, self.fitting.stream.packet_bytes as usize)).max(last.since);
        // Only a packet that is sure to arrive may be counted ahead of the control packet that settles it.
        let sure = stream == self.fitting.stream;
        let part = if sure { self.fitting.beyond_count(now).fract() } else { 0.0 };
        let error = (self.through.packets - last.count.packets) as f64 + part - last.beyond_count(since);
        if stream == last.stream && error.abs() < if sure { TALLY_TOLERANCE } else { 1.0 } {
            return None;
        }
        self.last_tally = Tally { since, count: self.through, part, stream };
        Some(self.last_tally)
    }

    fn book(&mut self, now: Nanos) {
        let span_ns = (now - std::mem::replace(&mut self.booked, now)) as f64;
        if span_ns == 0.0 {
            return;
        }
        self.offered_bits += self.pipe.fluid_bps() * 1e-9 * span_ns;
        let (fitting, spilt_ns) = (self.fitting.at(now), self.pipe.spilt_ns(now));
        let new = minus(fitting, std::mem::replace(&mut self.fitting_booked, fitting));
        let spilt_ns = (spilt_ns - std::mem::replace(&mut self.spilt_booked_ns, spilt_ns)).max(0.0);
        if !self.taken {
            return;
        }
        // Alone in a queue, even arrivals lose exactly their excess. In company, chance picks who is dropped.
        let mut spared = self.read * self.pipe.fluid_spared_now();
        if self.has_company() {
            spared *= (1.0 - spilt_ns / span_ns).max(0.0);
        } else {
            self.owed_packets += self.fitting.stream.pps * 1e-9 * spilt_ns;
        }
        let overflow = new.packets.min(self.owed_packets as u64);
        // Data cannot lose more than was sent, and later data must not pay for the rest.
        self.owed_packets = (self.owed_packets - overflow as f64).min(MOST_OWED);
        let mut packets = new.packets - overflow;
        if spared < 1.0 && packets > 0 {
            packets = Binomial::new(packets, spared).expect("it is a share").sample(&mut self.rng);
        }
        let bytes = if packets == new.packets {
            new.bytes
        } else {
            (new.bytes as f64 * packets as f64 / new.packets as f64) as u64
        };
        self.through = plus(self.through, Count { packets, bytes });
    }
}

#[cfg(test)]
mod tests {
    use neap_scenario::{Grain, MILLISECOND, Params, SECOND, Underlay};

    use super::*;
    use crate::counts::Received;

    /// 1,000 packets of 500 bytes a second, 50 ms long, with room for 100 packets in the queue.
    const PLAIN: Params = Params::new(50 * MILLISECOND, 4e6);

    fn wire(params: Params, fluid_bps: f64) -> Wire {
        let pipe = Underlay::new(0, Grain::Fluid).pipe(params);
        let mut wire = Wire::new(pipe, &mut Xoshiro256PlusPlus::seed_from_u64(1));
        wire.set_taken(0, true);
        wire.set_data(0, Stream::new(fluid_bps, 500.0), Stream::default());
        wire
    }

    #[test]
    fn a_burst_leaves_a_full_queue_no_faster_than_the_tunnel_sends() {
        let mut wire = wire(PLAIN, 5e6);
        let arrivals: Vec<_> =
            (0..20).filter_map(|_| Some(wire.send(2 * SECOND, 500, Payload::Control)?.0)).collect();
        assert!(arrivals.len() > 10);
        assert!(arrivals.array_windows().all(|[first, next]| next - first >= MILLISECOND));
    }

    #[test]
    fn later_data_loses_nothing_for_an_overflow_that_is_over() {
        let mut wire = wire(PLAIN, 1e5);
        wire.owed_packets = 500.0;
        let [early, late] = [1, 5].map(|s| wire.send(s * SECOND, 0, Payload::Control).unwrap().1.packets);
        assert!(late - early >= 98, "{early} and {late}");
    }

    #[test]
    fn a_control_packet_follows_what_was_sent_less_what_overflowed() {
        let mut wire = wire(PLAIN, 5e6);
        let (arrives, ahead) = wire.send(200 * MILLISECOND + 1, 0, Payload::Control).unwrap();
        assert_eq!((arrives / MILLISECOND, ahead.packets), (300, 250), "a filling queue loses nothing");
        wire.set_data(2 * SECOND + 1, Stream::default(), Stream::default());
        let (arrives, ahead) = wire.send(2 * SECOND + 1, 0, Payload::Control).unwrap();
        assert_eq!((arrives / MILLISECOND, ahead.packets), (2150, 2100), "400 of 2,500 overflowed");
    }

    #[test]
    fn random_loss_has_the_right_mean_and_spread_whatever_its_cause() {
        for params in [
            Params { loss: 0.1, ..PLAIN },
            Params { data_loss: 0.1, ..PLAIN },
            Params { cross_bps: 4e6 / 0.9 - 2e6, ..PLAIN },
        ] {
            let mut wire = wire(params, 2e6);
            let ahead = |s| Some((s, wire.send(s * SECOND + 1, 0, Payload::Control)?.1.packets));
            let seen: Vec<_> = (2..2_000).filter_map(ahead).collect();
            let in_a_second = seen.windows(2).filter(|pair| pair[1].0 - pair[0].0 == 1);
            let errors: Vec<_> = in_a_second.map(|pair| (pair[1].1 - pair[0].1) as f64 - 450.0).collect();
            let [mean, variance] =
                [1, 2].map(|power| errors.iter().map(|e| e.powi(power)).sum::<f64>() / errors.len() as f64);
            assert!(mean.abs() < 1.0 && (variance - 45.0).abs() < 7.0, "{params:?}: {mean} {variance}");
        }
    }

    #[test]
    fn a_thin_flow_is_missed_in_whole_packets_and_only_while_the_hole_lasts() {
        let mut wire = wire(PLAIN, 2000.0);
        for now in (1..150).map(|step| step * 200 * MILLISECOND + 1) {
            let data_loss = f64::from((11 * SECOND..17 * SECOND).contains(&now));
            wire.edit(now, |pipe| pipe.set_params(now, Params { data_loss, ..PLAIN }));
            let missing = minus(wire.sent(now), wire.send(now, 50, Payload::Control).unwrap().1);
            let packets = (now / (2 * SECOND)).clamp(5, 8) - 5;
            assert_eq!(missing, Count { packets, bytes: 500 * packets }, "at {now}");
        }
    }

    #[test]
    fn what_is_too_big_is_sent_and_never_arrives() {
        let mut wire = wire(Params { max_bytes: Some(400), ..PLAIN }, 0.0);
        wire.set_data(0, Stream::new(8e4, 100.0), Stream::new(8e4, 1000.0));
        let (now, ahead) = (SECOND + 1, Count { packets: 100, bytes: 10_000 });
        assert_eq!(wire.sent(now), Count { packets: 110, bytes: 20_000 });
        assert_eq!(
            [400, 401].map(|bytes| Some(wire.send(now, bytes, Payload::Control)?.1)),
            [Some(ahead), None]
        );
    }

    #[test]
    fn data_keeps_arriving_for_one_delay_after_a_cut() {
        let (mut wire, mut received) = (wire(PLAIN, 2e6), Received::default());
        received.set_counting(0, true);
        received.follow(wire.next_tally(0).unwrap());
        wire.edit(SECOND + 1, |pipe| pipe.set_cut(SECOND + 1, true));
        let last = wire.next_tally(SECOND + 1).unwrap();
        assert_eq!(received.at(1002 * MILLISECOND).packets, 475);
        assert_eq!(last.since / MILLISECOND, 1051);
        received.follow(last);
        assert_eq!(received.at(5 * SECOND).packets, 500);
    }
}
