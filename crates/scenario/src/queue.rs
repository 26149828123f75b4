//! The bottleneck in front of one or more directions: a tail-drop FIFO queue, a shaper or a policer.
//!
//! Each is held as one number, the backlog: the time that the bottleneck needs to work off what it has let in. In
//! a queue that is also how long a packet waits. In a policer it is the tokens that are missing, and nothing waits.
//! A shaper has both: the backlog first empties its bucket, and only what lies beyond that waits.
//! So a packet's fate is known when it is offered, and no packet is stored.
//!
//! Besides packets it takes a fluid: a steady rate that stands for many small packets. The backlog is then linear
//! between calls, and is integrated exactly. Where a packet's fate hangs on the grain that a fluid lacks, it is
//! drawn from the stationary law of the same bottleneck under Poisson arrivals.
//!
//! Under a limit of packets, each packet takes at least its share of a second, and a fluid's load is that of its bits
//! or of its packets, whichever is greater.
//!
//! Times may be on any one clock. A time earlier than the latest seen counts as the latest.

use rand::{Rng, RngExt};
use rand_distr::Exp1;

use crate::{MILLISECOND, Nanos, Params};

/// The size of other people's packets. Above `MOST_CROSS_PPS` they grow, which bounds the work.
const CROSS_BITS: f64 = 8.0 * 1200.0;
const MOST_CROSS_PPS: f64 = 100_000.0;
/// Of a longer gap between two packets, only this last part is played packet by packet.
const CROSS_PLAYED: Nanos = 100 * MILLISECOND;
/// The port behind a bucket is this fast, and ten times the bucket's rate at the least.
const LINE_BPS: f64 = 10e9;

/// How cross traffic is modelled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Grain {
    /// Packet by packet, for a pipe whose own load is packets.
    #[default]
    Packets,
    /// As more fluid and a random wait, for a pipe whose own load is fluid. It costs nothing per packet.
    Fluid,
}

/// What a direction offers its bottleneck besides single packets.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Inflow {
    pub fluid_bps: f64,
    pub fluid_pps: f64,
    pub cross_bps: f64,
}

/// A packet that was let in.
pub(crate) struct Passage {
    pub leaves: Nanos,
    /// It follows the packet before it by this much at the least.
    pub spacing: Nanos,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Queue {
    grain: Grain,
    rate_bps: f64,
    /// The least time that a packet takes, however small.
    least_sending_ns: f64,
    /// Where the rate lies between its least, at 0, and its most, at 1, and when that is next drawn.
    swung: f64,
    next_swing: Nanos,
    /// The backlog at which packets are dropped, and the part of it that tokens cover. A policer's tokens cover all.
    buffer_ns: f64,
    bucket_ns: f64,
    policed: bool,
    inflow: Inflow,
    /// The fluid and the cross traffic, as a share of the rate.
    load: f64,
    backlog_ns: f64,
    spilt_ns: f64,
    updated: Nanos,
    /// The random wait in a queue, or the spare tokens of an exhausted policer. A burst meets one draw.
    drawn_ns: f64,
    drawn_until: Nanos,
}

impl Queue {
    pub fn new(grain: Grain) -> Self {
        Self { grain, ..Self::default() }
    }

    /// Queued bytes stay queued as far as the new buffer holds them.
    pub fn reshape(&mut self, now: Nanos, params: &Params) {
        self.advance(now, self.load);
        let rate_bps = params.rate_bps * (1.0 + self.swung * (params.rate_swing - 1.0));
        let kept = if self.policed == params.policed { self.rate_bps / rate_bps } else { 0.0 };
        let (bucket, waiting) =
            if params.policed { (params.buffer, 0) } else { (params.bucket, params.buffer) };
        (self.rate_bps, self.policed) = (rate_bps, params.policed);
        (self.bucket_ns, self.buffer_ns) = (bucket as f64, (bucket + waiting) as f64);
        self.least_sending_ns = 1e9 / params.max_pps;
        self.backlog_ns = (self.backlog_ns * kept).min(self.buffer_ns);
        self.drawn_until = 0;
        self.replace(now, Inflow::default(), Inflow::default());
    }

    /// Draws a new rate if one is due, and says whether it was.
    pub fn swing(&mut self, now: Nanos, params: &Params, rng: &mut impl Rng) -> bool {
        let is_due = params.rate_swing > 1.0 && now >= self.next_swing;
        if is_due {
            (self.swung, self.next_swing) = (rng.random(), now + params.swing_period);
            self.reshape(now, params);
        }
        is_due
    }

    /// One direction offers `new` from now on, in place of `old`.
    pub fn replace(&mut self, now: Nanos, old: Inflow, new: Inflow) {
        self.advance(now, self.load);
        let swap = |field: fn(&Inflow) -> f64| (field(&self.inflow) - field(&old)).max(0.0) + field(&new);
        self.inflow = Inflow {
            fluid_bps: swap(|inflow| inflow.fluid_bps),
            fluid_pps: swap(|inflow| inflow.fluid_pps),
            cross_bps: swap(|inflow| inflow.cross_bps),
        };
        let Inflow { fluid_bps, fluid_pps, cross_bps } = self.inflow;
        self.load = self.load_of(fluid_bps + cross_bps, fluid_pps + cross_bps / self.cross_bits());
    }

    pub fn offer(&mut self, now: Nanos, bytes: usize, rng: &mut impl Rng) -> Option<Passage> {
        let load = match self.grain {
            Grain::Packets => self.play_cross_traffic(now, rng),
            Grain::Fluid => self.load,
        };
        self.advance(now, load);
        let sending_ns = self.sending_ns(8.0 * bytes as f64);
        // An overflowing fluid keeps the backlog exactly at the buffer, and a packet that gets in displaces some.
        let overflowing = load > 1.0 && self.backlog_ns >= self.buffer_ns;
        let admitted = match (overflowing, self.policed) {
            (false, _) => self.has_room(sending_ns),
            (true, false) => rng.random::<f64>() * load < 1.0,
            (true, true) => self.take_spare_tokens(sending_ns, rng),
        };
        if !admitted {
            return None;
        }
        let wait_ns = if self.policed {
            0.0
        } else {
            (self.random_wait(rng) + self.backlog_ns + sending_ns - self.bucket_ns).max(0.0)
        };
        let spacing_ns = match () {
            () if wait_ns == 0.0 => 8e9 * bytes as f64 / LINE_BPS.max(10.0 * self.rate_bps),
            () if overflowing => sending_ns,
            () => 0.0,
        };
        self.backlog_ns += sending_ns;
        Some(Passage { leaves: self.updated + wait_ns as Nanos, spacing: spacing_ns as Nanos })
    }

    pub fn load(&self) -> f64 {
        self.load
    }

    pub fn rate_bps(&self) -> f64 {
        self.rate_bps
    }

    /// The share of the bottleneck's time that some traffic takes.
    pub fn load_of(&self, bps: f64, pps: f64) -> f64 {
        (bps / self.rate_bps).max(pps * self.least_sending_ns / 1e9)
    }

    /// The mean wait of a packet that is offered at `now`.
    pub fn wait(&self, now: Nanos) -> Nanos {
        let backlog_ns = self.project(now, self.load).0;
        if self.policed {
            0
        } else {
            (backlog_ns + self.mean_random_wait(backlog_ns) - self.bucket_ns) as Nanos
        }
    }

    pub fn has_tokens(&self, now: Nanos) -> bool {
        self.bucket_ns > 0.0 && self.project(now, self.load).0 < self.bucket_ns
    }

    /// Whether the backlog is still changing with time alone, or the fluid overflows.
    pub fn is_busy(&self, now: Nanos) -> bool {
        self.load > 1.0 || self.project(now, self.load).0 >= 1.0
    }

    pub fn overflows(&self, now: Nanos) -> bool {
        self.load > 1.0 && self.project(now, self.load).0 >= self.buffer_ns
    }

    /// How many nanoseconds' worth of each fluid has been dropped, ever.
    pub fn spilt_ns(&self, now: Nanos) -> f64 {
        self.spilt_ns + self.project(now, self.load).1
    }

    fn sending_ns(&self, bits: f64) -> f64 {
        (bits * 1e9 / self.rate_bps).max(self.least_sending_ns)
    }

    fn cross_bits(&self) -> f64 {
        CROSS_BITS.max(self.inflow.cross_bps / MOST_CROSS_PPS)
    }

    fn cross_load(&self) -> f64 {
        self.load_of(self.inflow.cross_bps, self.inflow.cross_bps / self.cross_bits())
    }

    /// A queue drops whatever finds it full. A policer wants tokens for the whole packet, so small ones fare
    /// better. Its bucket holds one packet at the least.
    fn has_room(&self, sending_ns: f64) -> bool {
        self.backlog_ns <= if self.policed { (self.buffer_ns - sending_ns).max(0.0) } else { self.buffer_ns }
    }

    /// Offers the cross traffic's packets up to `now`. Returns the load that is left to count as fluid.
    fn play_cross_traffic(&mut self, now: Nanos, rng: &mut impl Rng) -> f64 {
        let Inflow { fluid_bps, fluid_pps, cross_bps } = self.inflow;
        if cross_bps < 1.0 {
            return self.load;
        }
        if now > self.updated + CROSS_PLAYED {
            self.advance(now - CROSS_PLAYED, self.load);
        }
        let (load, bits) = (self.load_of(fluid_bps, fluid_pps), self.cross_bits());
        let (sending_ns, mean_gap_ns) = (self.sending_ns(bits), bits * 1e9 / cross_bps);
        loop {
            let arrives = self.updated + (mean_gap_ns * rng.sample::<f64, _>(Exp1)) as Nanos;
            if arrives >= now {
                return load;
            }
            self.advance(arrives, load);
            if self.has_room(sending_ns) {
                self.backlog_ns += sending_ns;
            }
        }
    }

    /// What the randomness of fluid cross traffic adds to the mean wait, by the Pollaczek-Khinchine formula.
    /// Near full load that has no bound, while a real queue then wanders over the rest of its buffer.
    fn mean_random_wait(&self, backlog_ns: f64) -> f64 {
        if self.grain == Grain::Packets || self.inflow.cross_bps < 1.0 || self.load > 1.0 {
            return 0.0;
        }
        let unbounded = self.cross_load() * self.sending_ns(self.cross_bits()) / (2.0 * (1.0 - self.load));
        unbounded.min((self.buffer_ns - backlog_ns).max(0.0) / 2.0)
    }

    /// Nothing while the queue is idle, and otherwise exponential.
    fn random_wait(&mut self, rng: &mut impl Rng) -> f64 {
        let mean_ns = self.mean_random_wait(self.backlog_ns);
        if mean_ns == 0.0 {
            return 0.0;
        }
        if self.updated >= self.drawn_until {
            let busy = self.cross_load() / (1.0 - self.load + self.cross_load());
            let wait_ns =
                if rng.random::<f64>() < busy { mean_ns / busy * rng.sample::<f64, _>(Exp1) } else { 0.0 };
            self.drawn_ns = wait_ns.min(self.buffer_ns - self.backlog_ns);
            self.drawn_until = self.updated + 1 + mean_ns as Nanos;
        }
        self.drawn_ns
    }

    /// An exhausted bucket holds less than one of the fluid's packets as often as such a packet is dropped, with a
    /// density that rises from zero. Beyond one packet the density falls exponentially.
    fn take_spare_tokens(&mut self, sending_ns: f64, rng: &mut impl Rng) -> bool {
        if self.updated >= self.drawn_until {
            let Inflow { fluid_bps, fluid_pps, cross_bps } = self.inflow;
            let packet_ns =
                self.sending_ns((fluid_bps + cross_bps) / (fluid_pps + cross_bps / self.cross_bits()));
            let packets = if rng.random::<f64>() * self.load < 1.0 {
                1.0 + rng.sample::<f64, _>(Exp1) / (self.load - 1.0 / self.load)
            } else {
                rng.random::<f64>().sqrt()
            };
            self.drawn_ns = (packets * packet_ns).min(self.buffer_ns.max(packet_ns));
            self.drawn_until = self.updated + 1 + packet_ns as Nanos;
        }
        let enough = self.drawn_ns >= sending_ns;
        self.drawn_ns -= if enough { sending_ns } else { 0.0 };
        enough
    }

    /// The backlog at `now` under a fluid `load`, and how many nanoseconds' worth of it is dropped until then.
    fn project(&self, now: Nanos, load: f64) -> (f64, f64) {
        let elapsed = now.saturating_sub(self.updated) as f64;
        let unbounded = self.backlog_ns + (load - 1.0) * elapsed;
        // A packet may overfill the queue. No fluid enters until that has drained, or packets alone would be dropped.
        let most = if load > 1.0 { self.buffer_ns } else { self.buffer_ns.max(self.backlog_ns - elapsed) };
        if unbounded > most { (most, (unbounded - most) / load) } else { (unbounded.max(0.0), 0.0) }
    }

    fn advance(&mut self, now: Nanos, load: f64) {
        let (backlog_ns, spilt_ns) = self.project(now, load);
        (self.backlog_ns, self.spilt_ns) = (backlog_ns, self.spilt_ns + spilt_ns);
        self.updated = self.updated.max(now);
    }
}
