//! IP packets for tests. Host `n` is 10.0.0.n and fd00::n.

use proptest::collection::vec;
use proptest::prelude::*;

fn udp(port: u16) -> [u8; 8] {
    let [high, low] = port.to_be_bytes();
    [high, low, 0, 53, 0, 8, 0, 0]
}

pub fn udp4(from: u8, to: u8, ttl: u8, port: u16) -> Vec<u8> {
    let mut header = [0x45, 0, 0, 28, 0, 0, 0, 0, ttl, 17, 0, 0, 10, 0, 0, from, 10, 0, 0, to];
    [header[10], header[11]] = internet_checksum::checksum(&header);
    [&header[..], &udp(port)].concat()
}

pub fn udp6(from: u8, to: u8, ttl: u8, port: u16) -> Vec<u8> {
    let address = |host| (0xfd << 120 | u128::from(host)).to_be_bytes();
    [&[0x60, 0, 0, 0, 0, 8, 17, ttl][..], &address(from), &address(to), &udp(port)].concat()
}

/// Random packets, rich in extension headers, whose length field is right so that they get past the first check.
pub fn wild_ip() -> impl Strategy<Value = Vec<u8>> {
    let byte = prop_oneof![any::<u8>(), prop::sample::select(vec![0, 1, 6, 17, 43, 44, 58, 60])];
    (prop_oneof![0x40_u8..0x50, Just(0x60), any::<u8>()], vec(byte, 6..120)).prop_map(|(first, mut bytes)| {
        bytes[0] = first;
        let (at, length) =
            if first >> 4 == 4 { (2, bytes.len()) } else { (4, bytes.len().saturating_sub(40)) };
        bytes[at..at + 2].copy_from_slice(&(length as u16).to_be_bytes());
        bytes
    })
}
