//! The lines around a policy's text that say who signed it. They are comments, so the whole file is TOML.
//!
//! The first line gives the format. Each `# endorsed` line after it has a former key, and that key's signature on the
//! next key. The last line has the present key, and its signature on every byte before that line.

use std::fmt::Write as _;
use std::io::{Read, Write as _};

use flate2::Compression;
use flate2::read::DeflateDecoder;
use flate2::write::DeflateEncoder;

use serde::{Deserialize, Serialize};

use super::signer::{Signer, SigningKey};
use crate::source::MAX_FILE_MIB;

const HEAD: &str = "# Neap policy, format ";
const ENDORSED: &str = "# endorsed ";
const SIGNED: &str = "# signed ";
/// Bounds the signatures that a stranger's file can make a node check.
const MOST_ENDORSEMENTS: usize = 64;
pub(super) const MAX_BYTES: usize = (MAX_FILE_MIB << 20) as usize;
/// The largest that a policy is once it is compressed for travel. Text never grows by that.
pub const MAX_PACKED: usize = MAX_BYTES;

/// What a policy may say. A node refuses a key that it does not know, so that it never enforces only a part of a policy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "i64", into = "i64")]
pub enum Format {
    /// Only what release 0.4.1 can read.
    First = 1,
    Directory = 2,
}

impl TryFrom<i64> for Format {
    type Error = String;

    fn try_from(number: i64) -> Result<Self, String> {
        match number {
            1 => Ok(Self::First),
            2 => Ok(Self::Directory),
            3.. => Err(format!("format {number} needs a later release of neap")),
            _ => Err("that is no format; use 1 or 2".into()),
        }
    }
}

impl From<Format> for i64 {
    fn from(format: Format) -> Self {
        format as Self
    }
}

/// What the lines around a policy's text say.
pub(super) struct Envelope {
    pub format: Format,
    /// The oldest comes first.
    pub endorsements: Vec<Endorsement>,
    pub signer: Signer,
}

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
pub fn seal(format: Format, body: &str, endorsements: &[Endorsement], key: &SigningKey) -> String {
    let format = i64::from(format);
    let mut text =
        format!("{HEAD}{format}. Written and signed by `neap fleet`, so any edit makes it invalid.\n");
    for Endorsement { by, signature } in &endorsements[endorsements.len().saturating_sub(MOST_ENDORSEMENTS)..]
    {
        let _ = writeln!(text, "{ENDORSED}{by} {signature}");
    }
    text += body;
    let signature = key.sign(&text);
    text + &format!("{SIGNED}{} {signature}\n", key.signer())
}

/// Checks every signature.
pub(super) fn verify(text: &str) -> Result<Envelope, String> {
    if text.len() > MAX_BYTES {
        return Err(too_large());
    }
    let number = text.strip_prefix(HEAD).and_then(|rest| rest.split_once('.')?.0.parse::<i64>().ok());
    let format =
        Format::try_from(number.ok_or("it is no policy; use the `fleet.policy` that `neap fleet` writes")?)?;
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
        true => Ok(Envelope {
            format,
            endorsements: endorsements
                .iter()
                .map(|&(by, it)| Endorsement { by, signature: it.into() })
                .collect(),
            signer,
        }),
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

/// A daemon packs its policy at each start, while packets wait. The usual level would save a fifteenth of the bytes, and
/// take longer than all the rest of reading a directory.
pub(super) fn pack(text: &str) -> Vec<u8> {
    let mut encoder = DeflateEncoder::new(Vec::new(), Compression::new(2));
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
