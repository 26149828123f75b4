//! How this node's own traffic has lately fared from end to end, so that a drain can tell whether it has done harm.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use neap_api::control::errand::{Losses, LostShares};
use neap_core::{NodeId, Span, Time};
use neap_packet::blocks::Outcome;

use crate::context::Context;

const KEPT_FOR: Span = Span::secs(60);
/// Traffic that had sent nothing for this long before a change had ended.
const RUNNING_WITHIN: Span = Span::secs(6);
/// A few packets of a thin flow would be a large share.
const LEAST_LOST: u64 = 2;
/// So many fit a reply to another node.
const MOST_LISTED: usize = 80;

struct Block {
    period: Range<Time>,
    packets: u64,
    lost: u64,
    /// Those of the lost that reached the far end.
    refused: u64,
}

/// The blocks that have been reported, by destination and the number of their class, the oldest first.
#[derive(Default)]
pub struct RecentLosses(BTreeMap<(NodeId, u16), Vec<Block>>);

fn share(packets: u64, lost: u64) -> f64 {
    if lost >= LEAST_LOST.min(packets) { lost as f64 / packets.max(1) as f64 } else { 0.0 }
}

impl RecentLosses {
    pub fn update(&mut self, cx: &Context, now: Time, settled: &[(NodeId, Outcome)]) {
        for (dest, it) in settled.iter().filter(|(_, it)| !it.streams.is_empty()) {
            // What this node itself refuses is on no stream, and has nothing to do with a path.
            let sent = it.streams.iter().map(|(_, [sent, ..])| sent).sum::<u32>();
            let lost = it.lost.saturating_sub(it.packets.saturating_sub(sent));
            let refused = it.streams.iter().map(|(_, [.., refused])| refused).sum::<u32>().min(lost);
            let (class, _) = cx.plane.traffic.blocks.pairings.meaning(it.class);
            // Each tenant has its own block for the same period.
            let blocks = self.0.entry((*dest, class)).or_default();
            let place =
                blocks.binary_search_by_key(&it.period.start, |it| it.period.start).unwrap_or_else(|place| {
                    blocks
                        .insert(place, Block { period: it.period.clone(), packets: 0, lost: 0, refused: 0 });
                    place
                });
            blocks[place].packets += u64::from(sent);
            blocks[place].lost += u64::from(lost);
            blocks[place].refused += u64::from(refused);
        }
        self.0.retain(|_, blocks| {
            blocks.retain(|it| now - it.period.end < KEPT_FOR);
            !blocks.is_empty()
        });
    }

    /// Compares the traffic `since` a change with that before it. The worst comes first, and what has no loss before it
    /// or in its latest report is left out.
    pub fn within(&self, cx: &Context, now: Time, since: Span) -> Vec<Losses> {
        let at = Time(now.0.saturating_sub(since.0));
        let flows = cx.plane.traffic.remembered_flows(now, |_, _| true);
        let running = flows.iter().filter(|(flow, ..)| flow.rate > 0.0);
        let sending = BTreeSet::from_iter(running.map(|(flow, _, class)| (flow.dest, class.number())));
        let shares = |key: &(NodeId, u16), lost: fn(&Block) -> u64| {
            let blocks = self.0.get(key).map_or(&[][..], Vec::as_slice).iter().rev();
            let before = blocks.clone().filter(|it| it.period.end <= at);
            let latest = blocks.filter(|it| it.period.start >= at).take(Losses::REPORTS);
            // Loss that began shortly before the change hardly shows in the mean.
            let lasting =
                before.clone().take(Losses::REPORTS).map(|it| share(it.packets, lost(it))).reduce(f64::min);
            let recent =
                before.clone().take(Losses::REPORTS).filter(|it| at - it.period.end < RUNNING_WITHIN);
            let lost_before = recent.map(lost).min().unwrap_or(0);
            let mean = share(before.clone().map(|it| it.packets).sum(), before.map(lost).sum());
            LostShares {
                before: mean.max(lasting.unwrap_or(0.0)),
                lost_before,
                packets: latest.clone().next().map_or(0, |it| it.packets),
                latest: latest.map(|it| share(it.packets, lost(it))).collect(),
            }
        };
        let losses = |key: &(NodeId, u16)| Losses {
            to: key.0.0,
            class: cx.plane.traffic.classes.name_by_number(key.1).unwrap_or_default(),
            all: shares(key, |it| it.lost),
            on_the_way: shares(key, |it| it.lost - it.refused),
            is_awaited: sending.contains(key),
        };
        let is_of_note = |it: &Losses| {
            it.all.before > 0.0 || it.all.latest.first().map_or(it.is_awaited, |&lost| lost > 0.0)
        };
        let keys = BTreeSet::from_iter(self.0.keys().chain(&sending));
        let mut all: Vec<_> = keys.into_iter().map(losses).filter(is_of_note).collect();
        let rise = |it: &Losses| it.all.latest.first().map_or(0.0, |lost| lost - it.all.before);
        all.sort_by(|a, b| rise(b).total_cmp(&rise(a)));
        all.truncate(MOST_LISTED);
        all
    }
}
