//! The running totals that Prometheus reads, of which there is a bounded number.

use neap_api::control::sla::{OTHER, Series};

use super::totals::Figures;

/// So many pairs of a site and a class have series of their own.
const MOST_PAIRS: usize = 64;
/// Of the other pairs, so many classes have theirs. All the rest share one set.
const MOST_CLASSES: usize = 16;
/// Series that have had no packets for this long make way.
const IDLE_MINUTES: u64 = 60;

/// Each has the last minute in which it grew.
#[derive(Default)]
pub(super) struct AllSeries(Vec<(Series, i64)>);

impl AllSeries {
    fn place(&mut self, site: &str, class: &str) -> usize {
        if let Some(index) = self.0.iter().position(|(it, _)| it.site == site && it.class == class) {
            return index;
        }
        let shared = self.0.iter().filter(|(it, _)| it.site == OTHER).count();
        if site != OTHER && self.0.len() - shared >= MOST_PAIRS {
            return self.place(OTHER, class);
        }
        if site == OTHER && class != OTHER && shared >= MOST_CLASSES {
            return self.place(OTHER, OTHER);
        }
        self.0.push((Series { site: site.into(), class: class.into(), ..Series::default() }, 0));
        self.0.len() - 1
    }

    pub fn add(&mut self, minute: i64, site: &str, class: &str, figures: &Figures) {
        let index = self.place(site, class);
        let (series, used) = &mut self.0[index];
        *used = minute;
        series.packets += figures.packets;
        series.unknown_packets += figures.unknown_packets;
        series.lost += figures.lost;
        series.lost_before_repair += figures.lost_before_repair;
        for (delay, packets) in figures.delays.buckets() {
            series.delays.observe(&Series::DELAY_BOUNDS, delay.as_secs(), packets);
        }
        series.gaps.observe(&Series::GAP_BOUNDS, figures.longest_gap_ms as f64 / 1e3, figures.packets.min(1));
    }

    pub fn expire(&mut self, minute: i64) {
        self.0.retain(|(_, used)| minute.abs_diff(*used) <= IDLE_MINUTES);
    }

    pub fn read(&self) -> Vec<Series> {
        self.0.iter().map(|(series, _)| series.clone()).collect()
    }
}
