//! Adds up the silences of flows by their service, since each flow may be too short for a verdict of its own.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::evidence::{CONFIRMED_AFTER, is_beyond_chance};
use crate::{FlowId, FlowSent, PathId, Service, Services, Span, Time};

/// A service that has sent nothing for this long is no longer suspected.
const KEPT_IDLE: Span = Span::secs(60);
const MOST_SUSPECTED: usize = 256;
/// A service is silent if it has this many silent flows for each that is not. At a busy egress, some pass for others.
const SILENT_FOR_EACH: u32 = 3;

/// A flow as it was when a poll left.
#[derive(Clone, Copy)]
pub(super) struct PolledFlow {
    pub id: FlowId,
    pub path: PathId,
    pub sent: FlowSent,
    pub services: Option<Services>,
}

impl PolledFlow {
    /// Its services, each with the *member* that it is there: a socket has flows, and a port has sockets.
    fn memberships(&self) -> impl Iterator<Item = ((PathId, Service), u32)> {
        self.services.into_iter().flat_map(|Services { sockets: [from, to], ports }| {
            let all = [(from, self.id.0), (to, self.id.0), (ports[1], to.0), (ports[0], from.0)];
            let distinct = all.into_iter().take(if ports[0] == ports[1] { 3 } else { 4 });
            distinct.map(|(service, member)| ((self.path, service), member))
        })
    }
}

/// Polls in a row that have found a service silent, leaving out those that saw nothing of it.
#[derive(Clone, Copy)]
struct Run {
    /// When the first and the last of the packets were sent that they missed.
    first: Time,
    last: Time,
    /// One poll adds at most two, since the flows that it names may have met one burst of loss.
    losses: u64,
    member: u32,
    /// More than that member has been silent.
    is_shared: bool,
    is_socket: bool,
}

#[derive(Clone, Default)]
pub(super) struct SilentServices(BTreeMap<(PathId, Service), Run>);

impl SilentServices {
    /// Takes the flows that a receipt has missed, and those that it has seen.
    pub fn observe(&mut self, now: Time, silent: &[PolledFlow], arrived: impl Iterator<Item = PolledFlow>) {
        if silent.is_empty() && self.0.is_empty() {
            return;
        }
        let mut missed: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for flow in silent {
            flow.memberships().for_each(|(key, member)| missed.entry(key).or_default().push((member, flow)));
        }
        for (&key, flows) in &missed {
            let (member, PolledFlow { sent, services, .. }) = flows[0];
            let times = flows.iter().map(|it| it.1.sent.last_packet);
            let last = times.clone().fold(sent.last_packet, Time::max);
            let is_socket = services.is_some_and(|it| it.sockets.contains(&key.1));
            let new = Run { first: last, last, losses: 1, member, is_shared: false, is_socket };
            let run = self.0.entry(key).or_insert(new);
            run.losses += times.filter(|&at| at > run.last).take(2).count() as u64;
            run.last = run.last.max(last);
            run.is_shared |= flows.iter().any(|it| it.0 != run.member);
        }
        let mut seen = BTreeMap::new();
        for flow in arrived {
            let suspected = flow.memberships().filter(|it| self.0.contains_key(&it.0));
            suspected.for_each(|(key, _)| *seen.entry(key).or_insert(0) += SILENT_FOR_EACH);
        }
        self.0.retain(|key, run| {
            let missed = missed.get(key).map_or(0, Vec::len) as u32;
            now - run.last < KEPT_IDLE && seen.get(key).is_none_or(|&needed| missed >= needed)
        });
        if self.0.len() > MOST_SUSPECTED {
            let mut runs = Vec::from_iter(std::mem::take(&mut self.0));
            runs.sort_by_key(|(_, run)| Reverse((run.is_shared, run.last)));
            self.0.extend(runs.into_iter().take(MOST_SUSPECTED));
        }
    }

    /// Each path on which several flows of one service were silent, and when the last of them sent.
    pub fn suspicions(&self) -> impl Iterator<Item = (PathId, Time)> {
        self.0.iter().filter(|(_, run)| run.is_shared).map(|(key, run)| (key.0, run.last))
    }

    fn on(&self, path: PathId, since: Time) -> impl Iterator<Item = (Service, &Run)> {
        self.0
            .iter()
            .filter(move |(key, run)| key.0 == path && run.last >= since)
            .map(|(key, run)| (key.1, run))
    }

    /// Whether a service that has sent `since` that time has lost more than a path with this `loss` can explain.
    pub fn has_dark(&self, path: PathId, since: Time, loss: f64) -> bool {
        self.on(path, since).any(|(_, run)| {
            run.is_shared && run.last - run.first >= CONFIRMED_AFTER && is_beyond_chance(loss, run.losses)
        })
    }

    /// The services that a verdict on the path covers, the surest first. One socket's fate says nothing of its port.
    pub fn victims(&self, path: PathId, since: Time, most: usize) -> BTreeSet<Service> {
        let has_lasted = |run: &Run| run.last - run.first >= CONFIRMED_AFTER / 2;
        let mut runs: Vec<_> = self
            .on(path, since)
            .filter(|(_, run)| (run.is_shared || run.is_socket) && has_lasted(run))
            .collect();
        runs.sort_by_key(|(_, run)| Reverse((run.is_shared, run.losses)));
        runs.into_iter().take(most).map(|it| it.0).collect()
    }

    pub fn acquit(&mut self, path: PathId) {
        self.0.retain(|key, _| key.0 != path);
    }
}
