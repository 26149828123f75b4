//! The host's listening TCP sockets.
//!
//! Without connection tracking an answer looks like a call. But only a program that shares its own listening port can
//! call from there, so a rule for that port keeps SSH working where a rule for the whole address would leak.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr};

use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use netlink_packet_sock_diag::{AF_INET, AF_INET6, IPPROTO_TCP, SockDiagMessage};

use crate::dump::dump;

/// Each takes a rule, and the kernel tries those in turn.
const MAX_SERVICES: usize = 256;

/// The services at these addresses. A port outside the ranges of `server_ports` has none, as the kernel would give it to a
/// call as soon as its listener had gone.
pub fn read(addresses: &[IpAddr], server_ports: &[(u16, u16)]) -> io::Result<Vec<SocketAddr>> {
    if addresses.is_empty() {
        return Ok(Vec::new());
    }
    let is_servers = |port| server_ports.iter().any(|&(first, last)| (first..=last).contains(&port));
    Ok(services(addresses, listeners()?.filter(|it| is_servers(it.port()))))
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

/// The lists in `/proc/net` are slower, and skip sockets while others close.
fn listeners() -> io::Result<impl Iterator<Item = SocketAddr>> {
    let mut sockets = Vec::new();
    for (family, socket_id) in [(AF_INET, SocketId::new_v4()), (AF_INET6, SocketId::new_v6())] {
        let (extensions, states) = (ExtensionFlags::empty(), StateFlags::LISTEN);
        let question = InetRequest { family, protocol: IPPROTO_TCP, extensions, states, socket_id };
        dump(libc::NETLINK_SOCK_DIAG, SockDiagMessage::InetRequest(question).into(), |answer| {
            if let SockDiagMessage::InetResponse(found) = answer {
                let id = found.header.socket_id;
                sockets.push(SocketAddr::new(id.source_address, id.source_port));
            }
        })?;
    }
    Ok(sockets.into_iter())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listener_is_found_and_its_connections_are_not() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let caller = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let found = Vec::from_iter(listeners().unwrap());
        assert_eq!(
            [listener.local_addr(), caller.local_addr()].map(|it| found.contains(&it.unwrap())),
            [true, false]
        );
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
