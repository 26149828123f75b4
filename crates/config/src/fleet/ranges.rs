//! The fleet's `ranges` and `exit_check`, for its policy or for each node's file.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use neap_core::MAX_PREFIXES;
use neap_packet::{Filter, is_default, outwards};
use toml::{Table, Value};

use super::members::Member;
use super::tables::Inventory;
use crate::config::Config;
use crate::config::GENERATED;
use crate::peer::{Bind, PeerKind};
use crate::policy::Format;
use crate::source::{Error, Source};

impl Source<'_> {
    /// Gives the lines for a policy of this `format` if it can carry the keys, and otherwise adds them to the `files`.
    /// `nodes` are in the order of the files, and `former` has what those files said before.
    pub(super) fn declare(
        &self,
        inventory: &Inventory,
        networks: &[IpNet],
        nodes: &[(&Member<'_>, &Config)],
        format: Option<Format>,
        former: &BTreeMap<u16, Config>,
        files: &mut [String],
    ) -> Result<String, Error> {
        let admitted = Vec::from_iter(nodes.iter().filter(|it| !it.0.node.revoked).map(|it| it.1));
        let targets = self.exit_check(&inventory.exit_check)?;
        let lines = |ranges: &[IpNet]| {
            let lists = [("ranges", texts(ranges)), ("exit_check", texts(&targets))];
            Table::from_iter(lists.into_iter().filter_map(|(key, list)| Some((key.into(), list?))))
        };
        let given = inventory.ranges.as_ref().map(|raw| {
            let ranges = self.ranges(raw)?;
            admitted.iter().try_for_each(|config| self.check_ranges_spare_peers(raw, config))?;
            Ok(ranges)
        });
        // A policy of the first format guards its networks itself, and its fleet may have daemons that know no ranges.
        let given = given.transpose()?.or((format == Some(Format::First)).then(Vec::new));
        let candidates = candidates(networks, &admitted);
        if format == Some(Format::Directory) {
            let filters = BTreeMap::from_iter(admitted.iter().map(|it| (rules(it), &it.filter)));
            let derived = || widest(&candidates, &Vec::from_iter(filters.into_values()));
            let ranges = given.unwrap_or_else(derived);
            for (&(member, config), file) in nodes.iter().zip(files).filter(|it| it.0.1.seeds.is_some()) {
                // They serve only a node without a policy, so they are no reason to give a node a new file.
                let old = former.get(&member.id).filter(|old| old.seeds == config.seeds);
                let list = texts(old.map_or(&ranges, |old| &old.seed_ranges));
                file.insert_str(
                    GENERATED.len(),
                    &list.map(|it| format!("seed_ranges = {it}\n")).unwrap_or_default(),
                );
            }
            return Ok(lines(&ranges).to_string());
        }
        let mut by_rules = BTreeMap::new();
        for (&(member, config), file) in nodes.iter().zip(files) {
            let ranges = || given.clone().unwrap_or_else(|| widest(&candidates, &[&config.filter]));
            let mut lines = by_rules.entry(rules(config)).or_insert_with(|| lines(&ranges())).clone();
            let site = member.site.map(|site| &inventory.site[site].config);
            let tables = [Some(&inventory.config), site, Some(&member.node.config)];
            lines.retain(|key, _| !tables.iter().flatten().any(|table| table.contains_key(key)));
            file.insert_str(GENERATED.len(), &lines.to_string());
        }
        Ok(String::new())
    }
}

fn texts(items: &[impl ToString]) -> Option<Value> {
    (!items.is_empty()).then(|| Vec::from_iter(items.iter().map(ToString::to_string)).into())
}

/// What decides which prefixes the node accepts.
fn rules(config: &Config) -> (&Option<Vec<IpNet>>, &[IpNet]) {
    (&config.filter.accept, &config.filter.protect)
}

/// The fleet's networks and all that its nodes announce, but for default routes and what holds an end of a tunnel.
fn candidates(networks: &[IpNet], nodes: &[&Config]) -> BTreeSet<IpNet> {
    let mut ends = BTreeSet::new();
    for peer in nodes.iter().flat_map(|it| &it.peers) {
        if let PeerKind::Encrypted { endpoint, bind, .. } = &peer.kind {
            ends.extend(endpoint.as_ref().and_then(|it| it.literal()).map(|it| it.ip()));
            ends.extend(
                bind.iter().filter_map(|it| if let Bind::Address(own) = it { Some(*own) } else { None }),
            );
        }
    }
    let seeds = nodes.iter().flat_map(|it| it.seeds.iter().flatten());
    ends.extend(seeds.filter_map(|it| it.endpoint.literal()).map(|it| it.ip()));
    let all = networks.iter().copied().chain(nodes.iter().flat_map(|it| it.record().prefixes));
    all.filter(|&it| !is_default(it) && ends.range(it.network()..=it.broadcast()).next().is_none()).collect()
}

/// Those that all the filters accept and that lie in no other, as many as a list may have.
fn widest(candidates: &BTreeSet<IpNet>, filters: &[&Filter]) -> Vec<IpNet> {
    let is_accepted = |prefix: &&IpNet| filters.iter().all(|filter| filter.check(**prefix).is_ok());
    let accepted = BTreeSet::from_iter(candidates.iter().filter(is_accepted).copied());
    let is_outermost = |prefix: &IpNet| !outwards(*prefix).skip(1).any(|it| accepted.contains(&it));
    let mut ranges = Vec::from_iter(accepted.iter().copied().filter(is_outermost));
    ranges.sort_by_key(|it| std::cmp::Reverse(it.max_prefix_len() - it.prefix_len()));
    ranges.truncate(MAX_PREFIXES);
    ranges.sort_unstable();
    ranges
}
