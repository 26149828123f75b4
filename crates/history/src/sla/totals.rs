//! The figures of any number of minutes. A minute, an hour and the answer to a query are all sums of this one kind.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use neap_api::control::sla::{OTHER, Reason, split_row_name};
use neap_core::Histogram;
use serde::{Deserialize, Serialize};

use super::ledger::Ledger;

/// The most pairs of a site and a class that a sum keeps apart.
pub(super) const MOST_ROWS: usize = 1 << 14;

/// The packets of one class and tenant to one site. [`Row`](neap_api::control::sla::Row) explains each.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Figures {
    pub packets: u64,
    pub unknown_packets: u64,
    pub lost: u64,
    pub lost_before_repair: u64,
    pub delays: Histogram,
    pub worst_us: u64,
    pub skewed_packets: u64,
    pub skew_us: u64,
    pub longest_gap_ms: u64,
    /// How long a gap may have been that could not be measured. A frame stores it behind its record.
    #[serde(skip)]
    pub possible_gap_ms: u64,
    /// The most packets in any one minute. Only sums of minutes have it, and a frame stores it behind the gaps.
    #[serde(skip)]
    pub busiest_minute: u64,
}

impl Figures {
    pub fn merge(&mut self, other: &Self) {
        self.packets += other.packets;
        self.unknown_packets += other.unknown_packets;
        self.lost += other.lost;
        self.lost_before_repair += other.lost_before_repair;
        self.delays.merge(&other.delays);
        self.worst_us = self.worst_us.max(other.worst_us);
        self.skewed_packets += other.skewed_packets;
        self.skew_us = self.skew_us.max(other.skew_us);
        self.longest_gap_ms = self.longest_gap_ms.max(other.longest_gap_ms);
        self.possible_gap_ms = self.possible_gap_ms.max(other.possible_gap_ms);
        self.busiest_minute = self.busiest_minute.max(other.busiest_minute);
    }
}

/// A set of minutes since 1970, with a bit for each.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Minutes(BTreeMap<i64, u64>);

impl Extend<i64> for Minutes {
    fn extend<I: IntoIterator<Item = i64>>(&mut self, minutes: I) {
        minutes.into_iter().for_each(|minute| *self.0.entry(minute >> 6).or_default() |= 1 << (minute & 63));
    }
}

impl Minutes {
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&word, bits)| *self.0.entry(word).or_default() |= bits);
    }

    pub fn count(&self) -> u64 {
        self.0.values().map(|bits| u64::from(bits.count_ones())).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = i64> {
        self.0.iter().flat_map(|(word, bits)| {
            (0..64).filter(move |bit| bits >> bit & 1 == 1).map(move |bit| word << 6 | bit)
        })
    }

    pub fn spans(&self) -> Vec<Range<i64>> {
        Vec::from_iter(self.iter())
            .chunk_by(|a, b| a + 1 == *b)
            .map(|run| run[0]..run[0] + run.len() as i64)
            .collect()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Site {
    /// By [the rows' names](neap_api::control::sla::row_name).
    pub classes: BTreeMap<String, Figures>,
    pub lacking: BTreeMap<Reason, Minutes>,
    /// The packets that the node's tenants forbade, and that are in no class. A frame stores it behind its rows' lists.
    #[serde(skip)]
    pub forbidden: u64,
    /// A bit for each second of the minute in which packets were sent that were lost. A frame stores it at its end.
    #[serde(skip)]
    pub lossy_seconds: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Totals {
    /// The empty name has what is lacking for all sites.
    pub sites: BTreeMap<String, Site>,
    pub rows: usize,
    /// The sites that this node was in. The empty name is that of records from before they had one. A frame stores this
    /// and the ledger at its end.
    #[serde(skip)]
    pub from_sites: BTreeSet<String>,
    #[serde(skip)]
    pub ledger: Ledger,
}

/// The part of the figures that a query is about.
#[derive(Default)]
pub(super) struct Only<'a> {
    pub sites: Option<BTreeSet<&'a str>>,
    pub tenant: Option<&'a str>,
    /// As in [`Totals::from_sites`].
    pub from_site: Option<&'a str>,
}

impl Only<'_> {
    pub fn has_site(&self, site: &str) -> bool {
        site.is_empty() || self.sites.as_ref().is_none_or(|it| it.contains(site))
    }

    fn has_row(&self, row: &str) -> bool {
        self.tenant.is_none() || self.tenant == split_row_name(row).1
    }
}

/// Allocates a name only when it is new.
fn named<'a, T: Default>(map: &'a mut BTreeMap<String, T>, name: &str) -> &'a mut T {
    if !map.contains_key(name) {
        map.insert(name.into(), T::default());
    }
    map.get_mut(name).expect("it has just been added")
}

impl Totals {
    /// Once there are [`MOST_ROWS`], new pairs all share one more. Those that have a row stay complete.
    pub fn add(&mut self, site: &str, class: &str, figures: &Figures) {
        match self.sites.get_mut(site).and_then(|it| it.classes.get_mut(class)) {
            Some(row) => row.merge(figures),
            None if self.rows >= MOST_ROWS && (site, class) != (OTHER, OTHER) => {
                self.add(OTHER, OTHER, figures)
            }
            None => {
                self.rows += 1;
                named(&mut self.sites, site).classes.insert(class.into(), figures.clone());
            }
        }
    }

    pub fn lack(&mut self, site: &str, reason: Reason, minute: i64) {
        named(&mut self.sites, site).lacking.entry(reason).or_default().extend([minute]);
    }

    pub fn forbid(&mut self, site: &str, packets: u64) {
        if packets > 0 {
            named(&mut self.sites, site).forbidden += packets;
        }
    }

    pub fn merge(&mut self, other: Self, only: &Only<'_>) {
        if only.from_site.is_some_and(|it| !other.from_sites.contains(it)) {
            return;
        }
        self.from_sites.extend(other.from_sites);
        self.ledger.merge(other.ledger);
        for (name, site) in other.sites.into_iter().filter(|(name, _)| only.has_site(name)) {
            // Forbidden packets are not counted by tenant.
            self.forbid(&name, if only.tenant.is_none() { site.forbidden } else { 0 });
            for (class, mut figures) in site.classes.into_iter().filter(|(row, _)| only.has_row(row)) {
                if figures.busiest_minute == 0 {
                    figures.busiest_minute = figures.packets + figures.unknown_packets;
                }
                self.add(&name, &class, &figures);
            }
            self.sites.get_mut(&name).into_iter().for_each(|it| it.lossy_seconds |= site.lossy_seconds);
            for (&reason, minutes) in &site.lacking {
                named(&mut self.sites, &name).lacking.entry(reason).or_default().merge(minutes);
            }
        }
    }

    /// Adds the figures of another node, which may have had its busiest minute at the same time.
    pub fn add_beside(&mut self, other: Self) {
        for (name, site) in other.sites {
            let into = self.sites.entry(name).or_default();
            site.lacking.iter().for_each(|(&reason, it)| into.lacking.entry(reason).or_default().merge(it));
            for (row, figures) in site.classes {
                let into = into.classes.entry(row).or_default();
                let busiest_minute = into.busiest_minute + figures.busiest_minute;
                into.merge(&figures);
                into.busiest_minute = busiest_minute;
            }
        }
    }

    /// These minutes are not lacking for this reason.
    pub fn excuse(&mut self, reason: Reason, is_excused: impl Fn(i64) -> bool) {
        for site in self.sites.values_mut() {
            let minutes = site.lacking.remove(&reason).unwrap_or_default();
            for minute in minutes.iter().filter(|&it| !is_excused(it)) {
                site.lacking.entry(reason).or_default().extend([minute]);
            }
        }
    }

    pub fn has_tenants(&self) -> bool {
        self.sites.values().flat_map(|it| it.classes.keys()).any(|it| split_row_name(it).1.is_some())
    }

    /// A record that has not kept tenants apart lacks nothing for those who do not tell them apart.
    pub fn disregard_tenants(&mut self) {
        self.sites.values_mut().for_each(|it| _ = it.lacking.remove(&Reason::TenantsMixed));
    }

    /// Cuts one minute's totals down to its `most` busiest rows, and one for all the rest. The minute is then lacking
    /// for their sites, or for all sites if those are too many to name.
    pub fn shrink(&mut self, most: usize, minute: i64) {
        let sites = std::mem::take(&mut self.sites);
        self.rows = 0;
        let mut rows = Vec::from_iter(
            sites.iter().flat_map(|(name, site)| site.classes.iter().map(move |it| (name, it))),
        );
        rows.sort_by_key(|(_, (_, figures))| Reverse(figures.packets + figures.unknown_packets));
        let (kept, rest) = rows.split_at(most.min(rows.len()));
        kept.iter().for_each(|(site, (class, figures))| self.add(site, class, figures));
        rest.iter().for_each(|(_, (_, figures))| self.add(OTHER, OTHER, figures));
        let lacking =
            sites.iter().flat_map(|(name, site)| site.lacking.keys().map(move |&reason| (name, reason)));
        for (site, reason) in lacking.chain(rest.iter().map(|it| (it.0, Reason::TooMany))) {
            let has_room = self.sites.len() < most || self.sites.contains_key(site);
            self.lack(if has_room { site } else { "" }, reason, minute);
        }
        for (name, site) in &sites {
            let has_room = self.sites.len() < most || self.sites.contains_key(name);
            self.forbid(if has_room { name } else { OTHER }, site.forbidden);
            self.sites.get_mut(name).into_iter().for_each(|it| it.lossy_seconds = site.lossy_seconds);
        }
    }
}
