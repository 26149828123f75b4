//! Finds the outages of single flows, while others of their class still arrive.
//!
//! Both ends keep each [lane's](Lanes) ticks. Of a block that has lost packets, the egress reports the longest holes, and
//! the ingress knows in which of those it sent something.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use neap_core::{LaneHole, Lanes, Span, Ticks, Time};
use smallvec::SmallVec;

use super::clock::Period;
use super::gaps::Gaps;

const MOST_HOLES: usize = 24;
/// One that the block begins or ends with, and one inside.
const HOLES_OF_A_LANE: usize = 2;
const REMEMBERED_FOR: Span = Span::secs(60);

/// The ticks in which each lane of a block has packets, in order of lane.
#[derive(Default)]
pub(super) struct ByLane(SmallVec<[(u8, Ticks); 1]>);

impl ByLane {
    #[inline]
    pub fn add(&mut self, lanes: Ticks, tick: u8) {
        for lane in lanes.iter() {
            let index = self.0.binary_search_by_key(&lane, |it| it.0).unwrap_or_else(|index| {
                self.0.insert(index, (lane, Ticks::default()));
                index
            });
            self.0[index].1.insert(tick);
        }
    }

    /// The holes that would hold the most of their lane's packets come first.
    pub fn report(&self) -> Lanes {
        let (mut delivered, mut holes) = (Ticks::default(), Vec::new());
        for &(lane, ticks) in &self.0 {
            delivered.insert(lane);
            let ticks = Vec::from_iter(ticks.iter());
            let mut own =
                Vec::from_iter(ticks.iter().zip(ticks.iter().cycle().skip(1)).map(|(last, next)| {
                    let first = last.wrapping_add(1);
                    LaneHole { lane, first, length: next.wrapping_sub(first) }
                }));
            own.sort_by_key(|it| Reverse(it.length));
            holes.extend(
                own.into_iter().take(HOLES_OF_A_LANE).map(|it| (usize::from(it.length) * ticks.len(), it)),
            );
        }
        holes.sort_by_key(|it| Reverse(it.0));
        Lanes { delivered, holes: holes.into_iter().take(MOST_HOLES).map(|it| it.1).collect() }
    }
}

#[derive(Default)]
struct Lane {
    gaps: Gaps,
    last_sent: Time,
    /// When the first packet of the present outage was sent.
    first_lost: Option<Time>,
    /// Other flows' packets have been delivered in the midst of that outage. Otherwise it is the class's.
    is_passed_over: bool,
}

/// Follows the lanes of one class to one destination.
#[derive(Default)]
pub(super) struct LaneGaps {
    lanes: BTreeMap<u8, Lane>,
    /// When the last packet of any lane was sent that was delivered.
    last_delivered: Time,
}

impl LaneGaps {
    /// Takes the next block with the ticks that were `delivered`, and the `report` of its lanes if it has lost anything.
    /// Gives the longest outage that a lane has had by itself.
    pub fn take(&mut self, period: Period, sent: &ByLane, delivered: &Ticks, report: Option<&Lanes>) -> Span {
        let mut longest = Span::ZERO;
        for (number, ticks) in &sent.0 {
            let is_in_hole = |tick: u8| {
                let covers = |it: &LaneHole| it.lane == *number && tick.wrapping_sub(it.first) < it.length;
                report.is_some_and(|it| !it.delivered.contains(*number) || it.holes.iter().any(covers))
            };
            let (lane, mut last_delivered) = (self.lanes.entry(*number).or_default(), self.last_delivered);
            for (tick, time) in period.ticks() {
                if ticks.contains(tick) {
                    longest = longest.max(lane.take(
                        time,
                        !delivered.contains(tick) || is_in_hole(tick),
                        last_delivered,
                    ));
                }
                if delivered.contains(tick) {
                    last_delivered = time;
                }
            }
        }
        let last = period.ticks().filter(|it| delivered.contains(it.0)).last();
        self.last_delivered = last.map_or(self.last_delivered, |it| it.1);
        self.lanes.retain(|_, it| period.until - it.last_sent < REMEMBERED_FOR);
        longest
    }
}

impl Lane {
    /// Gives how long its own outage has lasted by this packet.
    fn take(&mut self, sent: Time, is_lost: bool, last_delivered: Time) -> Span {
        self.last_sent = sent;
        let ended = self.gaps.take(sent, is_lost, None);
        let own = ended.filter(|_| self.is_passed_over);
        if ended.is_some() {
            (self.first_lost, self.is_passed_over) = (None, false);
        }
        if is_lost {
            self.is_passed_over |= last_delivered > *self.first_lost.get_or_insert(sent);
        }
        own.or(self.gaps.unended().filter(|_| self.is_passed_over)).unwrap_or_default()
    }
}
