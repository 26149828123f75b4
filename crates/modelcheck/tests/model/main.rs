//! Exhaustive checks of the real core, in two layers.
//!
//! `epochs` shows that a link is an ordered, exactly-once stream that an epoch's end empties, whatever the network
//! does to packets. `routing` assumes that, and shows that the tables never hold a cycle.
//!
//! For the deeper bounds: `cargo test -p neap-modelcheck -- --ignored --nocapture`.

mod epochs;
mod routing;
mod search;
