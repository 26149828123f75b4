//! Encrypted peers: hands each handshake to its dialer, follows peers that move, and shares out what their tunnels must
//! not have in common.

use neap_api::control;
use neap_api::text::Plain;
use neap_config::keys::PublicKey;
use neap_core::{LinkId, Time};
use neap_packet::path::{Path, mapped, unmapped};
use neap_plane::bump;
use neap_tunnel::{Dialer, Handshake, Parallel, Refused, Vetted};

use super::{Overlay, Peers};
use crate::context::{Context, Outputs};
use crate::transmit::Via;

fn sender(out: &mut Outputs, link: LinkId) -> impl FnMut(&[u8], Path) {
    move |message, path| out.transmit(Via::Bare(link, path), message)
}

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
        let (is_nested, peer) = (overlay.would_nest(ip), self.get_mut(link));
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
            self.changed |= before != locator.path();
        }
    }

    pub fn handle_handshake(
        &mut self,
        cx: &mut Context,
        now: Time,
        overlay: &impl Overlay,
        message: &Handshake,
    ) {
        let outcome = self.vet(&mut cx.out, now, message).and_then(|vetted| match vetted {
            Some(vetted) => self.shake(cx, now, overlay, message, vetted),
            None => {
                bump(&cx.plane.totals.overload_drops, 1);
                Ok(())
            }
        });
        if let Err(why) = outcome {
            cx.plane.totals.refuse(why);
        }
    }

    /// Finds out whom a message is from or for. Gives nothing if the node cannot afford that now.
    fn vet(&mut self, out: &mut Outputs, now: Time, message: &Handshake) -> Result<Option<Vetted>, Refused> {
        let path = message.path;
        let guard = self.handshake_guard.as_mut().ok_or(Refused::Unauthentic)?;
        let is_there = |dialer: &&mut Dialer| dialer.locator.addresses().any(|it| it == path.remote);
        let there = self.peers.iter_mut().filter_map(|peer| peer.dialer_mut()).find(is_there);
        let reply = |cookie: &[u8]| sender(out, LinkId(0))(cookie, Path { device: None, ..path });
        guard.vet(now, message, there.map(|dialer| &mut dialer.budget), reply)
    }

    /// Gives a vetted message to its dialer, and brings the link up if they agree on keys.
    fn shake(
        &mut self,
        cx: &mut Context,
        now: Time,
        overlay: &impl Overlay,
        message: &Handshake,
        vetted: Vetted,
    ) -> Result<(), Refused> {
        let path = message.path;
        let link = match vetted {
            Vetted::For(index) => Some(index.link()),
            Vetted::From(key) => self.caller(cx, now, key, &path),
        };
        let (link, peer) = self.iter_mut().find(|(it, _)| Some(*it) == link).ok_or(Refused::Unauthentic)?;
        let dialer = peer.dialer_mut().ok_or(Refused::Unauthentic)?;
        dialer.locator.up = cx.is_up(link);
        let was_named = dialer.duplicate(now).is_some();
        let agreed = dialer.shake(now, &mut sender(&mut cx.out, link), message, vetted)?;
        if let Some(address) = dialer.duplicate(now).filter(|_| !was_named).map(unmapped) {
            let name = Plain(&peer.name);
            let remedy = "if that machine is a clone, give it a key and an id of its own; \
                          if it is the peer with a new tunnel, add a [[peer]] for that";
            cx.log.refusal(
                now,
                format_args!("{name}: turning away a duplicate at {address} with the same key; {remedy}"),
            );
        }
        if agreed {
            self.follow(cx, now, overlay, link, &path, None);
            cx.router.set_carrier(now, link, true);
        }
        Ok(())
    }

    /// The peer that an initiation claims to be from. Parallel tunnels share a key, and go by the addresses.
    fn caller(&self, cx: &mut Context, now: Time, key: PublicKey, path: &Path) -> Option<LinkId> {
        let may_be =
            |(_, dialer): &(_, &Dialer)| dialer.keys().any(|it| it == key) && dialer.locator.admits(path);
        let keyed: Vec<_> = self.dialers().filter(may_be).collect();
        let there = keyed.iter().find(|(_, dialer)| dialer.locator.lists(path.remote));
        // If all are up, any of them turns the call away, and finds out whether it is a clone's.
        let is_clear = keyed.len() == 1 || keyed.iter().all(|&(link, _)| cx.is_up(link));
        let link = there.or(keyed.first().filter(|_| is_clear)).map(|(link, _)| *link);
        if link.is_none() {
            let from = unmapped(path.remote);
            cx.log.refusal(now, format_args!("{from} calls with the key {key}, and no peer there has it"));
        }
        link
    }

    /// What a tunnel's siblings leave for it.
    fn parallel(&self, cx: &Context, overlay: &impl Overlay, siblings: &[LinkId]) -> Parallel {
        let sibling = |&link| Some((&self.get(link).dialer()?.locator, cx.is_up(link)));
        let own: Vec<_> = overlay.host_addresses().map(|ip| *mapped((ip, 0).into()).ip()).collect();
        Parallel::new(siblings.iter().filter_map(sibling), &own)
    }

    pub(super) fn share_out_addresses(&mut self, cx: &Context, overlay: &impl Overlay) {
        let parallel = self.iter().filter(|(_, peer)| !peer.siblings.is_empty());
        let shares: Vec<_> =
            parallel.map(|(link, peer)| (link, self.parallel(cx, overlay, &peer.siblings))).collect();
        for (link, share) in shares {
            self.get_mut(link).dialer_mut().expect("it has keys").locator.parallel = Some(share);
        }
    }

    /// Runs the dialers' timers. Says whether a tunnel has moved to a spare port.
    pub(super) fn tend_dialers(&mut self, cx: &mut Context, now: Time, overlay: &impl Overlay) -> bool {
        self.share_out_addresses(cx, overlay);
        let spare = self.spare.renew(now, &cx.plane, self.peers.iter().filter_map(|peer| peer.dialer()));
        let (mut moved, mut took_spare) = (false, false);
        for (link, peer) in self.iter_mut() {
            let Some(dialer) = peer.dialer_mut() else { continue };
            let (up, resolved) = (cx.is_up(link), dialer.locator.unresolved.is_none());
            dialer.locator.spare = spare;
            let was_homing = dialer.locator.is_homing();
            moved |= dialer.poll(now, &mut sender(&mut cx.out, link), up, cx.config.encryption.rekey);
            took_spare |= was_homing && !up && !dialer.locator.is_homing();
            if let Some(why) = dialer.locator.unresolved.as_ref().filter(|_| resolved).cloned() {
                cx.log.link(now, format_args!("{}: no address for its endpoint: {why}", Plain(&peer.name)));
            }
        }
        self.changed |= moved;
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
            handshakes: dialer.handshakes,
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
