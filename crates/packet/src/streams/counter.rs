//! One thread's counts of streams, and its choice of the packets that are stamped or checked for damage.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashMap;
use neap_core::{NodeId, PathLabel, PathTest, Span, StreamId, Time};

use super::{FORGET_AFTER, Stream, Streams};
use crate::{IpPacket, Stamp};

/// Samples are at least this far apart, in time and in packets.
const SAMPLE_GAP: (Span, u32) = (Span::millis(100), 8);
/// A thin stream is sampled this often all the same.
const LONGEST_SAMPLE_GAP: Span = Span::secs(1);
/// After a damaged packet, every packet of its stream is checked for this long.
const WARY_FOR: Span = Span::secs(10);

/// Picks a few packets a second.
#[derive(Default)]
struct Sampler {
    last: Time,
    skipped: u32,
}

impl Sampler {
    /// Takes a packet, and says whether it is the next sample. Only one that `is_fit` can be.
    #[inline]
    fn picks(&mut self, now: Time, is_fit: bool) -> bool {
        self.skipped = self.skipped.saturating_add(1);
        let gap = if self.skipped >= SAMPLE_GAP.1 { SAMPLE_GAP.0 } else { LONGEST_SAMPLE_GAP };
        let picks = now - self.last >= gap && is_fit;
        if picks {
            *self = Self { last: now, skipped: 0 };
        }
        picks
    }
}

struct Local {
    shared: Arc<Stream>,
    /// The intact packets that are yet to be added to the shared count.
    pending: u32,
    checks: Sampler,
    stamps: Sampler,
    wary_until: Time,
    last_packet: Time,
    /// The longest time between two packets since the last stamp.
    gap: Span,
}

impl Local {
    /// Returns the stream's total.
    fn settle(&mut self) -> u32 {
        let pending = std::mem::take(&mut self.pending);
        self.shared.intact.fetch_add(pending, Relaxed).wrapping_add(pending)
    }
}

/// Others see a thread's last packets only after [`Self::flush`].
pub(crate) struct Counter {
    streams: Arc<Streams>,
    locals: HashMap<u32, Local>,
    /// The keys of those with pending packets.
    pending: Vec<u32>,
    pruned: Time,
}

fn key(node: NodeId, id: StreamId) -> u32 {
    u32::from(node.0) << 8 | u32::from(id.bits())
}

impl Counter {
    pub fn new(streams: Arc<Streams>) -> Self {
        Self { streams, locals: HashMap::default(), pending: Vec::new(), pruned: Time(0) }
    }

    /// Counts a packet, and returns its stream. A damaged packet is not counted at either end, so the path is blamed
    /// only for those that it has damaged itself.
    #[inline]
    fn count(&mut self, now: Time, node: NodeId, id: StreamId, packet: &IpPacket<'_>) -> Option<&mut Local> {
        if now - self.pruned >= FORGET_AFTER {
            self.pruned = now;
            self.locals.retain(|_, local| !local.shared.forgotten.load(Relaxed));
        }
        let local = match self.locals.entry(key(node, id)) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => place.insert(Local {
                shared: self.streams.open(now, node, id)?,
                pending: 0,
                checks: Sampler::default(),
                stamps: Sampler::default(),
                wary_until: if id.path == PathLabel::TEST { Time::NEVER } else { Time(0) },
                last_packet: now,
                gap: Span::ZERO,
            }),
        };
        if local.checks.picks(now, true) || now < local.wary_until {
            if local.shared.forgotten.load(Relaxed) {
                local.shared = self.streams.open(now, node, id)?;
            }
            local.shared.used.store(now.0, Relaxed);
            if packet.is_damaged() {
                local.wary_until = local.wary_until.max(now + WARY_FOR);
                return None;
            }
        }
        if local.pending == 0 {
            self.pending.push(key(node, id));
        }
        local.pending += 1;
        (local.gap, local.last_packet) = (local.gap.max(now - local.last_packet), now);
        Some(local)
    }

    /// Counts a packet that enters the overlay here. Returns its stamp, if one is due and it `has_room`.
    #[inline]
    pub fn send(
        &mut self,
        now: Time,
        (dest, id): (NodeId, StreamId),
        packet: &IpPacket<'_>,
        has_room: bool,
    ) -> Option<Stamp> {
        let local = self.count(now, dest, id, packet)?;
        local.stamps.picks(now, has_room).then(|| Stamp { number: local.settle(), sent: now.0 as u32 })
    }

    /// Counts a packet that leaves the overlay here.
    #[inline]
    pub fn receive(
        &mut self,
        now: Time,
        (ingress, id): (NodeId, StreamId),
        packet: &IpPacket<'_>,
        stamp: Option<Stamp>,
    ) {
        if let Some((local, stamp)) = self.count(now, ingress, id, packet).zip(stamp) {
            let arrived = local.settle();
            if let Some(mut timing) = local.shared.timing.try_lock() {
                timing.add(now, stamp, arrived, std::mem::take(&mut local.gap));
            }
        }
    }

    /// Whether the stream of a [`PathTest`] may have its next packet.
    pub fn is_test_due(&self, now: Time, (dest, id): (NodeId, StreamId)) -> bool {
        self.locals
            .get(&key(dest, id))
            .map_or(self.streams.is_complete(now), |local| now - local.last_packet >= PathTest::EVERY)
    }

    pub fn flush(&mut self) {
        for key in self.pending.drain(..) {
            self.locals.get_mut(&key).map(Local::settle);
        }
    }
}
