//! Adds metered tunnels and rules to a scenario.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::file::ScenarioFile;
use crate::{Error, Network};

/// A tunnel is long from this one-way delay on.
const LONG_MS: f64 = 2.0;
/// The nodes are divided into this many regions.
const REGIONS: usize = 4;

/// Meters this `share` of the long tunnels, and binds as many of all flows to a region. The same share again gets one of
/// the rules `never`, `failure` and `5ms`.
///
/// A region is the nodes that are nearest to its centre, and a bound flow has both its ends in one.
pub fn with_rules(file: &mut ScenarioFile, share: f64) -> Result<(), Error> {
    let share = super::option_within("rules", share, 0.0, 1.0)?;
    let (scenario, mut rng) = (file.resolve()?, ChaCha8Rng::seed_from_u64(!file.seed));
    for tunnel in file.tunnels.iter_mut().filter(|tunnel| tunnel.delay_ms >= LONG_MS) {
        tunnel.metered = rng.random_bool(share).then_some(true);
    }
    let relays = Vec::from_iter((0..scenario.nodes.len()).filter(|&node| scenario.nodes[node].transit));
    let centres = BTreeSet::from_iter(
        (0..REGIONS).filter_map(|_| relays.get(rng.random_range(0..relays.len().max(1)))),
    );
    let network = Network::new(&scenario);
    let delays = Vec::from_iter(centres.into_iter().map(|&centre| (centre, network.fastest_to(centre, 0))));
    let mut regions = BTreeMap::new();
    for (index, node) in file.nodes.iter_mut().enumerate() {
        let delay = |region: &usize| match &delays[*region] {
            (centre, _) if *centre == index => 0,
            (_, to_centre) => to_centre[index].map_or(u64::MAX, |(delay, _)| delay),
        };
        node.tags =
            Vec::from_iter((0..delays.len()).min_by_key(delay).map(|region| format!("region-{region}")));
        regions.insert(node.name.clone(), node.tags.clone());
    }
    let local = file.flows.iter().filter(|flow| regions[&flow.from] == regions[&flow.to]).count();
    let share_of_local = (share * file.flows.len() as f64 / local.max(1) as f64).min(1.0);
    for flow in &mut file.flows {
        if regions[&flow.from] == regions[&flow.to] && rng.random_bool(share_of_local) {
            flow.within.clone_from(&regions[&flow.from]);
        }
        let metered = ["never", "failure", "5ms"][rng.random_range(0..3)];
        flow.metered = rng.random_bool(share).then(|| metered.into());
    }
    Ok(())
}
