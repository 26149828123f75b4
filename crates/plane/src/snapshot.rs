//! What the control thread publishes. A forwarding thread loads one snapshot for each batch.

use std::net::IpAddr;
use std::sync::Arc;

use neap_config::Config;
use neap_core::{NodeId, Rate, Table, Time};
use neap_packet::{PrefixTable, Stamp, View};
use neap_sealing::Keyring;

use crate::awaited::Awaited;
use crate::tunnel::Tunnels;

/// All that packets are forwarded by. Its parts change at different rates, so each is shared by itself.
#[derive(Clone)]
pub struct Snapshot {
    pub table: Table,
    pub prefixes: Arc<PrefixTable>,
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
            tunnels: Arc::default(),
            addresses: config.addresses.iter().map(|address| address.addr()).collect(),
            // An operator may have fitted `mtu` to a tunnel exactly, so TCP leaves room for a stamp and its length byte.
            tcp_mtu: config.tcp_mtu.min(config.mtu - 1 - Stamp::SIZE as u16),
            awaited: Arc::default(),
            keys: None,
        }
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
    fn tcp_leaves_room_for_a_stamp_within_the_mtu() {
        let tcp_mtu = |line: &str| {
            let text = format!("name = 'a'\nid = 1\naddresses = ['10.9.0.1']\n{line}");
            Snapshot::empty(&Config::parse("neap.toml".as_ref(), &text).unwrap()).tcp_mtu
        };
        assert_eq!(["", "mtu = 1400"].map(tcp_mtu), [1320, 1392]);
    }
}
