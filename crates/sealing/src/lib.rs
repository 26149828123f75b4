//! Sessions between an ingress and an egress, so that no relay can read, alter or forge what it relays.
//! `docs/wire/sealing.md` has the construction.
//!
//! Forwarding threads seal and open by a [`Keyring`], which they get with each snapshot. The control thread owns the
//! [`Exchange`], which makes sessions when packets need them, and hands its key exchanges to other threads as [`Work`].
//! Nothing here reads a clock or does I/O.
//!
//! One rule keeps a nonce from being used twice and a packet from being opened twice, whatever becomes of a disk or a
//! process. A key comes only from a handshake with a new ephemeral key of ours, and is never without its counter or its
//! window. The two are lost together, or are [handed over](Bequest) together, once.

mod desk;
mod door;
mod exchange;
mod keyring;
mod keys;
mod message;
mod noise;
mod peer;
mod session;
pub mod testing;
#[cfg(test)]
mod tests;
mod trust;

pub use self::desk::{Counts, Letter};
pub use self::exchange::{Exchange, Summary};
pub use self::keyring::{Keyring, Need, Needs, Sender};
pub use self::keys::{Refused, SealingKey, TRAILER, Trailer};
pub use self::noise::{Done, Work};
pub use self::peer::Outgoing;
pub use self::session::Bequest;
pub use self::trust::{OwnKey, PublicKey, Trust};
