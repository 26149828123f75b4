//! The live traffic that a change of tenants would refuse.
//!
//! The verdicts are those of [`TenantRules`], by which packets are forwarded. This only picks the addresses and VNIs to ask
//! about: one from each stretch in which no prefix or range of either policy begins or ends.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::{IpAdd, IpNet};
use neap_api::control::Daemon;
use neap_api::control::errand::{Errand, Wrapped};
use neap_api::text::Plain;
use neap_config::policy::Policy;
use neap_packet::{PRIVATE, Tenant, TenantRules, is_default};

use super::survey::{Survey, around};
use crate::check::Check;

pub struct Comparison {
    old: TenantRules,
    new: TenantRules,
    /// The first address of each stretch that packets can be sent to.
    reachable: BTreeSet<IpAddr>,
    /// Those of them that are in use. A private address that only an exit's route leads to is most likely not.
    live: BTreeSet<IpAddr>,
}

fn inside(addresses: &BTreeSet<IpAddr>, prefix: &IpNet) -> impl Iterator<Item = IpAddr> {
    addresses.range(prefix.network()..=prefix.broadcast()).copied()
}

fn owner(rules: &TenantRules, address: IpAddr) -> Option<&String> {
    rules.owner(address).map(|it| &rules.tenants()[it].name)
}

fn vni_edges(rules: [&TenantRules; 2]) -> BTreeSet<u32> {
    let ranges = rules.into_iter().flat_map(TenantRules::tenants).flat_map(|it| &it.vnis);
    ranges.flat_map(|it| [*it.start(), it.end() + 1]).collect()
}

/// Any tenant may be using a VNI that none owns. So if the policy gives such a one away, the nodes are asked for their flows.
pub fn check_vnis(daemon: &dyn Daemon, survey: &Survey, policy: &Policy, check: &mut Check) {
    let Some(held) = &survey.held else { return };
    let change = Comparison::new(&held.tenants, &policy.tenants, &BTreeSet::new());
    let closes_to_others = |&vni: &u32| {
        let taker = change.new.vni_owner(vni).filter(|_| change.old.vni_owner(vni).is_none());
        taker.is_some_and(|taker| {
            held.tenants.iter().any(|it| !it.prefixes.is_empty() && it.name != policy.tenants[taker].name)
        })
    };
    if !vni_edges([&change.old, &change.new]).iter().any(closes_to_others) {
        return;
    }
    let nodes = survey.live().map(|it| it.id);
    let answers =
        check.ask::<Vec<Wrapped>>(daemon, &survey.map, nodes, &Errand::Wrapped, "which VNIs are in use");
    let cut = answers.values().flatten().filter(|it| change.cuts(it.addresses, Some(it.vni)));
    let lines = BTreeMap::from_iter(cut.map(|it| (it.vni, it.addresses))).into_iter();
    let lines = lines
        .map(|(vni, [from, to])| format!("VNI {vni} is in use from {from} to {to}, and would be refused"));
    check.hazards.extend(lines);
}

impl Comparison {
    pub fn new(old: &[Tenant], new: &[Tenant], announced: &BTreeSet<IpNet>) -> Self {
        let edges = |prefix: &IpNet| match prefix.broadcast() {
            IpAddr::V4(last) => [prefix.network(), last.saturating_add(1).into()],
            IpAddr::V6(last) => [prefix.network(), last.saturating_add(1).into()],
        };
        let named = old.iter().chain(new).flat_map(|it| it.prefixes.iter().chain(&it.may_reach));
        let starts: BTreeSet<_> = named.chain(announced).chain(&PRIVATE).flat_map(edges).collect();
        let (mut reachable, mut live) = (BTreeSet::new(), BTreeSet::new());
        for start in starts {
            let Some(route) = around(start.into()).find(|it| announced.contains(it)) else { continue };
            reachable.insert(start);
            if !is_default(route) || PRIVATE.iter().all(|it| !it.contains(&start)) {
                live.insert(start);
            }
        }
        Self { old: TenantRules::new(old), new: TenantRules::new(new), reachable, live }
    }

    /// Whether a flow passes now, and would not.
    fn cuts(&self, ends: [IpAddr; 2], vni: Option<u32>) -> bool {
        self.old.between(ends, vni).is_ok() && self.new.between(ends, vni).is_err()
    }

    pub fn hazards(&self) -> Vec<String> {
        let mut lines = Vec::new();
        for (rules, other, verb) in
            [(&self.new, &self.old, "be confined to"), (&self.old, &self.new, "leave")]
        {
            for Tenant { name, prefixes, .. } in rules.tenants() {
                let moved = prefixes
                    .iter()
                    .filter(|it| inside(&self.live, it).any(|it| owner(other, it) != Some(name)));
                lines.extend(
                    moved.map(|it| format!("{it} is live, and would {verb} tenant `{}`", Plain(name))),
                );
            }
        }
        let vnis = vni_edges([&self.old, &self.new]);
        let successors = BTreeMap::from_iter(self.new.tenants().iter().map(|it| (&it.name, it)));
        for tenant in self.old.tenants() {
            // Addresses that stay in one tenant differ only to other tenants, which have their own turn.
            let stays = |&it: &IpAddr| owner(&self.new, it) == Some(&tenant.name);
            let own: Vec<_> =
                tenant.prefixes.iter().flat_map(|it| inside(&self.live, it)).filter(stays).collect();
            let (name, successor) = (Plain(&tenant.name), successors.get(&tenant.name));
            let kept = BTreeSet::from_iter(successor.iter().flat_map(|it| &it.may_reach));
            let is_cut = |far| own.iter().any(|&near| self.cuts([near, far], None));
            let lost = tenant
                .may_reach
                .iter()
                .filter(|it| !kept.contains(it) && inside(&self.reachable, it).any(is_cut));
            lines.extend(lost.map(|it| format!("tenant `{name}` would no longer reach {it}")));
            let leaves = |&&vni: &&u32| {
                self.new.vni_owner(vni).map(|it| &self.new.tenants()[it].name) != Some(&tenant.name)
            };
            let left = tenant.vnis.iter().filter_map(|range| vnis.range(range.clone()).find(leaves));
            lines.extend(left.map(|vni| format!("VNI {vni} may be in use, and would leave tenant `{name}`")));
        }
        lines
    }
}
