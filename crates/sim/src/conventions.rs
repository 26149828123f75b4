//! What all parts of the simulator agree on: nodes' ids, packets' sizes and streams of random numbers.

use neap_core::NodeId;
use neap_scenario::NodeIx;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// The size of a steady flow's packets on a tunnel, all headers included, unless the scenario gives one.
pub const PACKET_BYTES: usize = 500;

/// The most tunnels that a packet may cross, as with a TTL of 64.
pub const MAX_HOPS: usize = 64;

/// Draws from this leave a seed's clocks and flows as they are, so that runs of different versions compare.
pub fn side_stream(rng: &ChaCha8Rng, number: u64) -> ChaCha8Rng {
    let mut side = ChaCha8Rng::from_seed(rng.get_seed());
    side.set_stream(number);
    side
}

pub fn node_id(node: NodeIx) -> NodeId {
    NodeId(node as u16 + 1)
}

pub fn node_ix(id: NodeId) -> NodeIx {
    usize::from(id.0) - 1
}
