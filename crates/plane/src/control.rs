//! What the control thread does with a tunnel.

use std::io;
use std::sync::Once;
use std::sync::atomic::Ordering::Relaxed;

use neap_core::Time;
use neap_packet::path::{Path, unmapped};
use neap_tunnel::{self as secure, MOST_OVERHEAD};

use crate::plane::Plane;
use crate::repeats::Likeness;
use crate::totals::bump;
use crate::tunnel::{Fragmenter, Tunnel};

impl Fragmenter {
    /// Counts the packets whose last piece never came.
    pub fn count_lost(&self, now: Time, plane: &Plane) {
        // A thread that holds the lock may have lost its core, and the next call will do.
        if let Some(lost @ 1..) = self.arriving.try_lock().map(|mut it| it.take_lost(now)) {
            bump(&plane.totals.piece_drops, lost);
        }
    }
}

impl Tunnel {
    /// Sends a control packet, at once.
    pub fn send(&self, plane: &Plane, datagram: &[u8]) {
        let is_twin = self
            .repeats()
            .is_some_and(|it| it.send(&mut datagram.to_vec(), Likeness::Unique, false) == Likeness::Twin);
        if !self.is_too_large(datagram.len()) && !is_twin {
            return self.send_whole(plane, datagram);
        }
        for piece in self.cut(datagram) {
            let mut bytes = Vec::new();
            piece.encode(&mut bytes);
            self.send_whole(plane, &bytes);
        }
    }

    pub fn send_whole(&self, plane: &Plane, datagram: &[u8]) {
        self.send_with_tos(plane, datagram, 0);
    }

    pub fn send_with_tos(&self, plane: &Plane, datagram: &[u8], tos: u8) {
        static REFUSED: Once = Once::new();
        self.meter.takes_stand_in.store(self.session.is_none(), Relaxed);
        let numbered = self.repeats().and_then(|it| it.number_beat(datagram));
        let datagram = numbered.as_deref().unwrap_or(datagram);
        for to in self.far_end.iter().chain(&self.last_far_end) {
            let error = self.send_by(plane, datagram, tos, to).err();
            let is_refused = error.as_ref().is_some_and(|error| error.raw_os_error() == Some(libc::EPERM));
            self.meter.in_kernel.get().inspect(|link| link.is_refused.store(is_refused.into(), Relaxed));
            if error.is_none() {
                continue;
            }
            bump(&plane.totals.send_drops, 1);
            if is_refused {
                REFUSED.call_once(|| {
                    let (to, why) = (unmapped(to.remote), "a rule drops it, or connection tracking is full");
                    tracing::warn!("this host's firewall refuses a datagram to {to}: {why}; see send_drops");
                });
            }
        }
    }

    pub fn send_by(&self, plane: &Plane, datagram: &[u8], tos: u8, to: &Path) -> io::Result<()> {
        self.with_message(datagram, |message| plane.send_with_tos(self.link, message, tos, to))
            .unwrap_or(Ok(()))
    }

    /// Sends a probe of the tunnel's size. One that the host refuses is as good as lost.
    pub fn send_unfragmented(&self, plane: &Plane, datagram: &[u8]) {
        if let Some(path) = &self.far_end {
            self.with_message(datagram, |message| plane.send_unfragmented(self.link, message, path));
        }
    }

    /// Sends so many copies of a control datagram as one run, in the way that data leaves.
    pub fn send_run(&self, plane: &Plane, datagram: &[u8], count: usize) {
        let messages = Vec::from_iter((0..count).map_while(|_| self.with_message(datagram, <[u8]>::to_vec)));
        if let Some((path, first)) = self.far_end.zip(messages.first()) {
            plane.send_run(self.link, &messages.concat(), first.len(), &path);
        }
    }

    /// Has `send` send a control datagram, sealed if the tunnel is. Without keys it is not called.
    pub fn with_message<T>(&self, datagram: &[u8], send: impl FnOnce(&[u8]) -> T) -> Option<T> {
        let Some(session) = &self.session else { return Some(send(datagram)) };
        let (mut message, mut main) =
            (Vec::with_capacity(datagram.len() + MOST_OVERHEAD + 1), session.main());
        secure::frame(&mut message, |out| out.extend_from_slice(datagram));
        let size = message.len();
        main.seal(&mut message, size).then(|| send(&message))
    }
}
