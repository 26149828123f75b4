//! Finds a class that can never match, because earlier ones take all its packets.

use std::collections::BTreeSet;

use super::index::Index;
use super::rule::{Class, FIELDS, Rule};
use crate::ip::mix;

/// The most rules that are looked at for one class. The question is hard in general, so beyond this a class passes.
const EFFORT: usize = 200_000;
/// So many packets of an entry are tried before it is compared with every earlier one.
const SAMPLES: u64 = 16;

/// Gives the position of the first such class, and those of earlier classes that together hide it.
pub fn first_hidden(classes: &[Class]) -> Option<(usize, BTreeSet<usize>)> {
    let rules = classes
        .iter()
        .enumerate()
        .flat_map(|(at, class)| class.matches.iter().map(move |it| (at, it.rule())));
    let rules: Vec<_> = rules.collect();
    doubtful(classes, &rules).into_iter().find_map(|position| {
        let earlier = &rules[..rules.partition_point(|it| it.0 < position)];
        let mut search = Search { effort: EFFORT, hiding: BTreeSet::new() };
        let is_covered = |packets: Rule| {
            let overlaps = |it: &&(usize, Rule)| packets.iter().zip(&it.1).all(|(a, b)| a.overlaps(b));
            search.covers(&earlier.iter().filter(overlaps).collect::<Vec<_>>(), &packets, 0)
        };
        let is_hidden = classes[position].matches.iter().flat_map(|it| it.packets()).all(is_covered);
        is_hidden.then_some((position, search.hiding))
    })
}

/// The positions of the classes that get none of a few of their packets. Only those need the search, whose time grows
/// with the square of the rules.
fn doubtful(classes: &[Class], rules: &[(usize, Rule)]) -> Vec<usize> {
    let index = Index::new(&Vec::from_iter(rules.iter().map(|it| it.1.clone())));
    let wins = |&position: &usize| {
        classes[position].matches.iter().flat_map(|it| it.packets()).any(|packets| {
            let winner = |number| index.first_holding(sample(&packets, number)).map(|it| rules[it].0);
            (0..SAMPLES).any(|number| winner(number) == Some(position))
        })
    };
    (0..classes.len()).filter(|it| !wins(it)).collect()
}

/// One of the packets. The first has the last value of each field, which is the least likely to be named by other rules.
fn sample(packets: &Rule, number: u64) -> [u128; FIELDS] {
    std::array::from_fn(|field| {
        let (ranges, choice) =
            (&packets[field].0, if number == 0 { 0 } else { mix(number << 8, field as u64) });
        let (first, last) = ranges[ranges.len() - 1 - (choice >> 32) as usize % ranges.len()];
        last - u128::from(choice) % (last - first).saturating_add(1)
    })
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

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use neap_core::Priority;

    use super::super::rule::Match;
    use super::*;

    #[test]
    fn ten_thousand_ordinary_classes_need_no_search() {
        let entry = |number: u16| match number % 3 {
            0 => Match { tenants: Some(vec![number.to_string()]), ..Match::default() },
            1 => Match { ports: Some(vec![u16::MAX - number..=u16::MAX - number + 1]), ..Match::default() },
            _ => Match {
                to: Some(vec![IpAddr::from([0xfd00, 0, 0, 0, 0, 0, 0, number]).into()]),
                ..Match::default()
            },
        };
        let class = |it| Class {
            name: String::new(),
            matches: vec![entry(it)],
            priority: Priority::Low,
            protect: false,
            metered: None,
        };
        let classes = Vec::from_iter((0..9_999).chain([7]).map(class));
        let rules = Vec::from_iter(classes.iter().map(|it| it.matches[0].rule()).enumerate());
        assert_eq!(doubtful(&classes, &rules), [9_999]);
        assert_eq!(
            first_hidden(&classes[..8].iter().chain(&classes[9_999..]).cloned().collect::<Vec<_>>())
                .unwrap()
                .0,
            8
        );
    }
}
