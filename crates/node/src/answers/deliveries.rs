//! What the far end has reported of a path, for `neap why`.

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
                refused: it.refused,
                p50_ms: median.map(|it| millis(it.0.min(figures.worst_us))),
                worst_ms: median.map(|_| millis(figures.worst_us)),
                longest_gap_ms: median.map(|_| figures.longest_gap_ms as f64),
            }
        });
        views.collect()
    }
}
