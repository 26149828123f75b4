//! One node's share of the fleet's figures, as it travels to the node that asks.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use jiff::Timestamp;
use neap_api::control::Answer;
use neap_api::control::fleet_sla::{About, Part, Question};
use neap_api::control::policy::Packed;
use neap_api::control::sla::{Query, Reason};
use neap_core::MAX_REPLY;

use super::Store;
use super::query::Gathered;
use super::record::{Record, records};
use super::totals::{MOST_ROWS, Totals};

/// The answers to so many questions are kept while they are being fetched.
const MOST_KEPT: usize = 4;
/// So much fits a reply in Base64, beside its other fields.
const LARGEST_PART: usize = MAX_REPLY * 2 / 3;

#[derive(Default)]
pub struct Share {
    /// That of the node's own records, once they have had any traffic.
    pub mark: Option<u64>,
    /// The node has [copies](super::copies) of members' records too.
    pub has_copies: bool,
    /// Where the traffic entered.
    pub(super) site: String,
    pub(super) totals: Totals,
    pub(super) minutes: Range<i64>,
    pub(super) first_recorded: i64,
    pub(super) awaited_since: Option<Timestamp>,
}

impl Share {
    pub fn unpack(bytes: &[u8]) -> Option<Self> {
        let ((mark, has_copies, site, minutes, first_recorded, awaited_since), frame) =
            postcard::take_from_bytes(bytes).ok()?;
        Some(Self {
            mark,
            has_copies,
            site,
            totals: records(frame).next()?.totals,
            minutes,
            first_recorded,
            awaited_since,
        })
    }

    pub(super) fn pack(self) -> Vec<u8> {
        let head = postcard::to_stdvec(&(
            self.mark,
            self.has_copies,
            self.site,
            self.minutes,
            self.first_recorded,
            self.awaited_since,
        ));
        [head.expect("these are plain fields"), Record { totals: self.totals, ..Record::default() }.frame()]
            .concat()
    }

    /// The numbers of minutes that are lacking for each reason.
    pub(super) fn lacking(&self) -> BTreeMap<Reason, u64> {
        let mut all = BTreeMap::<_, super::totals::Minutes>::new();
        for (&reason, minutes) in self.totals.sites.values().flat_map(|it| &it.lacking) {
            all.entry(reason).or_default().merge(minutes);
        }
        all.into_iter().map(|(reason, minutes)| (reason, minutes.count())).collect()
    }
}

impl Store {
    pub fn share(&self, site: &str, query: &Query) -> Result<Share, String> {
        let Gathered { mut totals, minutes, first_recorded, awaited_since, .. } = self.gather(query, None)?;
        // Another node's row would pass for whole, though this one's part of it is under `(other)`.
        if totals.rows > MOST_ROWS {
            totals.lack("", Reason::TooMany, minutes.start);
        }
        totals.excuse(Reason::Down, |minute| minute <= first_recorded);
        let mark = self.files.as_ref().and_then(|it| it.mark(totals.rows > 0));
        let has_copies = self.files.as_ref().is_some_and(|it| it.marks().next().is_some());
        Ok(Share { mark, has_copies, site: site.into(), totals, minutes, first_recorded, awaited_since })
    }

    fn packed_answer(&self, site: &str, Question { query, about, .. }: &Question) -> Result<Vec<u8>, String> {
        match about {
            About::Own => self.share(site, query).map(Share::pack),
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
