//! Tests of real routers through their public interface, in virtual time.

mod calls;
mod census;
mod deaths;
mod detours;
mod dice;
mod directions;
mod duplicates;
mod errands;
mod gate;
mod groups;
mod links;
mod moves;
mod net;
mod nonsense;
mod puppet;
mod quotas;
mod records;
mod reparse;
mod rest;
mod restarts;
mod stand_in;
mod storms;
mod wire;

impl net::Net {
    /// The heap that a router holds, less its records and table pages, which clones share.
    pub fn memory(&self, node: usize) -> u64 {
        allocation_counter::measure(|| drop(self.nodes[node].router.clone())).bytes_max
    }
}
