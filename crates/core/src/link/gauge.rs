//! Learns a link's loss and capacity from what the far end received between two of our hellos.
//!
//! Loss and delay are either our own doing, and then the rate that got through is the capacity, or they would
//! be there whatever we sent. They are proof of an overload when a queue grows long, when packets are lost behind a
//! standing queue, or when loss begins just as the load passes everything carried so far, which is all that a
//! shallow buffer shows. Anything less is a hint, for [`Doubt`] to weigh. Loss that stays the same after the load has
//! fallen was not ours after all.

use super::capacity::{Doubt, Sign, Size};
use super::pace::{HELD, USABLE};
use crate::wire::Echo;
use crate::{Rate, Span, Time};

/// The shortest interval to judge. Hellos are a little further apart.
const INTERVAL: Span = Span::millis(150);
/// Fewer packets in an interval cannot be what fills a link.
const ENOUGH_PACKETS: f64 = 16.0;
/// A flood fills the link. If fewer packets than this got through and none queued, the link was merely out.
const FLOOD_PACKETS: f64 = 500.0;
/// In packets a second. Loss without a queue on a slower link is taken for the link's own.
const SLOWEST_POLICER: f64 = 100.0;
/// The bytes of a fair-sized packet.
const PACKET: f64 = 500.0;
/// Longer than a passing queue of someone else's is likely to grow.
const LONG_QUEUE: Span = Span::millis(80);
/// How long after its last sign a backlog is still taken to be there.
const BACKLOG_LINGER: Span = Span::millis(700);
/// How long loss that turned out not to be ours is kept from teaching a capacity.
const FOREIGN_FOR: Span = Span::secs(30);
/// Above this share of the capacity, a trickle of loss may be ours. So intervals are judged together, and their loss
/// is not taken for the link's own until so many packets have passed without a verdict.
const BRIM: f64 = 0.995;
const BRIM_PACKETS: f64 = 5000.0;
/// In microseconds: the jitter of an ordinary tunnel.
const QUIET_JITTER: f64 = 300.0;

/// One of our hellos, and how things stood when it left.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Departure {
    pub at: Time,
    pub packets: u64,
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug)]
struct Mark {
    departure: Departure,
    echo: Echo,
    queue: Span,
}

/// The time between two hellos.
pub(crate) struct Interval {
    length: Span,
    pub packets: f64,
    pub lost: f64,
    /// What went into the tunnel, and what came out.
    pub offered: Rate,
    pub delivered: Rate,
    pub queue_before: Span,
    pub queue: Span,
    /// A queue up to this long may be only jitter.
    pub noise: Span,
    /// Our traffic overfilled the tunnel, and so showed its capacity.
    pub taught: bool,
}

/// How things stood when a backlog began to lose the share of packets that it loses now.
#[derive(Clone, Copy, Debug)]
struct Onset {
    offered: Rate,
    delivered: Rate,
    share: f64,
    capacity: Option<Rate>,
    /// The intervals since then that lost as much, though they sent less than had got through.
    fitted: u8,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Gauge {
    mark: Option<Mark>,
    /// Decaying sums, over intervals in which we did not fill the link.
    packets: f64,
    lost: f64,
    /// The packets sent and lost since the load reached [`BRIM`].
    at_brim: (f64, f64),
    /// The usual change of queueing delay between two hellos, in microseconds.
    jitter: f64,
    rising: u8,
    losing: u8,
    previous_delivered: Rate,
    backlog_until: Time,
    onset: Option<Onset>,
    /// The share of loss that turned out not to be ours, and until when it is expected.
    foreign: (f64, Time),
    pub doubt: Doubt,
}

impl Gauge {
    /// Takes a hello's echo and the queue that the hello met. Gives the interval that it ends, if any.
    pub fn echoed(
        &mut self,
        now: Time,
        (departure, echo, queue): (Departure, Echo, Span),
        pace: Option<Rate>,
        size: &mut Size,
    ) -> Option<Interval> {
        let mark = Mark { departure, echo, queue };
        let earlier = *self.mark.get_or_insert(mark);
        let length = departure.at - earlier.departure.at;
        if length < INTERVAL {
            return None;
        }
        self.mark = Some(mark);
        let packets = departure.packets.wrapping_sub(earlier.departure.packets) as f64;
        let arrived = f64::from(echo.packets.wrapping_sub(earlier.echo.packets));
        let volume = u64::from(echo.volume.wrapping_sub(earlier.echo.volume)) * Echo::UNIT;
        let far_length = Span(echo.arrived.wrapping_sub(earlier.echo.arrived).into()).max(length / 2);
        let mut interval = Interval {
            length,
            packets,
            // Threads race a little in counting, so a packet may be counted in the next interval instead.
            lost: (packets - arrived).max(-packets),
            offered: departure.bytes.wrapping_sub(earlier.departure.bytes) as f64 / length.as_secs(),
            delivered: volume as f64 / far_length.as_secs(),
            queue_before: earlier.queue,
            queue,
            noise: self.noise(),
            taught: false,
        };
        self.judge(now, &mut interval, pace, size);
        self.previous_delivered = interval.delivered;
        Some(interval)
    }

    /// Whether more was lost than the link's own loss explains.
    fn is_losing(&mut self, now: Time, it: &Interval, size: &Size) -> bool {
        let share = self.loss().max(if now < self.foreign.1 { 1.5 * self.foreign.0 } else { 0.0 });
        let is_much = |(packets, lost): (f64, f64)| {
            lost > share * packets + 3.0 * (share * packets).sqrt() + (0.002 * packets).max(2.0)
        };
        let brimming = size.capacity.is_some_and(|capacity| it.offered >= BRIM * capacity);
        self.at_brim =
            if brimming { (self.at_brim.0 + it.packets, self.at_brim.1 + it.lost) } else { (0.0, 0.0) };
        is_much((it.packets, it.lost)) || is_much(self.at_brim)
    }

    fn judge(&mut self, now: Time, it: &mut Interval, pace: Option<Rate>, size: &mut Size) {
        let losing = self.is_losing(now, it, size);
        let noise = it.noise;
        let rising = it.queue > it.queue_before + noise.max(it.length / 200);
        let standing = it.queue.min(it.queue_before) > noise;
        self.rising = if rising { self.rising.saturating_add(1) } else { 0 };
        self.losing = if losing { self.losing.saturating_add(1) } else { 0 };

        let full = size.capacity.map(|capacity| HELD * pace.unwrap_or(capacity).min(capacity));
        let beyond = it.offered > full.unwrap_or(f64::INFINITY).min(size.proven * 1.01);
        // A full tunnel holds at least a packet. Without one, loss is more often a short outage or a bad line than a
        // policer, so it takes more of it.
        let queued = it.queue > noise && it.queue.as_secs() * it.delivered > PACKET;
        let arrived = it.packets - it.lost;
        let policed = it.lost >= ENOUGH_PACKETS && arrived > SLOWEST_POLICER * it.length.as_secs();
        let lasting = self.losing >= 2 && queued || self.losing >= 3 && policed;
        // Under a flood few hellos get through, so the first that does must be enough.
        let flooded = it.length > INTERVAL * 3
            && it.lost > it.packets / 2.0
            && it.offered > 2.0 * size.proven
            && (queued || arrived > FLOOD_PACKETS);
        let growing = self.rising >= 3;
        let overflowing =
            losing && queued && it.lost > it.packets / 20.0 && it.queue.min(it.queue_before) > noise * 4;
        let proof = (flooded || overflowing || lasting) && beyond
            || (growing && it.queue > LONG_QUEUE)
            || (lasting && standing);
        // A pace is already keeping the load under the capacity, unless it is probing.
        let hint = (self.rising >= 2 && pace.is_none() || growing || losing && standing)
            && (pace.is_none() || beyond);
        if (proof || hint) && it.packets >= ENOUGH_PACKETS {
            // One interval that lost a burst for some other reason must not lower the estimate.
            let first = !self.is_backed_up(now) && size.capacity.is_some();
            let delivered = if first { it.delivered.max(self.previous_delivered) } else { it.delivered };
            let passed = delivered / (1.0 - self.loss().min(0.5));
            if let Some(onset) = losing.then(|| self.foreign_loss(it, size)).flatten() {
                self.foreign = (onset.share.max(it.lost / it.packets), now + FOREIGN_FOR);
                (self.backlog_until, size.capacity) = (now, onset.capacity);
            } else {
                self.weigh(now, if proof { Sign::Proof(passed) } else { Sign::Hint(passed) }, it, pace, size);
            }
        } else if self.is_backed_up(now) {
            if standing && it.queue + noise < it.queue_before {
                // The queue is draining, and is still ours. All that while the tunnel sent at its full rate.
                size.capacity =
                    size.capacity.map(|known| known.max(it.delivered.min(self.previous_delivered)));
                self.backlog_until = now + BACKLOG_LINGER;
            }
        } else if self.losing != 1
            && !(self.losing == 2 && beyond)
            && !(rising && self.rising < 3 && it.queue > noise * 4)
        {
            // The first signs of trouble are left out, as it cannot yet be told whose it is.
            self.calm(it, size);
        }
    }

    /// The onset of this loss, if the load has fallen since then and the share lost has not.
    fn foreign_loss(&mut self, it: &Interval, size: &Size) -> Option<Onset> {
        let Interval { offered, delivered, .. } = *it;
        let share = it.lost / it.packets;
        let present = Onset { offered, delivered, share, capacity: size.capacity, fitted: 0 };
        let onset = self.onset.get_or_insert(present);
        let expected = onset.share * it.packets;
        let chance = 0.3 * expected + 2.0 * expected.sqrt();
        if it.lost < expected - chance {
            *onset = present;
            return None;
        }
        // A queue that is emptying was ours, and so is the loss that its last full moments still show.
        let emptying = it.queue + it.noise < it.queue_before;
        let far_less = offered < 0.85 * onset.offered && delivered < 0.85 * onset.delivered;
        let fits = offered < USABLE * onset.delivered && it.lost < expected + chance;
        // Bursts overflow a shallow buffer at any load, so the pace must have had time to smooth them.
        onset.fitted += u8::from(fits && !emptying);
        self.onset.take_if(|onset| far_less && !emptying || onset.fitted >= 3)
    }

    /// Learns the capacity from a sign, if that is to be believed.
    fn weigh(&mut self, now: Time, sign: Sign, it: &mut Interval, pace: Option<Rate>, size: &mut Size) {
        if let Some(passed) = self.doubt.weigh(now, sign, pace.is_some(), size) {
            size.filled(passed);
            self.at_brim = (0.0, 0.0);
            (self.backlog_until, it.taught) = (now + BACKLOG_LINGER, true);
        }
    }

    /// The same for a queue that the gauge has missed. If it is ours, so was what had passed for jitter.
    pub fn overlooked(
        &mut self,
        now: Time,
        sign: Sign,
        it: &mut Interval,
        pace: Option<Rate>,
        size: &mut Size,
    ) {
        self.weigh(now, sign, it, pace, size);
        if it.taught && pace.is_none() {
            self.jitter = self.jitter.min(QUIET_JITTER);
            it.noise = self.noise();
        }
    }

    fn calm(&mut self, it: &Interval, size: &mut Size) {
        self.onset = None;
        // Remember a few seconds of a busy link, and longer of one that gives few samples.
        let memory = if self.packets > 1000.0 { 1.5 } else { 15.0 };
        let kept = memory / (memory + it.length.as_secs());
        if self.at_brim.0 == 0.0 || self.at_brim.0 > BRIM_PACKETS {
            self.packets = self.packets * kept + it.packets;
            self.lost = self.lost * kept + it.lost;
        }
        let step = it.queue.0.abs_diff(it.queue_before.0) as f64;
        self.jitter += (step.min(4.0 * self.jitter + 200.0) - self.jitter) / 8.0;

        let carried = it.delivered.min(self.previous_delivered).min(it.offered);
        if self.losing == 0 {
            size.proven = size.proven.max(carried);
        }
        size.carried(carried);
    }

    fn noise(&self) -> Span {
        Span(300 + (3.0 * self.jitter) as u64)
    }

    /// Whether our own traffic is queueing or being dropped.
    pub fn is_backed_up(&self, now: Time) -> bool {
        now < self.backlog_until
    }

    /// The share of packets lost for reasons other than our load.
    pub fn loss(&self) -> f64 {
        (self.lost / self.packets.max(20.0)).clamp(0.0, 1.0)
    }

    pub fn jitter(&self) -> Span {
        Span(self.jitter as u64)
    }
}
