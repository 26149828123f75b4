//! Packets that wait for a daemon that is restarting, this node's own or their destination's, or for their ingress's record.
//!
//! Each is tried again with every new snapshot, with the trail that it came with, so waiting can cause no loop.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use neap_core::{LinkId, NodeId, Time};
use neap_packet::{Fate, STALE_AFTER};
use nix::sys::eventfd::{EfdFlags, EventFd};
use parking_lot::Mutex;

use super::Snapshot;

/// More than one TCP flow's window.
const MOST_BYTES: usize = 8 << 20;
/// Anyone can forge sources without end. Such packets must leave the rest of the room to restarts, and be quick to try again.
const MOST_FOREIGN_BYTES: usize = 512 << 10;

/// Whose restart packets may wait for.
#[derive(Default)]
pub struct Awaited {
    /// This node has just restarted, and may not have heard of every route and prefix yet.
    pub own: bool,
    /// The nodes that have said that they may stop, until a moment after they are lost, and all that are `held`.
    pub nodes: BTreeSet<NodeId>,
    /// Those of them that have asked for a pause, or have just said goodbye to this node. Any route to one is about to
    /// be lost, and a packet that took it might find that the only way back is along its trail. After a restart, also
    /// the nodes that so far have only a poor route.
    pub held: BTreeSet<NodeId>,
    /// The links on which such a node has just begun a new epoch, if they were a good way to it.
    pub back: BTreeSet<LinkId>,
}

#[derive(Clone, Copy)]
pub enum Source {
    /// An IP packet from the host.
    Host,
    /// A datagram that a tunnel has admitted.
    Tunnel,
    /// A datagram for this node, which came with the greeting that is about to begin the link's epoch.
    Early(LinkId),
}

pub struct Packet {
    pub since: Time,
    /// What it is counted as if it waits in vain.
    pub fate: Fate,
    pub source: Source,
    pub bytes: Vec<u8>,
}

impl Packet {
    fn size(&self) -> usize {
        size_of::<Self>() + self.bytes.len()
    }

    fn has_expired(&self, now: Time) -> bool {
        now - self.since > STALE_AFTER
    }
}

#[derive(Default)]
struct Queue {
    packets: Vec<Packet>,
    bytes: usize,
    /// The snapshot by which they have all been tried.
    tried: Weak<Snapshot>,
}

pub struct Waiting {
    queue: Mutex<Queue>,
    in_use: AtomicBool,
    /// Has a forwarding thread take a turn, though nothing has arrived.
    pub(super) alarm: EventFd,
}

impl Waiting {
    pub fn new() -> io::Result<Self> {
        let alarm = EventFd::from_flags(EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC)?;
        Ok(Self { queue: Mutex::default(), in_use: false.into(), alarm })
    }

    /// Has the packets looked at, if there are any.
    pub fn wake(&self) {
        if self.in_use.load(Relaxed) {
            let _ = self.alarm.write(1);
        }
    }

    /// Takes a packet that found no way by this snapshot. Returns false if there is no room for it.
    pub fn add(&self, packet: Packet, snapshot: &Snapshot) -> bool {
        let mut queue = self.queue.lock();
        let is_foreign = packet.fate == Fate::ForeignSource && !snapshot.awaited.own;
        if queue.bytes + packet.size() > if is_foreign { MOST_FOREIGN_BYTES } else { MOST_BYTES } {
            return false;
        }
        queue.bytes += packet.size();
        queue.packets.push(packet);
        self.in_use.store(true, Relaxed);
        if !std::ptr::eq(queue.tried.as_ptr(), snapshot) {
            // There may be a newer snapshot already.
            queue.tried = Weak::new();
            self.wake();
        }
        true
    }

    /// Gives the packets to `forward` in order, if their fate can have changed, and returns the fates of those that
    /// wait no longer. `forward` must leave a packet that it cannot place as it is. Those that have waited in vain
    /// are shown to `give_up`.
    pub fn retry(
        &self,
        now: Time,
        snapshot: &Arc<Snapshot>,
        give_up: impl Fn(&mut Packet),
        mut forward: impl FnMut(&mut Packet) -> Fate,
    ) -> Vec<Fate> {
        let mut fates = Vec::new();
        if !self.in_use.load(Relaxed) {
            return fates;
        }
        let Queue { packets, bytes, tried } = &mut *self.queue.lock();
        let is_new = !std::mem::replace(tried, Arc::downgrade(snapshot)).ptr_eq(tried);
        let due =
            if is_new { packets.len() } else { packets.iter().take_while(|it| it.has_expired(now)).count() };
        let is_done = |packet: &mut Packet| {
            let expired = packet.has_expired(now);
            if expired {
                give_up(packet);
            }
            let fate = if expired { packet.fate } else { forward(packet) };
            let is_done = expired || !may_mend(fate);
            fates.extend(is_done.then_some(fate));
            is_done
        };
        *bytes -= packets.extract_if(..due, is_done).map(|packet| packet.size()).sum::<usize>();
        if packets.is_empty() {
            *packets = Vec::new();
            self.in_use.store(false, Relaxed);
        }
        fates
    }
}

/// Whether news of a route or a prefix can change this fate.
pub fn may_mend(fate: Fate) -> bool {
    matches!(fate, Fate::NoRoute | Fate::Revisit | Fate::ForeignSource)
}
