//! What a command asks of the whole fleet: censuses, and measurements of tunnels.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use neap_api::control::errand::{Errand, Measured, Suspect};
use neap_api::control::{self, Daemon, Error, Request};
use neap_api::map::{FleetMap, Tunnel};
use neap_config::policy::Policy;
use neap_pool::Seat;

use crate::check::Check;

/// A census ends within 10 s, and may have to wait for two others.
const CENSUS_TIMEOUT: Duration = Duration::from_secs(35);
/// So many of the heaviest senders stand for all at another node, whose answer must be short.
pub(super) const FAR_SENDERS: usize = 400;
/// So many findings of one kind are put into words.
pub(super) const MOST_LISTED: usize = 10;

/// A tunnel's sender and link.
pub(super) type Key = (u16, Option<u16>);

pub(super) fn key(tunnel: &Tunnel) -> Key {
    (tunnel.from_id, tunnel.link)
}

pub fn census(daemon: &dyn Daemon, flows: bool) -> Result<FleetMap, Error> {
    control::ask(daemon, &Request::Map { local: false, flows }, CENSUS_TIMEOUT)
}

/// What each of these nodes suspects of being dark.
pub(super) fn suspects(
    daemon: &dyn Daemon,
    map: &FleetMap,
    nodes: impl Iterator<Item = u16>,
    check: &mut Check,
) -> BTreeSet<(u16, Suspect)> {
    let answers =
        check.ask::<Vec<Suspect>>(daemon, map, nodes, &Errand::Suspects, "which paths are dark for them");
    answers.into_iter().flat_map(|(node, all)| all.into_iter().map(move |it| (node, it))).collect()
}

/// Has each tunnel measured up to its rate. A node does one at a time.
pub fn measure<'a>(
    daemon: &dyn Daemon,
    wanted: &[(&'a Tunnel, f64)],
) -> Vec<(&'a Tunnel, Result<Measured, Error>)> {
    one_at_each_sender(daemon, wanted, |from, link, up_to_mbit| {
        control::ask_node(daemon, Some(from), Errand::Measure { link, up_to_mbit })
    })
}

/// Calls `test` with each tunnel's sender, link and rate. Different senders' tunnels are tested at the same time.
pub(super) fn one_at_each_sender<'a, T: Send>(
    daemon: &dyn Daemon,
    wanted: &[(&'a Tunnel, f64)],
    test: impl Fn(u16, u16, f64) -> Result<T, Error> + Sync,
) -> Vec<(&'a Tunnel, Result<T, Error>)> {
    let mut by_sender = BTreeMap::<_, Vec<_>>::new();
    wanted.iter().for_each(|it| by_sender.entry(it.0.from_id).or_default().push(*it));
    let one = |&(tunnel, mbit): &(&'a Tunnel, f64)| {
        let link =
            tunnel.link.ok_or_else(|| Error::Refused("its sender has not said which link it is".into()));
        (tunnel, link.and_then(|link| test(tunnel.from_id, link, mbit)))
    };
    let senders: Vec<_> = by_sender.into_values().collect();
    control::for_each(daemon, &senders, |tunnels| Vec::from_iter(tunnels.iter().map(one)))
        .into_iter()
        .flatten()
        .collect()
}

/// The seats of the members that are present, under the policy that the daemon holds.
pub fn seats(daemon: &dyn Daemon, held: &Policy) -> Result<Vec<Seat>, Error> {
    if held.pools.is_empty() {
        return Ok(Vec::new());
    }
    let texts: Vec<String> = control::ask(daemon, &Request::Seats, control::DEFAULT_TIMEOUT)?;
    Ok(texts.iter().filter_map(|it| Seat::parse(it)).filter(Seat::is_authentic).collect())
}
