//! A node's configuration. Every error in reading one names the place, the field and the remedy.

mod changes;
mod classes;
mod config;
mod constraints;
mod directed;
mod discover;
pub mod disk;
mod exit_check;
pub mod fleet;
pub mod keys;
mod numbering;
mod outline;
mod parse;
mod parse_peers;
mod peer;
pub mod policy;
mod ranges;
mod rules;
mod settings;
mod source;
mod stored_policy;
mod tenants;
mod values;

pub use self::config::{
    Config, DEFAULT_METRICS, DEFAULT_MTU, DEFAULT_STATE_DIR, MAIN_TABLE, Metrics, NARROW_MTU, PORT,
    history_dir,
};
pub use self::constraints::constraints;
pub use self::exit_check::ExitCheck;
pub use self::outline::Whereabouts;
pub use self::parse_peers::MAX_PEERS;
pub use self::peer::{Bind, Encryption, Endpoint, PeerConfig, PeerKind, Seed};
pub use self::settings::Settings;
pub use self::source::Error;
pub use self::values::{duration, node_name, prefix};
