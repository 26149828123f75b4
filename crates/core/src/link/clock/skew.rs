//! One link's skew: how much longer than half the round trip the way out is, by the two ends' virtual clocks.
//!
//! It is measured when the link appears, when its round trip changes and when either clock has jumped. In between it
//! stands, and the clocks are steered by it. So drift changes no cost.

use super::offset::{Exchange, Offset};
use crate::wire::{ClockState, PathSkew};
use crate::{Span, Time};

/// A skew is measured as the mean of this many samples.
const SAMPLES: i64 = 3;
/// If the two ends' clocks have been unfit to measure by for this long, the skew is forgotten. Each direction
/// then counts as half the round trip.
const KEPT_WITHOUT_CLOCKS: Span = Span::secs(10);
/// How long the neighbour's last word on its clock is believed. Every hello also carries our own clock until
/// the skew has been settled for this long.
const CLOCK_KEEPS: Span = Span::secs(3);
/// How often a hello carries our clock once the skew has settled. That is three times within [`CLOCK_KEEPS`],
/// so a lost hello does no harm.
const TOLD_EVERY: Span = Span::millis(900);
/// A neighbour that has shown no virtual clock for this long is taken to have none. One that has just started
/// needs part of this time to join an era.
const CLOCK_EXPECTED_IN: Span = Span::millis(1500);
/// A neighbour's clock that has jumped or drifted too fast is ignored for this long. The time doubles if it
/// soon does so again.
const FIRST_DOUBT: Span = Span::secs(4);
/// The time for which a clock is ignored stops doubling at this.
const LONGEST_DOUBT: Span = Span::secs(600);
/// A skew that the clocks contradict for this long was measured wrongly, and is measured again.
const CONTRADICTED_FOR: Span = Span::secs(20);
/// Virtual clocks may be this many microseconds apart, so a new link's skew is taken to be real only if it is larger.
const USUAL_SLIP: i64 = 5_000;
/// For this long after a link's first measurement, a round trip that falls is taken for a queue that has drained.
const NEW_FOR: Span = Span::secs(10);

/// What a link says of the neighbour's virtual clock. All lengths are in microseconds.
#[derive(Clone, Copy, Debug)]
pub(super) struct Comparison {
    pub theirs: ClockState,
    /// The shift with which our clock would make the two directions look alike.
    level: u32,
    /// How far queues may have put `level` out.
    pub error: i64,
    /// How long ago `level` was measured.
    pub age: Span,
    /// Half the link's least round trip.
    pub half: i64,
    /// The skew as last measured.
    pub known: Option<i64>,
    /// No new measurement is under way, so `known` is still true.
    pub settled: bool,
}

impl Comparison {
    /// Brings the comparison up to date, assuming that the neighbour's virtual clock has kept up with ours.
    /// Our shift grows at this `rate`.
    pub fn extrapolated(self, rate: f64) -> Self {
        Self { level: self.level.wrapping_add_signed((rate * self.age.0 as f64) as i32), ..self }
    }

    /// The skew that the link shows if our clock has this shift. It is also how far ahead the neighbour's clock seems.
    pub fn skew(&self, shift: u32) -> i64 {
        (self.level.wrapping_sub(shift) as i32).into()
    }
}

#[derive(Clone, Copy, Debug)]
struct Measured {
    skew: i64,
    error: i64,
    half: i64,
}

/// What a link was like when it was new.
#[derive(Clone, Copy, Debug, Default)]
struct Baseline {
    since: Time,
    half: i64,
    /// The part of its skew that was taken to be real.
    asymmetry: i64,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Skew {
    /// This node's virtual clock.
    pub(super) ours: Option<ClockState>,
    /// When a hello last carried `ours`.
    told: Time,
    /// When the skew was last found not to be settled.
    unsettled: Time,
    /// Whether skews are in use in the network.
    pub(super) wanted: bool,
    theirs: Option<ClockState>,
    heard: Time,
    offset: Option<Offset>,
    /// The skew in use. It outlasts an epoch, since a tunnel that returns is usually as it was.
    measured: Option<Measured>,
    /// The skew at the end of the last measurement.
    completed: Option<Measured>,
    baseline: Baseline,
    /// The part of the skew that the clocks have made, as by drifting apart during an outage.
    slip: i64,
    /// The sum and the number of the samples so far, while a measurement is under way.
    measuring: Option<(i64, i64)>,
    disagreeing_since: Option<Time>,
    contradicted_since: Option<Time>,
    doubted_until: Time,
    doubt: Span,
}

impl Skew {
    pub fn end_epoch(&mut self) {
        (self.theirs, self.offset, self.measuring) = (None, None, Some((0, 0)));
        (self.disagreeing_since, self.doubted_until, self.doubt) = (None, Time(0), Span::ZERO);
    }

    /// Returns our clock, if the hello that is leaving is to carry it. `few` says that the link has few
    /// useful hellos, and then every one carries it.
    pub fn tell(&mut self, now: Time, few: bool) -> Option<ClockState> {
        if !self.is_settled(now) {
            self.unsettled = now;
        }
        let due = few || now - self.unsettled < CLOCK_KEEPS || now - self.told >= TOLD_EVERY;
        self.ours.filter(|_| due).inspect(|_| self.told = now)
    }

    /// Takes an exchange of hellos. Returns false if no two sound clocks could have given it.
    pub fn sample(&mut self, now: Time, exchange: Exchange, theirs: Option<ClockState>) -> bool {
        let mut offset = self.offset.unwrap_or(Offset::new(now, exchange));
        let sound = offset.sample(now, exchange);
        self.follow(now, exchange, theirs, (offset, sound));
        sound
    }

    fn follow(
        &mut self,
        now: Time,
        exchange: Exchange,
        theirs: Option<ClockState>,
        (offset, sound): (Offset, bool),
    ) {
        let (half, jitter) = (exchange.base.0 as i64 / 2, exchange.jitter.0 as i64);
        let moved = self.measured.is_some_and(|it| (it.half - half).abs() > 150 + half / 32 + 2 * jitter);
        if theirs.is_some() || self.theirs.is_none() || now - self.heard > CLOCK_KEEPS {
            (self.theirs, self.heard) = (theirs, now);
        } else if sound && !moved {
            // This hello has no clock, and the neighbour's shift has moved since we last heard it. That shift
            // is right only with the offset of its own time, so the offset is not updated.
            return;
        }
        self.offset = Some(offset);
        if !sound {
            if !self.is_doubted(now) {
                let again = now - self.doubted_until < self.doubt * 4;
                self.doubt = if again { (self.doubt * 2).min(LONGEST_DOUBT) } else { FIRST_DOUBT };
            }
            self.doubted_until = now + self.doubt;
        }
        let agreed = self.ours.zip(self.compare(now)).filter(|(ours, it)| ours.agrees_with(&it.theirs));
        let Some((ours, comparison)) = agreed else {
            if now - *self.disagreeing_since.get_or_insert(now) > KEPT_WITHOUT_CLOCKS || moved {
                self.measured = None;
            }
            self.measuring = Some((0, 0));
            return;
        };
        self.disagreeing_since = None;
        if comparison.error > 200 + half / 64 + 2 * jitter {
            return;
        }
        let sample = Measured { skew: comparison.skew(ours.shift), error: comparison.error, half };
        match self.measured {
            // The distance changes with this very sample, and the cost must not be wrong in between.
            Some(_) if moved => (self.measured, self.measuring) = (Some(sample), Some((0, 0))),
            Some(old) if self.measuring.is_none() => self.watch(now, old, sample),
            _ => self.measure(now, sample),
        }
    }

    fn measure(&mut self, now: Time, sample: Measured) {
        let (sum, count) =
            self.measuring.map_or((sample.skew, 1), |(sum, count)| (sum + sample.skew, count + 1));
        self.measuring = Some((sum, count)).filter(|_| count < SAMPLES);
        let skew = sum / count;
        let differs = |old: Measured| (old.skew - skew).abs() > 100 + old.error.max(sample.error);
        if count == SAMPLES && self.measured.is_none_or(differs) {
            self.measured = Some(Measured { skew, ..sample });
        }
        if count == SAMPLES {
            self.follow_slip(now, Measured { skew, ..sample });
        }
    }

    fn follow_slip(&mut self, now: Time, new: Measured) {
        // A path that changes in one direction moves the skew by just as much as half the round trip.
        let explained = |asymmetry: i64, earlier: i64, half: i64| {
            let most = (new.half - half).abs() * 5 / 4;
            asymmetry.clamp(earlier - most, earlier + most)
        };
        // The neighbours of a node that restarts take its clock's error for slip. Unless it does so too, that error no
        // longer cancels along a path through it.
        let begin = |since, asymmetry: i64| Baseline {
            since,
            half: new.half,
            asymmetry: if asymmetry.abs() > USUAL_SLIP { asymmetry } else { 0 },
        };
        let Some(old) = self.completed.replace(new) else {
            self.baseline = begin(now, new.skew);
            self.slip = new.skew - self.baseline.asymmetry;
            return;
        };
        let stepped = explained(new.skew - self.slip, old.skew - self.slip, old.half);
        // A clock that is set while the round trip changes misleads that step. The error ends when the round trip returns.
        let mut asymmetry = explained(stepped, self.baseline.asymmetry, self.baseline.half);
        if now - self.baseline.since < NEW_FOR && new.half < self.baseline.half {
            self.baseline = begin(self.baseline.since, asymmetry);
            asymmetry = self.baseline.asymmetry;
        }
        self.slip = new.skew - asymmetry;
    }

    fn watch(&mut self, now: Time, old: Measured, sample: Measured) {
        if (old.skew - sample.skew).abs() <= 1_000 + old.error + sample.error {
            self.contradicted_since = None;
        } else if now - *self.contradicted_since.get_or_insert(now) > CONTRADICTED_FOR {
            (self.measuring, self.contradicted_since) = (Some((0, 0)), None);
        }
    }

    /// Compares the two ends' virtual clocks. Returns `None` if the neighbour has none, or its clock is in doubt.
    pub(super) fn compare(&self, now: Time) -> Option<Comparison> {
        let (theirs, offset) = self.theirs.zip(self.offset).filter(|_| !self.is_doubted(now))?;
        Some(Comparison {
            theirs,
            level: offset.middle().wrapping_add(theirs.shift),
            error: offset.error(),
            age: now - offset.updated,
            half: offset.half(),
            known: self.measured.map(|it| it.skew),
            settled: self.measuring.is_none(),
        })
    }

    pub(super) fn is_doubted(&self, now: Time) -> bool {
        now < self.doubted_until
    }

    /// Whether the skew has been measured, and the two clocks are still as they were then.
    pub fn is_settled(&self, now: Time) -> bool {
        let alike = |(ours, theirs): (ClockState, ClockState)| {
            ours.agrees_with(&theirs) && ours.skewed == theirs.skewed
        };
        self.measuring.is_none()
            && self.contradicted_since.is_none()
            && !self.is_doubted(now)
            && self.ours.zip(self.theirs).is_some_and(alike)
    }

    /// Whether skews are in use, but the neighbour has no virtual clock to measure this one by.
    pub fn is_unknowable(&self, now: Time) -> bool {
        self.wanted
            && self.theirs.is_none()
            && self.measured.is_none()
            && self.disagreeing_since.is_some_and(|since| now - since > CLOCK_EXPECTED_IN)
    }

    /// The skew as measured, whether or not costs use it. `None` if the clocks may have moved since.
    pub fn measured(&self, now: Time) -> Option<PathSkew> {
        let is_doubted = self.is_doubted(now)
            || self.measuring.is_some()
                && self.doubt > Span::ZERO
                && now - self.doubted_until < KEPT_WITHOUT_CLOCKS;
        let measured = self.measured.filter(|_| !is_doubted && self.contradicted_since.is_none())?;
        Some(PathSkew { asymmetry: (measured.skew - self.slip) as i32, slip: self.slip as i32 })
    }

    pub(super) fn is_heard(&self) -> bool {
        self.offset.is_some()
    }

    /// Whether the skew is too large to be an error of measurement, or a change that has reached only one direction yet.
    pub(super) fn is_clear(&self) -> bool {
        self.measuring.is_none()
            && self.measured.is_some_and(|it| it.skew.abs() > 1_000 + it.half / 16 + 3 * it.error)
    }

    /// What to add to the way out and take from the way back, in microseconds. It is at most `half` the round
    /// trip, so neither becomes negative. Returns `None` while half the round trip stands for both directions.
    pub fn get(&self, half: Span) -> Option<i32> {
        let measured = self.measured.filter(|_| self.wanted)?;
        let most = half.0 as i64;
        Some(if measured.skew.abs() <= measured.error { 0 } else { measured.skew.clamp(-most, most) as i32 })
    }
}
