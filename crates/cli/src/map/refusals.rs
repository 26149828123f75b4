//! Finds the traffic that a gateway accepts, and that the one which gets it after a drain would refuse.
//!
//! An heir is asked about the addresses that the sender uses. One with the same tenants and the same trust in that sender
//! can only take a destination for a third node's, so a sample is enough for it.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use neap_api::control::errand::{Distrust, Errand, FlowEnds, MOST_ADDRESS_PAIRS, UNKNOWN_VNI};
use neap_api::control::{self, Daemon};
use neap_api::map::FleetMap;

use super::questions::MOST_LISTED;

/// An heir answers errands at a bounded rate, and is asked to measure tunnels next.
const MOST_QUESTIONS: usize = 16;
/// It gets so many questions if no heir is stricter.
const SAMPLES: usize = 4;
/// So many pairs of addresses fit a request.
const MOST_PAIRS: usize = 9;

/// One sender's traffic that changes its gateway.
pub(super) struct Succession {
    pub from: u16,
    pub gateway: u16,
    /// The node that gets it now. That is its heir, if it has changed already.
    pub receiver: u16,
    /// The node that is to serve each of the gateway's prefixes.
    pub servers: BTreeMap<IpNet, u16>,
}

/// In words.
#[derive(Default)]
pub(super) struct Refusals {
    pub certain: Vec<String>,
    /// The heirs that are stricter than the present gateway, or do not say, and that could not be asked about everything.
    pub possible: Vec<String>,
    /// The senders and heirs of all traffic that has not been found to be accepted.
    pub ends: BTreeSet<[u16; 2]>,
}

/// Traffic that would go to one heir.
struct Suspect<'a> {
    heir: u16,
    has_tenants: bool,
    may_be_stricter: bool,
    traffic: &'a Succession,
}

enum Finding {
    Accepted,
    Refused(FlowEnds),
    Unknown,
}

fn suspects<'a>(daemon: &dyn Daemon, map: &FleetMap, senders: &'a [Succession]) -> Vec<Suspect<'a>> {
    let tenants = BTreeMap::from_iter(map.nodes.iter().filter_map(|it| Some((it.id, it.tenants.as_ref()?))));
    let mut all = Vec::new();
    for traffic in senders {
        let heirs =
            traffic.servers.values().copied().filter(|it| ![traffic.gateway, traffic.from].contains(it));
        all.extend(BTreeSet::from_iter(heirs).into_iter().map(|heir| Suspect {
            heir,
            has_tenants: tenants.contains_key(&heir),
            may_be_stricter: true,
            traffic,
        }));
    }
    let nodes = Vec::from_iter(BTreeSet::from_iter(all.iter().flat_map(|it| [it.traffic.gateway, it.heir])));
    let ask = |&node: &u16| Some((node, control::ask_node(daemon, Some(node), Errand::Distrust).ok()?));
    let distrust: BTreeMap<_, Distrust> =
        control::for_each(daemon, &nodes, ask).into_iter().flatten().collect();
    for suspect in &mut all {
        let (heir, &Succession { from, gateway, .. }) = (suspect.heir, suspect.traffic);
        let has_other_tenants = tenants
            .get(&heir)
            .is_some_and(|its| [gateway, from].iter().all(|node| tenants.get(node) != Some(its)));
        suspect.may_be_stricter = has_other_tenants
            || distrust.get(&gateway).zip(distrust.get(&heir)).is_none_or(|(ours, its)| {
                !ours.unchecked.is_subset(&its.unchecked)
                    || its.refused.difference(&ours.refused).any(|it| it.0 == from)
            });
    }
    all.sort_by_key(|it| !it.may_be_stricter);
    all
}

/// Puts at most so many `questions` to the heir.
fn examine(daemon: &dyn Daemon, suspect: &Suspect<'_>, questions: usize) -> Result<Finding, control::Error> {
    let &Suspect { heir, has_tenants, traffic, .. } = suspect;
    let &Succession { from, gateway, receiver, ref servers, .. } = traffic;
    let ask = |node, errand| control::ask_node::<Vec<FlowEnds>>(daemon, Some(node), errand);
    let mut pairs = ask(from, Errand::AddressPairs { node: receiver })?;
    let has_all = pairs.len() < MOST_ADDRESS_PAIRS;
    pairs.retain(|([_, destination], _)| {
        let longest =
            servers.iter().filter(|it| it.0.contains(destination)).max_by_key(|it| it.0.prefix_len());
        longest.is_some_and(|it| *it.1 == heir)
    });
    let has_all = has_all && !(has_tenants && pairs.iter().any(|it| it.1 == Some(UNKNOWN_VNI)));
    for pairs in pairs.chunks(MOST_PAIRS).take(questions) {
        let theirs = ask(heir, Errand::Refusals { from, pairs: pairs.to_vec() })?;
        let ours = ask(gateway, Errand::Refusals { from, pairs: theirs.clone() })?;
        if let Some(pair) = theirs.into_iter().find(|it| !ours.contains(it)) {
            return Ok(Finding::Refused(pair));
        }
    }
    let has_all = has_all && pairs.len() <= questions * MOST_PAIRS;
    Ok(if has_all { Finding::Accepted } else { Finding::Unknown })
}

/// The heaviest `senders` come first.
pub(super) fn by_heirs(daemon: &dyn Daemon, map: &FleetMap, senders: &[Succession]) -> Refusals {
    let suspects = suspects(daemon, map, senders);
    let stricter = suspects.iter().filter(|it| it.may_be_stricter).count();
    let (heirs, questions) =
        if stricter > 0 { (stricter, MOST_QUESTIONS) } else { (suspects.len(), SAMPLES) };
    let asked = &suspects[..heirs.min(questions)];
    let mut findings =
        control::for_each(daemon, asked, |it| examine(daemon, it, questions / asked.len()).ok()).into_iter();
    let Refusals { mut certain, mut possible, mut ends } = Refusals::default();
    for it in &suspects {
        let (heir, from) = (map.name(it.heir), map.name(it.traffic.from));
        match findings.next().flatten() {
            Some(Finding::Accepted) => continue,
            Some(Finding::Refused(([source, destination], vni))) => {
                let vni = vni.map(|it| format!(" with VNI {it}")).unwrap_or_default();
                certain.push(format!(
                    "{heir} would refuse what {from} sends from {source} to {destination}{vni}"
                ));
            }
            // A sample is enough for a check, but explains no refusals that the counts show.
            Some(Finding::Unknown) | None if !it.may_be_stricter => {}
            Some(Finding::Unknown) | None => {
                possible.push(format!("{heir} may refuse some of what {from} sends"))
            }
        }
        ends.insert([it.traffic.from, it.heir]);
    }
    [&mut certain, &mut possible].into_iter().for_each(|it| it.truncate(MOST_LISTED));
    Refusals { certain, possible, ends }
}
