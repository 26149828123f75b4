//! Carries several small data packets in one datagram, so that they share one seal and one trip through the kernel.
//!
//! A bundle is [`BUNDLE`], and then each packet's datagram behind its length. Nothing waits for a bundle to fill: it
//! takes only what a batch has for the tunnel anyway.
//!
//! Every encrypted peer reads bundles. A peer that is an interface may run a release that does not, so it is asked first.

use neap_core::{EpochTag, Span, Time};

use crate::Malformed;
use crate::kind::{BUNDLE, SIZE_ANSWER, SIZE_PROBE};

/// The longest that is made. Sealed, it fits the 1,280 bytes that every IPv6 path carries.
pub const LONGEST: usize = 1180;
const LENGTH: usize = 2;

/// Asks whether the peer reads bundles. It has the form of a size probe, so an older release answers it without complaint.
pub const QUESTION: [u8; 4] = [SIZE_PROBE, 0, 0, 0];
/// The answer of a peer that does. An older release leaves out the last byte.
pub const CONSENT: [u8; 5] = [SIZE_ANSWER, 0, 0, 0, 1];
/// Packets a second from which a tunnel sends bundles. A thread is full with ten such tunnels that send none. Below this there
/// is little to gain, and a path that begins to drop large packets should not take the small ones with it.
pub const BUSY: f64 = 10_000.0;
const ASK_EVERY: Span = Span::secs(1);
/// Long enough that a few lost questions change nothing.
const CONSENT_LASTS: Span = Span::secs(5);

/// Decides when a peer that is an interface is sent bundles: while its tunnel is busy, and once it has consented. Consent
/// holds for one epoch only, as the next may be with an older release.
#[derive(Default)]
pub struct Negotiation {
    /// When the tunnel's count of packets was last read, and what it was.
    counted_at: Time,
    count: u64,
    next_question: Time,
    epoch: Option<EpochTag>,
    consent_until: Time,
}

impl Negotiation {
    /// The epoch in which bundles may be sent, by its outbound tag.
    pub fn epoch(&self) -> Option<EpochTag> {
        self.epoch
    }

    /// Says whether to send the [`QUESTION`]. `sent` counts the tunnel's packets.
    pub fn poll(&mut self, now: Time, sent: u64) -> bool {
        self.epoch.take_if(|_| now >= self.consent_until);
        let elapsed = now - std::mem::replace(&mut self.counted_at, now);
        let packets = sent - std::mem::replace(&mut self.count, sent);
        let asks = now >= self.next_question && packets as f64 > BUSY * elapsed.as_secs();
        if asks {
            self.next_question = now + ASK_EVERY;
        }
        asks
    }

    /// Takes the peer's [`CONSENT`]. `epoch` is the tunnel's present one, if it is up.
    pub fn consent(&mut self, now: Time, epoch: Option<EpochTag>) {
        (self.epoch, self.consent_until) = (epoch, now + CONSENT_LASTS);
    }
}

pub fn is_bundle(datagram: &[u8]) -> bool {
    datagram.first() == Some(&BUNDLE)
}

/// Whether two datagrams of this size would fit a bundle of at most `limit` bytes.
pub fn is_small(size: usize, limit: usize) -> bool {
    2 * (LENGTH + size) < limit
}

/// A bundle that is being filled.
#[derive(Default)]
pub struct Bundle {
    bytes: Vec<u8>,
    packets: usize,
}

impl Bundle {
    pub fn packets(&self) -> usize {
        self.packets
    }

    pub fn has_room(&self, size: usize, limit: usize) -> bool {
        self.bytes.len().max(1) + LENGTH + size <= limit
    }

    pub fn push(&mut self, datagram: &[u8]) {
        if self.packets == 0 {
            self.bytes.push(BUNDLE);
        }
        self.bytes.extend_from_slice(&(datagram.len() as u16).to_be_bytes());
        self.bytes.extend_from_slice(datagram);
        self.packets += 1;
    }

    /// What is to be sent. A lone packet goes as it is.
    pub fn datagram(&self) -> &[u8] {
        &self.bytes[if self.packets == 1 { 1 + LENGTH } else { 0 }..]
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.packets = 0;
    }
}

/// The datagrams in a bundle, in their order. An error is the last item.
pub fn split(bundle: &mut [u8]) -> impl Iterator<Item = Result<&mut [u8], Malformed>> {
    let mut rest = bundle.get_mut(1..);
    std::iter::from_fn(move || {
        let next = rest.take().filter(|rest| !rest.is_empty())?.split_first_chunk_mut::<LENGTH>();
        let next =
            next.and_then(|(length, rest)| rest.split_at_mut_checked(u16::from_be_bytes(*length).into()));
        Some(next.ok_or(Malformed::Truncated).map(|(datagram, after)| {
            rest = Some(after);
            datagram
        }))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parts(bundle: &[u8]) -> Vec<Result<Vec<u8>, Malformed>> {
        split(&mut bundle.to_vec()).map(|part| part.map(|part| part.to_vec())).collect()
    }

    #[test]
    fn the_format_is_pinned_and_a_lone_packet_is_not_wrapped() {
        let mut bundle = Bundle::default();
        bundle.push(&[0x80, 1, 2]);
        assert_eq!(bundle.datagram(), [0x80, 1, 2]);
        assert!(bundle.has_room(1, 9) && !bundle.has_room(2, 9));
        bundle.push(&[0x81]);
        assert_eq!(bundle.datagram(), [0xf5, 0, 3, 0x80, 1, 2, 0, 1, 0x81]);
        assert_eq!(parts(bundle.datagram()), [Ok(vec![0x80, 1, 2]), Ok(vec![0x81])]);
    }

    #[test]
    fn only_a_busy_tunnel_asks_and_consent_lapses_once_it_is_quiet() {
        let (mut negotiation, at) = (Negotiation::default(), |millis| Time(0) + Span::millis(millis));
        assert!(!negotiation.poll(at(1000), 9000));
        assert!(negotiation.poll(at(1100), 11_000));
        assert!(!negotiation.poll(at(1200), 13_000), "it has just asked");
        assert_eq!(negotiation.epoch(), None);
        negotiation.consent(at(1300), Some(EpochTag(7)));
        assert!(!negotiation.poll(at(6000), 13_000));
        assert_eq!(negotiation.epoch(), Some(EpochTag(7)));
        assert!(!negotiation.poll(at(6300), 13_000));
        assert_eq!(negotiation.epoch(), None);
    }

    #[test]
    fn an_older_releases_answer_is_no_consent() {
        assert_eq!((QUESTION, CONSENT), ([0x70, 0, 0, 0], [0x71, 0, 0, 0, 1]));
        assert_eq!(crate::sizing::answer(&QUESTION), Some([0x71, 0, 0, 0]));
    }

    #[test]
    fn a_bundle_that_is_cut_short_gives_its_whole_packets_and_one_error() {
        for cut in [&[0xf5, 0, 1, 0x80, 0][..], &[0xf5, 0, 1, 0x80, 0xff, 0xff, 0x80]] {
            assert_eq!(parts(cut), [Ok(vec![0x80]), Err(Malformed::Truncated)]);
        }
        assert_eq!(parts(&[0xf5]), []);
    }
}
