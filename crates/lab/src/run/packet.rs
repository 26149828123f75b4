//! Probes, and how the shaper tells them from other packets without knowing any daemon's wire format.
//!
//! A probe is an IPv6 UDP packet that ends in a [`Marker`]. A daemon that encapsulates it leaves it at the
//! end of its own datagram, so the marker is always the last bytes on the tunnel. A bulk flow's TCP segments
//! carry only zeros, so the shaper can keep a [`Trail`] at the end of those too.

use std::net::Ipv6Addr;

use neap_header::{EMPTY_SLOT, Fixed, WORD};
use neap_scenario::Nanos;
use serde::{Deserialize, Serialize};

const IPV6_HEADER: usize = 40;
const UDP_HEADER: usize = 8;
const ICMP_HEADER: usize = 8;
pub const HEADERS: usize = IPV6_HEADER + UDP_HEADER;
pub const UDP: u8 = 17;
const TCP: u8 = 6;
const ICMPV6: u8 = 58;
const MOST_PADDING: usize = 32;
const MAGIC: [u8; 2] = *b"NL";

pub const MARKER_BYTES: usize = 24;
pub const SMALLEST_PROBE: usize = IPV6_HEADER + UDP_HEADER + MARKER_BYTES;
/// Every probe is sent to this port. Flows differ in their source ports.
pub const PROBE_PORT: u16 = 9000;
/// The `flow` of the probes that test for convergence.
pub const TRIAL_FLOW: u32 = u32::MAX;

/// The place in a packet of its path's number, which the complement follows.
///
/// The shaper rewrites both at each hop. A value and its complement always add up to the same as zeros do, so
/// that leaves the checksums of the packet, and of any datagram around it, correct.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail(usize);

impl Trail {
    const BYTES: usize = 8;
    /// Where it lies in a marker.
    const IN_MARKER: usize = 12;
    /// The top bits of the number are [`Marker::detour`] and [`Marker::copy`].
    const DETOUR: u32 = 1 << 31;
    const COPY: u32 = 1 << 30;
    const FLAGS: u32 = Self::DETOUR | Self::COPY;

    /// Of a probe that ends at `end`.
    pub fn of_probe(end: usize) -> Self {
        Self(end - MARKER_BYTES + Self::IN_MARKER)
    }

    /// Of a TCP segment that ends at `end`.
    pub fn of_segment(end: usize) -> Self {
        Self(end - Self::BYTES)
    }

    fn word(self, packet: &[u8]) -> Option<u32> {
        let both = u64::from_be_bytes(*packet.get(self.0..)?.first_chunk()?);
        Some((both >> 32) as u32).filter(|&word| word == !both as u32)
    }

    fn set_word(self, packet: &mut [u8], word: u32) {
        let both = u64::from(word) << 32 | u64::from(!word);
        packet[self.0..][..Self::BYTES].copy_from_slice(&both.to_be_bytes());
    }

    pub fn read(self, packet: &[u8]) -> Option<u32> {
        Some(self.word(packet)? & !Self::FLAGS)
    }

    pub fn write(self, packet: &mut [u8], path: u32) {
        self.set_word(packet, path | self.word(packet).unwrap_or(0) & Self::FLAGS);
    }
}

/// The layout is `flow`, `sent`, a [`Trail`], `bytes` plus one if it is `regular`, and a magic number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Marker {
    pub flow: u32,
    /// On the lab's clock. With `flow`, it identifies the probe.
    pub sent: Nanos,
    /// The nodes visited so far: see [`super::paths`].
    pub path: u32,
    /// It has been seen with waypoints in its header.
    pub detour: bool,
    /// It has been seen as a protected probe's copy, which has a trail of its own.
    pub copy: bool,
    /// The size of the whole probe.
    pub bytes: u16,
    /// It is one of its flow's regular probes, and no extra one.
    pub regular: bool,
}

impl Marker {
    /// Reads the marker that `bytes` ends in, if any.
    pub fn read(bytes: &[u8]) -> Option<Self> {
        let tail: &[u8; MARKER_BYTES] = bytes.last_chunk()?;
        let word = |at: usize| u32::from_be_bytes([tail[at], tail[at + 1], tail[at + 2], tail[at + 3]]);
        let size = u16::from_be_bytes([tail[20], tail[21]]);
        Some(Self {
            flow: word(0),
            sent: u64::from(word(4)) << 32 | u64::from(word(8)),
            path: Trail(Trail::IN_MARKER).read(tail).filter(|_| tail[22..] == MAGIC)?,
            detour: word(Trail::IN_MARKER) & Trail::DETOUR != 0,
            copy: word(Trail::IN_MARKER) & Trail::COPY != 0,
            bytes: size & !1,
            regular: size & 1 == 1,
        })
    }

    /// Reads the marker that a trail lies in, if any.
    pub fn around(trail: Trail, packet: &[u8]) -> Option<Self> {
        Self::read(packet.get(..trail.0 + MARKER_BYTES - Trail::IN_MARKER)?)
    }

    /// Notes whether the daemon's datagram around the probe has waypoints. In the layout of version 0.4.1 its first byte
    /// counts them, and today's also counts slots that are empty.
    fn carried_in(self, datagram: &[u8]) -> Self {
        let has_waypoints = match datagram.first_chunk().copied().and_then(Fixed::read) {
            Some(it) => {
                it.slots_ahead() > 0
                    && datagram.get(it.slot_offset()..it.slot_offset() + WORD)
                        != Some(&EMPTY_SLOT.to_be_bytes())
            }
            None => matches!(datagram, [0x81..0xc0, ..]),
        };
        Self { detour: self.detour || has_waypoints, ..self }
    }

    /// Writes the marker over the end of `bytes`.
    pub fn write(&self, bytes: &mut [u8]) {
        let tail: &mut [u8; MARKER_BYTES] = bytes.last_chunk_mut().expect("a probe has room for its marker");
        tail[..4].copy_from_slice(&self.flow.to_be_bytes());
        tail[4..12].copy_from_slice(&self.sent.to_be_bytes());
        let flag = |is_set, bit| if is_set { bit } else { 0 };
        let flags = flag(self.detour, Trail::DETOUR) | flag(self.copy, Trail::COPY);
        Trail(Trail::IN_MARKER).set_word(tail, self.path | flags);
        tail[20..22].copy_from_slice(&(self.bytes | u16::from(self.regular)).to_be_bytes());
        tail[22..].copy_from_slice(&MAGIC);
    }
}

/// Where a probe's time has gone so far. It lies before the marker, in two words like a [`Trail`] that start as zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timing {
    /// From its sending until it comes out of the last tunnel that it entered.
    pub arrives: Nanos,
    /// How much of that it spent in nodes, other than waiting for a busy tunnel.
    pub in_hosts: Nanos,
}

impl Timing {
    const BYTES: usize = 2 * Trail::BYTES;
    const UNIT: Nanos = 1000;

    /// `None` if the probe that `bytes` ends in is too small to carry any.
    fn words(marker: Marker, bytes: &[u8]) -> Option<[Trail; 2]> {
        let first = bytes.len().checked_sub(MARKER_BYTES + Self::BYTES)?;
        let fits = usize::from(marker.bytes) >= SMALLEST_PROBE + Self::BYTES;
        fits.then_some([Trail(first), Trail(first + Trail::BYTES)])
    }

    pub fn read(marker: Marker, bytes: &[u8]) -> Option<Self> {
        let time = |word: Trail| Nanos::from(word.word(bytes).unwrap_or(0)) * Self::UNIT;
        Self::words(marker, bytes)
            .map(|words| words.map(time))
            .map(|[arrives, in_hosts]| Self { arrives, in_hosts })
    }

    pub fn write(self, marker: Marker, bytes: &mut [u8]) {
        for (word, time) in
            Self::words(marker, bytes).into_iter().flatten().zip([self.arrives, self.in_hosts])
        {
            word.set_word(bytes, (time / Self::UNIT).try_into().unwrap_or(u32::MAX));
        }
    }
}

/// Fills `packet` with a whole probe. `marker.bytes` must be even and at least [`SMALLEST_PROBE`].
pub fn build_probe(packet: &mut Vec<u8>, from: Ipv6Addr, to: Ipv6Addr, source_port: u16, marker: Marker) {
    let udp_length = marker.bytes - IPV6_HEADER as u16;
    packet.clear();
    packet.extend([0x60, 0, 0, 0]);
    packet.extend(udp_length.to_be_bytes());
    packet.extend([UDP, 64]);
    packet.extend(from.octets());
    packet.extend(to.octets());
    packet.extend([source_port, PROBE_PORT, udp_length].into_iter().flat_map(u16::to_be_bytes));
    packet.resize(marker.bytes.into(), 0);
    marker.write(packet);

    // The padding is zeros, and adds nothing to the sum.
    let summed = [&packet[8..IPV6_HEADER + UDP_HEADER], &packet[packet.len() - MARKER_BYTES..]];
    let sum = fold(u32::from(udp_length) + u32::from(UDP) + summed.into_iter().map(sum_words).sum::<u32>());
    let checksum = if sum == 0xffff { sum } else { !sum };
    packet[IPV6_HEADER + 6..][..2].copy_from_slice(&checksum.to_be_bytes());
}

fn sum_words(bytes: &[u8]) -> u32 {
    bytes.chunks(2).map(|pair| u32::from(pair[0]) << 8 | u32::from(*pair.get(1).unwrap_or(&0))).sum()
}

fn fold(sum: u32) -> u16 {
    let once = (sum >> 16) + (sum & 0xffff);
    ((once >> 16) + (once & 0xffff)) as u16
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A routing daemon's own message.
    Control,
    /// What keeps an encrypted tunnel going. It counts as control traffic, but proves no round trip.
    Upkeep,
    Probe(Marker),
    /// TCP, ICMP, the user's own traffic and the kernel's chatter.
    Other,
}

/// Says what a packet on a tunnel is.
pub fn classify(packet: &[u8]) -> Kind {
    if packet.len() <= IPV6_HEADER + UDP_HEADER || !starts_ipv6(packet, UDP) {
        return Kind::Other;
    }
    // Both Neap's and Babel's messages are link-local and start with a byte under 0x80.
    let is_own = packet[8..10] == [0xfe, 0x80];
    if is_own && packet[HEADERS] < 0x80 {
        return Kind::Control;
    }
    match find_probe(packet) {
        Kind::Other if is_own => find_last_piece(&packet[HEADERS..]),
        Kind::Probe(marker) if is_own => Kind::Probe(marker.carried_in(&packet[HEADERS..])),
        kind => kind,
    }
}

/// Says what a datagram that Neap had sealed is.
pub fn classify_opened(datagram: &[u8]) -> Kind {
    match find_probe(datagram) {
        _ if datagram.first().is_some_and(|&first| first < 0x80) => Kind::Control,
        Kind::Other => find_last_piece(datagram),
        Kind::Probe(marker) => Kind::Probe(marker.carried_in(datagram)),
        kind => kind,
    }
}

/// A daemon may cut a probe up to pass a size limit, and pad the last piece with zeros. That then stands for it.
fn find_last_piece(datagram: &[u8]) -> Kind {
    let marker = Marker::read(unpadded(datagram)).filter(|marker| usize::from(marker.bytes) > datagram.len());
    marker.map_or(Kind::Other, Kind::Probe)
}

/// A probe, or its last piece, up to the end of its marker.
pub fn unpadded(bytes: &[u8]) -> &[u8] {
    let padding = bytes.iter().rev().take(MOST_PADDING).take_while(|&&byte| byte == 0).count();
    &bytes[..bytes.len() - padding]
}

fn find_probe(packet: &[u8]) -> Kind {
    let Some(marker) = Marker::read(packet) else { return Kind::Other };
    let Some(start) = packet.len().checked_sub(marker.bytes.into()) else { return Kind::Other };
    if is_quoted(packet, start) || !starts_ipv6(&packet[start..], UDP) {
        Kind::Other
    } else {
        Kind::Probe(marker)
    }
}

/// An ICMP error quotes a whole packet, trail and all, and travels the other way.
fn is_quoted(packet: &[u8], start: usize) -> bool {
    start.checked_sub(IPV6_HEADER + ICMP_HEADER).is_some_and(|at| starts_ipv6(&packet[at..], ICMPV6))
}

/// The destination of the TCP segment that a packet ends in, if it has a trail or zeros to put one in.
pub fn find_segment(packet: &[u8]) -> Option<(Ipv6Addr, u16)> {
    let start = (0..packet.len()).find(|&start| starts_ipv6(&packet[start..], TCP))?;
    let (header, segment) = packet[start..].split_first_chunk::<IPV6_HEADER>()?;
    let payload = segment.get(usize::from(segment.get(12)? >> 4) * 4..)?;
    let tail: &[u8; Trail::BYTES] = payload.last_chunk()?;
    let usable = *tail == [0; Trail::BYTES] || Trail(0).read(tail).is_some();
    let destination =
        (Ipv6Addr::from(*header.last_chunk::<16>()?), u16::from_be_bytes([segment[2], segment[3]]));
    (usable && !is_quoted(packet, start)).then_some(destination)
}

/// Whether `bytes` is exactly one IPv6 packet that carries `protocol`.
pub fn starts_ipv6(bytes: &[u8], protocol: u8) -> bool {
    bytes.len() >= IPV6_HEADER
        && bytes[0] >> 4 == 6
        && bytes[6] == protocol
        && usize::from(u16::from_be_bytes([bytes[4], bytes[5]])) == bytes.len() - IPV6_HEADER
}

#[cfg(test)]
mod tests {
    use super::*;

    const MARKER: Marker = Marker {
        flow: 7,
        sent: 5_000_000_000,
        path: 3,
        detour: false,
        copy: false,
        bytes: 100,
        regular: true,
    };

    fn probe() -> Vec<u8> {
        let mut packet = Vec::new();
        build_probe(&mut packet, "fd00::1".parse().unwrap(), "fd00::2".parse().unwrap(), 1234, MARKER);
        packet
    }

    /// A link-local IPv6 packet with an eight-byte transport header.
    fn wrap(protocol: u8, parts: &[&[u8]]) -> Vec<u8> {
        let payload = parts.concat();
        let mut packet = vec![0; 48];
        packet[0] = 0x60;
        packet[4..6].copy_from_slice(&(payload.len() as u16 + 8).to_be_bytes());
        packet[6] = protocol;
        packet[8..10].copy_from_slice(&[0xfe, 0x80]);
        [packet, payload].concat()
    }

    #[test]
    fn only_a_waypoint_shows_a_detour_and_no_empty_slot_or_tenant_does() {
        let is_detour = |flags: u8, word: u8| {
            let header = [0x81, 0x61, 0, 0, 0, flags, 0, 2, 1, 0, 0, word, word];
            classify(&wrap(UDP, &[&header, &probe()])) == Kind::Probe(Marker { detour: true, ..MARKER })
        };
        assert_eq!([is_detour(0, 0), is_detour(0, 0xff), is_detour(0x20, 1)], [true, false, false]);
    }

    #[test]
    fn probes_are_found_bare_and_encapsulated() {
        assert_eq!(classify(&probe()), Kind::Probe(MARKER));
        assert_eq!(classify(&wrap(UDP, &[&[0x80, 1, 2], &probe()])), Kind::Probe(MARKER));
        assert_eq!(classify(&wrap(UDP, &[&[42, 2, 0, 0]])), Kind::Control);
    }

    #[test]
    fn a_probe_in_pieces_is_found_once() {
        let (first, last) = ([&[0xf4], &probe()[..52]].concat(), [&[0xf4], &probe()[52..], &[0; 4]].concat());
        assert_eq!([&first, &last].map(|it| classify_opened(it)), [Kind::Other, Kind::Probe(MARKER)]);
        assert_eq!([&first, &last].map(|it| classify(&wrap(UDP, &[it]))), [Kind::Other, Kind::Probe(MARKER)]);
    }

    #[test]
    fn a_probe_that_has_had_waypoints_says_so_to_the_end() {
        let detoured = Marker { detour: true, ..MARKER };
        let mut packet = wrap(UDP, &[&[0x82, 1, 2], &probe()]);
        assert_eq!([classify(&packet), classify_opened(&packet[HEADERS..])], [Kind::Probe(detoured); 2]);
        packet[HEADERS] = 0x80;
        let (sum, trail) = (fold(sum_words(&packet)), Trail::of_probe(packet.len()));
        detoured.write(&mut packet);
        trail.write(&mut packet, 9);
        assert_eq!(
            (classify(&packet), fold(sum_words(&packet))),
            (Kind::Probe(Marker { path: 9, ..detoured }), sum)
        );
    }

    #[test]
    fn an_icmp_error_that_quotes_a_probe_is_not_one() {
        let error = wrap(ICMPV6, &[&probe()]);
        assert_eq!(classify(&error), Kind::Other);
        assert_eq!(classify(&wrap(UDP, &[&[0x80, 1, 2], &error])), Kind::Other);
        assert_eq!(classify(&wrap(ICMPV6, &[&wrap(UDP, &[&[0x80], &probe()])])), Kind::Other);
    }

    #[test]
    fn rewriting_the_path_keeps_checksums_at_any_alignment() {
        for header in [&[0x80][..], &[0x80, 0]] {
            let mut packet = wrap(UDP, &[header, &probe()]);
            let before = fold(sum_words(&packet));
            Marker { path: 0x1234_abcd, ..MARKER }.write(&mut packet);
            assert_eq!(fold(sum_words(&packet)), before);
        }
    }

    #[test]
    fn timing_keeps_checksums_and_stays_out_of_a_small_probes_headers() {
        let (mut packet, timing) = (probe(), Timing { arrives: 7_000_000, in_hosts: 42_000 });
        let before = fold(sum_words(&packet));
        assert_eq!(Timing::read(MARKER, &packet), Some(Timing::default()));
        timing.write(MARKER, &mut packet);
        assert_eq!((Timing::read(MARKER, &packet), fold(sum_words(&packet))), (Some(timing), before));
        assert_eq!(classify(&packet), Kind::Probe(MARKER));

        let (small, untouched) = (Marker { bytes: 86, ..MARKER }, packet.clone());
        Timing::default().write(small, &mut packet);
        assert_eq!((Timing::read(small, &packet), packet), (None, untouched));
    }

    #[test]
    fn a_tcp_segment_of_zeros_takes_a_trail_and_keeps_its_checksum() {
        let mut segment = wrap(TCP, &[&[0; 12 + 101]]);
        (segment[43], segment[52]) = (80, 5 << 4);
        let mut packet = wrap(UDP, &[&[0x80, 1, 2], &segment]);
        let (before, trail) = (fold(sum_words(&packet)), Trail::of_segment(packet.len()));
        assert_eq!((find_segment(&packet), trail.read(&packet)), (Some((Ipv6Addr::UNSPECIFIED, 80)), None));
        trail.write(&mut packet, 77);
        assert_eq!((fold(sum_words(&packet)), trail.read(&packet)), (before, Some(77)));
        assert!(find_segment(&packet).is_some());
        assert_eq!(find_segment(&wrap(ICMPV6, &[&segment])), None);
        *segment.last_mut().unwrap() = 1;
        assert_eq!(find_segment(&segment), None, "that is someone's data");
    }

    #[test]
    fn truncated_packets_are_not_probes() {
        let packet = probe();
        for cut in 1..=packet.len() {
            assert_eq!(classify(&packet[cut..]), Kind::Other);
            assert_eq!(classify(&packet[..packet.len() - cut]), Kind::Other);
        }
    }
}
