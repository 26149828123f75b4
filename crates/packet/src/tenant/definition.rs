//! A tenant as it is configured.

use std::hash::BuildHasher;
use std::ops::RangeInclusive;

use ipnet::IpNet;

/// No two tenants have a name, an address or a VNI in common.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tenant {
    pub name: String,
    pub prefixes: Vec<IpNet>,
    /// Its networks inside VXLAN or Geneve.
    pub vnis: Vec<RangeInclusive<u32>>,
    /// Its share of a full tunnel, against those of the other tenants there. It is at least 1.
    pub weight: u16,
    /// The other addresses that it may exchange packets with.
    pub may_reach: Vec<IpNet>,
}

impl Tenant {
    /// Whether any address in the prefix is this tenant's.
    pub fn has_part_of(&self, prefix: IpNet) -> bool {
        self.prefixes.iter().any(|own| own.contains(&prefix) || prefix.contains(own))
    }
}

/// The number by which classes match the tenant of this name. Zero stands for no tenant.
pub(crate) fn name_key(name: &str) -> u64 {
    foldhash::quality::FixedState::default().hash_one(name) | 1
}
