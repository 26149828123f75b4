//! What the plane and the kernel's relay tell each other about a tunnel. `neap-relay` carries it between them.

use std::hash::BuildHasher;
use std::net::{Ipv6Addr, SocketAddrV6};
use std::num::NonZero;
use std::sync::atomic::Ordering::{Relaxed, Release};

use foldhash::quality::FixedState;
use neap_bpf::built_in::BuiltIn;
use neap_bpf::records::{self, Relayed};
use neap_bpf::repeats::Memory;
use neap_bpf::{BUILT_IN_OVERHEAD, End, Link, PORT};
use neap_core::{Arrival, Capabilities, Count, LinkId, NodeId, Priority, Table, Time, UNHINDERED, can_wait};
use neap_header::Fixed;
use neap_packet::Recorder;
use neap_packet::path::{PLAIN, Path};

use crate::hops::{self, SAVED};
use crate::mailbox::Envelope;
use crate::meter::LinkMeter;
use crate::plane::Plane;
use crate::snapshot::Snapshot;
use crate::totals::bump;
use crate::tunnel::Tunnel;

const _: () = assert!(BUILT_IN_OVERHEAD == neap_tunnel::MOST_OVERHEAD);

/// Why the kernel leaves a tunnel to the daemon.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hindrance {
    Down,
    Encrypted,
    OldNeighbour,
}

impl Tunnel {
    /// The index of its interface, if it is not encrypted.
    pub fn device(&self) -> Option<u32> {
        self.far_end.filter(|_| self.session.is_none()).map(|path| path.remote.scope_id())
    }

    /// Tells the path that it now takes from any other, and from another peer's.
    pub fn path_hash(&self) -> u64 {
        let ends = self.far_end.map(|path| (path.remote, path.local, path.device, path.socket));
        FixedState::default().hash_one((self.serial, ends))
    }

    /// Has its counts include those in `link` from now on, and shares the kernel's memory of its datagrams.
    pub fn share(&self, link: &'static Link, memory: &'static Memory) {
        let LinkMeter { sent, received, in_kernel, .. } = &*self.meter;
        _ = (
            sent.in_kernel.set(&link.relayed_out.0),
            received.in_kernel.set(&link.relayed_in),
            in_kernel.set(link),
            self.fragmenter.repeats.in_kernel.set(memory),
        );
    }

    /// Lets the kernel take the tunnel's packets, and send by it while there is no queue to keep. After an error it does neither.
    /// A built-in tunnel needs its part of the kernel's memory for those.
    pub fn open_to_kernel(
        &self,
        table: &Table,
        link: &Link,
        built_in: Option<&BuiltIn>,
    ) -> Result<(), Hindrance> {
        let port = table.port(self.link).ok_or(Hindrance::Down)?;
        let device = self.device().or(built_in.map(|_| End::BUILT_IN)).ok_or(Hindrance::Encrypted)?;
        let path = self.far_end.filter(|path| !path.remote.ip().is_multicast()).ok_or(Hindrance::Down)?;
        if !port.capabilities.has(Capabilities::RELAY_HEADER) {
            return Err(Hindrance::OldNeighbour);
        }
        link.remote.set(path.remote.ip().octets());
        built_in.inspect(|built_in| built_in.way.wanted.store(self.path_hash(), Relaxed));
        link.limit.store(self.limit.map_or(0, |limit| limit + self.saved_by_kernel()) as u32, Relaxed);
        link.copied_tos.store(self.copied.into(), Relaxed);
        link.is_metered.store(port.is_metered.into(), Relaxed);
        self.share_barred_marks(link);
        let end =
            |tag: neap_core::EpochTag| End { device, neighbour: port.neighbour.0, tag: tag.0 as u16 }.pack();
        link.counts_bulk.store(table.pace(self.link).is_some().into(), Relaxed);
        let is_open =
            table.open_port(self.link).is_some() && !self.is_held_back(table) && !self.is_draining(table);
        link.outbound.store(if is_open { end(port.outbound) } else { 0 }, Release);
        link.inbound.store(end(port.inbound), Release);
        Ok(())
    }

    /// The [hop limit](neap_bpf::hop_limit) that keeps a datagram out of runs with others that the neighbour would treat
    /// differently. A host that has no relay in its own kernel takes its neighbours to have none, and makes longer runs.
    pub(crate) fn hop_limit_for(&self, datagram: &[u8]) -> Option<u8> {
        let from = End::unpack(self.meter.in_kernel.get()?.inbound.load(Relaxed));
        let is_relayed = |fixed: Fixed| from.device != 0 && fixed.dest() != from.neighbour;
        Fixed::read(*datagram.first_chunk()?)
            .is_some_and(is_relayed)
            .then(|| neap_bpf::hop_limit(hops::way(datagram)))
    }

    /// By how much the kernel's datagrams may exceed its limit, as those on a built-in tunnel are hop messages.
    fn saved_by_kernel(&self) -> usize {
        if self.session.is_some() { SAVED } else { 0 }
    }

    /// Whether its pace has ended, but its queue still has packets that the kernel would overtake.
    pub fn is_draining(&self, table: &Table) -> bool {
        !self.is_held_back(table) && self.meter.backlog.is_in_use()
    }

    fn is_held_back(&self, table: &Table) -> bool {
        table.pace(self.link).is_some_and(|pace| pace < UNHINDERED)
    }

    fn share_barred_marks(&self, link: &Link) {
        let barred = self.meter.marks.barred();
        link.barred_ecn.store(barred.iter().map(|&tos| 1_u16.unbounded_shl(tos.into())).sum(), Relaxed);
    }
}

impl LinkMeter {
    /// What the kernel had relayed from a built-in tunnel before this message, if its length is that of a control packet.
    pub(crate) fn relayed_before(&self, message: &[u8]) -> Option<[u64; 2]> {
        self.in_kernel.get().filter(|_| message.len() % 2 == 1).map(|link| link.relayed_before(message))
    }

    /// Takes note of a control packet that has come by this path and a socket. Gives the data that came before it, of which
    /// the kernel's part may be known already.
    pub(crate) fn note_control(&self, path: &Path, relayed: Option<[u64; 2]>, datagram: &[u8]) -> Count {
        self.arrives_by.store(path.device.map_or(0, NonZero::get), Relaxed);
        // An interface may have several addresses. The kernel is to use the one that the neighbour knows us by.
        if let Some((link, local)) =
            self.in_kernel.get().zip(path.local.filter(Ipv6Addr::is_unicast_link_local))
        {
            link.local.set(local.octets());
        }
        let relayed = relayed.or_else(|| Some(self.in_kernel.get()?.relayed_before(datagram)));
        self.received.with(relayed.unwrap_or_default())
    }
}

/// The links that a batch has datagrams from, each with its inlet and the daemon's count of what it has received.
#[derive(Default)]
pub struct Heard(Vec<(&'static Link, Inlet, Count)>);

/// A link's socket, and the number by which that picks a receive queue for it: its interface's, or else its own.
type Inlet = (u8, u32);

impl Heard {
    pub(crate) fn add(&mut self, tunnel: &Tunnel) {
        if let Some((&link, path)) = tunnel.meter.in_kernel.get().zip(tunnel.far_end) {
            let inlet = (path.socket, tunnel.device().unwrap_or(tunnel.link.0.into()));
            self.0.pop_if(|&mut (_, last, _)| last == inlet);
            self.0.push((link, inlet, tunnel.meter.received.with([0; 2])));
        }
    }

    /// Tells the kernel that the daemon has caught up with these links. Call it once the batch is finished. `read_until`
    /// gives the time before which all of an inlet's datagrams have been read, if the batch has moved that on. It is told
    /// whether the order of packets depends on the answer.
    pub fn report(&mut self, read_until: impl Fn(Inlet, bool) -> Option<Time>) {
        for (link, inlet, Count { packets, bytes }) in self.0.drain(..) {
            if let Some(until) = read_until(inlet, link.has_diverted()) {
                link.received_by_daemon.set([packets, bytes]);
                link.caught_up.store(until.0, Release);
            }
        }
    }
}

impl Plane {
    /// Gives the control thread a control packet that the kernel has taken off a tunnel.
    pub fn post(&self, snapshot: &Snapshot, arrival: records::Arrival, datagram: &mut [u8]) {
        let octets = arrival.addresses.map(u64::to_ne_bytes);
        let [from, to] = [0, 1].map(|index| Ipv6Addr::from(octets.as_flattened().as_chunks::<16>().0[index]));
        let remote = SocketAddrV6::new(from, PORT, 0, arrival.device);
        let Some((link, tunnel)) = snapshot.tunnels.source(remote) else { return };
        if tunnel.repeats().is_some_and(|repeats| repeats.is_repeat(datagram)) {
            return;
        }
        let path = Path { remote, local: Some(to), device: NonZero::new(arrival.device), socket: PLAIN };
        let [packets, bytes] = arrival.data;
        let arrival = Arrival { at: Time(arrival.at_us), data: Count { packets, bytes } };
        let envelope = Envelope { link, serial: tunnel.serial, path, keys: 0, arrival };
        if !self.mailbox.packet(envelope, datagram, can_wait(datagram)) {
            bump(&self.totals.overload_drops, 1);
        }
    }
}

impl Snapshot {
    /// Notes packets that the kernel has relayed, as the daemon notes those that it sends.
    pub fn note_relayed(
        &self,
        Relayed { sender, at_us, packets, bytes, longest }: Relayed,
        recorder: &mut Recorder,
    ) {
        let link = LinkId(sender.link);
        let Some(tunnel) = self.tunnels.get(link) else { return };
        tunnel.note_size((longest as usize).saturating_sub(tunnel.saved_by_kernel()));
        if sender.ecn != 0 {
            // A mark that is in use gets tested, and the result must reach the kernel.
            tunnel.meter.marks.outer(sender.ecn);
            tunnel.meter.in_kernel.get().inspect(|link| tunnel.share_barred_marks(link));
        }
        if sender.is_copy {
            bump(&tunnel.meter.unqueued_copy_bytes, bytes as usize);
        } else if self.table.pace(link).is_some() {
            tunnel.meter.backlog.count_firm(Time(at_us), tunnel.overhead(), bytes.into());
        }
        let (at, rank) = (Time(at_us), (Priority::from_bits(sender.priority), sender.is_copy));
        for number in 0..packets {
            let size = (bytes + number) / packets;
            recorder.count_sender(at, link, NodeId(sender.ingress), NodeId(sender.dest), rank, size as usize);
        }
    }
}
