//! One thread's way to check packets against the tenants in force. It takes no lock.

use std::sync::Arc;

use neap_core::NodeId;

use super::definition::Tenancy;
use super::registry::Tenants;
use super::rules::{Denial, TenantRules, Verdict};
use super::{own_errors, stray_errors};
use crate::fragments::Fragment;
use crate::icmp;
use crate::ip::IpPacket;
use crate::pair_cache::PairCache;
use crate::tally::Tally;
use crate::view::View;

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

    /// The same for a packet from the host. See [`own_errors`] and [`stray_errors`].
    #[inline(always)]
    pub fn check_entering(
        &mut self,
        tenants: &Tenants,
        view: View<'_>,
        packet: &mut IpPacket<'_>,
    ) -> Option<Tenancy> {
        if !tenants.is_empty() && icmp::quote(packet).is_some() {
            self.refresh(tenants);
            own_errors::fit_source(&self.rules, &view.prefixes.in_tenants, packet);
            own_errors::adopt_too_big(&self.rules, &tenants.delivered, packet);
            if let Err(denial) = stray_errors::check(&self.rules, &tenants.delivered, view, packet) {
                self.count_refused(denial, packet);
                return None;
            }
        }
        self.check(tenants, packet)
    }

    /// The same for a packet for the host, which entered the overlay at `ingress`.
    #[inline(always)]
    pub fn check_leaving(
        &mut self,
        tenants: &Tenants,
        view: View<'_>,
        ingress: NodeId,
        packet: &IpPacket<'_>,
    ) -> Option<Tenancy> {
        let tenancy = self.check(tenants, packet)?;
        if !tenancy.is_none()
            && icmp::quote(packet).is_some()
            && let Err(denial) = stray_errors::check_leaving(&self.rules, view, ingress, packet)
        {
            self.count_refused(denial, packet);
            return None;
        }
        Some(tenancy)
    }

    /// Whose loss it is if this packet of the host's is dropped, or `None` if it was never to pass. It counts nothing.
    pub fn whose_loss(
        &mut self,
        tenants: &Tenants,
        view: View<'_>,
        packet: &IpPacket<'_>,
    ) -> Option<Tenancy> {
        self.refresh(tenants);
        stray_errors::check(&self.rules, &tenants.delivered, view, packet).ok()?;
        match self.rules.check(packet) {
            Ok(tenant) => Some(self.rules.tenancy(tenant)),
            Err(denial) => tenants.used_to_allow(packet).then(|| self.rules.tenancy(Some(denial.tenant()))),
        }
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
        let tenant = verdict.inspect_err(|it| self.count_refused(*it, packet)).ok()?;
        let fragment = if self.rules.has_vnis() { Fragment::of(packet.view()) } else { None };
        // Only the first fragment has the VNI. Without that one the others are of no use, so they may pass.
        let of_first = fragment.map(|it| {
            tenants.fragments.share([Some(it), None], self.rules.tenancy(tenant).position.into()) as usize
        });
        Some(self.rules.tenancy(tenant.or(of_first)))
    }

    fn count_refused(&self, denial: Denial, packet: &IpPacket<'_>) {
        self.tally.count(2 * denial.tenant() + 1, packet.bytes().len());
    }

    #[inline]
    pub fn count_sent(&self, tenancy: Tenancy, bytes: usize) {
        self.tally.count(2 * usize::from(tenancy.position), bytes);
    }
}
