//! Which of the prefixes that other nodes announce this host lets into the overlay.
//!
//! The far ends of the tunnels under us are usually reached by the default route, and we are not told their
//! addresses. So without a list from the operator only private space is accepted: no announcement can then
//! draw the Internet, or a tunnel across it, into the overlay.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Arc;

use ipnet::{IpAdd, IpNet};
use neap_core::NodeId;

const fn v4(a: u8, b: u8, c: u8, length: u8) -> IpNet {
    IpNet::new_assert(IpAddr::V4(Ipv4Addr::new(a, b, c, 0)), length)
}

const fn v6(a: u16, b: u16, length: u8) -> IpNet {
    IpNet::new_assert(IpAddr::V6(Ipv6Addr::new(a, b, 0, 0, 0, 0, 0, 0)), length)
}

/// Unspecified, loopback, mapped, link-local and multicast addresses, and the broadcast address.
const UNROUTABLE: [IpNet; 8] = [
    v4(0, 0, 0, 8),
    v4(127, 0, 0, 8),
    v4(169, 254, 0, 16),
    v4(224, 0, 0, 4),
    v4(255, 255, 255, 24),
    v6(0, 0, 64),
    v6(0xfe80, 0, 10),
    v6(0xff00, 0, 8),
];

/// Private, shared, benchmarking and documentation space: none of it is on the Internet.
pub const PRIVATE: [IpNet; 10] = [
    v4(10, 0, 0, 8),
    v4(100, 64, 0, 10),
    v4(172, 16, 0, 12),
    v4(192, 168, 0, 16),
    v4(198, 18, 0, 15),
    v4(192, 0, 2, 24),
    v4(198, 51, 100, 24),
    v4(203, 0, 113, 24),
    v6(0xfc00, 0, 7),
    v6(0x2001, 0xdb8, 32),
];

/// Whether a router may forward packets to the prefix.
#[inline]
pub fn is_routable(prefix: IpNet) -> bool {
    // Packets are asked this too. With shifts, the compiler can work the whole list into the code.
    let is_inside = |network: &IpNet| match (network.addr(), prefix.addr()) {
        (IpAddr::V4(a), IpAddr::V4(b)) => (a.to_bits() ^ b.to_bits()) >> (32 - network.prefix_len()) == 0,
        (IpAddr::V6(a), IpAddr::V6(b)) => (a.to_bits() ^ b.to_bits()) >> (128 - network.prefix_len()) == 0,
        _ => false,
    };
    !UNROUTABLE.iter().any(|network| is_inside(network) && network.prefix_len() <= prefix.prefix_len())
}

/// The longest prefix that stands for "everywhere else". VPNs write that as two /1, or as 2000::/3.
pub const fn longest_default(ipv4: bool) -> u8 {
    if ipv4 { 1 } else { 3 }
}

/// Whether a route to the prefix is a default route.
pub fn is_default(prefix: IpNet) -> bool {
    prefix.prefix_len() <= longest_default(prefix.addr().is_ipv4())
}

/// The prefix and all around it, the longest first.
pub fn outwards(prefix: IpNet) -> impl Iterator<Item = IpNet> + Clone {
    std::iter::successors(Some(prefix), IpNet::supernet)
}

/// The network's first address plus the id, if it reaches that far.
pub fn numbered(network: IpNet, node: NodeId) -> Option<IpAddr> {
    let address: IpAddr = match network.network() {
        IpAddr::V4(first) => first.saturating_add(u32::from(node.0)).into(),
        IpAddr::V6(first) => first.saturating_add(u128::from(node.0)).into(),
    };
    network.contains(&address).then_some(address)
}

/// Who may announce what.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Origins {
    /// Every node may announce its [`numbered`] address in each of these.
    pub by_id: Vec<IpNet>,
    /// And all that lies inside its own.
    pub nodes: BTreeMap<NodeId, Vec<IpNet>>,
    /// And these themselves, but nothing inside them, as an exit node its default routes.
    pub exact: BTreeSet<(NodeId, IpNet)>,
    /// These nodes may announce nothing at all.
    pub revoked: BTreeSet<NodeId>,
}

impl Origins {
    pub fn allow(&self, node: NodeId, prefix: IpNet) -> bool {
        if self.revoked.contains(&node) {
            return false;
        }
        self.by_id.iter().any(|&network| numbered(network, node).map(IpNet::from) == Some(prefix))
            || self.nodes.get(&node).is_some_and(|own| inside(prefix, own))
            || self.exact.contains(&(node, prefix))
    }

    /// Whether both allow the node the same.
    pub fn agree_on(&self, other: &Self, node: NodeId) -> bool {
        let exact = |it: &Self| {
            let from_first = it.exact.range((node, v4(0, 0, 0, 0))..).copied();
            Vec::from_iter(from_first.take_while(|&(owner, _)| owner == node))
        };
        self.by_id == other.by_id
            && self.nodes.get(&node) == other.nodes.get(&node)
            && self.revoked.contains(&node) == other.revoked.contains(&node)
            && exact(self) == exact(other)
    }
}

fn inside(prefix: IpNet, networks: &[IpNet]) -> bool {
    networks.iter().any(|network| network.contains(&prefix))
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Filter {
    /// A prefix must lie inside one of these. `None` stands for private space.
    pub accept: Option<Vec<IpNet>>,
    /// A prefix may not overlap any of these.
    pub protect: Vec<IpNet>,
    /// `None` lets any node announce anything.
    pub origins: Option<Arc<Origins>>,
    /// The networks on the host's other interfaces. A prefix around one is harmless, as the longer match wins.
    pub attached: Vec<IpNet>,
    /// This node's own prefixes that lie inside one of those. Another gateway may announce them too.
    pub served: Vec<IpNet>,
    /// The broadcast addresses of the host's interfaces.
    pub broadcasts: Vec<IpAddr>,
    /// The host's own addresses that belong to a tenant.
    pub in_tenants: Vec<IpAddr>,
    /// Sources that are accepted from any node.
    pub accept_sources: Vec<IpNet>,
    /// The addresses of encrypted peers.
    pub endpoints: BTreeSet<IpAddr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("it is not a routable unicast prefix")]
    Unroutable,
    #[error("it is outside `accept`, which is private address space unless configured")]
    NotAccepted,
    #[error("it overlaps `protect`")]
    Protected,
    #[error("it is inside one of this host's own networks")]
    Attached,
    #[error("it would draw an encrypted peer's endpoint into the overlay")]
    Endpoint,
    #[error("`may_announce` does not give it to that node")]
    Origin,
}

impl Filter {
    /// The filter of a node that announces `own`.
    pub fn announcing(self, own: &[IpNet]) -> Self {
        Self { served: own.iter().copied().filter(|&it| inside(it, &self.attached)).collect(), ..self }
    }

    /// Like [`Self::check`], and also whether it is this node's to announce.
    pub fn check_from(&self, node: NodeId, prefix: IpNet) -> Result<(), Refusal> {
        self.check(prefix).and_then(|()| self.check_origin(node, prefix))
    }

    pub fn check_origin(&self, node: NodeId, prefix: IpNet) -> Result<(), Refusal> {
        self.origins.as_ref().is_none_or(|it| it.allow(node, prefix)).then_some(()).ok_or(Refusal::Origin)
    }

    pub fn check(&self, prefix: IpNet) -> Result<(), Refusal> {
        if !is_routable(prefix) {
            Err(Refusal::Unroutable)
        } else if !inside(prefix, self.accept.as_deref().unwrap_or(&PRIVATE)) {
            Err(Refusal::NotAccepted)
        } else if inside(prefix, &self.protect) {
            Err(Refusal::Protected)
        } else if is_default(prefix) {
            // An exit node's route lies around everything, so the host makes holes in it for what must stay outside.
            Ok(())
        } else if self.protect.iter().any(|kept| prefix.contains(kept)) {
            Err(Refusal::Protected)
        } else if inside(prefix, &self.attached) && !self.served.contains(&prefix) {
            Err(Refusal::Attached)
        } else if self.endpoints.range(prefix.network()..=prefix.broadcast()).any(|&ip| !self.is_attached(ip))
        {
            Err(Refusal::Endpoint)
        } else {
            Ok(())
        }
    }

    /// Whether a prefix that no node has announced may get a guard. That must cost neither the default route nor a tunnel.
    pub fn may_guard(&self, prefix: IpNet) -> bool {
        !is_default(prefix) && matches!(self.check(prefix), Ok(()) | Err(Refusal::Attached))
    }

    /// The networks that an exit node's route must leave to the host.
    pub fn holes(&self) -> impl Iterator<Item = IpNet> {
        self.protect.iter().chain(&UNROUTABLE).copied()
    }

    /// Whether the host reaches the address directly, whatever the overlay announces.
    pub fn is_attached(&self, address: IpAddr) -> bool {
        inside(address.into(), &self.attached)
    }
}
