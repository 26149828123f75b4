//! Which site a destination is in, and which it has been in, for questions about the past.

use ipnet::IpNet;
use neap_api::control::history::Named;
use neap_api::control::sla::Whereabouts;
use neap_core::{NodeId, Time};
use neap_packet::is_default;

use super::View;
use crate::saved::FarPlace;

impl View<'_> {
    fn site_called(&self, text: &str) -> Option<String> {
        let sites =
            || self.cx.router.records().filter_map(|(_, it)| it.site.as_ref()).filter(|it| !it.is_empty());
        sites().find(|it| *it == text).or_else(|| sites().find(|it| it.eq_ignore_ascii_case(text))).cloned()
    }

    /// The site that the text names, or that of the node or address which it names.
    pub(super) fn site(&self, text: &str) -> Result<String, String> {
        let of_node = || self.find(text).map(|(node, _)| self.sla.far_ends.site(self.cx, node));
        self.site_called(text).or_else(|| self.listed_site(text)).map_or_else(of_node, Ok)
    }

    /// The site that the directory gives the node or member of this name or id, which this run need never have heard of.
    fn listed_site(&self, text: &str) -> Option<String> {
        let policy = self.cx.config.policy.as_ref()?;
        let is_meant = |id: NodeId, name: &str| name == text || text.parse() == Ok(id.0);
        let Some((id, node)) = policy.nodes.iter().find(|(id, it)| is_meant(**id, &it.name)) else {
            let seat = self.cx.roll.as_ref()?.members().find(|it| is_meant(it.id, &it.pass.name))?;
            return Some(policy.pool_of(seat.id)?.site.clone());
        };
        let site = &policy.directory.as_ref()?.places.get(id)?.site;
        Some(if site.is_empty() { &node.name } else { site }.clone())
    }

    /// It also knows the nodes that this run has not heard of, and former names, sites and networks.
    pub(super) fn whereabouts(&self, now: Time, text: &str) -> Result<Whereabouts, String> {
        if let Some(site) = self.site_called(text) {
            return Ok(Whereabouts { node: None, sites: vec![(site, None)] });
        }
        let address = neap_config::prefix(text).ok().map(|it| it.addr());
        let is_called = |id: u16, name: &str| text.parse() == Ok(id) || name.eq_ignore_ascii_case(text);
        let has_address = |it: &&IpNet| address.is_some_and(|address| it.contains(&address));
        let found = self.find(text);
        // A name that two nodes have is refused.
        if found.is_err() && self.cx.router.records().any(|(node, it)| is_called(node.0, &it.name)) {
            return found.map(|_| Whereabouts::default());
        }
        let known = self.prefixes.known_nodes();
        let remembered = known.iter().filter_map(|(&node, it)| {
            let prefixes = it.prefixes.iter().filter(has_address).filter(|&&it| !is_default(it));
            let prefix = prefixes.copied().max_by_key(IpNet::prefix_len);
            (prefix.is_some() || is_called(node.0, &it.name)).then_some((node, prefix))
        });
        let length = |prefix: Option<IpNet>| prefix.map(|it| it.prefix_len());
        let today = found.clone().ok().or_else(|| remembered.max_by_key(|it| length(it.1)));
        // A wider prefix may have had the address's traffic before the present one came. An exit has had other traffic.
        let is_outside = today.and_then(|it| it.1).is_some_and(is_default);
        let is_meant = |it: &IpNet| is_outside || !is_default(*it);
        let mut places = self.sla.far_ends.places(self.cx, now);
        places.retain(|FarPlace { id, name, networks, .. }| {
            today.is_some_and(|it| it.0 == NodeId(*id))
                || is_called(*id, name)
                || networks.iter().filter(has_address).any(is_meant)
        });
        let named = |node: NodeId| match known.get(&node).filter(|_| found.is_err()) {
            Some(known) => Named { id: node.0, name: known.name.clone() },
            None => self.cx.named(node),
        };
        let last =
            places.iter().max_by_key(|it| it.until).map(|it| Named { id: it.id, name: it.name.clone() });
        let Some(node) = today.map(|it| named(it.0)).or(last) else {
            return found.map(|_| Whereabouts::default());
        };
        let present = today.map(|(node, _)| (self.sla.far_ends.site(self.cx, node), None));
        let sites = places.into_iter().map(|it| (it.site, Some(it.until))).chain(present);
        Ok(Whereabouts { node: Some(node), sites: sites.collect() })
    }
}
