//! Spreads the news of a tunnel's [shift](crate::link::Shift) to the routes that it bears on.
//!
//! The cost follows a new delay within a second, but only seconds later is that known to be no queue. So the news cannot
//! travel with the updates. Each node passes it on for the destinations whose paths take the link that it came by. It
//! does so once for each shift, and so the news ends where the paths do.

use std::collections::BTreeMap;

use super::slots::Slot;
use super::{SAME_NEWS, SETTLING, Vector};
use crate::link::Shift;
use crate::wire::{MAX_HOPS, Message, ShiftKind, Shifted};
use crate::{LinkId, NodeId, Time};

/// A shift on the path by one link to one destination.
#[derive(Clone, Copy, Debug)]
pub(super) struct News {
    pub shift: Shift,
    pub link: LinkId,
    /// The neighbours have been told.
    is_told: bool,
}

impl Vector {
    /// Takes a shift of the link itself.
    pub fn note_shift(&mut self, now: Time, link: LinkId, shift: Shift) {
        (1..self.dests.len()).for_each(|slot| self.take_shift(now, slot, link, shift));
    }

    /// Takes a neighbour's news, which it wrote no earlier than `written`.
    pub fn hear_shift(&mut self, now: Time, link: LinkId, written: Time, news: &Shifted) {
        let shift = Shift { since: Time(written.0.saturating_sub(news.age.0)), kind: news.kind };
        for &dest in &news.dests {
            if let Some(slot) = if news.are_groups { self.group_slot(dest) } else { self.slot(dest) } {
                self.take_shift(now, slot, link, shift);
            }
        }
    }

    /// Takes a shift for the worse, on a detour that our flows to `dest` take by this link.
    pub fn note_detour_shift(&mut self, dest: NodeId, link: LinkId, shift: Shift) {
        let news = News { shift, link, is_told: true };
        self.slot(dest).into_iter().for_each(|slot| _ = self.shifted.entry(slot).or_insert(news));
    }

    fn take_shift(&mut self, now: Time, slot: Slot, link: LinkId, shift: Shift) {
        let dest = &self.dests[slot];
        let bears = match shift.kind {
            _ if dest.member.follows || !dest.metric.is_finite() => false,
            ShiftKind::Shorter => dest.next_hop == Some(link) || self.metric_by(slot, link) < dest.metric,
            // A route that was free has left the longer path already, but those behind it may be on hold.
            ShiftKind::Longer => {
                dest.next_hop == Some(link) || dest.left == Some(link) && dest.changed > shift.since
            }
            ShiftKind::Policed => dest.next_hop == Some(link),
        };
        let is_known = self.shifted.get(&slot).is_some_and(|it| shift.since < it.shift.since + SAME_NEWS);
        if bears && !is_known && now < shift.since + SETTLING {
            self.shifted.insert(slot, News { shift, link, is_told: false });
            self.touch(slot);
        }
    }

    /// Tells the neighbours, and forgets old news. A shorter path is news to them only once our route takes it.
    pub fn tell_shifts(&mut self, now: Time) {
        self.shifted.retain(|_, news| now < news.shift.since + SETTLING);
        self.firm.retain(|_, until| now < *until);
        let mut batches = BTreeMap::<_, Vec<NodeId>>::new();
        for (&slot, News { shift, link, is_told }) in &mut self.shifted {
            let dest = &self.dests[slot];
            let is_news = shift.kind != ShiftKind::Shorter || dest.next_hop == Some(*link);
            if self.table.transit && is_news && !std::mem::replace(is_told, true) {
                batches.entry((shift.since, shift.kind, dest.is_group())).or_default().push(dest.id);
            }
        }
        for ((since, kind, are_groups), dests) in batches {
            for dests in dests.chunks(MAX_HOPS) {
                let news = Shifted { age: now - since, kind, are_groups, dests: dests.to_vec() };
                for link in (0..self.peers.len()).map(|index| LinkId(index as u16)) {
                    self.post_with_hello(link, Message::Shifted(news.clone()));
                }
            }
        }
    }
}
