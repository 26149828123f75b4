//! Drops the datagrams that an interface has repeated, as each would make up for a lost one in every count.
//!
//! Unsealed datagrams have no numbers, so the receiver knows a repeat by its being like a recent datagram. But a program
//! may send one packet several times, and those *twins* must all arrive. The sender therefore looks for them too, and
//! makes them differ: by a number after the IP packet, or else by sending them as pieces, which have numbers.
//! A sealed packet has a twin only if an earlier tunnel has repeated it unnoticed. It has no room for a number.
//! Beats are all alike, and a lossy tunnel is measured by them, so each gets a number.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;

use neap_bpf::repeats::{Fingerprint, Memory};
use neap_core::wire::{Packet, Padding};
use neap_packet::{IpPacket, contents, legacy};

/// The size of a twin's number.
pub(crate) const NUMBER: usize = 2;
/// Threads can make the sender miss a twin that the receiver finds, the more so in a flood of them. So this many data
/// packets after a twin get numbers too.
const NUMBERED_AFTER_TWIN: u16 = 4096;

/// Whether a datagram is to be made unlike the others.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Likeness {
    #[default]
    Unique,
    /// It follows a twin, and gets a number.
    Doubtful,
    Twin,
}

#[derive(Default)]
pub(crate) struct Repeats {
    /// The first serves until the kernel's relay has been loaded, and is made only when it is used.
    own: OnceLock<Box<Memory>>,
    pub(crate) in_kernel: OnceLock<&'static Memory>,
    doubtful: AtomicU16,
    number: AtomicU16,
}

/// Only what has a time or a count in it is compared. Other datagrams, such as the tests of a path, are alike by design.
#[inline]
fn fingerprint(datagram: &mut [u8]) -> Option<Fingerprint> {
    let is_compared = contents(datagram).is_ok_and(|(options, _)| options.stamp().is_some())
        || Padding::tag_of(datagram).is_some()
        || Packet::begins_with_hello(datagram)
        || Packet::is_numbered_beat(datagram);
    let last = is_compared.then(|| datagram.last_chunk().copied().unwrap_or_default())?;
    let kept = match datagram.first_chunk::<9>().copied().unwrap_or_default() {
        [first, ..] if neap_header::is_sealed(first) => return Some(Fingerprint::of_sealed(last)),
        [first, .., visited] if neap_header::is_data(first) => {
            datagram.get(neap_header::options_offset(first, visited)..)?
        }
        _ => datagram,
    };
    Some(Fingerprint::of_plain(kept.len(), last, |offset, part| {
        let bytes = kept.get(offset..).unwrap_or_default();
        let length = bytes.len().min(part.0.len());
        part.0[..length].copy_from_slice(&bytes[..length]);
    }))
}

impl Repeats {
    fn memory(&self) -> &Memory {
        self.in_kernel.get().copied().unwrap_or_else(|| self.own.get_or_init(Box::default))
    }

    /// Notes a datagram that is about to leave, and is at `least` so alike. Only one that `takes_number` can be doubtful.
    #[inline]
    pub fn send(&self, datagram: &mut [u8], least: Likeness, takes_number: bool) -> Likeness {
        let least = if least == Likeness::Doubtful && !takes_number { Likeness::Unique } else { least };
        let Some(fingerprint) = fingerprint(datagram) else { return least };
        let is_doubtful = || self.doubtful.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok();
        match least.max(if takes_number && is_doubtful() { Likeness::Doubtful } else { Likeness::Unique }) {
            Likeness::Unique if self.memory().send(fingerprint) => Likeness::Unique,
            Likeness::Doubtful if !self.memory().is_twin(fingerprint) => Likeness::Doubtful,
            _ => Likeness::Twin,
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
        fingerprint(datagram).is_some_and(|it| self.memory().is_repeat(it))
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
