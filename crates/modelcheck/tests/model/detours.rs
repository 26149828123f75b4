//! One packet, with any waypoints, through tables that may change in any way while it travels.
//!
//! At each node the packet may meet any table that the routing layer gives that node at a start or after a fault, with its gate open or
//! closed, and may name any link, one that does not exist, or none. So no assumption is made of who chose the
//! waypoints, or when. In every state the packet has visited no node twice, and no closed node has relayed it.

use neap_core::{LinkId, NodeId, Table, Verdict};

use crate::routing::{DIAMOND, Graph, LOLLIPOP, RING, TRIANGLE, id, reachable_tables};
use crate::search::{Model, Violation, explore};

/// How much of the trail a relay is shown.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Shown {
    Whole,
    LastNode,
    Nothing,
}

struct Journey {
    /// For each node.
    tables: Vec<Vec<Table>>,
    shown: Shown,
    detoured: usize,
    fell_back: usize,
}

/// The nodes so far, with the one that holds the packet last. It is empty before the packet has entered.
type Visits = Vec<NodeId>;

impl Model for Journey {
    type State = Visits;
    /// The waypoint that the packet bore, and where it went.
    type Action = (Option<LinkId>, NodeId);

    fn describe(&self, (waypoint, to): Self::Action) -> String {
        format!("to {to} with {waypoint:?}")
    }

    fn expand(
        &mut self,
        visits: &Visits,
        steps: &mut Vec<(Self::Action, Visits)>,
    ) -> Result<(), &'static str> {
        let Some((&at, trail)) = visits.split_last() else {
            steps.extend((0..self.tables.len()).map(|node| ((None, id(node)), vec![id(node)])));
            return Ok(());
        };
        if trail.contains(&at) {
            return Err("a revisit");
        }
        let shown = match self.shown {
            Shown::Whole => trail,
            Shown::LastNode => &trail[trail.len().saturating_sub(1)..],
            Shown::Nothing => &[],
        };
        let links = (0..=self.tables.len() as u16).chain([u16::MAX]).map(LinkId);
        for waypoint in links.map(Some).chain([None]) {
            for table in &self.tables[usize::from(at.0) - 1] {
                let verdict = table.forward(id(0), waypoint, shown.iter().copied());
                if (verdict == Verdict::Deliver) != (at == id(0)) {
                    return Err("the wrong node's delivery");
                }
                let Verdict::Send { link, on_detour, .. } = verdict else { continue };
                if !table.transit() && !trail.is_empty() {
                    return Err("a relay behind a closed gate");
                }
                if Some(link) != if on_detour { waypoint } else { table.next_hop(id(0)) } {
                    return Err("a link that neither the waypoint nor the vector names");
                }
                self.detoured += usize::from(on_detour);
                self.fell_back += usize::from(waypoint.is_some() && !on_detour);
                let next = table.port(link).ok_or("a link outside an epoch")?.neighbour;
                steps.push(((waypoint, next), [&visits[..], &[next]].concat()));
            }
        }
        Ok(())
    }
}

fn check(graph: Graph, shown: Shown) -> Result<Journey, Violation> {
    let tables = reachable_tables(graph);
    let mut journey = Journey { tables, shown, detoured: 0, fell_back: 0 };
    let paths = explore(&mut journey, Vec::new())?;
    println!(
        "{graph:?}: {paths} paths through {} tables",
        journey.tables.iter().map(Vec::len).sum::<usize>()
    );
    Ok(journey)
}

#[test]
fn no_waypoints_and_no_change_of_tables_bring_a_revisit_or_a_relay_behind_a_closed_gate() {
    for graph in [TRIANGLE, LOLLIPOP, DIAMOND, RING] {
        let journey = check(graph, Shown::Whole).unwrap_or_else(|violation| panic!("{graph:?}: {violation}"));
        assert!(journey.detoured > 0 && journey.fell_back > 0);
    }
}

#[test]
fn the_whole_trail_is_needed() {
    let broken = |shown| check(LOLLIPOP, shown).err().map(|violation| violation.what);
    assert_eq!(broken(Shown::LastNode), Some("a revisit"));
    assert_eq!(broken(Shown::Nothing), Some("a relay behind a closed gate"));
}
