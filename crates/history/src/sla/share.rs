//! One node's share of the fleet's figures, as it travels to the node that asks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use jiff::Timestamp;
use neap_api::control::Answer;
use neap_api::control::fleet_sla::{About, Part, Question};
use neap_api::control::policy::Packed;
use neap_api::control::sla::{Query, Reason};
use neap_core::MAX_REPLY;

use super::Store;
use super::clocks::Edges;
use super::files::{self, Reader};
use super::ledger::Ledger;
use super::minutes::{hour_of, minute_of};
use super::query::Gathered;
use super::record::{self, Record};
use super::totals::{MOST_ROWS, Only, Totals};

/// The answers to so many questions are kept while they are being fetched.
const MOST_KEPT: usize = 4;
const MOST_BEGINNINGS: usize = 8;
/// So much fits a reply in Base64, beside its other fields.
const LARGEST_PART: usize = MAX_REPLY * 2 / 3;

#[derive(Default)]
pub struct Share {
    /// That of the node's own records, once they have had any traffic.
    pub mark: Option<u64>,
    /// The node has [copies](super::copies) of members' records too.
    pub has_copies: bool,
    /// By the site where the traffic entered.
    pub(super) by_site: BTreeMap<String, Totals>,
    pub(super) minutes: Range<i64>,
    /// The second in which the records begin.
    pub(super) began: i64,
    /// The start and the clock's reading of the earliest few. If the clock was set back, the first to be made is not the earliest.
    pub(super) beginnings: Vec<(i64, u32)>,
    pub(super) awaited_since: Option<Timestamp>,
    pub(super) ledger: Ledger,
    pub(super) clock: Edges,
    /// In a sum of copies, by how much a member's clock was off whose figures may be on the wrong side of the span's edges.
    pub(super) clock_off_s: i64,
}

fn frame(totals: Totals) -> Vec<u8> {
    Record { totals, ..Record::default() }.frame()
}

/// A packed share has a head and a frame with all its figures, which is as far as version 0.5.0 writes and reads. The
/// rest follows. It has a frame for each site only if there are several.
impl Share {
    pub fn unpack(bytes: &[u8]) -> Option<Self> {
        let ((mark, has_copies, site, minutes, first_recorded, awaited_since), rest) =
            postcard::take_from_bytes::<(_, _, _, _, i64, _)>(bytes).ok()?;
        let (Record { mut totals, .. }, rest) = record::parse(rest)?;
        let ((began, beginnings), clock, clock_off_s, frames): (_, _, _, Vec<(String, Vec<u8>)>) = match rest
        {
            [] => ((first_recorded.saturating_mul(60), Vec::new()), [None; 2], 0, Vec::new()),
            _ => postcard::from_bytes(rest).ok()?,
        };
        let ledger = std::mem::take(&mut totals.ledger);
        let of_site = |(site, frame): (_, Vec<u8>)| Some((site, record::parse(&frame)?.0.totals));
        let by_site = match frames.is_empty() {
            true => [(site, totals)].into(),
            false => frames.into_iter().map(of_site).collect::<Option<_>>()?,
        };
        Some(Self {
            mark,
            has_copies,
            by_site,
            minutes,
            began,
            beginnings,
            awaited_since,
            ledger,
            clock,
            clock_off_s,
        })
    }

    pub(super) fn pack(self) -> Vec<u8> {
        let Self {
            mark,
            has_copies,
            by_site,
            minutes,
            began,
            beginnings,
            awaited_since,
            ledger,
            clock,
            clock_off_s,
        } = self;
        let site = by_site.keys().next().cloned().unwrap_or_default();
        let several = by_site.iter().filter(|_| by_site.len() > 1);
        let frames = Vec::from_iter(several.map(|(site, totals)| (site.clone(), frame(totals.clone()))));
        let mut all = Totals { ledger, ..Totals::default() };
        by_site.into_values().for_each(|it| all.add_beside(it));
        let head =
            postcard::to_stdvec(&(mark, has_copies, site, minutes, began.div_euclid(60), awaited_since));
        let [head, rest] = [head, postcard::to_stdvec(&((began, beginnings), clock, clock_off_s, frames))]
            .map(|it| it.expect("these are plain fields"));
        [head, frame(all), rest].concat()
    }

    /// The numbers of minutes that are lacking for each reason.
    pub(super) fn lacking(&self) -> BTreeMap<Reason, u64> {
        let mut all = BTreeMap::<_, super::totals::Minutes>::new();
        for (&reason, minutes) in
            self.by_site.values().flat_map(|it| it.sites.values()).flat_map(|it| &it.lacking)
        {
            all.entry(reason).or_default().merge(minutes);
        }
        all.into_iter().map(|(reason, minutes)| (reason, minutes.count())).collect()
    }
}

impl Store {
    /// `site` is the node's present one. It stands in if no record names one.
    pub fn share(&self, site: &str, query: &Query) -> Result<Share, String> {
        let recent = self.in_memory();
        let Gathered { mut totals, minutes, first_recorded, awaited_since, .. } =
            self.gather(query, None, (&recent, None))?;
        let has_copies = self.files.as_ref().is_some_and(|it| it.marks().next().is_some());

        let no_rows = Only { sites: Some(BTreeSet::new()), ..Only::default() };
        let look = |minutes| self.sum(&mut Reader::default(), &recent, minutes, &no_rows);
        let clock = [minutes.start, minutes.end].map(|edge| look(edge - 1..edge).1);
        // A ledger's entries reach back. Most do so by seconds, but a copy may have been made up for at any later time.
        let last = if has_copies { minute_of(recent.time).max(minutes.end) } else { minutes.end };
        let mut ledger = std::mem::take(&mut totals.ledger);
        ledger.merge(look(minutes.end..last + 1).0.ledger);

        let parts = match &Vec::from_iter(std::mem::take(&mut totals.from_sites))[..] {
            [] => vec![(String::new(), totals)],
            [only] => vec![(only.clone(), totals)],
            several => {
                let part =
                    |it: &String| Ok((it.clone(), self.gather(query, None, (&recent, Some(it)))?.totals));
                several.iter().map(part).collect::<Result<_, String>>()?
            }
        };
        let mut by_site = BTreeMap::<_, Totals>::new();
        for (from_site, mut totals) in parts {
            // Another node's row would pass for whole, though this one's part of it is under `(other)`.
            if totals.rows > MOST_ROWS {
                totals.lack("", Reason::TooMany, minutes.start);
            }
            // The neighbours' ledgers tell whether the node was in the fleet before its records begin.
            totals.excuse(Reason::Down, |minute| minute <= first_recorded);
            let from_site = match from_site.is_empty() {
                true => self.first_site(minutes.start).unwrap_or_else(|| site.into()),
                false => from_site,
            };
            by_site.entry(from_site).or_default().merge(totals, &Only::default());
        }
        let mut first = self.first_records(&recent);
        first.sort_unstable();
        let began = first.first().map_or(i64::MAX, |it| it.0);
        let beginnings = first.iter().filter_map(|it| Some((it.0, it.1?))).take(MOST_BEGINNINGS).collect();
        Ok(Share {
            has_copies,
            by_site,
            minutes,
            began,
            beginnings,
            awaited_since,
            ledger,
            clock,
            ..Share::default()
        })
    }

    /// The first site that the files name from this minute's hour on. Version 0.5.0 named none.
    fn first_site(&self, minute: i64) -> Option<String> {
        let files = self.files.as_ref()?;
        let named = |&hour: &i64| {
            let bytes = files::read(&files.minutes(hour)).ok()?;
            record::records(&bytes).flat_map(|it| it.totals.from_sites).find(|it| !it.is_empty())
        };
        let hours = Vec::from_iter(files.hours().ok()?.split_off(&hour_of(minute)));
        named(hours.get(hours.partition_point(|it| named(it).is_none()))?)
    }

    fn packed_answer(&self, site: &str, Question { query, about, .. }: &Question) -> Result<Vec<u8>, String> {
        match about {
            About::Own => {
                let share = self.share(site, query)?;
                Ok(Share { mark: self.mark(share.by_site.values().any(|it| it.rows > 0)), ..share }.pack())
            }
            About::Copies => Ok(self.holdings(self.span(query)?)),
            About::SumOf(marks) => self.share_of_copies(site, query, marks).map(Share::pack),
            About::Files(copied) => self.addition(copied.as_ref()).map_err(|error| error.to_string()),
        }
    }
}

/// A part of this node's answer to a question.
pub struct Wanted {
    /// This node's.
    pub site: String,
    pub question: Question,
    pub bytes: Range<usize>,
}

/// The answers that are being fetched from this node.
#[derive(Default)]
pub struct Shares(VecDeque<(Question, Result<Vec<u8>, String>)>);

impl Shares {
    pub fn has(&self, question: &Question) -> bool {
        self.0.iter().any(|it| it.0 == *question)
    }

    /// It reads the store only for a question that is new.
    pub fn part(&mut self, store: &Store, Wanted { site, question, bytes }: &Wanted) -> Answer {
        let place = self.0.iter().position(|it| it.0 == *question).unwrap_or_else(|| {
            self.0.truncate(MOST_KEPT - 1);
            self.0.push_front((question.clone(), store.packed_answer(site, question)));
            0
        });
        let whole = match &self.0[place].1 {
            Ok(whole) => whole,
            Err(why) => return Answer::refused(why),
        };
        let rest = whole.get(bytes.start..).unwrap_or_default();
        let bytes = Packed(rest[..rest.len().min(bytes.len()).min(LARGEST_PART)].into());
        let part = Part { bytes, length: whole.len(), checksum: crc32fast::hash(whole) };
        // An answer that has left whole is the next to make way, so that gateways' frequent questions displace no other.
        // It stays until then, as its asker may have stopped waiting for this reply and asked again.
        if part.bytes.0.len() == part.length {
            let whole = self.0.remove(place);
            self.0.extend(whole);
        }
        Answer::SlaPart(Some(part))
    }
}
