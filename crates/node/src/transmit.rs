//! A control datagram that the node wants sent.

use neap_core::LinkId;
use neap_packet::path::Path;
use neap_plane::{Plane, Tunnel};

/// It is sealed only as it is sent, so that its counter is in order with those of the tunnel's data.
pub struct ControlPacket {
    pub(crate) datagram: Vec<u8>,
    pub(crate) via: Via,
}

pub(crate) enum Via {
    /// In pieces, if it is too large for the tunnel.
    Tunnel(Tunnel),
    /// Never in pieces, and with this TOS.
    Whole(Tunnel, u8),
    /// Neither in pieces nor in fragments.
    Unfragmented(Tunnel),
    /// So many times, as one run.
    Run(Tunnel, usize),
    /// With the tunnel's keys, but by another path than its own.
    OtherPath(Tunnel, Path),
    /// As it is, since it is a handshake message.
    Bare(LinkId, Path),
}

impl ControlPacket {
    /// Hands it to the plane's back end. One that cannot be sent is as good as lost, and is made up for in the same way.
    pub fn send(self, plane: &Plane) {
        let Self { datagram, via } = self;
        match via {
            Via::Tunnel(tunnel) => tunnel.send(plane, &datagram),
            Via::Whole(tunnel, tos) => tunnel.send_with_tos(plane, &datagram, tos),
            Via::Unfragmented(tunnel) => tunnel.send_unfragmented(plane, &datagram),
            Via::Run(tunnel, count) => tunnel.send_run(plane, &datagram, count),
            Via::OtherPath(tunnel, path) => drop(tunnel.send_by(plane, &datagram, 0, &path)),
            Via::Bare(link, path) => drop(plane.send(link, &datagram, &path)),
        }
    }
}
