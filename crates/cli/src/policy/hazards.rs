//! The live nodes and prefixes that a policy would cut off.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use neap_api::control::policy::{NO_POLICY_YET, hex};
use neap_api::control::tenants::digest_text;
use neap_api::control::{Route, Status};
use neap_api::map::{FleetMap, Node, NodeState};
use neap_api::text::Plain;
use neap_config::policy::{Member, Policy};
use neap_core::NodeId;
use neap_packet::{Tenant, TenantRules, is_default};

/// The fleet as one daemon finds it.
pub struct Survey {
    pub status: Status,
    pub routes: Vec<Route>,
    pub map: FleetMap,
    /// The policy that is in force on that daemon.
    pub held: Option<Policy>,
    /// The nodes that are cut off because they hold another of that version. A later one would still reach them.
    pub conflicting: BTreeSet<u16>,
}

/// A prefix that a live node announces.
struct Announced<'a> {
    id: u16,
    name: &'a String,
    prefix: IpNet,
    /// It would go on doing so.
    is_kept: bool,
}

impl Survey {
    /// One line for each thing that should be meant.
    pub fn hazards(&self, new: &Policy) -> Vec<String> {
        let revoked = self.revoked(new);
        let stranded = self.stranded(&revoked);
        let mut lines = Vec::new();
        for node in self.live() {
            let name = Plain(&node.name);
            if revoked.contains(&node.id) {
                let is_news =
                    self.held.as_ref().is_none_or(|it| !it.revoked_ids.contains_key(&NodeId(node.id)));
                lines.extend(is_news.then(|| format!("{name} is live, and would be revoked")));
            } else if stranded.contains(&node.id) {
                lines.push(format!("{name} would be cut off, as every path to it crosses a revoked node"));
            }
        }
        let announced = self.announced(new, |id| !revoked.contains(&id) && !stranded.contains(&id));
        let kept: BTreeSet<_> = announced.iter().filter(|it| it.is_kept).map(|it| it.prefix).collect();
        let lost = announced.iter().filter(|it| !kept.contains(&it.prefix));
        lines.extend(
            lost.map(|it| format!("{} is live at {}, and would be cut off", it.prefix, Plain(it.name))),
        );
        if self.may_be_parted_by(&new.tenants) {
            lines.extend(isolated(self.held.as_ref().map_or(&[], |it| &it.tenants), &new.tenants, &kept));
        }
        lines.extend(diverted(self.held.as_ref(), new, &announced));
        lines.extend(self.unknown_keys(new, &revoked));
        lines.extend(self.rivals(new));
        lines.extend(self.held.as_ref().and_then(|held| unguarded(held, new)));
        lines
    }

    /// A first policy parts nothing if the daemon has those tenants already, from its former file, or carries no
    /// traffic until it has a policy.
    fn may_be_parted_by(&self, tenants: &[Tenant]) -> bool {
        let is_waiting = self.status.tenants.listed.iter().any(|it| it.name == NO_POLICY_YET);
        self.held.is_some()
            || !is_waiting
                && self.status.tenants.digest != TenantRules::new(tenants).digest().map(digest_text)
    }

    pub fn live(&self) -> impl Iterator<Item = &Node> {
        self.map.nodes.iter().filter(|node| node.state != NodeState::Unreachable)
    }

    /// The live nodes whose ids or keys the policy revokes.
    pub fn revoked(&self, new: &Policy) -> BTreeSet<u16> {
        let keys: Vec<_> = new.revoked_keys.iter().map(ToString::to_string).collect();
        let has_key = |node: &Node| {
            node.key_start.as_ref().is_some_and(|start| keys.iter().any(|it| it.starts_with(start)))
        };
        self.live()
            .filter(|it| new.revoked_ids.contains_key(&NodeId(it.id)) || has_key(it))
            .map(|it| it.id)
            .collect()
    }

    /// The nodes that the daemon reaches only by way of these.
    pub fn stranded(&self, revoked: &BTreeSet<u16>) -> BTreeSet<u16> {
        let relays: BTreeSet<_> = self.live().filter(|it| !it.never_transit).map(|it| it.id).collect();
        let [before, after] =
            [&relays, &(&relays - revoked)].map(|relays| self.map.reach(self.status.id, relays));
        &(&before - &after) - revoked
    }

    fn announced(&self, new: &Policy, stays: impl Fn(u16) -> bool) -> Vec<Announced<'_>> {
        let (own, held) = (&self.status, self.held.as_ref());
        let theirs =
            self.routes.iter().filter(|it| !it.next_hops.is_empty() && stays(it.id)).flat_map(|route| {
                // What this host refuses for reasons of its own may be in use on others.
                let is_allowed =
                    move |prefix: &&IpNet| held.is_none_or(|it| it.origins.allow(NodeId(route.id), **prefix));
                route
                    .prefixes
                    .iter()
                    .chain(route.refused.iter().filter(is_allowed))
                    .map(|prefix| (route.id, &route.name, prefix))
            });
        let judge = |(id, name, &prefix)| {
            let is_taken = held.is_some_and(|it| gives(it, id, prefix)) && !gives(new, id, prefix);
            Announced { id, name, prefix, is_kept: new.origins.allow(NodeId(id), prefix) && !is_taken }
        };
        own.prefixes.iter().map(|prefix| (own.id, &own.name, prefix)).chain(theirs).map(judge).collect()
    }

    /// A newly revoked key may be that of any live node which has not said what its own is.
    fn unknown_keys(&self, new: &Policy, revoked: &BTreeSet<u16>) -> Option<String> {
        new.revoked_keys
            .iter()
            .find(|key| self.held.as_ref().is_none_or(|it| !it.revoked_keys.contains(key)))?;
        let silent = self.live().filter(|it| it.config_version.is_none() && !revoked.contains(&it.id));
        let names: Vec<_> = silent.map(|it| Plain(&it.name).to_string()).collect();
        (!names.is_empty())
            .then(|| format!("it is not known whether these use a revoked key: {}", names.join(", ")))
    }

    /// The policies of other nodes that this one was not compared with. A node can claim to hold anything, so these
    /// must never be final, or a stolen node could keep its own revocation from being applied.
    fn rivals(&self, new: &Policy) -> Vec<String> {
        let revoked = self.revoked(new);
        let known: Vec<_> = self.held.iter().chain([new]).map(|it| hex(it.digest)).collect();
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for node in self.live().filter(|node| !revoked.contains(&node.id)) {
            if let Some(policy) =
                node.policy.as_ref().filter(|it| it.version >= self.held.as_ref().map_or(0, |it| it.version))
                && let Some(digest) = policy.digest.as_ref().filter(|digest| !known.contains(digest))
            {
                holders.entry((policy.version, digest)).or_default().push(Plain(&node.name).to_string());
            }
        }
        let describe = |((version, digest), names): ((u64, _), Vec<String>)| {
            let theirs = format!("version {version} ({digest})");
            match version < new.version {
                true => may_refuse(&names, &theirs),
                false => format!("{} would keep {theirs}, as this one is not newer", names.join(", ")),
            }
        };
        let name = |id: &u16| {
            new.nodes.get(&NodeId(*id)).map_or_else(|| format!("node {id}"), |it| Plain(&it.name).to_string())
        };
        let unseen = self.conflicting.iter().filter(|&&id| !new.revoked_ids.contains_key(&NodeId(id)));
        let unseen: Vec<_> = unseen.map(name).collect();
        let conflict = self
            .held
            .as_ref()
            .filter(|_| !unseen.is_empty())
            .map(|held| may_refuse(&unseen, &format!("another policy of version {}", held.version)));
        holders.into_iter().map(describe).chain(conflict).collect()
    }
}

/// The networks that a node would begin to announce, and that would draw traffic from another node's live prefix.
fn diverted(held: Option<&Policy>, new: &Policy, announced: &[Announced<'_>]) -> Vec<String> {
    let mut servers = BTreeMap::<_, Vec<_>>::new();
    announced.iter().filter(|it| it.is_kept).for_each(|it| servers.entry(it.prefix).or_default().push(it));
    let networks =
        new.nodes.iter().flat_map(|(id, member)| member.networks().map(move |it| (id.0, member, it)));
    let describe = |(id, member, network): (u16, &Member, IpNet)| {
        let serving = around(network).take_while(|&it| !is_default(it)).find_map(|it| servers.get(&it))?;
        let (name, Announced { prefix, name: owner, .. }) = (Plain(&member.name), serving[0]);
        serving.iter().all(|it| it.id != id).then(|| {
            format!("{network} at {name} would draw traffic from {prefix}, which is live at {}", Plain(owner))
        })
    };
    networks
        .filter(|&(id, _, network)| !held.is_some_and(|it| gives(it, id, network)))
        .filter_map(describe)
        .collect()
}

/// Whether the policy tells the node to announce the network.
fn gives(policy: &Policy, id: u16, network: IpNet) -> bool {
    policy.nodes.get(&NodeId(id)).is_some_and(|member| member.networks().any(|it| it == network))
}

/// The prefix, and then each shorter one that contains it.
pub fn around(prefix: IpNet) -> impl Iterator<Item = IpNet> {
    std::iter::successors(Some(prefix), IpNet::supernet)
}

/// The live prefixes that a change of tenants would part from addresses which they can reach now.
fn isolated(old: &[Tenant], new: &[Tenant], live: &BTreeSet<IpNet>) -> Vec<String> {
    let starts: BTreeSet<_> = live.iter().filter(|&&it| !is_default(it)).map(IpNet::network).collect();
    let is_live = |prefix: &IpNet| {
        starts.range(prefix.network()..=prefix.broadcast()).next().is_some()
            || around(*prefix).any(|it| live.contains(&it) && (it == *prefix || !is_default(it)))
    };
    let missing = |of: &[IpNet], from: &[IpNet]| {
        let from: BTreeSet<_> = from.iter().collect();
        Vec::from_iter(
            of.iter().copied().filter(|&it| !around(it).any(|it| from.contains(&it))).filter(is_live),
        )
    };
    let [old, new] = [old, new].map(|tenants| BTreeMap::from_iter(tenants.iter().map(|it| (&it.name, it))));
    let mut lines = Vec::new();
    for name in BTreeSet::from_iter(old.keys().chain(new.keys())) {
        let [(had, reached), (has, reaches)] = [&old, &new]
            .map(|it| it.get(name).map_or((&[][..], &[][..]), |it| (&it.prefixes, &it.may_reach)));
        let name = Plain(name);
        lines.extend(
            missing(has, had)
                .iter()
                .map(|it| format!("{it} is live, and would be confined to tenant `{name}`")),
        );
        lines.extend(
            missing(had, has).iter().map(|it| format!("{it} is live, and would leave tenant `{name}`")),
        );
        if has.iter().any(is_live) {
            lines.extend(
                missing(reached, reaches)
                    .iter()
                    .map(|it| format!("tenant `{name}` would no longer reach {it}")),
            );
        }
    }
    lines
}

/// No option makes a node give up a revocation that the new policy's author never saw.
fn may_refuse(holders: &[String], theirs: &str) -> String {
    format!(
        "{} would refuse it and be cut off, if it lacks a revocation of {theirs}; before you force it, copy that from \
         their `state_dir` over `fleet.policy`, and run `neap fleet` again",
        holders.join(", ")
    )
}

/// Once a revoked node has left the inventory, only the last policy tells `neap fleet` of its networks.
fn unguarded(held: &Policy, new: &Policy) -> Option<String> {
    let is_forgotten = |id| new.revoked_ids.contains_key(id) && !new.revoked_prefixes.contains_key(id);
    let forgotten = held.revoked_prefixes.iter().filter(|(id, _)| is_forgotten(*id));
    let prefixes: Vec<_> = forgotten.flat_map(|(_, it)| it).map(ToString::to_string).collect();
    (!prefixes.is_empty()).then(|| {
        format!(
            "it forgets that revoked nodes had {}, so a node with a blank disk would send that traffic by its \
             default route; copy the policy from this node's `state_dir` over `fleet.policy`, and run `neap fleet` again",
            prefixes.join(", ")
        )
    })
}
