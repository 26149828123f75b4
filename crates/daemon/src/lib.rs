//! The Neap daemon: the protocol core, put to work on a Linux host.
//!
//! | thread | module | job |
//! |---|---|---|
//! | control | `node` | runs the core, sends control packets and publishes snapshots to forward by |
//! | forward | `forward` | reads the tunnels and the TUN device, and moves data; under load it has helpers |
//! | kernel | `kernel` | reloads the configuration, and runs `neap_host`, which follows the host and writes its routes |
//! | state | `state` | saves the state file |
//! | socket | `server` | serves the control socket, the metrics and systemd |
//! | stop | `stop` | waits for SIGTERM, and bounds the time that stopping takes |
//! | log | `log` | writes to standard error |
//! | changes | `node` | writes the change log, if there is one |
//! | history | `neap_history` | completes and writes the history |
//! | recall | `node` | reads the history for errands |
//!
//! The first two never wait for the others, for the disk or for the kernel's routing lock.
//!
//! Modules depend only on those to their right: `run`, `server`, `node`, `kernel`, `forward`, `inbox`. A route's way
//! is `forward` (a control packet) to `inbox` to `node` (the core), which publishes a snapshot for `forward` and
//! prefixes for `kernel`. A data packet never leaves `forward`.

mod forward;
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
