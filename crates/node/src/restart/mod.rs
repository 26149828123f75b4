//! Restarts that lose none of a node's own packets, and hold them for about two round trips.
//!
//! A daemon that stops has marked its record as drained, so the others know that it may be back, and their packets for
//! it wait. It asks its neighbours to pause, and forwards until they have, so nothing is on its way when it exits. Its
//! host's packets wait in the device, which a keeper process holds, and then in the next daemon until that has their
//! routes. That daemon starts from a [`Handover`].
//!
//! [`Shutdown`] is this node's stop, [`Startup`] its return, and [`Restarts`] what it does for other nodes' restarts.

mod catching_up;
mod handover;
mod others;
mod pauses;
mod prefix_list;
mod returns;
mod route;
mod shutdown;
mod startup;

pub use self::catching_up::CatchingUp;
pub use self::handover::{Handover, handed_over_prefixes};
pub use self::others::Restarts;
pub use self::shutdown::{STOP_WITHIN, Shutdown, ToRemember};
pub use self::startup::Startup;
