//! The operator's commands. They reach a daemon only through its control socket.

pub mod check;
pub mod columns;
mod commands;
pub mod fleet_sla;
pub mod history;
pub mod html;
pub mod io;
pub mod map;
mod policy;
mod rules;
pub mod tables;

pub use commands::{Command, apply, drain, execute, why};
