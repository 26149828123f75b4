//! The sessions that end at this node.

use std::collections::BTreeMap;

use neap_core::{CopyCount, NodeId, Span, Time};
use serde::{Deserialize, Serialize};

use super::carrier::Report;
use super::shards::{SHARDS, Shards};
use super::window::Window;
use crate::options::Sequence;

/// An ingress gives up a session sooner than this, so only stray packets find theirs forgotten.
pub(super) const FORGET_AFTER: Span = Span::secs(30);
/// No session is granted beyond these, and its packets then travel without copies.
const MOST_SESSIONS: usize = (1 << 16) / SHARDS;
/// The sessions share this many gaps equally, but none has more than it takes to search and shift quickly.
const ALL_GAPS: usize = (1 << 20) / SHARDS;
const MOST_GAPS: usize = 1 << 13;

struct Session {
    /// The ingress's name for it.
    request: u32,
    used: Time,
    window: Window,
}

#[derive(Default)]
pub(super) struct Shard {
    /// By ingress and id.
    sessions: BTreeMap<(NodeId, u32), Session>,
    counts: BTreeMap<NodeId, CopyCount>,
}

/// The windows that a daemon leaves to the next one, each with its ingress, its id and its request. They must be restored
/// only once, since they know nothing of what is delivered later.
#[derive(Default, Serialize, Deserialize)]
pub struct SavedWindows(Vec<(u16, u32, u32, Window)>);

/// What a numbered packet is to its egress.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Arrival {
    First,
    /// Its number has been delivered, or given up.
    Surplus,
    /// Its session is not known, so an earlier run may have delivered it.
    Unknown,
}

#[derive(Default)]
pub(crate) struct Inbound {
    pub(super) shards: Shards<Shard>,
}

impl Inbound {
    /// Grants a session, or renews the one that this request has. Gives nothing if there is no room.
    pub fn answer(&self, now: Time, ingress: NodeId, request: u32) -> Option<Report> {
        let sessions = &mut self.shards.of(ingress).sessions;
        let mut own = sessions.range((ingress, 0)..=(ingress, u32::MAX));
        let key = match own.find(|(_, session)| session.request == request) {
            Some((&key, _)) => key,
            None if sessions.len() >= MOST_SESSIONS => return None,
            None => std::iter::repeat_with(|| (ingress, self.shards.new_id()))
                .find(|key| !sessions.contains_key(key))?,
        };
        let session =
            sessions.entry(key).or_insert(Session { request, used: now, window: Window::default() });
        session.used = now;
        Some(Report { request, session: key.1, outcome: session.window.settle(now) })
    }

    pub fn admit(
        &self,
        now: Time,
        ingress: NodeId,
        Sequence { session, number, is_copy }: Sequence,
    ) -> Arrival {
        let Shard { sessions, counts } = &mut *self.shards.of(ingress);
        let most_gaps = MOST_GAPS.min(ALL_GAPS / sessions.len().max(1));
        let Some(Session { used, window, .. }) = sessions.get_mut(&(ingress, session)) else {
            return Arrival::Unknown;
        };
        *used = now;
        let (before, is_first) = (window.numbered(), window.admit(number, is_copy, most_gaps));
        let CopyCount { numbered, originals, copies, delivered } = counts.entry(ingress).or_default();
        let arrived = if is_copy { copies } else { originals };
        for (count, more) in
            [(numbered, window.numbered() - before), (arrived, 1), (delivered, is_first.into())]
        {
            *count = count.wrapping_add(more);
        }
        if is_first { Arrival::First } else { Arrival::Surplus }
    }

    pub(super) fn copies_from(&self, ingress: NodeId) -> Option<CopyCount> {
        self.shards.of(ingress).counts.get(&ingress).copied()
    }

    pub(super) fn sweep(&self, now: Time) {
        for mut shard in self.shards.all() {
            let Shard { sessions, counts } = &mut *shard;
            sessions.retain(|_, session| now - session.used < FORGET_AFTER);
            counts.retain(|&node, _| sessions.range((node, 0)..=(node, u32::MAX)).next().is_some());
        }
    }

    pub(super) fn take_all(&self) -> SavedWindows {
        let sessions = self.shards.all().flat_map(|mut shard| std::mem::take(&mut shard.sessions));
        SavedWindows(sessions.map(|((node, id), it)| (node.0, id, it.request, it.window)).collect())
    }

    pub(super) fn restore(&self, now: Time, SavedWindows(windows): SavedWindows) {
        for (node, id, request, window) in windows {
            let node = NodeId(node);
            self.shards.of(node).sessions.insert((node, id), Session { request, used: now, window });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Time = Time(0);

    /// Gives each of 5,000 ingresses a session, sends every `step`th packet of each, and says how many bytes stay in use.
    fn memory(packets: u32, step: usize) -> i64 {
        let inbound = Inbound::default();
        let fill = || {
            for ingress in (1..=5000).map(NodeId) {
                inbound.answer(NOW, ingress, 0);
            }
            for ingress in (1..=5000).map(NodeId) {
                let session = inbound.answer(NOW, ingress, 0).unwrap().session;
                for number in (0..packets).step_by(step) {
                    let sequence = Sequence { session, number, is_copy: false };
                    assert_eq!(inbound.admit(NOW, ingress, sequence), Arrival::First);
                }
            }
        };
        let used = allocation_counter::measure(fill).bytes_current;
        let freed = -allocation_counter::measure(|| inbound.sweep(NOW + FORGET_AFTER)).bytes_current;
        assert!(used - freed < 50_000, "{used} bytes, of which {freed} are freed");
        used
    }

    #[test]
    fn five_thousand_ingresses_take_little_memory_whatever_they_lose() {
        let (sound, lossy) = (memory(10, 1), memory(1100, 2));
        assert!(sound < 2 << 20 && lossy < 34 << 20, "{sound} and {lossy} bytes");
    }

    #[test]
    fn a_full_table_grants_no_more_and_keeps_what_it_has() {
        let inbound = Inbound::default();
        let grant = |request| inbound.answer(NOW, NodeId(1), request).map(|report| report.session);
        assert!((0..MOST_SESSIONS as u32).all(|request| grant(request) == Some(request)));
        assert_eq!([grant(u32::MAX), grant(7)], [None, Some(7)]);
    }

    #[test]
    fn threads_that_race_with_the_two_copies_deliver_each_number_once() {
        let (inbound, packets) = (&Inbound::default(), 100_000);
        let session = inbound.answer(NOW, NodeId(1), 0).unwrap().session;
        let mut delivered: Vec<_> = std::thread::scope(|scope| {
            let threads = [false, true].map(|is_copy| {
                let admit =
                    move |number| inbound.admit(NOW, NodeId(1), Sequence { session, number, is_copy });
                scope
                    .spawn(move || (0..packets).filter(|&it| admit(it) == Arrival::First).collect::<Vec<_>>())
            });
            threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
        });
        delivered.sort_unstable();
        assert!(delivered.into_iter().eq(0..packets));
    }
}
