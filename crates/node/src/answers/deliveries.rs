//! What the far end has reported of a path, for `neap why`, and which site a destination is in, for `neap sla`.

use neap_api::control::Delivery;
use neap_core::{NodeId, PathId, Time};

use super::View;

impl View<'_> {
    pub(super) fn deliveries(&self, now: Time, dest: NodeId, path: PathId) -> Vec<Delivery> {
        let latest = self
            .sla
            .latest
            .iter()
            .filter(|((node, stream, _), _)| (*node, stream.path) == (dest, path.label()));
        let views = latest.map(|((_, _, class), it)| {
            let (figures, millis) = (&it.figures, |micros: u64| micros as f64 / 1e3);
            let median = figures.delays.quantile(0.5);
            Delivery {
                class: class.clone(),
                ago_s: (now - it.period.end).as_secs(),
                span_s: (it.period.end - it.period.start).as_secs(),
                sent: figures.packets,
                lost: figures.lost,
                p50_ms: median.map(|it| millis(it.0.min(figures.worst_us))),
                worst_ms: median.map(|_| millis(figures.worst_us)),
                longest_gap_ms: median.map(|_| figures.longest_gap_ms as f64),
            }
        });
        views.collect()
    }

    /// The site that the text names, or that of the node or address which it names.
    pub(super) fn site(&self, text: &str) -> Result<String, String> {
        let sites = || {
            self.cx
                .router
                .records()
                .filter_map(|(_, record)| record.site.as_ref())
                .filter(|it| !it.is_empty())
        };
        match sites().find(|it| *it == text).or_else(|| sites().find(|it| it.eq_ignore_ascii_case(text))) {
            Some(site) => Ok(site.clone()),
            None => self.find(text).map(|(node, _)| self.sla.far_ends.site(self.cx, node)),
        }
    }
}
