//! What the control thread writes down: a log for people, which never floods, and a change log for programs.

use std::collections::BTreeMap;
use std::fmt::{Arguments, Write as _};
use std::fs::File;
use std::io::Write;

use neap_core::{Event, NodeId, Router, Span, Time};
use neap_packet::RateLimit;
use serde::Serialize;

use super::peers::Peers;
use crate::sys;
use crate::text::Plain;

const SUMMARY_EVERY: Span = Span::secs(10);

/// The name that a reason or cause has in JSON.
fn word(variant: impl Serialize) -> String {
    serde_json::to_value(variant).ok().and_then(|name| name.as_str().map(str::to_owned)).unwrap_or_default()
}

pub fn node_name(router: &Router, node: NodeId) -> String {
    match router.record(node) {
        Some(record) => format!("{} (id {node})", Plain(&record.name)),
        None => format!("node {node}"),
    }
}

pub struct Diary {
    change_log: Option<File>,
    lines: String,
    guard_drops: u64,
    /// Tunnels and refused prefixes have a limit each, so that neither hides the other.
    link_lines: RateLimit,
    refusal_lines: RateLimit,
    left_out: u64,
    /// Route changes since the last summary, by cause.
    changes: BTreeMap<String, u64>,
    next_summary: Time,
}

impl Diary {
    pub fn new(change_log: Option<File>) -> Self {
        Self {
            change_log,
            lines: String::new(),
            guard_drops: 0,
            link_lines: RateLimit::new(60, Span::secs(2)),
            refusal_lines: RateLimit::new(10, Span::secs(60)),
            left_out: 0,
            changes: BTreeMap::new(),
            next_summary: Time(0),
        }
    }

    fn record(&mut self, line: Arguments<'_>) {
        if self.change_log.is_some() {
            let _ = writeln!(self.lines, "{} {line}", sys::unix_time().as_micros());
        }
    }

    /// Logs a line about a tunnel, unless there have been too many.
    pub fn link(&mut self, now: Time, line: Arguments<'_>) {
        if self.link_lines.allow(now) { tracing::info!("{line}") } else { self.left_out += 1 }
    }

    pub fn refusal(&mut self, now: Time, line: Arguments<'_>) {
        if self.refusal_lines.allow(now) { tracing::warn!("{line}") } else { self.left_out += 1 }
    }

    pub fn event(&mut self, now: Time, event: Event, router: &Router, peers: &Peers) {
        match event {
            Event::LinkUp { link, neighbour } => {
                self.record(format_args!("up {neighbour}"));
                self.link(
                    now,
                    format_args!("{}: {} is up", peers.get(link).name, node_name(router, neighbour)),
                );
            }
            Event::LinkDown { link, neighbour, reason } => {
                let (reason, name) = (word(reason), node_name(router, neighbour));
                self.record(format_args!("down {neighbour} {reason}"));
                self.link(now, format_args!("{}: {name} is down: {reason}", peers.get(link).name));
            }
            Event::Route { dest, cause, traffic } => {
                let cause = word(cause);
                self.record(format_args!("route {dest} {cause} {}", u8::from(traffic)));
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
        if let Some(Err(error)) = self.change_log.as_mut().map(|file| file.write_all(self.lines.as_bytes())) {
            tracing::warn!("change_log: no longer written: {error}");
            self.change_log = None;
        }
        self.lines.clear();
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
            tracing::info!("{} lines were left out; see `neap peers` and `neap routes`", self.left_out);
            self.left_out = 0;
        }
    }
}
