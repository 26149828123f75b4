//! One thread's way to check packets against the tenants in force. It takes no lock.

use std::num::NonZeroU16;
use std::sync::Arc;

use super::definition::Tenancy;
use super::own_errors;
use super::regions::Region;
use super::registry::Tenants;
use super::rules::{Denial, TenantRules, Verdict};
use crate::dissect::{Dissection, FlowHeaders};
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
    /// The same for the regions, if any tenant has one.
    regions: Option<PairCache<Region, 2048>>,
}

impl Checker {
    #[cold]
    pub fn new(tenants: &Tenants) -> Self {
        let (edition, rules, tally) = tenants.subscribe();
        Self { edition, rules, tally, verdicts: None, regions: None }
    }

    /// The tenant that has this number in a header.
    pub fn numbered(&mut self, tenants: &Tenants, number: NonZeroU16) -> Tenancy {
        self.refresh(tenants);
        self.rules.numbered(number)
    }

    /// Whose a packet is whose header cannot tell. One that its tenants would refuse is nobody's.
    #[inline(always)]
    pub fn whose(&mut self, tenants: &Tenants, packet: &IpPacket<'_>) -> Tenancy {
        if tenants.is_empty() { Tenancy::NONE } else { self.judge(tenants, packet).unwrap_or(Tenancy::NONE) }
    }

    /// Whose a packet is that enters or leaves the overlay here, or `None` if it is refused.
    #[inline(always)]
    pub fn check(&mut self, tenants: &Tenants, packet: &IpPacket<'_>) -> Option<Tenancy> {
        if tenants.is_empty() {
            return Some(Tenancy::NONE);
        }
        let verdict =
            self.judge(tenants, packet).and_then(|it| self.check_quote(tenants, packet).and(Ok(it)));
        verdict.inspect_err(|it| self.tally.count(2 * it.tenant() + 1, packet.bytes().len())).ok()
    }

    /// The same for a packet from the host, which may first get another source. See [`own_errors`].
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
            own_errors::adopt_too_big(&self.rules, &tenants.seen, packet);
        }
        self.check(tenants, packet)
    }

    /// Whose loss it is if this packet of the host's is dropped, or `None` if it was never to pass. It counts nothing.
    pub fn whose_loss(&mut self, tenants: &Tenants, packet: &IpPacket<'_>) -> Option<Tenancy> {
        self.refresh(tenants);
        self.check_quote(tenants, packet).ok()?;
        match self.rules.check(packet) {
            Ok(tenant) => Some(self.rules.tenancy(tenant)),
            Err(_) => tenants.former_owner(packet),
        }
    }

    /// Where a packet must stay that has just been found to be of this tenant.
    #[inline(always)]
    pub fn region(&mut self, tenants: &Tenants, packet: &IpPacket<'_>, tenancy: Tenancy) -> Region {
        match self.has_regions(tenants) {
            true => self.find_region(tenants, packet, tenancy),
            false => Region::ANYWHERE,
        }
    }

    /// An ICMP error has a part of the packet that it quotes, so it stays where that must too.
    #[inline(never)]
    fn find_region(&mut self, tenants: &Tenants, packet: &IpPacket<'_>, tenancy: Tenancy) -> Region {
        let (rules, ends) = (&*self.rules, || [packet.source(), packet.destination()]);
        let own = || {
            rules
                .tenants()
                .get(usize::from(tenancy.position))
                .into_iter()
                .chain(rules.confining(ends(), None))
        };
        if let Some(quote) = icmp::quote(packet) {
            let quoted = Dissection::of_view(quote).headers();
            let theirs = rules.confining(quoted.outer_addresses(), quoted.wrapper.map(|it| it.vni));
            return tenants.regions.of(own().chain(theirs).map(|it| &it.within));
        }
        let work_out = || tenants.regions.of(own().map(|it| &it.within));
        self.regions.get_or_insert_with(PairCache::new).recall(tenancy.position.into(), packet, work_out)
    }

    /// Whose the packet was that an ICMP error quotes. The error itself is of the tenant at that packet's other end.
    pub fn whose_quote(&self, headers: &FlowHeaders) -> Tenancy {
        let verdict = self.rules.between(headers.outer_addresses(), headers.wrapper.map(|it| it.vni));
        self.rules.tenancy(verdict.unwrap_or_else(|denial| Some(denial.tenant())))
    }

    pub fn has_regions(&self, tenants: &Tenants) -> bool {
        self.rules.has_regions() && !tenants.is_empty()
    }

    /// Narrows a packet's `own` region by that of every tenant whose VNI it, or the packet that it quotes, may be hiding.
    #[cold]
    pub fn region_of_any_vni(&self, tenants: &Tenants, packet: &IpPacket<'_>, own: Region) -> Region {
        let outer = icmp::quote(packet).unwrap_or(packet.view());
        if !self.has_regions(tenants) || !outer.transport().is_later {
            return own;
        }
        let (rules, ends) = (&*self.rules, [outer.source(), outer.destination()]);
        let vnis = rules.tenants().iter().filter_map(|it| it.vnis.first());
        let confining = vnis.flat_map(|it| rules.confining(ends, Some(*it.start())));
        tenants.regions.of(confining.map(|it| &it.within).chain(&tenants.regions.bounds(own)))
    }

    /// An ICMP error about a flow that this node has not seen passes only as any other packet of its sender's would.
    #[inline(always)]
    fn check_quote(&self, tenants: &Tenants, packet: &IpPacket<'_>) -> Result<(), Denial> {
        match icmp::quote(packet) {
            Some(quote) if !tenants.seen.has_flow_of(quote) => {
                self.rules.between([packet.source(), packet.destination()], None).map(drop)
            }
            _ => Ok(()),
        }
    }

    #[inline(always)]
    fn refresh(&mut self, tenants: &Tenants) {
        if tenants.edition() != self.edition {
            *self = Self::new(tenants);
        }
    }

    #[inline(never)]
    fn judge(&mut self, tenants: &Tenants, packet: &IpPacket<'_>) -> Result<Tenancy, Denial> {
        self.refresh(tenants);
        let verdicts = self.verdicts.get_or_insert_with(PairCache::new);
        let tenant = self.rules.check_with(packet, |vni| {
            let work_out = || self.rules.between([packet.source(), packet.destination()], vni);
            verdicts.recall(vni.unwrap_or(u32::MAX).into(), packet, work_out)
        })?;
        let fragment = if self.rules.has_vnis() { Fragment::of(packet.view(), 0) } else { None };
        // Only the first fragment has the VNI. Without that one the others are of no use, so they may pass.
        let of_first = fragment.map(|it| {
            tenants.fragments.share([Some(it), None], self.rules.tenancy(tenant).position.into()) as usize
        });
        Ok(self.rules.tenancy(tenant.or(of_first)))
    }

    #[inline]
    pub fn count_sent(&self, tenancy: Tenancy, bytes: usize) {
        self.tally.count(2 * usize::from(tenancy.position), bytes);
    }
}
