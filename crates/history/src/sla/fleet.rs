//! Adds the nodes' shares up, for each site at which traffic entered.
//!
//! What one node lacks casts doubt on all rows from its site, as it may have carried any tenant's packets meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use neap_api::control::fleet_sla::{FleetRow, FleetSla};
use neap_api::control::sla::{Reason, Row};

use super::minutes::start_of;
use super::rows::Doubts;
use super::share::Share;
use super::totals::Totals;

#[derive(Default)]
pub struct FleetSum {
    by_site: BTreeMap<String, Totals>,
    /// The sites of the unheard nodes. `None` stands for one that is not known.
    partial: BTreeSet<Option<String>>,
    minutes: Option<Range<i64>>,
    report: FleetSla,
}

impl FleetSum {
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
        if (start + 1..end).contains(&share.first_recorded) {
            report.first_records.insert(node.into(), start_of(share.first_recorded));
        }
        self.by_site.entry(share.site).or_default().add_beside(share.totals);
    }

    pub fn add_unheard(&mut self, node: &str, from_site: Option<&str>, why: String) {
        self.report.why_unheard.insert(node.into(), why);
        self.partial.insert(from_site.map(Into::into));
    }

    /// `is_of_a_tenant` says that the shares have only one tenant's rows.
    pub fn finish(mut self, is_of_a_tenant: bool) -> FleetSla {
        let mut report = self.report;
        if !is_of_a_tenant && !self.by_site.values().any(Totals::has_tenants) {
            self.by_site.values_mut().for_each(Totals::disregard_tenants);
            report.lacking.values_mut().for_each(|it| _ = it.remove(&Reason::TenantsMixed));
        }
        report.lacking.retain(|_, it| !it.is_empty());
        report.unheard = report.why_unheard.keys().cloned().collect();
        let minutes = self.minutes.unwrap_or_default();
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
