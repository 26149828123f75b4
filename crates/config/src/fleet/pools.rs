//! Checks the inventory's `[[pool]]` tables, and sets ids aside for their members.

use std::collections::BTreeSet;

use ipnet::IpNet;
use jiff::SignedDuration;
use neap_api::text::Plain;
use neap_core::NodeId;
use neap_packet::numbered;
use serde::Serialize;
use toml::Value;

use super::ids::Ids;
use super::members::Member;
use super::tables::{Inventory, RawPool};
use crate::config::Config;
use crate::keys::PublicKey;
use crate::parse_peers::MAX_PEERS;
use crate::policy::{Block, Claims, Pool};
use crate::source::{Error, Source};
use crate::values::{duration, network, node_name, routable, within};

const GONE_AFTER: SignedDuration = SignedDuration::from_mins(10);

fn gone_after(value: &Value) -> Result<u32, String> {
    let time =
        value.as_str().and_then(duration).ok_or("is no time; write one with its unit, like \"10min\"")?;
    let seconds = u32::try_from(time.as_secs()).ok().filter(|it| (1..=366 * 86_400).contains(it));
    seconds.ok_or_else(|| "is out of range; use \"1s\" to \"366d\"".into())
}

/// The tables for the policy.
pub fn tables(pools: &[Pool]) -> String {
    #[derive(Serialize)]
    struct Tables<'a> {
        #[serde(skip_serializing_if = "<[_]>::is_empty")]
        pool: &'a [Pool],
    }
    let text = toml::to_string(&Tables { pool: pools }).expect("names and numbers are valid TOML");
    if pools.is_empty() { text } else { format!("\n{text}") }
}

impl Source<'_> {
    /// `nodes` are all in the inventory, each with its configuration. The `ids` must have this run's keys.
    pub(super) fn pools(
        &self,
        inventory: &Inventory,
        nodes: &[(&Member<'_>, &Config)],
        networks: &[IpNet],
        ids: &mut Ids,
        warnings: &mut Vec<String>,
    ) -> Result<Vec<Pool>, Error> {
        let mut pools: Vec<Pool> = Vec::new();
        let further = nodes.iter().flat_map(|(_, it)| {
            let addresses = it.addresses.iter().skip(networks.len()).map(|it| it.addr().into());
            addresses.chain(it.announce.iter().chain(&it.announce_via_default).copied())
        });
        let claims = Claims::new(networks, further);
        for raw in &inventory.pool {
            let mut pool = self.pool(raw, inventory, nodes, networks, warnings)?;
            self.check("pool", &raw.name, |_| {
                if pools.iter().any(|it| it.name.to_lowercase() == pool.name.to_lowercase()) {
                    return Err("is there twice; rename or remove one".into());
                }
                let at_site = pools.iter().chain([&pool]).filter(|it| it.site == pool.site);
                let gateways = nodes.iter().filter(|it| pool.gateways.contains(&it.1.id));
                let others = gateways.map(|it| it.1.peers.len()).max().unwrap_or(0);
                if at_site.map(|it| usize::from(it.size)).sum::<usize>() + others > MAX_PEERS {
                    return Err(format!("would give a gateway over {MAX_PEERS} tunnels; lower its `size`"));
                }
                set_aside(&mut pool, networks, &claims, ids, warnings)
            })?;
            pools.push(pool);
        }
        for id in inventory.policy.iter().flat_map(|it| &it.revoked_ids) {
            self.check("policy.revoked_ids", id, |&id| {
                match pools.iter().flat_map(Pool::ids).any(|it| i64::from(it.0) == id) {
                    true => {
                        Err("is a pool's, and passes from one server to the next; put the member's key in \
                                 `revoked_keys`, as `neap hosts --json` gives it"
                            .into())
                    }
                    false => Ok(()),
                }
            })?;
        }
        Ok(pools)
    }

    /// It has no blocks yet.
    fn pool(
        &self,
        raw: &RawPool,
        inventory: &Inventory,
        nodes: &[(&Member<'_>, &Config)],
        networks: &[IpNet],
        warnings: &mut Vec<String>,
    ) -> Result<Pool, Error> {
        let name = self.check("pool.name", &raw.name, |it| node_name(it))?;
        let (site, gateways) = self.check("pool.site", &raw.site, |site| {
            let is_it = |name: &str| name.trim().to_lowercase() == site.trim().to_lowercase();
            let site = inventory.site.iter().position(|it| is_it(it.name.get_ref()));
            let site = site.ok_or("is no site; check its spelling, or add a [[site]]")?;
            let relays = nodes.iter().filter(|(it, config)| it.site == Some(site) && config.transit);
            let (callable, hidden): (Vec<_>, Vec<_>) = relays
                .map(|it| it.0)
                .filter(|it| !it.node.revoked)
                .partition(|it| it.node.endpoint.is_some());
            let is_revoked = |it: &(&Member<'_>, _)| it.0.site == Some(site) && it.0.node.revoked;
            // A revocation must not have to wait for a new gateway.
            if callable.is_empty() && nodes.iter().any(is_revoked) {
                warnings.push(format!(
                    "the pool {} has no gateway left, so its members are cut off",
                    Plain(&name)
                ));
            } else if callable.is_empty() {
                return Err(
                    "has no relay that members could call; give one a `public_key` and an `endpoint`".into(),
                );
            }
            warnings.extend(hidden.first().map(|it| {
                format!(
                    "{} has no `endpoint`, so it is no gateway of the pool {}",
                    Plain(it.name),
                    Plain(&name)
                )
            }));
            Ok((&inventory.site[site], BTreeSet::from_iter(callable.iter().map(|it| NodeId(it.id)))))
        })?;
        let may_announce = self.list("pool.may_announce", &raw.may_announce, |text| {
            let prefix = routable(network(text)?)?;
            match networks.iter().find(|it| it.contains(&prefix) || prefix.contains(*it)) {
                Some(it) => {
                    Err(format!("overlaps {it}, so a member could take another's address; narrow it"))
                }
                None => Ok(prefix),
            }
        })?;
        let gone_after = raw.gone_after.as_ref().map(|it| self.check("pool.gone_after", it, gone_after));
        Ok(Pool {
            name,
            site: site.name.get_ref().trim().into(),
            tags: BTreeSet::from_iter(self.tags("site.tags", &site.tags)?).into_iter().collect(),
            size: self.check("pool.size", &raw.size, within(1..=MAX_PEERS as u16))?,
            gone_after_s: gone_after.unwrap_or(Ok(GONE_AFTER.as_secs() as u32))?,
            may_announce,
            gateways: gateways.into_iter().collect(),
            blocks: Vec::new(),
        })
    }
}

/// Gives each gateway so many ids that the others can fill the pool without any one of them. No id is ever taken back, since
/// a gateway with an older policy may still give it out. One whose address a node has does not count.
fn set_aside(
    pool: &mut Pool,
    networks: &[IpNet],
    claims: &Claims,
    ids: &mut Ids,
    warnings: &mut Vec<String>,
) -> Result<(), String> {
    if networks.is_empty() {
        return Err(
            "needs addresses for its members; add a line such as networks = [\"10.126.0.0/16\"]".into()
        );
    }
    let fits =
        |id: u16| networks.iter().all(|&it| numbered(it, NodeId(id)).is_some_and(|ip| ip != it.broadcast()));
    let used = ids.used();
    let is_usable = |id: &u16| claims.on(NodeId(*id)).is_none();
    let free = (1..=u16::MAX).take_while(|&id| fits(id)).filter(|id| !used.contains(id));
    let free = Vec::from_iter(free.filter(is_usable));
    let blocks = ids.pools.entry(pool.name.clone()).or_default();
    if let Some(Block { last, .. }) = blocks.iter().find(|it| !fits(it.last)) {
        return Err(format!("has the id {last}, which is past the end of `networks`; widen those"));
    }
    let lacking = |sharers: usize| {
        let has = |gateway| {
            blocks
                .iter()
                .filter(move |it| it.gateway == gateway)
                .flat_map(Block::numbers)
                .filter(is_usable)
                .count()
        };
        let share = usize::from(pool.size).div_ceil(sharers.max(1));
        Vec::from_iter(pool.gateways.iter().flat_map(|&it| (has(it)..share).map(move |_| it)))
    };
    let [ample, least] = [pool.gateways.len().saturating_sub(1), pool.gateways.len()].map(lacking);
    if least.len() > free.len() {
        let (needed, left) = (least.len(), free.len());
        return Err(format!(
            "needs {needed} more ids, and `networks` has {left} left; widen those, or lower `size`"
        ));
    }
    let is_tight = ample.len() > free.len();
    warnings.extend(is_tight.then(|| {
        format!(
            "`networks` is too small for the pool {} to fill while one of its gateways is down",
            Plain(&pool.name)
        )
    }));
    for (gateway, id) in if is_tight { least } else { ample }.into_iter().zip(free) {
        match blocks.last_mut().filter(|it| it.gateway == gateway && it.last == id - 1) {
            Some(block) => block.last = id,
            None => blocks.push(Block { gateway, first: id, last: id, keys: Vec::new() }),
        }
    }
    let with_keys = |block: &Block| {
        let keys = ids.doors.get(&block.gateway.0).into_iter().flat_map(|it| &it.keys);
        let keys = keys.filter_map(|it| PublicKey::parse(it)).chain(block.keys.iter().copied());
        Block { keys: BTreeSet::from_iter(keys).into_iter().collect(), ..*block }
    };
    pool.blocks = blocks.iter().map(with_keys).collect();
    blocks.clone_from(&pool.blocks);
    Ok(())
}
