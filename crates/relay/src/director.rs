//! The control thread's part: it writes each snapshot into the kernel's tables, and renews the lease.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};

use neap_api::control::{KernelRelay, XdpStatus};
use neap_bpf::{End, HELD, LINKS, Link, NO_LINK, State};
use neap_core::{LinkId, NodeId, Span, Table, Time};
use neap_host::IpsecPolicy;
use neap_plane::{Hindrance, Snapshot, Tunnel, bump};
use neap_tunnel::Session;

use crate::{Program, Relay};

/// For how long after a turn of the control thread the kernel relays. Neighbours take relayed packets for a sign of life,
/// so this delays the repair around a daemon that is paused. An idle daemon takes a turn every 113 ms.
const LEASE: Span = Span::millis(150);

/// What the director knows of one of the kernel's links.
#[derive(Clone, Default)]
struct Slot {
    /// That of the tunnel whose counts it has.
    serial: Option<u64>,
    /// That tunnel's session, if it lends its keys to the kernel.
    session: Option<Arc<Session>>,
    /// Its interface or [`End::BUILT_IN`], if the kernel may take its packets.
    device: Option<u32>,
    /// The packets relayed, those of them on detours, the repeats and those that XDP has left to `tc`, as far as the totals
    /// include them.
    counted: [u64; 4],
}

pub struct Director {
    relay: Arc<Relay>,
    /// The snapshot that the kernel's tables have.
    written: Option<Arc<Snapshot>>,
    /// The IPsec policies that they were written by.
    ipsec: Arc<Result<Vec<IpsecPolicy>, String>>,
    /// A link is to be opened as soon as its queue is empty.
    is_draining: bool,
    /// The program was still being loaded when the director last looked.
    was_loading: bool,
    held: BTreeSet<NodeId>,
    slots: Vec<Slot>,
    /// What keeps tunnels that are up from the kernel.
    reasons: BTreeSet<String>,
    packets: u64,
    packets_behind_xdp: u64,
}

impl Director {
    pub fn new(relay: Arc<Relay>) -> Self {
        let (held, reasons) = Default::default();
        Self {
            ipsec: relay.ipsec.load_full(),
            relay,
            written: None,
            is_draining: false,
            was_loading: false,
            held,
            slots: Vec::new(),
            reasons,
            packets: 0,
            packets_behind_xdp: 0,
        }
    }

    pub fn relay(&self) -> &Relay {
        &self.relay
    }

    fn state(&self) -> Option<&'static State> {
        Some(self.relay.program()?.state)
    }

    /// Brings the plane's meters and totals up to date with what the kernel has relayed.
    pub fn collect(&mut self) {
        let Some(state) = self.state() else { return };
        self.relay.note_senders();
        let mut more = [0; 4];
        for (slot, link) in self.slots.iter_mut().zip(&state.links) {
            let counts = [
                link.relayed_in.get()[0],
                link.detoured.load(Relaxed),
                link.repeats.load(Relaxed),
                link.relayed_behind_xdp.get()[0],
            ];
            for ((sum, count), counted) in more.iter_mut().zip(counts).zip(&mut slot.counted) {
                *sum += count - std::mem::replace(counted, count);
            }
        }
        let ([relayed, detoured, repeats, behind_xdp], plane) = (more, &self.relay.plane);
        self.packets += relayed;
        self.packets_behind_xdp += behind_xdp;
        bump(&plane.totals.relayed, relayed as usize);
        bump(&plane.totals.replay_drops, repeats as usize);
        plane.traffic.count_detoured(detoured);
    }

    /// Writes the plane's snapshot, if it is new. Call it before any packet leaves that the node has made since it
    /// published that, as a neighbour may act on the packet at once.
    pub fn follow(&mut self) {
        let (is_loading, snapshot) = (self.relay.program.get().is_none(), self.relay.plane.snapshot.load());
        if let Some(state) = self.state()
            && !self.written.as_ref().is_some_and(|written| Arc::ptr_eq(written, &snapshot))
        {
            self.write(state, Arc::clone(&snapshot));
        }
        if std::mem::replace(&mut self.was_loading, is_loading) || is_loading {
            for tunnel in snapshot.tunnels.iter() {
                let awaits_slots = is_loading && tunnel.link.index() < self.relay.room.built_in;
                tunnel.session.iter().for_each(|session| session.hops.set_awaits_slots(awaits_slots));
            }
        }
    }

    /// Ends a turn that began at `now`. A host that runs late gets as much `grace` as its neighbours give it. Otherwise a
    /// lapse would hand its daemon all the transit just when that is short of processor time.
    pub fn renew(&mut self, now: Time, grace: Span) {
        let Some(state) = self.state() else { return };
        let (good_until, snapshot) = self.relay.plane.load();
        let until = if snapshot.table.transit() { good_until.min(now + LEASE + grace) } else { Time(0) };
        let has_new_ipsec = !Arc::ptr_eq(&self.ipsec, &self.relay.ipsec.load());
        if self.is_draining || has_new_ipsec || self.held != self.to_hold(&snapshot) {
            self.write(state, snapshot);
        }
        self.follow();
        state.relays_until.store(until.0, Release);
    }

    fn write(&mut self, state: &'static State, snapshot: Arc<Snapshot>) {
        if !snapshot.table.transit() {
            state.relays_until.store(0, Release);
        }
        let earlier = self.written.replace(snapshot.clone());
        if earlier.is_none() {
            state.me.store(snapshot.table.me().0, Relaxed);
            state.next_hops.iter().for_each(|next_hop| next_hop.store(NO_LINK, Relaxed));
        }
        let empty = Table::new(snapshot.table.me());
        self.write_next_hops(state, &snapshot, earlier.as_ref().map_or(&empty, |earlier| &earlier.table));
        self.write_links(state, &snapshot);
        if earlier.is_none_or(|earlier| !Arc::ptr_eq(&earlier.tunnels, &snapshot.tunnels)) {
            let served = snapshot.tunnels.iter().filter(|tunnel| tunnel.link.index() < LINKS);
            self.relay
                .set_tunnels(served.filter_map(|tunnel| Some((tunnel.device()?, tunnel.link))).collect());
        }
    }

    /// The nodes that packets may have to wait for. Those that have waited leave slowly, and later ones must stay behind them.
    fn to_hold(&self, Snapshot { awaited, .. }: &Snapshot) -> BTreeSet<NodeId> {
        let mut held = self.relay.plane.waiting.relayed_to();
        held.extend(awaited.nodes.iter().chain(&awaited.held));
        held
    }

    fn write_next_hops(&mut self, state: &State, snapshot: &Snapshot, earlier: &Table) {
        let (table, held) = (&snapshot.table, self.to_hold(snapshot));
        let before = std::mem::replace(&mut self.held, held);
        for dest in before.symmetric_difference(&self.held).copied().chain(table.changed_next_hops(earlier)) {
            let link = table.next_hop(dest).map_or(NO_LINK, |link| link.0);
            state.next_hops[usize::from(dest.0)]
                .store(if self.held.contains(&dest) { HELD } else { link }, Release);
        }
    }

    fn write_links(&mut self, state: &'static State, Snapshot { table, tunnels, .. }: &Snapshot) {
        for (slot, link) in self.slots.iter_mut().zip(0..) {
            slot.device = None;
            let is_gone = tunnels.get(LinkId(link)).map(|tunnel| tunnel.serial) != slot.serial;
            slot.session.take_if(|_| is_gone).inspect(|session| session.hops.share(None));
        }
        (self.is_draining, self.reasons) = Default::default();
        self.ipsec = self.relay.ipsec.load_full();
        for tunnel in tunnels.iter() {
            let index = tunnel.link.index();
            let Some(link) = state.links.get(index) else {
                self.reasons.insert("the kernel's relay has room for 1,024 tunnels".into());
                break;
            };
            self.slots.resize(self.slots.len().max(index + 1), Slot::default());
            if self.slots[index].serial != Some(tunnel.serial) {
                close(link);
                self.collect();
                link.clear();
                self.slots[index] = Slot { serial: Some(tunnel.serial), ..Slot::default() };
                self.relay.program().inspect(|program| tunnel.share(link, program.memory(tunnel.link)));
            }
            let (slot, built_in) =
                (&mut self.slots[index], tunnel.session.as_ref().and(self.relay.built_in(tunnel.link)));
            if let Some((built_in, session)) = built_in.zip(tunnel.session.as_ref()) {
                built_in
                    .port
                    .store(tunnel.far_end.map_or(0, |path| self.relay.plane.port(path.socket)), Relaxed);
                if slot.session.replace(session.clone()).is_none() {
                    session.hops.share(Some(built_in));
                }
            }
            if let Some(reason) = needs_ip_layer(tunnel, &self.ipsec) {
                self.reasons.insert(reason);
                continue;
            }
            self.is_draining |= tunnel.is_draining(table);
            match tunnel.open_to_kernel(table, link, built_in) {
                Ok(()) => slot.device = tunnel.device().or(Some(End::BUILT_IN)),
                Err(hindrance) => self.reasons.extend(describe(hindrance, &self.relay)),
            }
        }
        self.slots
            .iter()
            .zip(&state.links)
            .filter(|(slot, _)| slot.device.is_none())
            .for_each(|(_, link)| close(link));
    }

    fn xdp_status(&self) -> XdpStatus {
        let seals = self.relay.plane.snapshot.load().keys.as_ref().is_some_and(|keys| keys.seals());
        let problem = match self.relay.program.get() {
            Some(Err(problem)) => problem,
            _ if !seals => "it relays only in a fleet that seals from end to end",
            Some(Ok(Program { xdp: Err(problem), .. })) => problem,
            _ => {
                let packets = self.packets.saturating_sub(self.packets_behind_xdp);
                return XdpStatus { packets, ..self.relay.xdp.lock().clone() };
            }
        };
        XdpStatus { problems: vec![problem.into()], ..XdpStatus::default() }
    }

    /// Makes the plane's status true, for a question that is about to be answered.
    pub fn report(&mut self) {
        self.collect();
        *self.relay.plane.xdp.lock() = self.relay.room.xdp.then(|| self.xdp_status());
        let (refusals, obstacles) = (self.relay.refusals.lock(), self.relay.obstacles.lock());
        let mut reasons: BTreeSet<_> = refusals
            .values()
            .chain(&*obstacles)
            .map(String::as_str)
            .chain(self.reasons.iter().map(String::as_str))
            .collect();
        reasons
            .extend(self.relay.program.get().and_then(|program| program.as_ref().err()).map(String::as_str));
        let tunnels = &self.relay.plane.snapshot.load().tunnels;
        // The messages of a built-in tunnel come to the kernel's notice once the tunnel has keys for them.
        let devices =
            self.slots.iter().zip(0..).filter_map(|(slot, link)| match (slot.device?, &slot.session) {
                (_, Some(session)) => tunnels
                    .get(LinkId(link))
                    .filter(|_| session.hops.has_keys())
                    .map(|it| it.meter.arrives_by.load(Relaxed)),
                (device, None) => Some(device),
            });
        *self.relay.plane.kernel_relay.lock() = Some(KernelRelay {
            tunnels: devices.filter(|device| !refusals.contains_key(device)).count(),
            packets: self.packets,
            reasons: reasons.into_iter().map(String::from).collect(),
        });
    }
}

fn close(link: &Link) {
    link.inbound.store(0, Release);
    link.outbound.store(0, Release);
}

/// Why an `interface` tunnel's datagrams must not go round the host's IP layer, if they must not.
fn needs_ip_layer(tunnel: &Tunnel, ipsec: &Result<Vec<IpsecPolicy>, String>) -> Option<String> {
    let (device, far_end) = tunnel.device().zip(tunnel.far_end)?;
    match ipsec {
        Ok(policies) => policies
            .iter()
            .any(|it| it.covers(device, far_end.remote.ip()))
            .then(|| "on interface tunnels that an IPsec policy covers".into()),
        Err(error) => Some(format!("on interface tunnels, as the IPsec policies cannot be read: {error}")),
    }
}

fn describe(hindrance: Hindrance, relay: &Relay) -> Option<String> {
    match (hindrance, &relay.program()?.built_in) {
        (Hindrance::Down, _) => None,
        (Hindrance::Encrypted, Ok(_)) => {
            Some("on built-in tunnels beyond the room that it started with".into())
        }
        (Hindrance::Encrypted, Err(reason)) => Some(format!("on built-in tunnels: {reason}")),
        (Hindrance::OldNeighbour, _) => Some("a neighbour runs version 0.4.1".into()),
    }
}
