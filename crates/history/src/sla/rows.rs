//! Decides which of a row's figures the records prove, and what bounds they set to the others.

use neap_api::control::sla::{Missing, Reason, Row, split_row_name};

use super::totals::{Figures, Minutes, Site};

/// A longest gap is given only if the true one cannot be longer by more than this.
const GAP_WITHIN_MS: u64 = 10;

/// The minutes in which any of these sites lacks something.
pub(super) fn lacking_minutes<'a>(sites: impl Iterator<Item = &'a Site>) -> u64 {
    let mut all = Minutes::default();
    sites.flat_map(|site| site.lacking.values()).for_each(|minutes| all.merge(minutes));
    all.count()
}

/// What may be missing from all of a site's rows.
#[derive(Default)]
pub(super) struct Doubts {
    lacking_minutes: u64,
    /// The minutes in which packets may have gone uncounted.
    uncounted: Minutes,
    hides_any_gap: bool,
    is_loss_likely: bool,
}

impl Doubts {
    /// `all` has what is lacking for all sites. The time before the records began is lacking, but casts no doubt on them.
    /// Nor does the rest of the span's last minute, if that has a record and the daemon ended while the site was idle.
    pub fn new(all: Option<&Site>, site: &Site, first_recorded: i64, last_recorded: Option<i64>) -> Self {
        let was_cut_short =
            |minute| site.lacking.get(&Reason::Restart).is_some_and(|it| it.iter().any(|it| it == minute));
        let is_hole =
            |minute| minute > first_recorded && (Some(minute) != last_recorded || was_cut_short(minute));
        let sites = || all.into_iter().chain([site]);
        let mut doubts = Self { lacking_minutes: lacking_minutes(sites()), ..Self::default() };
        for (&reason, minutes) in sites().flat_map(|it| &it.lacking) {
            let minutes = Vec::from_iter(minutes.iter().filter(|&it| reason != Reason::Down || is_hole(it)));
            match reason.missing() {
                Missing::Delays | Missing::Fates => {}
                Missing::LikelyLosses => doubts.is_loss_likely = true,
                Missing::Packets => doubts.uncounted.extend(minutes),
                Missing::Anything => {
                    doubts.hides_any_gap |= !minutes.is_empty();
                    doubts.uncounted.extend(minutes);
                }
            }
        }
        // An outage's length is recorded with the rows of its site, so one of all sites has none.
        doubts.hides_any_gap |= all.is_some_and(|it| it.lacking.contains_key(&Reason::Refused));
        doubts
    }

    pub fn row(&self, site: &str, row: &str, figures: &Figures) -> Row {
        let (class, tenant) = split_row_name(row);
        let &Figures { packets, unknown_packets, lost, lost_before_repair, skewed_packets, .. } = figures;
        let (millis, timed_packets) = (|micros: u64| micros as f64 / 1e3, figures.delays.packets());
        let quantile = |share| figures.delays.quantile(share).map(|it| millis(it.0.min(figures.worst_us)));
        let (uncounted_minutes, counted) = (self.uncounted.count(), packets + unknown_packets);
        let delivered_at_most = counted - lost + uncounted_minutes * figures.busiest_minute;
        let share_of_timed = 0.99 * delivered_at_most as f64 / timed_packets as f64;
        // No loss is given that may be out by over a tenth of itself, and by over 0.01% of all packets.
        let doubtful = unknown_packets + uncounted_minutes * figures.busiest_minute;
        let is_close = doubtful <= (lost / 10).max(packets / 10_000);
        let is_telling = |figure: u64| figure > 0 || packets > 0 && !self.is_loss_likely;
        let share = |part: u64| (is_telling(part) && is_close).then(|| part as f64 / packets as f64);
        let gap_ms = figures.longest_gap_ms;
        let most_gap_ms = (!self.hides_any_gap).then_some(figures.possible_gap_ms.max(gap_ms));
        let is_gap_known =
            is_telling(gap_ms.max(lost)) && most_gap_ms.is_some_and(|it| it <= gap_ms + GAP_WITHIN_MS);
        // The packets that were under way when their far end was lost may still await their report.
        let is_bounded = is_telling(lost + unknown_packets);
        Row {
            site: site.into(),
            tenant: tenant.map(Into::into),
            class: class.into(),
            packets,
            unknown_packets,
            lost,
            lost_before_repair,
            loss: share(lost),
            loss_before_repair: share(lost_before_repair),
            most_loss: (is_bounded && uncounted_minutes == 0)
                .then(|| (lost + unknown_packets) as f64 / counted as f64),
            timed_packets,
            p50_ms: quantile(0.5),
            p99_ms: quantile(0.99),
            most_p99_ms: Some(share_of_timed).filter(|&it| it <= 1.0).and_then(quantile),
            worst_ms: (timed_packets > 0).then(|| millis(figures.worst_us)),
            estimated_within_ms: quantile(0.5),
            skewed_packets,
            skew_ms: millis(figures.skew_us),
            longest_gap_ms: is_gap_known.then_some(gap_ms as f64),
            measured_gap_ms: gap_ms as f64,
            most_gap_ms: most_gap_ms.filter(|&it| is_gap_known || it > gap_ms).map(|it| it as f64),
            lacking_minutes: self.lacking_minutes,
        }
    }
}
