//! One thread's counts of streams, and its choice of the packets that are checked for damage.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashMap;
use neap_core::{NodeId, PathLabel, PathTest, Span, StreamId, Time};

use super::table::{FORGET_AFTER, Stream, Streams};
use crate::ip::IpPacket;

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
    /// Takes a packet, and says whether it is the next sample.
    #[inline]
    fn picks(&mut self, now: Time) -> bool {
        self.skipped = self.skipped.saturating_add(1);
        let gap = if self.skipped >= SAMPLE_GAP.1 { SAMPLE_GAP.0 } else { LONGEST_SAMPLE_GAP };
        let picks = now - self.last >= gap;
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
    wary_until: Time,
    last_packet: Time,
}

impl Local {
    fn settle(&mut self) {
        self.shared.intact.fetch_add(std::mem::take(&mut self.pending), Relaxed);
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

    /// Counts a packet, and says whether it may be intact. A damaged one is not counted at either end, so the path is
    /// blamed only for those that it has damaged itself.
    #[inline]
    pub fn count(&mut self, now: Time, (node, id): (NodeId, StreamId), packet: &IpPacket<'_>) -> bool {
        if now - self.pruned >= FORGET_AFTER {
            self.pruned = now;
            self.locals.retain(|_, local| !local.shared.forgotten.load(Relaxed));
        }
        let local = match self.locals.entry(key(node, id)) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => {
                let Some(shared) = self.streams.open(now, node, id) else { return true };
                let wary_until = if id.path == PathLabel::TEST { Time::NEVER } else { Time(0) };
                place.insert(Local {
                    shared,
                    pending: 0,
                    checks: Sampler::default(),
                    wary_until,
                    last_packet: now,
                })
            }
        };
        if local.checks.picks(now) || now < local.wary_until {
            if local.shared.forgotten.load(Relaxed) {
                let Some(shared) = self.streams.open(now, node, id) else { return true };
                local.shared = shared;
            }
            local.shared.used.store(now.0, Relaxed);
            if packet.is_damaged() {
                local.wary_until = local.wary_until.max(now + WARY_FOR);
                return false;
            }
        }
        if local.pending == 0 {
            self.pending.push(key(node, id));
        }
        local.pending += 1;
        local.last_packet = now;
        true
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
