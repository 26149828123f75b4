//! Prefixes that several nodes announce. The choice among those nodes outlasts a restart, and so does the node of each
//! connection that enters here.

use std::collections::BTreeMap;
use std::net::IpAddr;

use ipnet::IpNet;
use neap_core::{NodeId, Time};
use neap_packet::{Directory, SavedAnycast};

use crate::context::Context;
use crate::saved::Update;

/// Its fields are as the state has them.
pub struct Anycast {
    chosen: BTreeMap<IpNet, u16>,
    standbys: BTreeMap<IpNet, u16>,
    connections: BTreeMap<IpAddr, SavedAnycast>,
}

impl Anycast {
    pub fn new(
        chosen: BTreeMap<IpNet, u16>,
        standbys: BTreeMap<IpNet, u16>,
        connections: BTreeMap<IpAddr, SavedAnycast>,
    ) -> Self {
        Self { chosen, standbys, connections }
    }

    pub fn resume_choices(&self, directory: &mut Directory) {
        for (&prefix, &node) in &self.chosen {
            directory.resume_choice(prefix, NodeId(node));
        }
    }

    /// Takes up the standbys that still have connections in the last run's mirror.
    pub fn resume_standbys(&self, cx: &Context, now: Time, directory: &mut Directory, mirror: &[u8]) {
        let in_use = cx.plane.traffic.resume_diverted(now, mirror);
        for (&prefix, &node) in self.standbys.iter().filter(|it| in_use.contains(&NodeId(*it.1))) {
            directory.resume_standby(now, prefix, NodeId(node));
        }
    }

    /// Adds the connections that only the last run's mirror has. `owner` gives the node that had an address then.
    pub fn complete_connections(&mut self, mirror: &[u8], owner: impl Fn(IpAddr) -> Option<NodeId>) {
        SavedAnycast::complete(&mut self.connections, mirror, owner);
    }

    pub fn resume_connections(
        &mut self,
        cx: &mut Context,
        now: Time,
        directory: &mut Directory,
        is_restart: bool,
    ) {
        if !is_restart {
            self.connections.values_mut().for_each(SavedAnycast::close);
        }
        directory.restore(now, &self.connections);
        cx.plane.traffic.connections.restore(now, &self.connections);
        cx.out.update(Update::Anycast(self.connections.clone()));
    }

    /// Says whether any has changed. Unless the daemon `is_steady`, a network without a node keeps the one that it had.
    pub fn remember_choices(&mut self, cx: &mut Context, directory: &Directory, is_steady: bool) -> bool {
        let mut remember = |saved: &mut BTreeMap<_, _>, present: BTreeMap<_, NodeId>, update: fn(_) -> _| {
            let mut nodes = if is_steady { BTreeMap::new() } else { saved.clone() };
            nodes.extend(present.into_iter().map(|(prefix, node)| (prefix, node.0)));
            let has_changed = nodes != *saved;
            if has_changed {
                cx.out.update(update(nodes.clone()));
                *saved = nodes;
            }
            has_changed
        };
        remember(&mut self.chosen, directory.choices().collect(), Update::Chosen)
            | remember(&mut self.standbys, directory.standbys().collect(), Update::Standbys)
    }

    pub fn remember_connections(&mut self, cx: &mut Context, directory: &Directory, is_last: bool) {
        self.connections = cx.plane.traffic.connections.save(directory.table(), is_last);
        cx.out.update(Update::Anycast(self.connections.clone()));
    }

    /// A daemon that is killed saves nothing, so the state is saved whenever an address has got another node.
    pub fn save_if_moved(&mut self, cx: &mut Context, directory: &Directory) {
        if !SavedAnycast::is_current(&self.connections, directory.table()) {
            self.remember_connections(cx, directory, false);
            cx.out.save();
        }
    }
}
