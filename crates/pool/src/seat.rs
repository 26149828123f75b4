//! The chain of three signatures that makes a server a member. Each covers all the bytes before it.
//!
//! | part | signed by | says |
//! |---|---|---|
//! | invitation | the policy's signer | this token's key admits servers to this pool, until then |
//! | pass | the token's key | this key belongs to the server of this name |
//! | seat | a gateway | that server has this id, in this generation |
//!
//! So a gateway cannot pose as a member, as it lacks the token. Nor can one member pose as another, as no gateway has given it
//! that id. The signatures are checked by the keys in the chain itself, and the policy then says whether those keys count.

use std::sync::OnceLock;

use base64::prelude::{BASE64_STANDARD, Engine};
use jiff::Timestamp;
use neap_config::keys::{PrivateKey, PublicKey};
use neap_config::node_name;
use neap_config::policy::{Policy, Pool, Signer, SigningKey, digest};
use neap_core::NodeId;

use crate::frame::Refusal;
use crate::xeddsa;

/// What is signed begins with one of these, so that no signature can pass for another kind.
const INVITATION: &[u8] = b"Neap invitation\n";
const PASS: &[u8] = b"Neap pass\n";
const SEAT: &[u8] = b"Neap seat\n";
const SIGNATURE: usize = 64;

fn take<const N: usize>(rest: &mut &[u8]) -> Option<[u8; N]> {
    rest.split_off(..N)?.try_into().ok()
}

fn take_name(rest: &mut &[u8]) -> Option<String> {
    let [length] = take(rest)?;
    let name = str::from_utf8(rest.split_off(..length.into())?).ok()?;
    node_name(name).ok().filter(|it| it == name)
}

fn name_bytes(name: &str) -> Vec<u8> {
    [&[name.len() as u8], name.as_bytes()].concat()
}

fn signed(kind: &[u8], fields: &[&[u8]], sign: impl FnOnce(&[u8]) -> [u8; SIGNATURE]) -> Vec<u8> {
    let bytes = fields.concat();
    let signature = sign(&[kind, &bytes].concat());
    [&bytes[..], &signature].concat()
}

fn is_signed(kind: &[u8], bytes: &[u8], has_signed: impl FnOnce(&[u8], &[u8]) -> bool) -> bool {
    let (body, signature) = bytes.split_at(bytes.len() - SIGNATURE);
    has_signed(&[kind, body].concat(), signature)
}

#[derive(Clone, Debug, PartialEq)]
pub struct Invitation {
    pub signer: Signer,
    /// The public half of the token's key. It names the token, also in `revoked_keys`.
    pub token: PublicKey,
    pub expires: Timestamp,
    pub pool: String,
    bytes: Vec<u8>,
}

impl Invitation {
    pub(crate) fn sign(key: &SigningKey, token: Signer, expires: Timestamp, pool: &str) -> Vec<u8> {
        let fields =
            [&key.signer().0, &token.0, &expires.as_millisecond().to_be_bytes()[..], &name_bytes(pool)];
        signed(INVITATION, &fields, |it| key.sign_bytes(it))
    }

    pub(crate) fn read(rest: &mut &[u8]) -> Option<Self> {
        let all = *rest;
        let (signer, token) = (Signer(take(rest)?), PublicKey(take(rest)?));
        let (expires, pool) =
            (Timestamp::from_millisecond(i64::from_be_bytes(take(rest)?)).ok()?, take_name(rest)?);
        take::<SIGNATURE>(rest)?;
        Some(Self { signer, token, expires, pool, bytes: all[..all.len() - rest.len()].into() })
    }
}

/// The digest of a name in lower case. Two names with the same count as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Name(pub u64);

impl Name {
    pub fn of(name: &str) -> Self {
        Self(digest(name.to_lowercase().as_bytes()))
    }
}

/// A token's word for one server's name and key. It is no secret, as it is of no use without the server's private key.
#[derive(Clone, Debug, PartialEq)]
pub struct Pass {
    pub invitation: Invitation,
    pub key: PublicKey,
    pub name: String,
    pub(crate) name_digest: Name,
    bytes: Vec<u8>,
}

impl Pass {
    pub(crate) fn sign(
        invitation: &Invitation,
        token: &SigningKey,
        key: PublicKey,
        name: &str,
    ) -> Option<Self> {
        let bytes = signed(PASS, &[&invitation.bytes, &key.0, &name_bytes(name)], |it| token.sign_bytes(it));
        Self::decode(&bytes)
    }

    fn read(rest: &mut &[u8]) -> Option<Self> {
        let all = *rest;
        let (invitation, key, name) = (Invitation::read(rest)?, PublicKey(take(rest)?), take_name(rest)?);
        take::<SIGNATURE>(rest)?;
        let bytes = all[..all.len() - rest.len()].into();
        Some(Self { invitation, key, name_digest: Name::of(&name), name, bytes })
    }

    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        Self::read(&mut bytes).filter(|_| bytes.is_empty())
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub(crate) fn is_authentic(&self) -> bool {
        let Invitation { signer, token, bytes, .. } = &self.invitation;
        is_signed(INVITATION, bytes, |body, it| signer.has_signed_bytes(body, it))
            && is_signed(PASS, &self.bytes, |body, it| Signer(token.0).has_signed_bytes(body, it))
    }

    /// The pool that the policy lets it into, if it is authentic.
    pub fn pool<'a>(&self, policy: &'a Policy) -> Result<&'a Pool, Refusal> {
        let Invitation { signer, token, pool, .. } = &self.invitation;
        if !policy.signers.contains(signer) {
            Err(Refusal::Foreign)
        } else if policy.revoked_keys.contains(token) {
            Err(Refusal::TokenRevoked)
        } else if policy.revoked_keys.contains(&self.key) {
            Err(Refusal::KeyRevoked)
        } else {
            policy.pools.iter().find(|it| it.name == *pool).ok_or(Refusal::NoPool)
        }
    }
}

#[derive(Debug)]
pub struct Seat {
    pub pass: Pass,
    pub id: NodeId,
    /// It rises with each holder of the id. It is the gateway's clock in milliseconds, unless that is behind.
    pub generation: u64,
    pub(crate) issuer: PublicKey,
    bytes: Vec<u8>,
    /// The signatures take 0.15 ms, and a node never seals to most of a large fleet's members. So they wait until they matter.
    is_authentic: OnceLock<bool>,
}

impl PartialEq for Seat {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl Seat {
    pub(crate) fn sign(pass: &Pass, id: NodeId, generation: u64, key: &PrivateKey) -> Self {
        let fields = [pass.bytes(), &id.0.to_be_bytes(), &generation.to_be_bytes(), &key.public.0];
        let bytes = signed(SEAT, &fields, |it| xeddsa::sign(key, it));
        Self { pass: pass.clone(), id, generation, issuer: key.public, bytes, is_authentic: true.into() }
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let rest = &mut &*bytes;
        let (pass, id) = (Pass::read(rest)?, NodeId(u16::from_be_bytes(take(rest)?)));
        let (generation, issuer) = (u64::from_be_bytes(take(rest)?), PublicKey(take(rest)?));
        let is_authentic = OnceLock::new();
        (rest.len() == SIGNATURE).then(|| Self {
            pass,
            id,
            generation,
            issuer,
            bytes: bytes.into(),
            is_authentic,
        })
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Reads a seat as files have it.
    pub fn parse(text: &str) -> Option<Self> {
        Self::decode(&BASE64_STANDARD.decode(text.trim()).ok()?)
    }

    pub fn text(&self) -> String {
        BASE64_STANDARD.encode(&self.bytes)
    }

    /// For a seat that this node has checked in an earlier run.
    pub(crate) fn checked_before(self) -> Self {
        Self { is_authentic: true.into(), ..self }
    }

    pub fn is_authentic(&self) -> bool {
        *self.is_authentic.get_or_init(|| {
            self.pass.is_authentic()
                && is_signed(SEAT, &self.bytes, |body, it| xeddsa::has_signed(self.issuer, body, it))
        })
    }

    /// The pool in which the policy honours it, if it is [authentic](Self::is_authentic).
    pub fn pool<'a>(&self, policy: &'a Policy) -> Option<&'a Pool> {
        let is_a_nodes = policy.claim_on(self.id).is_some_and(|it| it.prefix_len() == it.max_prefix_len());
        self.given_in(policy).filter(|_| !policy.revoked_keys.contains(&self.issuer) && !is_a_nodes)
    }

    /// The same, even if the gateway that gave it has since been revoked, or a node has been given its address.
    pub(crate) fn given_in<'a>(&self, policy: &'a Policy) -> Option<&'a Pool> {
        let pool = self.pass.pool(policy).ok()?;
        pool.block_of(self.id)?.keys.contains(&self.issuer).then_some(pool)
    }
}
