//! A virtual clock, by which the two directions of a link are told apart. The host's clock is never touched.
//!
//! **The model.** Each node adds a *shift* to its own clock to get its virtual clock. A link's [`Skew`] is
//! its outbound delay by the two ends' virtual clocks, less half its round trip. That is the true skew plus
//! the clocks' difference, and along any path those differences add up to the difference between its two
//! ends. So paths between two nodes compare exactly *whatever the shifts are*. The shifts need only make no
//! delay seem negative, and keep the clocks as far apart as they were when the skews were measured.
//!
//! - **Joining.** Clocks that have been set by one another share an [`Era`]. A node that hears of a later era
//!   sets its clock once, by its nearest neighbour in that era. If the link to that neighbour has a skew
//!   already, the clock is set so as to keep it.
//! - **Yielding.** If a neighbour's hellos seem to arrive before they left, the node puts its clock forward. This is
//!   Bellman-Ford, and it ends because no cycle's delay is negative. Once an era is old, the node begins a new one
//!   instead, which brings together two halves that have drifted apart and leaves the skews inside each as they were.
//! - **Doubt.** A link across which the clocks jump or drift too fast takes no part in any of this, and soon
//!   loses its skew.
//! - **Steering.** At all other times a node slews its clock so that its links go on showing the skews that
//!   were measured.
//!
//! **Invariants.** A skew only moves delay from one direction of a link to the other, so a cost is positive and at most
//! the round trip, whatever a clock does. Labels, holds, windows, timeouts and the restart gate never see it. Until some
//! link in the era has shown a clear skew, none is used, as it would add only noise.

mod offset;
mod skew;
#[cfg(test)]
mod tests;

pub(crate) use self::offset::Exchange;
use self::skew::Comparison;
pub(crate) use self::skew::Skew;
use super::delay::MOST_DRIFT;
use crate::wire::{ClockState, Era};
use crate::{NodeId, Span, Time};

/// A node that has just started listens for this long before it joins an era, so that it can join by its
/// nearest neighbour.
const LISTENING: Span = Span::millis(300);
/// A host whose timers run late listens for this many times their lateness longer. A clock that was set by
/// its noisy samples would make an even link seem skewed.
const LISTENING_PER_LATENESS: u64 = 128;
/// A clock that has not jumped for this long is fit to measure by.
const STEADY_AFTER: Span = Span::millis(500);
/// For this long after a node has joined an era, its clock yields well before a delay would seem negative,
/// which keeps the skews plausible. Such eager yielding might never end by itself, hence the time limit.
const YOUNG: Span = Span::millis(2500);
/// A node that has been in its era for this long begins a new one instead of yielding.
const OLD: Span = Span::secs(20);
/// The error that steering may leave, in microseconds, before a clock yields. It is also the most error that
/// any one link can contribute to steering.
const SLACK: i64 = 500;
/// The share of its error that the clock makes up at each round of hellos.
const PHASE_GAIN: f64 = 0.5;
/// The share of the error that goes into the clock's rate. It is far under [`PHASE_GAIN`], so that delayed
/// news cannot make the clock swing.
const RATE_GAIN: f64 = 1.0 / 24.0;
/// The share of its rate that the clock loses at each round of hellos, so that all clocks together cannot run away.
const RATE_FADES: f64 = 1.0 / 256.0;

#[derive(Clone, Debug, Default)]
pub(crate) struct Clock {
    /// The era, and when this node joined it.
    era: Option<(Era, Time)>,
    /// What is added to the host's clock, in microseconds. As with stamps, only its low 32 bits matter.
    shift: f64,
    /// How fast the shift grows, as a share of time.
    rate: f64,
    /// Some link in the network has shown a clear skew, so skews are in use.
    skewed: bool,
    first_heard: Option<Time>,
    jumped: Time,
    ticked: Time,
}

impl Clock {
    /// Joins an era, yields or steers, and gives each link the clock's new state. Call it just before hellos leave.
    pub fn tick<'a>(
        &mut self,
        now: Time,
        lateness: Span,
        me: NodeId,
        links: impl Iterator<Item = &'a mut Skew>,
    ) {
        let elapsed = (now - std::mem::replace(&mut self.ticked, now)).0 as f64;
        self.shift += self.rate * elapsed;
        let links: Vec<_> = links.collect();
        let heard = links.iter().filter(|link| link.is_heard()).count();
        if 2 * links.iter().filter(|link| link.is_doubted(now)).count() > heard {
            // Most links are in doubt, so it is our own clock that has jumped. Joining the era again puts the
            // virtual clock back where it was.
            (self.era, self.first_heard) = (None, None);
            return links.into_iter().for_each(|link| link.ours = None);
        }
        let listening = (LISTENING + lateness * LISTENING_PER_LATENESS).min(OLD);
        if self.era.is_none() && (heard == 0 || now - *self.first_heard.get_or_insert(now) < listening) {
            return;
        }
        let mut neighbours: Vec<_> =
            links.iter().filter_map(|link| Some(link.compare(now)?.extrapolated(self.rate))).collect();
        self.skewed |= neighbours.iter().any(|it| it.theirs.skewed) || links.iter().any(|it| it.is_clear());
        let (era, joined) = self.join(now, me, &neighbours);
        neighbours.retain(|it| it.theirs.era == era);
        match self.lag(now - joined, &neighbours) {
            Some(_) if now - joined >= OLD => (self.era, self.jumped) = (Some((era.next(me), now)), now),
            Some(lag) => self.jump(now, lag),
            None if now - self.jumped >= STEADY_AFTER => self.steer(elapsed, &neighbours),
            None => {}
        }
        let (shift, steady, skewed) = (self.shift(), now - self.jumped >= STEADY_AFTER, self.skewed);
        let state = self.era.map(|(era, _)| ClockState { era, shift, steady, skewed });
        links.into_iter().for_each(|link| (link.ours, link.wanted) = (state, skewed));
    }

    /// The clock's era, and for how long it has not jumped.
    pub fn steadiness(&self, now: Time) -> Option<(Era, Span)> {
        self.era.map(|(era, _)| (era, now - self.jumped))
    }

    pub fn shift(&self) -> u32 {
        self.shift as i64 as u32
    }

    fn jump(&mut self, now: Time, by: i64) {
        (self.shift, self.jumped) = (f64::from(self.shift().wrapping_add(by as u32)), now);
    }

    /// Joins the latest era that a neighbour is in, unless ours is as late. Begins one if there is none.
    fn join(&mut self, now: Time, me: NodeId, neighbours: &[Comparison]) -> (Era, Time) {
        let ours = self.era.map(|(era, _)| era);
        let eras = ours.into_iter().chain(neighbours.iter().map(|it| it.theirs.era));
        let latest = eras.reduce(|a, b| if b.supersedes(a) { b } else { a }).unwrap_or(Era::first(me));
        if ours != Some(latest) {
            let guides = neighbours.iter().filter(|it| it.theirs.era == latest);
            let guide = guides.min_by_key(|it| (it.known.is_none(), it.half + 8 * it.error));
            self.jump(now, guide.map_or(0, |it| it.skew(self.shift()) - it.known.unwrap_or(0)));
            self.era = None;
        }
        *self.era.get_or_insert((latest, now))
    }

    /// How far the clock must go forward, if some neighbour's is too far ahead. `age` is how long this node
    /// has been in its era.
    fn lag(&self, age: Span, neighbours: &[Comparison]) -> Option<i64> {
        let lag = |it: &Comparison| {
            let (most, wanted) = if age < YOUNG {
                (it.half * 3 / 5 + 50, it.half * 2 / 5)
            } else {
                (it.half + SLACK, it.half)
            };
            let least_skew = it.skew(self.shift()) - it.error;
            (least_skew > it.known.map_or(most, |known| most.max(known.min(it.half) + SLACK)))
                .then_some(least_skew - wanted)
        };
        neighbours.iter().filter_map(lag).max()
    }

    fn steer(&mut self, elapsed: f64, neighbours: &[Comparison]) {
        let pull = |it: &Comparison| {
            let off = it.skew(self.shift()) - it.known.filter(|_| it.settled && it.theirs.steady)?;
            Some((off - off.clamp(-it.error, it.error)).clamp(-SLACK, SLACK))
        };
        let (sum, count) = neighbours.iter().filter_map(pull).fold((0, 0), |(sum, n), it| (sum + it, n + 1));
        if count > 0 {
            let error = sum as f64 / f64::from(count);
            self.shift += PHASE_GAIN * error;
            // The news from resting links is older, so the rate must follow it more slowly.
            let age = neighbours.iter().map(|it| it.age.0 as f64).sum::<f64>() / neighbours.len() as f64;
            let change = (RATE_GAIN * error - RATE_FADES * self.rate * elapsed) / elapsed.max(age).max(1.0);
            self.rate = (self.rate + change).clamp(-MOST_DRIFT, MOST_DRIFT);
        }
    }
}
