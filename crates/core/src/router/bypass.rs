//! Other paths for a message that gets no answer, in case a relay on the usual one is dropping or altering it.

use super::Router;
use crate::map::RECENT_MAP;
use crate::{LinkId, Metric, NoTraffic, NodeId, Time};

/// More than any delay, and less than a last resort.
const AVOIDED: Metric = Metric(1_000_000);

impl Router {
    /// The links of a path round the relays of the shortest one, by the map. An even `turn` avoids as many of them as it can,
    /// and each odd one avoids the next of them alone. Gives nothing if the map has no other path.
    pub fn bypass(&mut self, now: Time, dest: NodeId, turn: usize) -> Option<Vec<LinkId>> {
        let (traffic, mut parts) = self.traffic(now, &NoTraffic);
        let graph = traffic.ingress.cx.graph(&parts.ingress(), RECENT_MAP);
        let usual = graph.shortest(dest, Metric::INFINITE, |step| Some(step.cost))?;
        let relays = Vec::from_iter(usual.split_last()?.1.iter().map(|step| step.to));
        let one = (turn / 2).checked_rem(relays.len())?;
        let avoided = if turn.is_multiple_of(2) { &relays[..] } else { &relays[one..=one] };
        let path = graph.shortest(dest, Metric::INFINITE, |step| {
            Some(if avoided.contains(&step.to) { step.cost + AVOIDED } else { step.cost })
        })?;
        Some(Vec::from_iter(path.iter().map(|step| step.tunnel.link)))
    }
}
