//! The fleet's policy: what is the same for all nodes, in one file that an administrator's key signs.
//!
//! `signer` has the keys, `envelope` the signatures around the text, and `contents` what the text says.

mod contents;
mod envelope;
mod signer;

pub use self::contents::{Member, Policy};
pub(crate) use self::envelope::{Endorsement, seal};
pub use self::envelope::{MAX_PACKED, digest};
pub use self::signer::{Signer, SigningKey};
