//! The yardstick for excess delay: an all-knowing greedy placement of the steady flows.

use neap_scenario::{DirIx, FlowKind, Metered, Nanos};
use rayon::prelude::*;

use crate::paths::{Bounds, Path};
use crate::terms::FULL;
use crate::timeline::Timeline;

/// Where flows or the network change in the last minute, they are placed afresh at this many moments of it.
const MOMENTS: u64 = 3;

/// The p99 excess in the last minute. `None` if no flow could be placed.
pub fn ideal_p99_ms(timeline: &Timeline, bounds: &Bounds) -> Option<f64> {
    let minute = timeline.last_minute();
    let count = if timeline.last_change() <= minute.start { 1 } else { MOMENTS };
    let moment = |index| minute.start + (minute.end - minute.start) * (2 * index + 1) / (2 * count);
    let mut excesses: Vec<_> =
        (0..count).into_par_iter().flat_map_iter(|index| place(timeline, bounds, moment(index))).collect();
    let rank = (excesses.len() * 99).div_ceil(100).checked_sub(1)?;
    Some(*excesses.select_nth_unstable(rank).1 as f64 / 1e6)
}

/// Puts each flow, smallest first, on the best path that its rule allows and that it does not overfill, and returns their excesses. One that
/// fits nowhere is left out.
fn place(timeline: &Timeline, bounds: &Bounds, time: Nanos) -> Vec<Nanos> {
    let scenario = timeline.scenario;
    let mut flows: Vec<_> = scenario.flows.iter().enumerate().collect();
    flows.retain(|&(index, flow)| {
        flow.kind == FlowKind::Steady && flow.runs_at(time) && timeline.connected(index, time)
    });
    flows.sort_by(|x, y| x.1.rate_bps.total_cmp(&y.1.rate_bps));
    let mut load_bps = vec![0.0; scenario.queues()];
    (0..scenario.dirs())
        .for_each(|dir| load_bps[timeline.queue(dir, time)] += timeline.params(dir, time).cross_bps);

    let (mut search, mut excesses) = (bounds.search(), Vec::new());
    for (index, flow) in flows {
        let delay = |dir| timeline.empty_delay(dir, timeline.kind(index), time);
        let fits = |dir: DirIx| {
            load_bps[timeline.queue(dir, time)] + timeline.load_bps(index)
                <= FULL * timeline.params(dir, time).rate_bps
        };
        let (rule, ends) = (timeline.rule(index), (flow.from, flow.to));
        let Some((best, path)) = search.best(rule, ends, Nanos::MAX, delay) else { continue };
        let best_price = timeline.price(index, &path);
        let best_fits = path.dirs().all(fits);
        let placed = match best_fits {
            true => Some((best, path)),
            false => search.best(rule, ends, Nanos::MAX, |dir| delay(dir).filter(|_| fits(dir))),
        };
        let may_pay =
            |path: &Path| rule.metered != Metered::Failure || timeline.price(index, path) <= best_price;
        if let Some((total, path)) = placed.filter(|(_, path)| may_pay(path)) {
            path.dirs().for_each(|dir| load_bps[timeline.queue(dir, time)] += timeline.load_bps(index));
            excesses.push((total - timeline.price(index, &path)).saturating_sub(best - best_price));
        }
    }
    excesses
}
