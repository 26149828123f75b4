//! A gateway's copies of its members' records, which answer for a member once it has left.
//!
//! Each copy is a directory like the node's own, named for the *mark* that the member drew for its records. Every gateway of
//! a pool has its own copies. Whoever adds the fleet's figures up takes each mark once, from the member itself if it can.

use std::fs;
use std::io;
use std::ops::Range;

use neap_api::control::fleet_sla::Copied;
use neap_api::control::sla::{Query, Reason};
use serde::{Deserialize, Serialize};

use super::Store;
use super::files::{self, Files};
use super::ledger::{Neighbour, SAME_CLOCK_S, UNCOPIED_S};
use super::minutes::{hour_of, start_of};
use super::record::{frame_ends, records};
use super::share::Share;

/// What a member sends for a copy of its records. The second that its clock shows follows.
#[derive(Serialize, Deserialize)]
enum Addition {
    /// It has never had traffic.
    Nothing,
    /// The copy was not named, or is of other records.
    Mark(u64),
    /// What follows in the first hour's file that has more than its copy.
    Hour(i64, Vec<u8>),
    /// The copy has all that is in those files, and these are the frames that are not.
    Open(Vec<u8>),
}

/// A copy, and what tells the fullest of several. The greatest is best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holding {
    pub mark: u64,
    closed_bytes: u64,
    has_left: bool,
    open_bytes: u64,
}

impl Holding {
    pub fn unpack(bytes: &[u8]) -> Option<Vec<Self>> {
        postcard::from_bytes(bytes).ok()
    }
}

impl Files {
    fn copy(&self, mark: u64) -> Self {
        Self(self.0.join(format!("members/{mark:016x}")))
    }

    pub(super) fn marks(&self) -> impl Iterator<Item = u64> {
        let names = fs::read_dir(self.0.join("members")).into_iter().flatten().flatten();
        names.filter_map(|it| u64::from_str_radix(it.file_name().to_str()?, 16).ok())
    }

    /// The minute of the member's last record, if it said then that it was leaving.
    fn left(&self) -> std::path::PathBuf {
        self.0.join("left")
    }

    fn mark_in_file(&self) -> Option<u64> {
        Some(u64::from_le_bytes(fs::read(self.0.join("mark")).ok()?.try_into().ok()?))
    }

    /// The records' own word comes first, as it has a checksum and cannot be lost without them.
    pub(super) fn stored_mark(&self) -> Option<u64> {
        let hours = self.hours().unwrap_or_default();
        let mut latest =
            [self.open()].into_iter().chain(hours.iter().rev().take(2).map(|&it| self.minutes(it)));
        latest
            .find_map(|file| records(&files::read(&file).ok()?).find_map(|it| it.mark))
            .or_else(|| self.mark_in_file())
    }

    /// The most seconds by which the member's clock has differed from the gateway's, if that was enough to matter.
    fn clock_file(&self) -> std::path::PathBuf {
        self.0.join("clock")
    }

    fn clock_off_s(&self) -> i64 {
        fs::read(self.clock_file()).ok().and_then(|it| it.try_into().ok()).map_or(0, i64::from_le_bytes)
    }

    /// Whether a wrong clock may have put some of the member's minutes on the other side of one of these edges.
    fn may_cross(&self, first: impl FnOnce() -> i64, edges: [i64; 2]) -> Option<i64> {
        let off_s = Some(self.clock_off_s()).filter(|&it| it > 0)?;
        let near = first().saturating_sub(off_s)..((self.last_minute()? + 1) * 60).saturating_add(off_s);
        edges.iter().any(|edge| near.contains(&(edge * 60))).then_some(off_s)
    }

    fn last_minute(&self) -> Option<i64> {
        let closed = self.hours().ok()?.last().map(|&hour| self.minutes(hour));
        let last = |file| records(&files::read(file).ok()?).map(|it| it.minute).max();
        closed.iter().chain([&self.open()]).filter_map(|it| last(it.as_path())).max()
    }

    /// The first minute of a copy that has only open ones. The empty file by which it is found is no sign of earlier records.
    fn first_unfiled_minute(&self) -> Option<i64> {
        let is_empty = |&hour: &i64| files::length(&self.minutes(hour)).is_ok_and(|it| it == 0);
        let open = self.hours().ok()?.iter().all(is_empty).then(|| files::read(&self.open()))?;
        records(&open.ok()?).map(|it| it.minute).min()
    }

    /// Deletes the copies' hours up to this one, and the copies that have no others.
    pub(super) fn prune_copies(&self, last: i64) -> io::Result<()> {
        for copy in self.marks().map(|it| self.copy(it)) {
            let hours = copy.hours()?;
            match hours.last().is_some_and(|&it| it > last) {
                true => hours.range(..=last).try_for_each(|&hour| copy.delete(hour))?,
                false => fs::remove_dir_all(&copy.0)?,
            }
        }
        Ok(())
    }
}

/// The member's part.
impl Store {
    /// It is drawn once the records have any figures. All later records carry it, and version 0.5.0 finds it in a file.
    pub(super) fn mark(&self, has_figures: bool) -> Option<u64> {
        self.recover();
        let mut recent = self.recent.lock();
        if recent.mark.is_none() && (has_figures || recent.has_had_figures) {
            recent.mark = getrandom::u64().ok();
        }
        let mark = recent.mark?;
        drop(recent);
        if let Some(files) = self.files.as_ref().filter(|it| it.mark_in_file() != Some(mark)) {
            _ = files.replace(&files.0.join("mark"), &mark.to_le_bytes());
        }
        Some(mark)
    }

    pub(super) fn addition(&self, copied: Option<&Copied>) -> io::Result<Vec<u8>> {
        let addition = match (self.mark(false), copied) {
            (None, _) => Addition::Nothing,
            (Some(mark), Some(copied)) if copied.mark == mark => self.beyond(copied)?,
            (Some(mark), _) => Addition::Mark(mark),
        };
        let second = self.recent.lock().time.as_second();
        Ok(postcard::to_stdvec(&(addition, second)).expect("these are plain fields"))
    }

    fn beyond(&self, copied: &Copied) -> io::Result<Addition> {
        // Memory is read first, since a record leaves it only once it is in a file.
        let recent = self.recent.lock().clone();
        let Some(files) = &self.files else { return Ok(Addition::Open(recent.unfiled_frames())) };
        for &hour in files.hours()?.range(copied.hours.first().map_or(i64::MIN, |it| it.0)..) {
            let bytes = files::read(&files.minutes(hour))?;
            let rest = match copied.last_frames.iter().find(|it| it.0 == hour) {
                // A power cut may have taken that frame from this file, and the copy then gets all of it again.
                Some((_, last)) => {
                    frame_ends(&bytes).filter(|it| it.0 == *last).last().map_or(&bytes[..], |it| it.1)
                }
                None if copied.last_frames.is_empty() => {
                    let had = copied.hours.iter().find(|it| it.0 == hour).map_or(0, |it| it.1);
                    bytes.get(had as usize..).unwrap_or_default()
                }
                None => &bytes,
            };
            if frame_ends(rest).next().is_some() {
                return Ok(Addition::Hour(hour, rest.into()));
            }
        }
        Ok(Addition::Open(recent.unfiled_frames()))
    }
}

/// The gateway's part.
impl Store {
    /// Brings the copy of one member's records up to date, and notes in the ledger how that went. `ask` gets the member's
    /// answer to [`About::Files`](neap_api::control::fleet_sla::About::Files).
    pub fn copy_from(
        &self,
        member: &Neighbour,
        is_leaving: bool,
        mut ask: impl FnMut(Option<Copied>) -> Result<Vec<u8>, String>,
    ) -> Result<(), String> {
        let present = || self.recent.lock().time.as_second();
        let began = present();
        let mut ask = |copied| {
            let bytes = ask(copied)?;
            let (addition, rest) = postcard::take_from_bytes(&bytes).map_err(|it| it.to_string())?;
            Ok((addition, postcard::from_bytes::<i64>(rest).ok()))
        };
        let outcome = match ask(None) {
            Ok((Addition::Mark(mark), second)) => {
                // Each of the times is that of a node's last update, and so up to a second old.
                let off_s = second.map_or(0, |it| it.abs_diff(it.clamp(began - 1, present().max(began) + 1)));
                let off_s = off_s.try_into().unwrap_or(i64::MAX);
                self.copy_files((mark, off_s), is_leaving, |copied| Ok(ask(copied)?.0))
            }
            // The member may have died, and that excuses its last seconds.
            Err(why) if !is_leaving => return Err(why),
            other => other.map(drop),
        };
        let mut recent = self.recent.lock();
        match outcome {
            // Another gateway may have had the member for a neighbour a little sooner.
            Ok(()) => recent.ledger().keep(member.id, member.since.as_second() - UNCOPIED_S..began),
            Err(_) => recent.ledger().owe(member, began),
        }
        outcome
    }

    fn copy_files(
        &self,
        (mark, clock_off_s): (u64, i64),
        is_leaving: bool,
        mut ask: impl FnMut(Option<Copied>) -> Result<Addition, String>,
    ) -> Result<(), String> {
        let files = self.files.as_ref().ok_or("the gateway has no state_dir")?;
        let (copy, words) = (files.copy(mark), |error: io::Error| error.to_string());
        if clock_off_s >= SAME_CLOCK_S && clock_off_s > copy.clock_off_s() {
            copy.replace(&copy.clock_file(), &clock_off_s.to_le_bytes()).map_err(words)?;
        }
        // A sound member has no more hours, and any other is not asked for ever.
        for _ in 0..=files::KEPT_HOURS {
            // A minute may still be filed after the next hour's first.
            let hours = Vec::from_iter(copy.hours().map_err(words)?);
            let hours = &hours[hours.len().saturating_sub(2)..];
            let length = |&hour: &i64| Ok((hour, files::length(&copy.minutes(hour))?));
            let lengths = hours.iter().map(length).collect::<io::Result<_>>().map_err(words)?;
            let last_frame =
                |&hour: &i64| Some((hour, frame_ends(&files::read(&copy.minutes(hour)).ok()?).last()?.0));
            let last_frames = hours.iter().filter_map(last_frame).collect();
            match ask(Some(Copied { mark, hours: lengths, last_frames }))? {
                Addition::Hour(hour, bytes) => {
                    copy.append(hour, &bytes).map_err(words)?;
                    let over =
                        hours.last().map(|&last| last.min(hour)).filter(|_| hours.last() != Some(&hour));
                    over.into_iter().try_for_each(|it| copy.summarise(it)).map_err(words)?;
                }
                Addition::Open(frames) => {
                    copy.finish_copy(&frames, is_leaving).map_err(words)?;
                    return if is_leaving { copy.sync().map_err(words) } else { Ok(()) };
                }
                Addition::Nothing | Addition::Mark(_) => break,
            }
        }
        Err("its records changed meanwhile".into())
    }

    /// The copies that have any of these minutes, in their packed form.
    pub(super) fn holdings(&self, minutes: Range<i64>) -> Vec<u8> {
        let holding = |files: &Files, mark| {
            let copy = files.copy(mark);
            let hours = copy.hours().ok()?;
            // The open minutes may lie in the hour after the last file's.
            let margin = copy.clock_off_s() / 60;
            let near = hour_of(minutes.start - margin) - 1..=hour_of(minutes.end + margin);
            let hours = Vec::from_iter(hours.range(near).copied());
            (!hours.is_empty()).then(|| Holding {
                mark,
                closed_bytes: hours.iter().map(|&hour| files::length(&copy.minutes(hour)).unwrap_or(0)).sum(),
                has_left: copy.left().exists(),
                open_bytes: files::length(&copy.open()).unwrap_or(0),
            })
        };
        let all =
            self.files.iter().flat_map(|files| files.marks().filter_map(move |mark| holding(files, mark)));
        postcard::to_stdvec(&Vec::from_iter(all)).expect("these are plain fields")
    }

    /// Adds up what the copies with these marks have of the query's span.
    pub(super) fn share_of_copies(&self, site: &str, query: &Query, marks: &[u64]) -> Result<Share, String> {
        let (minutes, time) = (self.span(query)?, self.recent.lock().time);
        let mut sum = Share { minutes: minutes.clone(), began: i64::MIN, ..Share::default() };
        for copy in self.files.iter().flat_map(|files| marks.iter().map(|&mark| files.copy(mark))) {
            let store = Self::new(Some(copy.0.clone()));
            let began = || store.first_second(&store.in_memory());
            if let Some(off_s) = copy.may_cross(
                || copy.first_unfiled_minute().map_or_else(began, |it| it * 60),
                [minutes.start, minutes.end],
            ) {
                sum.clock_off_s = sum.clock_off_s.max(off_s);
                sum.by_site.entry(site.into()).or_default();
            }
            let Some(last) = copy.last_minute().filter(|&it| it >= minutes.start) else { continue };
            let has_left = fs::read(copy.left()).is_ok_and(|it| it == last.to_le_bytes());
            let first = copy.first_unfiled_minute().unwrap_or(i64::MIN);
            store.recent.lock().time = time.max(start_of(last + 1));
            let [since, until] = [minutes.start, minutes.end.min(last + 1)].map(start_of).map(Some);
            let share = store.share(site, &Query { since, until, ..query.clone() })?;
            for (site, mut totals) in share.by_site {
                // A member that fell silent while it was sending may have sent more than its last record has.
                let lacking = totals.sites.values().filter_map(|it| it.lacking.get(&Reason::Restart));
                let was_cut_short = !has_left && lacking.flat_map(|it| it.iter()).any(|it| it == last);
                totals.excuse(Reason::Down, |minute| minute <= first || minute == last && !was_cut_short);
                sum.by_site.entry(site).or_default().add_beside(totals);
            }
        }
        Ok(sum)
    }
}

impl Files {
    fn finish_copy(&self, open: &[u8], is_leaving: bool) -> io::Result<()> {
        self.replace(&self.open(), open)?;
        // A copy is found, and at last deleted, by its hours.
        if let Some(first) = records(open).map(|it| it.minute).min() {
            self.append(hour_of(first), &[])?;
        }
        match self.last_minute().filter(|_| is_leaving) {
            Some(last) => self.replace(&self.left(), &last.to_le_bytes()),
            None => Ok(()),
        }
    }
}
