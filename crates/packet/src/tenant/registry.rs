//! The tenants in force on a node, and their counts. Forwarding threads come here only when the tenants have changed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use neap_core::Count;
use parking_lot::{Mutex, RwLock};

use super::definition::{Tenancy, Tenant};
use super::regions::Regions;
use super::rules::TenantRules;
use super::seen::Seen;
use crate::fragments::Fragments;
use crate::ip::IpPacket;
use crate::tally::Tally;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TenantTotal {
    /// What has entered the overlay at this node.
    pub sent: Count,
    /// What this node has refused, as the ingress, a relay or the egress.
    pub refused: Count,
}

#[derive(Default)]
struct State {
    rules: Arc<TenantRules>,
    changes: u64,
    /// What each of these tenants had counted when the rules came into force.
    earlier: Vec<TenantTotal>,
    /// Each thread's counts since then. A tenant has two places, in the order of [`TenantTotal`]'s fields.
    tallies: Vec<Arc<Tally>>,
}

impl State {
    fn totals(&self) -> Vec<TenantTotal> {
        let mut totals = self.earlier.clone();
        for tally in &self.tallies {
            tally.add_to(totals.iter_mut().flat_map(|it| [&mut it.sent, &mut it.refused]));
        }
        totals
    }
}

pub struct Tenants {
    pub(crate) seen: Seen,
    pub regions: Regions,
    /// It is new after each change of the tenants, and zero while there are none.
    edition: AtomicU64,
    state: Mutex<State>,
    former: RwLock<Vec<Arc<TenantRules>>>,
    /// Where the first fragment of a VXLAN or Geneve datagram leaves its tenant.
    pub(super) fragments: Fragments,
}

impl Default for Tenants {
    fn default() -> Self {
        Self {
            seen: Seen::default(),
            regions: Regions::default(),
            edition: 0.into(),
            state: Mutex::default(),
            former: RwLock::default(),
            fragments: Fragments::new(),
        }
    }
}

impl Tenants {
    /// Puts these tenants in force, from each thread's next packet on. The packet in hand may go uncounted.
    pub fn configure(&self, tenants: &[Tenant]) {
        if self.rules().tenants() == tenants {
            return;
        }
        let rules = TenantRules::new(tenants).into();
        let mut state = self.state.lock();
        let totals: BTreeMap<_, _> =
            state.rules.tenants().iter().map(|it| &it.name).zip(state.totals()).collect();
        let earlier = tenants.iter().map(|it| totals.get(&it.name).copied().unwrap_or_default()).collect();
        *state = State { rules, changes: state.changes + 1, earlier, tallies: Vec::new() };
        self.edition.store(if tenants.is_empty() { 0 } else { state.changes }, Relaxed);
    }

    /// Takes the tenants from before an edit that has cut traffic off. A refused packet is a loss only if they allowed it.
    pub fn set_former(&self, former: Vec<Arc<TenantRules>>) {
        *self.former.write() = former;
    }

    /// Whose the packet was by former tenants that allowed it. That has only its key, as it may be gone.
    pub(super) fn former_owner(&self, packet: &IpPacket<'_>) -> Option<Tenancy> {
        let key = self.former.read().iter().find_map(|it| Some(it.tenancy(it.check(packet).ok()?).key))?;
        Some(Tenancy { key, ..Tenancy::NONE })
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.edition() == 0
    }

    pub fn rules(&self) -> Arc<TenantRules> {
        self.state.lock().rules.clone()
    }

    /// In the order of the tenants.
    pub fn totals(&self) -> Vec<TenantTotal> {
        self.state.lock().totals()
    }

    #[inline]
    pub(super) fn edition(&self) -> u64 {
        self.edition.load(Relaxed)
    }

    /// Gives a thread the edition and the rules in force, and a new tally for them.
    pub(super) fn subscribe(&self) -> (u64, Arc<TenantRules>, Arc<Tally>) {
        let mut state = self.state.lock();
        let tally = Arc::new(Tally::new(2 * state.earlier.len()));
        state.tallies.push(tally.clone());
        (self.edition(), state.rules.clone(), tally)
    }
}
