//! Breadth-first search, and the numbering of values that keeps its states small.

use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use rustc_hash::{FxHashMap, FxHashSet};

pub trait Model {
    type State: Hash;
    type Action: Copy;

    fn describe(&self, action: Self::Action) -> String;

    /// Lists the steps from the state, or says what is wrong with it.
    fn expand(
        &mut self,
        state: &Self::State,
        steps: &mut Vec<(Self::Action, Self::State)>,
    ) -> Result<(), &'static str>;
}

/// What is wrong, and a shortest way there.
#[derive(Debug)]
pub struct Violation {
    pub what: &'static str,
    pub trace: Vec<String>,
}

impl std::fmt::Display for Violation {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}, after:\n{}", self.what, self.trace.join("\n"))
    }
}

/// Among 10^8 states, two share a fingerprint with a chance of 0.03%.
pub fn fingerprint(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

/// Visits every reachable state, and says how many there are.
pub fn explore<M: Model>(model: &mut M, start: M::State) -> Result<usize, Violation> {
    let mut seen = FxHashSet::from_iter([fingerprint(&start)]);
    let mut reached_by: Vec<Option<(u32, M::Action)>> = vec![None];
    let (mut queue, mut steps) = (VecDeque::from([(0, start)]), Vec::new());
    while let Some((index, state)) = queue.pop_front() {
        if let Err(what) = model.expand(&state, &mut steps) {
            let back =
                std::iter::successors(reached_by[index as usize], |&(from, _)| reached_by[from as usize]);
            let mut trace: Vec<_> = back.map(|(_, action)| model.describe(action)).collect();
            trace.reverse();
            return Err(Violation { what, trace });
        }
        for (action, next) in steps.drain(..) {
            if seen.insert(fingerprint(&next)) {
                queue.push_back((reached_by.len() as u32, next));
                reached_by.push(Some((index, action)));
            }
        }
    }
    Ok(seen.len())
}

/// Gives values that hash alike one number.
pub struct Numbering<T> {
    numbers: FxHashMap<u64, u32>,
    values: Vec<T>,
}

impl<T> Default for Numbering<T> {
    fn default() -> Self {
        Self { numbers: FxHashMap::default(), values: Vec::new() }
    }
}

impl<T: Hash> Numbering<T> {
    pub fn number(&mut self, value: T) -> u32 {
        *self.numbers.entry(fingerprint(&value)).or_insert_with(|| {
            self.values.push(value);
            self.values.len() as u32 - 1
        })
    }
}

impl<T> Numbering<T> {
    pub fn all(&self) -> &[T] {
        &self.values
    }
}

impl<T> std::ops::Index<u32> for Numbering<T> {
    type Output = T;
    fn index(&self, number: u32) -> &T {
        &self.values[number as usize]
    }
}
