//! What the flows that began and ended have added to each queue that may ever have been full, as a share of its rate.
//!
//! A flow adds to the queues on which it begins, and takes from those on which it ends. Routing may move it in
//! between, but one that has both begun and ended in some time has added nothing in it.

use std::ops::Range;

use neap_scenario::{Nanos, QueueIx};

use crate::paths::Path;
use crate::room::Fullness;
use crate::terms::FULL;
use crate::timeline::Timeline;
use crate::track::Track;

#[derive(Clone, Default)]
struct Ledger {
    /// The total from each time on.
    totals: Vec<(Nanos, f64)>,
    /// The life of each flow that only began here or only ended here, and what it left in the total. By start.
    moved: Vec<(Range<Nanos>, f64)>,
}

impl Ledger {
    fn close(&mut self) {
        let totals = &mut self.totals;
        totals.sort_by_key(|step| step.0);
        (1..totals.len()).for_each(|index| totals[index].1 += totals[index - 1].1);
        // Flows that begin and end at one instant leave one total.
        totals.dedup_by(|later, kept| (later.0 == kept.0).then(|| kept.1 = later.1).is_some());
        self.moved.sort_by_key(|(life, _)| life.start);
    }

    /// Each total that it had at some moment of `during`.
    fn totals(&self, during: &Range<Nanos>) -> impl Iterator<Item = f64> {
        let (passed, coming) =
            self.totals.split_at(self.totals.partition_point(|step| step.0 <= during.start));
        let later = coming.iter().take_while(|step| step.0 < during.end).map(|step| step.1);
        [passed.last().map_or(0.0, |step| step.1)].into_iter().chain(later)
    }
}

pub struct Growth(Vec<Ledger>);

impl Growth {
    pub fn new(timeline: &Timeline, fullness: &Fullness, tracks: &[Track]) -> Self {
        let scenario = timeline.scenario;
        // A queue that is full for an instant fills only a little of its bin.
        let ever_full: Vec<_> = (0..scenario.queues())
            .map(|queue| fullness.peak(queue, &(0..scenario.duration)) > FULL / 10.0)
            .collect();
        let mut ledgers = vec![Ledger::default(); scenario.queues()];
        for (index, (flow, track)) in scenario.flows.iter().zip(tracks).enumerate() {
            let life = flow.start..flow.stop;
            let shares = |at, sign: f64, stay: Option<(_, &Path)>| -> Vec<_> {
                let dirs = stay.filter(|_| at < scenario.duration).into_iter().flat_map(|it| it.1.dirs());
                let share = |dir| sign * timeline.load_bps(index) / timeline.params(dir, at).rate_bps;
                dirs.map(|dir| (timeline.queue(dir, at), share(dir))).filter(|it| ever_full[it.0]).collect()
            };
            let began = shares(life.start, 1.0, track.paths.during(life.clone()).next());
            let ended = shares(life.end, -1.0, track.paths.during(life.clone()).next_back());
            for (at, here, there) in [(life.start, &began, &ended), (life.end, &ended, &began)] {
                for &(queue, share) in here {
                    let moved = life.end < scenario.duration && there.iter().all(|it| it.0 != queue);
                    ledgers[queue].totals.push((at, share));
                    ledgers[queue].moved.extend(moved.then(|| (life.clone(), share)));
                }
            }
        }
        ledgers.iter_mut().for_each(Ledger::close);
        Self(ledgers)
    }

    /// The most that was added from some moment of `last`, or from before time 0, to some moment of `when`.
    pub fn between(&self, queue: QueueIx, last: Option<&Range<Nanos>>, when: &Range<Nanos>) -> f64 {
        let ledger = &self.0[queue];
        let then = last.map_or(0.0, |last| ledger.totals(last).fold(f64::MAX, f64::min));
        let place = |at| ledger.moved.partition_point(|(life, _)| life.start < at);
        let since = last.map_or(0, |last| last.end).min(when.start);
        let younger = ledger.moved[place(since)..place(when.start)].iter();
        let gone: f64 = younger.filter(|(life, _)| life.end <= when.start).map(|it| it.1).sum();
        ledger.totals(when).fold(f64::MIN, f64::max) - then - gone.max(0.0)
    }
}
