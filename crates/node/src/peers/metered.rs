//! Tells each built-in tunnel what it must know of the metered ones: where they run, and which is which.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::num::NonZero;
use std::sync::Arc;

use neap_api::text::Plain;
use neap_core::{LinkId, Router, Time};
use neap_packet::path::mapped;
use neap_tunnel::{Lines, reserved_lines};

use super::Peers;
use crate::context::Context;
use crate::saved::Update;

impl Peers {
    /// Takes the index of the device that has each of the host's addresses.
    pub fn set_lines(&mut self, router: &Router, lines: &BTreeMap<IpAddr, u32>) {
        let line =
            |(&ip, &index): (&IpAddr, &u32)| Some((*mapped((ip, 0).into()).ip(), NonZero::new(index)?));
        self.lines = Arc::new(lines.iter().filter_map(line).collect());
        self.keep_off_metered_lines(router);
    }

    /// A restart is a likely answer to a line's failure, and must not put that line's tunnels on the metered one.
    pub(super) fn remember_own_lines(&mut self, cx: &mut Context) {
        let mut is_news = false;
        for peer in self.peers.iter().filter(|it| it.dialer().is_some_and(|it| it.locator.has_own_line)) {
            let known = self.saved.peers.get_mut(&peer.name);
            is_news |= known.is_some_and(|it| !std::mem::replace(&mut it.has_own_line, true));
        }
        if is_news {
            cx.out.update(Update::Peers(self.saved.clone()));
            cx.out.save();
        }
    }

    pub(super) fn note_kept_off_metered_line(&mut self, cx: &mut Context, now: Time, link: LinkId) {
        let peer = self.get_mut(link);
        if !std::mem::replace(&mut peer.is_kept_off_metered_line, true) {
            let why = "its peer answers by a metered tunnel's line; `bind` it to that device to allow this";
            cx.log.link(now, format_args!("{}: stays down, as {why}", Plain(&peer.name)));
        }
    }

    pub(super) fn keep_off_metered_lines(&mut self, router: &Router) {
        for (link, peer) in self.iter_mut() {
            peer.is_kept_off_metered_line &= router.table().port(link).is_none();
            // The neighbour's word holds while the link is down too, as that is when another tunnel could take its line.
            peer.was_metered = router.table().port(link).map_or(peer.was_metered, |port| port.is_metered);
        }
        let has_metered = self.iter().any(|(_, peer)| peer.is_metered());
        if !std::mem::replace(&mut self.has_metered, has_metered) && !has_metered {
            return;
        }
        let by_address = self.lines.clone();
        let tunnels = self.iter().filter_map(|(_, peer)| Some((&peer.dialer()?.locator, peer.is_metered())));
        let (reserved, none) = (Arc::new(reserved_lines(tunnels, &by_address)), Arc::default());
        for link in (0..).map(LinkId).take(self.peers.len()) {
            let peer = self.get(link);
            let siblings = || peer.siblings.iter().map(|&it| self.get(it));
            let bound = siblings()
                .filter(|it| it.is_metered())
                .filter_map(|it| it.dialer()?.locator.bound_line(&by_address));
            let reserved = Arc::clone(if peer.is_metered() { &none } else { &reserved });
            let lines = Lines { by_address: by_address.clone(), reserved, siblings: bound.collect() };
            let word = Some(peer.metered).filter(|&own| siblings().any(|it| it.metered != own));
            if let Some(dialer) = self.peers[link.index()].dialer_mut() {
                dialer.is_the_metered_one = word;
                self.changed |= dialer.locator.set_lines(lines);
            }
        }
    }
}
