//! The numbers under which destinations are kept, and sets of them.

/// A destination's index in this node's arrays. This node itself is slot 0.
pub(super) type Slot = usize;

/// A set of slots that yields them in rotation, so that a slot which is inserted often cannot hold up the
/// others.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct SlotSet {
    words: Vec<u64>,
    len: usize,
    cursor: usize,
}

impl SlotSet {
    pub fn insert(&mut self, slot: Slot) {
        if self.words.len() <= slot / 64 {
            self.words.resize(slot / 64 + 1, 0);
        }
        self.len += usize::from(!self.contains(slot));
        self.words[slot / 64] |= 1 << (slot % 64);
    }

    pub fn contains(&self, slot: Slot) -> bool {
        self.words.get(slot / 64).is_some_and(|word| word >> (slot % 64) & 1 == 1)
    }

    pub fn remove(&mut self, slot: Slot) -> bool {
        let present = self.contains(slot);
        if present {
            self.words[slot / 64] &= !(1 << (slot % 64));
            self.len -= 1;
        }
        present
    }

    pub fn pop(&mut self) -> Option<Slot> {
        if self.len == 0 {
            return None;
        }
        loop {
            let ahead = self.words.get(self.cursor / 64).map(|word| word >> (self.cursor % 64));
            match ahead {
                None => self.cursor = 0,
                Some(0) => self.cursor = (self.cursor / 64 + 1) * 64,
                Some(bits) => {
                    let slot = self.cursor + bits.trailing_zeros() as usize;
                    self.cursor = slot + 1;
                    self.remove(slot);
                    return Some(slot);
                }
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }
}
