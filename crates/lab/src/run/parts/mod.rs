//! A run is made of parts, one on each machine. A run on one machine has one part, and no sockets.
//!
//! The parts find each other at the [`rendezvous`], and each works out the same [`division`] of the nodes. Packets
//! go straight from part to part by the [`transport`], and so does the [`timing`] of the first part's clock. Results go
//! to the first part, which judges them, through the [`coordinator`]. Nothing that a part hears can make it run
//! anything: it plays only the scenario and the commands that it was given itself.

pub mod coordinator;
pub mod division;
pub(super) mod endpoint;
pub mod rendezvous;
mod timing;
pub mod transport;

/// A part's place in the list of machines, from 0.
pub type PartIx = usize;

/// The part that keeps time and judges.
pub const FIRST: PartIx = 0;

/// A part as its user knows it.
fn name(machines: &[String], part: PartIx) -> String {
    format!("part {} ({})", part + 1, machines[part])
}
