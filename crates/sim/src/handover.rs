//! An orderly restart, as the daemon makes it. The node says in its record that it is stopping, its neighbours then
//! expect it back, and the next process takes up the detours of the last, and its word on which links are dead.

use neap_core::{LinkId, Meter, NodeId, Record, Roles, Router, SavedPath, Span, Time};
use neap_scenario::{Nanos, SECOND};

/// A neighbour that is back within this time has not failed.
const EXPECTED_FOR: Span = Span::secs(10);
/// What was saved is taken up only this soon afterwards.
const SAVED_FOR: Nanos = 4 * SECOND;

#[derive(Clone, Default)]
pub struct Handover {
    saved_at: Nanos,
    detours: Vec<(NodeId, Vec<SavedPath>)>,
    left_at: Nanos,
    /// The dead links, each with its last round trip.
    dead: Vec<(LinkId, Span)>,
}

pub fn begin_stop(router: &mut Router, me: NodeId, local: Time) {
    let roles = Some(Roles { addresses: 1, drained: true, stopping: true, ..Roles::default() });
    let record = router.record(me).cloned().unwrap_or_default();
    router.set_record(local, Record { roles, ..record });
    router.leave(local);
}

/// Takes the news that a node's record has changed.
pub fn hear_record(router: &mut Router, node: NodeId, links: usize, local: Time) {
    if router.record(node).and_then(|record| record.roles).is_some_and(|roles| roles.stopping) {
        for link in (0..links as u16).map(LinkId) {
            if router.table().port(link).is_some_and(|port| port.neighbour == node) {
                router.expect_restart(link, local + EXPECTED_FOR);
            }
        }
    }
}

impl Handover {
    /// Notes which links of a process that has left were dead.
    pub fn save_dead(&mut self, router: &Router, links: usize, (now, local): (Nanos, Time)) {
        let dead = |link| Some((link, router.round_trip_if_dead(local, link)?));
        (self.left_at, self.dead) = (now, (0..links as u16).map(LinkId).filter_map(dead).collect());
    }

    /// Tells the next process of them.
    pub fn resume_dead(&mut self, router: &mut Router, now: Nanos) {
        for (link, round_trip) in self.dead.drain(..).filter(|_| now - self.left_at < SAVED_FOR) {
            router.resume_dead_link(link, round_trip);
        }
    }

    /// Saves the detours of a process that has begun `leaving`, or gives a new process those that it can use by now.
    pub fn tend(
        &mut self,
        router: &mut Router,
        leaving: bool,
        (now, local): (Nanos, Time),
        meter: &impl Meter,
    ) {
        let is_stale = now - self.saved_at > SAVED_FOR;
        if leaving {
            if is_stale {
                (self.saved_at, self.detours) = (now, router.save_detours(local, meter));
            }
            return;
        }
        self.detours.retain(|(dest, paths)| {
            let table = router.table();
            let is_due = table.next_hop(*dest).is_some()
                && paths.iter().all(|path| table.open_port(path.link).is_some());
            if is_due && !is_stale {
                router.resume_detours(local, meter, *dest, paths);
            }
            !is_due && !is_stale
        });
    }
}
