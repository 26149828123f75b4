//! Measures the exits by the targets of `exit_check`, and says which to avoid.
//!
//! A target's silence counts against an exit only if that target answers through another, more often than chance explains. So
//! a target that is down or lossy, or a fault at this node, moves nothing. The exit in use gets a probe each second, and the
//! others get more only on a doubt.
//!
//! The client's own load can make an exit fail, and follows it to the next. So once the checks have moved a client, it leaves
//! an exit within a minute of taking it only if that is dead.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use neap_core::{NodeId, Span, Time};
use neap_packet::{Directory, ExitProbe};

use crate::context::Context;

/// The time between two probes while a verdict is being reached, for an exit in use or in doubt, and for a standby.
const HURRIED: Span = Span::millis(250);
const USUAL: Span = Span::secs(1);
const STANDBY: Span = Span::secs(5);
/// A probe without an answer raises a doubt after this long.
const OVERDUE: Span = Span::millis(500);
/// An answer shows for this long that its target is up.
const FRESH: Span = Span::millis(1500);
/// So many probes in a row change a verdict. An exit is then left under 4 s after it fails.
const RUN: u32 = 8;
/// The time between two changes of exit. A way that has lost answers counts as lossy for as long.
const HOLD: Span = Span::secs(60);
/// How unlikely it must be that a way is silent by chance, if it has been clean and if it has been lossy. A lossy way is
/// silent again and again, and each time is a new chance. A run of misses beside a run of answers just meets the first.
const BY_CHANCE: [f64; 2] = [1e-4, 1e-7];
/// How long a way must be silent to count as dead, if it has been clean and if it has been lossy. The first lets a client
/// leave within 10 s.
const DEAD_AFTER: [Span; 2] = [Span::secs(8), Span::secs(20)];

/// What has happened since a way's last answer.
struct Silence {
    /// When the first probe was sent, and how many have been.
    since: Time,
    probes: u32,
    /// How many probes the same target has had through each other exit meanwhile, and how many answers it has given.
    elsewhere: BTreeMap<NodeId, (u32, u32)>,
}

impl Silence {
    /// How likely it is that all the answers came through another exit, if the two are equally good.
    fn chance(&self) -> f64 {
        let chance = |&(probes, answers): &(u32, u32)| {
            let left = (1..=probes).rev().take(answers as usize);
            left.map(|left| f64::from(left) / f64::from(left + self.probes)).product()
        };
        self.elsewhere.values().map(chance).fold(1.0, f64::min)
    }
}

/// What is known of one target through one exit.
#[derive(Default)]
struct Way {
    /// The exit is reachable, and announces a way to the target.
    is_open: bool,
    probed: Option<Time>,
    silence: Option<Silence>,
    answered: Option<Time>,
    /// When an answer last ended a silence of several probes.
    stuttered: Option<Time>,
    has_failed: bool,
    /// How many probes in a row have been answered.
    run: u32,
}

impl Way {
    fn is_silent_for(&self, now: Time, span: Span) -> bool {
        self.silence.as_ref().is_some_and(|it| now - it.since >= span)
    }

    fn is_overdue(&self, now: Time) -> bool {
        self.is_silent_for(now, OVERDUE)
    }

    fn has_missed_a_run(&self) -> bool {
        self.silence.as_ref().is_some_and(|it| it.probes >= RUN)
    }

    /// Picks the first for a clean way, and the second for a lossy one.
    fn by_loss<T>(&self, now: Time, [clean, lossy]: [T; 2]) -> T {
        if self.stuttered.is_some_and(|then| now - then < HOLD) { lossy } else { clean }
    }

    fn is_failing(&self, now: Time) -> bool {
        let is_telling = |silence: &Silence| silence.chance() < self.by_loss(now, BY_CHANCE);
        !self.has_failed && self.has_missed_a_run() && self.silence.as_ref().is_some_and(is_telling)
    }

    /// Says whether this answer ends a failure.
    fn hear(&mut self, now: Time) -> bool {
        if self.is_overdue(now) && self.silence.as_ref().is_some_and(|it| it.probes > 2) {
            self.stuttered = Some(now);
        }
        (self.silence, self.answered, self.run) = (None, Some(now), self.run.saturating_add(1));
        self.run >= RUN && std::mem::take(&mut self.has_failed)
    }
}

#[derive(Default)]
pub struct Exits {
    ways: BTreeMap<ExitProbe, Way>,
    /// The exits in use, and until when each is left only if it is dead.
    held: BTreeMap<NodeId, Time>,
    /// An exit has failed while it was in use.
    has_moved: bool,
    next_round: Time,
}

impl Exits {
    pub fn deadline(&self) -> Time {
        if self.ways.is_empty() { Time::NEVER } else { self.next_round }
    }

    /// Sends the probes that are due, and tells the directory which exits to avoid.
    pub fn tend(&mut self, cx: &Context, now: Time, directory: &mut Directory) {
        if now < self.next_round || cx.config.exit_check.is_empty() && self.ways.is_empty() {
            return;
        }
        self.next_round = now + HURRIED;
        self.follow_exits(cx, now, directory);
        for probe in cx.plane.traffic.exit_probes.take_answered(now) {
            self.count_elsewhere(probe, |(_, answers)| *answers += 1);
            if self.ways.get_mut(&probe).is_some_and(|way| way.hear(now)) {
                tracing::info!("exit_check: {} answers through {} again", probe.target, cx.name(probe.exit));
            }
        }
        for (probe, way) in self.ways.iter_mut().filter(|(_, way)| way.is_failing(now)) {
            way.has_failed = true;
            self.has_moved |= self.held.contains_key(&probe.exit);
            let (target, name) = (probe.target, cx.name(probe.exit));
            tracing::warn!(
                "exit_check: {target} does not answer through {name}, and does through another exit"
            );
        }
        self.probe(cx, now, directory);
        directory.set_failing_exits([true, false].map(|is_ipv4| self.failing(now, is_ipv4)));
    }

    /// Keeps a way for each target through each of its exits, where there is a choice. A failure is kept for as long as its
    /// node is known, since an exit that withdraws and returns has shown nothing new.
    fn follow_exits(&mut self, cx: &Context, now: Time, directory: &Directory) {
        let mut former = std::mem::take(&mut self.ways);
        for check in cx.config.exit_check.iter().filter(|it| source(cx, directory, it.address).is_some()) {
            let through = |exit| ExitProbe { exit, target: check.address, port: check.port };
            let failed =
                former.iter().filter(|(probe, way)| way.has_failed && **probe == through(probe.exit));
            let failed = failed.map(|it| it.0.exit).filter(|&exit| directory.guards(exit).is_some());
            for exit in BTreeSet::from_iter(directory.rival_exits(check.address).chain(failed)) {
                let way = self.ways.entry(through(exit));
                let way = way.or_insert_with(|| former.remove(&through(exit)).unwrap_or_default());
                // An exit that is lost or restarting is judged by the routing alone.
                way.is_open = cx.routed.contains(&exit) && directory.is_exit_for(exit, check.address);
                if !way.is_open {
                    *way = Way { has_failed: way.has_failed, ..Way::default() };
                }
            }
        }
        let in_use = self.ways.keys().filter(|it| directory.is_exit_in_use(it.exit, it.target));
        let new = if self.has_moved { now + HOLD } else { now };
        self.held = in_use.map(|it| (it.exit, self.held.get(&it.exit).copied().unwrap_or(new))).collect();
    }

    /// Counts a probe or its answer for the other exits through which its target is silent.
    fn count_elsewhere(&mut self, probe: ExitProbe, count: impl Fn(&mut (u32, u32))) {
        let others = self.ways.iter_mut().filter(|(other, _)| are_rivals(**other, probe));
        for silence in others.filter_map(|(_, way)| way.silence.as_mut()) {
            count(silence.elsewhere.entry(probe.exit).or_default());
        }
    }

    fn is_held(&self, now: Time, exit: NodeId) -> bool {
        self.held.get(&exit).is_some_and(|&until| now < until)
    }

    fn probe(&mut self, cx: &Context, now: Time, directory: &Directory) {
        let is_fresh = |way: &Way| way.answered.is_some_and(|then| now - then < FRESH);
        let is_up_elsewhere = |&probe: &ExitProbe| {
            self.ways.iter().any(|(&other, way)| are_rivals(other, probe) && is_fresh(way))
        };
        let is_undecided = |probe: &ExitProbe, way: &Way| !way.has_failed || self.is_held(now, probe.exit);
        let mut doubted =
            self.ways.iter().filter(|(probe, way)| is_undecided(probe, way) && way.is_overdue(now));
        let has_doubt = doubted.clone().next().is_some();
        let is_hurried = doubted.any(|(probe, _)| is_up_elsewhere(probe));
        let mut sent = Vec::new();
        for (probe, way) in self.ways.iter_mut().filter(|(_, way)| way.is_open) {
            let pause = match directory.is_exit_in_use(probe.exit, probe.target) {
                _ if is_hurried => HURRIED,
                is_in_use if is_in_use || has_doubt || way.has_failed => USUAL,
                // The probes must not keep a drained exit busy.
                _ if cx.is_known_drained(probe.exit) => continue,
                _ => STANDBY,
            };
            let Some(source) = source(cx, directory, probe.target) else { continue };
            if way.probed.is_some_and(|then| now - then < pause) {
                continue;
            }
            if way.is_overdue(now) {
                way.run = 0;
            }
            way.probed = Some(now);
            way.silence
                .get_or_insert(Silence { since: now, probes: 0, elsewhere: BTreeMap::new() })
                .probes += 1;
            cx.plane.probe_exit(now, *probe, source);
            sent.push(*probe);
        }
        sent.into_iter().for_each(|probe| self.count_elsewhere(probe, |(probes, _)| *probes += 1));
    }

    /// The exits that fail more targets of this IP version than another. A version without targets follows the other.
    fn failing(&self, now: Time, is_ipv4: bool) -> BTreeSet<NodeId> {
        let has_own = self.ways.keys().any(|it| it.target.is_ipv4() == is_ipv4);
        let mut by_exit = BTreeMap::<_, Vec<_>>::new();
        for (probe, way) in self.ways.iter().filter(|it| !has_own || it.0.target.is_ipv4() == is_ipv4) {
            by_exit.entry(probe.exit).or_default().push(way);
        }
        // If nothing answers through an exit that has failed one target, all count, even one that answers through no exit.
        let failures = |ways: &[&Way]| match ways.iter().filter(|it| it.has_failed).count() {
            1.. if ways.iter().all(|it| it.has_failed || it.has_missed_a_run()) => ways.len(),
            failed => failed,
        };
        // An exit that has just announced again is open a moment before the directory has a choice, and the others have ways.
        let open = Vec::from_iter(by_exit.values().filter(|ways| ways.iter().any(|it| it.is_open)));
        let least = open.iter().map(|ways| failures(ways)).min().filter(|_| open.len() > 1).unwrap_or(0);
        let is_dead =
            |ways: &[&Way]| ways.iter().all(|it| it.is_silent_for(now, it.by_loss(now, DEAD_AFTER)));
        by_exit.retain(|&exit, ways| failures(ways) > least && (!self.is_held(now, exit) || is_dead(ways)));
        by_exit.into_keys().collect()
    }
}

/// Whether they are for the same target, through different exits.
fn are_rivals(one: ExitProbe, other: ExitProbe) -> bool {
    one.exit != other.exit && one == ExitProbe { exit: one.exit, ..other }
}

/// An address of this node's that the target's answers find their way back to.
fn source(cx: &Context, directory: &Directory, target: IpAddr) -> Option<IpAddr> {
    let mut own = cx.config.addresses.iter().map(|it| it.addr());
    own.find(|&it| it.is_ipv4() == target.is_ipv4() && !directory.is_shared(it.into()))
}
