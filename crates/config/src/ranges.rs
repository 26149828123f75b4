//! The overlay's declared address space, which a host keeps off its own routes whoever announces what.

use std::collections::BTreeSet;
use std::fs;
use std::net::{IpAddr, ToSocketAddrs};

use ipnet::IpNet;
use neap_api::text::Plain;
use neap_packet::{closest_around, is_default};

use crate::config::Config;
use crate::peer::PeerKind;
use crate::source::{Error, Source, Text};
use crate::values::{network, routable};

/// The second has the servers behind systemd's local one.
const RESOLVERS: [&str; 2] = ["/etc/resolv.conf", "/run/systemd/resolve/resolv.conf"];

/// The networks that lie inside no other, and the rest.
pub(crate) fn nesting(networks: &[IpNet]) -> (Vec<IpNet>, Vec<IpNet>) {
    let all = BTreeSet::from_iter(networks.iter().copied());
    all.iter().partition(|it| it.supernet().and_then(|around| closest_around(&all, around)).is_none())
}

fn pieces(mut rest: Vec<IpNet>, holes: &[IpNet]) -> BTreeSet<IpNet> {
    let mut pieces = BTreeSet::new();
    while let Some(range) = rest.pop() {
        if holes.iter().any(|hole| hole.contains(&range)) {
            continue;
        }
        match holes.iter().any(|hole| range.contains(hole)) {
            true => rest.extend(range.subnets(range.prefix_len() + 1).into_iter().flatten()),
            false => _ = pieces.insert(range),
        }
    }
    pieces
}

impl Config {
    /// The `seed_ranges`, unless the node has a policy that knows it.
    pub fn seeds_in_force(&self) -> &[IpNet] {
        if self.policy.is_none() || self.lacks_its_networks() { &self.seed_ranges } else { &[] }
    }

    /// The ranges in force, as they are written.
    pub fn declared_ranges(&self) -> BTreeSet<IpNet> {
        self.ranges.iter().copied().chain(nesting(self.seeds_in_force()).0).collect()
    }

    /// The ranges in force, or their pieces around the networks in `protect`.
    pub fn sealed_ranges(&self) -> BTreeSet<IpNet> {
        let seeds = if self.seeds_in_force().is_empty() { BTreeSet::new() } else { self.seed_pieces() };
        &self.unprotected(self.ranges.clone()) | &seeds
    }

    /// The `seed_ranges`, or their pieces around this node's networks and those in `protect`.
    pub fn seed_pieces(&self) -> BTreeSet<IpNet> {
        let (outer, own) = nesting(&self.seed_ranges);
        pieces(outer, &[&own[..], &self.filter.protect].concat())
    }

    /// The networks, or their pieces around those in `protect`.
    pub fn unprotected(&self, networks: Vec<IpNet>) -> BTreeSet<IpNet> {
        pieces(networks, &self.filter.protect)
    }

    /// Names the peers and name servers that this host finds inside the ranges. It looks up the peers' names.
    pub fn range_warnings(&self) -> Vec<String> {
        let ranges = self.sealed_ranges();
        if ranges.is_empty() {
            return Vec::new();
        }
        let mut needed = Vec::new();
        for peer in &self.peers {
            let PeerKind::Encrypted { endpoint: Some(endpoint), .. } = &peer.kind else { continue };
            let found = (endpoint.host.as_str(), endpoint.port).to_socket_addrs().into_iter().flatten();
            needed.extend(found.map(|it| (format!("peer {}", Plain(&peer.name)), it.ip())));
        }
        let resolvers = RESOLVERS.map(|file| fs::read_to_string(file).unwrap_or_default()).join("\n");
        let servers = resolvers.lines().filter_map(|it| it.strip_prefix("nameserver")?.trim().parse().ok());
        needed.extend(BTreeSet::from_iter(servers).into_iter().map(|it| ("a name server".into(), it)));
        let warning = |(who, address): (String, IpAddr)| {
            let range = ranges.iter().find(|it| it.contains(&address) && !self.is_own(address))?;
            Some(format!(
                "{who} is at {address}, in the range {range}; if this host reaches that network by its default route, \
                 list it in `protect`"
            ))
        };
        needed.into_iter().filter_map(warning).collect()
    }

    /// Whether the configuration says that this host reaches the address by its own routes.
    fn is_own(&self, address: IpAddr) -> bool {
        let own = [&self.filter.protect, &self.announce, &self.announce_via_default];
        own.into_iter().flatten().any(|it| !is_default(*it) && it.contains(&address))
    }

    /// Fails if the range holds the address of a peer, outside the networks that this host reaches by its own routes.
    pub(crate) fn check_range(&self, range: IpNet) -> Result<IpNet, String> {
        for peer in &self.peers {
            let PeerKind::Encrypted { endpoint: Some(endpoint), .. } = &peer.kind else { continue };
            let Some(address) = endpoint.literal().map(|it| it.ip()) else { continue };
            if range.contains(&address) && !self.is_own(address) {
                return Err(format!(
                    "holds {address}, where {} calls its peer {}; narrow the range, or list the peer's network in `protect`",
                    Plain(&self.name),
                    Plain(&peer.name)
                ));
            }
        }
        Ok(range)
    }
}

impl Source<'_> {
    pub(crate) fn ranges(&self, raw: &[Text]) -> Result<Vec<IpNet>, Error> {
        self.list("ranges", raw, |text| match routable(network(text)?)? {
            range if is_default(range) => {
                Err("is a default route; list the overlay's own networks, and an exit's route in `accept`"
                    .into())
            }
            range => Ok(range),
        })
    }

    pub(crate) fn check_ranges_spare_peers(&self, raw: &[Text], config: &Config) -> Result<(), Error> {
        self.list("ranges", raw, |text| config.check_range(network(text)?)).map(drop)
    }
}
