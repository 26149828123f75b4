//! Measures the loss, delay and gaps of each class's and tenant's traffic from its ingress to its egress.
//!
//! The ingress stamps each packet with its [block](neap_core::BlockId) and the time. The egress sums each block up, and
//! reports it when it is polled. The ingress then settles the block as an [`Outcome`]. Every packet ends as delivered,
//! as lost, or as unknown for a stated reason. Relays take no part.

mod arrived;
mod clock;
mod flow_gaps;
mod gaps;
mod lanes;
mod outcome;
mod pairings;
mod probes;
mod sent;
mod shared;
mod table;
mod tally;

pub(crate) use self::arrived::Arrival;
pub use self::arrived::ArrivedBlocks;
pub use self::clock::BlockClock;
pub use self::outcome::{FarEnd, Outcome, Unknown};
pub use self::pairings::{Pairings, TenantKey};
pub(crate) use self::sent::Departure;
pub use self::sent::SentBlocks;
pub use self::shared::Blocks;
pub(crate) use self::table::key;
pub(crate) use self::tally::Tally;
