//! What the control thread publishes. A forwarding thread loads one snapshot for each batch.

use std::net::IpAddr;
use std::sync::Arc;

use neap_config::{Config, NARROW_MTU};
use neap_core::{NodeId, Rate, Table, Time};
use neap_packet::{PrefixTable, Rulebook, Stamp, View, sealed};
use neap_sealing::Keyring;

use crate::awaited::Awaited;
use crate::tunnel::Tunnels;

/// All that packets are forwarded by. Its parts change at different rates, so each is shared by itself.
#[derive(Clone)]
pub struct Snapshot {
    pub table: Table,
    pub prefixes: Arc<PrefixTable>,
    pub rules: Arc<Rulebook>,
    pub tunnels: Arc<Tunnels>,
    pub addresses: Arc<[IpAddr]>,
    pub tcp_mtu: u16,
    pub awaited: Arc<Awaited>,
    pub keys: Option<Arc<Keyring>>,
}

impl Snapshot {
    /// That of a node with no tunnels and no routes.
    pub fn empty(config: &Config) -> Self {
        Self {
            table: Table::new(config.id),
            prefixes: Arc::default(),
            rules: Arc::default(),
            tunnels: Arc::default(),
            addresses: config.addresses.iter().map(|address| address.addr()).collect(),
            tcp_mtu: Self::tcp_mtu(config),
            awaited: Arc::default(),
            keys: None,
        }
    }

    /// The size of packets to which TCP's handshakes are clamped. An operator may have fitted `mtu` to a tunnel exactly, so
    /// TCP leaves room for a stamp, its length byte and any seal.
    pub fn tcp_mtu(config: &Config) -> u16 {
        let room = 1 + Stamp::SIZE + if config.sealed { sealed::OVERHEAD } else { 0 };
        if config.is_mtu_set { config.mtu - room as u16 } else { NARROW_MTU }
    }

    /// If the route's first tunnel is offered more than its pace, the rate from which a flow is to blame.
    pub(crate) fn blamed_rate(&self, now: Time, dest: NodeId) -> Option<Rate> {
        let link = self.table.next_hop(dest)?;
        let pace = self.table.pace(link)?;
        Some(pace * self.tunnels.get(link)?.meter.backlog.blamed_share(now)?)
    }

    pub(crate) fn view(&self) -> View<'_> {
        View {
            table: &self.table,
            prefixes: &self.prefixes,
            rules: &self.rules,
            addresses: &self.addresses,
            tcp_mtu: self.tcp_mtu,
            keys: self.keys.as_deref(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tcp_leaves_room_for_a_stamp_and_a_seal_within_the_mtu() {
        let tcp_mtu = |(line, sealed): (&str, bool)| {
            let text = format!("name = 'a'\nid = 1\naddresses = ['10.9.0.1']\n{line}");
            Snapshot::tcp_mtu(&Config { sealed, ..Config::parse("neap.toml".as_ref(), &text).unwrap() })
        };
        assert_eq!(
            [("", false), ("", true), ("mtu = 1400", false), ("mtu = 1400", true)].map(tcp_mtu),
            [1320, 1320, 1392, 1370]
        );
    }
}
