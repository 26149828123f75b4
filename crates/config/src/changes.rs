//! What a reload would change, and whether a running daemon can follow it.

use std::collections::BTreeMap;

use neap_api::text::Plain;

use crate::config::{Config, Metrics};
use crate::peer::PeerConfig;

impl Config {
    /// The differences from `old` in words, or why they need a restart.
    pub fn changes_from(&self, old: &Self) -> Result<Vec<String>, String> {
        // Naming every field makes a new one choose between the two lists.
        let Self {
            name,
            id,
            site,
            tags,
            addresses,
            announce,
            announce_via_default,
            announce_table,
            transit,
            drained,
            filter,
            ranges,
            seed_ranges,
            exit_check,
            table,
            metrics,
            device,
            mtu,
            is_mtu_set,
            copy_dscp,
            xdp,
            busy_poll,
            kernel_relay,
            classes,
            tenants,
            state_dir,
            control_socket,
            change_log,
            encryption,
            peers,
            seeds,
            seat,
            directed_peers: _,
            policy_keys,
            sealed,
            is_sealed_by_file,
            policy: _,
            carried: _,
            is_generated: _,
            version: _,
        } = self;
        let fixed = [
            ("id", *id != old.id),
            ("seat", *seat != old.seat),
            ("device", *device != old.device),
            ("listen_port", encryption.port != old.encryption.port),
            ("transit", *transit != old.transit),
            ("mtu", *mtu != old.mtu),
            (
                "TCP's segment size, which follows mtu only if that is written out,",
                *is_mtu_set != old.is_mtu_set,
            ),
            ("xdp", *xdp != old.xdp),
            ("busy_poll", *busy_poll != old.busy_poll),
            ("kernel_relay", *kernel_relay != old.kernel_relay),
            ("table", *table != old.table),
            ("metrics", *metrics != old.metrics),
            ("state_dir", *state_dir != old.state_dir),
            ("control_socket", *control_socket != old.control_socket),
            ("change_log", *change_log != old.change_log),
        ];
        if let Some((key, _)) = fixed.iter().find(|(_, changed)| *changed) {
            return Err(format!(
                "{key} cannot change while the daemon runs; put it back, or restart the daemon"
            ));
        }
        if let Metrics::At(at) = metrics
            && [old, self].map(|config| config.addresses.iter().any(|it| it.addr() == at.ip()))
                == [true, false]
        {
            return Err(format!(
                "metrics are served on {}, which is no longer in addresses; put it back, or change metrics too and \
                 restart the daemon",
                at.ip()
            ));
        }
        // An outdated file must not lift the revocations.
        if old.follows_policy() && !self.follows_policy() {
            return Err(
                "policy_keys cannot be removed while the daemon runs; put it back, or restart the daemon"
                    .into(),
            );
        }
        let free = [
            ("policy_keys", *policy_keys != old.policy_keys),
            ("sealed", (*sealed, *is_sealed_by_file) != (old.sealed, old.is_sealed_by_file)),
            ("seeds", *seeds != old.seeds),
            ("name", *name != old.name),
            ("site", *site != old.site),
            ("tags", *tags != old.tags),
            ("addresses", *addresses != old.addresses),
            ("announce", *announce != old.announce),
            ("announce_via_default", *announce_via_default != old.announce_via_default),
            ("announce_table", *announce_table != old.announce_table),
            ("the private key", encryption.key != old.encryption.key),
            ("drained", *drained != old.drained),
            ("copy_dscp", *copy_dscp != old.copy_dscp),
            ("classes", *classes != old.classes),
            ("tenants", *tenants != old.tenants),
            ("rekey_seconds", encryption.rekey != old.encryption.rekey),
            ("accept", filter.accept != old.filter.accept),
            ("accept_sources", filter.accept_sources != old.filter.accept_sources),
            ("may_announce", filter.origins != old.filter.origins),
            ("protect", filter.protect != old.filter.protect),
            ("ranges", *ranges != old.ranges),
            ("seed_ranges", *seed_ranges != old.seed_ranges && !self.seeds_in_force().is_empty()),
            ("exit_check", *exit_check != old.exit_check),
        ];
        let mut changes: Vec<_> =
            free.iter().filter(|it| it.1).map(|(key, _)| format!("changed {key}")).collect();
        let mut before: BTreeMap<_, &PeerConfig> = old.peers.iter().map(|peer| (&peer.name, peer)).collect();
        for peer in peers {
            match before.remove(&peer.name) {
                None => changes.push(format!("added peer {}", Plain(&peer.name))),
                Some(old) if old != peer => changes.push(format!("changed peer {}", Plain(&peer.name))),
                Some(_) => {}
            }
        }
        changes.extend(before.keys().map(|name| format!("removed peer {}", Plain(name))));
        Ok(changes)
    }
}
