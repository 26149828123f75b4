//! What is known of each tunnel outlasts a run: in the state file, and over a restart also in the handover.

use std::collections::BTreeMap;

use neap_api::units::MBIT;
use neap_core::{LinkId, Router, Span, Time};
use neap_packet::path::{LISTENING, Path};
use neap_packet::sizing::Sizing;
use neap_tunnel::Dialer;

use super::Peers;
use super::peer::Peer;
use crate::context::{Context, Outputs};
use crate::saved::{KnownPath, TunnelFaults, Update, identities};

impl Peers {
    fn by_name<T>(&self, value: impl Fn(LinkId, &Peer) -> Option<T>) -> BTreeMap<String, T> {
        self.iter().filter_map(|(link, peer)| Some((peer.name.clone(), value(link, peer)?))).collect()
    }

    /// Updates the peers' section of the state. A configured bandwidth was not learned, and must not outlive its line.
    pub fn remember(&mut self, cx: &mut Context, now: Time) {
        self.saved.capacity_mbit = self.by_name(|link, peer| {
            Some(cx.router.link_view(now, link).capacity.filter(|_| peer.bandwidth.is_none())? / MBIT)
        });
        self.saved.paths = self.by_name(|_, peer| {
            let Path { remote, local, socket, .. } = peer.dialer()?.locator.path()?;
            Some(KnownPath { remote, local, spare: socket != LISTENING })
        });
        // The state may also have the drains of peers that are yet to come back.
        for (name, is_drained) in self.by_name(|_, peer| Some(peer.drained)) {
            let drained = &mut self.saved.drained_peers;
            _ = if is_drained { drained.insert(name) } else { drained.remove(&name) };
        }
        let neighbours =
            self.by_name(|link, _| self.last_neighbour_name(&cx.router, link).map(str::to_owned));
        for (name, neighbour) in neighbours {
            self.saved.peers.entry(name).and_modify(|known| known.neighbour = Some(neighbour));
        }
        cx.out.update(Update::Peers(self.saved.clone()));
    }

    /// Notes whether the change log has yet to say that the tunnel was undrained, and says whether that was so before.
    pub fn replace_unlogged_undrain(&mut self, out: &mut Outputs, link: LinkId, value: bool) -> bool {
        let Some(known) = self.saved.peers.get_mut(&self.peers[link.index()].name) else { return false };
        let before = std::mem::replace(&mut known.unlogged_undrain, value);
        if before != value {
            out.update(Update::Peers(self.saved.clone()));
        }
        before
    }

    /// After a restart, calls the peers that are not where the configuration says. They would take a second to call us.
    /// A tunnel that was on a spare port gets a new one.
    pub fn resume_paths(&mut self, cx: &Context, now: Time) {
        for link in (0..).map(LinkId).take(self.peers.len()) {
            let peer = &mut self.peers[link.index()];
            let Some(known) = self.saved.paths.get(&peer.name) else { continue };
            let spare = known.spare.then(|| self.spare.open(now, &cx.plane)).flatten();
            let Some(Dialer { locator, .. }) = peer.dialer_mut() else { continue };
            if spare.is_some() || !locator.lists(known.remote) {
                let path = Path::to(known.remote, spare.unwrap_or(LISTENING));
                locator.resume(now, &Path { local: known.local, ..path });
                self.moved(link);
            }
        }
    }

    /// The tunnel's interface, or its ends and key. Unlike its name, this changes if it is configured to lead elsewhere.
    pub fn identity(&self, link: LinkId) -> String {
        identities(&self.get(link).kind).concat()
    }

    /// Tells the restart gate of the last run's spare and dead tunnels, as the handover has them. The tunnels that traffic
    /// waits for are dialled first.
    pub fn resume_gate(
        &mut self,
        router: &mut Router,
        spares: &BTreeMap<String, Vec<String>>,
        dead: &BTreeMap<String, u32>,
    ) {
        let links: BTreeMap<_, _> = self.iter().map(|(link, _)| (self.identity(link), link)).collect();
        for (&used, spares) in spares.iter().filter_map(|(used, spares)| Some((links.get(used)?, spares))) {
            // Only a key shows that two tunnels still lead to one node. An interface can be rewired behind our back.
            let keys = self.get(used).kind.keys();
            spares
                .iter()
                .filter_map(|it| links.get(it))
                .filter(|&&spare| self.get(spare).kind.keys().iter().any(|key| keys.contains(key)))
                .for_each(|&spare| router.resume_spare_link(spare, used));
            self.queue_dial(used);
        }
        for (&link, &round_trip_us) in dead.iter().filter_map(|(it, us)| Some((links.get(it)?, us))) {
            router.resume_dead_link(link, Span(round_trip_us.into()));
            self.queue_dial(link);
        }
    }

    pub fn faults(&self, router: &Router) -> TunnelFaults {
        TunnelFaults {
            narrow: self.by_name(|_, peer| peer.sizing.narrow()),
            mtu_limits: self.by_name(|_, peer| peer.mtu_limit),
            barred: self.by_name(|_, peer| Some(peer.meter.marks.barred()).filter(|it| !it.is_empty())),
            lossy: self.by_name(|link, _| router.loss(link)),
        }
    }

    /// Avoids the faults that the last run had found. The peers must know their interfaces by now.
    pub fn resume_faults(&mut self, cx: &mut Context, now: Time, faults: &TunnelFaults) {
        for (_, peer) in self.iter_mut() {
            for &tos in faults.barred.get(&peer.name).into_iter().flatten() {
                peer.meter.marks.bar(tos);
            }
            if let Some(&narrow) = faults.narrow.get(&peer.name) {
                peer.sizing = Sizing::resume(narrow);
                peer.note_hole();
            }
            peer.mtu_limit = faults.mtu_limits.get(&peer.name).copied();
            peer.mtu_limit.into_iter().for_each(|limit| peer.sizing.set_ceiling(limit));
        }
        let meters = cx.plane.meters(now, &self.meters);
        for (link, peer) in self.iter() {
            cx.router.resume_health(link, faults.lossy.get(&peer.name).copied(), &meters);
        }
    }
}
