//! Finds the encrypted peers at an address.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddrV6};

use neap_core::LinkId;

#[derive(Default)]
pub struct Addresses {
    by_link: Vec<Vec<SocketAddrV6>>,
    links: BTreeSet<(SocketAddrV6, LinkId)>,
    /// [`Self::take_endpoints`] has something new to give.
    pub have_changed: bool,
}

impl Addresses {
    pub fn set(&mut self, link: LinkId, addresses: Vec<SocketAddrV6>) {
        if self.by_link.len() <= link.index() {
            self.by_link.resize(link.index() + 1, Vec::new());
        }
        self.have_changed |= self.by_link[link.index()] != addresses;
        for address in std::mem::replace(&mut self.by_link[link.index()], addresses) {
            self.links.remove(&(address, link));
        }
        self.links.extend(self.by_link[link.index()].iter().map(|&address| (address, link)));
    }

    /// All the addresses, if any peer's have changed since the last call.
    pub fn take_endpoints(&mut self) -> Option<BTreeSet<IpAddr>> {
        let all = self.links.iter().map(|(address, _)| address.ip().to_canonical());
        std::mem::take(&mut self.have_changed).then(|| all.collect())
    }

    pub fn links_at(&self, address: SocketAddrV6) -> impl Iterator<Item = LinkId> + Clone {
        self.links.range((address, LinkId(0))..=(address, LinkId(u16::MAX))).map(|&(_, link)| link)
    }
}
