//! Runs in which the fleet seals from end to end, so that the shaper can neither read a probe nor write in it.
//!
//! The [`follower`] knows each packet on the wire by its seal's tag, and its flow by its
//! header, so paths and revisits are as exact as ever. Only the two clients see which of the flow's probes a packet is.
//! The [`namer`] works that out from their order, before the recorder hears of it. On encrypted tunnels the headers are
//! hidden, and the [`hop_tap`] shows them.

pub mod follower;
pub mod hop_tap;
pub mod namer;
