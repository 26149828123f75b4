//! Remembers the destinations whose path was found dark, with no other to take. Another node may serve the same prefixes.
//!
//! Once the traffic has gone to that node, nothing is left to test the dark path with. So the verdict runs out, and
//! lasts twice as long each time that the traffic comes back in vain.

use std::collections::BTreeMap;

use crate::{NodeId, Span, Time};

const FIRST_KEPT: Span = Span::secs(120);
const LONGEST_KEPT: Span = Span::secs(1920);

#[derive(Clone, Default)]
pub(super) struct Stranded {
    /// When each destination was last found so, and for how long that counts.
    verdicts: BTreeMap<NodeId, (Time, Span)>,
}

impl Stranded {
    pub fn note(&mut self, now: Time, dest: NodeId) {
        self.verdicts.retain(|_, (found, kept)| now - *found < *kept * 2);
        let (found, kept) = self.verdicts.entry(dest).or_insert((now, FIRST_KEPT));
        if now - std::mem::replace(found, now) >= *kept {
            *kept = (*kept * 2).min(LONGEST_KEPT);
        }
    }

    pub fn forget(&mut self, dest: NodeId) {
        self.verdicts.remove(&dest);
    }

    pub fn contains(&self, now: Time, dest: NodeId) -> bool {
        self.verdicts.get(&dest).is_some_and(|&(found, kept)| now - found < kept)
    }
}
