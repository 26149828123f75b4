//! Adds the nodes' shares up, for each site at which traffic entered.
//!
//! What one node lacks casts doubt on all rows from its site, as it may have carried any tenant's packets meanwhile.
//! The [ledgers](super::ledger) tell of records that are gone, and the [clocks](super::clocks) of those that are misdated.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use jiff::Timestamp;
use neap_api::control::fleet_sla::{FleetRow, FleetSla};
use neap_api::control::sla::{Reason, Row};

use super::clocks::{self, Edges};
use super::ledger::{Debt, Ledger};
use super::minutes::start_of;
use super::rows::Doubts;
use super::share::Share;
use super::totals::Totals;

/// What one share says of its clock.
struct Clock {
    node: String,
    /// Those that it has figures from.
    sites: Vec<String>,
    readings: Edges,
    known_off_s: i64,
}

#[derive(Default)]
pub struct FleetSum {
    by_site: BTreeMap<String, Totals>,
    /// The sites of the unheard nodes. `None` stands for one that is not known.
    partial: BTreeSet<Option<String>>,
    minutes: Option<Range<i64>>,
    ledger: Ledger,
    clocks: Vec<Clock>,
    /// The nodes' earliest records: each one's id, its first second, and its clock's reading.
    beginnings: Vec<(u16, i64, u32)>,
    /// The nodes that have been asked.
    names: BTreeMap<u16, String>,
    report: FleetSla,
}

impl FleetSum {
    /// Takes a node's own share. That accounts for all the time since its records began, if need be as lacking.
    pub fn add_own(&mut self, id: u16, node: &str, share: Share) {
        self.names.insert(id, node.into());
        self.ledger.keep(id, share.began..i64::MAX);
        self.beginnings.extend(share.beginnings.iter().map(|&(began, reading)| (id, began, reading)));
        self.add(node, share);
    }

    pub fn add(&mut self, node: &str, share: Share) {
        let (report, Range { start, end }) = (&mut self.report, share.minutes.clone());
        let so_far = self.minutes.get_or_insert(start..end);
        *so_far = so_far.start.min(start)..so_far.end.max(end);
        report.awaited_since = report.awaited_since.into_iter().chain(share.awaited_since).min();
        let lacking = report.lacking.entry(node.into()).or_default();
        share
            .lacking()
            .into_iter()
            .for_each(|(reason, minutes)| *lacking.entry(reason).or_default() += minutes);
        if share.began.div_euclid(60) > start {
            report.first_records.insert(node.into(), start_of(share.began.div_euclid(60)));
        }
        self.ledger.merge(share.ledger);
        let sites = share.by_site.keys().cloned().collect();
        self.clocks.push(Clock {
            node: node.into(),
            sites,
            readings: share.clock,
            known_off_s: share.clock_off_s,
        });
        share.by_site.into_iter().for_each(|(site, it)| self.by_site.entry(site).or_default().add_beside(it));
    }

    pub fn add_unheard(&mut self, (id, node): (u16, &str), from_site: Option<&str>, why: String) {
        self.names.insert(id, node.into());
        self.report.why_unheard.insert(node.into(), why);
        self.partial.insert(from_site.map(Into::into));
    }

    /// Counts the nodes as unheard that were in the fleet at a time of which nobody has their records.
    fn name_the_missing(&mut self, minutes: &Range<i64>) {
        self.beginnings.iter().for_each(|&(id, began, reading)| {
            self.ledger.keep_if_new(id, began, reading, minutes.start * 60..minutes.end * 60)
        });
        for Debt { id, site, seconds } in self.ledger.debts(minutes.start * 60..minutes.end * 60) {
            let place = site.map_or(String::new(), |site| format!(" in {site}"));
            let name = self.names.get(&id).cloned().unwrap_or_else(|| format!("node {id}{place}"));
            let [from, to] =
                [seconds.start, seconds.end].map(|it| Timestamp::from_second(it).unwrap_or_default());
            let why = format!(
                "the id {id} was in the fleet from {from} to {to}, and nobody has its records of that time"
            );
            self.report.why_unheard.entry(name).or_insert(why);
            self.partial.insert(site.map(Into::into));
        }
    }

    /// A node whose clock was off by some minutes has that much of another time at each end of the span.
    fn doubt_wrong_clocks(&mut self, minutes: &Range<i64>) {
        let judges = [0, 1].map(|edge| {
            let all = self.clocks.iter().filter_map(|it| it.readings[edge]);
            clocks::judge(&Vec::from_iter(all))
        });
        for Clock { node, sites, readings, known_off_s } in &self.clocks {
            let judged = readings.iter().zip(&judges).filter_map(|(reading, judge)| judge((*reading)?));
            let width = judged.fold(*known_off_s, i64::max).saturating_add(59) / 60;
            if width == 0 {
                continue;
            }
            let doubtful =
                minutes.clone().filter(|it| it - minutes.start < width || minutes.end - it <= width);
            for site in sites {
                let totals = self.by_site.entry(site.clone()).or_default();
                doubtful.clone().for_each(|minute| totals.lack("", Reason::WrongClock, minute));
            }
            let lacking = self.report.lacking.entry(node.clone()).or_default();
            lacking.insert(Reason::WrongClock, doubtful.count() as u64);
        }
    }

    /// `is_of_a_tenant` says that the shares have only one tenant's rows.
    pub fn finish(mut self, is_of_a_tenant: bool) -> FleetSla {
        let minutes = self.minutes.take().unwrap_or_default();
        self.name_the_missing(&minutes);
        self.doubt_wrong_clocks(&minutes);
        let mut report = self.report;
        if !is_of_a_tenant && !self.by_site.values().any(Totals::has_tenants) {
            self.by_site.values_mut().for_each(Totals::disregard_tenants);
            report.lacking.values_mut().for_each(|it| _ = it.remove(&Reason::TenantsMixed));
        }
        report.lacking.retain(|_, it| !it.is_empty());
        report.unheard = report.why_unheard.keys().cloned().collect();
        [report.since, report.until] = [minutes.start, minutes.end].map(start_of);
        for (from_site, totals) in &self.by_site {
            let is_partial = self.partial.contains(&None) || self.partial.contains(&Some(from_site.clone()));
            for (name, site) in &totals.sites {
                let doubts = Doubts::new(totals.sites.get(""), site, i64::MIN, None);
                let rows = site.classes.iter().map(|(row, figures)| doubts.row(name, row, figures));
                report.rows.extend(rows.map(|row| FleetRow {
                    from_site: from_site.clone(),
                    is_partial,
                    measured_p50_ms: row.p50_ms,
                    measured_p99_ms: row.p99_ms,
                    row: if is_partial { only_measured(row) } else { row },
                }));
            }
        }
        report
    }
}

fn only_measured(row: Row) -> Row {
    Row {
        loss: None,
        loss_before_repair: None,
        most_loss: None,
        p50_ms: None,
        p99_ms: None,
        most_p99_ms: None,
        longest_gap_ms: None,
        most_gap_ms: None,
        ..row
    }
}
