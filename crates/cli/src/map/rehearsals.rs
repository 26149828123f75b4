//! Has the tunnels that would take a drain's traffic carry as much test traffic first.
//!
//! A measurement lasts for milliseconds, and a shaper's bucket lets it through. A drain finds that out by watching its
//! own traffic, but a check moves none.

use std::collections::BTreeMap;

use neap_api::control;
use neap_api::control::Daemon;
use neap_api::control::errand::{Errand, Rehearsed};
use neap_api::map::{FleetMap, Tunnel};
use neap_core::REHEARSED_FOR;

use super::fit::FILL;
use super::questions::{Key, MOST_LISTED, key, one_at_each_sender};

/// So many of the tunnels that would gain the most are tried, as a node tries one at a time.
const MOST: usize = 8;
/// A smaller load is only a few packets of filler in each of a rehearsal's windows. Many windows then fall short by a
/// packet and do not count, though the load has been carried throughout.
const LEAST_EVEN_MBIT: f64 = 1.0;

/// A tunnel that could not be tried has no result.
#[derive(Default)]
pub(super) struct Rehearsals(BTreeMap<Key, Option<Rehearsed>>);

impl Rehearsals {
    /// Tries the `takers` of a [`Fit`](super::fit::Fit) that have not been tried. Says whether any fell behind.
    pub fn run(&mut self, daemon: &dyn Daemon, map: &FleetMap, takers: &[(usize, f64)]) -> bool {
        let loads =
            takers.iter().take(MOST).map(|&(tunnel, capacity)| (&map.tunnels[tunnel], capacity * FILL));
        let wanted: Vec<_> = loads.filter(|it| !self.0.contains_key(&key(it.0))).collect();
        let results = one_at_each_sender(daemon, &wanted, |from, link, mbit| {
            control::ask_node::<Rehearsed>(daemon, Some(from), Errand::Rehearse { link, mbit })
        });
        let has_failed = results.iter().any(|it| it.1.as_ref().is_ok_and(|it| it.limit_mbit.is_some()));
        self.0.extend(results.into_iter().map(|(tunnel, result)| (key(tunnel), result.ok())));
        has_failed
    }

    /// The rate at which the tunnel fell behind, or else another on its uplink.
    pub fn limit_mbit(&self, map: &FleetMap, tunnel: &Tunnel) -> Option<f64> {
        let limits = self.0.iter().filter_map(|(&tried, result)| Some((tried, result.as_ref()?.limit_mbit?)));
        let shares =
            |it: &Tunnel| it.uplink.is_some() && (it.from_id, it.uplink) == (tunnel.from_id, tunnel.uplink);
        let applies =
            |tried| tried == key(tunnel) || map.tunnels.iter().any(|it| key(it) == tried && shares(it));
        limits.filter(|it| applies(it.0)).map(|it| it.1).reduce(f64::min)
    }

    /// Names the `takers` that have not been seen to carry their load for long enough.
    pub fn doubts(&self, map: &FleetMap, takers: &[(usize, f64)]) -> Vec<String> {
        let doubt = |&(tunnel, capacity): &(usize, f64)| {
            let (it, mbit) = (&map.tunnels[tunnel], capacity * FILL);
            let result = self.0.get(&key(it)).copied().flatten();
            let carried_s = result.map_or(0.0, |it| it.carried_s);
            let is_known = carried_s >= REHEARSED_FOR.as_secs()
                || mbit < LEAST_EVEN_MBIT && carried_s > 0.0
                || self.limit_mbit(map, it).is_some();
            (!is_known).then(|| format!("{it} passes a brief test, but could be tried with {mbit:.1} Mbit/s for only {carried_s:.1} s"))
        };
        let mut doubts: Vec<_> = takers.iter().filter_map(doubt).collect();
        let rest = doubts.split_off(doubts.len().min(MOST_LISTED)).len();
        doubts.extend((rest > 0).then(|| format!("and {rest} more")));
        doubts
    }
}
