//! What the control thread does for encrypted peers: it hands each handshake to its dialer, follows peers that move,
//! and shares out what their tunnels must not have in common.

use std::collections::BTreeMap;

use neap_api::control;
use neap_api::text::Plain;
use neap_config::keys::PublicKey;
use neap_core::{LinkId, Span, Time};
use neap_plane::{Plane, bump};
use neap_sys::udp::{LISTENING, Path, SPARES, mapped, unmapped};
use neap_tunnel::{Dialer, Handshake, Parallel, Refused, Vetted};

use super::Node;
use crate::state::KnownPath;

/// While some peer stays lost, the spare port is changed this often.
const SPARE_LIFE: Span = Span::secs(20);

/// The socket from which lost peers are called afresh.
#[derive(Clone, Copy)]
pub struct Spare {
    socket: u8,
    opened: Time,
}

/// A handshake message that cannot be sent is as good as lost, and is made up for in the same way.
fn sender(plane: &Plane, link: LinkId) -> impl FnMut(&[u8], Path) {
    move |message, path| drop(plane.send(link, message, &path))
}

impl Node {
    fn dialers(&self) -> impl Iterator<Item = (LinkId, &Dialer)> {
        self.peers.iter().filter_map(|(link, peer)| Some((link, peer.dialer()?)))
    }

    fn is_up(&self, link: LinkId) -> bool {
        self.router.table().port(link).is_some()
    }

    /// Follows a peer to the path of an authentic datagram, unless the way there is the overlay itself.
    pub(super) fn follow(&mut self, now: Time, link: LinkId, path: &Path, keys: Option<u32>) {
        let ip = path.remote.ip().to_canonical();
        let came_outside = path.device.is_some_and(|it| it.get() != self.kernel.device);
        let may_have_moved = came_outside && self.is_bypassed(link, ip);
        let (is_nested, peer) = (self.would_nest(ip), self.peers.get_mut(link));
        if let Some(dialer) = peer.dialer_mut().filter(|_| is_nested && may_have_moved) {
            return dialer.locator.follow_unless_heard(now, path);
        }
        if is_nested {
            let name = Plain(&peer.name);
            return self
                .log
                .refusal(now, format_args!("{name}: not answering at {ip}, which is in the overlay"));
        }
        if let Some(Dialer { locator, .. }) = peer.dialer_mut() {
            let before = locator.path();
            locator.follow(now, path, keys);
            self.peers.changed |= before != locator.path();
        }
    }

    pub(super) fn handle_handshake(&mut self, now: Time, message: &Handshake) {
        if let Err(why) = self.try_handshake(now, message) {
            self.plane.totals.refuse(why);
        }
    }

    fn try_handshake(&mut self, now: Time, message: &Handshake) -> Result<(), Refused> {
        let (plane, path) = (self.plane.clone(), message.path);
        let guard = self.handshake_guard.as_mut().ok_or(Refused::Unauthentic)?;
        let is_there = |dialer: &&mut Dialer| dialer.locator.addresses().any(|it| it == path.remote);
        let there = self.peers.iter_mut().filter_map(|(_, peer)| peer.dialer_mut()).find(is_there);
        let budget = there.map(|dialer| &mut dialer.budget);
        let reply = |cookie: &[u8]| sender(&plane, LinkId(0))(cookie, Path { device: None, ..path });
        let Some(vetted) = guard.vet(now, message, budget, reply)? else {
            bump(&plane.totals.overload_drops, 1);
            return Ok(());
        };
        let link = match vetted {
            Vetted::For(index) => Some(index.link()),
            Vetted::From(key) => self.caller(now, key, &path),
        };
        let (link, peer) =
            self.peers.iter_mut().find(|(it, _)| Some(*it) == link).ok_or(Refused::Unauthentic)?;
        let dialer = peer.dialer_mut().ok_or(Refused::Unauthentic)?;
        dialer.locator.up = self.router.table().port(link).is_some();
        let was_named = dialer.duplicate(now).is_some();
        let agreed = dialer.shake(now, &mut sender(&plane, link), message, vetted)?;
        if let Some(address) = dialer.duplicate(now).filter(|_| !was_named).map(unmapped) {
            let name = Plain(&peer.name);
            let remedy = "if that machine is a clone, give it a key and an id of its own; \
                          if it is the peer with a new tunnel, add a [[peer]] for that";
            self.log.refusal(
                now,
                format_args!("{name}: turning away a duplicate at {address} with the same key; {remedy}"),
            );
        }
        if agreed {
            self.follow(now, link, &path, None);
            self.router.set_carrier(now, link, true);
        }
        Ok(())
    }

    /// The peer that an initiation claims to be from. Parallel tunnels share a key, and go by the addresses.
    fn caller(&mut self, now: Time, key: PublicKey, path: &Path) -> Option<LinkId> {
        let may_be =
            |(_, dialer): &(_, &Dialer)| dialer.keys().any(|it| it == key) && dialer.locator.admits(path);
        let keyed: Vec<_> = self.dialers().filter(may_be).collect();
        let there = keyed.iter().find(|(_, dialer)| dialer.locator.lists(path.remote));
        // If all are up, any of them turns the call away, and finds out whether it is a clone's.
        let is_clear = keyed.len() == 1 || keyed.iter().all(|&(link, _)| self.is_up(link));
        let link = there.or(keyed.first().filter(|_| is_clear)).map(|(link, _)| *link);
        if link.is_none() {
            let from = unmapped(path.remote);
            self.log.refusal(now, format_args!("{from} calls with the key {key}, and no peer there has it"));
        }
        link
    }

    /// Finds the tunnels that lead to the same peer.
    pub(super) fn group_parallels(&mut self) {
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        for (link, peer) in self.peers.iter() {
            peer.kind.keys().into_iter().for_each(|key| by_key.entry(key).or_default().push(link));
        }
        for (link, peer) in self.peers.iter_mut() {
            let same = peer.kind.keys().into_iter().flat_map(|key| &by_key[&key]);
            peer.siblings = same.copied().filter(|&other| other != link).collect();
            peer.dialer_mut().into_iter().for_each(|dialer| dialer.locator.parallel = None);
        }
    }

    /// What a tunnel's siblings leave for it.
    fn parallel(&self, siblings: &[LinkId]) -> Parallel {
        let sibling = |&link| Some((&self.peers.get(link).dialer()?.locator, self.is_up(link)));
        let own = self.filter.attached.iter().filter(|it| it.prefix_len() == it.max_prefix_len());
        let own: Vec<_> = own.map(|it| *mapped((it.addr(), 0).into()).ip()).collect();
        Parallel::new(siblings.iter().filter_map(sibling), &own)
    }

    pub(super) fn share_out_addresses(&mut self) {
        let parallel = self.peers.iter().filter(|(_, peer)| !peer.siblings.is_empty());
        let shares: Vec<_> = parallel.map(|(link, peer)| (link, self.parallel(&peer.siblings))).collect();
        for (link, share) in shares {
            self.peers.get_mut(link).dialer_mut().expect("it has keys").locator.parallel = Some(share);
        }
    }

    /// Opens a new spare port in place of one that no tunnel is up on.
    fn renew_spare(&mut self, now: Time) {
        if self.spare.is_some_and(|spare| now - spare.opened < SPARE_LIFE)
            || !self.dialers().any(|(_, dialer)| dialer.wants_spare(now))
        {
            return;
        }
        let used: Vec<_> = self.dialers().filter_map(|(_, it)| it.locator.socket_in_use(now)).collect();
        // Answers may be on their way to the present one.
        let last = self.spare.map(|spare| spare.socket);
        let free = SPARES
            .filter(|socket| !used.contains(socket))
            .min_by_key(|&socket| (Some(socket) == last, socket));
        let socket = free.filter(|&socket| self.plane.renew_spare(socket).is_ok()).or(last);
        self.spare = socket.map(|socket| Spare { socket, opened: now });
    }

    /// Has a tunnel start from the path that it had before a restart. One that was on a spare port gets a new one.
    pub(super) fn resume_path(&mut self, now: Time, link: LinkId, known: &KnownPath) {
        if known.spare && self.spare.is_none() && self.plane.renew_spare(SPARES.start).is_ok() {
            self.spare = Some(Spare { socket: SPARES.start, opened: now });
        }
        let Some(Dialer { locator, .. }) = self.peers.get_mut(link).dialer_mut() else { return };
        let spare = self.spare.filter(|_| known.spare).map(|spare| spare.socket);
        if locator.configured.is_empty() || spare.is_some() && locator.lists(known.remote) {
            locator.resume(
                now,
                &Path { local: known.local, ..Path::to(known.remote, spare.unwrap_or(LISTENING)) },
            );
        }
    }

    /// Runs the dialers' timers.
    pub(super) fn tend_dialers(&mut self, now: Time) {
        // The forwarding threads drop answers for a key or a peer that they have not been told of.
        if self.peers.changed {
            self.publish(now);
        }
        self.share_out_addresses();
        self.renew_spare(now);
        let (mut moved, mut took_spare) = (false, false);
        for (link, peer) in self.peers.iter_mut() {
            let Some(dialer) = peer.dialer_mut() else { continue };
            let (up, resolved) =
                (self.router.table().port(link).is_some(), dialer.locator.unresolved.is_none());
            dialer.locator.spare = self.spare.map(|spare| spare.socket);
            let was_homing = dialer.locator.is_homing();
            moved |= dialer.poll(now, &mut sender(&self.plane, link), up, self.config.encryption.rekey);
            took_spare |= was_homing && !up && !dialer.locator.is_homing();
            if let Some(why) = dialer.locator.unresolved.as_ref().filter(|_| resolved).cloned() {
                self.log.link(now, format_args!("{}: no address for its endpoint: {why}", Plain(&peer.name)));
            }
        }
        self.peers.changed |= moved;
        // The next run needs to know, even if this one is killed.
        if took_spare {
            self.next_save = now;
        }
    }

    pub(super) fn encryption(&self, now: Time, link: LinkId) -> Option<control::Encryption> {
        let dialer = self.peers.get(link).dialer()?;
        Some(control::Encryption {
            public_key: dialer.key().to_string(),
            endpoint: dialer.locator.addresses().next().map(unmapped),
            duplicate: dialer.duplicate(now).map(unmapped),
            handshakes: dialer.handshakes,
            handshake_age_s: dialer.renewed_at().map(|at| (now - at).as_secs()),
            lanes: dialer.session.lanes(),
        })
    }
}
