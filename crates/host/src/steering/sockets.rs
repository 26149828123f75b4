//! Asks the kernel for the host's sockets. The lists in `/proc/net` are slower, and skip sockets while others close.

use std::io;
use std::net::{IpAddr, SocketAddr};

use netfilter_core::{NLM_F_DUMP, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use netlink_packet_sock_diag::{AF_INET, AF_INET6, SockDiagMessage};
use netlink_sys::Socket;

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
    let mut request = NetlinkMessage::from(SockDiagMessage::InetRequest(question));
    request.header.flags = NLM_F_REQUEST | NLM_F_DUMP;
    request.finalize();
    let (socket, mut buffer) = (Socket::new(libc::NETLINK_SOCK_DIAG)?, vec![0; 1 << 16]);
    request.serialize(&mut buffer[..request.buffer_len()]);
    socket.send(&buffer[..request.buffer_len()], 0)?;
    let mut sockets = Vec::new();
    loop {
        let size = socket.recv(&mut buffer, 0)?;
        let mut rest = &buffer[..size];
        while !rest.is_empty() {
            let answer = NetlinkMessage::<SockDiagMessage>::deserialize(rest).map_err(io::Error::other)?;
            rest = rest.get((answer.header.length as usize).next_multiple_of(4)..).unwrap_or_default();
            match answer.payload {
                NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(found)) => {
                    let id = found.header.socket_id;
                    sockets
                        .push((SocketAddr::new(id.source_address, id.source_port), id.destination_address));
                }
                NetlinkPayload::Error(error) => return Err(error.to_io()),
                NetlinkPayload::Done(done) if done.code < 0 => {
                    return Err(io::Error::from_raw_os_error(-done.code));
                }
                _ => return Ok(sockets),
            }
        }
    }
}
