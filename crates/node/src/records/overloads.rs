//! Finds the spells in which a tunnel is offered more than it should carry, and who offered it.
//!
//! Bulk flows that fill a tunnel are no overload, since other traffic passes them.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use jiff::Timestamp;
use neap_api::control::history::{Event, Sender};
use neap_api::control::reading::FULL;
use neap_api::units::MBIT;
use neap_core::{LinkId, NodeId, Rate, Span, Time, Usage};

use super::observed::{Observed, rounded};

/// Detours can end an overload within a second, so tunnels are looked at more often than for steps.
const LOOK_EVERY: Span = Span::millis(200);
/// An overload is watched for this long before it is told, as the senders' rates are those of the last second.
const WATCHED_FOR: Span = Span::secs(1);
/// It is told again this often, since its senders change, and at once if it has grown by this factor.
const RETOLD_EVERY: Span = Span::secs(60);
const GROWTH: f64 = 1.5;
/// An overload's first second is read roughly, above all on a busy host. So it is also told again after this long, if
/// its load has grown or its capacity has changed by this factor.
const CORRECTED_AFTER: Span = Span::secs(5);
const CORRECTION: f64 = 1.2;
const OVER_AFTER: Span = Span::secs(3);
const HEAVIEST: usize = 5;

struct Spell {
    began: Time,
    /// When it was last seen.
    last: (Time, Timestamp),
    /// The link's count of drops before it.
    drops_before: u64,
    /// When it was last told, and with what figures.
    told: Option<(Time, Usage)>,
    watch: Option<Watch>,
}

/// The worst that has been seen since a time.
struct Watch {
    since: (Time, Timestamp),
    usage: Usage,
    senders: BTreeMap<(NodeId, NodeId), Rate>,
}

#[derive(Default)]
pub struct Overloads {
    spells: BTreeMap<LinkId, Spell>,
    /// Each link's count of drops at the last look.
    drops: BTreeMap<LinkId, u64>,
    next_look: Time,
}

/// The link's usage or its uplink's, if that is too much. A link that sends nothing has no part in it.
fn excess(own: Usage, uplink: Option<Usage>) -> Option<Usage> {
    let is_full = |it: &Usage| it.measured && it.offered - it.bulk > FULL * it.capacity;
    let queues = uplink.filter(|_| own.offered > 0.0).into_iter().chain([Usage { uplink: None, ..own }]);
    queues.map(Usage::without_hint).find(is_full)
}

/// Whether to tell again of an overload that was `told` so long `ago`.
fn is_news(usage: Usage, told: Usage, ago: Span) -> bool {
    let is_off = usage.offered > CORRECTION * told.offered
        || usage.capacity.max(told.capacity) > CORRECTION * usage.capacity.min(told.capacity);
    ago >= RETOLD_EVERY || usage.offered > GROWTH * told.offered || is_off && ago >= CORRECTED_AFTER
}

impl Watch {
    fn event(&self, seen: Observed<'_>) -> Event {
        let mut senders = Vec::from_iter(&self.senders);
        senders.sort_by(|a, b| b.1.total_cmp(a.1));
        let sender = |&(&(from, to), rate): &(&(NodeId, NodeId), &Rate)| Sender {
            from: seen.named(from),
            to: seen.named(to),
            mbit: rounded(rate / MBIT),
        };
        Event::Overload {
            offered_mbit: rounded(self.usage.offered / MBIT),
            capacity_mbit: rounded(self.usage.capacity / MBIT),
            uplink: self.usage.uplink.is_some(),
            senders: senders.iter().take(HEAVIEST).map(sender).collect(),
        }
    }
}

impl Overloads {
    /// Gives the entries that are due, each with its link and its time.
    pub fn look(&mut self, seen: Observed<'_>) -> Vec<(LinkId, Timestamp, Event)> {
        let (Observed { now, router, .. }, mut entries) = (seen, Vec::new());
        if now < self.next_look {
            return entries;
        }
        self.next_look = now + LOOK_EVERY;
        let uplink_of = |link| router.usage(now, link)?.uplink;
        // A queue goes by its link, or by its uplink's lowest.
        let senders = LazyCell::new(|| {
            let mut by_queue = BTreeMap::<_, Vec<_>>::new();
            for (link, sender) in seen.plane.traffic.all_senders(now) {
                by_queue.entry((link, false)).or_default().push(sender);
                uplink_of(link)
                    .into_iter()
                    .for_each(|it| by_queue.entry((it.0, true)).or_default().push(sender));
            }
            by_queue
        });
        let (mut uplinks, mut spells) = (BTreeMap::new(), std::mem::take(&mut self.spells));
        for (link, peer) in seen.peers.iter() {
            let own = router.usage(now, link).unwrap_or_default();
            let uplink =
                own.uplink.and_then(|id| *uplinks.entry(id).or_insert_with(|| router.uplink_usage(now, id)));
            let usage = excess(own, uplink.map(|it| Usage { uplink: own.uplink, ..it }));
            let drops = peer.meter.backlog.totals().dropped.packets;
            let drops_before = self.drops.insert(link, drops).unwrap_or(drops);
            let new = || Spell { began: now, last: (now, seen.time), drops_before, told: None, watch: None };
            let Some(mut spell) = spells.remove(&link).or_else(|| usage.map(|_| new())) else { continue };
            if let Some(usage) = usage {
                spell.last = (now, seen.time);
                if spell.told.is_none_or(|(at, told)| is_news(usage, told, now - at)) {
                    let watch = spell.watch.get_or_insert(Watch {
                        since: spell.last,
                        usage,
                        senders: BTreeMap::new(),
                    });
                    // The capacity is often still being found when an overload begins, so its latest reading counts.
                    watch.usage = Usage { offered: watch.usage.offered.max(usage.offered), ..usage };
                    let queue = usage.uplink.map_or((link, false), |it| (it.0, true));
                    for sender in senders.get(&queue).into_iter().flatten() {
                        let rate = watch.senders.entry((sender.ingress, sender.dest)).or_default();
                        *rate = rate.max(sender.rate);
                    }
                }
            }
            if let Some(watch) = spell.watch.take_if(|it| now - it.since.0 >= WATCHED_FOR) {
                spell.told = Some((now, watch.usage));
                entries.push((link, watch.since.1, watch.event(seen)));
            }
            if now - spell.last.0 < OVER_AFTER {
                self.spells.insert(link, spell);
            } else {
                let lasted_s = rounded((spell.last.0 - spell.began + LOOK_EVERY).as_secs());
                let dropped = drops.saturating_sub(spell.drops_before);
                entries.push((link, spell.last.1, Event::OverloadOver { lasted_s, dropped }));
            }
        }
        entries
    }
}
