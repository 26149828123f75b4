//! Makes one moment's picture of all tables out of readings that were taken one after another.
//!
//! While routes move, one node's earlier next hop and another's later one can form a loop that never was. So each
//! change that a daemon logged while the tables were being read is undone.

use std::collections::BTreeMap;

use neap_scenario::{Hop, Nanos, NodeIx, SECOND};

use super::findings::Table;

/// A log's times are by another clock. To undo a change that came after the reading does no harm.
const SLACK: Nanos = SECOND;

#[derive(Default)]
pub struct Snapshots {
    /// By time, and then by node.
    tables: BTreeMap<Nanos, Vec<Table>>,
    longest_reading: Nanos,
}

impl Snapshots {
    pub fn add(&mut self, time: Nanos, took: Nanos, nodes: usize, share: Vec<(NodeIx, Table)>) {
        self.longest_reading = self.longest_reading.max(took);
        let tables = self.tables.entry(time).or_insert_with(|| vec![Table::new(); nodes]);
        share.into_iter().for_each(|(node, table)| tables[node] = table);
    }

    /// At `at`, a node's next hop for `dest` ceased to be `before`. A route's changes must come latest first.
    pub fn undo(&mut self, at: Nanos, node: NodeIx, dest: NodeIx, before: Option<Hop>) {
        for (_, tables) in self.tables.range_mut(at.saturating_sub(self.longest_reading + SLACK)..at) {
            // A daemon that did not answer has no routes.
            tables[node].get_mut(dest).into_iter().for_each(|next| *next = before);
        }
    }

    pub fn into_tables(self) -> impl Iterator<Item = (Nanos, Vec<Table>)> {
        self.tables.into_iter()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_changes_made_during_a_reading_are_undone() {
        let (mut snapshots, by) = (Snapshots::default(), |node: NodeIx| Some(Hop::from(node)));
        snapshots.add(10 * SECOND, 3 * SECOND, 2, vec![(0, vec![by(5); 4])]);
        let tenths = |tenths: u64| tenths * SECOND / 10;
        for (at, dest, before) in
            [(150, 0, by(1)), (99, 1, by(1)), (105, 2, by(2)), (101, 2, by(3)), (129, 3, None)]
        {
            snapshots.undo(tenths(at), 0, dest, before);
            snapshots.undo(tenths(at), 1, dest, before);
        }
        let tables: Vec<_> = snapshots.into_tables().collect();
        assert_eq!(tables, [(10 * SECOND, vec![vec![by(5), by(5), by(3), None], vec![]])]);
    }
}
