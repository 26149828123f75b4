//! Spreads the news that traffic has run into a new policer to the routes that cross it.
//!
//! A policer changes no cost, so the news cannot travel with the updates. Each node passes it on for the destinations
//! whose paths take the link that it came by. It does so once for each policer, and so the news ends where the paths do.

use std::collections::BTreeMap;

use super::slots::Slot;
use super::{SAME_NEWS, SETTLING, Vector};
use crate::wire::{MAX_HOPS, Message, ShiftKind, Shifted};
use crate::{LinkId, NodeId, Time};

/// A new policer on the path to one destination.
#[derive(Clone, Copy, Debug)]
pub(super) struct News {
    /// Traffic met it no earlier than this.
    pub since: Time,
    /// The neighbours have been told.
    is_told: bool,
}

impl Vector {
    /// Takes a policer of the link itself.
    pub fn note_policer(&mut self, now: Time, link: LinkId, since: Time) {
        (1..self.dests.len()).for_each(|slot| self.take_policer(now, slot, link, since));
    }

    /// Takes a neighbour's news, which it wrote no earlier than `written`.
    pub fn hear_policer(&mut self, now: Time, link: LinkId, written: Time, news: &Shifted) {
        let since = Time(written.0.saturating_sub(news.age.0));
        for &dest in news.dests.iter().filter(|_| news.kind == ShiftKind::Policed) {
            if let Some(slot) = if news.are_groups { self.group_slot(dest) } else { self.slot(dest) } {
                self.take_policer(now, slot, link, since);
            }
        }
    }

    /// Takes a policer on a detour of our flows to `dest`.
    pub fn note_detour_policer(&mut self, dest: NodeId, since: Time) {
        let news = News { since, is_told: true };
        self.slot(dest).into_iter().for_each(|slot| _ = self.policed.entry(slot).or_insert(news));
    }

    fn take_policer(&mut self, now: Time, slot: Slot, link: LinkId, since: Time) {
        let dest = &self.dests[slot];
        let bears = !dest.member.follows && dest.metric.is_finite() && dest.next_hop == Some(link);
        let is_known = self.policed.get(&slot).is_some_and(|it| since < it.since + SAME_NEWS);
        if bears && !is_known && now < since + SETTLING {
            self.policed.insert(slot, News { since, is_told: false });
            self.touch(slot);
        }
    }

    /// Tells the neighbours, and forgets old news.
    pub fn tell_policers(&mut self, now: Time) {
        self.policed.retain(|_, news| now < news.since + SETTLING);
        let mut batches = BTreeMap::<_, Vec<NodeId>>::new();
        for (&slot, News { since, is_told }) in &mut self.policed {
            let dest = &self.dests[slot];
            if self.table.transit && !std::mem::replace(is_told, true) {
                batches.entry((*since, dest.is_group())).or_default().push(dest.id);
            }
        }
        for ((since, are_groups), dests) in batches {
            for dests in dests.chunks(MAX_HOPS) {
                let news =
                    Shifted { age: now - since, kind: ShiftKind::Policed, are_groups, dests: dests.to_vec() };
                for link in (0..self.peers.len()).map(|index| LinkId(index as u16)) {
                    self.post_with_hello(link, Message::Shifted(news.clone()));
                }
            }
        }
    }
}
