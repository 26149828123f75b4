//! The host's listening TCP sockets.
//!
//! Without connection tracking an answer looks like a call. But no call can be made from a port that a socket listens on,
//! so a rule for that port keeps SSH working where a rule for the whole address would leak.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

/// Each takes a rule, and the kernel tries those in turn.
const MAX_SERVICES: usize = 256;
const LISTENING: &str = "0A";

/// The services at these addresses.
pub fn read(addresses: &[IpAddr]) -> Vec<SocketAddr> {
    if addresses.is_empty() {
        return Vec::new();
    }
    let files = ["/proc/net/tcp", "/proc/net/tcp6"].into_iter().filter_map(|it| File::open(it).ok());
    // The kernel lists the listening sockets first, so the connections of a busy host are not read.
    let listeners =
        files.flat_map(|it| BufReader::new(it).lines().skip(1).map_while(|it| listener(&it.ok()?)));
    let range = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let mut range = range.split_whitespace().filter_map(|it| it.parse().ok());
    let ephemeral = range.next().unwrap_or(1024)..=range.next().unwrap_or(u16::MAX);
    // The kernel would give such a port to a call as soon as its listener had gone. No rule can name the last port.
    services(addresses, listeners.filter(|it| !ephemeral.contains(&it.port()) && it.port() < u16::MAX))
}

/// The lowest ports come first, so that the limit spares SSH.
fn services(addresses: &[IpAddr], listeners: impl Iterator<Item = SocketAddr>) -> Vec<SocketAddr> {
    let listeners: BTreeSet<_> = listeners.map(|it| (it.port(), it.ip().to_canonical())).collect();
    let mut services = BTreeSet::new();
    for (port, bound) in listeners {
        let is_served =
            |it: &&IpAddr| **it == bound || bound.is_unspecified() && (bound.is_ipv6() || it.is_ipv4());
        services.extend(addresses.iter().filter(is_served).map(|&address| (port, address)));
        if services.len() >= MAX_SERVICES {
            break;
        }
    }
    services.into_iter().take(MAX_SERVICES).map(|(port, address)| SocketAddr::new(address, port)).collect()
}

/// Reads a line of `/proc/net/tcp` or `tcp6`, which prints each four bytes of an address as a number of the host's.
fn listener(line: &str) -> Option<SocketAddr> {
    let mut fields = line.split_whitespace();
    let (address, port) = fields.nth(1)?.split_once(':').filter(|_| fields.nth(1) == Some(LISTENING))?;
    let word =
        |at: usize| Some(u32::from_str_radix(address.get(at * 8..at * 8 + 8)?, 16).ok()?.to_ne_bytes());
    let address: IpAddr = match address.len() {
        8 => Ipv4Addr::from(word(0)?).into(),
        _ => Ipv6Addr::from(
            <[u8; 16]>::try_from([word(0)?, word(1)?, word(2)?, word(3)?].as_flattened()).ok()?,
        )
        .into(),
    };
    Some(SocketAddr::new(address, u16::from_str_radix(port, 16).ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(target_endian = "little")]
    fn a_listener_is_read_and_a_connection_ends_the_list() {
        let read = |line| listener(line).map(|it| it.to_string());
        assert_eq!(read("   0: 0901001E:0016 00000000:0000 0A 00000000:00000000").unwrap(), "30.0.1.9:22");
        let line = "1: 0100002B000000000000000009000000:01BB 00000000000000000000000000000000:0000 0A 0";
        assert_eq!(read(line).unwrap(), "[2b00:1::9]:443");
        assert_eq!(read("   2: 0901001E:0016 01000014:9C40 01 00000000:00000000"), None);
    }

    #[test]
    fn a_wildcard_serves_each_address_and_the_lowest_ports_survive_the_limit() {
        let addresses = ["30.0.1.9", "2b00::9"].map(|it| it.parse().unwrap());
        let of = |listeners: &[String]| {
            let services = services(&addresses, listeners.iter().map(|it| it.parse().unwrap()));
            services.iter().map(SocketAddr::to_string).collect::<Vec<_>>()
        };
        let few = ["0.0.0.0:80", "[::]:22", "127.0.0.1:25", "[::ffff:30.0.1.9]:53"].map(String::from);
        assert_eq!(of(&few), ["30.0.1.9:22", "[2b00::9]:22", "30.0.1.9:53", "30.0.1.9:80"]);
        let many = of(&Vec::from_iter((22..1000).rev().map(|port| format!("[::]:{port}"))));
        assert_eq!((many.len(), many[0].as_str()), (MAX_SERVICES, "30.0.1.9:22"));
    }
}
