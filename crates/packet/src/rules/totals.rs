//! What each class and tenant has sent by metered tunnels, and has had dropped by its rule. Only the ingress knows both.

use std::collections::BTreeMap;
use std::net::IpAddr;

use neap_core::{NodeId, Span, Time};
use parking_lot::Mutex;

use super::Terms;
use crate::class::{ClassId, Classes};
use crate::tenant::{Tenancy, Tenants, name_key};

const REMEMBERED_FOR: Span = Span::secs(60);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RuleTotal {
    /// A packet counts once for each metered tunnel on its path.
    pub metered_bytes: u64,
    pub dropped_packets: u64,
}

impl RuleTotal {
    fn add(&mut self, more: Self) {
        self.metered_bytes += more.metered_bytes;
        self.dropped_packets += more.dropped_packets;
    }
}

/// By the class, and the key of the tenant's name.
type Counts = BTreeMap<(ClassId, u64), RuleTotal>;

/// Traffic that its rule has dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Dropping {
    pub dest: NodeId,
    pub class: ClassId,
    pub terms: Terms,
}

/// Each has the time of its last packet, and that one's source and destination.
type Droppings = BTreeMap<Dropping, (Time, [IpAddr; 2])>;

#[derive(Default)]
pub struct RuleTotals {
    counts: Mutex<Counts>,
    droppings: Mutex<Droppings>,
}

impl RuleTotals {
    /// Those of the last minute.
    pub fn droppings(&self, now: Time) -> Droppings {
        let mut droppings = self.droppings.lock();
        droppings.retain(|_, (at, _)| now - *at < REMEMBERED_FOR);
        droppings.clone()
    }

    /// How many of the host's packets their rules have dropped.
    pub fn dropped_packets(&self) -> u64 {
        self.counts.lock().values().map(|it| it.dropped_packets).sum()
    }

    /// By the names of the class and of the tenant, if there is one. Tenants that are gone are left out.
    pub fn read(
        &self,
        classes: &Classes,
        tenants: &Tenants,
    ) -> BTreeMap<(String, Option<String>), RuleTotal> {
        let (counts, rules) = (self.counts.lock().clone(), tenants.rules());
        let listed = rules.tenants().iter().take_while(|_| !counts.is_empty());
        let names = listed.map(|it| (name_key(&it.name), Some(&it.name)));
        let names = BTreeMap::from_iter(names.chain([(Tenancy::NONE.key, None)]));
        let mut totals = BTreeMap::<_, RuleTotal>::new();
        for ((class, tenant), total) in counts {
            if let Some(tenant) = names.get(&tenant) {
                totals.entry((classes.name(class), tenant.cloned())).or_default().add(total);
            }
        }
        totals
    }
}

/// One thread's counts in its present batch.
#[derive(Default)]
pub(crate) struct RuleTally(Counts, Droppings);

impl RuleTally {
    #[inline(never)]
    pub fn of(&mut self, class: ClassId, tenancy: Tenancy) -> &mut RuleTotal {
        self.0.entry((class, tenancy.key)).or_default()
    }

    pub fn note(&mut self, now: Time, dropping: Dropping, ends: [IpAddr; 2]) {
        self.1.insert(dropping, (now, ends));
    }

    #[inline]
    pub fn flush(&mut self, totals: &RuleTotals) {
        if !self.0.is_empty() {
            let mut shared = totals.counts.lock();
            std::mem::take(&mut self.0)
                .into_iter()
                .for_each(|(key, it)| shared.entry(key).or_default().add(it));
            totals.droppings.lock().extend(std::mem::take(&mut self.1));
        }
    }
}
