//! The fleet's `ranges` and `exit_check`, for its policy or for each node's file.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use neap_api::text::Plain;
use neap_core::MAX_PREFIXES;
use neap_packet::{Filter, closest_around, is_default};
use toml::{Table, Value};

use super::members::Member;
use super::tables::Inventory;
use crate::config::Config;
use crate::config::GENERATED;
use crate::peer::{Bind, DEFAULT_PORT, Endpoint, PeerKind};
use crate::policy::{Format, Pool};
use crate::ranges::nesting;
use crate::source::{Error, Source};

/// How the line begins that comes first in the file of a node with a directory.
pub const SEEDS: &str = "seed_ranges = ";

/// A network that is no derived range, and why.
type Omission = (IpNet, String);

impl Source<'_> {
    /// Gives the lines for a policy of this `format` if it can carry the keys, and otherwise adds them to the `files`.
    /// `nodes` are in the order of the files.
    pub(super) fn declare(
        &self,
        inventory: &Inventory,
        (networks, pools): (&[IpNet], &[Pool]),
        nodes: &[(&Member<'_>, &Config)],
        format: Option<Format>,
        files: &mut [String],
        warnings: &mut Vec<String>,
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
        let mut omissions = Vec::new();
        let candidates = candidates(networks, pools, nodes, &mut omissions);
        let derived = widest(&candidates, &admitted, &mut omissions);
        warnings.extend(omission(omissions, &derived).filter(|_| given.is_none()));
        if format == Some(Format::Directory) {
            let ranges = given.unwrap_or(derived);
            for (&(_, config), file) in nodes.iter().zip(files) {
                let line = texts(&seeds(&ranges, config)).map(|list| format!("{SEEDS}{list}\n"));
                file.insert_str(GENERATED.len(), &line.unwrap_or_default());
            }
            return Ok(lines(&ranges).to_string());
        }
        let mut by_rules = BTreeMap::new();
        for (&(member, config), file) in nodes.iter().zip(files) {
            let ranges = || given.clone().unwrap_or_else(|| widest(&candidates, &[config], &mut Vec::new()));
            let mut lines = by_rules.entry(&config.filter.accept).or_insert_with(|| lines(&ranges())).clone();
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

/// What guards a node until it has its policy, which alone tells it of its networks. So a range that is one of those is left
/// out, and one of those that lies inside a range is listed too: see [`Config::seed_ranges`].
fn seeds(ranges: &[IpNet], config: &Config) -> Vec<IpNet> {
    let own = config.announce.iter().chain(&config.announce_via_default).copied();
    let own = BTreeSet::from_iter(own.filter(|&it| !is_default(it)));
    let others = BTreeSet::from_iter(nesting(ranges).0.into_iter().filter(|it| !own.contains(it)));
    let inside = own.iter().copied().filter(|&it| closest_around(&others, it).is_some());
    others.iter().copied().chain(inside).take(MAX_PREFIXES).collect()
}

/// The fleet's networks and all that its nodes announce, but for default routes and what holds an end of a tunnel.
fn candidates(
    networks: &[IpNet],
    pools: &[Pool],
    nodes: &[(&Member<'_>, &Config)],
    omissions: &mut Vec<Omission>,
) -> BTreeSet<IpNet> {
    let admitted = nodes.iter().filter(|it| !it.0.node.revoked);
    let mut ends = BTreeSet::new();
    for peer in admitted.clone().flat_map(|it| &it.1.peers) {
        if let PeerKind::Encrypted { endpoint, bind, .. } = &peer.kind {
            ends.extend(endpoint.as_ref().and_then(|it| it.literal()).map(|it| it.ip()));
            ends.extend(
                bind.iter().filter_map(|it| if let Bind::Address(own) = it { Some(*own) } else { None }),
            );
        }
    }
    let gateways = admitted.clone().filter(|it| pools.iter().any(|pool| pool.gateways.contains(&it.1.id)));
    let endpoints =
        gateways.filter_map(|it| Endpoint::parse(it.0.node.endpoint.as_ref()?.get_ref(), DEFAULT_PORT));
    ends.extend(endpoints.filter_map(|it| Some(it.literal()?.ip())));
    let of_pools = pools.iter().flat_map(|it| &it.may_announce);
    let all = networks.iter().chain(of_pools).copied().chain(admitted.flat_map(|it| it.1.record().prefixes));
    let is_free = |&prefix: &IpNet| {
        let end = ends.range(prefix.network()..=prefix.broadcast()).next();
        omissions.extend(end.map(|end| (prefix, format!("it holds {end}, where a tunnel ends"))));
        end.is_none()
    };
    all.filter(|&it| !is_default(it)).filter(is_free).collect()
}

/// Those that all the nodes accept and that lie in no other, as many as a list may have. A node's `protect` does not
/// count, as that node cuts it out of the ranges by itself.
fn widest(candidates: &BTreeSet<IpNet>, nodes: &[&Config], omissions: &mut Vec<Omission>) -> Vec<IpNet> {
    let lists = BTreeMap::from_iter(nodes.iter().map(|it| (&it.filter.accept, &it.name)));
    let filter = |accept: &Option<_>| Filter { accept: accept.clone(), ..Filter::default() };
    let filters = Vec::from_iter(lists.into_iter().map(|(accept, name)| (filter(accept), name)));
    let is_accepted = |&prefix: &IpNet| {
        let refusing = Vec::from_iter(filters.iter().filter(|it| it.0.check(prefix).is_err()));
        // A network that no node accepts has a warning of its own.
        let one = refusing.first().filter(|_| refusing.len() < filters.len());
        omissions.extend(one.map(|it| (prefix, format!("it is outside the `accept` of {}", Plain(it.1)))));
        refusing.is_empty()
    };
    let mut ranges = nesting(&Vec::from_iter(candidates.iter().copied().filter(is_accepted))).0;
    ranges.sort_by_key(|it| std::cmp::Reverse(it.max_prefix_len() - it.prefix_len()));
    let excess = ranges.drain(ranges.len().min(MAX_PREFIXES)..);
    omissions.extend(excess.map(|it| (it, format!("there may be only {MAX_PREFIXES}"))));
    ranges.sort_unstable();
    ranges
}

/// The warning of the networks that the derived `ranges` lack.
fn omission(omissions: Vec<Omission>, ranges: &[IpNet]) -> Option<String> {
    let ranges = BTreeSet::from_iter(ranges.iter().copied());
    let mut lacking = BTreeMap::from_iter(omissions);
    lacking.retain(|&network, _| closest_around(&ranges, network).is_none());
    let (network, why) = lacking.pop_first()?;
    let more =
        if lacking.is_empty() { String::new() } else { format!(", and nor are {} more", lacking.len()) };
    Some(format!(
        "{network} is no range, as {why}{more}; a node guards it only once it has the policy or has heard of it. \
         Write `ranges` to choose them yourself"
    ))
}
