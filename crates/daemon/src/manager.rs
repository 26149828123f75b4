//! Messages to the service manager, as in sd_notify(3). The crate of that name knows no abstract sockets, which managers
//! in containers use.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use neap_sys::descriptors;

/// `socket` is the value of `NOTIFY_SOCKET`.
pub fn notify(socket: &str, message: &str) -> io::Result<()> {
    connect(socket)?.send(message.as_bytes()).map(drop)
}

/// Has the manager keep the file open, and pass it to the service's next process.
pub fn store(socket: &str, file: BorrowedFd<'_>) -> io::Result<()> {
    descriptors::send_with(connect(socket)?.as_fd(), b"FDSTORE=1\n", file)
}

fn connect(socket: &str) -> io::Result<UnixDatagram> {
    let address = match socket.strip_prefix('@') {
        Some(name) => SocketAddr::from_abstract_name(name),
        None => SocketAddr::from_pathname(socket),
    };
    let manager = UnixDatagram::unbound()?;
    manager.connect_addr(&address?)?;
    Ok(manager)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_abstract_socket_is_notified() {
        let name = format!("neap-test-{}", std::process::id());
        let manager = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(&name).unwrap()).unwrap();
        notify(&format!("@{name}"), "READY=1\n").unwrap();
        let mut heard = [0; 8];
        manager.recv(&mut heard).unwrap();
        assert_eq!(&heard, b"READY=1\n");
    }
}
