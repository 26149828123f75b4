//! Finds the traffic that a drained node accepts, and that the node which takes its prefix over would refuse.
//!
//! An heir with the same tenants and the same trust in a sender refuses nothing more. Any other is asked about the
//! addresses that the sender uses.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;
use neap_api::control::errand::{Distrust, Errand, MOST_ADDRESS_PAIRS};
use neap_api::control::{self, Daemon};
use neap_api::map::FleetMap;

use super::questions::{MOST_LISTED, name};

/// An heir answers errands at a bounded rate, and is asked to measure tunnels next.
const MOST_QUESTIONS: usize = 16;
/// So many pairs of addresses fit a request.
const MOST_PAIRS: usize = 10;

/// A sender, and the node that would serve each prefix for it.
pub(super) type Heirs = (u16, BTreeMap<IpNet, u16>);

/// In words.
#[derive(Default)]
pub(super) struct Refusals {
    pub certain: Vec<String>,
    /// The heirs that are stricter than the drained node, or do not say, and that could not be asked about everything.
    pub possible: Vec<String>,
}

/// Traffic that would go to an heir which may be stricter.
struct Suspect<'a> {
    from: u16,
    heir: u16,
    servers: &'a BTreeMap<IpNet, u16>,
}

enum Finding {
    Accepted,
    Refused([IpAddr; 2]),
    Unknown,
}

fn suspects<'a>(daemon: &dyn Daemon, map: &FleetMap, me: u16, senders: &'a [Heirs]) -> Vec<Suspect<'a>> {
    let mut all = Vec::new();
    for &(from, ref servers) in senders {
        let heirs = BTreeSet::from_iter(servers.values().copied().filter(|it| ![me, from].contains(it)));
        all.extend(heirs.into_iter().map(|heir| Suspect { from, heir, servers }));
    }
    let nodes = Vec::from_iter(BTreeSet::from_iter(all.iter().flat_map(|it| [me, it.heir])));
    let ask = |&node: &u16| Some((node, control::ask_node(daemon, Some(node), Errand::Distrust).ok()?));
    let distrust: BTreeMap<_, Distrust> =
        control::for_each(daemon, &nodes, ask).into_iter().flatten().collect();
    let tenants = BTreeMap::from_iter(map.nodes.iter().filter_map(|it| Some((it.id, it.tenants.as_ref()?))));
    all.retain(|&Suspect { from, heir, .. }| {
        let has_other_tenants = tenants
            .get(&heir)
            .is_some_and(|its| [me, from].iter().all(|node| tenants.get(node) != Some(its)));
        has_other_tenants
            || distrust.get(&me).zip(distrust.get(&heir)).is_none_or(|(ours, its)| {
                !ours.unchecked.is_subset(&its.unchecked)
                    || its.refused.difference(&ours.refused).any(|it| it.0 == from)
            })
    });
    all
}

/// Puts at most so many `questions` to the heir.
fn examine(
    daemon: &dyn Daemon,
    me: u16,
    suspect: &Suspect<'_>,
    questions: usize,
) -> Result<Finding, control::Error> {
    let &Suspect { from, heir, servers } = suspect;
    let ask = |node, errand| control::ask_node::<Vec<[IpAddr; 2]>>(daemon, Some(node), errand);
    let mut pairs = ask(from, Errand::AddressPairs { node: me })?;
    let has_all = pairs.len() < MOST_ADDRESS_PAIRS;
    pairs.retain(|[_, destination]| {
        let longest =
            servers.iter().filter(|it| it.0.contains(destination)).max_by_key(|it| it.0.prefix_len());
        longest.is_some_and(|it| *it.1 == heir)
    });
    for pairs in pairs.chunks(MOST_PAIRS).take(questions) {
        let theirs = ask(heir, Errand::Refusals { from, pairs: pairs.to_vec() })?;
        let ours = ask(me, Errand::Refusals { from, pairs: theirs.clone() })?;
        if let Some(pair) = theirs.into_iter().find(|it| !ours.contains(it)) {
            return Ok(Finding::Refused(pair));
        }
    }
    Ok(if has_all && pairs.len() <= questions * MOST_PAIRS { Finding::Accepted } else { Finding::Unknown })
}

/// The heaviest `senders` come first.
pub(super) fn by_heirs(daemon: &dyn Daemon, map: &FleetMap, me: u16, senders: &[Heirs]) -> Refusals {
    let suspects = suspects(daemon, map, me, senders);
    let asked = &suspects[..suspects.len().min(MOST_QUESTIONS)];
    let mut findings =
        control::for_each(daemon, asked, |it| examine(daemon, me, it, MOST_QUESTIONS / asked.len()).ok())
            .into_iter();
    let Refusals { mut certain, mut possible } = Refusals::default();
    for it in &suspects {
        let (heir, from) = (name(map, it.heir), name(map, it.from));
        match findings.next().flatten() {
            Some(Finding::Accepted) => {}
            Some(Finding::Refused([source, destination])) => {
                certain.push(format!("{heir} would refuse what {from} sends from {source} to {destination}"));
            }
            Some(Finding::Unknown) | None => {
                possible.push(format!("{heir} may refuse some of what {from} sends"))
            }
        }
    }
    [&mut certain, &mut possible].into_iter().for_each(|it| it.truncate(MOST_LISTED));
    Refusals { certain, possible }
}
