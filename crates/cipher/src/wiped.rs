//! Overwrites keys once they are dropped, for the libraries' types that do not do so themselves.

use std::mem::MaybeUninit;
use std::ops::{Deref, DerefMut};

use zeroize::Zeroize;

/// Holds a value, and zeroes its bytes after dropping it. What the value has on the heap, and the copies that moves have
/// left on a stack, are not reached.
pub struct Wiped<T>(MaybeUninit<T>);

impl<T> Wiped<T> {
    pub fn new(value: T) -> Self {
        Self(MaybeUninit::new(value))
    }
}

impl<T> Deref for Wiped<T> {
    type Target = T;

    fn deref(&self) -> &T {
        // SAFETY: the value is there from `new` until `drop`.
        unsafe { self.0.assume_init_ref() }
    }
}

impl<T> DerefMut for Wiped<T> {
    fn deref_mut(&mut self) -> &mut T {
        // SAFETY: the value is there from `new` until `drop`.
        unsafe { self.0.assume_init_mut() }
    }
}

impl<T> Drop for Wiped<T> {
    fn drop(&mut self) {
        // SAFETY: the value is still there, and nothing uses it after this.
        unsafe { self.0.assume_init_drop() };
        self.0.zeroize();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dropped_key_leaves_only_zeros() {
        let mut place = MaybeUninit::new(Wiped::new([7_u8; 32]));
        // SAFETY: it is dropped once, and its 32 bytes stay initialised.
        let left = unsafe {
            place.assume_init_drop();
            place.as_ptr().cast::<[u8; 32]>().read()
        };
        assert_eq!(left, [0; 32]);
    }
}
