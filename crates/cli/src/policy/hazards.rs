//! The live nodes and prefixes that a policy would cut off.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use neap_api::control::Daemon;
use neap_api::control::errand::{Carried, Errand};
use neap_api::control::policy::{NO_POLICY_YET, hex};
use neap_api::control::tenants::digest_text;
use neap_api::text::Plain;
use neap_config::policy::Policy;
use neap_core::NodeId;
use neap_packet::{PRIVATE, Tenant, TenantRules, is_default};

use super::survey::{Survey, around};
use super::tenants::Comparison;
use crate::check::{Check, list};

/// A prefix that a live node announces.
struct Announced<'a> {
    id: u16,
    name: &'a String,
    prefix: IpNet,
    /// It would go on doing so.
    is_kept: bool,
}

impl Survey {
    /// Finds all that needs no further question. The `presumed` nodes count as announcing what their policy says.
    pub fn check(&self, new: &Policy, presumed: &BTreeSet<u16>) -> Check {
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
        let unseated = self.unseated(new);
        lines.extend((!unseated.is_empty()).then(|| {
            format!("{} would lose their seats, as their pool, their token's signing key or the gateway that admitted them is gone, or a node is given their address", list(&unseated))
        }));
        let displaced = self.displaced(new).into_iter();
        lines.extend(
            displaced.map(|name| format!("the member {name} would be cut off, as a node is given its name")),
        );
        let mut announced = self.announced(new, |id| !revoked.contains(&id) && !stranded.contains(&id));
        announced.extend(self.presumed(new, presumed));
        let kept = kept_prefixes(&announced);
        let lost = announced.iter().filter(|it| !kept.contains(&it.prefix));
        lines.extend(
            lost.map(|it| format!("{} is live at {}, and would be cut off", it.prefix, Plain(it.name))),
        );
        if self.may_be_parted_by(&new.tenants) {
            let old = self.held.as_ref().map_or(&[][..], |it| &it.tenants);
            lines.extend(Comparison::new(old, &new.tenants, &kept).hazards());
            if self.held.is_none() && self.status.tenants.digest.is_some() {
                lines.push("its tenants differ from those that the nodes' files have put in force".into());
            }
        }
        lines.extend(self.diverted(new, &announced));
        lines.extend(self.rivals(new));
        lines.extend(self.held.as_ref().and_then(|held| unguarded(held, new)));
        if self.held.as_ref().is_some_and(Policy::lists_an_exit) && !new.lists_an_exit() {
            lines.push(
                "it lists no exit, so clients refuse their Internet traffic until `neap forget` on each"
                    .into(),
            );
        }
        let doubts = self.held.iter().flat_map(|held| without_a_way(held, new, &announced));
        Check { hazards: lines, doubts: doubts.chain(self.unknown_keys(new, &revoked)).collect() }
    }

    /// Each prefix that a live node would no longer announce, with that node, if another still would.
    pub fn left_to_others(&self, new: &Policy) -> Vec<(IpNet, u16)> {
        let revoked = self.revoked(new);
        let announced = self.announced(new, |id| !revoked.contains(&id));
        let kept = kept_prefixes(&announced);
        let was_allowed = |it: &Announced<'_>| {
            self.held.as_ref().is_none_or(|held| held.origins.allow(NodeId(it.id), it.prefix))
        };
        let taken = announced.iter().filter(|it| !it.is_kept && was_allowed(it));
        taken.filter(|it| kept.contains(&it.prefix)).map(|it| (it.prefix, it.id)).collect()
    }

    /// A network that a first policy allows and does not list may be in its node's own file, or have left that.
    pub fn ask_what_is_carried(&mut self, daemon: &dyn Daemon, new: &Policy, check: &mut Check) {
        let listed = BTreeSet::from_iter(new.prefixes().map(|(member, prefix)| (&member.name, prefix)));
        let announced = self.announced(new, |_| true);
        let unlisted = announced.iter().filter(|it| it.is_kept && !listed.contains(&(it.name, it.prefix)));
        let topic = "which networks have left their files";
        let answers = check.ask(daemon, &self.map, unlisted.map(|it| it.id), &Errand::Carried, topic);
        let networks = |(node, Carried { networks })| networks.into_iter().map(move |it| (node, it));
        self.carried = answers.into_iter().flat_map(networks).collect();
    }

    /// A first policy parts nothing if the daemon has those tenants already, from its former file, or carries no
    /// traffic until it has a policy.
    fn may_be_parted_by(&self, tenants: &[Tenant]) -> bool {
        let is_waiting = self.status.tenants.listed.iter().any(|it| it.name == NO_POLICY_YET);
        self.held.is_some()
            || !is_waiting
                && self.status.tenants.digest != TenantRules::new(tenants).digest().map(digest_text)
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
            let was_given =
                held.is_some_and(|it| gives(it, id, prefix)) || self.carried.contains(&(id, prefix));
            let is_taken = was_given && !gives(new, id, prefix);
            Announced { id, name, prefix, is_kept: new.origins.allow(NodeId(id), prefix) && !is_taken }
        };
        own.prefixes.iter().map(|prefix| (own.id, &own.name, prefix)).chain(theirs).map(judge).collect()
    }

    /// What these nodes announce if they run. Giving a silent node's prefix to another is a repair, and cuts nothing off.
    fn presumed(&self, new: &Policy, nodes: &BTreeSet<u16>) -> Vec<Announced<'_>> {
        let Some(held) = self.held.as_ref().filter(|_| !nodes.is_empty()) else { return Vec::new() };
        let given: BTreeSet<_> = new.prefixes().map(|it| it.1).collect();
        let ids: BTreeMap<_, _> = nodes.iter().map(|&id| (&held.nodes[&NodeId(id)].name, id)).collect();
        let theirs = held.prefixes().filter_map(|(member, prefix)| {
            let (id, name) = (*ids.get(&member.name)?, &member.name);
            let stays = !gives(held, id, prefix) && new.origins.allow(NodeId(id), prefix);
            Some(Announced { id, name, prefix, is_kept: stays || given.contains(&prefix) })
        });
        // Any part of what a node may announce can be in its own file or its kernel table.
        let listed: BTreeSet<_> = held.prefixes().map(|it| it.1).collect();
        let allowed = ids.iter().flat_map(|(&name, &id)| {
            let ranges = held.origins.nodes.get(&NodeId(id)).into_iter().flatten().copied();
            let ranges = ranges.filter(|&it| !listed.contains(&it) || is_default(it));
            let parts = ranges.flat_map(|range| {
                PRIVATE.into_iter().filter(move |it| range.contains(it) && range != *it).chain([range])
            });
            parts.map(move |prefix| Announced {
                id,
                name,
                prefix,
                is_kept: new.origins.allow(NodeId(id), prefix),
            })
        });
        theirs.chain(allowed).collect()
    }

    /// The networks and addresses that a node would begin to serve, and that would draw traffic from another node's live prefix.
    fn diverted(&self, new: &Policy, announced: &[Announced<'_>]) -> Vec<String> {
        let (own, held) = (&self.status, self.held.as_ref());
        let was_allowed = |id, prefix| held.is_none_or(|it| it.origins.allow(NodeId(id), prefix));
        let mut servers = BTreeMap::<_, Vec<_>>::new();
        for it in announced {
            if it.is_kept && was_allowed(it.id, it.prefix) && new.origins.allow(NodeId(it.id), it.prefix) {
                servers.entry(it.prefix).or_default().push(it);
            }
        }
        let given =
            new.nodes.iter().flat_map(|(id, it)| it.networks().map(move |network| (id.0, &it.name, network)));
        let given = given.filter(|&(id, _, network)| !held.is_some_and(|it| gives(it, id, network)));
        let addresses = new
            .nodes
            .iter()
            .flat_map(|(id, it)| it.addresses.iter().map(move |&address| (id.0, &it.name, address)));
        let given =
            given.chain(addresses.filter(|&(id, _, it)| !held.is_some_and(|held| has_address(held, id, it))));
        let routes = self.routes.iter().filter(|it| !it.next_hops.is_empty());
        let offered =
            routes.map(|it| (it.id, &it.name, &it.refused)).chain([(own.id, &own.name, &own.prefixes)]);
        let offered = offered.flat_map(|(id, name, prefixes)| prefixes.iter().map(move |&it| (id, name, it)));
        let allowed =
            offered.filter(|&(id, _, it)| !was_allowed(id, it) && new.origins.allow(NodeId(id), it));
        let begun = BTreeSet::from_iter(given.chain(allowed));
        let gains = BTreeSet::from_iter(begun.iter().map(|&(id, _, network)| (id, network)));
        let describe = |(id, name, network): (u16, &String, IpNet)| {
            let serving =
                around(network).take_while(|&it| !is_default(it)).find_map(|it| servers.get(&it))?;
            // A gateway that is left without the narrower prefix no longer speaks for the machines in it.
            let is_gateway = serving.iter().any(|it| it.id == id);
            let keeps = |it: &Announced<'_>| {
                it.prefix == network || gains.contains(&(it.id, network)) || has_address(new, id, network)
            };
            let Announced { prefix, name: owner, .. } =
                serving.iter().find(|it| !is_gateway || !keeps(it))?;
            let (name, owner) = (Plain(name), Plain(owner));
            Some(format!("{network} at {name} would draw traffic from {prefix}, which is live at {owner}"))
        };
        begun.into_iter().filter_map(describe).collect()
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

fn kept_prefixes(announced: &[Announced<'_>]) -> BTreeSet<IpNet> {
    announced.iter().filter(|it| it.is_kept).map(|it| it.prefix).collect()
}

/// A node withdraws a network in `announce` if only its default route leads there.
fn without_a_way(held: &Policy, new: &Policy, announced: &[Announced<'_>]) -> Vec<String> {
    let is_behind_default = |policy: &Policy, it: &Announced<'_>| {
        policy
            .nodes
            .get(&NodeId(it.id))
            .is_some_and(|member| member.announce_via_default.contains(&it.prefix))
    };
    let moved = announced.iter().filter(|it| {
        is_behind_default(held, it)
            && !is_behind_default(new, it)
            && !is_default(it.prefix)
            && gives(new, it.id, it.prefix)
    });
    moved
        .map(|it| {
            format!("{} would be cut off, unless {} has a route of its own to it", it.prefix, Plain(it.name))
        })
        .collect()
}

/// Whether the policy tells the node to announce the network.
fn gives(policy: &Policy, id: u16, network: IpNet) -> bool {
    policy.nodes.get(&NodeId(id)).is_some_and(|member| member.networks().any(|it| it == network))
}

fn has_address(policy: &Policy, id: u16, address: IpNet) -> bool {
    policy.nodes.get(&NodeId(id)).is_some_and(|member| member.addresses.contains(&address))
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
    let revoked = new.revoked_prefixes.values().flatten().copied();
    let listed: BTreeSet<_> =
        new.prefixes().map(|it| it.1).chain(revoked).chain(new.origins.by_id.clone()).collect();
    let ids = BTreeSet::from_iter(held.revoked_ids.keys().chain(new.revoked_ids.keys()));
    let is_listed =
        |prefix| around(prefix).any(|it| listed.contains(&it) && (it == prefix || !is_default(it)));
    let forgotten = ids.into_iter().flat_map(|&id| held.prefixes_of(id)).filter(|&it| !is_listed(it));
    let prefixes: Vec<_> = forgotten.map(|it| it.to_string()).collect();
    (!prefixes.is_empty()).then(|| {
        format!(
            "it forgets that revoked nodes had {}, so a node with a blank disk would send that traffic by its \
             default route; copy the policy from this node's `state_dir` over `fleet.policy`, and run `neap fleet` again",
            prefixes.join(", ")
        )
    })
}
