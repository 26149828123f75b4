//! The sockets that may have connected while the exit's rules or routes were gone.
//!
//! Such a socket has got the uplink's address, and keeps it. Once the rules are back it looks like one that was bound
//! there on purpose, so the seal goes on refusing its destination until it is closed.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::net::IpAddr;

use ipnet::IpNet;
use netlink_packet_sock_diag::inet::StateFlags;
use netlink_packet_sock_diag::{IPPROTO_TCP, IPPROTO_UDP, TCP_ESTABLISHED, TCP_SYN_SENT};

use super::sockets;

/// The kernel lists sockets in pieces, and can skip one where a piece ends if another has closed meanwhile. So a socket
/// is taken to be gone only if this many readings lack it. In `/proc`, where that is common, their pieces have these sizes.
const PIECES: [usize; 5] = [3900, 3700, 3500, 3100, 2900];

/// A list's name in `/proc/net`, its protocol if [`sockets`] can ask for that, and the state that counts.
type Kind = (&'static str, Option<u8>, u8);

/// A TCP connection counts only while it calls, since the seal has kept it from getting any further.
const KINDS: [Kind; 4] = [
    ("tcp", Some(IPPROTO_TCP), TCP_SYN_SENT),
    ("udp", Some(IPPROTO_UDP), TCP_ESTABLISHED),
    ("icmp", None, TCP_ESTABLISHED),
    ("raw", None, TCP_ESTABLISHED),
];

/// The destinations of the sockets whose source `is_outside`, as far as they are `known` or lie in one of the `gaps`.
pub fn destinations(
    is_outside: impl Fn(IpAddr) -> bool,
    known: &BTreeSet<IpAddr>,
    gaps: &BTreeSet<IpNet>,
) -> BTreeSet<IpAddr> {
    let is_stray = |(from, to): &(IpAddr, IpAddr)| {
        is_outside(*from) && (known.contains(to) || gaps.iter().any(|gap| gap.contains(to)))
    };
    let mut found = BTreeSet::new();
    for piece in PIECES {
        if gaps.is_empty() && found == *known {
            break;
        }
        found.extend(KINDS.into_iter().flat_map(|it| read(it, piece)).filter(is_stray).map(|it| it.1));
    }
    found
}

fn read((name, protocol, state): Kind, piece: usize) -> Vec<(IpAddr, IpAddr)> {
    if let Some(Ok(all)) = protocol.map(|it| sockets::list(it, StateFlags::from_bits_retain(1 << state))) {
        return all.into_iter().map(|(from, to)| (from.ip().to_canonical(), to.to_canonical())).collect();
    }
    let files =
        ["", "6"].into_iter().flat_map(|version| File::open(format!("/proc/self/net/{name}{version}")));
    let lines = files.flat_map(|it| BufReader::with_capacity(piece, it).lines().map_while(Result::ok));
    lines.filter_map(|line| ends(&line, state)).collect()
}

fn ends(line: &str, state: u8) -> Option<(IpAddr, IpAddr)> {
    let mut fields = line.split_whitespace().skip(1);
    let (source, destination) = (fields.next()?, fields.next()?);
    (u8::from_str_radix(fields.next()?, 16) == Ok(state))
        .then(|| address(source).zip(address(destination)))?
}

/// The kernel prints an address as 32-bit words in the host's byte order, and then the port.
fn address(text: &str) -> Option<IpAddr> {
    let (digits, _) = text.split_once(':')?;
    let words = u128::from_str_radix(digits, 16).ok()?;
    let bytes = [96, 64, 32, 0].map(|shift| ((words >> shift) as u32).to_ne_bytes());
    let whole = <[u8; 16]>::try_from(bytes.as_flattened()).ok()?;
    Some(if digits.len() == 8 { bytes[3].into() } else { IpAddr::from(whole).to_canonical() })
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::thread;

    use super::*;

    #[test]
    fn no_socket_is_missed_while_others_come_and_go() {
        let source = IpAddr::from([127, 78, 0, 1]);
        let bind = || UdpSocket::bind((source, 0)).unwrap();
        let known = BTreeSet::from_iter((1..=200).map(|it| IpAddr::from([127, 78, 1, it])));
        let sockets = Vec::from_iter(known.iter().map(|_| bind()));
        sockets.iter().zip(&known).for_each(|(socket, &to)| socket.connect((to, 9)).unwrap());
        let find = || destinations(|it| it == source, &known, &BTreeSet::new()).len();
        thread::scope(|scope| {
            let reader = scope.spawn(|| (0..100).map(|_| find()).min());
            while !reader.is_finished() {
                drop([(); 100].map(|()| bind()));
            }
            assert_eq!(reader.join().unwrap(), Some(known.len()));
        });
        drop(sockets);
        assert_eq!(find(), 0);
    }

    #[test]
    fn both_lists_give_the_ipv4_ends_of_an_ipv6_socket() {
        let socket = UdpSocket::bind("[::ffff:127.78.0.2]:0").unwrap();
        socket.connect("[::ffff:127.78.0.3]:9").unwrap();
        let ends = ([127, 78, 0, 2].into(), [127, 78, 0, 3].into());
        for protocol in [Some(IPPROTO_UDP), None] {
            assert!(
                (3000..3100).any(|piece| read(("udp", protocol, TCP_ESTABLISHED), piece).contains(&ends))
            );
        }
    }
}
