//! A herd: many senders lose one wide tunnel together, and no single alternative can take them all.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{flow, node, on_tunnel, option_within, tunnel};
use crate::Error;
use crate::file::{MAX_DURATION_S, MAX_FLOWS, ScenarioFile, Verb};

const CUT_AT_S: f64 = 30.0;
const ROAD_MBIT: f64 = 1000.0;
const CROSSING_MS: f64 = 30.0;

#[derive(Clone, Debug)]
pub struct Herd {
    pub seed: u64,
    pub duration_s: f64,
    pub senders: usize,
    /// The narrow tunnels beside the wide one, each a little slower than the last.
    pub roads: usize,
    pub flows: usize,
    /// All the traffic, as a share of what the narrow tunnels can carry together.
    pub load: f64,
}

impl Herd {
    pub fn generate(&self) -> Result<ScenarioFile, Error> {
        let senders = option_within("senders", self.senders, 1, 4000)?;
        let roads = option_within("roads", self.roads, 1, 16)?;
        let flows = option_within("flows", self.flows, 1, MAX_FLOWS)?;
        let total_mbit = option_within("load", self.load, 0.0, 10.0)? * roads as f64 * ROAD_MBIT;
        let duration_s = option_within("duration", self.duration_s, CUT_AT_S + 1.0, MAX_DURATION_S)?;
        let wide_mbit = (3.0 * total_mbit).max(10.0 * ROAD_MBIT).ceil();
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);

        let named = |site, prefix: &str, count| -> Vec<_> {
            (0..count).map(|index| node(site, &format!("{prefix}{index}"))).collect()
        };
        let (exits, entries) = (named("west", "gate", roads + 1), named("east", "gate", roads + 1));
        let (sources, sinks) = (named("west", "", senders), named("east", "", senders.div_ceil(10)));
        let mut tunnels = vec![tunnel(&exits[0], &entries[0], CROSSING_MS, wide_mbit)];
        for road in 1..=roads {
            let delay_ms = CROSSING_MS + 1.5 * road as f64 + rng.random::<f64>();
            tunnels.push(tunnel(&exits[road], &entries[road], delay_ms, ROAD_MBIT));
        }
        for (hosts, gates) in [(&sources, &exits), (&sinks, &entries)] {
            for host in hosts {
                tunnels.extend(
                    gates.iter().map(|gate| tunnel(host, gate, rng.random_range(0.1..0.3), wide_mbit)),
                );
            }
        }
        let each_mbit = total_mbit / flows as f64;
        let mut to_a_sink = |source| flow(source, sinks.choose(&mut rng).expect("a sink"), each_mbit);
        Ok(ScenarioFile {
            name: format!("herd-{senders}"),
            about: format!(
                "{total_mbit} Mbit/s lose their tunnel, and must spread over {roads} of {ROAD_MBIT}."
            ),
            seed: self.seed,
            duration_s,
            flows: sources.iter().cycle().take(flows).map(&mut to_a_sink).collect(),
            events: vec![on_tunnel(CUT_AT_S, Verb::Cut, &tunnels[0])],
            nodes: [exits, entries, sources, sinks].concat(),
            tunnels,
            ..ScenarioFile::default()
        })
    }
}
