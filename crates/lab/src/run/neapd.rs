//! Runs `neap` on a node, and reads its tables and its log of changes.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;

use anyhow::{Context, Result, bail};
use neap_api::control::{self, Request};
use neap_config::DEFAULT_MTU;
use neap_config::fleet::POLICY_FILE;
use neap_scenario::{Hop, Nanos, NodeIx};
use serde::Deserialize;

use super::builds::Builds;
use super::daemon::{Daemon, Insight, NodeFiles};
use super::directory::Directory;
use super::findings::{Logged, Table};
use super::lab::Lab;
use super::{classes, hosts};

/// The most that Neap's `mtu` may be.
const LARGEST_MTU: u16 = 9000;

pub struct Neap(pub Builds);

/// Only what the lab needs of a daemon's answers, so that it understands other builds too.
#[derive(Deserialize)]
struct Status {
    transit: bool,
    #[serde(default)]
    never_transit: bool,
    reachable: usize,
}

#[derive(Deserialize)]
struct Route {
    id: u16,
    next_hops: Vec<NextHop>,
}

#[derive(Deserialize)]
struct NextHop {
    interface: String,
}

fn ask<T: serde::de::DeserializeOwned>(node: NodeIx, request: Request) -> Result<T> {
    Ok(control::ask(&NodeFiles::new(node, 0).socket, &request, control::DEFAULT_TIMEOUT)?)
}

/// Whether the program is later than version 0.4.1, which refuses `ranges` and `kernel_relay`. Each program is asked once.
fn is_recent(program: &Path) -> Result<bool> {
    static ANSWERS: Mutex<BTreeMap<PathBuf, bool>> = Mutex::new(BTreeMap::new());
    let mut answers = ANSWERS.lock().expect("no holder panics");
    if !answers.contains_key(program) {
        let file = format!("{}/ranges.toml", neap_sandbox::SCRATCH);
        fs::write(
            &file,
            format!("name = 'a'\nid = 1\naddresses = ['{}']\nranges = {:?}", hosts::ipv6(0), hosts::RANGES),
        )?;
        let is_valid = Command::new(program).args(["check", "--config", &file]).output()?.status.success();
        answers.insert(program.into(), is_valid);
    }
    Ok(answers[program])
}

impl Daemon for Neap {
    fn program(&self, node: NodeIx, life: usize) -> &Path {
        self.0.program(node, life)
    }

    fn prepare(&self, lab: &Lab, node: NodeIx, files: &NodeFiles) -> Result<Vec<String>> {
        let about = &lab.scenario.nodes[node];
        let peer = |&(neighbour, dir): &(NodeIx, _)| {
            let interface = hosts::interface(&lab.scenario, dir).into();
            let mut peer = match lab.wiretap {
                None => toml::Table::from_iter([("interface".into(), interface)]),
                Some(_) => toml::Table::from_iter([
                    ("name".into(), interface),
                    ("endpoint".into(), hosts::endpoint(&lab.scenario, dir ^ 1).to_string().into()),
                    ("public_key".into(), lab.keys.public(neighbour).into()),
                ]),
            };
            peer.extend(lab.scenario.tunnels[dir / 2].is_metered.then(|| ("metered".into(), true.into())));
            peer
        };
        let mut addresses =
            Vec::from_iter(classes::addresses(&lab.scenario, node).iter().map(|it| format!("{it}/128")));
        addresses.extend(lab.with_ipv4.then(|| format!("{}/32", hosts::ipv4(node))));
        let mut config = toml::Table::from_iter([
            ("name".into(), about.name.as_str().into()),
            ("id".into(), u32::from(hosts::id(node)).into()),
            ("addresses".into(), addresses.into()),
            ("state_dir".into(), files.state.as_str().into()),
            ("control_socket".into(), files.socket.as_str().into()),
            ("change_log".into(), files.changes.as_str().into()),
            (
                "peer".into(),
                about
                    .links
                    .iter()
                    .filter(|it| !lab.scenario.is_possible(it.1))
                    .map(peer)
                    .collect::<Vec<_>>()
                    .into(),
            ),
        ]);
        if lab.probing.extra_mtu() > 0 {
            config.insert(
                "mtu".into(),
                u32::from(LARGEST_MTU.min(DEFAULT_MTU + lab.probing.extra_mtu())).into(),
            );
        }
        config.extend((!about.transit).then(|| ("transit".into(), false.into())));
        config.extend(about.drained.then(|| ("drained".into(), true.into())));
        let classes = classes::of(lab, node);
        config.extend((!classes.is_empty()).then(|| ("class".into(), classes.into())));
        let tenants = classes::tenants(&lab.scenario);
        config.extend((!tenants.is_empty()).then(|| ("tenant".into(), tenants.into())));
        config.extend((!about.tags.is_empty()).then(|| ("tags".into(), about.tags.clone().into())));
        if is_recent(self.program(node, files.life))? {
            config.insert("kernel_relay".into(), self.0.kernel_relay.into());
            let ranges = hosts::RANGES[..1 + usize::from(lab.with_ipv4)].iter().map(ToString::to_string);
            config.insert(
                "ranges".into(),
                Vec::from_iter(ranges.chain(classes::tenant_ranges(&lab.scenario))).into(),
            );
            if let Some(Directory { policy, signer }) = &lab.directory {
                config.insert("policy_keys".into(), vec![signer.as_str()].into());
                fs::write(Path::new(&files.state).join(POLICY_FILE), policy)?;
            }
        }
        config.extend(lab.follower.is_some().then(|| ("sealed".into(), true.into())));
        if lab.wiretap.is_some() || lab.directory.is_some() {
            lab.keys.write_private(node, &files.key)?;
            config.insert("private_key_file".into(), files.key.as_str().into());
        }
        fs::write(&files.config, config.to_string())?;
        Ok(vec!["run".into(), "--config".into(), files.config.clone()])
    }

    fn reachable(&self, _: &Lab, node: NodeIx) -> Result<usize> {
        let status: Status = ask(node, Request::Status)?;
        Ok(if status.transit || status.never_transit { status.reachable } else { 0 })
    }

    fn insight(&self) -> Option<&dyn Insight> {
        Some(self)
    }
}

impl Insight for Neap {
    fn table(&self, lab: &Lab, node: NodeIx) -> Result<Table> {
        let mut table = vec![None; lab.scenario.nodes.len()];
        for route in ask::<Vec<Route>>(node, Request::Routes)? {
            let next = route.next_hops.first().map(|hop| hop_by(lab, node, &hop.interface));
            table[node_with_id(lab, route.id)?] = next.transpose()?;
        }
        Ok(table)
    }

    fn replay(
        &self,
        lab: &Lab,
        node: NodeIx,
        files: &NodeFiles,
        logged: &mut Vec<(Nanos, Logged)>,
    ) -> Result<()> {
        let log = match fs::read_to_string(&files.changes) {
            // The daemon was killed before it had opened its log.
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(()),
            log => log?,
        };
        let (mut guard_drops, mut tunnels) = (0, HashMap::new());
        let mut table = vec![None; lab.scenario.nodes.len()];
        let mut replay = |line: &str| -> Result<()> {
            // Until the log has named a tunnel, the hop is only the neighbour.
            let hop_to = |id: &&str| -> Result<Hop> {
                let neighbour = node_with_id(lab, id.parse()?)?;
                Ok(tunnels.get(&neighbour).copied().unwrap_or(neighbour.into()))
            };
            let dir_to = |id: &&str| {
                lab.scenario.dir(node, hop_to(id)?).map(|dir| dir as u32).context("that node is no neighbour")
            };
            let words: Vec<&str> = line.split_whitespace().collect();
            let unix_us: u64 = words.first().context("it is empty")?.parse()?;
            let at = lab.clock.time_of(unix_us * 1000);
            match (&words[1..], at) {
                (["guard", total], _) => guard_drops = total.parse()?,
                (["via", _, peer], _) => {
                    let hop = hop_by(lab, node, peer)?;
                    tunnels.insert(hop.node(), hop);
                }
                (["route", dest, _, moved, hops @ ..], _) => {
                    let (node, dest) = (node as u16, node_with_id(lab, dest.parse()?)? as u16);
                    let next = hops.first().map(hop_to).transpose()?;
                    let before = std::mem::replace(&mut table[usize::from(dest)], next);
                    logged.push(match at {
                        Some(at) => {
                            (at, Logged::Route { node, dest, before, next, moved_traffic: *moved == "1" })
                        }
                        None => (0, Logged::Initial { node, dest, next }),
                    });
                }
                (["detour", dest, _, left, taken], Some(at)) => {
                    let path = |ids: &str| {
                        let after =
                            ids.split(',').filter(|&id| id != "-").map(|id| node_with_id(lab, id.parse()?));
                        [Ok(node)].into_iter().chain(after).collect()
                    };
                    let paths = |list: &str| list.split('/').map(path).collect::<Result<_>>();
                    let (node, dest) = (node as u16, node_with_id(lab, dest.parse()?)? as u16);
                    logged.push((at, Logged::Detour { node, dest, paths: [paths(left)?, paths(taken)?] }));
                }
                (["down", neighbour, _] | ["suspended", neighbour], Some(at)) => {
                    logged.push((at, Logged::Down { dir: dir_to(neighbour)? }))
                }
                ([verb @ ("drain" | "undrain"), neighbour @ ..], Some(at)) => {
                    let dir = neighbour.first().map(dir_to).transpose()?;
                    logged.push((at, Logged::Drained { node: node as u16, dir, drained: *verb == "drain" }));
                }
                (["up", _], _) | (_, None) => {}
                _ => bail!("its form is unknown"),
            }
            Ok(())
        };
        // A daemon that was killed, or is still writing, may have left half a line.
        for line in log.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
            replay(line).with_context(|| format!("cannot understand the logged change {line:?}"))?;
        }
        logged.push((0, Logged::GuardDrops(guard_drops)));
        Ok(())
    }
}

fn hop_by(lab: &Lab, node: NodeIx, peer: &str) -> Result<Hop> {
    let dir = hosts::dir_of(&lab.scenario, node, peer);
    dir.map(|dir| lab.scenario.hop(dir)).with_context(|| format!("no tunnel is named {peer:?}"))
}

fn node_with_id(lab: &Lab, id: u16) -> Result<NodeIx> {
    let node = usize::from(id).checked_sub(1).filter(|&node| node < lab.scenario.nodes.len());
    node.with_context(|| format!("no node has the id {id}"))
}
