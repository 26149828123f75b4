//! Tells a step in a measurement from its noise. What is too brief or too slight for a step shows in the readings.

use jiff::Timestamp;
use neap_api::control::history::Direction;

/// A measurement that is still moving after this many readings is taken as it stands.
const MOST_READINGS: u8 = 5;
/// A step is dated from when this share of it had been taken.
const BEGUN: f64 = 0.25;
/// A tunnel's directions are measured anew within this many further readings of a change in its round trip.
const SKEW_READINGS: u8 = 1;
/// A longer path counts as distance within this many readings of seeming to be a queue. That usually takes a third
/// as long, but the link starts to watch anew whenever jitter looks like a growing queue.
const RISE_READINGS: u8 = 18;
/// A longer path keeps its delay, and a queue seldom does. So a reading that is this far from a rise counts as several.
const WAVERING: Threshold = Threshold(0.0, 1.0 / 32.0);
const WAVERING_READINGS: u8 = 3;
/// The step in the distance is then given within this many more.
const DELAY_READINGS: u8 = MOST_READINGS + SKEW_READINGS + 2;

/// A step is larger than both of these: an amount, and a share of the smaller value.
#[derive(Clone, Copy)]
pub struct Threshold(pub f64, pub f64);

impl Threshold {
    /// Infinity stands for a value that is not known.
    pub fn parts(self, a: f64, b: f64) -> bool {
        (a - b).abs() > self.0.max(self.1 * a.min(b))
    }
}

#[derive(Clone, Copy)]
pub struct Step {
    pub began: Timestamp,
    pub from: f64,
    pub to: f64,
}

/// The level follows only steps, so a slow drift adds up to one.
pub struct Level {
    level: f64,
    /// The readings since they left the level.
    away: Vec<(Timestamp, f64)>,
}

impl Level {
    pub fn new(level: f64) -> Self {
        Self { level, away: Vec::new() }
    }

    pub fn is_steady(&self) -> bool {
        self.away.is_empty()
    }

    /// A step takes two readings away from the level, and is given once they have come to rest.
    pub fn read(&mut self, time: Timestamp, value: f64, threshold: Threshold) -> Option<Step> {
        if !threshold.parts(self.level, value) {
            self.away.clear();
            return None;
        }
        let is_near = |it: &(_, f64)| !Threshold(threshold.0 / 4.0, threshold.1 / 4.0).parts(it.1, value);
        let is_over = self.away.last().is_some_and(is_near) || self.away.len() >= MOST_READINGS.into();
        self.away.push((time, value));
        self.step_so_far().filter(|_| is_over).inspect(|_| *self = Self::new(value))
    }

    /// A step began with the first reading that had come a good part of the way, as any before that may be noise.
    fn step_so_far(&self) -> Option<Step> {
        let (from, &(last, to)) = (self.level, self.away.last()?);
        let first = self.away.iter().find(|it| (it.1 - from).abs() >= (to - from).abs() * BEGUN);
        Some(Step { began: first.map_or(last, |it| it.0), from, to })
    }
}

/// A tunnel's delay. Only its round trip is measured, so that decides what is a step. The estimates for its two
/// directions, which also move when clocks do, then say where the step was.
pub struct DelayLevel {
    distance: Level,
    /// Out and back, before the distance left its level.
    ways: [f64; 2],
    /// A step, and for how many more readings it waits.
    pending: Option<(Step, u8)>,
}

impl DelayLevel {
    pub fn new(distance: f64) -> Self {
        Self { distance: Level::new(distance), ways: [distance; 2], pending: None }
    }

    /// Gives one step if both directions took it alike, and otherwise one for each that moved.
    pub fn read(
        &mut self,
        time: Timestamp,
        distance: f64,
        ways: Option<[f64; 2]>,
        threshold: Threshold,
    ) -> Vec<(Option<Direction>, Step)> {
        let ways = ways.unwrap_or([distance; 2]);
        match self.pending.take() {
            None => {
                self.pending =
                    self.distance.read(time, distance, threshold).map(|step| (step, SKEW_READINGS));
                if self.pending.is_none() && self.distance.is_steady() {
                    self.ways = ways;
                }
                Vec::new()
            }
            // A step that is already over is told at once.
            Some((step, _)) if threshold.parts(step.to, distance) => vec![(None, step)],
            Some((step, wait @ 1..)) => {
                self.pending = Some((step, wait - 1));
                Vec::new()
            }
            Some((step, 0)) => {
                let before = std::mem::replace(&mut self.ways, ways);
                let [out, back] = [0, 1].map(|way| Step { from: before[way], to: ways[way], ..step });
                let unevenness = ((out.to - out.from) - (back.to - back.from)).abs();
                if unevenness <= threshold.0.max((step.to - step.from).abs() / 2.0) {
                    return vec![(None, step)];
                }
                let steps = [(Some(Direction::Out), out), (Some(Direction::Back), back)];
                steps.into_iter().filter(|(_, it)| threshold.parts(it.from, it.to)).collect()
            }
        }
    }
}

/// Why a tunnel's packets take longer, or no longer do.
pub enum Wait {
    Queue(Step),
    /// The step is in the distance.
    LongerPath(Step),
}

/// A tunnel's queue. Distance is the least recent round trip, so a longer path looks like a queue for some seconds. A
/// rise is therefore held back until it has had time to turn into distance.
pub struct QueueLevel {
    queue: Level,
    /// When the queue was last at its level.
    distance: f64,
    /// A rise, and for how many more readings it is held.
    held: Option<(Step, u8)>,
    /// When the path grew longer, and for how many more readings that is remembered.
    lengthened: Option<(Timestamp, u8)>,
}

impl QueueLevel {
    pub fn new(distance: f64) -> Self {
        Self { queue: Level::new(0.0), distance, held: None, lengthened: None }
    }

    pub fn read(&mut self, time: Timestamp, queue: f64, distance: f64, threshold: Threshold) -> Vec<Wait> {
        self.lengthened = self.lengthened.and_then(|(began, left)| Some((began, left.checked_sub(1)?)));
        let mut waits = Vec::new();
        // A queue on the way out lengthens the round trip by as much, and the distance is half of that.
        let gained = 2.0 * (distance - self.distance);
        // The distance may take a rise up before that has come to rest.
        let is_taken_up = |rise: &Step| rise.to > rise.from && gained >= (rise.to - rise.from) / 2.0;
        if let Some(rise) = self.queue.step_so_far().filter(is_taken_up) {
            self.queue = Level::new(rise.to);
            waits.extend(self.hold(rise));
        }
        // It also takes up a queue that stands, but only as far as that never falls.
        let has_turned = |rise: &Step| {
            let risen = rise.to - rise.from;
            risen - gained <= threshold.0.min(risen / 2.0).max(risen * WAVERING.1)
                && queue - rise.from <= threshold.0.max(risen / 8.0)
        };
        if let Some((rise, _)) = self.held.take_if(|it| has_turned(&it.0)) {
            (self.queue, self.lengthened) = (Level::new(rise.from), Some((rise.began, DELAY_READINGS)));
            waits.push(Wait::LongerPath(Step { from: self.distance, to: distance, ..rise }));
        }
        let step = self.queue.read(time, queue, threshold);
        match (step, &mut self.held) {
            (Some(step), _) if step.to > step.from => waits.extend(self.hold(step)),
            (None, Some((rise, left @ 1..))) => {
                *left =
                    left.saturating_sub(if WAVERING.parts(rise.to, queue) { WAVERING_READINGS } else { 1 });
            }
            _ => waits.extend(self.release().into_iter().chain(step).map(Wait::Queue)),
        }
        if self.held.is_none() && self.queue.is_steady() {
            self.distance = distance;
        }
        waits
    }

    /// Each rise has its own start, and needs its own time to turn. So an earlier one is given up as a queue.
    fn hold(&mut self, rise: Step) -> Option<Wait> {
        self.held.replace((rise, RISE_READINGS)).map(|it| Wait::Queue(it.0))
    }

    pub fn release(&mut self) -> Option<Step> {
        self.held.take().map(|it| it.0)
    }

    /// When the path grew longer, if it has just done so.
    pub fn lengthened_since(&self) -> Option<Timestamp> {
        self.lengthened.map(|it| it.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rise_that_turns_into_distance_is_no_queue_and_any_other_is_one_from_its_start() {
        let told = |spells: &[([f64; 2], usize)]| {
            let mut level = QueueLevel::new(1.0);
            let readings = spells.iter().flat_map(|&(reading, count)| vec![reading; count]).zip(0..);
            let waits = readings.flat_map(|([queue, distance], second)| {
                level.read(Timestamp::from_second(second).unwrap(), queue, distance, Threshold(2.0, 1.0))
            });
            let words = |wait| match wait {
                Wait::Queue(it) => ("queue", it.began.as_second(), it.to),
                Wait::LongerPath(it) => ("path", it.began.as_second(), it.to),
            };
            waits.map(words).collect::<Vec<_>>()
        };
        let (calm, queued) = (([0.0, 1.0], 3), [40.0, 1.0]);
        assert_eq!(told(&[calm, (queued, 5), ([0.0, 40.0], 20)]), [("path", 3, 40.0)]);
        assert_eq!(told(&[calm, (queued, 12), ([0.0, 40.0], 20)]), [("path", 3, 40.0)]);
        assert_eq!(told(&[calm, (queued, 21)]), [("queue", 3, 40.0)]);
        assert_eq!(told(&[calm, (queued, 2), ([45.0, 1.0], 7)]), [("queue", 3, 40.0)]);
        assert_eq!(told(&[calm, (queued, 3), ([10.0, 16.0], 2)])[0], ("queue", 3, 40.0));
        assert_eq!(told(&[calm, (queued, 3), calm]), [("queue", 3, 40.0), ("queue", 6, 0.0)]);
        assert_eq!(told(&[calm, (queued, 3), ([25.0, 12.0], 20)]), [("queue", 3, 40.0)]);

        // Only the way out grows longer, or a queue on it never falls under 34 ms.
        for readings in [1, 4] {
            assert_eq!(told(&[calm, (queued, readings), ([0.0, 20.5], 9)]), [("path", 3, 20.5)]);
            assert_eq!(told(&[calm, (queued, readings), ([0.0, 18.0], 9)])[0], ("queue", 3, 40.0));
        }

        // A busy host adds a short queue before the path grows longer, or afterwards.
        let (noise, longer) = ([3.0, 1.0], ([0.0, 40.0], 20));
        let both = [("queue", 3, 3.0), ("path", 8, 40.0), ("queue", 13, 0.0)];
        assert_eq!(told(&[calm, (noise, 5), (queued, 5), longer]), both);
        assert_eq!(told(&[calm, (noise, 1), (queued, 5), longer]), [("path", 4, 40.0)]);
        assert_eq!(told(&[calm, (noise, 2), (queued, 1), longer])[1], ("path", 5, 40.0));
        assert_eq!(told(&[calm, (queued, 5), ([3.0, 40.0], 3)]), [("path", 3, 40.0)]);
    }

    fn steps(readings: &[f64]) -> Vec<(i64, f64, f64)> {
        let mut level = Level::new(readings[0]);
        let read = |(&value, second)| {
            level.read(Timestamp::from_second(second).unwrap(), value, Threshold(1.0, 0.2))
        };
        readings.iter().zip(0..).filter_map(read).map(|it| (it.began.as_second(), it.from, it.to)).collect()
    }

    #[test]
    fn a_step_is_put_down_to_the_direction_that_took_it_and_a_moved_clock_is_none() {
        let told = |readings: &[[f64; 2]]| {
            let mut level = DelayLevel::new(35.0);
            let settled = readings.iter().chain([&readings[readings.len() - 1]; 4]);
            let steps = settled.flat_map(|&[out, back]| {
                level.read(Timestamp::UNIX_EPOCH, (out + back) / 2.0, Some([out, back]), Threshold(1.0, 0.2))
            });
            steps.map(|(way, it)| (way, it.from, it.to)).collect::<Vec<_>>()
        };
        assert_eq!(told(&[[38.0, 32.0], [123.0, 117.0]]), [(None, 35.0, 120.0)]);
        let late = [[35.0, 35.0], [77.5, 77.5], [77.5, 77.5], [35.0, 120.0]];
        assert_eq!(told(&late), [(Some(Direction::Back), 35.0, 120.0)]);
        assert_eq!(told(&[[35.0, 35.0], [60.0, 10.0]]), []);
    }

    #[test]
    fn noise_and_spikes_are_no_steps_and_a_ramp_is_one() {
        let unknown = f64::INFINITY;
        assert_eq!(steps(&[35.0, 38.0, 33.0, 90.0, 35.0, 36.0]), []);
        assert_eq!(steps(&[35.0, 35.0, 60.0, 100.0, 119.0, 120.0, 121.0]), [(2, 35.0, 120.0)]);
        assert_eq!(steps(&[10.0, 11.0, 11.9, 12.3, 12.7, 13.0]), [(3, 10.0, 12.7)]);
        assert_eq!(steps(&[1.0, 9.0, 20.0, 9.0, 20.0, 9.0, 20.0]), [(1, 1.0, 20.0)]);
        assert_eq!(
            steps(&[unknown, unknown, 5.0, 5.0, unknown, unknown]),
            [(2, unknown, 5.0), (4, 5.0, unknown)]
        );
    }
}
