//! Frames that stand for many packets: joining and splitting undo each other, and agree with a plain builder.

use neap_packet::IpPacket;
use neap_packet::offload::{Joiner, split};
use proptest::prelude::*;

/// RFC 1071, word by word.
fn checksum(bytes: &[u8]) -> [u8; 2] {
    let word = |pair: &[u8]| u32::from(pair[0]) << 8 | u32::from(*pair.get(1).unwrap_or(&0));
    let sum = bytes.chunks(2).map(word).fold(0, |sum, word| ((sum + word) & 0xffff) + ((sum + word) >> 16));
    (!sum as u16).to_be_bytes()
}

/// The `index`th packet of a flow, with `offset` bytes of payload before it.
fn packet(v4: bool, tcp: bool, index: u8, offset: u32, flags: u8, payload: &[u8]) -> Vec<u8> {
    let mut transport = vec![0, 7, 0, 9];
    if tcp {
        transport.extend(offset.wrapping_sub(2000).to_be_bytes());
        transport.extend([0, 0, 0, 1, 0x50, flags, 1, 0, 0, 0, 0, 0]);
    } else {
        transport.extend((8 + payload.len() as u16).to_be_bytes().into_iter().chain([0, 0]));
    }
    transport.extend(payload);
    let (protocol, [high, low]) = (if tcp { 6 } else { 17 }, (transport.len() as u16).to_be_bytes());
    let addresses: Vec<u8> = (1..=if v4 { 8 } else { 32 }).collect();
    let sum = checksum(&[&addresses[..], &[0, protocol, high, low], &transport].concat());
    transport[if tcp { 16..18 } else { 6..8 }].copy_from_slice(&if sum == [0, 0] { [0xff; 2] } else { sum });
    if !v4 {
        return [&[0x60, 0, 0, 0, high, low, protocol, 64][..], &addresses, &transport].concat();
    }
    let [high, low] = (20 + transport.len() as u16).to_be_bytes();
    let mut ip = [&[0x45, 0, high, low, 0, index, 0x40, 0, 64, protocol, 0, 0][..], &addresses].concat();
    let sum = checksum(&ip);
    ip[10..12].copy_from_slice(&sum);
    [ip, transport].concat()
}

/// The number of frames that the packets make, and what those split into.
fn round_trip(packets: &[Vec<u8>], may_join_udp: bool) -> (usize, Vec<Vec<u8>>) {
    let (mut joiner, mut frames, mut out) = (Joiner::default(), 0, Vec::new());
    packets
        .iter()
        .for_each(|packet| joiner.push(&IpPacket::parse(&mut packet.clone()).unwrap(), || may_join_udp));
    joiner.drain(|frame| {
        frames += 1;
        split(&mut frame.to_vec(), |packet| out.push(packet.to_vec())).unwrap();
    });
    (frames, out)
}

#[test]
fn steady_tcp_makes_full_frames_and_each_udp_datagram_its_own() {
    for (v4, tcp) in [(true, true), (true, false), (false, true), (false, false)] {
        let flow = |index| packet(v4, tcp, index, u32::from(index) * 1200, 0x10, &[index; 1200]);
        let packets: Vec<_> = (0..100).map(flow).collect();
        assert_eq!(round_trip(&packets, false), (if tcp { 2 } else { 100 }, packets));
    }
}

#[test]
fn where_udp_may_be_joined_only_its_large_datagrams_are() {
    for (v4, size, frames) in [(true, 1200, 2), (false, 1200, 2), (true, 900, 100)] {
        let packets: Vec<_> =
            (0..100).map(|index| packet(v4, false, index, 0, 0, &vec![index; size])).collect();
        assert_eq!(round_trip(&packets, true), (frames, packets));
    }
}

/// What a frame splits into, given the kind, segment size, checksum start and offset in its header.
fn segments(kind: u8, [size, start, offset]: [u16; 3], packet: &[u8]) -> Vec<Vec<u8>> {
    let fields = [0, size, start, offset].map(u16::to_ne_bytes);
    let (mut frame, mut out) = ([&[1, kind], fields.as_flattened(), packet].concat(), Vec::new());
    split(&mut frame, |packet| out.push(packet.to_vec())).unwrap();
    out
}

#[test]
fn a_frame_is_split_however_long_its_extension_headers_are() {
    for options in [8, 176, 184, 2048] {
        let extended = |offset, payload: &[u8]| {
            let mut bytes = packet(false, true, 0, offset, 0x10, payload);
            bytes.splice(40..40, [6, (options / 8 - 1) as u8].into_iter().chain(vec![0; options - 2]));
            let [high, low] = (bytes.len() as u16 - 40).to_be_bytes();
            bytes[4..7].copy_from_slice(&[high, low, 60]);
            bytes
        };
        let (mut whole, start) = (extended(0, &[7; 300]), 40 + options);
        let seed = checksum(&[&whole[8..40], &[0, 6, 1, 64]].concat()).map(|byte| !byte);
        whole[start + 16..start + 18].copy_from_slice(&seed);
        let expected = [0, 100, 200].map(|offset| extended(offset, &[7; 100]));
        assert_eq!(segments(4, [100, start as u16, 16], &whole), expected);
    }
}

proptest! {
    #[test]
    fn no_carry_is_lost_from_a_checksum(
        words in prop::collection::vec(prop::sample::select(vec![0, 1, 2, u128::MAX, u128::MAX - 1, u64::MAX.into()]), 1..12),
        tail in prop::collection::vec(any::<u8>(), 0..16),
    ) {
        let bytes: Vec<_> = words.into_iter().flat_map(u128::to_ne_bytes).chain(tail).collect();
        let sum = Some(checksum(&bytes)).filter(|&sum| sum != [0, 0]).unwrap_or([0xff; 2]);
        prop_assert_eq!(&segments(0, [0, 0, 6], &bytes)[0][6..8], sum);
    }

    #[test]
    fn a_frame_of_udp_splits_into_the_datagrams_that_a_plain_builder_makes(
        v4: bool,
        size in 1_u16..1400,
        payload in prop::collection::vec(any::<u8>(), 1..6000),
    ) {
        let payload = &payload[..payload.len().min(64 * usize::from(size))];
        let (mut whole, start) = (packet(v4, false, 0, 0, 0, payload), if v4 { 20 } else { 40 });
        // The host leaves the sum of the pseudo-header in the checksum's place.
        let [high, low] = (8 + payload.len() as u16).to_be_bytes();
        let seed = checksum(&[&whole[if v4 { 12 } else { 8 }..start], &[0, 17, high, low]].concat());
        whole[start + 6..start + 8].copy_from_slice(&seed.map(|byte| !byte));
        let datagrams = payload.chunks(size.into()).zip(0..).map(|(part, index)| packet(v4, false, index, 0, 0, part));
        prop_assert_eq!(segments(5, [size, start as u16, 6], &whole), Vec::from_iter(datagrams));
    }

    #[test]
    fn any_packets_come_back_as_they_were(
        v4: bool,
        tcp: bool,
        least in prop::sample::select(&[0, 1000][..]),
        steps in prop::collection::vec(
            (prop::sample::select(&[0, 7, 90, 90, 90, 90, 91][..]), prop::sample::select(&[0x10, 0x10, 0x10, 0x18, 0x11, 0x90][..]), 0_usize..600),
            0..100,
        ),
    ) {
        let mut offset = 0;
        let build = |(&(size, flags, damage), index): (&(usize, u8, usize), u8)| {
            let size = least + size;
            let mut packet = packet(v4, tcp, index, offset, flags, &vec![index; size]);
            offset += size as u32;
            packet.iter_mut().skip(6).nth(damage).into_iter().for_each(|byte| *byte ^= 0x21);
            packet
        };
        let packets: Vec<_> = steps.iter().zip(0..).map(build).collect();
        prop_assert_eq!(round_trip(&packets, true).1, packets);
    }

    #[test]
    fn any_frame_is_split_or_refused(header in prop::array::uniform5(0_u16..70), kind in 0_u8..7, packet in prop::collection::vec(any::<u8>(), 0..200)) {
        let mut frame = [header.map(u16::to_ne_bytes).as_flattened(), &packet].concat();
        frame[1] = kind;
        let mut longest = 0;
        let _ = split(&mut frame, |packet| longest = packet.len().max(longest));
        prop_assert!(longest <= packet.len());
    }
}
