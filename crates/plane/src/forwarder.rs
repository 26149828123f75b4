//! One thread's use of the plane. A batch goes through these stages:
//!
//! 1. [`Batch::begin`] takes the snapshot that it is routed by.
//! 2. [`Forwarder::take_datagrams`] or [`Forwarder::take_frames`] opens and routes its packets.
//! 3. [`Forwarder::seal`] encrypts them.
//! 4. [`Batch::count`] counts what arrived, and posts the control packets.
//! 5. [`Batch::finish`] sends, queues and delivers the data.
//!
//! Threads may do the second and third side by side, for any batches. The others must keep the order of reading among
//! batches that share a neighbour, or a flow of the host's. One thread may finish what another has filled.

use neap_core::{Span, Time};
use neap_packet::Switch;
use neap_packet::path::PLAIN;

use crate::backend::{Backend, Received};
use crate::batch::Batch;
use crate::batch::filler::Filler;
use crate::plane::Plane;

/// The packets that the last daemon left behind when it stopped.
pub struct Unsent {
    /// Those of the host's that it had read, and when.
    pub packets: Vec<(Time, Vec<u8>)>,
    /// The same for other nodes' datagrams that waited for a third node's restart.
    pub relayed: Vec<(Time, Vec<u8>)>,
    /// Those that were in its device.
    pub frames: Vec<Vec<u8>>,
    /// Since when those have gathered there.
    pub unread_since: Time,
}

pub struct Forwarder<B> {
    pub backend: B,
    switch: Switch,
    /// Room for the longest message, once it is opened.
    opened: Vec<u8>,
    /// The batch for packets that have waited.
    apart: Batch,
}

impl<B: Backend> Forwarder<B> {
    pub fn new(plane: &Plane, backend: B) -> Self {
        let switch = Switch::new(plane.traffic.clone());
        Self { backend, switch, opened: vec![0; 1 << 16], apart: Batch::default() }
    }

    /// Opens and routes what was `read` from the tunnels at that time. Says how many packets of data that was.
    pub fn take_datagrams<'a>(
        &mut self,
        plane: &Plane,
        batch: &mut Batch,
        read: Time,
        messages: impl Iterator<Item = Received<'a>>,
    ) -> usize {
        batch.fill(plane, &self.backend, self.backend.now(), read, |filler| {
            for message in messages {
                match message.path.socket {
                    PLAIN => filler.take_plain(message, &mut self.switch),
                    _ => filler.take_sealed(message, &mut self.switch, &mut self.opened),
                }
            }
        })
    }

    /// The same for the host's frames, as [`neap_packet::offload`] describes them, each with the time by which it came.
    /// Any may have been there `since` an earlier time.
    pub fn take_frames<'a>(
        &mut self,
        plane: &Plane,
        batch: &mut Batch,
        since: Time,
        frames: impl Iterator<Item = (&'a mut [u8], Time)>,
    ) -> usize {
        let now = self.backend.now();
        batch.fill(plane, &self.backend, now, now, |filler| {
            self.switch.set_unread_for(now - since);
            for (frame, came) in frames {
                filler.read = came;
                filler.take_frame(frame, &mut self.switch);
            }
            self.switch.set_unread_for(Span::ZERO);
        })
    }

    /// Call this once, when the batch is filled.
    pub fn seal(&mut self, plane: &Plane, batch: &mut Batch) {
        batch.seal(plane, &self.backend);
        self.switch.flush();
    }

    /// Sends some of what the paced tunnels have due, unless other threads are ahead. Says how many packets that was.
    pub fn serve_pacer(&mut self, plane: &Plane, now: Time) -> Option<usize> {
        plane.pacer.serve(now, || plane.load(), &plane.totals, &mut self.backend)
    }

    /// Sends the packets that have waited, the delayed copies and this node's own messages, if any are due. Says how many.
    pub fn serve_waiting(&mut self, plane: &Plane, now: Time) -> Option<usize> {
        let copies = (now >= plane.own_due()).then(|| {
            let _under_way = plane.under_way();
            self.send_apart(plane, |filler, switch| filler.take_delayed(switch))
        });
        if now < plane.waiting.due() {
            return copies;
        }
        let (_under_way, mut lines) = (plane.under_way(), plane.waiting.lock());
        let packets = self.send_apart(plane, |filler, switch| filler.take_waiting(&mut lines, switch));
        Some(packets + copies.unwrap_or(0))
    }

    /// Has the packets from before the start wait as if they had been read as they came, so that they leave at that
    /// pace. The device keeps no times, so its packets are taken to have come evenly.
    pub fn take_over(&mut self, plane: &Plane, Unsent { packets, relayed, frames, unread_since }: Unsent) {
        let (gap, count) = (self.backend.now() - unread_since, frames.len() as u64);
        self.send_apart(plane, |filler, switch| {
            for (since, mut datagram) in relayed {
                filler.read = since;
                filler.take_inherited(&mut datagram, switch);
            }
            for (since, mut packet) in packets {
                filler.read = since;
                filler.take_from_host(&mut packet, switch);
            }
            for (mut frame, number) in frames.into_iter().zip(1..) {
                filler.read = unread_since + gap * number / count;
                filler.take_frame(&mut frame, switch);
            }
        });
    }

    /// Takes a batch through all its stages at once.
    fn send_apart(&mut self, plane: &Plane, fill: impl FnOnce(&mut Filler<'_>, &mut Switch)) -> usize {
        let Self { backend, switch, apart, .. } = self;
        let now = backend.now();
        apart.begin(plane);
        let packets = apart.fill(plane, backend, now, now, |filler| fill(filler, switch));
        apart.seal(plane, backend);
        switch.flush();
        apart.finish(plane, backend);
        packets
    }
}
