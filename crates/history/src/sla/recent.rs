//! The minutes that are not in their hour's file yet.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use jiff::Timestamp;
use neap_api::control::sla::Reason;
use neap_core::Span;

use super::ledger::{Ledger, Neighbour, UNCOPIED_S};
use super::minutes::{MINUTE_US, minute_of};
use super::record::Record;
use super::totals::{Figures, MOST_ROWS, Totals};

/// Bounds the memory that waits for a stuck disk.
const MOST_OPEN: usize = 10;
/// Bounds that which waits for a failing disk, or stands in for a missing one.
const MOST_UNSAVED_BYTES: usize = 8 << 20;
const MOST_UNSAVED: usize = 36 * 24 * 60;
/// On a working path, every report comes within this time.
const REPORTED_WITHIN: Span = Span::secs(12);
/// Its packets count as unknown once the next poll has brought no report either.
const UNKNOWN_AFTER: Span = Span::secs(16);

/// Figures, after the time when their packets were sent, their far site and their
/// [row's name](neap_api::control::sla::row_name).
type Dated = (Timestamp, String, String, Figures);

/// What the node has learned since its last update.
#[derive(Default)]
pub struct Update {
    pub time: Timestamp,
    /// For how long before that the daemon has been running.
    pub watched: Span,
    /// The node's own site. A minute belongs to the one in which it began.
    pub site: String,
    /// The [reading](super::clocks) of the wall clock, if the node's virtual clock has been set.
    pub clock: Option<u32>,
    /// Each says since when it has been one, so they need only be listed every few seconds.
    pub neighbours: Vec<Neighbour>,
    pub figures: Vec<Dated>,
    /// Sites, each with the packets for it that the node's tenants have forbidden.
    pub forbidden: Vec<(String, u64)>,
    /// The minutes that are incomplete for a site, or for all.
    pub lacking: Vec<(Timestamp, Option<String>, Reason)>,
    /// By site, when the oldest packets were sent that have no report yet.
    pub awaited: BTreeMap<String, Timestamp>,
    /// The figures of those packets, should their reports never be heard.
    pub unreported: Arc<[Dated]>,
}

#[derive(Clone, Default)]
pub(super) struct Recent {
    /// The time of the last update.
    pub time: Timestamp,
    site: String,
    pub awaited: BTreeMap<String, Timestamp>,
    unreported: Arc<[Dated]>,
    /// By minute. They are shared, so that a copy of them all is quick.
    pub open: BTreeMap<i64, Arc<Record>>,
    /// The minutes that have ended, while their frames are being made.
    pub closing: Vec<Arc<Record>>,
    /// Then their frames, each with its minute.
    pub unsaved: VecDeque<(i64, Arc<[u8]>)>,
    unsaved_bytes: usize,
    last_id: Option<u64>,
    pub failure: Option<String>,
    pub has_had_figures: bool,
    /// The number that the records are [known by](super::copies).
    pub mark: Option<u64>,
}

impl Recent {
    fn record(&mut self, minute: i64) -> &mut Record {
        let new = || {
            // The first id is the time, so that no other run has it, and the later ones count up whatever the clock does.
            let id = self.last_id.map_or(self.time.as_microsecond().cast_unsigned(), |id| id.wrapping_add(1));
            self.last_id = Some(id);
            let totals = Totals { from_sites: [self.site.clone()].into(), ..Totals::default() };
            Record { minute, id, totals, ..Record::default() }.into()
        };
        Arc::make_mut(self.open.entry(minute).or_insert_with(new))
    }

    /// That of the present minute.
    pub fn ledger(&mut self) -> &mut Ledger {
        &mut self.record(minute_of(self.time)).totals.ledger
    }

    pub fn note(&mut self, update: Update) {
        self.site = update.site;
        (self.time, self.awaited, self.unreported) = (update.time, update.awaited, update.unreported);
        self.has_had_figures |= !update.figures.is_empty() || !self.unreported.is_empty();
        let until = update.time.as_microsecond();
        let since = until.saturating_sub_unsigned(update.watched.0);
        for minute in since.div_euclid(MINUTE_US)..=minute_of(update.time) {
            self.record(minute).watched_us +=
                until.min((minute + 1) * MINUTE_US).abs_diff(since.max(minute * MINUTE_US));
        }
        let present = self.record(minute_of(update.time));
        present.clock = update.clock.or(present.clock);
        for neighbour in &update.neighbours {
            let excused = if neighbour.is_member { UNCOPIED_S } else { 0 };
            present.totals.ledger.owe(neighbour, update.time.as_second() - excused);
            update.clock.inspect(|&it| present.totals.ledger.meet(neighbour, update.time.as_second(), it));
        }
        for (time, site, class, figures) in &update.figures {
            let Record { minute, totals, .. } = self.record(minute_of(*time));
            if totals.rows >= MOST_ROWS {
                totals.shrink(MOST_ROWS / 2, *minute);
            }
            totals.add(site, class, figures);
            if let Some(site) = totals.sites.get_mut(site).filter(|_| figures.lost > 0) {
                site.lossy_seconds |= 1 << time.as_second().rem_euclid(60);
            }
        }
        for (site, packets) in &update.forbidden {
            self.record(minute_of(update.time)).totals.forbid(site, *packets);
        }
        for (time, site, reason) in &update.lacking {
            self.record(minute_of(*time)).totals.lack(
                site.as_deref().unwrap_or_default(),
                *reason,
                minute_of(*time),
            );
        }
        while self.open.len() > MOST_OPEN {
            self.open.pop_first();
        }
    }

    /// Counts as unknown the packets that await their reports, and marks their minutes as lacking: all of them if the
    /// daemon `ends` now, and otherwise those that have waited for too long. It is meant for a copy.
    pub fn give_up(&mut self, ends: bool) {
        let (reason, patience) = if ends {
            (Reason::Restart, [Span::ZERO; 2])
        } else {
            (Reason::NoReport, [REPORTED_WITHIN, UNKNOWN_AFTER])
        };
        let [due, long_due] = patience.map(|it| self.time.as_microsecond().saturating_sub_unsigned(it.0));
        for (site, &since) in self.awaited.iter().filter(|(_, since)| since.as_microsecond() <= due) {
            for (&minute, record) in self.open.range_mut(minute_of(since)..) {
                Arc::make_mut(record).totals.lack(site, reason, minute);
            }
        }
        for (time, site, class, figures) in
            self.unreported.iter().filter(|it| it.0.as_microsecond() <= long_due)
        {
            if let Some(record) = self.open.get_mut(&minute_of(*time)) {
                Arc::make_mut(record).totals.add(site, class, figures);
            }
        }
    }

    /// The frames that are in no hour's file, as they will be if the daemon ends now.
    pub fn unfiled_frames(mut self) -> Vec<u8> {
        self.give_up(true);
        let open = self.closing.into_iter().chain(self.open.into_values());
        let frames = open.flat_map(|it| Arc::unwrap_or_clone(it).bounded_frame(self.mark));
        self.unsaved.iter().flat_map(|it| it.1.iter().copied()).chain(frames).collect()
    }

    /// Gives the minutes that will get no more figures. Pass their frames to [`Self::closed`].
    pub fn close(&mut self) -> Vec<Arc<Record>> {
        let under_way =
            minute_of(self.awaited.values().copied().fold(self.time, Ord::min))..=minute_of(self.time);
        self.closing =
            self.open.extract_if(.., |minute, _| !under_way.contains(minute)).map(|it| it.1).collect();
        self.closing.clone()
    }

    pub fn closed(&mut self, frames: Vec<(i64, Arc<[u8]>)>) {
        self.closing.clear();
        self.unsaved_bytes += frames.iter().map(|it| it.1.len()).sum::<usize>();
        self.unsaved.extend(frames);
        while self.unsaved_bytes > MOST_UNSAVED_BYTES || self.unsaved.len() > MOST_UNSAVED {
            self.drop_frame(0);
        }
    }

    pub fn drop_frame(&mut self, index: usize) {
        self.unsaved_bytes -= self.unsaved.remove(index).map_or(0, |it| it.1.len());
    }
}
