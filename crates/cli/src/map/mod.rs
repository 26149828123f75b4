//! What the commands make of the map of the fleet: tables, a page, a scenario, and the checks of a drain.

mod advice;
mod displaced;
mod export;
pub mod fit;
mod later;
mod layout;
mod page;
pub mod questions;
mod refusals;
mod rehearsals;
mod rules;
pub mod shared;
mod single_points;
pub mod sites;
mod structure;
pub mod survey;
mod table;
pub mod turn;
pub mod watch;

pub use neap_api::findings::Findings;
pub use neap_api::map::{FleetMap, Flows, Node, NodeState, Trouble, Tunnel};

pub use self::advice::{Advice, Pair};
pub use self::export::{Exported, Guess, export, scenario_names};
pub use self::page::page;
pub use self::table::tables;
