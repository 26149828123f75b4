//! Finds how much of our traffic the host at the far end has time for.
//!
//! A host that falls behind *sheds*: it drops all data for a moment, and says so in its hellos. Hellos pass it
//! without a queue, and so do trains, so none of the experiments on the tunnel's bottleneck can see it. It may
//! also be behind an uplink that has room for the node's other links. So it has a limit of its own.
//!
//! One spell of shedding may be a stall, and teaches nothing. Shedding that keeps coming back sets the limit to
//! the most that the host has taken in a second since it began. The pace stays there for a while. It then rises
//! ever faster, until the host sheds again or the pace lapses.
//!
//! Only traffic can test the limit, and grants keep traffic under it. So it also lapses for grants: at first with
//! the pace, and later each time that it is found again.

use std::collections::VecDeque;

use super::bottleneck::KEPT_FOR;
use super::detector::BUSY;
use super::estimate::ALIKE;
use crate::link::sample::{Sample, Tally};
use crate::{Rate, Span, Time};

/// The host's rate is measured over this long.
const WINDOW: Span = Span::secs(1);
/// About the longest backlog that a host keeps. Data counts as arrived once it has joined that backlog, so
/// the host may need this much longer than the window for it.
const BACKLOG: Span = Span::millis(100);
/// So many spells of shedding are no accident.
const SPELLS: u8 = 3;
/// Losses that are closer together than this belong to one spell.
const SPELL: Span = Span::millis(200);
/// Shedding is forgotten once it comes to less than this share of all data since it began.
const TOLERATED: f64 = 0.01;
/// The pace stays at the limit for this long after the host has shed.
const RESTS_FOR: Span = Span::secs(3);
/// The pace then takes this long to double. Its exponent grows with the square of the time, so a limit that
/// still holds is overshot gently, and one that has gone is soon left far behind.
const DOUBLES_IN: Span = Span::secs(4);
/// The pace ends this long after the host last shed.
const LAPSES_AFTER: Span = Span::secs(10);
/// A limit that is found again after it has lapsed bounds grants this many times as long as the last time.
const TERM_GROWTH: u64 = 6;
const LONGEST_TERM: Span = Span::secs(360);
/// If so many limits in a row have not halved the loss, the host does not shed because of our load.
const MOST_VAIN_LIMITS: u8 = 2;
/// Its shedding is then ignored for this long, since a pace would only add to the loss.
const IGNORED_FOR: Span = Span::secs(30);
/// But a host that is getting slower, or that several senders flood, makes limits seem vain too. So shedding is
/// ignored only while it stays under this share, and under twice what it was with the pace.
const MOST_IGNORED: f64 = 0.15;

#[derive(Clone, Debug, Default)]
pub(super) struct FarHost {
    /// The latest samples that cover a [`WINDOW`], oldest first.
    window: VecDeque<Sample>,
    shedding: Option<Shedding>,
    limit: Option<HostLimit>,
    /// Until when shedding is ignored, and up to what share of the data.
    ignored: (Time, f64),
}

/// Shedding that has yet to set a limit.
#[derive(Clone, Copy, Debug)]
struct Shedding {
    began: Time,
    /// All data since then.
    data: Tally,
    spells: u8,
    last_spell: Time,
    /// The most that the host has taken in a window since then.
    taken: Option<Rate>,
}

#[derive(Clone, Copy, Debug)]
struct HostLimit {
    rate: Rate,
    /// When the host last shed a load of about this rate, or more.
    met_at: Time,
    /// For how long after that it bounds grants.
    term: Span,
    /// The share of the data that was lost in the shedding that set this limit.
    loss: f64,
    /// How many limits in a row before this one failed to halve the loss.
    vain: u8,
}

impl FarHost {
    /// The rate that our traffic may use, if the host has been found to limit it.
    pub fn capacity(&self, now: Time) -> Option<Rate> {
        self.limit.filter(|it| now - it.met_at < it.term).map(|it| it.rate)
    }

    pub fn pace(&self, now: Time) -> Option<Rate> {
        let limit = self.limit.filter(|it| now - it.met_at < LAPSES_AFTER)?;
        let risen = (now - limit.met_at - RESTS_FOR).as_secs() / DOUBLES_IN.as_secs();
        Some(limit.rate * risen.powi(2).exp2())
    }

    /// Whether the pace is above the limit, so that the host may be about to shed again.
    pub fn is_tested_by(&self, now: Time, load: Rate) -> bool {
        self.pace(now).zip(self.limit).is_some_and(|(pace, limit)| pace.min(load) > limit.rate)
    }

    /// Takes a sample. `overrun` says that the host has lately shed data of this link.
    pub fn observe(&mut self, now: Time, sample: Sample, overrun: bool) {
        self.limit.take_if(|limit| now - limit.met_at >= KEPT_FOR);
        let shed = overrun && sample.data.lost > 0.0;
        if !shed && self.shedding.is_none() && self.limit.is_none() {
            return self.window.clear();
        }
        // Samples from before a gap say nothing of the present load.
        self.window.retain(|old| sample.began - old.ended() <= WINDOW);
        self.window.push_back(sample);
        while self.window.get(1).is_some_and(|next| sample.ended() - next.began >= WINDOW) {
            self.window.pop_front();
        }
        let window = self.window.iter().copied().reduce(Sample::join).filter(|sum| sum.length >= WINDOW);
        // A trickle of packets overloads no host.
        let window = window.filter(|sum| sum.data.packets - sum.data.lost > BUSY * sum.length.as_secs());
        let taken = |sum: Sample| sum.own_arrived / (sum.length + BACKLOG).as_secs();

        if let Some((limit, window)) = self.limit.as_mut().filter(|it| now - it.met_at < it.term).zip(window)
        {
            let load = window.own_arrived / window.length.as_secs() / (1.0 - window.data.share());
            if shed && ALIKE * load > limit.rate {
                (limit.rate, limit.met_at) = (limit.rate.max(taken(window)), now);
            }
        }

        if shed {
            let (began, data) = (sample.began, Tally::default());
            self.shedding.get_or_insert(Shedding { began, data, spells: 1, last_spell: began, taken: None });
        }
        let Some(shedding) = &mut self.shedding else { return };
        shedding.data =
            shedding.data + Tally { lost: if shed { sample.data.lost } else { 0.0 }, ..sample.data };
        if shed && sample.began - shedding.last_spell >= SPELL {
            (shedding.spells, shedding.last_spell) = (shedding.spells.saturating_add(1), sample.began);
        }
        if let Some(rate) = window.filter(|sum| sum.began >= shedding.began).map(taken) {
            shedding.taken = Some(rate.max(shedding.taken.unwrap_or(0.0)));
        }
        let loss = shedding.data.share();
        if loss < TOLERATED || now - shedding.last_spell > LAPSES_AFTER {
            self.shedding = None;
        } else if let Some(rate) = shedding.taken.filter(|_| shed && shedding.spells >= SPELLS) {
            self.shedding = None;
            if now >= self.ignored.0 || loss > self.ignored.1 {
                self.set_limit(now, rate, loss);
            }
        }
    }

    fn set_limit(&mut self, now: Time, rate: Rate, loss: f64) {
        let (lapsed, standing) = match self.limit {
            Some(old) if now - old.met_at >= old.term => (Some(old), None),
            standing => (None, standing),
        };
        let longer =
            lapsed.filter(|old| (0.5..2.0).contains(&(rate / old.rate))).map(|old| old.term * TERM_GROWTH);
        let term = longer.or(standing.map(|old| old.term)).unwrap_or(LAPSES_AFTER).min(LONGEST_TERM);
        // If the rate has not fallen, the shedding came from the rising pace.
        let vain = standing.filter(|old| rate < old.rate / ALIKE.sqrt() && 2.0 * loss > old.loss);
        let vain = vain.map_or(0, |old| old.vain + 1);
        self.ignored = Default::default();
        self.limit = Some(HostLimit { rate, met_at: now, term, loss, vain });
        if vain >= MOST_VAIN_LIMITS {
            (self.limit, self.ignored) = (None, (now + IGNORED_FOR, MOST_IGNORED.min(2.0 * loss)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers 10 MB/s for a minute. `loss` gives the share that the host sheds, by the number of the sample
    /// and the load in MB/s. Returns the load that the pace lets in, in each sample of 200 ms.
    fn loads(loss: impl Fn(u64, f64) -> f64) -> Vec<f64> {
        let mut host = FarHost::default();
        let sample = |number| {
            let load = host.pace(Time(number * 200_000)).map_or(10.0, |pace| (pace / 1e6).min(10.0));
            let it = Sample::example(number * 200, load, loss(number, load), [0, 0]);
            host.observe(it.ended(), it, it.data.lost > 0.0);
            load
        };
        (0..300).map(sample).collect()
    }

    #[test]
    fn a_stall_now_and_then_sets_no_pace() {
        assert!(loads(|number, _| if number % 75 < 2 { 0.9 } else { 0.0 }).iter().all(|&load| load == 10.0));
    }

    #[test]
    fn the_pace_follows_the_host_down_and_up() {
        let takes = |number| [6.0, 2.0, 20.0][number as usize / 100];
        let loads = loads(|number, load| (1.0 - takes(number) / load).max(0.0));
        for number in (10..100).chain(115..200) {
            assert!((0.85..1.1).contains(&(loads[number] / takes(number as u64))), "{number}: {loads:?}");
        }
        assert!(loads[250..].iter().all(|&load| load == 10.0), "{loads:?}");
    }

    #[test]
    fn a_limit_soon_stops_bounding_grants_unless_it_keeps_being_found() {
        let (mut host, mut now) = (FarHost::default(), Time(0));
        let mut seconds_kept = || {
            for _ in 0..6 {
                let it = Sample::example(now.0 / 1000, 10.0, 0.5, [0, 0]);
                now = it.ended();
                host.observe(now, it, true);
            }
            let kept = (0..).find(|&seconds| host.capacity(now + Span::secs(seconds)).is_none()).unwrap();
            now += Span::secs(kept);
            kept
        };
        assert_eq!([(); 4].map(|()| seconds_kept()), [10, 60, 360, 360]);
    }

    #[test]
    fn a_host_that_keeps_getting_slower_for_a_while_is_paced_afterwards() {
        for step in [0.92, 0.97, 0.99] {
            let takes = |number: u64| match number {
                50..75 => 6.0 * f64::powi(step, number as i32 - 49),
                _ => 6.0,
            };
            let loads = loads(|number, load| (1.0 - takes(number) / load).max(0.0));
            let unpaced = loads[50..].iter().filter(|&&load| load == 10.0).count();
            assert!(unpaced <= 15, "{unpaced} samples with a step of {step}");
        }
    }

    #[test]
    fn shedding_that_a_pace_does_not_ease_is_soon_left_alone() {
        let loads = loads(|_, _| 0.05);
        let mean = loads.iter().sum::<f64>() / loads.len() as f64;
        assert!(mean > 9.8, "{loads:?}");
    }
}
