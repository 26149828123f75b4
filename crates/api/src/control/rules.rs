//! What a daemon says of the rules about paths.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// The counts of one class and tenant, for the packets that enter the overlay at this node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RuleCount {
    pub class: String,
    pub tenant: Option<String>,
    /// A packet counts once for each metered tunnel on its path.
    pub metered_bytes: u64,
    /// Those that had no allowed path.
    pub dropped_packets: u64,
}

/// The rule of some traffic to one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ruling {
    pub class: String,
    /// As the key of that name is written.
    pub metered: String,
    /// The tenants that have a `within`, each with its tags.
    pub within: Vec<(String, Vec<String>)>,
    /// Why there is no allowed path, if there is none.
    pub obstacle: Option<String>,
    /// No path has been looked for yet.
    pub pending: bool,
}

/// Traffic that its rule has dropped within the last minute.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dropped {
    pub node: String,
    pub ago_s: f64,
    /// The source and destination of its last packet.
    pub addresses: [std::net::IpAddr; 2],
    pub rule: Ruling,
}

/// Traffic that is forbidden some paths, as the checks of a drain and of a policy need to know it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Constraint {
    /// Whose traffic it is, in words.
    pub whose: String,
    /// Each node on its way must have a tag from every one of these lists.
    pub within: Vec<Vec<String>>,
    pub never_metered: bool,
    /// The addresses of its two ends. With none, an end may be at any node that has the tags.
    pub from: Vec<IpNet>,
    pub to: Vec<IpNet>,
}
