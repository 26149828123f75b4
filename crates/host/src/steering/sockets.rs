//! Asks the kernel for the host's sockets. The lists in `/proc/net` are slower, and skip sockets while others close.

use std::io;
use std::net::{IpAddr, SocketAddr};

use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use netlink_packet_sock_diag::{AF_INET, AF_INET6, SockDiagMessage};

use crate::dump::dump;

/// A socket's own address, and the host that it is connected to.
pub type Ends = (SocketAddr, IpAddr);

/// Fails if the kernel lacks the protocol's module, such as `udp_diag`.
pub fn list(protocol: u8, states: StateFlags) -> io::Result<Vec<Ends>> {
    let of = |family, socket_id| {
        let (extensions, states) = (ExtensionFlags::empty(), states.clone());
        ask(InetRequest { family, protocol, extensions, states, socket_id })
    };
    Ok([of(AF_INET, SocketId::new_v4())?, of(AF_INET6, SocketId::new_v6())?].concat())
}

fn ask(question: InetRequest) -> io::Result<Vec<Ends>> {
    let mut sockets = Vec::new();
    dump(libc::NETLINK_SOCK_DIAG, SockDiagMessage::InetRequest(question).into(), |answer| {
        if let SockDiagMessage::InetResponse(found) = answer {
            let id = found.header.socket_id;
            sockets.push((SocketAddr::new(id.source_address, id.source_port), id.destination_address));
        }
    })?;
    Ok(sockets)
}
