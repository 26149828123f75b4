//! One direction of a tunnel: a size limit, a [queue](crate::queue) that it may share, then random loss, a fixed
//! delay and in-order jitter.
//!
//! A packet's fate is known when it is offered. A cut therefore drops what is offered from then on, while packets
//! already inside still arrive.
//!
//! A restless direction changes with no event: its rate swings, or its loss comes in bursts.

use std::sync::{Arc, Mutex, MutexGuard};

use rand::{Rng, RngExt};

use crate::bursts::BurstClock;
use crate::queue::{Grain, Inflow, Queue};
use crate::{Nanos, Params, UplinkIx};

/// Why a packet will not arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dropped {
    Cut,
    TooBig,
    /// Or a policer had no tokens for it.
    QueueFull,
    /// By `loss` or `data_loss`.
    RandomLoss,
}

/// Whether `data_loss` applies to a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Payload {
    Control,
    Data,
}

/// Makes the pipes of one network, which may then be used from different threads.
#[derive(Clone, Debug, Default)]
pub struct Underlay {
    grain: Grain,
    uplinks: Arc<[Mutex<Queue>]>,
}

impl Underlay {
    /// `uplinks` is how many [`Scenario::uplinks`](crate::Scenario::uplinks) there are.
    pub fn new(uplinks: usize, grain: Grain) -> Self {
        Self { grain, uplinks: (0..uplinks).map(|_| Mutex::new(Queue::new(grain))).collect() }
    }

    /// Make one for each direction, and no more: each adds its cross traffic to its uplink.
    pub fn pipe(&self, params: Params) -> Pipe {
        let (own, inflow, underlay) = (Queue::new(self.grain), Inflow::default(), self.clone());
        let mut pipe = Pipe {
            params,
            cut: false,
            fluid_bps: 0.0,
            fluid_pps: 0.0,
            inflow,
            own,
            underlay,
            last_arrival: 0,
            in_burst: false,
            wandered: 0,
            shared: params.shared_bursts.map(|bursts| Box::new(BurstClock::new(bursts))),
        };
        pipe.join_queue(0);
        pipe
    }

    /// Uplinks of their own, as full as these are now, for clones of all the pipes to [move to](Pipe::move_to).
    pub fn fork(&self) -> Self {
        let uplinks = (0..self.uplinks.len()).map(|uplink| Mutex::new(self.uplink(uplink).clone()));
        Self { grain: self.grain, uplinks: uplinks.collect() }
    }

    fn uplink(&self, uplink: UplinkIx) -> MutexGuard<'_, Queue> {
        self.uplinks[uplink].lock().expect("no user of the uplink has panicked")
    }
}

#[derive(Clone, Debug)]
pub struct Pipe {
    params: Params,
    cut: bool,
    fluid_bps: f64,
    fluid_pps: f64,
    /// This direction's part of what its queue is offered.
    inflow: Inflow,
    /// Unused while the direction is on an uplink.
    own: Queue,
    underlay: Underlay,
    last_arrival: Nanos,
    /// Whether a burst of loss was under way at the time `wandered`.
    in_burst: bool,
    wandered: Nanos,
    shared: Option<Box<BurstClock>>,
}

impl Pipe {
    /// A pipe that is on no uplink, and carries packets.
    pub fn new(params: Params) -> Self {
        Underlay::default().pipe(params)
    }

    /// A clone shares its original's uplink, until it moves to an [`Underlay::fork`].
    pub fn move_to(&mut self, fork: &Underlay) {
        self.underlay = fork.clone();
    }

    pub fn params(&self) -> &Params {
        &self.params
    }

    pub fn is_cut(&self) -> bool {
        self.cut
    }

    /// How much of the direction's rate its fluid uses up.
    pub fn fluid_bps(&self) -> f64 {
        self.params.charged_bps(self.fluid_bps, self.fluid_pps)
    }

    /// Changes the underlay. Queued bytes stay queued as far as the new buffer holds them.
    pub fn set_params(&mut self, now: Nanos, params: Params) {
        self.set_inflow(now, Inflow::default());
        self.params = params;
        self.join_queue(now);
    }

    pub fn set_cut(&mut self, now: Nanos, cut: bool) {
        self.cut = cut;
        self.update_inflow(now);
    }

    /// Lets a restless direction change as it has by `now`, and says whether it did. A pipe that carries packets does
    /// this by itself. One that carries fluid leaves it to its owner, who must follow the change.
    pub fn wander(&mut self, now: Nanos, rng: &mut impl Rng) -> bool {
        let (params, loss, was_in_burst) = (self.params, self.params.own_loss(), self.in_burst);
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.wandered, now)) as f64;
        // Bursts and the gaps between them last for exponential times, so the last state is forgotten at this rate.
        let memory = (-elapsed / (params.loss_burst as f64 * (1.0 - loss))).exp();
        self.in_burst = params.loses_in_bursts()
            && rng.random::<f64>() < loss + (f64::from(was_in_burst) - loss) * memory;
        let shared_changed = self.shared.as_mut().is_some_and(|shared| shared.advance(now));
        self.edit_queue(|queue| queue.swing(now, &params, rng))
            || self.in_burst != was_in_burst
            || shared_changed
    }

    /// The direction's parameters, with the `loss` of this moment in place of its mean.
    fn present_params(&self) -> Params {
        let loss = match () {
            () if self.shared.as_ref().is_some_and(|shared| shared.in_burst) => 1.0,
            () if self.params.loses_in_bursts() => f64::from(self.in_burst),
            () => self.params.own_loss(),
        };
        Params { loss, ..self.params }
    }

    /// From `now` on, data that fits `max_bytes` is offered as a fluid of this many bits and packets a second.
    pub fn set_fluid(&mut self, now: Nanos, bps: f64, pps: f64) {
        (self.fluid_bps, self.fluid_pps) = (bps, pps);
        self.update_inflow(now);
    }

    /// Offers a control packet, and returns when it arrives at the far end. Arrivals keep the order of offers.
    pub fn offer(&mut self, now: Nanos, bytes: usize, rng: &mut impl Rng) -> Option<Nanos> {
        self.try_offer(now, bytes, Payload::Control, rng).ok()
    }

    /// [`Self::offer`] for any packet, with the reason for a drop. `bytes` is the whole IP packet.
    pub fn try_offer(
        &mut self,
        now: Nanos,
        bytes: usize,
        payload: Payload,
        rng: &mut impl Rng,
    ) -> Result<Nanos, Dropped> {
        if self.cut {
            return Err(Dropped::Cut);
        }
        if !self.params.fits(bytes) {
            return Err(Dropped::TooBig);
        }
        if self.underlay.grain == Grain::Packets && self.params.is_restless() {
            self.wander(now, rng);
        }
        let passage = self.edit_queue(|queue| queue.offer(now, bytes, rng)).ok_or(Dropped::QueueFull)?;
        let params @ Params { delay, jitter, loss, .. } = self.present_params();
        let loss = if payload == Payload::Data { params.random_loss_of_data() } else { loss };
        if loss > 0.0 && rng.random::<f64>() < loss {
            return Err(Dropped::RandomLoss);
        }
        let extra = if jitter > 0 { rng.random_range(0..=jitter) } else { 0 };
        self.last_arrival = (self.last_arrival + passage.spacing).max(passage.leaves + delay + extra);
        Ok(self.last_arrival)
    }

    /// How long a packet offered at `now` would wait in the queue, on average.
    pub fn queue_delay(&self, now: Nanos) -> Nanos {
        self.read_queue(|queue| queue.wait(now))
    }

    /// The mean time to the far end for a packet of `bytes` that is offered at `now` and not dropped.
    pub fn mean_delay(&self, now: Nanos, bytes: usize) -> Nanos {
        self.queue_delay(now) + self.params.empty_delay(bytes)
    }

    /// All the fluid and cross traffic that the queue is offered, as a share of its rate.
    pub fn queue_load(&self) -> f64 {
        self.read_queue(Queue::load)
    }

    /// The share of the queue's time that some traffic would take.
    pub fn load_of(&self, bps: f64, pps: f64) -> f64 {
        self.read_queue(|queue| queue.load_of(bps, pps))
    }

    /// The queue's present rate, which may have swung.
    pub fn rate_bps(&self) -> f64 {
        self.read_queue(Queue::rate_bps)
    }

    /// Whether the queue, or the policer's bucket, is filling, overflowing or draining.
    pub fn is_busy(&self, now: Nanos) -> bool {
        self.read_queue(|queue| queue.is_busy(now))
    }

    /// Whether the queue or the policer is dropping fluid.
    pub fn overflows(&self, now: Nanos) -> bool {
        self.read_queue(|queue| queue.overflows(now))
    }

    /// How many nanoseconds' worth of each fluid the present queue has dropped, ever.
    pub fn spilt_ns(&self, now: Nanos) -> f64 {
        self.read_queue(|queue| queue.spilt_ns(now))
    }

    /// The share of the fluid offered at `now` that will arrive. A queue that is still filling drops none.
    /// Random loss counts at its mean, in bursts or not.
    pub fn fluid_passing(&self, now: Nanos) -> f64 {
        self.fluid_spared() / if self.overflows(now) { self.queue_load() } else { 1.0 }
    }

    /// The same with bursts as they are at this moment.
    pub fn fluid_passing_now(&self, now: Nanos) -> f64 {
        self.fluid_spared_now() / if self.overflows(now) { self.queue_load() } else { 1.0 }
    }

    /// The fluid's rate out over its rate in. A queue holds it to the rate while it still fills, but a bucket does not.
    pub fn fluid_onward(&self, now: Nanos) -> f64 {
        self.fluid_spared_now() / if self.has_tokens(now) { 1.0 } else { self.queue_load().max(1.0) }
    }

    /// Whether a shaper's or a policer's bucket still lets everything pass at once.
    pub fn has_tokens(&self, now: Nanos) -> bool {
        self.read_queue(|queue| queue.has_tokens(now))
    }

    /// The share of the fluid that is lost neither to a cut nor at random, on average.
    pub fn fluid_spared(&self) -> f64 {
        if self.cut { 0.0 } else { 1.0 - self.params.random_loss_of_data() }
    }

    /// The same at this moment, which is none during a burst of loss.
    pub fn fluid_spared_now(&self) -> f64 {
        if self.cut { 0.0 } else { 1.0 - self.present_params().random_loss_of_data() }
    }

    fn join_queue(&mut self, now: Nanos) {
        let params = self.params;
        self.edit_queue(|queue| queue.reshape(now, &params));
        self.update_inflow(now);
    }

    fn update_inflow(&mut self, now: Nanos) {
        let (fluid_bps, fluid_pps) = if self.cut { (0.0, 0.0) } else { (self.fluid_bps, self.fluid_pps) };
        self.set_inflow(now, Inflow { fluid_bps, fluid_pps, cross_bps: self.params.cross_bps });
    }

    fn set_inflow(&mut self, now: Nanos, new: Inflow) {
        let old = std::mem::replace(&mut self.inflow, new);
        self.edit_queue(|queue| queue.replace(now, old, new));
    }

    fn read_queue<T>(&self, read: impl FnOnce(&Queue) -> T) -> T {
        match self.params.uplink {
            Some(uplink) => read(&self.underlay.uplink(uplink)),
            None => read(&self.own),
        }
    }

    fn edit_queue<T>(&mut self, edit: impl FnOnce(&mut Queue) -> T) -> T {
        match self.params.uplink {
            Some(uplink) => edit(&mut self.underlay.uplink(uplink)),
            None => edit(&mut self.own),
        }
    }
}
