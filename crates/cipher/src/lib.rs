//! What encrypts data once two nodes have agreed on a secret, be they the ends of a tunnel or of the overlay.
//!
//! Any number of threads may use one [`KeySchedule`] and one [`ReplayWindow`] at once, and none waits for another.

mod schedule;
mod window;
#[allow(unsafe_code)]
mod wiped;

pub use self::schedule::{Cipher, KeySchedule, MESSAGES_PER_KEY, TAG, has_aes};
pub use self::window::{Awaited, ReplayWindow};
pub use self::wiped::Wiped;
