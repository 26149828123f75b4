//! Which of this part's shapers serves which node, and on which core.
//!
//! Waking an idle core costs far more than a packet does, above all in a VM, and so does a timer. So a busy part is
//! *seated*: each core but one or two has a shaper that never sleeps, and the daemons of its nodes stay on that core. The
//! shaper has the least priority, so a daemon runs as soon as it is handed a packet. See [`super::watchdog`].

use anyhow::{Result, ensure};
use neap_scenario::{DirIx, NodeIx, Scenario};

use super::parts::PartIx;
use super::parts::division::{Division, share_out};
use super::sys::priority;

/// What one shaper can carry unless it is seated. A packet that wakes an idle virtual core takes about 25 µs.
const SHAPER_PPS: f64 = 25_000.0;
/// Shapers are planned this full, because a fault shifts traffic among them and large packets cost more.
const PLANNED_LOAD: f64 = 0.5;
/// With this many daemons for each core, the shapers get cores of their own, or a daemon would often be woken behind
/// one. That is not done if the load calls for more shapers than there may be, since the daemons then need every core.
const CROWDED: usize = 8;
/// Each then takes a core from the daemons, so this many packets are planned for it. It falls behind at about 37,000.
const CROWDED_SHAPER_PPS: f64 = 27_000.0;
const SEAT_PPS: f64 = 15_000.0;
/// With more work than this, the judge needs a core of its own.
const JUDGING_PPS: f64 = 10_000.0;
const HUB_LINKS: usize = 128;
/// With fewer cores, too large a part of them would be left out.
const FEWEST_CORES: usize = 4;
/// A rough figure, used only to choose the number of threads.
const HOPS: f64 = 4.0;

/// A node with much traffic needs more than a share of one core. So does a hub, which does the work of many daemons at
/// once when routes change. Either comes before the others, since it would have a machine of its own.
pub fn is_heavy(scenario: &Scenario, division: &Division, node: NodeIx) -> bool {
    scenario.nodes[node].links.len() >= HUB_LINKS || division.node_pps[node] >= SEAT_PPS
}

pub struct Seating {
    pub shapers: usize,
    /// The shapers are not seated, and need cores that the daemons keep off.
    pub apart: bool,
    /// Each shaper's core, and those that are left to the lab's other threads. Both are empty unless the part is seated.
    cores: Vec<usize>,
    pub spare: Vec<usize>,
    /// By direction.
    shaper_of: Vec<usize>,
    /// By node.
    seats: Vec<usize>,
}

impl Seating {
    /// `extra_pps` is what an event adds to this part's probes. `seated` overrides the choice.
    pub fn new(
        scenario: &Scenario,
        division: &Division,
        cores: usize,
        extra_pps: f64,
        seated: Option<bool>,
    ) -> Result<Self> {
        let mut allowed = priority::allowed_cores()?;
        // With a quota of fewer cores than it may run on, a process that spins would be stopped in turns.
        let possible = cores >= 2 && cores == allowed.len() && priority::is_permitted();
        ensure!(
            possible || seated != Some(true),
            "--seated true needs root, two cores or more, and no CPU quota; leave it out"
        );
        let fits = |&node: &NodeIx| !is_heavy(scenario, division, node);
        // A seated daemon cannot leave a core that something else takes. Parts have their machines to themselves.
        let is_part = division.share() < 1.0;
        let suits = is_part && division.pps > SHAPER_PPS && division.nodes.iter().all(fits);
        let seated = seated.unwrap_or(possible && suits && cores >= FEWEST_CORES);
        // Nothing preempts a shaper that is not seated, so those get only a share of the cores.
        let is_crowded = division.nodes.len() >= CROWDED * cores;
        let planned_pps = if is_crowded { CROWDED_SHAPER_PPS } else { SHAPER_PPS * PLANNED_LOAD };
        let wanted = ((division.pps + extra_pps * HOPS) / planned_pps).ceil() as usize;
        let spare = 1 + usize::from(division.judging_pps > JUDGING_PPS);
        let most = if seated { cores - spare } else { wanted.min(cores * 3 / 8) };
        let shapers = most.min(division.nodes.len()).max(1);
        allowed.truncate(if seated { cores } else { 0 });
        let spare = allowed.split_off(shapers.min(allowed.len()));

        // A node's packets should reach it together, from one shaper. But a shaper that had all of a heavy node's
        // would have no time left for those of the nodes that a fault makes heavy.
        let mut shares: Vec<(Vec<DirIx>, f64)> = Vec::new();
        for &node in &division.nodes {
            let inward: Vec<_> = scenario.nodes[node].links.iter().map(|&(_, dir)| dir ^ 1).collect();
            let load = |dirs: &[DirIx]| dirs.iter().map(|&dir| division.dir_pps[dir]).sum();
            if seated {
                shares.push((inward, division.node_pps[node]));
            } else {
                let together = if fits(&node) { usize::MAX } else { 1 };
                shares.extend(inward.chunks(together).map(|dirs| (dirs.to_vec(), load(dirs))));
            }
        }
        let loads: Vec<_> = shares.iter().map(|share| share.1).collect();
        let takers = share_out(&loads, &vec![1.0; shapers], vec![0.0; shapers]);

        let mut seating = Self {
            shapers,
            // A daemon on the core of a busy shaper gets only what is left of it, and falls behind until it is moved.
            apart: !seated
                && (is_crowded && wanted <= most || division.pps > SHAPER_PPS * shapers as f64)
                && cores > 2 * shapers,
            cores: allowed,
            spare,
            shaper_of: Vec::new(),
            seats: vec![0; scenario.nodes.len()],
        };
        let to_its_part = |dir| seating.shaper_to(division.part_of(scenario.ends(dir).1));
        seating.shaper_of = (0..scenario.dirs()).map(to_its_part).collect();
        for ((dirs, _), &shaper) in shares.iter().zip(&takers) {
            dirs.iter().for_each(|&dir| seating.shaper_of[dir] = shaper);
        }
        if seated {
            division.nodes.iter().zip(takers).for_each(|(&node, shaper)| seating.seats[node] = shaper);
        }
        Ok(seating)
    }

    pub fn is_seated(&self) -> bool {
        !self.cores.is_empty()
    }

    /// The shaper that delivers a direction's packets, or sends them to its far end's part.
    pub fn shaper_of(&self, dir: DirIx) -> usize {
        self.shaper_of[dir]
    }

    /// The shaper whose core a node shares, if the part is seated.
    pub fn seat_of(&self, node: NodeIx) -> usize {
        self.seats[node]
    }

    /// One shaper sends all that goes to another part, so that it fills few datagrams.
    pub fn shaper_to(&self, part: PartIx) -> usize {
        part % self.shapers
    }

    /// A shaper's core, unless it may have any.
    pub fn core(&self, shaper: usize) -> &[usize] {
        self.cores.get(shaper..=shaper).unwrap_or_default()
    }
}
