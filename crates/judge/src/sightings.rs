//! The changes of route that packets reveal.
//!
//! A flow that moves is charged to one route: its source's if a detour is involved, since a relay only follows the
//! waypoints, and otherwise that of the node at which the two paths part.

use neap_scenario::{FlowIx, Hop, Nanos, NodeIx, Scenario};

use crate::Packet;
use crate::paths::Path;

/// The latest packet of a flow that showed all that is known of its path. It was under way from `sent` to `last_seen`.
#[derive(Clone, Default)]
struct Sighting {
    path: Path,
    detour: bool,
    sent: Nanos,
    last_seen: Nanos,
}

/// Two packets of one flow that went different ways. The route of `node` changed between `earliest` and `latest`.
#[derive(Clone)]
pub struct WireChange {
    pub node: NodeIx,
    pub earliest: Nanos,
    pub latest: Nanos,
    /// The two paths, from that node on.
    pub left: Path,
    pub taken: Path,
    flow: FlowIx,
    /// When the second packet was sent, if the first had arrived by then and so cannot have been overtaken.
    second_sent: Option<Nanos>,
}

impl WireChange {
    /// Two flows can show one and the same change, and so can packets that overtake each other.
    fn is_certainly_after(&self, other: &Self) -> bool {
        let in_turn =
            self.second_sent.is_some() && other.second_sent.is_some_and(|sent| sent <= self.earliest);
        other.latest < self.earliest || (self.flow == other.flow && in_turn)
    }
}

pub struct Sightings {
    flows: Vec<Sighting>,
    by_dest: Vec<Vec<WireChange>>,
}

impl Sightings {
    pub fn new(scenario: &Scenario) -> Self {
        let flows = vec![Sighting::default(); scenario.flows.len()];
        Self { flows, by_dest: vec![Vec::new(); scenario.nodes.len()] }
    }

    /// Unless the packet `shows_detours`, paths that part at a relay may be the work of either route, and count for none.
    pub fn add(&mut self, scenario: &Scenario, packet: &Packet<Hop>, shows_detours: bool) {
        let &Packet { flow, sent, last_seen, nodes, detour, .. } = packet;
        let known = &mut self.flows[flow];
        let (shared, known_hops) = (known.path.shared_hops(scenario, nodes), known.path.dirs().len());
        let goes_further = shared + 1 < nodes.len();
        if known_hops > 0 && sent <= known.sent || shared < known_hops && !goes_further {
            return;
        }
        let path =
            if goes_further { Path::through(scenario, nodes) } else { std::mem::take(&mut known.path) };
        let before = std::mem::replace(known, Sighting { path, detour, sent, last_seen });
        if shared < known_hops && (shows_detours || shared == 0) {
            let hop = if detour || before.detour { 0 } else { shared };
            self.by_dest[scenario.flows[flow].to].push(WireChange {
                node: nodes[hop].node(),
                earliest: before.sent,
                latest: last_seen.max(before.last_seen),
                left: before.path.dirs().skip(hop).collect(),
                taken: known.path.dirs().skip(hop).collect(),
                flow,
                second_sent: (before.last_seen <= sent).then_some(sent),
            });
        }
    }

    /// For each destination, the changes by node and then by when they were seen.
    pub fn finish(mut self) -> Vec<Vec<WireChange>> {
        for changes in &mut self.by_dest {
            changes.sort_unstable_by_key(|change| (change.node, change.latest, change.earliest, change.flow));
        }
        self.by_dest
    }
}

/// Groups sorted sightings into changes. The first of each group is certainly not the last group's change again.
pub fn distinct(mut sightings: &[WireChange]) -> impl Iterator<Item = &[WireChange]> + Clone {
    std::iter::from_fn(move || {
        let (first, rest) = sightings.split_first()?;
        let same =
            rest.iter().take_while(|it| it.node == first.node && !it.is_certainly_after(first)).count();
        sightings.split_off(..=same)
    })
}
