//! What the control thread publishes. A forwarding thread loads one snapshot for each batch.

use std::net::IpAddr;
use std::sync::Arc;

use neap_config::Config;
use neap_core::Table;
use neap_packet::{PrefixTable, View};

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
    pub mtu: u16,
    pub awaited: Arc<Awaited>,
}

impl Snapshot {
    /// That of a node with no tunnels and no routes.
    pub fn empty(config: &Config) -> Self {
        Self {
            table: Table::new(config.id),
            prefixes: Arc::default(),
            tunnels: Arc::default(),
            addresses: config.addresses.iter().map(|address| address.addr()).collect(),
            tcp_mtu: config.tcp_mtu,
            mtu: config.mtu,
            awaited: Arc::default(),
        }
    }

    pub(crate) fn view(&self) -> View<'_> {
        View {
            table: &self.table,
            prefixes: &self.prefixes,
            addresses: &self.addresses,
            tcp_mtu: self.tcp_mtu,
            mtu: self.mtu,
        }
    }
}
