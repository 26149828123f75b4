//! One epoch of a link: everything measured and exchanged since the two ends last agreed on fresh nonces.

use std::collections::VecDeque;

use super::busy_delay::BusyDelay;
use super::capacity::{Arrivals, Capacity, Fullness};
use super::channel::{SegmentReceiver, SegmentSender};
use super::cost::{DelayCost, Met, band};
use super::delay::{Delay, MOST_DRIFT};
use super::grace::Asked;
use super::liveness::{HELLO_INTERVAL, Liveness, MOST_PATIENCE};
use super::rest::Rest;
use super::sample::{Mark, Sample, Sampler, Sent, USUAL_LENGTH};
use super::slew::Slew;
use crate::wire::{Echo, Hello};
use crate::{Arrival, Count, Port, Span, Time};

/// The most hellos that are remembered until their echo. That is enough for a round trip of six seconds, at
/// one hello a tick.
const DEPARTURES: usize = 256;
/// A longer round trip than this is discarded, as in RFC 9616, 3.3, but with a bound that suits five hellos a
/// second.
const LONGEST_RTT: Span = Span::secs(20);
/// Overdue hellos are repeated in every tick. Even a loss of three quarters hardly ever takes all those of this time.
const UNECHOED_FOR: Span = Span::millis(600);

#[derive(Clone)]
pub(crate) struct Epoch {
    pub port: Port,
    pub began: Time,
    /// The neighbour has shown that it is inside this epoch too, so greetings can stop.
    pub confirmed: bool,
    /// The neighbour's first full table has arrived.
    pub synced: bool,
    pub liveness: Liveness,
    pub rest: Rest,
    pub delay: Delay,
    pub cost: DelayCost,
    pub(super) slew: Slew,
    busy_delay: BusyDelay,
    pub arriving_train: Arrivals,
    pub sender: SegmentSender,
    pub receiver: SegmentReceiver,
    /// The number of packets other than data that were sent in this epoch.
    pub control_sent: u64,
    pub control_received: u64,
    /// How many of the `control_sent` packets were padding.
    pub padding_sent: u32,
    pub padding_received: u32,
    pub neighbour_drained: bool,
    pub neighbour_metered: bool,
    pub neighbour_delay: Span,
    pub neighbour_saturated: bool,
    /// The neighbour has promised to send something in every tick.
    neighbour_beats: bool,
    /// When the neighbour had last been heard at the last review, if it was due to be heard in every tick.
    watched: Option<Time>,
    /// Data was sent in the last few tenths of a second.
    pub sending: bool,
    /// Data arrived in the last few tenths of a second. A flood of data can keep out the very hellos that
    /// would report it.
    receiving: bool,
    /// The recent rate of data in bytes a second, in the busier direction.
    pub data_rate: f64,
    /// For each hello that has yet to be echoed: when it left, and what had been sent by then.
    departures: VecDeque<(Time, Sent)>,
    /// When one of them was last echoed.
    echoed: Time,
    sampler: Sampler,
    /// The outbound queue that the last timed hello met. Hellos that feel for a train are left out.
    queue: Span,
    /// The meter's counts of data sent and received, at the last tick.
    counted: Option<(Count, Count)>,
    /// The time and the counts of data sent and received, at the start of the previous load interval and of
    /// the present one. Each interval lasts about as long as the gap between hellos.
    load_marks: [(Time, Count, Count); 2],
}

/// What the first echo of one of our hellos has shown.
#[derive(Clone, Copy, Debug)]
pub(super) struct Echoed {
    pub sample: Option<Sample>,
    /// When the echo came, and the queue that the hello met on its way out, unless its timing is in doubt.
    timed: Option<(Time, Span)>,
    /// When the link was suspended, if it still was when the echo came.
    pub outage: Option<Time>,
    pub rtt: Span,
    pub jitter: Span,
}

/// Whether the hello left soon after the arrival of the one that it echoes. Only then does it give a round
/// trip, because over a long wait the two clocks' drift would spoil the result.
pub(super) fn is_answer(hello: &Hello) -> bool {
    hello.echo.is_some_and(|echo| Span(hello.stamp.wrapping_sub(echo.arrived).into()) <= HELLO_INTERVAL * 2)
}

/// The round trip that a hello's echo gives, if any. The second value is the neighbour's clock at the arrival
/// of our hello, less our clock at its departure.
pub(super) fn round_trip(hello: &Hello, arrived: Time) -> Option<(Span, u32)> {
    first_round_trip(hello, arrived).filter(|_| is_answer(hello))
}

/// The same for the echo that begins an epoch, which a late host may have held for seconds. All that the clocks can have
/// drifted meanwhile is then added, since later samples mend a round trip that is too long far sooner than one too short.
pub(super) fn first_round_trip(hello: &Hello, arrived: Time) -> Option<(Span, u32)> {
    let echo = hello.echo?;
    let whole = Span((arrived.0 as u32).wrapping_sub(echo.stamp).into());
    let held = Span(hello.stamp.wrapping_sub(echo.arrived).into());
    let drift = if is_answer(hello) { Span::ZERO } else { Span((held.0 as f64 * MOST_DRIFT) as u64) };
    (whole < LONGEST_RTT).then(|| (whole - held + drift, echo.arrived.wrapping_sub(echo.stamp)))
}

impl Epoch {
    pub fn new(now: Time, port: Port, leads: bool, rtt: Span, outbound: u32) -> Self {
        Self {
            port,
            began: now,
            confirmed: false,
            synced: false,
            liveness: Liveness::new(now),
            rest: Rest::new(now, leads),
            delay: Delay::new(now, rtt, outbound),
            cost: DelayCost::new(now, rtt),
            slew: Slew::default(),
            busy_delay: BusyDelay::default(),
            arriving_train: Arrivals::default(),
            sender: SegmentSender::default(),
            receiver: SegmentReceiver::default(),
            control_sent: 0,
            control_received: 0,
            padding_sent: 0,
            padding_received: 0,
            neighbour_drained: false,
            neighbour_metered: false,
            neighbour_delay: Span::ZERO,
            neighbour_saturated: false,
            neighbour_beats: false,
            watched: None,
            sending: false,
            receiving: false,
            data_rate: 0.0,
            departures: VecDeque::new(),
            echoed: now,
            sampler: Sampler::default(),
            queue: Span::ZERO,
            counted: None,
            load_marks: Default::default(),
        }
    }

    /// Whether traffic fills the link in either direction.
    pub fn is_filled(&self, now: Time, capacity: &Capacity) -> bool {
        capacity.is_congested(now)
            || capacity.is_holding_back()
            || self.neighbour_saturated
            || self.echoes_are_overdue(now) && (self.sending || self.receiving)
    }

    /// The echo to send back for one of the neighbour's hellos.
    pub fn echo(&self, hello: &Hello, arrival: Arrival) -> Echo {
        Echo {
            stamp: hello.stamp,
            arrived: arrival.at.0 as u32,
            packets: arrival.data.packets.wrapping_add(self.control_received) as u32,
            volume: (arrival.data.bytes / Echo::UNIT) as u32,
            padding: Some(self.padding_received),
        }
    }

    /// Whether the neighbour is alive but has failed to echo several hellos in a row, as happens behind a
    /// badly overloaded queue or on a very lossy line. That is just when measurements are needed most.
    pub fn echoes_are_overdue(&self, now: Time) -> bool {
        let patience = self.delay.rtt() + HELLO_INTERVAL * 2 + self.liveness.asked.grace;
        let overdue = self.departures.front().is_some_and(|(oldest, _)| now - *oldest > patience);
        overdue && !self.rest.is_resting() && now - self.liveness.last_heard() < HELLO_INTERVAL
    }

    /// Whether that has gone on for so long that something must be keeping all our hellos out.
    pub fn is_unechoed(&self, now: Time) -> bool {
        let late = Time(now.0.saturating_sub(UNECHOED_FOR.0));
        self.echoed < late && self.echoes_are_overdue(now) && self.echoes_are_overdue(late)
    }

    pub fn hello_leaves(&mut self, now: Time, data: Count, capacity: &Capacity) {
        if self.departures.len() == DEPARTURES {
            self.departures.pop_front();
        }
        let sent = Sent { data, control: self.control_sent, padding: self.padding_sent, ..Sent::default() };
        self.departures.push_back((now, capacity.complete(sent)));
    }

    /// Takes the neighbour's hello.
    pub(super) fn hear_hello(&mut self, hello: &Hello, now: Time, capacity: &mut Capacity) -> Option<Echoed> {
        let asked = Asked { grace: hello.grace, is_precaution: !hello.late, stand_in: hello.stand_in };
        self.liveness.hear_promise(hello.patience, asked);
        self.rest.hear_hello(now, hello.patience, is_answer(hello));
        (self.neighbour_saturated, self.neighbour_drained) = (hello.saturated, hello.drained);
        self.neighbour_metered = hello.metered;
        (self.neighbour_delay, self.neighbour_beats) = (hello.host_delay, hello.patience < MOST_PATIENCE);
        // Only the first echo of a hello that we really sent in this epoch is a sample.
        let echoed = hello.echo.and_then(|echo| {
            let index = self.departures.iter().position(|(left, _)| left.0 as u32 == echo.stamp)?;
            Some((self.departures.drain(..=index).next_back()?, echo))
        });
        // The outage that suspended the link says nothing of its usual delay .
        let outage = self.liveness.suspended_at();
        self.liveness.hear_whether_heard(now, hello.deaf, echoed.map(|((left, _), _)| left));
        let ((left, sent), echo) = echoed?;
        self.echoed = now;
        let held = Span(hello.stamp.wrapping_sub(echo.arrived).into());
        let trip = round_trip(hello, now).filter(|&(rtt, _)| {
            outage.is_none() && !self.slew.doubts(now, left, held, self.shortest_trip() - rtt)
        });
        let timed = trip.and_then(|(rtt, outbound)| {
            let is_loaded = capacity.may_keep_a_queue(now) || self.neighbour_saturated;
            let queue = self.delay.sample(now, rtt, outbound, is_loaded);
            let is_feeler = capacity.hear_echo(left, queue, self.delay.jitter());
            (!is_feeler).then_some((now, queue))
        });
        self.queue = timed.map_or(self.queue, |(_, queue)| queue);
        let sample = self.sampler.advance(Mark { left, sent, echo, queue: self.queue });
        Some(Echoed { sample, timed, outage, rtt: self.delay.rtt(), jitter: self.delay.jitter() })
    }

    /// Lets the cost follow the delay that an echoed hello met, as far as our own load cannot have caused it.
    /// `lateness` is how late this host's timers have lately run.
    pub(super) fn follow_delay(&mut self, echoed: Echoed, fullness: Fullness, lateness: Span) {
        let Echoed { sample, timed: Some((at, queue)), jitter, .. } = echoed else { return };
        let (least, delay) = (self.delay.base() / 2, self.delay.one_way(queue));
        // News makes hosts run late. So a delay that this host's lateness can explain must not raise the
        // cost, which would be more news.
        let delay = if delay < least + lateness { delay.min(least + self.cost.queue()) } else { delay };
        if matches!(fullness, Fullness::Light | Fullness::Moderate) {
            self.busy_delay = BusyDelay::default();
        }
        let most_foreign = match fullness {
            Fullness::Light => delay,
            Fullness::Moderate => jitter * 2,
            // Our own traffic queues long before the link is full, so only the delay that nearly every hello meets
            // counts.
            Fullness::Busy { is_sometimes_idle: true } if sample.is_some() => {
                self.busy_delay.sample(delay).unwrap_or_default() - least
            }
            _ => Span::ZERO,
        };
        let met = Met { least, delay, jitter, most_foreign };
        self.rest.timed(at, self.cost.is_surprised_by(met));
        self.cost.sample(at, met);
    }

    /// The length of a silence that has ended since the last call, if the neighbour's beats or answers should have
    /// broken it. `is_pinged` says that it is being pinged in every tick.
    pub fn take_silence(&mut self, is_pinged: bool) -> Option<Span> {
        let heard = self.liveness.last_heard();
        let is_due = self.neighbour_beats || is_pinged && self.watched.is_some();
        let before =
            std::mem::replace(&mut self.watched, (is_due && !self.liveness.is_suspended()).then_some(heard));
        before.map(|before| heard - before).filter(|&silence| silence >= USUAL_LENGTH)
    }

    /// The shortest round trip that jitter explains.
    pub fn shortest_trip(&self) -> Span {
        self.delay.base() - (band(self.delay.base() / 2) + self.delay.jitter() * 2)
    }

    pub fn has_sent_data(&self) -> bool {
        self.counted.is_some_and(|(sent, _)| sent.packets > 0)
    }

    /// Reads the forwarding plane's counts.
    pub fn count(&mut self, now: Time, sent: Count, received: Count) {
        let Some((sent_before, received_before)) = self.counted.replace((sent, received)) else {
            self.load_marks = [(now, sent, received); 2];
            return;
        };
        self.liveness.sent_data(sent.packets.wrapping_sub(sent_before.packets));
        self.liveness.received_data(now, received.packets.wrapping_sub(received_before.packets));
        if (sent.packets, received.packets) != (sent_before.packets, received_before.packets) {
            self.rest.disturb(now);
        }
        let [older, newer] = self.load_marks;
        if now - newer.0 >= HELLO_INTERVAL {
            let seconds = (now - older.0).as_secs();
            let packets = sent
                .packets
                .wrapping_sub(older.1.packets)
                .max(received.packets.wrapping_sub(older.2.packets));
            self.liveness.weigh(now, packets as f64 / seconds);
            self.sending = sent.packets != older.1.packets;
            self.receiving = received.packets != older.2.packets;
            let bytes =
                sent.bytes.wrapping_sub(older.1.bytes).max(received.bytes.wrapping_sub(older.2.bytes));
            self.data_rate = bytes as f64 / seconds;
            self.load_marks = [newer, (now, sent, received)];
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Greeted, Link};
    use super::*;
    use crate::wire::Greeting;
    use crate::{Capabilities, NodeId};

    #[test]
    fn an_echo_that_was_held_for_seconds_begins_an_epoch_whose_round_trip_is_not_too_short() {
        let hello = Hello {
            stamp: 2_000_000,
            patience: Span::secs(2),
            grace: Span::ZERO,
            late: false,
            stand_in: None,
            saturated: false,
            drained: false,
            metered: false,
            deaf: false,
            host_delay: Span::ZERO,
            overrun: false,
            echo: Some(Echo { stamp: 0, arrived: 0, packets: 0, volume: 0, padding: None }),
            clock: None,
        };
        let greeting = Greeting { node: NodeId(2), nonce: 9, echo: 7, capabilities: Capabilities::OURS };
        let (mut link, now) = (Link::new(Time(0), 7, None, None), Time(2_010_000));
        assert!(matches!(
            link.greeted(now, (&greeting, Capabilities::OURS), &hello, now),
            Greeted::EpochBegan
        ));
        assert_eq!(link.epoch.unwrap().delay.base(), Span::millis(11));
    }
}
