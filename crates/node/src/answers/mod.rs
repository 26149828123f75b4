//! Answers to the control socket's requests, and to other nodes' errands. The caller encodes those for its clients.
//!
//! A [`View`] gathers them and changes nothing. The requests that must wait for other nodes are in [`Whys`],
//! [`CensusClients`] and [`Errands`].

mod census;
mod deliveries;
mod errands;
mod flows;
mod heirs;
mod measuring;
mod paths;
mod refusals;
mod repair;
mod rules;
mod status;
mod tenants;
mod underlay;
mod view;
mod whereabouts;
mod why;
mod wrapped;

pub use self::census::CensusClients;
pub use self::errands::{Errands, tell};
pub use self::measuring::Test;
pub use self::view::View;
pub use self::why::Whys;
