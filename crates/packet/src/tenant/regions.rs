//! Numbers the regions that tenants' packets must stay in, so that a packet can carry one cheaply.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;

/// The `within` of each of a packet's tenants. A node is inside if it has a tag from every one of these lists.
pub type Bounds = BTreeSet<Vec<String>>;

/// Stands for some [`Bounds`], for as long as the daemon runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Region(u32);

impl Region {
    pub const ANYWHERE: Self = Self(0);
}

pub fn is_inside<'a>(bounds: impl IntoIterator<Item = &'a Vec<String>>, tags: &[String]) -> bool {
    bounds.into_iter().all(|within| within.is_empty() || within.iter().any(|tag| tags.contains(tag)))
}

#[derive(Default)]
struct State {
    numbers: BTreeMap<Bounds, Region>,
    /// Those of the regions from 1 on.
    bounds: Vec<Bounds>,
}

#[derive(Default)]
pub struct Regions(Mutex<State>);

impl Regions {
    /// Takes the `within` of some tenants.
    pub fn of<'a>(&self, lists: impl IntoIterator<Item = &'a Vec<String>>) -> Region {
        let wanted = Bounds::from_iter(lists.into_iter().filter(|it| !it.is_empty()).cloned());
        if wanted.is_empty() {
            return Region::ANYWHERE;
        }
        let State { numbers, bounds } = &mut *self.0.lock();
        *numbers.entry(wanted).or_insert_with_key(|wanted| {
            bounds.push(wanted.clone());
            Region(bounds.len() as u32)
        })
    }

    pub fn bounds(&self, Region(number): Region) -> Bounds {
        number.checked_sub(1).map_or_else(Bounds::new, |index| self.0.lock().bounds[index as usize].clone())
    }
}
