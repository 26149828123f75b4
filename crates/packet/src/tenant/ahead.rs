//! Lets an ingress foresee what the relays on its way will refuse, while some node's tenants differ from its own.
//!
//! Such a packet keeps to the vector, for the relay to refuse and count, and is left out of the watch on paths. A copy or
//! a detour would lead it round the only node that checks it, and its loss would make a sound path seem dark.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use neap_core::NodeId;
use parking_lot::Mutex;

use super::rules::TenantRules;
use crate::ip::IpPacket;

/// For each destination whose path has been looked into, the tenants that relays on it have and this node lacks.
pub type RelayTenants = BTreeMap<NodeId, Vec<RelayRules>>;

pub enum RelayRules {
    Known(Arc<TenantRules>),
    /// The relay had these, and has yet to tell its present ones.
    Outdated(Arc<TenantRules>),
    Unknown,
}

impl RelayRules {
    pub fn known(&self) -> Option<&TenantRules> {
        if let Self::Known(rules) = self { Some(rules) } else { None }
    }
}

/// What the relays will do with a packet. The worst is the greatest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Outlook {
    Passes,
    /// A relay has not told its tenants, so the packet gets no copy.
    Unknown,
    /// The path is still being looked into, so the packet takes no detour either.
    Awaited,
    Refused,
}

#[derive(Default)]
pub struct TenantsAhead {
    /// It is new after each change, and zero while no node's tenants differ.
    edition: AtomicU64,
    /// The number of changes, and the latest.
    latest: Mutex<(u64, Arc<RelayTenants>)>,
}

impl TenantsAhead {
    /// `None` says that no node has other tenants than this one.
    pub fn publish(&self, tenants: Option<RelayTenants>) {
        let mut latest = self.latest.lock();
        self.edition.store(tenants.as_ref().map_or(0, |_| latest.0 + 1), Relaxed);
        *latest = (latest.0 + 1, tenants.unwrap_or_default().into());
    }

    /// Whether a relay on the way to `dest` is known to refuse packets between these addresses.
    pub fn refuse(&self, dest: NodeId, ends: [IpAddr; 2]) -> bool {
        let tenants = self.latest.lock().1.clone();
        tenants
            .get(&dest)
            .into_iter()
            .flatten()
            .filter_map(RelayRules::known)
            .any(|it| it.between(ends, None).is_err())
    }
}

/// One thread's copy of the [`TenantsAhead`].
#[derive(Default)]
pub(crate) struct Lookout {
    edition: u64,
    tenants: Arc<RelayTenants>,
}

impl Lookout {
    #[inline(always)]
    pub fn outlook(&mut self, ahead: &TenantsAhead, dest: NodeId, packet: &IpPacket<'_>) -> Outlook {
        if ahead.edition.load(Relaxed) == 0 { Outlook::Passes } else { self.work_out(ahead, dest, packet) }
    }

    #[cold]
    fn work_out(&mut self, ahead: &TenantsAhead, dest: NodeId, packet: &IpPacket<'_>) -> Outlook {
        if ahead.edition.load(Relaxed) != self.edition {
            (self.edition, self.tenants) = ahead.latest.lock().clone();
        }
        let Some(relays) = self.tenants.get(&dest) else { return Outlook::Awaited };
        let outlooks = relays.iter().map(|rules| match rules {
            RelayRules::Known(rules) => rules.check(packet).map_or(Outlook::Refused, |_| Outlook::Passes),
            RelayRules::Outdated(rules) if rules.check(packet).is_err() => Outlook::Awaited,
            _ => Outlook::Unknown,
        });
        outlooks.max().unwrap_or(Outlook::Passes)
    }
}
