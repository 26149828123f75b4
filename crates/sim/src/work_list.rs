//! The flows or tunnels that are still to be looked at.

/// A set of small numbers that remembers the order in which they came.
#[derive(Clone)]
pub struct WorkList {
    listed: Vec<bool>,
    items: Vec<u32>,
}

impl WorkList {
    pub fn new(size: usize) -> Self {
        Self { listed: vec![false; size], items: Vec::new() }
    }

    pub fn add(&mut self, item: u32) {
        if !std::mem::replace(&mut self.listed[item as usize], true) {
            self.items.push(item);
        }
    }

    pub fn pop(&mut self) -> Option<usize> {
        let item = self.items.pop()? as usize;
        self.listed[item] = false;
        Some(item)
    }

    pub fn add_all(&mut self, items: &[u32]) {
        items.iter().for_each(|&item| self.add(item));
    }
}
