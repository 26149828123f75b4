//! Follows what the shared networks send into the overlay, from a drained gateway to the other gateways.
//!
//! A network that no longer sends through the drained node may have turned to another gateway, or may have lost its way to
//! the overlay. Only its packets at another gateway tell the two apart.

use std::collections::BTreeSet;
use std::time::Duration;

use ipnet::IpNet;
use neap_api::control::errand::{Errand, Replies};
use neap_api::control::{self, Daemon, Error};

use super::shared::Shared;

/// Each look at the networks' traffic covers this long.
pub const LOOK: Duration = Duration::from_secs(1);
/// The networks are looked at so many times before a drain.
const LOOKS: u32 = 5;
/// Traffic that those looks have seen is missed after a pause that is longer than all of them.
const MISSED_AFTER: Duration = LOOK.saturating_mul(LOOKS + 1);
/// A daemon remembers a flow for this long after its last packet.
const REMEMBERED: Duration = Duration::from_micros(neap_packet::FORGET_AFTER.0);

type Networks = BTreeSet<IpNet>;

/// Traffic that was running before the drain, of which some must show at another gateway.
struct Awaited {
    networks: Networks,
    /// Its sources. Other machines of the networks may have been using the other gateway all along.
    sources: Networks,
}

/// The traffic that has yet to show at another gateway.
#[derive(Default)]
pub struct Sites {
    /// A network that sends steadily is awaited by itself. One that sends only now and then may well pause, so all networks
    /// of an IP version are also awaited together.
    awaited: Vec<Awaited>,
    /// The networks that had sent shortly before the looks, and not during them. They are done, or they send seldom.
    paused: Networks,
    /// Those of them that have sent through this node since the drain.
    resumed: Networks,
}

/// The networks whose machines have sent through that node, or else through this one, within that time. Some of those
/// machines' addresses are listed too.
fn entering(daemon: &dyn Daemon, node: Option<u16>, within: Duration) -> Result<Networks, Error> {
    control::ask_node(daemon, node, Errand::Entering { since_ms: within.as_millis() as u32 })
}

/// The same for the other gateways of these networks. One that does not answer proves nothing.
fn entering_elsewhere(
    daemon: &dyn Daemon,
    shared: &Shared,
    networks: &Networks,
    within: Duration,
) -> Networks {
    let singles = Networks::from_iter(networks.iter().copied().filter(is_single));
    let ask = |&node: &u16| {
        let mut listed = entering(daemon, Some(node), within).unwrap_or_default();
        // Version 0.5.0 leaves single addresses out of that answer, but names them among all that it sends from.
        if !singles.is_subset(&listed) {
            let sent: Vec<Replies> =
                control::ask_node(daemon, Some(node), Errand::Replies).unwrap_or_default();
            listed.extend(sent.iter().map(|sent| sent.prefix).filter(|prefix| singles.contains(prefix)));
        }
        listed
    };
    control::for_each(daemon, &shared.standbys_of(networks), ask).into_iter().flatten().collect()
}

fn is_single(prefix: &IpNet) -> bool {
    prefix.prefix_len() == prefix.max_prefix_len()
}

/// The shared networks whose machines have sent through this node within that time, as their router still leads here.
pub fn entering_here(daemon: &dyn Daemon, shared: &Shared, within: Duration) -> Result<Networks, Error> {
    match shared.prefixes().is_empty() {
        true => Ok(Networks::new()),
        false => Ok(&entering(daemon, None, within)? & shared.prefixes()),
    }
}

/// The single addresses among those `listed` that lie in the network.
fn sources(listed: &Networks, network: IpNet) -> impl Iterator<Item = IpNet> {
    let inside = listed.range(network..=network.broadcast().into()).copied();
    inside.filter(is_single)
}

impl Awaited {
    /// A network counts as a whole if one end lists none of its machines, as version 0.5.0 never does.
    fn shows_in(&self, elsewhere: &Networks) -> bool {
        let is_unlisted = |&network: &IpNet| {
            [&self.sources, elsewhere].iter().any(|listed| sources(listed, network).next().is_none())
        };
        !self.sources.is_disjoint(elsewhere) || self.networks.intersection(elsewhere).any(is_unlisted)
    }
}

impl Sites {
    /// Finds out which networks go on sending through this node. That takes some seconds, unless all are quiet.
    pub fn observe(daemon: &dyn Daemon, shared: &Shared) -> Result<Self, Error> {
        let lately = entering_here(daemon, shared, REMEMBERED)?;
        if lately.is_empty() {
            return Ok(Self::default());
        }
        let look = |_| {
            let began = daemon.now();
            daemon.sleep(LOOK);
            entering(daemon, None, daemon.now() - began)
        };
        let looks = (0..LOOKS).map(look).collect::<Result<Vec<_>, _>>()?;
        let elsewhere = entering_elsewhere(daemon, shared, shared.prefixes(), LOOK * LOOKS);
        Ok(Self::from_looks(shared.prefixes(), &lately, &looks, &elsewhere))
    }

    fn from_looks(shared: &Networks, lately: &Networks, looks: &[Networks], elsewhere: &Networks) -> Self {
        // The last packets of traffic that has just ended fall into the first look.
        let listed = Networks::from_iter(looks.iter().skip(1).flatten().copied());
        let (seen, only_here) = (&listed & shared, &listed - elsewhere);
        let paused = &(lately | &(&looks[0] & shared)) - &seen;
        let steady = seen.iter().filter(|network| looks.iter().all(|look| look.contains(network)));
        let (ipv4, ipv6) = seen.iter().partition(|network| network.addr().is_ipv4());
        let groups = steady.map(|&network| [network].into()).chain([ipv4, ipv6]);
        let awaited = groups.filter(|group: &Networks| !group.is_empty()).map(|networks| Awaited {
            sources: networks.iter().flat_map(|&network| sources(&only_here, network)).collect(),
            networks,
        });
        Self { awaited: awaited.collect(), paused, resumed: Networks::new() }
    }

    /// Goes on awaiting only the networks that are to be kept.
    pub fn retain(&mut self, keep: impl Fn(&IpNet) -> bool) {
        self.awaited.iter_mut().for_each(|group| group.networks.retain(&keep));
        self.awaited.retain(|group| !group.networks.is_empty());
        self.paused.retain(keep);
    }

    /// Whether there is no more to wait for. A network that has paused is waited for only until it `is_late`.
    pub fn are_settled(&self, is_late: bool) -> bool {
        self.awaited.is_empty() && (self.paused.is_empty() || is_late)
    }

    /// The networks that send seldom, have done so here since the drain, and have not done so at another gateway.
    pub fn resumed(&self) -> Networks {
        &self.resumed & &self.paused
    }

    /// Asks the other gateways what has entered there in the time `since_drain`. Gives the networks whose traffic has not,
    /// and that have fallen silent here too.
    pub fn find_silent(
        &mut self,
        daemon: &dyn Daemon,
        shared: &Shared,
        since_drain: Duration,
    ) -> Result<Networks, Error> {
        if self.are_settled(false) {
            return Ok(Networks::new());
        }
        let networks = self.awaited.iter().flat_map(|group| &group.networks).chain(&self.paused).copied();
        let elsewhere = entering_elsewhere(daemon, shared, &networks.collect(), since_drain);
        self.awaited.retain(|group| !group.shows_in(&elsewhere));
        self.paused.retain(|network| !elsewhere.contains(network));
        self.resumed.extend(entering_here(daemon, shared, since_drain)?);
        let here = entering_here(daemon, shared, MISSED_AFTER)?;
        let groups = self.awaited.iter().map(|group| &group.networks);
        Ok(groups.filter(|networks| networks.is_disjoint(&here)).flatten().copied().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steady_network_must_show_itself_and_of_the_others_one_for_each_ip_version() {
        let all @ [steady, ended, rare, rarer, ipv6] =
            ["10.1.0.0/24", "10.2.0.0/24", "10.3.0.0/24", "10.4.0.0/24", "fd00::/64"]
                .map(|text| text.parse::<IpNet>().unwrap());
        let looks = [[steady, ended, rare].into(), [steady, rare, ipv6].into(), [steady, rarer].into()];
        let sites = Sites::from_looks(&all.into(), &Networks::new(), &looks, &Networks::new());
        let groups: [Networks; 3] = [[steady].into(), [steady, rare, rarer].into(), [ipv6].into()];
        assert!(sites.awaited.iter().map(|group| &group.networks).eq(&groups));
        assert_eq!(sites.paused, [ended].into());
    }
}
