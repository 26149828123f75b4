//! Encrypted peers. Handshakes and sessions are WireGuard's, by `boringtun`. Data may take AES-256-GCM instead, by `ring`.
//! A packet that is sealed from end to end takes a hop message, which protects only its header.
//!
//! Forwarding threads only seal and open, with a peer's [`Session`]. The control thread does the rest: the
//! [`HandshakeGuard`] vets handshakes, and each peer's [`Dialer`] finds it, starts handshakes and agrees on keys for data.
//! It leaves the handshakes' key exchanges, [`Identity::identify`] and [`Step::run`], to other threads.

mod aes;
mod agreement;
mod callee;
mod counter_span;
mod data_keys;
mod dialer;
mod duplicate;
mod handshake;
mod handshaker;
mod hop;
mod key_list;
mod lanes;
mod lines;
mod locator;
mod lookup;
mod message;
mod pairing;
mod parallel;
mod race;
mod ring;
mod sender;
mod session;
#[cfg(test)]
mod tests;
mod visit;

pub use self::aes::SealingKey;
pub use self::callee::callee;
pub use self::counter_span::CounterSpan;
pub use self::dialer::{Dialer, Step};
pub use self::handshake::{Evidence, Handshake, HandshakeGuard, Identity, MacFilter, Vetted};
pub use self::hop::{HopAgreement, HopCipher, HopKey, Hops, frame_hop, hop_front};
pub use self::lines::{Lines, LinesByAddress, reserved_lines};
pub use self::locator::{Locator, Verdict, is_private};
pub use self::lookup::Lookup;
pub use self::message::{MOST_OVERHEAD, Refused, SEAL, begin_frame, end_frame, frame, link_of, room};
pub use self::parallel::{Parallel, SCOUT, Siblings};
pub use self::session::{Lease, MainLease, Session};
pub use self::visit::{Visit, VisitMessage};
