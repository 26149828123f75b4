//! One sender's lines, and their turns.
//!
//! A line that had nothing waiting is *fresh* unless it is bulk, and goes first (RFC 8290). So a flow that sends less than its share
//! never waits behind one that sends more. If such light flows fill the sender's share, the others still get turns.

use std::collections::VecDeque;

use foldhash::HashMap;
use neap_core::{Rate, Time};

use super::line::{BURST_WAIT, FEW_PACKETS, Line, LineId, QUANTUM};
use super::store::{Held, Store};
use crate::Outgoing;

/// Fresh lines may hold the tunnel for [`BURST_WAIT`]. From then on they yield one byte for this many of their own,
/// to old lines that have waited that long for a turn.
const FRESH_PER_OLD: f64 = 31.0;

#[derive(Default)]
pub(super) struct Sender {
    lines: HashMap<LineId, Line>,
    fresh: VecDeque<LineId>,
    old: VecDeque<LineId>,
    /// Bytes that fresh lines have sent beyond their share while old ones waited.
    owed: f64,
    held: Held,
    /// Its place among the senders.
    pub deficit: i32,
    pub in_turns: bool,
    pub eager: bool,
}

impl Sender {
    pub fn has(&self, id: LineId) -> bool {
        self.lines.contains_key(&id)
    }

    pub fn line(&mut self, id: LineId, created: impl FnOnce()) -> &mut Line {
        self.lines.entry(id).or_insert_with(|| {
            created();
            Line::default()
        })
    }

    pub fn has_fresh_lines(&self) -> bool {
        !self.fresh.is_empty()
    }

    /// Beyond `depth`, only lines that are shorter than the mean may grow, and beyond about twice as much
    /// none may. An elastic backlog stops halfway between, or many equal lines would creep up together and
    /// shut light flows out. A long line of sparse flows is spared now and then, or the last of them would starve.
    pub fn has_room(&self, id: LineId, depth: usize, store: &mut Store) -> bool {
        let line = &self.lines[&id];
        let long = line.packets * (self.fresh.len() + self.old.len()) >= self.held.packets;
        let depths = match () {
            () if long && (line.elastic || !line.is_sparse() || !store.spares()) => 1.0,
            () if line.elastic && line.packets > 0 => 1.5,
            () => 2.0 * store.blur(),
        };
        self.held.memory() as f64 <= depths * depth as f64
    }

    pub fn push(&mut self, now: Time, id: LineId, packet: &Outgoing<'_>, store: &mut Store) {
        let (line, before) = (self.lines.entry(id).or_default(), store.held);
        store.push(now, packet, &mut line.ends);
        line.packets += 1;
        self.held.follow(before, store.held);
        if !std::mem::replace(&mut line.listed, true) {
            (line.deficit, line.queued) = (QUANTUM, now);
            if line.bulk { &mut self.old } else { &mut self.fresh }.push_back(id);
        }
    }

    /// The slot of the next packet to send. With `while_fresh`, it stops when no line is fresh.
    pub fn next(&mut self, now: Time, rate: Rate, while_fresh: bool, store: &mut Store) -> Option<usize> {
        while !while_fresh || self.has_fresh_lines() {
            let is_fresh = self.has_fresh_lines() && !self.old_is_starved(now);
            let id = *if is_fresh { &self.fresh } else { &self.old }.front()?;
            let (line, before) = (self.lines.get_mut(&id).expect("a listed line is kept"), store.held);
            let taken = if line.deficit > 0 { line.take(now, rate, store) } else { None };
            self.held.follow(before, store.held);
            if let Some(slot) = taken {
                line.deficit -= store.size(slot) as i32;
                let weight = if is_fresh && !self.old.is_empty() { 1.0 } else { -FRESH_PER_OLD };
                self.owed = (self.owed + weight * store.size(slot) as f64)
                    .clamp(-rate * BURST_WAIT.as_secs(), FEW_PACKETS as f64);
                return taken;
            }
            if is_fresh { &mut self.fresh } else { &mut self.old }.pop_front();
            // A fresh line that ran dry takes one turn among the old, or it could starve them by coming and going.
            // A sparse one cannot, and its next packet would wait there for as long as a crowd of its kind keeps coming.
            let sparse = !id.is_tcp() && line.is_sparse();
            line.listed = if sparse { line.packets > 0 } else { line.deficit <= 0 || is_fresh };
            if line.listed {
                line.deficit += if line.deficit <= 0 { QUANTUM } else { 0 };
                line.queued = now;
                self.old.push_back(id);
            }
        }
        None
    }

    fn old_is_starved(&self, now: Time) -> bool {
        self.owed > 0.0 && self.old.front().is_some_and(|id| now - self.lines[id].queued >= BURST_WAIT)
    }

    /// Hands `bulk` the bytes of each bulk flow, forgets idle lines, and says how many are left.
    pub fn take_census(&mut self, all: u64, mut bulk: impl FnMut(f64)) -> usize {
        self.lines.retain(|_, line| {
            let kept = line.listed || line.recent > 0;
            line.take_census(all).into_iter().for_each(|bytes| bulk(bytes as f64));
            kept
        });
        self.lines.len()
    }
}
