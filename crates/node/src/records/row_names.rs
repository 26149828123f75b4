//! Names the class and the tenant of each block.

use std::collections::BTreeMap;
use std::sync::Arc;

use neap_api::control::sla::OTHER;
use neap_core::Time;
use neap_packet::TenantRules;
use neap_packet::blocks::TenantKey;

use crate::context::Context;

#[derive(Default)]
pub struct RowNames {
    in_force: Arc<TenantRules>,
    /// The tenants in force, and the former ones whose blocks may still be reported.
    tenants: BTreeMap<TenantKey, String>,
}

impl RowNames {
    /// Call it before blocks are named.
    pub fn follow(&mut self, cx: &Context, now: Time) {
        let (rules, traffic) = (cx.plane.traffic.tenants.rules(), &cx.plane.traffic);
        let in_use = traffic.blocks.pairings.sweep(now);
        if let Some(in_use) = &in_use {
            self.tenants.retain(|key, _| in_use.contains(key));
        }
        if in_use.is_some() || !Arc::ptr_eq(&rules, &self.in_force) {
            self.tenants.extend(rules.tenants().iter().map(|it| (TenantKey::of(&it.name), it.name.clone())));
            self.in_force = rules;
        }
    }

    /// The class and the tenant of the blocks with this number. The class is [`OTHER`] if either is not known.
    pub fn of(&self, cx: &Context, number: u16) -> (String, Option<&str>) {
        let (class, tenant) = cx.plane.traffic.blocks.pairings.meaning(number);
        let class = cx.plane.traffic.classes.name_by_number(class);
        match (class, tenant.map(|it| self.tenants.get(&it))) {
            (Some(class), None) => (class, None),
            (Some(class), Some(Some(tenant))) => (class, Some(tenant)),
            _ => (OTHER.into(), None),
        }
    }
}
