//! The totals of the streams, which all threads share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};

use neap_core::{NodeId, Span, StreamCount, StreamId, Time};
use parking_lot::Mutex;

/// A stream is forgotten when it has had no packet for this long.
pub(super) const FORGET_AFTER: Span = Span::secs(60);
/// The most streams that a node counts in each direction.
const MOST_STREAMS: usize = 1 << 15;

#[derive(Default)]
pub(super) struct Stream {
    pub id: StreamId,
    pub intact: AtomicU32,
    /// About when it last had a packet.
    pub used: AtomicU64,
    /// It has left the table, so a thread that still holds it must ask for another.
    pub forgotten: AtomicBool,
}

/// The streams that start at this node, or those that end here, by the node at the other end.
#[derive(Default)]
pub(crate) struct Streams {
    table: Mutex<BTreeMap<(NodeId, u8), Arc<Stream>>>,
    /// Until then, some stream may have gone uncounted for lack of room.
    incomplete_until: AtomicU64,
}

impl Streams {
    /// Finds or adds a stream. Returns `None` if there is no room for it.
    #[cold]
    pub(super) fn open(&self, now: Time, node: NodeId, id: StreamId) -> Option<Arc<Stream>> {
        let mut table = self.is_complete(now).then(|| self.table.lock())?;
        if table.len() >= MOST_STREAMS {
            self.incomplete_until.store((now + FORGET_AFTER).0, Relaxed);
            return None;
        }
        let new = || Arc::new(Stream { id, used: now.0.into(), ..Stream::default() });
        Some(table.entry((node, id.bits())).or_insert_with(new).clone())
    }

    pub fn sweep(&self, now: Time) {
        let mut table = self.table.lock();
        let idle = table.extract_if(.., |_, it| now - Time(it.used.load(Relaxed)) >= FORGET_AFTER);
        idle.for_each(|(_, it)| it.forgotten.store(true, Relaxed));
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        let mut nodes: Vec<_> = self.table.lock().keys().map(|key| key.0).collect();
        nodes.dedup();
        nodes
    }

    pub fn is_complete(&self, now: Time) -> bool {
        now.0 >= self.incomplete_until.load(Relaxed)
    }

    /// The counts of the streams whose other end is `node`.
    pub fn read(&self, node: NodeId) -> Vec<StreamCount> {
        let count = |it: &Arc<Stream>| StreamCount { id: it.id, intact: it.intact.load(Relaxed) };
        self.table.lock().range((node, 0)..=(node, u8::MAX)).map(|(_, it)| count(it)).collect()
    }
}
