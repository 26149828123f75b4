//! The queues that directions share, though different shapers may serve those.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use neap_scenario::{Grain, Scenario, Underlay, UplinkIx};

use super::parts::division::Division;
use super::probing::all_params;

pub struct Uplinks {
    pub underlay: Underlay,
    /// By uplink: the bytes that it has ever been offered.
    offered: Vec<AtomicU64>,
}

impl Uplinks {
    pub fn new(scenario: &Scenario, division: &Division) -> Result<Self> {
        let mut parts = vec![None; scenario.uplinks.len()];
        for (dir, params) in all_params(scenario) {
            let Some(uplink) = params.uplink else { continue };
            let part = division.part_of(scenario.ends(dir).0);
            ensure!(
                *parts[uplink].get_or_insert(part) == part,
                "--machines: the nodes that send into the uplink {:?} must be on one machine; give them one site",
                scenario.uplinks[uplink]
            );
        }
        let offered = parts.iter().map(|_| AtomicU64::new(0)).collect();
        Ok(Self { underlay: Underlay::new(parts.len(), Grain::Packets), offered })
    }

    pub fn count(&self, uplink: UplinkIx, bytes: usize) {
        self.offered[uplink].fetch_add(bytes as u64, Relaxed);
    }

    /// By uplink: the bytes offered since `seen`, which is brought up to date.
    pub fn offered_since(&self, seen: &mut Vec<u64>) -> Vec<u64> {
        seen.resize(self.offered.len(), 0);
        let totals = self.offered.iter().map(|total| total.load(Relaxed));
        totals.zip(seen).map(|(total, seen)| total - std::mem::replace(seen, total)).collect()
    }
}
