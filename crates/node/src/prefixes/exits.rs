//! Measures the exits by the targets of `exit_check`, and says which to avoid.
//!
//! A target's silence counts against an exit only while that target answers through another. So a target that is down, or
//! a fault at this node, moves nothing. The exit in use gets a probe each second, and the others get more only on a doubt.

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
/// So many probes in a row change a verdict. An exit is then left under 4 s after it fails, and hardly ever for random loss.
const RUN: u8 = 8;

/// What is known of one target through one exit.
#[derive(Default)]
struct Way {
    probed: Option<Time>,
    /// When the first probe after the last answer was sent.
    waiting_since: Option<Time>,
    answered: Option<Time>,
    has_failed: bool,
    /// How many probes in a row have spoken against that verdict.
    run: u8,
}

impl Way {
    fn is_overdue(&self, now: Time) -> bool {
        self.waiting_since.is_some_and(|since| now - since >= OVERDUE)
    }

    /// Takes one probe's outcome. Says whether the verdict has changed.
    fn observe(&mut self, is_silent: bool) -> bool {
        self.run = if is_silent == self.has_failed { 0 } else { self.run + 1 };
        let is_change = self.run == RUN;
        if is_change {
            (self.has_failed, self.run) = (is_silent, 0);
        }
        is_change
    }
}

#[derive(Default)]
pub struct Exits {
    ways: BTreeMap<ExitProbe, Way>,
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
        self.follow_exits(cx, directory);
        for probe in cx.plane.traffic.exit_probes.take_answered(now) {
            if let Some(way) = self.ways.get_mut(&probe) {
                (way.waiting_since, way.answered) = (None, Some(now));
                if way.observe(false) {
                    tracing::info!(
                        "exit_check: {} answers through {} again",
                        probe.target,
                        cx.name(probe.exit)
                    );
                }
            }
        }
        self.probe(cx, now, directory);
        directory.set_failing_exits(self.failing(cx));
    }

    /// Keeps a way for each target through each of its exits, where there is a choice.
    fn follow_exits(&mut self, cx: &Context, directory: &Directory) {
        let mut former = std::mem::take(&mut self.ways);
        for check in cx.config.exit_check.iter().filter(|it| source(cx, directory, it.address).is_some()) {
            for exit in directory.rival_exits(check.address) {
                let probe = ExitProbe { exit, target: check.address, port: check.port };
                self.ways.entry(probe).or_insert_with(|| former.remove(&probe).unwrap_or_default());
            }
        }
    }

    fn probe(&mut self, cx: &Context, now: Time, directory: &Directory) {
        // An exit that is lost or restarting is judged by the routing alone.
        for (_, way) in self.ways.iter_mut().filter(|(probe, _)| !cx.routed.contains(&probe.exit)) {
            *way = Way { has_failed: way.has_failed, ..Way::default() };
        }
        let fresh = self.ways.iter().filter(|(_, way)| way.answered.is_some_and(|then| now - then < FRESH));
        let fresh = Vec::from_iter(fresh.map(|(&probe, _)| probe));
        let is_up_elsewhere = |probe: &ExitProbe| {
            fresh.iter().any(|it| it.exit != probe.exit && *probe == ExitProbe { exit: probe.exit, ..*it })
        };
        let mut doubted = self.ways.iter().filter(|(_, way)| !way.has_failed && way.is_overdue(now));
        let has_doubt = doubted.clone().next().is_some();
        let is_hurried = doubted.any(|(probe, _)| is_up_elsewhere(probe));
        for (probe, way) in self.ways.iter_mut().filter(|(probe, _)| cx.routed.contains(&probe.exit)) {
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
            if way.is_overdue(now) && (way.has_failed || is_up_elsewhere(probe)) && way.observe(true) {
                let (target, name) = (probe.target, cx.name(probe.exit));
                tracing::warn!(
                    "exit_check: {target} does not answer through {name}, and does through another exit"
                );
            }
            way.probed = Some(now);
            way.waiting_since.get_or_insert(now);
            cx.plane.probe_exit(now, *probe, source);
        }
    }

    /// For IPv4 and for IPv6, the exits that fail more targets than another. A version without targets follows the other.
    fn failing(&self, cx: &Context) -> [BTreeSet<NodeId>; 2] {
        [true, false].map(|is_ipv4| {
            let has_own = self.ways.keys().any(|it| it.target.is_ipv4() == is_ipv4);
            let mut failures = BTreeMap::<_, u8>::new();
            for (probe, way) in self.ways.iter().filter(|it| !has_own || it.0.target.is_ipv4() == is_ipv4) {
                *failures.entry(probe.exit).or_default() += u8::from(way.has_failed);
            }
            let reachable = failures.iter().filter(|(exit, _)| cx.routed.contains(exit));
            let least = reachable.map(|(_, &count)| count).min().unwrap_or(0);
            failures.into_iter().filter(|&(_, count)| count > least).map(|(exit, _)| exit).collect()
        })
    }
}

/// An address of this node's that the target's answers find their way back to.
fn source(cx: &Context, directory: &Directory, target: IpAddr) -> Option<IpAddr> {
    let mut own = cx.config.addresses.iter().map(|it| it.addr());
    own.find(|&it| it.is_ipv4() == target.is_ipv4() && !directory.is_shared(it.into()))
}
