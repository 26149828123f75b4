//! Counts how often each flow and each service has sent in vain since anything of it arrived.
//!
//! A service gets a verdict even if each of its flows is too short for one. Packets that leave within one tick may be lost
//! to one burst, so they count as one *try*.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::chance::{CONFIRMED_AFTER, is_beyond_chance};
use crate::{FlowId, FlowKind, FlowSent, PathId, Services, Span, Time};

/// A service that has sent nothing for this long is no longer suspected.
const KEPT_IDLE: Span = Span::secs(60);
/// The most flows and services that are suspected on the way to one destination.
pub(in crate::ingress) const MOST_KINDS: usize = 256;
/// A service is silent if it has this many silent flows for each that is not. At a busy egress, some pass for others.
const SILENT_FOR_EACH: i32 = 3;

/// A flow as it was when a poll left.
#[derive(Clone, Copy)]
pub(super) struct PolledFlow {
    pub id: FlowId,
    pub path: PathId,
    pub sent: FlowSent,
    pub services: Option<Services>,
}

impl PolledFlow {
    fn keys(&self) -> impl Iterator<Item = (PathId, FlowKind)> {
        let services = self.services.into_iter().flat_map(Services::all).map(FlowKind::Service);
        services.chain([FlowKind::Single(self.id)]).map(|kind| (self.path, kind))
    }
}

/// A flow whose last packets a receipt has missed.
pub(super) struct Missed {
    pub flow: PolledFlow,
    /// What it sent between these times is surely lost.
    pub after: Time,
    pub until: Time,
    /// What its path used to lose before that.
    pub usual_loss: f64,
}

/// The tries in a row of which nothing has arrived.
#[derive(Clone, Copy)]
pub(super) struct Silence {
    /// When the poll left that first showed it.
    pub seen: Time,
    pub first: Time,
    pub last: Time,
    tries: u32,
    usual_loss: f64,
}

impl Silence {
    /// Whether it has lasted, and chance cannot explain it even on a path that now has this `loss`.
    pub fn is_dark(&self, loss: f64) -> bool {
        self.last - self.first >= CONFIRMED_AFTER
            && is_beyond_chance(loss.max(self.usual_loss), self.tries.into())
    }

    /// Whether another's verdict covers it.
    pub fn goes_along(&self) -> bool {
        self.last - self.first >= CONFIRMED_AFTER / 2
    }
}

#[derive(Clone, Default)]
pub(super) struct Silences(pub BTreeMap<(PathId, FlowKind), Silence>);

impl Silences {
    /// Takes the flows that the poll which left `at` that time has `missed`, and those that have `arrived`.
    pub fn observe(&mut self, at: Time, missed: &mut [Missed], arrived: &[PolledFlow]) {
        if missed.is_empty() && self.0.is_empty() {
            return;
        }
        // For each kind, by how much its silent flows outweigh the others.
        let mut balances = BTreeMap::<_, i32>::new();
        missed.sort_by_key(|missed| missed.flow.sent.last_packet);
        for &mut Missed { flow, after, until, usual_loss } in missed {
            let single = (flow.path, FlowKind::Single(flow.id));
            if self.0.get(&single).is_some_and(|silence| after > silence.seen) {
                flow.keys().for_each(|key| _ = self.0.remove(&key));
            }
            for key in flow.keys() {
                *balances.entry(key).or_default() += 1;
                for time in flow.sent.times().filter(|&time| after < time && time <= until) {
                    let new = Silence { seen: at, first: time, last: time, tries: 1, usual_loss };
                    let silence = self.0.entry(key).or_insert(new);
                    silence.tries += u32::from(FlowSent::tick(time) > FlowSent::tick(silence.last));
                    silence.last = silence.last.max(time);
                }
            }
        }
        for key in arrived.iter().flat_map(PolledFlow::keys).filter(|key| self.0.contains_key(key)) {
            *balances.entry(key).or_default() -= SILENT_FOR_EACH;
        }
        self.0.retain(|key, silence| match balances.get(key) {
            Some(&balance) => balance >= 0,
            None => key.1.is_service() && at - silence.last < KEPT_IDLE,
        });
        if self.0.len() > MOST_KINDS {
            let mut all = Vec::from_iter(std::mem::take(&mut self.0));
            all.sort_by_key(|(_, silence)| Reverse((silence.tries, silence.last)));
            self.0.extend(all.into_iter().take(MOST_KINDS));
        }
    }

    /// The silences that are worth a closer look: those of flows, and of services that have lost more than one try.
    pub fn suspects(&self) -> impl Iterator<Item = (PathId, &Silence)> {
        let suspects = self.0.iter().filter(|((_, kind), silence)| !kind.is_service() || silence.tries > 1);
        suspects.map(|((path, _), silence)| (*path, silence))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Service;

    const PORT: Service = Service(53);

    /// A query that is a flow of its own, sent at this second.
    fn query(second: u32) -> PolledFlow {
        let sent = FlowSent { packets: 1, last_packet: Time(0) + Span::secs(second.into()), ticks: 1 };
        let services = Some(Services { sockets: [Service(1000 + second), PORT], ports: [PORT; 2] });
        PolledFlow { id: FlowId(second), path: PathId::VECTOR, sent, services }
    }

    /// The second at which the port is found dark, if its path used to have this loss and these queries arrive.
    fn verdict(usual_loss: f64, arrives: impl Fn(u32) -> bool) -> Option<u32> {
        let mut silences = Silences::default();
        (1..100).find(|&second| {
            let (flow, at) = (query(second), query(second).sent.last_packet);
            match arrives(second) {
                true => silences.observe(at, &mut [], &[flow]),
                false => {
                    silences.observe(at, &mut [Missed { flow, after: Time(0), until: at, usual_loss }], &[])
                }
            }
            silences.0.get(&(flow.path, FlowKind::Service(PORT))).is_some_and(|silence| silence.is_dark(0.0))
        })
    }

    #[test]
    fn a_lossy_path_needs_a_longer_run_of_losses() {
        assert_eq!([0.0, 0.12, 0.5].map(|loss| verdict(loss, |_| false)), [4, 8, 24].map(Some));
    }

    #[test]
    fn one_arrival_ends_a_silence() {
        assert_eq!(verdict(0.0, |second| second % 4 == 0), None);
    }
}
