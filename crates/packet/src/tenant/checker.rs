//! One thread's way to check packets against the tenants in force. It takes no lock.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;

use super::definition::Tenancy;
use super::own_errors;
use super::registry::Tenants;
use super::rules::{TenantRules, Verdict};
use crate::fragments::Fragment;
use crate::ip::IpPacket;
use crate::pair_cache::PairCache;
use crate::tally::Tally;

pub(crate) struct Checker {
    edition: u64,
    rules: Arc<TenantRules>,
    tally: Arc<Tally>,
    /// It is made with the first packet that these rules check, and takes about 1 MB.
    verdicts: Option<PairCache<Verdict, 8192>>,
}

impl Checker {
    #[cold]
    pub fn new(tenants: &Tenants) -> Self {
        let (edition, rules, tally) = tenants.subscribe();
        Self { edition, rules, tally, verdicts: None }
    }

    /// Whose the packet is, or `None` if it is refused.
    #[inline(always)]
    pub fn check(&mut self, tenants: &Tenants, packet: &IpPacket<'_>) -> Option<Tenancy> {
        if tenants.is_empty() { Some(Tenancy::NONE) } else { self.check_by_rules(tenants, packet) }
    }

    /// The same for a packet from the host, whose addresses in tenants are `own`. See [`own_errors`].
    #[inline(always)]
    pub fn check_entering(
        &mut self,
        tenants: &Tenants,
        own: &BTreeSet<IpAddr>,
        packet: &mut IpPacket<'_>,
    ) -> Option<Tenancy> {
        if !own.is_empty() {
            self.refresh(tenants);
            own_errors::fit_source(&self.rules, own, packet);
        }
        self.check(tenants, packet)
    }

    /// Whose the packet is, even if it is refused. It counts nothing.
    pub fn whose(&mut self, tenants: &Tenants, packet: &IpPacket<'_>) -> Tenancy {
        self.refresh(tenants);
        self.rules.tenancy(self.rules.check(packet).unwrap_or_else(|denial| Some(denial.tenant())))
    }

    #[inline(always)]
    fn refresh(&mut self, tenants: &Tenants) {
        if tenants.edition() != self.edition {
            *self = Self::new(tenants);
        }
    }

    #[inline(never)]
    fn check_by_rules(&mut self, tenants: &Tenants, packet: &IpPacket<'_>) -> Option<Tenancy> {
        self.refresh(tenants);
        let verdicts = self.verdicts.get_or_insert_with(PairCache::new);
        let verdict = self.rules.check_with(packet, |vni| {
            let work_out = || self.rules.between([packet.source(), packet.destination()], vni);
            verdicts.recall(vni.unwrap_or(u32::MAX).into(), packet, work_out)
        });
        let tenant =
            verdict.inspect_err(|it| self.tally.count(2 * it.tenant() + 1, packet.bytes().len())).ok()?;
        let fragment = if self.rules.has_vnis() { Fragment::of(packet.view()) } else { None };
        // Only the first fragment has the VNI. Without that one the others are of no use, so they may pass.
        let of_first = fragment.map(|it| {
            tenants.fragments.share([Some(it), None], self.rules.tenancy(tenant).position.into()) as usize
        });
        Some(self.rules.tenancy(tenant.or(of_first)))
    }

    #[inline]
    pub fn count_sent(&self, tenancy: Tenancy, bytes: usize) {
        self.tally.count(2 * usize::from(tenancy.position), bytes);
    }
}
