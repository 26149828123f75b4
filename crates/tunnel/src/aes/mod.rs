//! AES-256-GCM for data, between hosts whose processors have instructions for it. `docs/wire/encryption.md` specifies it.
//!
//! The two ends agree on a secret for one direction inside the main WireGuard tunnel, which goes on carrying all control
//! packets. Messages keep WireGuard's layout, and their index tells the cipher.

mod agreement;
mod keys;

pub(crate) use self::agreement::{AesKeys, Agreements, is_agreement};
pub use self::keys::SealingKey;
