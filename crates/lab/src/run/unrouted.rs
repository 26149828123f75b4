//! Times outages by the daemons' logs of their next hops, which have no gaps.
//!
//! Probes miss a dark spell that is shorter than the gap between them, and if that was a relapse, they understate the
//! outage. The logs show every spell in which a flow's next hops did not lead to its destination. They know nothing of
//! detours, or of packets that a node holds or drops, so the probes are needed too.

use std::collections::BTreeMap;

use neap_scenario::{Flow, FlowIx, Hop, Nanos, Network, NodeIx, Scenario};

use super::findings::Logged;

/// By destination, and then by node.
type Tables = [Vec<Option<Hop>>];

fn is_routed(network: &Network<'_>, tables: &Tables, flow: &Flow) -> bool {
    let scenario = network.scenario();
    let onward = |&node: &NodeIx| {
        let next = tables[flow.to][node]?;
        network.carries(scenario.dir(node, next)?).then(|| next.node())
    };
    std::iter::successors(Some(flow.from), onward).take(scenario.nodes.len()).any(|node| node == flow.to)
}

/// For each event and each flow that lacked a route after it, how long the flow took to have one for good. A flow counts
/// only if its ends were connected both before the event and after it.
pub fn waits(scenario: &Scenario, logs: &[(Nanos, Logged)]) -> Vec<Nanos> {
    let nodes = scenario.nodes.len();
    let (mut tables, mut changes) = (vec![vec![None; nodes]; nodes], Vec::new());
    for (at, logged) in logs {
        match *logged {
            Logged::Initial { node, dest, next } => tables[NodeIx::from(dest)][NodeIx::from(node)] = next,
            Logged::Route { node, dest, next, .. } => {
                changes.push((*at, [node, dest].map(NodeIx::from), next))
            }
            _ => {}
        }
    }
    changes.sort_by_key(|change| change.0);
    let mut changes = changes.into_iter().peekable();
    let events = scenario.events.iter().map(|event| event.at).filter(|&at| at < scenario.duration);
    let mut instants = Vec::from_iter(events.chain([scenario.duration]));
    instants.dedup();

    let connected = |network: &Network<'_>| {
        let components = network.components();
        Vec::from_iter(scenario.flows.iter().map(|flow| network.joins(&components, [flow.from, flow.to])))
    };
    let mut was_connected = connected(&Network::new(scenario));
    // For each flow without a route, the event that it waits from. That is `None` if its ends had been parted.
    let mut dark = vec![None::<Option<Nanos>>; scenario.flows.len()];
    let mut waits = BTreeMap::new();
    for &[began, ends] in instants.array_windows() {
        while let Some((_, [node, dest], next)) = changes.next_if(|it| it.0 < began) {
            tables[dest][node] = next;
        }
        let network = Network::at(scenario, began);
        let is_connected = connected(&network);
        let mut look = |at: Nanos, index: FlowIx, tables: &Tables| {
            let flow = &scenario.flows[index];
            let since = dark[index].take();
            if let Some(Some(event)) = since {
                waits.insert((index, event), at.min(flow.stop) - event);
            }
            if is_connected[index] && flow.runs_at(at) && !is_routed(&network, tables, flow) {
                dark[index] = Some(since.unwrap_or(was_connected[index].then_some(began)));
            }
        };
        let mut flows_to = vec![Vec::new(); nodes];
        for (index, flow) in scenario.flows.iter().enumerate() {
            flows_to[flow.to].push(index);
            look(began, index, &tables);
        }
        // Destinations do not affect each other, and taking one at a time keeps its table and flows in the cache.
        let mut following = Vec::from_iter(std::iter::from_fn(|| changes.next_if(|it| it.0 < ends)));
        following.sort_by_key(|&(_, [_, dest], _)| dest);
        for (at, [node, dest], next) in following {
            tables[dest][node] = next;
            flows_to[dest].iter().for_each(|&index| look(at, index, &tables));
        }
        was_connected = is_connected;
    }
    let unmended = dark.into_iter().enumerate().filter_map(|(index, event)| Some((index, event.flatten()?)));
    waits.extend(unmended.map(|it| (it, scenario.duration.min(scenario.flows[it.0].stop) - it.1)));
    waits.into_values().collect()
}

#[cfg(test)]
mod tests {
    use neap_scenario::MILLISECOND;

    use super::*;

    #[test]
    fn a_wait_ends_with_the_last_relapse_however_brief() {
        let scenario = Scenario::from_json(
            r#"{"name": "t", "duration_s": 30, "nodes": [{"name": "a"}, {"name": "b"}, {"name": "c"}],
                "tunnels": [{"a": "a", "b": "b", "delay_ms": 1, "rate_mbit": 1},
                            {"a": "a", "b": "c", "delay_ms": 1, "rate_mbit": 1},
                            {"a": "c", "b": "b", "delay_ms": 1, "rate_mbit": 1}],
                "flows": [{"from": "a", "to": "b", "rate_mbit": 0.1}, {"from": "c", "to": "b", "rate_mbit": 0.1}],
                "events": [{"at_s": 10, "do": "cut", "a": "a", "b": "b"}]}"#,
        )
        .unwrap();
        let waits_ms = |changes: &[(Nanos, Option<NodeIx>)]| {
            let initial = [0, 2].map(|node| (0, Logged::Initial { node, dest: 1, next: Some(1.into()) }));
            let later = changes.iter().map(|&(ms, next)| {
                let next = next.map(Hop::from);
                (
                    ms * MILLISECOND,
                    Logged::Route { node: 0, dest: 1, before: None, next, moved_traffic: true },
                )
            });
            let logs = Vec::from_iter(initial.into_iter().chain(later));
            Vec::from_iter(waits(&scenario, &logs).into_iter().map(|wait| wait / MILLISECOND))
        };
        assert_eq!(waits_ms(&[(10_400, Some(2))]), [400]);
        assert_eq!(waits_ms(&[(10_400, Some(2)), (13_000, None), (13_001, Some(2))]), [3001]);
        assert_eq!(waits_ms(&[(10_400, Some(2)), (13_000, Some(1))]), [20_000]);
    }

    #[test]
    fn each_destination_has_its_own_changes_in_order_of_time() {
        let scenario = Scenario::from_json(
            r#"{"name": "t", "duration_s": 30, "nodes": [{"name": "a"}, {"name": "b"}, {"name": "c"}],
                "tunnels": [{"a": "a", "b": "b", "delay_ms": 1, "rate_mbit": 1}],
                "flows": [{"from": "a", "to": "b", "rate_mbit": 0.1}, {"from": "b", "to": "a", "rate_mbit": 0.1}],
                "events": [{"at_s": 10, "do": "kill", "node": "c"}]}"#,
        )
        .unwrap();
        let log = |node: u16, dest: u16, changes: Nanos| {
            let hop = Some(Hop::from(NodeIx::from(dest)));
            let later = (1..=changes).map(move |ms| {
                let next = hop.filter(|_| ms % 2 == 0);
                let route = Logged::Route { node, dest, before: None, next, moved_traffic: true };
                ((10_000 + ms) * MILLISECOND, route)
            });
            later.chain([(0, Logged::Initial { node, dest, next: hop })])
        };
        let logs = Vec::from_iter(log(0, 1, 100).chain(log(1, 0, 200)));
        assert_eq!(waits(&scenario, &logs), [100 * MILLISECOND, 200 * MILLISECOND]);
    }
}
