//! Watches how the traffic fares that a drain has moved. A policer lets a measurement through, and shows only under the
//! traffic itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use ipnet::IpNet;
use neap_api::control::errand::{Errand, Losses, LostShares, Senders};
use neap_api::control::{self, DEFAULT_TIMEOUT, Daemon, Error, Request, Route, Status};
use neap_api::map::{FleetMap, NodeState, Tunnel};

use super::displaced::{Displacement, without_losses};
use super::fit::{Demand, Drain, TAKEN, would_return};
use super::questions::{FAR_SENDERS, Key, MOST_LISTED, census, key};
use super::refusals::{self, Successions};
use super::shared::MOST_ASKED;
use crate::check::{Check, Verdict};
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

/// One class of the traffic that the drain may have moved.
struct Moved<'a> {
    /// Where it enters and leaves now, and where it may have before.
    ends: [u16; 2],
    former: Vec<[u16; 2]>,
    losses: &'a Losses,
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

    /// What each gateway may have left to another node, for the traffic that has moved.
    fn successions(&self, moved: &[Moved<'_>]) -> Successions {
        let pairs = moved.iter().flat_map(|it| it.former.iter().map(|former| [former[1], it.ends[1]]));
        let common = |ends @ [a, b]: [u16; 2]| Some((ends, self.0.get(&a)? & self.0.get(&b)?));
        BTreeSet::from_iter(pairs.filter(|[a, b]| a != b)).into_iter().filter_map(common).collect()
    }
}

impl Watch {
    pub(super) fn new(before: FleetMap, drain: Drain, demands: &[Demand], has_begun: bool) -> Self {
        Self {
            before,
            drain,
            moving: demands.iter().flat_map(|it| [[it.from, it.to], it.becomes]).collect(),
            has_begun,
            moves_until: Duration::ZERO,
        }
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

    /// Finds the moved traffic that goes on being lost on its way since the drain `began`. What a far end refuses does
    /// not count: it would refuse that by any path, and another gateway has been found to refuse no more.
    pub fn undelivered(&self, daemon: &dyn Daemon, began: Instant) -> Result<Check, Error> {
        let (prefixes, sound) = (Prefixes::ask(daemon)?, without_losses(&self.before));
        let mut displacement =
            self.is_repeated().then(|| Displacement::new(&self.before, &sound, &self.drain));
        let mut former_ends = |ends @ [from, to]: [u16; 2]| match &mut displacement {
            None => Vec::from_iter(self.former_ends(&prefixes, ends).copied()),
            Some(displacement) => {
                let nodes = self
                    .before
                    .nodes
                    .iter()
                    .filter(|it| it.id == to || !it.drained || self.drain.is_node(it.id));
                let former =
                    nodes.filter(|it| prefixes.may_stand_in(to, it.id) && displacement.has_left(ends, it.id));
                former.map(|it| [from, it.id]).collect()
            }
        };
        let (mut senders, mut answers) = (self.senders(), BTreeMap::<_, Vec<Losses>>::new());
        let mut has_compared = !self.is_repeated();
        loop {
            let (mut check, mut awaited) = (Check::default(), BTreeSet::new());
            let errand = Errand::Losses { since_ms: (daemon.now() - began).as_millis() as u32 };
            answers.extend(check.ask(
                daemon,
                &self.before,
                senders.clone(),
                &errand,
                "how their traffic fares",
            ));
            let all = answers.iter().filter(|it| senders.contains(it.0));
            let all = all.flat_map(|(&from, all)| all.iter().map(move |it| ([from, it.to], it)));
            let all = all.map(|(ends, losses)| Moved { ends, former: former_ends(ends), losses });
            let moved = Vec::from_iter(all.filter(|it| !it.former.is_empty()));
            // No check has seen the traffic that had moved before this command.
            if !std::mem::replace(&mut has_compared, true) {
                check.merge(refusals::check(daemon, &self.before, &prefixes.successions(&moved)));
            }
            let is_late = daemon.now() - began >= REPORTED_WITHIN;
            for it in &moved {
                let (latest, allowed) = (&it.losses.on_the_way.latest, self.allowed_loss(&answers, it));
                let [from, to] = it.ends.map(|node| self.before.name(node));
                let least = latest.iter().copied().fold(1.0, f64::min);
                if latest.len() >= Losses::REPORTS && least > allowed {
                    let packets = format!("{}% of the packets from {from} to {to}", (least * 100.0).ceil());
                    match self.is_repeated() {
                        true => check.doubts.push(format!("{packets} are lost, perhaps by any way")),
                        false => check.hazards.push(format!("{packets} are no longer delivered")),
                    }
                } else if it.losses.is_awaited && latest.first().is_none_or(|&lost| lost > allowed) {
                    awaited.insert(it.ends[0]);
                    let is_silent = is_late && latest.is_empty();
                    check
                        .doubts
                        .extend(is_silent.then(|| format!("{to} has not said what arrives from {from}")));
                }
            }
            senders.retain(|it| awaited.contains(it));
            if check.verdict() != Verdict::Safe || senders.is_empty() || is_late {
                [&mut check.hazards, &mut check.doubts].into_iter().for_each(|it| it.truncate(MOST_LISTED));
                return Ok(check);
            }
            daemon.sleep(LOOK_EVERY);
        }
    }

    /// Whether all traffic had moved before this command, so that nothing is known of the time before.
    fn is_repeated(&self) -> bool {
        self.has_begun && self.moving.is_empty()
    }

    /// Those whose traffic may have moved. If that is not known, they are the nearest nodes.
    fn senders(&self) -> Vec<u16> {
        let nodes = self.before.nodes.iter().filter(|it| self.is_repeated() && it.state == NodeState::Up);
        let mut nearest = Vec::from_iter(nodes.map(|it| (it.metric_ms.unwrap_or(0.0), it.id)));
        nearest.sort_by(|a, b| a.0.total_cmp(&b.0));
        let moving = BTreeSet::from_iter(self.moving.iter().map(|&[from, _]| from));
        moving.into_iter().chain(nearest.into_iter().map(|it| it.1)).take(MOST_ASKED).collect()
    }

    fn has_moved(&self, prefixes: &Prefixes, ends: [u16; 2]) -> bool {
        self.former_ends(prefixes, ends).next().is_some()
    }

    /// The greatest lost share that is no harm. `answers` has all senders'.
    fn allowed_loss(&self, answers: &BTreeMap<u16, Vec<Losses>>, moved: &Moved<'_>) -> f64 {
        let &Moved { ends, ref former, losses } = moved;
        if self.is_repeated() {
            return HARM;
        }
        let others = former.iter().filter(|&&it| it != ends).flat_map(|&[from, to]| {
            answers.get(&from).into_iter().flatten().filter(move |it| it.to == to && it.class == losses.class)
        });
        // The packets that were being lost are a greater share once the others have left, or have come from other ends.
        let no_longer_lost = |it: &LostShares| {
            (it.lost_before as f64 - it.latest.first().map_or(0.0, |share| share * it.packets as f64))
                .max(0.0)
        };
        let (shares, others) = (&losses.on_the_way, others.map(|it| &it.on_the_way));
        let expected = shares.lost_before as f64 + others.map(no_longer_lost).sum::<f64>();
        // The count varies by chance from block to block.
        let before = shares.before.max((expected + 2.0 * expected.sqrt()) / shares.packets.max(1) as f64);
        before + HARM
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
