//! The lines around a policy's text that say who signed it. They are comments, so the whole file is TOML.
//!
//! The first line gives the format. Each `# endorsed` line after it has a former key, and that key's signature on the
//! next key. The last line has the present key, and its signature on every byte before that line.

use std::fmt::Write as _;
use std::io::{Read, Write as _};

use flate2::Compression;
use flate2::read::DeflateDecoder;
use flate2::write::DeflateEncoder;

use super::signer::{Signer, SigningKey};
use crate::source::MAX_FILE_MIB;

const HEAD: &str = "# Neap policy, format ";
const FORMAT: &str = "1";
const ENDORSED: &str = "# endorsed ";
const SIGNED: &str = "# signed ";
/// Bounds the signatures that a stranger's file can make a node check.
const MOST_ENDORSEMENTS: usize = 64;
const MAX_BYTES: usize = (MAX_FILE_MIB << 20) as usize;
/// The largest that a policy is once it is compressed for travel. Text never grows by that.
pub const MAX_PACKED: usize = MAX_BYTES;

/// A key's word that another key succeeds it.
pub struct Endorsement {
    pub by: Signer,
    pub signature: String,
}

impl Endorsement {
    pub fn new(former: &SigningKey, next: Signer) -> Self {
        Self { by: former.signer(), signature: former.sign(&succession(next)) }
    }
}

/// No policy begins like this, so neither kind of signature can pass for the other.
fn succession(next: Signer) -> String {
    format!("Neap policies are now signed by {next}")
}

/// The first eight bytes of the SHA-256 hash. It tells files apart, and proves nothing about who wrote them.
pub fn digest(bytes: &[u8]) -> u64 {
    let hash = ring::digest::digest(&ring::digest::SHA256, bytes);
    u64::from_be_bytes(*hash.as_ref().first_chunk().expect("a hash has 32 bytes"))
}

/// The whole file for a body that ends in a newline. The oldest endorsement comes first.
pub fn seal(body: &str, endorsements: &[Endorsement], key: &SigningKey) -> String {
    let mut text =
        format!("{HEAD}{FORMAT}. Written and signed by `neap fleet`, so any edit makes it invalid.\n");
    for Endorsement { by, signature } in &endorsements[endorsements.len().saturating_sub(MOST_ENDORSEMENTS)..]
    {
        let _ = writeln!(text, "{ENDORSED}{by} {signature}");
    }
    text += body;
    let signature = key.sign(&text);
    text + &format!("{SIGNED}{} {signature}\n", key.signer())
}

/// Checks every signature. Gives the endorsements, the oldest first, and the signer.
pub(super) fn verify(text: &str) -> Result<(Vec<Endorsement>, Signer), String> {
    if text.len() > MAX_BYTES {
        return Err(too_large());
    }
    match text.strip_prefix(HEAD).and_then(|rest| rest.split_once('.')) {
        Some((FORMAT, _)) => {}
        Some((later, _)) if later.parse::<u16>().is_ok() => {
            return Err(format!("format {later} needs a later release of neap"));
        }
        _ => return Err("it is no policy; use the `fleet.policy` that `neap fleet` writes".into()),
    }
    let (signed, last) = text.split_at(text.trim_end().rfind('\n').map_or(0, |end| end + 1));
    let (signer, signature) = last
        .strip_suffix('\n')
        .and_then(|line| key_and_signature(line, SIGNED))
        .ok_or("it does not end in a signature, so it was cut off or added to; copy it again")?;
    if !signer.has_signed(signed, signature) {
        return Err(
            "its signature does not match, so it was changed after signing; copy it again, byte for byte"
                .into(),
        );
    }
    let endorsements = signed.lines().skip(1).map_while(|line| key_and_signature(line, ENDORSED));
    let endorsements: Vec<_> = endorsements.take(MOST_ENDORSEMENTS).collect();
    let keys: Vec<_> = endorsements.iter().map(|it| it.0).chain([signer]).collect();
    let mut links = endorsements.iter().zip(&keys[1..]);
    match links.all(|((by, signature), &next)| by.has_signed(&succession(next), signature)) {
        true => Ok((
            endorsements.iter().map(|&(by, it)| Endorsement { by, signature: it.into() }).collect(),
            signer,
        )),
        false => Err("a key that it names did not endorse the next one".into()),
    }
}

fn key_and_signature<'a>(line: &'a str, kind: &str) -> Option<(Signer, &'a str)> {
    let (key, signature) = line.strip_prefix(kind)?.split_once(' ')?;
    Some((Signer::parse(key).ok()?, signature))
}

fn too_large() -> String {
    format!("it is over {MAX_FILE_MIB} MiB, the limit for a policy")
}

pub(super) fn pack(text: &str) -> Vec<u8> {
    let mut encoder = DeflateEncoder::new(Vec::new(), Compression::default());
    encoder.write_all(text.as_bytes()).and_then(|()| encoder.finish()).expect("it writes to memory")
}

pub(super) fn unpack(packed: &[u8]) -> Result<String, String> {
    let mut bytes = Vec::new();
    match DeflateDecoder::new(packed).take(MAX_BYTES as u64 + 1).read_to_end(&mut bytes) {
        Ok(size) if size > MAX_BYTES => Err(too_large()),
        read => {
            read.ok().and_then(|_| String::from_utf8(bytes).ok()).ok_or_else(|| "it arrived damaged".into())
        }
    }
}
