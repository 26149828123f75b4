//! Encrypted peers: runs their timers, follows those that move, and shares out what their tunnels must not have in common.

use std::sync::Arc;

use neap_api::control;
use neap_api::text::Plain;
use neap_core::{LinkId, Time};
use neap_packet::path::{Path, mapped, unmapped};
use neap_tunnel::{Dialer, Parallel, Siblings};

use super::peer::sender;
use super::{Overlay, Peers};
use crate::context::Context;

impl Peers {
    /// Follows a peer to the path of an authentic datagram, unless the way there is the overlay itself.
    pub(super) fn follow(
        &mut self,
        cx: &mut Context,
        now: Time,
        overlay: &impl Overlay,
        link: LinkId,
        path: &Path,
        keys: Option<u32>,
    ) {
        let ip = path.remote.ip().to_canonical();
        let came_outside = path.device.is_some_and(|it| it.get() != self.device);
        let may_have_moved = came_outside && overlay.is_bypassed(&self.get(link).name, ip);
        let (is_nested, peer) = (self.note_call(now, overlay, link, path), self.get_mut(link));
        if let Some(dialer) = peer.dialer_mut().filter(|_| is_nested && may_have_moved) {
            return dialer.locator.follow_unless_heard(now, path);
        }
        if is_nested {
            let name = Plain(&peer.name);
            return cx
                .log
                .refusal(now, format_args!("{name}: not answering at {ip}, which is in the overlay"));
        }
        if let Some(Dialer { locator, .. }) = peer.dialer_mut() {
            let before = locator.path();
            locator.follow(now, path, keys);
            if before != locator.path() {
                self.moved(link);
            }
        }
    }

    /// Says whether an answer by this path would go into the overlay. If the host could lead it past, that is asked for.
    pub(super) fn note_call(&mut self, now: Time, overlay: &impl Overlay, link: LinkId, path: &Path) -> bool {
        let ip = path.remote.ip().to_canonical();
        if !overlay.would_nest(ip) {
            return false;
        }
        let can_pass = path.device.is_some_and(|it| it.get() != self.device)
            && path.local.is_some_and(|it| overlay.could_bypass(ip, it.to_canonical()));
        let peer = self.get_mut(link);
        if can_pass && overlay.has_reached(&peer.name, ip) {
            return false;
        }
        if can_pass {
            peer.call_from_inside = Some((now, ip));
        }
        true
    }

    /// The peer's path or addresses have changed, or it has come or gone.
    pub(super) fn moved(&mut self, link: LinkId) {
        let dialer = self.peers[link.index()].dialer();
        self.addresses.set(link, dialer.into_iter().flat_map(|it| it.locator.addresses()).collect());
        self.changed = true;
    }

    /// Tells each tunnel what its siblings leave for it.
    pub(super) fn share_out_addresses(&mut self, cx: &Context, now: Time, overlay: &impl Overlay) {
        if self.groups.is_empty() {
            return;
        }
        let own: Vec<_> = overlay.host_addresses().map(|ip| *mapped((ip, 0).into()).ip()).collect();
        for links in &self.groups {
            let first = self.get(links[0]);
            let all = first.siblings.clone();
            let member = |&link| Some(self.get(link).dialer()?.locator.as_sibling(cx.is_up(link)));
            let members: Vec<_> = all.iter().filter_map(member).collect();
            let last = first.dialer().and_then(|it| it.locator.parallel.as_ref());
            if last.is_some_and(|it| it.siblings.is_current(now, &members, &own)) {
                continue;
            }
            let siblings = Arc::new(Siblings::new(now, members, &own));
            for link in links {
                let place = all.binary_search(link).expect("a tunnel is among its siblings");
                let dialer = self.peers[link.index()].dialer_mut().expect("it has keys");
                dialer.locator.parallel = Some(Parallel { siblings: siblings.clone(), place });
            }
        }
    }

    /// Runs the dialers' timers. Says whether a tunnel has moved to a spare port.
    pub(super) fn tend_dialers(&mut self, cx: &mut Context, now: Time, overlay: &impl Overlay) -> bool {
        self.keep_off_metered_lines(&cx.router);
        self.remember_own_lines(cx);
        self.share_out_addresses(cx, now, overlay);
        let spare = self.spare.renew(now, &cx.plane, self.peers.iter().filter_map(|peer| peer.dialer()));
        let (mut took_spare, addresses) = (false, cx.plane.host_addresses.load_full());
        for link in (0..).map(LinkId).take(self.peers.len()) {
            let peer = self.get_mut(link);
            let Some(dialer) = peer.dialer_mut() else { continue };
            let (up, resolved) = (cx.is_up(link), dialer.locator.unresolved.is_none());
            dialer.locator.spare = spare;
            let was_homing = dialer.locator.is_homing();
            let has_moved = dialer.poll(now, &mut sender(&mut cx.out, link), up)
                | dialer.locator.check_source(|it| addresses.contains(&it));
            let wants_to_dial = dialer.wants_to_dial(now, cx.config.encryption.rekey);
            took_spare |= was_homing && !up && !dialer.locator.is_homing();
            if let Some(why) = dialer.locator.unresolved.as_ref().filter(|_| resolved).cloned() {
                cx.log.link(now, format_args!("{}: no address for its endpoint: {why}", Plain(&peer.name)));
            }
            if has_moved {
                self.moved(link);
            }
            if wants_to_dial {
                self.queue_dial(link);
            }
        }
        self.start_key_work(cx, now);
        took_spare
    }

    /// The initiation of a handshake, for a neighbour that is stopping to leave with its next daemon.
    pub fn call_ahead(&mut self, now: Time, link: LinkId) -> Option<Vec<u8>> {
        self.get_mut(link).dialer_mut()?.call_ahead(now)
    }

    pub fn encryption(&self, now: Time, link: LinkId) -> Option<control::Encryption> {
        let dialer = self.get(link).dialer()?;
        Some(control::Encryption {
            public_key: dialer.key().to_string(),
            endpoint: dialer.locator.addresses().next().map(unmapped),
            duplicate: dialer.duplicate(now).map(unmapped),
            handshakes: dialer.handshakes(),
            handshake_age_s: dialer.renewed_at().map(|at| (now - at).as_secs()),
            lanes: dialer.session.lanes(),
            bundles: dialer.session.bundles(),
            cipher: match *dialer.session.aes_key() {
                Some(_) => control::Cipher::Aes256Gcm,
                None => control::Cipher::ChaCha20Poly1305,
            },
        })
    }
}
