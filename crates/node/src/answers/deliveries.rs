//! What the far end has reported of a path, for `neap why`.

use neap_api::control::Delivery;
use neap_core::{NodeId, PathId, Router, Span, Time};

pub(super) fn deliveries(router: &Router, now: Time, dest: NodeId, path: PathId) -> Vec<Delivery> {
    let millis = |span: Span| span.as_secs() * 1e3;
    let view = |it: neap_core::Delivery| Delivery {
        priority: it.id.priority,
        ago_s: (now - it.until).as_secs(),
        span_s: (it.until - it.from).as_secs(),
        sent: it.sent,
        lost: it.lost,
        mean_excess_ms: it.stamps.map(|stamps| millis(stamps.mean_excess)),
        most_excess_ms: it.stamps.map(|stamps| millis(stamps.most_excess)),
        longest_gap_ms: it.lost.and(it.stamps).map(|stamps| millis(stamps.longest_gap)),
    };
    router.deliveries(dest).into_iter().filter(|it| it.id.path == path.label()).map(view).collect()
}
