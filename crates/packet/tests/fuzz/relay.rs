//! Coverage-guided fuzzing of a neighbour's data packets on their way through a network, from the repository's root:
//!
//!     cargo fuzz run --fuzz-dir crates/packet/tests/fuzz -s none -a relay -- -max_len=800

#![no_main]

#[path = "../switch/mesh.rs"]
mod mesh;

use std::sync::{Arc, LazyLock};

use neap_packet::Traffic;

static TRAFFIC: LazyLock<Arc<Traffic>> = LazyLock::new(|| Traffic::with_limit(64).into());

libfuzzer_sys::fuzz_target!(|datagram: &[u8]| {
    mesh::RING.follow(datagram.to_vec(), &TRAFFIC);
    assert!(TRAFFIC.sizes().0.max(TRAFFIC.sizes().1) <= 72);
});
