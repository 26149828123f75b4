//! Decides whether a packet may pass, and whose it is. The answer depends on nothing but the tenants and the packet.

use std::net::IpAddr;
use std::num::NonZeroU16;

use super::definition::{Tenancy, Tenant, name_key};
use super::numbers::Numbers;
use crate::dissect::{Vni, vni_of};
use crate::filter::is_default;
use crate::icmp;
use crate::ip::{IpPacket, mix};
use crate::ranges::{Ranges, number};

/// Why a packet may not pass. Tenants are given by their positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Denial {
    /// The tenant has one end, and the other end's address is neither its own nor in its `may_reach`.
    NotListed { tenant: usize },
    /// The tenant has one end of a VXLAN or Geneve datagram, whose VNI is another tenant's or cannot be seen.
    ForeignVni { tenant: usize },
    /// The tenant has sent an ICMP error about a packet that was neither to it nor from it.
    ForeignError { tenant: usize },
}

impl Denial {
    pub fn tenant(self) -> usize {
        let (Self::NotListed { tenant } | Self::ForeignVni { tenant } | Self::ForeignError { tenant }) = self;
        tenant
    }
}

/// The tenant that a packet belongs to, if any, or why it may not pass.
pub(super) type Verdict = Result<Option<usize>, Denial>;

/// Finds the tenant that has a number.
#[derive(Default)]
struct Owners {
    /// The last number of each range, in order.
    lasts: Vec<u128>,
    /// The first number of each range, and its tenant.
    ranges: Vec<(u128, usize)>,
}

impl Owners {
    fn new(sets: impl Iterator<Item = Ranges>) -> Self {
        let owned =
            |(tenant, set): (_, Ranges)| set.0.into_iter().map(move |(first, last)| (last, (first, tenant)));
        let mut all: Vec<_> = sets.enumerate().flat_map(owned).collect();
        all.sort_unstable();
        let (lasts, ranges) = all.into_iter().unzip();
        Self { lasts, ranges }
    }

    fn of(&self, number: u128) -> Option<usize> {
        let &(first, tenant) = self.ranges.get(self.lasts.partition_point(|&last| last < number))?;
        (first <= number).then_some(tenant)
    }
}

/// A tenant's `may_reach`.
struct Reach {
    /// This holds for addresses in no tenant.
    all: Ranges,
    /// This holds for other tenants' addresses. It leaves default routes out, or all who may use an exit would reach
    /// each other.
    named: Ranges,
}

/// A set of tenants, ready for look-ups.
#[derive(Default)]
pub struct TenantRules {
    tenants: Vec<Tenant>,
    tenancies: Vec<Tenancy>,
    numbers: Numbers,
    reaches: Vec<Reach>,
    addresses: Owners,
    vnis: Owners,
    digest: Option<u64>,
    has_regions: bool,
}

impl TenantRules {
    pub fn new(tenants: &[Tenant]) -> Self {
        let reach = |Tenant { may_reach, .. }: &Tenant| {
            let named: Vec<_> = may_reach.iter().copied().filter(|&it| !is_default(it)).collect();
            Reach { all: Ranges::of_prefixes(may_reach), named: Ranges::of_prefixes(&named) }
        };
        let numbers = Numbers::new(tenants);
        let tenancy = |(it, position): (&Tenant, u16)| Tenancy {
            key: name_key(&it.name),
            weight: it.weight,
            position,
            number: numbers.of(position.into()),
        };
        let digest = |it: &Tenant| {
            let Reach { all, named } = reach(it);
            let sets = [Ranges::of_prefixes(&it.prefixes), Ranges::of(&it.vnis), all, named];
            let numbers = sets.iter().flat_map(|set| [set.0.len() as u128].into_iter().chain(set.edges()));
            let tags = it.within.iter().flat_map(|tag| tag.bytes().chain([0])).map(u64::from);
            let words = numbers.flat_map(|it| [(it >> 64) as u64, it as u64]).chain(tags);
            words.fold(mix(1 << 16, it.weight.into()), mix)
        };
        Self {
            tenants: tenants.to_vec(),
            tenancies: tenants.iter().zip(0..).map(tenancy).collect(),
            numbers,
            reaches: tenants.iter().map(reach).collect(),
            addresses: Owners::new(tenants.iter().map(|it| Ranges::of_prefixes(&it.prefixes))),
            vnis: Owners::new(tenants.iter().map(|it| Ranges::of(&it.vnis))),
            digest: tenants.iter().map(digest).reduce(u64::wrapping_add),
            has_regions: tenants.iter().any(|it| !it.within.is_empty()),
        }
    }

    pub fn tenants(&self) -> &[Tenant] {
        &self.tenants
    }

    /// Nodes compare their tenants by this, so it must be the same in every version. It ignores names and order.
    pub fn digest(&self) -> Option<u64> {
        self.digest
    }

    #[inline]
    pub fn tenancy(&self, tenant: Option<usize>) -> Tenancy {
        tenant.and_then(|it| self.tenancies.get(it)).map_or(Tenancy::NONE, |&it| it)
    }

    /// The tenant that has this number in a header.
    pub(super) fn numbered(&self, number: NonZeroU16) -> Tenancy {
        self.tenancy(self.numbers.tenant(number))
    }

    pub fn owner(&self, address: IpAddr) -> Option<usize> {
        self.addresses.of(number(address))
    }

    pub fn vni_owner(&self, vni: u32) -> Option<usize> {
        self.vnis.of(vni.into())
    }

    /// Whether any tenant has a `within`.
    #[inline]
    pub fn has_regions(&self) -> bool {
        self.has_regions
    }

    /// The tenants whose `within` holds for a flow with these addresses and this VNI.
    pub fn confining(&self, ends: [IpAddr; 2], vni: Option<u32>) -> impl Iterator<Item = &Tenant> {
        let [from, to] = ends.map(|it| self.owner(it));
        let owners = [
            from,
            to.filter(|_| to != from),
            vni.filter(|_| from.or(to).is_none()).and_then(|it| self.vni_owner(it)),
        ];
        owners.into_iter().flatten().map(|it| &self.tenants[it]).filter(|it| !it.within.is_empty())
    }

    pub(super) fn has_vnis(&self) -> bool {
        !self.vnis.lasts.is_empty()
    }

    pub fn check(&self, packet: &IpPacket<'_>) -> Verdict {
        self.check_with(packet, |vni| self.between([packet.source(), packet.destination()], vni))
    }

    /// The same, for a caller that may remember what [`Self::between`] says of the packet's addresses and a VNI.
    #[inline(always)]
    pub(super) fn check_with(
        &self,
        packet: &IpPacket<'_>,
        between: impl FnOnce(Option<u32>) -> Verdict,
    ) -> Verdict {
        if let Some(quoted) = icmp::quoted_addresses(packet) {
            return self.check_error([packet.source(), packet.destination()], quoted);
        }
        let vni = if self.has_vnis() { vni_of(packet) } else { Vni::None };
        match (between(if let Vni::Is(vni) = vni { Some(vni) } else { None })?, vni) {
            (Some(tenant), Vni::CutOff) => Err(Denial::ForeignVni { tenant }),
            (tenant, _) => Ok(tenant),
        }
    }

    /// The verdict on a flow with this source and destination, and the VNI that they carry. It belongs to the source's
    /// tenant, or else the destination's, or else the VNI's.
    pub fn between(&self, ends: [IpAddr; 2], vni: Option<u32>) -> Verdict {
        let owners @ [from, to] = ends.map(|it| self.owner(it));
        if from != to {
            self.check_listed(from, ends[1], to)?;
            self.check_listed(to, ends[0], from)?;
        }
        let inside = vni.and_then(|vni| self.vni_owner(vni));
        // A tenant that may reach a host could otherwise put frames into another's network there.
        match owners.into_iter().flatten().find(|&it| inside.is_some_and(|inside| it != inside)) {
            Some(tenant) => Err(Denial::ForeignVni { tenant }),
            None => Ok(from.or(to).or(inside)),
        }
    }

    fn check_listed(
        &self,
        tenant: Option<usize>,
        address: IpAddr,
        owner: Option<usize>,
    ) -> Result<(), Denial> {
        let Some(tenant) = tenant else { return Ok(()) };
        let Reach { all, named } = &self.reaches[tenant];
        let is_listed = if owner.is_some() { named } else { all }.contains(number(address));
        if is_listed { Ok(()) } else { Err(Denial::NotListed { tenant }) }
    }

    /// Any router on a packet's way may send an error about it, so an error goes by the packet that it quotes. That is
    /// also all that its receiver acts on.
    #[cold]
    fn check_error(&self, [from, to]: [IpAddr; 2], quoted: [IpAddr; 2]) -> Verdict {
        if quoted[0] != to {
            self.between([from, to], None)?;
        }
        match self.owner(from) {
            Some(tenant) if quoted.iter().all(|&it| self.owner(it) != Some(tenant)) => {
                Err(Denial::ForeignError { tenant })
            }
            _ => self.between([quoted[1], quoted[0]], None),
        }
    }
}
