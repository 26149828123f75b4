//! Rules that refuse a sealed prefix unless the main table has a fitting route to it.
//!
//! They serve where the host has a way of its own to such a prefix, which may come or go while no daemon runs. There a
//! guard route would hide a LAN, and the seal cannot tell a new router from a new default gateway.

use ipnet::IpNet;
use neap_config::MAIN_TABLE;
use neap_packet::longest_default;
use serde::{Deserialize, Serialize};

use super::message::Rule;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Barrier {
    pub to: IpNet,
    /// The length of the LAN's prefix, if that is the way. Otherwise any route will do but a default route.
    pub lan: Option<u8>,
    /// It is only for what comes out of the overlay.
    pub is_inbound: bool,
}

impl Barrier {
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
