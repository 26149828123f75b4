//! How several tunnels to one peer share out the host's addresses.
//!
//! Each leaves from an address of its own where it can. Two come to share one if the other was missing or did not work
//! when they called. One of them then *scouts*: it sends a datagram from a free address, and moves there if the peer's
//! answer arrives. The peer stays on the old path until the tunnel has moved, so a lost scout or answer costs nothing.

use std::net::{Ipv6Addr, SocketAddrV6};

use neap_core::{Span, Time};
use neap_packet::kind::SIZE_PROBE;
use neap_packet::path::{LISTENING, Path};

/// A size probe of no size, whose answer tells a test of sizes nothing.
pub const SCOUT: [u8; 4] = [SIZE_PROBE, 0, 0, 0];
/// The time between scouts doubles from the first of these to the second.
const FIRST_PAUSE: Span = Span::secs(1);
const LONGEST_PAUSE: Span = Span::secs(8);

/// What the other tunnels to the same peer leave for this one. The peer tells them apart by our address.
#[derive(Clone, Default)]
pub struct Parallel {
    /// The peer's addresses that they are configured to call.
    pub remotes: Vec<Ipv6Addr>,
    /// The host's addresses from which none of them is up.
    pub sources: Vec<Ipv6Addr>,
    /// Those from which one is.
    pub taken: Vec<Ipv6Addr>,
    /// Those of the tunnels that are up and have no `bind`.
    pub(super) seats: Vec<Seat>,
}

/// Where a tunnel is that could leave from another address.
#[derive(Clone, Copy)]
pub(super) struct Seat {
    pub local: Ipv6Addr,
    pub remote: SocketAddrV6,
    /// The address that it last had to itself.
    pub home: Option<Ipv6Addr>,
}

impl Parallel {
    /// The free addresses that suit this tunnel better than any other that shares its source.
    fn due_to(&self, seat: Seat) -> Vec<Ipv6Addr> {
        let sharers = self.seats.iter().filter(|it| it.local == seat.local).chain([&seat]);
        let sharers: Vec<_> = sharers.map(|it| (it, usual_source(it.remote))).collect();
        let suits_best = |free: Ipv6Addr| {
            let misfit = |&&(it, usual): &&(&Seat, _)| {
                (usual != Some(free), it.home != Some(free), unlikeness(free, it.remote), it.remote)
            };
            sharers.iter().min_by_key(misfit).is_some_and(|(it, _)| it.remote == seat.remote)
        };
        let free = self.sources.iter().copied().filter(|&it| is_same_family(it, seat.local));
        free.filter(|it| !it.to_canonical().is_loopback() && !it.is_unicast_link_local())
            .filter(|&it| suits_best(it))
            .collect()
    }
}

pub(super) fn is_same_family(a: Ipv6Addr, b: Ipv6Addr) -> bool {
    a.to_canonical().is_ipv4() == b.to_canonical().is_ipv4()
}

/// The routing table's choice.
pub(super) fn usual_source(remote: SocketAddrV6) -> Option<Ipv6Addr> {
    neap_sys::udp::route(&Path::to(remote, LISTENING)).ok().map(|it| it.source)
}

/// It is the less, the longer the prefix that the two have in common.
pub(super) fn unlikeness(source: Ipv6Addr, remote: SocketAddrV6) -> u128 {
    source.to_bits() ^ remote.ip().to_bits()
}

/// The timer of a tunnel's scouts.
#[derive(Default)]
pub(super) struct Scouting {
    /// The free addresses when it was started, when the next scout is due, and how many have been.
    free: Vec<Ipv6Addr>,
    next: Time,
    sent: usize,
}

impl Scouting {
    /// The address from which to scout now, for a tunnel that is up and shares its source.
    pub fn poll(&mut self, now: Time, parallel: &Parallel, seat: Seat) -> Option<Ipv6Addr> {
        if self.free != parallel.sources {
            *self = Self { free: parallel.sources.clone(), next: now + FIRST_PAUSE, sent: 0 };
        }
        if now < self.next || self.free.is_empty() {
            return None;
        }
        let mut due = parallel.due_to(seat);
        due.sort_by_key(|&it| (Some(it) != seat.home, unlikeness(it, seat.remote)));
        let nth = self.sent;
        self.sent += 1;
        self.next = now + (FIRST_PAUSE * (1 << self.sent.min(8))).min(LONGEST_PAUSE);
        due.get(nth.checked_rem(due.len())?).copied()
    }
}
