//! A queue of work from many sources. They take turns, and each has one item in service at a time.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

pub struct FairQueue<Source, Item> {
    /// A source is here for as long as it has an item waiting or in service.
    waiting: BTreeMap<Source, VecDeque<Item>>,
    /// Those of them that have none in service, in the order of their turns.
    turns: VecDeque<Source>,
}

impl<Source, Item> Default for FairQueue<Source, Item> {
    fn default() -> Self {
        Self { waiting: BTreeMap::new(), turns: VecDeque::new() }
    }
}

impl<Source: Copy + Ord, Item> FairQueue<Source, Item> {
    pub fn in_service(&self) -> usize {
        self.waiting.len() - self.turns.len()
    }

    /// Adds an item. The source may have only the `most` that are `alike`, so this gives the oldest if that must go.
    pub fn push(
        &mut self,
        source: Source,
        item: Item,
        most: usize,
        alike: impl Fn(&Item) -> bool,
    ) -> Option<Item> {
        let items = self.waiting.entry(source).or_insert_with(|| {
            self.turns.push_back(source);
            VecDeque::new()
        });
        let is_full = items.iter().filter(|it| alike(it)).count() >= most;
        let oldest = items.iter().position(alike).filter(|_| is_full);
        items.push_back(item);
        items.remove(oldest?)
    }

    pub fn waiting(&self, source: Source) -> impl Iterator<Item = &Item> {
        self.waiting.get(&source).into_iter().flatten()
    }

    /// Takes the next item into service. Its source has no other turn before [`Self::served`] or [`Self::go_on`].
    pub fn pop(&mut self) -> Option<(Source, Item)> {
        let source = self.turns.pop_front()?;
        Some((source, self.waiting.get_mut(&source)?.pop_front()?))
    }

    /// Ends the source's turn.
    pub fn served(&mut self, source: Source) {
        match self.waiting.entry(source) {
            Entry::Occupied(items) if items.get().is_empty() => drop(items.remove()),
            _ => self.turns.push_back(source),
        }
    }

    /// Lets the source's turn go on with the second half of its work, which comes ahead of all that has not begun.
    pub fn go_on(&mut self, source: Source, item: Item) {
        self.waiting.entry(source).or_default().push_front(item);
        self.turns.push_front(source);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_bounded_and_holds_another_source_up_by_one_item() {
        let mut queue = FairQueue::default();
        let dropped: Vec<_> = (0..100).filter_map(|item| queue.push('a', item, 3, |_| true)).collect();
        assert_eq!(dropped, Vec::from_iter(0..97));
        queue.push('b', 0, 3, |_| true);
        let served = std::iter::from_fn(|| queue.pop().inspect(|&(source, _)| queue.served(source)));
        assert_eq!(Vec::from_iter(served), [('a', 97), ('b', 0), ('a', 98), ('a', 99)]);
    }

    #[test]
    fn a_source_has_one_item_in_service_and_work_that_has_begun_goes_first() {
        let mut queue = FairQueue::default();
        (0..2).for_each(|item| _ = queue.push('a', item, 1, |&other| other == item));
        assert_eq!((queue.pop(), queue.pop(), queue.in_service()), (Some(('a', 0)), None, 1));
        queue.push('b', 0, 1, |_| true);
        queue.go_on('a', 7);
        assert_eq!([queue.pop(), queue.pop(), queue.pop()], [Some(('a', 7)), Some(('b', 0)), None]);
    }
}
