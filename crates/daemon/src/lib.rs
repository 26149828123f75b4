//! The Neap daemon: the protocol core, put to work on a Linux host.
//!
//! `docs/design/developing.md` lists the threads, and the state that each owns.
//!
//! Modules depend only on those to their right: `run`, `server`, `control`, `kernel`, `state`, `inbox`. A route's way is
//! from the plane (a control packet) to `inbox` to `control`, which runs the node. That publishes a snapshot for the
//! plane, and prefixes for `kernel`. A data packet never leaves the plane.

mod change_log;
mod control;
mod copier;
mod holder;
mod inbox;
mod join;
mod keeper;
mod kernel;
mod key_workers;
mod log;
mod manager;
mod member;
mod policy_file;
mod reading_lag;
mod recall;
mod run;
mod server;
mod stand_in;
mod state;
mod stop;
mod swap;
mod sweep;
mod visiting;
mod waiting;

pub use holder::{hold, lift};
pub use join::{Args as JoinArgs, join};
pub use keeper::keep;
pub use kernel::{guard, refit_guards};
pub use member::check as check_seat;
pub use policy_file::in_force;
pub use run::run;
pub use swap::lock_memory;
