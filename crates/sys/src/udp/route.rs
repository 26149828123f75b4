//! What the kernel's routing table says of a path.

use std::io;
use std::net::Ipv6Addr;

use neap_packet::path::{Path, mapped, unmapped};

use super::options::marked;

/// The source that the kernel would give a path that names none. It asks by connecting a socket that sends nothing, which
/// does not take the routing lock.
pub fn preferred_source(path: &Path) -> io::Result<Ipv6Addr> {
    let remote = unmapped(path.remote);
    let socket = marked(remote)?;
    if path.device.is_some() {
        socket.bind_device_by_index_v4(path.device)?;
    }
    socket.connect(&remote.into())?;
    Ok(*mapped(std::net::UdpSocket::from(socket).local_addr()?).ip())
}
