//! Tells each built-in tunnel what it must know of the metered ones: where they run, and which is which.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::num::NonZero;
use std::sync::Arc;

use neap_core::{LinkId, Router};
use neap_packet::path::mapped;
use neap_tunnel::{Lines, MeteredLines};

use super::Peers;

impl Peers {
    /// Takes the index of the device that has each of the host's addresses.
    pub fn set_lines(&mut self, router: &Router, lines: &BTreeMap<IpAddr, u32>) {
        let line =
            |(&ip, &index): (&IpAddr, &u32)| Some((*mapped((ip, 0).into()).ip(), NonZero::new(index)?));
        self.lines = Arc::new(lines.iter().filter_map(line).collect());
        self.keep_off_metered_lines(router);
    }

    pub(super) fn keep_off_metered_lines(&mut self, router: &Router) {
        for (link, peer) in self.iter_mut() {
            // The neighbour's word holds while the link is down too, as that is when another tunnel could take its line.
            peer.was_metered = router.table().port(link).map_or(peer.was_metered, |port| port.is_metered);
        }
        let has_metered = self.iter().any(|(_, peer)| peer.is_metered());
        if !std::mem::replace(&mut self.has_metered, has_metered) && !has_metered {
            return;
        }
        let by_address = self.lines.clone();
        let tunnels = self.iter().map(|(_, peer)| (peer.dialer().map(|it| &it.locator), peer.is_metered()));
        let (metered, none) =
            (Arc::new(MeteredLines::of(tunnels, &by_address)), Arc::<MeteredLines>::default());
        for link in (0..).map(LinkId).take(self.peers.len()) {
            let peer = self.get(link);
            let siblings = || peer.siblings.iter().map(|&it| self.get(it));
            let bound = siblings()
                .filter(|it| it.is_metered())
                .filter_map(|it| it.dialer()?.locator.bound_line(&by_address));
            let metered = if peer.is_metered() { none.clone() } else { metered.clone() };
            let lines = Lines { by_address: by_address.clone(), metered, siblings: bound.collect() };
            let word = Some(peer.metered).filter(|&own| siblings().any(|it| it.metered != own));
            if let Some(dialer) = self.peers[link.index()].dialer_mut() {
                dialer.is_the_metered_one = word;
                self.changed |= dialer.locator.set_lines(lines);
            }
        }
    }
}
