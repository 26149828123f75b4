//! The report's account of the tunnels that the daemons have opened and closed.

use neap_scenario::to_seconds;

use crate::report::Found;
use crate::timeline::Timeline;

/// `None` if the scenario has no possible tunnels.
pub fn report(timeline: &Timeline) -> Option<Found> {
    let scenario = timeline.scenario;
    scenario.discover?;
    let (mut found, mut at_nodes) = (Found::default(), vec![0; scenario.nodes.len()]);
    for (index, tunnel) in scenario.tunnels.iter().enumerate().filter(|it| it.1.is_possible) {
        let history = timeline.openings_of(index);
        found.possible += 1;
        found.opened += history.iter().filter(|it| it.1).count();
        found.closed += history.iter().filter(|it| !it.1).count();
        if timeline.is_open(index, scenario.duration) {
            found.open += 1;
            [tunnel.a, tunnel.b].into_iter().for_each(|end| at_nodes[end] += 1);
        }
    }
    let last_change_s = timeline.openings.last().copied().map(to_seconds);
    Some(Found { most_at_a_node: at_nodes.into_iter().max().unwrap_or(0), last_change_s, ..found })
}
