//! The log for people, which never floods. Each kind of line has its own limit, so that none hides another.

use std::fmt::Arguments;

use neap_api::text::Plain;
use neap_core::{NodeId, Router, Span, Time};
use neap_packet::{ConflictKind, RateLimit};

/// A node's name with its id, fit for a line of text.
pub fn node_name(router: &Router, node: NodeId) -> String {
    match router.record(node) {
        Some(record) => format!("{} (id {node})", Plain(&record.name)),
        None => format!("node {node}"),
    }
}

pub struct Log {
    link_lines: RateLimit,
    route_lines: RateLimit,
    refusal_lines: RateLimit,
    conflict_lines: [RateLimit; 3],
    left_out: u64,
}

impl Default for Log {
    fn default() -> Self {
        Self {
            link_lines: RateLimit::new(60, Span::secs(2)),
            route_lines: RateLimit::new(20, Span::secs(5)),
            refusal_lines: RateLimit::new(10, Span::secs(60)),
            conflict_lines: [const { RateLimit::new(20, Span::secs(5)) }; 3],
            left_out: 0,
        }
    }
}

impl Log {
    pub fn link(&mut self, now: Time, line: Arguments<'_>) {
        if self.link_lines.allow(now) { tracing::info!("{line}") } else { self.left_out += 1 }
    }

    pub fn route(&mut self, now: Time, line: Arguments<'_>) {
        if self.route_lines.allow(now) { tracing::info!("{line}") } else { self.left_out += 1 }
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

    /// Says how many lines have been left out since the last call, if any have.
    pub fn report_left_out(&mut self) {
        if let count @ 1.. = std::mem::take(&mut self.left_out) {
            tracing::info!("{count} lines were left out; see `neap status`, `peers`, `routes` and `why`");
        }
    }
}
