//! Safe restart: a node that has restarted carries no transit until it has heard fresh announcements.
//!
//! It relays to a neighbour only after a control round trip with it and, where they can be seen, announcements from it.
//! It offers transit only once it has the whole table of every neighbour that nothing kept from sending one. That is
//! decided from the scenario and the loads, so no timeout excuses a node.

use neap_scenario::{DirIx, MILLISECOND, Nanos, NodeIx, Scenario};

use crate::room::Fullness;
use crate::tally::Tally;
use crate::terms::{FULL, NOTICING};
use crate::timeline::Timeline;
use crate::{Heard, Mode};

const NEVER: Nanos = Nanos::MAX;
/// No path over land, sea or one satellite takes this long one way. A node cannot tell a neighbour beyond it from a
/// dead one, and Repair does not let it wait for those.
const OUT_OF_REACH: Nanos = 400 * MILLISECOND;
/// No control packet is larger.
const LARGEST_PACKET: usize = 1500;

/// What has passed over one of a node's tunnels since it restarted, and when.
#[derive(Clone, Copy)]
struct Contact {
    started: Nanos,
    /// When the node's first control packet reached the neighbour.
    noticed: Nanos,
    /// When the first control packet that the neighbour sent after that came back.
    answered: Nanos,
    routes: Nanos,
    table: Nanos,
}

/// A node's first transit after a restart.
struct Opening {
    node: NodeIx,
    started: Nanos,
    at: Nanos,
    heard_any: bool,
    /// The tunnels over which no whole table had come.
    missing: Vec<DirIx>,
}

pub struct Restarts<'a> {
    scenario: &'a Scenario,
    sees_announcements: bool,
    /// By the direction that leads away from the restarted node.
    contacts: Vec<Option<Contact>>,
    /// For each node, when it restarted, unless it has carried transit since.
    closed_since: Vec<Option<Nanos>>,
    openings: Vec<Opening>,
    pub count: u64,
}

impl<'a> Restarts<'a> {
    pub fn new(scenario: &'a Scenario, mode: Mode) -> Self {
        Self {
            scenario,
            sees_announcements: mode == Mode::Sim,
            contacts: vec![None; scenario.dirs()],
            closed_since: vec![None; scenario.nodes.len()],
            openings: Vec::new(),
            count: 0,
        }
    }

    /// `answered` is when its round trips count as made, if it needs none.
    pub fn add(&mut self, node: NodeIx, at: Nanos, answered: Option<Nanos>) {
        self.count += 1;
        self.closed_since[node] = self.sees_announcements.then_some(at);
        let (answered, routes) =
            (answered.unwrap_or(NEVER), if self.sees_announcements { NEVER } else { at });
        for &(_, dir) in &self.scenario.nodes[node].links {
            self.contacts[dir] =
                Some(Contact { started: at, noticed: NEVER, answered, routes, table: NEVER });
        }
    }

    pub fn control_packet(&mut self, dir: DirIx, sent: Nanos, arrives: Nanos) {
        if let Some(contact) = self.contacts[dir].as_mut().filter(|contact| sent >= contact.started) {
            contact.noticed = contact.noticed.min(arrives);
        }
        if let Some(contact) = self.contacts[dir ^ 1].as_mut().filter(|contact| sent >= contact.noticed) {
            contact.answered = contact.answered.min(arrives);
        }
    }

    pub fn heard(&mut self, dir: DirIx, at: Nanos, heard: Heard) {
        if let Some(contact) = &mut self.contacts[dir] {
            contact.routes = contact.routes.min(at);
            contact.table = contact.table.min(if heard == Heard::Table { at } else { NEVER });
        }
    }

    /// What the sender of `dir` should have had, and had not, before it relayed there.
    pub fn lacks(&self, dir: DirIx, at: Nanos) -> Option<&'static str> {
        let contact = self.contacts[dir].filter(|contact| contact.started <= at)?;
        let round_trip = (at < contact.answered).then_some("a round trip with it");
        round_trip.or((at < contact.routes).then_some("fresh announcements from it"))
    }

    /// The node offers transit, or relays.
    pub fn open(&mut self, node: NodeIx, at: Nanos) {
        let Some(started) = self.closed_since[node].take() else { return };
        let dirs = self.scenario.nodes[node].links.iter().map(|link| link.1);
        let contacts = dirs.filter_map(|dir| Some((dir, self.contacts[dir]?)));
        let heard_any = contacts.clone().any(|(_, contact)| contact.routes <= at);
        let missing = contacts.filter(|(_, contact)| contact.table > at).map(|(dir, _)| dir).collect();
        self.openings.push(Opening { node, started, at, heard_any, missing });
    }

    /// Counts the nodes that opened too soon.
    pub fn count_early(&self, timeline: &Timeline, fullness: &Fullness, early: &mut Tally) {
        let name = |node: NodeIx| &self.scenario.nodes[node].name;
        for &Opening { node, started, at, heard_any, ref missing } in &self.openings {
            let unhindered_at = |dir: DirIx, time| {
                let params = timeline.params(dir, time);
                params.loss == 0.0
                    && params.delay + params.jitter < OUT_OF_REACH
                    && params.fits(LARGEST_PACKET)
                    && timeline.throttle(self.scenario.ends(dir).0, time).is_none()
                    && fullness.peak(timeline.queue(dir, time), &(started.saturating_sub(NOTICING)..at + 1))
                        <= FULL
            };
            let unhindered = |&&dir: &&DirIx| {
                timeline.worked_throughout(dir / 2, started, at)
                    && !timeline.dir_upset(dir, &(started + 1..at + 1))
                    && unhindered_at(dir, started)
                    && unhindered_at(dir ^ 1, started)
            };
            if let Some(&dir) = missing.iter().find(unhindered) {
                let far = name(self.scenario.ends(dir).1);
                early.add(at, || format!("{} offered transit before it had the table of {far}", name(node)));
            } else if !heard_any {
                early.add(at, || {
                    format!("{} offered transit before it heard fresh announcements", name(node))
                });
            }
        }
    }
}
