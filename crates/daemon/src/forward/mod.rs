//! The forwarding plane: what its threads share with the control thread.
//!
//! The control thread publishes [`Snapshot`]s and reads counters. A forwarding thread loads one snapshot per
//! batch, and allocates only for the first packet of a flow. Only control packets and handshakes cross between them.

mod backlog;
mod batch;
mod classes;
mod device;
mod kernel_drops;
mod line;
mod marks;
mod meter;
mod migration;
mod outbox;
mod pacer;
mod pool;
mod progress;
mod reorder;
mod shedding;
mod sockets;
mod tunnel;
mod waiting;
mod worker;

use std::collections::BTreeSet;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use anyhow::Context;
use arc_swap::ArcSwap;
use neap_config::Config;
use neap_core::{Span, Table, Time};
use neap_packet::{PrefixTable, Traffic, View};
use neap_sys::udp::{Data, LISTENING, PLAIN, Socket};
use nix::sys::epoll::{Epoll, EpollCreateFlags};
use parking_lot::{Mutex, RwLock};

pub use self::classes::Classes;
pub use self::device::Device;
use self::kernel_drops::KernelDrops;
pub use self::line::Room;
pub use self::marks::MarkTests;
use self::meter::Meters;
pub use self::meter::{LinkMeter, Totals, bump, sweep};
use self::sockets::Sockets;
pub use self::tunnel::{Fragmenter, Tunnel, Tunnels, overhead};
use self::waiting::Waiting;
pub use self::waiting::{Awaited, RESTART_WAIT};
pub use self::worker::{Unsent, run};
use crate::inbox::Inbox;

/// The IPv6 and UDP headers around every datagram.
pub const OUTER_HEADERS: usize = 48;
/// A core that has not run for this long may end every epoch as soon as it does.
const TABLE_LIFE: Span = Span::secs(2);

pub struct Plane {
    pub sockets: Sockets,
    pub snapshot: ArcSwap<Snapshot>,
    /// The time until which the snapshot may be forwarded by.
    good_until: AtomicU64,
    /// The host's routable addresses on all its interfaces.
    pub host_addresses: ArcSwap<BTreeSet<IpAddr>>,
    pub inbox: Arc<Inbox>,
    pub totals: Totals,
    kernel_drops: Mutex<KernelDrops>,
    pub traffic: Arc<Traffic>,
    pub waits: meter::Waits,
    pub waiting: Waiting,
    /// Whether the host's packets are still taken. Each batch holds this for reading until it is handed in.
    reads_host: RwLock<bool>,
    epoll: Epoll,
}

impl Plane {
    pub fn new(socket: Socket, snapshot: Snapshot, inbox: Arc<Inbox>) -> io::Result<Self> {
        let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        let sockets = Sockets::default();
        sockets.put(PLAIN, socket, &epoll)?;
        Ok(Self {
            sockets,
            snapshot: ArcSwap::from_pointee(snapshot),
            good_until: 0.into(),
            host_addresses: ArcSwap::default(),
            inbox,
            totals: Totals::default(),
            kernel_drops: Mutex::default(),
            traffic: Arc::default(),
            waits: meter::Waits::default(),
            waiting: Waiting::new()?,
            reads_host: true.into(),
            epoll,
        })
    }

    /// Opens the port for encrypted peers, if there is a key and it is not yet open.
    pub fn listen(&self, config: &Config) -> anyhow::Result<()> {
        let port = config.encryption.port;
        if config.encryption.key.is_some() && self.sockets.get(LISTENING).is_none() {
            let socket = Socket::bind(port, Data::Sealed).with_context(|| {
                format!("listen_port: cannot listen on UDP port {port}; choose a free one")
            })?;
            self.sockets.put(LISTENING, socket, &self.epoll)?;
        }
        Ok(())
    }

    /// Gives one of the [`SPARES`] a new port.
    pub fn renew_spare(&self, number: u8) -> io::Result<()> {
        self.sockets.put(number, Socket::bind(0, Data::Sealed)?, &self.epoll)
    }

    /// Says that the core has run at `now`, and that the snapshot holds all that came of it.
    pub fn vouch(&self, now: Time) {
        self.good_until.store((now + TABLE_LIFE).0, Release);
        self.waiting.wake();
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
    fn load(&self) -> (Time, Arc<Snapshot>) {
        (Time(self.good_until.load(Acquire)), self.snapshot.load_full())
    }

    pub fn meters<'a>(&'a self, now: Time, links: &'a [Arc<LinkMeter>]) -> Meters<'a> {
        Meters { now, links, traffic: &self.traffic, waits: &self.waits }
    }

    /// Datagrams that the kernel dropped because we could not keep up. It counts the damaged ones in the totals.
    pub fn socket_drops(&self) -> u64 {
        let mut drops = self.kernel_drops.lock();
        drops.update(neap_sys::now(), self.sockets.drops());
        self.totals.checksum_drops.store(drops.damaged, Release);
        drops.overload
    }

    /// Packets that the kernel has dropped at the TUN device of this name.
    pub fn device_drops(&self, name: &str) -> u64 {
        let drops = kernel_drops::at_device(name, self.totals.device_errors.load(Acquire));
        self.totals.device_drops.fetch_max(drops, Release).max(drops)
    }

    /// Whether everything that arrived before `time`, which is past, is counted or queued.
    pub fn has_read(&self, time: Time) -> bool {
        self.sockets.has_read(time)
    }
}

/// All that packets are forwarded by. Its parts change at different rates, so each is shared by itself.
#[derive(Clone)]
pub struct Snapshot {
    pub table: Table,
    pub prefixes: Arc<PrefixTable>,
    pub tunnels: Arc<Tunnels>,
    pub addresses: Arc<[IpAddr]>,
    pub tcp_mtu: u16,
    pub awaited: Arc<Awaited>,
}

impl Snapshot {
    fn view(&self) -> View<'_> {
        View {
            table: &self.table,
            prefixes: &self.prefixes,
            addresses: &self.addresses,
            tcp_mtu: self.tcp_mtu,
        }
    }
}
