//! The text that `neap invite` prints: a secret key with its invitation, and what a server needs to find the fleet.
//!
//! After its prefix it is Base64 of the invitation, the secret, the bearings in JSON, and the signer's signature on all that.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use ipnet::IpNet;
use jiff::Timestamp;
use neap_config::keys::{PublicKey, TOKEN_PREFIX};
use neap_config::policy::{Policy, Pool, Signer, SigningKey};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::seat::{Invitation, Pass};

const KIND: &[u8] = b"Neap token\n";
/// So many ranges and gateways keep a token under 4 kB, which a terminal takes as one line.
const MOST_RANGES: usize = 16;
const MOST_SEEDS: usize = 8;

/// What a member's file must say before the member has the policy.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Bearings {
    pub policy_keys: Vec<Signer>,
    pub sealed: bool,
    pub ranges: Vec<IpNet>,
    /// The gateways' endpoints and keys.
    pub seeds: Vec<(String, PublicKey)>,
}

impl Bearings {
    pub fn new(policy: &Policy, pool: &Pool, policy_keys: Vec<Signer>) -> Self {
        let gateways = pool.gateways.iter().filter_map(|&it| policy.found_peer(it));
        let seeds = gateways.flat_map(|it| {
            let endpoint = it.kind.endpoint().map(ToString::to_string);
            it.kind.keys().into_iter().filter_map(move |key| Some((endpoint.clone()?, key)))
        });
        let mut ranges = IpNet::aggregate(&policy.ranges);
        ranges.sort_by_key(|it| it.prefix_len());
        ranges.truncate(MOST_RANGES);
        Self { policy_keys, sealed: policy.sealed, ranges, seeds: seeds.take(MOST_SEEDS).collect() }
    }
}

/// Each continues a sentence that begins with the file's name, and none quotes from the file.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum TokenError {
    #[error("holds no token; save the line that `neap invite` prints")]
    Missing,
    #[error("holds several tokens; keep one")]
    Several,
    #[error("holds a token that has been altered or cut off; copy it again")]
    Altered,
}

/// It can be neither displayed nor serialised.
pub struct Token {
    pub invitation: Invitation,
    pub bearings: Bearings,
    key: SigningKey,
}

impl Token {
    /// The `secret` must be random.
    pub fn write(
        signer: &SigningKey,
        secret: &[u8; 32],
        pool: &str,
        expires: Timestamp,
        bearings: &Bearings,
    ) -> String {
        let invitation = Invitation::sign(signer, SigningKey::new(secret).signer(), expires, pool);
        let bearings = serde_json::to_vec(bearings).expect("plain data serialises");
        let mut bytes = Zeroizing::new([KIND, &invitation, secret, &bearings].concat());
        let signature = signer.sign_bytes(&bytes);
        bytes.extend(signature);
        TOKEN_PREFIX.to_owned() + &BASE64_URL_SAFE_NO_PAD.encode(&bytes[KIND.len()..])
    }

    /// Reads a file as people save it: wrapped, quoted, after a `NAME=` or other lines, beside comments, and also in UTF-16.
    pub fn read(file: &[u8]) -> Result<Self, TokenError> {
        let text = Zeroizing::new(String::from_iter(
            file.iter().filter(|it| (1..127).contains(*it)).map(|&it| char::from(it)),
        ));
        let lines = text.split(['\n', '\r']).filter_map(|line| line.split('#').next());
        let words =
            lines.flat_map(|line| line.split(|c: char| !c.is_ascii_alphanumeric() && !"-_".contains(c)));
        let words = Zeroizing::new(words.collect::<Vec<_>>().join(" "));
        let (_, rest) = words.split_once(TOKEN_PREFIX).ok_or(TokenError::Missing)?;
        if rest.contains(TOKEN_PREFIX) {
            return Err(TokenError::Several);
        }
        // The token ends with one of the words, and its signature shows with which.
        let mut digits = Zeroizing::new(String::with_capacity(rest.len()));
        let mut words = rest.split_whitespace().take(256);
        let token = words.find_map(|word| {
            digits.push_str(word);
            Self::decode(&Zeroizing::new(BASE64_URL_SAFE_NO_PAD.decode(&*digits).ok()?))
        });
        token.ok_or(TokenError::Altered)
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (mut rest, signature) = bytes.split_last_chunk::<64>()?;
        let signed = Zeroizing::new([KIND, rest].concat());
        let invitation = Invitation::read(&mut rest)?;
        let (secret, bearings) = rest.split_first_chunk()?;
        let bearings = serde_json::from_slice(bearings).ok()?;
        let is_whole = invitation.signer.has_signed_bytes(&signed, signature);
        is_whole.then(|| Self { invitation, bearings, key: SigningKey::new(secret) })
    }

    /// There is none for what is [no name](neap_config::node_name).
    pub fn pass(&self, name: &str, key: PublicKey) -> Option<Pass> {
        Pass::sign(&self.invitation, &self.key, key, name)
    }
}
