//! A tenant as it is configured.

use std::hash::BuildHasher;
use std::num::NonZeroU16;
use std::ops::RangeInclusive;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// No two tenants have a name, an address or a VNI in common. Nodes tell each other their tenants in the serialised form,
/// which is all ASCII.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenant {
    #[serde(skip)]
    pub name: String,
    pub prefixes: Vec<IpNet>,
    /// Its networks inside VXLAN or Geneve.
    pub vnis: Vec<RangeInclusive<u32>>,
    /// Its share of a full tunnel, against those of the other tenants there. It is at least 1.
    pub weight: u16,
    /// The other addresses that it may exchange packets with.
    pub may_reach: Vec<IpNet>,
    /// Unless this is empty, every node that its packets visit has one of these tags. They are in order.
    #[serde(skip)]
    pub within: Vec<String>,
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

/// What classes, queues and counters need to know of a packet's tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tenancy {
    /// The [`name_key`], which stays the same through reloads.
    pub(crate) key: u64,
    pub(crate) weight: u16,
    /// Its position among the tenants in force.
    pub(super) position: u16,
    /// What stands for it in a header.
    pub(crate) number: Option<NonZeroU16>,
}

impl Tenancy {
    /// That of all packets which belong to no tenant.
    pub const NONE: Self = Self { key: 0, weight: 1, position: u16::MAX, number: None };

    #[inline]
    pub(crate) fn is_none(self) -> bool {
        self.key == 0
    }
}
