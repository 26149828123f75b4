//! AES-256-GCM for data, between hosts whose processors have instructions for it. `docs/wire/encryption.md` specifies it.
//!
//! The two ends agree on a secret for one direction inside the main WireGuard tunnel, which goes on carrying all control
//! packets. Messages keep WireGuard's layout, and their index tells the cipher.

mod agreement;
mod keys;
mod window;

pub(crate) use self::agreement::{AesKeys, Agreements, is_agreement};
pub use self::keys::SealingKey;

/// Without these, AES-GCM is slower than ChaCha20-Poly1305.
pub(crate) fn has_instructions() -> bool {
    cfg_select! {
        target_arch = "x86_64" => {
            std::arch::is_x86_feature_detected!("aes") && std::arch::is_x86_feature_detected!("pclmulqdq")
        }
        target_arch = "aarch64" => {
            std::arch::is_aarch64_feature_detected!("aes") && std::arch::is_aarch64_feature_detected!("pmull")
        }
        _ => { false }
    }
}
