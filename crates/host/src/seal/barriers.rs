//! Decides which sealed prefixes get a [`Barrier`].

use std::collections::BTreeSet;

use ipnet::IpNet;

use super::policy::Overlay;
use crate::nftables::Version;
use crate::prefix::{outwards, within, without};
use crate::rules::Barrier;

/// Each takes two rules, and the kernel tries those in turn. The widest routed networks of each IP version count.
const MAX_ROUTED: usize = 16;
/// A LAN with more sealed pieces in it gets one barrier for all of itself.
const MAX_PER_LAN: usize = 8;

impl Overlay {
    /// `routed` are the networks that the main table reaches by a router.
    pub fn barriers(&self, routed: impl Iterator<Item = IpNet>) -> Vec<Barrier> {
        let mut barriers = Vec::new();
        for &lan in &self.unguarded_lans {
            let pieces = self.part_of(&self.sealed, lan);
            let pieces = if pieces.len() > MAX_PER_LAN { vec![lan] } else { pieces };
            let barrier = |to| Barrier { to, lan: Some(lan.prefix_len()), is_inbound: false };
            barriers.extend(pieces.into_iter().map(barrier));
        }
        let mut others = Vec::new();
        for network in IpNet::aggregate(&routed.collect()) {
            let sealed = self.part_of(&self.sealed, network);
            let mut announced = self.part_of(&self.announced, network);
            announced.retain(|&own| !outwards(own).any(|it| self.sealed.contains(&it)));
            for (pieces, is_inbound) in [(sealed, false), (announced, true)] {
                others.extend(pieces.into_iter().map(|to| Barrier { to, lan: None, is_inbound }));
            }
        }
        // A tunnel may take a default route to its peer.
        others.retain(|it| {
            it.is_inbound || self.peers.range(it.to.network()..=it.to.broadcast()).next().is_none()
        });
        others.sort_by_key(|it| it.to.prefix_len());
        for version in Version::BOTH {
            barriers.extend(others.iter().filter(|it| Version::of(it.to.addr()) == version).take(MAX_ROUTED));
        }
        barriers
    }

    /// The addresses that the class has in this network.
    fn part_of(&self, class: &BTreeSet<IpNet>, network: IpNet) -> Vec<IpNet> {
        let closest = outwards(network).find(|it| class.contains(it) || self.via_default.contains(it));
        let whole = closest.filter(|it| !self.via_default.contains(it)).map(|_| network);
        IpNet::aggregate(&without(&within(class, network).chain(whole).collect(), &self.via_default))
    }
}
