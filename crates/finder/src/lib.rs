//! Finds the tunnels that are worth having. Like the core, it has no I/O and no clock, and both the daemon and the
//! simulator run it. Start at [`Finder`].
//!
//! One end of each pair of relays measures the direct path between them, and compares it with the shortest path in the
//! map. A tunnel is opened if it saves `least_gain`, and closed once it has long saved nothing.
//!
//! At first nearly every direct path saves something, but few do once the shorter ones have their tunnels. So a path
//! waits the longer, the longer it is, and is compared again when its time has come. That opens tunnels in the same order
//! all over the fleet, with no message about it.
//!
//! - `frame` is what two relays say to each other;
//! - `paths` searches the map;
//! - `candidate` decides when a direct path is measured, and when it gets a tunnel;
//! - `tunnel` takes a found tunnel from its test to its end;
//! - `finder` joins them.

mod candidate;
mod finder;
mod frame;
mod paths;
mod tunnel;

pub use finder::{Action, Finder, Finding, Relay, Rules};
pub use frame::{FRAME_BYTES, is_frame};
pub use paths::{Direct, choose};
