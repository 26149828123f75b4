//! The probes by which a back end tests a way of sending that passes the kernel by.
//!
//! They are size probes of two sizes that no real one has, so every version answers them.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use neap_packet::kind::{SIZE_ANSWER, SIZE_PROBE};
use neap_packet::sizing::HEADER;

/// The way that a probe takes. The answer always comes through the kernel.
#[derive(Clone, Copy)]
pub enum Echo {
    FastPath = 2,
    Kernel = 3,
}

impl Echo {
    /// A datagram that the neighbour takes for an answer that is cut short, and ignores.
    pub const SILENT: [u8; 1] = [SIZE_ANSWER];

    pub fn probe(self, test: u8) -> [u8; HEADER] {
        [SIZE_PROBE, test, 0, self as u8]
    }

    pub fn is_probe(datagram: &[u8]) -> bool {
        matches!(datagram, [SIZE_PROBE, _, 0, 2 | 3])
    }

    pub fn is_answer(datagram: &[u8]) -> bool {
        matches!(datagram, [SIZE_ANSWER, _, 0, 2 | 3])
    }
}

/// For each way, the number of answers that have not been taken, and in the low byte the test that they belong to.
#[derive(Default)]
pub struct Echoes([AtomicU32; 2]);

impl Echoes {
    pub fn note(&self, answer: &[u8]) {
        if let [SIZE_ANSWER, test, 0, way @ (2 | 3)] = *answer {
            let add =
                |before: u32| if before as u8 == test { before } else { test.into() }.checked_add(1 << 8);
            let _ = self.0[usize::from(way % 2)].fetch_update(Relaxed, Relaxed, add);
        }
    }

    /// How many of this test's probes have been answered since the last call.
    pub fn take(&self, way: Echo, test: u8) -> u32 {
        let answers = self.0[way as usize % 2].swap(0, Relaxed);
        if answers as u8 == test { answers >> 8 } else { 0 }
    }
}
