//! Coverage-guided fuzzing of a neighbour's data packets on their way through a network, from the repository's root:
//!
//!     cargo fuzz run --fuzz-dir crates/packet/tests/fuzz -s none -a relay -- -max_len=800

#![no_main]

#[path = "../switch/mesh.rs"]
mod mesh;

use std::sync::{Arc, LazyLock};

use neap_core::{EpochTag, NodeId};
use neap_packet::{Switch, Traffic, legacy};

static TRAFFIC: LazyLock<Arc<Traffic>> = LazyLock::new(|| Traffic::with_limit(64).into());
static SEALED: LazyLock<mesh::Mesh> = LazyLock::new(|| mesh::ring().sealed());

libfuzzer_sys::fuzz_target!(|datagram: &[u8]| {
    mesh::RING.follow(datagram.to_vec(), &TRAFFIC);
    // Where all is sealed, the bytes are what a relay makes up, and then what a node with a true key sends.
    SEALED.follow(datagram.to_vec(), &TRAFFIC);
    SEALED.follow_own(NodeId(3), datagram, &TRAFFIC);
    SEALED.follow_own(NodeId(3), &mesh::carrier(datagram), &TRAFFIC);
    // What is translated from the layout of version 0.4.1 must be readable, and have a way back.
    if let Some((sender, mut translated)) = Switch::new(TRAFFIC.clone()).translate_old(&mut datagram.to_vec()) {
        assert!(legacy::to_old(&mut translated, sender, EpochTag(1)).is_some());
        mesh::RING.follow(translated, &TRAFFIC);
    }
    assert!(TRAFFIC.sizes().0.max(TRAFFIC.sizes().1) <= 72);
});
