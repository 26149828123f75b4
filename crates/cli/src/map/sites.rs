//! Follows what the shared networks send into the overlay, from a drained gateway to the other gateways.
//!
//! A network that no longer sends through the drained node may have turned to another gateway, or may have lost its way to
//! the overlay. Only its packets at another gateway tell the two apart.

use std::collections::BTreeSet;
use std::time::Duration;

use ipnet::IpNet;
use neap_api::control::errand::Errand;
use neap_api::control::{self, Daemon, Error};

use super::shared::Shared;

/// Each look at the networks' traffic covers this long.
pub const LOOK: Duration = Duration::from_secs(1);
/// The networks are looked at so many times before a drain.
const LOOKS: u32 = 5;
/// Traffic that those looks have seen is missed after a pause that is longer than all of them.
const MISSED_AFTER: Duration = LOOK.saturating_mul(LOOKS + 1);

type Networks = BTreeSet<IpNet>;

/// The traffic that has yet to show at another gateway.
#[derive(Default)]
pub struct Sites {
    /// Of each group, one network must show. A network that sends steadily is a group by itself. One that sends only now
    /// and then may well pause, so all networks of an IP version are a group too.
    awaited: BTreeSet<Networks>,
}

/// The networks whose machines have sent through that node, or else through this one, within that time.
fn entering(daemon: &dyn Daemon, node: Option<u16>, within: Duration) -> Result<Networks, Error> {
    control::ask_node(daemon, node, Errand::Entering { since_ms: within.as_millis() as u32 })
}

/// The shared networks whose machines have sent through this node within that time, as their router still leads here.
pub fn entering_here(daemon: &dyn Daemon, shared: &Shared, within: Duration) -> Result<Networks, Error> {
    match shared.prefixes().is_empty() {
        true => Ok(Networks::new()),
        false => Ok(&entering(daemon, None, within)? & shared.prefixes()),
    }
}

impl Sites {
    /// Finds out which networks go on sending through this node. That takes some seconds, unless all are quiet.
    pub fn observe(daemon: &dyn Daemon, shared: &Shared) -> Result<Self, Error> {
        if entering_here(daemon, shared, MISSED_AFTER)?.is_empty() {
            return Ok(Self::default());
        }
        let look = |_| {
            let began = daemon.now();
            daemon.sleep(LOOK);
            entering_here(daemon, shared, daemon.now() - began)
        };
        Ok(Self::from_looks(&(0..LOOKS).map(look).collect::<Result<Vec<_>, _>>()?))
    }

    fn from_looks(looks: &[Networks]) -> Self {
        // The last packets of traffic that has just ended fall into the first look.
        let seen = Networks::from_iter(looks.iter().skip(1).flatten().copied());
        let steady = seen.iter().filter(|network| looks.iter().all(|look| look.contains(network)));
        let (ipv4, ipv6) = seen.iter().partition(|network| network.addr().is_ipv4());
        let groups = steady.map(|&network| [network].into()).chain([ipv4, ipv6]);
        Self { awaited: groups.filter(|group: &Networks| !group.is_empty()).collect() }
    }

    /// Goes on awaiting only the networks that are to be kept.
    pub fn retain(&mut self, keep: impl Fn(&IpNet) -> bool) {
        let groups = std::mem::take(&mut self.awaited).into_iter();
        let groups = groups.map(|group| Networks::from_iter(group.into_iter().filter(&keep)));
        self.awaited = groups.filter(|group| !group.is_empty()).collect();
    }

    pub fn have_moved(&self) -> bool {
        self.awaited.is_empty()
    }

    /// Asks the other gateways what has entered there in the time `since_drain`. Gives the networks that have not, and
    /// that have fallen silent here too. A gateway that does not answer proves nothing.
    pub fn find_silent(
        &mut self,
        daemon: &dyn Daemon,
        shared: &Shared,
        since_drain: Duration,
    ) -> Result<Networks, Error> {
        if self.have_moved() {
            return Ok(Networks::new());
        }
        let gateways = shared.standbys_of(&self.awaited.iter().flatten().copied().collect());
        let answers = control::for_each(daemon, &gateways, |&node| entering(daemon, Some(node), since_drain));
        let moved = Networks::from_iter(answers.into_iter().flatten().flatten());
        self.awaited.retain(|group| group.is_disjoint(&moved));
        let here = entering_here(daemon, shared, MISSED_AFTER)?;
        Ok(self.awaited.iter().filter(|group| group.is_disjoint(&here)).flatten().copied().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steady_network_must_show_itself_and_of_the_others_one_for_each_ip_version() {
        let [steady, ended, rare, rarer, ipv6] =
            ["10.1.0.0/24", "10.2.0.0/24", "10.3.0.0/24", "10.4.0.0/24", "fd00::/64"]
                .map(|text| text.parse::<IpNet>().unwrap());
        let looks = [[steady, ended, rare].into(), [steady, rare, ipv6].into(), [steady, rarer].into()];
        let groups = [[steady].into(), [steady, rare, rarer].into(), [ipv6].into()];
        assert_eq!(Sites::from_looks(&looks).awaited, groups.into());
    }
}
