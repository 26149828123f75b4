//! A provider's network: sites scattered over the world's regions, a dense mesh inside each site, tunnels
//! between sites that favour short distances, and traffic that mostly stays in its region.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::{faults, flow, node, option_within, tidy, tunnel};
use crate::file::{self, FlowEntry, NodeEntry, ScenarioFile, TunnelEntry};
use crate::{DirIx, Error, Network, NodeIx, Scenario};

/// Each region's name, latitude, longitude and radius in degrees. Sites are dealt to the entries in turn, so
/// a region that stands twice gets twice the sites.
const REGIONS: [(&str, f64, f64, f64); 9] = [
    ("eu", 50.0, 9.0, 9.0),
    ("na", 39.0, -82.0, 9.0),
    ("as", 25.0, 120.0, 15.0),
    ("eu", 50.0, 9.0, 9.0),
    ("na", 39.0, -114.0, 8.0),
    ("sa", -22.0, -55.0, 12.0),
    ("as", 15.0, 85.0, 12.0),
    ("oc", -33.0, 148.0, 7.0),
    ("af", -12.0, 25.0, 15.0),
];
const EARTH_RADIUS_KM: f64 = 6371.0;
const FIBRE_KM_PER_MS: f64 = 204.0;
const NARROW_MBIT: f64 = 1000.0;
const WIDE_MBIT: f64 = 10_000.0;
const REGIONAL_SHARE: f64 = 0.65;

#[derive(Clone, Debug)]
pub struct Provider {
    pub seed: u64,
    pub duration_s: f64,
    pub nodes: usize,
    /// These three follow from `nodes` unless they are given.
    pub sites: Option<usize>,
    pub tunnels: Option<usize>,
    pub flows: Option<usize>,
    /// How full the busiest tunnel would be if every flow took its fastest path. Over 1, some must spill.
    pub load: f64,
    /// Single faults, one at a time and each undone before the next.
    pub faults: usize,
    /// Overlapping faults a second.
    pub churn: f64,
}

struct Site {
    region: &'static str,
    /// On the unit sphere.
    position: [f64; 3],
    nodes: Range<NodeIx>,
}

impl Site {
    fn straight_ms(&self, other: &Site) -> f64 {
        let cosine: f64 = self.position.iter().zip(other.position).map(|(x, y)| x * y).sum();
        cosine.clamp(-1.0, 1.0).acos() * EARTH_RADIUS_KM / FIBRE_KM_PER_MS
    }
}

struct World {
    rng: ChaCha8Rng,
    sites: Vec<Site>,
    site_of: Vec<usize>,
    nodes: Vec<NodeEntry>,
    joined: BTreeSet<(NodeIx, NodeIx)>,
    tunnels: Vec<TunnelEntry>,
}

impl Provider {
    pub fn generate(&self) -> Result<ScenarioFile, Error> {
        let nodes = option_within("nodes", self.nodes, 2, file::MAX_NODES)?;
        let usual_sites = (nodes / 15).max(nodes.isqrt()).max(2);
        let sites = option_within("sites", self.sites.unwrap_or(usual_sites), 1, nodes.min(1000))?;
        let flows = option_within("flows", self.flows.unwrap_or(40 * nodes), 0, file::MAX_FLOWS)?;
        let load = option_within("load", self.load, 0.0, 100.0)?;
        let duration_s = option_within("duration", self.duration_s, 1.0, file::MAX_DURATION_S)?;

        let mut world = World::new(self.seed, nodes, sites);
        world.build_backbone();
        let (least, most) = (world.tunnels.len(), (nodes * (nodes - 1) / 2).min(file::MAX_TUNNELS));
        let usual_tunnels = (nodes * (nodes.ilog2() as usize).min(9) - nodes).clamp(least, most);
        world.fill(option_within("tunnels", self.tunnels.unwrap_or(usual_tunnels), least, most)?);
        let flows = world.flows(flows);
        let World { mut rng, nodes, tunnels, .. } = world;
        let mut file = ScenarioFile {
            name: format!("provider-{}", nodes.len()),
            about: format!(
                "{sites} sites. On the fastest paths alone, the busiest tunnel has a load of {load}."
            ),
            seed: self.seed,
            duration_s,
            nodes,
            tunnels,
            flows,
            ..ScenarioFile::default()
        };

        let loads = loads_on_fastest_paths(&file.resolve()?);
        let busiest = loads.iter().copied().fold(f64::MIN_POSITIVE, f64::max);
        file.flows.iter_mut().for_each(|flow| flow.rate_mbit = tidy(flow.rate_mbit * load / busiest));
        file.events = match (self.faults, self.churn) {
            (count, 0.0) => faults::one_at_a_time(&file, &loads, count, &mut rng)?,
            (0, per_second) => faults::churn(&file, &loads, per_second, &mut rng)?,
            _ => return Err(Error::new("--churn", "does not go with --faults; give one of them")),
        };
        Ok(file)
    }
}

impl World {
    fn new(seed: u64, nodes: usize, sites: usize) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut all_sites, mut all_nodes, mut site_of) = (Vec::new(), Vec::new(), Vec::new());
        for (index, &(region, latitude, longitude, radius)) in REGIONS.iter().cycle().take(sites).enumerate()
        {
            let [north, east] =
                [latitude, longitude].map(|at| (at + rng.random_range(-radius..radius)).to_radians());
            let position = [north.cos() * east.cos(), north.cos() * east.sin(), north.sin()];
            let members = nodes * index / sites..nodes * (index + 1) / sites;
            let name = format!("{region}{}", index + 1);
            all_nodes.extend((1..=members.len()).map(|number| node(&name, &format!("{number:02}"))));
            site_of.resize(members.end, index);
            all_sites.push(Site { region, position, nodes: members });
        }
        Self {
            rng,
            sites: all_sites,
            site_of,
            nodes: all_nodes,
            joined: BTreeSet::new(),
            tunnels: Vec::new(),
        }
    }

    fn any_node(&mut self, site: usize) -> NodeIx {
        self.rng.random_range(self.sites[site].nodes.clone())
    }

    /// Does nothing if the two are the same or already joined.
    fn join(&mut self, a: NodeIx, b: NodeIx) {
        if a == b || !self.joined.insert((a.min(b), a.max(b))) {
            return;
        }
        let (delay_ms, wide) = if self.site_of[a] == self.site_of[b] {
            (self.rng.random_range(0.08..0.3), true)
        } else {
            // Fibre never runs straight, and each tunnel's carrier takes another way.
            let straight_ms = self.sites[self.site_of[a]].straight_ms(&self.sites[self.site_of[b]]);
            (0.4 + straight_ms * self.rng.random_range(1.15..1.7), self.rng.random_bool(0.1))
        };
        let rate_mbit = if wide { WIDE_MBIT } else { NARROW_MBIT };
        self.tunnels.push(tunnel(&self.nodes[a], &self.nodes[b], delay_ms, rate_mbit));
    }

    /// A ring in each site, and from each site a tunnel to the two nearest of the earlier ones.
    fn build_backbone(&mut self) {
        for site in 0..self.sites.len() {
            let members = self.sites[site].nodes.clone();
            for member in members.clone() {
                self.join(member, if member + 1 == members.end { members.start } else { member + 1 });
            }
            let mut earlier: Vec<_> = (0..site).collect();
            let distance = |other: usize| self.sites[site].straight_ms(&self.sites[other]);
            earlier.sort_by(|&x, &y| distance(x).total_cmp(&distance(y)));
            for (&other, member) in earlier.iter().take(2).zip(members.cycle()) {
                let far = self.any_node(other);
                self.join(member, far);
            }
        }
    }

    /// Adds tunnels until there are `total`.
    fn fill(&mut self, total: usize) {
        let nearness = |site: &Site| {
            let weights = self.sites.iter().map(|other| (site.straight_ms(other) + 4.0).powf(-1.3));
            WeightedIndex::new(weights).expect("positive weights")
        };
        let partners: Vec<_> = self.sites.iter().map(nearness).collect();
        while self.tunnels.len() < total {
            let a = self.rng.random_range(0..self.nodes.len());
            let home = self.site_of[a];
            let site = if self.rng.random_bool(0.3) { home } else { partners[home].sample(&mut self.rng) };
            let b = self.any_node(site);
            self.join(a, b);
        }
    }

    /// Flows whose rates span a factor of ten, and still have to be scaled to the load.
    fn flows(&mut self, count: usize) -> Vec<FlowEntry> {
        let mut flows = Vec::with_capacity(count);
        while flows.len() < count {
            let (from, regional) =
                (self.rng.random_range(0..self.nodes.len()), self.rng.random_bool(REGIONAL_SHARE));
            let region = |node: NodeIx| self.sites[self.site_of[node]].region;
            let mut anywhere = std::iter::repeat_with(|| self.rng.random_range(0..self.nodes.len()));
            let to = anywhere.find(|&to| !regional || region(to) == region(from)).expect("it never ends");
            if to != from {
                flows.push(flow(&self.nodes[from], &self.nodes[to], 10f64.powf(self.rng.random())));
            }
        }
        flows
    }
}

/// Each direction's load, as a share of its rate, with every flow on its fastest path.
fn loads_on_fastest_paths(scenario: &Scenario) -> Vec<f64> {
    let network = Network::new(scenario);
    let mut flows: Vec<_> = scenario.flows.iter().collect();
    flows.sort_by_key(|flow| flow.to);
    let crossings = flows.par_chunk_by(|x, y| x.to == y.to).flat_map_iter(|flows| {
        let paths = network.fastest_to(flows[0].to, 0);
        let mut crossings = Vec::new();
        for flow in flows {
            let path = std::iter::successors(paths[flow.from], |&(_, dir)| paths[scenario.ends(dir).1]);
            crossings.extend(path.map(|(_, dir)| (dir, flow.rate_bps)));
        }
        crossings
    });
    let mut loads = vec![0.0; scenario.dirs()];
    for (dir, bps) in crossings.collect::<Vec<(DirIx, f64)>>() {
        loads[dir] += bps / network.params(dir).rate_bps;
    }
    loads
}
