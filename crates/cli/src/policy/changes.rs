//! The differences between two policies, in words.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use neap_api::text::Plain;
use neap_config::policy::{Member, Policy};

/// One line for each difference. Revocations come first.
pub fn between(old: Option<&Policy>, new: &Policy) -> Vec<String> {
    let ids =
        new.revoked_ids.iter().filter(|(id, _)| old.is_none_or(|old| !old.revoked_ids.contains_key(id)));
    let keys = new.revoked_keys.iter().filter(|key| old.is_none_or(|old| !old.revoked_keys.contains(key)));
    let ids = ids.map(|(id, name)| match name.as_str() {
        "" => format!("revokes id {id}"),
        name => format!("revokes {} (id {id})", Plain(name)),
    });
    let mut lines: Vec<_> = ids.chain(keys.map(|key| format!("revokes key {key}"))).collect();
    if new.sealed != old.is_some_and(|it| it.sealed) {
        lines.push(
            if new.sealed { "seals from end to end" } else { "no longer seals from end to end" }.into(),
        );
    }
    let Some(old) = old else {
        let networks = new.nodes.values().flat_map(Member::networks).count();
        let (nodes, classes, tenants) = (new.nodes.len(), new.classes.len(), new.tenants.len());
        lines.push(format!(
            "is the first here; nodes: {nodes}, networks: {networks}, classes: {classes}, tenants: {tenants}"
        ));
        return lines;
    };
    lines.extend(new.tunnels_closed_beyond(old).iter().map(|tunnel| format!("revokes {tunnel}")));
    lines.extend(new.reinstated_since(old).iter().map(|who| format!("no longer revokes {who}")));
    if old.signer() != new.signer() {
        lines.push(format!("replaces the signing key by {}", new.signer()));
    }
    if old.origins.by_id != new.origins.by_id {
        lines.push("changes `networks`".into());
    }
    if old.format != new.format {
        lines.push(format!("changes the format to {}", i64::from(new.format)));
    }
    lines.extend(ranges_beyond(new, Some(old)).iter().map(|it| format!("adds the range {it}")));
    lines.extend(ranges_beyond(old, Some(new)).iter().map(|it| format!("removes the range {it}")));
    if old.exit_check != new.exit_check {
        lines.push("changes `exit_check`".into());
    }
    if old.discover != new.discover {
        lines.push(match (old.discover, new.discover) {
            (None, _) => "adds [discover]".into(),
            (_, None) => "removes [discover], so the found tunnels are emptied and closed".into(),
            _ => "changes [discover]".into(),
        });
    }
    nodes(old, new, &mut lines);
    directories(old, new, &mut lines);
    named("pool", [&old.pools, &new.pools], |it| &it.name, &mut lines);
    named("class", [&old.classes, &new.classes], |it| &it.name, &mut lines);
    let order = |of: &Policy, other: &Policy| {
        let common: BTreeSet<_> = other.classes.iter().map(|it| &it.name).collect();
        Vec::from_iter(of.classes.iter().map(|it| it.name.clone()).filter(|name| common.contains(name)))
    };
    if order(old, new) != order(new, old) {
        lines.push("changes the order of the classes".into());
    }
    named("tenant", [&old.tenants, &new.tenants], |it| &it.name, &mut lines);
    lines
}

/// The ranges of the policy that the other lacks. Those that are just a node's network, or one of `networks`, are left
/// out, as they come and go with that.
pub(super) fn ranges_beyond(policy: &Policy, other: Option<&Policy>) -> BTreeSet<IpNet> {
    let networks =
        policy.nodes.values().flat_map(Member::networks).chain(policy.origins.by_id.iter().copied());
    let networks = networks.chain(policy.pools.iter().flat_map(|it| it.may_announce.iter().copied()));
    let known = networks.chain(other.into_iter().flat_map(|it| it.ranges.iter().copied()));
    &BTreeSet::from_iter(policy.ranges.iter().copied()) - &known.collect()
}

fn nodes(old: &Policy, new: &Policy, lines: &mut Vec<String>) {
    for (&id, member) in &new.nodes {
        let (name, before, first) = (Plain(&member.name), old.nodes.get(&id), lines.len());
        match before {
            None => lines.push(format!("adds {name} (id {id})")),
            Some(before) if before.name != member.name => {
                lines.push(format!("renames {} to {name}", Plain(&before.name)))
            }
            Some(_) => {}
        }
        let [had, has] = [before, Some(member)]
            .map(|it| BTreeSet::<IpNet>::from_iter(it.into_iter().flat_map(Member::networks)));
        lines.extend(has.difference(&had).map(|network| format!("gives {network} to {name}")));
        lines.extend(had.difference(&has).map(|network| format!("takes {network} from {name}")));
        if let Some(before) = before.filter(|_| lines.len() == first) {
            if before.announce_via_default != member.announce_via_default {
                lines.push(format!("changes which networks {name} reaches by its default route"));
            } else if old.origins.by_id == new.origins.by_id && !old.origins.agree_on(&new.origins, id) {
                lines.push(format!("changes what {name} may announce"));
            }
        }
    }
    let gone =
        old.nodes.iter().filter(|(id, _)| !new.nodes.contains_key(id) && !new.revoked_ids.contains_key(id));
    lines.extend(
        gone.map(|(id, member)| format!("removes {} (id {id}), without revoking it", Plain(&member.name))),
    );
}

fn directories(old: &Policy, new: &Policy, lines: &mut Vec<String>) {
    let Some((before, after)) = old.directory.as_ref().zip(new.directory.as_ref()) else { return };
    let name = |id| Plain(&new.nodes.get(&id).or(old.nodes.get(&id)).expect("it is in one").name);
    for (id, is, was) in after.places.iter().filter_map(|(id, is)| Some((*id, is, before.places.get(id)?))) {
        let parts = [
            ("keys", was.keys != is.keys),
            ("endpoint", was.door.endpoint != is.door.endpoint),
            ("site", was.site != is.site),
            ("tags", was.tags != is.tags),
            ("`discover`", was.discover != is.discover),
            ("`transit`", was.transit != is.transit),
        ];
        lines.extend(
            parts.iter().filter(|it| it.1).map(|(part, _)| format!("changes the {part} of {}", name(id))),
        );
    }
    let [had, has] = [before, after].map(|it| {
        let mut between = BTreeMap::<_, Vec<_>>::new();
        it.tunnels.iter().for_each(|tunnel| between.entry(tunnel.ends).or_default().push(tunnel));
        between
    });
    for ends in BTreeSet::from_iter(had.keys().chain(has.keys())) {
        let [were, are] = [&had, &has].map(|it| it.get(ends).map_or(&[][..], Vec::as_slice));
        let verb = match were.len().cmp(&are.len()) {
            Ordering::Less => "adds",
            Ordering::Greater => "removes",
            Ordering::Equal if were != are => "changes",
            Ordering::Equal => continue,
        };
        lines.push(format!("{verb} a tunnel between {} and {}", name(ends[0]), name(ends[1])));
    }
}

fn named<T: PartialEq>(kind: &str, lists: [&Vec<T>; 2], name: fn(&T) -> &String, lines: &mut Vec<String>) {
    let [old, new] = lists.map(|list| BTreeMap::from_iter(list.iter().map(|it| (name(it), it))));
    for name in BTreeSet::from_iter(old.keys().chain(new.keys())) {
        let verb = match (old.get(name), new.get(name)) {
            (None, _) => "adds",
            (_, None) => "removes",
            (before, after) if before != after => "changes",
            _ => continue,
        };
        lines.push(format!("{verb} {kind} `{}`", Plain(name)));
    }
}
