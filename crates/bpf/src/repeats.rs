//! What the two ends of an `interface` tunnel remember of its last datagrams, so that the receiver can drop repeats.
//!
//! The receiver leaves a repeat out of its counts. So the sender must never send a datagram that the receiver takes for
//! one, or the tunnel seems to have lost it. That holds because both find the same place for a datagram, and the sender keeps
//! two in each place where the receiver keeps one. It needs the daemon and the kernel to use one memory, and one fingerprint.

use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicU32, AtomicU64};

use crate::state::{entry, hash, mix};

/// A repeat is found if it follows within about this many datagrams.
const PLACES: usize = 512;
/// Two of these are compared, as the kernel's stack has room for only one at a time.
const PART: usize = 80;

#[repr(C, align(8))]
pub struct Part(pub [u8; PART]);

/// It covers nothing that a relay changes, so it is the same on each tunnel of a packet's path.
#[derive(Clone, Copy)]
pub struct Fingerprint(u64);

impl Fingerprint {
    /// That of a sealed packet that ends with these bytes. They are part of its tag, and so depend on all the others.
    #[inline]
    pub fn of_sealed(last: [u8; 8]) -> Self {
        Self(mix(mix(u64::from_le_bytes(last))))
    }

    /// That of a control packet, or of a data packet from its options on. `read` copies what there is of that, from an offset.
    #[inline]
    pub fn of_plain(length: usize, last: [u8; 8], read: impl Fn(usize, &mut Part)) -> Self {
        let mut sum = mix(length as u64);
        for offset in (0..2).map(|number| number * PART) {
            let mut part = Part([0; _]);
            read(offset, &mut part);
            sum = hash(sum, &core::hint::black_box(&part).0);
        }
        Self::of_sealed((sum ^ u64::from_le_bytes(last)).to_le_bytes())
    }

    /// Another one with the same place. The kernel notes arrivals by this, as it may yet leave them to the daemon.
    pub const fn in_kernel(self) -> Self {
        Self(self.0 ^ 1 << 63)
    }

    const fn half(self) -> u32 {
        (self.0 >> 32) as u32
    }
}

/// The upper halves of the last fingerprints in each direction.
#[repr(C)]
pub struct Memory {
    sent: [AtomicU64; PLACES],
    arrived: [AtomicU32; PLACES],
}

impl Default for Memory {
    fn default() -> Self {
        Self { sent: [const { AtomicU64::new(0) }; _], arrived: [const { AtomicU32::new(0) }; _] }
    }
}

impl Memory {
    /// Whether the receiver might take the datagram for a repeat.
    #[inline]
    pub fn is_twin(&self, fingerprint: Fingerprint) -> bool {
        let earlier = entry(&self.sent, fingerprint.0).load(Relaxed);
        ((earlier >> 32) as u32 == fingerprint.half()) | (earlier as u32 == fingerprint.half())
    }

    /// Notes a datagram that is about to leave as it is, unless that is a twin, and says whether it has. One that is made to
    /// differ must not be noted, as it would push another out of this end's memory but not out of the receiver's.
    #[inline]
    pub fn send(&self, fingerprint: Fingerprint) -> bool {
        let (place, is_new) = (entry(&self.sent, fingerprint.0), !self.is_twin(fingerprint));
        if is_new {
            place.store(place.load(Relaxed) << 32 | u64::from(fingerprint.half()), Relaxed);
        }
        is_new
    }

    /// Notes a datagram that has arrived, and says whether the tunnel has repeated it.
    #[inline]
    pub fn is_repeat(&self, fingerprint: Fingerprint) -> bool {
        entry(&self.arrived, fingerprint.0).swap(fingerprint.half(), Relaxed) == fingerprint.half()
    }
}
