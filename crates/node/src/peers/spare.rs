//! The port from which lost peers are called afresh, in case something on the way has stopped passing `listen_port`.

use neap_core::{Span, Time};
use neap_packet::path::SPARES;
use neap_plane::Plane;
use neap_tunnel::Dialer;

/// While some peer stays lost, the spare port is changed this often.
const SPARE_LIFE: Span = Span::secs(20);

#[derive(Default)]
pub struct SparePort {
    socket: Option<u8>,
    opened: Time,
}

impl SparePort {
    /// Opens a new port in place of one that no tunnel is up on, if one is due. Gives the socket to call from.
    pub fn renew<'a>(
        &mut self,
        now: Time,
        plane: &Plane,
        dialers: impl Iterator<Item = &'a Dialer> + Clone,
    ) -> Option<u8> {
        let is_fresh = self.socket.is_some() && now - self.opened < SPARE_LIFE;
        if !is_fresh && dialers.clone().any(|dialer| dialer.wants_spare(now)) {
            let used: Vec<_> = dialers.filter_map(|dialer| dialer.locator.socket_in_use(now)).collect();
            // Answers may be on their way to the present one.
            let free = SPARES
                .filter(|socket| !used.contains(socket))
                .min_by_key(|&socket| (Some(socket) == self.socket, socket));
            self.socket = free.filter(|&socket| plane.renew_spare(socket).is_ok()).or(self.socket);
            self.opened = now;
        }
        self.socket
    }

    /// Opens the first port, unless there is one. Gives its socket.
    pub fn open(&mut self, now: Time, plane: &Plane) -> Option<u8> {
        if self.socket.is_none() && plane.renew_spare(SPARES.start).is_ok() {
            *self = Self { socket: Some(SPARES.start), opened: now };
        }
        self.socket
    }
}
