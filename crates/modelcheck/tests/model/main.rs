//! Exhaustive checks of the real core, in three layers.
//!
//! `epochs` shows that a link is an ordered, exactly-once stream that an epoch's end empties, whatever the network
//! does to packets. `routing` assumes that, and shows that the tables never hold a cycle. `detours` needs neither, and
//! shows that no waypoints take a packet through a node twice, or through one that may not relay.
//!
//! For the deeper bounds: `cargo test -p neap-modelcheck -- --ignored --nocapture`.

mod detours;
mod epochs;
mod routing;
mod search;
