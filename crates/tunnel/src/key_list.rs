//! Changes a list of keys that forwarding threads read. Only the control thread does so.

use std::sync::Arc;

use arc_swap::ArcSwap;

pub(super) fn retain<T: Clone>(list: &ArcSwap<Vec<T>>, keep: impl Fn(&T) -> bool) {
    if !list.load().iter().all(&keep) {
        list.store(Arc::new(list.load().iter().filter(|it| keep(it)).cloned().collect()));
    }
}

/// Appends a key, and drops the oldest ones that are over the `most`.
pub(super) fn add<T: Clone>(list: &ArcSwap<Vec<T>>, key: T, most: usize) {
    let old = list.load();
    list.store(Arc::new(old[old.len().saturating_sub(most - 1)..].iter().cloned().chain([key]).collect()));
}
