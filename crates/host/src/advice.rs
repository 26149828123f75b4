//! What `neap check` says of the host that it runs on: the things there that look as if they passed an exit by, and do not,
//! and the ways out of an exit that only its clients can judge.

use std::io;

use ipnet::IpNet;
use neap_config::{Config, MAIN_TABLE};
use neap_packet::is_default;

use crate::interfaces::Interfaces;
use crate::mirror::Mirror;
use crate::netlink::{self, Netlink};
use crate::route_message::FAMILIES;
use crate::{remotes, rules};

const REMEDY: &str = "give them the mark 79, or list their destinations in `protect`";

/// It changes nothing, and needs no privileges but to see WireGuard's peers.
pub fn advice(config: &Config) -> io::Result<Vec<String>> {
    Ok(for_client(config)?.into_iter().chain(for_exit(config)?).collect())
}

fn for_exit(config: &Config) -> io::Result<Option<String>> {
    let is_unchecked = config.exit_check.is_empty() && config.announce.iter().copied().any(is_default);
    let has_several = is_unchecked && rules::lookups(&mut Netlink::open(0)?, config, |_| false)?.len() > 1;
    Ok(has_several.then(|| {
        "this exit stays announced while any of its tables has a default route; give its clients an `exit_check`".into()
    }))
}

fn for_client(config: &Config) -> io::Result<Vec<String>> {
    let exits = Vec::from_iter(config.filter.accept.iter().flatten().copied().filter(|&it| is_default(it)));
    if exits.is_empty() {
        return Ok(Vec::new());
    }
    let (mut netlink, mut interfaces) = (Netlink::open(0)?, Interfaces::default());
    let mut lines = Vec::new();
    for (family, version) in FAMILIES.into_iter().zip([4, 6]) {
        let is_exit = |&it: &IpNet| is_default(it) && netlink::family(it) == family;
        for (priority, table) in rules::rivals(&mut netlink, family, config)? {
            let mut host = Mirror::default();
            host.read(&mut netlink, &[table].into(), |it| it.table == table && is_exit(&it.prefix))?;
            if exits.iter().any(is_exit) && host.routes().next().is_some() {
                lines.push(format!(
                    "this host's IPv{version} rule of priority {priority} lets only answers pass the exit; if calls should too, {REMEDY}"
                ));
            }
        }
    }
    if rules::has_gate(&mut netlink) {
        lines.push(format!(
            "the running release lets programs pass the exit by binding to an outside address, and this one does not; if any do, {REMEDY}"
        ));
    }
    interfaces.reload(&mut netlink)?;
    for name in interfaces.by_name().keys() {
        for outer in remotes::read(interfaces.remotes([name].into())) {
            let to = IpNet::from(outer.remote);
            let mut host = Mirror::default();
            host.read(&mut netlink, &[MAIN_TABLE].into(), |it| {
                it.table == MAIN_TABLE && it.prefix.contains(&to)
            })?;
            let ways = host.routes().map(|it| it.0.prefix).filter(|&it| !is_default(it));
            let mut ways =
                ways.chain(config.filter.holes()).chain(config.announce_via_default.iter().copied());
            if exits.iter().any(|it| it.contains(&to)) && !ways.any(|it| it.contains(&to)) {
                lines.push(format!(
                    "this host's tunnel {name} does not pass the exit; if it should, give {} a route, or list it in `protect`",
                    outer.remote
                ));
            }
        }
    }
    Ok(lines)
}
