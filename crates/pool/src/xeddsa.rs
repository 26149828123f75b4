//! XEdDSA, by which a node's X25519 key makes Ed25519 signatures. A gateway has no other key that the policy names.
//!
//! It follows section 3 of Perrin's "The XEdDSA and VXEdDSA Signature Schemes". The 64 bytes that should be random there are
//! zeros, so signing needs no source of randomness, as in Ed25519 itself.

use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, MontgomeryPoint, Scalar};
use neap_config::keys::{PrivateKey, PublicKey};
use neap_config::policy::Signer;
use ring::digest::{Context, SHA512};
use zeroize::Zeroizing;

fn hash(parts: &[&[u8]]) -> Scalar {
    let mut hash = Context::new(&SHA512);
    parts.iter().for_each(|part| hash.update(part));
    Scalar::from_bytes_mod_order_wide(hash.finish().as_ref().try_into().expect("SHA-512 has 64 bytes"))
}

pub fn sign(key: &PrivateKey, message: &[u8]) -> [u8; 64] {
    let mut secret = Zeroizing::new(Scalar::from_bytes_mod_order(clamp_integer(key.secret.to_bytes())));
    let mut public = EdwardsPoint::mul_base(&secret).compress().to_bytes();
    // An X25519 key stands for two points, and the verifier takes the one whose sign bit is zero.
    if public[31] >> 7 == 1 {
        (*secret, public[31]) = (-*secret, public[31] & 0x7f);
    }
    let nonce = Zeroizing::new(hash(&[&[0xfe], &[0xff; 31], secret.as_bytes(), message, &[0; 64]]));
    let commitment = EdwardsPoint::mul_base(&nonce).compress().to_bytes();
    let response = *nonce + hash(&[&commitment, &public, message]) * *secret;
    [commitment, response.to_bytes()].as_flattened().try_into().expect("two halves of 32 bytes")
}

pub fn has_signed(key: PublicKey, message: &[u8], signature: &[u8]) -> bool {
    let point = MontgomeryPoint(key.0).to_edwards(0);
    point.is_some_and(|it| Signer(it.compress().to_bytes()).has_signed_bytes(message, signature))
}
