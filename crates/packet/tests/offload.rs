//! Frames that stand for many packets: joining and splitting undo each other, and agree with a plain builder.

use internet_checksum::checksum;
use neap_packet::IpPacket;
use neap_packet::offload::{Joiner, split};
use proptest::prelude::*;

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
fn round_trip(packets: &[Vec<u8>]) -> (usize, Vec<Vec<u8>>) {
    let (mut joiner, mut frames, mut out) = (Joiner::new(true), 0, Vec::new());
    packets.iter().for_each(|packet| joiner.push(&IpPacket::parse(&mut packet.clone()).unwrap()));
    joiner.drain(|frame| {
        frames += 1;
        split(&mut frame.to_vec(), |packet| out.push(packet.to_vec())).unwrap();
    });
    (frames, out)
}

#[test]
fn a_steady_flow_makes_full_frames() {
    for (v4, tcp) in [(true, true), (true, false), (false, true), (false, false)] {
        let flow = |index| packet(v4, tcp, index, u32::from(index) * 1200, 0x10, &[index; 1200]);
        let packets: Vec<_> = (0..100).map(flow).collect();
        assert_eq!(round_trip(&packets), (2, packets));
    }
}

proptest! {
    #[test]
    fn any_packets_come_back_as_they_were(
        v4: bool,
        tcp: bool,
        steps in prop::collection::vec(
            (prop::sample::select(&[0, 7, 90, 90, 90, 90, 91][..]), prop::sample::select(&[0x10, 0x10, 0x10, 0x18, 0x11, 0x90][..]), 0_usize..600),
            0..100,
        ),
    ) {
        let mut offset = 0;
        let build = |(&(size, flags, damage), index): (&(usize, u8, usize), u8)| {
            let mut packet = packet(v4, tcp, index, offset, flags, &vec![index; size]);
            offset += size as u32;
            packet.iter_mut().skip(6).nth(damage).into_iter().for_each(|byte| *byte ^= 0x21);
            packet
        };
        let packets: Vec<_> = steps.iter().zip(0..).map(build).collect();
        prop_assert_eq!(round_trip(&packets).1, packets);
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
