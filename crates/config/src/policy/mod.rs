//! The fleet's policy: what is the same for all nodes, in one file that an administrator's key signs.
//!
//! `signer` has the keys, `envelope` the signatures around the text, `contents` what the text says, `directory`
//! its list of keys and tunnels, `pools` the ids for servers that join by a token, `change` the short form in which an edit travels,
//! `lifted` when a revocation ends, and `succession` when one policy may replace another.

mod change;
mod contents;
mod directory;
mod envelope;
mod lifted;
mod pools;
mod signer;
mod succession;

pub(crate) use self::contents::Lifted;
pub use self::contents::{Member, Policy};
pub use self::directory::{Directory, Leg, Place};
pub use self::envelope::{Endorsement, Format, MAX_PACKED, digest, seal};
pub use self::lifted::OVERLOOKS;
pub(crate) use self::pools::Claims;
pub use self::pools::{Block, Pool};
pub use self::signer::{Signer, SigningKey};
