//! One thread's sending: runs of datagrams to the sockets, and frames to the device.

use std::io;

use neap_core::Time;
use neap_packet::path::Run;
use neap_plane::{Backend, Dropped, Transmit};
use neap_sys::udp::Sender;

use super::device::Device;
use super::sockets::Sockets;

pub struct Output<'a> {
    sockets: &'a Sockets,
    device: &'a Device,
    sender: Sender,
}

impl<'a> Output<'a> {
    pub fn new(sockets: &'a Sockets, device: &'a Device) -> Self {
        Self { sockets, device, sender: Sender::default() }
    }
}

impl Backend for Output<'_> {
    fn now(&self) -> Time {
        neap_sys::now()
    }

    fn deliver(&mut self, frame: &[u8]) -> io::Result<()> {
        self.device.write(frame)
    }

    fn takes_joined_udp(&self) -> bool {
        self.device.takes_joined_udp()
    }

    fn send(&mut self, transmit: Transmit<'_>) -> Dropped {
        let Transmit { link, path, mut runs, bytes, good_until, .. } = transmit;
        let (socket, mut dropped) = (self.sockets.get(path.socket), Dropped::default());
        let socket = socket.as_ref().expect("no socket's number falls vacant");
        while let Some(first) = runs.first() {
            // The process can be frozen during any send, so check before each that the table is still valid.
            if neap_sys::now() > good_until {
                dropped.late = runs.iter().map(|run| transmit.packets_in(&run.bytes)).sum();
                break;
            }
            let done = self.sender.send(socket, link.index(), path, runs.iter(), bytes);
            runs = &runs[*done.as_ref().unwrap_or(&1)..];
            let Err(error) = done.map_err(|error| error.raw_os_error()) else { continue };
            // Older kernels refuse GSO, with this error, on an interface that cannot offload checksums.
            dropped.refuses_runs |= error == Some(libc::EIO);
            // Until the tunnel's limit has followed a smaller MTU, the kernel fragments what is sent by itself.
            let singly = matches!(error, Some(libc::EIO | libc::EINVAL | libc::EMSGSIZE));
            for start in first.bytes.clone().step_by(first.stride) {
                let one = Run { bytes: start..first.bytes.end.min(start + first.stride), ..*first };
                let sent = singly
                    && neap_sys::now() <= good_until
                    && self.sender.send(socket, link.index(), path, [&one].into_iter(), bytes).is_ok();
                dropped.refused += if sent { 0 } else { transmit.packets_in(&one.bytes) };
            }
        }
        dropped
    }
}
