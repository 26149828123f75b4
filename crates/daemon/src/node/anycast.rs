//! Connections to anycast addresses: those that enter here outlast a restart, and a drain can wait for those that end here.

use std::net::IpAddr;
use std::os::unix::fs::FileExt;

use neap_api::control::Connections;
use neap_core::{NodeId, Time};
use neap_packet::SavedAnycast;

use super::Node;

impl Node {
    /// Leaves the host's sockets to be counted by another thread.
    pub(super) fn connections(&self, now: Time) -> Connections {
        let own = self.directory.table().anycast_choices().filter(|&(_, node)| node == self.config.id);
        let quiet = now - self.plane.traffic.connections.last_served().max(self.started);
        Connections {
            addresses: own.map(|(address, _)| address).collect(),
            open: 0,
            quiet_s: quiet.as_secs(),
        }
    }

    /// `mirrored` is the last run's mirror of its connections, if its keeper still had it.
    pub(super) fn resume_anycast(&mut self, now: Time, mirrored: Option<&[u8]>) {
        let notes = self.notes.clone();
        // The file is in memory, so this waits for no disk.
        let write = move |offset, bytes: &[u8]| drop(notes.connections.write_all_at(bytes, offset));
        self.plane.traffic.connections.mirror_to(write);
        self.kernel.store.with(|state| {
            let former = |address: IpAddr| {
                let mut nodes = state.nodes.iter().filter(|(_, known)| !known.unreachable);
                let (id, _) = nodes.find(|(_, known)| known.prefixes.contains(&address.into()))?;
                id.parse().ok().map(NodeId)
            };
            if let Some(mirrored) = mirrored {
                SavedAnycast::complete(&mut state.anycast, mirrored, former);
            }
            if !self.kernel.restarted {
                state.anycast.values_mut().for_each(SavedAnycast::close);
            }
            self.directory.restore(now, &state.anycast);
            self.plane.traffic.connections.restore(now, &state.anycast);
        });
    }

    pub(super) fn remember_anycast(&self, is_last: bool) {
        let saved = self.plane.traffic.connections.save(self.directory.table(), is_last);
        self.kernel.store.with(|state| state.anycast = saved);
    }

    /// A daemon that is killed saves nothing, so the state is saved whenever an address has got another node.
    pub(super) fn save_anycast(&self) {
        if !self.kernel.store.with(|state| SavedAnycast::is_current(&state.anycast, self.directory.table())) {
            self.remember_anycast(false);
            self.kernel.save();
        }
    }
}
