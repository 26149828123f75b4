//! Finds a class that can never match, because earlier ones take all its packets.

use std::collections::BTreeSet;

use super::rule::{Class, FIELDS, Rule};

/// The most rules that are looked at for one class. The question is hard in general, so beyond this a class passes.
const EFFORT: usize = 200_000;

/// Gives the position of the first such class, and those of earlier classes that together hide it.
pub fn first_hidden(classes: &[Class]) -> Option<(usize, BTreeSet<usize>)> {
    let mut earlier: Vec<(usize, Rule)> = Vec::new();
    for (position, class) in classes.iter().enumerate() {
        let mut search = Search { effort: EFFORT, hiding: BTreeSet::new() };
        let is_covered = |packets: Rule| {
            let overlaps = |it: &&(usize, Rule)| packets.iter().zip(&it.1).all(|(a, b)| a.overlaps(b));
            search.covers(&earlier.iter().filter(overlaps).collect::<Vec<_>>(), &packets, 0)
        };
        if class.matches.iter().flat_map(|it| it.packets()).all(is_covered) {
            return Some((position, search.hiding));
        }
        earlier.extend(class.matches.iter().map(|it| (position, it.rule())));
    }
    None
}

struct Search {
    effort: usize,
    hiding: BTreeSet<usize>,
}

impl Search {
    /// Whether the `rules`, which all hold for the fields before `field`, take all the `packets`.
    ///
    /// One port stands for both ends': a rule that takes a packet with that port at both takes any with it at either.
    fn covers(&mut self, rules: &[&(usize, Rule)], packets: &Rule, field: usize) -> bool {
        let Some(first) = rules.first() else { return false };
        if field == FIELDS {
            self.hiding.insert(first.0);
            return true;
        }
        // If any value is left over, so is one at which a range of the packets begins, or just after a rule's ends.
        let ends = rules.iter().flat_map(|it| &it.1[field].0).filter_map(|range| range.1.checked_add(1));
        let values = packets[field].0.iter().map(|range| range.0).chain(ends);
        let mut tried = BTreeSet::new();
        values.filter(|&value| packets[field].contains(value) && tried.insert(value)).all(|value| {
            self.effort = self.effort.saturating_sub(rules.len());
            let holding: Vec<_> = rules.iter().copied().filter(|it| it.1[field].contains(value)).collect();
            self.effort > 0 && self.covers(&holding, packets, field + 1)
        })
    }
}
