//! Scenario files, their generators and the model of a tunnel.
//!
//! [`file`] is the JSON as written. [`Scenario`] is the same after validation, with names resolved to
//! indices. [`Network`] is the state of its nodes and tunnels at one moment, and [`Pipe`] carries traffic
//! over one direction of a tunnel.

mod bursts;
pub mod file;
pub mod generate;
mod model;
mod network;
mod pipe;
mod queue;
mod resolve;
mod rules;
mod time;

pub use bursts::SharedBursts;
pub use file::Error;
pub use model::*;
pub use network::{Network, NodeState};
pub use pipe::{Dropped, Payload, Pipe, Underlay};
pub use queue::Grain;
pub use rules::{Metered, Rule, RuleIx};
pub use time::{MILLISECOND, Nanos, SECOND, from_seconds, to_seconds};
