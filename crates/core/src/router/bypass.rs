//! Other paths for a message that gets no answer, in case a relay or a tunnel on the usual one is dropping or altering it.

use super::Router;
use crate::map::{RECENT_MAP, Step};
use crate::{LinkId, Metric, NoTraffic, NodeId, Time};

/// More than most delays, and far less than a last resort.
const AVOIDED: Metric = Metric(300_000);

impl Router {
    /// The links of up to `count` paths by the map, beside the shortest. Each avoids the relays and tunnels of those before it,
    /// and the more so the more of them have had one. So any that can be avoided soon is.
    pub fn bypasses(&mut self, now: Time, dest: NodeId, count: usize) -> Vec<Vec<LinkId>> {
        let (traffic, mut parts) = self.traffic(now, &NoTraffic);
        let graph = traffic.ingress.cx.graph(&parts.ingress(), RECENT_MAP);
        let (mut taken, mut paths) = (Vec::<Step>::new(), Vec::new());
        for _ in 0..=count {
            let cost = |step: &Step| {
                let shared =
                    taken.iter().filter(|it| it.to == step.to && (it.to != dest || it.tunnel == step.tunnel));
                Some(shared.fold(step.cost, |cost, _| cost + AVOIDED))
            };
            let Some(path) = graph.shortest(dest, Metric::INFINITE, cost) else { break };
            let links = Vec::from_iter(path.iter().map(|step| step.tunnel.link));
            paths.extend((!paths.contains(&links)).then_some(links));
            taken.extend(path);
        }
        paths.into_iter().skip(1).collect()
    }
}
