//! One direction of a tunnel.

use std::cell::Cell;
use std::collections::VecDeque;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddrV6};
use std::rc::Rc;

use neap_config::PORT;
use neap_core::wire::Packet;
use neap_core::{Capabilities, Span, Time};
use neap_io::memory::Datagram;
use neap_packet::path::{LISTENING, PLAIN, Path};

/// The default of `listen_port`.
const LISTEN_PORT: u16 = 6328;
/// What Ethernet adds to each packet, which a shaper counts.
const FRAME: usize = 14;

/// The address at which a host's encrypted peers find it. For a `bind`, it also has all others that end in its number.
pub fn underlay_address(node: usize) -> Ipv4Addr {
    Ipv4Addr::new(192, 0, 2, node as u8)
}

/// A datagram's length with its IP and UDP headers.
pub fn length(datagram: &Datagram) -> usize {
    datagram.bytes.len() + datagram.path.headers()
}

/// Takes a capability out of a greeting.
pub fn withhold(capability: Capabilities, datagram: &mut Datagram) {
    let bytes = datagram.bytes.clone();
    if let Ok(mut packet) = Packet::decode(&bytes)
        && let Some(greeting) = &mut packet.greeting
    {
        greeting.capabilities.0 &= !capability.0;
        packet.encode(&mut datagram.bytes);
    }
}

pub fn is_of_a_visit(datagram: &Datagram) -> bool {
    datagram.path.socket != PLAIN && datagram.bytes[1] == 1
}

/// A token bucket with a queue, as Linux's `tbf`. Without a queue it is a policer. Its clones share the bucket, as tunnels
/// share an uplink.
#[derive(Clone)]
pub struct Shaper {
    mbit: f64,
    burst: usize,
    queue: Span,
    /// When the bucket would be full again, in microseconds.
    full_at: Rc<Cell<f64>>,
}

impl Shaper {
    pub fn new(mbit: f64, burst: usize, queue: Span) -> Self {
        Self { mbit, burst, queue, full_at: Rc::default() }
    }

    /// When a packet leaves, unless it is dropped.
    fn admit(&mut self, now: Time, bytes: usize) -> Option<Time> {
        let micros = |bytes: usize| bytes as f64 * 8.0 / self.mbit;
        let full_at = self.full_at.get().max(now.0 as f64) + micros(bytes);
        let leaves = Time((full_at - micros(self.burst)).ceil() as u64).max(now);
        (leaves - now <= self.queue).then(|| {
            self.full_at.set(full_at);
            leaves
        })
    }
}

pub struct Wire {
    pub from: usize,
    pub to: usize,
    /// The index of the interface at both ends, unless the tunnel is encrypted.
    interface: Option<u32>,
    pub delay: Span,
    pub shaper: Shaper,
    drops: Box<dyn FnMut(&Datagram) -> bool>,
    alters: Box<dyn FnMut(&mut Datagram)>,
    repeats: Box<dyn FnMut(&Datagram) -> bool>,
    /// When the shaper last dropped a datagram.
    pub last_overflow: Time,
    /// How many have been dropped by [`Self::drop_if`].
    pub filtered: usize,
    under_way: VecDeque<(Time, Datagram)>,
}

impl Wire {
    pub fn new(from: usize, to: usize, interface: Option<u32>, delay: Span) -> Self {
        Self {
            from,
            to,
            interface,
            delay,
            shaper: Shaper::new(10_000.0, 2000, Span::millis(100)),
            drops: Box::new(|_| false),
            alters: Box::new(|_| {}),
            repeats: Box::new(|_| false),
            last_overflow: Time(0),
            filtered: 0,
            under_way: VecDeque::new(),
        }
    }

    pub fn drop_if(&mut self, condition: impl FnMut(&Datagram) -> bool + 'static) {
        self.drops = Box::new(condition);
    }

    pub fn repeat_if(&mut self, condition: impl FnMut(&Datagram) -> bool + 'static) {
        self.repeats = Box::new(condition);
    }

    pub fn alter(&mut self, change: impl FnMut(&mut Datagram) + 'static) {
        self.alters = Box::new(change);
    }

    /// Whether a datagram that its near end sends by this path takes this wire.
    pub fn is_on(&self, path: &Path) -> bool {
        match self.interface {
            Some(index) => path.socket == PLAIN && path.remote.scope_id() == index,
            None => path.socket != PLAIN && usize::from(path.remote.ip().octets()[15]) == self.to,
        }
    }

    /// `noise` is added to the delay, but reorders nothing.
    pub fn send(&mut self, now: Time, mut datagram: Datagram, noise: Span) {
        let Some(leaves) = self.shaper.admit(now, length(&datagram) + FRAME) else {
            self.last_overflow = now;
            return;
        };
        if (self.drops)(&datagram) {
            self.filtered += 1;
            return;
        }
        (self.alters)(&mut datagram);
        let path = self.reverse(datagram.path);
        let times = 1 + usize::from((self.repeats)(&datagram));
        self.under_way
            .extend(std::iter::repeat_n((leaves + self.delay + noise, Datagram { path, ..datagram }), times));
    }

    /// The path as the far end sees it. A host's sockets for encrypted peers have ports in a row.
    fn reverse(&self, path: Path) -> Path {
        if let Some(index) = self.interface {
            let link_local = Ipv6Addr::new(0xfe80, 0, 0, 0, 0, 0, 0, self.from as u16);
            return Path::to(SocketAddrV6::new(link_local, PORT, 0, index), PLAIN);
        }
        let port = LISTEN_PORT + u16::from(path.socket - LISTENING);
        let socket = LISTENING + (path.remote.port() - LISTEN_PORT) as u8;
        let [source, usual] = [self.from, self.to].map(|node| underlay_address(node).to_ipv6_mapped());
        let local = Some(*path.remote.ip()).filter(|&it| it != usual);
        Path { local, ..Path::to(SocketAddrV6::new(path.local.unwrap_or(source), port, 0, 0), socket) }
    }

    pub fn due(&self) -> Time {
        self.under_way.front().map_or(Time::NEVER, |(arrives, _)| *arrives)
    }

    pub fn receive(&mut self, now: Time) -> Option<Datagram> {
        self.under_way.pop_front_if(|(arrives, _)| *arrives <= now).map(|(_, datagram)| datagram)
    }
}
