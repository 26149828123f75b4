//! Tells traffic that an edit of the tenants has cut off from traffic that they are meant to refuse.
//!
//! Only the former is a loss for `neap sla`. If an edit refuses any flow that was in use, all packets that the former
//! tenants allowed count as lost. The edit may have been meant, so that ends as it does for a retired network.

use std::collections::BTreeMap;
use std::sync::Arc;

use neap_api::control::errand::FlowEnds;
use neap_api::control::tenants::digest_text;
use neap_core::{Span, Time};
use neap_packet::{FlowHeaders, Tenant, TenantRules};

use super::networks::{IDLE_AFTER, MISSED_FOR, MOST_SAVED};
use super::observed::duration;
use super::observed::flow_ends;
use crate::context::Context;
use crate::saved::SavedTenantUse;

const MOST_FORMER: usize = 4;
/// The state has tenants only if their lists have no more entries than this in all.
const MOST_SAVED_ENTRIES: usize = 2048;

#[derive(Default)]
pub(super) struct TenantEdits {
    /// When each was last seen in use.
    in_use: BTreeMap<FlowEnds, Time>,
    /// When some last found no room there.
    crowded: Option<Time>,
    /// The tenants in force, and their digest.
    present: Arc<TenantRules>,
    digest: Option<String>,
    /// The tenants before the latest edits, the oldest first, each with the time until which it counts.
    former: Vec<(Arc<TenantRules>, Time)>,
    /// The node refuses its own traffic only for want of a policy.
    is_uninstructed: bool,
}

fn if_few(rules: &TenantRules) -> Vec<Tenant> {
    let entries = rules.tenants().iter().map(|it| 1 + it.prefixes.len() + it.vnis.len() + it.may_reach.len());
    if entries.sum::<usize>() <= MOST_SAVED_ENTRIES { rules.tenants().to_vec() } else { Vec::new() }
}

impl TenantEdits {
    pub fn new(cx: &Context, now: Time, saved: Option<SavedTenantUse>) -> Self {
        let Some(SavedTenantUse { digest, tenants, former_tenants, flows, has_more_flows, missed_until }) =
            saved
        else {
            return Self::default();
        };
        let left = missed_until.and_then(|it| it.duration_since(cx.wall).as_secs().try_into().ok());
        Self {
            in_use: flows.into_iter().map(|it| (it, now)).collect(),
            crowded: has_more_flows.then_some(now),
            present: TenantRules::new(&tenants).into(),
            digest: Some(digest),
            former: Vec::from_iter(
                left.map(|it| {
                    (TenantRules::new(&former_tenants).into(), now + Span::secs(it).min(MISSED_FOR))
                }),
            ),
            ..Self::default()
        }
    }

    /// Takes a flow that has been sent. Says whether what is saved has changed.
    pub fn note(&mut self, now: Time, flow: &FlowHeaders) -> bool {
        let ends = flow_ends(flow);
        if self.in_use.len() < MOST_SAVED || self.in_use.contains_key(&ends) {
            self.in_use.insert(ends, now).is_none()
        } else {
            self.crowded.replace(now).is_none()
        }
    }

    /// Takes the tenants that are in force now.
    pub fn follow(&mut self, cx: &Context, now: Time, is_uninstructed: bool) {
        let last = std::mem::replace(&mut self.present, cx.plane.traffic.tenants.rules());
        let digest = self.present.digest().map(digest_text).unwrap_or_default();
        if self.digest.replace(digest.clone()).is_some_and(|it| it != digest) {
            // The oldest are the likeliest to be from before a slip.
            self.former.truncate(MOST_FORMER - 1);
            self.former.push((last, now + MISSED_FOR));
        }
        self.is_uninstructed = is_uninstructed;
        self.publish(cx);
    }

    /// Forgets what is too old. Says whether what is saved has changed.
    pub fn tidy(&mut self, cx: &Context, now: Time) -> bool {
        let idle = self.in_use.extract_if(.., |_, last| now - *last >= IDLE_AFTER).count();
        let has_room = self.crowded.take_if(|it| now - *it >= IDLE_AFTER).is_some();
        let has_ended = self.former.extract_if(.., |it| now >= it.1).count() > 0;
        if has_ended {
            self.publish(cx);
        }
        idle > 0 || has_room || has_ended
    }

    fn publish(&self, cx: &Context) {
        let may_cut = self.crowded.is_some()
            || self.in_use.keys().any(|&(addresses, vni)| self.present.between(addresses, vni).is_err());
        let former = self.former.iter().filter(|_| may_cut).map(|it| it.0.clone());
        cx.plane.traffic.tenants.set_former(former.chain(self.is_uninstructed.then(Arc::default)).collect());
    }

    pub fn to_save(&self, cx: &Context, now: Time) -> Option<SavedTenantUse> {
        Some(SavedTenantUse {
            digest: self.digest.clone().filter(|_| !self.in_use.is_empty() || self.crowded.is_some())?,
            tenants: if_few(&self.present),
            former_tenants: self.former.first().map(|it| if_few(&it.0)).unwrap_or_default(),
            flows: self.in_use.keys().copied().collect(),
            has_more_flows: self.crowded.is_some(),
            missed_until: self.former.last().and_then(|it| cx.wall.checked_add(duration(it.1 - now)).ok()),
        })
    }
}
