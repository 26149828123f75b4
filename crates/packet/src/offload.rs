//! Segmentation offload for the TUN device: one frame of up to 64 KiB stands for many packets of one flow.
//!
//! A frame is a `virtio_net_hdr` and an IP packet. [`split`] turns one from the host into ordinary packets, and
//! [`Joiner`] does the reverse. Neither touches the device, so that only the system call need wait its turn.

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::quality::FixedState;

use crate::dissect::Dissection;
use crate::dissect::WRAPPER_PORTS;
use crate::ip::{ACK, FIN, IpPacket, TCP, TCP_FLAGS, UDP, V4_HEADER, V6_HEADER, checksum};
use crate::malformed::Malformed;

/// The size of a `virtio_net_hdr`: flags, kind, then header size, segment size, checksum start and offset.
pub const FRAME_HEADER: usize = 10;
const NEEDS_CHECKSUM: u8 = 1;
const WHOLE: u8 = 0;
const TCP_V4: u8 = 1;
const TCP_V6: u8 = 4;
const UDP_SEGMENTS: u8 = 5;

const PSH: u8 = 0x08;
const CWR: u8 = 0x80;
/// The most packets that are joined into one frame.
const MOST_SEGMENTS: usize = 64;
/// Bulk transfers over UDP have longer datagrams than this, and games have shorter ones.
const LEAST_JOINED_DATAGRAM: usize = 1000;
/// Those of a packet that may be joined: IPv6 with no extensions, and TCP with all its options.
const LONGEST_HEADERS: usize = V6_HEADER + 60;

fn word(bytes: &[u8], at: usize) -> u16 {
    u16::from_be_bytes([bytes[at], bytes[at + 1]])
}

fn set_word(bytes: &mut [u8], at: usize, value: usize) {
    bytes[at..at + 2].copy_from_slice(&(value as u16).to_be_bytes());
}

/// Where the headers of a TCP or UDP packet are.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Layout {
    v4: bool,
    protocol: u8,
    transport: usize,
    payload: usize,
}

impl Layout {
    fn new(packet: &[u8], protocol: u8, transport: usize) -> Option<Self> {
        let v4 = packet.first()? >> 4 == 4;
        let size = match protocol {
            TCP => Some(usize::from(packet.get(transport + 12)? >> 4) * 4).filter(|&size| size >= 20)?,
            UDP => 8,
            _ => return None,
        };
        let payload = transport + size;
        let fits = transport >= if v4 { V4_HEADER } else { V6_HEADER };
        (fits && payload < packet.len()).then_some(Self { v4, protocol, transport, payload })
    }

    fn checksum_offset(self) -> usize {
        if self.protocol == TCP { 16 } else { 6 }
    }

    /// The checksum of the packet's pseudo-header and `more`.
    fn with_pseudo_header(self, packet: &[u8], more: &[u8]) -> [u8; 2] {
        let addresses = if self.v4 { &packet[12..V4_HEADER] } else { &packet[8..V6_HEADER] };
        let [high, low] = ((packet.len() - self.transport) as u16).to_be_bytes();
        checksum(&[addresses, &[0, self.protocol, high, low], more])
    }

    fn is_intact(self, packet: &[u8]) -> bool {
        self.with_pseudo_header(packet, &packet[self.transport..]) == [0, 0]
            && (!self.v4 || checksum(&[&packet[..self.transport]]) == [0, 0])
    }

    /// Makes the headers agree with the packet's length. The transport checksum is left alone.
    fn fit(self, packet: &mut [u8]) {
        let length = packet.len();
        if self.v4 {
            set_word(packet, 2, length);
            set_word(packet, 10, 0);
            let sum = checksum(&[&packet[..self.transport]]);
            packet[10..12].copy_from_slice(&sum);
        } else {
            set_word(packet, 4, length - V6_HEADER);
        }
        if self.protocol == UDP {
            set_word(packet, self.transport + 4, length - self.transport);
        }
    }

    /// Puts a pseudo-header's sum in the checksum's place, for [`finish_checksum`] or the kernel.
    fn seed(self, packet: &mut [u8], checksum: [u8; 2]) {
        set_word(packet, self.transport + self.checksum_offset(), (!u16::from_be_bytes(checksum)).into());
    }

    /// Moves the headers on to the next segment, past `size` bytes of payload.
    fn advance(self, headers: &mut [u8], size: usize) {
        if self.v4 {
            set_word(headers, 4, usize::from(word(headers, 4)) + 1);
        }
        if self.protocol == TCP {
            let sequence = headers[self.transport + 4..].first_chunk_mut().expect("the header is whole");
            *sequence = u32::from_be_bytes(*sequence).wrapping_add(size as u32).to_be_bytes();
            headers[self.transport + TCP_FLAGS] &= !CWR;
        }
    }

    /// Clears the fields that [`Self::fit`] writes, and the flag that only a last segment has.
    #[inline]
    fn blank(self, headers: &mut [u8]) {
        if self.v4 {
            set_word(headers, 2, 0);
            set_word(headers, 10, 0);
        } else {
            set_word(headers, 4, 0);
        }
        set_word(headers, self.transport + self.checksum_offset(), 0);
        if self.protocol == TCP {
            headers[self.transport + TCP_FLAGS] &= !PSH;
        } else {
            set_word(headers, self.transport + 4, 0);
        }
    }
}

/// Completes a checksum whose field holds the pseudo-header's sum.
fn finish_checksum(transport: &mut [u8], offset: usize) {
    let sum = checksum(&[transport]);
    // To UDP, zero means that there is no checksum.
    transport[offset..offset + 2].copy_from_slice(&if sum == [0, 0] { [0xff; 2] } else { sum });
}

/// The hashes of a frame's destination and of its flow. A fragment does not show which flow it is of.
pub fn hashes(frame: &mut [u8]) -> Option<(u64, Option<u64>)> {
    let packet = IpPacket::parse(frame.get_mut(FRAME_HEADER..)?).ok()?;
    let flow = (!Dissection::of(&packet).is_fragment()).then(|| packet.flow_hash());
    Some((FixedState::default().hash_one(packet.destination()), flow))
}

/// Gives `take` each packet that a frame stands for. They are built in place, each over the end of the last.
pub fn split(frame: &mut [u8], mut take: impl FnMut(&mut [u8])) -> Result<(), Malformed> {
    let (header, packet) = frame.split_first_chunk_mut::<FRAME_HEADER>().ok_or(Malformed::Truncated)?;
    let [size, start, offset] =
        [4, 6, 8].map(|at| usize::from(u16::from_ne_bytes([header[at], header[at + 1]])));
    let protocol = match header[1] {
        WHOLE => {
            if header[0] & NEEDS_CHECKSUM != 0 {
                let transport = packet.get_mut(start..).filter(|transport| offset + 2 <= transport.len());
                finish_checksum(transport.ok_or(Malformed::Length)?, offset);
            }
            take(packet);
            return Ok(());
        }
        TCP_V4 | TCP_V6 => TCP,
        UDP_SEGMENTS => UDP,
        _ => return Err(Malformed::Version),
    };
    let layout = Layout::new(packet, protocol, start).filter(|_| size > 0).ok_or(Malformed::Length)?;
    let (total, headers) = (packet.len(), &mut packet[..layout.payload].to_vec());
    // The host has summed the whole frame's pseudo-header, of which only the length differs for a segment. The addresses
    // in it need not be the IP header's: with a routing header or a source route, the last stop counts.
    let frames_sum = word(packet, start + layout.checksum_offset());
    for payload in (layout.payload..total).step_by(size) {
        let segment = &mut packet[payload - layout.payload..total.min(payload + size)];
        segment[..layout.payload].copy_from_slice(headers);
        if protocol == TCP && payload + size < total {
            segment[start + TCP_FLAGS] &= !(FIN | PSH);
        }
        layout.fit(segment);
        let words = [frames_sum, !((total - start) as u16), (segment.len() - start) as u16];
        layout.seed(segment, checksum(&[words.map(u16::to_be_bytes).as_flattened()]));
        finish_checksum(&mut segment[start..], layout.checksum_offset());
        take(segment);
        layout.advance(headers, size);
    }
    Ok(())
}

/// Whether a UDP datagram is worth joining. Some kernels mishandle a frame that is for one of their own tunnels.
#[inline]
fn is_bulk_datagram(datagram: &[u8]) -> bool {
    datagram.len() >= LEAST_JOINED_DATAGRAM
        && usize::from(word(datagram, 4)) == datagram.len()
        && !WRAPPER_PORTS.contains(&word(datagram, 2))
}

/// Gathers packets for the host into frames, in their order. A packet joins the one before it only if the
/// kernel would split the frame into the very same packets again.
///
/// TCP is always joined, as the kernel itself does for any interface. The host's firewall sees a frame as one packet, so
/// its rules on length, payload and rate would misjudge joined UDP datagrams. The caller says where those may be joined.
pub struct Joiner {
    bytes: Vec<u8>,
    frames: Vec<Range<usize>>,
    open: Option<Open>,
    /// The blanked headers of the packet that may join next.
    expected: [u8; LONGEST_HEADERS],
    /// Room for the blanked headers of the packet in hand, which need not be cleared for each.
    blanked: [u8; LONGEST_HEADERS],
}

/// The last frame, while it may grow.
struct Open {
    layout: Layout,
    size: usize,
    segments: usize,
}

impl Default for Joiner {
    fn default() -> Self {
        Self { bytes: Vec::new(), frames: Vec::new(), open: None, expected: [0; _], blanked: [0; _] }
    }
}

impl Joiner {
    fn layout(packet: &IpPacket<'_>, may_join_udp: impl FnOnce() -> bool) -> Option<Layout> {
        let (bytes, transport) = (packet.bytes(), packet.transport());
        let layout = Layout::new(bytes, transport.protocol, bytes.len() - transport.bytes.len())?;
        let ordinary = match layout.protocol {
            TCP => transport.bytes[TCP_FLAGS] & !PSH == ACK,
            _ => is_bulk_datagram(transport.bytes) && may_join_udp(),
        };
        let plain = !transport.fragment && layout.transport == if layout.v4 { V4_HEADER } else { V6_HEADER };
        (ordinary && plain).then_some(layout)
    }

    /// `may_join_udp` is asked only about a large datagram.
    pub fn push(&mut self, packet: &IpPacket<'_>, may_join_udp: impl FnOnce() -> bool) {
        let (layout, packet) = (Self::layout(packet, may_join_udp), packet.bytes());
        if layout.is_none_or(|layout| !self.join(layout, packet)) {
            self.close();
            let start = self.bytes.len();
            self.bytes.extend_from_slice(&[0; FRAME_HEADER]);
            self.bytes.extend_from_slice(packet);
            self.frames.push(start..self.bytes.len());
            let Some(layout) = layout else { return };
            self.open = Some(Open { layout, size: packet.len() - layout.payload, segments: 1 });
            self.expected[..layout.payload].copy_from_slice(&packet[..layout.payload]);
            layout.blank(&mut self.expected);
        }
        let Some(Open { layout, size, .. }) = self.open else { return };
        layout.advance(&mut self.expected, size);
        if layout.protocol == TCP && packet[layout.transport + TCP_FLAGS] & PSH != 0 {
            let frame = self.frames.last().expect("one is open").start;
            self.bytes[frame + FRAME_HEADER + layout.transport + TCP_FLAGS] |= PSH;
            self.close();
        } else if packet.len() - layout.payload < size {
            self.close();
        }
    }

    fn join(&mut self, layout: Layout, packet: &[u8]) -> bool {
        let (Some(open), Some(frame)) = (&mut self.open, self.frames.last_mut()) else { return false };
        let (headers, payload) = packet.split_at(layout.payload);
        let blanked = &mut self.blanked[..layout.payload];
        blanked.copy_from_slice(headers);
        layout.blank(blanked);
        // The kernel checks no checksum in a frame, so a damaged packet must go by itself.
        let joins = open.layout == layout
            && *blanked == self.expected[..layout.payload]
            && payload.len() <= open.size
            && open.segments < MOST_SEGMENTS
            && frame.len() + payload.len() <= usize::from(u16::MAX)
            && (open.segments > 1 || layout.is_intact(&self.bytes[frame.start + FRAME_HEADER..]))
            && layout.is_intact(packet);
        if joins {
            self.bytes.extend_from_slice(payload);
            (frame.end, open.segments) = (self.bytes.len(), open.segments + 1);
        }
        joins
    }

    fn close(&mut self) {
        let Some(Open { layout, size, segments: 2.. }) = self.open.take() else { return };
        let frame = self.frames.last().expect("one was open").clone();
        let (header, packet) = self.bytes[frame].split_at_mut(FRAME_HEADER);
        header[0] = NEEDS_CHECKSUM;
        header[1] = match layout {
            Layout { protocol: UDP, .. } => UDP_SEGMENTS,
            Layout { v4: true, .. } => TCP_V4,
            Layout { v4: false, .. } => TCP_V6,
        };
        let fields = [layout.payload, size, layout.transport, layout.checksum_offset()];
        header[2..].copy_from_slice(fields.map(|field| (field as u16).to_ne_bytes()).as_flattened());
        layout.fit(packet);
        layout.seed(packet, layout.with_pseudo_header(packet, &[]));
    }

    /// Hands over the frames, and starts afresh.
    pub fn drain(&mut self, mut write: impl FnMut(&[u8])) {
        self.close();
        self.frames.drain(..).for_each(|frame| write(&self.bytes[frame]));
        self.bytes.clear();
    }
}
