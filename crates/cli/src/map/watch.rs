//! Watches how the traffic fares that a drain has moved. A policer lets a measurement through, and shows only under the
//! traffic itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use ipnet::IpNet;
use neap_api::control::errand::{Errand, Losses, LostShares, Senders};
use neap_api::control::{self, DEFAULT_TIMEOUT, Daemon, Error, Request, Route, Status};
use neap_api::map::{FleetMap, Tunnel};

use super::fit::{Demand, Drain, TAKEN, would_return};
use super::questions::{FAR_SENDERS, Key, MOST_LISTED, census, key, name};
use super::shared::MOST_ASKED;
use crate::columns::mbit;

/// A tunnel that has taken traffic is harmed if it then loses this much more.
const HARM: f64 = 0.02;
/// A few packets that an all but idle tunnel has lost are a large share for many seconds. So its loss must come to this
/// much, unless it is surely lossy.
const LEAST_HARM_MBIT: f64 = 0.01;
/// A tunnel's loss takes seconds to be known, and comes and goes while its capacity is being found. Detours may end it,
/// too. So it counts only if it shows in half of several looks.
const LOOKS: usize = 6;
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Traffic has left a tunnel that carries under this share of its greatest load.
const LEFT: f64 = 0.1;
/// A client leaves its exit for a nearer one after 12 s, and the drain takes a moment to reach it.
const EXIT_IS_LEFT: Duration = Duration::from_secs(13);
/// Two blocks that began after the drain have had their losses reported by then.
const REPORTED_WITHIN: Duration = Duration::from_secs(14);

pub struct Watch {
    before: FleetMap,
    drain: Drain,
    /// Where the traffic that is to move enters and leaves.
    moving: BTreeSet<[u16; 2]>,
    /// The drain was in force already, wholly or in part, so `before` may show its harm as well.
    has_begun: bool,
    /// The other gateways are known to refuse nothing new, so loss that appears at one may be the loss that has left another.
    trusts_heirs: bool,
    /// Some of the traffic moves only this long after the drain.
    pub moves_until: Duration,
}

/// A tunnel that may have taken traffic.
struct Taker {
    name: String,
    most_mbit: f64,
    /// Its loss in each look that found harm.
    losses: Vec<f64>,
}

impl Taker {
    fn is_harmed(&self, tunnel: &Tunnel, lost: f64, lost_before: f64) -> bool {
        lost > lost_before + HARM && (tunnel.lossy || self.most_mbit * lost >= LEAST_HARM_MBIT)
    }
}

/// Each node's prefixes.
struct Prefixes(BTreeMap<u16, BTreeSet<IpNet>>);

impl Prefixes {
    fn ask(daemon: &dyn Daemon) -> Result<Self, Error> {
        let own: Status = control::ask(daemon, &Request::Status, DEFAULT_TIMEOUT)?;
        let routes: Vec<Route> = control::ask(daemon, &Request::Routes, DEFAULT_TIMEOUT)?;
        let all = routes
            .into_iter()
            .map(|it| (it.id, [it.prefixes, it.refused].concat()))
            .chain([(own.id, own.prefixes)]);
        Ok(Self(all.map(|(id, prefixes)| (id, prefixes.into_iter().collect())).collect()))
    }

    /// Whether traffic may have gone from the one node to the other, as between two gateways of a network.
    fn may_stand_in(&self, a: u16, b: u16) -> bool {
        a == b || self.0.get(&a).zip(self.0.get(&b)).is_some_and(|(a, b)| !a.is_disjoint(b))
    }
}

impl Watch {
    pub(super) fn new(before: FleetMap, drain: Drain, demands: &[Demand], has_begun: bool) -> Self {
        Self {
            before,
            drain,
            moving: demands.iter().flat_map(|it| [[it.from, it.to], it.becomes]).collect(),
            has_begun,
            trusts_heirs: false,
            moves_until: Duration::ZERO,
        }
    }

    pub(super) fn trusting_heirs(self, trusts_heirs: bool) -> Self {
        Self { trusts_heirs, ..self }
    }

    pub(super) fn awaiting_clients(self, changes_exit: bool) -> Self {
        Self { moves_until: if changes_exit { EXIT_IS_LEFT } else { Duration::ZERO }, ..self }
    }

    /// Watches the fleet for some seconds, and gives in words the tunnels that have taken the drain's traffic and go on
    /// losing it. `is_back` says whether traffic passes what is drained.
    pub fn lasting_harm(
        &self,
        daemon: &dyn Daemon,
        is_back: impl Fn() -> bool,
    ) -> Result<Vec<String>, Error> {
        let figures = |it: &Tunnel| it.load_mbit.zip(it.lost());
        let before = self.before.tunnels.iter().filter(|_| !self.has_begun);
        let before: BTreeMap<_, _> = before.filter_map(|it| Some((key(it), figures(it)?))).collect();
        let prefixes = Prefixes::ask(daemon)?;
        let taker = |it: &Tunnel, most_mbit| Taker { name: it.to_string(), most_mbit, losses: Vec::new() };
        // What an earlier drain had moved may have left its tunnel again by the first look.
        let loaded = self.before.tunnels.iter().filter(|it| self.has_begun && it.load_mbit > Some(0.0));
        let mut takers: BTreeMap<Key, _> =
            loaded.filter_map(|it| Some((key(it), taker(it, it.load_mbit?)))).collect();
        for looks_left in (0..LOOKS).rev() {
            daemon.sleep(LOOK_EVERY);
            let mut losing = Vec::new();
            for it in census(daemon, false)?.tunnels {
                let Some((load, lost)) = figures(&it) else { continue };
                let (load_before, lost_before) = before.get(&key(&it)).copied().unwrap_or_default();
                if load > TAKEN * load_before || takers.contains_key(&key(&it)) {
                    let taker = takers.entry(key(&it)).or_insert_with(|| taker(&it, 0.0));
                    taker.most_mbit = taker.most_mbit.max(load);
                    losing.extend(taker.is_harmed(&it, lost, lost_before).then_some((it, lost)));
                }
            }
            // Traffic may leave a tunnel as soon as its loss is known, and then nobody can say whose it was. If traffic
            // is back on what is drained, it is taken to be that.
            let is_back = !losing.is_empty() && is_back();
            let is_ours = control::for_each(daemon, &losing, |(it, _)| {
                let Taker { most_mbit, losses, .. } = &takers[&key(it)];
                !losses.is_empty()
                    || is_back && it.load_mbit < Some(LEFT * most_mbit)
                    || self.is_carried(daemon, &prefixes, it)
            });
            for ((it, lost), _) in losing.into_iter().zip(is_ours).filter(|it| it.1) {
                takers.entry(key(&it)).and_modify(|taker| taker.losses.push(lost));
            }
            let worst = takers.values().map(|it| it.losses.len()).max().unwrap_or(0);
            if worst >= LOOKS / 2 || worst + looks_left < LOOKS / 2 {
                break;
            }
        }
        let words = |Taker { name, most_mbit, losses }: &Taker| {
            let lost = losses.iter().copied().fold(0.0, f64::max);
            let [load, short] = [*most_mbit, most_mbit * lost].map(Some).map(mbit);
            format!("{name} is short by {short}: it was offered {load}, and lost up to {:.0}%", lost * 100.0)
        };
        Ok(takers.values().filter(|it| it.losses.len() >= LOOKS / 2).take(MOST_LISTED).map(words).collect())
    }

    /// Gives in words the moved traffic that its far end goes on missing since the drain `began`. A tunnel shows nothing
    /// of what a node refuses, for its tenants or its source. A sender that does not say is taken to lose nothing.
    pub fn undelivered(&self, daemon: &dyn Daemon, began: Instant) -> Result<Vec<String>, Error> {
        let prefixes = Prefixes::ask(daemon)?;
        let mut senders = Vec::from_iter(self.moving.iter().map(|&[from, _]| from));
        senders.dedup();
        senders.truncate(MOST_ASKED);
        let mut answers = BTreeMap::new();
        loop {
            let ask = |&from: &u16| {
                let errand = Errand::Losses { since_ms: (daemon.now() - began).as_millis() as u32 };
                (from, control::ask_node::<Vec<Losses>>(daemon, Some(from), errand).unwrap_or_default())
            };
            answers.extend(control::for_each(daemon, &senders, ask));
            let all = senders.iter().flat_map(|&from| answers[&from].iter().map(move |it| (from, it)));
            let mut doubtful = Vec::from_iter(
                all.filter_map(|(from, it)| Some((from, it, self.blamed(&prefixes, &answers, from, it)?))),
            );
            doubtful.retain(|(.., it)| it.latest.first().is_none_or(|&lost| lost > it.before + HARM));
            let words = |(from, it, LostShares { before, latest, .. }): &(u16, &Losses, LostShares)| {
                let least = latest.iter().copied().fold(1.0, f64::min);
                let [from, to] = [*from, it.to].map(|node| name(&self.before, node));
                (latest.len() >= Losses::REPORTS && least > before + HARM).then(|| {
                    format!(
                        "{:.0}% of the packets from {from} to {to} are no longer delivered",
                        least * 100.0
                    )
                })
            };
            let harm: Vec<_> = doubtful.iter().filter_map(words).take(MOST_LISTED).collect();
            senders.retain(|sender| doubtful.iter().any(|(from, it, _)| from == sender && it.is_awaited));
            if !harm.is_empty() || senders.is_empty() || daemon.now() - began >= REPORTED_WITHIN {
                return Ok(harm);
            }
            daemon.sleep(LOOK_EVERY);
        }
    }

    fn has_moved(&self, prefixes: &Prefixes, ends: [u16; 2]) -> bool {
        self.former_ends(prefixes, ends).next().is_some()
    }

    /// The losses that the drain may be to blame for, unless it has not moved this traffic. `answers` has all senders'.
    fn blamed(
        &self,
        prefixes: &Prefixes,
        answers: &BTreeMap<u16, Vec<Losses>>,
        from: u16,
        losses: &Losses,
    ) -> Option<LostShares> {
        let ends = [from, losses.to];
        let former = Vec::from_iter(self.former_ends(prefixes, ends).copied());
        // A far end refuses the same by any path.
        let mut shares = if former == [ends] { &losses.on_the_way } else { &losses.all }.clone();
        // The packets that were being lost are a greater share once the others have left, or have come from other ends.
        let others = former.iter().filter(|&&it| it != ends && self.trusts_heirs).flat_map(|&[from, to]| {
            answers.get(&from).into_iter().flatten().filter(move |it| it.to == to && it.class == losses.class)
        });
        let no_longer_lost = |Losses { all, .. }: &Losses| {
            (all.lost_before as f64 - all.latest.first().map_or(0.0, |share| share * all.packets as f64))
                .max(0.0)
        };
        let expected = shares.lost_before as f64 + others.map(no_longer_lost).sum::<f64>();
        // The count varies by chance from block to block.
        shares.before = shares.before.max((expected + 2.0 * expected.sqrt()) / shares.packets.max(1) as f64);
        (!former.is_empty()).then_some(shares)
    }

    /// Where the moved traffic may have entered and left that now runs between these two.
    fn former_ends(&self, prefixes: &Prefixes, [from, to]: [u16; 2]) -> impl Iterator<Item = &[u16; 2]> {
        self.moving.iter().filter(move |&&[was_from, was_to]| {
            from == was_from && prefixes.may_stand_in(to, was_to)
                || to == was_to && prefixes.may_stand_in(from, was_from)
        })
    }

    /// Whether the tunnel carries traffic that the drain has moved. If its sender does not say, it may.
    fn is_carried(&self, daemon: &dyn Daemon, prefixes: &Prefixes, tunnel: &Tunnel) -> bool {
        let (owner, link) = key(tunnel);
        let senders = control::ask_node(daemon, Some(owner), Errand::Senders { link, limit: FAR_SENDERS });
        let Ok(Senders { listed, .. }) = senders else { return true };
        let ends = listed.iter().map(|it| [it.from, it.to]);
        ends.clone().any(|it| self.has_moved(prefixes, it))
            || would_return(&self.before, &self.drain, tunnel, ends)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_packets_that_an_idle_tunnel_has_lost_are_no_harm() {
        let is_harmed = |most_mbit, lossy| {
            let taker = Taker { name: String::new(), most_mbit, losses: Vec::new() };
            taker.is_harmed(&Tunnel { lossy, ..Tunnel::default() }, 0.05, 0.0)
        };
        assert_eq!(
            [is_harmed(0.004, false), is_harmed(0.004, true), is_harmed(0.3, false)],
            [false, true, true]
        );
    }
}
