//! What the control thread writes down: a log for people, which never floods, and a change log for programs.

use std::collections::BTreeMap;
use std::fmt::Arguments;

use neap_api::text::{self, Plain};
use neap_core::{Cause, Condition, Event, NodeId, Router, Span, Time};
use neap_packet::{ConflictKind, RateLimit};
use serde::Serialize;

use super::ChangeLog;
use super::peers::Peers;

const SUMMARY_EVERY: Span = Span::secs(10);

/// The name that a reason or cause has in JSON.
fn word(variant: impl Serialize) -> String {
    serde_json::to_value(variant).ok().and_then(|name| name.as_str().map(str::to_owned)).unwrap_or_default()
}

/// Paths as one word of the change log.
fn ids(paths: &[Vec<NodeId>]) -> String {
    let or_dash = |word: String| if word.is_empty() { "-".into() } else { word };
    let path = |path: &Vec<NodeId>| or_dash(path.iter().map(NodeId::to_string).collect::<Vec<_>>().join(","));
    or_dash(paths.iter().map(path).collect::<Vec<_>>().join("/"))
}

pub fn node_name(router: &Router, node: NodeId) -> String {
    match router.record(node) {
        Some(record) => format!("{} (id {node})", Plain(&record.name)),
        None => format!("node {node}"),
    }
}

pub struct EventLog {
    change_log: Option<ChangeLog>,
    guard_drops: u64,
    /// The peer that each neighbour's id stands for in the change log.
    via: BTreeMap<NodeId, String>,
    /// Each kind of line has its own limit, so that none hides another.
    link_lines: RateLimit,
    route_lines: RateLimit,
    refusal_lines: RateLimit,
    conflict_lines: [RateLimit; 3],
    left_out: u64,
    /// Route changes since the last summary, by cause.
    changes: BTreeMap<String, u64>,
    next_summary: Time,
}

impl EventLog {
    pub fn new(change_log: Option<ChangeLog>) -> Self {
        Self {
            change_log,
            guard_drops: 0,
            via: BTreeMap::new(),
            link_lines: RateLimit::new(60, Span::secs(2)),
            route_lines: RateLimit::new(20, Span::secs(5)),
            refusal_lines: RateLimit::new(10, Span::secs(60)),
            conflict_lines: [const { RateLimit::new(20, Span::secs(5)) }; 3],
            left_out: 0,
            changes: BTreeMap::new(),
            next_summary: Time(0),
        }
    }

    fn record(&mut self, line: Arguments<'_>) {
        if let Some(log) = &mut self.change_log {
            log.add(line);
        }
    }

    /// Says which of the tunnels to a neighbour the next lines are about, if that is news.
    fn via(&mut self, neighbour: NodeId, peer: &str) {
        if self.change_log.is_some() && self.via.get(&neighbour).is_none_or(|last| last != peer) {
            self.via.insert(neighbour, peer.into());
            self.record(format_args!("via {neighbour} {}", Plain(peer)));
        }
    }

    /// Logs a line about a tunnel, unless there have been too many.
    pub fn link(&mut self, now: Time, line: Arguments<'_>) {
        if self.link_lines.allow(now) { tracing::info!("{line}") } else { self.left_out += 1 }
    }

    /// An operator drained or undrained this node, or its tunnel to a neighbour.
    pub fn drain(&mut self, drained: bool, tunnel: Option<(NodeId, &str)>) {
        let neighbour = tunnel.inspect(|&(neighbour, peer)| self.via(neighbour, peer)).map(|it| it.0);
        let verb = if drained { "drain" } else { "undrain" };
        self.record(format_args!("{verb}{}", neighbour.map(|id| format!(" {id}")).unwrap_or_default()));
    }

    pub fn refusal(&mut self, now: Time, line: Arguments<'_>) {
        if self.refusal_lines.allow(now) { tracing::warn!("{line}") } else { self.left_out += 1 }
    }

    pub fn conflict(&mut self, now: Time, kind: ConflictKind, line: &str) {
        match kind {
            _ if !self.conflict_lines[kind as usize].allow(now) => self.left_out += 1,
            ConflictKind::Shared => tracing::info!("{line}"),
            _ => tracing::warn!("conflict: {line}"),
        }
    }

    fn route(&mut self, now: Time, line: Arguments<'_>) {
        if self.route_lines.allow(now) { tracing::info!("{line}") } else { self.left_out += 1 }
    }

    /// `traffic` says whether any was running to the destination of an [`Event::Route`], and `evaded` that it has
    /// left a path which had fallen silent.
    pub fn event(
        &mut self,
        now: Time,
        event: &Event,
        traffic: bool,
        evaded: bool,
        router: &Router,
        peers: &Peers,
    ) {
        match *event {
            Event::LinkUp { link, neighbour } => {
                self.via(neighbour, &peers.get(link).name);
                self.record(format_args!("up {neighbour}"));
                if peers.get(link).drained {
                    self.drain(true, Some((neighbour, &peers.get(link).name)));
                }
                self.link(
                    now,
                    format_args!("{}: {} is up", peers.get(link).name, node_name(router, neighbour)),
                );
            }
            Event::LinkDown { link, neighbour, reason } => {
                self.via(neighbour, &peers.get(link).name);
                self.record(format_args!("down {neighbour} {}", word(reason)));
                let (name, why) = (node_name(router, neighbour), text::down_reason(reason));
                self.link(now, format_args!("{}: {name} is down: {why}", peers.get(link).name));
            }
            Event::Link { link, condition } => {
                let view = router.link_view(now, link);
                if let Some(neighbour) = view.neighbour.filter(|_| condition == Condition::Suspended) {
                    self.via(neighbour, &peers.get(link).name);
                    self.record(format_args!("suspended {neighbour}"));
                }
                self.link(
                    now,
                    format_args!("{}: {}", peers.get(link).name, text::condition(condition, view.loss)),
                );
            }
            Event::HostDelay(Span::ZERO) => {
                self.link(now, format_args!("packets no longer wait for a processor here"))
            }
            Event::HostDelay(delay) => {
                let ms = delay.as_secs() * 1e3;
                self.link(
                    now,
                    format_args!(
                        "packets wait {ms:.1} ms for a processor here; check the CPU quota and load"
                    ),
                );
            }
            Event::Detour { dest, cause, ref left, ref joined } => {
                let name = |node| router.record(node).map_or(format!("node {node}"), |it| it.name.clone());
                let [from, to] = [left, joined].map(|paths| {
                    text::paths(paths.iter().map(|path| path.iter().map(|&node| name(node)).collect()))
                });
                let (node, why) = (node_name(router, dest), text::cause(cause));
                self.route(
                    now,
                    format_args!("flows to {node} move from {} to {}: {why}", Plain(&from), Plain(&to)),
                );
                let cause = word(cause);
                self.record(format_args!("detour {dest} {cause} {} {}", ids(left), ids(joined)));
                *self.changes.entry(format!("{cause} (detours)")).or_default() += 1;
            }
            Event::Route { dest, cause } => {
                // Repairs and settling come by the hundred, and follow from a line about a tunnel somewhere.
                if cause == Cause::Lost || traffic && cause == Cause::Better {
                    let (name, why) =
                        (node_name(router, dest), text::cause(if evaded { Cause::Repair } else { cause }));
                    match router.table().next_hop(dest).filter(|_| cause != Cause::Lost) {
                        Some(link) => {
                            let via = &peers.get(link).name;
                            self.route(now, format_args!("traffic to {name} now goes by {via}: {why}"));
                        }
                        None => self.route(now, format_args!("{name} is unreachable")),
                    }
                }
                let cause = word(cause);
                let table = router.table();
                let hop = table.next_hop(dest).and_then(|link| Some((table.port(link)?.neighbour, link)));
                hop.inspect(|&(neighbour, link)| self.via(neighbour, &peers.get(link).name));
                let next = hop.map_or(String::new(), |(neighbour, _)| format!(" {neighbour}"));
                self.record(format_args!("route {dest} {cause} {}{next}", u8::from(traffic)));
                *self.changes.entry(cause).or_default() += 1;
            }
            Event::Transit(true) => self.link(now, format_args!("relaying other nodes' traffic")),
            Event::Transit(false) => self.link(now, format_args!("not relaying other nodes' traffic")),
            Event::DuplicateId => {
                tracing::error!(
                    "another node uses id {}; give each node an id of its own",
                    router.table().me()
                );
            }
            Event::Record(_) => {}
        }
    }

    /// Ends a turn of the control loop.
    pub fn flush(&mut self, now: Time, guard_drops: u64) {
        if guard_drops > std::mem::replace(&mut self.guard_drops, guard_drops) {
            self.record(format_args!("guard {guard_drops}"));
        }
        if let Some(log) = &mut self.change_log {
            log.flush();
        }
        if now < self.next_summary {
            return;
        }
        self.next_summary = now + SUMMARY_EVERY;
        if !self.changes.is_empty() {
            let causes: Vec<_> =
                self.changes.iter().map(|(cause, count)| format!("{count} {cause}")).collect();
            tracing::info!("route changes in the last {} s: {}", SUMMARY_EVERY.as_secs(), causes.join(", "));
            self.changes.clear();
        }
        if self.left_out > 0 {
            tracing::info!(
                "{} lines were left out; see `neap status`, `peers`, `routes` and `why`",
                self.left_out
            );
            self.left_out = 0;
        }
    }
}
