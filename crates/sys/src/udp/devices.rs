//! Sockets that send by one device only.
//!
//! A datagram can name its own source and device, but IPv6 then takes the device as a mere preference, which any better
//! route overrides. Only a socket that is bound to the device keeps to both.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv6Addr, SocketAddrV6, UdpSocket};
use std::num::NonZero;
use std::sync::{Arc, RwLock};

use neap_packet::path::Path;
use socket2::SockRef;

/// Binding to an interface-local group binds a socket to the interface, and nothing from the network arrives for one.
/// So the socket takes no datagrams from the receive queues.
const INTERFACE_LOCAL: Ipv6Addr = Ipv6Addr::new(0xff01, 0, 0, 0, 0, 0, 0, 1);

/// The device whose socket the path needs, if it needs one. A link-local destination is strict about its device anyway.
pub(super) fn needed_by(path: &Path) -> Option<NonZero<u32>> {
    path.device.filter(|_| path.local.is_some() && !path.is_v4() && path.remote.scope_id() == 0)
}

/// A device, and the number of an outlet. Control packets have none.
type Key = (NonZero<u32>, Option<usize>);

#[derive(Default)]
pub(super) struct DeviceSockets(RwLock<BTreeMap<Key, Arc<UdpSocket>>>);

impl DeviceSockets {
    /// `open` binds a new socket to an address. It is called when the socket is first needed.
    pub fn get(
        &self,
        key: Key,
        port: u16,
        open: impl FnOnce(SocketAddrV6) -> io::Result<UdpSocket>,
    ) -> io::Result<Arc<UdpSocket>> {
        if let Some(socket) = self.0.read().expect("no holder panics").get(&key) {
            return Ok(socket.clone());
        }
        let socket = open(SocketAddrV6::new(INTERFACE_LOCAL, port, 0, key.0.get()))?;
        let mut all = self.0.write().expect("no holder panics");
        // A device that is made again has another index, and the old one's sockets can no longer name theirs.
        all.retain(|_, it| SockRef::from(&**it).device().is_ok());
        Ok(all.entry(key).or_insert(socket.into()).clone())
    }
}
