//! Sums up the minutes of a span, from the files and from memory.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use jiff::Timestamp;
use neap_api::control::Answer;
use neap_api::control::sla::{Lacking, Query, Reason, Row, Sla};

use super::minutes::{MINUTE_US, hour_of, minute_of};
use super::recent::Recent;
use super::record::{Record, WATCHED_WITHIN_US, records, sum_minutes};
use super::totals::{Figures, Minutes, Site, Totals};
use super::{Store, files};

const DAY: i64 = 24 * 60;
const LONGEST_SPAN: i64 = 400 * DAY;
const MOST_LACKING: usize = 1000;
/// A longest gap is given only if the true one cannot be longer by more than this.
const GAP_WITHIN_MS: u64 = 10;

fn start_of(minute: i64) -> Timestamp {
    Timestamp::from_second(minute * 60).unwrap_or(Timestamp::MIN)
}

/// The minutes in which any of these sites lacks something.
fn lacking_minutes<'a>(sites: impl Iterator<Item = &'a Site>) -> u64 {
    let mut all = Minutes::default();
    sites.flat_map(|site| site.lacking.values()).for_each(|minutes| all.merge(minutes));
    all.count()
}

fn row((name, site): (&str, &Site), class: &str, figures: &Figures, lacking_minutes: u64) -> Row {
    let &Figures { packets, unknown_packets, lost, lost_before_repair, skewed_packets, .. } = figures;
    let (millis, timed_packets) = (|micros: u64| micros as f64 / 1e3, figures.delays.packets());
    let quantile = |share| figures.delays.quantile(share).map(|it| millis(it.0.min(figures.worst_us)));
    let lacks = |reason| site.lacking.contains_key(&reason);
    // These reasons leave out the very packets that are the likeliest to be lost, so a loss of none would be a guess.
    let is_unreported = lacks(Reason::NoReport) || lacks(Reason::TooLarge);
    let may_hide_loss = lacks(Reason::Unreachable) || unknown_packets > 0 && is_unreported;
    // Nor is a loss given that may be too low by over a tenth of itself, and by over 0.01% of all packets.
    let may_be_far_more = lacks(Reason::Refused)
        || unknown_packets > (lost / 10).max(packets / 10_000) && (is_unreported || lacks(Reason::Restart));
    let is_telling = |figure: u64| figure > 0 || packets > 0 && !may_hide_loss;
    let share = |part: u64| (is_telling(part) && !may_be_far_more).then(|| part as f64 / packets as f64);
    let gap_ms = figures.longest_gap_ms;
    let is_gap_known = is_telling(gap_ms.max(lost)) && figures.possible_gap_ms <= gap_ms + GAP_WITHIN_MS;
    Row {
        site: name.into(),
        class: class.into(),
        packets,
        unknown_packets,
        lost,
        lost_before_repair,
        loss: share(lost),
        loss_before_repair: share(lost_before_repair),
        timed_packets,
        p50_ms: quantile(0.5),
        p99_ms: quantile(0.99),
        worst_ms: (timed_packets > 0).then(|| millis(figures.worst_us)),
        skewed_packets,
        skew_ms: millis(figures.skew_us),
        longest_gap_ms: is_gap_known.then_some(gap_ms as f64),
        measured_gap_ms: gap_ms as f64,
        lacking_minutes,
    }
}

impl Store {
    /// `site_of` gives the site of a destination that the node knows. Any other is taken for a site that is gone.
    pub fn answer(&self, query: &Query, site_of: impl FnOnce(&str) -> Answer) -> Answer {
        let (site, refusal) = match query.destination.as_deref().map(|it| (it, site_of(it))) {
            None => (None, None),
            Some((_, Answer::Site(site))) => (Some(site), None),
            Some((destination, refusal)) => (Some(destination.trim().into()), Some(refusal)),
        };
        match (self.read(query, site.as_deref()), refusal) {
            (Err(why), _) => Answer::refused(why),
            // A misspelt name must not pass for a quiet month.
            (Ok(sla), Some(refusal))
                if sla.rows.is_empty() && sla.lacking.iter().all(|it| it.site.is_none()) =>
            {
                refusal
            }
            (Ok(sla), _) => Answer::Sla(sla),
        }
    }

    pub(super) fn read(&self, query: &Query, site: Option<&str>) -> Result<Sla, String> {
        self.recover();
        // Memory is read first, since a record leaves it only once it is in a file.
        let mut recent = self.recent.lock().clone();
        recent.give_up(false);
        let unreadable = |error| format!("cannot read the figures: {error}");
        // The last update may be a second or two old.
        let present = (recent.time.as_microsecond() + 2 * WATCHED_WITHIN_US).div_euclid(MINUTE_US);
        let last = query
            .until
            .map_or(present, |until| (until.as_microsecond() - 1).div_euclid(MINUTE_US).min(present));
        let first = match query.since {
            Some(since) => minute_of(since),
            None => self.first_minute(&recent).map_err(unreadable)?.clamp(last + 1 - DAY, last),
        };
        if first > present {
            return Err("the span lies in the future".into());
        } else if last - first > LONGEST_SPAN {
            return Err("the span is over 400 days long, and figures are kept for 35".into());
        }
        let minutes = first..last.max(first) + 1;
        let totals = self.sum(&recent, minutes.clone(), site).map_err(unreadable)?;

        let (mut rows, mut lacking, mut earlier_lacking) = (Vec::new(), Vec::new(), 0);
        for (name, site) in &totals.sites {
            let incomplete = lacking_minutes(totals.sites.get("").into_iter().chain([site]));
            rows.extend(
                site.classes.iter().map(|(class, figures)| row((name, site), class, figures, incomplete)),
            );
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
        let awaited = recent.awaited.iter().filter(|(name, _)| site.is_none_or(|it| it == *name));
        Ok(Sla {
            since,
            until,
            awaited_since: awaited.map(|it| *it.1).min().filter(|&it| it < until),
            rows,
            lacking_minutes: lacking_minutes(totals.sites.values()),
            lacking,
            earlier_lacking,
            unsaved: if self.files.is_some() { recent.failure } else { Some("there is no state_dir".into()) },
        })
    }

    fn first_minute(&self, recent: &Recent) -> io::Result<i64> {
        let mut stored = None;
        if let Some(files) = &self.files
            && let Some(&hour) = files.hours()?.first()
        {
            stored = Some(
                records(&files::read(&files.minutes(hour))?).map(|it| it.minute).min().unwrap_or(hour * 60),
            );
        }
        let in_memory = recent.open.keys().copied().chain(recent.closing.iter().map(|it| it.minute));
        Ok(in_memory.chain(recent.unsaved.iter().map(|it| it.0)).chain(stored).min().unwrap_or(i64::MAX))
    }

    fn sum(&self, recent: &Recent, minutes: Range<i64>, site: Option<&str>) -> io::Result<Totals> {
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
                    && let Some(summary) = records(&files::read(&files.summary(hour))?).next()
                    && summary.id == files::length(&files.minutes(hour))?
                {
                    totals.merge(&summary.totals, site);
                    continue;
                }
                stored = files::read(&files.minutes(hour))?;
            }
            let all = records(&stored).chain(records(&unsaved)).chain(open);
            sum_minutes(&mut totals, all, part, site, recent.time);
        }
        Ok(totals)
    }
}
