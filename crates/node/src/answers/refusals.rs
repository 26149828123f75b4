//! Tells a drain's check whether another gateway would take a sender's traffic.

use std::collections::BTreeSet;

use ipnet::IpNet;
use neap_api::control::errand::{Distrust, FlowEnds, MOST_ADDRESS_PAIRS};
use neap_core::{NodeId, Time};
use neap_packet::is_default;

use super::heirs::longest_match;
use super::view::View;

impl View<'_> {
    /// The sources and destinations of the flows to the node. The heaviest between each two prefixes come first.
    pub fn address_pairs(&self, now: Time, node: NodeId) -> Vec<FlowEnds> {
        let [ours, theirs] =
            [self.cx.config.id, node].map(|it| longest_match(self.prefixes.directory().prefixes(it)));
        let (mut flows, mut seen) = (self.flow_rates(now, |dest| dest == node), BTreeSet::new());
        flows.sort_by(|a, b| b.2.total_cmp(&a.2));
        let pairs = flows.into_iter().filter(|it| it.2 > 0.0).map(|it| it.1);
        let mut covered = BTreeSet::new();
        let (first, rest): (Vec<_>, _) = pairs
            .filter(|&it| seen.insert(it))
            .partition(|&([from, to], vni)| covered.insert((ours(from), theirs(to), vni)));
        first.into_iter().chain(rest).take(MOST_ADDRESS_PAIRS).collect()
    }

    pub fn distrust(&self) -> Distrust {
        let (me, directory, filter) = (self.cx.config.id, self.prefixes.directory(), self.prefixes.filter());
        let outside = BTreeSet::from_iter(
            filter.attached.iter().chain(&filter.protect).map(|it| (it.network(), it.trunc())),
        );
        let mut refused = BTreeSet::new();
        for (node, record) in self.cx.router.records().filter(|it| self.cx.routed.contains(&it.0)) {
            for prefix in record.prefixes.iter().map(IpNet::trunc) {
                let inside = outside
                    .range((prefix.network(), prefix)..)
                    .map(|it| it.1)
                    .take_while(|it| prefix.contains(it));
                let is_around = |it: IpNet| outside.contains(&(it.network(), it));
                // As in `PrefixTable::accepts`, these are taken even from outside the overlay.
                let is_exempt = prefix.prefix_len() == prefix.max_prefix_len()
                    || directory.may_serve(me, prefix) && !is_default(prefix);
                if !directory.may_serve(node, prefix)
                    || !is_exempt && std::iter::successors(Some(prefix), IpNet::supernet).any(is_around)
                {
                    refused.insert((node.0, prefix));
                } else if !is_exempt {
                    refused.extend(inside.map(|part| (node.0, part)));
                }
            }
        }
        Distrust { refused, unchecked: filter.accept_sources.iter().copied().collect() }
    }

    /// Those of the pairs that this node would refuse from that one, for their source, their destination or its tenants.
    pub fn refusals(&self, from: NodeId, mut pairs: Vec<FlowEnds>) -> Result<Vec<FlowEnds>, &'static str> {
        self.cx.router.record(from).ok_or("it does not know that node yet")?;
        let (table, tenants) = (self.prefixes.directory().table(), self.cx.plane.traffic.tenants.rules());
        pairs.retain(|&(it, vni)| {
            table.lookup(it[1]) != Some(self.cx.config.id)
                || !table.accepts(self.cx.config.id, from, it[0])
                || tenants.between(it, vni).is_err()
        });
        Ok(pairs)
    }
}
