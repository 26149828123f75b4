//! The overlay's declared address space, which a host keeps off its own routes whoever announces what.

use std::collections::BTreeSet;

use ipnet::IpNet;
use neap_api::text::Plain;
use neap_packet::is_default;

use crate::config::Config;
use crate::peer::PeerKind;
use crate::source::{Error, Source, Text};
use crate::values::{network, routable};

impl Config {
    /// The ranges, or their pieces around the networks in `protect`.
    pub fn sealed_ranges(&self) -> BTreeSet<IpNet> {
        let (mut pieces, mut rest) = (BTreeSet::new(), self.ranges.clone());
        let protect = &self.filter.protect;
        while let Some(range) = rest.pop() {
            if protect.iter().any(|kept| kept.contains(&range)) {
                continue;
            }
            match protect.iter().any(|kept| range.contains(kept)) {
                true => rest.extend(range.subnets(range.prefix_len() + 1).into_iter().flatten()),
                false => _ = pieces.insert(range),
            }
        }
        pieces
    }

    /// Fails if the range holds the address of a peer, outside the networks that this host reaches by its own routes.
    pub(crate) fn check_range(&self, range: IpNet) -> Result<IpNet, String> {
        let own = [&self.filter.protect, &self.announce, &self.announce_via_default];
        for peer in &self.peers {
            let PeerKind::Encrypted { endpoint: Some(endpoint), .. } = &peer.kind else { continue };
            let Some(address) = endpoint.literal().map(|it| it.ip()) else { continue };
            let is_own = |network: &IpNet| !is_default(*network) && network.contains(&address);
            if range.contains(&address) && !own.into_iter().flatten().any(is_own) {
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
