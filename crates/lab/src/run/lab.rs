//! What all the threads of a run share.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use neap_scenario::{Nanos, Scenario};

use super::directory::Directory;
use super::parts::coordinator::Coordinator;
use super::parts::division::Division;
use super::parts::endpoint::Transport;
use super::{
    bulk, clock, hosts, node_keys, outage_probes, paths, probing, records, restarts, sealed, seating,
    tallies, uplinks, wiretap,
};

/// What all the threads of a part share. It lasts until the process ends.
pub struct Lab {
    pub scenario: Scenario,
    pub probing: probing::Probing,
    pub cores: usize,
    /// Only the user's commands need IPv4. It doubles the routes, which all nodes install under one kernel lock.
    pub with_ipv4: bool,
    pub coordinator: &'static Coordinator,
    pub division: Division,
    pub seating: seating::Seating,
    pub transport: Transport,
    pub clock: clock::Clock,
    pub bulk: bulk::Bulk,
    pub restarts: restarts::Restarts,
    pub hosts: hosts::Hosts,
    pub uplinks: uplinks::Uplinks,
    /// There is one if the daemons are to find tunnels, or to seal.
    pub directory: Option<Directory>,
    pub keys: node_keys::NodeKeys,
    /// There is one if the peers are encrypted.
    pub wiretap: Option<wiretap::Wiretap>,
    /// There is one if the fleet seals from end to end.
    pub follower: Option<sealed::follower::Follower>,
    pub paths: paths::Paths,
    pub inbox: records::Inbox,
    pub outage_probes: outage_probes::OutageProbes,
    pub progress: Mutex<tallies::Carried>,
    pub trials_lost_by_chance: AtomicUsize,
    /// The scenario is over, and only probes still under way remain to be recorded.
    pub observed: AtomicBool,
    /// The shapers and clients may stop.
    pub finished: AtomicBool,
}

impl Lab {
    /// Whether a time on the clock lies within the scenario.
    pub fn is_measured(&self, at: Nanos) -> bool {
        self.clock.zero().is_some_and(|zero| (zero..zero + self.scenario.duration).contains(&at))
    }
}
