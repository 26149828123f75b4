//! What working tunnels show of the overlay's networks around their far ends.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};

use ipnet::IpNet;

/// Each address beyond a router at which a tunnel has worked, with the host's own address at that time.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TunnelEnds(pub BTreeSet<(IpAddr, IpAddr)>);

impl TunnelEnds {
    /// The addresses from which the host has reached peers in the prefix.
    pub fn sources(&self, prefix: IpNet) -> impl Iterator<Item = IpAddr> {
        let from_first = self.0.range((prefix.network(), Ipv4Addr::UNSPECIFIED.into())..);
        from_first.take_while(move |it| prefix.contains(&it.0)).map(|it| it.1)
    }

    /// Whether tunnels lead into the prefix from outside it. They then pass it by, and it can stay in the overlay.
    pub fn pass(&self, prefix: IpNet) -> bool {
        self.sources(prefix).next().is_some() && !self.lie_in(prefix, |_| true)
    }

    /// Whether the prefix holds both ends of a tunnel. It is then the host's own network, for as long as the host has its end.
    pub fn lie_in(&self, prefix: IpNet, is_own: impl Fn(IpAddr) -> bool) -> bool {
        self.sources(prefix).any(|it| prefix.contains(&it) && is_own(it))
    }
}
