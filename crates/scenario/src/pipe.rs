//! One direction of a tunnel: a tail-drop FIFO queue, then random loss, a fixed delay and in-order jitter.
//!
//! The queue is held as the time that it needs to drain, so a packet's fate is known when it is offered and
//! the pipe stores no packets. A cut therefore drops what is offered from then on, while packets already
//! inside still arrive. Besides packets the queue takes a fluid: a steady rate that stands for many small
//! packets. Its backlog is linear between calls, and so is integrated exactly.
//!
//! Times may be on any one clock. A time earlier than the latest seen counts as the latest.

use rand::{Rng, RngExt};

use crate::{Nanos, Params};

/// Why a packet will not arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dropped {
    Cut,
    QueueFull,
    RandomLoss,
}

#[derive(Clone, Debug)]
pub struct Pipe {
    params: Params,
    cut: bool,
    fluid_bps: f64,
    /// The fluid that enters the queue, as a share of the rate.
    fluid_load: f64,
    /// How long a packet offered at `updated` would wait.
    backlog_ns: f64,
    updated: Nanos,
    last_arrival: Nanos,
}

impl Pipe {
    pub fn new(params: Params) -> Self {
        Self {
            params,
            cut: false,
            fluid_bps: 0.0,
            fluid_load: 0.0,
            backlog_ns: 0.0,
            updated: 0,
            last_arrival: 0,
        }
    }

    pub fn params(&self) -> &Params {
        &self.params
    }

    pub fn is_cut(&self) -> bool {
        self.cut
    }

    pub fn fluid_bps(&self) -> f64 {
        self.fluid_bps
    }

    /// Changes the underlay. Queued bytes stay queued as far as the new buffer holds them.
    pub fn set_params(&mut self, now: Nanos, params: Params) {
        self.change(now, |pipe| {
            let same_bytes_ns = pipe.backlog_ns * pipe.params.rate_bps / params.rate_bps;
            pipe.backlog_ns = same_bytes_ns.min(params.buffer as f64);
            pipe.params = params;
        });
    }

    pub fn set_cut(&mut self, now: Nanos, cut: bool) {
        self.change(now, |pipe| pipe.cut = cut);
    }

    /// Sets the rate at which fluid is offered from `now` on.
    pub fn set_fluid(&mut self, now: Nanos, bps: f64) {
        self.change(now, |pipe| pipe.fluid_bps = bps);
    }

    /// Offers a packet, and returns when it arrives at the far end. Arrivals keep the order of offers.
    pub fn offer(&mut self, now: Nanos, bytes: usize, rng: &mut impl Rng) -> Option<Nanos> {
        self.try_offer(now, bytes, rng).ok()
    }

    /// [`Self::offer`], with the reason for a drop.
    pub fn try_offer(&mut self, now: Nanos, bytes: usize, rng: &mut impl Rng) -> Result<Nanos, Dropped> {
        if self.cut {
            return Err(Dropped::Cut);
        }
        self.advance(now);
        let Params { delay, buffer, jitter, loss, .. } = self.params;
        // An overflowing fluid keeps the queue exactly full, and a packet takes the same chance as the fluid.
        let full = if self.fluid_load > 1.0 {
            self.backlog_ns >= buffer as f64 && rng.random::<f64>() * self.fluid_load >= 1.0
        } else {
            self.backlog_ns > buffer as f64
        };
        if full {
            return Err(Dropped::QueueFull);
        }
        self.backlog_ns += self.params.sending_ns(bytes);
        if loss > 0.0 && rng.random::<f64>() < loss {
            return Err(Dropped::RandomLoss);
        }
        let extra = if jitter > 0 { rng.random_range(0..=jitter) } else { 0 };
        self.last_arrival = self.last_arrival.max(self.updated + self.backlog_ns as Nanos + delay + extra);
        Ok(self.last_arrival)
    }

    /// How long a packet offered at `now` would wait in the queue.
    pub fn queue_delay(&self, now: Nanos) -> Nanos {
        self.backlog_at(now) as Nanos
    }

    /// The mean time to the far end for a packet of `bytes` that is offered at `now` and not dropped.
    pub fn mean_delay(&self, now: Nanos, bytes: usize) -> Nanos {
        self.queue_delay(now) + self.params.empty_delay(bytes)
    }

    /// The share of the fluid offered at `now` that will arrive. A queue that is still filling drops none.
    pub fn fluid_passing(&self, now: Nanos) -> f64 {
        if self.cut {
            return 0.0;
        }
        let overflowing = self.fluid_load > 1.0 && self.backlog_at(now) >= self.params.buffer as f64;
        (1.0 - self.params.loss) / if overflowing { self.fluid_load } else { 1.0 }
    }

    /// The rate at which fluid leaves the far end: never above the tunnel's, even while the queue fills.
    pub fn fluid_out_bps(&self) -> f64 {
        self.fluid_load.min(1.0) * self.params.rate_bps * (1.0 - self.params.loss)
    }

    fn backlog_at(&self, now: Nanos) -> f64 {
        let (elapsed, buffer) = (now.saturating_sub(self.updated) as f64, self.params.buffer as f64);
        // A packet may overfill the queue. No fluid enters until that has drained, or packets alone would be dropped.
        let most = if self.fluid_load > 1.0 { buffer } else { buffer.max(self.backlog_ns - elapsed) };
        (self.backlog_ns + (self.fluid_load - 1.0) * elapsed).clamp(0.0, most)
    }

    fn advance(&mut self, now: Nanos) {
        self.backlog_ns = self.backlog_at(now);
        self.updated = self.updated.max(now);
    }

    fn change(&mut self, now: Nanos, edit: impl FnOnce(&mut Self)) {
        self.advance(now);
        edit(self);
        self.fluid_load = if self.cut { 0.0 } else { self.fluid_bps / self.params.rate_bps };
    }
}
