//! `neap hosts`.

use std::collections::BTreeMap;
use std::net::IpAddr;

use anyhow::{anyhow, ensure};
use neap_api::control::policy::Packed;
use neap_api::control::{self, DEFAULT_TIMEOUT, Daemon, Request, Route, Status};
use neap_api::text::Plain;
use neap_config::keys::PublicKey;
use neap_config::policy::Policy;

use serde::Serialize;

use crate::io::{Query, print, warn};
use crate::map::questions::seats;

#[derive(clap::Args)]
pub struct Args {
    /// Put each name under this domain, and keep the short name as an alias
    #[arg(long, value_name = "DOMAIN", value_parser = domain)]
    domain: Option<String>,
    /// Only the nodes that have this tag in the policy
    #[arg(long, value_name = "TAG")]
    tag: Option<String>,
}

#[derive(Serialize)]
struct Host {
    name: String,
    id: u16,
    addresses: Vec<IpAddr>,
    tags: Vec<String>,
    #[serde(flatten)]
    member: Option<Membership>,
}

/// The two keys are those that `revoked_keys` takes.
#[derive(Serialize)]
struct Membership {
    pool: String,
    public_key: PublicKey,
    token: PublicKey,
}

/// Any other text could add a line or an alias to a hosts file, or take a name that the host needs.
fn is_host_name(name: &str) -> bool {
    let is_label = |label: &str| {
        (1..=63).contains(&label.len())
            && !label.starts_with('-')
            && label.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c))
    };
    name.split('.').all(is_label)
        && name.parse::<IpAddr>().is_err()
        && !name.eq_ignore_ascii_case("localhost")
}

fn domain(text: &str) -> Result<String, &'static str> {
    let domain = text.trim().trim_matches('.');
    is_host_name(domain).then(|| domain.into()).ok_or("write one like overlay.example.net")
}

/// A policy lists the nodes that are down too, and no node can claim another name in it.
fn listed(policy: &Policy) -> Vec<Host> {
    let hosts = policy.nodes.iter().map(|(&id, member)| Host {
        name: member.name.clone(),
        id: id.0,
        addresses: policy.addresses_of(id).map(|it| it.addr()).collect(),
        tags: policy.directory.iter().flat_map(|it| it.places[&id].tags.clone()).collect(),
        member: None,
    });
    hosts.collect()
}

/// A member's name is in its seat, which no other node can forge.
fn members(daemon: &dyn Daemon, policy: &Policy) -> anyhow::Result<Vec<Host>> {
    let hosts = seats(daemon, policy)?.into_iter().filter_map(|seat| {
        let pool = policy.pool_of(seat.id)?;
        Some(Host {
            name: seat.pass.name,
            id: seat.id.0,
            addresses: policy.addresses_of(seat.id).map(|it| it.addr()).collect(),
            tags: pool.tags.clone(),
            member: Some(Membership {
                pool: pool.name.clone(),
                public_key: seat.pass.key,
                token: seat.pass.invitation.token,
            }),
        })
    });
    Ok(hosts.collect())
}

fn heard(daemon: &dyn Daemon) -> anyhow::Result<Vec<Host>> {
    let own: Status = control::ask(daemon, &Request::Status, DEFAULT_TIMEOUT)?;
    let routes: Vec<Route> = control::ask(daemon, &Request::Routes, DEFAULT_TIMEOUT)?;
    let all = routes.into_iter().map(|it| (it.name, it.id, it.addresses)).chain([(
        own.name,
        own.id,
        own.addresses,
    )]);
    Ok(all
        .map(|(name, id, addresses)| Host { name, id, addresses, tags: Vec::new(), member: None })
        .collect())
}

pub fn hosts(args: &Args, query: &Query) -> anyhow::Result<()> {
    let held: Option<Packed> = query.socket.ask(&Request::Policy)?;
    let mut hosts = match held.map(|it| Policy::unpack(&it.0)) {
        Some(policy) => {
            let policy = policy.map_err(|why| anyhow!("cannot read the policy in force: {why}"))?;
            listed(&policy).into_iter().chain(members(&query.socket.socket, &policy)?).collect()
        }
        None => heard(&query.socket.socket)?,
    };
    // An anycast address is no one node's.
    let mut holders = BTreeMap::<_, usize>::new();
    hosts.iter().flat_map(|it| &it.addresses).for_each(|&it| *holders.entry(it).or_default() += 1);
    hosts.iter_mut().for_each(|host| host.addresses.retain(|it| holders[it] == 1));
    hosts.sort_by(|a, b| a.name.cmp(&b.name));
    if let Some(tag) = &args.tag {
        hosts.retain(|it| it.tags.iter().any(|it| it == tag.trim()));
        ensure!(!hosts.is_empty(), "no node has the tag `{}` in the policy", Plain(tag));
    }
    if query.json {
        return print(&serde_json::to_string(&hosts)?);
    }
    let mut text = String::new();
    for Host { name, addresses, .. } in hosts.iter().filter(|it| !it.addresses.is_empty()) {
        if !is_host_name(name) {
            warn(format!(
                "`{}` is left out, as it is no host name; use letters, digits and hyphens",
                Plain(name)
            ));
            continue;
        }
        let long = args.domain.as_ref().map(|domain| format!("{name}.{domain} ")).unwrap_or_default();
        text.extend(addresses.iter().map(|address| format!("{address}\t{long}{name}\n")));
    }
    print(&text)
}
