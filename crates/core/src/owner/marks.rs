//! An overflowing queue *marks* its senders: each ingress is told what share of its load must leave, and asked for no offer.

use std::collections::BTreeMap;

use super::Owner;
use super::priorities;
use super::queues::Queue;
use super::view::View;
use crate::wire::{Body, Hop, Notice};
use crate::{LinkId, NodeId, Rate, Span};

/// How long a move takes to show in a tunnel's load, beyond the way there and back.
const SHOWS_WITHIN: Span = Span::millis(400);

impl Owner {
    /// Marks the queue's senders, if that is due. Returns whether their moves are still awaited.
    pub(super) fn mark(&mut self, node: &mut View<'_>, queue: Queue, state: &Hop, excess: Rate) -> bool {
        if !state.is_overflowing() {
            return false;
        }
        // Marks that have left an overflow behind are followed by a round of offers.
        if let Some(&(shows, next)) = self.marked.get(&queue).filter(|it| node.now < it.1) {
            return node.now < shows.min(next);
        }
        let mut senders = Vec::new();
        for (link, own) in priorities::senders(node, queue) {
            senders.extend(own.into_iter().map(|it| (it, link)));
        }
        senders.sort_by(|(a, _), (b, _)| a.priority.cmp(&b.priority).then(b.rate.total_cmp(&a.rate)));
        let (mut asked, mut routes) = (0.0, BTreeMap::<(NodeId, LinkId), (Rate, Vec<NodeId>)>::new());
        for (sender, link) in senders {
            if asked < 2.0 * excess {
                let (rate, dests) = routes.entry((sender.ingress, link)).or_default();
                if dests.len() < Notice::LARGEST_CROWD {
                    (asked, *rate) = (asked + sender.rate, *rate + sender.rate);
                    dests.push(sender.dest);
                }
            }
        }
        let far = routes.keys().map(|it| node.vector.metric(it.0).plain().0).max().unwrap_or(0);
        let lag = Span(2 * u64::from(far.min(1_000_000))) + SHOWS_WITHIN;
        self.marked.insert(queue, (node.now + lag, node.now + lag * 4));
        for ((ingress, link), (rate, dests)) in routes {
            let hop = self.describe(node, link);
            node.notify(ingress, Body::Mark { dests, hop, rate: rate * (excess / asked).min(1.0) });
        }
        true
    }
}
