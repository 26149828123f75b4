//! The memory that the program and the daemon both have mapped. All zeroes mean that nothing is relayed.
//!
//! Neither side ever waits for the other, so whatever must be read together is in one word. Times are the daemon's, in
//! microseconds.
#![cfg_attr(not(any(bpf, clippy)), allow(dead_code, reason = "only the program uses some parts"))]

use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicI64, AtomicU16, AtomicU32, AtomicU64};

use crate::handover::Handover;

/// Links with higher numbers are left to the daemon.
pub const LINKS: usize = 1024;
/// A next hop of a destination that has none.
pub const NO_LINK: u16 = u16::MAX;
/// A next hop of a destination whose packets may have to wait for its restart, whichever link they would take.
pub const HELD: u16 = u16::MAX - 1;

/// For how long packets follow one that went to the daemon, if the daemon never catches up with them.
const FOLLOW_FOR_US: u64 = 1_000_000;

#[repr(C)]
pub struct State {
    /// The lease: nothing is relayed after this time.
    pub relays_until: AtomicU64,
    /// How far the daemon's clock is ahead of the kernel's.
    pub clock_lead_us: AtomicI64,
    /// This node's id.
    pub me: AtomicU16,
    /// How many [memories](crate::repeats::Memory) there are. A link has the one of its number, modulo this.
    pub memories: AtomicU32,
    /// It is not zero if XDP may see the hop messages before `tc` does.
    pub has_xdp: AtomicU32,
    /// When the daemon last read a packet of the host's.
    pub host_sent: AtomicU64,
    /// The least time between the control packets that go by the socket while it sends.
    pub witness_gap: AtomicU64,
    /// When a control packet last went to the socket for the sake of those.
    pub(crate) witnessed: AtomicU64,
    pub links: [Link; LINKS],
    /// By destination.
    pub next_hops: [AtomicU16; 1 << 16],
    /// By a hash of the flow and its link.
    pub(crate) flows: [Diversion; 4096],
    /// By the same hash, the flow's last message that XDP has left to `tc`.
    pub(crate) handed_over: [AtomicU32; 4096],
    /// By a hash of the destination and the link.
    pub(crate) ways: [WayDiversions; 2048],
    /// By a hash of the sender.
    pub(crate) tallies: [Tally; 4096],
}

impl State {
    pub(crate) fn link(&self, number: u32) -> Option<&Link> {
        ((number as usize) < LINKS).then(|| entry(&self.links, number.into()))
    }

    pub(crate) fn next_hop(&self, dest: u16) -> u16 {
        entry(&self.next_hops, dest.into()).load(Relaxed)
    }
}

/// One direction of a link, in one epoch. It is kept in one word, so a packet never leaves by another device than that of
/// the neighbour whom its trail was checked for.
#[derive(Clone, Copy, Default)]
pub struct End {
    /// The index of the interface, or [`End::BUILT_IN`]. Zero means that the program leaves this direction alone.
    pub device: u32,
    pub neighbour: u16,
    pub tag: u16,
}

impl End {
    /// The device of a built-in tunnel. Its key decides who can read a packet, whichever interface that leaves by.
    pub const BUILT_IN: u32 = u32::MAX;

    pub const fn pack(self) -> u64 {
        (self.device as u64) << 32 | (self.neighbour as u64) << 16 | self.tag as u64
    }

    pub const fn unpack(word: u64) -> Self {
        Self { device: (word >> 32) as u32, neighbour: (word >> 16) as u16, tag: word as u16 }
    }
}

/// The daemon writes the fields up to `caught_up`, and the program the others.
#[repr(C, align(64))]
pub struct Link {
    /// These two are packed [`End`]s.
    pub inbound: AtomicU64,
    pub outbound: AtomicU64,
    /// Our address on the link, which is zero until it is known, and the neighbour's.
    pub local: Address,
    pub remote: Address,
    /// The longest datagram that needs no cutting.
    pub limit: AtomicU32,
    /// The bits of a packet's TOS that the outer header shows.
    pub copied_tos: AtomicU16,
    /// Has the bit of each ECN value that the tunnel's path drops.
    pub barred_ecn: AtomicU16,
    /// It is not zero while the firewall refuses what the daemon sends. The kernel then sends nothing either.
    pub is_refused: AtomicU16,
    /// It is not zero if either end says that the tunnel is metered.
    pub is_metered: AtomicU16,
    /// It is not zero while the daemon counts the tunnel's bulk flows, and so must see every packet that may be of one.
    pub counts_bulk: AtomicU16,
    /// The program writes this one too.
    pub runs: Runs,
    /// What the daemon has counted as received, as of `caught_up`.
    pub received_by_daemon: Counter,
    /// The daemon has dealt with all that went to its socket before this time.
    pub caught_up: AtomicU64,
    /// When a datagram last went there.
    pub(crate) passed_up: AtomicU64,
    /// For all of its datagrams that may be in transit, and for those whose destinations cannot be told.
    pub(crate) diverted: Diversion,
    pub(crate) unknown: Diversion,
    pub(crate) handover: Handover,
    /// What was relayed from the link, and the part of that which XDP had left to `tc`.
    pub relayed_in: Counter,
    pub relayed_behind_xdp: Counter,
    pub detoured: AtomicU64,
    pub repeats: AtomicU64,
    stamps: [Stamp; 16],
    /// What was relayed onto it. Other cores write this, so it has a cache line to itself.
    pub relayed_out: Apart<Counter>,
}

/// Whether a tunnel carries datagrams that are sent as one run. The daemon and the program go by the same record.
#[derive(Default)]
#[repr(C)]
pub struct Runs {
    /// It is not zero if either has had a run for the tunnel since the last test began.
    pub are_wanted: AtomicU16,
    /// It is not zero while the tests find runs to be lost.
    pub are_lost: AtomicU16,
}

impl Runs {
    /// Notes that there is a run to send, and says whether it may go as one.
    #[inline]
    pub fn allow(&self) -> bool {
        if self.are_wanted.load(Relaxed) == 0 {
            self.are_wanted.store(1, Relaxed);
        }
        self.are_lost.load(Relaxed) == 0
    }
}

/// A value with a cache line of its own.
#[derive(Default)]
#[repr(C, align(64))]
pub struct Apart<T>(pub T);

/// An IPv6 address as it is on the wire. A datagram that is sent while it changes may be lost.
#[repr(C)]
pub struct Address([AtomicU64; 2]);

impl Address {
    pub fn set(&self, octets: [u8; 16]) {
        self.0
            .iter()
            .zip(octets.as_chunks().0)
            .for_each(|(word, &bytes)| word.store(u64::from_ne_bytes(bytes), Relaxed));
    }

    pub(crate) fn get(&self) -> [u64; 2] {
        [self.0[0].load(Relaxed), self.0[1].load(Relaxed)]
    }
}

/// Datagrams, and their bytes with the outer headers.
#[repr(C)]
pub struct Counter([AtomicU64; 2]);

impl Counter {
    pub fn get(&self) -> [u64; 2] {
        [self.0[0].load(Relaxed), self.0[1].load(Relaxed)]
    }

    pub fn set(&self, [packets, bytes]: [u64; 2]) {
        self.0[0].store(packets, Relaxed);
        self.0[1].store(bytes, Relaxed);
    }

    pub fn add(&self, [packets, bytes]: [u64; 2]) {
        self.0[0].fetch_add(packets, Relaxed);
        self.0[1].fetch_add(bytes, Relaxed);
    }
}

/// What had been relayed from a link as a control packet passed on its way to the socket.
#[repr(C)]
struct Stamp {
    key: AtomicU64,
    relayed: Counter,
}

impl Link {
    /// So many bytes at the start of a control packet, or of its encrypted message, tell it from the others that are on their way.
    pub const STAMPED_BYTES: usize = 24;

    fn stamp_of(&self, start: &[u8; Self::STAMPED_BYTES]) -> (u64, &Stamp) {
        let key = hash(0, start);
        (key, entry(&self.stamps, key))
    }

    /// Each hook counts what it has relayed itself before the control packet, as the other may be ahead or behind.
    pub(crate) fn stamp(&self, start: &[u8; Self::STAMPED_BYTES], is_xdp: bool) {
        let (key, stamp) = self.stamp_of(start);
        let (all, by_tc, half_done) = (self.relayed_in.get(), self.relayed_behind_xdp.get(), !key);
        if is_xdp {
            stamp.relayed.set([all[0].wrapping_sub(by_tc[0]), all[1].wrapping_sub(by_tc[1])]);
        } else if stamp.key.load(Relaxed) == half_done {
            stamp.relayed.add(by_tc);
        } else {
            stamp.relayed.set(all);
        }
        stamp.key.store(if is_xdp { half_done } else { key }, Relaxed);
    }

    /// What had been relayed from the link before this control packet, which came by the socket. If that is no longer
    /// known, it gives the present count.
    pub fn relayed_before(&self, datagram: &[u8]) -> [u64; 2] {
        let (key, stamp) = self.stamp_of(&core::array::from_fn(|at| datagram.get(at).copied().unwrap_or(0)));
        let is_known = stamp.key.compare_exchange(key, 0, Relaxed, Relaxed).is_ok();
        if is_known { stamp.relayed.get() } else { self.relayed_in.get() }
    }

    /// Whether packets are kept behind some that have gone to the daemon.
    pub fn has_diverted(&self) -> bool {
        self.diverted.lasts_until(self.caught_up.load(Relaxed)) != 0
    }

    /// Makes it ready for another tunnel.
    pub fn clear(&self) {
        self.local.set([0; _]);
        [&self.is_refused, &self.runs.are_wanted, &self.runs.are_lost]
            .iter()
            .for_each(|flag| flag.store(0, Relaxed));
        [&self.received_by_daemon, &self.relayed_in, &self.relayed_behind_xdp, &self.relayed_out.0]
            .iter()
            .for_each(|counter| counter.set([0; 2]));
        [&self.detoured, &self.repeats].iter().for_each(|count| count.store(0, Relaxed));
    }
}

/// Keeps packets from overtaking earlier ones that went to the daemon.
#[repr(C)]
pub(crate) struct Diversion {
    last: AtomicU64,
    until: AtomicU64,
}

impl Diversion {
    /// Until when packets may have to follow one that goes to the daemon for a reason of its own.
    pub const fn longest(now: u64) -> u64 {
        now + FOLLOW_FOR_US
    }

    /// Notes a packet that goes to the daemon, and that later ones are to follow `until` then at the latest.
    pub fn note(&self, now: u64, until: u64) {
        self.last.store(now, Relaxed);
        self.until.store(until.max(self.until.load(Relaxed)), Relaxed);
    }

    /// That time, or zero if the daemon has dealt with all that were noted.
    pub fn lasts_until(&self, caught_up: u64) -> u64 {
        self.until.load(Relaxed) * u64::from(self.last.load(Relaxed) >= caught_up)
    }
}

/// The diversions of the packets that come by one link for one destination. The flows of a run are not told apart.
#[repr(C)]
pub(crate) struct WayDiversions {
    /// Runs must follow all of these packets, and single datagrams only those that were in runs.
    pub all: Diversion,
    pub runs: Diversion,
}

/// What one sender has relayed since the daemon was last told.
#[repr(C)]
pub(crate) struct Tally {
    pub sender: AtomicU64,
    pub told: AtomicU64,
    /// The packets in the upper half, and their bytes in the lower.
    pub untold: AtomicU64,
    pub longest: AtomicU64,
}

/// Mixes whole words into `seed`. It is for spreading keys over tables, and keeps nothing secret.
#[inline]
pub(crate) fn hash<const N: usize>(seed: u64, bytes: &[u8; N]) -> u64 {
    bytes.as_chunks().0.iter().fold(seed, |sum, &word| mix(sum ^ u64::from_le_bytes(word)))
}

#[inline]
pub(crate) const fn mix(word: u64) -> u64 {
    let product = word.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ product >> 32
}

/// The entry for a hash or an index, in a table whose length is a power of two. Older verifiers lose track of a number's
/// bounds, so the compiler is kept from leaving the mask out.
#[inline]
pub(crate) fn entry<T, const N: usize>(table: &[T; N], index: u64) -> &T {
    &table[core::hint::black_box(index) as usize & (N - 1)]
}
