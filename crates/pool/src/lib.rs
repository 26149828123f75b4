//! Lets servers join a fleet by a token. It opens nothing and reads no clock.
//!
//! A [`Token`] makes a [`Pass`] for a server's name and key. A gateway turns that into a [`Seat`], which adds an id and a
//! generation. Every node keeps a [`Roll`] with one seat for each id, in which the later generation wins. Tunnels, prefixes
//! and keys all follow the roll, so no node accepts two holders of an id, whatever the gateways have done.
//!
//! The rest keeps members from losing their ids by that rule. A gateway's [`Desk`] gives out only its own block, only after it has
//! found out what other nodes remember, and confirms only what is on its disk. An [`Applicant`] is the server's side.

mod applicant;
mod desk;
mod frame;
mod gate;
mod inquiry;
mod names;
mod roll;
mod seat;
#[cfg(test)]
mod tests;
mod token;
mod xeddsa;

pub use applicant::{Applicant, Outcome};
pub use desk::Desk;
pub use frame::{Refusal, Reply, Request, is_frame};
pub use gate::Gate;
pub use inquiry::{MEMBERS_CALL_WITHIN, Question};
pub use roll::{Roll, SavedRow};
pub use seat::{Pass, Seat};
pub use token::{Bearings, Token, TokenError};
