//! The Neap daemon: the protocol core, put to work on a Linux host.
//!
//! `docs/developing.md` lists the threads, and the state that each owns.
//!
//! Modules depend only on those to their right: `run`, `server`, `node`, `kernel`, `inbox`. A route's way is from the
//! plane (a control packet) to `inbox` to `node` (the core), which publishes a snapshot for the plane and prefixes for
//! `kernel`. A data packet never leaves the plane.

mod inbox;
mod keeper;
mod kernel;
mod log;
mod node;
mod run;
mod server;
mod state;
mod stop;

pub use keeper::keep;
pub use kernel::{guard, refit_guards};
pub use run::run;
