//! Encrypted peers. Handshakes and sessions are WireGuard's, by `boringtun`. Data may take AES-256-GCM instead, by `ring`.
//!
//! Forwarding threads only seal and open, with a peer's [`Session`]. The control thread does the rest: the
//! [`HandshakeGuard`] vets handshakes, and each peer's [`Dialer`] finds it, starts handshakes and agrees on keys for data.

mod aes;
mod counter_span;
mod data_keys;
mod dialer;
mod duplicate;
mod handshake;
mod key_list;
mod lanes;
mod locator;
mod lookup;
mod message;
mod pairing;
mod parallel;
mod ring;
mod session;
#[cfg(test)]
mod tests;

pub use self::aes::SealingKey;
pub use self::counter_span::CounterSpan;
pub use self::dialer::Dialer;
pub use self::handshake::{Handshake, HandshakeGuard, MacFilter, Vetted};
pub use self::locator::{Locator, Verdict};
pub use self::message::{MOST_OVERHEAD, Refused, SEAL, begin_frame, end_frame, frame, link_of, room};
pub use self::parallel::{Parallel, SCOUT};
pub use self::session::{Lease, MainLease, Session};
