//! Puts the core's events into words: in the log for people, and in the change log for programs.

use std::collections::BTreeMap;
use std::fmt::Arguments;
use std::sync::atomic::Ordering::Relaxed;

use neap_api::text::{self, Plain};
use neap_core::{Cause, Condition, Event, NodeId, Span, Time};
use serde::Serialize;

use crate::context::Context;
use crate::interface::Output;
use crate::log::node_name;
use crate::peers::Peers;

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

fn change(cx: &mut Context, line: Arguments<'_>) {
    if cx.config.change_log.is_some() {
        cx.out.push(Output::Change(cx.wall, line.to_string()));
    }
}

/// What was true of a route when it changed.
#[derive(Clone, Copy)]
pub struct Circumstances {
    pub had_traffic: bool,
    /// It has left a path that had fallen silent.
    pub evaded: bool,
}

#[derive(Default)]
pub struct EventLog {
    guard_drops: u64,
    /// The peer that each neighbour's id stands for in the change log.
    via: BTreeMap<NodeId, String>,
    /// Route changes since the last summary, by cause.
    changes: BTreeMap<String, u64>,
    next_summary: Time,
}

impl EventLog {
    /// Says which of the tunnels to a neighbour the next lines are about, if that is news.
    fn via(&mut self, cx: &mut Context, neighbour: NodeId, peer: &str) {
        if cx.config.change_log.is_some() && self.via.get(&neighbour).is_none_or(|last| last != peer) {
            self.via.insert(neighbour, peer.into());
            change(cx, format_args!("via {neighbour} {}", Plain(peer)));
        }
    }

    /// An operator drained or undrained this node, or its tunnel to a neighbour.
    pub fn drain(&mut self, cx: &mut Context, drained: bool, tunnel: Option<(NodeId, &str)>) {
        let verb = if drained { "drain" } else { "undrain" };
        let Some((neighbour, peer)) = tunnel else { return change(cx, format_args!("{verb}")) };
        self.via(cx, neighbour, peer);
        change(cx, format_args!("{verb} {neighbour}"));
    }

    pub fn event(
        &mut self,
        cx: &mut Context,
        now: Time,
        peers: &Peers,
        event: &Event,
        circumstances: Circumstances,
    ) {
        match *event {
            Event::LinkUp { link, neighbour } => {
                let peer = peers.get(link);
                self.via(cx, neighbour, &peer.name);
                change(cx, format_args!("up {neighbour}"));
                if peer.drained {
                    self.drain(cx, true, Some((neighbour, &peer.name)));
                }
                cx.log.link(now, format_args!("{}: {} is up", peer.name, node_name(&cx.router, neighbour)));
            }
            Event::LinkDown { link, neighbour, reason } => {
                let peer = &peers.get(link).name;
                self.via(cx, neighbour, peer);
                change(cx, format_args!("down {neighbour} {}", word(reason)));
                let (name, why) = (node_name(&cx.router, neighbour), text::down_reason(reason));
                cx.log.link(now, format_args!("{peer}: {name} is down: {why}"));
            }
            Event::Link { link, condition } => {
                let (peer, view) = (&peers.get(link).name, cx.router.link_view(now, link));
                if let Some(neighbour) = view.neighbour.filter(|_| condition == Condition::Suspended) {
                    self.via(cx, neighbour, peer);
                    change(cx, format_args!("suspended {neighbour}"));
                }
                cx.log.link(now, format_args!("{peer}: {}", text::condition(condition, view.loss)));
            }
            Event::HostDelay(Span::ZERO) => {
                cx.log.link(now, format_args!("packets no longer wait for a processor here"))
            }
            Event::HostDelay(delay) => {
                let (ms, remedy) = (delay.as_secs() * 1e3, "check the CPU quota and load");
                cx.log.link(now, format_args!("packets wait {ms:.1} ms for a processor here; {remedy}"));
            }
            Event::Detour { dest, cause, ref left, ref joined } => {
                self.detour(cx, now, dest, cause, left, joined)
            }
            Event::Route { dest, cause } => self.route(cx, now, peers, dest, cause, circumstances),
            Event::Transit(true) => cx.log.link(now, format_args!("relaying other nodes' traffic")),
            Event::Transit(false) => cx.log.link(now, format_args!("not relaying other nodes' traffic")),
            Event::DuplicateId => {
                tracing::error!("another node uses id {}; give each node an id of its own", cx.config.id);
            }
            Event::Record(_) => {}
        }
    }

    fn detour(
        &mut self,
        cx: &mut Context,
        now: Time,
        dest: NodeId,
        cause: Cause,
        left: &[Vec<NodeId>],
        joined: &[Vec<NodeId>],
    ) {
        let [from, to] = [left, joined].map(|paths| text::paths(paths.iter().map(|path| cx.names(path))));
        let (node, why) = (node_name(&cx.router, dest), text::cause(cause));
        cx.log
            .route(now, format_args!("flows to {node} move from {} to {}: {why}", Plain(&from), Plain(&to)));
        let cause = word(cause);
        change(cx, format_args!("detour {dest} {cause} {} {}", ids(left), ids(joined)));
        *self.changes.entry(format!("{cause} (detours)")).or_default() += 1;
    }

    fn route(
        &mut self,
        cx: &mut Context,
        now: Time,
        peers: &Peers,
        dest: NodeId,
        cause: Cause,
        Circumstances { had_traffic, evaded }: Circumstances,
    ) {
        let table = cx.router.table();
        let hop =
            table.next_hop(dest).and_then(|link| Some((table.port(link)?.neighbour, &peers.get(link).name)));
        // Repairs and settling come by the hundred, and follow from a line about a tunnel somewhere.
        if cause == Cause::Lost || had_traffic && cause == Cause::Better {
            let name = node_name(&cx.router, dest);
            let why = text::cause(if evaded { Cause::Repair } else { cause });
            match hop.filter(|_| cause != Cause::Lost) {
                Some((_, peer)) => {
                    cx.log.route(now, format_args!("traffic to {name} now goes by {peer}: {why}"))
                }
                None => cx.log.route(now, format_args!("{name} is unreachable")),
            }
        }
        if let Some((neighbour, peer)) = hop {
            self.via(cx, neighbour, peer);
        }
        let (cause, next) =
            (word(cause), hop.map_or(String::new(), |(neighbour, _)| format!(" {neighbour}")));
        change(cx, format_args!("route {dest} {cause} {}{next}", u8::from(had_traffic)));
        *self.changes.entry(cause).or_default() += 1;
    }

    pub fn end_turn(&mut self, cx: &mut Context, now: Time) {
        let guard_drops = cx.plane.totals.guard_drops.load(Relaxed);
        if guard_drops > std::mem::replace(&mut self.guard_drops, guard_drops) {
            change(cx, format_args!("guard {guard_drops}"));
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
        cx.log.report_left_out();
    }
}
