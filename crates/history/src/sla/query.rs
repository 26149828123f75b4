//! Sums up the minutes of a span, from the files and from memory.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use jiff::Timestamp;
use neap_api::control::Answer;
use neap_api::control::sla::{Lacking, Query, Reason, Sla};

use super::Store;
use super::files::{self, Reader};
use super::minutes::{MINUTE_US, hour_of, minute_of, start_of};
use super::recent::Recent;
use super::record::{Record, WATCHED_WITHIN_US, records, sum_minutes};
use super::rows::{Doubts, lacking_minutes};
use super::totals::{Only, Totals};

const DAY: i64 = 24 * 60;
const LONGEST_SPAN: i64 = 400 * DAY;
const MOST_LACKING: usize = 1000;

/// The minutes that a query is about.
fn span(query: &Query, now: Timestamp, first_recorded: i64) -> Result<Range<i64>, String> {
    // The last update may be a second or two old.
    let present = (now.as_microsecond() + 2 * WATCHED_WITHIN_US).div_euclid(MINUTE_US);
    let last =
        query.until.map_or(present, |until| (until.as_microsecond() - 1).div_euclid(MINUTE_US).min(present));
    let first = match query.since {
        Some(since) => minute_of(since),
        None => first_recorded.clamp(last + 1 - DAY, last),
    };
    if first > present {
        return Err("the span lies in the future".into());
    } else if last - first > LONGEST_SPAN {
        return Err("the span is over 400 days long, and figures are kept for 35".into());
    }
    Ok(first..last.max(first) + 1)
}

/// What a store has of one span.
pub(super) struct Gathered {
    pub totals: Totals,
    pub minutes: Range<i64>,
    pub first_recorded: i64,
    /// The span's last minute, if that has figures.
    pub last_recorded: Option<i64>,
    /// These are as in an [`Sla`].
    pub awaited_since: Option<Timestamp>,
    pub unsaved: Option<String>,
    pub unreadable: Vec<String>,
}

impl Store {
    /// `find` gives the [`Answer::Whereabouts`] of a destination that the node knows. Any other is taken for a site that
    /// is gone.
    pub fn answer(&self, query: &Query, find: impl FnOnce(&str) -> Answer) -> Answer {
        let (sites, refusal) = match query.destination.as_deref().map(|it| (it, find(it))) {
            None => (None, None),
            Some((_, Answer::Whereabouts(found))) => (Some(found.sites), None),
            Some((destination, refusal)) => (Some(vec![(destination.trim().into(), None)]), Some(refusal)),
        };
        match (self.read(query, sites.as_deref()), refusal) {
            (Err(why), _) => Answer::refused(why),
            // A misspelt name must not pass for a quiet month.
            (Ok(sla), Some(refusal))
                if sla.rows.is_empty()
                    && sla.forbidden_packets.is_empty()
                    && sla.lacking.iter().all(|it| it.site.is_none()) =>
            {
                refusal
            }
            (Ok(sla), _) => Answer::Sla(sla),
        }
    }

    /// The minutes that a query of other nodes' records is about.
    pub(super) fn span(&self, query: &Query) -> Result<Range<i64>, String> {
        span(query, self.recent.lock().time, i64::MIN)
    }

    /// What is in memory. Take it before reading any file, since a record leaves memory only once it is in a file.
    pub(super) fn in_memory(&self) -> Recent {
        self.recover();
        let mut recent = self.recent.lock().clone();
        recent.give_up(false);
        recent
    }

    /// Sums up the span of the query. Each of the `sites` has the time from which it no longer counts, if there is one.
    pub(super) fn gather(
        &self,
        query: &Query,
        sites: Option<&[(String, Option<Timestamp>)]>,
        (recent, from_site): (&Recent, Option<&str>),
    ) -> Result<Gathered, String> {
        let (mut reader, first_recorded) = (Reader::default(), self.first_second(recent).div_euclid(60));
        let minutes = span(query, recent.time, first_recorded)?;
        let first = minutes.start;
        let sites = sites.map(|all| {
            let in_span = all.iter().filter(|(_, until)| until.is_none_or(|it| minute_of(it) >= first));
            BTreeSet::from_iter(in_span.map(|(site, _)| site.as_str()))
        });
        let only = Only { sites, tenant: query.tenant.as_deref(), from_site };
        let (mut totals, _) = self.sum(&mut reader, recent, minutes.clone(), &only);
        // A summary by version 0.4.1 does not say which of its hour's minutes had traffic.
        totals.excuse(Reason::TenantsMixed, |minute| minute < first_recorded);
        let last = minutes.end - 1;
        let ends_on_a_record =
            self.sum(&mut Reader::default(), recent, last..last + 1, &Only::default()).0.rows > 0;
        let awaited = recent.awaited.iter().filter(|(site, _)| only.has_site(site));
        Ok(Gathered {
            totals,
            first_recorded,
            last_recorded: ends_on_a_record.then_some(last),
            awaited_since: awaited.map(|it| *it.1).min().filter(|&it| it < start_of(minutes.end)),
            minutes,
            unsaved: if self.files.is_some() {
                recent.failure.clone()
            } else {
                Some("there is no state_dir".into())
            },
            unreadable: reader.failures,
        })
    }

    pub(super) fn read(
        &self,
        query: &Query,
        sites: Option<&[(String, Option<Timestamp>)]>,
    ) -> Result<Sla, String> {
        let Gathered {
            mut totals,
            minutes,
            first_recorded,
            last_recorded,
            awaited_since,
            unsaved,
            unreadable,
        } = self.gather(query, sites, (&self.in_memory(), None))?;
        if query.tenant.is_none() && !totals.has_tenants() {
            totals.disregard_tenants();
        }
        let (mut rows, mut lacking, mut earlier_lacking) = (Vec::new(), Vec::new(), 0);
        for (name, site) in &totals.sites {
            let doubts = Doubts::new(totals.sites.get(""), site, first_recorded, last_recorded);
            rows.extend(site.classes.iter().map(|(class, figures)| doubts.row(name, class, figures)));
            for (&reason, minutes) in &site.lacking {
                lacking.extend(minutes.spans().into_iter().map(|span| Lacking {
                    since: start_of(span.start),
                    until: start_of(span.end),
                    site: Some(name.clone()).filter(|it| !it.is_empty()),
                    reason,
                }));
                lacking.sort_by_key(|it| it.since);
                earlier_lacking += lacking.drain(..lacking.len().saturating_sub(MOST_LACKING)).count();
            }
        }
        let (since, until) = (start_of(minutes.start), start_of(minutes.end));
        let forbidden = totals.sites.iter().filter(|(_, site)| site.forbidden > 0);
        // A block's packets are all dated by its middle.
        let asked = query.since.map_or(i64::MIN, |it| it.as_second() - 1)
            ..=query.until.map_or(i64::MAX, |it| it.as_second() + 1);
        let is_asked =
            |bit: i64| minutes.end - minutes.start > 1 || asked.contains(&(minutes.start * 60 + bit));
        let lost_at_other_times = totals.sites.iter().filter(|(_, site)| {
            site.lossy_seconds != 0 && !(0..60).any(|bit| site.lossy_seconds >> bit & 1 == 1 && is_asked(bit))
        });
        Ok(Sla {
            lost_at_other_times: lost_at_other_times.map(|it| it.0.clone()).collect(),
            since,
            until,
            awaited_since,
            rows,
            forbidden_packets: forbidden.map(|(name, site)| (name.clone(), site.forbidden)).collect(),
            lacking_minutes: lacking_minutes(totals.sites.values()),
            lacking,
            earlier_lacking,
            unsaved,
            unreadable,
        })
    }

    /// The second in which the records begin, or may have begun.
    pub(super) fn first_second(&self, recent: &Recent) -> i64 {
        self.first_records(recent).iter().map(|it| it.0).min().unwrap_or(i64::MAX)
    }

    /// Some records, of which one is the first. Each has the second in which it begins, and its clock's reading.
    pub(super) fn first_records(&self, recent: &Recent) -> Vec<(i64, Option<u32>)> {
        let start = |it: &Record| {
            // A run's first record has the time of the start for its id. In a later one that lies before its minute.
            let by_id = (it.id.cast_signed() / 1_000_000).clamp(it.minute * 60, it.minute * 60 + 59);
            // The clock may have been set back since.
            let end = recent.time.as_second().clamp(by_id, it.minute * 60 + 60);
            let by_length = Some(end - it.watched_us.cast_signed() / 1_000_000)
                .filter(|_| end <= recent.time.as_second());
            (by_length.map_or(by_id, |it| it.min(by_id)).max(it.minute * 60), it.clock)
        };
        let open = recent.open.values().chain(&recent.closing).map(|it| start(it));
        let unsaved = recent.unsaved.iter().min_by_key(|it| it.0).into_iter().flat_map(|it| records(&it.1));
        let mut all = Vec::from_iter(open.chain(unsaved.map(|it| start(&it))));
        match self.files.as_ref().map(|files| (files, files.hours().map(|it| it.first().copied()))) {
            Some((_, Err(_))) => all.push((i64::MIN, None)),
            Some((files, Ok(Some(hour)))) => {
                let (bytes, before) = (files::read(&files.minutes(hour)).unwrap_or_default(), all.len());
                all.extend(records(&bytes).map(|it| start(&it)));
                all.extend((all.len() == before).then_some((hour * 3600, None)));
            }
            _ => {}
        }
        all
    }

    /// Also gives the last reading of the clock, if the minutes are no whole hour.
    pub(super) fn sum(
        &self,
        reader: &mut Reader,
        recent: &Recent,
        minutes: Range<i64>,
        only: &Only<'_>,
    ) -> (Totals, Option<u32>) {
        let mut clock = None;
        let (mut totals, mut unsaved) = (Totals::default(), BTreeMap::<_, Vec<u8>>::new());
        recent
            .unsaved
            .iter()
            .for_each(|(minute, frame)| unsaved.entry(hour_of(*minute)).or_default().extend(&frame[..]));
        for hour in hour_of(minutes.start)..=hour_of(minutes.end - 1) {
            let part = minutes.start.max(hour * 60)..minutes.end.min(hour * 60 + 60);
            let open = recent.open.values().chain(&recent.closing).filter(|it| part.contains(&it.minute));
            let (open, unsaved) =
                (Vec::from_iter(open.map(|it| Record::clone(it))), unsaved.remove(&hour).unwrap_or_default());
            let mut stored = Vec::new();
            if let Some(files) = &self.files {
                if part.end - part.start == 60
                    && open.is_empty()
                    && unsaved.is_empty()
                    && let Some(summary) =
                        records(&files::read(&files.summary(hour)).unwrap_or_default()).next()
                    && files::length(&files.minutes(hour)).is_ok_and(|it| it == summary.id)
                    && (only.from_site.is_none() || summary.totals.from_sites.len() == 1)
                {
                    totals.merge(summary.totals, only);
                    continue;
                }
                stored = reader.read(&files.minutes(hour));
            }
            let all = records(&stored).chain(records(&unsaved)).chain(open);
            clock = sum_minutes(&mut totals, all, part, only, recent.time);
        }
        (totals, clock)
    }
}
