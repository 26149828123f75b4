//! What a daemon says of sealing from end to end.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A running node that is told to seal accepts unsealed packets for this long, so that the others can be told too.
pub const STRICT_AFTER: Duration = Duration::from_secs(20);

/// The state of a node that seals, or is beginning to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct SealingStatus {
    /// It sends and accepts nothing unsealed.
    pub strict: bool,
    /// Its own file says so, and so it seals whatever policy it is given.
    pub by_file: bool,
    /// The nodes for which it has a key.
    pub sessions: usize,
    /// The names of those that it has lately called in vain.
    pub unanswered: Vec<String>,
    /// Why it can have no session with any node.
    pub problem: Option<String>,
}

/// How packets for one node are sealed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum Session {
    /// The key in use was agreed so long ago.
    Agreed {
        age_s: f64,
    },
    /// The next packet will start a handshake.
    Idle,
    Unanswered,
    Impossible {
        why: String,
    },
}

/// Totals since the start.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct SealingCounters {
    /// The handshakes from end to end in which this node has called or answered.
    pub sealing_handshakes: u64,
    /// The messages of such handshakes that were malformed or not authentic.
    pub forged_handshakes: u64,
}
