//! Sends a link's trains and the hellos that feel for trains, and acts on what each train shows.

use super::bucket::Passage;
use super::detector::{BUSY, NOTABLE_QUEUE};
use super::estimate::{ALIKE, GAIN, Line};
use super::filler::{CLUMP, MOST_FILLER};
use super::train::{Feeler, Order, Train};
use super::{ANSWERED_WITHIN, Capacity};
use crate::link::allowance::{Allowance, Allowances};

use crate::link::liveness::TICK;
use crate::link::sample::FILLER_HEADERS;
use crate::wire::{Packet, Reach};
use crate::{Rate, Span, Time};

/// A bucket that has filled for this long has tokens for a whole train, even under a load of 96%.
const RESTED_AFTER: Span = Span::secs(1);

impl Capacity {
    /// The link's load, if there is enough of it to be a reason for a train. Otherwise it is zero.
    pub(super) fn busy_load(&self) -> Rate {
        if self.meter.packets > BUSY || self.sharing().is_some() {
            self.load().offered().max(self.meter.latest.offered() / ALIKE)
        } else {
            0.0
        }
    }

    pub(super) fn wants_train(&self, now: Time) -> bool {
        let needed = self.busy_load().max(self.schedule.asked(now));
        let owed = self.owed_train.is_some() && !self.bottleneck.is_adjusting();
        needed > 0.0
            && !self.passive
            && self.is_up()
            && self.train.is_none()
            && self.losing_since.is_none()
            && (now >= self.closed_until
                || self.is_holding_back()
                || self.busy_load() > self.bottleneck.line.rate / ALIKE)
            && (self.feeler.before < self.detector.noise() + NOTABLE_QUEUE * 2)
            && (owed
                || self.due_survey(now).is_some()
                || self.leads()
                    && (self.schedule.is_due(now, &self.bottleneck, self.busy_load())
                        || self.is_bucket_due(now)))
    }

    /// Whether any bucket has had time to save up tokens for a train.
    fn is_rested(&self, now: Time) -> bool {
        self.bottleneck.is_saving(self.busy_load())
            && !self.is_congested(now)
            && self.schedule.rest(now) > RESTED_AFTER
            && self.detector.is_calm_for(now, RESTED_AFTER)
    }

    /// Whether a train should ask whether a new limit has a bucket. Later the line may have grown, and no train can
    /// tell.
    fn is_bucket_due(&self, now: Time) -> bool {
        self.bottleneck.wants_rested_train(now) && self.is_rested(now)
    }

    /// Whether the next train will be long enough to be felt on the node's other links, which must then send
    /// feelers.
    pub(super) fn needs_feelers(&self) -> bool {
        self.bottleneck.is_measured() || self.owed_train.is_some()
    }

    /// The train to send and the allowance that pays for it, if that allowance has enough left.
    fn order<'a>(
        &self,
        now: Time,
        allowances: &'a mut Allowances,
        late: bool,
    ) -> Option<(Order, &'a mut Allowance)> {
        let troubled = late || now < self.troubled_until;
        let allowance = if troubled { &mut allowances.troubled } else { &mut allowances.sound };
        let (schedule, mut bottleneck) = self
            .due_survey(now)
            .map_or((&self.schedule, self.bottleneck), |it| (&it.schedule, it.bottleneck));
        bottleneck.line = self.owed_train.map_or(bottleneck.line, |rate| Line { rate, exact: true });
        let order = schedule.order(
            now,
            &bottleneck,
            self.busy_load(),
            (self.detector.jitter().max(self.detector.watch.trip_jitter), self.sharing().is_some()),
            allowance.most(),
        )?;
        allowance.has(now, order.price()).then_some((order, allowance))
    }

    pub(super) fn can_afford_train(&self, now: Time, allowances: &mut Allowances) -> bool {
        self.order(now, allowances, false).is_some()
    }

    /// Starts a train, if the node can afford it. Returns the time at which the feelers are to leave.
    pub(super) fn start_train(&mut self, now: Time, allowances: &mut Allowances, late: bool) -> Option<Time> {
        let (order, allowance) = self.order(now, allowances, late)?;
        allowance.spend(now, order.price());
        self.pacer.note_train((order.cars * order.size) as f64);
        self.trains_sent = self.trains_sent.wrapping_add(1);
        let lasts = self.train.insert(Train::new(now, self.trains_sent, order, self.is_rested(now))).lasts;
        if self.needs_feelers() && self.bottleneck.line.exact {
            self.schedule.last_with_feelers = Some(now);
        }
        let load = self.busy_load();
        self.schedule.departed(now, &self.bottleneck, load, order.cars);
        self.survey.iter_mut().for_each(|it| it.schedule.departed(now, &it.bottleneck, load, order.cars));
        self.owed_train = None;

        self.send_feeler(now + lasts / 2);
        Some(now + lasts / 2)
    }

    /// Schedules a hello to leave `at` this time, and measure the queue of a train.
    pub(super) fn send_feeler(&mut self, at: Time) {
        (self.feeler.at, self.feeler.rise) = (Some(at), None);
        self.hello_at = Some(at).filter(|_| self.is_up());
    }

    /// Takes the `queue` that was met by the hello which `left` at this time. Returns whether that hello was
    /// a feeler.
    pub fn hear_echo(&mut self, left: Time, queue: Span, trip_jitter: Span) -> bool {
        self.detector.watch.trip_jitter = trip_jitter;
        let Feeler { at, before, rise } = &mut self.feeler;
        let feeling = rise.is_none() && at.is_some_and(|at| at <= left && left - at < TICK);
        if feeling {
            (*at, *rise) = (Some(left), Some(queue - *before));
        } else if self.train.is_none_or(|train| left <= train.first.0) {
            *before = queue;
        }
        feeling
    }

    pub fn hear_report(&mut self, now: Time, reach: Reach) {
        self.train.iter_mut().for_each(|train| train.report = Some(reach));
        self.finish_train(now);
    }

    /// Acts on the link's train, once its report and the echoes that count its cars have come or are overdue.
    pub(super) fn finish_train(&mut self, now: Time) {
        let is_over = |it: &mut Train| it.is_accounted_for() || now - it.first.0 > self.rtt + ANSWERED_WITHIN;
        let Some(train) = self.train.take_if(is_over) else { return };
        let (mut reach, mut line, offered) = (
            train.reach(self.meter.load.offered()),
            self.bottleneck.line,
            self.load().offered().max(self.meter.latest.offered()),
        );
        if self.overrun {
            // The far host did not count the data that it dropped from among the cars, so its upper bound may
            // be too low.
            reach.most = Rate::INFINITY;
        }
        line.reported(reach);
        let mut shown = Line::default();
        shown.reported(reach);
        let known = self.bottleneck.line.exactly().filter(|_| !line.exact);
        if known.is_some_and(|rate| train.may_owe_to_bucket(line.rate / rate))
            && line.rate > self.bottleneck.line.rate
        {
            line = self.bottleneck.line;
        }
        self.bottleneck.sizes.hear_train(train.size as f64, reach.most, self.bottleneck.line);

        self.survey.iter_mut().for_each(|survey| survey.hear_train(reach));
        let Feeler { at, before, rise } = self.feeler;
        if before > self.detector.noise().max(train.lasts) {
            // There was a queue before the train, so the train shows the line's rate but cannot show any
            // room.
            self.bottleneck.line = line;
        } else {
            let met = at.zip(rise.map(|rise| before + rise)).filter(|_| line.exact);
            let left = met.and_then(|met| train.left(line.rate, offered, met, self.noise()));
            let wanted =
                (ALIKE * self.schedule.asked_lately(now)).min(line.exactly().unwrap_or(Rate::INFINITY));
            let is_rested = train.is_rested && self.bottleneck.is_saving(offered);
            let passage = Passage { line: shown, bytes: train.bytes(), is_rested };
            let doubted = self.bottleneck.hear_train(now, passage, line, left).filter(|from| {
                // A ramp with filler is started only to prove room that has been asked for, and that no train
                // can show. Traffic that presses on a limit tests it without filler.
                let trains_fail = self.bottleneck.left.is_some()
                    && self.schedule.last_with_feelers.is_some()
                    && !self.schedule.is_fresh()
                    || (train.is_large() || train.counted.share() > 0.25)
                        && !line.exact
                        && self.noise() > CLUMP;
                let needed = self.bottleneck.limit().is_some()
                    && self.schedule.asked_lately(now) > self.bottleneck.room()
                    || trains_fail && self.schedule.asked(now) > self.bottleneck.room();
                needed && offered + MOST_FILLER > GAIN * from.available
            });
            if let Some(from) = doubted.filter(|_| {
                now >= self.troubled_until
                    && self.load().bulk == 0.0
                    && !self.is_holding_back()
                    && !self.is_congested(now)
            }) {
                self.bottleneck.start_ramp(now, from, Some(wanted.min(offered + MOST_FILLER)));
            }
        }
        self.schedule.reported(&self.bottleneck, reach.most);
    }

    /// When [`Self::add_car_or_filler`] or [`Self::wants_hello`] next has something to send.
    pub fn due(&self) -> Time {
        if self.is_leaving() { Time(0) } else { self.hello_at.unwrap_or(Time::NEVER).min(self.filler_due()) }
    }

    fn is_leaving(&self) -> bool {
        self.train.is_some_and(|train| train.is_leaving())
    }

    /// Whether a hello that asks for an answer at once is to leave now. It waits for the last car of a train,
    /// because it tells the far end that the train has passed.
    pub fn wants_hello(&mut self, now: Time) -> bool {
        !self.is_leaving() && self.hello_at.take_if(|at| *at <= now).is_some()
    }

    pub fn add_car_or_filler(&mut self, now: Time, data_bytes: u64, packet: &mut Packet<'_>) {
        packet.train = self.train.as_mut().and_then(|train| train.next_car(now, data_bytes));
        packet.filler = if packet.train.is_none() { self.next_filler(now) } else { None };
        if let Some(zeros) = packet.train.map(|car| car.zeros).or(packet.filler) {
            self.filler_sent.packets += 1;
            self.filler_sent.bytes += (zeros + FILLER_HEADERS) as u64;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::sample::FILLER_BYTES;

    /// What a line of exactly 750 kB/s is taken for after a train of so many cars that gave these bounds.
    fn line_after(cars: usize, least: Rate, most: Rate) -> Rate {
        let mut capacity = Capacity::new(Time(0), None, false);
        capacity.bottleneck.line = Line { rate: 750e3, exact: true };
        capacity.train = Some(Train::new(Time(0), 0, Order { cars, size: FILLER_BYTES, rate: 750e3 }, false));
        capacity.hear_report(Time(0) + ANSWERED_WITHIN * 2, Reach { least, most });
        capacity.bottleneck.line.rate
    }

    #[test]
    fn a_short_train_that_a_bucket_has_sped_up_leaves_an_exact_rate_as_it_is() {
        assert_eq!(line_after(8, 1000e3, 1220e3), 750e3);
        assert_eq!(line_after(8, 1000e3, 1000e3), 1000e3, "an even train");
        assert_eq!(line_after(8, 2000e3, 2500e3), 2000e3, "a far faster one");
        assert_eq!(line_after(40, 1000e3, 1220e3), 1000e3, "a long one");
    }
}
