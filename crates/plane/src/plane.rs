//! What the forwarding threads share with each other, and with the control thread.

use std::collections::BTreeSet;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64};

use anyhow::Context;
use arc_swap::ArcSwap;
use neap_api::control::{KernelRelay, XdpStatus};
use neap_config::Config;
use neap_core::{LinkId, OVERRUN_TOLD_FOR, Span, Time};
use neap_packet::path::{LISTENING, Path, SPARES};
use neap_packet::{ExitProbe, Traffic};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};

use crate::backend::{Control, Received};
use crate::mailbox::Mailbox;
use crate::meter::{Counter, LinkMeter, Meters, Waits};
use crate::pacer::Pacer;
use crate::snapshot::Snapshot;
use crate::stand_in::StandIn;
use crate::totals::Totals;
use crate::waiting::Waiting;

/// A core that has not run for this long may end every epoch as soon as it does.
const TABLE_LIFE: Span = Span::secs(2);

pub struct Plane {
    io: Arc<dyn Control>,
    /// The ports of the sockets for encrypted peers, by number. One that is not open has zero.
    ports: [AtomicU16; SPARES.end as usize],
    pub snapshot: ArcSwap<Snapshot>,
    /// The time until which the snapshot may be forwarded by.
    good_until: AtomicU64,
    /// The host's routable addresses on all its interfaces.
    pub host_addresses: ArcSwap<BTreeSet<IpAddr>>,
    pub(crate) mailbox: Arc<dyn Mailbox>,
    pub totals: Totals,
    /// All but data, as it is on the wire: with the tunnels' own messages, seals and headers.
    pub control_sent: Counter,
    pub traffic: Arc<Traffic>,
    pub waits: Waits,
    pub waiting: Waiting,
    pub stand_in: StandIn,
    is_late: AtomicBool,
    /// Whether the host's packets are still taken. Each batch holds this for reading until it is handed in.
    reads_host: RwLock<bool>,
    pub(crate) pacer: Pacer,
    /// For `neap status`.
    pub kernel_relay: Mutex<Option<KernelRelay>>,
    pub xdp: Mutex<Option<XdpStatus>>,
}

/// Shows that a batch is being routed. Take it before the batch begins, and keep it until that is finished, or has been
/// left to a thread that holds another.
pub struct UnderWay<'a>(RwLockReadGuard<'a, bool>);

impl UnderWay<'_> {
    /// Whether the host's packets may still be read.
    pub fn reads_host(&self) -> bool {
        *self.0
    }
}

impl Plane {
    pub fn new(snapshot: Snapshot, io: Arc<dyn Control>, mailbox: Arc<dyn Mailbox>) -> Self {
        Self {
            ports: Default::default(),
            snapshot: ArcSwap::from_pointee(snapshot),
            good_until: 0.into(),
            host_addresses: ArcSwap::default(),
            mailbox,
            totals: Totals::default(),
            control_sent: Counter::default(),
            traffic: Arc::default(),
            waits: Waits::default(),
            waiting: Waiting::new(io.clone()),
            stand_in: StandIn::default(),
            is_late: false.into(),
            reads_host: true.into(),
            pacer: Pacer::new(),
            kernel_relay: Mutex::default(),
            xdp: Mutex::default(),
            io,
        }
    }

    /// Opens the port for encrypted peers, if there is a key and it is not yet open.
    pub fn listen(&self, config: &Config) -> anyhow::Result<()> {
        let port = config.encryption.port;
        if config.encryption.key.is_some() && self.ports[usize::from(LISTENING)].load(Relaxed) == 0 {
            self.open(LISTENING, port).with_context(|| {
                format!("listen_port: cannot listen on UDP port {port}; choose a free one")
            })?;
        }
        Ok(())
    }

    /// Gives one of the [`SPARES`] a new port.
    pub fn renew_spare(&self, number: u8) -> io::Result<()> {
        self.open(number, 0)
    }

    fn open(&self, socket: u8, port: u16) -> io::Result<()> {
        self.io.open(socket, port).map(|port| self.ports[usize::from(socket)].store(port, Relaxed))
    }

    /// That of one of the sockets for encrypted peers.
    pub fn port(&self, socket: u8) -> u16 {
        self.ports[usize::from(socket)].load(Relaxed)
    }

    /// Whether sealed datagrams leave from this port.
    pub(crate) fn seals_from(&self, port: u16) -> bool {
        port != 0 && self.ports.iter().any(|it| it.load(Relaxed) == port)
    }

    /// Sends a control datagram as it is.
    pub fn send(&self, link: LinkId, datagram: &[u8], path: &Path) -> io::Result<()> {
        self.send_with_tos(link, datagram, 0, path)
    }

    pub(crate) fn send_with_tos(
        &self,
        link: LinkId,
        datagram: &[u8],
        tos: u8,
        path: &Path,
    ) -> io::Result<()> {
        self.io.send(link, datagram, tos, path)?;
        self.control_sent.add(1, datagram.len() + path.headers());
        Ok(())
    }

    pub(crate) fn send_unfragmented(&self, link: LinkId, datagram: &[u8], path: &Path) {
        if self.io.send_unfragmented(link, datagram, path).is_ok() {
            self.control_sent.add(1, datagram.len() + path.headers());
        }
    }

    pub(crate) fn send_run(&self, link: LinkId, datagrams: &[u8], stride: usize, path: &Path) {
        if self.io.send_run(link, datagrams, stride, path).is_ok() {
            datagrams.chunks(stride).for_each(|it| self.control_sent.add(1, it.len() + path.headers()));
        }
    }

    /// Has a forwarding thread send the probe, from this address.
    pub fn probe_exit(&self, now: Time, probe: ExitProbe, source: IpAddr) {
        self.traffic.exit_probes.queue(now, probe, source);
        self.io.wake();
    }

    /// Has a forwarding thread look for what is due.
    pub fn wake_forwarding(&self) {
        self.io.wake();
    }

    /// What a forwarding thread calls to cause a turn of the control thread.
    pub fn bell(&self) -> impl Fn() + Send + Sync + use<> {
        let mailbox = self.mailbox.clone();
        move || mailbox.ring()
    }

    /// As [`Control::payload`].
    pub fn payload(&self, path: &Path) -> Option<usize> {
        self.io.payload(path)
    }

    /// When packets are next due to leave, of those that are paced, wait for a restart or are delayed copies.
    pub fn due(&self) -> Time {
        self.pacer.due().min(self.waiting.due()).min(self.own_due())
    }

    /// The same for the packets that this node makes itself, and the delayed copies.
    pub(crate) fn own_due(&self) -> Time {
        let has_letters = self.snapshot.load().keys.as_ref().is_some_and(|it| it.has_letters());
        if has_letters { Time(0) } else { self.traffic.due() }
    }

    pub fn under_way(&self) -> UnderWay<'_> {
        UnderWay(self.reads_host.read())
    }

    /// Notes that these messages came through a receive queue that dropped data `at` that time. Their links' hellos
    /// still come through it, so each such link is known before the hello is answered. The node's other links must not
    /// excuse their loss by it.
    #[cold]
    pub fn note_overrun<'a>(&self, at: Time, messages: impl Iterator<Item = Received<'a>>) {
        let tunnels = &self.snapshot.load().tunnels;
        for message in messages {
            if let Some(tunnel) = tunnels.claimed_by(&message.path, message.bytes) {
                tunnel.meter.shed_until.fetch_max((at + OVERRUN_TOLD_FOR).0, Relaxed);
            }
        }
    }

    /// Says that the core has run at `now`, and that the snapshot holds all that came of it.
    pub fn vouch(&self, now: Time) {
        self.good_until.store((now + TABLE_LIFE).0, Release);
        self.waiting.wake();
    }

    /// Whether the control thread is short of processor time. No forwarding thread may then run ahead of it.
    pub fn is_late(&self) -> bool {
        self.is_late.load(Relaxed)
    }

    pub fn set_late(&self, is_late: bool) {
        self.is_late.store(is_late, Relaxed);
    }

    /// Leaves the host's further packets in the device, for the next daemon. Returns once the batches that are under
    /// way, from any source, are finished.
    pub fn leave_host(&self) {
        *self.reads_host.write() = false;
    }

    /// Returns once no batch is being routed by an earlier snapshot.
    pub fn await_batches(&self) {
        drop(self.reads_host.write());
    }

    /// The snapshot, and until when it is good. In this order, a new time never goes with an old table.
    pub fn load(&self) -> (Time, Arc<Snapshot>) {
        (Time(self.good_until.load(Acquire)), self.snapshot.load_full())
    }

    pub fn meters<'a>(&'a self, now: Time, links: &'a [Arc<LinkMeter>]) -> Meters<'a> {
        Meters { now, links, traffic: &self.traffic, waits: &self.waits }
    }

    /// Datagrams that the kernel dropped because we could not keep up. It counts the damaged ones in the totals.
    pub fn socket_drops(&self) -> u64 {
        let drops = self.io.receive_drops();
        self.totals.checksum_drops.store(drops.damaged, Release);
        drops.overload
    }

    /// Packets that the kernel has dropped at the TUN device of this name.
    pub fn device_drops(&self, name: &str) -> u64 {
        let drops = self.io.device_drops(name, self.totals.device_errors.load(Acquire));
        self.totals.device_drops.fetch_max(drops, Release).max(drops)
    }

    /// Whether everything that arrived before `time`, which is past, is counted or queued.
    pub fn has_read(&self, time: Time) -> bool {
        self.io.has_read(time)
    }
}
