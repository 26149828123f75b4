//! What the node remembers of the nodes that it has sent its own traffic to.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;
use jiff::Timestamp;
use neap_api::control::errand::FlowEnds;
use neap_packet::Tenant;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SavedFarEnds {
    /// By id, the site of each node that has had traffic lately.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub far_sites: BTreeMap<String, String>,
    /// By id, the rest of what is known of those.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub far_uses: BTreeMap<String, FarUse>,
    /// The oldest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub former_far_ends: Vec<FarPlace>,
    /// The prefixes that no node has served since a start without state, so that any of them may be in use.
    #[serde(rename = "unexplained_prefixes", default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unexplained: BTreeSet<IpNet>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tenant_use: Option<SavedTenantUse>,
}

/// What tells the next run whether its tenants cut traffic off.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SavedTenantUse {
    /// That of the tenants in force. It is empty if there are none.
    pub digest: String,
    /// Those tenants, and the ones before the latest edits. Too many are left out, and so seem to have allowed everything.
    pub tenants: Vec<Tenant>,
    pub former_tenants: Vec<Tenant>,
    /// Some of those that have been in use lately.
    pub flows: Vec<FlowEnds>,
    pub has_more_flows: bool,
    /// Until when the traffic counts as lost that the last edit has cut off.
    pub missed_until: Option<Timestamp>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct FarUse {
    pub name: String,
    pub classes: BTreeSet<String>,
    /// Its prefixes that have had traffic, each with one of the addresses that it went to.
    pub networks: BTreeMap<IpNet, IpAddr>,
}

/// The site that the traffic to a node and its networks has counted under.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct FarPlace {
    pub id: u16,
    pub name: String,
    pub site: String,
    pub networks: BTreeSet<IpNet>,
    pub until: Timestamp,
}
