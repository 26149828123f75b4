//! The promises that are judged from which packets arrived, where, when and in what state.

use std::collections::BTreeSet;

use super::Finding;
use super::history::{History, seconds};
use crate::record::Event;
use crate::time::{Micros, SECOND};

/// No queue holds a packet this long; only a relay that was stopped does.
const STALE: Micros = 2 * SECOND;

/// A node that was down sends no data before it can have had an answer, and delivers nothing that it held.
pub fn safe_restart(history: &History) -> Finding {
    let (plan, mut breaches, mut returns) = (history.plan, vec![], 0);
    let least = |ends| history.beacons.get(&ends)?.iter().map(|&(_, delay)| delay).min();
    for (node, at, event) in history.events() {
        if let Event::Resumed { from, after } = *event
            && history.was_down(from, at - after - STALE..at)
            && let Some((there, back)) = least([from, node]).zip(least([node, from]))
        {
            returns += 1;
            // Drifting clocks can make a short tunnel's least round trip seem negative.
            if after < (there + back).max(1) {
                let (tunnel, when) = (plan.names(&[from, node]), history.when(at));
                breaches
                    .push(format!("{tunnel} {when}: data {after} µs after its return, within a round trip"));
            }
        }
    }
    let mut oldest = 0;
    for (flow, spec) in plan.flows.iter().enumerate() {
        for got in &history.flows[flow].got {
            let age = got.at - got.sent;
            // A paused end holds its own traffic, which is not transit.
            if age > oldest.min(STALE)
                && ![spec.from, spec.to].iter().any(|&n| history.was_down(n, got.sent..got.at))
            {
                oldest = oldest.max(age);
                if age > STALE {
                    let (name, when) = (history.flow_name(flow), history.when(got.at));
                    breaches.push(format!("{name} {when}: a packet was {:.1} s old", seconds(age)));
                }
            }
        }
    }
    let note =
        format!("{returns} tunnels came back with a node; the oldest packet took {:.2} s", seconds(oldest));
    Finding { promise: "safe restart", judged: returns > 0, notes: vec![note], breaches }
}

/// What arrives was sent, to that node, and arrives once and unchanged.
pub fn integrity(history: &History) -> Finding {
    let (mut breaches, mut streamed) = (vec![], 0);
    for (node, at, event) in history.events() {
        let mut breach =
            |what| breaches.push(format!("{} {}: {what}", history.plan.names(&[node]), history.when(at)));
        match event {
            Event::Corrupt { what } => breach(format!("corrupt: {what}")),
            Event::Misdelivered { what } => breach(format!("misdelivered: {what}")),
            Event::Streamed { stream, .. } if history.plan.streams[*stream].to != node => {
                breach(format!("misdelivered: stream {stream}"));
            }
            Event::Streamed { bytes, .. } => streamed += bytes,
            _ => {}
        }
    }
    let (mut sent, mut arrived, mut steady, mut steady_lost) = (0, 0, 0, 0);
    for (flow, (record, spec)) in history.flows.iter().zip(&history.plan.flows).enumerate() {
        let mut seen = BTreeSet::new();
        for got in &record.got {
            let watched =
                || history.watched.iter().any(|(node, span)| *node == spec.from && span.contains(&got.sent));
            let wrong = if got.node != spec.to {
                "reached another node"
            } else if !seen.insert(got.sent) {
                "arrived twice"
            } else if record.sent.binary_search(&got.sent).is_err() && watched() {
                "was never sent"
            } else {
                continue;
            };
            breaches.push(format!("{} {}: a packet {wrong}", history.flow_name(flow), history.when(got.at)));
        }
        (sent, arrived) = (sent + record.sent.len(), arrived + seen.len());
        for at in &record.sent {
            if history.era(*at).is_some_and(|era| era.steady().contains(at) && era.joins(spec.from, spec.to))
            {
                steady += 1;
                steady_lost += usize::from(!seen.contains(at));
            }
        }
    }
    let notes = vec![
        format!("{} UDP flows sent {sent} packets, and {arrived} arrived", history.flows.len()),
        format!("while steady and joined, {steady_lost} of {steady} were lost"),
        format!("{} MB of TCP were right", streamed / 1_000_000),
    ];
    Finding { promise: "integrity", judged: arrived > 0, notes, breaches }
}

/// A packet may be overtaken only when its flow moves. Probes are too far apart to see every move after a fault.
pub fn order(history: &History) -> Finding {
    let (mut breaches, mut moved, mut unsteady) = (vec![], 0, 0);
    for (flow, record) in history.flows.iter().enumerate() {
        let Some(mut newest) = record.got.first() else { continue };
        for got in &record.got {
            if got.sent >= newest.sent {
                newest = got;
                continue;
            }
            let before = record.paths.partition_point(|(at, _)| *at < got.sent - SECOND).saturating_sub(1);
            let after = record.paths.partition_point(|(at, _)| *at <= newest.sent);
            let around = &record.paths[before..record.paths.len().min(after + 1)];
            if got.relays != newest.relays || around.windows(2).any(|pair| pair[0].1 != pair[1].1) {
                moved += 1;
            } else if history.is_steady(got.sent) {
                let (name, when) = (history.flow_name(flow), history.when(got.at));
                breaches.push(format!("{name} {when}: a packet was overtaken on one path"));
            } else {
                unsteady += 1;
            }
        }
    }
    let note =
        format!("overtaken: {moved} packets at a move, and {unsteady} with none seen, just after a change");
    let judged = history.flows.iter().any(|record| record.got.len() > 1);
    Finding { promise: "order", judged, notes: vec![note], breaches }
}

pub fn secrecy(history: &History) -> Finding {
    let (mut breaches, mut sealed) = (vec![], 0);
    for (node, at, event) in history.events() {
        match event {
            Event::Sealed { packets } => sealed += packets,
            Event::Clear { what } => {
                breaches.push(format!("{} {}: {what}", history.plan.names(&[node]), history.when(at)));
            }
            _ => {}
        }
    }
    let notes = vec![format!("{sealed} sealed messages were searched, and all else on the wire")];
    Finding { promise: "nothing in the clear", judged: sealed > 0, notes, breaches }
}
