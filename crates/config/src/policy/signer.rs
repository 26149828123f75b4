//! The Ed25519 keys that sign policies.

use std::fmt;
use std::path::Path;

use base64::prelude::{BASE64_STANDARD, Engine};
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};

use crate::keys::PrivateKey;

/// It keeps a tunnel's key, which looks the same otherwise, from being taken for a signer's.
const PREFIX: &str = "ed25519:";

/// The public half of a signing key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Signer(pub [u8; 32]);

impl Signer {
    /// The error continues a sentence that begins with the text.
    pub fn parse(text: &str) -> Result<Self, String> {
        let bytes = text.trim().strip_prefix(PREFIX).and_then(|it| BASE64_STANDARD.decode(it).ok());
        let key = bytes.and_then(|bytes| bytes.try_into().ok());
        key.map(Self)
            .ok_or_else(|| "is no signing key; use the line that `neap keygen --signing` prints".into())
    }

    /// The signature is in Base64.
    pub(super) fn has_signed(&self, message: &str, signature: &str) -> bool {
        BASE64_STANDARD.decode(signature).is_ok_and(|it| self.has_signed_bytes(message.as_bytes(), &it))
    }

    pub fn has_signed_bytes(&self, message: &[u8], signature: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, self.0).verify(message, signature).is_ok()
    }
}

impl fmt::Display for Signer {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{PREFIX}{}", BASE64_STANDARD.encode(self.0))
    }
}

impl TryFrom<String> for Signer {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        Self::parse(&text).map_err(|problem| format!("that {problem}"))
    }
}

impl From<Signer> for String {
    fn from(signer: Signer) -> Self {
        signer.to_string()
    }
}

pub struct SigningKey(Ed25519KeyPair);

impl SigningKey {
    /// Its file has the same form as a node's private key, and the error is that of [`PrivateKey::load`].
    pub fn load(path: &Path) -> Result<Self, String> {
        let key = PrivateKey::load_made_by("neap keygen --signing", path)?;
        Ok(Self::new(key.secret.as_bytes()))
    }

    pub fn new(seed: &[u8; 32]) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed"))
    }

    pub fn signer(&self) -> Signer {
        Signer(self.0.public_key().as_ref().try_into().expect("an Ed25519 key has 32 bytes"))
    }

    /// Gives the signature in Base64. The same message always gets the same one.
    pub(super) fn sign(&self, message: &str) -> String {
        BASE64_STANDARD.encode(self.sign_bytes(message.as_bytes()))
    }

    /// The message must begin with words that tell it from all else that the key signs.
    pub fn sign_bytes(&self, message: &[u8]) -> [u8; 64] {
        self.0.sign(message).as_ref().try_into().expect("an Ed25519 signature has 64 bytes")
    }
}
