//! The socket for the visits that are paid while no node runs.

use std::collections::BTreeSet;
use std::io;
use std::net::{SocketAddr, SocketAddrV6, UdpSocket};
use std::time::Duration;

use neap_node::{Joining, Visits};
use neap_packet::path::{LISTENING, Path, mapped, unmapped};
use neap_tunnel::{HandshakeGuard, VisitMessage};
use socket2::{Domain, Socket, Type};

/// The longest wait for a message.
const LOOK_EVERY: Duration = Duration::from_millis(50);

pub struct VisitSocket {
    socket: UdpSocket,
    has_ipv6: bool,
    /// The addresses that have been warned of.
    unreachable: BTreeSet<SocketAddrV6>,
}

impl VisitSocket {
    /// With the port 0, the kernel chooses one.
    pub fn bind(port: u16) -> io::Result<Self> {
        let (socket, address) = neap_sys::udp::open_for_any_address(port, |address| {
            let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
            if address.is_ipv6() {
                socket.set_only_v6(false)?;
            }
            Ok(socket)
        })?;
        // Like a tunnel's datagrams, these must pass the guards that the last run has left, as on an exit's client. A user who
        // may not set a mark can still join on a host that has no guards.
        let _ = socket.set_mark(neap_sys::udp::MARK);
        socket.set_read_timeout(Some(LOOK_EVERY))?;
        socket.bind(&address.into())?;
        Ok(Self { socket: socket.into(), has_ipv6: address.is_ipv6(), unreachable: BTreeSet::new() })
    }

    /// Takes a server a step further on its way to a seat.
    pub fn advance(&mut self, joining: &mut Joining) {
        if let Some(message) = self.exchange(&mut joining.visits, &joining.guard) {
            joining.receive(neap_sys::now(), &message);
        }
        joining.advance(neap_sys::now());
    }

    /// Sends what the visits have to send, and waits a moment for a message.
    pub fn exchange(&mut self, visits: &mut Visits, guard: &HandshakeGuard) -> Option<VisitMessage> {
        for (message, path) in visits.take_outbox() {
            let to = if self.has_ipv6 { SocketAddr::from(path.remote) } else { unmapped(path.remote) };
            if let Err(error) = self.socket.send_to(&message, to)
                && self.unreachable.insert(path.remote)
            {
                tracing::warn!("cannot call {}, and will go on trying: {error}", unmapped(path.remote));
            }
        }
        let mut buffer = [0; 2048];
        let (size, from) = self.socket.recv_from(&mut buffer).ok()?;
        guard.mac_filter.visit(Path::to(mapped(from), LISTENING), &buffer[..size])
    }
}
