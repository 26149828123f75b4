//! What the protection of a class has cost and saved.

use neap_core::NoSecondPath;
use serde::{Deserialize, Serialize};

use super::history::Named;

/// The counts of the node at which the packets enter the overlay. Bytes are as on the first tunnel.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Repair {
    /// The class's own packets.
    pub packets: u64,
    pub bytes: u64,
    pub copies: u64,
    pub copy_bytes: u64,
    /// The packets with a copy whose fate the far end has reported.
    pub reported: u64,
    /// Those of them that arrived only as a copy, and those that did not arrive at all.
    pub saved: u64,
    pub lost: u64,
}

/// The counts of one class for one destination. They start again after a minute without traffic.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RouteRepair {
    pub class: String,
    pub node: Named,
    /// Copies are being sent. Without a second path they take the flow's own.
    pub sends_copies: bool,
    /// The nodes after this one, or none and the reason for that.
    pub second_path: Vec<String>,
    pub no_second_path: Option<NoSecondPath>,
    /// The second path drops nearly all copies.
    #[serde(default)]
    pub loses_copies: bool,
    /// The relays that both paths pass.
    pub shared_relays: Vec<String>,
    #[serde(flatten)]
    pub repair: Repair,
}
