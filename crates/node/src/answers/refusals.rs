//! Tells a drain's check whether another gateway would take a sender's traffic.

use std::collections::BTreeSet;

use ipnet::IpNet;
use neap_api::control::errand::Distrust;
use neap_packet::is_default;

use super::view::View;

impl View<'_> {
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
}
