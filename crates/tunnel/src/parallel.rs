//! How several tunnels to one peer share out the host's addresses.
//!
//! Each leaves from an address of its own where it can. Two come to share one if the other was missing or did not work
//! when they called. One of them then *scouts*: it sends a datagram from a free address, and moves there if the peer's
//! answer arrives. The peer stays on the old path until the tunnel has moved, so a lost scout or answer costs nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv6Addr, SocketAddrV6};
use std::sync::{Arc, OnceLock};

use neap_core::{Span, Time};
use neap_packet::kind::{SIZE_ANSWER, SIZE_PROBE};
use neap_packet::path::{LISTENING, Path};

/// A size probe of no size, whose answer tells a test of sizes nothing.
pub const SCOUT: [u8; 4] = [SIZE_PROBE, 0, 0, 0];
pub const SCOUT_ANSWER: [u8; 4] = [SIZE_ANSWER, 0, 0, 0];
/// The time between scouts doubles from the first of these to the second. A scout that crosses a change of keys is
/// ignored, so two must fit into the 10 s that a repair may take.
const FIRST_PAUSE: Span = Span::secs(1);
const LONGEST_PAUSE: Span = Span::secs(4);
/// A view of the siblings asks the routing table about each of them, so it is kept for this long for each.
const KEPT_PER_SIBLING: Span = Span::millis(100);

/// What one of several tunnels to a peer means to the others.
#[derive(PartialEq)]
pub struct Sibling {
    /// The peer's addresses that it is configured to call.
    pub(super) remotes: Vec<SocketAddrV6>,
    /// It is up at none of them.
    pub(super) is_elsewhere: bool,
    /// The host's address from which it is up.
    pub(super) source: Option<Ipv6Addr>,
    /// It has one if it is up and has no `bind`.
    pub(super) seat: Option<Seat>,
}

/// A view of all the tunnels to one peer, which they share. The peer tells them apart by our address.
pub struct Siblings {
    made: Time,
    members: Vec<Sibling>,
    /// The host's addresses, and those of them from which no member is up.
    own: Vec<Ipv6Addr>,
    free: Arc<[Ipv6Addr]>,
    /// The peer's addresses that the members list, and those of them whose member is not up elsewhere.
    remotes: BTreeSet<Ipv6Addr>,
    awaited: BTreeSet<Ipv6Addr>,
    /// How many members are up from each source.
    users: BTreeMap<Ipv6Addr, usize>,
    /// The free addresses that are due to each seat, by its two ends. The first scout works them out.
    due: OnceLock<BTreeMap<(Ipv6Addr, SocketAddrV6), Vec<Ipv6Addr>>>,
}

/// What the other tunnels to the same peer leave for this one.
#[derive(Clone)]
pub struct Parallel {
    pub siblings: Arc<Siblings>,
    /// This tunnel's place among the members.
    pub place: usize,
}

/// Where a tunnel is that could leave from another address.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Seat {
    pub local: Ipv6Addr,
    pub remote: SocketAddrV6,
    /// The address that it last had to itself.
    pub home: Option<Ipv6Addr>,
}

impl Siblings {
    /// `own` are the host's addresses.
    pub fn new(now: Time, members: Vec<Sibling>, own: &[Ipv6Addr]) -> Self {
        let mut users = BTreeMap::new();
        members.iter().filter_map(|it| it.source).for_each(|source| *users.entry(source).or_default() += 1);
        let awaiting = members.iter().filter(|it| !it.is_elsewhere);
        Self {
            made: now,
            own: own.into(),
            free: own.iter().copied().filter(|it| !users.contains_key(it)).collect(),
            remotes: members.iter().flat_map(|it| &it.remotes).map(|it| *it.ip()).collect(),
            awaited: awaiting.flat_map(|it| &it.remotes).map(|it| *it.ip()).collect(),
            users,
            members,
            due: OnceLock::new(),
        }
    }

    /// Whether this view can stand for one that is made now.
    pub fn is_current(&self, now: Time, members: &[Sibling], own: &[Ipv6Addr]) -> bool {
        now - self.made < KEPT_PER_SIBLING * members.len() as u64
            && self.members == members
            && self.own == own
    }

    /// The free addresses that suit this seat better than any other that shares its source.
    fn due_to(&self, seat: Seat) -> Vec<Ipv6Addr> {
        self.due.get_or_init(|| self.allot()).get(&(seat.local, seat.remote)).cloned().unwrap_or_default()
    }

    fn allot(&self) -> BTreeMap<(Ipv6Addr, SocketAddrV6), Vec<Ipv6Addr>> {
        let mut by_source = BTreeMap::<_, Vec<_>>::new();
        for seat in self.members.iter().filter_map(|it| it.seat).filter(|it| self.users[&it.local] > 1) {
            by_source.entry(seat.local).or_default().push((seat, usual_source(seat.remote)));
        }
        let mut due = BTreeMap::<_, Vec<_>>::new();
        for &free in
            self.free.iter().filter(|it| !it.to_canonical().is_loopback() && !it.is_unicast_link_local())
        {
            let misfit = |&&(it, usual): &&(Seat, _)| {
                (usual != Some(free), it.home != Some(free), unlikeness(free, it.remote), it.remote)
            };
            let sharers = by_source.iter().filter(|&(&source, _)| is_same_family(free, source));
            for (best, _) in sharers.filter_map(|(_, seats)| seats.iter().min_by_key(misfit)) {
                due.entry((best.local, best.remote)).or_default().push(free);
            }
        }
        due
    }
}

impl Parallel {
    pub(super) fn others(&self) -> impl Iterator<Item = &Sibling> + Clone {
        let members = &self.siblings.members;
        members[..self.place].iter().chain(&members[self.place + 1..])
    }

    /// Whether another tunnel is up from this address.
    pub(super) fn is_taken(&self, local: Ipv6Addr) -> bool {
        let is_ours = self.siblings.members[self.place].source == Some(local);
        self.siblings.users.get(&local).is_some_and(|&users| users > usize::from(is_ours))
    }

    /// The host's addresses from which no other tunnel is up.
    pub(super) fn sources(&self) -> impl Iterator<Item = Ipv6Addr> {
        self.siblings.own.iter().copied().filter(|&it| !self.is_taken(it))
    }

    /// Whether any of the tunnels, this one too, is configured to call the address.
    pub(super) fn any_lists(&self, remote: &Ipv6Addr) -> bool {
        self.siblings.remotes.contains(remote)
    }

    /// The same, but for those that are up elsewhere. Such a one may have another's far end, so its own is left to others.
    pub(super) fn any_awaits(&self, remote: &Ipv6Addr) -> bool {
        self.siblings.awaited.contains(remote)
    }
}

pub(super) fn is_same_family(a: Ipv6Addr, b: Ipv6Addr) -> bool {
    a.to_canonical().is_ipv4() == b.to_canonical().is_ipv4()
}

/// The routing table's choice.
pub(super) fn usual_source(remote: SocketAddrV6) -> Option<Ipv6Addr> {
    neap_sys::udp::preferred_source(&Path::to(remote, LISTENING)).ok()
}

/// It is the less, the longer the prefix that the two have in common.
pub(super) fn unlikeness(source: Ipv6Addr, remote: SocketAddrV6) -> u128 {
    source.to_bits() ^ remote.ip().to_bits()
}

/// The timer of a tunnel's scouts.
#[derive(Clone, Default)]
pub(super) struct Scouting {
    /// The free addresses when it was started, when the next scout is due, and how many have been.
    free: Arc<[Ipv6Addr]>,
    next: Time,
    sent: usize,
}

impl Scouting {
    /// The address from which to scout now, for a tunnel that is up and shares its source.
    pub fn poll(
        &mut self,
        now: Time,
        parallel: &Parallel,
        seat: Seat,
        can_afford: impl FnOnce() -> bool,
    ) -> Option<Ipv6Addr> {
        if self.free != parallel.siblings.free {
            *self = Self { free: parallel.siblings.free.clone(), next: now + FIRST_PAUSE, sent: 0 };
        }
        if now < self.next || self.free.is_empty() || !can_afford() {
            return None;
        }
        let mut due = parallel.siblings.due_to(seat);
        due.sort_by_key(|&it| (Some(it) != seat.home, unlikeness(it, seat.remote)));
        let nth = self.sent;
        self.sent += 1;
        self.next = now + (FIRST_PAUSE * (1 << self.sent.min(8))).min(LONGEST_PAUSE);
        due.get(nth.checked_rem(due.len())?).copied()
    }
}
