//! Finds the traffic that a policy's rules, tags and metered tunnels would leave without a path.

use std::collections::{BTreeMap, BTreeSet};

use neap_api::control::Daemon;
use neap_api::control::rules::Constraint;
use neap_api::map::Tunnel;
use neap_api::text::Plain;
use neap_config::constraints;
use neap_config::policy::{Leg, Policy};
use neap_core::NodeId;
use neap_packet::TenantRules;

use super::survey::Survey;
use crate::check::Check;
use crate::rules::{Layout, announcers, describe, in_force};

/// What a policy says of whether each tunnel between two nodes is metered. The lower id is first.
type Words = BTreeMap<[u16; 2], Vec<Option<bool>>>;

fn words(policy: Option<&Policy>) -> Words {
    let mut words = Words::new();
    for leg in policy.iter().flat_map(|it| it.legs(|_| true)).filter(|it| it.from < it.to) {
        words.entry([leg.from.0, leg.to.0]).or_default().push(leg.peer.metered);
    }
    words
}

fn constraints_of(policy: Option<&Policy>) -> BTreeSet<Constraint> {
    policy.map(|it| constraints(&it.classes, &TenantRules::new(&it.tenants))).unwrap_or_default()
}

/// Whether the two may give some packet another rule, or some rule other nodes.
fn differ_in_rules(held: &Policy, new: &Policy) -> bool {
    let is_retagged = |&id: &NodeId| held.tags_of(id) != new.tags_of(id);
    held.classes != new.classes
        || held.tenants != new.tenants
        || held.nodes.keys().any(is_retagged)
        || held.pools.iter().filter_map(|it| it.ids().next()).any(|id| is_retagged(&id))
}

/// Whether some packet may be where the old policy allowed it, and the new one does not.
pub fn may_tighten(held: Option<&Policy>, new: &Policy) -> bool {
    let Some(held) = held else { return false };
    let metered =
        |policy| Vec::from_iter(words(Some(policy)).into_iter().filter(|it| it.1.contains(&Some(true))));
    !constraints_of(Some(new)).is_empty() && (differ_in_rules(held, new) || metered(held) != metered(new))
}

/// A tunnel that an ingress with the `strict` policy counts on its ends to refuse, though with the `other` they would not.
/// An ingress keeps off two nodes' tunnels by itself only if all are metered, as it cannot tell them apart in its map.
fn left_to_its_ends(strict: &Policy, other: &Policy) -> Option<Leg> {
    let has_never = constraints_of(Some(strict)).iter().any(|it| it.never_metered);
    let (barred, is_metered) =
        (strict.directory.as_ref()?.metered_pairs(), |it: &Leg| it.peer.metered == Some(true));
    let mut beside = strict.legs(|_| true).filter(|it| {
        has_never && is_metered(it) && !barred.contains(&[it.from.min(it.to), it.from.max(it.to)])
    });
    beside.find(|it| {
        let is_same =
            |old: &Leg| old.to == it.to && (old.peer.name == it.peer.name || old.peer.kind == it.peer.kind);
        other.legs(|id| id == it.from).any(|old| is_same(&old) && !is_metered(&old))
    })
}

/// While the new policy spreads, a packet's ingress may have one version and a relay the other. Says if the packet could
/// then take a path that both forbid.
fn mixing(held: &Policy, new: &Policy) -> Option<String> {
    let tunnels = [(new, held), (held, new)].map(|(strict, other)| {
        left_to_its_ends(strict, other).filter(|_| !constraints_of(Some(other)).is_empty())
    });
    let is_mixed = tunnels.iter().all(Option::is_some) || differ_in_rules(held, new);
    let Leg { from, peer, .. } = tunnels.into_iter().flatten().next().filter(|_| is_mixed)?;
    Some(format!(
        "it changes whether the parallel tunnel `{}` of {} is metered, and more of the rules about paths, so while it spreads a \
         packet could break both the old rules and the new; apply the changes one after the other",
        Plain(&peer.name),
        Plain(&new.nodes.get(&from)?.name)
    ))
}

/// The tunnels that would work. Those between two nodes stay as they are now, unless the policy changes its words on them.
fn tunnels_after(live: &[Tunnel], [old, new]: [Words; 2]) -> Vec<Tunnel> {
    let ends = |it: &Tunnel| [it.from_id, it.to_id.unwrap_or_default()];
    let stays = |[a, b]: [u16; 2]| old.get(&[a.min(b), a.max(b)]) == new.get(&[a.min(b), a.max(b)]);
    let changed = new.iter().filter(|it| !stays(*it.0)).flat_map(|(&[a, b], words)| {
        words.iter().map(move |&it| Tunnel {
            from_id: a,
            to_id: Some(b),
            metered: it == Some(true),
            ..Tunnel::default()
        })
    });
    live.iter().filter(|it| stays(ends(it))).cloned().chain(changed).collect()
}

pub fn check(daemon: &dyn Daemon, survey: &Survey, new: &Policy, check: &mut Check) {
    let (held, everyone) = (survey.held.as_ref(), BTreeSet::from_iter(survey.live().map(|it| it.id)));
    let tags = BTreeSet::from_iter(
        new.nodes
            .keys()
            .chain(&Vec::from_iter(everyone.iter().copied().map(NodeId)))
            .filter_map(|&id| new.tags_of(id))
            .flatten(),
    );
    for tenant in new
        .tenants
        .iter()
        .filter(|it| !it.within.is_empty() && it.within.iter().all(|tag| !tags.contains(tag)))
    {
        let is_known = held.is_some_and(|held| {
            held.tenants.contains(tenant)
                && held
                    .nodes
                    .keys()
                    .filter_map(|&id| held.tags_of(id))
                    .flatten()
                    .all(|it| !tenant.within.contains(it))
        });
        let (name, within) = (Plain(&tenant.name), tenant.within.join("` or `"));
        check.hazards.extend((!is_known).then(|| {
            format!(
                "no node is tagged `{}`, so all of tenant `{name}`'s traffic would be dropped",
                Plain(&within)
            )
        }));
    }
    check.hazards.extend(held.and_then(|held| mixing(held, new)));
    let present = in_force(daemon, &survey.map, survey.status.id, check);
    let (former, mut coming) = (constraints_of(held), present.clone());
    coming.retain(|it, _| !former.contains(it) && (held.is_some() || it.within.is_empty()));
    coming.extend(constraints_of(Some(new)).into_iter().map(|it| (it, everyone.clone())));
    if coming.is_empty() {
        return;
    }
    let before = Layout::new(&survey.map, announcers(&survey.status, &survey.routes));
    let mut after = before.clone();
    after.tunnels = tunnels_after(&before.tunnels, [words(held), words(Some(new))]);
    for node in &mut after.nodes {
        new.tags_of(NodeId(node.id)).inspect(|tags| node.tags = tags.to_vec());
    }
    let (known, cuts) = (before.cuts(&present), after.cuts(&coming));
    check.hazards.extend(describe(&survey.map, cuts.difference(&known), "would have no allowed path"));
}
