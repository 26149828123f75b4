//! Rules that refuse a sealed prefix unless the main table has a fitting route to it.
//!
//! They serve where the host has a way of its own to such a prefix, which may come or go while no daemon runs. There a
//! guard route would hide a LAN, and the seal cannot tell a new router from a new default gateway.

use ipnet::IpNet;
use neap_config::MAIN_TABLE;
use neap_packet::longest_default;

use super::message::{Found, PRIORITY, Rule};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Barrier {
    pub to: IpNet,
    /// The length of the LAN's prefix, if that is the way. Otherwise any route will do but a default route.
    pub lan: Option<u8>,
    /// It is only for what comes out of the overlay.
    pub is_inbound: bool,
}

impl Barrier {
    /// Those that an earlier run has left among the kernel's rules.
    pub(super) fn read(found: &[Found]) -> impl Iterator<Item = Self> {
        found.windows(2).filter(|pair| pair.iter().all(|it| it.ours && it.priority == PRIORITY)).filter_map(
            |pair| {
                let way = &pair[0].rule;
                let (to, length) = way.to.zip(way.longer_than)?;
                let lan =
                    (length != longest_default(to.addr().is_ipv4())).then_some(length.saturating_add(1));
                let barrier = Self { to, lan, is_inbound: way.from_device.is_some() };
                let rules = barrier.rules(way.from_device.as_deref().unwrap_or_default());
                pair.iter().zip(&rules).all(|(found, rule)| found.is(rule)).then_some(barrier)
            },
        )
    }

    pub(super) fn rules(&self, device: &str) -> [Rule; 2] {
        let longer_than =
            self.lan.map_or(longest_default(self.to.addr().is_ipv4()), |it| it.saturating_sub(1));
        let way = Rule { longer_than: Some(longer_than), ..Rule::lookup(MAIN_TABLE) };
        [way, Rule::refuse()].map(|it| Rule {
            to: Some(self.to),
            from_device: self.is_inbound.then(|| device.into()),
            ..it
        })
    }
}
