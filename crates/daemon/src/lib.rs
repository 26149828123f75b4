//! The Neap daemon: the protocol core, put to work on a Linux host.
//!
//! | thread | module | job |
//! |---|---|---|
//! | control | `node` | runs the core, sends control packets and publishes snapshots to forward by |
//! | forward | `forward` | reads the tunnels and the TUN device, and moves data; under load it has helpers |
//! | kernel | `kernel` | follows interfaces, reloads the configuration and installs routes |
//! | state | `state` | saves the state file |
//! | socket | `server` | serves the control socket, the metrics and systemd |
//! | stop | `stop` | waits for SIGTERM, and bounds the time that stopping takes |
//! | log | [`log`] | writes to standard error |
//! | changes | `node` | writes the change log, if there is one |
//! | history | [`history`] | completes and writes the history |
//! | recall | `node` | reads the history for errands |
//!
//! The first two never wait for the others, for the disk or for the kernel's routing lock.
//!
//! Modules depend only on those to their right: `run`, `server`, `node`, `kernel`, `forward`, `inbox`, then
//! [`control`] and `secure`, [`config`]. A route's way is `forward` (a control packet) to `inbox` to `node` (the core),
//! which publishes a snapshot for `forward` and prefixes for `kernel`. A data packet never leaves `forward`.

pub mod columns;
pub mod config;
pub mod control;
mod disk;
mod forward;
pub mod history;
pub mod html;
mod inbox;
mod keeper;
mod kernel;
mod keys;
pub mod log;
pub mod map;
mod node;
mod run;
mod secure;
mod server;
mod state;
mod stop;
mod sys;
pub mod tables;
pub mod text;
mod units;

pub use config::PORT;
pub use disk::sync_input;
pub use keeper::keep;
pub use kernel::{Netlink, guard, refit_guards};
pub use keys::{PublicKey, keygen};
pub use run::run;
pub use sys::tun;
