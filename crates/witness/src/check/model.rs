//! The fleet as a scenario for the judge: tunnels with the delays that the beacons show, and the faults as events.
//!
//! A node that is not watched counts as down. A `tight` tunnel is given just the loss that denies it room.

use neap_judge::terms::ROOM_BELOW_LOSS;
use neap_scenario::{Error, Scenario};
use serde_json::{Value, json};

use super::history::{History, SETTLING, Span, TAIL, seconds};
use crate::plan::Tunnel;
use crate::time::Micros;

/// Delays are medians over windows of this length.
const WINDOW: Micros = SETTLING;
/// A tunnel's delay has changed if it moves by a tenth, and by this much.
const NOISE: Micros = 1000;

#[derive(Clone, Copy)]
struct Way {
    /// The mean of both directions, in which the clocks' differences cancel.
    delay: Micros,
    /// One way, with the difference between the two ends' clocks in it, just as a flow's delay has.
    apparent: Micros,
    /// The delay of the tunnel that joins the way's two ends, if there is one that is not `tight`.
    direct: Option<Micros>,
}

pub struct Model {
    pub scenario: Scenario,
    /// The time that is the scenario's 0.
    pub zero: Micros,
    /// By window and pair of nodes: the fastest way over tunnels that are not `tight`.
    ways: Vec<Vec<Vec<Option<Way>>>>,
}

/// Both ways over a tunnel, by the beacons that were sent in the window.
fn measure(history: &History, [a, b]: [usize; 2], window: &Span) -> Option<[Way; 2]> {
    let median = |ends| {
        let beacons = history.beacons.get(&ends)?.iter().filter(|(sent, _)| window.contains(sent));
        let mut delays: Vec<_> = beacons.map(|&(_, delay)| delay).collect();
        let middle = delays.len().checked_sub(1)? / 2;
        Some(*delays.select_nth_unstable(middle).1)
    };
    let (there, back) = median([a, b]).zip(median([b, a]))?;
    let delay = ((there + back) / 2).max(0);
    Some([there, back].map(|apparent| Way { delay, apparent, direct: Some(delay) }))
}

fn fastest(nodes: usize, tunnels: impl Iterator<Item = ([usize; 2], [Way; 2])>) -> Vec<Vec<Option<Way>>> {
    let mut ways = vec![vec![None; nodes]; nodes];
    for ([a, b], [there, back]) in tunnels {
        (ways[a][b], ways[b][a]) = (Some(there), Some(back));
    }
    for via in 0..nodes {
        for (from, to) in (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to))) {
            if let Some((a, b)) = ways[from][via].zip(ways[via][to])
                && ways[from][to].is_none_or(|way: Way| a.delay + b.delay < way.delay)
            {
                let direct = ways[from][to].and_then(|way| way.direct);
                ways[from][to] =
                    Some(Way { delay: a.delay + b.delay, apparent: a.apparent + b.apparent, direct });
            }
        }
    }
    ways
}

/// Writes the parts of a scenario file.
struct Writer<'a> {
    history: &'a History<'a>,
    run: Span,
    events: Vec<Value>,
}

impl Writer<'_> {
    fn name(&self, node: usize) -> &str {
        &self.history.plan.nodes[node].name
    }

    fn about(&self, tunnel: &Tunnel) -> Value {
        json!({"a": self.name(tunnel.ends[0]), "b": self.name(tunnel.ends[1])})
    }

    fn event(&mut self, at: Micros, verb: &str, mut fields: Value) {
        (fields["at_s"], fields["do"]) = (json!(seconds(at - self.run.start)), json!(verb));
        self.events.extend(self.run.contains(&at).then_some(fields));
    }

    /// The tunnel, given its delay in each window. A change of that is an event, and so is a fault that only marks one.
    fn tunnel(&mut self, tunnel: &Tunnel, delays: impl Iterator<Item = (Micros, Micros)>) -> Value {
        let with_delay = |mut fields: Value, delay: Micros| {
            fields["delay_ms"] = json!(seconds(delay) * 1e3);
            fields
        };
        let mut delays: Vec<_> = delays.collect();
        // A tight tunnel's beacons wait in its queue, which is no change of the tunnel.
        delays.dedup_by(|new, old| tunnel.tight || (new.1 - old.1).abs() <= NOISE.max(old.1 / 10));
        for &(at, delay) in delays.iter().skip(1) {
            self.event(at, "set", with_delay(self.about(tunnel), delay));
        }
        let loss = if tunnel.tight || delays.is_empty() { ROOM_BELOW_LOSS } else { 0.0 };
        let mut entry = self.about(tunnel);
        (entry["loss"], entry["rate_mbit"]) = (json!(loss), json!(100_000));
        let marks =
            self.history.faults.iter().filter(|fault| fault.down.is_empty() && fault.sides.is_empty());
        for at in marks.flat_map(|mark| [mark.during.start, mark.during.end]) {
            self.event(at, "set", entry.clone());
        }
        with_delay(entry, delays.first().map_or(0, |first| first.1))
    }

    fn faults(&mut self) {
        let History { plan, eras, .. } = self.history;
        let (mut up, mut working) = (vec![true; plan.nodes.len()], &vec![true; plan.tunnels.len()]);
        for era in eras.iter().filter(|era| era.span.end > self.run.start).collect::<Vec<_>>() {
            let at = era.span.start.max(self.run.start);
            for (node, up) in up.iter_mut().enumerate() {
                // The fault that ends a record is what takes its node down, and not the record's tail before it.
                let in_tail = *up && self.history.was_down(node, at..at + 2 * TAIL);
                let is_up =
                    (era.is_watched(node) || in_tail) && !self.history.was_down(node, era.span.clone());
                if std::mem::replace(up, is_up) != is_up {
                    self.event(at, if is_up { "start" } else { "kill" }, json!({"node": self.name(node)}));
                }
            }
            for (tunnel, (was, is)) in plan.tunnels.iter().zip(working.iter().zip(&era.working)) {
                if was != is {
                    self.event(at, if *is { "mend" } else { "cut" }, self.about(tunnel));
                }
            }
            working = &era.working;
        }
    }
}

impl Model {
    pub fn new(history: &History) -> Result<Self, Error> {
        let (plan, watched) = (history.plan, || history.watched.iter().map(|(_, span)| span));
        let run = watched().map(|span| span.start).min().unwrap_or(0)
            ..watched().map(|span| span.end).max().unwrap_or(0);
        let starts = || run.clone().step_by(WINDOW as usize);
        let in_window = |start| {
            plan.tunnels.iter().map(|it| measure(history, it.ends, &(start..start + WINDOW))).collect()
        };
        let measured: Vec<Vec<_>> = starts().map(in_window).collect();
        let roomy = |window: &Vec<Option<[Way; 2]>>| {
            let tunnels = plan.tunnels.iter().zip(window).filter(|(tunnel, _)| !tunnel.tight);
            fastest(plan.nodes.len(), tunnels.filter_map(|(tunnel, ways)| Some((tunnel.ends, (*ways)?))))
        };

        let mut writer = Writer { history, run: run.clone(), events: Vec::new() };
        let mut tunnels = Vec::new();
        for (index, tunnel) in plan.tunnels.iter().enumerate() {
            let delays =
                starts().zip(&measured).filter_map(|(at, window)| Some((at, window[index]?[0].delay)));
            tunnels.push(writer.tunnel(tunnel, delays));
        }
        writer.faults();
        let nodes: Vec<_> = plan.nodes.iter().map(|node| json!({"name": node.name})).collect();
        let flows = plan
            .flows
            .iter()
            .map(|it| json!({"from": writer.name(it.from), "to": writer.name(it.to), "rate_mbit": 0.001}));
        let file = json!({
            "name": "fleet", "duration_s": seconds(run.end - run.start),
            "nodes": nodes, "tunnels": tunnels, "flows": flows.collect::<Vec<_>>(), "events": writer.events,
        });
        let scenario = Scenario::from_json(&file.to_string())?;
        Ok(Self { scenario, zero: run.start, ways: measured.iter().map(roomy).collect() })
    }

    fn way(&self, from: usize, to: usize, at: Micros) -> Option<Way> {
        self.ways.get(((at - self.zero) / WINDOW) as usize)?[from][to]
    }

    /// Whether a tunnel that is not `tight` joins the two, and no way is measurably faster.
    pub fn direct_is_fastest(&self, from: usize, to: usize, at: Micros) -> bool {
        self.way(from, to, at).is_some_and(|way| way.direct.is_some_and(|direct| direct <= way.delay + NOISE))
    }

    /// How far the receiver's clock was ahead of the sender's, if a way between them shows it.
    pub fn clock_offset(&self, from: usize, to: usize, at: Micros) -> Option<Micros> {
        self.way(from, to, at).map(|way| way.apparent - way.delay)
    }

    /// The same, from the last window that shows it.
    pub fn last_clock_offset(&self, from: usize, to: usize, at: Micros) -> Option<Micros> {
        let windows = self.ways.iter().take(((at - self.zero) / WINDOW) as usize + 1);
        windows.rev().find_map(|ways| ways[from][to]).map(|way| way.apparent - way.delay)
    }
}
