//! Lets the caller take a census of the network, and answers the censuses of other nodes.

use rand::RngExt;

use super::Router;
use crate::census::flow_groups;
use crate::wire::{Adjacency, NodeFacts, Versions};
use crate::{Answers, LinkId, LocalNames, Meter, NodeId, Time};

impl Router {
    /// Whether another node has used this one's id within the last two minutes.
    pub fn has_duplicate(&self, now: Time) -> bool {
        self.vector.has_duplicate(now)
    }

    pub fn set_local_names(&mut self, names: LocalNames) {
        self.census.names = names;
    }

    pub fn set_versions(&mut self, versions: Versions) {
        self.census.versions = Some(versions);
    }

    /// Asks every reachable node about its tunnels, and about its flows too if `flows` is set. Any earlier
    /// census is dropped.
    pub fn start_census(&mut self, now: Time, flows: bool) {
        self.census.start(now, &self.vector, self.rng.random_range(0..1 << 14), flows);
    }

    /// Returns the answers of the census, this node's included, once every node has answered or been given
    /// up. Call it after every `advance`.
    pub fn poll_census(&mut self, now: Time, meter: &impl Meter) -> Option<Answers> {
        let (mut answers, flows) = self.census.finish(now, &self.vector)?;
        answers.insert(self.vector.me(), self.facts(now, meter, flows));
        Some(answers)
    }

    /// What this node would answer to a census.
    pub fn facts(&self, now: Time, meter: &impl Meter, flows: bool) -> NodeFacts {
        NodeFacts {
            site: self.census.names.site.clone(),
            drained: self.drained,
            never_transit: self.vector.never_transit,
            has_duplicate: self.vector.has_duplicate(now),
            host_delay: self.host_delay.charge(),
            versions: self.census.versions,
            tunnels: self
                .census
                .tunnels(now, &self.links, |link| self.shared.repair.get(&link).map_or(0.0, |it| it.rate)),
            flows: if flows { flow_groups(&meter.flows()) } else { Vec::new() },
        }
    }

    /// A node's working tunnels, according to the map. This needs no census.
    pub fn adjacencies(&self, node: NodeId) -> &[Adjacency] {
        self.traffic.ingress.cx.map.list(node).unwrap_or_default()
    }

    pub(super) fn tend_census(&mut self, now: Time, meter: &impl Meter) {
        while let Some(question) = self.census.next_question(now, &mut self.vector) {
            let facts = self.facts(now, meter, question.flows);
            self.census.answer(now, &mut self.vector, question, &facts);
        }
        self.census.ask(now, &mut self.vector);
        self.stir();
    }

    /// The node at the link's far end, or if the link is down, the one that was there last.
    pub fn last_neighbour(&self, link: LinkId) -> Option<NodeId> {
        self.table().port(link).map(|port| port.neighbour).or(self.census.former.get(&link).copied())
    }
}
