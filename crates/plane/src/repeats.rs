//! Drops the datagrams that an interface has repeated, as each would make up for a lost one in every count.
//!
//! Unsealed datagrams have no numbers, so the receiver knows a repeat by its being like a recent datagram. But a program
//! may send one packet several times, and those *twins* must all arrive. The sender therefore looks for them too, and
//! makes them differ: by a number after the IP packet, or else by sending them as pieces, which have numbers.
//! A packet that is sealed from end to end is like no other, and never gets a number.
//! Beats are all alike, and a lossy tunnel is measured by them, so each gets a number.

use std::hash::BuildHasher;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicU64};

use foldhash::quality::FixedState;
use neap_bpf::FINGERPRINTED;
use neap_core::wire::{Packet, Padding};
use neap_packet::{IpPacket, contents, legacy};

/// The size of a twin's number.
pub(crate) const NUMBER: usize = 2;
/// A repeat is found if it follows within about this many datagrams.
const PLACES: usize = 512;
/// Threads can make the sender miss a twin that the receiver finds, the more so in a flood of them. So this many data
/// packets after a twin get numbers too.
const NUMBERED_AFTER_TWIN: u16 = 4096;

/// The fingerprints of the last datagrams in one direction. It takes no memory until it is used.
#[derive(Default)]
struct Places(OnceLock<Box<[AtomicU64; PLACES]>>);

impl Places {
    fn of(&self, fingerprint: u64) -> &AtomicU64 {
        &self.0.get_or_init(|| Box::new([const { AtomicU64::new(0) }; _]))[fingerprint as usize % PLACES]
    }
}

/// Whether a datagram is to be made unlike the others.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Likeness {
    #[default]
    Unique,
    /// It follows a twin, and gets a number if there is room for one.
    Doubtful,
    Twin,
}

#[derive(Default)]
pub(crate) struct Repeats {
    /// Each place has the upper halves of two fingerprints, so that the sender forgets later than the receiver.
    sent: Places,
    arrived: Places,
    doubtful: AtomicU16,
    number: AtomicU16,
}

/// Only what has a time or a count in it is compared. Other datagrams, such as the tests of a path, are alike by design.
#[inline]
fn fingerprint(datagram: &mut [u8]) -> Option<u64> {
    let is_compared = contents(datagram).is_ok_and(|(options, _)| options.stamp().is_some())
        || Padding::tag_of(datagram).is_some()
        || Packet::begins_with_hello(datagram)
        || Packet::is_numbered_beat(datagram);
    let last = datagram.last_chunk().copied().map(u64::from_ne_bytes);
    let parts = (datagram.len(), last, &datagram[..datagram.len().min(FINGERPRINTED)]);
    is_compared.then(|| FixedState::default().hash_one(parts))
}

impl Repeats {
    /// Notes a datagram that is about to leave.
    #[inline]
    pub fn send(&self, datagram: &mut [u8]) -> Likeness {
        let Some(fingerprint) = fingerprint(datagram) else { return Likeness::Unique };
        let (place, half) = (self.sent.of(fingerprint), fingerprint >> 32);
        let earlier = place.load(Relaxed);
        place.store(earlier << 32 | half, Relaxed);
        if earlier >> 32 == half || earlier as u32 == half as u32 {
            return Likeness::Twin;
        }
        match self.doubtful.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)) {
            Ok(_) => Likeness::Doubtful,
            Err(_) => Likeness::Unique,
        }
    }

    /// The bytes to put after a data packet that is not unique.
    pub fn next_number(&self, likeness: Likeness) -> [u8; NUMBER] {
        if likeness == Likeness::Twin {
            self.doubtful.store(NUMBERED_AFTER_TWIN, Relaxed);
        }
        self.number.fetch_add(1, Relaxed).to_be_bytes()
    }

    /// What to send in place of a control datagram, if it is a beat.
    pub fn number_beat(&self, datagram: &[u8]) -> Option<Vec<u8>> {
        Packet::number_beat(datagram, || self.next_number(Likeness::Doubtful))
    }

    /// Notes a datagram that has arrived, and says whether the tunnel has repeated it.
    #[inline]
    pub fn is_repeat(&self, datagram: &mut [u8]) -> bool {
        fingerprint(datagram).is_some_and(|it| self.arrived.of(it).swap(it, Relaxed) == it)
    }
}

#[inline]
pub(crate) fn is_sealed(datagram: &[u8]) -> bool {
    datagram.first().copied().is_some_and(neap_header::is_sealed)
}

/// What a number adds to a datagram in both ends' counts. The kernel's relay counts all bytes, and version 0.4.1 leaves these out.
pub(crate) fn counted_number(datagram: &[u8]) -> usize {
    if legacy::is_old(datagram) { 0 } else { NUMBER }
}

/// The datagram without its number, if it has one.
#[inline]
pub(crate) fn without_number(datagram: &mut [u8]) -> &mut [u8] {
    let end = datagram.len().saturating_sub(NUMBER);
    let has_number = !is_sealed(datagram)
        && contents(&mut datagram[..end]).is_ok_and(|(_, inner)| IpPacket::parse(inner).is_ok());
    if has_number { &mut datagram[..end] } else { datagram }
}
