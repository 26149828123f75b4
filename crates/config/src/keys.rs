//! Keys, written as WireGuard's own tools write them: 32 bytes in base64.

use std::fmt;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, anyhow};
use base64::prelude::{BASE64_STANDARD, Engine};
use boringtun::x25519;
use curve25519_dalek::MontgomeryPoint;
use neap_api::text::Plain;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

/// The characters of a key before its `=`.
const DIGITS: usize = 43;

fn decode(text: &str) -> Option<[u8; 32]> {
    let bytes = Zeroizing::new(BASE64_STANDARD.decode(text.trim_start_matches('\u{feff}').trim()).ok()?);
    bytes[..].try_into().ok()
}

/// A pool's token begins like this.
pub const TOKEN_PREFIX: &str = "neap_token_";

fn is_token_digit(c: char) -> bool {
    c.is_ascii_alphanumeric() || "-_".contains(c)
}

/// Whether the text has a token, or as much of one as a key is long. A file's name such as `neap_token_web` has none.
pub fn has_token(text: &str) -> bool {
    let digits = |rest: &str| rest.chars().take_while(|&c| is_token_digit(c)).count();
    text.split(TOKEN_PREFIX).skip(1).any(|rest| digits(rest) >= DIGITS)
}

/// Blanks all that looks like a key or a token, since a secret may have been pasted anywhere.
pub fn hide_keys(text: &str) -> String {
    let mut parts = text.split(TOKEN_PREFIX);
    let first = parts.next().unwrap_or_default().to_owned();
    let text = parts.fold(first, |text, part| text + "(a token)" + part.trim_start_matches(is_token_digit));
    let hide = |part: &str| {
        let word = part.trim_end_matches('=');
        let before = word.trim_end_matches(|c: char| c.is_ascii_alphanumeric() || "+/".contains(c));
        let is_key = part.ends_with('=') && word.len() - before.len() >= DIGITS;
        if is_key { format!("{before}(a key)") } else { part.into() }
    };
    text.split_inclusive('=').map(hide).collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct PublicKey(pub [u8; 32]);

impl PublicKey {
    /// For a key that `neap fleet` has checked before it signed it. A directory has thousands, and packets wait while a
    /// restarted daemon reads them.
    pub(crate) fn parse_signed(text: &str) -> Option<Self> {
        decode(text).map(Self)
    }

    /// Refuses the few values that would make every shared secret zero.
    pub fn parse(text: &str) -> Option<Self> {
        let key = decode(text)?;
        // They are the points whose order divides eight. A whole key exchange would show that too, at ten times the cost.
        let eightfold = MontgomeryPoint(key).mul_bits_be([true, false, false, false].into_iter());
        (eightfold.0 != [0; 32]).then_some(Self(key))
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&BASE64_STANDARD.encode(self.0))
    }
}

impl TryFrom<String> for PublicKey {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        Self::parse_signed(&text).ok_or("that is no key")
    }
}

impl From<PublicKey> for String {
    fn from(key: PublicKey) -> Self {
        key.to_string()
    }
}

/// It can be neither displayed nor serialised.
#[derive(Clone)]
pub struct PrivateKey {
    pub secret: x25519::StaticSecret,
    pub public: PublicKey,
}

impl PrivateKey {
    pub fn new(bytes: [u8; 32]) -> Self {
        let secret = x25519::StaticSecret::from(bytes);
        Self { public: PublicKey(x25519::PublicKey::from(&secret).to_bytes()), secret }
    }

    /// The error is meant to follow the file's name, and never quotes from the file.
    pub fn load(path: &Path) -> Result<Self, String> {
        Self::load_made_by("neap keygen", path)
    }

    /// The same, for a kind of key that `command` makes.
    pub(crate) fn load_made_by(command: &str, path: &Path) -> Result<Self, String> {
        let unreadable = |error: io::Error| match error.kind() {
            io::ErrorKind::NotFound => {
                format!("does not exist; make it with `{command} {}`", Plain(&path.to_string_lossy()))
            }
            _ => format!("cannot be read: {error}"),
        };
        // Opening a pipe could wait for ever.
        let metadata = fs::metadata(path).map_err(unreadable)?;
        if !metadata.is_file() {
            return Err("is not a file; name one that `neap keygen` made".into());
        }
        if metadata.permissions().mode() & 0o006 != 0 {
            return Err("is open to every user; run `chmod 600` on it".into());
        }
        // It has room for all that is read, as growing would leave a copy behind.
        let mut text = Zeroizing::new(Vec::with_capacity(512));
        File::open(path).and_then(|file| file.take(256).read_to_end(&mut text)).map_err(unreadable)?;
        let key = decode(&String::from_utf8_lossy(&text));
        key.map(Self::new).ok_or("holds no key; it should be one line of 44 characters".into())
    }

    /// Whether someone took this very key for a public one.
    pub fn is_exposed_as(&self, key: PublicKey) -> bool {
        self.secret.as_bytes() == &key.0
    }
}

impl PartialEq for PrivateKey {
    fn eq(&self, other: &Self) -> bool {
        self.public == other.public
    }
}

impl fmt::Debug for PrivateKey {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "the private key of {}", self.public)
    }
}

/// Writes a new private key to `path`, unless there is a file already. Gives the public key of the one there.
pub fn keygen(path: &Path) -> anyhow::Result<PublicKey> {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes)?;
    // Without the package, nothing else has made the default directory. A failure shows below.
    let _ = path.parent().map(fs::create_dir_all);
    match File::options().write(true).create_new(true).mode(0o600).open(path) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        file => file.and_then(|mut file| {
            let written = file.write_all((BASE64_STANDARD.encode(bytes) + "\n").as_bytes());
            written.and_then(|()| neap_sys::disk::settle(path)).inspect_err(|_| drop(fs::remove_file(path)))
        }),
    }
    .with_context(|| format!("cannot write a key to {}", path.display()))?;
    PrivateKey::load(path).map(|key| key.public).map_err(|problem| anyhow!("{} {problem}", path.display()))
}
