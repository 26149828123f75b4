//! The packets of one read or a few, from when they are opened and routed to when they leave.
//!
//! Filling a batch touches nothing whose order matters, so threads do that side by side. All the rest waits
//! for [`Batch::finish`], which runs in the order of reading for each neighbour, and each of the host's flows.

pub mod filler;

use std::ops::Range;
use std::sync::Arc;

use neap_core::{Arrival, LinkId, Time, can_wait, is_control};
use neap_packet::offload::{self, Joiner};
use neap_packet::path::Path;
use neap_packet::{Offer, kind};

use crate::backend::Backend;
use crate::backlog::Datagrams;
use crate::kernel_relay::Heard;
use crate::mailbox::Envelope;
use crate::outbox::Outbox;
use crate::plane::Plane;
use crate::snapshot::Snapshot;
use crate::totals::bump;

enum Arrived {
    Data { packets: usize, bytes: usize },
    Control { path: Path, keys: u32, relayed: Option<[u64; 2]>, at: Time, bytes: Range<usize> },
}

#[derive(Default)]
pub struct Batch {
    snapshot: Option<Arc<Snapshot>>,
    /// After this the node has been paused, and nothing may leave by the snapshot.
    good_until: Time,
    arrived: Vec<(LinkId, Arrived)>,
    /// Packets for the links' queues, and whether each is `held`. The rest are in the outbox, and only to be counted.
    offers: Vec<(LinkId, Offer, bool)>,
    held: Datagrams,
    /// The control packets.
    bytes: Vec<u8>,
    outbox: Outbox,
    joiner: Joiner,
    /// What the kernel's relay is to learn once the batch is finished.
    pub heard: Heard,
}

impl Batch {
    /// Takes the snapshot that it is all routed by. Call this in the order of reading, so that when a pace begins no
    /// batch goes round the queue that holds an earlier one.
    pub fn begin(&mut self, plane: &Plane) {
        let (good_until, snapshot) = plane.load();
        (self.good_until, self.snapshot) = (good_until, Some(snapshot));
    }

    /// Says whether forwarding takes a good part of a core. A node with hundreds of tunnels can be full though none of
    /// them is busy, so it then bundles on all. This holds for the batch's later uses too.
    pub fn set_busy(&mut self, is_busy: bool) {
        self.outbox.is_node_busy = is_busy;
    }

    /// Whether it has the latest snapshot, and so may take what was read since it began.
    pub fn is_current(&self, plane: &Plane) -> bool {
        self.snapshot.as_ref().is_some_and(|snapshot| Arc::ptr_eq(snapshot, &plane.snapshot.load()))
    }

    /// Call this once, when it is filled.
    pub(crate) fn seal(&mut self, plane: &Plane, backend: &impl Backend) {
        self.outbox.seal(
            &plane.totals,
            backend,
            &self.snapshot.as_ref().expect("the batch has begun").tunnels,
        );
    }

    pub fn has_control_packets(&self) -> bool {
        !self.bytes.is_empty()
    }

    /// Counts what arrived, and posts the control packets. They have then been [read](crate::Control::has_read).
    pub fn count(&mut self, plane: &Plane) {
        let snapshot = self.snapshot.as_ref().expect("the batch has begun");
        for (link, arrived) in self.arrived.drain(..) {
            let tunnel = snapshot.tunnels.get(link).expect("it arrived by this snapshot");
            match arrived {
                Arrived::Data { packets, bytes } => tunnel.meter.received.add(packets, bytes),
                Arrived::Control { path, keys, relayed, at, bytes } => {
                    let arrival = Arrival {
                        at,
                        data: tunnel.meter.note_control(&path, relayed, &self.bytes[bytes.clone()]),
                    };
                    let (envelope, datagram) =
                        (Envelope { link, serial: tunnel.serial, path, keys, arrival }, &self.bytes[bytes]);
                    if !is_control(datagram) {
                        bump(&tunnel.meter.received_besides, 1);
                    }
                    let lane = matches!(datagram.first(), Some(&(kind::LANE_OFFER | kind::LANE_ANSWER)));
                    // A scout's round trip is timed.
                    let is_prompt = lane || datagram == neap_tunnel::SCOUT;
                    if !plane.mailbox.packet(envelope, datagram, can_wait(datagram) && !is_prompt) {
                        bump(&plane.totals.overload_drops, 1);
                    }
                }
            }
            self.heard.add(tunnel);
        }
    }

    /// Sends, queues and delivers the data, and leaves the batch empty for another use.
    pub fn finish(&mut self, plane: &Plane, backend: &mut impl Backend) {
        let snapshot = self.snapshot.take().expect("the batch has begun");
        // A queue dates its packets from now, and so drops them if a pause comes after this.
        let now = backend.now();
        if now > self.good_until {
            self.offers.clear();
            bump(&plane.totals.stale_drops, self.outbox.discard() + self.held.drain().len());
        }
        // What an earlier batch left in a link's queue goes first.
        let mut tunnels = self.outbox.links().filter_map(|link| snapshot.tunnels.get(link));
        if tunnels.any(|tunnel| tunnel.meter.backlog.is_in_use()) {
            plane.pacer.flush(|| plane.load(), &plane.totals, backend);
        }
        drop(tunnels);
        self.outbox.send(&plane.totals, backend, &snapshot.tunnels, self.good_until);
        let mut held = self.held.drain();
        for run in self.offers.chunk_by(|a, b| a.0 == b.0) {
            let offers =
                run.iter().map(|&(_, offer, is_held)| (offer, is_held.then(|| held.next()).flatten()));
            plane.pacer.take(now, &plane.totals, &snapshot, run[0].0, offers);
        }
        self.offers.clear();
        self.bytes.clear();
        self.joiner.drain(|frame| {
            if backend.deliver(frame).is_err() {
                let _ = offload::split(&mut frame.to_vec(), |_| bump(&plane.totals.device_errors, 1));
            }
        });
    }
}
